//! The clients of a scenario: skewed writes with bursts, copies and background reads.

use std::{
    collections::VecDeque,
    io::{self, Write},
};

use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use vidalia_types::{AccountId, ReceiptId};

use crate::{
    recording::{Change, ReceiptState},
    workload::{
        Action, Workload,
        generator::{Generator, GeneratorOptions, RegistrySize},
    },
};

/// In the last `BURST_MS` of each cycle, the rate is 1.5 times as high.
const BURST_CYCLE_MS: u32 = 20_000;
const BURST_MS: u32 = 5_000;
const MAX_COPY_COUNT: u32 = 2;
const DEGRADED_COPY_DELAY_MS: u32 = 500;
/// Ratio of the base rate of writes to that of background proofs.
const WRITES_PER_READ: u64 = 3;

fn is_burst(at_ms: u32) -> bool {
    at_ms % BURST_CYCLE_MS >= BURST_CYCLE_MS - BURST_MS
}

/// Returns writes and their proofs for a registry in its genesis state.
fn generate_writes(options: GeneratorOptions, size: RegistrySize) -> Workload {
    let mut credit = 0;
    let times_ms = (0..options.duration_ms).flat_map(|at_ms| {
        credit = credit % 2_000 + options.rate as usize * if is_burst(at_ms) { 3 } else { 2 };
        std::iter::repeat_n(at_ms, credit / 2_000)
    });
    let generator = Generator::with_times(options, size, times_ms);
    let build_state = |id: ReceiptId| {
        let holder = AccountId((id.0 % u64::from(size.state.account_count)) as u32);
        (
            id,
            ReceiptState {
                id,
                version: 0,
                holder,
                pledgee: None,
            },
        )
    };
    let states = generator
        .list_receipts()
        .into_iter()
        .map(build_state)
        .collect();
    generator.build_workload(&states)
}

/// Returns the fields of a line that describe `write`.
fn format_write(write: crate::workload::Write) -> String {
    let (name, to, other) = match write.change {
        Change::Transfer(to) => ("transfer", to, None),
        Change::Pledge(to) => ("pledge", to, None),
        Change::Release => ("release", write.signer, None),
        Change::Swap { to, other } => ("swap", to, Some(other.id)),
        Change::Lock(to) => ("lock", to, None),
        Change::Settle(to) => ("settle", to, None),
    };
    let other = other.map_or(String::new(), |id| format!(r#","other_receipt":{id}"#));
    format!(
        r#""op":"{name}","signer":{},"to":{to}{other}"#,
        write.signer
    )
}

pub fn write_workload(
    options: GeneratorOptions,
    size: RegistrySize,
    is_degraded: bool,
    mut output: impl Write,
) -> io::Result<()> {
    let (steps, operator_count) = (generate_writes(options, size).steps, size.operator_count);
    let rng = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let burst_percent = if is_degraded {
        30
    } else {
        rng.random_range(5..=10)
    };
    let burst_operators = Vec::from_iter((0..=options.duration_ms / BURST_CYCLE_MS).map(|_| {
        (0..operator_count).sample(rng, (operator_count * burst_percent).div_ceil(100) as usize)
    }));
    rng.set_stream(options.partition.count + options.partition.index);
    let copy_delay_ms = DEGRADED_COPY_DELAY_MS * u32::from(is_degraded);
    // The time, the original and the operator of each copy that is not written yet.
    let mut copies = VecDeque::<(u32, usize, u32)>::new();
    let (mut ids, mut read_count) = (steps.len().., 0);
    let mut write_line =
        |id: Option<usize>, at_ms: u32, operator: u32, fields: std::fmt::Arguments| {
            let id = id.or_else(|| ids.next()).unwrap_or_default();
            writeln!(
                output,
                r#"{{"id":{id},"at_ms":{at_ms},"operator":{operator},{fields}}}"#
            )
        };
    for (index, step) in steps.iter().enumerate() {
        let (at_ms, receipt, mut operator) = (step.at_ms, step.receipt, step.operator);
        let Action::Write(write) = step.action else {
            let fields = format_args!(
                r#""op":"prove","receipt":{receipt},"after":[{}]"#,
                index - 1
            );
            write_line(Some(index), at_ms, operator, fields)?;
            continue;
        };
        if is_burst(at_ms) && (!is_degraded || rng.random_ratio(1, 3)) {
            let operators = &burst_operators[(at_ms / BURST_CYCLE_MS) as usize];
            operator = *operators.choose(rng).expect("a burst has an operator");
        }
        let fields = format_args!(r#""receipt":{receipt},{}"#, format_write(write));
        write_line(Some(index), at_ms, operator, fields)?;
        let copy_count = rng.random_range(0..=MAX_COPY_COUNT) as usize;
        let offsets = rand::seq::index::sample(rng, operator_count as usize - 1, copy_count);
        copies.extend(offsets.iter().map(|offset| {
            (
                at_ms + copy_delay_ms,
                index,
                (operator + 1 + offset as u32) % operator_count,
            )
        }));
        while let Some((_, original, operator)) = copies.pop_front_if(|copy| copy.0 <= at_ms) {
            let fields = format_args!(r#""expected":"duplicate","duplicate_of":{original}"#);
            write_line(None, at_ms, operator, fields)?;
        }
        while read_count * WRITES_PER_READ * 1_000 < u64::from(at_ms) * u64::from(options.rate) {
            read_count += 1;
            let receipt = steps[rng.random_range(0..steps.len())].receipt;
            let fields = format_args!(r#""op":"prove","receipt":{receipt}"#);
            write_line(None, at_ms, rng.random_range(0..operator_count), fields)?;
        }
    }
    output.flush()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Step, file::parse_workload, generator::build_test_state};

    #[test]
    fn write_bursts_copies_and_reads_that_the_driver_accepts() {
        let options = GeneratorOptions {
            rate: 300,
            duration_ms: 20_000,
            seed: 1,
            partition: "0/1".parse().unwrap(),
            deal_percent: 0,
        };
        let size = RegistrySize {
            state: build_test_state(100_000, 100, None),
            operator_count: 100,
        };
        let mut bytes = Vec::new();
        write_workload(options, size, false, &mut bytes).unwrap();
        let steps = parse_workload(bytes.as_slice()).unwrap().steps;
        let is_write = |step: &&Step| matches!(step.action, Action::Write(_));
        let (burst, steady): (Vec<&Step>, Vec<&Step>) =
            (steps.iter().filter(is_write)).partition(|step| is_burst(step.at_ms));
        assert_eq!((steady.len(), burst.len()), (15 * 300, 5 * 450));
        let operators =
            std::collections::BTreeSet::from_iter(burst.iter().map(|step| step.operator));
        assert!((5..=10).contains(&operators.len()));
        let copy_count = steps
            .iter()
            .filter(|step| matches!(step.action, Action::Duplicate(_)))
            .count();
        assert!((6_500..7_000).contains(&copy_count), "{copy_count}");
        assert_eq!(
            steps.len() - 6_750 - copy_count,
            2_000 + 6_750_usize.div_ceil(20)
        );
    }
}
