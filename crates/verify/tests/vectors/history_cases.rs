//! Cases of request, title, batch and portfolio proofs.

use serde_json::{Value, json};
use vidalia_types::{AccountId, ReceiptId};
use vidalia_verify::TestGenesis;

use crate::{
    common::{
        PERIOD,
        history::{BANK, History, get_block_time_ms},
    },
    suite::{Arguments, Kind, Suite},
};

const MONTH_MS: u64 = 31 * 86_400_000;
/// The requests from the issue of receipt 2 to the pledge of its part 5.
const PART_REQUESTS: [usize; 6] = [0, 4, 5, 6, 8, 9];
const BANK_PAGES: [&[usize]; 2] = [&[0, 3], &[4, 5]];

pub fn replace_document<'a>(
    suite: &'a mut Suite,
    (document, name): (&'static str, &str),
    value: &impl serde::Serialize,
    result: &'static str,
) -> &'a mut Arguments {
    suite.add_text_case(document, name, &json!(value).to_string(), result)
}

pub fn add_request_cases(suite: &mut Suite, history: &History) {
    for (name, proof) in [
        (
            "acknowledged_request",
            history.prove_acknowledged_request(8),
        ),
        ("past_request", history.prove_past_request(0)),
        ("governance_request", history.prove_past_request(1)),
        ("rejected_request", history.prove_past_request(3)),
    ] {
        let arguments = Arguments {
            request_id: Some(proof.request.result.request_id),
            ..Arguments::default()
        };
        suite.add_document(name, (Kind::RequestProof, arguments), &proof, "valid");
        suite.add_case(name, "a month later", "valid").now_ms = Some(suite.now_ms + MONTH_MS);
        suite
            .add_case(name, "another request", "wrong_request")
            .request_id = Some(history.requests[2].result.request_id);
    }
    for pointer in ["/registry_id", "/blocks/root"] {
        let mut root: serde_json::Value =
            serde_json::from_str(&suite.documents["past_request"].text).unwrap();
        let state = &mut root["anchor"]["blocks_tree"]["state"];
        *state.pointer_mut(pointer).unwrap() = "ab".repeat(32).into();
        let name = format!("another state{pointer}");
        suite.add_text_case("past_request", &name, &root.to_string(), "state_root");
    }
}

pub fn add_title_cases(suite: &mut Suite, history: &History, later: &History) {
    for (name, id, indexes) in [
        ("title", 5, &PART_REQUESTS[..]),
        ("split_title", 2, &PART_REQUESTS[..5]),
        ("generated_title", 0, &[2, 7]),
        ("unchanged_title", 1, &[]),
    ] {
        let arguments = Arguments {
            receipt: Some(ReceiptId(id as u64)),
            ..Arguments::default()
        };
        suite.add_document(
            name,
            (Kind::TitleProof, arguments),
            &history.prove_title(id, indexes),
            "valid",
        );
    }
    suite
        .add_case("title", "another receipt", "wrong_receipt")
        .receipt = Some(ReceiptId(4));
    suite
        .add_case("title", "former holder", "wrong_holder")
        .holder = Some(AccountId(4));
    suite
        .add_case("title", "a month later", "stale_checkpoint")
        .now_ms = Some(suite.now_ms + MONTH_MS);
    for (name, indexes) in [
        (
            "rejected instead of committed transfer",
            &[0, 3, 5, 6, 8, 9][..],
        ),
        ("request of another receipt", &[0, 4, 5, 6, 7, 8, 9]),
        ("no request", &[]),
    ] {
        replace_document(
            suite,
            ("title", name),
            &history.prove_title(5, indexes),
            "incomplete",
        );
    }
    let mut proof = history.prove_title(5, &PART_REQUESTS);
    proof.requests[1] = later.build_entry(4);
    replace_document(
        suite,
        ("title", "path of another checkpoint"),
        &proof,
        "invalid_path",
    );
    for (name, indexes) in [
        ("genesis instead of the issue", &PART_REQUESTS[1..]),
        ("genesis before the issue", &PART_REQUESTS),
    ] {
        let mut proof = history.prove_title(5, indexes);
        proof.test_genesis = TestGenesis::from_genesis(&history.genesis);
        replace_document(suite, ("title", name), &proof, "incomplete");
    }
    replace_document(
        suite,
        ("unchanged_title", "wrapped version"),
        &history.prove_title(1, &[10]),
        "incomplete",
    );
}

pub fn add_time_cases(suite: &mut Suite) {
    let (time, end_ms) = (get_block_time_ms, PERIOD.get_end_ms());
    for (document, at_ms, holder, pledgee, result) in [
        ("split_title", time(1) - 1, 3, None, "time_not_covered"),
        ("split_title", time(1), 3, None, "valid"),
        ("split_title", time(2) - 1, 3, None, "valid"),
        ("split_title", time(2), 3, None, "wrong_holder"),
        ("split_title", time(2), 4, Some(BANK), "wrong_pledgee"),
        ("split_title", time(4) - 1, 4, Some(BANK), "valid"),
        ("split_title", time(4), 4, Some(BANK), "wrong_pledgee"),
        ("split_title", time(4), 4, None, "valid"),
        ("split_title", time(5), 4, None, "retired_receipt"),
        ("title", time(5) - 1, 4, None, "time_not_covered"),
        ("title", time(5), 7, None, "valid"),
        ("title", end_ms - 1, 7, Some(BANK), "valid"),
        ("title", end_ms, 7, None, "time_not_covered"),
        ("generated_title", time(1), 0, None, "valid"),
        ("generated_title", time(3), 3, Some(BANK), "wrong_pledgee"),
        ("unchanged_title", time(1), 1, None, "valid"),
    ] {
        *suite.add_case(document, "record at a time", result) = Arguments {
            at_ms: Some(at_ms),
            holder: Some(AccountId(holder)),
            pledgee,
            now_ms: Some(end_ms + MONTH_MS),
            ..Arguments::default()
        };
    }
}

pub fn add_batch_cases(suite: &mut Suite, history: &History) {
    for (name, ids, result) in [
        ("collateral", &[5, 0, 4][..], "valid"),
        ("pledged_part", &[4], "valid"),
        ("suspended_collateral", &[3], "site_inactive"),
        ("unpledged_collateral", &[0, 1], "wrong_pledgee"),
        ("split_collateral", &[2], "retired_receipt"),
    ] {
        let arguments = Arguments {
            receipts: Some(ids),
            ..Arguments::default()
        };
        suite.add_document(
            name,
            (Kind::BatchProof, arguments),
            &history.prove_batch(&[ids]),
            "valid",
        );
        suite.add_case(name, "collateral check", result).pledgee = Some(BANK);
    }
    let document = "collateral";
    suite
        .add_case(document, "another bank", "wrong_pledgee")
        .pledgee = Some(AccountId(6));
    suite
        .add_case(document, "missing receipt", "wrong_receipt")
        .receipts = Some(&[0, 3, 4, 5]);
    suite
        .add_case(document, "further receipt", "wrong_receipt")
        .receipts = Some(&[0, 4]);
    suite.add_case(document, "stale", "stale_checkpoint").now_ms = Some(suite.now_ms + 30_001);
}

pub fn add_portfolio_cases(suite: &mut Suite, history: &History) {
    for (name, account, pages) in [
        ("portfolio", 7, &BANK_PAGES[..]),
        ("holder_portfolio", 4, &[&[3, 4]]),
        ("empty_portfolio", 6, &[]),
    ] {
        let arguments = Arguments {
            id: Some(account),
            ..Arguments::default()
        };
        suite.add_document(
            name,
            (Kind::PortfolioProof, arguments),
            &history.prove_portfolio(AccountId(account), pages),
            "valid",
        );
    }
    let (document, now_ms) = ("portfolio", Some(suite.now_ms + MONTH_MS));
    suite
        .add_case(document, "another account", "wrong_account")
        .id = Some(6);
    suite
        .add_case(document, "a month later", "stale_checkpoint")
        .now_ms = now_ms;
    *suite.add_case(document, "audit", "valid") = Arguments {
        now_ms,
        period: Some(PERIOD),
        ..Arguments::default()
    };
    suite
        .add_case(document, "period of the counts", "wrong_period")
        .period = Some(PERIOD.get_next());
}

pub fn add_portfolio_forgeries(suite: &mut Suite, history: &History, later: &History) {
    let document = "portfolio";
    let forgeries: [(_, &[&[usize]], _); 5] = [
        ("omitted receipt", &[&[0, 3], &[5]], "incomplete"),
        ("omitted self-pledge", &[&[0, 3], &[4]], "incomplete"),
        ("receipt in two pages", &[&[0, 3], &[3, 5]], "malformed"),
        (
            "receipt of another account",
            &[&[0, 1], &[4, 5]],
            "wrong_account",
        ),
        ("no receipt", &[], "incomplete"),
    ];
    for (name, pages, result) in forgeries {
        replace_document(
            suite,
            (document, name),
            &history.prove_portfolio(BANK, pages),
            result,
        );
    }
    let proof = history.prove_portfolio(AccountId(4), &[&[2, 3]]);
    replace_document(
        suite,
        ("holder_portfolio", "retired receipt"),
        &proof,
        "wrong_account",
    );
    let (original, other) = (
        history.prove_portfolio(BANK, &BANK_PAGES),
        later.prove_portfolio(BANK, &BANK_PAGES),
    );
    let mut proof = original.clone();
    proof.counts = other.counts;
    replace_document(
        suite,
        (document, "counts of another state"),
        &proof,
        "state_root",
    );
    // Each of these breaks two rules, so the result depends on the order of the checks.
    let mut proofs = [(); 3].map(|()| original.clone());
    proofs[0].receipts.state.terms.root.0 = [0; 32];
    proofs[1].counts.checkpoint.root.0 = [0; 32];
    proofs[2].counts.commitment.state_root.0 = [0; 32];
    let cases = [
        ("altered terms root", "invalid_path"),
        ("altered root of the counts", "invalid_signature"),
        ("altered counted state", "state_root"),
    ];
    for (proof, (name, result)) in proofs.iter().zip(cases) {
        replace_document(suite, (document, name), proof, result);
    }
    let mut proof = original;
    proof.counts = history.prove_portfolio(AccountId(1), &[]).counts;
    replace_document(
        suite,
        (document, "counts of other accounts"),
        &proof,
        "invalid_path",
    );
}

/// Returns each change of one value: of a scalar, of one entry of a list, or of the set of fields.
fn list_mutations(value: &Value) -> Vec<(String, Value)> {
    let mut mutations = Vec::new();
    match value {
        Value::Array(entries) => {
            for index in 0..entries.len() {
                let (before, after) = (&entries[..index], &entries[index + 1..]);
                mutations.push((
                    format!("removed {index} of"),
                    json!([before, after].concat()),
                ));
                mutations.push((
                    format!("repeated {index} of"),
                    json!([&entries[..=index], &entries[index..]].concat()),
                ));
                let mut swapped = entries.clone();
                swapped.swap(index, index.saturating_sub(1));
                mutations.push((format!("reordered {index} of"), json!(swapped)));
            }
        }
        Value::Object(fields) => {
            let mut extended = value.clone();
            extended["extra"] = json!(0);
            mutations.push(("extended".to_owned(), extended));
            let present = fields
                .clone()
                .into_iter()
                .filter(|(_, field)| !field.is_null());
            mutations.push((
                "removed null of".to_owned(),
                Value::Object(present.collect()),
            ));
        }
        Value::Bool(flag) => mutations.push(("altered".to_owned(), json!(!flag))),
        _ => mutations.extend(
            (crate::field_cases::list_alterations(value).into_iter())
                .map(|(name, altered)| (name.to_owned(), altered)),
        ),
    }
    mutations.retain(|(_, mutated)| mutated != value);
    mutations
}

/// Adds a case with the result "invalid" for each mutation of `document` at or below `pointer`.
pub fn add_mutation_cases(suite: &mut Suite, document: &'static str, root: &Value, pointer: &str) {
    let value = root.pointer(pointer).unwrap();
    for (name, mutated) in list_mutations(value) {
        let mut root = root.clone();
        *root.pointer_mut(pointer).unwrap() = mutated;
        replace_document(
            suite,
            (document, &format!("{name} {pointer}")),
            &root,
            "invalid",
        );
    }
    let children = match value {
        // The entries of a list have one type.
        Value::Array(entries) => Vec::from_iter(entries.first().map(|_| "0".to_owned())),
        Value::Object(fields) => fields.keys().cloned().collect(),
        _ => Vec::new(),
    };
    // The cases of receipt proofs cover every field of a state.
    for child in children
        .iter()
        .filter(|name| !pointer.ends_with("/state") || *name == "height")
    {
        add_mutation_cases(suite, document, root, &format!("{pointer}/{child}"));
    }
}
