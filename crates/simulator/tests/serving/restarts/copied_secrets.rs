//! Restart documents at operators whose secrets are a copy.

use super::*;

#[test]
fn keep_copy_restriction_if_an_old_document_is_applied_again() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    let quorum = list_operators(0..3);
    halt_by_wiping(&mut cluster, &all, 2)?;
    let copies = copy_disks(&mut cluster, &quorum);
    let (file, endorsements) = cluster.restart_registry(&all)?;
    start_operators(&mut cluster, &all)?;
    run_until_signing(&mut cluster, &all)?;
    stop_operators(&mut cluster, &all);
    for (id, copy) in quorum.iter().zip(copies) {
        backups::mark_secrets_copied(&copy);
        *cluster.get_disks(*id) = copy;
        (cluster.open_stopped_operator(*id)?).apply_document(&file, &endorsements)?;
    }
    start_operators(&mut cluster, &quorum)?;
    cluster.run_for(20_000)?;
    assert!((quorum.iter()).all(|id| has_restriction(&cluster, *id, Restriction::SecretsCopied)));
    Ok(())
}
