//! The state of a deal, and what each account gives and gets, from proofs of one period.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::try_join_all;
use serde::Serialize;
use vidalia_client::{Client, DealHistory, ProofTarget, RequestLookup};
use vidalia_types::{
    AccountId, Consent, Deal, DealId, DealLock, DealRecord, DealState, Extension, Leg, Mass,
    Operation, Outcome, Period, Receipt, ReceiptId, StateSummary, SystemKey, SystemRecord,
};
use vidalia_verify::Holding;

use super::{
    acts::{ActReview, review_acts},
    creations::{CreatedIds, find_created_ids},
    effects::{Effect, compute_effects},
    explanation::{Obstacle, describe_operation},
    file::DealFile,
    signers::Signers,
    site_rules::find_site_rejection,
};
use crate::error::Result;

/// The history of an operator can lag behind its checkpoints for a moment.
const HISTORY_ATTEMPT_COUNT: usize = 5;
const HISTORY_RETRY_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum DealStatus {
    /// It would commit with the signatures of all parties.
    Open,
    /// It has not committed, and the state would reject it now.
    Blocked,
    Committed,
    Withdrawn,
    /// It has not committed, and never will.
    Expired,
    /// It cannot commit now, and the operators' history does not show whether it has.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum LegStanding {
    /// The file lacks the signature of the account's key, and of enough delegates within their limits.
    Unsigned,
    /// The account can still withdraw.
    Signed,
    Locked,
}

#[derive(Debug, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct LegReview {
    pub account: AccountId,
    pub operations: Vec<String>,
    /// Whether the draft says that the account locks.
    pub is_locking: bool,
    pub standing: LegStanding,
    /// The signatures in the file that count for the leg. A lock counts as one.
    pub signature_count: usize,
    /// The least number that one of their keys needs, or 1 if there is none.
    pub required_signature_count: usize,
    /// What the leg takes of a delegate's daily limit.
    #[serde(skip)]
    pub(super) mass: Mass,
}

/// An account that has a leg, or gains or loses a right.
#[derive(Debug, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Party {
    pub account: AccountId,
    pub checksummed_account: String,
    pub gives: Vec<Effect>,
    pub gets: Vec<Effect>,
}

#[derive(Debug, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct DealReview {
    pub deal_id: DealId,
    pub status: DealStatus,
    pub deadline_ms: u64,
    /// The period of the proofs.
    pub period: Period,
    pub legs: Vec<LegReview>,
    /// Empty unless the deal is open.
    pub parties: Vec<Party>,
    /// What the registrar does, if the deal is open. It then has no `parties`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub acts: Vec<ActReview>,
    /// Whether the deal is open, and only confirmations can still stop it before the deadline.
    pub is_secured: bool,
    /// The accounts that have not locked, and so can still withdraw.
    pub unlocked_accounts: BTreeSet<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<Obstacle>,
    /// What the deal has created, if it has committed and the kept history shows that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub created: Option<CreatedIds>,
    #[serde(skip)]
    pub(super) timestamp_ms: u64,
    #[serde(skip)]
    pub(super) signers: BTreeMap<AccountId, Signers>,
}

/// Returns the step index, the recipient and the kind of each operation that can need consent.
pub(super) fn list_recipients(deal: &Deal) -> Vec<(usize, AccountId, Consent)> {
    let mut recipients = Vec::new();
    for step in deal.iterate_steps() {
        let part = step.operation.and_then(Extension::from_operation);
        let pairs = match (step.operation, part) {
            (_, Some(Extension::TransferPart { to, .. })) => [Some((to, Consent::TRANSFERS)), None],
            (_, Some(Extension::PledgePart { to, .. })) => [Some((to, Consent::PLEDGES)), None],
            (operation, _) => operation
                .map(Operation::list_recipients)
                .unwrap_or_default(),
        };
        recipients.extend(
            pairs
                .into_iter()
                .flatten()
                .map(|(id, kind)| (step.index, id, kind)),
        );
    }
    recipients
}

async fn fetch_signers(
    client: &Client,
    deal: &Deal,
    state: &StateSummary,
    target: ProofTarget,
) -> Result<BTreeMap<AccountId, Signers>> {
    let recipients = list_recipients(deal).into_iter().map(|(_, id, _)| id);
    let accounts = deal.legs.iter().map(|leg| leg.account).chain(recipients);
    let accounts = BTreeSet::from_iter(accounts.filter(|id| u64::from(id.0) < state.accounts.size));
    let appointment = match deal.legs.iter().any(Leg::has_acts) {
        true => client.fetch_appointment(target).await?,
        false => None,
    };
    let entries = try_join_all(accounts.into_iter().map(async |id| {
        let (proof, authority) = tokio::try_join!(
            client.fetch_account_proof(id, target),
            client.fetch_authority(id, target)
        )?;
        Result::<_>::Ok((
            id,
            Signers {
                key: proof.leaf.key,
                authority,
                appointment: appointment
                    .clone()
                    .filter(|appointment| appointment.account == id),
            },
        ))
    }));
    Ok(BTreeMap::from_iter(entries.await?))
}

/// Returns the first step that names an account which does not exist or has not consented.
fn find_refused_step(
    deal: &Deal,
    signers: &BTreeMap<AccountId, Signers>,
    is_locked: bool,
) -> Option<(usize, Outcome)> {
    let unknown = deal
        .iterate_steps()
        .find(|step| !signers.contains_key(&step.account));
    let refused = list_recipients(deal).into_iter().find(|(_, id, kind)| {
        (signers.get(id)).is_none_or(|signers| {
            signers.authority.consent.overlaps(*kind) && !deal.has_party(*id) && !is_locked
        })
    });
    (unknown.map(|step| (step.index, Outcome::WrongKey)))
        .or(refused.map(|(index, ..)| (index, Outcome::UnknownAccount)))
}

/// Returns the first step that ends a pledge which another deal has locked in `state`.
async fn find_locked_pledge(
    client: &Client,
    deal: &Deal,
    state: &StateSummary,
) -> Result<Option<(usize, Outcome)>> {
    let steps = Vec::from_iter(deal.iterate_steps().filter_map(|step| {
        let definition = step.operation?.get_definition();
        let (target, rule) = definition.target.zip(definition.get_receipt_rule())?;
        let is_account = u64::from(step.account.0) < state.accounts.size;
        (is_account && !rule.role.is_holder()).then_some((step.index, step.account, target.id))
    }));
    let pledgees = BTreeSet::from_iter(steps.iter().map(|(_, account, _)| *account));
    let reads = pledgees
        .iter()
        .map(|id| client.fetch_pledge_locks(*id, state));
    let (lock_lists, deal_id) = (try_join_all(reads).await?, deal.compute_id());
    let locked_step = steps.into_iter().find(|(_, _, id)| {
        (lock_lists.iter().filter_map(|locks| locks.find_lock(*id)))
            .any(|lock| lock.deal != deal_id)
    });
    Ok(locked_step.map(|(index, ..)| (index, Outcome::Pledged)))
}

/// Returns the receipt that `operation` changes, or that its act names.
fn find_named_receipt(operation: &Operation) -> Option<ReceiptId> {
    let id = operation.get_definition().target.map(|target| target.id);
    id.or_else(|| operation.decode_act()?.action.get_receipt())
}

/// Returns the mass that `leg` names or issues.
fn compute_leg_mass(leg: &Leg, receipts: &BTreeMap<ReceiptId, Receipt>) -> Mass {
    let masses = leg.operations.iter().filter_map(|operation| {
        let named = find_named_receipt(operation).and_then(|id| receipts.get(&id));
        let issued = (operation.get_definition().issuance).map(|new| (new.quantity, new.unit));
        let (quantity, unit) = issued.or(named.map(|receipt| (receipt.quantity, receipt.unit)))?;
        Some(Mass::from_quantity(quantity, unit))
    });
    masses.sum()
}

fn list_parties(deal: &Deal, effects: &[Effect]) -> Vec<Party> {
    let affected = effects
        .iter()
        .flat_map(|effect| [Some(effect.from), effect.to])
        .flatten();
    let accounts = BTreeSet::from_iter(deal.legs.iter().map(|leg| leg.account).chain(affected));
    let select =
        |is_match: &dyn Fn(&&Effect) -> bool| effects.iter().filter(is_match).cloned().collect();
    Vec::from_iter(accounts.into_iter().map(|account| Party {
        account,
        checksummed_account: account.to_checksummed(),
        gives: select(&|effect| effect.from == account),
        gets: select(&|effect| effect.to == Some(account)),
    }))
}

/// Returns whether `deal` has committed, if the operators know that up to `until_ms`.
async fn find_commit(client: &Client, file: &DealFile, until_ms: u64) -> Result<Option<bool>> {
    for _ in 0..HISTORY_ATTEMPT_COUNT {
        match client.find_deal(&file.deal, until_ms).await? {
            DealHistory::Committed(_) => return Ok(Some(true)),
            DealHistory::Uncommitted => return Ok(Some(false)),
            DealHistory::Unknown => tokio::time::sleep(HISTORY_RETRY_DELAY).await,
        }
    }
    // Operators without a history still have the result window.
    let id = file.deal.compute_id().compute_commit_id(&file.registry_id);
    let lookup = client.find_request(&id, None).await?;
    Ok(matches!(
        lookup,
        RequestLookup::Acknowledged(_) | RequestLookup::Executed(_)
    )
    .then_some(true))
}

/// `record` is that of the deal in a state with `timestamp_ms`, to which it applies if `is_applicable`.
async fn determine_status(
    client: &Client,
    file: &DealFile,
    record: Option<&DealRecord>,
    (timestamp_ms, is_applicable): (u64, bool),
) -> Result<DealStatus> {
    let is_expired =
        record.map_or(file.deal.deadline_ms, |record| record.deadline_ms) <= timestamp_ms;
    // A commit uses the versions that the deal names.
    let mut operations = file.deal.legs.iter().flat_map(|leg| &leg.operations);
    let has_unused_version =
        is_applicable && operations.any(|operation| operation.get_definition().target.is_some());
    let has_committed = match record.map(|record| &record.state) {
        Some(DealState::Withdrawn(_)) => return Ok(DealStatus::Withdrawn),
        Some(DealState::Committed(_)) => Some(true),
        Some(DealState::Locked(_)) => Some(false),
        None if has_unused_version => Some(false),
        None => find_commit(client, file, timestamp_ms).await?,
    };
    Ok(match has_committed {
        Some(true) => DealStatus::Committed,
        None => DealStatus::Unknown,
        Some(false) if is_expired => DealStatus::Expired,
        Some(false) if is_applicable => DealStatus::Open,
        Some(false) => DealStatus::Blocked,
    })
}

impl DealReview {
    /// Sets the standing of each leg that is not locked from the signatures of `file`. Like the
    /// ledger, it charges the delegates leg by leg.
    pub(super) fn count_signatures(&mut self, file: &DealFile) {
        let (now_ms, mut charged_states) = (self.timestamp_ms, BTreeMap::new());
        for ((review, leg), index) in self.legs.iter_mut().zip(&file.deal.legs).zip(0..) {
            let signers = self.signers.get(&leg.account);
            let Some(signers) = signers.filter(|_| review.standing != LegStanding::Locked) else {
                continue;
            };
            let entries = (file.signatures.iter()).filter(|entry| entry.leg_index == index);
            let mut approvals = Vec::from_iter(entries.filter_map(|entry| {
                Some((entry.key, signers.get_approvals(&entry.key, leg, now_ms)?))
            }));
            if approvals.iter().all(|(key, _)| *key != signers.key) {
                approvals.retain(|(key, _)| {
                    let state = (charged_states.get(&(leg.account, *key)))
                        .or(signers.authority.find_delegate(key))
                        .and_then(|state| state.charge_mass(now_ms, review.mass));
                    let is_within_limit = state.is_some();
                    charged_states.extend(state.map(|state| ((leg.account, *key), state)));
                    is_within_limit
                });
            }
            review.signature_count = approvals.len();
            review.required_signature_count =
                (approvals.iter().map(|(_, count)| *count).min()).unwrap_or(1);
            review.standing = match review.required_signature_count <= approvals.len() {
                true => LegStanding::Signed,
                false => LegStanding::Unsigned,
            };
        }
    }

    fn add_legs(
        &mut self,
        file: &DealFile,
        locks: &[DealLock],
        receipts: &BTreeMap<ReceiptId, Receipt>,
    ) {
        for leg in &file.deal.legs {
            let is_locked = locks.iter().any(|lock| lock.account == leg.account);
            if !is_locked {
                self.unlocked_accounts.insert(leg.account);
                self.is_secured &= leg.operations.is_empty();
            }
            self.legs.push(LegReview {
                account: leg.account,
                operations: Vec::from_iter(leg.operations.iter().map(describe_operation)),
                is_locking: file.deal.locking_accounts.contains(&leg.account),
                standing: if is_locked {
                    LegStanding::Locked
                } else {
                    LegStanding::Unsigned
                },
                signature_count: is_locked.into(),
                required_signature_count: 1,
                mass: compute_leg_mass(leg, receipts),
            });
        }
        self.count_signatures(file);
    }
}

/// Returns what `deal`, which has `locks`, would do in `state`, or else the step that it rejects.
async fn run_trial(
    client: &Client,
    (deal, locks): (&Deal, &[DealLock]),
    signers: &BTreeMap<AccountId, Signers>,
    holdings: Vec<Holding<'_>>,
    (state, target): (&StateSummary, ProofTarget),
) -> Result<Result<(Vec<Party>, Vec<ActReview>), (usize, Outcome)>> {
    if let Some(leg) = deal.legs.iter().find(|leg| leg.has_acts()) {
        let appointment =
            (signers.get(&leg.account)).and_then(|signers| signers.appointment.as_ref());
        let acts = review_acts(client, (leg, appointment), holdings, (state, target)).await?;
        return Ok(acts.map(|acts| (Vec::new(), acts)));
    }
    let effects = compute_effects(deal, locks, holdings.into_iter());
    Ok(effects.map(|effects| (list_parties(deal, &effects), Vec::new())))
}

/// Blocks an open deal that has a `rejection`, and returns its status with the cause.
fn select_obstacle(
    deal: &Deal,
    record: Option<&DealRecord>,
    status: DealStatus,
    rejection: Option<(usize, Outcome)>,
) -> (DealStatus, Option<Obstacle>) {
    let withdrawal = deal.iterate_steps().find(|step| {
        record.is_some_and(|record| record.state == DealState::Withdrawn(step.account))
    });
    let (status, rejection) = match status {
        DealStatus::Open | DealStatus::Blocked if rejection.is_some() => {
            (DealStatus::Blocked, rejection)
        }
        status => (
            status,
            withdrawal.map(|step| (step.index, Outcome::VersionConflict)),
        ),
    };
    let obstacle = rejection.map(|(index, outcome)| Obstacle::new(deal, index, outcome));
    (status, obstacle)
}

/// Reviews the deal of `file` at a checkpoint that satisfies `target`.
pub async fn review_deal(
    client: &Client,
    file: &DealFile,
    target: ProofTarget,
) -> Result<DealReview> {
    let (deal, deal_id) = (&file.deal, file.deal.compute_id());
    let proof = client
        .fetch_system_proof(SystemKey::Deal(deal_id), target)
        .await?;
    let (state, period) = (&proof.state, proof.checkpoint.period);
    let record = (proof.find_record(SystemKey::Deal(deal_id))).and_then(SystemRecord::as_deal);
    let locks = record.map_or(&[][..], DealRecord::get_locks);
    let target = ProofTarget::Period(period);
    let ids = (deal.iterate_steps()).filter_map(|step| find_named_receipt(step.operation?));
    let ids = Vec::from_iter(ids.filter(|id| id.0 < state.receipts.size));
    let (signers, batch, locked_pledge, is_void) = tokio::try_join!(
        fetch_signers(client, deal, state, target),
        async {
            Ok(match ids.is_empty() {
                true => None,
                false => Some(client.fetch_batch_proof(&ids, target).await?),
            })
        },
        find_locked_pledge(client, deal, state),
        async { Ok(client.check_deal_void(deal, period).await?) },
    )?;
    let holdings = Vec::from_iter(batch.iter().flat_map(|proof| proof.iterate_holdings()));
    let receipts = BTreeMap::from_iter(
        (holdings.iter()).map(|holding| (holding.receipt.id, *holding.receipt)),
    );
    let site_rejection = find_site_rejection(client, deal, &receipts, (state, target)).await?;
    let effects = run_trial(client, (deal, locks), &signers, holdings, (state, target)).await?;
    let is_applicable = effects.is_ok() && site_rejection.is_none();
    let status =
        determine_status(client, file, record, (state.timestamp_ms, is_applicable)).await?;
    // Nobody may sign a deal that starts ahead, because it may not be withdrawable yet.
    let is_early = deal.valid_from_ms > state.timestamp_ms.max(client.fetch_time_ms().await);
    let rejections = [
        (is_early || is_void).then_some((0, Outcome::VersionConflict)),
        effects.as_ref().err().copied(),
        locked_pledge,
        site_rejection,
        find_refused_step(deal, &signers, !locks.is_empty()),
    ];
    let rejection = rejections
        .into_iter()
        .flatten()
        .min_by_key(|(index, _)| *index);
    let (status, obstacle) = select_obstacle(deal, record, status, rejection);
    let (parties, acts) = (effects.ok().filter(|_| status == DealStatus::Open)).unwrap_or_default();
    let created = match status {
        DealStatus::Committed => find_created_ids(client, file, &signers).await,
        _ => None,
    };
    let mut review = DealReview {
        created,
        deal_id,
        status,
        deadline_ms: deal.deadline_ms,
        period,
        legs: Vec::new(),
        parties,
        acts,
        is_secured: status == DealStatus::Open,
        unlocked_accounts: BTreeSet::new(),
        obstacle,
        timestamp_ms: state.timestamp_ms,
        signers,
    };
    review.add_legs(file, locks, &receipts);
    Ok(review)
}
