//! What clients and operators observed in a run under open-loop load.

use std::{collections::BTreeMap, fmt, ops::RangeBounds};

use vidalia_types::{OperatorId, View};

use crate::{CallCounts, STAGE_NAMES};

/// The lifetime of a request, and the time after which its client gives up.
pub(crate) const EXPIRY_MS: u64 = 20_000;
pub(crate) const TIMEOUT_MS: u64 = EXPIRY_MS + 2_000;

/// One simulated request. Times count from the start of the load, and durations from `created_ms`.
#[derive(Clone, Copy, Debug)]
pub struct RequestSample {
    pub created_ms: u64,
    /// The client's timeout if the outcome is unknown.
    pub acknowledgment_ms: u64,
    /// Until the client also has a proof against a checkpoint that covers the request.
    pub proof_ms: u64,
    pub is_unknown: bool,
    /// The parts of `acknowledgment_ms`, in the order of `STAGE_NAMES`.
    pub stages_ms: Option<[u64; STAGE_NAMES.len()]>,
}

#[derive(Clone, Copy, Debug)]
pub struct BlockSample {
    /// When the median honest operator had executed the block.
    pub executed_ms: u64,
    /// Real requests with a result; copies have none.
    pub request_count: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct ViewSample {
    /// When the first operator sent the proposal that opens the view.
    pub opened_ms: u64,
    pub leader: OperatorId,
    pub is_leader_faulty: bool,
}

/// The result of `run_load_test`.
#[derive(Clone, Debug, Default)]
pub struct LoadReport {
    pub onset_ms: u64,
    pub load_ms: u64,
    pub requests: Vec<RequestSample>,
    /// The `created_ms` of some requests, each with the time until another client had its block proof.
    pub block_proofs_ms: Vec<(u64, Option<u64>)>,
    pub blocks: Vec<BlockSample>,
    /// The views that had a proposal during the load.
    pub views: BTreeMap<View, ViewSample>,
    /// For the end of each period, the time until every honest operator had its checkpoint.
    pub lags_ms: BTreeMap<u64, u64>,
    /// For each tick, the age of the last block that the slowest honest operator has executed.
    pub state_ages_ms: BTreeMap<u64, u64>,
    pub call_counts: CallCounts,
    /// How often the vote or the block share of each operator completed a quorum.
    pub last_signer_counts: BTreeMap<OperatorId, u64>,
    /// Means over the load and the honest operators.
    pub used_millicores: u64,
    pub sent_megabits_per_second: u64,
}

/// Returns the nearest-rank percentile of `values`, or 0 if there is none.
fn compute_percentile(values: impl Iterator<Item = u64>, percent: usize) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let rank = (values.len() * percent).div_ceil(100);
    values.get(rank.saturating_sub(1)).copied().unwrap_or(0)
}

impl LoadReport {
    fn iterate_requests(
        &self,
        created_ms: impl RangeBounds<u64>,
    ) -> impl Iterator<Item = &RequestSample> {
        self.requests
            .iter()
            .filter(move |request| created_ms.contains(&request.created_ms))
    }

    pub fn compute_acknowledgment_ms(
        &self,
        created_ms: impl RangeBounds<u64>,
        percent: usize,
    ) -> u64 {
        compute_percentile(
            self.iterate_requests(created_ms)
                .map(|request| request.acknowledgment_ms),
            percent,
        )
    }

    pub fn compute_proof_ms(&self, created_ms: impl RangeBounds<u64>, percent: usize) -> u64 {
        compute_percentile(
            self.iterate_requests(created_ms)
                .map(|request| request.proof_ms),
            percent,
        )
    }

    /// Returns a percentile of submit to block proof, in which a missing proof counts as the timeout.
    pub fn compute_block_proof_ms(&self, created_ms: impl RangeBounds<u64>, percent: usize) -> u64 {
        let samples =
            (self.block_proofs_ms.iter()).filter(|(time_ms, _)| created_ms.contains(time_ms));
        compute_percentile(
            samples.map(|(_, proof_ms)| proof_ms.unwrap_or(TIMEOUT_MS)),
            percent,
        )
    }

    /// Returns a percentile of the time from a request's batch to its acknowledgment.
    pub fn compute_batched_ms(&self, percent: usize) -> u64 {
        let stages_ms = self.requests.iter().filter_map(|request| request.stages_ms);
        compute_percentile(stages_ms.map(|ms| ms[1..].iter().sum()), percent)
    }

    pub fn count_unknown_outcomes(&self) -> usize {
        self.requests
            .iter()
            .filter(|request| request.is_unknown)
            .count()
    }

    /// Returns the real requests a second that executed in `start_ms..end_ms`.
    pub fn compute_committed_rate(&self, start_ms: u64, end_ms: u64) -> u64 {
        let blocks = self
            .blocks
            .iter()
            .filter(|block| (start_ms..end_ms).contains(&block.executed_ms));
        blocks.map(|block| block.request_count).sum::<u64>() * 1_000 / (end_ms - start_ms)
    }

    /// Returns the longest time between two blocks with requests, the first of them during the load.
    pub fn compute_max_commit_gap_ms(&self) -> u64 {
        let times_ms = self
            .blocks
            .iter()
            .filter(|block| block.request_count > 0)
            .map(|block| block.executed_ms);
        let gaps = times_ms
            .clone()
            .zip(times_ms.skip(1))
            .filter(|(first_ms, _)| *first_ms < self.load_ms);
        compute_percentile(gaps.map(|(first_ms, second_ms)| second_ms - first_ms), 100)
    }

    pub fn compute_max_lag_ms(&self, period_end_ms: impl RangeBounds<u64>) -> u64 {
        compute_percentile(
            self.lags_ms.range(period_end_ms).map(|(_, lag_ms)| *lag_ms),
            100,
        )
    }

    /// Includes the views of leaders that were skipped.
    pub fn count_view_changes(&self) -> u64 {
        let mut views = self.views.keys();
        views
            .next()
            .zip(views.next_back())
            .map_or(0, |(first, last)| last.0 - first.0)
    }

    /// Leaves out those that yielded to a Byzantine leader before the onset.
    pub fn count_replaced_honest_leaders(&self) -> usize {
        let changes = self.views.values().zip(self.views.values().skip(1));
        changes
            .filter(|(old, new)| !old.is_leader_faulty && new.opened_ms >= self.onset_ms)
            .count()
    }

    /// Returns the mean duration of each stage, over the requests for which `is_included` holds.
    fn format_stage_means(&self, is_included: impl Fn(&RequestSample) -> bool) -> String {
        let requests = self.requests.iter().filter(|request| is_included(request));
        let samples = Vec::from_iter(requests.filter_map(|request| request.stages_ms));
        let compute_mean_ms = |stage: usize| {
            samples
                .iter()
                .map(|stages_ms| stages_ms[stage])
                .sum::<u64>()
                / samples.len().max(1) as u64
        };
        (0..STAGE_NAMES.len())
            .map(|stage| format!("{:9}", compute_mean_ms(stage)))
            .collect()
    }

    /// Returns the mean stages of all requests and of the slowest 2%, and who delayed most quorums.
    pub fn format_stages(&self) -> String {
        let slow_ms = self.compute_acknowledgment_ms(.., 98);
        let mut counts = Vec::from_iter(&self.last_signer_counts);
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        let total_count = self.last_signer_counts.values().sum::<u64>();
        let format_count = |(operator, count): (&OperatorId, &u64)| {
            format!(" {operator} ({}%)", 100 * count / total_count)
        };
        format!(
            "mean, ms  {}\nall       {}\nslowest 2%{}\nlast in a quorum:{}\n",
            String::from_iter(STAGE_NAMES.map(|name| format!("{name:>9}"))),
            self.format_stage_means(|_| true),
            self.format_stage_means(|request| request.acknowledgment_ms >= slow_ms),
            String::from_iter(counts.into_iter().take(5).map(format_count)),
        )
    }

    /// Returns one line for each `step_ms` of the load.
    pub fn format_timeline(&self, step_ms: u64) -> String {
        let format_step = |start_ms: u64| {
            let range = start_ms..start_ms + step_ms;
            let views = self
                .views
                .iter()
                .filter(|(_, view)| range.contains(&view.opened_ms));
            let views = views.map(|(view, sample)| {
                let kind = if sample.is_leader_faulty {
                    "faulty"
                } else {
                    "honest"
                };
                format!(
                    ", {kind} operator {} opens view {view} at {} ms",
                    sample.leader, sample.opened_ms
                )
            });
            let lags = self
                .lags_ms
                .range(range.clone())
                .map(|(_, lag_ms)| format!(", lag {lag_ms} ms"));
            format!(
                "{start_ms:6} ms: {:2} blocks, {:6}/s, acknowledgment p50 {:5} p99 {:5}, oldest state {:5}, stages{}{}\n",
                self.blocks
                    .iter()
                    .filter(|block| range.contains(&block.executed_ms))
                    .count(),
                self.compute_committed_rate(range.start, range.end),
                self.compute_acknowledgment_ms(range.clone(), 50),
                self.compute_acknowledgment_ms(range.clone(), 99),
                compute_percentile(
                    self.state_ages_ms.range(range.clone()).map(|(_, ms)| *ms),
                    100
                ),
                (self.format_stage_means(|request| range.contains(&request.created_ms)))
                    .replace("    ", " "),
                String::from_iter(lags.chain(views)),
            )
        };
        (0..self.load_ms)
            .step_by(step_ms as usize)
            .map(format_step)
            .collect()
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let convert_to_percent = |count: u64| 100 * count / self.requests.len().max(1) as u64;
        write!(
            formatter,
            "block proof p50 {}, p99 {}, maximum {} ms; proof p99 {} ms; acknowledgment p50 {}, p99 {}, maximum {} ms; from the batch p99 {} ms; {}/s; commit gap {} ms; lag {} ms; {} view changes, {} honest; {} unknown; calls {}%, refused {}%; {} millicores, {} Mbit/s",
            self.compute_block_proof_ms(.., 50),
            self.compute_block_proof_ms(.., 99),
            self.compute_block_proof_ms(.., 100),
            self.compute_proof_ms(.., 99),
            self.compute_acknowledgment_ms(.., 50),
            self.compute_acknowledgment_ms(.., 99),
            self.compute_acknowledgment_ms(.., 100),
            self.compute_batched_ms(99),
            self.compute_committed_rate(0, self.load_ms),
            self.compute_max_commit_gap_ms(),
            self.compute_max_lag_ms(..),
            self.count_view_changes(),
            self.count_replaced_honest_leaders(),
            self.count_unknown_outcomes(),
            convert_to_percent(self.call_counts.total),
            convert_to_percent(self.call_counts.refused),
            self.used_millicores,
            self.sent_megabits_per_second,
        )
    }
}
