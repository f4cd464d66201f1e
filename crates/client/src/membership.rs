//! The number of listed operators that includes an honest one, if the registry file is stale.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;
use vidalia_types::{
    Committee, OperatorId, Period, RegistryId, RequestId,
    api::{InfoResponse, RegistryOperator},
    get_fault_limit,
    signed_history::{HISTORY_NAMESPACE, SignedHistory, build_history_message},
};

/// Time after which the committee is read again.
const COMMITTEE_LIFETIME: Duration = Duration::from_secs(60);

/// The `api_url`, without a trailing slash, and the id of each member.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct MemberUrls(BTreeMap<String, Option<OperatorId>>);

impl MemberUrls {
    pub fn from_info(info: InfoResponse) -> Self {
        let get_entry = |member: &RegistryOperator| {
            (member.api_url.trim_end_matches('/').to_owned(), member.id)
        };
        Self(info.operators.iter().map(get_entry).collect())
    }

    /// Returns the number of `listed_urls` that must give an answer without a proof. A URL that no
    /// member has counts as faulty, in addition to the faulty members. A file without any member's URL
    /// reaches the operators under other names, so its `listed_ids` identify the members.
    pub fn count_required_answers(
        &self,
        listed_urls: &[String],
        listed_ids: &BTreeSet<OperatorId>,
    ) -> usize {
        let member_count = match listed_urls
            .iter()
            .filter(|url| self.0.contains_key(*url))
            .count()
        {
            0 => listed_ids
                .iter()
                .filter(|id| self.0.values().any(|other| *other == Some(**id)))
                .count(),
            count => count,
        };
        let foreign_count = listed_urls.len() - member_count;
        (get_fault_limit(self.0.len()) + foreign_count + 1).clamp(
            get_fault_limit(listed_urls.len()) + 1,
            count_committee_confirmations(listed_urls.len()),
        )
    }
}

/// Returns the number of operators that must state the committee. It includes an honest member while
/// under a third of the `listed_count` operators are faulty and under a third more are removed.
pub(crate) fn count_committee_confirmations(listed_count: usize) -> usize {
    2 * get_fault_limit(listed_count) + 1
}

/// The members under the checkpoint of `period`.
pub(crate) struct ProvedCommittee {
    pub committee: Committee,
    pub registry_id: RegistryId,
    pub period: Period,
}

impl ProvedCommittee {
    /// Returns whether a member has signed `answer` for request `id`.
    pub fn is_signed_by_member(&self, id: &RequestId, answer: &SignedHistory) -> bool {
        let key = &answer.identity_key;
        let message = build_history_message(&self.registry_id, id, &answer.history);
        (self.committee.members.iter()).any(|member| member.identity_key == *key)
            && vidalia_crypto::verify_signature(key, HISTORY_NAMESPACE, &message, &answer.signature)
    }
}

/// The last confirmed committee, and the time of its confirmation.
pub(crate) struct CommitteeCache<T>(Mutex<Option<(T, Instant)>>);

impl<T: Clone> CommitteeCache<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get_committee(&self) -> Option<T> {
        let (committee, confirmed_at) = self.0.lock().clone()?;
        (confirmed_at.elapsed() < COMMITTEE_LIFETIME).then_some(committee)
    }

    pub fn set_committee(&self, committee: T) {
        *self.0.lock() = Some((committee, Instant::now()));
    }
}
