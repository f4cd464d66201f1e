//! Requests for missing signatures. Their number does not grow with the lateness of a quorum.

use std::collections::BTreeSet;

use vidalia_types::{Height, Now, Recipient};

use super::ThresholdSigner;
use crate::{
    Message, SignatureRequest, Subject,
    request_routing::SAMPLE_SIZE,
    store::{ALL_HEIGHTS, ALL_PERIODS},
};

/// The oldest late heights that a collector requests besides the eager ones. A slow quorum signs
/// them first.
const MAX_COLLECTED_OLD_HEIGHTS: usize = 8;

impl ThresholdSigner {
    /// In a time slice of this operator, asks all peers for the signatures that are late.
    pub(super) fn collect_late_signatures(&mut self, now: Now) {
        let Some(active) = &mut self.active else {
            return;
        };
        let has_asked_all = active.routing.is_sample_complete()
            && self.schedule.has_recent_height_request(now.monotonic_ms);
        if !active.routing.poll_collection(now) || has_asked_all {
            return;
        }
        let quorum = active.keys.committee.get_quorum();
        let is_late = |subject: &Subject| {
            (self.store.slots.get(subject)).is_some_and(|slot| slot.is_late(now.monotonic_ms))
        };
        let first = (self.store.find_newest_signed(ALL_HEIGHTS)).unwrap_or(*ALL_HEIGHTS.start());
        let subjects: BTreeSet<_> = (self.store.slots.range(first..))
            .map(|(subject, _)| *subject)
            .filter(is_late)
            .take(MAX_COLLECTED_OLD_HEIGHTS)
            .chain(self.eager_heights.keys().copied().map(Subject::Height))
            .chain(self.store.find_newest_period())
            .filter(is_late)
            .collect();
        if subjects
            .iter()
            .any(|subject| matches!(subject, Subject::Height(_)))
        {
            self.schedule.record_collection(now.monotonic_ms);
        }
        let mut requests = Vec::new();
        for subject in subjects {
            requests.extend(self.build_request(subject));
            if let Some(slot) = self.store.find_unsigned(subject) {
                slot.collection.is_collector = true;
                if slot.collection.shares.len() >= quorum {
                    slot.collection.shares.mark_overdue();
                    self.combinable.insert(subject);
                }
            }
        }
        self.send_message(Recipient::All, Message::Requests(requests));
    }

    /// Broadcasts the first share of each due period of the backlog, and requests the rest.
    pub(super) fn run_timers(&mut self, now: Now) {
        let Some(active) = &self.active else {
            return;
        };
        let quorum = active.keys.committee.get_quorum();
        let current_height =
            (self.eager_heights.keys().next()).map_or(Height(u64::MAX), |height| *height);
        let due = (self.schedule).take_due(now.monotonic_ms, &self.store, current_height);
        let Some(&oldest) = due.last() else {
            return;
        };
        let [signed_period, signed_height] =
            [ALL_PERIODS, ALL_HEIGHTS].map(|subjects| self.store.find_newest_signed(subjects));
        let is_member = self.find_index(self.operator).is_some();
        let (mut shares, mut broadcast, mut sampled) = (Vec::new(), Vec::new(), Vec::new());
        for subject in due {
            let is_period = matches!(subject, Subject::Period(_));
            if is_period && let Some(share) = self.take_broadcast_share(subject) {
                shares.push(share);
                continue;
            }
            let (Some(mut request), Some(slot)) = (
                self.build_request(subject),
                self.store.find_unsigned(subject),
            ) else {
                continue;
            };
            // A quorum has signed a later subject, so this one does not wait for a slow member.
            let is_gap = Some(subject)
                < if is_period {
                    signed_period
                } else {
                    signed_height
                };
            let share_count = slot.collection.shares.len();
            // Before the first request, no share of a member other than a suspect is late.
            if share_count >= quorum && (is_period || is_gap || subject == oldest) {
                slot.collection.shares.mark_overdue();
            }
            self.combinable
                .extend((share_count >= quorum).then_some(subject));
            let needs_all_peers = is_gap
                && (is_period || std::mem::replace(&mut slot.collection.is_gap_sampled, true));
            if needs_all_peers || !is_member || slot.late_from_ms.is_none() {
                broadcast.push(request);
                continue;
            }
            if share_count + SAMPLE_SIZE < quorum {
                request.held_shares = u128::MAX;
            }
            sampled.push(request);
        }
        self.send_message(Recipient::All, Message::Shares(shares));
        self.send_message(Recipient::All, Message::Requests(broadcast));
        if let Some(active) = self.active.as_mut().filter(|_| !sampled.is_empty()) {
            for peer in active.routing.take_sample() {
                self.send_message(
                    Recipient::Operator(peer),
                    Message::Requests(sampled.clone()),
                );
            }
        }
    }

    /// Adds the own share on `subject`, and returns the request for the others.
    fn build_request(&mut self, subject: Subject) -> Option<SignatureRequest> {
        self.try_sign(subject);
        Some(SignatureRequest {
            epoch: self.active.as_ref()?.keys.committee.epoch,
            subject,
            held_shares: self.store.find_unsigned(subject)?.collection.senders,
        })
    }
}
