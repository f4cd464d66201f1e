//! Derives the document from the operators' reports.

use vidalia_types::{
    ByteString, FileVersion, RestartDocument, get_quorum, limits::MAX_CHECKPOINT_LAG_MS,
};

use super::{
    error::{RestartError, RestartResult},
    files::{OperatorReport, RestartFile, UNKNOWN_HEIGHT},
};

/// Returns the latest time to which an unconfirmed operator would reset, or 0. It may have signed
/// any period until its report.
fn find_unknown_reset_ms(reports: &[OperatorReport]) -> u64 {
    (reports.iter())
        .filter(|report| report.signed_height == UNKNOWN_HEIGHT)
        .filter_map(|report| report.time_reset)
        .fold(0, |latest_ms, reset| latest_ms.max(reset.timestamp_ms))
}

/// Returns the document that each honest author of `reports` can endorse, unless at Unix time
/// `now_ms` the only fault is a block time that it cannot reset.
pub fn draft_restart(reports: &[OperatorReport], now_ms: u64) -> RestartResult<RestartFile> {
    let holder = (reports
        .iter()
        .max_by_key(|report| (report.certified, report.uncommitted_blocks.0.len())))
    .filter(|holder| holder.certified.height.0 > 0)
    .ok_or(RestartError::NoBlock)?;
    // A document with a final base can declare no loss, so only operators with a known signed
    // height endorse it.
    let known_reports = (reports.iter()).filter(|report| report.signed_height != UNKNOWN_HEIGHT);
    let is_base_final =
        holder.certified.awaits_handover && known_reports.count() >= get_quorum(reports.len());
    // An uncommitted block may conflict with the lost ones, and would end periods with other roots.
    let has_loss = !is_base_final
        && (reports.iter()).any(|report| report.signed_height > holder.certified.height);
    let (base, uncommitted_blocks) = if has_loss {
        let committed = reports.iter().map(|report| report.committed);
        (committed.max().unwrap_or_default(), ByteString::default())
    } else {
        (holder.certified, holder.uncommitted_blocks.clone())
    };
    let mut document = RestartDocument {
        registry_id: holder.registry_id,
        epoch: base.epoch,
        base_height: base.height,
        base_hash: base.hash,
        timestamp_ms: base.timestamp_ms,
        activates: true,
        is_base_final,
        ..RestartDocument::default()
    };
    let mut periods = base.get_period()..base.get_period().get_next();
    for report in reports {
        if report.registry_id != document.registry_id {
            let (expected, actual) = (document.registry_id, report.registry_id);
            return Err(RestartError::OtherRegistry { expected, actual });
        } else if report.epoch > base.epoch {
            let (expected, actual) = (report.epoch, base.epoch);
            return Err(RestartError::OtherEpoch { expected, actual });
        } else if report.epoch == base.epoch {
            document.number = document.number.max(report.restart_number.saturating_add(1));
        }
        if has_loss && report.signed_height > base.height {
            document.lost_height = document.lost_height.max(report.signed_height);
            periods.end = periods.end.max(report.signed_period.get_next());
        }
    }
    let reset = (reports.iter().filter_map(|report| report.time_reset))
        .filter(|reset| !is_base_final && reset.first_period < periods.start)
        .min_by_key(|reset| reset.timestamp_ms);
    if let Some(reset) = reset {
        document.timestamp_ms = reset.timestamp_ms.max(find_unknown_reset_ms(reports));
        periods.start = reset.first_period;
    }
    if has_loss || reset.is_some() {
        document.excluded_periods = periods;
    }
    // Without a reset, every period up to the base's may be signed already.
    let lead_ms = base.timestamp_ms.saturating_sub(now_ms);
    let needs_document = |report: &OperatorReport| {
        report.is_vote_log_incomplete
            || (report.epoch == base.epoch && report.restart_number > base.get_restart_id().number)
    };
    if lead_ms > MAX_CHECKPOINT_LAG_MS
        && !is_base_final
        && document.excluded_periods.is_empty()
        && !reports.iter().any(needs_document)
    {
        let delay_seconds = lead_ms.div_ceil(1_000);
        return Err(RestartError::NoTimeReset { delay_seconds });
    }
    Ok(RestartFile {
        format_version: FileVersion,
        document,
        uncommitted_blocks,
    })
}
