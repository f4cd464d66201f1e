//! When a leader has omitted lanes for too long.

use std::collections::VecDeque;

use crate::{
    context::Context,
    lanes::{Lanes, Slot, WINDOW_BATCHES, compute_quota, compute_service_ms},
    ordering::{collect_reports, compute_charge, find_quorum_sequence},
    peers::Peers,
};

/// Commits by which an honest leader can pass over a batch: its reports, the time for its repair,
/// and the two rounds of a commit.
const MAX_PASSING_COMMITS: usize = 7;
/// Leader timeouts for which one lane may be omitted. They cover the report of a batch, its repair
/// at the other operators, their reports and the commit.
const OMISSION_TIMEOUTS: u64 = 3;

/// The history of one lane.
#[derive(Clone, Default)]
struct LaneService {
    /// When an equal share would have finished the committed batches.
    finish_ms: u64,
    /// Charged bytes of the last committed batch.
    last_bytes: usize,
    /// Time and weight of the last `WINDOW_BATCHES` committed batches, newest first.
    commits: VecDeque<(u64, usize)>,
    /// When the next batch came within the lane's quota. This operator may have verified it earlier
    /// on idle capacity, which the leader need not have had.
    within_quota_ms: u64,
    /// Ascending sequences that a quorum has reported, each with the time of that report. The
    /// leader is certain to find a batch only once more than `f` honest operators hold it.
    reports: VecDeque<(u64, u64)>,
}

impl LaneService {
    /// Returns when an equal share would order `head`: after the lane's previous batch is served.
    fn compute_due_ms(&self, context: &Context, now_ms: u64, head: &Slot) -> u64 {
        let served_ms = self.finish_ms + compute_service_ms(context, self.last_bytes);
        let reported_ms = self
            .find_reported_ms(head)
            .unwrap_or(now_ms)
            .min(head.available_ms + context.timing.quorum_report_timeout_ms);
        served_ms
            .max(head.available_ms)
            .max(self.within_quota_ms)
            .max(reported_ms.saturating_sub(context.timing.progress_ms.end))
    }

    fn find_reported_ms(&self, slot: &Slot) -> Option<u64> {
        let sequence = slot.batch.get_batch().header.sequence;
        Some(
            self.reports
                .iter()
                .find(|(reported, _)| *reported >= sequence)?
                .1,
        )
    }

    fn record_commit(&mut self, context: &Context, now_ms: u64, slot: &Slot) {
        self.finish_ms = self.compute_due_ms(context, now_ms, slot).min(now_ms);
        self.last_bytes = compute_charge(context, slot);
        self.commits.push_front((now_ms, slot.get_weight()));
        self.commits.truncate(WINDOW_BATCHES as usize);
        let (quota, mut total_weight) = (compute_quota(context), 0);
        let releasing_commit = self.commits.iter().find(|(_, weight)| {
            total_weight += weight;
            total_weight >= quota
        });
        self.within_quota_ms = releasing_commit.map_or(0, |(commit_ms, _)| *commit_ms);
    }
}

/// Detects a leader that gives a lane less than its equal share of the ordering rate.
pub(crate) struct OmissionMonitor {
    services: Vec<LaneService>,
    /// The times of the last `MAX_PASSING_COMMITS` + 1 commits of the current leader, newest first.
    commit_times_ms: VecDeque<u64>,
    view_start_ms: u64,
    reset_ms: u64,
    next_scan_ms: u64,
}

impl OmissionMonitor {
    pub fn new(now_ms: u64, member_count: usize) -> Self {
        Self {
            services: vec![
                LaneService {
                    finish_ms: now_ms,
                    ..LaneService::default()
                };
                member_count
            ],
            commit_times_ms: VecDeque::new(),
            view_start_ms: now_ms,
            reset_ms: now_ms,
            next_scan_ms: now_ms,
        }
    }

    /// Starts the deadlines of a new leader.
    pub fn reset_deadlines(&mut self, now_ms: u64) {
        self.view_start_ms = now_ms;
        self.clear_waiting_time(now_ms);
    }

    /// Restarts the deadlines after a delay that an honest leader can have too. A faulty leader can
    /// cause such delays, so this ends once a batch has waited `max_postponement_ms` in its view.
    pub fn postpone_deadlines(&mut self, context: &Context, now_ms: u64, lanes: &Lanes) {
        let may_postpone = (lanes.lanes.iter())
            .filter(|lane| !lane.was_forked_recently(now_ms))
            .filter_map(|lane| Some(lane.get_head()?.available_ms.max(self.view_start_ms)))
            .all(|since_ms| now_ms < since_ms + context.timing.max_postponement_ms);
        if may_postpone {
            self.clear_waiting_time(now_ms);
        }
    }

    fn clear_waiting_time(&mut self, now_ms: u64) {
        for service in &mut self.services {
            service.finish_ms = now_ms;
        }
        self.commit_times_ms.clear();
        self.reset_ms = now_ms;
    }

    /// Records the batches that a quorum has reported since the last scan.
    pub fn scan_reports(&mut self, context: &Context, now_ms: u64, lanes: &Lanes, peers: &Peers) {
        if now_ms < self.next_scan_ms {
            return;
        }
        self.next_scan_ms = now_ms + context.timing.report_scan_ms;
        for (index, (service, lane)) in self.services.iter_mut().zip(&lanes.lanes).enumerate() {
            if lane.was_forked_recently(now_ms) {
                service.finish_ms = now_ms;
            }
            let reports = &mut service.reports;
            reports.retain(|(sequence, _)| *sequence > lane.committed_sequence);
            let known = reports
                .back()
                .map_or(lane.committed_sequence, |(sequence, _)| *sequence);
            if known == lane.held_sequence {
                continue;
            }
            let sequence =
                find_quorum_sequence(context, collect_reports(context, (lanes, peers), index))
                    .min(lane.held_sequence);
            if sequence > known {
                reports.push_back((sequence, now_ms));
            }
        }
    }

    pub fn record_block(&mut self, now_ms: u64) {
        self.commit_times_ms.truncate(MAX_PASSING_COMMITS);
        self.commit_times_ms.push_front(now_ms);
    }

    /// Returns since when most lanes have had a batch waiting and none committed, once more than
    /// `MAX_PASSING_COMMITS` commits have passed over them. Faulty owners are too few to cause that.
    fn find_majority_wait_start_ms(&self, now_ms: u64, lanes: &Lanes) -> Option<u64> {
        let first_commit_ms = self.commit_times_ms.get(MAX_PASSING_COMMITS)?;
        let mut start_times_ms: Vec<_> = (lanes.lanes.iter())
            .filter(|lane| !lane.was_forked_recently(now_ms))
            .filter_map(|lane| lane.get_waiting_since_ms())
            .filter(|since_ms| since_ms < first_commit_ms)
            .collect();
        start_times_ms.sort_unstable();
        Some(
            self.reset_ms
                .max(*start_times_ms.get(lanes.lanes.len() / 2)?),
        )
    }

    /// Returns when an honest leader orders `head` at the latest. Beyond its lane's equal share, it
    /// may wait for one batch of every lane.
    fn compute_deadline_ms(&self, context: &Context, now_ms: u64, lane: usize, head: &Slot) -> u64 {
        let due_ms = self.services[lane].compute_due_ms(context, now_ms, head);
        let finish_ms = due_ms + compute_service_ms(context, compute_charge(context, head));
        if finish_ms < head.available_ms + context.timing.burst_ms {
            return due_ms;
        }
        let cycle_bytes: usize = self.services.iter().map(|service| service.last_bytes).sum();
        due_ms + cycle_bytes as u64 * 1_000 / context.get_bytes_per_second()
    }

    /// Records the commit of the batch in `slot` of `lane`.
    pub fn record_commit(&mut self, context: &Context, now_ms: u64, lane: usize, slot: &Slot) {
        self.services[lane].record_commit(context, now_ms, slot);
    }

    /// Returns the time from which a held batch is overdue under the leader timeout `timeout_ms`.
    pub fn find_batch_deadline_ms(
        &self,
        context: &Context,
        now_ms: u64,
        lanes: &Lanes,
        timeout_ms: u64,
    ) -> Option<u64> {
        let heads = (lanes.lanes.iter().enumerate())
            .filter(|(_, lane)| !lane.was_forked_recently(now_ms))
            .filter_map(|(index, lane)| Some((index, lane.get_head()?)));
        let majority_ms = self
            .find_majority_wait_start_ms(now_ms, lanes)
            .map(|start_ms| start_ms + timeout_ms);
        let last_ms = heads
            .map(|(lane, head)| {
                self.compute_deadline_ms(context, now_ms, lane, head)
                    + OMISSION_TIMEOUTS * timeout_ms
            })
            .chain(majority_ms)
            .min()?;
        Some(last_ms + 1)
    }
}
