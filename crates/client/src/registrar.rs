//! Proved reads of the registrar's appointment, holds and pending changes of keys.

use serde::Serialize;
use vidalia_types::{
    AccountId, Appointment, Hold, Period, ReceiptId, Rekey, SystemKey, SystemRecord,
};

use crate::{Client, ProofTarget, ReadError};

/// The lowest key of a hold or a pending change of keys.
pub const FIRST_ORDER_KEY: SystemKey = SystemKey::Rekey(AccountId(0));

/// Consecutive records of the registrar's acts: first those of accounts, then those of receipts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OrderPage {
    pub rekeys: Vec<Rekey>,
    pub holds: Vec<Hold>,
    /// The first record after the page.
    pub next_key: Option<SystemKey>,
}

impl Client {
    async fn fetch_system_record(
        &self,
        key: SystemKey,
        target: ProofTarget,
    ) -> Result<Option<SystemRecord>, ReadError> {
        let proof = self.fetch_system_proof(key, target).await?;
        Ok(proof.find_record(key).cloned())
    }

    /// Returns `None` if a proof shows that the registry has no registrar.
    pub async fn fetch_appointment(
        &self,
        target: ProofTarget,
    ) -> Result<Option<Appointment>, ReadError> {
        let record = (self.fetch_system_record(SystemKey::Registrar {}, target)).await?;
        Ok(record.and_then(|record| record.as_appointment().cloned()))
    }

    /// Returns `None` if a proof shows that the registrar does not hold receipt `id`.
    pub async fn fetch_hold(
        &self,
        id: ReceiptId,
        target: ProofTarget,
    ) -> Result<Option<Hold>, ReadError> {
        let record = self
            .fetch_system_record(SystemKey::Hold(id), target)
            .await?;
        Ok(record.and_then(|record| record.as_hold().copied()))
    }

    /// Returns `None` if a proof shows that no change of the keys of `account` is pending.
    pub async fn fetch_rekey(
        &self,
        account: AccountId,
        target: ProofTarget,
    ) -> Result<Option<Rekey>, ReadError> {
        let record = (self.fetch_system_record(SystemKey::Rekey(account), target)).await?;
        Ok(record.and_then(|record| record.as_rekey().copied()))
    }

    /// Returns up to `limit` records of `period` from `first_key` on. Each proof names the next key,
    /// so no operator can omit one.
    pub async fn list_orders(
        &self,
        first_key: SystemKey,
        limit: usize,
        period: Period,
    ) -> Result<OrderPage, ReadError> {
        let mut page = OrderPage {
            next_key: Some(first_key.max(FIRST_ORDER_KEY)),
            ..OrderPage::default()
        };
        while let Some(key) = page.next_key
            && page.rekeys.len() + page.holds.len() < limit
        {
            let proof = (self.fetch_system_proof(key, ProofTarget::Period(period))).await?;
            let record = proof.find_record(key);
            page.rekeys.extend(record.and_then(SystemRecord::as_rekey));
            page.holds.extend(record.and_then(SystemRecord::as_hold));
            let next_key = proof.inclusion.map(|inclusion| inclusion.leaf.next_key);
            page.next_key = next_key.filter(|next_key| *next_key > key);
        }
        Ok(page)
    }
}
