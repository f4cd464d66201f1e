//! The number of listed operators that includes an honest one, if the registry file is stale.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;
use vidalia_types::{
    OperatorId,
    api::{InfoResponse, RegistryOperator},
    get_fault_limit,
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

/// The last confirmed committee, and the time of its confirmation.
#[derive(Default)]
pub(crate) struct CommitteeCache(Mutex<Option<(MemberUrls, Instant)>>);

impl CommitteeCache {
    pub fn get_committee(&self) -> Option<MemberUrls> {
        let (committee, confirmed_at) = self.0.lock().clone()?;
        (confirmed_at.elapsed() < COMMITTEE_LIFETIME).then_some(committee)
    }

    pub fn set_committee(&self, committee: MemberUrls) {
        *self.0.lock() = Some((committee, Instant::now()));
    }
}
