//! The manifest of a registry at its lifetime limit, which exceeds one message.

use vidalia_ledger::{SNAPSHOT_SUFFIX, SnapshotAssembler, TERMS_PER_CHUNK, read_manifests};
use vidalia_merkle::compute_root;
use vidalia_storage::FileSystem;
use vidalia_sync::SyncPhase;
use vidalia_types::{limits::MAX_MESSAGE_BYTES, *};

use crate::{
    network::{Behavior::ForgeTermsRoots, Network},
    source::*,
};

const TERMS_COUNT: u64 = 2_000_000_000;

/// Returns a source whose only snapshot has a signed manifest of `TERMS_COUNT` terms, without them.
fn create_large_source() -> Source {
    let source = Source::create_with_snapshot();
    let (context, files) = (&source.disk.context, &source.disk.files);
    let mut manifest = read_manifests(context).unwrap().remove(0);
    let indexes = 0..TERMS_COUNT.div_ceil(TERMS_PER_CHUNK);
    manifest.terms_roots = Vec::from_iter(indexes.map(|index| hash_parts(&[&index.to_le_bytes()])));
    manifest.summary.terms = TreeHead {
        size: TERMS_COUNT,
        root: compute_root(manifest.terms_roots.clone()),
    };
    let period = manifest.checkpoint.unwrap().period;
    manifest.checkpoint = Some(sign_checkpoint(SealedPeriods {
        first: period,
        last: period,
        height: manifest.summary.height,
        root: manifest.summary.compute_root(),
    }));
    assert!(encode(&manifest).len() > MAX_MESSAGE_BYTES);
    let assembler = SnapshotAssembler::open(context, manifest).unwrap();
    assembler.reuse_chunks().unwrap();
    for name in files.list_files_with_prefix("snapshot-").unwrap() {
        if name.ends_with(SNAPSHOT_SUFFIX) {
            files.remove_file(&name).unwrap();
        }
    }
    let [partial, complete] =
        [".partial", SNAPSHOT_SUFFIX].map(|suffix| format!("snapshot-{:020}{suffix}", 0));
    files.rename_file(&partial, &complete).unwrap();
    source
}

#[test]
fn fetch_a_manifest_that_exceeds_a_message_despite_forged_pages() {
    let source = create_large_source();
    let mut network = Network::new(&source, &[ForgeTermsRoots; 3], 0);
    let mut client = network.start_client(&Disk::create_empty(), Some(get_group_key()), 0);
    network.run_until(&mut client, |_, client| {
        client.get_progress().phase == SyncPhase::Terms
    });
    let progress = client.get_progress();
    assert!(progress.fetched_bytes > MAX_MESSAGE_BYTES as u64);
    assert!(!progress.banned_peers.is_empty());
    assert!(progress.banned_peers.iter().all(|peer| peer.0 <= 3));
}
