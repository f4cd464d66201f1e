//! A member's part in the dealing phase of one ceremony: it deals, verifies and approves.
//!
//! A resharing is paced, because it takes CPU time from transfers. Key generation is not.

use std::{collections::BTreeMap, iter};

use vidalia_crypto::BlsSecretKey;
use vidalia_governance::{CeremonyId, CeremonyState, DealingEntry, GovernanceOperation};
use vidalia_types::{OperatorId, RegistryId};

use crate::{jobs::JobBuilder, outbox::Subject, pass::Pass};

/// Most dealings that an operator verifies at a time in key generation.
pub(crate) const MAX_PARALLEL_VERIFICATIONS: usize = 2;
/// Time between the dealings of consecutive members, which spreads their traffic.
const DEALING_STAGGER_MS: u64 = 50;
/// The same in a resharing, for dealings and for decryptions.
pub(crate) const RESHARING_STAGGER_MS: u64 = 250;
/// In a resharing, the pause after a verification is this multiple of its duration, which rises
/// with the load on the machine, and at most `MAX_PAUSE_PER_MEMBER_MS` for each member.
const PAUSE_RATIO: u64 = 10;
const MAX_PAUSE_PER_MEMBER_MS: u64 = 25;
/// Least time between an operator's batches of approvals, for each member of the committee. The
/// whole committee thus submits at most 100 batches per second.
const APPROVAL_INTERVAL_PER_MEMBER_MS: u64 = 10;
/// Time that a dealing's first verifiers have before the other members verify it too: this
/// minimum, plus `BACKUP_DELAY_PER_MEMBER_MS` for each member of the committee.
const MIN_BACKUP_DELAY_MS: u64 = 500;
const BACKUP_DELAY_PER_MEMBER_MS: u64 = 4 * APPROVAL_INTERVAL_PER_MEMBER_MS;

enum OwnDealing {
    Due,
    Creating,
    /// Never persisted: the ledger stores a dealer's first dealing and refuses any other.
    Created(Vec<u8>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Pending,
    Valid,
    Invalid,
}

pub(crate) struct Attempt {
    pub id: CeremonyId,
    jobs: JobBuilder,
    /// The operator's index in the dealing committee.
    member_index: usize,
    dealing_due_ms: u64,
    verification_start_ms: u64,
    verification_end_ms: u64,
    own_dealing: OwnDealing,
    verdicts: BTreeMap<OperatorId, Verdict>,
    /// For each stored dealing, in ledger order, when every member starts to verify it.
    backup_due_ms: Vec<u64>,
    /// The number of valid verdicts at the time of the last batch of approvals.
    batched_count: usize,
    batch_due_ms: u64,
}

impl Attempt {
    pub fn new(
        now_ms: u64,
        registry_id: RegistryId,
        ceremony: &CeremonyState,
        member_index: usize,
        is_resharing: bool,
    ) -> Self {
        let stagger_ms = if is_resharing {
            RESHARING_STAGGER_MS
        } else {
            DEALING_STAGGER_MS
        };
        Self {
            id: ceremony.id,
            jobs: JobBuilder::new(registry_id, ceremony),
            member_index,
            dealing_due_ms: now_ms + member_index as u64 * stagger_ms,
            verification_start_ms: 0,
            verification_end_ms: 0,
            own_dealing: OwnDealing::Due,
            verdicts: BTreeMap::new(),
            backup_due_ms: Vec::new(),
            batched_count: 0,
            batch_due_ms: 0,
        }
    }

    pub fn record_dealing(&mut self, dealing: Vec<u8>) {
        self.own_dealing = OwnDealing::Created(dealing);
    }

    pub fn record_verdict(&mut self, now_ms: u64, dealer: OperatorId, is_valid: bool) {
        self.verification_end_ms = now_ms;
        self.verdicts.insert(
            dealer,
            if is_valid {
                Verdict::Valid
            } else {
                Verdict::Invalid
            },
        );
    }

    pub fn list_invalid_dealers(&self) -> Vec<OperatorId> {
        self.verdicts
            .keys()
            .copied()
            .filter(|&dealer| self.has_verdict(dealer, Verdict::Invalid))
            .collect()
    }

    fn has_verdict(&self, dealer: OperatorId, verdict: Verdict) -> bool {
        self.verdicts.get(&dealer) == Some(&verdict)
    }

    fn count_verdicts(&self, verdict: Verdict) -> usize {
        self.verdicts
            .values()
            .filter(|&&other| other == verdict)
            .count()
    }

    fn is_approval_missing(&self, dealing: &DealingEntry) -> bool {
        !dealing.is_accepted && !dealing.is_approved_by(self.member_index)
    }

    /// Takes the next steps in `ceremony`. `share` is the operator's share of the current epoch.
    pub fn plan_steps(
        &mut self,
        pass: &mut Pass<'_>,
        ceremony: &CeremonyState,
        share: Option<&BlsSecretKey>,
    ) {
        let can_deal = share.is_some() || pass.governance.get_sharing().is_none();
        if can_deal && ceremony.find_dealing(pass.operator).is_none() {
            self.plan_dealing(pass, share);
        }
        self.plan_verifications(pass, ceremony);
        self.plan_approvals(pass, ceremony);
    }

    fn plan_dealing(&mut self, pass: &mut Pass<'_>, share: Option<&BlsSecretKey>) {
        match &self.own_dealing {
            OwnDealing::Due if pass.check_due(self.dealing_due_ms) => {
                let entropy = pass.entropy.split_source();
                pass.jobs
                    .push(self.jobs.build_dealing_job(pass.operator, share, entropy));
                self.own_dealing = OwnDealing::Creating;
            }
            OwnDealing::Due | OwnDealing::Creating => {}
            OwnDealing::Created(dealing) => {
                pass.require_operation(Subject::Dealing(self.id), || GovernanceOperation::Deal {
                    ceremony: self.id,
                    dealing: dealing.clone(),
                })
            }
        }
    }

    /// Verifies among the first quorum of dealings that are not known to be invalid. All honest
    /// members converge on the same ones, so those get accepted first.
    /// The `f` members after a dealer verify its dealing at once, which gives it `f + 1` approvals.
    /// The others verify it only if it is still not accepted after a delay, nearest dealer first.
    /// After that delay, the first verifiers of a dealing beyond the quorum verify it too.
    fn plan_verifications(&mut self, pass: &mut Pass<'_>, ceremony: &CeremonyState) {
        let dealers = pass.governance.get_committee();
        let member_count = dealers.members.len();
        let backup_due_ms = pass.now.monotonic_ms
            + MIN_BACKUP_DELAY_MS
            + member_count as u64 * BACKUP_DELAY_PER_MEMBER_MS;
        self.backup_due_ms
            .resize(ceremony.dealings.len(), backup_due_ms);
        let mut candidates: Vec<_> = iter::zip(&ceremony.dealings, &self.backup_due_ms)
            .filter(|(dealing, _)| !self.has_verdict(dealing.dealer, Verdict::Invalid))
            .enumerate()
            .filter(|(_, (dealing, _))| {
                self.is_approval_missing(dealing) && !self.verdicts.contains_key(&dealing.dealer)
            })
            .filter_map(|(rank, (dealing, &backup_due_ms))| {
                let distance = (self.member_index + member_count
                    - usize::from(dealing.dealer_index))
                    % member_count;
                let is_backup = distance > dealers.get_fault_limit();
                let is_surplus = rank >= dealers.get_quorum();
                let is_due = match (is_backup, is_surplus) {
                    (false, false) => true,
                    (true, true) => false,
                    _ => pass.check_due(backup_due_ms),
                };
                is_due.then_some(((is_backup, is_surplus, distance), dealing))
            })
            .collect();
        candidates.sort_by_key(|&(priority, _)| priority);
        let free_count = self.count_free_verifications(pass);
        for (_, dealing) in candidates.into_iter().take(free_count) {
            self.verdicts.insert(dealing.dealer, Verdict::Pending);
            self.verification_start_ms = pass.now.monotonic_ms;
            pass.jobs.push(
                self.jobs
                    .build_verification_job(pass.governance.clone(), *dealing),
            );
        }
    }

    /// Returns the number of verifications that may start now.
    fn count_free_verifications(&self, pass: &mut Pass<'_>) -> usize {
        let pending_count = self.count_verdicts(Verdict::Pending);
        if pass.governance.get_sharing().is_none() {
            return MAX_PARALLEL_VERIFICATIONS.saturating_sub(pending_count);
        }
        let (start_ms, end_ms) = (self.verification_start_ms, self.verification_end_ms);
        let member_count = pass.governance.get_committee().members.len() as u64;
        let pause_ms = (PAUSE_RATIO * end_ms.saturating_sub(start_ms))
            .min(member_count * MAX_PAUSE_PER_MEMBER_MS);
        usize::from(pending_count == 0 && pass.check_due(end_ms + pause_ms))
    }

    fn plan_approvals(&mut self, pass: &mut Pass<'_>, ceremony: &CeremonyState) {
        let dealings: Vec<_> = ceremony
            .dealings
            .iter()
            .filter(|dealing| {
                self.is_approval_missing(dealing)
                    && self.has_verdict(dealing.dealer, Verdict::Valid)
            })
            .map(|dealing| (dealing.dealer, dealing.hash))
            .collect();
        if dealings.is_empty() {
            return;
        }
        let valid_count = self.count_verdicts(Verdict::Valid);
        if valid_count > self.batched_count {
            if !pass.check_due(self.batch_due_ms) {
                return;
            }
            let member_count = pass.governance.get_committee().members.len() as u64;
            self.batched_count = valid_count;
            self.batch_due_ms =
                pass.now.monotonic_ms + member_count * APPROVAL_INTERVAL_PER_MEMBER_MS;
        }
        pass.require_operation(Subject::Approvals(self.id, valid_count), || {
            GovernanceOperation::ApproveDealings {
                ceremony: self.id,
                dealings,
            }
        });
    }
}
