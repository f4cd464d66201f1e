//! The failover policy against modelled operators, in simulated time. It also records
//! `packages/vectors/failover.json`, which the packages replay.

use std::{cell::RefCell, collections::BTreeMap};

use serde_json::{Value, json};
use vidalia_client::failover::{Attempts, CallResult, Plan, Pool, Traffic, WRITE_WAIT_MS};

const ROUND_TRIP_MS: u64 = 80;
const COMMIT_MS: u64 = 350;
const TIMEOUT_MS: u64 = 40_000;

#[derive(Clone, Copy)]
enum Event {
    Poll,
    Head(usize),
    Transfer(usize),
    Finish(usize, CallResult),
}

/// Returns the events of a call to an operator at a time, each with its delay.
type Model<'a> = &'a dyn Fn(usize, u64, Plan) -> Vec<(u64, Event)>;

#[derive(Default)]
struct Report {
    /// Of the exchanges that completed.
    durations_ms: Vec<u64>,
    /// The operator of each call.
    calls: Vec<usize>,
    trace: Vec<Value>,
}

fn build_plan(traffic: Traffic, ready_at_ms: u64) -> Plan {
    Plan {
        traffic,
        needs_agreement: false,
        ready_at_ms,
        period: None,
        first_operator: None,
        prefers_mirrors: false,
    }
}

fn answer_after(operator: usize, delay_ms: u64, result: CallResult) -> Vec<(u64, Event)> {
    vec![
        (ROUND_TRIP_MS, Event::Head(operator)),
        (delay_ms, Event::Finish(operator, result)),
    ]
}

/// Runs one exchange for each of `plans`, from its `ready_at_ms`.
fn run_exchanges(pool: Pool, plans: &[Plan], model: Model) -> Report {
    run_early_exchanges(pool, plans, 0, model)
}

/// Runs one exchange for each of `plans`, from `lead_ms` before its `ready_at_ms`.
fn run_early_exchanges(mut pool: Pool, plans: &[Plan], lead_ms: u64, model: Model) -> Report {
    let mut exchanges = Vec::from_iter(plans.iter().map(|plan| Some((Attempts::new(*plan), 0))));
    let starts = plans.iter().enumerate().map(|(index, plan)| {
        (
            (plan.ready_at_ms.saturating_sub(lead_ms), index),
            (index, Event::Poll),
        )
    });
    let (mut queue, mut next_key, mut report) =
        (BTreeMap::from_iter(starts), plans.len(), Report::default());
    while let Some(((now_ms, _), (index, event))) = queue.pop_first() {
        let Some((attempts, wake_at_ms)) = &mut exchanges[index] else {
            continue;
        };
        let mut record = |name: &str, arguments: Value| {
            report.trace.push(json!([now_ms, index, name, arguments]))
        };
        match event {
            Event::Poll if now_ms < *wake_at_ms => continue,
            Event::Poll => {}
            Event::Head(operator) => {
                attempts.record_head(&mut pool, now_ms, operator);
                record("head", json!([operator]));
                continue;
            }
            Event::Transfer(operator) => {
                attempts.record_transfer(&mut pool, now_ms, operator);
                record("transfer", json!([operator]));
                continue;
            }
            Event::Finish(operator, result) => {
                attempts.finish_call(&mut pool, now_ms, operator, result);
                record("finish", json!([operator, result]));
            }
        }
        let duration_ms = now_ms.saturating_sub(plans[index].ready_at_ms);
        let is_complete = matches!(event, Event::Finish(_, CallResult::Accepted));
        if is_complete || duration_ms > TIMEOUT_MS {
            attempts.close_calls(&mut pool, now_ms);
            record("close", json!([]));
            report
                .durations_ms
                .extend(is_complete.then_some(duration_ms));
            exchanges[index] = None;
            continue;
        }
        let operators;
        (operators, *wake_at_ms) = attempts.poll_calls(&mut pool, now_ms);
        assert!(*wake_at_ms > now_ms);
        record("poll", json!([operators, wake_at_ms]));
        let events = operators
            .iter()
            .flat_map(|operator| model(*operator, now_ms, plans[index]));
        for (delay_ms, event) in events.chain([(*wake_at_ms - now_ms, Event::Poll)]) {
            next_key += 1;
            queue.insert((now_ms + delay_ms, next_key), (index, event));
        }
        report.calls.extend(operators);
    }
    report.durations_ms.sort_unstable();
    assert_eq!(report.durations_ms.len(), plans.len());
    report
}

fn run_busy_client(model: Model) -> Report {
    run_writes(6_000, model)
}

/// 1,000 writes a second, to each of 100 operators in turn.
fn run_writes(write_count: u64, model: Model) -> Report {
    let build = |time_ms| Plan {
        first_operator: Some(time_ms as usize % 100),
        ..build_plan(Traffic::Write, time_ms)
    };
    run_exchanges(
        Pool::new(100, 12_800, 1),
        &Vec::from_iter((0..write_count).map(build)),
        model,
    )
}

#[test]
fn stay_with_first_of_three_operators_that_answers() {
    let plans = [
        (Traffic::Read, 0),
        (Traffic::Write, 3_000),
        (Traffic::Proof, 6_000),
    ]
    .map(|(traffic, time_ms)| build_plan(traffic, time_ms));
    let mut delayed_count = 0;
    for seed in 0..1_000u32 {
        let report = run_exchanges(
            Pool::new(100, 64, seed.wrapping_mul(0x9e37_79b9)),
            &plans,
            &|operator, _, _| match operator {
                0..33 => Vec::new(),
                _ => answer_after(operator, ROUND_TRIP_MS, CallResult::Accepted),
            },
        );
        assert_eq!(report.durations_ms[..2], [ROUND_TRIP_MS; 2]);
        let (first_calls, [write, proof]) = report.calls.split_last_chunk().unwrap();
        assert!(write == proof && first_calls.contains(write));
        delayed_count += usize::from(report.durations_ms[2] > ROUND_TRIP_MS);
    }
    // All three are silent with probability 0.034.
    assert!(delayed_count <= 50, "{delayed_count}");
}

/// Five regions, at round trips of 20 to 100 ms. Operator 0 drops writes from 4 s on.
fn answer_by_region(operator: usize, now_ms: u64, plan: Plan) -> Vec<(u64, Event)> {
    let round_trip_ms = 20 * (1 + operator as u64 % 5);
    let commit_ms = u64::from(plan.traffic == Traffic::Write) * COMMIT_MS;
    let finish = Event::Finish(operator, CallResult::Accepted);
    let is_dropped = operator == 0 && now_ms >= 4_000;
    let finish = (!is_dropped).then_some((round_trip_ms + commit_ms, finish));
    Vec::from_iter(
        [(round_trip_ms, Event::Head(operator))]
            .into_iter()
            .chain(finish),
    )
}

/// One read of each of 10 operators, and then a write every 500 ms.
fn build_regional_plans() -> Vec<Plan> {
    let reads = (0..10).map(|operator| Plan {
        first_operator: Some(operator),
        ..build_plan(Traffic::Read, 0)
    });
    Vec::from_iter(reads.chain((1..16).map(|index| build_plan(Traffic::Write, 500 * index))))
}

#[test]
fn prefer_near_operators_and_leave_one_that_fails() {
    let report = run_exchanges(
        Pool::new(10, 64, 1),
        &build_regional_plans(),
        &answer_by_region,
    );
    let healthy_calls = &report.calls[10..17];
    assert!(
        healthy_calls.iter().all(|operator| operator % 5 < 2),
        "{healthy_calls:?}"
    );
    let dropped_count = report.calls[17..]
        .iter()
        .filter(|operator| **operator == 0)
        .count();
    assert!(dropped_count <= 2, "{:?}", report.calls);
}

fn build_nonce_plan() -> Plan {
    Plan {
        prefers_mirrors: true,
        ..build_plan(Traffic::Nonce, 0)
    }
}

#[test]
fn send_write_at_once_while_every_operator_refuses_nonces() {
    let plans = [build_nonce_plan(), build_plan(Traffic::Write, 400)];
    let report = run_exchanges(Pool::new(3, 64, 1), &plans, &|operator, now_ms, plan| {
        let result = match plan.prefers_mirrors && now_ms < 1_000 {
            true => CallResult::RetryAfter(1_000),
            false => CallResult::Accepted,
        };
        answer_after(operator, 100, result)
    });
    assert_eq!(report.durations_ms[0], 100);
    assert!(report.durations_ms[1] > 1_000, "{:?}", report.durations_ms);
}

#[test]
fn send_first_nonce_to_three_operators_and_first_write_to_one() {
    let count_calls = |plan| {
        run_exchanges(Pool::new(10, 64, 1), &[plan], &answer_by_region)
            .calls
            .len()
    };
    assert_eq!(
        [build_nonce_plan(), build_plan(Traffic::Write, 0)].map(count_calls),
        [3, 1]
    );
}

/// Operators below `frozen_count` are silent. The others send nothing before `Plan::ready_at_ms`.
fn build_waiting_model(frozen_count: usize) -> impl Fn(usize, u64, Plan) -> Vec<(u64, Event)> {
    move |operator, now_ms, plan| {
        if operator < frozen_count {
            return Vec::new();
        }
        let delay_ms = plan.ready_at_ms.saturating_sub(now_ms) + ROUND_TRIP_MS;
        vec![
            (delay_ms, Event::Head(operator)),
            (delay_ms, Event::Finish(operator, CallResult::Accepted)),
        ]
    }
}

#[test]
fn send_live_read_to_operator_that_answers_concurrent_first_read() {
    let plans = [
        build_plan(Traffic::Checkpoint, 0),
        build_plan(Traffic::Proof, 2_500),
    ];
    for seed in 0..200u32 {
        let pool = Pool::new(100, 64, seed.wrapping_mul(0x9e37_79b9));
        let report = run_early_exchanges(pool, &plans, 2_500, &build_waiting_model(33));
        let end_ms = &report.trace.last().unwrap()[0];
        assert_eq!(*end_ms, 2_500 + ROUND_TRIP_MS, "seed {seed}");
    }
}

#[test]
fn start_concurrent_live_read_one_head_timeout_before_its_period_ends() {
    let plans = [build_plan(Traffic::Proof, 2_020); 2];
    let report = run_early_exchanges(
        Pool::new(100, 64, 1),
        &plans,
        2_020,
        &build_waiting_model(0),
    );
    let first_call = (report.trace.iter()).find(|event| event[1] == 1 && event[3][0] != json!([]));
    assert_eq!(first_call.unwrap()[0], 1_520);
    assert_eq!(report.durations_ms, [ROUND_TRIP_MS; 2]);
    assert_eq!(report.calls.len(), 4);
}

#[test]
fn fail_over_busy_client_when_a_third_freezes_or_drops_requests() {
    for (sends_head, max_delay_ms) in [(false, 500), (true, 1_700)] {
        let report = run_busy_client(&|operator, now_ms, _| {
            let mut events = answer_after(operator, COMMIT_MS, CallResult::Accepted);
            if operator < 33 && now_ms >= 2_000 {
                events.truncate(sends_head.into());
            }
            events
        });
        let longest_ms = report.durations_ms[5_999];
        assert!(longest_ms <= COMMIT_MS + max_delay_ms, "{longest_ms}");
        assert!(report.calls.len() <= 6_500, "{}", report.calls.len());
    }
}

#[test]
fn hedge_writes_that_their_own_operator_skips_in_a_slow_registry() {
    let report = run_writes(10_000, &|operator, now_ms, _| {
        let mut events = answer_after(operator, 1_500, CallResult::Accepted);
        if operator < 33 && now_ms % 3 == 0 && now_ms >= 5_000 {
            events = answer_after(operator, 10_000, CallResult::Pending);
        }
        events
    });
    // One deadline of 3 s, and one commit.
    let p99_ms = report.durations_ms[9_900];
    assert!(p99_ms <= 4_700, "{p99_ms}");
}

#[test]
fn send_few_copies_while_registry_stalls_or_latencies_vary() {
    let report = run_busy_client(&|operator, now_ms, _| {
        let stall_ms = if now_ms >= 2_000 {
            5_000u64.saturating_sub(now_ms) * 9 / 10
        } else {
            0
        };
        answer_after(
            operator,
            250 + 3 * operator as u64 + stall_ms,
            CallResult::Accepted,
        )
    });
    assert!(report.calls.len() <= 6_300, "{}", report.calls.len());
}

/// 1,000 writes a second for 30 s. Each operator serves its calls in order, one in
/// `get_service_ms(operator, now_ms)`, or drops them for `None`. It refuses a backlog above 7 s.
fn run_queueing_operators(get_service_ms: impl Fn(usize, u64) -> Option<u64>) -> (Report, usize) {
    // The end of each operator's backlog, the commit time of each write, and the count of copies.
    let state = RefCell::new(([0u64; 100], BTreeMap::new(), 0));
    let report = run_writes(30_000, &|operator, now_ms, plan| {
        let (backlogs, commits, copy_count) = &mut *state.borrow_mut();
        let Some(service_ms) = get_service_ms(operator, now_ms) else {
            return vec![(ROUND_TRIP_MS, Event::Head(operator))];
        };
        if backlogs[operator] > now_ms + 7_000 {
            return answer_after(operator, ROUND_TRIP_MS, CallResult::RetryAfter(1_000));
        }
        backlogs[operator] = backlogs[operator].max(now_ms) + service_ms;
        *copy_count += usize::from(commits.contains_key(&plan.ready_at_ms));
        let commit_ms = commits.entry(plan.ready_at_ms).or_insert(u64::MAX);
        *commit_ms = (backlogs[operator] + COMMIT_MS).min(*commit_ms);
        let delay_ms = commit_ms.saturating_sub(now_ms).max(ROUND_TRIP_MS);
        match delay_ms {
            ..WRITE_WAIT_MS => answer_after(operator, delay_ms, CallResult::Accepted),
            _ => answer_after(operator, WRITE_WAIT_MS, CallResult::Pending),
        }
    });
    (report, state.into_inner().2)
}

/// Returns the p99 of submit-to-proof, if a proof arrives 150 ms after a uniform wait for the period.
fn compute_proof_p99_ms(report: &Report) -> u64 {
    let add_waits = |duration_ms: &u64| (duration_ms + 160..duration_ms + 2_150).step_by(20);
    let mut samples_ms = Vec::from_iter(report.durations_ms.iter().flat_map(add_waits));
    let index = samples_ms.len() * 99 / 100;
    *samples_ms.select_nth_unstable(index).1
}

#[test]
fn copy_few_writes_while_the_registry_is_saturated() {
    // The operators differ in speed, and together serve about 88% of the offered rate.
    for (dropping_count, min_service_ms) in [(0, 70), (33, 40)] {
        let (_, copy_count) = run_queueing_operators(|operator, now_ms| {
            let variation_ms = (operator as u64 * 37 + now_ms / 4_000 * 53) % 100;
            (operator >= dropping_count || now_ms < 10_000).then_some(min_service_ms + variation_ms)
        });
        assert!(copy_count <= 1_200, "{copy_count} copies of 30,000 writes");
    }
}

#[test]
fn make_few_refused_calls_at_one_and_a_half_times_the_capacity() {
    let (report, _) = run_queueing_operators(|operator, _| (operator >= 33).then_some(100));
    assert!(report.calls.len() <= 50_000, "{}", report.calls.len());
}

/// From 5 s on, a third of the operators forge each answer at once. The others then serve half of the
/// offered rate for 4 s, and refuse a backlog above 1 s.
#[test]
fn make_few_calls_to_failing_operators_while_the_others_refuse() {
    let backlogs_ms = RefCell::new([0u64; 100]);
    let report = run_writes(20_000, &|operator, now_ms, _| {
        let backlog_ms = &mut backlogs_ms.borrow_mut()[operator];
        if operator < 33 && now_ms >= 5_000 {
            return answer_after(operator, ROUND_TRIP_MS, CallResult::Failed);
        }
        if *backlog_ms > now_ms + 1_000 {
            return answer_after(operator, ROUND_TRIP_MS, CallResult::RetryAfter(1_000));
        }
        let service_ms = if (5_000..9_000).contains(&now_ms) {
            134
        } else {
            45
        };
        *backlog_ms = now_ms.max(*backlog_ms) + service_ms;
        answer_after(operator, *backlog_ms - now_ms + 1_000, CallResult::Accepted)
    });
    let failed_count = report
        .trace
        .iter()
        .filter(|event| event[3][1] == "failed")
        .count();
    let [p99_ms, max_ms] = [19_800, 19_999].map(|index| report.durations_ms[index]);
    assert!(
        failed_count <= 1_500 && max_ms <= 6_000,
        "{failed_count} failed calls; p99 {p99_ms} ms, maximum {max_ms} ms"
    );
}

/// 1,000 writes a second for 20 s. No lane commits from 4 to 6.5 s, and from 4 s on a third of the operators
/// answer with `faulty_events`. Each other lane serves a write in 55 ms, and refuses a backlog above 600 ms.
fn run_stalled_lanes(faulty_events: impl Fn(usize) -> Vec<(u64, Event)>) -> Report {
    let backlogs_ms = RefCell::new([0u64; 100]);
    run_writes(20_000, &|operator, now_ms, _| {
        if operator < 33 && now_ms >= 4_000 {
            return faulty_events(operator);
        }
        let backlog_ms = &mut backlogs_ms.borrow_mut()[operator];
        let start_ms = if (4_000..6_500).contains(&now_ms) {
            6_500
        } else {
            now_ms
        };
        if *backlog_ms > start_ms + 600 {
            return answer_after(operator, ROUND_TRIP_MS, CallResult::RetryAfter(1_000));
        }
        *backlog_ms = start_ms.max(*backlog_ms) + 55;
        answer_after(operator, *backlog_ms - now_ms + 700, CallResult::Accepted)
    })
}

#[test]
fn wait_for_full_lanes_instead_of_calling_silent_operators() {
    let report =
        run_stalled_lanes(|operator| vec![(12_000, Event::Finish(operator, CallResult::Failed))]);
    // 1,320 calls precede the fault.
    let call_count = report
        .calls
        .iter()
        .filter(|operator| **operator < 33)
        .count();
    let p99_ms = report.durations_ms[19_800];
    assert!(
        call_count <= 2_300 && p99_ms <= 3_700,
        "{call_count} calls; p99 {p99_ms} ms"
    );
}

#[test]
fn keep_full_lanes_busy_until_the_backlog_has_drained() {
    let report = run_stalled_lanes(|operator| {
        answer_after(operator, ROUND_TRIP_MS, CallResult::RetryAfter(1_000))
    });
    let (call_count, p99_ms) = (report.calls.len(), report.durations_ms[19_800]);
    assert!(
        call_count <= 24_000 && p99_ms <= 3_600,
        "{call_count} calls; p99 {p99_ms} ms"
    );
}

#[test]
fn call_no_failed_operator_after_many_refusals_of_answering_ones() {
    let mut pool = Pool::new(10, 640, 1);
    for operator in 0..10 {
        let mut write = Attempts::new(Plan {
            first_operator: Some(operator),
            ..build_plan(Traffic::Write, 0)
        });
        write.poll_calls(&mut pool, 0);
        let result = if operator < 3 {
            CallResult::Failed
        } else {
            CallResult::Accepted
        };
        write.record_head(&mut pool, 10, operator);
        write.finish_call(&mut pool, 10, operator, result);
    }
    let (mut write, mut called) = (Attempts::new(build_plan(Traffic::Write, 0)), Vec::new());
    for now_ms in (10..2_000).step_by(10) {
        for operator in write.poll_calls(&mut pool, now_ms).0 {
            write.finish_call(&mut pool, now_ms, operator, CallResult::RetryAfter(1_000));
            called.push(operator);
        }
    }
    assert!(
        called.len() > 10 && called.iter().all(|operator| *operator >= 3),
        "{called:?}"
    );
}

/// Operators below `lagging_count` refuse every call until `end_ms`.
fn build_lagging_model(
    lagging_count: usize,
    end_ms: u64,
) -> impl Fn(usize, u64, Plan) -> Vec<(u64, Event)> {
    move |operator, now_ms, _| match operator < lagging_count && now_ms < end_ms {
        true => answer_after(operator, ROUND_TRIP_MS, CallResult::Lagging),
        false => answer_after(operator, COMMIT_MS, CallResult::Accepted),
    }
}

const SHED_TRAFFIC: [Traffic; 4] = [
    Traffic::Write,
    Traffic::Block,
    Traffic::Nonce,
    Traffic::Proof,
];

#[test]
fn send_no_kind_of_call_to_a_lagging_operator_for_4_seconds() {
    let plans = build_steady_plans(&SHED_TRAFFIC, 4, 3_000, 100);
    let report = run_exchanges(
        Pool::new(100, 12_800, 1),
        &plans,
        &build_lagging_model(10, u64::MAX),
    );
    let (refused_count, max_ms) = (
        report.calls.len() - plans.len(),
        report.durations_ms[11_999],
    );
    assert!(
        refused_count <= 100 && max_ms <= COMMIT_MS + 3 * ROUND_TRIP_MS,
        "{refused_count} calls; {max_ms} ms"
    );
}

#[test]
fn use_all_operators_again_one_second_after_all_have_lagged() {
    let plans = build_steady_plans(&[Traffic::Write], 10, 400, 10);
    let report = run_exchanges(
        Pool::new(10, 12_800, 1),
        &plans,
        &build_lagging_model(10, 500),
    );
    assert!(
        report.durations_ms[399] <= 2_200,
        "{}",
        report.durations_ms[399]
    );
    let last_calls = &report.calls[report.calls.len() - 10..];
    assert_eq!(last_calls, Vec::from_iter(0..10));
}

#[test]
fn copy_few_writes_while_all_take_seconds() {
    for median_ms in [3_000, 4_500] {
        let report = run_writes(30_000, &|operator, now_ms, _| {
            // Lanes differ by up to 40% from the median, and commit in bursts.
            let permille =
                600 + (operator as u64 * 7_919 + now_ms / 1_500 * 104_729) % 1_000 * 4 / 5;
            let latency_ms = if now_ms < 5_000 { 1_000 } else { median_ms } * permille / 1_000;
            let end_ms = (now_ms + latency_ms).next_multiple_of(600 + operator as u64 * 37 % 500);
            answer_after(operator, end_ms - now_ms, CallResult::Accepted)
        });
        let copy_count = report.calls.len() - 30_000;
        assert!(copy_count <= 3_000, "{median_ms} ms: {copy_count} copies");
    }
}

#[test]
fn send_oldest_write_before_later_ones_after_many_refusals() {
    let mut pool = Pool::new(4, 64, 1);
    let mut oldest = Attempts::new(build_plan(Traffic::Write, 0));
    let (mut now_ms, mut refusal_count) = (0, 0);
    while refusal_count < 12 {
        let (operators, wake_at_ms) = oldest.poll_calls(&mut pool, now_ms);
        now_ms = if operators.is_empty() {
            wake_at_ms
        } else {
            now_ms + ROUND_TRIP_MS
        };
        for operator in operators {
            oldest.finish_call(&mut pool, now_ms, operator, CallResult::RetryAfter(100));
            refusal_count += 1;
        }
    }
    now_ms += 200;
    let has_oldest_call = !oldest.poll_calls(&mut pool, now_ms).0.is_empty();
    let mut later = Attempts::new(build_plan(Traffic::Write, now_ms));
    assert!(
        has_oldest_call || later.poll_calls(&mut pool, now_ms).0.is_empty(),
        "refusals delay the oldest write behind later ones"
    );
}

#[test]
fn leave_the_free_calls_to_earlier_writes() {
    let mut pool = Pool::new(1, 1_000, 1);
    let mut writes = Vec::from_iter((0..200).map(|_| Attempts::new(build_plan(Traffic::Write, 0))));
    assert_eq!(writes[0].poll_calls(&mut pool, 0).0, [0]);
    writes[0].finish_call(&mut pool, 0, 0, CallResult::RetryAfter(100));
    for write in &mut writes {
        assert!(write.poll_calls(&mut pool, 0).0.is_empty());
    }
    let has_call = |index: &usize| !writes[*index].poll_calls(&mut pool, 2_000).0.is_empty();
    assert_eq!(
        Vec::from_iter((0..200).rev().filter(has_call)),
        [63, 62, 61, 60]
    );
}

#[test]
fn leave_the_free_calls_to_writes_that_can_commit_before_their_expiry() {
    let mut pool = Pool::new(1, 1_000, 1);
    let mut writes = Vec::from_iter((0..200).map(|_| Attempts::new(build_plan(Traffic::Write, 0))));
    for (mut write, result) in
        (writes.drain(..2)).zip([CallResult::Accepted, CallResult::RetryAfter(100)])
    {
        assert_eq!(write.poll_calls(&mut pool, 0).0, [0]);
        write.record_head(&mut pool, 0, 0);
        write.finish_call(&mut pool, 3_000, 0, result);
    }
    // A commit takes 3 s, and the first 100 writes have 2 s left at the second poll.
    let called = [3_000, 5_000].map(|now_ms| {
        let has_call = |index: &usize| {
            let expiry_ms = if *index < 100 { 7_000 } else { 9_000 };
            (writes[*index].poll_write_calls(&mut pool, now_ms, 0..expiry_ms))
                .is_some_and(|(operators, _)| !operators.is_empty())
        };
        Vec::from_iter((0..198).filter(has_call))
    });
    assert_eq!(called, [vec![], vec![100, 101, 102, 103]]);
    // Otherwise no write with a short lifetime would ever correct the latency.
    assert!((writes[0].poll_write_calls(&mut pool, 5_000, 5_000..7_000)).is_some());
}

/// After an outage, the oldest writes have about 3 s left, and a loaded commit takes one.
#[test]
fn hedge_dropped_write_within_2_seconds_after_an_outage() {
    let (mut pool, healed_ms) = (Pool::new(4, 64, 1), 9_000);
    let start_write = |pool: &mut Pool, now_ms| {
        let mut write = Attempts::new(build_plan(Traffic::Write, now_ms));
        let operator = write.poll_calls(pool, now_ms).0[0];
        write.record_head(pool, now_ms, operator);
        (write, operator)
    };
    for (mut write, operator) in [(); 8].map(|()| start_write(&mut pool, 0)) {
        write.finish_call(&mut pool, healed_ms, operator, CallResult::Accepted);
    }
    let (mut dropped, _) = start_write(&mut pool, healed_ms);
    let [early, late] =
        [2_000, 5_000].map(|delay_ms| dropped.poll_calls(&mut pool, healed_ms + delay_ms).0.len());
    assert!(early + late > 0);
    assert!(early > 0);
}

/// Returns the calls of `write_count` writes after each answer timeout, among 40 connected operators
/// that all send heads and drop the writes.
fn count_calls_of_dropped_writes(write_count: usize) -> [usize; 5] {
    let mut pool = Pool::new(40, 12_800, 1);
    for operator in 0..40 {
        let mut read = Attempts::new(Plan {
            first_operator: Some(operator),
            ..build_plan(Traffic::Read, 0)
        });
        read.poll_calls(&mut pool, 0);
        read.record_head(&mut pool, 0, operator);
        read.finish_call(&mut pool, 0, operator, CallResult::Accepted);
    }
    let mut writes =
        Vec::from_iter((0..write_count).map(|_| Attempts::new(build_plan(Traffic::Write, 0))));
    [0, 800, 1_600, 2_400, 3_200].map(|now_ms| {
        let poll_write = |write: &mut Attempts| {
            let operators = write.poll_calls(&mut pool, now_ms).0;
            (operators.iter()).for_each(|operator| write.record_head(&mut pool, now_ms, *operator));
            operators.len()
        };
        writes.iter_mut().map(poll_write).sum()
    })
}

#[test]
fn double_the_calls_of_a_write_that_two_operators_have_dropped() {
    assert_eq!(count_calls_of_dropped_writes(1), [1, 1, 2, 4, 8]);
}

#[test]
fn replace_dropped_hedges_within_an_exhausted_budget() {
    assert_eq!(count_calls_of_dropped_writes(20), [20, 8, 8, 8, 8]);
}

#[test]
fn bound_proof_latency_when_a_third_drops_writes_or_becomes_slow() {
    // A backlog that grows gradually is detected later.
    for (faulty_service_ms, limit_ms) in [
        (None, 2_600),
        (Some(600), 2_600),
        (Some(300), 3_000),
        (Some(150), 3_050),
    ] {
        let (report, _) = run_queueing_operators(|operator, now_ms| match (operator, now_ms) {
            (0..33, 5_000..) => faulty_service_ms,
            _ => Some(5),
        });
        let p99_ms = compute_proof_p99_ms(&report);
        assert!(p99_ms <= limit_ms, "{faulty_service_ms:?}: {p99_ms} ms");
    }
}

#[test]
fn copy_no_write_whose_packet_is_retransmitted() {
    let report = run_busy_client(&|operator, now_ms, _| {
        let delay_ms = if (1_000..5_500).contains(&now_ms) && now_ms % 31 == 0 {
            250
        } else {
            0
        };
        let events = answer_after(operator, COMMIT_MS, CallResult::Accepted);
        Vec::from_iter(
            events
                .iter()
                .map(|(time_ms, event)| (time_ms + delay_ms, *event)),
        )
    });
    assert_eq!(report.calls.len(), 6_000);
}

#[test]
fn hedge_checkpoint_read_while_writes_stall() {
    let mut plans = vec![build_plan(Traffic::Write, 0); 20];
    plans.push(Plan {
        first_operator: Some(0),
        ..build_plan(Traffic::Checkpoint, 2_000)
    });
    let report = run_exchanges(Pool::new(100, 12_800, 1), &plans, &|operator, _, plan| {
        let is_prompt = plan.traffic == Traffic::Checkpoint && operator != 0;
        answer_after(
            operator,
            if is_prompt { 100 } else { 9_000 },
            CallResult::Accepted,
        )
    });
    assert!(report.durations_ms[0] <= 1_000, "{:?}", report.durations_ms);
}

#[test]
fn avoid_frozen_third_after_all_others_fail_briefly() {
    let report = run_busy_client(&|operator, now_ms, _| match (operator, now_ms) {
        (0..33, 2_000..) => Vec::new(),
        (_, 2_500..2_620) => answer_after(operator, COMMIT_MS, CallResult::Failed),
        _ => answer_after(operator, COMMIT_MS, CallResult::Accepted),
    });
    assert!(report.calls.len() <= 6_400, "{}", report.calls.len());
}

#[test]
fn leave_refusing_operators_when_the_others_recover() {
    for (operator_count, faulty_count) in [(4, 1), (10, 3), (100, 33)] {
        let plans = [build_plan(Traffic::Write, 0)];
        let report = run_exchanges(
            Pool::new(operator_count, 12_800, 1),
            &plans,
            &|operator, now_ms, _| match now_ms {
                _ if operator < faulty_count => {
                    answer_after(operator, 90, CallResult::RetryAfter(0))
                }
                ..20_000 => vec![(90, Event::Finish(operator, CallResult::Failed))],
                _ => answer_after(operator, COMMIT_MS, CallResult::Accepted),
            },
        );
        assert!(
            report.durations_ms[0] <= 28_000,
            "{operator_count}: {}",
            report.durations_ms[0]
        );
    }
}

#[test]
fn avoid_frozen_operator_without_concurrent_calls() {
    let plans = Vec::from_iter((0..30).map(|index| Plan {
        first_operator: Some(0),
        ..build_plan(Traffic::Write, 1_000 * index)
    }));
    let report = run_exchanges(
        Pool::new(7, 64, 1),
        &plans,
        &|operator, _, _| match operator {
            0 => Vec::new(),
            _ => answer_after(operator, COMMIT_MS, CallResult::Accepted),
        },
    );
    let call_count = report
        .calls
        .iter()
        .filter(|operator| **operator == 0)
        .count();
    assert!(call_count <= 5, "{call_count}");
}

#[test]
fn hedge_one_page_at_most_while_own_link_is_full() {
    let plans = [Plan {
        first_operator: Some(0),
        ..build_plan(Traffic::Proof, 0)
    }; 8];
    let report = run_exchanges(Pool::new(100, 64, 1), &plans, &|operator, _, _| {
        let chunks = (1..130).map(|index| (200 * index, Event::Transfer(operator)));
        answer_after(operator, 26_000, CallResult::Accepted)
            .into_iter()
            .chain(chunks)
            .collect()
    });
    assert_eq!(report.calls.len(), 9);
}

#[test]
fn limit_open_calls_to_a_silent_operator_to_its_share() {
    let plans = [Plan {
        first_operator: Some(0),
        ..build_plan(Traffic::Write, 0)
    }; 120];
    let report = run_exchanges(
        Pool::new(4, 40, 1),
        &plans,
        &|operator, _, _| match operator {
            0 => Vec::new(),
            _ => answer_after(operator, COMMIT_MS, CallResult::Accepted),
        },
    );
    assert_eq!(
        report
            .calls
            .iter()
            .filter(|operator| **operator == 0)
            .count(),
        10
    );
    assert_eq!(
        report.durations_ms.partition_point(|ms| *ms == COMMIT_MS),
        30
    );
}

/// Every `interval_ms`, one exchange of each of `traffic`. Writes go to each operator in turn.
fn build_steady_plans(
    traffic: &[Traffic],
    interval_ms: u64,
    count: u64,
    operator_count: u64,
) -> Vec<Plan> {
    let build = |index: u64, traffic: Traffic| Plan {
        first_operator: (traffic == Traffic::Write).then_some((index % operator_count) as usize),
        ..build_plan(traffic, index * interval_ms)
    };
    Vec::from_iter((0..count).flat_map(|index| traffic.iter().map(move |kind| build(index, *kind))))
}

/// Five regions. From 3 s on, every third operator delays the answers of `slow_traffic` by `delay_ms`.
fn build_delaying_model(
    slow_traffic: Traffic,
    delay_ms: u64,
) -> impl Fn(usize, u64, Plan) -> Vec<(u64, Event)> {
    move |operator, now_ms, plan| {
        let round_trip_ms = 20 * (1 + operator as u64 % 5);
        let is_slow = plan.traffic == slow_traffic && operator % 3 == 1 && now_ms >= 3_000;
        let end_ms = round_trip_ms + u64::from(is_slow) * delay_ms;
        let (head_ms, end_ms) = match plan.traffic {
            Traffic::Block => (end_ms, end_ms),
            _ => (round_trip_ms, end_ms + COMMIT_MS),
        };
        vec![
            (head_ms, Event::Head(operator)),
            (end_ms, Event::Finish(operator, CallResult::Accepted)),
        ]
    }
}

/// Returns the sorted durations of the exchanges of `traffic` beside 1,000 writes a second, and the
/// number of hedges.
fn measure_beside_writes(traffic: Traffic, delay_ms: u64) -> (Vec<u64>, usize) {
    let mut plans = build_steady_plans(&[Traffic::Write], 1, 15_000, 100);
    if traffic != Traffic::Write {
        plans.extend(&build_steady_plans(&[traffic], 10, 1_500, 100)[100..]);
    }
    let model = build_delaying_model(traffic, delay_ms);
    let report = run_exchanges(Pool::new(100, 12_800, 1), &plans, &model);
    let ends = report.trace.iter().filter(|event| event[2] == "close");
    let mut durations_ms = Vec::from_iter(ends.filter_map(|event| {
        let plan = plans[event[1].as_u64()? as usize];
        (plan.traffic == traffic).then_some(event[0].as_u64()? - plan.ready_at_ms)
    }));
    durations_ms.sort_unstable();
    (durations_ms, report.calls.len() - plans.len())
}

#[test]
fn read_block_proofs_from_near_operators_and_hedge_a_slow_one_early() {
    let (durations_ms, hedge_count) = measure_beside_writes(Traffic::Block, 0);
    assert!(
        durations_ms[1_386] <= 40 && hedge_count == 0,
        "{hedge_count}"
    );
    let (durations_ms, hedge_count) = measure_beside_writes(Traffic::Block, 1_500);
    assert!(durations_ms[1_386] <= 200, "{} ms", durations_ms[1_386]);
    assert!(hedge_count <= 140, "{hedge_count}");
}

#[test]
fn leave_operators_that_drop_nonces_but_answer_writes() {
    let (durations_ms, hedge_count) = measure_beside_writes(Traffic::Nonce, 9_000);
    assert!(durations_ms[1_386] <= 1_100, "{} ms", durations_ms[1_386]);
    assert!(hedge_count <= 200, "{hedge_count}");
}

#[test]
fn pass_over_first_operator_whose_writes_are_slow_but_not_late() {
    let (durations_ms, hedge_count) = measure_beside_writes(Traffic::Write, 300);
    let slow_count = durations_ms.iter().filter(|ms| **ms > 600).count();
    // 3,960 writes name a slow operator as their first.
    assert!(
        slow_count <= 1_200 && hedge_count == 0,
        "{slow_count}, {hedge_count}"
    );
}

fn record_scenario(
    operator_count: usize,
    max_open_count: usize,
    plans: &[Plan],
    lead_ms: u64,
    model: Model,
) -> Value {
    let pool = Pool::new(operator_count, max_open_count, 5).with_mirrors(3);
    json!({
        "operator_count": operator_count,
        "mirror_count": 3,
        "max_open_count": max_open_count,
        "seed": 5,
        "plans": plans,
        "events": run_early_exchanges(pool, plans, lead_ms, model).trace,
    })
}

/// Two bursts. Operator 0 drops most writes, and the others sometimes refuse them all.
fn record_budget_scenario() -> Value {
    let build = |index: u64| build_plan(Traffic::Write, 500 + index / 90 * 3_100 + index % 90 * 10);
    let mut plans = Vec::from_iter((0..180).map(|index| Plan {
        first_operator: (index % 2 == 0).then_some(0),
        ..build(index)
    }));
    plans.push(Plan {
        prefers_mirrors: true,
        ..build_plan(Traffic::Proof, 0)
    });
    record_scenario(
        4,
        400,
        &plans,
        0,
        &|operator, now_ms, _| match (operator, now_ms) {
            (0, _) if now_ms % 7 > 1 => answer_after(0, 4_000, CallResult::Pending),
            (_, 1_300..1_320) => answer_after(operator, 90, CallResult::RetryAfter(300)),
            (_, 4_460..4_500) => answer_after(operator, 900, CallResult::Accepted),
            _ => answer_after(operator, 100, CallResult::Accepted),
        },
    )
}

/// Operator 0 fails again after successes, and meanwhile the others refuse.
fn record_breaker_scenario() -> Value {
    let plans = Vec::from_iter((0..40).map(|index| Plan {
        first_operator: Some(0),
        ..build_plan(Traffic::Write, 500 * index)
    }));
    record_scenario(4, 400, &plans, 0, &|operator, now_ms, _| {
        let result = match (operator, now_ms) {
            (0, 0 | 3_000 | 12_000) => CallResult::Failed,
            (_, 13_000..14_500) => CallResult::Pending,
            (1.., 4_000..4_400) => CallResult::RetryAfter(1_000),
            _ => CallResult::Accepted,
        };
        answer_after(operator, 100, result)
    })
}

/// Over 128 writes wait for the end of a refusal.
fn record_queue_scenario() -> Value {
    let plans = Vec::from_iter(
        (0..140).map(|index| build_plan(Traffic::Write, index / 2 + 90 * u64::from(index >= 8))),
    );
    record_scenario(4, 400, &plans, 0, &|operator, now_ms, _| match now_ms {
        ..100 => answer_after(operator, 90, CallResult::RetryAfter(100)),
        _ => answer_after(operator, 90, CallResult::Accepted),
    })
}

fn record_mixed_scenario() -> Value {
    let traffic = [
        Traffic::Read,
        Traffic::Write,
        Traffic::Proof,
        Traffic::Nonce,
        Traffic::Checkpoint,
        Traffic::Block,
        Traffic::Write,
    ];
    let plans = Vec::from_iter((0..150u64).map(|index| Plan {
        needs_agreement: index % 10 == 5,
        prefers_mirrors: matches!(index % 7, 2 | 3 | 5),
        period: (index % 7 == 2).then_some(index / 20),
        first_operator: (index % 4 == 3).then_some(index as usize % 7),
        ..build_plan(
            traffic[index as usize % 7],
            90 * index.min(70) + 15 * index.saturating_sub(70) + u64::from(index >= 60) * 20_000,
        )
    }));
    record_scenario(7, 40, &plans, 0, &|operator, now_ms, _| {
        let answer = |delay_ms, result| answer_after(operator, delay_ms, result);
        match (now_ms * 31 + operator as u64 * 17) % 13 {
            0 | 1 => vec![(7_000, Event::Finish(operator, CallResult::Failed))],
            2 => answer(2_000, CallResult::Pending),
            3 => answer(90, CallResult::Failed),
            4 => answer(90, CallResult::RetryAfter(1_000 + now_ms % 2 * 9_000)),
            5..=7 => answer(100, CallResult::Unconfirmed),
            8 => answer(85, CallResult::Pending),
            9 => [
                answer(900, CallResult::Accepted),
                vec![(400, Event::Transfer(operator))],
            ]
            .concat(),
            _ => answer(COMMIT_MS, CallResult::Accepted),
        }
    })
}

/// Operator 0 drops every second write. The others answer only the first writes, and later.
fn record_skipping_scenario() -> Value {
    let plans = Vec::from_iter((0..60).map(|index| Plan {
        first_operator: Some(if index < 4 { index as usize } else { 0 }),
        ..build_plan(Traffic::Write, 500 + index * 15)
    }));
    record_scenario(4, 400, &plans, 0, &|operator, now_ms, _| match operator {
        0 if now_ms % 2 == 0 => answer_after(0, 2_000, CallResult::Pending),
        0 => answer_after(0, 100, CallResult::Accepted),
        _ => answer_after(operator, 700, CallResult::Accepted),
    })
}

/// Live reads of a client without connections: alone, and 20 s later beside a checkpoint read.
fn record_connecting_scenario() -> Value {
    let plans = [
        (Traffic::Proof, 720),
        (Traffic::Proof, 720),
        (Traffic::Checkpoint, 20_000),
        (Traffic::Proof, 20_700),
    ]
    .map(|(traffic, time_ms)| build_plan(traffic, time_ms));
    record_scenario(7, 40, &plans, 720, &build_waiting_model(2))
}

fn record_slow_scenario(slow_traffic: Traffic, delay_ms: u64) -> Value {
    let plans = build_steady_plans(
        &[Traffic::Write, Traffic::Block, Traffic::Nonce],
        190,
        36,
        7,
    );
    record_scenario(
        7,
        400,
        &plans,
        0,
        &build_delaying_model(slow_traffic, delay_ms),
    )
}

fn record_lagging_scenario(lagging_count: usize) -> Value {
    let plans = build_steady_plans(&SHED_TRAFFIC, 400, 14, 7);
    record_scenario(
        7,
        400,
        &plans,
        0,
        &build_lagging_model(lagging_count, 4_500),
    )
}

/// Answers take ever longer, and operator 0 fails.
fn record_saturated_scenario() -> Value {
    let plans = build_steady_plans(&[Traffic::Write], 300, 40, 2);
    record_scenario(2, 400, &plans, 0, &|operator, now_ms, _| match operator {
        0 => answer_after(0, 90, CallResult::Failed),
        _ => answer_after(1, 1_400 + now_ms / 3, CallResult::Accepted),
    })
}

#[test]
fn match_shared_vectors() {
    let vectors = json!([
        record_mixed_scenario(),
        record_budget_scenario(),
        record_breaker_scenario(),
        record_skipping_scenario(),
        record_connecting_scenario(),
        record_queue_scenario(),
        record_scenario(10, 40, &build_regional_plans(), 0, &answer_by_region),
        record_scenario(10, 40, &[build_nonce_plan()], 0, &answer_by_region),
        record_slow_scenario(Traffic::Write, 300),
        record_saturated_scenario(),
        record_slow_scenario(Traffic::Block, 150),
        record_slow_scenario(Traffic::Nonce, 2_000),
        record_lagging_scenario(2),
        record_lagging_scenario(5)
    ]);
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../packages/vectors/failover.json"
    );
    let text = vectors
        .to_string()
        .replace("\"close\",[]],", "\"close\",[]],\n")
        + "\n";
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == text,
        "{path} is outdated; set UPDATE_VECTORS=1"
    );
}
