//! The next committee for whose switch this operator may vote, kept beside the key share.
//!
//! It is durable before any vote for a final block. If that committee has taken over, `f + 1` honest
//! members therefore know of it, even after a restart has declared the whole ceremony lost.
//!
//! The file has a fixed length and is overwritten in place, so the vote needs no free space. No vote
//! rests on a torn write, and the record that it destroys is obsolete.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{
    CHECKSUM_BYTES, FileFormat, FileSystem, HEADER_BYTES, StorageResult, append_checksum,
    read_atomic_file, replace_file, strip_checksum,
};
use vidalia_types::{Committee, Epoch, OperatorId, Queue, RegistryId, encode, get_quorum};

use crate::value_file::{StoredValue, ValueFile};

/// One sector, which holds the ids of the largest committee.
const FILE_BYTES: usize = 512;

/// The default, with epoch 0, stands for no committee.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Successor {
    pub epoch: Epoch,
    members: BTreeSet<OperatorId>,
}

impl From<&Committee> for Successor {
    fn from(committee: &Committee) -> Self {
        Self {
            epoch: committee.epoch,
            members: committee.members.iter().map(|member| member.id).collect(),
        }
    }
}

impl Successor {
    /// Opens the file in `directory`, and allocates it if it is missing. A failed allocation is repeated.
    pub fn open_file(
        directory: Arc<dyn FileSystem>,
        registry_id: RegistryId,
    ) -> StorageResult<ValueFile<Self>> {
        let mut value_file = ValueFile::open_file(directory.clone(), registry_id)?;
        match directory.open_file(Self::FILE_NAME)? {
            // A killed process may only have written it.
            Some(file) => file.sync()?,
            None => *value_file.edit_value() = Self::default(),
        }
        if let Some(job) = value_file.try_start_write(0) {
            value_file.finish_write(0, job.run());
        }
        Ok(value_file)
    }

    pub fn has_quorum(&self, operators: &BTreeSet<OperatorId>) -> bool {
        self.members.intersection(operators).count() >= get_quorum(self.members.len())
    }
}

const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLSUCCR",
    version: Successor::FORMAT_VERSION,
};

impl StoredValue for Successor {
    const FILE_NAME: &'static str = "successor.public";
    const FORMAT_VERSION: u32 = 2;
    const QUEUE: Queue = Queue::SignedBlock;

    fn read_content(directory: &dyn FileSystem) -> StorageResult<Option<(RegistryId, Self)>> {
        let Some(file) = directory.open_file(Self::FILE_NAME)? else {
            return Ok(None);
        };
        let bytes = file.read_all()?;
        if !bytes.starts_with(&FORMAT.magic) {
            let content: Option<(_, Option<Committee>)> =
                read_atomic_file(directory, Self::FILE_NAME, 1)?;
            return Ok(content.and_then(|(id, committee)| Some((id, Self::from(&committee?)))));
        }
        FORMAT.check_header(Self::FILE_NAME, &bytes)?;
        Ok(strip_checksum(&bytes[HEADER_BYTES..])
            .and_then(|mut content| BorshDeserialize::deserialize(&mut content).ok()))
    }

    fn write_content(
        directory: &dyn FileSystem,
        content: &(RegistryId, Self),
    ) -> StorageResult<()> {
        let mut bytes = [FORMAT.encode_header(), encode(content)].concat();
        bytes.resize(FILE_BYTES - CHECKSUM_BYTES, 0);
        append_checksum(&mut bytes, HEADER_BYTES);
        match directory.open_writable_file(Self::FILE_NAME)? {
            Some(file) if file.get_length()? == FILE_BYTES as u64 => {
                file.write_at(0, &bytes)?;
                file.sync()?;
                // The allocation may have failed after its rename.
                directory.sync_directory()
            }
            _ => replace_file(directory, Self::FILE_NAME, |file| file.append(&bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::MemoryFileSystem;
    use vidalia_types::limits::MAX_OPERATORS;

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_2() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/successor-2.public");
        let successor = Successor {
            epoch: Epoch(2),
            members: (0..MAX_OPERATORS as u16).map(OperatorId).collect(),
        };
        crate::value_file::check_format(successor, expected)
    }

    #[test]
    fn read_file_of_format_version_1() -> StorageResult<()> {
        let bytes = include_bytes!("../../vidalia/tests/fixtures/successor.public");
        let directory = Arc::new(MemoryFileSystem::new());
        replace_file(&*directory, Successor::FILE_NAME, |file| file.append(bytes))?;
        let file = Successor::open_file(directory, RegistryId([7; 32]))?;
        assert_eq!(file.get_value().epoch, Epoch(2));
        Ok(())
    }
}
