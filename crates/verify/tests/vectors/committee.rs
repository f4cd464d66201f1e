//! A proof of four members, and their signed answers about the first request.

use serde_json::{Value, json};
use vidalia_crypto::SigningKey;
use vidalia_types::{queries::*, signed_history::*, *};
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
    json!({"proof": proof, "expired": sign_answers(None), "executed": sign_answers(Some(result))})
}

#[test]
fn verify_each_link_of_a_committee_proof() {
    let registry = Registry::new(1);
    let verify_edited = |edit_proof: fn(&mut CommitteeProof)| {
        let mut proof = build_committee_proof(&registry);
        edit_proof(&mut proof);
        verify_committee_proof(&registry.key, &proof).map_err(|error| error.get_code())
    };
    assert_eq!(verify_edited(|_| {}), Ok(build_committee()));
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
