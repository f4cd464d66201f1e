//! A direct transcription of `docs/protocol/state.md` that shares no logic with the ledger. It
//! copies the whole state for each request and recomputes every root from the leaves.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_crypto::is_valid_account_key;
use vidalia_types::{Outcome::*, *};

use crate::{
    harness::Harness,
    model_deals::{DealTables, decode_extension},
    model_registrar::RegistrarTables,
};

/// The lifetime limit of a site in multiples of its quota. No workload nears the lifetime capacity.
const MAX_TURNOVERS: u64 = 100;

#[derive(Clone)]
pub struct Tables {
    pub receipts: Vec<Receipt>,
    pub terms: Vec<Terms>,
    pub accounts: Vec<Account>,
    pub sites: Vec<Site>,
    pub system: DealTables,
    pub registrar: RegistrarTables,
}

pub struct Model {
    pub tables: Tables,
    /// Never forgets an id.
    seen_ids: BTreeSet<RequestId>,
    commit_times_ms: BTreeMap<RequestId, u64>,
    registry_id: RegistryId,
}

/// Returns the first outcome whose condition holds.
pub fn reject_first<const N: usize>(conditions: [(bool, Outcome); N]) -> Result<(), Outcome> {
    conditions
        .iter()
        .find(|(holds, _)| *holds)
        .map_or(Ok(()), |(_, outcome)| Err(*outcome))
}

fn compute_root(leaves: &[Vec<u8>]) -> Hash {
    match leaves {
        [] => hash_parts(&[]),
        [leaf] => hash_leaf(leaf),
        _ => {
            let (left, right) = leaves.split_at(1 << (leaves.len() - 1).ilog2());
            hash_node(&compute_root(left), &compute_root(right))
        }
    }
}

pub fn compute_head(leaves: &[impl borsh::BorshSerialize]) -> TreeHead {
    let leaves: Vec<_> = leaves.iter().map(encode).collect();
    TreeHead {
        root: compute_root(&leaves),
        size: leaves.len() as u64,
    }
}

fn has_invalid_key(key: PublicKey, recovery_key: Option<PublicKey>) -> bool {
    [Some(key), recovery_key]
        .iter()
        .flatten()
        .any(|key| !is_valid_account_key(key))
}

impl Model {
    /// Copies the state of `harness`, which has only issued receipts.
    pub fn new(harness: &mut Harness) -> Self {
        let checkpoint = harness.end_period();
        let summary = *harness.ledger.get_summary();
        let proofs = (0..summary.receipts.size).map(|id| harness.prove_receipt(&checkpoint, id));
        let (receipts, terms) = proofs.map(|proof| (proof.receipt, proof.terms)).unzip();
        let accounts = (0..)
            .map_while(|id| harness.reader.get_account(AccountId(id)))
            .collect();
        let sites = (0..)
            .map_while(|id| harness.reader.get_site(SiteId(id)))
            .collect();
        let tables = Tables {
            receipts,
            terms,
            accounts,
            sites,
            registrar: RegistrarTables::default(),
            system: DealTables {
                registry_id: summary.registry_id,
                ..DealTables::default()
            },
        };
        Self {
            tables,
            seen_ids: BTreeSet::new(),
            commit_times_ms: BTreeMap::new(),
            registry_id: summary.registry_id,
        }
    }

    /// Returns the result of `request`, whose signer is an account, or `None` if it is skipped.
    pub fn execute_request(&mut self, timestamp_ms: u64, request: &[u8]) -> Option<RequestResult> {
        let raw = RawRequest::parse(request).unwrap();
        let body: RequestBody = decode(raw.get_body()).ok()?;
        let request_id = raw.compute_id(&self.registry_id);
        let is_timely =
            timestamp_ms < body.expires_at_ms && body.expires_at_ms <= timestamp_ms + 60_000;
        if body.format_version != 1 || !is_timely || !self.seen_ids.insert(request_id) {
            return None;
        }
        let mut result = RequestResult {
            request_id,
            expires_at_ms: body.expires_at_ms,
            outcome: Committed,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        };
        let has_committed = |id| {
            (self.commit_times_ms.get(&id)).is_some_and(|time_ms| timestamp_ms < time_ms + 60_000)
        };
        let mut changed = self.tables.clone();
        if let Err(rejection) = changed.apply_request(raw.get_public_key(), &body, has_committed) {
            (result.operation_index, result.outcome) = rejection;
            return Some(result);
        }
        self.commit_times_ms.insert(request_id, timestamp_ms);
        let old = std::mem::replace(&mut self.tables, changed);
        self.commit_times_ms.extend(
            self.tables
                .system
                .inner_results
                .iter()
                .map(|inner| (inner.request_id, timestamp_ms)),
        );
        let new_receipt = self.tables.receipts.get(old.receipts.len());
        result.first_receipt = new_receipt.map(|receipt| receipt.id).unwrap_or_default();
        let new_account = self.tables.accounts.get(old.accounts.len());
        result.first_account = new_account.map(|account| account.id).unwrap_or_default();
        Some(result)
    }
}

impl Tables {
    #[track_caller]
    pub fn assert_heads(&self, summary: &StateSummary) {
        assert_eq!(summary.receipts, compute_head(&self.receipts));
        assert_eq!(summary.terms, compute_head(&self.terms));
        assert_eq!(summary.accounts, compute_head(&self.list_account_leaves()));
        assert_eq!(summary.sites, compute_head(&self.sites));
    }

    fn apply_request(
        &mut self,
        key: PublicKey,
        body: &RequestBody,
        has_committed: impl Fn(RequestId) -> bool,
    ) -> Result<(), (u8, Outcome)> {
        let is_rotation = |operation: &Operation| matches!(operation, Operation::RotateKey { .. });
        let rotation_count = body
            .operations
            .iter()
            .filter(|operation| is_rotation(operation))
            .count();
        let (Signer::Account(id), 1..=255, 0..=1) =
            (body.signer, body.operations.len(), rotation_count)
        else {
            return Err((0, InvalidOperation));
        };
        if let Some(result) = self.apply_deal_request(id, key, &body.operations) {
            return result;
        }
        let signer = *self.accounts.get(id.0 as usize).ok_or((0, WrongKey))?;
        let is_delegated = key != signer.key && Some(key) != signer.recovery_key;
        let condition = match (
            &body.operations[..],
            body.operations.last().and_then(decode_extension),
        ) {
            ([Operation::Issue(issuance), _], Some(Extension::NewNumber(condition))) => {
                Some((issuance, condition))
            }
            _ => None,
        };
        let operations = &body.operations[..body.operations.len() - condition.iter().len()];
        if is_delegated {
            self.authorize_delegates(id, &[key], 1, operations)?;
        }
        let (receipt_count, mut parts) = (self.receipts.len(), Vec::new());
        for (operation, index) in operations.iter().zip(0..=u8::MAX) {
            if key != signer.key && !is_delegated && !is_rotation(operation) {
                return Err((index, WrongKey));
            }
            match (operation, decode_extension(operation)) {
                (Operation::After(id), _) if index == 0 => {
                    reject_first([(!has_committed(*id), VersionConflict)])
                }
                (_, Some(extension)) => (self.apply_extension(signer, extension, receipt_count))
                    .map(|part| parts.extend(part.map(|part| (index, part)))),
                _ => self.apply_with_consent(signer, key, operation, &|_| false),
            }
            .map_err(|outcome| (index, outcome))?;
        }
        if let Some((issuance, condition)) = condition {
            (self.system.check_number(issuance, condition)).map_err(|outcome| (1, outcome))?;
        }
        if rotation_count > 0 {
            self.system.finish_key_change(id);
        }
        self.apply_parts(signer, None, parts, &|_| false)
    }

    pub fn apply_operation(
        &mut self,
        signer: Account,
        used_key: PublicKey,
        operation: &Operation,
    ) -> Result<(), Outcome> {
        match *operation {
            Operation::Transfer { receipt, .. }
            | Operation::Pledge { receipt, .. }
            | Operation::Release { receipt }
            | Operation::Enforce { receipt }
            | Operation::Split { receipt, .. }
            | Operation::Cancel { receipt } => {
                self.change_receipt(signer.id, receipt, operation)?
            }
            Operation::Issue(ref issuance) => self.issue_receipt(signer.id, issuance)?,
            Operation::OpenAccount { key, recovery_key } => {
                let site = self
                    .sites
                    .iter_mut()
                    .find(|site| site.warehouse == signer.id)
                    .ok_or(NotWarehouse)?;
                site.account_count += 1;
                reject_first([
                    (!site.limits.is_active, SiteInactive),
                    (
                        site.account_count > site.limits.account_quota,
                        QuotaExceeded,
                    ),
                    (has_invalid_key(key, recovery_key), InvalidKey),
                ])?;
                let id = AccountId(self.accounts.len() as u32);
                self.accounts.push(Account {
                    id,
                    key,
                    recovery_key,
                });
            }
            Operation::RotateKey { key, recovery_key } => {
                let is_protected =
                    signer.recovery_key.is_some() && signer.recovery_key != Some(used_key);
                reject_first([
                    (
                        is_protected && recovery_key != signer.recovery_key,
                        WrongKey,
                    ),
                    (has_invalid_key(key, recovery_key), InvalidKey),
                ])?;
                self.accounts[signer.id.0 as usize] = Account {
                    id: signer.id,
                    key,
                    recovery_key,
                };
            }
            Operation::Governance(_) | Operation::After(_) => return Err(InvalidOperation),
        }
        Ok(())
    }

    pub fn change_receipt(
        &mut self,
        signer: AccountId,
        target: VersionedReceipt,
        operation: &Operation,
    ) -> Result<(), Outcome> {
        let mut receipt = *self
            .receipts
            .get(target.id.0 as usize)
            .ok_or(UnknownReceipt)?;
        let is_by_pledgee = matches!(
            operation,
            Operation::Release { .. } | Operation::Enforce { .. }
        );
        let is_cancel = matches!(operation, Operation::Cancel { .. });
        reject_first([
            (receipt.status != ReceiptStatus::Active, ReceiptRetired),
            (is_by_pledgee && receipt.pledgee != Some(signer), NotPledgee),
            (
                is_by_pledgee
                    && (self.system.iterate_locks())
                        .any(|(_, lock)| lock.pledged_receipts.contains(&target.id)),
                Pledged,
            ),
            (!is_by_pledgee && receipt.holder != signer, NotHolder),
            (!is_by_pledgee && receipt.pledgee.is_some(), Pledged),
            (
                is_cancel && self.sites[receipt.site.0 as usize].warehouse != signer,
                NotWarehouse,
            ),
            (receipt.version != target.version, VersionConflict),
        ])?;
        match operation {
            Operation::Transfer { to, .. } | Operation::Pledge { to, .. }
                if self.is_unknown(*to) =>
            {
                return Err(UnknownAccount);
            }
            Operation::Transfer { to, .. } => receipt.holder = *to,
            Operation::Pledge { to, .. } => receipt.pledgee = Some(*to),
            Operation::Release { .. } => receipt.pledgee = None,
            Operation::Enforce { .. } => receipt.holder = receipt.pledgee.take().unwrap(),
            Operation::Split { quantities, .. } => {
                let rest = quantities
                    .iter()
                    .try_fold(receipt.quantity, |rest, part| rest.checked_sub(*part));
                reject_first([
                    (
                        quantities.len() < 2 || quantities.len() > 64,
                        InvalidOperation,
                    ),
                    (quantities.contains(&0) || rest != Some(0), InvalidQuantity),
                ])?;
                for &quantity in quantities {
                    self.add_receipt(Receipt {
                        quantity,
                        ..receipt
                    });
                }
                receipt.status = ReceiptStatus::Split;
                self.receipts[target.id.0 as usize] = receipt;
                self.check_parts(&receipt, *quantities.iter().min().unwrap())?;
            }
            _ => receipt.status = ReceiptStatus::Cancelled,
        }
        receipt.version += 1;
        self.receipts[target.id.0 as usize] = receipt;
        self.recompute_totals(receipt.site);
        Ok(())
    }

    /// Checks the limits of splits after the parts of `receipt` have been added.
    fn check_parts(&self, receipt: &Receipt, min_quantity: u64) -> Result<(), Outcome> {
        let receipts = self.receipts.iter();
        let issue =
            Vec::from_iter(receipts.filter(|other| other.terms_index == receipt.terms_index));
        let site = &self.sites[receipt.site.0 as usize];
        let (quota, issued_count) = (site.limits.receipt_quota, site.next_serial);
        let min_grams = site.limits.capacity_tonnes.saturating_mul(4_000_000) / quota;
        let is_light = Mass::from_quantity(min_quantity, receipt.unit)
            < Mass::from_quantity(min_grams, Unit::Gram);
        let is_small = min_quantity < issue[0].quantity / 32 && is_light;
        let divisor = if is_light && issue.len() > 1 + 4 {
            4
        } else {
            2
        };
        let (active_issued_count, active_part_count) = self.count_active_receipts(site.id);
        reject_first([
            (
                active_part_count > quota.saturating_sub(active_issued_count) / divisor,
                QuotaExceeded,
            ),
            (
                site.receipt_count - issued_count
                    > (MAX_TURNOVERS * quota - issued_count) / divisor,
                QuotaExceeded,
            ),
            (issue.len() > 1 + 64 && is_small, QuotaExceeded),
        ])
    }

    pub fn is_unknown(&self, account: AccountId) -> bool {
        account.0 as usize >= self.accounts.len()
    }

    fn add_receipt(&mut self, receipt: Receipt) {
        let id = ReceiptId(self.receipts.len() as u64);
        self.receipts.push(Receipt {
            id,
            version: 0,
            ..receipt
        });
        self.sites[receipt.site.0 as usize].receipt_count += 1;
    }

    /// Returns the numbers of active issued receipts and of active parts at `site`.
    fn count_active_receipts(&self, site: SiteId) -> (u64, u64) {
        let (mut seen_terms, mut counts) = (BTreeSet::new(), (0, 0));
        for receipt in self.receipts.iter().filter(|receipt| receipt.site == site) {
            let is_active = u64::from(receipt.status == ReceiptStatus::Active);
            match seen_terms.insert(receipt.terms_index) {
                true => counts.0 += is_active,
                false => counts.1 += is_active,
            }
        }
        counts
    }

    /// Checks the limits of `site` after an issued receipt has been added.
    fn check_issued_receipts(&self, site: SiteId) -> Result<(), Outcome> {
        let (issued_count, part_count) = self.count_active_receipts(site);
        let site = &self.sites[site.0 as usize];
        let quota = site.limits.receipt_quota;
        reject_first([
            (issued_count + part_count > quota, QuotaExceeded),
            (site.receipt_count > MAX_TURNOVERS * quota, QuotaExceeded),
        ])
    }

    fn issue_receipt(&mut self, signer: AccountId, issuance: &Issuance) -> Result<(), Outcome> {
        let Issuance {
            site,
            serial,
            holder,
            pledgee,
            commodity,
            quantity,
            unit,
            ref terms,
        } = *issuance;
        let before = self.sites.get(site.0 as usize).ok_or(UnknownSite)?.clone();
        reject_first([
            (before.warehouse != signer, NotWarehouse),
            (!before.limits.is_active, SiteInactive),
            (before.next_serial != serial, WrongSerial),
            (terms.0.len() > 4_096, InvalidOperation),
            (quantity == 0 || quantity >= 1 << 53, InvalidQuantity),
            (
                self.is_unknown(holder) || pledgee.is_some_and(|id| self.is_unknown(id)),
                UnknownAccount,
            ),
        ])?;
        let (id, terms_index, status) =
            (ReceiptId(0), self.terms.len() as u32, ReceiptStatus::Active);
        self.terms.push(Terms {
            index: terms_index,
            site,
            serial,
            text: terms.clone(),
        });
        self.add_receipt(Receipt {
            id,
            holder,
            pledgee,
            quantity,
            version: 0,
            terms_index,
            site,
            commodity,
            unit,
            status,
        });
        self.check_issued_receipts(site)?;
        self.recompute_totals(site);
        let after = &mut self.sites[site.0 as usize];
        after.next_serial += 1;
        let get_nanograms = |total: &OutstandingTotal| match total.unit {
            Unit::Gram => u128::from(total.quantity) * 1_000_000_000,
            Unit::Centipound => u128::from(total.quantity) * 4_535_923_700,
        };
        let nanograms: u128 = after.totals.iter().map(get_nanograms).sum();
        reject_first([
            (after.totals.len() > 256, QuotaExceeded),
            (
                after.totals.iter().any(|total| total.quantity >= 1 << 53),
                CapacityExceeded,
            ),
            (
                nanograms > u128::from(after.limits.capacity_tonnes) * 10u128.pow(15),
                CapacityExceeded,
            ),
        ])
    }

    pub fn recompute_totals(&mut self, site: SiteId) {
        let mut sums = BTreeMap::new();
        for receipt in &self.receipts {
            if receipt.site == site && receipt.status == ReceiptStatus::Active {
                *sums.entry((receipt.commodity, receipt.unit)).or_default() += receipt.quantity;
            }
        }
        let to_total = |((commodity, unit), quantity)| OutstandingTotal {
            commodity,
            unit,
            quantity,
        };
        self.sites[site.0 as usize].totals = sums.into_iter().map(to_total).collect();
    }
}
