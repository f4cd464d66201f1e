//! Which public keys an account may have, and how many of them a block checks.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use vidalia_crypto::{derive_test_account_key, is_valid_account_key};
use vidalia_types::{AccountId, Genesis, OperatorId, Outcome, ProtocolVersion, PublicKey, Rules};

use crate::{KeyRole, error::require};

/// Number of test accounts, from 0, whose keys a real registry refuses for every account. A public
/// key does not reveal its seed, so the check cannot cover all `2^32` test keys.
const LISTED_TEST_KEY_COUNT: u32 = 1_024;

/// Key checks without a new account after which a block allows only `LANE_KEY_CHECKS`.
const BLOCK_KEY_CHECKS: usize = 512;
/// Key checks that a block allows each lane, whatever the other lanes have used.
const LANE_KEY_CHECKS: usize = 8;
/// The keys of one rotation. From protocol version 5, a block allows each sender one request with
/// this many, so others cannot delay a rotation more than they can delay a transfer.
const SENDER_KEY_CHECKS: usize = 2;

static LISTED_TEST_KEYS: LazyLock<BTreeSet<PublicKey>> = LazyLock::new(|| {
    let accounts = (0..LISTED_TEST_KEY_COUNT).map(AccountId);
    accounts.map(derive_test_public_key).collect()
});

pub(crate) fn derive_test_public_key(account: AccountId) -> PublicKey {
    derive_test_account_key(account).get_public_key()
}

/// Checks that `account` may have `key` and `recovery_key` in the registry of `genesis`.
pub(crate) fn check_account_keys(
    genesis: &Genesis,
    account: AccountId,
    key: PublicKey,
    recovery_key: Option<PublicKey>,
) -> Result<(), Outcome> {
    let own_test_key = (genesis.test_state.is_none()).then(|| derive_test_public_key(account));
    let is_test_key =
        |key| own_test_key.is_some_and(|own| key == own || LISTED_TEST_KEYS.contains(&key));
    let is_allowed = |key| is_valid_account_key(&key) && !is_test_key(key);
    require(
        is_allowed(key) && recovery_key.is_none_or(is_allowed),
        Outcome::InvalidKey,
    )
}

/// The key checks of one block that no account quota bounds: those of rotations and of rejected
/// requests. They cost far more per byte than the ordering rate allows for.
#[derive(Default)]
pub(crate) struct KeyCheckBudget {
    /// The keys that the first request of a sender may name, whatever the other senders have used.
    sender_allowance: usize,
    block_count: usize,
    /// The checks of each lane since `block_count` reached its limit.
    lane_counts: BTreeMap<OperatorId, usize>,
    /// These get no checks beyond the block's limit, so one sender cannot use those of every lane.
    charged_senders: BTreeSet<KeySender>,
}

/// The account that a request names, and the role of the request's key.
pub(crate) type KeySender = (AccountId, KeyRole);

impl KeyCheckBudget {
    pub(crate) fn new(rules: &Rules) -> Self {
        Self {
            sender_allowance: SENDER_KEY_CHECKS
                * usize::from(rules.has_version(ProtocolVersion::V5)),
            ..Self::default()
        }
    }

    pub(crate) fn has_room(&self, lane: OperatorId, sender: KeySender, key_count: usize) -> bool {
        self.block_count < BLOCK_KEY_CHECKS
            || (!self.charged_senders.contains(&sender)
                && (key_count <= self.sender_allowance
                    || self.lane_counts.get(&lane).unwrap_or(&0) + key_count <= LANE_KEY_CHECKS))
    }

    pub(crate) fn charge_checks(&mut self, lane: OperatorId, sender: KeySender, key_count: usize) {
        // A request under a wrong key makes no check, and must not count against the account.
        if key_count == 0 {
            return;
        }
        if self.block_count >= BLOCK_KEY_CHECKS {
            *self.lane_counts.entry(lane).or_default() += key_count;
        }
        self.block_count += key_count;
        self.charged_senders.insert(sender);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leave_key_checks_for_other_lanes() {
        let [first, second, third] = [0, 1, 2].map(|id| (AccountId(id), KeyRole::Signing));
        let mut budget = KeyCheckBudget::default();
        budget.charge_checks(OperatorId(0), first, BLOCK_KEY_CHECKS);
        budget.charge_checks(OperatorId(0), second, LANE_KEY_CHECKS);
        assert!(!budget.has_room(OperatorId(0), third, 1));
        assert!(!budget.has_room(OperatorId(1), second, 1));
        assert!(budget.has_room(OperatorId(1), third, LANE_KEY_CHECKS));
        assert!(!budget.has_room(OperatorId(1), third, LANE_KEY_CHECKS + 1));
    }
}
