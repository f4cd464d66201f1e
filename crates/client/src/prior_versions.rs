//! The version that a receipt had when a call began, by the members' monotonic clocks
//! (`docs/protocol/clients.md`).

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vidalia_types::{
    Hash, ReceiptId,
    api::ReceiptsRequest,
    get_fault_limit, get_quorum,
    signed_answer::{AgesResponse, MAX_AGE_RECEIPTS, VersionAge},
};

use crate::{
    Client, ReadError,
    failover::driver::Verdict,
    operator_time::has_clock_stepped,
    read_exchange::{Read, Source},
    transport::{Call, parse_json},
};

/// No transfer or pledge gives a receipt this version, so the ledger rejects an operation that names it.
pub(crate) const UNPLEDGED_VERSION: u32 = u32::MAX;
/// The first interval at which members are asked again after an uncertain report. It then doubles.
const FIRST_ROUND_DURATION: Duration = Duration::from_millis(100);
/// Time after which a read no longer waits for a quorum, and the interval at which it then checks.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The device's two clocks at the start of a call.
#[derive(Clone, Copy)]
pub(crate) struct CallStart {
    pub instant: Instant,
    pub device_ms: u64,
}

impl CallStart {
    /// Returns the longest time that may have passed. The monotonic clock stops while the device is
    /// suspended.
    fn bound_elapsed_time(self, device_ms: u64) -> Duration {
        let device_time = Duration::from_millis(device_ms.saturating_sub(self.device_ms));
        match has_clock_stepped((self.instant, self.device_ms), device_ms) {
            true => self.instant.elapsed().max(device_time),
            false => self.instant.elapsed(),
        }
    }
}

/// Whether a member had its version of a receipt when the call began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Report {
    Old(u32),
    New(u32),
    Uncertain(u32),
}

impl Report {
    /// The member measured `age` between `sent` and `received`, which count from the start of the call.
    fn classify_age(age: Option<VersionAge>, sent: Duration, received: Duration) -> Self {
        let Some(VersionAge {
            version,
            age_ms,
            is_exact,
        }) = age
        else {
            return Self::New(0);
        };
        if Duration::from_millis(age_ms) >= received {
            Self::Old(version)
        } else if is_exact && Duration::from_millis(age_ms + 1) <= sent {
            Self::New(version)
        } else {
            Self::Uncertain(version)
        }
    }

    fn get_version(self) -> u32 {
        let (Self::Old(version) | Self::New(version) | Self::Uncertain(version)) = self;
        version
    }
}

fn build_ages_call(ids: &[ReceiptId]) -> Call {
    let receipts = ids.to_vec();
    Call::build_json_post(
        "/v1/receipts/ages".to_owned(),
        &ReceiptsRequest { receipts },
    )
}

fn parse_ages(body: &[u8], expected_count: usize) -> Result<Vec<Option<VersionAge>>, String> {
    let AgesResponse { ages } = parse_json(body)?;
    match ages.len() {
        count if count == expected_count => Ok(ages),
        count => Err(format!("expected {expected_count} ages, got {count}")),
    }
}

/// The report of each member about one receipt.
#[derive(Clone, Default)]
struct Reports(BTreeMap<usize, Report>);

impl Reports {
    fn add_report(&mut self, member: usize, report: Report) {
        let entry = self.0.entry(member).or_insert(report);
        if report != Report::Uncertain(entry.get_version()) {
            *entry = report;
        }
    }

    /// Returns the highest version that an honest member had reached before the call, or `None` for
    /// none, once the reports rule out a higher one that was acknowledged by then.
    fn select_version(&self, member_count: usize, needs_quorum: bool) -> Option<Option<u32>> {
        let old = self
            .0
            .values()
            .filter(|report| matches!(report, Report::Old(_)));
        let mut versions = Vec::from_iter(old.map(|report| report.get_version()));
        versions.sort_unstable();
        let fault_limit = get_fault_limit(member_count);
        let prior = versions.into_iter().nth_back(fault_limit);
        let agreeing_count = (self.0.values())
            .filter(|report| {
                matches!(report, Report::New(_)) || Some(report.get_version()) <= prior
            })
            .count();
        let is_undisputed = prior.is_some() && self.0.len() - agreeing_count <= fault_limit;
        (agreeing_count >= get_quorum(member_count) || (!needs_quorum && is_undisputed))
            .then_some(prior)
    }
}

/// The reports about each receipt of one read.
struct ReportTable {
    /// The id of the committee whose reports these are.
    committee: Option<Hash>,
    member_count: usize,
    receipts: Vec<Reports>,
}

impl ReportTable {
    fn add_response(
        &mut self,
        source: Source,
        body: &[u8],
        (sent, received): (Duration, Duration),
    ) -> Result<(), String> {
        let ages = parse_ages(body, self.receipts.len())?;
        if self.committee != source.committee {
            self.receipts.fill(Reports::default());
        }
        (self.committee, self.member_count) = (source.committee, source.count);
        for (reports, age) in self.receipts.iter_mut().zip(ages) {
            reports.add_report(source.index, Report::classify_age(age, sent, received));
        }
        Ok(())
    }

    fn has_uncertain_report(&self) -> bool {
        let mut reports = self.receipts.iter().flat_map(|reports| reports.0.values());
        reports.any(|report| matches!(report, Report::Uncertain(_)))
    }

    fn select_versions(&self, needs_quorum: bool) -> Option<Vec<Option<u32>>> {
        let select = |reports: &Reports| reports.select_version(self.member_count, needs_quorum);
        self.receipts.iter().map(select).collect()
    }
}

impl Client {
    /// Returns the version to sign for each of `ids` in a request that ends the pledges that existed at
    /// `started_at`. If a receipt has changed since, the ledger rejects that request.
    pub async fn fetch_pledge_versions(
        &self,
        ids: &[ReceiptId],
        started_at: Instant,
    ) -> Result<Vec<u32>, ReadError> {
        let start = self.build_call_start(started_at);
        let fetch_page = |ids| self.fetch_prior_versions(ids, start);
        let pages = try_join_all(ids.chunks(MAX_AGE_RECEIPTS).map(fetch_page)).await?;
        let versions = pages.into_iter().flatten();
        Ok(Vec::from_iter(
            versions.map(|version| version.unwrap_or(UNPLEDGED_VERSION)),
        ))
    }

    /// Returns the version of each of `ids` if one operator states that it had it at `started_at`.
    pub async fn fetch_start_versions(
        &self,
        ids: &[ReceiptId],
        started_at: Instant,
    ) -> Result<Vec<Option<u32>>, ReadError> {
        let start = self.build_call_start(started_at);
        let fetch_page = |ids| self.fetch_stated_versions(ids, start);
        let pages = try_join_all(ids.chunks(MAX_AGE_RECEIPTS).map(fetch_page)).await?;
        Ok(pages.concat())
    }

    pub(crate) fn build_call_start(&self, instant: Instant) -> CallStart {
        let elapsed_ms = instant.elapsed().as_millis() as u64;
        let device_ms = self.get_device_ms().saturating_sub(elapsed_ms);
        CallStart { instant, device_ms }
    }

    /// Returns the version of each of `ids` if one operator states that it had it at `start`.
    pub(crate) async fn fetch_stated_versions(
        &self,
        ids: &[ReceiptId],
        start: CallStart,
    ) -> Result<Vec<Option<u32>>, ReadError> {
        self.run_read(Read::new(build_ages_call(ids)), |source, body| {
            let sent = source.sent_at - start.instant;
            let received = start.bound_elapsed_time(self.get_device_ms());
            let ages = parse_ages(body, ids.len()).map_err(Verdict::Invalid)?;
            let select_version = |age| match Report::classify_age(age, sent, received) {
                Report::Old(version) => Some(version),
                Report::New(_) | Report::Uncertain(_) => None,
            };
            Ok(ages.into_iter().map(select_version).collect())
        })
        .await
    }

    /// Returns for each of `ids` a version that existed at `start`, or `None` if it has changed since.
    pub(crate) async fn fetch_prior_versions(
        &self,
        ids: &[ReceiptId],
        start: CallStart,
    ) -> Result<Vec<Option<u32>>, ReadError> {
        let table = &Mutex::new(ReportTable {
            committee: None,
            member_count: 1,
            receipts: vec![Reports::default(); ids.len()],
        });
        // The first read stays open for slow members, and does not return to those that have answered.
        let repeat_read = async {
            let mut duration = FIRST_ROUND_DURATION;
            loop {
                let round = async {
                    while !table.lock().has_uncertain_report() {
                        sleep(CHECK_INTERVAL).await;
                    }
                    timeout(duration, self.collect_reports(ids, start, table)).await
                };
                if let Ok(result) = round.await {
                    return result;
                }
                duration *= 2;
            }
        };
        let select_without_quorum = async {
            sleep(QUORUM_TIMEOUT).await;
            loop {
                if let Some(versions) = table.lock().select_versions(false) {
                    return versions;
                }
                sleep(CHECK_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            result = self.collect_reports(ids, start, table) => result,
            result = repeat_read => result,
            versions = select_without_quorum => Ok(versions),
        };
        result.map_err(|error| match error {
            ReadError::Unavailable { last_error } => ReadError::Unavailable {
                last_error: format!("nothing changed: the receipt's version may be newer than the call; check its holder ({last_error})"),
            },
            error => error,
        })
    }

    /// Adds the members' reports to `table` until a quorum agrees.
    async fn collect_reports(
        &self,
        ids: &[ReceiptId],
        start: CallStart,
        table: &Mutex<ReportTable>,
    ) -> Result<Vec<Option<u32>>, ReadError> {
        let call = build_ages_call(ids);
        self.run_read(Read::new(call).with_agreement(), |source, body| {
            let times = (
                source.sent_at - start.instant,
                start.bound_elapsed_time(self.get_device_ms()),
            );
            let mut table = table.lock();
            (table.add_response(source, body, times)).map_err(Verdict::Invalid)?;
            (table.select_versions(true))
                .ok_or_else(|| Verdict::Unconfirmed("too few members agree on its age".to_owned()))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::{Report::*, *};

    /// Returns the decisions for 4 members, with and without the need for a quorum.
    fn select_versions(reports: &[Report]) -> [Option<Option<u32>>; 2] {
        let reports = Reports(reports.iter().copied().enumerate().collect());
        [true, false].map(|needs_quorum| reports.select_version(4, needs_quorum))
    }

    #[test]
    fn classify_age_by_both_ends_of_the_round_trip() {
        let classify = |age_ms, is_exact| {
            let age = VersionAge {
                version: 1,
                age_ms,
                is_exact,
            };
            Report::classify_age(
                Some(age),
                Duration::from_millis(100),
                Duration::from_micros(150_500),
            )
        };
        let actual = [99, 100, 150, 151, u64::MAX].map(|age_ms| classify(age_ms, true));
        assert_eq!(actual, [New(1), Uncertain(1), Uncertain(1), Old(1), Old(1)]);
        assert_eq!(classify(0, false), Uncertain(1));
    }

    #[test]
    fn let_no_faulty_member_raise_or_lower_the_version() {
        assert_eq!(select_versions(&[Old(9), New(3), New(3)]), [None; 2]);
        assert_eq!(
            select_versions(&[Old(9), New(3), New(3), New(3)]),
            [Some(None); 2]
        );
        assert_eq!(
            select_versions(&[Old(9), Old(3), Old(3), Old(3)]),
            [Some(Some(3)); 2]
        );
        // One member lies, and one lags.
        assert_eq!(select_versions(&[Old(1), Old(2), Old(3)])[0], None);
        assert_eq!(
            select_versions(&[Old(1), Old(2), Old(3), Old(3)]),
            [Some(Some(3)); 2]
        );
    }

    #[test]
    fn select_undisputed_version_without_a_quorum() {
        assert_eq!(select_versions(&[Old(3), Old(3)]), [None, Some(Some(3))]);
        assert_eq!(
            select_versions(&[Old(2), Old(2), Uncertain(3), Uncertain(3)]),
            [None; 2]
        );
    }

    #[test]
    fn keep_certain_report_of_the_same_version() {
        let mut reports = Reports::default();
        for (report, expected) in [
            (Old(1), Old(1)),
            (Uncertain(1), Old(1)),
            (Uncertain(2), Uncertain(2)),
        ] {
            reports.add_report(0, report);
            assert_eq!(reports.0[&0], expected);
        }
    }
}
