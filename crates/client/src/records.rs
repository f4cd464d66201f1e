//! Verified records of many receipts, without their proofs.

use std::{collections::HashMap, sync::OnceLock};

use futures_util::{StreamExt, TryStreamExt, stream};
use vidalia_types::{Period, Receipt, ReceiptId, Terms, api::MAX_PROOF_RECEIPTS};

use crate::{Client, DownloadWindow, ProofTarget, ReadError};

const MAX_CONCURRENT_PAGES: usize = 8;

/// A receipt and its terms, as the checkpoint of `period` proves them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvedRecord {
    pub receipt: Receipt,
    pub terms: Terms,
    pub period: Period,
}

impl Client {
    /// Returns the record of each of `ids`, in order. Each page satisfies `target` by itself, so
    /// unless `target` is exact, the download may outlast the periods that operators keep.
    pub async fn fetch_records(
        &self,
        ids: &[ReceiptId],
        target: ProofTarget,
    ) -> Result<Vec<ProvedRecord>, ReadError> {
        let (window, first_period) = (DownloadWindow::default(), &OnceLock::new());
        let fetch_page = |ids| async move {
            // Later pages must not each wait for the end of another period.
            let target = match (target, first_period.get()) {
                (ProofTarget::Current, Some(period)) => ProofTarget::NotBefore(*period),
                _ => target,
            };
            let records = self.fetch_record_page(ids, target).await?;
            first_period.get_or_init(|| records[0].period);
            Ok(records)
        };
        let pages = ids
            .chunks(MAX_PROOF_RECEIPTS)
            .map(|page| window.run_page(fetch_page(page)));
        stream::iter(Vec::from_iter(pages))
            .buffered(MAX_CONCURRENT_PAGES)
            .try_concat()
            .await
    }

    async fn fetch_record_page(
        &self,
        ids: &[ReceiptId],
        target: ProofTarget,
    ) -> Result<Vec<ProvedRecord>, ReadError> {
        let proof = self.fetch_batch_proof(ids, target).await?;
        let holdings: HashMap<_, _> = proof
            .iterate_holdings()
            .map(|holding| (holding.receipt.id, holding))
            .collect();
        let build_record = |id| ProvedRecord {
            receipt: *holdings[id].receipt,
            terms: holdings[id].terms.clone(),
            period: proof.checkpoint.period,
        };
        Ok(ids.iter().map(build_record).collect())
    }
}
