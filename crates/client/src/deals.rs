//! Signatures on the legs of a deal, and what the registry knows about deals and delegates.

use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, Authority, Deal, LegSignature, PublicKey, REQUEST_NAMESPACE, RegistryId, RequestId,
    SystemKey, SystemProof, SystemRecord, compute_request_id, encode, get_fault_limit, get_quorum,
    queries::{PastResult, RequestHistory},
};
use vidalia_verify::Freshness;

use crate::{
    Client, ProofTarget, ReadError, failover::driver::Verdict, freshness::PeriodSelector,
    read_exchange::Read, transport::parse_json,
};

/// Returns the index of each leg that `account` has in `deal`, and the id that `key` signs for it.
pub fn list_leg_requests(
    registry_id: &RegistryId,
    deal: &Deal,
    account: AccountId,
    key: &PublicKey,
) -> Vec<(u8, RequestId)> {
    let id = deal.compute_id();
    let legs = (deal.legs.iter().zip(0..=u8::MAX)).filter(|(leg, _)| leg.account == account);
    Vec::from_iter(legs.map(|(leg, leg_index)| {
        let body = encode(&leg.build_body(id, leg_index.into()));
        (leg_index, compute_request_id(registry_id, key, &body))
    }))
}

/// Returns the signatures of `key` on all legs that `account` has in `deal`.
pub fn sign_legs(
    registry_id: &RegistryId,
    deal: &Deal,
    account: AccountId,
    key: &SigningKey,
) -> Vec<LegSignature> {
    let legs = list_leg_requests(registry_id, deal, account, &key.get_public_key());
    Vec::from_iter(
        legs.into_iter()
            .map(|(leg_index, request_id)| LegSignature {
                leg_index,
                key: key.get_public_key(),
                request_id,
                signature: key.sign(REQUEST_NAMESPACE, &request_id.0),
            }),
    )
}

/// What more members than can be faulty state about the commit of a deal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DealHistory {
    Committed(PastResult),
    /// No block has committed it from its start up to the given time.
    Uncommitted,
    /// The members have not kept, or not yet executed, all of those blocks.
    Unknown,
}

/// `until_ms` is the end of the time that must have been searched.
fn classify_history(history: RequestHistory, deal: &Deal, until_ms: u64) -> DealHistory {
    // Blocks can share a timestamp, so the first searched one must precede the deal.
    let is_searched = history.first_timestamp_ms < deal.valid_from_ms.max(1)
        && until_ms.min(deal.deadline_ms) <= history.last_timestamp_ms;
    match history.result {
        Some(result) => DealHistory::Committed(result),
        None if is_searched => DealHistory::Uncommitted,
        None => DealHistory::Unknown,
    }
}

impl Client {
    /// Returns a verified proof of the record of `key`, or of its absence.
    pub async fn fetch_system_proof(
        &self,
        key: SystemKey,
        target: ProofTarget,
    ) -> Result<SystemProof, ReadError> {
        let path = match key {
            SystemKey::Authority(id) => format!("/v1/accounts/{id}/authority"),
            SystemKey::Deal(id) => format!("/v1/deals/{id}/proof"),
            SystemKey::Registrar {} => "/v1/registrar".to_owned(),
            SystemKey::Rekey(id) => format!("/v1/accounts/{id}/rekey"),
            SystemKey::Hold(id) => format!("/v1/receipts/{id}/hold"),
        };
        let build_read = |selector: PeriodSelector| Read::from_path(&selector.build_path(&path));
        self.run_proved_read(target, build_read, |selector, body| {
            let proof: SystemProof = parse_json(body).map_err(Verdict::Invalid)?;
            let period =
                (selector.check_period(proof.checkpoint.period)).map_err(Verdict::Invalid)?;
            (self.get_verifier()).verify_system_proof(&proof, key, Freshness::Period(period))?;
            Ok((proof, period))
        })
        .await
    }

    /// Returns the proved delegates and consent of `account`.
    pub async fn fetch_authority(
        &self,
        account: AccountId,
        target: ProofTarget,
    ) -> Result<Authority, ReadError> {
        let key = SystemKey::Authority(account);
        let proof = self.fetch_system_proof(key, target).await?;
        let authority = proof.find_record(key).and_then(SystemRecord::as_authority);
        Ok(authority.map_or_else(|| Authority::new(account), Authority::clone))
    }

    /// Looks for the commit of `deal` in the blocks up to the Unix time `until_ms`, and in later ones.
    pub async fn find_deal(&self, deal: &Deal, until_ms: u64) -> Result<DealHistory, ReadError> {
        let id = deal
            .compute_id()
            .compute_commit_id(&self.get_registry_id().await?);
        let select = |history| classify_history(history, deal, until_ms);
        let get_required_count = |history: &DealHistory, member_count| match history {
            DealHistory::Unknown => get_quorum(member_count),
            _ => get_fault_limit(member_count) + 1,
        };
        let path = format!("/v1/requests/{id}/history");
        match self
            .fetch_confirmed_json(&path, select, get_required_count)
            .await
        {
            Err(ReadError::Refused(_)) => Ok(DealHistory::Unknown),
            result => result,
        }
    }

    /// Returns the Unix time by the operators' clocks.
    pub async fn fetch_time_ms(&self) -> u64 {
        self.check_clock().await.correct_time(self.get_device_ms())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_no_commit_only_if_whole_interval_was_searched() {
        let deal = Deal {
            valid_from_ms: 100_000,
            deadline_ms: 900_000,
            nonce: 0,
            locking_accounts: Vec::new(),
            legs: Vec::new(),
        };
        let is_uncommitted = |(first_timestamp_ms, last_timestamp_ms, until_ms)| {
            let history = RequestHistory {
                result: None,
                first_timestamp_ms,
                last_timestamp_ms,
            };
            classify_history(history, &deal, until_ms) == DealHistory::Uncommitted
        };
        let searched = [(0, 500_000, 500_000), (99_999, 900_000, 950_000)];
        assert_eq!(searched.map(is_uncommitted), [true; 2]);
        let partial = [(100_000, 900_000, 950_000), (0, 499_999, 500_000)];
        assert_eq!(partial.map(is_uncommitted), [false; 2]);
    }
}
