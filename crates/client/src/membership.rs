//! The number of listed operators that includes an honest one, if the registry file is stale.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;
use vidalia_types::{api::InfoResponse, get_fault_limit};

/// Time after which the committee is read again.
const COMMITTEE_LIFETIME: Duration = Duration::from_secs(60);

/// The `api_url` of each member, without a trailing slash.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct MemberUrls(BTreeSet<String>);

impl MemberUrls {
    pub fn from_info(info: InfoResponse) -> Self {
        let urls = info.operators.iter();
        Self((urls.map(|member| member.api_url.trim_end_matches('/').to_owned())).collect())
    }

    /// Returns the number of `listed_urls` that must give an answer without a proof. A URL that no
    /// member has counts as faulty, in addition to the faulty members.
    pub fn count_required_answers(&self, listed_urls: &[String]) -> usize {
        let foreign_count = listed_urls
            .iter()
            .filter(|url| !self.0.contains(*url))
            .count();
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
