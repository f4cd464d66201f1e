//! The proved receipts of a site, as a CSV file.

use std::{collections::BTreeMap, io::Write};

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use vidalia_book::{ExportWriter, Totals};
use vidalia_client::{Client, ProofTarget, ProvedRecord, ReadError};
use vidalia_types::{
    CommodityId, LEDGER_ACCOUNT, Period, ReceiptId, ReceiptStatus, Site, SiteId, Unit,
    api::ErrorCode,
};

use crate::{Observer, WorkflowError};

/// Number of proofs that are in memory together.
const CHUNK_RECEIPTS: usize = 8_192;
const MAX_CONCURRENT_HOLDS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct ExportOptions {
    pub site: SiteId,
    /// Whether cancelled and split receipts are listed.
    pub includes_retired: bool,
    /// Whether to continue at a later checkpoint if the first expires. A split in between is then
    /// left out.
    pub allows_mixed_periods: bool,
}

#[derive(Debug, Serialize)]
pub struct ExportReport {
    pub row_count: usize,
    /// The sums of the active receipts.
    pub totals: Totals,
    /// The receipts that their holders have locked for a deal. Their rows have no pledgee.
    pub locked_receipts: Vec<ReceiptId>,
    /// The receipts that the registrar holds. Their rows have the parties from before the hold.
    pub held_receipts: Vec<ReceiptId>,
    pub first_period: Period,
    pub last_period: Period,
}

type Quantities = BTreeMap<(CommodityId, Unit), u128>;

/// Returns whether distinct active receipts of `site` with these sums are all that it has. Every
/// receipt has a positive quantity, so an omission would show.
fn has_totals(site: &Site, quantities: Quantities) -> bool {
    let totals = (site.totals.iter()).filter(|total| total.quantity > 0);
    let totals = totals.map(|total| ((total.commodity, total.unit), total.quantity.into()));
    quantities == totals.collect()
}

/// Returns the record of each of `ids`, and whether the registrar holds it. A held one has the holder
/// and the pledgee from before the hold.
async fn fetch_rows(
    client: &Client,
    ids: &[ReceiptId],
    target: ProofTarget,
) -> Result<Vec<(ProvedRecord, bool)>, ReadError> {
    let resolve_hold = async |mut record: ProvedRecord| {
        let (receipt, target) = (&mut record.receipt, ProofTarget::Period(record.period));
        let hold = match (receipt.holder, receipt.status) {
            (LEDGER_ACCOUNT, ReceiptStatus::Active) => {
                client.fetch_hold(receipt.id, target).await?
            }
            _ => None,
        };
        if let Some(hold) = hold {
            (receipt.holder, receipt.pledgee) = (hold.holder, hold.pledgee);
        }
        Ok((record, hold.is_some()))
    };
    let records = stream::iter(client.fetch_records(ids, target).await?);
    (records.map(resolve_hold).buffered(MAX_CONCURRENT_HOLDS))
        .try_collect()
        .await
}

/// Writes the export to `output`. After an error, the caller must discard what was written.
pub async fn export_site(
    client: &Client,
    options: ExportOptions,
    output: impl Write,
    observer: &dyn Observer,
) -> Result<ExportReport, WorkflowError> {
    let site = client
        .fetch_site_proof(options.site, ProofTarget::get_current())
        .await?;
    let ids = match options.includes_retired {
        true => client.fetch_site_receipt_ids(&site).await?,
        false => client.fetch_active_receipt_ids(&site).await?,
    };
    let (mut quantities, mut locked_receipts, mut held_receipts) =
        (Quantities::new(), Vec::new(), Vec::new());
    let (mut writer, mut row_count, mut period) =
        (ExportWriter::new(output)?, 0, site.checkpoint.period);
    for (index, chunk) in ids.chunks(CHUNK_RECEIPTS).enumerate() {
        let (done_count, total_count) = (index * CHUNK_RECEIPTS, ids.len());
        observer.report_progress("receipts verified", done_count as u64, total_count as u64);
        let proofs = match fetch_rows(client, chunk, ProofTarget::Period(period)).await {
            Err(ReadError::Refused(error)) if error.code == ErrorCode::PeriodExpired => {
                if !options.allows_mixed_periods {
                    return Err(WorkflowError::ExportExpired {
                        period,
                        done_count,
                        total_count,
                    });
                }
                fetch_rows(client, chunk, ProofTarget::Latest).await
            }
            result => result,
        };
        for (proof, is_held) in proofs? {
            let mut receipt = proof.receipt;
            held_receipts.extend(is_held.then_some(receipt.id));
            let lock = receipt.pledgee.take_if(|id| *id == LEDGER_ACCOUNT);
            locked_receipts.extend(lock.map(|_| receipt.id));
            if receipt.site != options.site {
                return Err(WorkflowError::ForeignReceipt {
                    receipt: receipt.id,
                    site: receipt.site,
                });
            }
            period = period.max(proof.period);
            if receipt.status == ReceiptStatus::Active {
                let total = quantities.entry((receipt.commodity, receipt.unit));
                *total.or_default() += u128::from(receipt.quantity);
            }
            if options.includes_retired || receipt.status == ReceiptStatus::Active {
                writer.write_receipt(&receipt, &proof.terms)?;
                row_count += 1;
            }
        }
    }
    if period == site.checkpoint.period && !has_totals(&site.leaf, quantities) {
        return Err(WorkflowError::IncompleteExport(options.site));
    }
    Ok(ExportReport {
        row_count,
        totals: writer.finish()?,
        locked_receipts,
        held_receipts,
        first_period: site.checkpoint.period,
        last_period: period,
    })
}
