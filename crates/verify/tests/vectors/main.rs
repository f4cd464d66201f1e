//! Generates and runs the test vectors that the JavaScript and Python packages also run.
//!
//! `UPDATE_VECTORS=1 cargo test -p vidalia-verify --test vectors` rewrites the committed files.

mod block_proofs;
mod cases;
mod committee;
#[path = "../common/mod.rs"]
mod common;
mod conventions;
mod documents;
mod feeds;
mod field_cases;
mod history_cases;
mod leaf_proofs;
mod points;
mod registrar;
mod requests;
mod suite;

use std::{env, fs};

use vidalia_types::{AccountId, RequestId, SiteId};
use vidalia_verify::*;

use crate::suite::{Case, Kind, Suite};

const VECTORS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packages/vectors");

fn generate_suite() -> Suite {
    let registry = common::Registry::new(1);
    let mut suite = Suite::new(registry.key.get_encoding(), common::PERIOD.get_end_ms());
    documents::add_documents(&mut suite, &registry);
    cases::add_cases(&mut suite);
    field_cases::add_field_cases(&mut suite);
    points::add_point_cases(&mut suite, &registry);
    leaf_proofs::add_leaf_proofs(&mut suite, &registry);
    suite.requests = requests::build_requests();
    suite.conventions = conventions::build_conventions();
    suite
}

fn generate_history_suite() -> Suite {
    let registry = common::Registry::new(1);
    let mut suite = Suite::new(registry.key.get_encoding(), common::PERIOD.get_end_ms());
    let [history, later] =
        [0, 1].map(|idle_count| common::history::History::new(&registry, idle_count));
    history_cases::add_request_cases(&mut suite, &history);
    history_cases::add_title_cases(&mut suite, &history, &later);
    history_cases::add_time_cases(&mut suite);
    history_cases::add_batch_cases(&mut suite, &history);
    history_cases::add_portfolio_cases(&mut suite, &history);
    history_cases::add_portfolio_forgeries(&mut suite, &history, &later);
    for document in [
        "acknowledged_request",
        "past_request",
        "title",
        "unchanged_title",
        "portfolio",
    ] {
        let root = serde_json::from_str(&suite.documents[document].text).unwrap();
        history_cases::add_mutation_cases(&mut suite, document, &root, "");
    }
    suite
}

fn generate_block_suite() -> Suite {
    let registry = common::Registry::new(1);
    let mut suite = Suite::new(registry.key.get_encoding(), common::PERIOD.get_end_ms());
    block_proofs::add_block_proofs(&mut suite, &registry);
    suite
}

fn run_case(suite: &Suite, case: &Case) -> Result<(), VerifyError> {
    let document = &suite.documents[case.document];
    let text = case.edit_text(&document.text);
    let arguments = case.arguments.or(document.arguments);
    let key = GroupKey::parse(&arguments.group_key.unwrap_or(suite.group_key))?;
    let now_ms = arguments.now_ms.unwrap_or(suite.now_ms);
    let freshness = (arguments.period).map_or(Freshness::Current { now_ms }, Freshness::Period);
    let verifier = Verifier::new(key);
    let build_expectation = || Expectation {
        receipt: arguments.receipt.unwrap(),
        holder: arguments.holder,
        pledgee: arguments.pledgee,
        freshness,
    };
    match document.kind {
        Kind::RequestProof => verifier.verify_request_proof(
            &parse_large_document(text.as_bytes())?,
            &arguments.request_id.unwrap(),
        ),
        Kind::TitleProof => {
            let (proof, expectation) =
                (parse_large_document(text.as_bytes())?, build_expectation());
            match arguments.at_ms {
                Some(time_ms) => verifier
                    .verify_title_at(proof, &expectation, time_ms)
                    .map(drop),
                None => verifier.verify_title_proof(proof, &expectation).map(drop),
            }
        }
        Kind::BatchProof => {
            let proof = parse_large_document(text.as_bytes())?;
            let ids = arguments.list_receipts();
            match arguments.pledgee {
                Some(pledgee) => verifier.verify_collateral(&proof, &ids, pledgee, freshness),
                None => verifier.verify_batch_proof(&proof, &ids, freshness),
            }
        }
        Kind::BlockProof => block_proofs::verify_text(&verifier, &text, arguments, now_ms),
        Kind::PortfolioProof => verifier.verify_portfolio_proof(
            &parse_large_document(text.as_bytes())?,
            AccountId(arguments.id.unwrap()),
            freshness,
        ),
        Kind::Checkpoint => {
            let checkpoint = parse_document(text.as_bytes())?;
            verify_checkpoint(&key, &checkpoint)?;
            freshness.check_period(checkpoint.period)
        }
        Kind::ReceiptProof => verify_receipt_proof(
            &key,
            &parse_document(text.as_bytes())?,
            &build_expectation(),
        ),
        Kind::SiteProof => {
            let id = SiteId(arguments.id.unwrap());
            verify_site_proof(&key, &parse_document(text.as_bytes())?, id, freshness)
        }
        Kind::AccountProof => {
            let id = AccountId(arguments.id.unwrap());
            verify_account_proof(&key, &parse_document(text.as_bytes())?, id, freshness)
        }
        Kind::Acknowledgment => {
            let request_id: RequestId = arguments.request_id.unwrap();
            verify_acknowledgment(&key, &parse_document(text.as_bytes())?, &request_id)
        }
    }
}

#[test]
fn match_committed_vectors() {
    let feeds = Vec::from_iter(feeds::build_feed_cases().iter().map(ToString::to_string));
    for (name, text) in [
        ("vectors.json", generate_suite().format_json()),
        ("history.json", generate_history_suite().format_json()),
        ("blocks.json", generate_block_suite().format_json()),
        (
            "committee.json",
            format!("{:#}\n", committee::build_committee_vectors()),
        ),
        (
            "registrar.json",
            format!("{}\n", registrar::build_registrar_vectors()),
        ),
        ("feeds.json", format!("[\n{}\n]\n", feeds.join(",\n"))),
    ] {
        let path = format!("{VECTORS_DIRECTORY}/{name}");
        if env::var_os("UPDATE_VECTORS").is_some() {
            fs::write(&path, &text).unwrap();
        }
        assert!(
            fs::read_to_string(path).unwrap() == text,
            "{name} changed; if that is intended, run with UPDATE_VECTORS=1"
        );
    }
}

#[test]
fn return_expected_result_of_each_case() {
    for suite in [
        generate_suite(),
        generate_history_suite(),
        generate_block_suite(),
    ] {
        for case in &suite.cases {
            let actual = match run_case(&suite, case) {
                Ok(()) => "valid",
                Err(_) if case.result == "invalid" => "invalid",
                Err(error) => error.get_code(),
            };
            assert_eq!(actual, case.result, "{}: {}", case.document, case.name);
        }
    }
}

#[test]
fn track_and_reconcile_each_feed() {
    let suite = generate_history_suite();
    for case in feeds::build_feed_cases() {
        assert_eq!(
            feeds::run_feed_case(&suite, &case),
            case["expected"],
            "{}",
            case["name"]
        );
    }
}
