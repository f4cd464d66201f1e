//! Chooses the near peers from which a lost batch is fetched at once.
//!
//! A block needs thousands of batch deliveries, so on a lossy network some always wait for a
//! retransmission by TCP, which takes from one long round trip to 200 ms more. A peer in the same
//! region nearly always has that batch. No deadline depends on these fetches: `Repair` also asks
//! distant holders, and a voter asks the leader.

use std::collections::BTreeMap;

use rand::RngExt;

use crate::{BatchQuery, context::Context};

/// The peers with the lowest cost, of which each may be asked.
const NEIGHBOR_COUNT: usize = 8;
/// Most peers that are asked for one batch.
const MAX_SOURCES: u32 = 6;

/// The requests for one batch.
#[derive(Default)]
struct Attempts {
    /// Bitmap of the members that were asked.
    sources: u128,
    retry_ms: u64,
}

#[derive(Clone, Default)]
struct Link {
    /// `None` for a member that is unreachable or banned.
    round_trip_ms: Option<u64>,
    /// Grows with each request until a timely reply. A faulty member can fake a short round trip.
    penalty_ms: u64,
    reply_deadline_ms: u64,
}

pub(crate) struct Neighbors {
    links: Vec<Link>,
    /// At most `NEIGHBOR_COUNT` members, the nearest first.
    members: Vec<usize>,
    /// By lane and sequence.
    attempts: BTreeMap<(usize, u64), Attempts>,
}

impl Neighbors {
    pub fn new(member_count: usize) -> Self {
        Self {
            links: vec![Link::default(); member_count],
            members: Vec::new(),
            attempts: BTreeMap::new(),
        }
    }

    /// Takes over the result of `find_round_trip_ms` for each member, and forgets old requests.
    pub fn update_links(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        find_round_trip_ms: impl Fn(&Context, usize) -> Option<u64>,
    ) {
        for (member, link) in self.links.iter_mut().enumerate() {
            link.round_trip_ms = find_round_trip_ms(context, member);
            link.penalty_ms = link.penalty_ms.saturating_sub(1);
        }
        let lifetime_ms = context.timing.relay_window_ms;
        (self.attempts).retain(|_, attempts| now_ms < attempts.retry_ms + lifetime_ms);
        self.rank_members(context);
    }

    /// A random part of the cost spreads the requests over the peers of a region.
    fn rank_members(&mut self, context: &mut Context) {
        let compute_cost = |(member, link): (usize, &Link)| {
            let cost_ms = link.round_trip_ms? + link.penalty_ms;
            let spread_ms = (context.rng).random_range(0..=context.timing.neighbor_slack_ms);
            Some((cost_ms + spread_ms, member))
        };
        let mut costs = Vec::from_iter(self.links.iter().enumerate().filter_map(compute_cost));
        costs.sort_unstable();
        self.members = Vec::from_iter(costs.iter().take(NEIGHBOR_COUNT).map(|(_, member)| *member));
    }

    pub fn contains_member(&self, member: usize) -> bool {
        self.members.contains(&member)
    }

    /// Returns the earliest time after `now_ms` at which a batch may be requested again.
    pub fn find_retry_ms(&self, now_ms: u64) -> Option<u64> {
        let times_ms = self.attempts.values().map(|attempts| attempts.retry_ms);
        times_ms.filter(|retry_ms| *retry_ms > now_ms).min()
    }

    pub fn record_reply(&mut self, now_ms: u64, member: usize) {
        let link = &mut self.links[member];
        if now_ms <= link.reply_deadline_ms {
            link.penalty_ms = 0;
        }
    }

    /// Returns the `queries`, each with the index of its lane, that are due for each member. A query
    /// goes to the nearest `source_count` neighbors that satisfy `is_source` and have not had it.
    pub fn assign_queries(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        queries: &[(usize, BatchQuery)],
        (source_count, is_source): (usize, impl Fn(usize) -> bool),
    ) -> BTreeMap<usize, Vec<BatchQuery>> {
        let slack_ms = context.timing.neighbor_slack_ms;
        let mut requests = BTreeMap::<usize, Vec<BatchQuery>>::new();
        for (lane, query) in queries {
            let attempts = self.attempts.entry((*lane, query.sequence)).or_default();
            if now_ms < attempts.retry_ms || attempts.sources.count_ones() >= MAX_SOURCES {
                continue;
            }
            // The reply of the owner would wait behind the lost packet.
            let excluded = attempts.sources | 1 << lane;
            let sources = (self.members.iter().copied())
                .filter(|member| excluded >> member & 1 == 0 && is_source(*member));
            for member in sources.take(source_count) {
                let link = &mut self.links[member];
                let timeout_ms = link.round_trip_ms.unwrap_or(0) + 2 * slack_ms;
                link.reply_deadline_ms = now_ms + 2 * timeout_ms;
                attempts.sources |= 1 << member;
                attempts.retry_ms = attempts.retry_ms.max(now_ms + timeout_ms);
                requests.entry(member).or_default().push(*query);
            }
        }
        for member in requests.keys() {
            let link = &mut self.links[*member];
            link.penalty_ms = (link.penalty_ms + slack_ms).min(context.timing.timeout_ms);
        }
        if !requests.is_empty() {
            self.rank_members(context);
        }
        requests
    }
}
