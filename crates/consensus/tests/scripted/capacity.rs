//! The measured capacity of operator 3 of 4, as its backlog shows it. The ordering rate is 100,000
//! transfers a second, so a backlog starts at 25,000.

use vidalia_consensus::*;
use vidalia_types::*;

use crate::{
    harness::*,
    leading::{open_view, take_proposal},
};

const TRANSFER_BYTES: usize = 139;
const FULL_BACKLOG: usize = 25_000 * TRANSFER_BYTES;
/// Lane 0 sends a batch of this weight in every round.
const BATCH_BYTES: usize = 1_000 * TRANSFER_BYTES;
/// A quarter of what the registry processes in a second.
const MEASURED_BACKLOG: usize = 10 * BATCH_BYTES / 4;

struct LoadedRegistry {
    harness: Harness,
    parent: Option<Block>,
    request: Vec<u8>,
    /// The members that report an execution delay of 1 s.
    delayed: &'static [u16],
}

impl LoadedRegistry {
    /// Returns a registry that has processed 10,000 transfers a second for 2.5 s.
    fn start() -> Self {
        let mut registry = Self {
            harness: Harness::start_fresh(3),
            parent: None,
            delayed: &[],
            request: build_request(0, BATCH_BYTES - 4 - build_request(0, 0).len()),
        };
        assert_eq!(registry.run_rounds(25, &[0, 1, 2], &[]), FULL_BACKLOG);
        registry
    }

    /// Runs rounds in which only `reporters` report, and returns the limit of the backlog.
    fn run_rounds(&mut self, round_count: usize, reporters: &[u16], saturated: &[u16]) -> usize {
        let harness = &mut self.harness;
        for _ in 0..round_count {
            let index = (self.parent.as_ref()).map_or(1, |parent| parent.round.index + 1);
            let batch = build_batch(0, index, &self.request);
            let block = Block {
                batches: vec![build_reference(&batch)],
                ..harness.build_block(self.parent.as_ref(), 0, index)
            };
            harness.deliver_message(0, Body::Batch(batch));
            harness.deliver_block(&block, None);
            for reporter in reporters {
                let progress = Progress {
                    held_sequences: vec![index, 0, 0, 0],
                    is_voting: true,
                    is_saturated: saturated.contains(reporter),
                    execution_delay_ms: 1_000 * u16::from(self.delayed.contains(reporter)),
                    ..Progress::default()
                };
                harness.deliver_message(*reporter, Body::Progress(progress));
            }
            harness.advance_time(100);
            self.parent = Some(block);
        }
        harness.consensus.get_backlog_limit()
    }

    fn run_with_absence(
        &mut self,
        is_checkpoint_overdue: bool,
        absent_members: u128,
        round_count: usize,
    ) -> usize {
        self.harness.consensus.set_share_absence(ShareAbsence {
            is_checkpoint_late: is_checkpoint_overdue,
            is_checkpoint_overdue,
            absent_members,
        });
        self.run_rounds(round_count, &[0, 1, 2], &[])
    }

    fn is_reporting_saturation(&mut self) -> bool {
        let mut reports = self.harness.take_sent(|body| match body {
            Body::Progress(progress) => Some(progress.is_saturated),
            _ => None,
        });
        reports.pop().unwrap()
    }
}

#[track_caller]
fn assert_measured_backlog(actual: usize) {
    assert!(
        actual.abs_diff(MEASURED_BACKLOG) <= MEASURED_BACKLOG / 10,
        "{actual} bytes, expected about {MEASURED_BACKLOG}"
    );
}

#[test]
fn ignore_saturation_that_only_faulty_members_report() {
    assert_eq!(
        LoadedRegistry::start().run_rounds(30, &[0, 1, 2], &[2]),
        FULL_BACKLOG
    );
}

#[test]
fn keep_the_limits_while_members_are_silent_and_none_is_saturated() {
    assert_eq!(
        LoadedRegistry::start().run_rounds(30, &[0], &[]),
        FULL_BACKLOG
    );
}

#[test]
fn admit_the_processed_rate_and_no_less_however_long_a_quorum_reports_saturation() {
    for (reporters, saturated) in [(&[0, 1, 2][..], &[1, 2][..]), (&[0, 1], &[1])] {
        let mut registry = LoadedRegistry::start();
        for round_count in [15, 60] {
            assert_measured_backlog(registry.run_rounds(round_count, reporters, saturated));
        }
        assert_eq!(registry.run_rounds(18, &[0, 1, 2], &[]), FULL_BACKLOG);
    }
}

#[test]
fn lower_the_estimate_only_after_an_overdue_checkpoint_that_needs_a_delayed_member() {
    let cases: [(bool, u128, &[u16], bool); 5] = [
        (true, 0b100, &[1], true),
        // One faulty member withholds its shares, reports a delay, or does both.
        (true, 0b100, &[], false),
        (true, 0b000, &[2], false),
        (true, 0b100, &[2], false),
        // It can also complete each checkpoint before member 1 sends a share.
        (false, 0b010, &[2], false),
    ];
    for (was_overdue, absent_members, delayed, expected_decrease) in cases {
        let mut registry = LoadedRegistry::start();
        registry.delayed = delayed;
        let previous = registry.run_with_absence(was_overdue, 0b110, 2);
        let actual = registry.run_with_absence(false, absent_members, 5);
        assert_eq!(actual < previous, expected_decrease, "{previous}, {actual}");
    }
}

#[test]
#[should_panic(expected = "known issue: false delays lower the rate after an overdue checkpoint")]
fn ignore_false_delays_while_checkpoints_complete_without_an_honest_share() {
    let mut registry = LoadedRegistry::start();
    registry.delayed = &[2];
    let previous = registry.run_with_absence(true, 0b110, 2);
    let actual = registry.run_with_absence(false, 0b010, 100);
    assert!(
        actual >= previous,
        "known issue: false delays lower the rate after an overdue checkpoint: {actual} bytes"
    );
}

#[test]
fn ignore_reported_delays_30_s_after_an_overdue_checkpoint() {
    let mut registry = LoadedRegistry::start();
    registry.delayed = &[2];
    registry.run_with_absence(true, 0b110, 2);
    let min_backlog = registry.run_with_absence(false, 0b010, 290);
    assert_eq!(min_backlog, FULL_BACKLOG / 100);
    assert!(registry.run_with_absence(false, 0b010, 20) > min_backlog);
}

#[test]
fn recover_slowly_from_an_overdue_checkpoint_until_all_shares_arrive() {
    let mut registry = LoadedRegistry::start();
    let min_backlog = registry.run_with_absence(true, 0b110, 30);
    assert_eq!(min_backlog, FULL_BACKLOG / 100);
    let actual = registry.run_with_absence(false, 0b100, 20);
    assert!((min_backlog * 3 / 2..2 * min_backlog).contains(&actual));
    assert_eq!(registry.run_with_absence(false, 0, 25), FULL_BACKLOG);
}

#[test]
fn shrink_limits_after_an_unusually_slow_write_but_not_on_a_constantly_slow_disk() {
    for (writes_ms, expected_saturation) in [([5, 5], false), ([400, 500], false), ([5, 245], true)]
    {
        let mut registry = LoadedRegistry::start();
        for duration_ms in writes_ms {
            (registry.harness.consensus).record_persist_duration(duration_ms);
        }
        let actual = registry.run_rounds(2, &[0, 1, 2], &[]);
        match expected_saturation {
            true => assert_measured_backlog(actual),
            false => assert_eq!(actual, FULL_BACKLOG),
        }
        assert_eq!(registry.run_rounds(18, &[0, 1, 2], &[]), FULL_BACKLOG);
    }
}

#[test]
fn report_saturation_while_verification_or_execution_is_behind() {
    for stalled_flags in [(false, false), (true, false), (false, true)] {
        let mut registry = LoadedRegistry::start();
        let harness = &mut registry.harness;
        (harness.is_verifier_stalled, harness.is_execution_stalled) = stalled_flags;
        registry.run_rounds(8, &[0, 1, 2], &[]);
        assert_eq!(
            registry.is_reporting_saturation(),
            stalled_flags != (false, false)
        );
    }
}

/// A slow leader would otherwise lower the estimate.
#[test]
fn report_no_saturation_while_batches_only_wait_for_the_window() {
    let mut harness = Harness::start_with_rate(3, 4_000);
    for sequence in 1..=20 {
        let batch = build_batch(1, sequence, &build_request(sequence as u32, 60_000));
        harness.deliver_message(1, Body::Batch(batch));
    }
    harness.advance_time(1_000);
    let reports = harness.take_sent(|body| match body {
        Body::Progress(progress) => Some((progress.held_sequences[1], progress.is_saturated)),
        _ => None,
    });
    assert_eq!(reports.last(), Some(&(5, false)));
}

#[test]
fn order_no_unreported_batch_while_the_quorum_is_saturated() {
    for (saturated, expected_count) in [(&[3][..], 1), (&[2, 3], 0)] {
        let mut harness = Harness::start_fresh(0);
        harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
        harness.advance_time(500);
        for peer in 1..4 {
            let progress = Progress {
                held_sequences: vec![0; 4],
                is_voting: true,
                is_saturated: saturated.contains(&peer),
                ..Progress::default()
            };
            harness.deliver_message(peer, Body::Progress(progress));
        }
        open_view(&mut harness);
        assert_eq!(
            take_proposal(&mut harness).unwrap().batches.len(),
            expected_count
        );
    }
}
