//! The bearer token that callers must send.

use std::path::Path;

use axum::http::{HeaderMap, header};
use constant_time_eq::constant_time_eq_32;
use vidalia_system::files::{FileError, read_limited_text};
use vidalia_types::{Hash, hash_parts};

use crate::error::{ApiError, ApiResult, ErrorCode};

const MAX_TOKEN_BYTES: u64 = 4_096;
const ADVISED_TOKEN_BYTES: usize = 32;

/// The hash of the token, so that the time of a comparison reveals neither its bytes nor its length.
#[derive(Clone, Copy)]
pub struct BearerToken(Hash);

impl BearerToken {
    /// Reads one word of visible ASCII characters. An error never quotes the content.
    pub fn load_file(path: &Path) -> Result<Self, FileError> {
        let text = read_limited_text(path, MAX_TOKEN_BYTES)?;
        let token = text.trim();
        if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let message = "expected one word of visible ASCII characters, such as the output of `openssl rand -hex 32`";
            return Err(FileError::new(path, message));
        }
        if token.len() < ADVISED_TOKEN_BYTES {
            tracing::warn!(
                "the token has fewer than {ADVISED_TOKEN_BYTES} characters, so a caller may guess it"
            );
        }
        Ok(Self(hash_parts(&[token.as_bytes()])))
    }

    pub(crate) fn check_headers(&self, headers: &HeaderMap) -> ApiResult<()> {
        let text = (headers.get(header::AUTHORIZATION)).and_then(|value| value.to_str().ok());
        let is_valid = text
            .and_then(|text| text.split_once(' '))
            .is_some_and(|(scheme, token)| {
                let actual = hash_parts(&[token.trim().as_bytes()]);
                scheme.eq_ignore_ascii_case("bearer") && constant_time_eq_32(&actual.0, &self.0.0)
            });
        let message =
            "expected the header `Authorization: Bearer TOKEN` with the content of --token-file";
        is_valid
            .then_some(())
            .ok_or_else(|| ApiError::new(ErrorCode::Unauthorized, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_only_the_whole_token_and_refuse_a_file_without_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let load_token = |text: &str| {
            std::fs::write(&file, text).unwrap();
            BearerToken::load_file(file.path())
        };
        for text in ["", " \n", "two words", "two\nlines", "é"] {
            assert!(load_token(text).is_err(), "{text:?}");
        }
        let token = load_token("abcdef\r\n").unwrap();
        let is_accepted = |value: &str| {
            let headers = HeaderMap::from_iter([(header::AUTHORIZATION, value.parse().unwrap())]);
            token.check_headers(&headers).is_ok()
        };
        assert_eq!(
            ["Bearer abcdef", "bearer  abcdef"].map(is_accepted),
            [true; 2]
        );
        let refused = [
            "abcdef",
            "Bearer ",
            "Bearer abcde",
            "Bearer abcdefg",
            "Bearer ABCDEF",
            "Basic abcdef",
        ];
        assert_eq!(refused.map(is_accepted), [false; 6]);
        assert!(token.check_headers(&HeaderMap::new()).is_err());
    }
}
