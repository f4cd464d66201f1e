//! Issues each entry of a book exactly once (`journal/decisions/import.md`).
//!
//! A request is signed only with the knowledge that no serial before its first has one of its numbers,
//! or with an `After` operation that names the request which issues the serials in between, or with a
//! `NumberCondition` on those. So whenever it applies, none of its numbers exists, whatever other
//! runs or operators do.

use std::collections::BTreeSet;

use jiff::{Timestamp, civil::Date, tz::Offset};
use vidalia_book::{Entry, Row, RowError, list_spelling_fingerprints, parse_terms};
use vidalia_client::{BlockQuery, Client, ProofTarget, ReadError, SignedRequest};
use vidalia_types::{
    Acknowledgment, Consent, DelegateState, Height, Issuance, Mass, Operation, Outcome, Permission,
    ReceiptId, Site, SiteProof, StateSummary,
    limits::{MAX_OPERATIONS, MAX_REQUEST_BYTES, MAX_SITE_TOTALS},
    queries::SiteQuota,
};

use crate::{
    Context, WorkflowError,
    authorities::{ConsentList, find_delegate_problem},
    batches::{BatchSubmitter, MAX_SIGNING_DURATION, MIN_BATCH_BYTES},
    cancellations::find_cancelled_receipts,
    error::Result,
    get_variant_name,
    issued_numbers::IssuedNumbers,
    numbered_issue::{NumberedIssue, is_condition_unsupported},
    problems::{CHUNK_ROWS, Problems},
};

/// Bounds the encoding of an issue operation without its terms.
const OPERATION_BYTES: usize = 48;
/// Bounds the encoding of a request without its issue operations.
const REQUEST_BYTES: usize = 160;
/// Leaves room for one more operation and the rest of the request.
const FULL_REQUEST_BYTES: usize = MAX_REQUEST_BYTES - 8 * 1024;
/// A chain ends at this size, so that it fits one HTTP body and thus keeps its order in one lane.
const FULL_CHAIN_BYTES: usize = vidalia_types::api::MAX_BODY_BYTES - MAX_REQUEST_BYTES - 1024;
/// The time zone in which each day starts first.
const EARLIEST_OFFSET: Offset = Offset::constant(14);

pub struct Issuer<'c> {
    context: Context<'c>,
    batches: BatchSubmitter,
    site: SiteProof,
    /// The delegate that signs, at the checkpoint of `site`.
    delegate: Option<DelegateState>,
    numbers: IssuedNumbers,
    /// The number of receipts for which this issuer has an acknowledgment.
    pub issued_count: usize,
    /// Whether the caller stated no `issue_date`, so that any date of an issued receipt matches.
    pub has_default_date: bool,
    /// Whether a plan asks the operators for the site's quota, which takes as long as a write.
    checks_quota: bool,
    /// Whether the sole number is issued with a `NumberCondition`.
    uses_condition: bool,
}

/// The rows that the site has not issued, and the reasons not to issue them.
pub struct Plan<'a> {
    pub new_rows: Vec<&'a Row<Entry>>,
    /// The line and the receipt of each row that is issued with the same content.
    pub existing_rows: Vec<(usize, ReceiptId)>,
    pub problems: Problems,
}

/// Returns a proof of the site whose warehouse signs, and the delegate that signs for it, if any.
async fn prove_site(
    context: Context<'_>,
    target: ProofTarget,
) -> Result<(SiteProof, Option<DelegateState>)> {
    let (account, delegate) = context.prove_signer(target).await?;
    let site = context.client.find_warehouse_site(&account).await?;
    Ok((
        site.ok_or(WorkflowError::NotWarehouse(context.account))?,
        delegate,
    ))
}

/// Returns how many of `count` receipts `site` may issue. Its proof does not tell how many receipts
/// are retired, so the operators are asked if that matters.
pub async fn count_issuable_receipts(client: &Client, site: &Site, count: u64) -> Result<u64> {
    if count <= site.limits.receipt_quota.saturating_sub(site.receipt_count) {
        return Ok(count);
    }
    let select_count =
        |quota: SiteQuota| count.min(quota.serial_limit.saturating_sub(site.next_serial));
    let path = format!("/v1/sites/{}/quota", site.id);
    Ok(client.fetch_agreed_json(&path, select_count).await?)
}

async fn fetch_block_state(client: &Client, query: BlockQuery) -> Result<StateSummary> {
    Ok(client.prove_block(&[], query).await?.proof.state)
}

impl<'c> Issuer<'c> {
    fn new(
        context: Context<'c>,
        (site, delegate): (SiteProof, Option<DelegateState>),
        numbers: IssuedNumbers,
    ) -> Self {
        Self {
            context,
            batches: BatchSubmitter::default(),
            site,
            delegate,
            numbers,
            issued_count: 0,
            has_default_date: false,
            checks_quota: true,
            uses_condition: false,
        }
    }

    /// Proves the signer's site, and reads its receipt numbers up to the checkpoint `target`.
    pub async fn open(context: Context<'c>, target: ProofTarget) -> Result<Self> {
        let site = prove_site(context, target).await?;
        let numbers = IssuedNumbers::fetch_all(context, &site.0).await?;
        Ok(Self::new(context, site, numbers))
    }

    /// Like `open` at the current checkpoint, for an issuer of only `receipt_number`.
    pub async fn open_for_number(context: Context<'c>, receipt_number: &str) -> Result<Self> {
        let site = prove_site(context, ProofTarget::Current).await?;
        let mut numbers = IssuedNumbers::from_sole_number(receipt_number);
        numbers.update(context, &site.0).await?;
        Ok(Self::new(context, site, numbers))
    }

    /// Like `open_for_number`, but it waits for no checkpoint. Its site is some seconds old, so a
    /// problem that it finds may be gone. Returns `None` unless `receipt_number` seems to be new.
    pub async fn try_open_without_wait(
        context: Context<'c>,
        receipt_number: &str,
    ) -> Result<Option<Self>> {
        let opening = tokio::try_join!(
            prove_site(context, ProofTarget::Latest),
            fetch_block_state(context.client, BlockQuery::MinHeight(Height(0))),
            // The first signature would otherwise wait for these reads, and seem slow.
            async {
                let client = context.client;
                Ok(tokio::join!(client.get_registry_id(), client.check_clock()).0?)
            },
        );
        let (site, state, _) = match opening {
            Err(
                WorkflowError::WrongKey { .. }
                | WorkflowError::NotWarehouse(_)
                | WorkflowError::Read(ReadError::Refused(_)),
            ) => return Ok(None),
            result => result?,
        };
        let numbers = IssuedNumbers::from_sole_number(receipt_number);
        let mut issuer = Self {
            checks_quota: false,
            uses_condition: true,
            ..Self::new(context, site, numbers)
        };
        let (client, site) = (context.client, issuer.site.leaf.id);
        let is_new = issuer.numbers.try_advance(client, site, &state).await?
            && issuer.find_receipt(receipt_number).is_none();
        Ok(is_new.then_some(issuer))
    }

    pub fn find_receipt(&self, receipt_number: &str) -> Option<ReceiptId> {
        Some(self.numbers.find_receipt(receipt_number)?.id)
    }

    /// Compares `rows` with the proved state, for requests of the signer alone.
    pub async fn plan_rows<'a>(&self, rows: &'a [Row<Entry>]) -> Result<Plan<'a>> {
        let mut plan = self.plan_deal_rows(rows).await?;
        (plan.problems.rows).extend(self.check_consents(&plan.new_rows).await?);
        (plan.problems.file).extend(self.check_delegate(&plan.new_rows)?);
        Ok(plan)
    }

    /// Refuses each of `rows` whose holder or pledgee requires consent.
    async fn check_consents(&self, rows: &[&Row<Entry>]) -> Result<Vec<RowError>> {
        let mut recipients = Vec::new();
        for Row { line, value: entry } in rows {
            recipients.push((*line, "holder", entry.holder, Consent::ISSUES));
            recipients.extend((entry.pledgee).map(|id| (*line, "pledgee", id, Consent::PLEDGES)));
        }
        let ids = recipients.iter().map(|(_, _, id, _)| *id).collect();
        let Context {
            client, account, ..
        } = self.context;
        let target = ProofTarget::NotBefore(self.site.checkpoint.period);
        let consents = ConsentList::fetch_consents(client, account, ids, target).await?;
        let errors = recipients
            .into_iter()
            .filter_map(|(line, column, id, kind)| {
                Some(RowError::new(
                    line,
                    column,
                    id,
                    consents.find_refusal(id, kind)?,
                ))
            });
        Ok(errors.collect())
    }

    /// Returns why the signing delegate, if any, cannot issue all of `rows`.
    fn check_delegate(&self, rows: &[&Row<Entry>]) -> Result<Option<String>> {
        let Some(delegate) = &self.delegate else {
            return Ok(None);
        };
        // The ledger rounds each request up to a gram. Beyond the first, any may have only one row.
        let (mut masses, mut byte_count) = (Vec::<Mass>::new(), 0);
        for (index, row) in rows.iter().enumerate() {
            let is_in_first_request = byte_count < MIN_BATCH_BYTES && index < MAX_OPERATIONS - 1;
            match masses.last_mut() {
                Some(mass) if is_in_first_request => *mass += row.value.mass,
                _ => masses.push(row.value.mass),
            }
            if is_in_first_request {
                byte_count += OPERATION_BYTES + self.build_issuance(&row.value, 0)?.terms.0.len();
            }
        }
        let now_ms = self.site.state.timestamp_ms;
        Ok(find_delegate_problem(
            delegate,
            now_ms,
            Permission::Issue,
            &masses,
        ))
    }

    /// Like `plan_rows`, for a deal, which gets the signatures of approvers and recipients later.
    pub async fn plan_deal_rows<'a>(&self, rows: &'a [Row<Entry>]) -> Result<Plan<'a>> {
        let mut plan = Plan {
            new_rows: Vec::new(),
            existing_rows: Vec::new(),
            problems: Problems::default(),
        };
        let mut conflicts = Vec::new();
        for row in rows {
            let entry = &row.value;
            match self.numbers.find_receipt(&entry.receipt_number) {
                Some(issued) if issued.has_terms(&self.build_issuance(entry, 0)?.terms.0) => {
                    plan.existing_rows.push((row.line, issued.id))
                }
                Some(issued) => conflicts.push((row, issued.id)),
                None => {
                    plan.problems.rows.extend(self.check_spelling(row));
                    plan.new_rows.push(row);
                }
            }
            for (column, account) in [("holder", Some(entry.holder)), ("pledgee", entry.pledgee)] {
                let unknown =
                    account.filter(|account| u64::from(account.0) >= self.site.state.accounts.size);
                let message =
                    "the account does not exist; correct the id, or open the account first";
                plan.problems.rows.extend(
                    unknown.map(|account| RowError::new(row.line, column, account, message)),
                );
            }
        }
        self.resolve_conflicts(&conflicts, &mut plan).await?;
        plan.problems.rows.extend(self.check_dates(&plan.new_rows)?);
        let (client, row_count) = (self.context.client, plan.new_rows.len() as u64);
        let available_count = match self.checks_quota {
            true => count_issuable_receipts(client, &self.site.leaf, row_count).await?,
            false => row_count,
        };
        plan.problems.file = self.check_limits(&plan.new_rows, available_count);
        Ok(plan)
    }

    /// Refuses the new `row` if its unconfirmed number resembles an issued one.
    fn check_spelling(&self, row: &Row<Entry>) -> Option<RowError> {
        let number = &row.value.receipt_number;
        let id = (self.numbers.find_similar_receipt(number))
            .filter(|_| !row.value.is_number_confirmed)?;
        let message = format!(
            "receipt {id} was issued with this number in another spelling or with other separators; write it as it was issued, or put an apostrophe before it if it is a receipt of its own"
        );
        Some(RowError::new(row.line, "receipt_number", number, message))
    }

    /// Returns the date at `offset` by the proved checkpoint, because the device's clock may be wrong.
    pub fn get_current_date(&self, offset: Offset) -> Result<Date> {
        let period = self.site.checkpoint.period;
        let now = (period.get_end_ms().try_into().ok())
            .and_then(|end_ms| Timestamp::from_millisecond(end_ms).ok())
            .ok_or(WorkflowError::PeriodOutOfRange(period))?;
        Ok(offset.to_datetime(now).date())
    }

    /// Refuses each of `rows` whose date has begun nowhere at the time of the proved checkpoint.
    fn check_dates(&self, rows: &[&Row<Entry>]) -> Result<Vec<RowError>> {
        let today = self.get_current_date(EARLIEST_OFFSET)?;
        let message = format!("the date is in the future; expected {today} or earlier");
        Ok((rows.iter().filter(|row| row.value.issue_date > today))
            .map(|row| RowError::new(row.line, "issue_date", row.value.issue_date, &message))
            .collect())
    }

    /// Returns the lines of the existing rows of `plan` whose receipts are proved to be cancelled.
    pub async fn find_cancelled_lines(&self, plan: &Plan<'_>) -> Result<Vec<usize>> {
        let ids = Vec::from_iter(plan.existing_rows.iter().map(|(_, id)| *id));
        let cancelled_ids = find_cancelled_receipts(self.context.client, &self.site, &ids).await?;
        Ok((plan.existing_rows.iter())
            .filter_map(|(line, id)| cancelled_ids.contains(id).then_some(*line))
            .collect())
    }

    /// Returns the issuance of `entry` as the site's next receipt.
    pub fn build_next_issuance(&self, entry: &Entry) -> Result<Issuance> {
        self.build_issuance(entry, self.numbers.next_serial)
    }

    fn build_issuance(&self, entry: &Entry, serial: u64) -> Result<Issuance> {
        Ok(entry.build_issuance(self.site.leaf.id, serial)?)
    }

    /// Adds each of `conflicts`, whose terms differ from the issued ones as bytes, to the existing
    /// rows of `plan` if the content is the same, and otherwise to its problems.
    async fn resolve_conflicts(
        &self,
        conflicts: &[(&Row<Entry>, ReceiptId)],
        plan: &mut Plan<'_>,
    ) -> Result<()> {
        let target = ProofTarget::NotBefore(self.site.checkpoint.period);
        // The numbers have one key, so they differ only in spelling.
        let ignored_fields: &[&str] = match self.has_default_date {
            true => &["receipt_number", "issue_date"],
            false => &["receipt_number"],
        };
        for chunk in conflicts.chunks(CHUNK_ROWS) {
            let ids = Vec::from_iter(chunk.iter().map(|(_, id)| *id));
            let proofs = self.context.client.fetch_records(&ids, target).await?;
            for ((row, id), proof) in chunk.iter().zip(proofs) {
                let terms = self.build_issuance(&row.value, 0)?.terms;
                let Some(difference) =
                    describe_difference(&proof.terms.text.0, &terms.0, ignored_fields)
                else {
                    plan.existing_rows.push((row.line, *id));
                    continue;
                };
                let message = format!(
                    "receipt {id} was issued with this number and different content ({difference}); correct the row, and use a new number only for other grain"
                );
                let number = &row.value.receipt_number;
                (plan.problems.rows).push(RowError::new(
                    row.line,
                    "receipt_number",
                    number,
                    message,
                ));
            }
        }
        plan.existing_rows.sort_unstable();
        Ok(())
    }

    /// Describes each limit of the site that issuing all of `rows` would exceed.
    fn check_limits(&self, rows: &[&Row<Entry>], available_count: u64) -> Vec<String> {
        let (site, limits) = (&self.site.leaf, self.site.leaf.limits);
        let outstanding = site
            .totals
            .iter()
            .map(|total| Mass::from_quantity(total.quantity, total.unit));
        let mass: Mass = outstanding
            .chain(rows.iter().map(|row| row.value.mass))
            .sum();
        let total_keys = BTreeSet::from_iter(
            (site
                .totals
                .iter()
                .map(|total| (total.commodity, total.unit)))
            .chain(
                (rows.iter()).map(|row| (row.value.commodity, row.value.unit.get_stored_unit())),
            ),
        );
        let checks = [
            (
                total_keys.len() <= MAX_SITE_TOTALS,
                format!(
                    "would have {} pairs of a commodity and a unit, above the limit of {MAX_SITE_TOTALS}",
                    total_keys.len()
                ),
            ),
            (limits.is_active, "is not active".to_owned()),
            (
                rows.len() as u64 <= available_count,
                format!(
                    "may issue {available_count} more receipts, not {}",
                    rows.len()
                ),
            ),
            (
                mass <= Mass::from_tonnes(limits.capacity_tonnes),
                format!("would exceed its capacity of {} t", limits.capacity_tonnes),
            ),
        ];
        let failures = checks
            .into_iter()
            .filter(|(is_valid, _)| !is_valid && !rows.is_empty());
        failures
            .map(|(_, problem)| format!("site {} {problem}", site.id))
            .collect()
    }

    /// Issues the new ones of `rows`, unless `plan` or a later plan has a problem.
    pub async fn issue_rows<'a>(
        &mut self,
        rows: &'a [Row<Entry>],
        mut plan: Plan<'a>,
    ) -> Result<Problems> {
        let total_count = plan.new_rows.len() as u64;
        while plan.problems.is_empty() {
            let result = self.submit_rows(&plan.new_rows, total_count).await;
            let result = result.map_err(|cause| WorkflowError::Stopped {
                done_count: self.issued_count,
                items: "receipts",
                cause: cause.into(),
            });
            let Some((rejection, row)) = result? else {
                break;
            };
            if rejection.result.outcome != Outcome::WrongSerial {
                let message = format!(
                    "the registry rejected it ({})",
                    get_variant_name(&rejection.result.outcome)
                );
                plan.problems.rows.push(RowError::new(
                    row.line,
                    "receipt_number",
                    &row.value.receipt_number,
                    message,
                ));
                break;
            }
            // Another run, or a request of a killed one, has issued receipts.
            if self.try_skip_other_numbers(&rejection).await? {
                continue;
            }
            let target = ProofTarget::from_acknowledgment(&rejection);
            (self.site, self.delegate) = prove_site(self.context, target).await?;
            self.numbers.update(self.context, &self.site).await?;
            plan = self.plan_rows(rows).await?;
        }
        (self.numbers)
            .save_cache(self.context, self.site.leaf.id)
            .await;
        Ok(plan.problems)
    }

    /// Returns true if the receipts up to the block of `rejection` lack the issuer's sole number.
    async fn try_skip_other_numbers(&mut self, rejection: &Acknowledgment) -> Result<bool> {
        if !self.numbers.has_sole_number() {
            return Ok(false);
        }
        let (client, query) = (
            self.context.client,
            BlockQuery::After(rejection.block.record),
        );
        let state = fetch_block_state(client, query).await?;
        (self.numbers.try_advance(client, self.site.leaf.id, &state)).await
    }

    /// Issues `row` with a condition. Returns the rejection if no request commits.
    async fn submit_numbered_row(&mut self, row: &Row<Entry>) -> Result<Option<Acknowledgment>> {
        let number = &row.value.receipt_number;
        let issue = NumberedIssue {
            context: self.context,
            issuance: &self.build_next_issuance(&row.value)?,
            fingerprints: list_spelling_fingerprints(number),
        };
        let is_contended = self.numbers.next_serial > self.site.leaf.next_serial;
        let acknowledgment = (issue.submit_candidates(&mut self.batches, is_contended)).await?;
        if acknowledgment.result.outcome != Outcome::Committed {
            return Ok(Some(acknowledgment));
        }
        let id = acknowledgment.result.first_receipt;
        (self.numbers).add_receipt(Some(number), &issue.issuance.terms.0, id);
        self.issued_count += 1;
        Ok(None)
    }

    /// Issues `rows` in order, until the first request of a chain is rejected. Returns that
    /// rejection and its row.
    async fn submit_rows<'a>(
        &mut self,
        mut rows: &[&'a Row<Entry>],
        total_count: u64,
    ) -> Result<Option<(Acknowledgment, &'a Row<Entry>)>> {
        if let (&[row], true) = (rows, self.uses_condition && self.numbers.has_sole_number()) {
            match self.submit_numbered_row(row).await? {
                Some(rejection) if is_condition_unsupported(&rejection) => {
                    self.uses_condition = false
                }
                rejection => return Ok(rejection.map(|rejection| (rejection, row))),
            }
        }
        while !rows.is_empty() {
            let (requests, issuances) = self.sign_chain(rows).await?;
            let results = self.batches.submit_batch(self.context, &requests).await?;
            for (index, (result, issuances)) in results.into_iter().zip(issuances).enumerate() {
                let acknowledgment = match result {
                    Ok(acknowledgment) if acknowledgment.result.outcome == Outcome::Committed => {
                        acknowledgment
                    }
                    // It may only have been overtaken. It becomes the first request of the next chain.
                    Ok(_) if index > 0 => break,
                    result => {
                        let rejection = result?;
                        let row = rows[usize::from(rejection.result.operation_index)];
                        return Ok(Some((rejection, row)));
                    }
                };
                for ((row, issuance), id) in rows
                    .iter()
                    .zip(&issuances)
                    .zip(acknowledgment.result.first_receipt.0..)
                {
                    self.numbers.add_receipt(
                        Some(&row.value.receipt_number),
                        &issuance.terms.0,
                        ReceiptId(id),
                    );
                }
                self.issued_count += issuances.len();
                rows = &rows[issuances.len()..];
            }
            self.context.observer.report_progress(
                "receipts issued",
                self.issued_count as u64,
                total_count,
            );
        }
        Ok(None)
    }

    /// Signs requests for a prefix of `rows`, each of which applies only after the one before it.
    /// Returns them and the issuances of each.
    async fn sign_chain(
        &self,
        rows: &[&Row<Entry>],
    ) -> Result<(Vec<SignedRequest>, Vec<Vec<Issuance>>)> {
        let (mut requests, mut chain_issuances) = (Vec::<SignedRequest>::new(), Vec::new());
        let mut rows = rows.iter().zip(self.numbers.next_serial..).peekable();
        let mut free_bytes = self.batches.get_max_bytes().min(FULL_CHAIN_BYTES);
        let started_at = std::time::Instant::now();
        while rows.peek().is_some() && free_bytes > 0 {
            let (mut issuances, mut byte_count) = (Vec::new(), 0);
            while let Some((row, serial)) = rows.next_if(|_| {
                issuances.len() < MAX_OPERATIONS - 1
                    && byte_count < FULL_REQUEST_BYTES.min(free_bytes)
            }) {
                let issuance = self.build_issuance(&row.value, serial)?;
                byte_count += OPERATION_BYTES + issuance.terms.0.len();
                issuances.push(issuance);
            }
            free_bytes = free_bytes.saturating_sub(byte_count + REQUEST_BYTES);
            let dependency = requests
                .last()
                .map(|previous| Operation::After(previous.id));
            let operations = issuances
                .iter()
                .map(|issuance| Operation::Issue(Box::new(issuance.clone())));
            requests.push(
                self.context
                    .sign_operations(dependency.into_iter().chain(operations).collect())
                    .await?,
            );
            chain_issuances.push(issuances);
            if started_at.elapsed() > MAX_SIGNING_DURATION {
                break;
            }
        }
        Ok((requests, chain_issuances))
    }
}

/// Names the first field except `ignored_fields` in which the `issued` terms and the `new` ones
/// differ. Terms that are no JSON object have no fields.
fn describe_difference(issued: &[u8], new: &[u8], ignored_fields: &[&str]) -> Option<String> {
    let [issued, mut new] = [issued, new].map(|terms| parse_terms(terms).unwrap_or_default());
    // Earlier releases issued the parts of an export without this field.
    new.retain(|key, _| key != "exported_receipt_id" || issued.contains_key(key));
    // The terms of other software, and those of a test registry, may name no party.
    if !issued.contains_key("issued_to") {
        new.retain(|key, _| !matches!(key.as_str(), "issued_to" | "pledged_to"));
    }
    let key = (new.keys().chain(issued.keys()))
        .find(|key| !ignored_fields.contains(&key.as_str()) && issued.get(*key) != new.get(*key))?;
    let [issued, new] = [&issued, &new].map(|fields| fields.get(key).map_or("", String::as_str));
    Some(format!("{} {issued:?}, here {new:?}", key.escape_debug()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compare_exported_id_only_if_it_was_issued() {
        let new = br#"{"exported_receipt_id":"1"}"#;
        assert_eq!(describe_difference(b"{}", new, &[]), None);
        assert!(describe_difference(br#"{"exported_receipt_id":"2"}"#, new, &[]).is_some());
    }
}
