//! Cases of the account tracker. Each starts at a portfolio and is reconciled with the same one.

use serde_json::{Value, from_value, json};
use vidalia_verify::AccountTracker;

use crate::suite::Suite;

const CURSOR: u64 = 8 << 20;
const END: u64 = 9 << 20;

fn build_case(name: &str, changes: &[(&str, u32, u64, u32, Value)], expected: Value) -> Value {
    let changes = (CURSOR..).zip(changes).map(|(cursor, (kind, signer, receipt, version, fields))| {
        let mut change = json!({
            "cursor": cursor, "height": 8, "timestamp_ms": 0, "request_id": "00".repeat(32),
            "signer": signer, "kind": kind, "receipt": receipt, "version": version,
            "site": 0, "commodity": 0, "quantity": 56_000_000, "unit": "centipound", "terms_index": 2,
        });
        change.as_object_mut().unwrap().extend(fields.as_object().cloned().unwrap());
        change
    });
    let page = json!({"changes": Vec::from_iter(changes), "next_cursor": END, "has_more": false, "first_height": 8});
    json!({"name": name, "document": "holder_portfolio", "page": page, "expected": expected})
}

/// `others` has the id, holder, pledgee, version and quantity of each tracked receipt after receipt 3.
fn build_result(
    applied_count: u32,
    cursor: u64,
    released_by: &[u32],
    others: Value,
    mismatches: &[u32],
) -> Value {
    let receipts = [
        &[json!([3, 4, 7, 0, 140_000_000])],
        &others.as_array().unwrap()[..],
    ]
    .concat();
    json!({
        "applied_count": applied_count, "cursor": cursor, "released_by": released_by,
        "receipts": receipts, "mismatches": mismatches,
    })
}

/// Account 4 holds receipts 3 and 4, both pledged to account 7.
pub fn build_feed_cases() -> Vec<Value> {
    let release = || ("release", 7, 4, 2, json!({}));
    let (to, unchanged) = (
        |holder: u32| json!({"holder": holder}),
        || json!([[4, 4, 7, 1, 56_000_000]]),
    );
    let parts = json!({"parts": [6, 7], "part_quantities": [1, 55_999_999]});
    vec![
        build_case(
            "changes of others",
            &[("enforce", 7, 0, 3, to(7)), ("release", 7, 5, 3, json!({}))],
            build_result(0, END, &[7], unchanged(), &[]),
        ),
        build_case(
            "purchase and sale",
            &[("transfer", 1, 1, 1, to(4)), ("transfer", 4, 1, 2, to(5))],
            build_result(2, END, &[7], unchanged(), &[]),
        ),
        build_case(
            "omitted purchase",
            &[("transfer", 4, 1, 2, to(5))],
            build_result(1, END, &[7], unchanged(), &[1]),
        ),
        build_case(
            "omitted pledge and release",
            &[("transfer", 1, 1, 1, to(4)), ("transfer", 4, 1, 4, to(5))],
            build_result(2, END, &[7], unchanged(), &[1]),
        ),
        build_case(
            "omitted sale",
            &[("transfer", 7, 5, 4, to(4))],
            build_result(
                1,
                END,
                &[7],
                json!([[4, 4, 7, 1, 56_000_000], [5, 4, null, 4, 56_000_000]]),
                &[5],
            ),
        ),
        build_case(
            "enforcement",
            &[("enforce", 7, 4, 2, to(7))],
            build_result(1, END, &[7], json!([]), &[4]),
        ),
        build_case(
            "release and split",
            &[release(), ("split", 4, 4, 3, parts)],
            build_result(
                2,
                END,
                &[7],
                json!([[6, 4, null, 0, 1], [7, 4, null, 0, 55_999_999]]),
                &[4, 6, 7],
            ),
        ),
        build_case(
            "new pledgee",
            &[
                release(),
                ("pledge", 4, 4, 3, json!({"pledgee": 6})),
                ("transfer", 4, 4, 5, to(5)),
            ],
            build_result(
                2,
                CURSOR + 2,
                &[6, 7],
                json!([[4, 4, 6, 3, 56_000_000]]),
                &[4],
            ),
        ),
    ]
}

pub fn run_feed_case(suite: &Suite, case: &Value) -> Value {
    let portfolio =
        serde_json::from_str(&suite.documents[case["document"].as_str().unwrap()].text).unwrap();
    let mut tracker = AccountTracker::from_portfolio(&portfolio);
    let applied = tracker.apply_page(from_value(case["page"].clone()).unwrap());
    let receipts = tracker.receipts.values().map(|receipt| {
        json!([
            receipt.id,
            receipt.holder,
            receipt.pledgee,
            receipt.version,
            receipt.quantity
        ])
    });
    json!({
        "applied_count": applied.len(),
        "cursor": tracker.cursor,
        "released_by": tracker.build_filter().released_by,
        "receipts": Vec::from_iter(receipts),
        "mismatches": tracker.reconcile_portfolio(&portfolio),
    })
}
