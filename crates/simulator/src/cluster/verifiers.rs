//! Clients that fetch proofs: of a past period, of the operator's latest one, and live ones.

use rand::RngExt;
use vidalia_replica::{Capability, Frontend};
use vidalia_types::{Height, Now, OperatorId, Period, ReceiptId, limits::MAX_CLOCK_OFFSET_MS};

use super::{Cluster, client_state::LiveFetch, machine::Machine};
use crate::{FaultKind, Property, Violation};

/// Most by which voters let a block's timestamp exceed their clock.
const MAX_BLOCK_LEAD_MS: u64 = 250;
/// Longest time by which the latest proof or the state of an operator that answers may lag behind a write.
const MAX_LATEST_LAG_MS: u64 = 5_500;

impl Cluster<'_> {
    /// Asks a random operator for the proof of a random receipt.
    pub(super) fn fetch_proof(&mut self) -> Result<(), Violation> {
        self.expire_followed_step();
        self.check_latest_period()?;
        let now_ms = self.queue.now_ms;
        let machine = &self.machines[self.rng.random_range(0..self.machines.len())];
        let receipt_count = self.checker.get_model().get_receipt_count();
        let receipt = ReceiptId(self.rng.random_range(0..receipt_count));
        let age = self.rng.random_range(0..6);
        let Some(frontend) = machine.get_frontend() else {
            return Ok(());
        };
        let now = self.read_protocol_time(machine);
        let LiveFetch {
            start_ms,
            period: live_period,
            unknown_step_ms,
        } = *self.live_fetch.get_or_insert(LiveFetch {
            start_ms: now_ms,
            period: Period::bound_committed_blocks(now.unix_ms),
            unknown_step_ms: now_ms + self.followed_step_ms - now.unix_ms,
        });
        if age == 2 {
            self.check_readable_state(machine.operator, &frontend, now)?;
        }
        let (period, due_ms) = match age {
            0 if frontend
                .get_serving_state(now)
                .has_capability(Capability::ProveLatest) =>
            {
                (None, now_ms - MAX_LATEST_LAG_MS)
            }
            0 | 1 => (Some(live_period), start_ms),
            _ => (Some(Period(Period::from_timestamp(now_ms).0 - age)), 0),
        };
        let latest_period = frontend
            .get_latest_checkpoint()
            .map(|checkpoint| checkpoint.period);
        let Ok(proof) = frontend.prove_receipt(receipt, period) else {
            return Ok(());
        };
        if self.checker.is_lost_proof(machine.operator, &proof) {
            return Ok(());
        }
        self.live_fetch.take_if(|fetch| fetch.start_ms == due_ms);
        self.report.proof_count += 1;
        // If neither the device nor the operator has followed a step, blocks may be ahead of both.
        let unknown_step_ms = u64::from(due_ms == start_ms) * unknown_step_ms;
        let excess_lead_ms = self.get_clock_lead_ms().saturating_sub(MAX_CLOCK_OFFSET_MS);
        let due_ms = due_ms.saturating_sub(excess_lead_ms + unknown_step_ms);
        self.checker
            .acknowledged_heights
            .check_proof(&proof, due_ms)?;
        self.checker.observe_proof(
            receipt,
            period.or(latest_period).expect("a proof has a checkpoint"),
            proof,
        )
    }

    /// Resets `followed_step_ms` once the true time has passed every reading of a stepped clock.
    fn expire_followed_step(&mut self) {
        let now_ms = self.queue.now_ms;
        let mut processes = self.machines.iter().flat_map(|machine| &machine.process);
        if processes.any(|process| process.clock_error_ms != 0) {
            self.clocks_corrected_at_ms = None;
        } else if now_ms
            >= *self.clocks_corrected_at_ms.get_or_insert(now_ms) + self.followed_step_ms
        {
            self.followed_step_ms = 0;
        }
    }

    /// Returns the later of the true time and the protocol time of the running `machine`, as far as
    /// a step that it may follow explains the difference.
    fn read_protocol_time(&self, machine: &Machine) -> Now {
        let now_ms = self.queue.now_ms;
        let clocks = machine.get_frontend().zip(machine.process.as_ref());
        let unix_ms = clocks.map_or(now_ms, |(frontend, process)| {
            frontend
                .correct_clock_reading(process.read_clocks(now_ms))
                .unix_ms
        });
        Now {
            monotonic_ms: 0,
            unix_ms: unix_ms.clamp(now_ms, now_ms + self.followed_step_ms),
        }
    }

    /// A checkpoint of a future period would look fresh although it lacks later writes.
    fn check_latest_period(&self) -> Result<(), Violation> {
        let max_end_ms = self.queue.now_ms
            + self.get_clock_lead_ms()
            + self.followed_step_ms
            + MAX_BLOCK_LEAD_MS;
        match self.checker.get_latest_period() {
            Some(period) if period.get_end_ms() > max_end_ms && !self.expects_future_periods => {
                Err(Property::Freshness
                    .build_violation(format!("period {period} is signed before its end")))
            }
            _ => Ok(()),
        }
    }

    /// An honest operator that answers from its last executed block must not be stale.
    fn check_readable_state(
        &self,
        operator: OperatorId,
        frontend: &Frontend,
        now: Now,
    ) -> Result<(), Violation> {
        if self.scenario.faulty.contains(&operator)
            || !frontend
                .get_serving_state(now)
                .has_capability(Capability::ReadState)
        {
            return Ok(());
        }
        let digest = frontend
            .get_ledger()
            .and_then(|ledger| ledger.get_recent_digests().pop());
        let actual = digest.map_or(Height(0), |digest| digest.record.height);
        let due_ms = now.unix_ms - MAX_LATEST_LAG_MS - self.get_clock_lead_ms();
        let expected = self.checker.acknowledged_heights.get_height(due_ms);
        if actual >= expected {
            return Ok(());
        }
        Err(Property::Freshness.build_violation(format!(
            "operator {operator} answers from height {actual}, but height {expected} was acknowledged over {MAX_LATEST_LAG_MS} ms ago"
        )))
    }

    /// Returns the most by which the scenario sets the clock of an honest operator ahead.
    fn get_clock_lead_ms(&self) -> u64 {
        let faults = self.scenario.plan.faults.iter();
        let leads_ms = faults.filter_map(|fault| match fault.kind {
            FaultKind::ClockSkew { offset_ms }
                if !fault.operators.is_subset(&self.scenario.faulty) =>
            {
                u64::try_from(offset_ms).ok()
            }
            _ => None,
        });
        leads_ms.sum()
    }
}
