//! Seeded requests for deals, delegates and consent, mostly valid for the model's state.

use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_types::*;

use crate::{blocks::encode_request, harness::Harness, model::Tables};

/// The accounts that deals name.
const PARTY_COUNT: u32 = 5;
/// Requests name one of this many newest deals.
const RECENT_DEAL_COUNT: usize = 5;

/// Returns the entry of `key` for a leg. Execution checks no signature.
pub fn build_leg_signature(
    registry_id: &RegistryId,
    deal: &Deal,
    leg_index: usize,
    key: PublicKey,
) -> LegSignature {
    let body = deal.legs[leg_index].build_body(deal.compute_id(), leg_index);
    LegSignature {
        leg_index: leg_index as u8,
        key,
        request_id: compute_request_id(registry_id, &key, &encode(&body)),
        signature: Signature::default(),
    }
}

pub struct DealGenerator<'a> {
    pub rng: &'a mut ChaCha8Rng,
    pub tables: &'a Tables,
    /// The candidates for delegates.
    pub keys: &'a [PublicKey],
    /// All drafts so far.
    pub deals: &'a mut Vec<Deal>,
}

impl DealGenerator<'_> {
    /// `other` is any operation, with its signer.
    pub fn generate_request(
        &mut self,
        harness: &mut Harness,
        other: (AccountId, Operation),
    ) -> Vec<u8> {
        if self.deals.is_empty() || self.rng.random_ratio(1, 4) {
            let deal = self.draft_deal(harness.now_ms, other.clone());
            self.deals.push(deal);
        }
        let recent = &self.deals[self.deals.len().saturating_sub(RECENT_DEAL_COUNT)..];
        let deal = recent.choose(self.rng).unwrap().clone();
        let (mut signer, key) = (
            deal.legs.choose(self.rng).unwrap().account,
            *self.keys.choose(self.rng).unwrap(),
        );
        let extension = match self.rng.random_range(0..22) {
            0..5 => Extension::SubmitDeal(self.sign_deal(deal)),
            5..11 => {
                let account = deal.locking_accounts.choose(self.rng).copied();
                Extension::LockDeal(self.sign_deal(deal), account.unwrap_or(signer))
            }
            11 => Extension::WithdrawDeal(deal),
            12..16 => Extension::AddDelegate(self.generate_delegate(key, harness.now_ms)),
            16 => Extension::RemoveDelegate(key),
            17 => {
                let [transfers, pledges, issues] = [(); 3].map(|()| self.rng.random_ratio(1, 5));
                Extension::SetConsent(Consent {
                    transfers,
                    pledges,
                    issues,
                })
            }
            18 if self.rng.random() => Extension::Leg(deal.compute_id()),
            18 => {
                let body = deal.legs[0].build_body(deal.compute_id(), 0);
                return encode_request(&self.choose_key(deal.legs[0].account), &body);
            }
            choice => {
                let (signer, operations) = match choice {
                    19 => (deal.legs[0].account, deal.legs[0].operations.clone()),
                    _ => (other.0, vec![other.1]),
                };
                return encode_request(
                    &self.choose_key(signer),
                    &harness.build_body(signer.0, operations),
                );
            }
        };
        let mut operations = vec![extension.to_operation()];
        match self.rng.random_range(0..30) {
            0 => operations.insert(
                self.rng.random_range(0..2),
                Operation::RotateKey {
                    key,
                    recovery_key: None,
                },
            ),
            1 | 2 => signer = LEDGER_ACCOUNT,
            _ => {}
        }
        encode_request(
            &self.choose_key(signer),
            &harness.build_body(signer.0, operations),
        )
    }

    /// Returns mostly the key of `account`, and otherwise that of a delegate.
    fn choose_key(&mut self, account: AccountId) -> PublicKey {
        let delegates = self.tables.system.delegates.get(&account);
        let delegate = delegates.and_then(|states| states.choose(self.rng));
        let own = self
            .tables
            .accounts
            .get(account.0 as usize)
            .map(|account| account.key);
        let delegate_key = delegate
            .filter(|_| self.rng.random_ratio(1, 3))
            .map(|state| state.delegate.key);
        delegate_key.or(own).unwrap_or(self.keys[0])
    }

    fn generate_delegate(&mut self, key: PublicKey, now_ms: u64) -> Delegate {
        let rng = &mut *self.rng;
        let permissions = Permission::NAMES.map(|(permission, _)| permission);
        Delegate {
            key,
            operations: Vec::from_iter(permissions.into_iter().filter(|_| rng.random_ratio(5, 6))),
            approvals: *[0, 1, 1, 1, 1, 2, 2, 2, 5].choose(rng).unwrap(),
            max_daily_grams: rng
                .random_ratio(1, 2)
                .then(|| rng.random_range(0..80_000_000)),
            expires_at_ms: rng
                .random_ratio(1, 3)
                .then(|| now_ms + rng.random_range(0..8) * 1_000),
        }
    }

    fn sign_deal(&mut self, deal: Deal) -> SignedDeal {
        let mut signatures = Vec::new();
        for (index, leg) in deal.legs.iter().enumerate() {
            for _ in 0..*[0, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 9]
                .choose(self.rng)
                .unwrap()
            {
                let key = self.choose_key(leg.account);
                signatures.push(build_leg_signature(
                    &self.tables.system.registry_id,
                    &deal,
                    index,
                    key,
                ));
            }
        }
        signatures.sort_by_key(|entry| (entry.leg_index, entry.key));
        signatures.dedup();
        match (self.rng.random_range(0..40), signatures.last_mut()) {
            (0, Some(last)) => last.leg_index += 1,
            (1, Some(last)) => last.request_id.0[0] ^= 1,
            (2, _) => signatures.reverse(),
            _ => {}
        }
        SignedDeal { signatures, deal }
    }

    fn draft_deal(&mut self, now_ms: u64, other: (AccountId, Operation)) -> Deal {
        let is_locking = self.rng.random_ratio(1, 2);
        let lockers = Vec::from_iter(
            (0..PARTY_COUNT)
                .map(AccountId)
                .filter(|_| is_locking && self.rng.random_ratio(2, 3)),
        );
        let mut legs = Vec::new();
        for _ in 0..self.rng.random_range(1..3) {
            self.add_receipt_legs(&lockers, &mut legs);
        }
        let (account, operation) = other;
        if matches!(operation, Operation::OpenAccount { .. }) && !is_locking {
            legs.clear();
        }
        if legs.is_empty() || self.rng.random_ratio(1, 6) {
            legs.push(Leg {
                account,
                operations: vec![operation],
            });
        }
        if self.rng.random() {
            legs.push(Leg {
                account: self.choose_party(),
                operations: Vec::new(),
            });
        }
        let is_party = |id: &AccountId| legs.iter().any(|leg| leg.account == *id);
        Deal {
            valid_from_ms: now_ms - 6_000 + self.rng.random_range(0..8) * 1_000,
            deadline_ms: now_ms
                + *[
                    1_000,
                    4_000,
                    8_000,
                    12_000,
                    40_000,
                    MAX_DEAL_INTERVAL_MS - 3_000,
                ]
                .choose(self.rng)
                .unwrap(),
            nonce: self.deals.len() as u32,
            locking_accounts: Vec::from_iter(lockers.into_iter().filter(is_party)),
            legs,
        }
    }

    fn choose_party(&mut self) -> AccountId {
        AccountId(self.rng.random_range(0..PARTY_COUNT))
    }

    /// Adds the legs that release one receipt if it is pledged, and then transfer, pledge or split it.
    fn add_receipt_legs(&mut self, lockers: &[AccountId], legs: &mut Vec<Leg>) {
        let candidates = self.tables.receipts.sample(self.rng, 4);
        let current = *candidates
            .min_by_key(|receipt| receipt.status != ReceiptStatus::Active)
            .unwrap();
        let mut receipt = VersionedReceipt {
            id: current.id,
            version: current.version,
        };
        if let Some(account) = current.pledgee {
            legs.push(Leg {
                account,
                operations: vec![Operation::Release { receipt }],
            });
            receipt.version += 1;
        } else if lockers.contains(&current.holder) {
            receipt.version += 2;
        }
        let (to, index) = (self.choose_party(), self.rng.random_range(0..5) / 2);
        let reference =
            Extension::Reference("x".repeat(self.rng.random_range(100..132))).to_operation();
        let quantities = vec![current.quantity / 2, current.quantity.div_ceil(2)];
        let split = Operation::Split {
            receipt,
            quantities,
        };
        let operations = match self
            .rng
            .random_range(0..if lockers.is_empty() { 7 } else { 5 })
        {
            0..3 => vec![Operation::Transfer { receipt, to }],
            3 => vec![Operation::Pledge { receipt, to }],
            4 => vec![reference, Operation::Pledge { receipt, to }],
            5 => vec![
                split,
                reference,
                Extension::PledgePart { index, to }.to_operation(),
            ],
            _ => {
                let transfer = Extension::TransferPart { index: 0, to }.to_operation();
                vec![
                    split,
                    transfer,
                    Extension::PledgePart { index, to }.to_operation(),
                ]
            }
        };
        legs.push(Leg {
            account: current.holder,
            operations,
        });
    }
}
