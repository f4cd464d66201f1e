//! A receipt is collateral exactly if the ledger lets its pledgee enforce it, and its site is active.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::Change;
use vidalia_types::{Outcome::Committed, *};
use vidalia_verify::Holding;

use crate::{
    deals::{build_pledge, build_release},
    harness::*,
    registrar::start_registry,
};

const BANKS: [u32; 2] = [4, 5];
/// Each is first held by the account with its id.
const RECEIPT_IDS: [u64; 3] = [1, 2, 3];

fn list_locks(harness: &Harness, bank: u32, height: Height) -> Option<PledgeLocks> {
    let locks = harness.reader.list_pledge_locks(AccountId(bank), height)?;
    Some(PledgeLocksResponse { locks }.into())
}

fn get_last_height(harness: &Harness) -> Height {
    harness.ledger.get_position().height
}

/// Returns a deal of a minute that ends the pledge of receipt `id`, after its pledgee tried to lock.
fn lock_release(harness: &mut Harness, id: u64, bank: u32) -> Deal {
    let release = [build_release(id, harness.get_receipt(id).version)];
    let mut deal = harness.draft_deal(&[bank], &[(bank, &release), (7, &[])]);
    deal.deadline_ms = harness.now_ms + 60_000;
    harness.lock_deal(&deal, bank);
    deal
}

/// Tries one random change, which the ledger may reject.
fn apply_random_step(harness: &mut Harness, random: &mut ChaCha8Rng, deals: &mut Vec<Deal>) {
    let (id, bank) = (
        RECEIPT_IDS[random.random_range(..3usize)],
        BANKS[random.random_range(..2usize)],
    );
    let Receipt {
        version, pledgee, ..
    } = harness.get_receipt(id);
    let (holder, pledgee) = (
        id as u32,
        pledgee.map(|id| id.0).filter(|id| BANKS.contains(id)),
    );
    match (random.random_range(0..12), pledgee) {
        (0..=3, None) => {
            _ = harness.submit_operations(holder, vec![build_pledge(id, version, bank)])
        }
        (0..=2, Some(bank)) => deals.push(lock_release(harness, id, bank)),
        (3, Some(bank)) => _ = harness.submit_operations(bank, vec![build_release(id, version)]),
        (4, _) => {
            let sale = [build_transfer(id, version + 2, holder)];
            deals.push(harness.draft_deal(&[holder], &[(holder, &sale), (7, &[])]));
            harness.lock_deal(deals.last().unwrap(), holder);
        }
        (5, _) => {
            _ = deals
                .pop()
                .map(|deal| harness.submit_deal(&harness.sign_deal(&deal, &[7])))
        }
        (6, _) => _ = deals.pop().map(|deal| harness.withdraw_deal(&deal, 7)),
        (7, _) => _ = harness.submit_acts(&[RegistrarAction::Hold(ReceiptId(id))]),
        (8 | 9, _) => _ = harness.submit_acts(&[RegistrarAction::Lift(name_receipt(id, version))]),
        (10, _) => {
            let (site, mut limits) = (
                SiteId(0),
                harness.reader.get_site(SiteId(0)).unwrap().limits,
            );
            limits.is_active ^= true;
            assert_eq!(
                harness.approve_change(Change::SiteLimits { site, limits }),
                Committed
            );
        }
        _ => {
            harness.now_ms += 30_000;
            harness.execute_block(&[]);
        }
    }
}

/// Returns whether an enforcement would commit. Its request then fails, and so changes nothing.
fn is_enforceable(harness: &mut Harness, id: u64, bank: u32) -> bool {
    let receipt = name_receipt(id, harness.get_receipt(id).version);
    let operations = vec![
        Operation::Enforce { receipt },
        Operation::Enforce { receipt },
    ];
    harness.submit_operations(bank, operations).operation_index == 1
}

#[test]
fn match_each_collateral_verdict_with_the_ledger() {
    let mut cases = BTreeSet::new();
    for seed in 0..8 {
        let (mut harness, mut random) = (start_registry(8), ChaCha8Rng::seed_from_u64(seed));
        let (mut deals, mut history) = (Vec::new(), Vec::new());
        for _ in 0..60 {
            apply_random_step(&mut harness, &mut random, &mut deals);
            for (id, bank) in RECEIPT_IDS
                .into_iter()
                .flat_map(|id| BANKS.map(|bank| (id, bank)))
            {
                let is_enforceable = is_enforceable(&mut harness, id, bank);
                let (receipt, height) = (&harness.get_receipt(id), get_last_height(&harness));
                let site = &harness.reader.get_site(receipt.site).unwrap();
                let terms = &Terms {
                    index: 0,
                    site: site.id,
                    serial: 0,
                    text: ByteString::default(),
                };
                let locks = list_locks(&harness, bank, height).unwrap();
                let verdict = (Holding {
                    receipt,
                    terms,
                    site,
                })
                .check_unlocked_collateral(AccountId(bank), &locks);
                let (is_active, lock) = (site.limits.is_active, locks.find_lock(receipt.id));
                assert_eq!(
                    verdict.is_ok(),
                    is_enforceable && is_active,
                    "seed {seed}: {receipt:?}"
                );
                let is_pledged = receipt.pledgee == Some(AccountId(bank));
                assert_eq!(
                    lock.is_some(),
                    is_pledged && !is_enforceable,
                    "seed {seed}: {receipt:?}"
                );
                let is_held = receipt.holder == LEDGER_ACCOUNT;
                let is_sale_locked = receipt.pledgee == Some(LEDGER_ACCOUNT) && !is_held;
                cases.insert((
                    is_active,
                    is_pledged,
                    lock.is_some(),
                    is_held,
                    is_sale_locked,
                ));
                history.push((harness.now_ms, bank, height, locks));
            }
        }
        for (time_ms, bank, height, expected) in history {
            let actual = list_locks(&harness, bank, height);
            let is_forgotten = actual.is_none() && harness.now_ms - time_ms > 100_000;
            assert!(
                is_forgotten || actual == Some(expected),
                "seed {seed}, height {height}"
            );
        }
    }
    // Free, pledged, locked by the pledgee, held, and locked by the holder, at both kinds of site.
    assert_eq!(cases.len(), 10, "{cases:?}");
}

#[test]
fn list_locks_after_a_restart_only_from_the_loaded_height() {
    let mut harness = Harness::new(8);
    harness.expect_outcome(1, build_pledge(1, 0, 4), Committed);
    let deal = lock_release(&mut harness, 1, 4);
    harness.write_snapshot();
    let (mut harness, height) = (harness.restart(), get_last_height(&harness));
    assert_eq!(harness.withdraw_deal(&deal, 7), (0, Committed));
    let count_locks = |height| Some(list_locks(&harness, 4, Height(height))?.0.len());
    let heights = [height.0 - 1, height.0, height.0 + 1, height.0 + 2];
    assert_eq!(heights.map(count_locks), [None, Some(1), Some(0), None]);
}

#[test]
fn keep_period_of_an_ended_suspension_in_a_snapshot() {
    let (mut harness, site) = (Harness::new(8), SiteId(0));
    let limits = harness.reader.get_site(site).unwrap().limits;
    let periods = [false, true].map(|is_active| {
        let limits = SiteLimits {
            is_active,
            ..limits
        };
        assert_eq!(
            harness.approve_change(Change::SiteLimits { site, limits }),
            Committed
        );
        Period::from_timestamp(harness.now_ms - 1)
    });
    harness.write_snapshot();
    let mut harness = harness.restart();
    harness.execute_block(&[]);
    let checkpoint = harness.end_period();
    let list = harness.reader.list_suspended_sites(&checkpoint).unwrap();
    let period = periods[0];
    assert_eq!(
        (list.sites, list.suspensions),
        (vec![], vec![queries::Suspension { site, period }])
    );
}
