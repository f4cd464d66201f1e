//! Restarts from backups that precede the last resharing, with the current shares from the escrow.

use super::*;

/// Stops all operators in that state. Like the escrow, their directories have no public file.
fn restore_backups_with_later_shares(cluster: &mut Cluster) -> Result<(), Violation> {
    let all = list_operators(0..4);
    cluster.run_for(15_000)?;
    let backups = copy_disks(cluster, &all);
    reshare_key(cluster)?;
    cluster.run_for(15_000)?;
    stop_operators(cluster, &all);
    for operator in &all {
        cluster.get_disks(*operator).lose_witness();
        let secrets = &cluster.get_disks(*operator).secrets;
        let names = secrets.list_files().unwrap().into_iter();
        (names.filter(|name| name.ends_with(".public")))
            .for_each(|name| secrets.remove_file(&name).unwrap());
    }
    halt_after_restore(cluster, &all, backups)
}

#[test]
fn refuse_to_endorse_a_base_whose_shares_are_erased() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let mut cluster = Cluster::open(&scenario)?;
    restore_backups_with_later_shares(&mut cluster)?;
    let result = cluster.restart_registry(&list_operators(0..4));
    assert_refusal(result, "has only shares from epoch 2 on");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: no restart continues from data before a resharing")]
fn restart_from_backups_before_a_resharing() {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario).unwrap(), list_operators(0..4));
    restore_backups_with_later_shares(&mut cluster).unwrap();
    let result = cluster.restart_registry(&all);
    assert!(
        !matches!(result, Err(RestartError::ErasedShare { .. })),
        "known issue: no restart continues from data before a resharing"
    );
    result.unwrap();
    start_operators(&mut cluster, &all).unwrap();
    run_until_signing(&mut cluster, &all).unwrap();
}
