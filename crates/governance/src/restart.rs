//! The effect of a restart block (`docs/protocol/restart.md`).

use std::sync::Arc;

use vidalia_types::{Block, Exclusions, Period, ProtocolVersion};

use crate::Governance;

impl Governance {
    pub fn get_exclusions(&self) -> &Exclusions {
        &self.state.extension.exclusions
    }

    /// Cancels the running ceremony and every change of the roster if `block` is the child of a restart
    /// block, or activates version 4 after one. Abandoned blocks may have made the recipients erase
    /// their shares and vote keys. The restart block itself cancels nothing, because the recipients
    /// would erase them while a later document can still return to a final block.
    pub(crate) fn cancel_switch_after_restart(&mut self, block: &Block, is_activation: bool) {
        let follows_restart = block.parent.data.parent_round.is_restart()
            || (is_activation && block.get_restart_id().number > 0);
        if !block.activates || !follows_restart || block.is_final || block.round.is_restart() {
            return;
        }
        if !(self.state.roster).matches_members(&self.state.committee.members) {
            self.lapse_open_proposals(|_| true);
            let state = self.edit_state();
            state.roster.members = Arc::new(state.committee.members.clone());
            state.update_operators();
        }
        // The next attempt makes every recipient erase its share of this one.
        if self.get_running_ceremony().is_some() {
            self.edit_state().start_ceremony(block.timestamp_ms);
            self.await_new_keys();
        }
    }

    /// Records the exclusion of `block`, if any, and moves each later time back to its timestamp.
    pub(crate) fn apply_restart(&mut self, block: &Block) {
        let exclusion = block.find_exclusion();
        // A document without exclusions can abandon blocks that have committed, but that no endorser has signed.
        if exclusion.is_some()
            || (block.round.is_restart() && self.rules.has_version(ProtocolVersion::V3))
        {
            self.clear_reports();
        }
        let Some(exclusion) = exclusion else {
            return;
        };
        // The state of version 1 cannot hold an exclusion, and a halted registry cannot activate.
        for rules in [&mut self.rules, &mut self.scheduled_rules] {
            rules.version = rules.version.max(ProtocolVersion::V2);
        }
        // A withdrawal may be lost, and an expiry may be years ahead.
        self.lapse_open_proposals(|_| true);
        let (state, now_ms) = (self.edit_state(), block.timestamp_ms);
        state.extension.exclusions.0.push(exclusion);
        state
            .leaders
            .limit_seed_period(Period::from_timestamp(now_ms));
        let mut times_ms = vec![&mut state.epoch_started_ms];
        for operator in state.operators.values_mut() {
            times_ms.extend(&mut operator.next_operation_ms);
        }
        if let Some(ceremony) = &mut state.ceremony {
            times_ms.push(&mut ceremony.started_ms);
        }
        for time_ms in times_ms {
            *time_ms = now_ms.min(*time_ms);
        }
    }

    /// Makes the recipients report again if abandoned blocks may have replaced the running ceremony,
    /// after which they erase their shares.
    fn clear_reports(&mut self) {
        if self.is_switch_cancellable() {
            // The switch stays ready, because the next committee may have taken over instead.
            self.edit_ceremony().reports.clear();
        } else if (self.get_running_ceremony()).is_some_and(|ceremony| !ceremony.is_switch_ready) {
            let ceremony = self.edit_ceremony();
            ceremony.reports.clear();
            ceremony.agreement = None;
        }
    }
}
