//! What peers last reported, and which of them vote.

use crate::{Progress, context::Context, timing::Timing};

/// The latest contact with each member.
pub(crate) struct Peers {
    last_heard_ms: Vec<u64>,
    /// When each member last showed that it receives this operator's messages.
    last_echo_ms: Vec<u64>,
    progress: Vec<Option<Progress>>,
    /// When each member was last in a new certificate, or sent this operator a vote after one.
    last_vote_ms: Vec<u64>,
    last_certificate_ms: u64,
}

impl Peers {
    pub fn new(now_ms: u64, member_count: usize) -> Self {
        Self {
            last_heard_ms: vec![now_ms; member_count],
            last_echo_ms: vec![now_ms; member_count],
            progress: vec![None; member_count],
            last_vote_ms: vec![now_ms; member_count],
            last_certificate_ms: now_ms,
        }
    }

    pub fn record_contact(&mut self, now_ms: u64, member: usize) {
        self.last_heard_ms[member] = now_ms;
    }

    /// Records an echo from `member`, and returns the time since its previous one.
    pub fn record_echo(&mut self, now_ms: u64, member: usize) -> u64 {
        now_ms.saturating_sub(std::mem::replace(&mut self.last_echo_ms[member], now_ms))
    }

    pub fn record_progress(&mut self, member: usize, progress: Progress) {
        let member_count = self.progress.len();
        if progress.held_sequences.len() == member_count && progress.echoes_ms.len() <= member_count
        {
            self.progress[member] = Some(progress);
        }
    }

    pub fn record_vote(&mut self, now_ms: u64, member: usize) {
        self.last_vote_ms[member] = now_ms;
    }

    pub fn record_certificate(&mut self, now_ms: u64, signers: u128) {
        self.last_certificate_ms = now_ms;
        for member in (0..self.last_vote_ms.len()).filter(|member| signers >> member & 1 == 1) {
            self.record_vote(now_ms, member);
        }
    }

    /// Returns whether `member` has recently voted. Only the leader sees the votes that no certificate needs.
    pub fn is_voter(&self, timing: &Timing, member: usize) -> bool {
        self.last_certificate_ms <= self.last_vote_ms[member] + timing.max_vote_age_ms
    }

    /// Iterates over the members that have recently voted and reported, and their latest reports.
    pub fn iterate_voters(
        &self,
        timing: &Timing,
        now_ms: u64,
    ) -> impl Iterator<Item = (usize, &Progress)> {
        (self.iterate_live(now_ms, timing.max_report_age_ms))
            .filter(|(member, progress)| progress.is_voting && self.is_voter(timing, *member))
    }

    /// Returns whether some peer is saturated, and the voters with spare capacity are no quorum.
    pub fn is_quorum_saturated(&self, context: &Context, now_ms: u64) -> bool {
        let voters = (self.iterate_voters(&context.timing, now_ms))
            .filter(|(member, _)| Some(*member) != context.own_member);
        let mut counts = [0, 0];
        voters.for_each(|(_, progress)| counts[usize::from(progress.is_saturated)] += 1);
        let [spare_count, saturated_count] = counts;
        saturated_count > 0 && spare_count + 1 < context.committee.get_quorum()
    }

    pub fn get_silence_ms(&self, now_ms: u64, member: usize) -> u64 {
        now_ms.saturating_sub(self.last_heard_ms[member])
    }

    pub fn get_progress(&self, member: usize) -> Option<&Progress> {
        self.progress[member].as_ref()
    }

    /// Iterates over the members heard within `max_silence_ms` and their latest reports.
    pub fn iterate_live(
        &self,
        now_ms: u64,
        max_silence_ms: u64,
    ) -> impl Iterator<Item = (usize, &Progress)> {
        let reports = self
            .progress
            .iter()
            .enumerate()
            .filter_map(|(member, progress)| Some((member, progress.as_ref()?)));
        reports.filter(move |(member, _)| self.get_silence_ms(now_ms, *member) <= max_silence_ms)
    }
}
