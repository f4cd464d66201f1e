//! A run under open-loop load. The safety checks apply; deadlines are the caller's to check.

use std::{cell::RefCell, collections::BTreeMap, ops::Range};

use rand::{
    RngExt, SeedableRng,
    seq::{IteratorRandom, index},
};
use rand_chacha::ChaCha8Rng;
use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_sync::catch_up;
use vidalia_types::{
    AccountId, Height, Operation, OperatorId, Period, ReceiptId, Recipient, VersionedReceipt, View,
    get_fault_limit,
};

use super::{
    Cluster, Delivery, TICK_INTERVAL_MS, client_state::ProofPlan, events::Event,
    image::LOAD_TEST_STATE,
};
use crate::{
    BlockSample, FaultKind, LoadFault, LoadReport, LoadTest, OperatorSet, RequestSample, Scenario,
    Setup, SimulationError, ViewSample, Violation, WithholdingMode,
    compound_faults::draw_scaled_plan,
    hardware::REFERENCE_OPERATOR_COUNT,
    load_report::{EXPIRY_MS, TIMEOUT_MS},
    stages::StageTrace,
};

const BURST_CYCLE_MS: u64 = 20_000;
/// The node starts a snapshot this long after a third of the load at the latest, and spreads it over the duration.
const MAX_SNAPSHOT_DELAY_MS: u64 = 15_000;
const SNAPSHOT_DURATION_MS: u64 = 40_000;
/// The durations of the freezes of the worst machines of a real cluster, and their percentages of the time.
const FREEZES: [(u64, u64); 4] = [(30, 18), (80, 14), (200, 10), (500, 3)];
/// The blocks for which each operator of a `LoadFault::RequestFlood` asks in one tick.
const FLOOD_BLOCK_COUNT: u64 = 8;
/// The mean round trip, in which a client fetches a proof.
const PROOF_FETCH_MS: u64 = 35;
/// More reads would overstate the cost of their nonces, each of which weighs as much as a request.
const REQUESTS_PER_BLOCK_PROOF: u64 = 5;

struct LoadRun<'a> {
    test: &'a LoadTest,
    cluster: Cluster<'a>,
    faulty: OperatorSet,
    /// Machine indices by descending popularity.
    hot_operators: Vec<usize>,
    start_ms: u64,
    request_count: u64,
    /// For each of `report.requests`, the period of its block.
    periods: Vec<Option<Period>>,
    start_height: Height,
    trace: &'a RefCell<StageTrace>,
    report: LoadReport,
}

fn split_committee(test: &LoadTest) -> [OperatorSet; 2] {
    let middle = test.operator_count / 2;
    [0..middle, middle..test.operator_count].map(|ids| ids.map(OperatorId).collect())
}

/// Returns a rank by Zipf's law for about half of the draws. Each rank exceeds the mean load by the
/// same factor as in the reference cluster, so a smaller committee has fewer ranks.
fn draw_rank(rng: &mut ChaCha8Rng, operator_count: u16) -> Option<usize> {
    let get_weight = |rank: u64| 1_000_000 / (rank + 1);
    let skewed_weight = (0..REFERENCE_OPERATOR_COUNT).map(get_weight).sum::<u64>()
        * u64::from(operator_count)
        / REFERENCE_OPERATOR_COUNT;
    let (draw, mut total_weight) = (rng.random_range(0..2 * skewed_weight), 0);
    for rank in 0..operator_count {
        total_weight += get_weight(rank.into());
        if total_weight > draw.min(skewed_weight) {
            return (total_weight > draw).then_some(rank.into());
        }
    }
    None
}

fn build_scenario(test: &LoadTest) -> Result<Scenario, Violation> {
    let setup = Setup {
        request_weight: Some(test.request_weight),
        ..match test.has_fixed_leaders {
            true => Setup::with_fixed_leaders(test.operator_count),
            false => Setup::new(test.operator_count),
        }
    };
    let is_partition = |fault: &LoadFault| matches!(fault, LoadFault::Partition { .. });
    let faulty_count = usize::from(!test.faults.iter().all(is_partition))
        * get_fault_limit(test.operator_count.into());
    let mut scenario = Scenario {
        hardware: Some(test.hardware),
        load_ms: 0,
        ..Scenario::new(test.seed, setup)
    };
    if test.faults.contains(&LoadFault::Scenario) {
        scenario.plan = draw_scaled_plan(test.seed, test.operator_count, test.load_ms);
        let faults = scenario.plan.faults.iter();
        scenario.faulty = faults.flat_map(|fault| fault.operators.clone()).collect();
        return Ok(scenario);
    }
    let mut operators = Vec::from_iter((0..test.operator_count).map(OperatorId));
    let attacks_leader = |fault: &LoadFault| match fault {
        LoadFault::Byzantine(kind) => !kind.needs_leader(),
        _ => matches!(fault, LoadFault::RequestFlood | LoadFault::ResponseFlood),
    };
    if let Some(leader_count) = test.faulty_leader_count {
        operators = Cluster::open(&scenario)?.report.initial_leaders;
        operators.drain(leader_count..operators.len() - (faulty_count - leader_count));
    } else if test.faults.iter().any(attacks_leader) {
        let leader = Cluster::open(&scenario)?.report.initial_leaders[0];
        operators.retain(|operator| *operator != leader);
    }
    let faulty = OperatorSet::from_iter(
        operators
            .into_iter()
            .sample(&mut ChaCha8Rng::seed_from_u64(test.seed), faulty_count),
    );
    let has_slow_operators = test
        .faults
        .iter()
        .any(|fault| matches!(fault, LoadFault::Slow { .. }));
    let byzantine = faulty
        .iter()
        .copied()
        .step_by(1 + usize::from(has_slow_operators))
        .collect();
    for fault in &test.faults {
        let kind = match fault {
            LoadFault::Byzantine(kind) => kind.clone(),
            LoadFault::Equivocation => FaultKind::Equivocation {
                recipients: split_committee(test),
            },
            LoadFault::RequestFlood | LoadFault::ResponseFlood => {
                FaultKind::WithheldVotes(WithholdingMode::AllPeers)
            }
            LoadFault::Earlier {
                kind,
                at_ms,
                until_ms,
            } => {
                scenario.add_fault(&byzantine, *at_ms, Some(*until_ms), kind.clone());
                continue;
            }
            _ => continue,
        };
        scenario.add_fault(&byzantine, test.onset_ms, None, kind);
    }
    Ok(Scenario { faulty, ..scenario })
}

/// Runs `test` until every request has a proof or has timed out.
pub fn run_load_test(test: &LoadTest) -> Result<LoadReport, SimulationError> {
    let build_error = |time_ms, violation| SimulationError {
        seed: test.seed,
        time_ms,
        violation,
    };
    let scenario = build_scenario(test).map_err(|violation| build_error(None, violation))?;
    let openings = RefCell::new(BTreeMap::new());
    let trace = RefCell::new(StageTrace::new(test.operator_count));
    let mut cluster = Cluster::open(&scenario).map_err(|violation| build_error(None, violation))?;
    let (registry_id, trace, openings) = (cluster.checker.registry_id, &trace, &openings);
    cluster.set_filter(move |envelope| {
        trace.borrow_mut().record_message(&registry_id, envelope);
        if let Message::Consensus(message) = envelope.message
            && let Body::Proposal(proposal) = &message.body
        {
            (openings.borrow_mut().entry(proposal.block.round.view))
                .or_insert((envelope.unix_ms, envelope.from));
        }
        Delivery::Deliver
    });
    let operator_count = test.operator_count.into();
    let mut run = LoadRun {
        test,
        faulty: scenario.faulty.clone(),
        hot_operators: index::sample(&mut cluster.rng, operator_count, operator_count).into_vec(),
        start_ms: cluster.get_unix_ms(),
        cluster,
        request_count: 0,
        periods: Vec::new(),
        start_height: Height(0),
        trace,
        report: LoadReport::default(),
    };
    run.run_load()
        .map_err(|violation| build_error(run.cluster.get_elapsed_ms(), violation))?;
    Ok(run.into_report(&openings.take()))
}

impl LoadRun<'_> {
    fn get_elapsed_ms(&self) -> u64 {
        self.cluster.get_unix_ms() - self.start_ms
    }

    fn run_load(&mut self) -> Result<(), Violation> {
        // One client makes about as many calls to each operator as one of several real drivers.
        let client = self
            .cluster
            .create_client((0..self.test.operator_count.into()).collect());
        self.cluster.get_resources().reset_usage();
        self.start_height = self.find_median_height();
        self.schedule_snapshots();
        self.schedule_freezes();
        while let elapsed_ms = self.get_elapsed_ms()
            && elapsed_ms <= self.test.load_ms + TIMEOUT_MS
            && (elapsed_ms < self.test.load_ms || !self.has_every_proof())
        {
            if (elapsed_ms..elapsed_ms + TICK_INTERVAL_MS).contains(&self.test.onset_ms) {
                self.start_faults();
            }
            if elapsed_ms < self.test.load_ms {
                self.create_requests(client);
            }
            if elapsed_ms >= self.test.onset_ms
                && self.test.faults.contains(&LoadFault::RequestFlood)
            {
                self.send_flood_requests()?;
            }
            if elapsed_ms >= self.test.onset_ms
                && self.test.faults.contains(&LoadFault::ResponseFlood)
            {
                self.send_flood_responses()?;
            }
            self.cluster.run_until_tick()?;
            self.record_blocks();
            self.record_requests()?;
            self.record_block_proofs()?;
            if elapsed_ms < self.test.load_ms {
                self.record_usage();
                self.record_state_age();
            }
        }
        self.cluster.check_history()
    }

    fn schedule_snapshots(&mut self) {
        let hardware = self.test.hardware;
        let part_count = hardware.snapshot_megabytes / hardware.snapshot_sync_megabytes;
        for index in (0..self.cluster.machines.len()).filter(|_| part_count > 0) {
            let delay_ms = self.cluster.rng.random_range(0..MAX_SNAPSHOT_DELAY_MS);
            let start_ms = self.start_ms + self.test.load_ms / 3 + delay_ms;
            for part in 0..part_count {
                let at_ms = start_ms + part * SNAPSHOT_DURATION_MS / part_count;
                (self.cluster.queue).schedule_event(at_ms, Event::SnapshotPart(index));
            }
        }
    }

    /// The machine of rank `r` from the end freezes `s / r` as often as the `s` starved ones.
    fn schedule_freezes(&mut self) {
        let (cluster, test) = (&mut self.cluster, self.test);
        let machine_count = cluster.machines.len();
        let starved_count = test.hardware.starved_machine_count;
        for rank in 1..=(starved_count * machine_count / 16).min(machine_count) {
            for (duration_ms, percent) in FREEZES {
                let count = test.load_ms * percent * starved_count as u64
                    / (100 * duration_ms * rank.max(starved_count) as u64);
                for _ in 0..count {
                    let at_ms = self.start_ms + cluster.rng.random_range(0..test.load_ms);
                    let (queue, index) = (&mut cluster.queue, machine_count - rank);
                    queue.schedule_event(at_ms, Event::Freeze(index));
                    queue.schedule_event(at_ms + duration_ms, Event::Resume(index));
                }
            }
        }
    }

    fn has_every_proof(&self) -> bool {
        let last_period = self.periods.iter().flatten().max();
        self.cluster.writes.pending.is_empty()
            && self.cluster.readers.pending.is_empty()
            && last_period.is_none_or(|period| self.get_slowest_checkpoint_ms(*period) < u64::MAX)
    }

    /// Byzantine leaders are steered to the lead. Otherwise the leader becomes one of the faulty.
    fn start_faults(&mut self) {
        if self.cluster.scenario.plan.faults.is_empty()
            && let Some(&[leader, ..]) = self.cluster.list_leaders().as_deref()
            && !self.faulty.contains(&leader)
            && self.faulty.pop_first().is_some()
        {
            self.faulty.insert(leader);
        }
        tracing::warn!(faulty = ?self.faulty, "faults start");
        let byzantine = self.cluster.scenario.list_byzantine_operators();
        let last_honest = self.iterate_honest_operators().last();
        let last_leaders = Vec::from_iter(
            self.cluster
                .list_leaders()
                .into_iter()
                .flatten()
                .rev()
                .filter(|id| !self.faulty.contains(id))
                .take(2),
        );
        for fault in &self.test.faults {
            let (cluster, indices) = (
                &mut self.cluster,
                self.faulty
                    .difference(&byzantine)
                    .map(|id| usize::from(id.0)),
            );
            match *fault {
                LoadFault::Frozen => {
                    indices.for_each(|index| cluster.machines[index].pause_count += 1)
                }
                LoadFault::Slow {
                    competing_thread_count,
                } => indices.for_each(|index| {
                    cluster
                        .get_resources()
                        .set_competing_threads(index, competing_thread_count)
                }),
                LoadFault::SlowExecution { execution_ns } => {
                    let index = last_honest.expect("most operators are honest").0.into();
                    (cluster.get_resources()).set_execution_cost(index, execution_ns)
                }
                LoadFault::SlowProcessors { cpu_millicores } => {
                    for operator in &last_leaders {
                        (cluster.get_resources())
                            .set_cpu_millicores(operator.0.into(), cpu_millicores)
                    }
                }
                LoadFault::SlowDisk { fsync_delay_ms } => {
                    let index = last_honest.expect("most operators are honest").0.into();
                    (cluster.get_resources()).set_sync_delay(index, fsync_delay_ms)
                }
                LoadFault::DroppedRequests => {
                    cluster.writes.dropping_operators = self.faulty.clone()
                }
                LoadFault::Partition { duration_ms } => {
                    cluster.cut_links(&split_committee(self.test)[0], duration_ms)
                }
                LoadFault::Equivocation
                | LoadFault::Scenario
                | LoadFault::RequestFlood
                | LoadFault::ResponseFlood
                | LoadFault::Byzantine(_)
                | LoadFault::Earlier { .. } => {}
            }
        }
    }

    /// Sends the requests of one tick of `LoadFault::RequestFlood`.
    fn send_flood_requests(&mut self) -> Result<(), Violation> {
        let last_height = self.find_median_height().0;
        for height in last_height.saturating_sub(FLOOD_BLOCK_COUNT)..last_height {
            let message =
                Message::CatchUp(catch_up::Message::Request(catch_up::Request::Batches {
                    height: Height(height),
                    indices: (0..self.test.operator_count).collect(),
                }));
            self.send_to_leader(&message)?;
        }
        Ok(())
    }

    /// Sends the responses of one tick of `LoadFault::ResponseFlood`.
    fn send_flood_responses(&mut self) -> Result<(), Violation> {
        let bytes_per_ms = self.test.hardware.megabits_per_second as usize * 125;
        let message = Message::Sync(vidalia_sync::Message::Response {
            item: vidalia_sync::Item::Terms { start: 0, end: 1 },
            bytes: Some(vec![0; bytes_per_ms * TICK_INTERVAL_MS as usize]),
        });
        self.send_to_leader(&message)
    }

    /// Sends `message` from every other faulty operator to the leader.
    fn send_to_leader(&mut self, message: &Message) -> Result<(), Violation> {
        let Some(&[leader, ..]) = self.cluster.list_leaders().as_deref() else {
            return Ok(());
        };
        for operator in self.faulty.iter().filter(|operator| **operator != leader) {
            (self.cluster).inject_message(*operator, Recipient::Operator(leader), message)?;
        }
        Ok(())
    }

    /// Schedules the requests of the next tick at random times. Each transfers the next receipt.
    fn create_requests(&mut self, client: usize) {
        let (test, end_ms) = (self.test, self.get_elapsed_ms() + TICK_INTERVAL_MS);
        let Range { start, end } = test.burst_ms;
        let burst_ms = end_ms / BURST_CYCLE_MS * (end - start)
            + ((end_ms % BURST_CYCLE_MS).clamp(start, end) - start);
        let due_count =
            (end_ms + burst_ms / 2) * test.requests_per_second / (1_000 * test.request_weight);
        let cluster = &mut self.cluster;
        for request_index in std::mem::replace(&mut self.request_count, due_count)..due_count {
            let id = ReceiptId(request_index % LOAD_TEST_STATE.receipt_count);
            let holding = cluster
                .checker
                .get_model()
                .get_holding(id, Height(u64::MAX))
                .expect("the receipt exists");
            let operation = Operation::Transfer {
                receipt: VersionedReceipt {
                    id,
                    version: holding.version,
                },
                to: AccountId(cluster.rng.random_range(0..LOAD_TEST_STATE.account_count)),
            };
            let created_ms = cluster.queue.now_ms + cluster.rng.random_range(0..TICK_INTERVAL_MS);
            let mut request =
                cluster.sign_operation((holding.holder, operation), created_ms, EXPIRY_MS);
            let copy_count = match test.copy_counts.clone().into_inner() {
                (min_count, max_count) if min_count == max_count => min_count,
                _ => cluster.rng.random_range(test.copy_counts.clone()),
            };
            for index in index::sample(&mut cluster.rng, cluster.machines.len(), copy_count) {
                if let Some(delay_ms) = test.copy_delay_ms {
                    let mut copy = request.clone();
                    copy.created_ms += delay_ms;
                    cluster.start_write(client, copy, Some(index));
                    continue;
                }
                let delay_ms = cluster.rng.random_range(0..PROOF_FETCH_MS);
                let bytes = request.bytes.clone();
                cluster
                    .queue
                    .schedule_event(created_ms + delay_ms, Event::Submit { index, bytes });
            }
            let (request_percent, operator_percent) = test.burst_percents;
            let cycle_ms = (created_ms - self.start_ms) % BURST_CYCLE_MS;
            let rank = if test.burst_ms.contains(&cycle_ms)
                && cluster.rng.random_ratio(request_percent, 100)
            {
                let rank_count = (self.hot_operators.len() * operator_percent).div_ceil(100);
                Some(cluster.rng.random_range(0..rank_count))
            } else {
                draw_rank(&mut cluster.rng, test.operator_count).filter(|_| test.has_hot_operators)
            };
            let first_operator = rank.map(|rank| self.hot_operators[rank]);
            request.proof_plan =
                (request_index % REQUESTS_PER_BLOCK_PROOF == 0).then_some(ProofPlan {
                    receipt: id,
                    is_combined: false,
                    delay_ms: 0,
                });
            if request.proof_plan.is_some() {
                self.report
                    .block_proofs_ms
                    .push((created_ms - self.start_ms, None));
            }
            cluster.start_write(client, request, first_operator);
        }
    }

    fn iterate_honest_operators(&self) -> impl Iterator<Item = OperatorId> {
        (0..self.test.operator_count)
            .map(OperatorId)
            .filter(|operator| !self.faulty.contains(operator))
    }

    fn find_median<T: Ord>(&self, get_value: impl Fn(OperatorId) -> T) -> T {
        let mut values = Vec::from_iter(self.iterate_honest_operators().map(get_value));
        values.sort_unstable();
        values.swap_remove(values.len() / 2)
    }

    fn find_median_height(&self) -> Height {
        self.find_median(|operator| {
            let ledger = self
                .cluster
                .get_frontend(operator)
                .and_then(|frontend| frontend.get_ledger());
            let digest = ledger.and_then(|ledger| ledger.get_recent_digests().pop());
            digest.map_or(Height(0), |digest| digest.record.height)
        })
    }

    /// Returns when `operator` had the checkpoint of `period` or a later one, or else `u64::MAX`.
    fn get_checkpoint_ms(&self, operator: OperatorId, period: Period) -> u64 {
        let times_ms = &self.cluster.machines[usize::from(operator.0)].checkpoint_times_ms;
        (times_ms.range(period..).next()).map_or(u64::MAX, |(_, time_ms)| *time_ms)
    }

    /// Returns that time for the median honest operator, from which a client that hedges gets its proof.
    fn find_checkpoint_ms(&self, period: Period) -> Option<u64> {
        let median_ms = self.find_median(|operator| self.get_checkpoint_ms(operator, period));
        (median_ms < u64::MAX).then_some(median_ms)
    }

    /// Returns that time for the slowest honest operator, which promise 5 bounds.
    fn get_slowest_checkpoint_ms(&self, period: Period) -> u64 {
        (self.iterate_honest_operators())
            .map(|operator| self.get_checkpoint_ms(operator, period))
            .fold(0, u64::max)
    }

    /// The request counts follow in `into_report`, when the checker has seen every block.
    fn record_blocks(&mut self) {
        let block_count = self
            .find_median_height()
            .0
            .saturating_sub(self.start_height.0) as usize;
        let sample = BlockSample {
            executed_ms: self.get_elapsed_ms() - 1,
            request_count: 0,
        };
        self.report
            .blocks
            .resize(block_count.max(self.report.blocks.len()), sample);
    }

    fn record_requests(&mut self) -> Result<(), Violation> {
        let (cluster, mut results) = (&mut self.cluster, Vec::new());
        for (write, time_ms, acknowledgment) in std::mem::take(&mut cluster.writes.acknowledged) {
            let period = Period::from_timestamp(acknowledgment.block.record.timestamp_ms);
            let (request, block_hash) = (write.request, acknowledgment.block.record.block_hash);
            let stages_ms = (self.trace.borrow()).find_stages_ms(
                &request.bytes,
                &block_hash,
                request.created_ms..time_ms,
            );
            cluster.check_acknowledgment(&request.id, *acknowledgment)?;
            results.push((request, time_ms, Some(period), stages_ms));
        }
        while let Some((key, write)) = cluster.writes.pending.first_key_value()
            && let (key, created_ms) = (*key, write.request.created_ms)
            && cluster.queue.now_ms >= created_ms + TIMEOUT_MS
        {
            let write = cluster.writes.remove_write(key, cluster.queue.now_ms);
            results.extend(write.map(|write| (write.request, created_ms + TIMEOUT_MS, None, None)));
        }
        // A copy has the expiry of its original, and is not measured.
        results.retain(|(request, ..)| request.expires_at_ms == request.created_ms + EXPIRY_MS);
        for (request, end_ms, period, stages_ms) in results {
            let created_ms = request.created_ms;
            self.periods.push(period);
            self.report.requests.push(RequestSample {
                created_ms: created_ms - self.start_ms,
                acknowledgment_ms: end_ms - created_ms,
                proof_ms: TIMEOUT_MS,
                is_unknown: period.is_none(),
                stages_ms,
            });
        }
        Ok(())
    }

    fn record_block_proofs(&mut self) -> Result<(), Violation> {
        for (created_ms, verified_ms) in self.cluster.check_block_reads()? {
            let unproved = (created_ms - self.start_ms, None);
            let sample =
                (self.report.block_proofs_ms.iter_mut()).rfind(|sample| **sample == unproved);
            sample.expect("each read follows a request").1 = Some(verified_ms - created_ms);
        }
        Ok(())
    }

    fn record_state_age(&mut self) {
        let frontends = (self.iterate_honest_operators())
            .filter_map(|operator| self.cluster.get_frontend(operator));
        let oldest_ms = frontends
            .map(|frontend| frontend.get_status().block_timestamp_ms)
            .min();
        let age_ms = (self.cluster.get_unix_ms()).saturating_sub(oldest_ms.unwrap_or(u64::MAX));
        (self.report.state_ages_ms).insert(self.get_elapsed_ms() - 1, age_ms);
    }

    fn record_usage(&mut self) {
        let (mut used_ns, mut sent_bytes, mut duration_ms) = (0, 0, 0);
        for operator in Vec::from_iter(self.iterate_honest_operators()) {
            let usage = self.cluster.get_resources().get_usage(operator.0.into());
            (used_ns, sent_bytes) = (used_ns + usage.0, sent_bytes + usage.1);
            duration_ms += self.get_elapsed_ms();
        }
        self.report.used_millicores = used_ns / (duration_ms * 1_000);
        self.report.sent_megabits_per_second = 8 * sent_bytes / (duration_ms * 1_000);
    }

    /// `openings` has the time and the sender of each view's first proposal.
    fn into_report(mut self, openings: &BTreeMap<View, (u64, OperatorId)>) -> LoadReport {
        let mut report = std::mem::take(&mut self.report);
        let (start_ms, end_ms) = (self.start_ms, self.start_ms + self.test.load_ms);
        let now_ms = self.cluster.get_unix_ms();
        let periods =
            (Period::from_timestamp(start_ms).0..=Period::from_timestamp(now_ms).0).map(Period);
        let checkpoint_times_ms = BTreeMap::from_iter(
            periods.map(|period| (period, self.find_checkpoint_ms(period).unwrap_or(now_ms))),
        );
        for (request, period) in report.requests.iter_mut().zip(&self.periods) {
            if let Some(period) = period {
                let checkpoint_ms = checkpoint_times_ms[period] - start_ms - request.created_ms;
                request.proof_ms = checkpoint_ms.max(request.acknowledgment_ms) + PROOF_FETCH_MS;
            }
        }
        let ended = (checkpoint_times_ms.keys()).filter(|period| period.get_end_ms() < end_ms);
        report.lags_ms = ended
            .map(|period| {
                let time_ms = self.get_slowest_checkpoint_ms(*period).min(now_ms);
                (
                    period.get_end_ms() - start_ms,
                    time_ms - period.get_end_ms(),
                )
            })
            .collect();
        for (block, height) in report.blocks.iter_mut().zip(self.start_height.0 + 1..) {
            let digest = self.cluster.checker.find_digest(Height(height));
            block.request_count =
                digest.map_or(0, |digest| digest.record.results.size) * self.test.request_weight;
        }
        for (view, (opened_ms, leader)) in openings
            .iter()
            .filter(|(_, (opened_ms, _))| *opened_ms < end_ms)
        {
            let sample = ViewSample {
                opened_ms: opened_ms - start_ms,
                leader: *leader,
                is_leader_faulty: self.faulty.contains(leader),
            };
            report.views.insert(*view, sample);
        }
        LoadReport {
            onset_ms: self.test.onset_ms,
            load_ms: self.test.load_ms,
            last_signer_counts: self.trace.borrow().last_signer_counts.clone(),
            call_counts: self.cluster.writes.call_counts,
            ..report
        }
    }
}
