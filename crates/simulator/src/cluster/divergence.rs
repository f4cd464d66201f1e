//! Plants a wrong state root in a stopped operator, as a bug in execution would.

use std::sync::Arc;

use vidalia_storage::{BlockLog, FileSystem, LogReader, Record, StorageResult};
use vidalia_types::{Height, ParsedBatch, RegistryId};

use super::Disks;

const LOG_FILE_PREFIX: &str = "log-";

fn read_commit(
    log: &LogReader,
    registry_id: &RegistryId,
    height: Height,
    is_altered: bool,
) -> Option<Record> {
    let (mut block, certificate) = log.read_block(height).ok()??;
    let batches = log.read_batches(height).ok()??.into_iter();
    let batches = batches
        .flat_map(|batch| ParsedBatch::parse(registry_id, batch))
        .map(Arc::new)
        .collect();
    // The state commits to the block's hash; nothing else depends on this field.
    block.parent.votes.signature.0[0] ^= u8::from(is_altered);
    Some(Record::Committed {
        block: Arc::new(block),
        batches,
        certificate,
    })
}

/// Rewrites the log on `disks`, with valid checksums, so that its last block but one differs. The
/// replay then gives wrong roots, unless a snapshot already covers that block.
pub(super) fn alter_log(disks: &Disks, registry_id: RegistryId) -> StorageResult<()> {
    rewrite_log(disks, registry_id, |_| {})
}

/// Alters the last block but one, and passes all commit records to `edit_commits`.
fn rewrite_log(
    disks: &Disks,
    registry_id: RegistryId,
    edit_commits: impl FnOnce(&mut Vec<Record>),
) -> StorageResult<()> {
    let copy = disks.copy_files();
    let (old_log, recovered) = BlockLog::open(copy.get_data(), copy.get_bulk(), registry_id)?;
    for directory in disks.iterate_public() {
        let names = directory.list_files()?;
        let mut log_names = names
            .iter()
            .filter(|name| name.starts_with(LOG_FILE_PREFIX));
        log_names.try_for_each(|name| directory.remove_file(name))?;
    }
    let (reader, last) = (old_log.get_reader(), recovered.last_height.0);
    let mut commits = Vec::from_iter((1..=last).filter_map(|height| {
        read_commit(&reader, &registry_id, Height(height), height + 1 == last)
    }));
    edit_commits(&mut commits);
    let records: Vec<_> = commits
        .into_iter()
        .chain(
            recovered
                .voted
                .into_iter()
                .map(|(block, batches)| Record::Voted { block, batches }),
        )
        .chain(recovered.safety.map(Record::Safety))
        .chain(recovered.sealed.into_iter().map(Record::Sealed))
        .chain(recovered.checkpoints.into_iter().map(Record::Checkpoint))
        .collect();
    let (mut log, _) = BlockLog::open(disks.get_data(), disks.get_bulk(), registry_id)?;
    log.append(&records, true)
}

#[cfg(test)]
mod tests {
    use vidalia_types::OperatorId;

    use super::*;
    use crate::{Cluster, Scenario, Setup, Violation};

    #[test]
    fn rebuild_state_if_the_log_ends_with_the_altered_block() -> Result<(), Violation> {
        let operator = OperatorId(1);
        // At some stop times the altered block is the signed one, which has its own check.
        let cases = [3_000, 3_500, 4_000].map(|stop_ms| [(stop_ms, true), (stop_ms, false)]);
        for (stop_ms, has_certificate) in cases.concat() {
            let scenario = Scenario {
                load_ms: 0,
                ..Scenario::new(0, Setup::new(4))
            };
            let mut cluster = Cluster::open(&scenario)?;
            cluster.mark_byzantine(operator);
            cluster.run_for(stop_ms)?;
            cluster.stop_operator(operator);
            let registry_id = cluster.checker.registry_id;
            let truncate_commits = |commits: &mut Vec<Record>| {
                commits.pop();
                if let Some(Record::Committed { certificate, .. }) = commits.last_mut() {
                    certificate.take_if(|_| !has_certificate);
                }
            };
            rewrite_log(cluster.get_disks(operator), registry_id, truncate_commits)
                .expect("no write fault is armed");
            cluster.run_for(1_000)?;
            cluster.start_operator(operator)?;
            cluster.run_until_checkpoint(&[operator].into(), 30_000)?;
            let frontend = cluster.get_frontend(operator).expect("the operator runs");
            cluster.run_until(30_000, |_| frontend.get_status().signing)?;
            assert_eq!(frontend.get_status().rebuild_count, 1, "stop_ms {stop_ms}");
        }
        Ok(())
    }

    #[test]
    fn keep_snapshots_if_all_operators_find_their_root_wrong() -> Result<(), Violation> {
        let scenario = Scenario {
            load_ms: 0,
            ..Scenario::new(0, Setup::new(4))
        };
        let mut cluster = Cluster::open_with(&scenario, |genesis| {
            genesis.parameters.snapshot_interval_periods = 40_000
        })?;
        let operators = [0, 1, 2, 3].map(OperatorId);
        let list_snapshots = |cluster: &mut Cluster| {
            operators.map(|operator| {
                let mut names = cluster.get_disks(operator).get_data().list_files().unwrap();
                names.retain(|name| name.ends_with(vidalia_ledger::SNAPSHOT_SUFFIX));
                names
            })
        };
        cluster.run_for(3_500)?;
        operators
            .into_iter()
            .for_each(|operator| cluster.stop_operator(operator));
        let expected = list_snapshots(&mut cluster);
        assert!(expected.iter().all(|names| !names.is_empty()));
        for operator in operators {
            cluster.mark_byzantine(operator);
            let registry_id = cluster.checker.registry_id;
            rewrite_log(cluster.get_disks(operator), registry_id, |commits| {
                // A checkpoint covers this block, but no snapshot does.
                if let Record::Committed { block, .. } = &mut commits[1] {
                    Arc::make_mut(block).parent.votes.signature.0[0] ^= 1;
                }
            })
            .unwrap();
            cluster.start_operator(operator)?;
        }
        cluster.run_for(20_000)?;
        for operator in operators {
            let status = cluster.get_frontend(operator).unwrap().get_status();
            assert!(status.rebuild_count > 0, "{status:?}");
        }
        assert_eq!(list_snapshots(&mut cluster), expected);
        Ok(())
    }
}
