//! The signer's state and its local inputs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vidalia_crypto::{EntropySource, EpochKeys, SignatureScheme, Signers, VerifyingKey};
use vidalia_types::{
    BlockDigest, Checkpoint, Height, Now, OperatorId, Period, Recipient, SealedPeriods,
    limits::MAX_BACKLOG_PERIODS,
};

use crate::{
    Action, GroupSignature, Message, SigningLimit, Statement, Statistics, Subject,
    load_queue::LoadQueue,
    peers::Peers,
    request_routing::RequestRouting,
    schedule::{PERIOD_RETRY_MS, Schedule},
    slot::{Collection, Slot},
    statistics::{Fault, FaultLog},
    store::{ALL_PERIODS, Store, VerifiedSignature},
};

mod inbound;
mod loading;
mod outbound;
mod requests;

pub use loading::REQUEST_RETENTION_MS;

/// Most recent unsigned heights whose shares go to combiners unrequested.
const MAX_EAGER_HEIGHTS: usize = 16;
/// Time without a block signature after which a collector requests it.
const HEIGHT_COLLECTION_DELAY_MS: u64 = 200;
/// Least time for which shares of a period may arrive before absent ones count as missing.
const MISSING_SHARE_TIMEOUT_MS: u64 = 1_000;

/// The parsed keys of the current epoch.
struct ActiveKeys {
    keys: Arc<EpochKeys>,
    period_signers: Signers,
    /// Separate, so that the frequent valid block shares do not clear a suspect of periods.
    block_signers: Signers,
    group_key: VerifyingKey,
    routing: RequestRouting,
}

/// When the own share of a block goes to the next combiners, and how often it has been sent.
#[derive(Clone, Copy, Default)]
struct Attempts {
    due_ms: u64,
    count: u64,
}

/// One operator's part in the threshold signing of checkpoints and block digests.
pub struct ThresholdSigner {
    scheme: Arc<dyn SignatureScheme>,
    operator: OperatorId,
    entropy: EntropySource,
    active: Option<ActiveKeys>,
    limit: Option<SigningLimit>,
    has_diverged: bool,
    store: Store,
    peers: Peers,
    schedule: Schedule,
    load_queue: LoadQueue,
    /// The subjects that this operator has requested and that are queued or being read.
    own_loads: BTreeSet<Subject>,
    faults: FaultLog,
    /// Recent unsigned heights with results.
    eager_heights: BTreeMap<Height, Attempts>,
    /// Subjects with a quorum of shares that have changed since the last attempt to combine them.
    combinable: BTreeSet<Subject>,
    /// Whether a new statement or epoch may have made buffered shares usable.
    has_new_subjects: bool,
    /// The period whose missing shares are counted next, and the time of its own share.
    observed_period: Option<(Subject, u64)>,
    /// Signatures that the next poll broadcasts.
    announcements: Vec<GroupSignature>,
    actions: Vec<Action>,
}

impl ThresholdSigner {
    /// Returns a signer that releases no share until `set_keys` and `set_signing_limit` allow it.
    pub fn new(
        scheme: Arc<dyn SignatureScheme>,
        operator: OperatorId,
        entropy: EntropySource,
    ) -> Self {
        Self {
            scheme,
            operator,
            entropy,
            active: None,
            limit: None,
            has_diverged: false,
            store: Store::default(),
            peers: Peers::default(),
            schedule: Schedule::default(),
            load_queue: LoadQueue::default(),
            own_loads: BTreeSet::new(),
            faults: FaultLog::default(),
            eager_heights: BTreeMap::new(),
            combinable: BTreeSet::new(),
            has_new_subjects: false,
            observed_period: None,
            announcements: Vec::new(),
            actions: Vec::new(),
        }
    }

    /// Replaces the keys, drops the previous share and signs again what is still unsigned. Does
    /// nothing if the epoch and the share are unchanged.
    pub fn set_keys(&mut self, now: Now, keys: Arc<EpochKeys>) {
        match &mut self.active {
            _ if self.has_diverged => return,
            Some(active) if active.keys.committee.epoch == keys.committee.epoch => {
                if active.keys.share == keys.share {
                    return;
                }
                active.keys = keys;
            }
            _ => self.start_epoch(keys),
        }
        self.resume_signing(now);
    }

    /// Allows the shares within `limit`. Without one, the signer only collects and verifies.
    pub fn set_signing_limit(&mut self, now: Now, limit: Option<SigningLimit>) {
        let previous = std::mem::replace(&mut self.limit, limit);
        match previous.zip(limit) {
            None if previous != limit => self.resume_signing(now),
            Some((previous, limit)) if previous.open_period != limit.open_period => {
                let newly_allowed = |subject: &Subject| {
                    limit.contains_subject(*subject) && !previous.contains_subject(*subject)
                };
                for subject in self
                    .store
                    .list_unsigned_periods()
                    .into_iter()
                    .filter(newly_allowed)
                {
                    self.schedule.set_timer(subject, now.monotonic_ms);
                }
                self.send_newest_period(now)
            }
            _ => {}
        }
    }

    /// Adds the periods of `sealed`, which must be committed and durable.
    pub fn handle_sealed(&mut self, now: Now, sealed: SealedPeriods) {
        self.count_missing_shares(now);
        let SealedPeriods {
            first,
            last,
            height,
            root,
        } = sealed;
        let oldest = first.0.max(last.0.saturating_sub(MAX_BACKLOG_PERIODS - 1));
        for period in (oldest..=last.0).map(Period) {
            let subject = Subject::Period(period);
            // A timer that fired before the limit allows the share would delay it by its backoff.
            if self.add_statement(now, Statement::Checkpoint { period, root }, height)
                && self
                    .limit
                    .is_none_or(|limit| limit.contains_subject(subject))
            {
                self.schedule.set_timer(subject, now.monotonic_ms);
            }
        }
        self.send_newest_period(now);
    }

    /// Adds a `checkpoint` that this operator verified earlier. It is not reported again.
    pub fn restore_checkpoint(&mut self, checkpoint: Checkpoint) {
        let Checkpoint {
            period,
            root,
            signature,
        } = checkpoint;
        self.restore_signature(GroupSignature {
            statement: Statement::Checkpoint { period, root },
            signature,
        });
    }

    /// Adds a signature that this operator verified earlier. It is not reported again.
    pub fn restore_signature(&mut self, signed: GroupSignature) {
        self.accept_signature(VerifiedSignature {
            signed,
            is_restored: true,
        });
    }

    /// Adds the `digest` of a committed block. One without results is signed only on request.
    pub fn handle_executed(&mut self, now: Now, digest: BlockDigest) {
        let height = digest.record.height;
        if !self.add_statement(now, Statement::Block(digest), height)
            || digest.record.results.size == 0
        {
            return;
        }
        self.eager_heights.insert(height, Attempts::default());
        if self.eager_heights.len() > MAX_EAGER_HEIGHTS {
            self.eager_heights.pop_first();
        }
    }

    /// Returns the newest period of `handle_sealed`, and the newest of those that is signed.
    pub fn find_newest_periods(&self) -> Option<(Period, Period)> {
        match (
            self.store.find_newest_period()?,
            self.store.find_newest_signed(ALL_PERIODS)?,
        ) {
            (Subject::Period(sealed), Subject::Period(signed)) => Some((sealed, signed)),
            _ => None,
        }
    }

    pub fn get_statistics(&self) -> Statistics {
        let suspects = self.active.iter().flat_map(|active| {
            let indices = (0..active.keys.committee.members.len()).filter(|index| {
                active.period_signers.is_suspect(*index) || active.block_signers.is_suspect(*index)
            });
            indices.map(|index| active.keys.committee.members[index].id)
        });
        Statistics {
            operators: self.faults.operators.clone(),
            suspects: suspects.collect(),
            unsigned_period_count: self.store.list_unsigned_periods().len(),
            buffered_share_count: self.peers.count_buffered_shares(),
        }
    }

    fn start_epoch(&mut self, keys: Arc<EpochKeys>) {
        let (committee, sharing) = (keys.committee.clone(), &keys.sharing);
        assert_eq!(
            sharing.public_shares.len(),
            committee.members.len(),
            "public share count"
        );
        let signers = Signers::new(
            self.scheme.clone(),
            &sharing.public_shares,
            committee.get_quorum(),
            &mut self.entropy.create_rng(),
        );
        self.active = match (signers, VerifyingKey::parse(&sharing.group_key)) {
            (Ok(signers), Ok(group_key)) => Some(ActiveKeys {
                keys,
                period_signers: signers.clone(),
                block_signers: signers,
                group_key,
                routing: RequestRouting::new(&committee, self.operator),
            }),
            (signers, group_key) => {
                let errors = (signers.err(), group_key.err());
                tracing::error!(epoch = %committee.epoch, ?errors, "invalid public sharing");
                None
            }
        };
        for slot in self.store.slots.values_mut() {
            slot.collection = Collection::default();
        }
        self.peers.retain_members(&committee);
        self.observed_period = None;
        self.has_new_subjects = true;
    }

    /// Restarts the work on everything unsigned after a change of the own share's availability.
    fn resume_signing(&mut self, now: Now) {
        for subject in self.store.list_unsigned_periods() {
            self.schedule.set_timer(subject, now.monotonic_ms);
        }
        self.send_newest_period(now);
        for attempts in self.eager_heights.values_mut() {
            *attempts = Attempts::default();
        }
    }

    /// Stores `statement`, and returns whether it is new and unsigned.
    fn add_statement(&mut self, now: Now, statement: Statement, height: Height) -> bool {
        let subject = statement.get_subject();
        let previous = self.store.slots.get(&subject).map(|slot| slot.statement);
        if self.has_diverged || previous == Some(statement) {
            return false;
        }
        if let Some(previous) = previous {
            tracing::error!(
                ?previous,
                ?statement,
                "execution produced conflicting statements"
            );
        }
        let (delay_ms, is_combiner) = match statement {
            Statement::Checkpoint { .. } => (Some(PERIOD_RETRY_MS), false),
            Statement::Block(digest) if digest.record.results.size == 0 => (None, false),
            Statement::Block(_) => (
                Some(HEIGHT_COLLECTION_DELAY_MS),
                self.list_combiners(height, 0).contains(&self.operator),
            ),
        };
        let known = self.store.insert_slot(Slot {
            late_from_ms: delay_ms.map(|delay_ms| now.monotonic_ms + delay_ms),
            is_combiner: is_combiner && self.store.find_signature(subject).is_none(),
            ..Slot::new(statement, height, previous.is_none())
        });
        self.store.remove_expired(now.monotonic_ms, subject);
        self.has_new_subjects = true;
        known
            .inspect(|known| self.accept_signature(*known))
            .is_none()
    }

    /// Stores a verified signature, and reports it if its subject has a local statement.
    fn accept_signature(&mut self, verified: VerifiedSignature) {
        let GroupSignature {
            statement,
            signature,
        } = verified.signed;
        let subject = statement.get_subject();
        let Some(slot) = self.store.slots.get_mut(&subject) else {
            return self.store.insert_unmatched(verified);
        };
        if self.has_diverged {
            return;
        }
        if slot.statement != statement && slot.is_loaded {
            tracing::error!(stored = ?slot.statement, signed = ?statement, "the log differs from a signed statement");
            slot.statement = statement;
        } else if slot.statement != statement {
            let (height, local, certified) =
                (slot.height, slot.statement.get_root(), statement.get_root());
            tracing::error!(%height, %local, %certified, "the local state differs from the signed state");
            self.has_diverged = true;
            self.active = None;
            return self.actions.push(Action::Diverged {
                height,
                local,
                certified,
            });
        }
        if slot.signature.replace(signature).is_some() {
            return;
        }
        slot.collection.shares = Default::default();
        if !slot.is_loaded {
            // The caller forgets the signature at the end of the window, and then requests it again.
            slot.retained_until_ms = 0;
        }
        // A faulty combiner may have sent the signature to the other combiners alone.
        if slot.is_combiner {
            self.announcements.push(verified.signed);
        }
        let conflicting_senders = slot.collection.conflicting_senders;
        self.record_faults(Fault::InvalidShare, conflicting_senders);
        self.schedule.cancel_timer(subject);
        if let Subject::Height(height) = subject {
            self.eager_heights.remove(&height);
        }
        match statement {
            _ if verified.is_restored => {}
            Statement::Checkpoint { period, root } => {
                self.actions.push(Action::Checkpoint(Checkpoint {
                    period,
                    root,
                    signature,
                }));
            }
            Statement::Block(digest) => {
                self.actions
                    .push(Action::BlockSignature { digest, signature });
            }
        }
    }

    fn count_missing_shares(&mut self, now: Now) {
        if let Some((subject, shared_ms)) = self.observed_period.take()
            && now.monotonic_ms >= shared_ms + MISSING_SHARE_TIMEOUT_MS
            && let Some(slot) = self.store.slots.get(&subject)
        {
            self.record_faults(Fault::MissingShare, !slot.collection.senders);
        }
    }

    fn record_faults(&mut self, fault: Fault, members: u128) {
        if let Some(active) = &self.active
            && members != 0
        {
            self.faults
                .record_faults(fault, &active.keys.committee, members);
        }
    }

    /// Returns the recipients of the shares of `height` in `attempt`, which counts from 0.
    pub fn list_combiners(&self, height: Height, attempt: u64) -> Vec<OperatorId> {
        (self.active.as_ref()).map_or(Vec::new(), |active| {
            active.routing.list_combiners(height, attempt)
        })
    }

    fn find_index(&self, operator: OperatorId) -> Option<usize> {
        self.active.as_ref()?.keys.committee.find_index(operator)
    }

    fn send_message(&mut self, to: Recipient, message: Message) {
        if message.get_item_count() > 0 {
            self.actions.push(Action::Send { to, message });
        }
    }
}
