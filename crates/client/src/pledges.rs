//! The version of the pledge that existed when a release or an enforcement began
//! (`docs/protocol/clients.md`).

use std::collections::BTreeMap;

use tokio::{
    sync::OnceCell,
    time::{Instant, timeout},
};
use vidalia_types::{
    Acknowledgment, Period, Receipt, ReceiptId, ReceiptProof,
    api::{ReceiptsRequest, ReceiptsResponse},
    encode, get_quorum,
    limits::{MAX_CLOCK_LEAD_MS, PERIOD_MS},
    queries::{ChangeFilter, PageQuery, get_first_cursor},
};

use crate::{
    Client, ProofTarget, ReadError,
    account_feed::PAGE_LENGTH,
    clock::MEASUREMENT_TIMEOUT,
    failover::driver::Verdict,
    freshness::MAX_LIVE_READ_DURATION,
    operator_time::compute_start_time,
    read_exchange::Read,
    transport::{Call, parse_binary},
};

/// No pledge gives a receipt this version, so the ledger rejects a release or enforcement that names it.
const UNPLEDGED_VERSION: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub(crate) struct VersionRange {
    /// The version of the first request.
    pub version: u32,
    /// Every later version is newer than the call.
    max_version: Option<u32>,
}

pub(crate) fn build_undated_error() -> ReadError {
    let last_error =
        "nothing changed: the pledge may be newer than the call; check its holder".to_owned();
    ReadError::Unavailable { last_error }
}

impl Client {
    /// Returns the versions for a call at `started_at`.
    pub(crate) async fn fetch_version_range(
        &self,
        id: ReceiptId,
        started_at: Instant,
    ) -> VersionRange {
        let ids = [id];
        let (earlier, mut max_versions) = tokio::join!(
            self.fetch_earlier_records(&ids, started_at),
            self.fetch_max_versions(&ids)
        );
        VersionRange {
            version: earlier
                .first()
                .map_or(UNPLEDGED_VERSION, |record| record.version),
            max_version: max_versions.pop(),
        }
    }

    /// Returns the version to sign after `conflict`, or `None` if the receipt has changed since `started_at`.
    pub(crate) async fn find_unchanged_pledge(
        &self,
        id: ReceiptId,
        started_at: Instant,
        conflict: &Acknowledgment,
        range: VersionRange,
    ) -> Result<Option<u32>, ReadError> {
        if range.version != UNPLEDGED_VERSION && range.max_version == Some(range.version) {
            return Ok(None);
        }
        let elapsed_ms = started_at.elapsed().as_millis() as u64;
        let (has_quorum, current) = tokio::join!(
            self.measure_operator_clocks(),
            self.fetch_proof(id, ProofTarget::from_acknowledgment(conflict)),
        );
        let current = current?;
        let version = current.receipt.version;
        if range.max_version.is_some_and(|maximum| version > maximum) {
            return Ok(None);
        }
        let conflict_ms = conflict.block.record.timestamp_ms;
        let started_at_ms =
            compute_start_time(self.get_reached_ms(started_at), conflict_ms, elapsed_ms);
        match self.is_pledged_since(&current, started_at_ms).await? {
            false if !has_quorum => Err(build_undated_error()),
            is_unchanged => Ok(is_unchanged.then_some(version)),
        }
    }

    /// Returns the version to sign for each of the verified `proofs` in one request that ends their
    /// pledges. Unless all provably existed at `started_at`, the ledger rejects that request.
    /// `max_versions` is what [`Client::fetch_max_versions`] returned just after `started_at`.
    pub async fn select_pledge_versions(
        &self,
        proofs: &[&ReceiptProof],
        max_versions: &[u32],
        started_at: Instant,
    ) -> Result<Vec<u32>, ReadError> {
        let ids = Vec::from_iter(proofs.iter().map(|proof| proof.receipt.id));
        let earlier = self.fetch_earlier_records(&ids, started_at).await;
        let mut versions = Vec::from_iter(earlier.iter().map(|record| record.version));
        versions.resize(ids.len(), UNPLEDGED_VERSION);
        let measurement = OnceCell::new();
        for (index, proof) in proofs.iter().enumerate() {
            let version = proof.receipt.version;
            if versions[index] == version {
                continue;
            }
            if max_versions
                .get(index)
                .is_some_and(|maximum| version > *maximum)
            {
                break;
            }
            let has_quorum = *measurement
                .get_or_init(|| self.measure_operator_clocks())
                .await;
            match self
                .is_pledged_since(proof, self.get_reached_ms(started_at))
                .await?
            {
                true => versions[index] = version,
                false if has_quorum => break,
                false => return Err(build_undated_error()),
            }
        }
        Ok(versions)
    }

    /// Returns the lowest version that a quorum does not exceed for each of `ids`, or else none. It
    /// includes every acknowledged request. The read continues until an honest operator has stated
    /// that version or a later one, so that faulty ones cannot raise it.
    pub async fn fetch_max_versions(&self, ids: &[ReceiptId]) -> Vec<u32> {
        let (mut max_versions, mut answers) = (Vec::new(), BTreeMap::new());
        if ids.is_empty() {
            return max_versions;
        }
        let body = encode(&ReceiptsRequest {
            receipts: ids.to_vec(),
        });
        let quorum = get_quorum(self.get_operator_count());
        let read = Read::new(Call::build_post("/v1/receipts".to_owned(), body)).with_agreement();
        let read = self.run_read(read, |operator, body| {
            let ReceiptsResponse { receipts } = parse_binary(body).map_err(Verdict::Invalid)?;
            let get_version = |index| {
                receipts
                    .get(index)
                    .copied()
                    .flatten()
                    .map_or(0, |record: Receipt| record.version)
            };
            answers.insert(operator, Vec::from_iter((0..ids.len()).map(get_version)));
            let mut is_confirmed = answers.len() >= quorum;
            if is_confirmed {
                max_versions = Vec::from_iter((0..ids.len()).map(|index| {
                    let mut versions = Vec::from_iter(answers.values().map(|answer| answer[index]));
                    versions.sort_unstable();
                    is_confirmed &= versions[quorum - 1]
                        == versions[versions.len() - self.get_agreement_count()];
                    versions[quorum - 1]
                }));
            }
            is_confirmed.then_some(()).ok_or(Verdict::Unconfirmed(
                "the versions are unconfirmed".to_owned(),
            ))
        });
        timeout(MEASUREMENT_TIMEOUT, read).await.ok();
        max_versions
    }

    /// Returns the records that the receipts `ids` provably had some seconds before `started_at`, or
    /// else none. It needs no wall clock and only one operator.
    async fn fetch_earlier_records(&self, ids: &[ReceiptId], started_at: Instant) -> Vec<Receipt> {
        if ids.is_empty() {
            return Vec::new();
        }
        let client = self.without_mirrors();
        let fetch_target = async {
            let latest = client
                .fetch_newest_checkpoint(ProofTarget::NotBefore(Period(0)))
                .await
                .ok()?;
            let age_ms = started_at.elapsed().as_millis() as u64 + MAX_CLOCK_LEAD_MS;
            let period = Period(latest.period.0.saturating_sub(age_ms.div_ceil(PERIOD_MS)));
            Some(ProofTarget::Period(period))
        };
        let fetch_records = async {
            let target = fetch_target.await?;
            if let [id] = *ids {
                return Some(vec![client.fetch_proof(id, target).await.ok()?.receipt]);
            }
            let records = client.fetch_records(ids, target).await.ok()?;
            Some(records.iter().map(|record| record.receipt).collect())
        };
        // After a failure, each receipt needs reads of its own, which is quick only for one.
        let records = match ids.len() {
            1 => timeout(MAX_LIVE_READ_DURATION, fetch_records)
                .await
                .ok()
                .flatten(),
            _ => fetch_records.await,
        };
        records.unwrap_or_default()
    }

    /// Updates the reports behind `get_reached_ms`, and returns whether a quorum has answered.
    async fn measure_operator_clocks(&self) -> bool {
        let measurement = self.fetch_operator_time(Instant::now(), 0);
        matches!(
            timeout(MAX_LIVE_READ_DURATION, measurement).await,
            Ok(Ok(_))
        )
    }

    /// Returns a time that an honest operator's clock had reached at `instant`, or 0.
    fn get_reached_ms(&self, instant: Instant) -> u64 {
        self.shared
            .time_reports
            .get_reached_ms(instant, self.get_agreement_count())
    }

    /// Returns whether the pledge of `current` existed at block time `started_at_ms`.
    async fn is_pledged_since(
        &self,
        current: &ReceiptProof,
        started_at_ms: u64,
    ) -> Result<bool, ReadError> {
        let Receipt { id, pledgee, .. } = current.receipt;
        match self.is_unchanged_since(current, started_at_ms, 0).await {
            // Unlike a title, the feed needs no index, but it needs a quorum.
            Err(_) if pledgee.is_some() => {}
            result => return result,
        }
        let period = Period(Period::from_timestamp(started_at_ms).0.saturating_sub(1));
        let height = self.fetch_height(ProofTarget::Period(period)).await?;
        let mut cursor = get_first_cursor(height.get_next());
        loop {
            let query = PageQuery {
                cursor: Some(cursor),
                limit: Some(PAGE_LENGTH),
            };
            let filter = ChangeFilter {
                account: pledgee,
                ..ChangeFilter::default()
            };
            let page = self
                .fetch_changes(query, filter, current.state.height)
                .await?;
            let has_later_change = (page.changes.iter())
                .any(|change| change.receipt == Some(id) && change.timestamp_ms > started_at_ms);
            if has_later_change || !page.has_more {
                return Ok(!has_later_change);
            }
            cursor = page.next_cursor;
        }
    }
}
