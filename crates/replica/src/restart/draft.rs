//! Derives the document from the operators' reports.

use vidalia_types::{
    Batch, Block, ByteString, FileVersion, Period, QuorumCertificate, RestartDocument, decode,
    encode, get_quorum, limits::MAX_CHECKPOINT_LAG_MS,
};

use super::{
    error::{RestartError, RestartResult},
    files::{BlockSummary, OperatorReport, RestartFile, UNKNOWN_HEIGHT},
};

/// Returns the latest time to which an unconfirmed operator would reset, or 0. It may have signed
/// any period until its report.
fn find_unknown_reset_ms(reports: &[OperatorReport]) -> u64 {
    (reports.iter())
        .filter(|report| report.signed_height == UNKNOWN_HEIGHT)
        .filter_map(|report| report.time_reset)
        .fold(0, |latest_ms, reset| latest_ms.max(reset.timestamp_ms))
}

/// Returns whether half of the members in `reports`, and so an honest one of a quorum, know a committed
/// block in `period` or later: in their logs, or as the signed one among `ancestors`.
fn is_period_committed(
    period: Period,
    ancestors: &[BlockSummary],
    reports: &[OperatorReport],
) -> bool {
    let members = reports.iter().filter(|report| !report.is_nonmember);
    let has_block = |report: &&OperatorReport| {
        let recorded = (ancestors.iter()).filter(|block| block.hash == report.recorded_hash);
        (recorded.chain([&report.committed])).any(|block| block.get_period() >= period)
    };
    2 * members.clone().filter(has_block).count() >= members.count()
}

/// Returns the last of the uncommitted blocks of `holder` that one of `reports` has recorded as
/// signed, and the encoded blocks up to it.
///
/// The excluded periods start at that of the base. One false report must not move the base to a
/// later period, because the lost chain may have a checkpoint of the earlier one.
fn find_recorded_block(
    holder: &OperatorReport,
    reports: &[OperatorReport],
) -> Option<(BlockSummary, ByteString)> {
    let (mut blocks, mut certificate): (Vec<(Block, Vec<Batch>)>, QuorumCertificate) =
        decode(&holder.uncommitted_blocks.0).ok()?;
    let summaries = Vec::from_iter(
        (blocks.iter()).map(|(block, _)| BlockSummary::new(&holder.registry_id, block)),
    );
    (blocks.iter().skip(1).zip(&summaries))
        .all(|((child, _), parent)| child.parent.data.block_hash == parent.hash)
        .then_some(())?;
    loop {
        let (block, _) = blocks.last()?;
        let (summary, ancestors) = (summaries[blocks.len() - 1], &summaries[..blocks.len()]);
        if !block.is_final
            && (reports.iter()).any(|report| report.recorded_hash == summary.hash)
            && is_period_committed(summary.get_period(), ancestors, reports)
        {
            return Some((summary, ByteString(encode(&(blocks, certificate)))));
        }
        certificate = block.parent;
        blocks.pop();
    }
}

/// Returns the highest block that `reports` show to be committed, and the blocks that lead to it. A
/// power loss can remove the commit of a signed block from every log.
fn select_committed_base(reports: &[OperatorReport]) -> (BlockSummary, ByteString) {
    let logged = reports.iter().map(|report| report.committed);
    let logged = logged.max().unwrap_or_default();
    // An operator that has signed a lost block needs its last logged period among the excluded ones.
    let is_endorsable = |base: &BlockSummary| {
        base.get_period() == logged.get_period()
            || (reports.iter()).all(|report| report.recorded_height <= base.height)
    };
    (reports.iter())
        .filter_map(|holder| find_recorded_block(holder, reports))
        .filter(|(base, _)| *base > logged && is_endorsable(base))
        .max_by_key(|(base, blocks)| (*base, blocks.0.len()))
        .unwrap_or((logged, ByteString::default()))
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
    let members = Vec::from_iter(reports.iter().filter(|report| !report.is_nonmember));
    let known_reports = (members.iter()).filter(|report| report.signed_height != UNKNOWN_HEIGHT);
    let is_base_final = holder.certified.awaits_handover
        && known_reports.count() >= get_quorum(members.len().max(1));
    // An uncommitted block may conflict with the lost ones, and would end periods with other roots.
    let has_loss = !is_base_final
        && (reports.iter()).any(|report| report.signed_height > holder.certified.height);
    let (base, uncommitted_blocks) = if has_loss {
        select_committed_base(reports)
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
