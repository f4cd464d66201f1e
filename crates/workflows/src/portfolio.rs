//! Portfolio proofs of any size. Their pages are in a temporary file, and one at a time in memory.

use std::{
    fmt,
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    sync::{Mutex, PoisonError},
};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer},
    ser::{self, SerializeSeq},
};
use serde_json::value::RawValue;
use tempfile::SpooledTempFile;
use vidalia_client::{Client, ProofTarget};
use vidalia_types::{AccountId, Checkpoint, CountsProof, StateSummary, decode, encode};
use vidalia_verify::{
    BatchProof, Freshness, PortfolioProof, PortfolioTally, ProofPage, Verifier, VerifyError,
    parse_document, parse_large_document,
};

use crate::{WorkflowError, claim::build_malformed_error};

/// Fewer bytes of pages than this need no file.
const MAX_MEMORY_BYTES: usize = 16 << 20;

/// The pages of a proof.
#[derive(Debug)]
pub struct PageSpool {
    file: Mutex<SpooledTempFile>,
    page_lengths: Vec<usize>,
    /// The first failure to write a page.
    error: Option<io::Error>,
}

impl Default for PageSpool {
    fn default() -> Self {
        Self {
            file: SpooledTempFile::new(MAX_MEMORY_BYTES).into(),
            page_lengths: Vec::new(),
            error: None,
        }
    }
}

impl Extend<ProofPage> for PageSpool {
    fn extend<I: IntoIterator<Item = ProofPage>>(&mut self, pages: I) {
        let file = self.file.get_mut().unwrap_or_else(PoisonError::into_inner);
        for bytes in pages.into_iter().map(|page| encode(&page)) {
            self.page_lengths.push(bytes.len());
            if self.error.is_none() {
                self.error = file.write_all(&bytes).err();
            }
        }
    }
}

impl PageSpool {
    /// Returns `self` if it has every page that it was given.
    fn finish_writes(mut self) -> io::Result<Self> {
        let Some(error) = self.error.take() else {
            return Ok(self);
        };
        let directory = std::env::temp_dir();
        let message = format!(
            "cannot write a temporary file in {}: {error}",
            directory.display()
        );
        Err(io::Error::new(error.kind(), message))
    }

    pub fn iterate_pages(&self) -> impl Iterator<Item = io::Result<ProofPage>> {
        let mut offset = 0;
        self.page_lengths.iter().map(move |length| {
            let mut bytes = vec![0; *length];
            let mut file = self.file.lock().unwrap_or_else(PoisonError::into_inner);
            file.seek(SeekFrom::Start(offset))?;
            file.read_exact(&mut bytes)?;
            offset += *length as u64;
            decode(&bytes).map_err(io::Error::other)
        })
    }
}

impl Serialize for PageSpool {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.page_lengths.len()))?;
        for page in self.iterate_pages() {
            list.serialize_element(&page.map_err(ser::Error::custom)?)?;
        }
        list.end()
    }
}

impl<'de> Visitor<'de> for PageSpool {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of pages")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(text) = list.next_element::<Box<RawValue>>()? {
            self.extend([parse_large_document(text.get().as_bytes()).map_err(de::Error::custom)?]);
        }
        Ok(self)
    }
}

impl<'de> Deserialize<'de> for PageSpool {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

/// Reads a `T` only from a JSON object. A derived structure also accepts an array.
struct ObjectVisitor<T>(std::marker::PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
        T::deserialize(MapAccessDeserializer::new(fields))
    }
}

fn read_object<'de, D: Deserializer<'de>, T: Deserialize<'de>>(source: D) -> Result<T, D::Error> {
    source.deserialize_map(ObjectVisitor(std::marker::PhantomData))
}

/// Reads a small field by the strict rules of `parse_document`.
fn read_field<'de, D, T>(source: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Serialize + de::DeserializeOwned,
{
    let text = Box::<RawValue>::deserialize(source)?;
    parse_document(text.get().as_bytes()).map_err(de::Error::custom)
}

/// A `BatchProof` whose pages are a `P`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpooledBatch<P = PageSpool> {
    format_version: u8,
    #[serde(deserialize_with = "read_field")]
    pub checkpoint: Checkpoint,
    #[serde(deserialize_with = "read_field")]
    pub state: StateSummary,
    pub pages: P,
}

/// A `PortfolioProof` whose pages are a `P`. It has the same JSON form.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, bound(deserialize = "P: Deserialize<'de>"))]
pub struct SpooledPortfolio<P = PageSpool> {
    format_version: u8,
    pub account: AccountId,
    #[serde(deserialize_with = "read_field")]
    counts: CountsProof,
    #[serde(deserialize_with = "read_object")]
    pub receipts: SpooledBatch<P>,
}

fn parse_portfolio<P: de::DeserializeOwned>(
    input: impl Read,
) -> serde_json::Result<SpooledPortfolio<P>> {
    let mut source =
        serde_json::Deserializer::from_reader(BufReader::with_capacity(1 << 16, input));
    let portfolio = read_object(&mut source)?;
    source.end().map(|()| portfolio)
}

/// Returns whether `input` has the fields of a portfolio proof.
pub fn is_portfolio(input: impl Read) -> bool {
    parse_portfolio::<IgnoredAny>(input).is_ok()
}

impl SpooledPortfolio {
    /// Returns a verified proof of all active receipts that `account` holds or has in pledge.
    pub async fn fetch_proof(
        client: &Client,
        account: AccountId,
        target: ProofTarget,
    ) -> Result<Self, WorkflowError> {
        let (proof, pages): (_, PageSpool) = client.stream_portfolio(account, target).await?;
        let BatchProof {
            format_version,
            checkpoint,
            state,
            ..
        } = proof.receipts;
        Ok(Self {
            format_version: proof.format_version,
            account,
            counts: proof.counts,
            receipts: SpooledBatch {
                format_version,
                checkpoint,
                state,
                pages: pages.finish_writes()?,
            },
        })
    }

    /// Returns the proof in `input` if it has every receipt in the portfolio of `account`. The outer
    /// error is one of `input` or of the temporary file.
    pub fn verify_input(
        verifier: &Verifier,
        input: impl Read,
        account: AccountId,
        freshness: Freshness,
    ) -> io::Result<Result<Self, VerifyError>> {
        let mut portfolio: Self = match parse_portfolio(input) {
            Err(error) if error.is_io() => return Err(error.into()),
            Err(error) => return Ok(Err(build_malformed_error(error))),
            Ok(portfolio) => portfolio,
        };
        portfolio.receipts.pages = portfolio.receipts.pages.finish_writes()?;
        let mut tally = PortfolioTally::new(account);
        for page in portfolio.receipts.pages.iterate_pages() {
            tally.add_page(&page?, &portfolio.receipts.state);
        }
        let result =
            verifier.verify_portfolio_tally(&portfolio.copy_without_pages(), tally, freshness);
        Ok(result.map(|()| portfolio))
    }

    pub(crate) fn copy_without_pages(&self) -> PortfolioProof {
        let SpooledBatch {
            format_version,
            checkpoint,
            state,
            ..
        } = self.receipts;
        PortfolioProof {
            format_version: self.format_version,
            account: self.account,
            counts: self.counts.clone(),
            receipts: BatchProof {
                format_version,
                checkpoint,
                state,
                pages: Vec::new(),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;
    use vidalia_types::Period;
    use vidalia_verify::GroupKey;

    use super::*;

    #[test]
    fn return_expected_result_of_each_shared_portfolio_case() {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../packages/vectors/history.json")).unwrap();
        let key = vectors["group_key"].as_str().unwrap().parse().unwrap();
        let (verifier, mut case_count) = (Verifier::new(GroupKey::parse(&key).unwrap()), 0);
        for case in vectors["cases"].as_array().unwrap() {
            let document = &vectors["documents"][case["document"].as_str().unwrap()];
            if document["kind"] != "portfolio_proof" {
                continue;
            }
            let get_argument = |name| {
                [case, document, &vectors]
                    .iter()
                    .find_map(|item| item[name].as_u64())
            };
            let mut text = document["text"].as_str().unwrap().to_owned();
            if let Ok((offset, length, inserted)) =
                <(usize, usize, String)>::deserialize(&case["edit"])
            {
                text.replace_range(offset..offset + length, &inserted);
            }
            let current = Freshness::Current {
                now_ms: get_argument("now_ms").unwrap(),
            };
            let freshness = (get_argument("period").map(Period)).map_or(current, Freshness::Period);
            let account = AccountId(get_argument("id").unwrap() as u32);
            match SpooledPortfolio::verify_input(&verifier, text.as_bytes(), account, freshness)
                .unwrap()
            {
                Ok(proof) => {
                    assert_eq!(case["result"], "valid", "{}", case["name"]);
                    assert_eq!(serde_json::json!(proof), text.parse::<Value>().unwrap());
                }
                Err(error) => {
                    let expected = case["result"].as_str().unwrap();
                    assert!(
                        [error.get_code(), "invalid"].contains(&expected),
                        "{}: {error}",
                        case["name"]
                    );
                }
            }
            case_count += 1;
        }
        assert!(case_count > 50, "{case_count}");
    }
}
