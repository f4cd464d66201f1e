//! Requests that wait unbatched at their owner, operator 3.

use vidalia_consensus::*;
use vidalia_types::*;

use crate::harness::*;

fn take_batches(harness: &mut Harness) -> Vec<Batch> {
    harness.take_sent(|body| match body {
        Body::Batch(batch) => Some(batch),
        _ => None,
    })
}

/// Returns the requests that the operator sends until `duration_ms` from now.
fn collect_sent_requests(harness: &mut Harness, duration_ms: u64) -> Vec<Vec<u8>> {
    harness.advance_time(duration_ms);
    let batches = take_batches(harness);
    let requests = batches
        .iter()
        .flat_map(|batch| split_payload(&batch.payload).flatten());
    requests.map(Vec::from).collect()
}

/// Commits `batches` in the first block, and returns the last proposal.
fn commit_batches(harness: &mut Harness, batches: &[Batch]) -> Block {
    let block = Block {
        batches: batches.iter().map(build_reference).collect(),
        ..harness.build_block(None, 0, 1)
    };
    harness.deliver_block(&block, None);
    harness.extend_chain(Some(block), 2, 30)
}

/// Returns an owner whose first batch fills the window, and that batch.
fn start_with_full_window() -> (Harness, Batch) {
    let mut harness = Harness::start_with_rate(3, 400);
    let request = build_request(0, 150_000);
    harness.consensus.submit_request(&request);
    assert_eq!(collect_sent_requests(&mut harness, 200).len(), 1);
    (harness, build_batch(3, 1, &request))
}

#[test]
fn drop_copy_that_another_lane_commits_but_send_a_later_retry() {
    let mut harness = Harness::start_fresh(3);
    let request = build_request(0, 0);
    let batch = build_batch(1, 1, &request);
    harness.deliver_message(1, Body::Batch(batch.clone()));
    harness.consensus.submit_request(&request);
    assert!(collect_sent_requests(&mut harness, 1_500).is_empty());
    commit_batches(&mut harness, &[batch]);
    assert!(collect_sent_requests(&mut harness, 3_000).is_empty());
    harness.consensus.submit_request(&request);
    assert_eq!(collect_sent_requests(&mut harness, 200), [request]);
}

#[test]
fn send_copy_if_the_other_batch_does_not_commit() {
    // A second version proves a fork.
    for (is_forked, expected_delay_ms) in [(false, 2_000), (true, 60)] {
        let mut harness = Harness::start_fresh(3);
        let request = build_request(0, 0);
        harness.deliver_message(1, Body::Batch(build_batch(1, 1, &request)));
        harness.consensus.submit_request(&request);
        assert!(collect_sent_requests(&mut harness, expected_delay_ms - 10).is_empty());
        harness.deliver_message(2, Body::Batch(build_batch(2, 1, &request)));
        if is_forked {
            harness.deliver_message(1, Body::Batch(build_batch(1, 1, &build_request(1, 0))));
        }
        assert_eq!(collect_sent_requests(&mut harness, 160), [request]);
    }
}

#[test]
fn defer_copy_for_longer_while_an_honest_lane_waits_too() {
    let mut harness = Harness::start_fresh(3);
    let [request, other] = [0, 1].map(|nonce| build_request(nonce, 0));
    let batches = [build_batch(1, 1, &request), build_batch(2, 1, &other)];
    harness.deliver_message(1, Body::Batch(batches[0].clone()));
    harness.deliver_message(2, Body::Batch(batches[1].clone()));
    harness.consensus.submit_request(&request);
    assert!(collect_sent_requests(&mut harness, 4_000).is_empty());
    harness.deliver_message(2, Body::Batch(build_batch(2, 2, &build_request(2, 0))));
    assert!(collect_sent_requests(&mut harness, 1_000).is_empty());
    commit_batches(
        &mut harness,
        &[batches[1].clone(), build_batch(2, 2, &build_request(2, 0))],
    );
    assert_eq!(collect_sent_requests(&mut harness, 200), [request]);
}

#[test]
fn defer_no_copy_for_a_batch_that_cannot_commit() {
    let request = build_request(0, 0);
    let mut unsigned = build_batch(1, 1, &request);
    unsigned.signature.0[0] ^= 1;
    for batch in [build_batch(1, 2, &request), unsigned] {
        let mut harness = Harness::start_fresh(3);
        harness.deliver_message(1, Body::Batch(batch));
        harness.consensus.submit_request(&request);
        assert_eq!(collect_sent_requests(&mut harness, 200).len(), 1);
    }
}

#[test]
fn send_copy_if_another_version_of_its_batch_commits() {
    let mut harness = Harness::start_fresh(3);
    let request = build_request(0, 0);
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &request)));
    harness.consensus.submit_request(&request);
    assert!(collect_sent_requests(&mut harness, 300).is_empty());
    commit_batches(&mut harness, &[build_batch(1, 1, &build_request(1, 0))]);
    assert_eq!(collect_sent_requests(&mut harness, 200), [request]);
}

#[test]
fn send_a_request_once_although_its_client_repeats_it() {
    let mut harness = Harness::start_fresh(3);
    for _ in 0..10 {
        harness.consensus.submit_request(&build_request(0, 0));
        harness.advance_time(50);
    }
    assert_eq!(collect_sent_requests(&mut harness, 200).len(), 1);
}

#[test]
fn drop_requests_that_expire_or_appear_elsewhere_while_the_window_is_full() {
    let (mut harness, batch) = start_with_full_window();
    let expiring = build_account_request(AccountId(0), harness.now.unix_ms + 300, 1, 0);
    let [copy, remaining] = [2, 3].map(|nonce| build_request(nonce, 0));
    for request in [&expiring, &copy, &remaining] {
        harness.consensus.submit_request(request);
    }
    assert!(collect_sent_requests(&mut harness, 300).is_empty());
    harness.deliver_message(1, Body::Batch(build_batch(1, 1, &copy)));
    commit_batches(&mut harness, &[batch]);
    assert_eq!(collect_sent_requests(&mut harness, 300), [remaining]);
}

#[test]
fn send_request_of_quiet_account_before_backlog_of_busy_one() {
    let (mut harness, batch) = start_with_full_window();
    for nonce in 1..=1_000 {
        harness.consensus.submit_request(&build_request(nonce, 0));
    }
    let quiet = build_account_request(AccountId(1), u64::MAX, 0, 0);
    harness.consensus.submit_request(&quiet);
    commit_batches(&mut harness, &[batch]);
    let sent = collect_sent_requests(&mut harness, 300);
    // A batch has 20 requests.
    assert!(sent[..20].contains(&quiet) && sent.len() < 1_000);
}

#[test]
fn drop_request_that_expires_before_a_block_can_order_it() {
    let (mut harness, batch) = start_with_full_window();
    harness.advance_time(800);
    let requests = [300, 2_000].map(|lifetime_ms| {
        build_account_request(AccountId(0), harness.now.unix_ms + lifetime_ms, 1, 0)
    });
    for request in &requests {
        harness.consensus.submit_request(request);
    }
    commit_batches(&mut harness, &[batch]);
    assert_eq!(collect_sent_requests(&mut harness, 300), requests[1..]);
}

#[test]
fn send_request_of_quiet_account_before_those_of_many_steady_accounts() {
    let mut harness = Harness::start_with_rate(3, 400);
    let submit_requests = |harness: &mut Harness, nonce| {
        for account in (1..=100).map(AccountId) {
            harness
                .consensus
                .submit_request(&build_account_request(account, u64::MAX, nonce, 0));
        }
    };
    submit_requests(&mut harness, 0);
    harness.consensus.submit_request(&build_request(0, 150_000));
    harness.advance_time(1_000);
    let batches = take_batches(&mut harness);
    submit_requests(&mut harness, 1);
    let quiet = build_account_request(AccountId(101), u64::MAX, 0, 0);
    harness.consensus.submit_request(&quiet);
    commit_batches(&mut harness, &batches);
    assert!(collect_sent_requests(&mut harness, 300)[..20].contains(&quiet));
}

#[test]
fn refuse_requests_for_a_limited_time_when_round_trips_jump() {
    let mut harness = Harness::start_fresh(3);
    for (round_trip_ms, report_count, expected_budget) in [
        (20, 5, true),
        (300, 5, true),
        (800, 5, false),
        (800, 10, true),
    ] {
        for _ in 0..report_count {
            let echo_ms = (harness.now.monotonic_ms as u16).wrapping_sub(round_trip_ms);
            let progress = Progress {
                echoes_ms: vec![Some(echo_ms); 4],
                ..Progress::default()
            };
            for operator in 0..3 {
                harness.deliver_message(operator, Body::Progress(progress.clone()));
            }
            harness.advance_time(200);
        }
        let has_budget = harness.consensus.compute_admission_budget(harness.now) > 0;
        assert_eq!(has_budget, expected_budget, "{round_trip_ms} ms");
    }
}

#[test]
fn refuse_requests_while_an_honest_member_is_far_ahead() {
    let mut harness = Harness::start_fresh(3);
    for (operator, expected_budget) in [(0, true), (1, false)] {
        let progress = Progress {
            committed_height: Height(7),
            held_sequences: vec![0; 4],
            ..Progress::default()
        };
        harness.deliver_message(operator, Body::Progress(progress));
        harness.advance_time(100);
        assert_eq!(
            harness.consensus.compute_admission_budget(harness.now) > 0,
            expected_budget
        );
    }
}

#[test]
fn admit_requests_as_soon_as_old_batches_begin_to_commit() {
    let mut harness = Harness::start_fresh(3);
    for nonce in 0..2 {
        harness.consensus.submit_request(&build_request(nonce, 0));
        harness.advance_time(3_000);
    }
    assert_eq!(harness.consensus.compute_admission_budget(harness.now), 0);
    let batches = take_batches(&mut harness);
    commit_batches(&mut harness, &batches[..1]);
    assert!(harness.consensus.compute_admission_budget(harness.now) > 0);
}
