//! Properties of the fetcher against seeded Byzantine peers, in simulated time.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::testing::derive_genesis;
use vidalia_peers::{FetchLimits, Fetcher, MIN_BAN_MS, PeerScore, Verdict};
use vidalia_types::{Committee, Epoch, OperatorId, OperatorIdentity};

const LIMITS: FetchLimits = FetchLimits {
    min_timeout_ms: 300,
    max_timeout_ms: 10_000,
    max_pause_ms: 10_000,
    min_window: 1,
    max_window: 16,
    max_fanout: 4,
};
const TICK_MS: u64 = 10;
const MAX_HONEST_LATENCY_MS: u64 = 70;
const MAX_OUTSTANDING: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The peer is known not to be a source.
    Absent,
    Silent,
    /// Valid responses just before the minimum timeout.
    BarelyInTime,
    /// Valid responses that take ever longer, and none for every tenth item.
    RisingLatency,
    /// Immediate responses with a part of the item.
    Partial,
    Invalid,
    /// Immediate valid responses, except for every fourth item.
    Intermittent,
}

const FAULTS: [Fault; 6] = [
    Fault::Silent,
    Fault::BarelyInTime,
    Fault::RisingLatency,
    Fault::Partial,
    Fault::Invalid,
    Fault::Intermittent,
];

fn build_committee(member_count: u16) -> Committee {
    let template = derive_genesis(4).operators.remove(0);
    let build_member = |id| OperatorIdentity {
        id: OperatorId(id),
        ..template.clone()
    };
    Committee {
        epoch: Epoch(1),
        members: (0..member_count).map(build_member).collect(),
    }
}

/// Operator 0, which consumes items in order, and its peers, of which `f` have `fault`.
struct Network {
    fetcher: Fetcher<u64>,
    faulty: Vec<OperatorId>,
    fault: Fault,
    /// Added to each honest response; `None` drops it.
    honest_delay_ms: Option<u64>,
    /// If set, no other honest peer holds any item.
    only_holder: Option<OperatorId>,
    responses: BTreeMap<(u64, OperatorId, u64), Verdict>,
    complete: BTreeSet<u64>,
    next_item: u64,
    request_count: u64,
    /// The number of polls that returned requests.
    attempt_count: u64,
    now_ms: u64,
    rng: ChaCha8Rng,
}

impl Network {
    fn new(committee: &Committee, fault: Fault, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let fetcher = Fetcher::new(LIMITS, committee, OperatorId(0), rng.random());
        Self {
            faulty: (fetcher.iterate_peers()).sample(&mut rng, committee.get_fault_limit()),
            fetcher,
            fault,
            honest_delay_ms: Some(0),
            only_holder: None,
            responses: BTreeMap::new(),
            complete: BTreeSet::new(),
            next_item: 0,
            request_count: 0,
            attempt_count: 0,
            now_ms: 0,
            rng,
        }
    }

    fn draw_response(&mut self, peer: OperatorId, item: u64) -> Option<(u64, Verdict)> {
        if !self.faulty.contains(&peer) {
            let latency_ms = self.rng.random_range(20..=MAX_HONEST_LATENCY_MS);
            let verdict = match self.only_holder {
                Some(holder) if holder != peer => Verdict::Incomplete,
                _ => Verdict::Complete,
            };
            return Some((latency_ms + self.honest_delay_ms?, verdict));
        }
        match self.fault {
            Fault::Absent | Fault::Silent => None,
            Fault::BarelyInTime => Some((LIMITS.min_timeout_ms - TICK_MS, Verdict::Complete)),
            Fault::RisingLatency => {
                (item % 10 != 9).then_some((150 + self.now_ms / 5, Verdict::Complete))
            }
            Fault::Partial => Some((1, Verdict::Incomplete)),
            Fault::Invalid => Some((1, Verdict::Invalid)),
            Fault::Intermittent => (item % 4 != 3).then_some((1, Verdict::Complete)),
        }
    }

    fn run_tick(&mut self, lookahead: u64) {
        self.now_ms += TICK_MS;
        let now_ms = self.now_ms;
        let arrived = self.responses.extract_if(.., |key, _| key.0 <= now_ms);
        for ((_, peer, item), verdict) in arrived {
            if self.fetcher.accept_response(now_ms, peer, &item)
                && self.fetcher.record_verdict(now_ms, peer, &item, verdict)
                && verdict == Verdict::Complete
            {
                assert!(self.complete.insert(item), "item {item} completed twice");
            }
        }
        while self.complete.contains(&self.next_item) {
            self.next_item += 1;
        }
        (self.next_item..self.next_item + lookahead)
            .filter(|item| !self.complete.contains(item))
            .for_each(|item| self.fetcher.add_item(item));
        let is_source = |peer, _: &u64| self.fault != Fault::Absent || !self.faulty.contains(&peer);
        let requests = (self.fetcher).poll_requests(now_ms, MAX_OUTSTANDING, is_source);
        self.attempt_count += u64::from(!requests.is_empty());
        for (peer, item) in requests {
            self.request_count += 1;
            if let Some((latency_ms, verdict)) = self.draw_response(peer, item) {
                (self.responses).insert((now_ms + latency_ms, peer, item), verdict);
            }
        }
    }

    /// Fetches `item_count` further items, `lookahead` at a time, and returns the duration.
    fn fetch_items(&mut self, item_count: u64, lookahead: u64) -> u64 {
        let (start_ms, end_item) = (self.now_ms, self.next_item + item_count);
        while self.next_item < end_item {
            assert!(self.now_ms < start_ms + 600_000, "{:?} starves", self.fault);
            self.run_tick(lookahead);
        }
        self.now_ms - start_ms
    }
}

/// Calls `check` for each committee size, fault and seed, with a description of the case.
fn check_all_cases(check: impl Fn(&Committee, Fault, u64, String)) {
    for (member_count, seed_count) in [(4, 60), (10, 60), (100, 12)] {
        let committee = build_committee(member_count);
        for (fault, seed) in FAULTS.into_iter().cycle().zip(0..seed_count) {
            let case = format!(
                "{} members, {fault:?}, seed {seed}",
                committee.members.len()
            );
            check(&committee, fault, seed, case);
        }
    }
}

#[test]
fn keep_throughput_near_that_of_honest_peers_alone() {
    check_all_cases(|committee, fault, seed, case| {
        let [honest_ms, actual_ms] = [Fault::Absent, fault]
            .map(|fault| Network::new(committee, fault, seed).fetch_items(3_000, 512));
        assert!(
            actual_ms <= honest_ms * 3 / 2 + 2 * LIMITS.min_timeout_ms,
            "{case}: {actual_ms} ms against {honest_ms} ms"
        );
    });
}

#[test]
fn keep_minimum_timeout_whatever_faulty_peers_do() {
    check_all_cases(|committee, fault, seed, case| {
        let mut network = Network::new(committee, fault, seed);
        for _ in 0..200 {
            let earlier_count = network.attempt_count;
            let duration_ms = network.fetch_items(1, 1);
            // The first attempt for an item is made in the tick that completes the previous one.
            let max_ms = (network.attempt_count - earlier_count) * LIMITS.min_timeout_ms;
            assert!(duration_ms <= max_ms, "{case}: {duration_ms} ms");
        }
        let attempt_count = network.attempt_count;
        assert!(attempt_count <= 300, "{case}: {attempt_count} attempts");
    });
}

#[test]
fn find_single_honest_holder() {
    check_all_cases(|committee, fault, seed, case| {
        let mut network = Network::new(committee, fault, seed);
        let holder = (network.fetcher.iterate_peers()).find(|peer| !network.faulty.contains(peer));
        network.only_holder = holder;
        let max_attempt_count = (committee.members.len() / LIMITS.max_fanout + 2) as u64;
        for _ in 0..5 {
            let duration_ms = network.fetch_items(1, 1);
            let max_ms = max_attempt_count * LIMITS.min_timeout_ms;
            assert!(duration_ms <= max_ms, "{case}: {duration_ms} ms");
        }
    });
}

#[test]
fn use_honest_peers_after_all_of_them_have_timed_out() {
    for (committee, seed) in [4, 10].map(build_committee).iter().cycle().zip(0..20) {
        let mut network = Network::new(committee, Fault::BarelyInTime, seed);
        network.honest_delay_ms = None;
        (0..20_000).for_each(|_| network.run_tick(512));
        network.honest_delay_ms = Some(0);
        let duration_ms = network.fetch_items(3_000, 512);
        let max_ms = LIMITS.max_timeout_ms + 10_000;
        assert!(duration_ms <= max_ms, "seed {seed}: {duration_ms} ms");
    }
}

#[test]
fn raise_timeout_when_honest_peers_are_slow() {
    for (committee, seed) in [4, 10, 100].map(build_committee).iter().cycle().zip(0..9) {
        let mut network = Network::new(committee, Fault::Absent, seed);
        network.honest_delay_ms = Some(5 * LIMITS.min_timeout_ms);
        network.fetch_items(1_000, 32);
        let request_count = network.request_count;
        assert!(request_count <= 1_400, "seed {seed}: {request_count}");
    }
}

#[test]
fn accept_each_requested_response_once_while_another_is_verified() {
    let mut fetcher = Fetcher::new(LIMITS, &build_committee(4), OperatorId(0), [0; 32]);
    fetcher.add_item(7);
    let [late, prompt] =
        [0, LIMITS.min_timeout_ms].map(|now_ms| fetcher.poll_requests(now_ms, 1, |_, _| true)[0].0);
    let unasked = (fetcher.iterate_peers()).find(|peer| ![late, prompt].contains(peer));
    let accepted =
        [late, prompt, prompt, unasked.unwrap()].map(|peer| fetcher.accept_response(400, peer, &7));
    assert_eq!(accepted, [true, true, false, false]);
    assert!(fetcher.record_verdict(400, late, &7, Verdict::Invalid));
    assert!(fetcher.record_verdict(400, prompt, &7, Verdict::Complete));
    assert!(!fetcher.is_needed(&7) && !fetcher.is_usable(400, late));
}

#[test]
fn ask_new_source_without_waiting_for_avoided_one() {
    let mut fetcher = Fetcher::new(LIMITS, &build_committee(4), OperatorId(0), [0; 32]);
    let (silent, honest) = (OperatorId(1), OperatorId(2));
    fetcher.add_item(7);
    let is_asked = |now_ms: &u64| {
        let requests = fetcher.poll_requests(*now_ms, 8, |peer, _| peer == silent);
        !requests.is_empty()
    };
    let retry_ms = (0..10_000).filter(is_asked).nth(1).unwrap();
    let requests = fetcher.poll_requests(retry_ms, 8, |peer, _| peer <= honest);
    assert_eq!(requests, [(honest, 7)]);
}

#[test]
fn double_ban_after_each_further_invalid_message() {
    let (mut score, peer) = (PeerScore::default(), OperatorId(1));
    for (start_ms, end_ms) in [(0, MIN_BAN_MS), (MIN_BAN_MS, 3 * MIN_BAN_MS)] {
        score.ban_peer(start_ms, peer);
        score.ban_peer(end_ms - 1, peer);
        assert!(score.is_banned(end_ms - 1, peer) && !score.is_banned(end_ms, peer));
    }
    assert!(score.has_sent_invalid_data(peer) && !score.has_sent_invalid_data(OperatorId(2)));
}

/// All responses in flight share one link, which needs `transfer_ms` for each.
#[test]
fn request_few_duplicates_when_the_own_link_is_the_bottleneck() {
    let limits = FetchLimits {
        max_timeout_ms: 3_000,
        max_pause_ms: 3_000,
        max_fanout: 2,
        ..LIMITS
    };
    for transfer_ms in [20, 70, 100, 300] {
        let mut fetcher = Fetcher::new(limits, &build_committee(100), OperatorId(0), [0; 32]);
        let (mut responses, mut next_item, mut request_count) = (Vec::new(), 0, 0);
        (0..32).for_each(|item: u64| fetcher.add_item(item));
        for now_ms in (0..120_000).step_by(TICK_MS as usize) {
            let requests = fetcher.poll_requests(now_ms, 34, |_, _| true);
            request_count += requests.len() as u64;
            responses.extend(requests.into_iter().map(|request| (request, 0)));
            let share_us = 1_000 * TICK_MS / responses.len().max(1) as u64;
            responses
                .iter_mut()
                .for_each(|(_, used_us)| *used_us += share_us);
            for ((peer, item), _) in
                responses.extract_if(.., |(_, used_us)| *used_us >= 1_000 * transfer_ms)
            {
                if fetcher.accept_response(now_ms, peer, &item) {
                    fetcher.record_verdict(now_ms, peer, &item, Verdict::Complete);
                }
            }
            while !fetcher.is_needed(&next_item) {
                fetcher.add_item(next_item + 32);
                next_item += 1;
            }
        }
        let duplicate_count = request_count.saturating_sub(next_item + 32);
        assert!(
            next_item * transfer_ms > 72_000 && duplicate_count < 150,
            "{transfer_ms} ms: {next_item} items, {duplicate_count} duplicates"
        );
    }
}

#[test]
fn retry_item_although_lower_items_time_out_for_ever() {
    let mut fetcher = Fetcher::new(LIMITS, &build_committee(100), OperatorId(0), [0; 32]);
    (0..3).for_each(|item| fetcher.add_item(item));
    let mut last_request_times_ms = [0; 3];
    for now_ms in (0..30_000).step_by(TICK_MS as usize) {
        for (_, item) in fetcher.poll_requests(now_ms, MAX_OUTSTANDING, |_, _: &usize| true) {
            last_request_times_ms[item] = now_ms;
        }
    }
    assert!(
        last_request_times_ms
            .iter()
            .all(|&time_ms| time_ms > 25_000),
        "{last_request_times_ms:?}"
    );
}
