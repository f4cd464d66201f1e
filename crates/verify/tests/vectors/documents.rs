//! Documents that the group has signed. Some break a rule, which no edit of a valid one reaches.

use vidalia_types::*;

use crate::{
    common::*,
    requests::sign_transfer,
    suite::{Arguments, Kind, Suite},
};

const MARKUP_TERMS: &str = r#"{"receipt_number":"A-0017","grade":"<img src=x onerror=alert(1)>","lot":"</dd><script>alert(2)</script>"}"#;

/// Returns a tree of `size` leaves with `leaf` at `index`, and its path. Each other subtree is the
/// hash of its size.
pub fn embed_leaf(leaf: &[u8], index: u64, size: u64) -> (TreeHead, Vec<Hash>) {
    if size == 1 {
        return (
            TreeHead {
                root: hash_leaf(leaf),
                size,
            },
            Vec::new(),
        );
    }
    let (left_size, sibling) = (1 << (size - 1).ilog2(), hash_value("sibling", &size));
    let (root, mut path) = if index < left_size {
        let (left, path) = embed_leaf(leaf, index, left_size);
        (hash_node(&left.root, &sibling), path)
    } else {
        let (right, path) = embed_leaf(leaf, index - left_size, size - left_size);
        (hash_node(&sibling, &right.root), path)
    };
    path.push(sibling);
    (TreeHead { root, size }, path)
}

/// Returns a signed proof, in trees of `size` leaves, of the pledged receipt after `modify`.
fn sign_proof(registry: &Registry, size: u64, modify: impl Fn(&mut ReceiptProof)) -> ReceiptProof {
    let mut proof = registry.build_proof(PLEDGED_RECEIPT);
    modify(&mut proof);
    (proof.state.receipts, proof.receipt_path) =
        embed_leaf(&encode(&proof.receipt), proof.receipt.id.0, size);
    (proof.state.terms, proof.terms_path) =
        embed_leaf(&encode(&proof.terms), proof.terms.index.into(), size.min(5));
    proof.checkpoint = registry.sign_checkpoint(&proof.state);
    proof
}

fn add_proofs(suite: &mut Suite, registry: &Registry) {
    let mut add_proof = |name, proof: ReceiptProof, result| {
        let arguments = Arguments {
            receipt: Some(proof.receipt.id),
            ..Arguments::default()
        };
        suite.add_document(name, (Kind::ReceiptProof, arguments), &proof, result);
    };
    add_proof("pledged", registry.build_proof(PLEDGED_RECEIPT), "valid");
    add_proof(
        "unpledged",
        registry.build_proof(UNPLEDGED_RECEIPT),
        "valid",
    );
    add_proof(
        "cancelled",
        registry.build_proof(CANCELLED_RECEIPT),
        "valid",
    );
    let proof = sign_proof(registry, 1, |proof| {
        (
            proof.receipt.id,
            proof.receipt.terms_index,
            proof.terms.index,
        ) = (ReceiptId(0), 0, 0);
        (proof.receipt.status, proof.receipt.holder) = (ReceiptStatus::Split, AccountId(0));
    });
    add_proof("single_leaf", proof, "valid");
    let proof = sign_proof(registry, 80_000_000, |proof| {
        (proof.receipt.id, proof.receipt.unit) = (ReceiptId(79_999_998), Unit::Centipound);
        proof.terms.text = ByteString(MARKUP_TERMS.into());
    });
    add_proof("markup_terms", proof, "valid");
    let proof = sign_proof(registry, 5, |proof| {
        (proof.receipt.quantity, proof.terms.serial) = (limits::MAX_QUANTITY, u64::MAX);
        (proof.receipt.commodity, proof.receipt.version) = (CommodityId(u16::MAX), u32::MAX);
        proof.terms.text = ByteString(vec![0xff, 0]);
    });
    add_proof("large_integers", proof, "valid");
    let proof = sign_proof(registry, 5, |proof| proof.terms.index += 1);
    add_proof("other_terms", proof, "terms_index");
    let proof = sign_proof(registry, 5, |proof| proof.state.format_version = 2);
    add_proof("later_state_format", proof, "format_version");
    let proof = sign_proof(registry, 4, |proof| proof.receipt.id = ReceiptId(7));
    add_proof("index_above_size", proof, "invalid_path");
}

fn add_acknowledgments(suite: &mut Suite, registry: &Registry) {
    for (name, outcome, dst, result) in [
        ("committed", Outcome::Committed, ACKNOWLEDGMENT_DST, "valid"),
        ("rejected", Outcome::NotHolder, ACKNOWLEDGMENT_DST, "valid"),
        (
            "last_outcome",
            Outcome::GovernanceRefused,
            ACKNOWLEDGMENT_DST,
            "valid",
        ),
        (
            "checkpoint_dst",
            Outcome::Committed,
            CHECKPOINT_DST,
            "invalid_signature",
        ),
    ] {
        let mut acknowledgment = registry.build_acknowledgment(1);
        let Acknowledgment {
            result: leaf,
            index,
            path,
            block,
            signature,
            ..
        } = &mut acknowledgment;
        (leaf.request_id, leaf.outcome) = (sign_transfer().0, outcome);
        (block.record.results, *path) = embed_leaf(&encode(leaf), *index, 4);
        *signature = registry.sign_message(dst, &block.build_message());
        let arguments = Arguments {
            request_id: Some(leaf.request_id),
            ..Arguments::default()
        };
        suite.add_document(
            name,
            (Kind::Acknowledgment, arguments),
            &acknowledgment,
            result,
        );
    }
}

pub fn add_documents(suite: &mut Suite, registry: &Registry) {
    let checkpoint = registry.build_proof(PLEDGED_RECEIPT).checkpoint;
    let call = (Kind::Checkpoint, Arguments::default());
    suite.add_document("checkpoint", call, &checkpoint, "valid");
    for (name, period, result) in [
        ("old_checkpoint", Period(PERIOD.0 - 10), "valid"),
        ("last_checkpoint", Period(u64::MAX), "future_checkpoint"),
    ] {
        suite.add_document(
            name,
            call,
            &sign_period(registry, checkpoint.root, period),
            result,
        );
    }
    add_proofs(suite, registry);
    add_acknowledgments(suite, registry);
}

pub fn sign_period(registry: &Registry, root: StateRoot, period: Period) -> Checkpoint {
    let signature = registry.sign_message(CHECKPOINT_DST, &build_checkpoint_message(period, &root));
    Checkpoint {
        period,
        root,
        signature,
    }
}
