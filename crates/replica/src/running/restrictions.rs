//! Computes the serving state of a running operator, once at the start of each poll.

use vidalia_guard::{ServingConditions, is_block_recent};
use vidalia_types::{Now, Period, RestartId, limits::MAX_CHECKPOINT_LAG_MS};

use super::{Running, task_state::RecoveryProgress};
use crate::{Capability, Restriction, host::Host};

/// Time without a current block or a peer that is ahead, after which a start counts as one in a halt.
const HALT_DETECTION_MS: u64 = 5_000;

impl RecoveryProgress {
    fn update_min_period(&mut self, host: &Host, now: Now, is_behind: bool) {
        let last_ended = Period(Period::from_timestamp(now.unix_ms).0.saturating_sub(1));
        // A `min_period` after `last_ended` stems from a clock that has since been set back.
        if is_behind || !self.has_caught_up || last_ended < self.min_period {
            (self.min_period, self.min_period_update_ms) = (last_ended, now.monotonic_ms);
            // The history of an operator that prunes is complete without the missed checkpoints.
            if host.settings.should_prune_history {
                host.frontend.publish_first_tracked_period(last_ended);
            }
        }
    }
}

impl Running {
    pub(super) fn update_serving_state(&mut self, host: &Host, now: Now) {
        let conditions = self.observe_conditions(host, now);
        host.frontend.publish_conditions(conditions);
        self.serving_state = host.frontend.get_serving_state(now);
    }

    /// Returns the timestamp of the last executed block, if the state is current and this operator
    /// has voted. By a clock that is behind, an old state is current too, but proposals are early.
    pub fn find_current_block_ms(&self) -> Option<u64> {
        (self.consensus.as_ref()?.has_voted()
            && self.serving_state.has_capability(Capability::Maintain))
        .then_some(self.summary.timestamp_ms)
    }

    fn observe_conditions(&mut self, host: &Host, now: Now) -> ServingConditions {
        if host.guard.is_halted() {
            return ServingConditions::Unavailable(Restriction::ConflictingChain);
        }
        if self.rebuild.is_some() {
            return ServingConditions::Unavailable(Restriction::Syncing);
        }
        let Some(consensus) = &self.consensus else {
            return ServingConditions::Unavailable(Restriction::Replaying);
        };
        let block_timestamp_ms = self.summary.timestamp_ms;
        let is_behind_peers = self.is_behind_peers(host, now);
        let is_catching_up =
            !consensus.is_caught_up() || (is_behind_peers && !self.recovery.has_caught_up);
        self.recovery
            .update_min_period(host, now, is_behind_peers || is_catching_up);
        self.recovery.has_caught_up |= !is_catching_up
            && host.guard.has_reached_signed_block()
            && is_block_recent(block_timestamp_ms, now.unix_ms);
        let lacks_terms = host.sync_client.is_some();
        if is_catching_up || lacks_terms {
            self.recovery.level_since_ms = None;
        } else if self.recovery.level_since_ms.is_none() {
            self.recovery.level_since_ms = Some(now.monotonic_ms);
            host.frontend.publish_ledger(self.reader.clone());
        }
        // It then serves what it would without the start, under `Restriction::NoRecentBlock`.
        let has_started_in_halt = !self.recovery.has_caught_up
            && (self.recovery.level_since_ms)
                .is_some_and(|since_ms| now.monotonic_ms >= since_ms + HALT_DETECTION_MS);
        // In a halt, `min_period` is never signed. Any earlier checkpoint is overdue by this time.
        let is_min_period_expired =
            now.monotonic_ms >= self.recovery.min_period_update_ms + HALT_DETECTION_MS;
        let committee = self.governance.get_committee();
        let has_share = (host.ceremony.get_keys()).is_some_and(|keys| keys.share.is_some());
        let is_member = committee.find_index(host.local.id).is_some();
        // A switch needs a quorum's reports, so a quorum of every committee has the history.
        let is_changing_members = (self.governance.get_running_ceremony())
            .is_some_and(|ceremony| self.governance.is_membership_change(ceremony));
        let view_id = RestartId::from_view(committee.epoch, consensus.get_view());
        #[rustfmt::skip]
        let observations = [
            (Restriction::TermsIncomplete, lacks_terms),
            (Restriction::CatchingUp, is_catching_up),
            (Restriction::BehindPeers, is_behind_peers),
            (Restriction::HandoverPending, self.is_handover_pending(host)),
            (Restriction::HistoryHandoverPending, self.is_history_handover_pending(host)),
            (Restriction::NotMember, !is_member),
            (Restriction::BlocksUnconfirmed, self.has_unconfirmed_blocks(host)),
            (Restriction::VoteLogUnconfirmed, !consensus.is_vote_log_confirmed()),
            (Restriction::NoShare, !has_share),
            (Restriction::NoNextShare, host.ceremony.lacks_next_share(&self.governance)),
            (Restriction::SecretsStalled, host.signed_block_file.pending_since_ms.is_some_and(|since_ms| now.monotonic_ms > since_ms + MAX_CHECKPOINT_LAG_MS)),
            (Restriction::HistoryIncomplete, is_changing_members && !self.repair.has_required_history()),
            (Restriction::Recovering, !self.recovery.has_caught_up && !has_started_in_halt),
        ];
        ServingConditions::Running {
            restrictions: (observations.into_iter())
                .filter_map(|(restriction, is_present)| is_present.then_some(restriction))
                .chain(host.guard.list_restrictions(view_id))
                .collect(),
            block_timestamp_ms,
            min_period: if has_started_in_halt || is_min_period_expired {
                Period(0)
            } else {
                self.recovery.min_period
            },
        }
    }
}
