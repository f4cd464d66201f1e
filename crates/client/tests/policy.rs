//! The failover policy against modelled operators, in simulated time. It also records
//! `packages/vectors/failover.json`, which the packages replay.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use vidalia_client::failover::{Attempts, CallResult, Plan, Pool, Traffic};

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
    }
}

fn answer_after(operator: usize, delay_ms: u64, result: CallResult) -> Vec<(u64, Event)> {
    vec![
        (ROUND_TRIP_MS, Event::Head(operator)),
        (delay_ms, Event::Finish(operator, result)),
    ]
}

/// Runs one exchange for each of `plans`, from its `ready_at_ms`.
fn run_exchanges(mut pool: Pool, plans: &[Plan], model: Model) -> Report {
    let mut exchanges = Vec::from_iter(plans.iter().map(|plan| Some((Attempts::new(*plan), 0))));
    let starts = plans
        .iter()
        .enumerate()
        .map(|(index, plan)| ((plan.ready_at_ms, index), (index, Event::Poll)));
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
        let duration_ms = now_ms - plans[index].ready_at_ms;
        let is_complete = matches!(event, Event::Finish(_, CallResult::Accepted));
        if is_complete || duration_ms > TIMEOUT_MS {
            attempts.close_calls(&mut pool);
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

/// 1,000 writes a second for 6 s, to each of 100 operators in turn.
fn run_busy_client(model: Model) -> Report {
    let build = |time_ms| Plan {
        first_operator: Some(time_ms as usize % 100),
        ..build_plan(Traffic::Write, time_ms)
    };
    run_exchanges(
        Pool::new(100, 12_800, 1),
        &Vec::from_iter((0..6_000).map(build)),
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
fn match_shared_vectors() {
    let traffic = [
        Traffic::Read,
        Traffic::Write,
        Traffic::Proof,
        Traffic::Write,
        Traffic::Checkpoint,
    ];
    let plans = Vec::from_iter((0..70u64).map(|index| Plan {
        needs_agreement: index % 10 == 5,
        period: (index % 5 == 2).then_some(index / 20),
        first_operator: (index % 4 == 3).then_some(index as usize % 7),
        ..build_plan(
            traffic[index as usize % 5],
            90 * index + index / 60 * 20_000,
        )
    }));
    let report = run_exchanges(Pool::new(7, 6, 5), &plans, &|operator, now_ms, _| {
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
    });
    let vectors = json!({"operator_count": 7, "max_open_count": 6, "seed": 5, "plans": plans, "events": report.trace});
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
