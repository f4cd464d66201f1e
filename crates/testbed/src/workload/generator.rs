//! Generates skewed load at a constant rate.
//!
//! Receipts are drawn first. Signers and versions follow from the state that the registry reports
//! for them, so any number of loads can run on one cluster, one after the other.

use std::{collections::HashMap, ops::Range, str::FromStr};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_types::{
    AccountId, LEDGER_ACCOUNT, MAX_ACCOUNT_DEALS, Outcome, ReceiptId, TestState, VersionedReceipt,
};

use super::{
    Action, Dependency, Expectation, InitialStates, Step, StepIndex, Workload, Write, sort_distinct,
};
use crate::recording::{Change, ReceiptState};

/// Every write at a multiple of this index is followed by a proof: 5%.
const WRITES_PER_PROOF: usize = 20;
const WRITES_PER_NONCE_READ: usize = 100;
const PLEDGE_PROBABILITY: f64 = 0.1;
/// A write needs the outcome of the previous one on its receipt, so even the hottest receipt is
/// written at most once in this interval, while the registry has enough receipts.
const MIN_REUSE_INTERVAL_MS: u32 = 2_000;
/// In a registry with retired receipts, one draw of this many picks an old active one.
const DRAWS_PER_OLD_RECEIPT: u32 = 10;
const MAX_DRAW_COUNT: usize = 16;
/// Most open locks of one account. The margin is for settlements that commit late.
const MAX_LOCKS: usize = MAX_ACCOUNT_DEALS / 4;
/// Operator `i` is in region `i mod REGION_COUNT`.
const REGION_COUNT: u32 = 5;
/// In each `BURST_CYCLE_MS`, half of the load goes to one region for `BURST_MS`.
const BURST_CYCLE_MS: u32 = 10_000;
const BURST_MS: u32 = 2_000;
/// A prime above every receipt count, whose multiples spread hot receipts over the whole tree.
const SCATTER_FACTOR: u128 = (1 << 61) - 1;

/// The receipts of one of several drivers: those whose id modulo `count` is `index`. Among old active
/// receipts, whose ids share a factor, the position in their sequence replaces the id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    pub index: u64,
    pub count: u64,
}

impl FromStr for Partition {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parts = text.split_once('/');
        match parts.and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?))) {
            Some((index, count)) if index < count => Ok(Self { index, count }),
            _ => Err(format!(
                "expected INDEX/COUNT with INDEX below COUNT, got {text:?}"
            )),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct GeneratorOptions {
    pub rate: u32,
    pub duration_ms: u32,
    pub seed: u64,
    pub partition: Partition,
    /// The share of the writes on unpledged receipts that start a deal. At 0, nothing is drawn for it.
    pub deal_percent: u32,
}

/// The size of a registry. No count is 0, and `count_recent_receipts` is positive.
#[derive(Clone, Copy, Debug)]
pub struct RegistrySize {
    pub state: TestState,
    pub operator_count: u32,
}

impl RegistrySize {
    fn get_recent_ids(&self, partition: Partition) -> Range<u64> {
        (self.state.get_first_recent_id()).next_multiple_of(partition.count)
            ..self.state.receipt_count
    }

    /// Returns how many of the newest receipts, which are all active, `partition` can write.
    pub fn count_recent_receipts(&self, partition: Partition) -> u64 {
        let ids = self.get_recent_ids(partition);
        ids.end.saturating_sub(ids.start) / partition.count
    }
}

/// Returns the state of a registry with these counts. Its terms are of no concern to a workload.
pub fn build_test_state(
    receipt_count: u64,
    account_count: u32,
    active_receipt_count: Option<u64>,
) -> TestState {
    TestState {
        receipt_count,
        account_count,
        terms_bytes: 0,
        has_incompressible_terms: false,
        active_receipt_count,
    }
}

/// Returns a rank below `count`, with a probability of about `1 / (rank + 1)` (Zipf's law).
fn draw_rank(rng: &mut ChaCha8Rng, count: u64) -> u64 {
    let rank = ((count + 1) as f64).powf(rng.random()) as u64;
    rank.clamp(1, count) - 1
}

/// Returns an index below `count` by Zipf's law, with the frequent indexes far apart.
pub fn draw_hot_index(rng: &mut ChaCha8Rng, count: u64) -> u64 {
    (u128::from(draw_rank(rng, count)) * SCATTER_FACTOR % u128::from(count)) as u64
}

/// A receipt after the writes so far.
struct ReceiptPlan {
    state: ReceiptState,
    last_write: Option<StepIndex>,
    remaining_count: u32,
}

type Plans = HashMap<ReceiptId, ReceiptPlan>;

pub struct Generator {
    options: GeneratorOptions,
    size: RegistrySize,
    rng: ChaCha8Rng,
    /// The time and the receipt of each write.
    writes: Vec<(u32, ReceiptId)>,
    lock_counts: HashMap<AccountId, usize>,
}

impl Generator {
    /// Draws the receipt of each write.
    pub fn new(options: GeneratorOptions, size: RegistrySize) -> Self {
        let rate = u64::from(options.rate);
        let indexes = 0..rate * u64::from(options.duration_ms) / 1_000;
        Self::with_times(
            options,
            size,
            indexes.map(|index| (index * 1_000 / rate) as u32),
        )
    }

    /// Like `new`, with one write at each of the ascending `times_ms`.
    pub fn with_times(
        options: GeneratorOptions,
        size: RegistrySize,
        times_ms: impl Iterator<Item = u32>,
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        rng.set_stream(options.partition.index);
        let mut generator = Self {
            options,
            size,
            rng,
            writes: Vec::new(),
            lock_counts: HashMap::new(),
        };
        let mut free_at_ms = HashMap::new();
        for at_ms in times_ms {
            let mut best = (u32::MAX, ReceiptId(0));
            for _ in 0..MAX_DRAW_COUNT {
                let receipt = generator.draw_receipt();
                best = best.min((free_at_ms.get(&receipt).copied().unwrap_or(0), receipt));
                if best.0 <= at_ms {
                    break;
                }
            }
            free_at_ms.insert(best.1, at_ms + MIN_REUSE_INTERVAL_MS);
            generator.writes.push((at_ms, best.1));
        }
        generator
    }

    /// Returns the distinct receipts, in ascending order.
    pub fn list_receipts(&self) -> Vec<ReceiptId> {
        sort_distinct(self.writes.iter().map(|(_, receipt)| *receipt).collect())
    }

    /// Draws an old active receipt in a tenth of the draws, if there is one, and otherwise a recent one.
    fn draw_receipt(&mut self) -> ReceiptId {
        let (Partition { index, count }, state) = (self.options.partition, self.size.state);
        let stride = state.get_old_stride();
        let owned_count = state.get_first_recent_id().div_ceil(stride) / count;
        if owned_count > 0 && self.rng.random_ratio(1, DRAWS_PER_OLD_RECEIPT) {
            return ReceiptId((self.rng.random_range(0..owned_count) * count + index) * stride);
        }
        self.draw_recent_receipt()
    }

    /// Draws a hot receipt (25%), a genesis receipt of a hot account (25%), or any receipt.
    fn draw_recent_receipt(&mut self) -> ReceiptId {
        let partition @ Partition { index, count } = self.options.partition;
        let ids = self.size.get_recent_ids(partition);
        let owned_count = self.size.count_recent_receipts(partition);
        let account_count = u64::from(self.size.state.account_count);
        let slot = match self.rng.random_range(0..4) {
            0 => draw_hot_index(&mut self.rng, owned_count),
            1 => {
                let row = self.rng.random_range(0..ids.end - ids.start) / account_count;
                (row * account_count + draw_rank(&mut self.rng, account_count)) / count
                    % owned_count
            }
            _ => self.rng.random_range(0..owned_count),
        };
        ReceiptId(ids.start + slot * count + index)
    }

    fn draw_operator(&mut self, at_ms: u32) -> u32 {
        let operator_count = self.size.operator_count;
        let region = at_ms / BURST_CYCLE_MS % REGION_COUNT.min(operator_count);
        if at_ms % BURST_CYCLE_MS >= BURST_CYCLE_MS - BURST_MS && self.rng.random() {
            let member_count = (operator_count - region).div_ceil(REGION_COUNT);
            region + REGION_COUNT * self.rng.random_range(0..member_count)
        } else if self.rng.random() {
            let offset = (self.options.seed % u64::from(operator_count)) as u32;
            (draw_rank(&mut self.rng, operator_count.into()) as u32 + offset) % operator_count
        } else {
            self.rng.random_range(0..operator_count)
        }
    }

    /// Draws a write that is valid in `state`, and applies it to `state`.
    fn draw_write(&mut self, state: &mut ReceiptState) -> Write {
        let (signer, version) = (state.pledgee.unwrap_or(state.holder), state.version);
        let mut to =
            AccountId(draw_rank(&mut self.rng, self.size.state.account_count.into()) as u32);
        if to == state.holder {
            to.0 = (to.0 + 1) % self.size.state.account_count;
        }
        state.version = version.saturating_add(1);
        let change = if state.pledgee.take().is_some() {
            Change::Release
        } else if self.rng.random_bool(PLEDGE_PROBABILITY) {
            state.pledgee = Some(to);
            Change::Pledge(to)
        } else {
            state.holder = to;
            Change::Transfer(to)
        };
        let expected = Expectation::Outcome(Outcome::Committed);
        Write {
            signer,
            version,
            change,
            expected,
        }
    }

    /// Draws a deal in place of a write on `receipt`, if the options and its state allow one. A swap
    /// takes the receipt `next` as its other side.
    fn draw_deal(
        &mut self,
        plans: &mut Plans,
        receipt: ReceiptId,
        next: Option<ReceiptId>,
    ) -> Option<Write> {
        if self.options.deal_percent == 0 {
            return None;
        }
        let (state, is_deal) = (
            plans[&receipt].state,
            self.rng.random_ratio(self.options.deal_percent, 100),
        );
        let signer = state.holder;
        let buyer = AccountId((signer.0 + 1) % self.size.state.account_count);
        let lock_count = self.lock_counts.entry(signer).or_default();
        let (change, holder, pledgee) = if state.pledgee == Some(LEDGER_ACCOUNT) {
            *lock_count -= 1;
            (Change::Settle(buyer), buyer, None)
        } else if !is_deal || state.pledgee.is_some() {
            return None;
        } else if plans[&receipt].remaining_count > 0
            && *lock_count < MAX_LOCKS
            && self.rng.random()
        {
            *lock_count += 1;
            (Change::Lock(buyer), signer, Some(LEDGER_ACCOUNT))
        } else {
            let other = &mut plans.get_mut(&next.filter(|next| *next != receipt)?)?.state;
            let (to, id, version) = (
                other.pledgee.is_none().then_some(other.holder)?,
                other.id,
                other.version,
            );
            (other.holder, other.version) = (signer, version + 1);
            (
                Change::Swap {
                    to,
                    other: VersionedReceipt { id, version },
                },
                to,
                None,
            )
        };
        let version = state.version + change.count_versions();
        plans.get_mut(&receipt)?.state = ReceiptState {
            version,
            holder,
            pledgee,
            ..state
        };
        let (version, expected) = (state.version, Expectation::Outcome(Outcome::Committed));
        Some(Write {
            signer,
            version,
            change,
            expected,
        })
    }

    /// Completes the writes from `states`, and leaves out those on receipts that `states` lacks.
    pub fn build_workload(mut self, states: &InitialStates) -> Workload {
        let create_plan = |state: &ReceiptState| {
            (
                state.id,
                ReceiptPlan {
                    state: *state,
                    last_write: None,
                    remaining_count: 0,
                },
            )
        };
        let mut plans: Plans = states.values().map(create_plan).collect();
        let mut writes = std::mem::take(&mut self.writes);
        writes.retain(|(_, id)| {
            plans
                .get_mut(id)
                .map(|plan| plan.remaining_count += 1)
                .is_some()
        });
        let (mut steps, mut dependencies, mut nonce_reads) = (Vec::new(), Vec::new(), Vec::new());
        let mut writes = writes.into_iter().enumerate().peekable();
        while let Some((write_index, (at_ms, receipt))) = writes.next() {
            let index = steps.len() as StepIndex;
            let mut follow_last_write = |plans: &mut Plans, id| {
                let plan = plans.get_mut(&id).expect("each write has a plan");
                plan.remaining_count -= 1;
                dependencies.extend(plan.last_write.replace(index).map(|earlier| Dependency {
                    earlier,
                    later: index,
                    is_explicit: false,
                }));
            };
            follow_last_write(&mut plans, receipt);
            let next = writes.peek().map(|(_, (_, id))| *id);
            let write = self
                .draw_deal(&mut plans, receipt, next)
                .unwrap_or_else(|| {
                    self.draw_write(&mut plans.get_mut(&receipt).expect("it has a plan").state)
                });
            if let Change::Swap { other, .. } = write.change {
                follow_last_write(&mut plans, other.id);
                writes.next();
            }
            steps.push(Step {
                at_ms,
                operator: self.draw_operator(at_ms),
                receipt,
                action: Action::Write(write),
            });
            nonce_reads.extend((write_index % WRITES_PER_NONCE_READ == 0).then_some(index));
            if write_index % WRITES_PER_PROOF == 0 {
                let action = Action::Prove { sweep_start: None };
                steps.push(Step {
                    at_ms,
                    operator: self.draw_operator(at_ms),
                    receipt,
                    action,
                });
                dependencies.push(Dependency {
                    earlier: index,
                    later: index + 1,
                    is_explicit: true,
                });
            }
        }
        Workload {
            steps,
            dependencies: sort_distinct(dependencies),
            nonce_reads,
            duration_ms: self.options.duration_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_workload(seed: u64, partition: &str, receipt_count: u64) -> Workload {
        generate_for_state(
            seed,
            partition,
            build_test_state(receipt_count, 1_000, None),
        )
    }

    fn generate_for_state(seed: u64, partition: &str, state: TestState) -> Workload {
        let partition = partition.parse().unwrap();
        let options = GeneratorOptions {
            rate: 2_000,
            duration_ms: 10_000,
            deal_percent: 0,
            seed,
            partition,
        };
        let size = RegistrySize {
            state,
            operator_count: 100,
        };
        let generator = Generator::new(options, size);
        let create_state = |id: ReceiptId| {
            let holder = AccountId((id.0 % 1_000) as u32);
            (
                id,
                ReceiptState {
                    id,
                    version: 7,
                    holder,
                    pledgee: None,
                },
            )
        };
        let states = generator
            .list_receipts()
            .into_iter()
            .map(create_state)
            .collect();
        generator.build_workload(&states)
    }

    fn get_max_share<K: Eq + std::hash::Hash>(keys: impl Iterator<Item = K>) -> f64 {
        let mut counts = HashMap::new();
        keys.for_each(|key| *counts.entry(key).or_insert(0) += 1);
        f64::from(*counts.values().max().unwrap()) / f64::from(counts.values().sum::<u32>())
    }

    #[test]
    fn generate_skewed_load_with_proofs() {
        let workload = generate_workload(1, "0/1", 1_000_000);
        assert_eq!(
            (workload.steps.len(), workload.nonce_reads.len()),
            (21_000, 200)
        );
        let steps = || workload.steps.iter();
        let writes = (0..21_000).filter_map(|index| workload.find_write(index));
        assert!(get_max_share(writes.map(|(_, write)| write.signer)) > 0.02);
        assert!(get_max_share(steps().map(|step| step.operator)) > 0.05);
        assert!(get_max_share(steps().map(|step| step.receipt)) >= 5.0 / 21_000.0);
        let burst = steps().filter(|step| step.at_ms >= 8_000);
        assert!(get_max_share(burst.map(|step| step.operator % REGION_COUNT)) > 0.5);
        for dependency in workload
            .dependencies
            .iter()
            .filter(|dependency| !dependency.is_explicit)
        {
            let [earlier, later] = [dependency.earlier, dependency.later];
            let get_version = |index| workload.find_write(index).unwrap().1.version;
            assert_eq!(get_version(earlier) + 1, get_version(later));
            let gap_ms =
                workload.steps[later as usize].at_ms - workload.steps[earlier as usize].at_ms;
            assert!(gap_ms >= MIN_REUSE_INTERVAL_MS);
        }
    }

    #[test]
    fn depend_only_on_the_seed() {
        let generate = |seed| generate_workload(seed, "0/1", 10).steps;
        assert_eq!(generate(1), generate(1));
        assert_ne!(generate(1), generate(2));
    }

    #[test]
    fn write_only_active_receipts_of_which_a_tenth_are_old() {
        // The stride is 12, so only partition 0 has an old id that is its index modulo 6.
        let state = build_test_state(2_100_000, 1_000, Some(1_000_000));
        let mut all_ids = std::collections::BTreeSet::new();
        for partition in ["0/6", "1/6", "5/6"] {
            let workload = generate_for_state(1, partition, state);
            let ids = Vec::from_iter(workload.steps.iter().map(|step| step.receipt));
            assert!(
                ids.iter()
                    .all(|id| state.is_active(*id) && id.0 < state.receipt_count)
            );
            let old_count = ids
                .iter()
                .filter(|id| id.0 < state.get_first_recent_id())
                .count();
            assert!(
                (9..=12).contains(&(100 * old_count / ids.len())),
                "{old_count}"
            );
            assert!(
                workload
                    .list_receipts()
                    .into_iter()
                    .all(|id| all_ids.insert(id))
            );
        }
    }

    #[test]
    fn stay_within_the_partition() {
        let receipts = generate_workload(1, "2/3", 100).list_receipts();
        assert_eq!(
            receipts,
            (2..100).step_by(3).map(ReceiptId).collect::<Vec<_>>()
        );
        assert!("3/3".parse::<Partition>().is_err());
    }
}
