//! Finds the issued receipts of which no grain is outstanding.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_client::{Client, ProofTarget};
use vidalia_types::{ReceiptId, ReceiptStatus, SiteProof};

use crate::{error::Result, problems::CHUNK_ROWS};

/// Returns those of `issued_ids` of `site` that are cancelled, whole or in all parts.
pub async fn find_cancelled_receipts(
    client: &Client,
    site: &SiteProof,
    issued_ids: &[ReceiptId],
) -> Result<BTreeSet<ReceiptId>> {
    // By terms index, each split receipt of which no part is known to be active.
    let (mut cancelled_ids, mut split_ids) = (BTreeSet::new(), BTreeMap::new());
    let mut period = site.checkpoint.period;
    for chunk in issued_ids.chunks(CHUNK_ROWS) {
        for proof in (client.fetch_records(chunk, ProofTarget::NotBefore(period))).await? {
            let receipt = proof.receipt;
            period = period.max(proof.period);
            if receipt.status == ReceiptStatus::Cancelled {
                cancelled_ids.insert(receipt.id);
            } else if receipt.status == ReceiptStatus::Split {
                split_ids.insert(receipt.terms_index, receipt.id);
            }
        }
    }
    let Some(first_split_id) = split_ids.values().copied().min() else {
        return Ok(cancelled_ids);
    };
    // A part has the terms of its original and a greater id. No record names its parts.
    let target = ProofTarget::NotBefore(period);
    let site = client.fetch_site_proof(site.leaf.id, target).await?;
    let active_ids = client.fetch_active_receipt_ids(&site).await?;
    let mut candidate_ids = BTreeSet::from_iter(active_ids).split_off(&first_split_id);
    for id in issued_ids {
        candidate_ids.remove(id);
    }
    let target = ProofTarget::NotBefore(site.checkpoint.period);
    for chunk in Vec::from_iter(candidate_ids).chunks(CHUNK_ROWS) {
        if split_ids.is_empty() {
            break;
        }
        for proof in client.fetch_records(chunk, target).await? {
            split_ids.remove(&proof.receipt.terms_index);
        }
    }
    cancelled_ids.extend(split_ids.into_values());
    Ok(cancelled_ids)
}
