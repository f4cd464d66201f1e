//! Seeded acts of the registrar, mostly valid for the model's state, and changes of its appointment.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::Change;
use vidalia_types::{limits::PERIOD_MS, *};

use crate::{
    blocks::encode_request, deal_workload::build_leg_signature, harness::Harness, model::Tables,
    workload::Workload,
};

impl Workload {
    /// Has a quorum appoint a registrar, or sometimes dismiss it.
    pub fn change_registrar(&mut self, harness: &mut Harness) {
        let mut keys = self.keys[..4].to_vec();
        keys.sort();
        let appointment = self.rng.random_ratio(4, 5).then(|| Appointment {
            account: AccountId(self.rng.random_range(1..3)),
            keys,
            approvals: *[2, 2, 3].choose(&mut self.rng).unwrap(),
            delay_ms: self.rng.random_range(1..8) * 1_000,
        });
        let tables = &mut self.model.tables;
        tables.begin_block(harness.get_next_height(), harness.now_ms + PERIOD_MS);
        tables.replace_appointment(appointment.clone());
        tables.system.inner_results.clear();
        let outcome = harness.approve_change(Change::Registrar(appointment));
        assert_eq!(outcome, Outcome::Committed);
        tables.assert_heads(harness.ledger.get_summary());
    }
}

fn generate_action(rng: &mut ChaCha8Rng, tables: &Tables, keys: &[PublicKey]) -> RegistrarAction {
    let locks = tables.system.iterate_locks();
    let locked =
        locks.flat_map(|(_, lock)| lock.held_receipts.iter().chain(&lock.pledged_receipts));
    let receipt = match rng.random_range(0..3) {
        0 => tables.registrar.holds.keys().choose(rng).copied(),
        1 => locked.choose(rng).copied(),
        _ => None,
    };
    let receipt = receipt.unwrap_or(ReceiptId(
        rng.random_range(0..tables.receipts.len() as u64 + 2),
    ));
    let account = AccountId(rng.random_range(0..=tables.accounts.len() as u32));
    match rng.random_range(0..12) {
        0..2 => RegistrarAction::Hold(receipt),
        2..5 => {
            let current = tables.receipts.get(receipt.0 as usize);
            let version = current.map_or(0, |receipt| receipt.version);
            RegistrarAction::Lift(VersionedReceipt {
                id: receipt,
                version: version.saturating_sub(2 * u32::from(rng.random_ratio(1, 8))),
            })
        }
        5..8 => RegistrarAction::Transfer {
            receipt,
            to: account,
        },
        8 => RegistrarAction::Void(receipt),
        9 => {
            RegistrarAction::CancelRekey(*tables.registrar.rekeys.keys().next().unwrap_or(&account))
        }
        _ => RegistrarAction::Rekey {
            account,
            key: *keys.choose(rng).unwrap(),
            recovery_key: keys.choose(rng).copied().filter(|_| rng.random()),
        },
    }
}

/// Returns the addition of an officer, or a deal with acts that some of `keys` have signed.
pub fn generate_registrar_request(
    rng: &mut ChaCha8Rng,
    (tables, keys): (&Tables, &[PublicKey]),
    harness: &mut Harness,
) -> Vec<u8> {
    let appointed = (tables.registrar.appointment.as_ref()).filter(|_| rng.random_ratio(9, 10));
    let account = appointed.map_or(AccountId(rng.random_range(1..3)), |appointment| {
        appointment.account
    });
    let own_key = tables.accounts[account.0 as usize].key;
    let mut operations = Vec::from_iter((0..rng.random_range(1..3)).map(|_| {
        let (order, action) = (Hash(rng.random()), generate_action(rng, tables, keys));
        Extension::Act(Act { order, action }).to_operation()
    }));
    let mut legs = Vec::new();
    match rng.random_range(0..40) {
        0..12 => {
            let addition = Extension::AddDelegate(Delegate {
                key: *keys.choose(rng).unwrap(),
                operations: vec![Permission::Order],
                approvals: 1,
                max_daily_grams: rng.random_ratio(1, 8).then_some(40_000_000),
                expires_at_ms: None,
            });
            return encode_request(
                &own_key,
                &harness.build_body(account.0, vec![addition.to_operation()]),
            );
        }
        12 => return encode_request(&own_key, &harness.build_body(account.0, operations)),
        13 => operations.push(Extension::Reference(String::new()).to_operation()),
        14 => legs.push(Leg {
            account,
            operations: Vec::new(),
        }),
        _ => {}
    }
    legs.push(Leg {
        account,
        operations,
    });
    let deal = Deal {
        valid_from_ms: harness.now_ms,
        deadline_ms: harness.now_ms + 20_000,
        nonce: 0,
        locking_accounts: Vec::from_iter(rng.random_ratio(1, 40).then_some(account)),
        legs,
    };
    let signer_count = *[1, 2, 4, 4, 4].choose(rng).unwrap();
    let mut signers = keys[..5]
        .iter()
        .chain([&own_key])
        .copied()
        .sample(rng, signer_count);
    signers.sort();
    signers.dedup();
    let sign = |key| build_leg_signature(&tables.system.registry_id, &deal, 0, key);
    let signatures = Vec::from_iter(signers.into_iter().map(sign));
    let submission = Extension::SubmitDeal(SignedDeal { signatures, deal }).to_operation();
    encode_request(
        &own_key,
        &harness.build_body(LEDGER_ACCOUNT.0, vec![submission]),
    )
}
