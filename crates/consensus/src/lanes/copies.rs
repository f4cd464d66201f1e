//! Decides whether an admitted request needs room in the own lane, or another batch carries it.

use vidalia_types::split_payload;

use super::{
    Lanes,
    recent::{Fingerprint, Fingerprinter, RecentRequests},
};
use crate::context::Context;

/// The latest event of a request.
#[derive(Clone, Copy)]
enum Occurrence {
    /// The batch at `sequence` of `lane`, which may be unverified, contained it.
    Batched {
        time_ms: u64,
        lane: u8,
        sequence: u64,
    },
    Committed {
        time_ms: u64,
    },
}

/// What an owner does with an admitted request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Disposition {
    Send,
    Defer,
    Drop,
}

pub(crate) struct CopyFilter {
    pub(super) fingerprinter: Fingerprinter,
    occurrences: RecentRequests<Occurrence>,
}

impl CopyFilter {
    pub fn new(context: &mut Context) -> Self {
        Self {
            fingerprinter: Fingerprinter::new(context),
            occurrences: RecentRequests::new(context),
        }
    }

    /// Records the requests in `payload`, the batch at `sequence` of `lane`. Only a request's first
    /// batch counts, so faulty lanes cannot take turns to extend its deferral.
    pub fn record_batch(&mut self, now_ms: u64, (lane, sequence): (usize, u64), payload: &[u8]) {
        let occurrence = Occurrence::Batched {
            time_ms: now_ms,
            lane: u8::try_from(lane).expect("a committee has at most 128 members"),
            sequence,
        };
        for request in split_payload(payload).flatten() {
            let fingerprint = self.fingerprinter.compute_fingerprint(request);
            if self.occurrences.find_value(fingerprint).is_none() {
                self.occurrences.insert_value(fingerprint, occurrence);
            }
        }
    }

    pub fn record_commit(&mut self, now_ms: u64, payload: &[u8]) {
        for request in split_payload(payload).flatten() {
            let fingerprint = self.fingerprinter.compute_fingerprint(request);
            (self.occurrences).insert_value(fingerprint, Occurrence::Committed { time_ms: now_ms });
        }
    }

    /// Returns what to do at `now_ms` with the request of `fingerprint`, admitted at `admitted_ms`.
    pub(super) fn choose_disposition(
        &self,
        (context, lanes): (&Context, &Lanes),
        now_ms: u64,
        (fingerprint, admitted_ms): (Fingerprint, u64),
    ) -> Disposition {
        let deferral_ms = &context.timing.copy_deferral_ms;
        match self.occurrences.find_value(fingerprint) {
            // A request that is admitted long after its commit got no result, and may get one now.
            Some(Occurrence::Committed { time_ms })
                if admitted_ms < time_ms + deferral_ms.start =>
            {
                Disposition::Drop
            }
            Some(&Occurrence::Batched {
                time_ms,
                lane,
                sequence,
            }) => {
                let lane = &lanes.lanes[usize::from(lane)];
                // Peers fetch a batch that this operator holds, so its owner cannot withhold it.
                let timeout_ms = if sequence <= lane.held_sequence {
                    deferral_ms.end
                } else {
                    deferral_ms.start
                };
                let can_commit =
                    sequence > lane.committed_sequence && !lane.was_forked_recently(now_ms);
                if can_commit && now_ms < time_ms + timeout_ms {
                    Disposition::Defer
                } else {
                    Disposition::Send
                }
            }
            _ => Disposition::Send,
        }
    }
}
