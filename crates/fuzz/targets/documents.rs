//! Proofs, acknowledgments, dealings and CSV files.

#[path = "../../verify/tests/common/mod.rs"]
mod fixture;

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};
use vidalia_book::{FileFormat, parse_book, parse_terms, parse_transfers};
use vidalia_dealing::{
    DealingContext, DecryptionKey, create_dealing, read_constant_term, verify_dealing,
};
use vidalia_types::{Epoch, Nonce, OperatorId, ReceiptId, RegistryId, SiteId, decode, encode};
use vidalia_verify::{
    BlockFreshness, BlockProof, Expectation, Freshness, GroupKey, RequestProof, TitleProof,
    Verifier, parse_document, parse_large_document,
};

use self::fixture::{
    PERIOD, PLEDGED_RECEIPT, Registry, expect_receipt,
    history::{BANK, History},
};
use super::Target;

/// In either encoding, no document but `original` is valid.
fn build_document_target<T>(
    original: T,
    is_valid: impl Fn(&T) -> bool + Send + Sync + 'static,
) -> Target
where
    T: BorshSerialize + BorshDeserialize + Serialize + DeserializeOwned,
    T: Debug + PartialEq + Send + Sync + 'static,
{
    let seed_inputs = [encode(&original), serde_json::to_vec(&original).unwrap()];
    Target::new(seed_inputs, move |input| {
        let document = decode(input).ok().or_else(|| parse_document(input).ok());
        document
            .filter(&is_valid)
            .inspect(|document| assert_eq!(*document, original))
            .is_some()
    })
}

pub fn build_proof_target() -> Target {
    let registry = Registry::new(1);
    let verifier = Verifier::new(registry.key);
    build_document_target(registry.build_proof(PLEDGED_RECEIPT), move |proof| {
        let freshness = Freshness::Period(proof.checkpoint.period);
        let expectation = Expectation::new(proof.receipt.id, freshness);
        verifier.verify_receipt_proof(proof, &expectation).is_ok()
    })
}

pub fn build_acknowledgment_target() -> Target {
    let registry = Registry::new(1);
    let verifier = Verifier::new(registry.key);
    build_document_target(registry.build_acknowledgment(2), move |acknowledgment| {
        let id = acknowledgment.result.request_id;
        verifier.verify_acknowledgment(acknowledgment, &id).is_ok()
    })
}

/// The original is the shared vector of several receipts by nonce.
pub fn build_block_proof_target() -> Target {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../packages/vectors/blocks.json")).unwrap();
    let (key, document) = (&vectors["group_key"], &vectors["documents"]["by_nonce"]);
    let key = GroupKey::parse(&serde_json::from_value(key.clone()).unwrap());
    let verifier = Verifier::new(key.unwrap());
    let nonce: Nonce = serde_json::from_value(document["nonce"].clone()).unwrap();
    let ids: Vec<ReceiptId> = serde_json::from_value(document["receipts"].clone()).unwrap();
    let original = parse_document(document["text"].as_str().unwrap().as_bytes()).unwrap();
    build_document_target(original, move |proof: &BlockProof| {
        (verifier.verify_block_proof(proof, &ids, BlockFreshness::Nonce(nonce))).is_ok()
    })
}

/// No JSON document but `originals` is valid.
fn build_json_target<T>(
    originals: Vec<T>,
    is_valid: impl Fn(&T) -> bool + Send + Sync + 'static,
) -> Target
where
    T: Serialize + DeserializeOwned + Debug + PartialEq + Send + Sync + 'static,
{
    let seed_inputs = Vec::from_iter(
        originals
            .iter()
            .map(|original| serde_json::to_vec(original).unwrap()),
    );
    Target::new(seed_inputs, move |input| {
        (parse_large_document(input).ok().filter(&is_valid))
            .inspect(|document| assert!(originals.contains(document), "{document:?}"))
            .is_some()
    })
}

pub fn build_request_proof_target() -> Target {
    let registry = Registry::new(1);
    let (verifier, history) = (Verifier::new(registry.key), History::new(&registry, 0));
    let originals = vec![
        history.prove_acknowledged_request(8),
        history.prove_past_request(0),
    ];
    build_json_target(originals, move |proof: &RequestProof| {
        let id = proof.request.result.request_id;
        verifier.verify_request_proof(proof, &id).is_ok()
    })
}

pub fn build_title_target() -> Target {
    let registry = Registry::new(1);
    let (verifier, history) = (Verifier::new(registry.key), History::new(&registry, 0));
    let originals = vec![
        history.prove_title(5, &[0, 4, 5, 6, 8, 9]),
        history.prove_title(0, &[2, 7]),
    ];
    build_json_target(originals, move |proof: &TitleProof| {
        let expectation = expect_receipt(proof.current.receipt.id);
        verifier
            .verify_title_proof(proof.clone(), &expectation)
            .is_ok()
    })
}

pub fn build_portfolio_target() -> Target {
    let registry = Registry::new(1);
    let (verifier, history) = (Verifier::new(registry.key), History::new(&registry, 0));
    let originals = vec![history.prove_portfolio(BANK, &[&[0, 3], &[4, 5]])];
    build_json_target(originals, move |proof| {
        verifier
            .verify_portfolio_proof(proof, BANK, Freshness::Period(PERIOD))
            .is_ok()
    })
}

pub fn build_dealing_target() -> Target {
    let (rng, dealer) = (&mut StdRng::seed_from_u64(0), OperatorId(0));
    let recipients = [0, 1]
        .map(OperatorId)
        .map(|id| (id, DecryptionKey::generate(rng).get_encryption_key(id)));
    let context = DealingContext::new(RegistryId([7; 32]), Epoch(1), 0, 2, &recipients).unwrap();
    let original = create_dealing(&context, dealer, None, rng);
    Target::new([original.clone()], move |input| {
        _ = read_constant_term(input);
        let is_valid = verify_dealing(&context, dealer, input, None).is_ok();
        assert_eq!(is_valid, input == original);
        is_valid
    })
}

/// Every row is either issuable or reported.
pub fn build_csv_target() -> Target {
    let seed_inputs = [
        "receipt_number,holder,commodity,grade,quantity,unit,issue_date,pledgee\n\
         A-17,42,corn,\"dry, clean\",25401.2,kg,2026-10-14,7\n",
        "\u{feff}receipt_number;holder;commodity;grade;quantity;unit;issue_date\r\n\
         18;43;wheat;Qualité 1;1.200,5;bu;31.10.2026\r\n",
        "receipt_id,to\n1,2\n",
        ",Site,Receipt #,To,Quantity,Unit\n0,1,=\"017\",2,5.5,bu (34 lb)\n",
    ];
    Target::new(seed_inputs.map(Vec::from), |input| {
        let has_transfers = parse_transfers(input, &FileFormat::default(), None).is_ok();
        let Ok(book) = parse_book(input, &FileFormat::default(), &[]) else {
            return has_transfers;
        };
        let mut error_lines = Vec::from_iter(book.errors.iter().map(|error| error.line));
        error_lines.dedup();
        assert_eq!(error_lines.len() + book.rows.len(), book.row_count);
        for row in &book.rows {
            let issuance = row.value.build_issuance(SiteId(0), 0).unwrap();
            assert!(parse_terms(&issuance.terms.0).is_some());
        }
        error_lines.is_empty()
    })
}
