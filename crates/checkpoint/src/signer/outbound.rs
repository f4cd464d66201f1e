//! Own shares and the combination of shares.

use std::collections::BTreeMap;

use vidalia_crypto::BlsSecretKey;
use vidalia_types::{Epoch, Height, Now, Recipient};

use super::ThresholdSigner;
use crate::{
    Action, GroupSignature, MAX_MESSAGE_ITEMS, Message, Share, Subject,
    schedule::PERIOD_RETRY_MS,
    statistics::Fault,
    store::{ALL_HEIGHTS, VerifiedSignature},
};

/// Most subjects combined in one poll. A combination of 67 shares takes about 3 ms.
const MAX_COMBINATIONS_PER_POLL: usize = 3;
/// A block share goes to other combiners after this time without the signature, in this many attempts.
const COMBINER_TIMEOUT_MS: u64 = 160;
const MAX_COMBINER_ATTEMPTS: u64 = 3;

impl ThresholdSigner {
    /// Does a bounded amount of pending work and returns the resulting actions. Call it after
    /// each burst of inputs and at least every 25 ms.
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        if !self.has_diverged {
            if std::mem::take(&mut self.has_new_subjects) {
                self.drain_early_shares();
            }
            self.send_eager_shares(now);
            self.run_timers(now);
            self.collect_late_signatures(now);
            self.combine_subjects();
            for signatures in std::mem::take(&mut self.announcements).chunks(MAX_MESSAGE_ITEMS) {
                self.send_message(Recipient::All, Message::Signatures(signatures.to_vec()));
            }
            self.faults.write_due_lines(now.monotonic_ms);
        }
        std::mem::take(&mut self.actions)
    }

    /// Returns the epoch and the key share, if this operator may sign now.
    fn find_own_share(&self) -> Option<(Epoch, &BlsSecretKey)> {
        let keys = &self.active.as_ref().filter(|_| self.limit.is_some())?.keys;
        Some((keys.committee.epoch, keys.share.as_ref()?))
    }

    /// Returns the own share on `subject`, if it is unsigned and this operator may sign it.
    pub(super) fn try_sign(&mut self, subject: Subject) -> Option<Share> {
        self.limit.filter(|limit| limit.contains_subject(subject))?;
        let (epoch, key) = self.find_own_share()?;
        let slot = self
            .store
            .slots
            .get(&subject)
            .filter(|slot| slot.is_signable && slot.signature.is_none())?;
        let statement = slot.statement;
        let share = slot.collection.own_share.unwrap_or_else(|| {
            let (dst, message) = (statement.get_dst(), statement.build_message());
            Share {
                epoch,
                subject,
                root: statement.get_root(),
                signature: self.scheme.sign(key, dst, &message),
                proof: subject
                    .needs_proof()
                    .then(|| self.scheme.prove_share(key, dst, &message)),
            }
        });
        if self
            .store
            .find_unsigned(subject)?
            .collection
            .own_share
            .replace(share)
            .is_none()
        {
            self.handle_share(self.operator, share);
        }
        Some(share)
    }

    /// Returns the own share on the period `subject`, unless it has already gone to all peers.
    pub(super) fn take_broadcast_share(&mut self, subject: Subject) -> Option<Share> {
        let share = self.try_sign(subject)?;
        let collection = &mut self.store.find_unsigned(subject)?.collection;
        (!std::mem::replace(&mut collection.is_broadcast, true)).then_some(share)
    }

    /// Broadcasts the share of the newest period, which never waits for the backlog.
    pub(super) fn send_newest_period(&mut self, now: Now) {
        let Some(subject) = self.store.find_newest_period() else {
            return;
        };
        if let Some(share) = self.take_broadcast_share(subject) {
            self.observed_period = Some((subject, now.monotonic_ms));
            self.send_message(Recipient::All, Message::Shares(vec![share]));
        }
        self.schedule
            .set_timer(subject, now.monotonic_ms + PERIOD_RETRY_MS);
    }

    /// Sends the due block shares to their combiners.
    fn send_eager_shares(&mut self, now: Now) {
        let last_height = (self.limit).map_or(Height(0), |limit| limit.last_height);
        let mut due = Vec::new();
        for (height, attempts) in self.eager_heights.range_mut(..=last_height) {
            if now.monotonic_ms >= attempts.due_ms && attempts.count < MAX_COMBINER_ATTEMPTS {
                due.push((*height, attempts.count));
                attempts.due_ms = now.monotonic_ms + COMBINER_TIMEOUT_MS;
                attempts.count += 1;
            }
        }
        let mut messages = BTreeMap::<_, Vec<_>>::new();
        for (height, attempt) in due {
            let share = self.try_sign(Subject::Height(height));
            for combiner in self.list_combiners(height, attempt) {
                messages.entry(combiner).or_default().extend(share);
            }
        }
        messages.remove(&self.operator);
        for (combiner, shares) in messages {
            self.send_message(Recipient::Operator(combiner), Message::Shares(shares));
        }
    }

    /// Tries to combine up to `MAX_COMBINATIONS_PER_POLL` subjects. A signature cancels the timer
    /// that broadcasts the own share of a period, so that share is broadcast here: peers may need it.
    fn combine_subjects(&mut self) {
        let mut shares = Vec::new();
        for _ in 0..MAX_COMBINATIONS_PER_POLL {
            let Some(subject) = self.take_combinable_subject() else {
                break;
            };
            if let Subject::Period(_) = subject {
                shares.extend(self.take_broadcast_share(subject));
            }
            self.combine_subject(subject);
        }
        self.send_message(Recipient::All, Message::Shares(shares));
    }

    /// Removes and returns the newest period, else the oldest height, else the newest period of
    /// the backlog.
    fn take_combinable_subject(&mut self) -> Option<Subject> {
        let last = *self.combinable.last()?;
        let newest_period = self
            .store
            .find_newest_period()
            .filter(|subject| self.combinable.contains(subject));
        let oldest_height = self.combinable.range(ALL_HEIGHTS).next().copied();
        let subject = newest_period.or(oldest_height).unwrap_or(last);
        self.combinable.take(&subject)
    }

    fn combine_subject(&mut self, subject: Subject) {
        let (Some(active), Some(slot)) = (&mut self.active, self.store.find_unsigned(subject))
        else {
            return;
        };
        let (statement, shares) = (slot.statement, &mut slot.collection.shares);
        let (dst, message) = (statement.get_dst(), statement.build_message());
        let known_invalid = shares.get_invalid_senders();
        let signers = match subject {
            Subject::Period(_) => &mut active.period_signers,
            Subject::Height(_) => {
                let suspects = active.period_signers.get_suspects();
                let suspects: u128 = suspects.iter().map(|index| 1 << index).sum();
                active.block_signers.set_preferred_members(!suspects);
                &mut active.block_signers
            }
        };
        let is_eager =
            matches!(subject, Subject::Height(height) if self.eager_heights.contains_key(&height));
        let should_announce = (slot.collection.is_collector || is_eager) && !slot.is_combiner;
        let signature = shares.try_interpolate(signers, &active.group_key, dst, &message);
        let newly_invalid = shares.get_invalid_senders() & !known_invalid;
        self.record_faults(Fault::InvalidShare, newly_invalid);
        if let Some(signature) = signature {
            let signed = GroupSignature {
                statement,
                signature,
            };
            self.announcements.extend(should_announce.then_some(signed));
            self.accept_signature(VerifiedSignature {
                signed,
                is_restored: false,
            });
        }
    }
}
