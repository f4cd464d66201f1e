//! A damaged `signed-block.public`.

use std::sync::Arc;

use vidalia_replica::{SignedBlock, SignedBlockFile};
use vidalia_storage::{FileSystem, MemoryFileSystem};
use vidalia_types::{Height, RegistryId};

use super::Target;

/// The file yields one of its two original blocks, or none.
pub fn build_signed_block_target() -> Target {
    let original = include_bytes!("../../vidalia/tests/fixtures/signed-block.public");
    let read_block = |content: &[u8]| {
        let files = Arc::new(MemoryFileSystem::new());
        let file = files.create_file("signed-block.public").unwrap();
        file.append(content).unwrap();
        let file = SignedBlockFile::open(files, RegistryId([7; 32])).ok()?;
        Some(file.get_block()).filter(|block| *block != SignedBlock::default())
    };
    let newest = read_block(original).unwrap();
    let previous = SignedBlock {
        height: Height(1),
        ..newest
    };
    Target::new([original.to_vec()], move |input| {
        read_block(input)
            .inspect(|block| assert!([newest, previous].contains(block), "{block:?}"))
            .is_some()
    })
}
