//! Finds the issued receipts of which no grain is outstanding.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_client::{Client, ProofTarget};
use vidalia_types::{ReceiptId, ReceiptStatus, SiteProof};

use crate::{error::Result, problems::CHUNK_ROWS};

/// Returns those of `issued_ids` of `site` that are proved to be cancelled, whole or in all parts.
pub async fn find_cancelled_receipts(
    client: &Client,
    site: &SiteProof,
    issued_ids: &[ReceiptId],
) -> Result<BTreeSet<ReceiptId>> {
    let target = ProofTarget::NotBefore(site.checkpoint.period);
    // By terms index, the id of a split receipt and its quantity that is not known to be cancelled.
    let (mut cancelled_ids, mut remainders) = (BTreeSet::new(), BTreeMap::new());
    for chunk in issued_ids.chunks(CHUNK_ROWS) {
        for proof in client.fetch_records(chunk, target).await? {
            let receipt = proof.receipt;
            if receipt.status == ReceiptStatus::Cancelled {
                cancelled_ids.insert(receipt.id);
            } else if receipt.status == ReceiptStatus::Split {
                remainders.insert(receipt.terms_index, (receipt.id, receipt.quantity));
            }
        }
    }
    let Some(first_split_id) = remainders.values().map(|(id, _)| *id).min() else {
        return Ok(cancelled_ids);
    };
    // A part has the terms of its original and a greater id. No record names its parts.
    let mut candidate_ids =
        BTreeSet::from_iter(client.fetch_site_receipt_ids(site).await?).split_off(&first_split_id);
    for id in issued_ids {
        candidate_ids.remove(id);
    }
    for chunk in Vec::from_iter(candidate_ids).chunks(CHUNK_ROWS) {
        if remainders.is_empty() {
            break;
        }
        for proof in client.fetch_records(chunk, target).await? {
            let part = proof.receipt;
            if part.status == ReceiptStatus::Active {
                remainders.remove(&part.terms_index);
            } else if part.status == ReceiptStatus::Cancelled
                && let Some((id, quantity)) = remainders.get_mut(&part.terms_index)
            {
                *quantity = quantity.saturating_sub(part.quantity);
                cancelled_ids.extend((*quantity == 0).then_some(*id));
            }
        }
    }
    Ok(cancelled_ids)
}
