//! The JSON Schemas that are not derived, for the OpenAPI description.

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use crate::Hash;

/// Merkle siblings from the leaf upward.
#[derive(Debug, JsonSchema)]
pub struct Path(pub Vec<Hash>);

/// Returns the schema of `T` itself, where a reference to it would add a component.
pub fn build_inline<T: JsonSchema>(generator: &mut SchemaGenerator) -> Schema {
    T::json_schema(generator)
}

/// Returns the component that byte strings with `byte_count` bytes, or with any number, share.
pub(crate) fn get_hex_component(byte_count: Option<usize>) -> Option<&'static str> {
    match byte_count {
        None => Some("Hex"),
        Some(32) => Some("Hex32"),
        Some(48) => Some("Signature"),
        Some(_) => None,
    }
}

pub(crate) fn build_hex_schema(byte_count: Option<usize>) -> Schema {
    match byte_count.map(|count| 2 * count) {
        None => json_schema!({"type": "string", "pattern": "^([0-9a-f]{2})*$"}),
        Some(length) => json_schema!({
            "type": "string",
            "pattern": format!("^[0-9a-f]{{{length}}}$"),
            "minLength": length,
            "maxLength": length,
        }),
    }
}

macro_rules! implement_hex_schema {
    ($name:ident, $byte_count:expr) => {
        impl schemars::JsonSchema for $name {
            fn inline_schema() -> bool {
                $crate::schema::get_hex_component($byte_count).is_none()
            }

            fn schema_name() -> std::borrow::Cow<'static, str> {
                let component = $crate::schema::get_hex_component($byte_count);
                component.unwrap_or(stringify!($name)).into()
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                $crate::schema::build_hex_schema($byte_count)
            }
        }
    };
}

pub(crate) use implement_hex_schema;
