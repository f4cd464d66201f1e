use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

fn deliver_complaint(harness: &mut Harness, operator: u16, view: u64) {
    let signature = sign_statement(operator, Statement::Complaint(View(view)));
    harness.deliver_message(
        operator,
        Body::Complaint {
            view: View(view),
            signature,
        },
    );
}

#[test]
fn keep_voting_after_own_complaint() {
    let mut harness = Harness::start_fresh(3);
    harness.advance_time(1_000);
    assert!(harness.has_complained());
    harness.extend_chain(None, 1, 0);
    assert_eq!(harness.take_votes().len(), 1);
}

#[test]
fn change_view_only_on_quorum_of_complaints() {
    let mut harness = Harness::start_fresh(3);
    deliver_complaint(&mut harness, 1, 0);
    deliver_complaint(&mut harness, 2, 0);
    assert_eq!(harness.consensus.get_leader(), OperatorId(0));
    deliver_complaint(&mut harness, 0, 0);
    assert_eq!(harness.safety.view_certificate.view, View(1));
    harness.extend_chain(None, 1, 0);
    assert!(harness.take_votes().is_empty());
}

#[test]
fn skip_silent_successor_without_timeout() {
    let mut harness = Harness::start_fresh(3);
    harness.advance_time(600);
    for view in 0..2 {
        deliver_complaint(&mut harness, 0, view);
        deliver_complaint(&mut harness, 2, view);
    }
    assert_eq!(harness.consensus.get_leader(), OperatorId(2));
}

#[test]
fn complain_at_once_about_leader_with_a_forked_lane_unless_more_than_f_have_forked() {
    for (lanes, expected_complaint) in [(0..1, true), (1..2, false), (0..2, false)] {
        let mut harness = Harness::start_fresh(3);
        let block = harness.extend_chain(None, 3, 100);
        for lane in lanes.clone() {
            for nonce in [0, 1] {
                let batch = build_batch(lane, 1, &build_request(nonce, 0));
                harness.deliver_message(lane, Body::Batch(batch));
            }
        }
        harness.extend_chain(Some(block), 1, 100);
        assert_eq!(harness.has_complained(), expected_complaint, "{lanes:?}");
    }
}

#[test]
fn complain_about_leader_that_is_barely_on_time() {
    for (interval_ms, is_slow) in [(200, false), (400, true)] {
        let mut harness = Harness::start_fresh(3);
        let block = harness.extend_chain(None, 3, 10);
        harness.extend_chain(Some(block), 10, interval_ms);
        assert_eq!(
            harness.has_complained(),
            is_slow,
            "interval of {interval_ms} ms"
        );
    }
}

/// Replaces a leader that has kept `first_intervals_ms` between its blocks. Returns whether its successor
/// gets a complaint for slow rounds that follow `quick_count` quick ones.
fn has_complained_about_slow_successor(first_intervals_ms: &[u64], quick_count: usize) -> bool {
    let mut harness = Harness::start_fresh(3);
    let mut block = harness.extend_chain(None, 3, 10);
    for interval_ms in first_intervals_ms {
        block = harness.extend_chain(Some(block), 1, *interval_ms);
    }
    (0..3).for_each(|operator| deliver_complaint(&mut harness, operator, 0));
    let intervals_ms = std::iter::repeat_n(100, 3 + quick_count).chain([400; 6]);
    harness.has_complained();
    for (index, interval_ms) in (1..).zip(intervals_ms) {
        block = harness.build_block(Some(&block), 1, index);
        harness.deliver_block(&block, (index == 1).then(|| build_opening(1)));
        harness.advance_time(interval_ms);
    }
    harness.has_complained()
}

#[test]
fn give_slack_for_30_seconds_after_a_leader_was_replaced_for_slowness() {
    for (first_interval_ms, quick_count, expected_complaint) in
        [(400, 0, false), (100, 0, true), (400, 300, true)]
    {
        assert_eq!(
            has_complained_about_slow_successor(&[first_interval_ms; 10], quick_count),
            expected_complaint,
            "{first_interval_ms}, {quick_count}"
        );
    }
}

#[test]
fn give_slack_although_the_replaced_leader_has_just_recovered() {
    for (recovered_count, expected_complaint) in [(20, false), (40, true)] {
        let intervals_ms = [vec![400; 10], vec![100; recovered_count]].concat();
        assert_eq!(
            has_complained_about_slow_successor(&intervals_ms, 0),
            expected_complaint,
            "{recovered_count} quick rounds"
        );
    }
}

#[test]
fn complain_about_stale_timestamps() {
    let mut harness = Harness::start_fresh(3);
    let mut block = harness.extend_chain(None, 3, 100);
    for _ in 0..20 {
        block = Block {
            timestamp_ms: block.timestamp_ms + 1,
            ..harness.build_block(Some(&block), 0, block.round.index + 1)
        };
        harness.deliver_block(&block, None);
        harness.advance_time(100);
    }
    assert!(harness.has_complained());
}

#[test]
fn complain_about_stopped_clock_before_its_timestamps_are_stale() {
    for (step_ms, expected_complaint) in [(1, true), (80, false)] {
        let mut harness = Harness::start_fresh(3);
        let mut block = harness.extend_chain(None, 3, 100);
        for _ in 0..9 {
            block = Block {
                timestamp_ms: block.timestamp_ms + step_ms,
                ..harness.build_block(Some(&block), 0, block.round.index + 1)
            };
            harness.deliver_block(&block, None);
            harness.advance_time(100);
        }
        assert_eq!(harness.has_complained(), expected_complaint);
    }
}

#[test]
fn complain_early_only_if_many_commits_omit_most_lanes() {
    for (lane_count, block_count, interval_ms, expected_complaint) in [
        (3, 11, 100, true),
        (2, 11, 100, false),
        (3, 7, 200, false),
        (3, 11, 50, false),
    ] {
        let mut harness = Harness::start_fresh(3);
        for lane in 0..lane_count {
            harness.deliver_message(
                lane,
                Body::Batch(build_batch(lane, 1, &build_request(0, 0))),
            );
        }
        harness.deliver_reports(&[1, 2], [1, 1, 1, 0]);
        harness.extend_chain(None, block_count, interval_ms);
        assert_eq!(
            harness.has_complained(),
            expected_complaint,
            "{lane_count} lanes, {block_count} blocks, {interval_ms} ms"
        );
    }
}

#[test]
fn complain_about_omitted_lane_only_after_timeout() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_reports(&[1, 2], [0, 1, 0, 0]);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    let block = harness.extend_chain(None, 15, 100);
    assert!(!harness.has_complained());
    harness.extend_chain(Some(block), 5, 100);
    assert!(harness.has_complained());
}

/// At 500 requests a second, the committed batch uses the ordering rate of 2.7 s, and an equal
/// share of 11 s.
#[test]
fn let_only_large_batch_wait_for_large_batch_of_other_lane() {
    for (padding, expected_complaint) in [(0, true), (190_000, false)] {
        let mut harness = Harness::start_with_rate(3, 500);
        harness.deliver_reports(&[1, 2], [0, 1, 1, 0]);
        let ordered = build_batch(1, 1, &build_request(0, 190_000));
        let mut block = harness.build_block(None, 0, 1);
        block.batches.push(build_reference(&ordered));
        harness.deliver_message(1, Body::Batch(ordered));
        harness.deliver_message(
            2,
            Body::Batch(build_batch(2, 1, &build_request(1, padding))),
        );
        harness.deliver_block(&block, None);
        let block = harness.extend_chain(Some(block), 30, 100);
        assert_eq!(harness.has_complained(), expected_complaint);
        harness.extend_chain(Some(block), 97, 100);
        assert!(harness.has_complained());
    }
}

/// Returns operator 3 after `count` leaders have timed out.
fn start_after_timeouts(count: u64) -> Harness {
    let mut harness = Harness::start_fresh(3);
    time_out_views(&mut harness, count);
    harness
}

fn time_out_views(harness: &mut Harness, count: u64) {
    for view in 1..=count {
        while !harness.has_complained() {
            assert!(
                harness.now.monotonic_ms < 60_000,
                "no complaint in view {view}"
            );
            harness.deliver_reports(&[0, 1, 2], [0; 4]);
            harness.advance_time(100);
        }
        harness.deliver_message(
            0,
            Body::ViewCertificate(build_opening(view).view_certificate),
        );
    }
}

#[test]
fn keep_increased_timeout_on_own_message() {
    let harness = start_after_timeouts(12);
    assert_eq!(
        harness.consensus.get_status(harness.now).leader_timeout_ms,
        4_800
    );
}

#[test]
fn replace_leader_that_delays_periods_within_increased_timeout() {
    let mut harness = start_after_timeouts(10);
    let mut parent = None;
    for (index, expected_complaint) in [(1, false), (2, false), (3, false), (4, true)] {
        let block = harness.build_block(parent.as_ref(), 10, index);
        harness.deliver_block(&block, (index == 1).then(|| build_opening(10)));
        harness.advance_time(if index == 1 { 800 } else { 1_150 });
        assert_eq!(
            harness.has_complained(),
            expected_complaint,
            "block {index}"
        );
        parent = Some(block);
    }
}

#[test]
fn keep_leader_until_increased_timeout_if_it_has_not_committed() {
    let mut harness = start_after_timeouts(12);
    for _ in 0..45 {
        harness.deliver_reports(&[0], [0; 4]);
        harness.advance_time(100);
    }
    assert!(!harness.has_complained());
    harness.advance_time(400);
    assert!(harness.has_complained());
}

#[test]
fn tolerate_slow_commits_only_as_far_as_a_quorum_is_slow() {
    for (round_trips_ms, interval_ms, expected_complaint) in [
        ([240, 240, 240], 400, false),
        ([10, 240, 240], 400, false),
        ([1_000, 10, 10], 400, true),
        ([1_000, 1_000, 1_000], 600, true),
    ] {
        let mut harness = Harness::start_fresh(3);
        let mut block = harness.extend_chain(None, 3, 10);
        for _ in 0..10 {
            for (operator, round_trip_ms) in (0..).zip(round_trips_ms) {
                let echo_ms = (harness.now.monotonic_ms as u16).wrapping_sub(round_trip_ms);
                let progress = Progress {
                    is_voting: true,
                    echoes_ms: vec![Some(echo_ms); 4],
                    ..Progress::default()
                };
                harness.deliver_message(operator, Body::Progress(progress));
            }
            block = harness.extend_chain(Some(block), 1, interval_ms);
        }
        assert_eq!(
            harness.has_complained(),
            expected_complaint,
            "{round_trips_ms:?}"
        );
    }
}

#[test]
fn ignore_overtaken_progress_but_accept_that_of_a_restarted_leader() {
    for (sent_ms, expected_complaint) in [(4_900, false), (5_100, true), (0, true)] {
        let mut harness = Harness::start_fresh(3);
        let build_progress = |sent_ms, is_voting| Progress {
            sent_ms,
            is_voting,
            held_sequences: vec![0; 4],
            ..Progress::default()
        };
        harness.deliver_message(0, Body::Report(build_progress(5_000, true)));
        harness.deliver_message(0, Body::Progress(build_progress(sent_ms, false)));
        harness.advance_time(50);
        assert_eq!(
            harness.has_complained(),
            expected_complaint,
            "sent_ms {sent_ms}"
        );
    }
}

#[test]
fn complain_about_omitted_lane_although_own_execution_is_behind() {
    let mut harness = Harness::start_fresh(3);
    harness.is_execution_stalled = true;
    let block = harness.extend_chain(None, 20, 100);
    harness.deliver_reports(&[1, 2], [0, 1, 0, 0]);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    let block = harness.extend_chain(Some(block), 15, 100);
    assert!(!harness.has_complained());
    harness.extend_chain(Some(block), 3, 100);
    assert!(harness.has_complained());
}

/// The leader sends 10 blocks at once every 400 ms, and their execution takes 30 ms.
#[test]
fn complain_about_omitted_lane_although_commits_arrive_in_bursts() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_reports(&[1, 2], [0, 1, 0, 0]);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    let (mut block, schedule) = (None, Harness::build_schedule());
    while harness.now.monotonic_ms < 2_000 {
        let old_height = harness.consensus.get_committed_height();
        block = Some(harness.extend_chain(block, 10, 0));
        let new_height = harness.consensus.get_committed_height();
        for (height, duration_ms) in [(old_height, 30), (new_height, 370)] {
            (harness.consensus).set_executed_state(harness.now, height, &schedule, false);
            harness.advance_time(duration_ms);
        }
    }
    assert!(harness.has_complained());
}

/// Round trips of 150 ms extend the deadline of a commit from 600 to 690 ms.
#[test]
fn complain_about_omitted_lane_although_commits_pause_within_their_deadline() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    let deliver_progress = |harness: &mut Harness| {
        let echo_ms = (harness.now.monotonic_ms as u16).wrapping_sub(150);
        let progress = Progress {
            is_voting: true,
            held_sequences: vec![0, 1, 0, 0],
            echoes_ms: vec![Some(echo_ms); 4],
            ..Progress::default()
        };
        for operator in 0..3 {
            harness.deliver_message(operator, Body::Progress(progress.clone()));
        }
    };
    let mut block = None;
    for (end_ms, expected_complaint) in [(2_000, false), (4_000, true)] {
        while harness.now.monotonic_ms < end_ms {
            block = Some(harness.extend_chain(block, 4, 130));
            harness.advance_time(200);
            deliver_progress(&mut harness);
            harness.advance_time(280);
        }
        assert_eq!(harness.has_complained(), expected_complaint, "{end_ms} ms");
    }
}

#[test]
fn store_no_progress_with_more_echoes_than_members() {
    for (echo_count, expected_complaint) in [(4, true), (5, false)] {
        let mut harness = Harness::start_fresh(3);
        let progress = Progress {
            is_voting: false,
            held_sequences: vec![0; 4],
            echoes_ms: vec![None; echo_count],
            ..Progress::default()
        };
        harness.deliver_message(0, Body::Progress(progress));
        harness.advance_time(50);
        assert_eq!(harness.has_complained(), expected_complaint);
    }
}

#[test]
fn sign_complaint_only_while_a_quorum_complains() {
    let mut harness = Harness::start_fresh(3);
    for (operator, delay_ms, expected_signed) in [(1, 4_000, false), (2, 100, false), (1, 0, true)]
    {
        harness.deliver_message(operator, Body::ComplaintNotice(View(0)));
        harness.advance_time(delay_ms);
        let signed = harness.take_sent(|body| matches!(body, Body::Complaint { .. }).then_some(()));
        assert_eq!(!signed.is_empty(), expected_signed);
    }
}

#[test]
fn repeat_complaint_rarely_but_at_once_to_a_returning_member() {
    let mut harness = Harness::start_fresh(3);
    harness.advance_time(6_000);
    let notices = harness.take_sent(|body| matches!(body, Body::ComplaintNotice(_)).then_some(()));
    assert_eq!(notices.len(), 5);
    harness.deliver_reports(&[1], [0; 4]);
    assert!(harness.has_complained());
}

#[test]
fn wait_for_reports_of_an_old_batch_again_in_each_view() {
    let mut harness = Harness::start_fresh(3);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(0, 0))));
    harness.advance_time(12_000);
    let mut parent = None;
    for index in 1..=45 {
        let block = harness.build_block(parent.as_ref(), 4, index);
        harness.deliver_block(&block, (index == 1).then(|| build_opening(4)));
        harness.advance_time(100);
        parent = Some(block);
        match index {
            1 => _ = harness.has_complained(),
            35 | 45 => assert_eq!(harness.has_complained(), index == 45),
            _ => {}
        }
    }
}

#[test]
fn complain_within_seconds_after_a_long_disk_stall() {
    let mut harness = Harness::start_fresh(3);
    (0..32).for_each(|_| harness.consensus.record_persist_duration(40_000));
    for _ in 0..40 {
        harness.deliver_reports(&[0, 1, 2], [0; 4]);
        harness.advance_time(100);
    }
    assert!(harness.has_complained());
}

#[test]
fn extend_deadlines_only_for_recent_slow_writes() {
    for (is_disk_still_slow, expects_complaint) in [(true, false), (false, true)] {
        let mut harness = Harness::start_fresh(3);
        (0..32).for_each(|_| harness.consensus.record_persist_duration(1_000));
        harness.extend_chain(None, 60, 100);
        assert!(!harness.has_complained());
        if is_disk_still_slow {
            harness.consensus.record_persist_duration(1_000);
        }
        for _ in 0..8 {
            harness.deliver_reports(&[0, 1, 2], [0; 4]);
            harness.advance_time(100);
        }
        assert_eq!(harness.has_complained(), expects_complaint);
    }
}

#[test]
fn wait_for_a_round_of_writes_that_stay_slow() {
    let mut harness = Harness::start_fresh(3);
    let run_for = |harness: &mut Harness, duration_ms: u64| {
        for _ in 0..duration_ms / 100 {
            harness.deliver_reports(&[0, 1, 2], [0; 4]);
            harness.advance_time(100);
        }
    };
    for _ in 0..2 {
        run_for(&mut harness, 5_000);
        harness.consensus.record_persist_duration(5_000);
    }
    harness.extend_chain(None, 3, 10);
    run_for(&mut harness, 4_000);
    harness.has_complained();
    run_for(&mut harness, 6_000);
    assert!(!harness.has_complained());
    run_for(&mut harness, 12_000);
    assert!(harness.has_complained());
}

/// Views without a commit count too, so the honest leader that ends a row of timeouts is not the next.
#[test]
fn give_slack_for_each_view_that_has_timed_out() {
    for (timeout_count, pause_ms, expected_complaint) in
        [(1, 1_200, true), (4, 1_200, false), (6, 2_100, true)]
    {
        let mut harness = Harness::start_fresh(3);
        let mut parent = Some(harness.extend_chain(None, 3, 10));
        time_out_views(&mut harness, timeout_count);
        harness.has_complained();
        for index in 1..=3 {
            let block = harness.build_block(parent.as_ref(), timeout_count, index);
            harness.deliver_block(&block, (index == 1).then(|| build_opening(timeout_count)));
            parent = Some(block);
        }
        for _ in 0..pause_ms / 100 {
            harness.deliver_reports(&[0, 1, 2], [0; 4]);
            harness.advance_time(100);
        }
        assert_eq!(
            harness.has_complained(),
            expected_complaint,
            "{timeout_count} timeouts"
        );
    }
}
