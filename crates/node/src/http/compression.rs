//! Optional gzip encoding of a response whose head is sent before its body exists.

use std::io::Write;

use axum::{
    body::Bytes,
    http::{HeaderMap, HeaderName, header},
};
use flate2::{Compression, write::GzEncoder};

pub const GZIP_ENCODING: [(HeaderName, &str); 1] = [(header::CONTENT_ENCODING, "gzip")];

/// Returns whether `Accept-Encoding` lists gzip without a weight, as HTTP libraries do.
pub fn is_gzip_accepted(headers: &HeaderMap) -> bool {
    let values = headers.get_all(header::ACCEPT_ENCODING).into_iter();
    let mut codings = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
    codings.any(|coding| coding.trim().eq_ignore_ascii_case("gzip"))
}

pub fn encode_gzip(bytes: &[u8]) -> Bytes {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    let result = encoder.write_all(bytes).and_then(|()| encoder.finish());
    result.expect("a write to memory succeeds").into()
}
