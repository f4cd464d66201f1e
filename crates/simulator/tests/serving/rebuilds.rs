//! What must outlast a rebuild of the state within one process.

use crate::*;

#[test]
fn resume_signing_after_all_operators_rebuild_at_once() -> Result<(), Violation> {
    for seed in 0..4 {
        let scenario = build_idle_scenario(seed, 4);
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        cluster.run_for(20_000)?;
        all.iter().for_each(|id| report_corruption(&cluster, *id));
        cluster.run_for(3_000)?;
        cluster.run_until_checkpoint(&all, 20_000)?;
        for id in all {
            let status = cluster.get_frontend(id).unwrap().get_status();
            assert_eq!(status.rebuild_count, 1);
        }
    }
    Ok(())
}
