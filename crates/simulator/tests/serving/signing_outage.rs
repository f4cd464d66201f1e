//! Blocks commit while nothing is signed: one operator of four is offline, and one withholds shares.

use vidalia_checkpoint::Subject;
use vidalia_replica::{AcknowledgmentLookup, Input, Message};
use vidalia_simulator::Delivery;
use vidalia_types::{Height, Outcome, Period};

use crate::*;

const OFFLINE: OperatorId = OperatorId(2);
const WITHHOLDER: OperatorId = OperatorId(3);
/// Longer than the signer keeps periods and digests, and the ledger results.
const OUTAGE_MS: u64 = 400_000;

/// Starts the outage, and returns the id and the height of a transfer that executes in it.
fn start_outage(cluster: &mut Cluster) -> Result<(RequestId, Height), Violation> {
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) if [envelope.from, envelope.to].contains(&WITHHOLDER) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.stop_operator(OFFLINE);
    cluster.run_for(2_000)?;
    let id = submit_transfer(cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(2_000)?;
    match cluster
        .get_frontend(OBSERVER)
        .unwrap()
        .get_acknowledgment(&id)
    {
        AcknowledgmentLookup::Unsigned(height) => Ok((id, height)),
        lookup => panic!("{lookup:?}"),
    }
}

pub fn check_acknowledgment(
    cluster: &mut Cluster,
    operator: OperatorId,
    (id, height): (RequestId, Height),
) -> Result<(), Violation> {
    let frontend = cluster.get_frontend(operator).unwrap();
    cluster.deliver_input(operator.0.into(), Input::RequestBlockSignature(height))?;
    cluster.run_until(5_000, |_| frontend.get_block_signature(height).is_some())?;
    let signature = frontend.get_block_signature(height).unwrap();
    let acknowledgment =
        vidalia_history::read_acknowledgment(&frontend.get_log(), height, &id, signature)
            .unwrap()
            .unwrap();
    assert_eq!(acknowledgment.result.outcome, Outcome::Committed);
    cluster.check_acknowledgment(&id, acknowledgment)
}

/// Waits until `operator` has held the checkpoint of each period from `start_ms` to `end_ms`.
fn wait_for_periods(
    cluster: &mut Cluster,
    operator: OperatorId,
    start_ms: u64,
    end_ms: u64,
) -> Result<(), Violation> {
    let frontend = cluster.get_frontend(operator).unwrap();
    let mut periods =
        Vec::from_iter(Period::from_timestamp(start_ms).0..=Period::from_timestamp(end_ms).0);
    let result = cluster.run_until(60_000, |_| {
        periods.retain(|period| frontend.get_checkpoint(Period(*period)).unwrap().is_none());
        periods.is_empty()
    });
    result.inspect_err(|_| eprintln!("{} periods are unsigned", periods.len()))
}

#[test]
fn sign_every_period_of_the_outage_although_operators_prune() -> Result<(), Violation> {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.should_prune_history = true;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 2
    })?;
    let start_ms = cluster.get_unix_ms();
    start_outage(&mut cluster)?;
    cluster.run_for(OUTAGE_MS)?;
    cluster.start_operator(OFFLINE)?;
    wait_for_periods(&mut cluster, OBSERVER, start_ms, start_ms + OUTAGE_MS)
}

#[test]
fn sign_outage_and_acknowledge_after_a_restart_and_a_replacement() -> Result<(), Violation> {
    let scenario = build_idle_scenario(1, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let start_ms = cluster.get_unix_ms();
    let transfer = start_outage(&mut cluster)?;
    cluster.run_for(OUTAGE_MS)?;
    assert_eq!(submit_transfer(&mut cluster, OBSERVER, 2)?, None);
    let running = OperatorSet::from([OBSERVER, OperatorId(1), WITHHOLDER]);
    stop_operators(&mut cluster, &running);
    start_operators(&mut cluster, &running)?;
    let newcomer = cluster.create_newcomer();
    cluster.propose_membership(&[newcomer].into(), &[OFFLINE].into());
    cluster.run_until_checkpoint(&[OBSERVER, newcomer].into(), 120_000)?;
    for operator in [OBSERVER, newcomer] {
        wait_for_periods(&mut cluster, operator, start_ms, start_ms + OUTAGE_MS)?;
        check_acknowledgment(&mut cluster, operator, transfer)?;
    }
    Ok(())
}

#[test]
fn sign_last_periods_and_results_before_a_long_halt() -> Result<(), Violation> {
    let scenario = build_idle_scenario(2, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let start_ms = cluster.get_unix_ms();
    let transfer = start_outage(&mut cluster)?;
    let end_ms = cluster
        .get_frontend(OBSERVER)
        .unwrap()
        .get_status()
        .block_timestamp_ms;
    stop_operators(&mut cluster, &[OBSERVER, OperatorId(1), WITHHOLDER].into());
    cluster.run_for(OUTAGE_MS)?;
    start_operators(&mut cluster, &list_operators(0..4))?;
    wait_for_periods(&mut cluster, OBSERVER, start_ms, end_ms)?;
    check_acknowledgment(&mut cluster, OBSERVER, transfer)
}

#[test]
fn sign_outage_with_a_pruning_operator_that_was_rebuilt_after_it() -> Result<(), Violation> {
    let mut scenario = build_idle_scenario(0, 4);
    scenario.should_prune_history = true;
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.snapshot_interval_periods = 2
    })?;
    let rebuilt = OperatorId(1);
    let transfer = start_outage(&mut cluster)?;
    cluster.run_for(OUTAGE_MS)?;
    // The outage ends, but nobody signs its oldest periods before `rebuilt` has lost their blocks.
    let start_period = Period::from_timestamp(cluster.get_unix_ms() - OUTAGE_MS);
    cluster.set_filter(move |envelope| match envelope.message {
        Message::Signing(vidalia_checkpoint::Message::Shares(shares))
            if shares
                .iter()
                .any(|share| share.subject == Subject::Period(start_period)) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    cluster.start_operator(OFFLINE)?;
    cluster.run_until_checkpoint(&list_operators(0..4), 30_000)?;
    cluster.run_for(10_000)?;
    cluster.stop_operator(rebuilt);
    cluster.get_disks(rebuilt).wipe_data();
    cluster.start_operator(rebuilt)?;
    cluster.run_until(20_000, |cluster| {
        cluster.get_frontend(rebuilt).unwrap().get_status().signing
    })?;
    let log = cluster.get_frontend(rebuilt).unwrap().get_log();
    assert!(log.get_first_height() > transfer.1);
    cluster.stop_operator(WITHHOLDER);
    cluster.set_filter(|_| Delivery::Deliver);
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    // A client repeats its call.
    cluster.run_until(90_000, |cluster| {
        let input = Input::RequestBlockSignature(transfer.1);
        cluster.deliver_input(OBSERVER.0.into(), input).unwrap();
        frontend.get_block_signature(transfer.1).is_some()
    })?;
    check_acknowledgment(&mut cluster, OBSERVER, transfer)?;
    cluster.run_until(180_000, |_| {
        frontend.get_checkpoint(start_period).unwrap().is_some()
    })?;
    cluster.run_until(300_000, |_| log.get_first_height() > transfer.1)
}

#[test]
fn prove_against_the_latest_checkpoint_throughout_the_outage() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    start_outage(&mut cluster)?;
    cluster.run_for(90_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let result = frontend.read_proof(None, vidalia_ledger::LedgerReader::prove_committee);
    assert!(result.is_ok(), "{:?}", result.err());
    Ok(())
}
