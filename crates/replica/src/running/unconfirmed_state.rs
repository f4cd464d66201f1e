//! The state of a newcomer that has never executed a current block.
//!
//! A snapshot that a restart has declared lost still verifies, and no number of holders rules one
//! out. Lost blocks never lead to a current one. Until then the newcomer therefore reports nothing
//! of its state, and discards it if the members contradict it.

use vidalia_types::{Now, limits::MAX_CHECKPOINT_LAG_MS};

use super::{Rebuild, Running};
use crate::host::Host;

impl Running {
    /// `committee.public` records the confirmation. No loss reaches back beyond a switch, so a
    /// state in which the operator is a member needs none.
    pub(super) fn is_unconfirmed_newcomer(&self, host: &Host) -> bool {
        host.committee_file.get_content().is_none()
            && self
                .governance
                .get_committee()
                .find_index(host.local.id)
                .is_none()
            && !self.governance.is_retired(host.local.id)
    }

    pub(super) fn may_store_committee(&self, host: &Host, now: Now) -> bool {
        !self.is_unconfirmed_newcomer(host)
            || (self.recovery.has_caught_up
                && self.summary.timestamp_ms <= now.unix_ms + MAX_CHECKPOINT_LAG_MS)
    }

    /// Returns whether the state is unconfirmed, and may not be of the members' chain.
    pub fn should_discard_data(&self, host: &Host) -> bool {
        if !self.is_unconfirmed_newcomer(host) || self.known_epoch.is_none() {
            return false;
        }
        let peers = (self.restart_claims)
            .iterate_restarted_peers(host.guard.get_restart_id(), self.summary.height);
        // A download would pass the restart, and leave the lost blocks in the log.
        let has_new_exclusion = self.download.as_ref().is_some_and(|download| {
            (download.client.get_exclusions().0.iter()).any(|exclusion| {
                exclusion.height <= self.summary.height
                    && !self.governance.get_exclusions().0.contains(exclusion)
            })
        });
        host.guard.is_halted()
            || self.rebuild == Some(Rebuild::Diverged)
            || has_new_exclusion
            || self
                .governance
                .get_committee()
                .count_members(peers)
                .has_honest_member()
    }
}
