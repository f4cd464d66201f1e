//! The keys that can sign a leg of a deal.

use vidalia_types::{Appointment, Authority, Leg, PublicKey};

/// The keys that can sign for an account.
#[derive(Debug)]
pub(super) struct Signers {
    pub(super) key: PublicKey,
    pub(super) authority: Authority,
    /// Present if the deal has acts, and the account is the registrar.
    pub(super) appointment: Option<Appointment>,
}

impl Signers {
    /// Returns the approvals that `key` needs for `leg` at `now_ms`, or `None` if it may not sign it.
    pub(super) fn get_approvals(&self, key: &PublicKey, leg: &Leg, now_ms: u64) -> Option<usize> {
        let min_approvals = match &self.appointment {
            Some(appointment) if appointment.keys.contains(key) => appointment.approvals,
            _ if leg.has_acts() => return None,
            _ if *key == self.key => return Some(1),
            _ => 1,
        };
        let state =
            (self.authority.find_delegate(key)).filter(|state| !state.is_expired(now_ms))?;
        let is_permitted = state
            .delegate
            .find_forbidden_operation(&leg.operations)
            .is_none();
        is_permitted.then_some(state.delegate.approvals.max(min_approvals).into())
    }
}
