//! Random deals, delegates, consent and acts of the registrar against the model, across restarts.

use std::collections::BTreeSet;

use rand::RngExt;
use vidalia_ledger::KeyRole;
use vidalia_types::*;

use crate::{
    fuzz::mutate_bytes,
    harness::{Harness, assert_included},
    model::Tables,
    workload::{start_deal_workload, start_registrar_workload},
};

/// Follows the proved ring of the system table at `checkpoint`, and compares it with `tables`.
fn assert_system_table(harness: &Harness, checkpoint: &Checkpoint, tables: &Tables) {
    let expected = tables.list_system_records();
    let prove_key = |key| harness.reader.prove_system_record(checkpoint, key).unwrap();
    let absent_keys = (0..8).map(|id| SystemKey::Authority(AccountId(id)));
    let absent_keys =
        absent_keys.chain([0, 128, 255].map(|byte| SystemKey::Deal(DealId([byte; 32]))));
    for key in expected
        .iter()
        .map(SystemRecord::get_key)
        .chain(absent_keys)
    {
        let proof = prove_key(key);
        assert_eq!(
            proof.find_record(key),
            expected.iter().find(|record| record.get_key() == key)
        );
        let Some(inclusion) = proof.inclusion else {
            assert_eq!((expected.len(), proof.state.system.size), (0, 4));
            continue;
        };
        let (table, leaf) = (&inclusion.table, &inclusion.leaf);
        assert_included(table, 4, &proof.state.system, &inclusion.table_path);
        assert_included(leaf, inclusion.index, table, &inclusion.path);
        let index = expected
            .iter()
            .position(|record| *record == leaf.record)
            .unwrap();
        assert_eq!(
            leaf.next_key,
            expected[(index + 1) % expected.len()].get_key()
        );
        assert!(leaf.covers_key(key) && table.size == expected.len() as u64);
    }
}

/// Returns the kind of `request`, if it is one extension.
fn name_extension(request: &[u8]) -> Option<String> {
    let body: RequestBody = decode(RawRequest::parse(request).ok()?.get_body()).ok()?;
    let text = format!("{:?}", Extension::from_operation(body.operations.first()?)?);
    text.split(['(', ' ']).next().map(str::to_owned)
}

#[test]
fn match_the_model_on_deals_delegates_and_consent() {
    let (mut seen, mut inherited_count) = (BTreeSet::new(), 0);
    for seed in 0..24 {
        let (mut harness, mut workload) = start_deal_workload(seed);
        let mut past_states = Vec::new();
        for index in 0..60 {
            harness.now_ms += workload.rng.random_range(0..3) * 1_000 + 999;
            harness.now_ms += if index == 40 { DAY_MS } else { 0 };
            let (requests, record) = workload.run_block(&mut harness, 30, |_, _| {});
            let kinds = requests.iter().map(|request| name_extension(request));
            seen.extend(
                kinds
                    .zip(record.outcomes)
                    .filter_map(|(kind, outcome)| kind.zip(outcome)),
            );
            let tables = &workload.model.tables;
            for (account, leaf) in tables.accounts.iter().zip(tables.list_account_leaves()) {
                inherited_count += usize::from(*account != leaf);
                let find_role = |key| harness.reader.find_key_role(account.id, &key);
                assert_eq!(find_role(INHERITED_LOCKS_KEY), None);
                assert!(
                    account
                        .recovery_key
                        .is_none_or(|key| find_role(key).is_some())
                );
                for state in tables
                    .system
                    .delegates
                    .get(&account.id)
                    .into_iter()
                    .flatten()
                {
                    let is_current = !state.is_expired(harness.ledger.get_summary().timestamp_ms);
                    assert_eq!(
                        find_role(state.delegate.key),
                        is_current.then_some(KeyRole::Delegate)
                    );
                }
            }
            if index >= 45 {
                past_states.push((harness.end_period(), tables.clone()));
            }
        }
        (past_states.iter())
            .for_each(|(checkpoint, tables)| assert_system_table(&harness, checkpoint, tables));
    }
    use Outcome::*;
    let shared = [
        Committed,
        InvalidOperation,
        WrongKey,
        VersionConflict,
        Pledged,
    ];
    for kind in ["SubmitDeal", "LockDeal", "WithdrawDeal"] {
        let further = [QuotaExceeded, UnknownAccount, NotHolder]
            .into_iter()
            .filter(|_| kind != "WithdrawDeal");
        for outcome in shared.into_iter().chain(further) {
            assert!(
                seen.contains(&(kind.to_owned(), outcome)),
                "{kind} {outcome:?}"
            );
        }
    }
    assert!(inherited_count > 10, "{inherited_count}");
}

#[test]
fn match_the_model_on_acts_of_the_registrar() {
    let mut step_counts = [0; 10];
    for seed in 0..16 {
        let (mut harness, mut workload) = start_registrar_workload(seed);
        for index in 0..80 {
            harness.now_ms += workload.rng.random_range(0..3) * 1_000 + 999;
            workload.run_block(&mut harness, 30, |_, _| {});
            if index % 20 == 15 {
                workload.change_registrar(&mut harness);
            }
            if index % 5 == 0 {
                let (checkpoint, tables) = (harness.end_period(), &workload.model.tables);
                assert_system_table(&harness, &checkpoint, tables);
            }
        }
        for step in &workload.model.tables.system.order_steps {
            step_counts[*step as usize] += 1;
        }
    }
    assert!(
        step_counts.iter().all(|count| *count >= 5),
        "{step_counts:?}"
    );
}

#[test]
fn match_the_model_on_mutated_deals() {
    for seed in 0..12 {
        let start = [start_deal_workload, start_registrar_workload][seed as usize / 6];
        let (mut harness, mut workload) = start(seed);
        for _ in 0..20 {
            workload.run_block(&mut harness, 150, |rng, request| {
                if rng.random() {
                    mutate_bytes(rng, request, 96);
                }
            });
        }
    }
}

#[test]
fn execute_deals_equally_after_a_snapshot_and_after_applying_the_log() {
    for seed in 0..12 {
        let start = [start_deal_workload, start_registrar_workload][seed as usize / 6];
        let (mut continuous, mut workload) = start(seed);
        for _ in 0..12 {
            workload.run_block(&mut continuous, 40, |_, _| {});
            let mut restarted = match workload.rng.random_ratio(1, 3) {
                true => {
                    let checkpoint = continuous.write_snapshot();
                    let restarted = continuous.restart();
                    assert_system_table(&restarted, &checkpoint, &workload.model.tables);
                    restarted
                }
                false => continuous.restart_at_checkpoint(),
            };
            for _ in 0..4 {
                continuous.now_ms += workload.rng.random_range(0..4_000);
                restarted.now_ms = continuous.now_ms;
                let (requests, record) = workload.run_block(&mut continuous, 40, |_, _| {});
                assert_eq!(restarted.execute_block(&requests), record, "seed {seed}");
            }
        }
    }
}
