//! Recent local statements and verified group signatures.

use std::{collections::BTreeMap, ops::RangeInclusive};

use vidalia_types::{Height, Period, limits::MAX_BACKLOG_PERIODS};

use crate::{GroupSignature, Statement, Subject, slot::Slot};

/// Block time for which digests are kept; longer than the life of a request.
const DIGEST_RETENTION_MS: u64 = 90_000;
/// Most digests kept, whatever the block rate.
const MAX_DIGEST_COUNT: u64 = 16_384;
/// Most signatures of each kind kept without a local statement; the oldest is dropped first.
const MAX_UNMATCHED_SIGNATURES: usize = 256;
/// Most heights by which a request of a client may be ahead of `handle_executed`.
const MAX_REQUEST_LEAD: u64 = 64;

pub(crate) const ALL_PERIODS: RangeInclusive<Subject> =
    Subject::Period(Period(0))..=Subject::Period(Period(u64::MAX));
pub(crate) const ALL_HEIGHTS: RangeInclusive<Subject> =
    Subject::Height(Height(0))..=Subject::Height(Height(u64::MAX));

/// Returns the range of all subjects of the same kind as `subject`.
fn get_kind_range(subject: Subject) -> RangeInclusive<Subject> {
    match subject {
        Subject::Period(_) => ALL_PERIODS,
        Subject::Height(_) => ALL_HEIGHTS,
    }
}

/// Returns whether `statement` is outside the retention window that ends at `newest`.
fn is_expired(statement: &Statement, newest: &Statement) -> bool {
    match (statement, newest) {
        (Statement::Checkpoint { period, .. }, Statement::Checkpoint { period: newest, .. }) => {
            newest.0.saturating_sub(period.0) >= MAX_BACKLOG_PERIODS
        }
        (Statement::Block(digest), Statement::Block(newest)) => {
            let (record, newest) = (digest.record, newest.record);
            newest.timestamp_ms.saturating_sub(record.timestamp_ms) > DIGEST_RETENTION_MS
                || newest.height.0.saturating_sub(record.height.0) >= MAX_DIGEST_COUNT
        }
        _ => false,
    }
}

/// A group signature that is known to be valid.
#[derive(Clone, Copy)]
pub(crate) struct VerifiedSignature {
    pub(crate) signed: GroupSignature,
    /// Whether it came from the local log, so that the caller already has it.
    pub(crate) is_restored: bool,
}

#[derive(Default)]
pub(crate) struct Store {
    pub(crate) slots: BTreeMap<Subject, Slot>,
    /// Signatures on subjects that have no local statement.
    unmatched: BTreeMap<Subject, VerifiedSignature>,
}

impl Store {
    /// Returns the newest slot among `subjects`.
    fn find_newest(&self, subjects: RangeInclusive<Subject>) -> Option<&Slot> {
        self.slots.range(subjects).next_back().map(|(_, slot)| slot)
    }

    pub(crate) fn find_newest_period(&self) -> Option<Subject> {
        self.find_newest(ALL_PERIODS)
            .map(|slot| slot.statement.get_subject())
    }

    pub(crate) fn find_newest_signed(&self, subjects: RangeInclusive<Subject>) -> Option<Subject> {
        let signed = (self.slots.range(subjects)).rfind(|(_, slot)| slot.signature.is_some());
        signed.map(|(subject, _)| *subject)
    }

    pub(crate) fn find_signature(&self, subject: Subject) -> Option<GroupSignature> {
        match self.slots.get(&subject) {
            Some(slot) => slot.get_group_signature(),
            None => self
                .unmatched
                .get(&subject)
                .map(|unmatched| unmatched.signed),
        }
    }

    /// Returns the slot of `subject` if it has no group signature yet.
    pub(crate) fn find_unsigned(&mut self, subject: Subject) -> Option<&mut Slot> {
        self.slots
            .get_mut(&subject)
            .filter(|slot| slot.signature.is_none())
    }

    /// Returns whether `subject` lacks a signature and is either stored or a height just ahead.
    pub(crate) fn is_pending(&self, subject: Subject) -> bool {
        let newest = self
            .find_newest(ALL_HEIGHTS)
            .map_or(0, |slot| slot.height.0);
        let is_just_ahead = matches!(subject, Subject::Height(height)
            if (1..=MAX_REQUEST_LEAD).contains(&height.0.saturating_sub(newest)));
        (is_just_ahead || self.slots.contains_key(&subject))
            && self.find_signature(subject).is_none()
    }

    /// Returns whether `subject` has no slot although a later one of its kind has.
    pub(crate) fn is_evicted(&self, subject: Subject) -> bool {
        let mut slots = self.slots.range(subject..=*get_kind_range(subject).end());
        slots.next().is_some_and(|(first, _)| *first != subject)
    }

    pub(crate) fn list_unsigned_periods(&self) -> Vec<Subject> {
        let slots = self.slots.range(ALL_PERIODS);
        slots
            .filter(|(_, slot)| slot.signature.is_none())
            .map(|(subject, _)| *subject)
            .collect()
    }

    /// Returns whether a new signature on `subject` would be kept. Verifying any other would let
    /// a peer consume CPU time by replaying old signatures.
    pub(crate) fn has_room_for(&self, subject: Subject) -> bool {
        let mut newer = self
            .unmatched
            .range(subject..=*get_kind_range(subject).end());
        self.slots.contains_key(&subject)
            || (self
                .find_newest(subject..=*get_kind_range(subject).end())
                .is_none()
                && newer.nth(MAX_UNMATCHED_SIGNATURES - 1).is_none())
    }

    pub(crate) fn insert_unmatched(&mut self, unmatched: VerifiedSignature) {
        let subject = unmatched.signed.statement.get_subject();
        self.unmatched.insert(subject, unmatched);
        let mut newest_first = self.unmatched.range(get_kind_range(subject)).rev();
        if let Some((&oldest, _)) = newest_first.nth(MAX_UNMATCHED_SIGNATURES) {
            self.unmatched.remove(&oldest);
        }
    }

    /// Adds or replaces `slot`, and returns the signature that is already known for its subject.
    pub(crate) fn insert_slot(&mut self, slot: Slot) -> Option<VerifiedSignature> {
        let subject = slot.statement.get_subject();
        let replaced = self.slots.insert(subject, slot);
        let reported = replaced.and_then(|slot| slot.get_group_signature());
        let reported = reported.map(|signed| VerifiedSignature {
            signed,
            is_restored: true,
        });
        self.unmatched.remove(&subject).or(reported)
    }

    /// Removes the slots of the same kind as `subject` that are outside the retention window and
    /// no longer retained for a request.
    pub(crate) fn remove_expired(&mut self, now_ms: u64, subject: Subject) {
        let subjects = get_kind_range(subject);
        let Some(newest) = self.find_newest(subjects.clone()) else {
            return;
        };
        let expired: Vec<Subject> = (self.slots.range(subjects))
            .take_while(|(_, slot)| is_expired(&slot.statement, &newest.statement))
            .filter(|(_, slot)| slot.retained_until_ms <= now_ms)
            .map(|(subject, _)| *subject)
            .collect();
        for subject in expired {
            self.slots.remove(&subject);
        }
    }
}
