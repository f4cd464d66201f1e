//! When a leader has omitted lanes for too long.

use std::collections::VecDeque;

use crate::{
    context::Context,
    lanes::{EqualShare, Lanes, Slot, WINDOW_BATCHES, compute_quota, compute_service_ms},
    ordering::compute_charge,
};

/// Commits by which an honest leader can pass over a batch: its reports, the time for its repair,
/// and the two rounds of a commit.
const MAX_PASSING_COMMITS: usize = 7;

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
}

impl LaneService {
    /// Returns when an equal share would order `head`: after the lane's previous batch is served.
    fn compute_due_ms(&self, context: &Context, head: &Slot) -> u64 {
        let served_ms = self.finish_ms + compute_service_ms(context, self.last_bytes);
        served_ms.max(head.available_ms).max(self.within_quota_ms)
    }

    fn record_commit(&mut self, context: &Context, now_ms: u64, slot: &Slot) {
        self.finish_ms = self.compute_due_ms(context, slot).min(now_ms);
        self.last_bytes = compute_charge(context, slot);
        self.commits.push_front((now_ms, slot.get_byte_count()));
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
    reset_ms: u64,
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
            reset_ms: now_ms,
        }
    }

    /// Forgets waiting time for which the current leader is not responsible.
    pub fn reset_deadlines(&mut self, now_ms: u64) {
        for service in &mut self.services {
            service.finish_ms = now_ms;
        }
        self.commit_times_ms.clear();
        self.reset_ms = now_ms;
    }

    pub fn record_block(&mut self, now_ms: u64) {
        self.commit_times_ms.truncate(MAX_PASSING_COMMITS);
        self.commit_times_ms.push_front(now_ms);
    }

    /// Returns whether most lanes have had a batch waiting and none committed, for `timeout_ms` and
    /// more than `MAX_PASSING_COMMITS` commits. Faulty owners are too few to cause that.
    pub fn are_most_lanes_omitted(&self, now_ms: u64, lanes: &Lanes, timeout_ms: u64) -> bool {
        let Some(first_commit_ms) = self.commit_times_ms.get(MAX_PASSING_COMMITS) else {
            return false;
        };
        let waiting_since_ms = lanes
            .lanes
            .iter()
            .filter(|lane| !lane.was_forked_recently(now_ms))
            .filter_map(|lane| lane.get_waiting_since_ms());
        let omitted = waiting_since_ms.filter(|since_ms| {
            since_ms < first_commit_ms && now_ms > self.reset_ms.max(*since_ms) + timeout_ms
        });
        omitted.count() > lanes.lanes.len() / 2
    }

    /// Returns when an honest leader orders `head` at the latest. Beyond its lane's equal share, it
    /// may wait for one batch of every lane.
    fn compute_deadline_ms(&self, context: &Context, lane: usize, head: &Slot) -> u64 {
        let due_ms = self.services[lane].compute_due_ms(context, head);
        let finish_ms = due_ms + compute_service_ms(context, compute_charge(context, head));
        if finish_ms < head.available_ms + EqualShare::BURST_MS {
            return due_ms;
        }
        let cycle_bytes: usize = self.services.iter().map(|service| service.last_bytes).sum();
        due_ms + cycle_bytes as u64 * 1_000 / context.get_bytes_per_second()
    }

    /// Records the commit of the batch in `slot` of `lane`.
    pub fn record_commit(&mut self, context: &Context, now_ms: u64, lane: usize, slot: &Slot) {
        self.services[lane].record_commit(context, now_ms, slot);
    }

    /// Returns a lane whose next batch is overdue by more than `timeout_ms`.
    pub fn find_omitted_lane(
        &mut self,
        context: &Context,
        now_ms: u64,
        lanes: &Lanes,
        timeout_ms: u64,
    ) -> Option<usize> {
        lanes.lanes.iter().enumerate().position(|(index, lane)| {
            if lane.was_forked_recently(now_ms) {
                self.services[index].finish_ms = now_ms;
            }
            lane.get_head().is_some_and(|head| {
                now_ms > self.compute_deadline_ms(context, index, head) + timeout_ms
            })
        })
    }
}
