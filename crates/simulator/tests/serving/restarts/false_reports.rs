//! Drafts from reports of which one is false.

use vidalia_replica::{BlockSummary, OperatorReport, UNKNOWN_HEIGHT, draft_restart};
use vidalia_types::{
    Batch, Block, BlockHash, ByteString, Epoch, FileVersion, QuorumCertificate, RegistryId, Round,
    View, encode, limits::PERIOD_MS,
};

use super::*;

const COMMITTED_PERIOD: Period = Period(100);

/// Returns the reports of four unconfirmed operators, whose logs have committed height 9 in
/// `COMMITTED_PERIOD` and hold a certified block at height 10 in `certified_period`.
fn build_reports(certified_period: Period) -> [OperatorReport; 4] {
    let (registry_id, epoch) = (RegistryId::default(), Epoch(1));
    let committed = BlockSummary {
        epoch,
        index: 9,
        height: Height(9),
        hash: BlockHash([9; 32]),
        timestamp_ms: COMMITTED_PERIOD.0 * PERIOD_MS,
        ..BlockSummary::default()
    };
    let block = Block {
        epoch,
        round: Round {
            view: View(0),
            index: 10,
        },
        height: Height(10),
        timestamp_ms: certified_period.0 * PERIOD_MS + 1,
        proposer: OBSERVER,
        parent: QuorumCertificate::default(),
        is_final: false,
        activates: true,
        batches: Vec::new(),
    };
    let certified = BlockSummary {
        index: block.round.index,
        height: block.height,
        hash: block.compute_hash(&registry_id),
        timestamp_ms: block.timestamp_ms,
        ..committed
    };
    let blocks = (
        vec![(block, Vec::<Batch>::new())],
        QuorumCertificate::default(),
    );
    [0, 1, 2, 3].map(|id| OperatorReport {
        format_version: FileVersion,
        registry_id,
        operator: OperatorId(id),
        epoch,
        restart_number: 0,
        is_vote_log_incomplete: false,
        signed_height: UNKNOWN_HEIGHT,
        signed_period: Period(COMMITTED_PERIOD.0 + 10),
        recorded_height: committed.height,
        recorded_hash: committed.hash,
        is_nonmember: false,
        committed,
        certified,
        time_reset: None,
        uncommitted_blocks: ByteString(encode(&blocks)),
    })
}

fn record_certified_block(report: &mut OperatorReport) {
    (report.recorded_height, report.recorded_hash) =
        (report.certified.height, report.certified.hash);
}

/// Returns the base height and the first excluded period of the draft.
fn draft_base(reports: &[OperatorReport]) -> (Height, Period) {
    let document = draft_restart(reports, u64::MAX).unwrap().document;
    (document.base_height, document.excluded_periods.start)
}

#[test]
fn exclude_last_committed_period_unless_half_of_the_reports_have_signed_a_later_block() {
    let next_period = COMMITTED_PERIOD.get_next();
    let mut reports = build_reports(next_period);
    record_certified_block(&mut reports[0]);
    for report_count in [3, 4] {
        let actual = draft_base(&reports[..report_count]);
        assert_eq!(actual, (Height(9), COMMITTED_PERIOD));
    }
    record_certified_block(&mut reports[1]);
    assert_eq!(draft_base(&reports), (Height(10), next_period));

    let mut reports = build_reports(COMMITTED_PERIOD);
    record_certified_block(&mut reports[0]);
    assert_eq!(draft_base(&reports), (Height(10), COMMITTED_PERIOD));
}

/// No endorser has the false commit, so none endorses a document with that base.
#[test]
fn select_no_uncommitted_base_in_a_period_that_only_one_log_claims() {
    let mut reports = build_reports(COMMITTED_PERIOD.get_next());
    record_certified_block(&mut reports[0]);
    reports[0].committed.timestamp_ms = reports[0].certified.timestamp_ms;
    assert_eq!(draft_base(&reports).0, Height(9));
}
