//! Unproved answers, which count only when more operators give them than can be faulty.

use serde::de::DeserializeOwned;
use vidalia_types::{
    RegistryId,
    api::{ErrorResponse, InfoResponse},
    hash_parts,
    queries::AnswerDigest,
};

use crate::{
    Client, ReadError,
    failover::driver::Verdict,
    membership::{MemberUrls, count_committee_confirmations},
    read_exchange::Read,
    tally::Tally,
    transport::{Call, parse_json},
};

const INFO_PATH: &str = "/v1/info";

impl Client {
    /// Returns the registry id: that of the registry file, or else one that is confirmed by an
    /// honest operator.
    pub async fn get_registry_id(&self) -> Result<RegistryId, ReadError> {
        // No request that is signed for a false id can apply, so the committee is not read first.
        let select = |info: InfoResponse| info.registry_id;
        let fetch = || self.fetch_confirmed_json(INFO_PATH, select, |_| self.get_agreement_count());
        let registry_id = self.shared.registry_id.get_or_try_init(fetch).await?;
        Ok(*registry_id)
    }

    /// Returns `select` of the JSON at `path` once so many operators agree on it that one of them
    /// is honest. That operator may lag behind the others.
    pub async fn fetch_agreed_json<T: DeserializeOwned, U: Clone + PartialEq>(
        &self,
        path: &str,
        select: impl Fn(T) -> U,
    ) -> Result<U, ReadError> {
        let required_count = self.fetch_required_count().await?;
        let mut result = self
            .fetch_confirmed_json(path, select, |_| required_count)
            .await;
        if required_count > self.get_agreement_count()
            && let Err(
                ReadError::Refused(ErrorResponse { message: text, .. })
                | ReadError::Unavailable { last_error: text },
            ) = &mut result
        {
            *text += &format!(
                "; {required_count} operators must agree, because the registry file differs from {INFO_PATH}"
            );
        }
        result
    }

    /// Returns the least number of listed operators that includes an honest member of the current
    /// committee.
    pub(crate) async fn fetch_required_count(&self) -> Result<usize, ReadError> {
        let listed_urls = self.shared.driver.transport.list_operator_urls();
        let confirmation_count = count_committee_confirmations(listed_urls.len());
        if confirmation_count == self.get_agreement_count() {
            // A list of under 4 operators tolerates no fault, whatever the committee.
            return Ok(confirmation_count);
        }
        if let Some(committee) = self.shared.committee.get_committee() {
            return Ok(committee.count_required_answers(&listed_urls, &self.shared.listed_ids));
        }
        let get_count = |_: &_| confirmation_count;
        let read = Read::from_path(INFO_PATH).without_refusals();
        let committee = (self
            .run_confirmed_read(read, MemberUrls::from_info, get_count)
            .await)
            .map_err(|error| match error {
                ReadError::Unavailable { last_error } => ReadError::Unavailable {
                    last_error: format!(
                        "too few operators of the registry file confirm the committee: {last_error}"
                    ),
                },
                error => error,
            })?;
        let required_count =
            committee.count_required_answers(&listed_urls, &self.shared.listed_ids);
        self.shared.committee.set_committee(committee);
        Ok(required_count)
    }

    /// Returns `select` of the JSON at `path` once `get_required_count` of that value operators
    /// agree on it.
    pub(crate) async fn fetch_confirmed_json<T: DeserializeOwned, U: Clone + PartialEq>(
        &self,
        path: &str,
        select: impl Fn(T) -> U,
        get_required_count: impl Fn(&U) -> usize,
    ) -> Result<U, ReadError> {
        self.run_confirmed_read(Read::from_path(path), select, get_required_count)
            .await
    }

    async fn run_confirmed_read<T: DeserializeOwned, U: Clone + PartialEq>(
        &self,
        read: Read,
        select: impl Fn(T) -> U,
        get_required_count: impl Fn(&U) -> usize,
    ) -> Result<U, ReadError> {
        let mut tally = Tally::new();
        self.run_read(read.with_agreement(), |operator, body| {
            let answer = select(parse_json(body).map_err(Verdict::Invalid)?);
            let required_count = get_required_count(&answer);
            let count = tally.add_answer(operator, answer.clone());
            if count < required_count {
                let description = format!("{count} operators agree, expected {required_count}");
                return Err(Verdict::Unconfirmed(description));
            }
            Ok(answer)
        })
        .await
    }

    /// Returns the JSON at `path`, which has a query and names a checkpoint or a height. More
    /// operators than can be faulty state its digest, and one of them sends it.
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
