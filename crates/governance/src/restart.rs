//! The effect of a restart block that excludes periods (`docs/protocol/restart.md`).

use vidalia_types::{Block, Exclusions, Period, ProtocolVersion};

use crate::Governance;

impl Governance {
    pub fn get_exclusions(&self) -> &Exclusions {
        &self.state.extension.exclusions
    }

    /// Records the exclusion of `block`, if any, and moves each later time back to its timestamp.
    pub(crate) fn apply_restart(&mut self, block: &Block) {
        let Some(exclusion) = block.find_exclusion() else {
            return;
        };
        // The state of version 1 cannot hold an exclusion, and a halted registry cannot activate.
        for rules in [&mut self.rules, &mut self.scheduled_rules] {
            rules.version = rules.version.max(ProtocolVersion::V2);
        }
        // A withdrawal may be lost, and an expiry may be years ahead.
        self.lapse_open_proposals(|_| true);
        // Lost blocks may have cancelled the switch. It stays ready, because the next committee may have
        // taken over instead, but a final block needs new reports.
        if self.is_switch_cancellable() {
            self.edit_ceremony().reports.clear();
        }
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
            // Lost blocks may have abandoned the attempt, after which its recipients erase their shares.
            if !ceremony.is_switch_ready {
                ceremony.reports.clear();
                ceremony.agreement = None;
            }
        }
        for time_ms in times_ms {
            *time_ms = now_ms.min(*time_ms);
        }
    }
}
