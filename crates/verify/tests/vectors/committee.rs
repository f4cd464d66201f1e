//! A proof of four members, and their signed answers about the first request.

use serde_json::{Value, json};
use vidalia_crypto::SigningKey;
use vidalia_types::{queries::*, signed_answer::*, signed_history::*, *};
use vidalia_verify::verify_committee_proof;

use crate::{common::*, documents::embed_leaf, requests::sign_transfer};

const MEMBER_COUNT: u8 = 4;

fn create_identity_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[index; 32])
}

fn build_committee() -> Committee {
    let build_member = |index: u8| OperatorIdentity {
        format_version: Default::default(),
        id: OperatorId(index.into()),
        name: "é".repeat(index.into()),
        peer_address: format!("operator-{index}.example:7000"),
        api_url: format!("https://operator-{index}.example"),
        identity_key: create_identity_key(index).get_public_key(),
        vote_key: BlsPublicKey([0; _]),
        vote_key_proof: BlsSignature([0; _]),
        encryption_key: EncryptionKey([0; _]),
    };
    Committee {
        epoch: Epoch(1),
        members: (0..MEMBER_COUNT).map(build_member).collect(),
    }
}

fn build_committee_proof(registry: &Registry) -> CommitteeProof {
    let leaf = encode(&(2u8, 7u64, build_committee(), "later fields"));
    let (head, path) = embed_leaf(&leaf, 0, 3);
    sign_governance_leaf(registry, leaf, head, path)
}

/// Proves the second of two leaves, which starts with `prefix`. The first has the hash `[1; 32]`.
fn build_compact_proof(registry: &Registry, prefix: Hash) -> CommitteeProof {
    let first_hash = Hash([1; 32]);
    let leaf = encode(&(prefix, MemberContact::list_members(&build_committee())));
    let root = hash_node(&first_hash, &hash_leaf(&leaf));
    sign_governance_leaf(registry, leaf, TreeHead { root, size: 2 }, vec![first_hash])
}

fn sign_governance_leaf(
    registry: &Registry,
    leaf: Vec<u8>,
    head: TreeHead,
    path: Vec<Hash>,
) -> CommitteeProof {
    let (mut state, head_path);
    state = registry.build_proof(PLEDGED_RECEIPT).state;
    (state.system, head_path) = embed_leaf(&encode(&head), GOVERNANCE_LEAF_INDEX, 4);
    CommitteeProof {
        governance: LeafProof {
            format_version: limits::FORMAT_VERSION,
            checkpoint: registry.sign_checkpoint(&state),
            state,
            leaf: head,
            path: head_path,
        },
        leaf: ByteString(leaf),
        path,
    }
}

pub fn build_committee_vectors() -> Value {
    let proof = build_committee_proof(&Registry::new(1));
    let sign_answers = |result| {
        let history = RequestHistory {
            result,
            first_timestamp_ms: 0,
            last_timestamp_ms: 2 * PERIOD.get_end_ms(),
        };
        let registry_id = proof.governance.state.registry_id;
        let message = build_history_message(&registry_id, &sign_transfer().0, &history);
        // The last signer is no member.
        Vec::from_iter(
            (0..=MEMBER_COUNT)
                .map(create_identity_key)
                .map(|key| SignedHistory {
                    history,
                    identity_key: key.get_public_key(),
                    signature: key.sign(HISTORY_NAMESPACE, &message),
                }),
        )
    };
    let result = PastResult {
        outcome: Outcome::Committed,
        height: Height(9),
        timestamp_ms: 1,
        first_receipt: Some(ReceiptId(5)),
        first_account: Some(AccountId(6)),
    };
    json!({
        "proof": proof,
        "compact_proof": build_compact_proof(&Registry::new(1), Hash([1; 32])),
        "imitated_proof": build_compact_proof(&Registry::new(1), Hash([2; 32])),
        "identity_seeds": Vec::from_iter((0..=MEMBER_COUNT).map(|index| Hash([index; 32]))),
        "expired": sign_answers(None),
        "executed": sign_answers(Some(result)),
        "answers": build_answer_vectors(&proof.governance.state.registry_id),
    })
}

/// Returns calls of each method and format, each with the response of member 1.
fn build_answer_vectors(registry_id: &RegistryId) -> Vec<Value> {
    let error = r#"{"code":"not_found","message":"receipt 7 does not exist: é"}"#;
    let ages = r#"{"ages":[{"version":3,"age_ms":250,"is_exact":true}]}"#;
    let calls = [
        (
            "GET",
            "/v1/status?",
            false,
            Vec::new(),
            200,
            r#"{"unix_ms":5}"#,
        ),
        (
            "POST",
            "/v1/receipts/ages?",
            false,
            br#"{"receipts":[7]}"#.to_vec(),
            200,
            ages,
        ),
        (
            "POST",
            "/v1/proofs?period=9&",
            true,
            encode(&vec![7u64]),
            404,
            error,
        ),
    ];
    let key = create_identity_key(1);
    Vec::from_iter(calls.map(|(method, path, is_binary, request_body, status, body)| {
        let target = format!("{path}{NONCE_PARAMETER}={}", "ab".repeat(16));
        let call_hash = hash_call(method, &target, is_binary, &request_body);
        let message = build_answer_message(registry_id, &call_hash, status, &hash_parts(&[body.as_bytes()]));
        let signature = AnswerSignature {
            identity_key: key.get_public_key(),
            signature: key.sign(ANSWER_NAMESPACE, &message),
        };
        json!({
            "method": method,
            "target": target,
            "is_binary": is_binary,
            "request_body": ByteString(request_body),
            "status": status,
            "body": body,
            "signed_body": String::from_utf8(signature.append_to_body(body.as_bytes()).unwrap()).unwrap(),
            "identity_key": signature.identity_key,
        })
    }))
}

#[test]
fn verify_each_link_of_a_committee_proof() {
    let registry = Registry::new(1);
    let verify_edited = |edit_proof: fn(&mut CommitteeProof)| {
        let mut proof = build_committee_proof(&registry);
        edit_proof(&mut proof);
        verify_committee_proof(&registry.key, &proof).map_err(|error| error.get_code())
    };
    let members = MemberContact::list_members(&build_committee());
    assert_eq!(verify_edited(|_| {}), Ok(members.clone()));
    let [compact, imitated] = [1, 2].map(|byte| {
        let proof = build_compact_proof(&registry, Hash([byte; 32]));
        verify_committee_proof(&registry.key, &proof).map_err(|error| error.get_code())
    });
    assert_eq!((compact, imitated), (Ok(members), Err("invalid_path")));
    assert_eq!(
        verify_edited(|proof| proof.leaf.0[13] = 1),
        Err("invalid_path")
    );
    assert_eq!(
        verify_edited(|proof| proof.governance.path.reverse()),
        Err("invalid_path")
    );
    assert_eq!(
        verify_edited(|proof| proof.governance.state.height.0 += 1),
        Err("state_root")
    );
    assert_eq!(
        verify_edited(|proof| proof.governance.checkpoint.period.0 += 1),
        Err("invalid_signature")
    );
}
