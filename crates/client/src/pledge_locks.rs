//! The locks of a pledgee, as more members state them than can be faulty.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use vidalia_types::{
    AccountId, PledgeLocks, PledgeLocksResponse, SYSTEM_TABLE_INDEX, StateSummary,
};
use vidalia_verify::BlockProof;

use crate::{Client, ReadError};

impl Client {
    /// Returns the pledges that `pledgee` has locked in `state`, which is that of a verified proof of
    /// the last minute.
    pub async fn fetch_pledge_locks(
        &self,
        pledgee: AccountId,
        state: &StateSummary,
    ) -> Result<PledgeLocks, ReadError> {
        // The state then proves that the system table is empty.
        if state.system.size <= SYSTEM_TABLE_INDEX {
            return Ok(PledgeLocks::default());
        }
        let path = format!("/v1/accounts/{pledgee}/locks?height={}", state.height);
        let read = self.fetch_agreed_json(&path, |response: PledgeLocksResponse| response);
        Ok(read.await?.into())
    }

    /// Like [`Client::fetch_pledge_locks`], for each receipt of the verified `proofs` in its own block.
    pub async fn fetch_block_locks(
        &self,
        pledgee: AccountId,
        proofs: &[BlockProof],
    ) -> Result<PledgeLocks, ReadError> {
        let mut blocks = BTreeMap::new();
        for proof in proofs {
            let receipts = proof.iterate_holdings().map(|holding| holding.receipt);
            for receipt in receipts.filter(|receipt| receipt.pledgee == Some(pledgee)) {
                let entry = blocks.entry(proof.state.height);
                entry
                    .or_insert((proof.state, Vec::new()))
                    .1
                    .push(receipt.id);
            }
        }
        let reads = blocks.into_values().map(|(state, ids)| async move {
            let locks = self.fetch_pledge_locks(pledgee, &state).await?;
            let find_lock = move |id| Some((id, locks.find_lock(id)?));
            Ok::<_, ReadError>(ids.into_iter().filter_map(find_lock))
        });
        let locks = try_join_all(Vec::from_iter(reads)).await?;
        Ok(PledgeLocks(locks.into_iter().flatten().collect()))
    }
}
