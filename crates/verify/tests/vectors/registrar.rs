//! The registrar's acts, proofs of its records, and the changes of the requests that it derives.

use serde_json::{Value, json};
use vidalia_types::*;
use vidalia_verify::{ExecutedRequest, Freshness, GroupKey, Verifier};

use crate::common::{PERIOD, Registry, compute_head, compute_path};

const ORDER: Hash = Hash([0xab; 32]);
const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

fn build_acts() -> Vec<Value> {
    let (receipt, account) = (ReceiptId(300), AccountId(7));
    let build_rekey = |recovery_key| RegistrarAction::Rekey {
        account,
        key: KEYS[0],
        recovery_key,
    };
    let actions = [
        RegistrarAction::Hold(receipt),
        RegistrarAction::Lift(VersionedReceipt {
            id: receipt,
            version: 2,
        }),
        RegistrarAction::Transfer {
            receipt,
            to: account,
        },
        RegistrarAction::Void(receipt),
        build_rekey(None),
        build_rekey(Some(KEYS[1])),
        RegistrarAction::CancelRekey(account),
    ];
    Vec::from_iter(actions.map(|action| {
        let act = Act {
            order: ORDER,
            action,
        };
        json!({"act": act, "operation": Extension::Act(act).to_operation()})
    }))
}

/// Returns records in the order of their keys. The ids of the holds sort otherwise as text.
fn build_records() -> Vec<SystemRecord> {
    let (account, key) = (AccountId(7), KEYS[0]);
    let build_hold = |id, disposal| {
        let (receipt, pledgee) = (ReceiptId(id), Some(AccountId(9)));
        SystemRecord::Hold(Hold {
            receipt,
            order: ORDER,
            holder: account,
            pledgee,
            disposal,
        })
    };
    let disposal = Disposal {
        kind: DisposalKind::Transfer,
        to: AccountId(8),
        due_ms: 5,
    };
    vec![
        SystemRecord::Authority(Authority::new(account)),
        SystemRecord::Registrar(Appointment {
            account,
            keys: KEYS.to_vec(),
            approvals: 2,
            delay_ms: DAY_MS,
        }),
        SystemRecord::Rekey(Rekey {
            account,
            order: ORDER,
            key,
            recovery_key: None,
            due_ms: 5,
        }),
        build_hold(9, None),
        build_hold(300, Some(disposal)),
    ]
}

fn build_proofs(registry: &Registry) -> Vec<SystemProof> {
    let records = build_records();
    let leaves = Vec::from_iter(records.iter().zip(1..).map(|(record, next)| SystemLeaf {
        record: record.clone(),
        next_key: records[next % records.len()].get_key(),
    }));
    let hashes = Vec::from_iter(leaves.iter().map(|leaf| hash_leaf(&encode(leaf))));
    let table = compute_head(&hashes);
    let system = [ORDER, ORDER, ORDER, ORDER, hash_leaf(&encode(&table))];
    let mut state = registry.build_proof(ReceiptId(0)).state;
    state.system = compute_head(&system);
    Vec::from_iter(
        leaves
            .into_iter()
            .enumerate()
            .map(|(index, leaf)| SystemProof {
                format_version: limits::FORMAT_VERSION,
                checkpoint: registry.sign_checkpoint(&state),
                state,
                inclusion: Some(SystemInclusion {
                    table,
                    table_path: compute_path(&system, SYSTEM_TABLE_INDEX as usize),
                    index: index as u64,
                    leaf,
                    path: compute_path(&hashes, index),
                }),
            }),
    )
}

/// Returns each key with the index of the one of `proofs` that covers it, and whether it has a record.
fn build_lookups(registry: &Registry, proofs: &[SystemProof]) -> Vec<Value> {
    let verifier = Verifier::new(GroupKey::parse(&registry.key.get_encoding()).unwrap());
    let build_hold_key = |id| SystemKey::Hold(ReceiptId(id));
    let lookups = [
        (SystemKey::Deal(DealId([0; 32])), 0, false),
        (SystemKey::Registrar {}, 1, true),
        (SystemKey::Rekey(AccountId(6)), 1, false),
        (SystemKey::Rekey(AccountId(7)), 2, true),
        (build_hold_key(7), 2, false),
        (build_hold_key(9), 3, true),
        (build_hold_key(256), 3, false),
        (build_hold_key(300), 4, true),
        (build_hold_key(1_000), 4, false),
    ];
    Vec::from_iter(lookups.map(|(key, proof_index, has_record)| {
        for (index, proof) in proofs.iter().enumerate() {
            let record = verifier.verify_system_proof(proof, key, Freshness::Period(PERIOD));
            let expected = (index == proof_index).then_some(has_record);
            assert_eq!(record.ok().map(|record| record.is_some()), expected);
        }
        json!({"key": key, "proof_index": proof_index, "has_record": has_record})
    }))
}

fn build_request(step: OrderStep) -> Value {
    use OrderStep::*;
    let is_notice = matches!(step, TransferNotice | VoidNotice | RekeyNotice);
    let header = Extension::Derived(Cause::Order(OrderCause {
        step,
        order: ORDER,
        owner: AccountId(300),
        height: Height(2),
        inner_bytes: 3,
        due_ms: is_notice.then_some(1_800_000_000_000),
    }));
    let receipt = VersionedReceipt {
        id: ReceiptId(5),
        version: 1,
    };
    let body = build_inner_body(LEDGER_ACCOUNT, 0, &header, [Operation::Enforce { receipt }]);
    let request = ExecutedRequest {
        key: DERIVED_KEY,
        result: RequestResult {
            request_id: RequestId(ORDER.0),
            expires_at_ms: body.expires_at_ms,
            outcome: Outcome::Committed,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        },
        body,
        index: 0,
        path: Vec::new(),
        block: BlockRecord {
            height: Height(2),
            timestamp_ms: 4,
            block_hash: BlockHash::default(),
            parent_state_root: StateRoot::default(),
            results: TreeHead::default(),
        },
    };
    let changes = json!(request.list_changes());
    assert_eq!(changes[0]["cause"], json!(step));
    json!({"request": request, "changes": changes})
}

pub fn build_registrar_vectors() -> Value {
    use OrderStep::*;
    let registry = Registry::new(1);
    let proofs = build_proofs(&registry);
    let steps = [
        Hold,
        TransferNotice,
        VoidNotice,
        RekeyNotice,
        Lift,
        OrderedTransfer,
        Void,
        RestoredPledge,
        Rekey,
        RekeyCancellation,
    ];
    json!({
        "group_key": registry.key.get_encoding(),
        "period": PERIOD,
        "acts": build_acts(),
        "lookups": build_lookups(&registry, &proofs),
        "proofs": proofs,
        "requests": steps.map(build_request),
    })
}
