//! Decides which peer is asked for which item, and when another is asked. It neither sends nor
//! verifies. `f` Byzantine members can neither slow nor starve it:
//!
//! - The timeout is a multiple of the latency that `f + 1` members reach.
//! - A partial response is a failure, like a timeout.
//! - A retry goes to the sources that the item has been requested from least often, so every
//!   honest source is asked after a bounded number of timeouts.
//! - At most `f` members are avoided, so failures of honest ones never leave only faulty ones.
//! - A response is never refused because another one for its item is being verified.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_types::{Committee, OperatorId, Tally};

use crate::{
    PeerScore,
    retry_budget::RetryBudget,
    score::{Rank, TIMEOUT_FACTOR},
    window::Window,
};

/// The parameters of a `Fetcher`.
#[derive(Clone, Copy, Debug)]
pub struct FetchLimits {
    pub min_timeout_ms: u64,
    pub max_timeout_ms: u64,
    /// Longest time for which a peer that has timed out gets no request at all.
    pub max_pause_ms: u64,
    /// Most requests that may be outstanding at a peer that is new or has timed out; at least 1.
    pub min_window: usize,
    /// Most requests that may be outstanding at a peer that answers promptly.
    pub max_window: usize,
    /// Most peers that are asked for one item at once. The number doubles with each retry.
    pub max_fanout: usize,
}

/// The result of checking a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The response holds all of the item.
    Complete,
    /// The peer lacks the item, or sent only a part of it.
    Incomplete,
    /// No honest peer sends this response.
    Invalid,
}

/// A needed item.
#[derive(Default)]
struct Need {
    /// The peers whose response is awaited or being verified.
    awaited: BTreeSet<OperatorId>,
    /// The number of requests to each peer.
    request_counts: BTreeMap<OperatorId, u32>,
    /// The number of peers of the previous attempt.
    fanout: usize,
    /// All awaited peers were avoided when asked, so a better source need not wait for them.
    is_provisional: bool,
    /// A request of the previous attempt has timed out, so its response may still arrive.
    has_timed_out: bool,
    /// The item gets no periodic retry until one is left over, so that it cannot starve higher ones.
    has_had_turn: bool,
}

impl Need {
    fn can_start_attempt(&self, now_ms: u64, budget: &RetryBudget) -> bool {
        !self.has_timed_out
            || budget.has_earned_retry()
            || (!self.has_had_turn && budget.has_periodic_retry(now_ms))
    }
}

/// A peer that may be asked in one poll.
struct Candidate<'a, I> {
    peer: OperatorId,
    rank: Rank,
    window: &'a mut Window<I>,
}

/// Fetches items of type `I`, lowest first.
///
/// The caller adds items, sends what `poll_requests` returns, and passes each response to
/// `accept_response`. If that returns true, it checks the response, at once or in a job, and calls
/// `record_verdict`.
pub struct Fetcher<I> {
    limits: FetchLimits,
    members: Tally<OperatorId>,
    score: PeerScore,
    retry_budget: RetryBudget,
    windows: BTreeMap<OperatorId, Window<I>>,
    needs: BTreeMap<I, Need>,
    /// The latency of each accepted response that has no verdict, and whether it had timed out.
    unverified: BTreeMap<(OperatorId, I), (u64, bool)>,
    rng: ChaCha8Rng,
}

impl<I: Ord + Clone> Fetcher<I> {
    /// Returns a fetcher whose peers are the members of `committee` other than `operator`.
    pub fn new(
        limits: FetchLimits,
        committee: &Committee,
        operator: OperatorId,
        seed: [u8; 32],
    ) -> Self {
        assert!(
            (1..=limits.max_window).contains(&limits.min_window)
                && limits.min_timeout_ms <= limits.max_timeout_ms
                && limits.max_fanout >= 1,
            "inconsistent {limits:?}"
        );
        let mut fetcher = Self {
            limits,
            members: Tally::new(committee),
            score: PeerScore::default(),
            retry_budget: RetryBudget::new(limits.max_timeout_ms),
            windows: BTreeMap::new(),
            needs: BTreeMap::new(),
            unverified: BTreeMap::new(),
            rng: ChaCha8Rng::from_seed(seed),
        };
        fetcher.set_committee(committee, operator);
        fetcher
    }

    /// Makes the members of `committee` other than `operator` the only peers. Scores stay.
    pub fn set_committee(&mut self, committee: &Committee, operator: OperatorId) {
        let ids = committee.members.iter().map(|member| member.id);
        self.members = committee.tally_values(ids.clone().map(|id| (id, id)));
        let is_member = |peer: &OperatorId| committee.find_index(*peer).is_some();
        self.windows.retain(|peer, _| is_member(peer));
        (self.needs.values_mut()).for_each(|need| need.awaited.retain(is_member));
        (ids.filter(|id| *id != operator)).for_each(|peer| self.add_peer(peer));
    }

    /// Adds `peer` as a source. Unless it is a member, it has no effect on the timeout.
    pub fn add_peer(&mut self, peer: OperatorId) {
        let create_window = || Window::new(self.limits.min_window, self.limits.max_window);
        self.windows.entry(peer).or_insert_with(create_window);
    }

    pub fn iterate_peers(&self) -> impl Iterator<Item = OperatorId> {
        self.windows.keys().copied()
    }

    /// Returns whether `peer` is a peer and is not banned.
    pub fn is_usable(&self, now_ms: u64, peer: OperatorId) -> bool {
        self.windows.contains_key(&peer) && !self.score.is_banned(now_ms, peer)
    }

    /// Adds `item`, unless it is already needed.
    pub fn add_item(&mut self, item: I) {
        self.needs.entry(item).or_default();
    }

    pub fn is_needed(&self, item: &I) -> bool {
        self.needs.contains_key(item)
    }

    /// Removes `item`. Its outstanding requests count as neither success nor failure.
    pub fn remove_item(&mut self, item: &I) {
        let awaited = self.needs.remove(item).unwrap_or_default().awaited;
        for peer in awaited {
            (self.windows.entry(peer)).and_modify(|window| _ = window.outstanding.remove(item));
        }
    }

    /// Removes the items for which `is_needed` is false, as `remove_item` does.
    pub fn retain_items(&mut self, mut is_needed: impl FnMut(&I) -> bool) {
        let removed = Vec::from_iter(self.needs.keys().filter(|item| !is_needed(item)).cloned());
        removed.iter().for_each(|item| self.remove_item(item));
    }

    /// Records that `peer` has answered for `item`. Returns true, once for each request, if `item`
    /// was requested from `peer` and is needed. `record_verdict` must then follow.
    pub fn accept_response(&mut self, now_ms: u64, peer: OperatorId, item: &I) -> bool {
        let request = (self.windows.get_mut(&peer)).and_then(|window| window.take_request(item));
        let request = request.filter(|_| self.is_needed(item) && self.is_usable(now_ms, peer));
        if let Some((sent_ms, is_late)) = request {
            (self.unverified).insert((peer, item.clone()), (now_ms - sent_ms, is_late));
        }
        request.is_some()
    }

    /// Records the `verdict` on the response of `peer` for `item`; `Complete` removes the item.
    /// Returns whether `item` was needed, which is false after another peer's complete response.
    pub fn record_verdict(
        &mut self,
        now_ms: u64,
        peer: OperatorId,
        item: &I,
        verdict: Verdict,
    ) -> bool {
        let response = self.unverified.remove(&(peer, item.clone()));
        let was_needed = self.is_needed(item);
        self.release_item(peer, item);
        match verdict {
            Verdict::Complete => _ = self.needs.remove(item),
            Verdict::Incomplete => self.record_failure(now_ms, peer),
            Verdict::Invalid => self.ban_peer(now_ms, peer),
        }
        if let Some((latency_ms, is_late)) = response.filter(|_| verdict == Verdict::Complete) {
            self.score.record_latency(now_ms, peer, latency_ms);
            if let Some(window) = self.windows.get_mut(&peer).filter(|_| !is_late) {
                window.adjust_size(latency_ms);
                self.score.record_success(peer);
                self.retry_budget.record_timely_response();
            }
        }
        was_needed
    }

    /// Counts a failure of `peer`, so that other peers are preferred.
    pub fn record_failure(&mut self, now_ms: u64, peer: OperatorId) {
        let timeout_ms = self.limits.min_timeout_ms;
        (self.score).record_failure(now_ms, peer, timeout_ms, timeout_ms);
    }

    /// Bans `peer` and reassigns its requests.
    pub fn ban_peer(&mut self, now_ms: u64, peer: OperatorId) {
        self.score.ban_peer(now_ms, peer);
        let window = self.windows.get_mut(&peer);
        let requests = window.map(|window| std::mem::take(&mut window.outstanding));
        for item in requests.unwrap_or_default().keys() {
            self.release_item(peer, item);
        }
    }

    fn release_item(&mut self, peer: OperatorId, item: &I) {
        if let Some(need) = self.needs.get_mut(item) {
            need.awaited.remove(&peer);
        }
    }

    /// Returns the requests to send now, so that at most `max_outstanding` are outstanding.
    /// `is_source` says whether a peer may hold an item. The scan of the items ends after
    /// `max_outstanding` for which no peer is available.
    pub fn poll_requests(
        &mut self,
        now_ms: u64,
        max_outstanding: usize,
        is_source: impl Fn(OperatorId, &I) -> bool,
    ) -> Vec<(OperatorId, I)> {
        let mut requests = Vec::new();
        if self.needs.is_empty() {
            return requests;
        }
        let bounds = self.score.compute_bounds(now_ms, &self.members);
        let timeout_ms = (TIMEOUT_FACTOR * bounds.latency_ms.unwrap_or(0))
            .clamp(self.limits.min_timeout_ms, self.limits.max_timeout_ms);
        self.expire_requests(now_ms, timeout_ms);
        let loads = self.windows.values().map(|window| window.outstanding.len());
        let max_count = max_outstanding.saturating_sub(loads.sum());
        let mut candidates =
            Vec::from_iter(self.windows.iter_mut().filter_map(|(peer, window)| {
                let (peer, is_member) = (*peer, self.members.get_value(*peer).is_some());
                let rank = self.score.compute_rank(now_ms, bounds, peer, is_member)?;
                Some(Candidate { peer, rank, window })
            }));
        let mut skipped_count = 0;
        for (item, need) in &mut self.needs {
            if requests.len() == max_count || skipped_count == max_outstanding {
                break;
            }
            let is_awaited = !need.awaited.is_empty();
            let fanout = if is_awaited {
                need.awaited.len() + usize::from(need.is_provisional)
            } else if !need.can_start_attempt(now_ms, &self.retry_budget) {
                0
            } else {
                need.is_provisional = true;
                (2 * need.fanout).clamp(1, self.limits.max_fanout)
            };
            let is_source = |source: &Candidate<'_, I>| {
                !(is_awaited && source.rank.is_avoided) && is_source(source.peer, item)
            };
            while need.awaited.len() < fanout
                && requests.len() < max_count
                && let Some(source) = select_source(&mut candidates, need, is_source, &mut self.rng)
            {
                if !is_awaited && std::mem::take(&mut need.has_timed_out) {
                    need.has_had_turn = true;
                    self.retry_budget
                        .record_retry(now_ms, timeout_ms, &self.members);
                }
                source.window.outstanding.insert(item.clone(), now_ms);
                need.is_provisional &= source.rank.is_avoided;
                need.awaited.insert(source.peer);
                *need.request_counts.entry(source.peer).or_default() += 1;
                need.fanout = fanout;
                requests.push((source.peer, item.clone()));
            }
            skipped_count += usize::from(need.awaited.is_empty());
        }
        if self.retry_budget.has_periodic_retry(now_ms) {
            (self.needs.values_mut()).for_each(|need| need.has_had_turn = false);
        }
        requests
    }

    fn expire_requests(&mut self, now_ms: u64, timeout_ms: u64) {
        let expired = self.windows.iter_mut().flat_map(|(peer, window)| {
            let items = window.expire_requests(now_ms, timeout_ms);
            items.into_iter().map(|item| (*peer, item))
        });
        for (peer, item) in Vec::from_iter(expired) {
            // The response may still be on a slow link, where a further request only adds load.
            (self.score).record_failure(now_ms, peer, timeout_ms, self.limits.max_pause_ms);
            self.release_item(peer, &item);
            self.retry_budget.record_timeout(peer);
            self.needs
                .entry(item)
                .and_modify(|need| need.has_timed_out = true);
        }
    }
}

/// Returns the next peer to ask for `need`. An avoided peer is not asked in place of a better one
/// whose window is full, because that window frees a slot sooner than a timeout passes.
fn select_source<'a, 'b, I: Ord + Clone>(
    candidates: &'a mut [Candidate<'b, I>],
    need: &Need,
    is_source: impl Fn(&Candidate<'b, I>) -> bool,
    rng: &mut impl Rng,
) -> Option<&'a mut Candidate<'b, I>> {
    let sources = (candidates.iter_mut())
        .filter(|source| !need.awaited.contains(&source.peer) && is_source(source))
        .map(|source| {
            let request_count = need.request_counts.get(&source.peer).copied();
            ((request_count, source.rank.is_avoided), source)
        });
    let sources = Vec::from_iter(sources);
    let best_tier = sources.iter().map(|(tier, _)| *tier).min()?;
    (sources.into_iter())
        .filter(|(tier, source)| {
            source.window.has_capacity() && (*tier == best_tier || !source.rank.is_avoided)
        })
        .min_by_key(|(tier, source)| {
            let load = source.window.outstanding.len();
            // Byzantine peers can be most of the quick ones, so a retry ignores latency.
            let is_slow = source.rank.is_slow && need.fanout == 0;
            (*tier, load, is_slow, rng.next_u32())
        })
        .map(|(_, source)| source)
}
