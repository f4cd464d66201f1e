//! The period that a read requires, and what a wrong clock does to it.

use std::{
    collections::BTreeMap,
    future::pending,
    sync::atomic::Ordering::{Relaxed, SeqCst},
    time::Duration,
};

use tokio::time::{Instant, sleep, timeout, timeout_at};
use vidalia_types::{
    Acknowledgment, Checkpoint, Period, get_fault_limit,
    limits::{MAX_CHECKPOINT_LAG_MS, PERIOD_MS},
};
use vidalia_verify::MAX_CLOCK_SKEW_MS;

use crate::{
    BlockQuery, Client, ClientOptions, ClockOffset, ReadError,
    clock::{MEASUREMENT_TIMEOUT, OperatorTime, find_agreed_offset},
    failover::{Traffic, driver::Verdict},
    operator_time::{TimeFloor, TimeSamples},
    read_exchange::{CommitteeCounts, Read, Source},
    transport::{WAIT_MS, parse_json},
};

/// While periods are signed on time, the latest checkpoint is at most this many periods old.
const MAX_LATEST_AGE_PERIODS: u64 = 3;
/// With a correct clock and periods that are signed on time, a live read ends within this time.
const MAX_LIVE_READ_DURATION: Duration = Duration::from_millis(PERIOD_MS + MAX_CHECKPOINT_LAG_MS);
/// One faulty operator can advance the time floor of a correct clock by this much.
const MAX_UNCONFIRMED_LEAD_MS: u64 = 200;
/// A live read waits for the period of a clock that is at most this fast, and otherwise uses a nonce.
const MAX_AWAITED_LEAD_MS: u64 = 2_000;
/// A known period that ends this long after the operators' time precedes a reset of that time.
const MAX_KNOWN_PERIOD_LEAD_MS: u64 = 30_000;
/// Longest wait of a first write for the checkpoint that confirms its clock.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_PATH: &str = "/v1/status";

/// The checkpoint against which a proof is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum ProofTarget {
    /// A checkpoint that includes every request that was acknowledged before the read began. It is
    /// that of the current period of the device or of the operators, whichever is later, so each read
    /// waits for the end of a period.
    #[default]
    Current,
    /// A checkpoint of the last seconds, and no older than any that this client has verified.
    Latest,
    /// The checkpoint of this period or a later one.
    NotBefore(Period),
    /// The checkpoint of exactly this period, whatever its age.
    Period(Period),
}

impl ProofTarget {
    /// Returns [`ProofTarget::Current`].
    pub fn get_current() -> Self {
        Self::Current
    }

    /// Returns the target that the first checkpoint with the effect of `acknowledgment` satisfies.
    pub fn from_acknowledgment(acknowledgment: &Acknowledgment) -> Self {
        Self::NotBefore(Period::from_timestamp(
            acknowledgment.block.record.timestamp_ms,
        ))
    }
}

/// The periods that satisfy `target`: `period`, and every later one unless `target` is exact.
#[derive(Clone, Copy)]
pub(crate) struct PeriodSelector {
    pub period: Period,
    target: ProofTarget,
}

impl PeriodSelector {
    pub fn build_path(self, path: &str) -> String {
        let parameter = match self.target {
            ProofTarget::Period(_) => "period",
            _ => "min_period",
        };
        format!("{path}?{parameter}={}&wait_ms={WAIT_MS}", self.period)
    }

    /// Returns the period against which a proof that states period `actual` must verify.
    pub fn check_period(self, actual: Period) -> Result<Period, String> {
        match self.target {
            _ if actual < self.period => Err(format!(
                "expected period {} or later, got {actual}",
                self.period
            )),
            ProofTarget::Period(period) => Ok(period),
            _ => Ok(actual),
        }
    }
}

impl Client {
    pub(crate) fn get_device_ms(&self) -> u64 {
        (self.options.get_time_ms)()
    }

    /// Returns the last measured error of the device's clock, or zero if none was found.
    pub fn get_clock_offset(&self) -> ClockOffset {
        self.shared.clock_offset.get_last_offset()
    }

    /// Returns the error of the device's clock, which is measured unless a recent response has
    /// confirmed it. If too few operators answer, it is the last measured one.
    pub async fn check_clock(&self) -> ClockOffset {
        let cache = &self.shared.clock_offset;
        if cache.get_confirmed_offset(self.get_device_ms()).is_none() {
            match self.shared.clock_measurement.try_lock() {
                Ok(_guard) => self.update_clock_offset().await,
                // Concurrent calls share one measurement.
                Err(_) => drop(self.shared.clock_measurement.lock().await),
            }
        }
        cache.get_last_offset()
    }

    /// A failure also holds, or else each signature would wait for another.
    async fn update_clock_offset(&self) {
        let (cache, offset) = (&self.shared.clock_offset, self.measure_clock_offset().await);
        match offset {
            Some(offset) => cache.set_offset(offset, self.get_device_ms()),
            None => cache.finish_measurement(self.get_device_ms()),
        }
    }

    /// Returns the offset by which a request is dated. One that is dated too late can execute long
    /// after its call, so this fails unless an operator states the time.
    pub(crate) async fn fetch_signing_offset(&self) -> Result<ClockOffset, ReadError> {
        let (cache, started_at) = (&self.shared.clock_offset, Instant::now());
        self.check_clock().await;
        let find_offset = || cache.get_signing_offset(self.get_device_ms());
        if let Some(offset) = find_offset() {
            return Ok(offset);
        }
        let timeout = (self.options.read_timeout).saturating_sub(started_at.elapsed());
        let client = self.with_read_timeout(timeout);
        let read = client.run_listed_read(Read::from_path(STATUS_PATH), |source, body| {
            let time: OperatorTime = parse_json(body).map_err(Verdict::Invalid)?;
            let delay_ms = source.sent_at.elapsed().as_millis() as u64;
            let sent_ms = self.get_device_ms().saturating_sub(delay_ms);
            Ok(ClockOffset::from_times(time.unix_ms, sent_ms))
        });
        let stated = read.await?;
        let _guard = self.shared.clock_measurement.lock().await;
        if find_offset().is_none() {
            self.update_clock_offset().await;
        }
        // Without an agreement, one operator can only make a request expire earlier.
        let offset = find_offset().unwrap_or(stated.min(ClockOffset(0)));
        cache.set_signing_offset(offset, self.get_device_ms());
        Ok(offset)
    }

    /// Returns whether this is the first write of the client, and a signed checkpoint shows that its
    /// clock is not fast. That needs one operator, where a measurement needs `f + 1`.
    pub(crate) async fn try_confirm_first_write(&self) -> bool {
        if !self.shared.clock_offset.claim_first_write() {
            return false;
        }
        let read = Read::for_checkpoint("/v1/checkpoints/latest").without_refusals();
        let client = self.with_read_timeout(FIRST_WRITE_TIMEOUT);
        let period = client.run_listed_read(read, |_, body| {
            let checkpoint: Checkpoint = parse_json(body).map_err(Verdict::Invalid)?;
            self.get_verifier().verify_checkpoint(&checkpoint)?;
            Ok(checkpoint.period)
        });
        (period.await).is_ok_and(|period| {
            let (end_ms, now_ms) = (period.get_end_ms(), self.get_device_ms());
            (now_ms.saturating_sub(PERIOD_MS + MAX_CHECKPOINT_LAG_MS)..=now_ms).contains(&end_ms)
        })
    }

    /// An offset of 0 is what a failed measurement gives a new client too, so it needs no signatures,
    /// and a write with a correct clock does not wait for the committee.
    async fn measure_clock_offset(&self) -> Option<ClockOffset> {
        let build_read = || Read::from_path(STATUS_PATH).with_agreement();
        let create_tally = || {
            let mut counts = CommitteeCounts::<BTreeMap<usize, ClockOffset>>::default();
            move |source: Source, body: &[u8]| {
                let time: OperatorTime = parse_json(body).map_err(Verdict::Invalid)?;
                let samples = counts.select_counts(source);
                samples.insert(
                    source.index,
                    ClockOffset::from_times(time.unix_ms, self.get_device_ms()),
                );
                let agreement_count = get_fault_limit(source.count) + 1;
                find_agreed_offset(samples.values().copied().collect(), agreement_count)
                    .map(|offset| match ClockOffset(0).is_confirmed_by(offset) {
                        true => ClockOffset(0),
                        false => offset,
                    })
                    .ok_or(Verdict::Unconfirmed("the time is unconfirmed".to_owned()))
            }
        };
        let listed = self.run_listed_read(build_read(), create_tally());
        if timeout(MEASUREMENT_TIMEOUT, listed).await.ok()?.ok()? == ClockOffset(0) {
            return Some(ClockOffset(0));
        }
        let signed = self.run_read(build_read(), create_tally());
        timeout(MEASUREMENT_TIMEOUT, signed).await.ok()?.ok()
    }

    /// Returns a time that is no earlier than an honest member's clock at the start of this call.
    /// Faulty members can raise it a little above the device's, up to which it needs fewer calls.
    async fn fetch_operator_time(&self) -> Result<u64, ReadError> {
        let mut counts = CommitteeCounts::<TimeSamples>::default();
        let read = Read::from_path(STATUS_PATH)
            .with_agreement()
            .without_refusals();
        self.run_read(read, |source, body| {
            let time: OperatorTime = parse_json(body).map_err(Verdict::Invalid)?;
            let plausible_ms = self.get_device_ms() + MAX_UNCONFIRMED_LEAD_MS;
            let samples = counts.select_counts(source);
            (samples.add_sample((source.index, source.count), time.unix_ms, plausible_ms))
                .ok_or(Verdict::Unconfirmed("the time is unconfirmed".to_owned()))
        })
        .await
    }

    /// Returns a measurement that begins after this call. No clock of the device shows the age of an
    /// earlier one, because both stand still while a virtual machine is paused.
    async fn measure_time_floor(&self, deadline: Instant) -> Result<TimeFloor, ReadError> {
        let cache = &self.shared.time_floor;
        let min_sequence = cache.started_count.load(SeqCst);
        // The calls that wait here share the next measurement.
        let _guard = cache.measurement.lock().await;
        if let Some(floor) = (*cache.last.lock()).filter(|floor| floor.sequence >= min_sequence) {
            return Ok(floor);
        }
        self.fetch_members(deadline).await?;
        let (sequence, sent_at) = (cache.started_count.fetch_add(1, SeqCst), Instant::now());
        let client = self.with_read_timeout(deadline - sent_at);
        let floor = TimeFloor {
            sequence,
            operator_ms: client.fetch_operator_time().await?,
            sent_at,
            received_at: (Instant::now(), self.get_device_ms()),
        };
        *cache.last.lock() = Some(floor);
        Ok(floor)
    }

    /// One faulty operator could otherwise confirm a slow clock, and pass an old proof as current.
    async fn fetch_time_floor(&self, deadline: Instant) -> Result<TimeFloor, ReadError> {
        let cause = match timeout_at(deadline, self.measure_time_floor(deadline)).await {
            Ok(Ok(floor)) => return Ok(floor),
            Ok(Err(ReadError::Unavailable { last_error })) => format!(": {last_error}"),
            _ => String::new(),
        };
        let last_error = format!("too few operators answer to confirm the time{cause}");
        Err(ReadError::Unavailable { last_error })
    }

    /// Returns a clone whose reads end after `read_timeout`.
    pub(crate) fn with_read_timeout(&self, read_timeout: Duration) -> Self {
        self.with_options(ClientOptions {
            read_timeout,
            ..self.options
        })
    }

    /// Returns the operators' time by the offset, or the time floor if that is later.
    pub(crate) fn get_corrected_ms(&self) -> u64 {
        let device_ms = self.get_device_ms();
        let floor_ms = (self.shared.time_floor.estimate_time_ms(device_ms)).unwrap_or(0);
        floor_ms.max(self.get_clock_offset().correct_time(device_ms))
    }

    /// `floor` is that of a read of [`ProofTarget::Current`].
    fn resolve_target(
        &self,
        target: ProofTarget,
        started_at: Instant,
        floor: Option<TimeFloor>,
    ) -> PeriodSelector {
        let now_ms = self.get_device_ms().max(self.get_corrected_ms());
        let elapsed_ms = started_at.elapsed().as_millis() as u64;
        let now_ms = now_ms.saturating_sub(elapsed_ms);
        let known_period = Period(self.shared.signed_period.load(Relaxed));
        let period = match target {
            ProofTarget::Current => {
                let floor_ms = floor.map_or(0, |floor| floor.bound_earlier_time(started_at));
                Period::bound_committed_blocks(now_ms.max(floor_ms)).max(known_period)
            }
            ProofTarget::Latest => {
                let current = Period::from_timestamp(now_ms);
                Period(current.0.saturating_sub(MAX_LATEST_AGE_PERIODS)).max(known_period)
            }
            ProofTarget::NotBefore(period) | ProofTarget::Period(period) => period,
        };
        PeriodSelector { period, target }
    }

    /// Runs the read that `build_read` returns for `target`. `verify_body` returns a value and the
    /// period of the checkpoint under which it has verified that value.
    pub(crate) async fn run_proved_read<T>(
        &self,
        target: ProofTarget,
        build_read: impl FnOnce(PeriodSelector) -> Read,
        verify_body: impl Fn(PeriodSelector, &[u8]) -> Result<(T, Period), Verdict>,
    ) -> Result<T, ReadError> {
        let started_at = Instant::now();
        let is_live = matches!(target, ProofTarget::Current | ProofTarget::Latest);
        if is_live && self.get_clock_offset() != ClockOffset(0) {
            // The clock may have been set since the measurement.
            self.check_clock().await;
        }
        let deadline = started_at + self.options.read_timeout;
        let floor = match target {
            ProofTarget::Current => Some(self.fetch_time_floor(deadline).await?),
            _ => None,
        };
        if is_live {
            self.forget_future_period().await;
        }
        let proved_period = match floor {
            Some(floor) => self.prove_period_of_fast_clock(floor).await,
            None => None,
        };
        let target = proved_period.map_or(target, ProofTarget::NotBefore);
        let is_live = is_live && proved_period.is_none();
        let selector = self.resolve_target(target, started_at, floor);
        let floor_ms = floor.map_or(0, |floor| floor.bound_current_time());
        let max_time_ms = self.get_corrected_ms().max(floor_ms);
        let resolved_at = Instant::now();
        let is_future = |period: Period| {
            let margin_ms = resolved_at.elapsed().as_millis() as u64 + MAX_CLOCK_SKEW_MS;
            self.is_future_period(period)
                && period.get_end_ms() > max_time_ms.saturating_add(margin_ms)
        };
        let mut read = build_read(selector).with_period(selector.period);
        read.needs_past_state =
            matches!(target, ProofTarget::Period(_)) && read.traffic == Traffic::Proof;
        read.current_at = (target == ProofTarget::Current).then_some(started_at);
        // The timeout starts with the call or at the end of the period, whichever is later.
        let age_ms = max_time_ms.saturating_sub(selector.period.get_end_ms());
        let elapsed = started_at.elapsed().min(Duration::from_millis(age_ms));
        let client = self.with_read_timeout(self.options.read_timeout.saturating_sub(elapsed));
        let read = client.run_read(read, |_, body| verify_body(selector, body));
        let (value, period) = match is_live {
            true => self.diagnose_clock(read).await?,
            false => read.await?,
        };
        if is_future(period) {
            if matches!(target, ProofTarget::Period(_)) {
                return Ok(value);
            }
            self.check_clock().await;
            if is_future(period) {
                let lead_ms = period.get_end_ms().saturating_sub(self.get_device_ms());
                let error = vidalia_verify::VerifyError::FutureCheckpoint { period, lead_ms };
                let last_error = error.to_string();
                return Err(ReadError::Unavailable { last_error });
            }
        }
        self.shared.signed_period.fetch_max(period.0, Relaxed);
        Ok(value)
    }

    /// Returns the period of a block that depends on a new nonce, if the device's clock seems fast.
    /// That block follows every acknowledged one, so no operator's statement of the time is trusted.
    async fn prove_period_of_fast_clock(&self, floor: TimeFloor) -> Option<Period> {
        if (self.get_device_ms()).saturating_sub(floor.bound_current_time()) <= MAX_AWAITED_LEAD_MS
        {
            return None;
        }
        let client = self.with_read_timeout(MEASUREMENT_TIMEOUT.min(self.options.read_timeout));
        let verified = client.prove_block(&[], BlockQuery::Live).await.ok()?;
        Some(Period::from_timestamp(verified.proof.state.timestamp_ms))
    }

    async fn forget_future_period(&self) {
        let known_period = &self.shared.signed_period;
        let is_future = || {
            let now_ms = self.get_device_ms().max(self.get_corrected_ms());
            Period(known_period.load(Relaxed))
                .get_end_ms()
                .saturating_sub(now_ms)
                > MAX_KNOWN_PERIOD_LEAD_MS
        };
        if is_future() {
            // The device's clock may have stepped back instead.
            let Some(offset) = self.measure_clock_offset().await else {
                return;
            };
            self.shared
                .clock_offset
                .set_offset(offset, self.get_device_ms());
            if is_future() {
                known_period.store(0, Relaxed);
            }
        }
    }

    fn is_future_period(&self, period: Period) -> bool {
        let now_ms = self.get_device_ms().max(self.get_corrected_ms());
        period.get_end_ms() > now_ms.saturating_add(MAX_CLOCK_SKEW_MS)
    }

    /// Runs `read`, which waits for a period of the device's clock. If that clock is fast, the error
    /// names its offset, and comes as soon as the wait is known to exceed the timeout.
    async fn diagnose_clock<T>(
        &self,
        read: impl Future<Output = Result<T, ReadError>>,
    ) -> Result<T, ReadError> {
        let detect_excessive_wait = async {
            sleep(MAX_LIVE_READ_DURATION.min(self.options.read_timeout / 2)).await;
            let lead_ms = self.check_clock().await.0.saturating_neg();
            if lead_ms <= self.options.read_timeout.as_millis() as i64 {
                pending::<()>().await;
            }
            "the current period of this device does not end within the timeout".to_owned()
        };
        let last_error = tokio::select! {
            result = read => match result {
                Err(ReadError::Unavailable { last_error }) => last_error,
                result => return result,
            },
            description = detect_excessive_wait => description,
        };
        Err(match self.get_clock_offset() {
            offset if offset.0 < 0 => ReadError::WrongClock { offset, last_error },
            _ => ReadError::Unavailable { last_error },
        })
    }
}
