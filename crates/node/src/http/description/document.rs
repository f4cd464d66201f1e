//! Assembles an OpenAPI 3.1 document from the types of its routes.

use schemars::{JsonSchema, Schema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};
use vidalia_types::api::{BINARY_CONTENT_TYPE, ErrorResponse, WaitQuery};

use super::schemas::{list_required_names, simplify_schema};

const INTRODUCTION: &str = "Checkpoints, proofs and acknowledgments verify under the group key. \
    Every other answer rests on one operator's word, which it signs in a last member \
    `answer_signature` if the call has the query parameter `answer_nonce`, of 16 bytes. Byte \
    strings are lowercase hex.";

pub struct Document {
    generator: SchemaGenerator,
    paths: Value,
}

/// One method of one path of a [`Document`].
pub struct Route<'a> {
    generator: &'a mut SchemaGenerator,
    path: &'static str,
    operation: &'a mut Value,
}

fn create_settings() -> SchemaSettings {
    SchemaSettings::draft2020_12()
        .with(|settings| settings.definitions_path = "/components/schemas".into())
}

fn build_content<T: JsonSchema>(generator: &mut SchemaGenerator) -> Value {
    json!({"application/json": {"schema": simplify_schema(generator.subschema_for::<T>())}})
}

/// Returns a parameter for each field of `T`, in the order of declaration, which generators use for
/// positional arguments.
fn list_parameters<T: JsonSchema>(generator: &mut SchemaGenerator) -> Vec<Value> {
    let accepted = simplify_schema(T::json_schema(&mut create_settings().into_generator()));
    let required_names = list_required_names(accepted.as_value());
    // `properties` is sorted, but the serialized form requires every field, in order.
    let names = list_required_names(T::json_schema(generator).as_value());
    let build_parameter = |name: String| {
        let mut schema = accepted.as_value()["properties"][&name].clone();
        let description = (schema.as_object_mut()).and_then(|fields| fields.remove("description"));
        json!({
            "name": name,
            "in": "query",
            "required": required_names.contains(&name),
            "description": description.unwrap_or(json!("")),
            "schema": schema,
        })
    };
    names.into_iter().map(build_parameter).collect()
}

impl Document {
    pub fn new() -> Self {
        Self {
            generator: create_settings().for_serialize().into_generator(),
            paths: json!({}),
        }
    }

    pub fn add_route(&mut self, method: &str, path: &'static str, id: &str) -> Route<'_> {
        let operation = &mut self.paths[path][method];
        operation["operationId"] = json!(id);
        operation["responses"]["default"] = json!({"$ref": "#/components/responses/Error"});
        Route {
            generator: &mut self.generator,
            path,
            operation,
        }
    }

    pub fn into_json(mut self) -> Value {
        let error = json!({
            "description": "An error. Statuses 429 and 503 have a Retry-After header.",
            "content": build_content::<ErrorResponse>(&mut self.generator),
        });
        let wait_ms = list_parameters::<WaitQuery>(&mut self.generator).remove(0);
        let definitions = self.generator.take_definitions(false).into_iter();
        let schemas = Map::from_iter(definitions.map(|(name, definition)| {
            let schema = Schema::try_from(definition).expect("a definition is a schema");
            (name, simplify_schema(schema).to_value())
        }));
        json!({
            "openapi": "3.1.0",
            "info": {"title": "Vidalia operator API", "version": "1", "description": INTRODUCTION},
            "paths": self.paths,
            "components": {
                "parameters": {"wait_ms": wait_ms},
                "responses": {"Error": error},
                "schemas": schemas,
            },
        })
    }
}

impl Route<'_> {
    pub fn with_summary(self, summary: &str) -> Self {
        self.operation["summary"] = json!(summary);
        self
    }

    pub fn with_description(self, description: &str) -> Self {
        self.operation["description"] = json!(description);
        self
    }

    fn add_parameter(&mut self, parameter: Value) {
        match &mut self.operation["parameters"] {
            Value::Array(parameters) => parameters.push(parameter),
            absent => *absent = json!([parameter]),
        }
    }

    /// Declares that the one parameter of the path is a `T`.
    pub fn with_path<T: JsonSchema>(mut self) -> Self {
        let name = self.path.split(['{', '}']).nth(1);
        let name = name.expect("the path has a parameter");
        let schema = simplify_schema(self.generator.subschema_for::<T>());
        self.add_parameter(json!({"name": name, "in": "path", "required": true, "schema": schema}));
        self
    }

    /// Declares each field of `T` as a query parameter.
    pub fn with_query<T: JsonSchema>(self) -> Self {
        self.with_query_except::<T>(&[])
    }

    pub fn with_query_except<T: JsonSchema>(mut self, refused_names: &[&str]) -> Self {
        for parameter in list_parameters::<T>(self.generator) {
            if parameter["name"] == "wait_ms" {
                self.add_parameter(json!({"$ref": "#/components/parameters/wait_ms"}));
            } else if !refused_names.iter().any(|name| parameter["name"] == *name) {
                self.add_parameter(parameter);
            }
        }
        self
    }

    pub fn with_body<T: JsonSchema>(self) -> Self {
        let content = build_content::<T>(self.generator);
        self.operation["requestBody"] = json!({"required": true, "content": content});
        self
    }

    pub fn with_response<T: JsonSchema>(self, status: u16, description: &str) -> Self {
        let content = build_content::<T>(self.generator);
        self.operation["responses"][status.to_string()] =
            json!({"description": description, "content": content});
        self
    }

    /// Declares a response whose body a client does not parse.
    pub fn with_text_response(self, description: &str) -> Self {
        self.operation["responses"]["200"] = json!({"description": description});
        self
    }

    pub fn with_event_stream(self, description: &str) -> Self {
        let content = json!({"text/event-stream": {"schema": {"type": "string"}}});
        self.operation["responses"]["200"] =
            json!({"description": description, "content": content});
        self
    }

    /// Adds the Borsh form of the body and of the response, after they are declared.
    pub fn with_binary_format(self) -> Self {
        let binary = json!({"schema": {"type": "string", "format": "binary"}});
        self.operation["requestBody"]["content"][BINARY_CONTENT_TYPE] = binary.clone();
        self.operation["responses"]["200"]["content"][BINARY_CONTENT_TYPE] = binary;
        self
    }

    /// Declares no error response, so that a generated function has one result type.
    pub fn without_errors(self) -> Self {
        if let Some(responses) = self.operation["responses"].as_object_mut() {
            responses.remove("default");
        }
        self
    }
}
