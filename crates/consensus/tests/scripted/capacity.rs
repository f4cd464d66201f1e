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
}

impl LoadedRegistry {
    /// Returns a registry that has processed 10,000 transfers a second for 2.5 s.
    fn start() -> Self {
        let mut registry = Self {
            harness: Harness::start_fresh(3),
            parent: None,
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
                    work_delay_ms: 500 * u16::from(saturated.contains(reporter)),
                    ..Progress::default()
                };
                harness.deliver_message(*reporter, Body::Progress(progress));
            }
            harness.advance_time(100);
            self.parent = Some(block);
        }
        harness.consensus.get_backlog_limit()
    }

    fn deliver_unordered_batches(&mut self) {
        for lane in [1, 2] {
            let batch = build_batch(lane, 1, &build_request(lane.into(), 0));
            self.harness.deliver_message(lane, Body::Batch(batch));
        }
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
fn keep_the_limits_without_a_queue_whatever_members_report() {
    assert_eq!(
        LoadedRegistry::start().run_rounds(30, &[0, 1, 2], &[0, 1, 2]),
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

/// The committed rate stays at 10,000 transfers a second while the batches of two lanes wait.
#[test]
fn admit_more_than_the_committed_rate_however_long_batches_wait_for_a_slow_voter() {
    let mut registry = LoadedRegistry::start();
    registry.deliver_unordered_batches();
    assert_eq!(registry.run_rounds(15, &[0, 1, 2], &[]), FULL_BACKLOG);
    for round_count in [5, 60] {
        let actual = registry.run_rounds(round_count, &[0, 1, 2], &[2]);
        assert_measured_backlog(actual * 100 / 110);
    }
    assert_eq!(registry.run_rounds(22, &[0, 1, 2], &[]), FULL_BACKLOG);
}

#[test]
fn measure_no_capacity_while_commits_have_stalled() {
    let mut registry = LoadedRegistry::start();
    registry.deliver_unordered_batches();
    registry.harness.advance_time(1_500);
    let actual = registry.run_rounds(6, &[0, 1, 2], &[2]);
    let expected = MEASURED_BACKLOG * 85 / 100..=MEASURED_BACKLOG * 110 / 100;
    assert!(
        expected.contains(&actual),
        "{actual} bytes, expected {expected:?}"
    );
}

#[test]
fn shrink_limits_after_unusually_slow_writes_but_not_after_one_or_on_a_constantly_slow_disk() {
    for (writes_ms, expected_saturation) in [
        ([5, 5, 5], false),
        ([400, 500, 500], false),
        ([5, 5, 245], false),
        ([5, 245, 245], true),
    ] {
        let mut registry = LoadedRegistry::start();
        for duration_ms in writes_ms {
            registry.run_rounds(6, &[0, 1, 2], &[]);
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
        // A pause of the machine leaves such a queue too.
        registry.run_rounds(3, &[0, 1, 2], &[]);
        assert!(!registry.is_reporting_saturation());
        registry.run_rounds(7, &[0, 1, 2], &[]);
        assert_eq!(
            registry.is_reporting_saturation(),
            stalled_flags != (false, false)
        );
    }
}

#[test]
fn shed_clients_while_only_the_own_verification_is_behind() {
    let mut registry = LoadedRegistry::start();
    registry.harness.is_verifier_stalled = true;
    registry.run_rounds(10, &[0, 1, 2], &[]);
    assert!(registry.is_reporting_saturation());
    let harness = &mut registry.harness;
    let closure = harness.consensus.find_lane_closure(harness.now);
    assert_eq!(closure, Some(LaneClosure::Lagging));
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
