//! Rewrites derived schemas into forms from which generators build plain classes and enums, with
//! names that do not depend on the order of variants.

use std::collections::BTreeMap;

use schemars::{Schema, transform::transform_subschemas};
use serde_json::{Value, json};

pub fn simplify_schema(mut schema: Schema) -> Schema {
    simplify_recursively(&mut schema, false);
    schema
}

/// Like `simplify_schema`, but keeps which nulls and unknown fields the parser accepts.
pub fn simplify_input_schema(mut schema: Schema) -> Schema {
    simplify_recursively(&mut schema, true);
    schema
}

pub fn list_required_names(schema: &Value) -> Vec<String> {
    serde_json::from_value(schema["required"].clone()).unwrap_or_default()
}

fn simplify_recursively(schema: &mut Schema, is_input: bool) {
    // A response may gain fields, such as `answer_signature`.
    if !is_input && (schema.get("additionalProperties")).is_some_and(Value::is_boolean) {
        schema.remove("additionalProperties");
    }
    transform_subschemas(
        &mut |schema: &mut Schema| simplify_recursively(schema, is_input),
        schema,
    );
    let mut fields = std::mem::take(schema.ensure_object());
    // A generated client would send a default, or report it in place of an absent field.
    fields.remove("default");
    if let Some(constant) = fields.remove("const") {
        fields.insert("enum".into(), json!([constant]));
    }
    let variants = fields.remove("oneOf");
    let mut value = Value::Object(fields);
    if let Some(Value::String(text)) = value.get_mut("description") {
        *text = convert_rustdoc(text);
    }
    match variants {
        Some(Value::Array(variants)) if variants.iter().all(|item| item["type"] == "string") => {
            merge_unit_variants(&mut value, &variants)
        }
        Some(Value::Array(variants)) => merge_object_variants(&mut value, &variants),
        _ => {}
    }
    // Generators read an unknown format, such as `uint64`, as a 32-bit integer.
    if value["type"] == "integer" || value["type"][0] == "integer" {
        value["format"] = json!("int64");
    }
    let required_names = list_required_names(&value);
    if let Some(Value::Object(properties)) = value.get_mut("properties") {
        (properties.iter_mut())
            .filter(|(name, _)| !is_input && !required_names.contains(name))
            .for_each(|(_, property)| remove_null_type(property));
    }
    *schema = Schema::try_from(value).expect("an object is a schema");
}

fn convert_rustdoc(text: &str) -> String {
    (text.replace("[`", "`").replace("`]", "`")).replace("`None`", "`null`")
}

/// An optional field or parameter is omitted, and never null.
fn remove_null_type(property: &mut Value) {
    if property["type"][1] == "null" {
        property["type"] = property["type"][0].take();
    }
    if let Some(Value::Array(values)) = property.get_mut("enum") {
        values.retain(|value| !value.is_null());
    }
    if property["anyOf"][1]["type"] == "null"
        && let Some(fields) = property.as_object_mut()
        && let Some(Value::Object(present)) = fields.remove("anyOf").map(|mut list| list[0].take())
    {
        fields.extend(present);
    }
}

/// Makes `schema` one `enum` of strings, whose description lists the documented values.
fn merge_unit_variants(schema: &mut Value, variants: &[Value]) {
    let mut description = format!("{}\n", schema["description"].as_str().unwrap_or_default());
    let mut values = Vec::new();
    for variant in variants {
        values.extend(variant["enum"].as_array().into_iter().flatten());
        if let (Some(value), Some(text)) =
            (variant["enum"][0].as_str(), variant["description"].as_str())
        {
            description += &format!("\n- `{value}`: {text}");
        }
    }
    schema["type"] = json!("string");
    schema["enum"] = json!(values);
    schema["description"] = json!(description.trim());
}

/// Makes `schema` one object with the fields of all `variants`. It requires those that all require.
fn merge_object_variants(schema: &mut Value, variants: &[Value]) {
    let mut required_names = list_required_names(&variants[0]);
    let mut occurrences = BTreeMap::<&str, Vec<Value>>::new();
    for variant in variants {
        required_names.retain(|name| list_required_names(variant).contains(name));
        let fields = variant["properties"].as_object();
        for (name, field) in fields.expect("no enum mixes string and object variants") {
            let mut field = field.clone();
            if let Some(description) = variant.get("description") {
                field["description"] = description.clone();
            }
            occurrences.entry(name).or_default().push(field);
        }
    }
    schema["type"] = json!("object");
    schema["required"] = json!(required_names);
    for (name, fields) in occurrences {
        let property = &mut schema["properties"][name];
        if let [field] = fields.as_slice() {
            *property = field.clone();
        } else if fields.iter().all(|field| field["enum"].is_array()) {
            merge_unit_variants(property, &fields);
        } else {
            *property = json!({"anyOf": fields});
        }
    }
}
