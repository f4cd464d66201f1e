//! Evidence that stays available while no block commits.

use vidalia_replica::{AcknowledgmentLookup, Capability, Message};
use vidalia_simulator::Delivery;
use vidalia_types::{Height, Now};

use crate::*;

/// Returns the id and the height of an acknowledged transfer of receipt 1.
fn commit_transfer(cluster: &mut Cluster) -> Result<(RequestId, Height), Violation> {
    let id = submit_transfer(cluster, OBSERVER, 1)?.unwrap();
    cluster.run_for(6_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    match frontend.get_acknowledgment(&id) {
        AcknowledgmentLookup::Ready(acknowledgment) => Ok((id, acknowledgment.block.record.height)),
        lookup => panic!("{lookup:?}"),
    }
}

#[test]
fn acknowledge_old_request_in_a_halt_from_one_holder() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, absent) = (Cluster::open(&scenario)?, OperatorId(3));
    cluster.stop_operator(absent);
    cluster.run_for(3_000)?;
    let transfer = commit_transfer(&mut cluster)?;
    cluster.run_for(100_000)?;
    cluster.start_operator(absent)?;
    cluster.run_for(40_000)?;
    stop_operators(&mut cluster, &list_operators(1..3));
    cluster.run_for(10_000)?;
    signing_outage::check_acknowledgment(&mut cluster, absent, transfer)?;
    cluster.stop_operator(absent);
    signing_outage::check_acknowledgment(&mut cluster, OBSERVER, transfer)
}

#[test]
fn serve_proofs_and_acknowledgments_after_a_restart_in_a_halt() -> Result<(), Violation> {
    for should_lose_power in [false, true] {
        let scenario = build_idle_scenario(0, 4);
        let mut cluster = Cluster::open(&scenario)?;
        let (id, _) = commit_transfer(&mut cluster)?;
        stop_operators(&mut cluster, &list_operators(0..4));
        if should_lose_power {
            (cluster.get_disks(OBSERVER).iterate_all()).for_each(|files| files.lose_power(0));
        }
        cluster.run_for(10_000)?;
        cluster.start_operator(OBSERVER)?;
        cluster.run_for(1_000)?;
        let frontend = cluster.get_frontend(OBSERVER).unwrap();
        let period = frontend.get_latest_checkpoint().unwrap().period;
        let proof = frontend.prove_receipt(ReceiptId(1), Some(period));
        assert_eq!(proof.unwrap().receipt.version, 1);
        match frontend.get_acknowledgment(&id) {
            AcknowledgmentLookup::Ready(ready) => cluster.check_acknowledgment(&id, *ready)?,
            lookup => panic!("{lookup:?}"),
        }
        // At first, peers may still report that they are ahead.
        for is_halt_evident in [false, true] {
            let state = frontend.get_serving_state(Now {
                monotonic_ms: 0,
                unix_ms: cluster.get_unix_ms(),
            });
            for capability in [Capability::ReadLatestCheckpoint, Capability::ReadGovernance] {
                assert_eq!(state.has_capability(capability), is_halt_evident);
            }
            for capability in [Capability::ReadState, Capability::ProveLatest] {
                assert!(!state.has_capability(capability));
            }
            cluster.run_for(5_000)?;
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: a restart shortens the proof window")]
fn prove_each_recent_period_after_a_restart() {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario).unwrap();
    commit_transfer(&mut cluster).unwrap();
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let period = Some(frontend.get_latest_checkpoint().unwrap().period);
    let is_provable = |cluster: &Cluster, period| {
        let frontend = cluster.get_frontend(OBSERVER).unwrap();
        frontend.prove_receipt(ReceiptId(1), period).is_ok()
    };
    cluster.run_for(10_000).unwrap();
    assert!(is_provable(&cluster, period));
    stop_operators(&mut cluster, &[OBSERVER].into());
    cluster.start_operator(OBSERVER).unwrap();
    cluster.run_for(5_000).unwrap();
    assert!(is_provable(&cluster, None));
    assert!(
        is_provable(&cluster, period),
        "known issue: a restart shortens the proof window"
    );
}

#[test]
fn fail_health_check_while_a_read_is_stalled() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    cluster.run_until(30_000, |_| frontend.get_status().signing)?;
    let now = vidalia_types::Now {
        unix_ms: cluster.get_unix_ms(),
        monotonic_ms: 0,
    };
    let stall = frontend.record_stalled_read();
    let expected = Err(vidalia_replica::Restriction::ReadsStalled);
    assert_eq!(frontend.get_serving_state(now).check_signing(), expected);
    drop(stall);
    assert_eq!(frontend.get_serving_state(now).check_signing(), Ok(()));
    Ok(())
}

#[test]
fn report_no_signing_while_the_core_is_stalled() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(5_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    for (stall_ms, expected) in [(0, true), (20_000, false)] {
        let status = frontend.compute_current_status(vidalia_types::Now {
            monotonic_ms: stall_ms,
            unix_ms: cluster.get_unix_ms() + stall_ms,
        });
        assert_eq!([status.signing, status.is_ready], [expected; 2]);
    }
    Ok(())
}

#[test]
fn name_the_latest_checkpoint_after_a_restart_in_a_signing_outage() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    cluster.run_for(3_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(_) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    cluster.run_for(6_000)?;
    cluster.stop_operator(OBSERVER);
    cluster.start_operator(OBSERVER)?;
    cluster.run_for(15_000)?;
    let frontend = cluster.get_frontend(OBSERVER).unwrap();
    let state = frontend.get_serving_state(Now {
        monotonic_ms: 0,
        unix_ms: cluster.get_unix_ms(),
    });
    let actual = state.check_capability(Capability::ReadLatestCheckpoint);
    assert_eq!(actual, Ok(()));
    assert!(!state.has_capability(Capability::ProveLatest));
    Ok(())
}
