//! Cases that alter, remove, repeat or add each field of a document.

use serde_json::{Value, json};

use crate::suite::Suite;

/// The error for an altered value, by the first matching prefix of its JSON pointer.
const ERRORS_BY_POINTER: &[(&str, &str)] = &[
    ("/format_version", "format_version"),
    ("/state/format_version", "format_version"),
    ("/state", "state_root"),
    ("/checkpoint/root", "state_root"),
    ("/terms/index", "terms_index"),
    ("/result/request_id", "wrong_request"),
    ("/receipt", "invalid_path"),
    ("/terms", "invalid_path"),
    ("/result", "invalid_path"),
    ("/index", "invalid_path"),
    ("/path", "invalid_path"),
    ("/block/record/results", "invalid_path"),
    ("", "invalid_signature"),
];

/// Returns well-formed values that differ from `value`, with the name of each alteration.
pub fn list_alterations(value: &Value) -> Vec<(&'static str, Value)> {
    match value {
        Value::Number(number) => vec![("altered", json!(number.as_u64().unwrap() + 1))],
        Value::String(text) => {
            let altered = match text.as_str() {
                "gram" => "centipound".to_owned(),
                "centipound" => "gram".to_owned(),
                "active" => "split".to_owned(),
                "committed" => "pledged".to_owned(),
                hex => format!("{}{}", &hex[..hex.len() - 1], u8::from(hex.ends_with('0'))),
            };
            vec![("altered", json!(altered))]
        }
        Value::Array(path) => vec![
            ("shortened", json!(path[..path.len() - 1])),
            ("extended", json!([path, &path[..1]].concat())),
        ],
        _ => Vec::new(),
    }
}

fn add_value_cases(suite: &mut Suite, document: &'static str, root: &Value, pointer: &str) {
    let value = root.pointer(pointer).unwrap();
    let replace_value = |replacement: Value| {
        let mut root = root.clone();
        *root.pointer_mut(pointer).unwrap() = replacement;
        root.to_string()
    };
    let mut errors = ERRORS_BY_POINTER.iter();
    let (_, error) = errors
        .find(|(prefix, _)| pointer.starts_with(prefix))
        .unwrap();
    for (name, altered) in list_alterations(value) {
        suite.add_text_case(
            document,
            &format!("{name} {pointer}"),
            &replace_value(altered),
            error,
        );
    }
    for index in 0..value.as_array().map_or(0, Vec::len) {
        add_value_cases(suite, document, root, &format!("{pointer}/{index}"));
    }
    let Value::Object(fields) = value else { return };
    // A `Value` cannot hold a duplicate, so the extra field is inserted as text.
    let insert_field = |name: &str, field: &Value| {
        let object = format!("{{{name:?}:{field},{}", &value.to_string()[1..]);
        replace_value(json!("placeholder")).replace(r#""placeholder""#, &object)
    };
    suite.add_text_case(
        document,
        &format!("added {pointer}/extra"),
        &insert_field("extra", &json!(0)),
        "malformed",
    );
    let (name, field) = fields
        .iter()
        .min_by_key(|(_, field)| field.to_string().len())
        .unwrap();
    suite.add_text_case(
        document,
        &format!("duplicate {pointer}/{name}"),
        &insert_field(name, field),
        "malformed",
    );
    for name in fields.keys() {
        let mut reduced = fields.clone();
        reduced.remove(name);
        let child_pointer = format!("{pointer}/{name}");
        suite.add_text_case(
            document,
            &format!("missing {child_pointer}"),
            &replace_value(reduced.into()),
            "malformed",
        );
        add_value_cases(suite, document, root, &child_pointer);
    }
}

pub fn add_field_cases(suite: &mut Suite) {
    for document in ["checkpoint", "pledged", "committed"] {
        let root = serde_json::from_str(&suite.documents[document].text).unwrap();
        add_value_cases(suite, document, &root, "");
    }
}
