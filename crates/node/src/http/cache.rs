//! Headers for caches and proxies.

use axum::http::{HeaderName, HeaderValue, header};

/// For a response that never changes.
pub const CACHE_FOREVER: CacheHeader = build_cache_header("public, max-age=31536000, immutable");

/// For a response that follows the newest checkpoint.
pub const CACHE_BRIEFLY: CacheHeader = build_cache_header("public, max-age=1");

pub const NO_STORE: CacheHeader = build_cache_header("no-store");

/// For a response whose head is sent before its body exists.
pub const NO_PROXY_BUFFERING: [(&str, &str); 1] = [("x-accel-buffering", "no")];

/// A `Cache-Control` header, as a part of a response.
pub type CacheHeader = [(HeaderName, HeaderValue); 1];

const fn build_cache_header(value: &'static str) -> CacheHeader {
    [(header::CACHE_CONTROL, HeaderValue::from_static(value))]
}
