//! Measures flow control under open-loop load, at 1/100 of the reference rates: 10 operators, an
//! ordering rate of 1,000 requests a second and 300 offered. Jobs cost no time for each request.

use rand::{RngExt, SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;
use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_replica::AcknowledgmentLookup;
use vidalia_simulator::{Cluster, DisturbanceKind, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::*;

const OPERATOR_COUNT: u16 = 10;
const RUNNING_COUNT: usize = 7;
const LOAD_MS: u64 = 15_000;
const STEP_MS: u64 = 100;
const RETRY_MS: u64 = 1_000;

#[derive(Clone, Copy, Debug)]
struct Load {
    requests_per_second: u64,
    /// Operators to which a client sends each request at once.
    copy_count: usize,
    max_job_delay_ms: u64,
    /// Whether only the leader is slow and all run. Otherwise all are slow and three are stopped.
    is_only_leader_slow: bool,
}

struct Request {
    id: RequestId,
    bytes: Vec<u8>,
    created_ms: u64,
}

fn create_request(cluster: &Cluster, rng: &mut ChaCha8Rng) -> Request {
    let (account, created_ms) = (AccountId(rng.random_range(0..6)), cluster.get_unix_ms());
    let receipt = VersionedReceipt {
        id: ReceiptId(0),
        version: u32::MAX,
    };
    let body = RequestBody {
        format_version: limits::FORMAT_VERSION,
        signer: Signer::Account(account),
        expires_at_ms: created_ms + 30_000,
        nonce: rng.random(),
        operations: vec![Operation::Release { receipt }],
    };
    let registry_id = cluster.get_genesis().compute_registry_id();
    let (id, bytes) = sign_request(&registry_id, &derive_test_account_key(account), &body);
    Request {
        id,
        bytes,
        created_ms,
    }
}

/// Returns the sorted times from the creation of each request until its acknowledgment.
fn run_load(
    cluster: &mut Cluster,
    servers: &[OperatorId],
    load: Load,
    seed: u64,
) -> Result<Vec<u64>, Violation> {
    let (mut rng, end_ms) = (
        ChaCha8Rng::seed_from_u64(seed),
        cluster.get_unix_ms() + LOAD_MS,
    );
    let frontend = cluster.get_frontend(servers[0]).expect("a server runs");
    let (mut requests, mut latencies_ms) = (Vec::<Request>::new(), Vec::new());
    while cluster.get_unix_ms() < end_ms || !requests.is_empty() {
        let now_ms = cluster.get_unix_ms();
        let count = u64::from(now_ms < end_ms) * load.requests_per_second * STEP_MS / 1_000;
        requests.extend((0..count).map(|_| create_request(cluster, &mut rng)));
        for request in (requests.iter())
            .filter(|request| (now_ms - request.created_ms).is_multiple_of(RETRY_MS))
        {
            for index in index::sample(&mut rng, servers.len(), load.copy_count) {
                cluster.submit_request(servers[index].0.into(), &request.bytes)?;
            }
        }
        cluster.run_for(STEP_MS)?;
        requests.retain(|request| {
            let latency_ms = cluster.get_unix_ms() - request.created_ms;
            let is_done = latency_ms >= 30_000
                || matches!(
                    frontend.get_acknowledgment(&request.id),
                    AcknowledgmentLookup::Ready(_)
                );
            latencies_ms.extend(is_done.then_some(latency_ms));
            !is_done
        });
    }
    latencies_ms.sort_unstable();
    Ok(latencies_ms)
}

fn measure_load(load: Load, seed: u64) -> Result<String, Violation> {
    let mut scenario = Scenario {
        load_ms: 0,
        ..Scenario::new(seed, Setup::new(OPERATOR_COUNT))
    };
    let set_rate = |genesis: &mut Genesis| genesis.parameters.max_requests_per_second = 1_000;
    let mut slow: OperatorSet = (0..OPERATOR_COUNT).map(OperatorId).collect();
    if load.is_only_leader_slow {
        let frontend = Cluster::open_with(&scenario, set_rate)?.get_frontend(OperatorId(0));
        let status = frontend.and_then(|frontend| frontend.get_status().consensus.clone());
        slow = [status.expect("operator 0 votes").leader].into();
    }
    let kind = DisturbanceKind::SlowJobs {
        max_delay_ms: load.max_job_delay_ms,
    };
    scenario.add_disturbance(&slow, 0, 100_000, kind);
    let mut cluster = Cluster::open_with(&scenario, set_rate)?;
    let mut servers = Vec::from_iter((0..OPERATOR_COUNT).map(OperatorId));
    if load.is_only_leader_slow {
        servers.retain(|operator| !slow.contains(operator));
    } else {
        servers
            .drain(RUNNING_COUNT..)
            .for_each(|operator| cluster.stop_operator(operator));
    }
    cluster.run_for(3_000)?;
    let frontend = cluster.get_frontend(servers[0]).expect("a server runs");
    let first = frontend.get_status();
    let latencies_ms = run_load(&mut cluster, &servers, load, seed)?;
    let (last, log, count) = (
        frontend.get_status(),
        frontend.get_log(),
        latencies_ms.len(),
    );
    let records = (first.height.0..=last.height.0)
        .filter_map(|height| log.read_execution(Height(height)).ok().flatten());
    let ordered_count: usize = records.map(|record| record.outcomes.len()).sum();
    let [first_view, last_view] =
        [first, last].map(|status| status.consensus.as_ref().map_or(0, |status| status.view.0));
    Ok(format!(
        "p50 {} ms, p99 {} ms, {}% ordered, {} views",
        latencies_ms[count / 2],
        latencies_ms[count * 99 / 100],
        100 * ordered_count / count,
        last_view - first_view
    ))
}

fn main() -> Result<(), Violation> {
    for (requests_per_second, copy_count, max_job_delay_ms, is_only_leader_slow) in [
        (300, 1, 0, false),
        (300, 3, 0, false),
        (450, 3, 0, false),
        (300, 1, 100, false),
        (300, 3, 100, false),
        (450, 3, 100, false),
        (300, 1, 170, false),
        (1_200, 1, 0, false),
        (300, 1, 400, true),
        (300, 1, 800, true),
        (300, 1, 1_200, true),
    ] {
        let load = Load {
            requests_per_second,
            copy_count,
            max_job_delay_ms,
            is_only_leader_slow,
        };
        let results: Result<Vec<_>, _> = std::thread::scope(|scope| {
            let threads = [0, 1, 2].map(|seed| scope.spawn(move || measure_load(load, seed)));
            threads
                .into_iter()
                .map(|thread| thread.join().expect("no run panics"))
                .collect()
        });
        println!("{load:?}: {}", results?.join("; "));
    }
    Ok(())
}
