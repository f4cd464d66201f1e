//! Restarts after a power loss has removed the commit of a signed block from every log.

use std::cell::Cell;

use super::*;

/// Removes everything after the watermark of the active segment.
fn drop_unsynced_records(disks: &Disks) {
    let mut names = disks.data.list_files().unwrap().into_iter();
    let name = names.find(|name| name.ends_with(".active")).unwrap();
    let file = disks.data.open_writable_file(&name).unwrap().unwrap();
    let watermark = file.read_bytes(vidalia_storage::HEADER_BYTES as u64, 4);
    let length = u32::from_le_bytes(watermark.unwrap().try_into().unwrap());
    file.truncate(length.into()).unwrap();
}

#[test]
fn keep_acknowledged_block_that_the_logs_hold_only_as_certified() -> Result<(), Violation> {
    let (scenario, is_signed) = (build_idle_scenario(0, 4), Cell::new(false));
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    cluster.run_for(15_000)?;
    cluster.set_filter(|envelope| match envelope.message {
        Message::Signing(vidalia_checkpoint::Message::Shares(shares)) => {
            let is_block = |share: &vidalia_checkpoint::Share| {
                matches!(share.subject, vidalia_checkpoint::Subject::Height(_))
            };
            is_signed.set(is_signed.get() || shares.iter().any(is_block));
            Delivery::Deliver
        }
        Message::Consensus(message)
            if is_signed.get() && matches!(message.body, vidalia_consensus::Body::Proposal(_)) =>
        {
            Delivery::Drop
        }
        _ => Delivery::Deliver,
    });
    let id = submit_transfer(&mut cluster, OBSERVER, 1)?.unwrap();
    cluster.run_until(1_000, |cluster| {
        let frontend = cluster.get_frontend(OBSERVER).unwrap();
        matches!(
            frontend.get_acknowledgment(&id),
            AcknowledgmentLookup::Ready(_)
        )
    })?;
    stop_operators(&mut cluster, &all);
    cluster.set_filter(|_| Delivery::Deliver);
    let mut intact_count = 0;
    for operator in &all {
        drop_unsynced_records(cluster.get_disks(*operator));
        cluster.get_disks(*operator).lose_witness();
        let stopped = cluster.open_stopped_operator(*operator)?;
        let report = stopped.build_report(cluster.get_unix_ms())?;
        if intact_count < 2 && report.committed.height < report.recorded_height {
            intact_count += 1;
            cluster.accept_secrets(*operator).unwrap();
        } else {
            cluster.restore_data(*operator, Disks::default());
        }
    }
    assert_eq!(intact_count, 2);
    start_operators(&mut cluster, &all)?;
    cluster.run_until_halted(&all)?;
    stop_operators(&mut cluster, &all);
    cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    for operator in &all {
        assert_eq!(get_receipt_version(&cluster, *operator, 1), 1);
    }
    Ok(())
}
