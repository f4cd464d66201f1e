//! Cases on the caller's expectation and on JSON syntax.

use vidalia_types::{AccountId, Period, ReceiptId, RequestId};

use crate::{
    common::{HOLDER, PERIOD, PLEDGEE, Registry},
    suite::Suite,
};

/// Name, old text and new text of edits that make the document "pledged" malformed.
const MALFORMED_EDITS: &[(&str, &str, &str)] = &[
    ("fraction", r#""holder":42"#, r#""holder":42.0"#),
    ("exponent", r#""holder":42"#, r#""holder":42e0"#),
    ("leading zero", r#""holder":42"#, r#""holder":042"#),
    ("quoted integer", r#""holder":42"#, r#""holder":"42""#),
    ("negative zero", r#""size":0"#, r#""size":-0"#),
    ("not a number", r#""holder":42"#, r#""holder":NaN"#),
    ("boolean for 1", r#""version":1"#, r#""version":true"#),
    (
        "wrapped u8",
        r#""format_version":1"#,
        r#""format_version":257"#,
    ),
    ("wrapped u16", r#""commodity":3"#, r#""commodity":65539"#),
    ("wrapped u32", r#""holder":42"#, r#""holder":4294967338"#),
    ("negative u32", r#""holder":42"#, r#""holder":-4294967254"#),
    ("wrapped u64", r#""id":2"#, r#""id":18446744073709551618"#),
    ("null integer", r#""holder":42"#, r#""holder":null"#),
    (
        "reserved pledgee",
        r#""pledgee":7"#,
        r#""pledgee":4294967295"#,
    ),
    ("uppercase hex", r#""7b7d""#, r#""7B7D""#),
    ("prefixed hex", r#""7b7d""#, r#""0x7b7d""#),
    ("odd hex length", r#""7b7d""#, r#""7b7d0""#),
    ("hex with spaces", r#""7b7d""#, r#""7b  7d""#),
    ("hex with newline", r#""7b7d""#, r#""7b7\n""#),
    ("long hash", r#""registry_id":""#, r#""registry_id":"01"#),
    ("short hash", r#""registry_id":"01"#, r#""registry_id":""#),
    ("enumeration as number", r#""gram""#, "0"),
    ("enumeration as object", r#""gram""#, r#"{"gram":null}"#),
    ("enumeration in uppercase", r#""gram""#, r#""GRAM""#),
    (
        "structure as array",
        r#"{"index":1,"serial":11,"site":1,"text":"7b7d"}"#,
        r#"[1,1,11,"7b7d"]"#,
    ),
    (
        "duplicate before the authentic value",
        r#""holder""#,
        r#""holder":43,"holder""#,
    ),
    (
        "duplicate after the authentic value",
        r#""holder":42"#,
        r#""holder":42,"holder":43"#,
    ),
    (
        "duplicate with an escape",
        r#""holder""#,
        r#""\u0068older":43,"holder""#,
    ),
    (
        "prototype field",
        r#""holder""#,
        r#""__proto__":{},"holder""#,
    ),
    ("trailing comma", r#""7b7d""#, r#""7b7d","#),
    ("two byte-order marks", "{", "\u{feff}\u{feff}{"),
];

fn add_syntax_cases(suite: &mut Suite) {
    let text = suite.documents["pledged"].text.clone();
    for (name, old, new) in MALFORMED_EDITS {
        suite.add_text_case("pledged", name, &text.replacen(old, new, 1), "malformed");
    }
    for (name, edited, result) in [
        ("byte-order mark", format!("\u{feff}{text}"), "valid"),
        (
            "whitespace",
            text.replacen(":42", " :\r\n\t42 ", 1),
            "valid",
        ),
        (
            "escaped name",
            text.replacen("holder", r"\u0068older", 1),
            "valid",
        ),
        ("empty", String::new(), "malformed"),
        ("null", "null".to_owned(), "malformed"),
        ("truncated", text[..text.len() - 1].to_owned(), "malformed"),
        ("trailing value", format!("{text}{{}}"), "malformed"),
    ] {
        suite.add_text_case("pledged", name, &edited, result);
    }
    let text = suite.documents["unpledged"]
        .text
        .replacen(r#""pledgee":null,"#, "", 1);
    suite.add_text_case("unpledged", "missing null pledgee", &text, "malformed");
    let text = suite.documents["large_integers"]
        .text
        .replacen("551615", "551614", 1);
    suite.add_text_case(
        "large_integers",
        "serial with the same double",
        &text,
        "invalid_path",
    );
}

fn add_time_cases(suite: &mut Suite, document: &'static str) {
    let end_ms = PERIOD.get_end_ms();
    for (name, now_ms, period, result) in [
        ("oldest current", end_ms + 30_000, None, "valid"),
        ("stale", end_ms + 30_001, None, "stale_checkpoint"),
        ("newest current", end_ms - 2_000, None, "valid"),
        ("future", end_ms - 2_001, None, "future_checkpoint"),
        ("audit", end_ms + 86_400_000, Some(PERIOD), "valid"),
        (
            "audit of another period",
            end_ms,
            Some(PERIOD.get_next()),
            "wrong_period",
        ),
        ("audit of period 0", end_ms, Some(Period(0)), "wrong_period"),
    ] {
        let arguments = suite.add_case(document, name, result);
        (arguments.now_ms, arguments.period) = (Some(now_ms), period);
    }
}

fn add_claim_cases(suite: &mut Suite) {
    let zero = Some(AccountId(0));
    for (document, name, holder, pledgee, result) in [
        (
            "pledged",
            "holder and pledgee",
            Some(HOLDER),
            Some(PLEDGEE),
            "valid",
        ),
        (
            "pledged",
            "pledgee as holder",
            Some(PLEDGEE),
            None,
            "wrong_holder",
        ),
        (
            "pledged",
            "holder as pledgee",
            None,
            Some(HOLDER),
            "wrong_pledgee",
        ),
        ("pledged", "holder 0", zero, None, "wrong_holder"),
        ("unpledged", "holder", Some(HOLDER), None, "valid"),
        ("unpledged", "pledgee 0", None, zero, "wrong_pledgee"),
        (
            "unpledged",
            "reserved pledgee",
            None,
            Some(AccountId(u32::MAX)),
            "wrong_pledgee",
        ),
        (
            "cancelled",
            "last holder",
            Some(HOLDER),
            None,
            "retired_receipt",
        ),
        (
            "single_leaf",
            "last holder 0",
            zero,
            None,
            "retired_receipt",
        ),
        (
            "single_leaf",
            "last pledgee",
            None,
            Some(PLEDGEE),
            "retired_receipt",
        ),
    ] {
        let arguments = suite.add_case(document, name, result);
        (arguments.holder, arguments.pledgee) = (holder, pledgee);
    }
    suite
        .add_case("pledged", "another receipt", "wrong_receipt")
        .receipt = Some(ReceiptId(0));
    suite
        .add_case("committed", "another request", "wrong_request")
        .request_id = Some(RequestId::default());
}

pub fn add_cases(suite: &mut Suite) {
    add_syntax_cases(suite);
    add_time_cases(suite, "checkpoint");
    add_time_cases(suite, "pledged");
    add_claim_cases(suite);
    let other_key = Some(Registry::new(2).key.get_encoding());
    for document in ["checkpoint", "pledged", "committed"] {
        suite
            .add_case(document, "another group key", "invalid_signature")
            .group_key = other_key;
    }
}
