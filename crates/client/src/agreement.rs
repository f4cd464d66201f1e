//! Unproved answers, which count only when more members sign them than can be faulty.

use serde::de::DeserializeOwned;
use vidalia_types::{get_fault_limit, hash_parts, queries::AnswerDigest};

use crate::{
    Client, ReadError,
    failover::driver::Verdict,
    read_exchange::{CommitteeCounts, Read},
    tally::Tally,
    transport::{Call, parse_json},
};

impl Client {
    /// Returns `select` of the JSON at `path` once so many members agree on it that one of them is
    /// honest. That member may lag behind the others.
    pub async fn fetch_agreed_json<T: DeserializeOwned, U: Clone + PartialEq>(
        &self,
        path: &str,
        select: impl Fn(T) -> U,
    ) -> Result<U, ReadError> {
        self.fetch_confirmed_json(path, select, |_, member_count| {
            get_fault_limit(member_count) + 1
        })
        .await
    }

    /// Returns `select` of the JSON at `path` once as many members agree on it as `get_required_count`
    /// returns for that value and the number of members.
    pub(crate) async fn fetch_confirmed_json<T: DeserializeOwned, U: Clone + PartialEq>(
        &self,
        path: &str,
        select: impl Fn(T) -> U,
        get_required_count: impl Fn(&U, usize) -> usize,
    ) -> Result<U, ReadError> {
        let mut tallies = CommitteeCounts::<Tally<U>>::default();
        self.run_read(Read::from_path(path).with_agreement(), |source, body| {
            let answer = select(parse_json(body).map_err(Verdict::Invalid)?);
            let required_count = get_required_count(&answer, source.count);
            let count = tallies.select_counts(source).add_answer(source.index, answer.clone());
            if count < required_count {
                return Err(Verdict::Unconfirmed(format!(
                    "{count} members have signed the answer, expected {required_count}; check that the registry file lists every member"
                )));
            }
            Ok(answer)
        })
        .await
    }

    /// Returns the JSON at `path`, which has a query and names a checkpoint or a height. More
    /// members than can be faulty sign its digest, and any operator sends it.
    pub(crate) async fn fetch_agreed_document<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<T, ReadError> {
        let select = |answer: AnswerDigest| answer.digest;
        let expected = self
            .fetch_agreed_json(&format!("{path}&digest=true"), select)
            .await?;
        let read = self.run_read(Read::from_path(path).with_optional_data(), |_, body| {
            let actual = hash_parts(&[body]);
            if actual != expected {
                let description =
                    format!("expected an answer with digest {expected}, got {actual}");
                return Err(Verdict::Unconfirmed(description));
            }
            parse_json(body).map_err(Verdict::Invalid)
        });
        read.await
    }

    /// Returns the JSON at `path` from the first operator that answers, and may lie.
    pub async fn fetch_unverified_json<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<T, ReadError> {
        let read = Read::new(Call::build_get(path.to_owned()));
        self.run_read(read, |_, body| parse_json(body).map_err(Verdict::Invalid))
            .await
    }

    /// Returns the unverified JSON at `path` from the operator at `index`, without failover.
    pub async fn fetch_operator_json<T: DeserializeOwned>(
        &self,
        index: usize,
        path: &str,
    ) -> Result<T, ReadError> {
        let operator = index % self.get_operator_count();
        let call = Call::build_get(path.to_owned());
        let reply = self.shared.driver.transport.send_call(operator, call).await;
        let body = reply.and_then(|reply| reply.content.map_err(|error| error.to_string()));
        body.and_then(|body| parse_json(&body))
            .map_err(|last_error| ReadError::Unavailable { last_error })
    }
}
