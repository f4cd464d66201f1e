//! The OpenAPI description, which also defines the query parameters that each route accepts.

mod routes;

use std::{collections::HashMap, sync::LazyLock};

use axum::extract::{MatchedPath, Query, Request};
use serde_json::Value;
use vidalia_types::signed_answer::NONCE_PARAMETER;

use super::{ApiError, ApiResult};

/// Monitoring tools add their own parameters to these.
const UNCHECKED_PATHS: [&str; 2] = ["/readyz", "/v1/status"];

pub static OPENAPI: LazyLock<Value> = LazyLock::new(routes::build_description);

/// The names of the query parameters of each described path.
static PARAMETER_NAMES: LazyLock<HashMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let paths = OPENAPI["paths"].as_object().into_iter().flatten();
    paths
        .filter(|(path, _)| !UNCHECKED_PATHS.contains(&path.as_str()))
        .map(|(path, item)| (path.as_str(), list_parameter_names(item)))
        .collect()
});

/// Every route accepts `wait_ms`, because an immediate answer satisfies it, and a nonce.
fn list_parameter_names(path_item: &Value) -> Vec<&str> {
    let operations = path_item.as_object().into_iter().flatten();
    operations
        .filter_map(|(_, operation)| operation["parameters"].as_array())
        .flatten()
        .filter(|parameter| parameter["in"] == "query")
        .filter_map(|parameter| parameter["name"].as_str())
        .chain(["wait_ms", NONCE_PARAMETER])
        .collect()
}

/// Refuses a query parameter that the route of `request` would ignore, because its answer would
/// not be the one that the client asked for.
pub async fn check_parameters(request: Request) -> ApiResult<Request> {
    if let Some(path) = request.extensions().get::<MatchedPath>()
        && let Some(names) = PARAMETER_NAMES.get(path.as_str())
    {
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
        if let Some((name, _)) = pairs
            .iter()
            .find(|(name, _)| !names.contains(&name.as_str()))
        {
            let message = format!(
                "expected only the query parameters {}, got {name:?}",
                names.join(", ")
            );
            return Err(ApiError::from_malformed(message));
        }
    }
    Ok(request)
}
