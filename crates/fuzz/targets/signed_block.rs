//! A damaged `signed-block.public`.

use std::sync::Arc;

use vidalia_replica::{SignedBlock, SignedBlockFile};
use vidalia_storage::{FileSystem, MemoryFileSystem};
use vidalia_types::RegistryId;

use super::Target;

const FILE_NAME: &str = "signed-block.public";
const SECOND_SLOT_OFFSET: usize = 4_096;

/// A block is read only from a slot that equals its encoding, checksum included.
pub fn build_signed_block_target() -> Target {
    let original = include_bytes!("../../vidalia/tests/fixtures/signed-block-2.public");
    Target::new([original.to_vec()], |input| {
        let files = Arc::new(MemoryFileSystem::new());
        let open_file = || SignedBlockFile::open(files.clone(), RegistryId([7; 32]));
        files.create_file(FILE_NAME).unwrap().append(input).unwrap();
        let block = open_file().map(|file| file.get_block()).unwrap_or_default();
        if block == SignedBlock::default() {
            return false;
        }
        files.remove_file(FILE_NAME).unwrap();
        open_file().unwrap().start_write(block).run().unwrap();
        let written = files
            .open_file(FILE_NAME)
            .unwrap()
            .unwrap()
            .read_all()
            .unwrap();
        let mut slots = input.chunks(SECOND_SLOT_OFFSET).take(2);
        assert!(
            slots.any(|slot| slot.starts_with(&written[SECOND_SLOT_OFFSET..])),
            "{block:?}"
        );
        true
    })
}
