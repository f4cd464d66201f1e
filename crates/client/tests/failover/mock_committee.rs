//! The proof of a committee for mock operators that hold the group's secret key.

use vidalia_crypto::{Bls, BlsSecretKey, SignatureScheme};
use vidalia_types::{limits::FORMAT_VERSION, signed_history::CommitteeProof, *};

pub fn sign_checkpoint(key: &BlsSecretKey, period: Period, root: StateRoot) -> Checkpoint {
    let message = build_checkpoint_message(period, &root);
    Checkpoint {
        period,
        root,
        signature: Bls.sign(key, CHECKPOINT_DST, &message),
    }
}

/// Returns a state whose trees are all empty.
pub fn build_empty_state(registry_id: RegistryId) -> StateSummary {
    StateSummary {
        format_version: FORMAT_VERSION,
        registry_id,
        height: Height(1),
        timestamp_ms: 0,
        receipts: TreeHead::default(),
        terms: TreeHead::default(),
        accounts: TreeHead::default(),
        sites: TreeHead::default(),
        blocks: TreeHead::default(),
        system: TreeHead::default(),
    }
}

/// Proves the `members`, each an identity key and an `api_url`, under a checkpoint of `period`.
pub fn prove_committee(
    key: &BlsSecretKey,
    registry_id: RegistryId,
    period: Period,
    members: impl IntoIterator<Item = (PublicKey, String)>,
) -> CommitteeProof {
    let build_member = |(identity_key, api_url)| OperatorIdentity {
        identity_key,
        api_url,
        ..decode(&[0; 2 + 3 * 4 + 32 + 96 + 48 + 128]).unwrap()
    };
    let members = Vec::from_iter(members.into_iter().map(build_member));
    let leaf = ByteString(encode(&(2u8, 0u64, Epoch(1), members)));
    let head = TreeHead {
        root: hash_leaf(&leaf.0),
        size: 1,
    };
    let mut state = build_empty_state(registry_id);
    state.system = TreeHead {
        root: hash_node(&Hash::default(), &hash_leaf(&encode(&head))),
        size: 3,
    };
    let governance = LeafProof {
        format_version: FORMAT_VERSION,
        checkpoint: sign_checkpoint(key, period, state.compute_root()),
        state,
        leaf: head,
        path: vec![Hash::default()],
    };
    let path = Vec::new();
    CommitteeProof {
        governance,
        leaf,
        path,
    }
}
