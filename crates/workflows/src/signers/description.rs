//! The JSON input of a signer command (`docs/keys.md`).

use serde_json::{Value, json};
use vidalia_client::{Purpose, UnsignedRequest};
use vidalia_types::{Extension, RequestBody, decode};

const DESCRIPTION_VERSION: u8 = 1;
/// The payload of a deal has legs, whose operations have payloads without further ones.
const MAX_PAYLOAD_DEPTH: usize = 2;

pub(super) fn describe_request(request: &UnsignedRequest) -> Value {
    let body: RequestBody = decode(request.get_body()).expect("the client has encoded the body");
    let mut description = json!({"request": body});
    description["purpose"] = json!(match request.get_purpose() {
        Purpose::Request => "request",
        Purpose::Probe => "probe",
        Purpose::DealLeg(deal) => {
            description["deal"] = json!(deal);
            "deal_leg"
        }
    });
    add_decoded_fields(&mut description, MAX_PAYLOAD_DEPTH);
    description["format_version"] = json!(DESCRIPTION_VERSION);
    description["registry_id"] = json!(request.get_registry_id());
    description["public_key"] = json!(request.get_public_key());
    description["body"] = json!(const_hex::encode(request.get_body()));
    description["message"] = json!(const_hex::encode(request.build_message()));
    description
}

/// Adds `extension` beside each payload of operation 9, and `terms_text` beside each `terms`.
fn add_decoded_fields(value: &mut Value, remaining_depth: usize) {
    match value {
        Value::Array(items) => {
            (items.iter_mut()).for_each(|item| add_decoded_fields(item, remaining_depth))
        }
        Value::Object(fields) => {
            (fields.values_mut()).for_each(|field| add_decoded_fields(field, remaining_depth));
            let get_bytes = |name| const_hex::decode(fields.get(name)?.as_str()?).ok();
            let terms = get_bytes("terms").and_then(|bytes| String::from_utf8(bytes).ok());
            let extension = (get_bytes("governance").filter(|_| remaining_depth > 0))
                .and_then(|payload| decode::<Extension>(&payload).ok());
            fields.extend(terms.map(|text| ("terms_text".to_owned(), json!(text))));
            if let Some(extension) = extension {
                let mut extension = json!(extension);
                add_decoded_fields(&mut extension, remaining_depth - 1);
                fields.insert("extension".to_owned(), extension);
            }
        }
        _ => {}
    }
}
