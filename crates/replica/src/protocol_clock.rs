//! The protocol time: the wall clock, unless that has stepped.
//!
//! One bad time source can move the clocks of a quorum, and block time never decreases. So once the
//! wall clock has stepped by over `MAX_STEP_MS` in total since it was adopted, the operator keeps to
//! its monotonic clock. It adopts the wall clock on `Input::AdoptWallClock`, when that matches the
//! protocol time of an honest member, and at its start unless its witness has a time.
//!
//! A member that restarts after the step has the bad time too. So a time that a current block or an
//! administrator has *confirmed* is replaced only by a time that is confirmed as well, and an
//! operator whose time no member has matched takes over the confirmed time of an honest member if that
//! is earlier than its wall clock. A later time could not be undone, so it is only reported, as is any
//! difference that arises after a match.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Committee, Now, OperatorId, Tally, limits::MAX_CLOCK_OFFSET_MS};

pub const MAX_STEP_MS: u64 = 2_000;
/// Largest difference between the protocol time and a current block that confirms it.
const MAX_BLOCK_OFFSET_MS: u64 = MAX_STEP_MS / 2;
/// Largest difference between two members' times that agree, and so the largest error that faulty
/// members can add to a time that is taken over.
const MAX_DISAGREEMENT_MS: u64 = 125;
const REQUEST_INTERVAL_MS: u64 = 1_000;
/// The interval while the time matches. It finds a clock that slews, or that a pause has stopped.
const MATCHED_REQUEST_INTERVAL_MS: u64 = 10_000;
/// A report is uncertain by half of its round trip.
const MAX_ROUND_TRIP_MS: u64 = MAX_STEP_MS / 2;

/// The exchange by which an operator reads its peers' time.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum TimeMessage {
    /// `sent_ms` is the sender's monotonic time, which the report repeats.
    Request {
        sent_ms: u64,
        /// Whether the sender requests only confirmed times.
        is_confirmed: bool,
    },
    Report {
        sent_ms: u64,
        unix_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockOrigin {
    /// The Unix time at which the monotonic clock was 0.
    unix_ms: u64,
    /// The largest difference at which the wall clock is still the protocol time.
    tolerance_ms: u64,
}

impl ClockOrigin {
    fn from_reading(reading: Now) -> Self {
        Self {
            unix_ms: reading.unix_ms.wrapping_sub(reading.monotonic_ms),
            tolerance_ms: MAX_STEP_MS,
        }
    }

    /// Returns the lead of the wall clock of `reading` over this origin's.
    fn get_lead_ms(self, reading: Now) -> i64 {
        Self::from_reading(reading)
            .unix_ms
            .wrapping_sub(self.unix_ms) as i64
    }

    fn find_step_ms(self, reading: Now) -> Option<i64> {
        Some(self.get_lead_ms(reading)).filter(|lead_ms| lead_ms.unsigned_abs() > self.tolerance_ms)
    }

    /// Returns `reading` with the protocol time in place of the wall clock.
    pub fn correct_reading(self, reading: Now) -> Now {
        let step_ms = self.find_step_ms(reading).unwrap_or(0);
        Now {
            unix_ms: reading.unix_ms.wrapping_sub(step_ms as u64),
            ..reading
        }
    }
}

/// Each `reading` parameter has the driver's uncorrected clocks.
pub(crate) struct ProtocolClock {
    origin: ClockOrigin,
    /// `Environment::uptime_ms`.
    uptime_ms: u64,
    is_confirmed: bool,
    /// Whether the members' confirmed time or the administrator has replaced or matched the time.
    /// A block is too coarse for that, because it takes some time to commit.
    is_matched: bool,
    /// The lead of the wall clock over the protocol time at the last poll, if it has stepped.
    step_ms: Option<i64>,
    /// The members' confirmed time, while it differs from the protocol time.
    member_origin: Option<ClockOrigin>,
    /// What the members have reported since the last request.
    member_origins: Option<Tally<ClockOrigin>>,
    /// The `sent_ms` and `is_confirmed` of the last request.
    last_request: Option<(u64, bool)>,
}

impl ProtocolClock {
    /// Continues the time of an earlier process of this boot, whose `find_boot_origin_ms` has
    /// returned `boot_origin_ms`. Without one, it starts from the wall clock.
    pub fn new(reading: Now, uptime_ms: u64, boot_origin_ms: Option<u64>) -> Self {
        let unix_ms = boot_origin_ms.map_or(reading.unix_ms, |origin_ms| {
            origin_ms.wrapping_add(uptime_ms + reading.monotonic_ms)
        });
        Self {
            origin: ClockOrigin::from_reading(Now { unix_ms, ..reading }),
            uptime_ms,
            is_confirmed: boot_origin_ms.is_some(),
            is_matched: false,
            step_ms: None,
            member_origin: None,
            member_origins: None,
            last_request: None,
        }
    }

    pub fn get_origin(&self) -> ClockOrigin {
        self.origin
    }

    /// Returns the time of the machine's boot by the origin, if the protocol time is confirmed. It
    /// excludes the steps within the tolerance, so that those keep adding up in the next process.
    pub fn find_boot_origin_ms(&self) -> Option<u64> {
        (self.is_confirmed).then(|| self.origin.unix_ms.wrapping_sub(self.uptime_ms))
    }

    /// Returns the lead of the wall clock over the protocol time if it has stepped, or else over a
    /// differing time of the members.
    pub fn find_step_ms(&self, reading: Now) -> Option<i64> {
        (self.step_ms).or_else(|| self.member_origin?.find_step_ms(reading))
    }

    /// Adopts the wall clock on the administrator's command.
    pub fn adopt_wall_clock(&mut self, reading: Now) {
        self.origin = ClockOrigin::from_reading(reading);
        (self.is_confirmed, self.is_matched, self.member_origin) = (true, true, None);
    }

    /// Confirms the protocol time if it matches `timestamp_ms`, that of the newest committed block.
    pub fn record_block_time(&mut self, reading: Now, timestamp_ms: u64) {
        let unix_ms = self.origin.correct_reading(reading).unix_ms;
        self.is_confirmed |= unix_ms.abs_diff(timestamp_ms) <= MAX_BLOCK_OFFSET_MS;
    }

    /// Returns the request to send to all peers, if one is due. While `is_witness_missing`, the
    /// members confirm only a time that matches theirs, so the comparison continues.
    pub fn poll_request(&mut self, reading: Now, is_witness_missing: bool) -> Option<TimeMessage> {
        self.is_matched &= !is_witness_missing;
        let step_ms = self.origin.find_step_ms(reading);
        match (std::mem::replace(&mut self.step_ms, step_ms), step_ms) {
            (None, Some(step_ms)) => tracing::error!(
                step_ms,
                "the system clock has stepped and is ignored; correct it, or send SIGUSR2 to adopt it"
            ),
            (Some(_), None) => tracing::info!("the system clock is in use again"),
            _ => {}
        }
        let sent_ms = reading.monotonic_ms;
        let interval_ms = match self.is_matched && self.find_step_ms(reading).is_none() {
            true => MATCHED_REQUEST_INTERVAL_MS,
            false => REQUEST_INTERVAL_MS,
        };
        if (self.last_request).is_some_and(|(last_ms, _)| sent_ms < last_ms + interval_ms) {
            return None;
        }
        let is_confirmed = self.is_confirmed || step_ms.is_none();
        (self.last_request, self.member_origins) = (Some((sent_ms, is_confirmed)), None);
        Some(TimeMessage::Request {
            sent_ms,
            is_confirmed,
        })
    }

    /// Returns the reply to `message`. Only reports from members of `committee` count.
    pub fn handle_message(
        &mut self,
        reading: Now,
        committee: Option<&Committee>,
        from: OperatorId,
        message: TimeMessage,
    ) -> Option<TimeMessage> {
        let (sent_ms, unix_ms) = match message {
            TimeMessage::Request {
                sent_ms,
                is_confirmed,
            } => {
                let unix_ms = self.origin.correct_reading(reading).unix_ms;
                return (self.is_confirmed || !is_confirmed)
                    .then_some(TimeMessage::Report { sent_ms, unix_ms });
            }
            TimeMessage::Report { sent_ms, unix_ms } => (sent_ms, unix_ms),
        };
        let round_trip_ms = reading.monotonic_ms.checked_sub(sent_ms)?;
        let committee = committee.filter(|_| round_trip_ms <= MAX_ROUND_TRIP_MS)?;
        let (_, is_confirmed) = self
            .last_request
            .filter(|&(last_ms, _)| last_ms == sent_ms)?;
        let origins = (self.member_origins).get_or_insert_with(|| Tally::new(committee));
        let monotonic_ms = sent_ms + round_trip_ms / 2;
        let reported = Now {
            monotonic_ms,
            unix_ms,
        };
        let origin = ClockOrigin {
            tolerance_ms: MAX_CLOCK_OFFSET_MS + round_trip_ms / 2,
            ..ClockOrigin::from_reading(reported)
        };
        if !origins.set_value(from, origin) {
            return None;
        }
        let agrees = |origin: &ClockOrigin| {
            origin.get_lead_ms(reported).unsigned_abs() <= MAX_DISAGREEMENT_MS
        };
        let has_match = |time| {
            (origins.count_matching(|origin| origin.find_step_ms(time).is_none()))
                .has_honest_member()
        };
        if self.origin.find_step_ms(reading).is_some() && has_match(reading) {
            self.origin = ClockOrigin::from_reading(reading);
        } else if has_match(self.origin.correct_reading(reading)) {
            // The origin stays, so that steps within its tolerance keep adding up.
        } else if !is_confirmed || !origins.count_matching(agrees).has_honest_member() {
            return None;
        } else if !self.is_matched && unix_ms < reading.unix_ms {
            // The wall clock has not matched, although its lead may be below `MAX_STEP_MS`.
            self.origin = origin;
        } else {
            self.member_origin = Some(origin);
            return None;
        }
        self.member_origin = None;
        self.is_confirmed |= is_confirmed;
        // The first request may have waited for a connection, which makes its reports inexact.
        self.is_matched |= is_confirmed && round_trip_ms <= MAX_CLOCK_OFFSET_MS;
        None
    }
}
