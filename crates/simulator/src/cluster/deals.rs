//! The clients' deals: swaps and locked sales, which they also repeat, withdraw and let expire.

use rand::{RngExt, seq::IndexedRandom};
use vidalia_client::sign_legs;
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Deal, Extension, Height, Leg, Operation, ReceiptId, SignedDeal, VersionedReceipt,
};

use super::{Cluster, image::TEST_STATE, registrar::list_delegate_keys};

/// Three requests in four name one of this many newest deals.
const RECENT_DEAL_COUNT: usize = 3;

impl Cluster<'_> {
    /// Returns the transfer of receipt `id` to `to`, after `lock_version_count` further versions.
    fn build_leg(&self, id: ReceiptId, to: AccountId, lock_version_count: u32) -> Leg {
        let holding = self.checker.get_model().get_holding(id, Height(u64::MAX));
        let holding = holding.expect("the receipt exists");
        let receipt = VersionedReceipt {
            id,
            version: holding.version + lock_version_count,
        };
        Leg {
            // No account has a receipt that the registrar holds.
            account: holding.holder.min(AccountId(TEST_STATE.account_count - 1)),
            operations: vec![Operation::Transfer { receipt, to }],
        }
    }

    fn draft_deal(&mut self) -> Deal {
        let receipt_count = self.checker.get_model().get_receipt_count();
        let first = self.rng.random_range(0..receipt_count);
        let second = (first + self.rng.random_range(1..receipt_count)) % receipt_count;
        let (buyer, is_locked) = (
            AccountId(self.rng.random_range(0..TEST_STATE.account_count)),
            self.rng.random_ratio(2, 3),
        );
        let sale = self.build_leg(ReceiptId(first), buyer, 2 * u32::from(is_locked));
        let payment = self.build_leg(ReceiptId(second), sale.account, 0);
        let confirmation = Leg {
            account: AccountId((sale.account.0 + 1) % TEST_STATE.account_count),
            operations: Vec::new(),
        };
        let is_swap = payment.account != sale.account && self.rng.random();
        let lifetime_ms = [1_500, 4_000, 20_000, 600_000].choose(&mut self.rng);
        Deal {
            valid_from_ms: self.queue.now_ms - 1_000,
            deadline_ms: self.queue.now_ms + lifetime_ms.expect("the list is not empty"),
            nonce: self.rng.random(),
            locking_accounts: Vec::from_iter(is_locked.then_some(sale.account)),
            legs: vec![sale, if is_swap { payment } else { confirmation }],
        }
    }

    /// Returns a request for a deal and its first receipt, in half of the calls of a scenario with deals.
    pub(super) fn choose_deal_operation(&mut self) -> Option<((AccountId, Operation), ReceiptId)> {
        if !self.scenario.has_deals() || self.rng.random() {
            return None;
        }
        let is_new = self.writes.deals.is_empty() || self.rng.random_ratio(1, 3);
        if is_new {
            let deal = self.draft_deal();
            self.writes.deals.push(deal);
        }
        let candidate_count = match is_new {
            true => 1,
            false if self.rng.random_ratio(3, 4) => RECENT_DEAL_COUNT,
            false => usize::MAX,
        };
        let deals = &self.writes.deals;
        let deal =
            (deals[deals.len().saturating_sub(candidate_count)..].choose(&mut self.rng))?.clone();
        let receipt = deal.legs[0].operations[0].get_definition().target?.id;
        let (signer, choice) = (
            deal.legs.choose(&mut self.rng)?.account,
            self.rng.random_range(0..6),
        );
        let is_delegated = self.scenario.has_registrar() && self.rng.random_ratio(1, 8);
        let authorities = self.checker.get_authorities();
        let choose_key = |account| match (self.scenario.has_registrar()).then(list_delegate_keys) {
            Some([key, _])
                if is_delegated || authorities.is_delegate(account, key.get_public_key()) =>
            {
                key
            }
            _ => derive_test_account_key(account),
        };
        let sign_deal = |leg_count: usize| {
            let sign_leg = |leg: &Leg| {
                sign_legs(
                    &self.checker.registry_id,
                    &deal,
                    leg.account,
                    &choose_key(leg.account),
                )
            };
            SignedDeal {
                signatures: deal.legs[..leg_count].iter().flat_map(sign_leg).collect(),
                deal: deal.clone(),
            }
        };
        let extension = match (deal.locking_accounts.first(), choice) {
            (Some(seller), _) if is_new || choice == 0 => {
                Extension::LockDeal(sign_deal(1), *seller)
            }
            (_, 1) => Extension::SubmitDeal(sign_deal(1)),
            (_, 2) => Extension::WithdrawDeal(deal.clone()),
            _ => Extension::SubmitDeal(sign_deal(2)),
        };
        Some(((signer, extension.to_operation()), receipt))
    }
}
