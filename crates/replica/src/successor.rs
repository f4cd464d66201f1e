//! The next committee for whose switch this operator may vote, kept beside the key share.
//!
//! It is durable before any vote for a final block. If that committee has taken over, `f + 1` honest
//! members therefore know of it, even after a restart has declared the whole ceremony lost.
//!
//! The file has a fixed length and is overwritten in place, so the vote needs no free space. No vote
//! rests on a torn write, and the record that it destroys is obsolete.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_governance::CeremonyId;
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
    /// Empty after the cancellation of the recorded switch.
    members: BTreeSet<OperatorId>,
    /// The number of the chain's last restart. Attempts repeat after a loss.
    restart_number: u16,
    attempt: u32,
}

impl From<&Committee> for Successor {
    fn from(committee: &Committee) -> Self {
        Self {
            epoch: committee.epoch,
            members: committee.members.iter().map(|member| member.id).collect(),
            ..Self::default()
        }
    }
}

impl Successor {
    /// Returns the record of the attempt `id`, whose switch to `ready_committee`, if any, is ready.
    pub fn new(id: CeremonyId, restart_number: u16, ready_committee: Option<&Committee>) -> Self {
        Self {
            epoch: id.epoch,
            restart_number,
            attempt: id.attempt,
            ..ready_committee.map(Self::from).unwrap_or_default()
        }
    }

    /// Returns whether `self` must replace `stored`. A replay never replaces a later attempt.
    pub fn should_replace(&self, stored: &Self) -> bool {
        let get_order = |record: &Self| (record.epoch, record.restart_number, record.attempt);
        if self.members.is_empty() {
            self.epoch == stored.epoch
                && !stored.members.is_empty()
                && get_order(self) > get_order(stored)
        } else {
            self != stored && get_order(self) >= get_order(stored)
        }
    }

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

    /// Returns whether a committee is recorded, and `operators` include no quorum of it.
    pub fn lacks_quorum(&self, operators: &BTreeSet<OperatorId>) -> bool {
        !self.members.is_empty()
            && self.members.intersection(operators).count() < get_quorum(self.members.len())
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
            ..Successor::default()
        };
        crate::value_file::check_format(successor, expected)
    }

    #[test]
    fn replace_record_only_in_the_order_of_epoch_restart_and_attempt() {
        // The last column is the only member; `None` is a cancellation.
        let history = [
            (1, 0, 0, Some(4)),
            (1, 0, 1, None),
            (1, 0, 1, Some(5)),
            (1, 1, 0, Some(4)),
            (1, 2, 0, None),
            (2, 0, 0, Some(6)),
        ]
        .map(|(epoch, restart_number, attempt, member)| Successor {
            epoch: Epoch(epoch),
            members: member.into_iter().map(OperatorId).collect(),
            restart_number,
            attempt,
        });
        for (index, stored) in history.iter().enumerate() {
            let first_index = (history.iter()).position(|record| record.should_replace(stored));
            assert_eq!(first_index.unwrap_or(history.len()), index + 1);
        }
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
