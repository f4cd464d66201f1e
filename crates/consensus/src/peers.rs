//! What peers last reported.

use crate::Progress;

/// The latest contact with each member.
pub(crate) struct Peers {
    last_heard_ms: Vec<u64>,
    /// When each member last showed that it receives this operator's messages.
    last_echo_ms: Vec<u64>,
    progress: Vec<Option<Progress>>,
}

impl Peers {
    pub fn new(now_ms: u64, member_count: usize) -> Self {
        Self {
            last_heard_ms: vec![now_ms; member_count],
            last_echo_ms: vec![now_ms; member_count],
            progress: vec![None; member_count],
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
