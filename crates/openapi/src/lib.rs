//! Assembles an OpenAPI 3.1 document from the types of its routes.

mod schemas;

use schemars::{JsonSchema, Schema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};

use self::schemas::{list_required_names, simplify_input_schema, simplify_schema};

const BINARY_CONTENT_TYPE: &str = "application/octet-stream";

pub struct Document {
    generator: SchemaGenerator,
    input_generator: SchemaGenerator,
    /// The query parameters that routes refer to, by name.
    shared_parameters: Map<String, Value>,
    root: Value,
}

/// One method of one path of a [`Document`].
pub struct Route<'a> {
    generator: &'a mut SchemaGenerator,
    input_generator: &'a mut SchemaGenerator,
    shared_parameters: &'a Map<String, Value>,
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
    pub fn new(title: &str, introduction: &str) -> Self {
        let version = env!("CARGO_PKG_VERSION");
        let info = json!({"title": title, "version": version, "description": introduction});
        Self {
            generator: create_settings().for_serialize().into_generator(),
            input_generator: create_settings().into_generator(),
            shared_parameters: Map::new(),
            root: json!({"openapi": "3.1.0", "info": info}),
        }
    }

    /// Makes each field of `T` a component, to which later routes with that query parameter refer.
    pub fn share_parameters<T: JsonSchema>(&mut self) {
        for parameter in list_parameters::<T>(&mut self.generator) {
            let name = parameter["name"].as_str().unwrap_or_default().to_owned();
            self.shared_parameters.insert(name, parameter);
        }
    }

    /// Declares that each route needs a bearer token, unless it is [`Route::without_token`].
    pub fn require_bearer_token(&mut self) {
        self.root["security"] = json!([{"token": []}]);
        self.root["components"]["securitySchemes"]["token"] =
            json!({"type": "http", "scheme": "bearer"});
    }

    /// Declares a `POST` request with a `T` that the server sends.
    pub fn add_webhook<T: JsonSchema>(&mut self, name: &str, description: &str) {
        let content = build_content::<T>(&mut self.generator);
        self.root["webhooks"][name]["post"] = json!({
            "description": description,
            // Without a tag, a generator overwrites the class of the untagged routes with this one.
            "tags": ["events"],
            "security": [],
            "requestBody": {"required": true, "content": content},
            "responses": {"2XX": {"description": "The receiver has stored the event"}},
        });
    }

    /// `request_line` has a method and a path, such as `GET /readyz`.
    pub fn add_route(&mut self, request_line: &'static str, id: &str, summary: &str) -> Route<'_> {
        let (method, path) = request_line.split_once(' ').expect("a method and a path");
        let operation = &mut self.root["paths"][path][method.to_lowercase()];
        (operation["operationId"], operation["summary"]) = (json!(id), json!(summary));
        operation["responses"]["default"] = json!({"$ref": "#/components/responses/Error"});
        Route {
            generator: &mut self.generator,
            input_generator: &mut self.input_generator,
            shared_parameters: &self.shared_parameters,
            path,
            operation,
        }
    }

    /// Returns the description, in which the body of an error is an `E`.
    pub fn into_json<E: JsonSchema>(mut self) -> Value {
        let components = &mut self.root["components"];
        components["responses"]["Error"] = json!({
            "description": "An error. Statuses 429 and 503 have a Retry-After header.",
            "content": build_content::<E>(&mut self.generator),
        });
        components["parameters"] = self.shared_parameters.into();
        for (mut generator, simplify) in [
            (self.input_generator, simplify_input_schema as fn(_) -> _),
            (self.generator, simplify_schema),
        ] {
            for (name, definition) in generator.take_definitions(false) {
                let schema = Schema::try_from(definition).expect("a definition is a schema");
                components["schemas"][name] = simplify(schema).to_value();
            }
        }
        self.root
    }
}

impl Route<'_> {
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
            let name = parameter["name"].as_str().unwrap_or_default();
            if self.shared_parameters.contains_key(name) {
                self.add_parameter(json!({"$ref": format!("#/components/parameters/{name}")}));
            } else if !refused_names.contains(&name) {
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

    /// Like `with_body`, for a type that is only parsed: an optional field may be absent or null.
    pub fn with_input_body<T: JsonSchema>(self) -> Self {
        let schema = simplify_input_schema(self.input_generator.subschema_for::<T>());
        let content = json!({"application/json": {"schema": schema}});
        self.operation["requestBody"] = json!({"required": true, "content": content});
        self
    }

    pub fn without_token(self) -> Self {
        self.operation["security"] = json!([]);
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
