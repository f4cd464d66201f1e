//! Block proofs, with their replayed, spliced and stale variants.

use serde_json::json;
use vidalia_types::*;
use vidalia_verify::*;

use crate::{
    common::{
        PERIOD, Registry, compute_head, compute_path,
        history::{BANK, History},
    },
    history_cases::{add_mutation_cases, replace_document},
    suite::{Arguments, Kind, Suite},
};

const NONCE: Nonce = Nonce([0x6e; 32]);
const OTHER_NONCE: Nonce = Nonce([0x6f; 32]);
const NONCE_KEY: PublicKey = PublicKey([0x4b; 32]);
const HEIGHT: Height = Height(7);

pub fn verify_text(
    verifier: &Verifier,
    text: &str,
    arguments: Arguments,
    now_ms: u64,
) -> Result<(), VerifyError> {
    let (proof, ids) = (
        parse_large_document(text.as_bytes())?,
        arguments.list_receipts(),
    );
    let freshness = match (arguments.nonce, arguments.height) {
        (Some(nonce), _) => BlockFreshness::Nonce(nonce),
        (None, Some(height)) => BlockFreshness::Height(height),
        (None, None) => BlockFreshness::Recent {
            min_height: arguments.min_height.unwrap(),
            min_timestamp_ms: arguments.min_timestamp_ms.unwrap_or(0),
            now_ms,
        },
    };
    match arguments.pledgee {
        Some(pledgee) => verifier.verify_block_collateral(&proof, &ids, pledgee, freshness),
        None => verifier.verify_block_proof(&proof, &ids, freshness),
    }
}

/// Proves `pages` in a block whose second result orders `root`, which has `siblings`.
fn build_proof(
    (registry, history): (&Registry, &History),
    pages: &[&[usize]],
    (root, siblings): (Nonce, Vec<Hash>),
) -> BlockProof {
    let state = history.state;
    let expires_at_ms = state.timestamp_ms + 10_000;
    let body = encode(&build_nonce_body(root, expires_at_ms));
    let mut results = [0, 1, 2].map(|index| registry.build_acknowledgment(index).result);
    results[1] = RequestResult {
        request_id: compute_request_id(&state.registry_id, &NONCE_KEY, &body),
        expires_at_ms,
        outcome: Outcome::InvalidOperation,
        ..results[1]
    };
    let leaves = results.map(|result| hash_leaf(&encode(&result)));
    let block = BlockDigest {
        registry_id: state.registry_id,
        record: BlockRecord {
            height: state.height,
            timestamp_ms: state.timestamp_ms,
            block_hash: BlockHash([2; 32]),
            parent_state_root: StateRoot([3; 32]),
            results: compute_head(&leaves),
        },
        state_root: state.compute_root(),
    };
    BlockProof {
        format_version: limits::FORMAT_VERSION,
        block,
        signature: registry.sign_message(ACKNOWLEDGMENT_DST, &block.build_message()),
        state,
        pages: history.prove_batch(pages).pages,
        nonce_proof: Some(NonceProof {
            siblings,
            key: NONCE_KEY,
            result: results[1],
            index: 1,
            path: compute_path(&leaves, 1),
        }),
    }
}

/// Returns the root and the siblings of `nonce` among four other nonces.
fn aggregate_nonce(nonce: Nonce) -> (Nonce, Vec<Hash>) {
    let [first, second, third, fourth] = [0, 0xff, 3, 4].map(|byte| Nonce([byte; 32]));
    let tree = NonceTree::new([first, second, nonce, third, fourth]);
    (tree.get_root(), tree.list_siblings(2))
}

fn select_receipts(receipts: &'static [usize]) -> Arguments {
    Arguments {
        receipts: Some(receipts),
        ..Arguments::default()
    }
}

fn add_height_cases(suite: &mut Suite, source: (&Registry, &History)) {
    let document = "by_height";
    let mut proof = build_proof(source, &[&[0]], (NONCE, Vec::new()));
    proof.nonce_proof = None;
    let mut arguments = select_receipts(&[0]);
    arguments.min_height = Some(HEIGHT);
    suite.add_document(document, (Kind::BlockProof, arguments), &proof, "valid");
    let time_ms = proof.block.record.timestamp_ms;
    for (name, now_ms, result) in [
        ("oldest", time_ms + 2_000, "valid"),
        ("stale", time_ms + 2_001, "stale_block"),
        ("newest", time_ms - 500, "valid"),
        ("future", time_ms - 501, "future_block"),
    ] {
        suite.add_case(document, name, result).now_ms = Some(now_ms);
    }
    (suite.add_case(document, "later block", "valid")).min_height = Some(Height(6));
    (suite.add_case(document, "earlier block", "wrong_height")).min_height = Some(Height(8));
    (suite.add_case(document, "known block", "valid")).min_timestamp_ms = Some(time_ms);
    (suite.add_case(document, "lost block of the known height", "wrong_height")).min_timestamp_ms =
        Some(time_ms + 1);
    for (name, height, result) in [
        ("saved", 7, "valid"),
        ("saved, below the height", 8, "wrong_height"),
        ("saved, above the height", 6, "wrong_height"),
    ] {
        let case = suite.add_case(document, name, result);
        (case.height, case.now_ms) = (Some(Height(height)), Some(time_ms + 86_400_000));
    }
    (suite.add_case(document, "dropped nonce", "wrong_nonce")).nonce = Some(NONCE);
    for (name, receipts, result) in [
        ("other receipt", &[1][..], "wrong_receipt"),
        ("omitted receipt", &[0, 5], "wrong_receipt"),
        ("unknown receipt", &[0, 6], "unknown_receipt"),
        ("unknown and omitted receipt", &[0, 5, 6], "wrong_receipt"),
        ("repeated id", &[0, 0], "valid"),
    ] {
        suite.add_case(document, name, result).receipts = Some(receipts);
    }
    let stale = suite.add_case(document, "unknown in a stale block", "stale_block");
    (stale.receipts, stale.now_ms) = (Some(&[0, 6][..]), Some(time_ms + 2_001));
    let mut text = json!(proof);
    text.as_object_mut().unwrap().remove("nonce_proof");
    replace_document(suite, (document, "missing nonce_proof"), &text, "malformed");
    proof.pages.clear();
    arguments.receipts = Some(&[6]);
    let call = (Kind::BlockProof, arguments);
    suite.add_document("no_receipt", call, &proof, "unknown_receipt");
    (suite.add_case("no_receipt", "existing receipt", "wrong_receipt")).receipts = Some(&[5]);
}

fn add_nonce_cases(suite: &mut Suite, source: (&Registry, &History), later: &History) {
    let (document, pages): (_, &[&[usize]]) = ("by_nonce", &[&[0, 4], &[5]]);
    let proof = build_proof(source, pages, aggregate_nonce(NONCE));
    let mut arguments = select_receipts(&[5, 0, 4]);
    arguments.nonce = Some(NONCE);
    suite.add_document(document, (Kind::BlockProof, arguments), &proof, "valid");
    for (name, now_ms) in [("slow clock", 0), ("fast clock", 2 * PERIOD.get_end_ms())] {
        suite.add_case(document, name, "valid").now_ms = Some(now_ms);
    }
    suite.add_case(document, "replayed", "wrong_nonce").nonce = Some(OTHER_NONCE);
    suite.add_case(document, "collateral", "valid").pledgee = Some(BANK);
    (suite.add_case(document, "other pledgee", "wrong_pledgee")).pledgee = Some(AccountId(3));

    let alone = build_proof(source, pages, (NONCE, Vec::new()));
    replace_document(suite, (document, "only nonce"), &alone, "valid");
    let (mirror_root, mirror_siblings) = aggregate_nonce(NONCE);
    let (root, siblings) = aggregate_nonce(mirror_root);
    let nested = build_proof(source, pages, (root, [mirror_siblings, siblings].concat()));
    replace_document(suite, (document, "nested by a mirror"), &nested, "valid");

    // An operator has an old block, and a later one with the caller's nonce.
    let old = build_proof(source, pages, aggregate_nonce(OTHER_NONCE));
    let new = build_proof((source.0, later), pages, aggregate_nonce(NONCE));
    replace_document(suite, (document, "other nonce"), &old, "wrong_nonce");
    let mut spliced = [old.clone(), old.clone(), old.clone(), new.clone()];
    spliced[0].nonce_proof = new.nonce_proof.clone();
    (spliced[1].nonce_proof, spliced[1].block) = (new.nonce_proof.clone(), new.block);
    spliced[2].nonce_proof = new.nonce_proof;
    spliced[2].block.record.results = new.block.record.results;
    spliced[3].state = old.state;
    let cases = [
        ("nonce of a later block", "invalid_path"),
        ("later block without its signature", "state_root"),
        ("results of a later block", "invalid_signature"),
        ("state of an earlier block", "state_root"),
    ];
    for (spliced, (name, result)) in spliced.iter().zip(cases) {
        replace_document(suite, (document, name), spliced, result);
    }
    let mut forged = proof.clone();
    forged.signature = (source.0).sign_message(CHECKPOINT_DST, &proof.block.build_message());
    let name = "signature under the checkpoint DST";
    replace_document(suite, (document, name), &forged, "invalid_signature");
    add_mutation_cases(suite, document, &json!(proof), "");

    (arguments.receipts, arguments.pledgee) = (Some(&[3][..]), Some(BANK));
    let proof = build_proof(source, &[&[3]], aggregate_nonce(NONCE));
    let call = (Kind::BlockProof, arguments);
    suite.add_document("suspended_site", call, &proof, "site_inactive");
}

/// Neither kind of proof is taken for the other.
fn add_confusion_cases(suite: &mut Suite, source: (&Registry, &History)) {
    let proof = build_proof(source, &[&[0]], aggregate_nonce(NONCE));
    let mut batch = source.1.prove_batch(&[&[0]]);
    replace_document(
        suite,
        ("by_height", "checkpoint proof"),
        &batch,
        "malformed",
    );
    let mut arguments = select_receipts(&[0]);
    let call = (Kind::BatchProof, arguments);
    suite.add_document("as_batch_proof", call, &proof, "malformed");
    batch.checkpoint.signature = proof.signature;
    suite.add_document("as_checkpoint", call, &batch, "invalid_signature");
    arguments.receipt = Some(ReceiptId(0));
    let call = (Kind::ReceiptProof, arguments);
    suite.add_document("as_receipt_proof", call, &proof, "malformed");
}

pub fn add_block_proofs(suite: &mut Suite, registry: &Registry) {
    let [history, later] = [0, 1].map(|idle_count| History::new(registry, idle_count));
    add_height_cases(suite, (registry, &history));
    add_nonce_cases(suite, (registry, &history), &later);
    add_confusion_cases(suite, (registry, &history));
}
