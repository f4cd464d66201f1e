//! Measures the delays that a round has under any leader: round trips and log writes.

use std::collections::VecDeque;

use crate::{Progress, context::Context, deadline_budget::Measurements};

const ROUND_TRIP_SAMPLES: usize = 5;
const WRITE_SAMPLES: usize = 32;
/// A write counts for this multiple of its duration, which covers the rounds until a commit.
const WRITE_LIFETIME_FACTOR: u64 = 3;

/// The latest `COUNT` measurements of a duration.
#[derive(Clone, Default)]
pub(crate) struct Durations<const COUNT: usize> {
    samples_ms: VecDeque<u64>,
    sorted_ms: Vec<u64>,
}

impl<const COUNT: usize> Durations<COUNT> {
    pub fn record_sample(&mut self, duration_ms: u64) {
        self.samples_ms.push_front(duration_ms);
        self.retain_latest(COUNT);
    }

    fn retain_latest(&mut self, sample_count: usize) {
        self.samples_ms.truncate(sample_count);
        self.sorted_ms.clear();
        self.sorted_ms.extend(&self.samples_ms);
        self.sorted_ms.sort_unstable();
    }

    pub fn find_percentile_ms(&self, percent: usize) -> Option<u64> {
        let index = self.sorted_ms.len() * percent / 100;
        self.sorted_ms.get(index).copied()
    }
}

#[derive(Clone, Default)]
struct Link {
    /// The member's latest `Progress::sent_ms`, and when that arrived.
    last_progress: Option<(u16, u64)>,
    round_trips: Durations<ROUND_TRIP_SAMPLES>,
    /// The round trip without a queue. It rises by 1 ms with each sample, because routes change.
    min_round_trip_ms: Option<u64>,
}

pub(crate) struct Latency {
    links: Vec<Link>,
    writes: Durations<WRITE_SAMPLES>,
    /// When each of `writes` expires, the latest first.
    write_expiries_ms: VecDeque<u64>,
    /// The end and the duration of the last write that began after the previous such write had ended.
    last_separate_write: (u64, u64),
    /// The shorter duration of the last two such writes.
    sustained_write_ms: u64,
}

impl Latency {
    pub fn new(member_count: usize) -> Self {
        Self {
            links: vec![Link::default(); member_count],
            writes: Durations::default(),
            write_expiries_ms: VecDeque::new(),
            last_separate_write: (0, 0),
            sustained_write_ms: 0,
        }
    }

    /// Records a log write of `duration_ms`. One stall delays all queued writes, so a duration above
    /// `Timing::write_limit_ms.start` counts only as far as two writes in succession have shown it.
    pub fn record_write(&mut self, context: &Context, now_ms: u64, duration_ms: u64) {
        let (timing, (previous_end_ms, previous_ms)) = (&context.timing, self.last_separate_write);
        if previous_end_ms + duration_ms <= now_ms {
            self.last_separate_write = (now_ms, duration_ms);
            self.sustained_write_ms = duration_ms.min(previous_ms);
        }
        let limit_ms =
            (self.sustained_write_ms).clamp(timing.write_limit_ms.start, timing.write_limit_ms.end);
        let sample_ms = duration_ms.min(limit_ms);
        self.writes.record_sample(sample_ms);
        self.write_expiries_ms.truncate(WRITE_SAMPLES - 1);
        let lifetime_ms = WRITE_LIFETIME_FACTOR * sample_ms.max(timing.write_limit_ms.start);
        self.write_expiries_ms.push_front(now_ms + lifetime_ms);
    }

    /// Drops the oldest writes if they have expired. An operator that waits for a view change
    /// writes nothing, so no new sample would replace them.
    pub fn remove_expired_writes(&mut self, now_ms: u64) {
        while (self
            .write_expiries_ms
            .pop_back_if(|expiry_ms| now_ms >= *expiry_ms))
        .is_some()
        {
            self.writes.retain_latest(self.write_expiries_ms.len());
        }
    }

    /// Returns by how much two writes in succession have exceeded the shortest recent one, which
    /// shows the time that no smaller block would save.
    pub fn compute_write_excess_ms(&self) -> u64 {
        let min_write_ms = self.writes.find_percentile_ms(0).unwrap_or(0);
        self.sustained_write_ms.saturating_sub(min_write_ms)
    }

    pub fn estimate_write_ms(&self) -> u64 {
        self.writes.find_percentile_ms(90).unwrap_or(0)
    }

    /// Returns `Progress::echoes_ms` for a message that is sent at `now_ms`.
    pub fn list_echoes(&self, context: &Context, now_ms: u64) -> Vec<Option<u16>> {
        let build_echo = |link: &Link| {
            let (sent_ms, received_ms) = link.last_progress?;
            let age_ms = now_ms - received_ms;
            (age_ms <= context.timing.max_report_age_ms)
                .then(|| sent_ms.wrapping_add(age_ms as u16))
        };
        self.links.iter().map(build_echo).collect()
    }

    /// Records the times in `progress`. Returns false if a later message of `member` overtook it.
    pub fn try_record_progress(
        &mut self,
        context: &Context,
        now_ms: u64,
        member: usize,
        progress: &Progress,
    ) -> bool {
        let (link, max_age_ms) = (&mut self.links[member], context.timing.max_report_age_ms);
        if let Some((sent_ms, received_ms)) = link.last_progress {
            let lead_ms = u64::from(sent_ms.wrapping_sub(progress.sent_ms));
            if lead_ms > 0 && lead_ms + (now_ms - received_ms) < max_age_ms {
                return false;
            }
        }
        link.last_progress = Some((progress.sent_ms, now_ms));
        let echo_ms = (context.own_member).and_then(|own| progress.get_echo_ms(own));
        let sample_ms = echo_ms.map(|echo_ms| u64::from((now_ms as u16).wrapping_sub(echo_ms)));
        // A longer time may also show an outage, or an echo of this operator's previous process.
        if let Some(sample_ms) = sample_ms.map(|ms| ms.min(context.timing.min_absence_ms)) {
            link.round_trips.record_sample(sample_ms);
            link.min_round_trip_ms =
                Some(sample_ms.min(link.min_round_trip_ms.map_or(sample_ms, |ms| ms + 1)));
        }
        true
    }

    pub fn collect_measurements(&self, context: &Context, now_ms: u64) -> Measurements {
        let find_round_trips_ms = |(member, link): (usize, &Link)| {
            if Some(member) == context.own_member {
                return Some((0, 0));
            }
            let median_ms = self.find_link_round_trip_ms(context, now_ms, member)?;
            Some((median_ms, link.round_trips.find_percentile_ms(99)?))
        };
        let links = self.links.iter().enumerate();
        Measurements {
            round_trips_ms: links.filter_map(find_round_trips_ms).collect(),
            quorum: context.committee.get_quorum(),
            write_ms: self.estimate_write_ms(),
        }
    }

    /// Returns the median round trip to `member`, if that is a reachable peer.
    pub fn find_link_round_trip_ms(
        &self,
        context: &Context,
        now_ms: u64,
        member: usize,
    ) -> Option<u64> {
        let link = &self.links[member];
        let is_reachable = now_ms <= link.last_progress?.1 + context.timing.max_report_age_ms;
        (link.round_trips.find_percentile_ms(50))
            .filter(|_| is_reachable && Some(member) != context.own_member)
    }

    /// Returns the median, over the reachable members, of the time that the last round trip spent in
    /// queues. Only a queue on this operator's own link delays most of them.
    pub fn compute_queue_delay_ms(&self, context: &Context, now_ms: u64) -> u64 {
        let find_delay_ms = |link: &Link| {
            let is_reachable = now_ms <= link.last_progress?.1 + context.timing.max_report_age_ms;
            let delay_ms = link.round_trips.samples_ms.front()? - link.min_round_trip_ms?;
            is_reachable.then_some(delay_ms)
        };
        let mut delays_ms = Vec::from_iter(self.links.iter().filter_map(find_delay_ms));
        delays_ms.sort_unstable();
        delays_ms.get(delays_ms.len() / 2).copied().unwrap_or(0)
    }
}
