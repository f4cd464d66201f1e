//! The restart commands and the node take no corrupt file for an absent one.

use vidalia_replica::{SignedBlock, SignedBlockFile};

use super::*;

#[test]
fn refuse_to_start_with_a_corrupt_endorsement_record() -> Result<(), Violation> {
    let scenario = build_idle_scenario(0, 4);
    let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
    stop_operators(&mut cluster, &all);
    let file = cluster.draft_restart(&[OBSERVER].into())?;
    endorse_document(&cluster, OBSERVER.0, &file)?;
    assert!((cluster.get_disks(OBSERVER).secrets).flip_bit("restart.public", 400));
    let expected = "restart.public is corrupt";
    assert_refusal(endorse_document(&cluster, OBSERVER.0, &file), expected);
    let error = cluster.start_operator(OBSERVER).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
    Ok(())
}

#[test]
fn refuse_to_endorse_over_an_unreadable_block_at_the_signed_height() -> Result<(), Violation> {
    for (corrupt_count, expected) in [(1, "neither keeps nor declares lost"), (2, "is corrupt")] {
        let scenario = build_idle_scenario(0, 4);
        let mut cluster = Cluster::open(&scenario)?;
        cluster.run_for(3_000)?;
        let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
        let height = Height(log.get_last_height().0 - 10);
        stop_operators(&mut cluster, &list_operators(0..4));
        let file = cluster.draft_restart(&[OBSERVER].into())?;
        let registry_id = cluster.get_genesis().compute_registry_id();
        cluster.get_disks(OBSERVER).lose_witness();
        let Disks { data, secrets, .. } = cluster.get_disks(OBSERVER);
        secrets.remove_file("signed-block.public").unwrap();
        let other_block = SignedBlock {
            height,
            ..SignedBlock::default()
        };
        let signed = SignedBlockFile::open(Arc::new(secrets.clone()), registry_id);
        signed.unwrap().start_write(other_block).run().unwrap();
        let mut names = data.list_files().unwrap().into_iter();
        let name = names.find(|name| name.ends_with(".active")).unwrap();
        let bytes = data.open_file(&name).unwrap().unwrap().read_all().unwrap();
        for height in (height.0..).take(corrupt_count).map(Height) {
            let block = vidalia_types::encode(&log.read_block(height).unwrap().unwrap().0);
            let offset = bytes.windows(block.len()).position(|bytes| bytes == block);
            assert!(data.flip_bit(&name, 8 * offset.unwrap() as u64));
        }
        cluster.accept_secrets(OBSERVER).unwrap();
        assert_refusal(endorse_document(&cluster, OBSERVER.0, &file), expected);
    }
    Ok(())
}
