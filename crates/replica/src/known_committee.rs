//! The group key, peers and epoch of the latest durable state, kept beside the secrets.
//!
//! An operator whose data is lost or rolled back keeps its secrets. With this file it still reaches
//! and authenticates the current committee, and does not trust the votes of an earlier one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_governance::Governance;
use vidalia_storage::{
    FileSystem, StorageError, StorageResult, ignore_corruption, read_atomic_file, write_atomic_file,
};
use vidalia_types::{
    BlockHash, BlsPublicKey, Committee, Epoch, Height, Job, OperatorId, OperatorIdentity, Queue,
    RegistryId,
};

use crate::write_retry::WriteRetry;

const FILE_NAME: &str = "committee.public";
const FORMAT_VERSION: u32 = 2;

/// A committee, and a committed block from which it continues.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KnownEpoch {
    pub committee: Committee,
    pub height: Height,
    pub block_hash: BlockHash,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KnownCommittee {
    registry_id: RegistryId,
    /// The revision of the governance state. The replay of an older state changes nothing.
    pub revision: u64,
    pub group_key: BlsPublicKey,
    pub peers: Vec<OperatorIdentity>,
    pub former_peers: Vec<OperatorIdentity>,
    /// `None` in format version 1, which ends after `peers`.
    pub epoch: Option<KnownEpoch>,
}

pub(crate) struct CommitteeFile {
    directory: Arc<dyn FileSystem>,
    registry_id: RegistryId,
    content: Option<KnownCommittee>,
    is_writing: bool,
    pub retry: WriteRetry,
}

fn read_content(directory: &dyn FileSystem) -> StorageResult<Option<KnownCommittee>> {
    match read_atomic_file(directory, FILE_NAME, FORMAT_VERSION) {
        Err(StorageError::Version { actual: 1, .. }) => {
            let fields = read_atomic_file(directory, FILE_NAME, 1)?;
            Ok(
                fields.map(|(registry_id, revision, group_key, peers)| KnownCommittee {
                    registry_id,
                    revision,
                    group_key,
                    peers,
                    former_peers: Vec::new(),
                    epoch: None,
                }),
            )
        }
        result => result,
    }
}

pub struct KnownPeers {
    pub group_key: BlsPublicKey,
    /// `None` in format version 1.
    pub committee: Option<Committee>,
    pub current: Vec<OperatorIdentity>,
    pub former: Vec<OperatorIdentity>,
    /// Those of `current` that are not yet members.
    pub incoming: Vec<OperatorId>,
}

/// Returns the registry and the operators that the secrets `directory` remembers.
pub fn read_known_peers(
    directory: &dyn FileSystem,
) -> StorageResult<Option<(RegistryId, KnownPeers)>> {
    let content = ignore_corruption(read_content(directory))?.flatten();
    Ok(content.map(|content| {
        let (current, former) = (content.peers, content.former_peers);
        let is_incoming = |id: &OperatorId| {
            (content.epoch.as_ref()).is_some_and(|known| known.committee.find_index(*id).is_none())
        };
        let incoming = current
            .iter()
            .map(|peer| peer.id)
            .filter(is_incoming)
            .collect();
        (
            content.registry_id,
            KnownPeers {
                group_key: content.group_key,
                committee: content.epoch.map(|known| known.committee),
                current,
                former,
                incoming,
            },
        )
    }))
}

impl CommitteeFile {
    /// Reads the file in `directory`. One that is corrupt or of another registry counts as absent.
    pub fn open(directory: Arc<dyn FileSystem>, registry_id: RegistryId) -> StorageResult<Self> {
        let content = ignore_corruption(read_content(&*directory))?.flatten();
        Ok(Self {
            directory,
            registry_id,
            content: content.filter(|content| content.registry_id == registry_id),
            is_writing: false,
            retry: WriteRetry::default(),
        })
    }

    pub fn get_content(&self) -> Option<&KnownCommittee> {
        self.content.as_ref()
    }

    /// Returns the latest epoch that this operator has reached, if it is after `epoch`.
    pub fn find_later_epoch(&self, epoch: Epoch) -> Option<&KnownEpoch> {
        (self.get_content()?.epoch.as_ref()).filter(|known| known.committee.epoch > epoch)
    }

    /// Returns the job that stores the durable `governance`, or that repeats a failed write.
    pub fn try_start_write(
        &mut self,
        now_ms: u64,
        governance: &Governance,
        epoch: &KnownEpoch,
        former_peers: &[OperatorIdentity],
    ) -> Option<Job<StorageResult<()>>> {
        if self.is_writing {
            return None;
        }
        self.is_writing = self.try_update_content(governance, epoch, former_peers)
            || (self.retry.get_error().is_some() && self.retry.is_write_allowed(now_ms));
        let content = self.get_content().filter(|_| self.is_writing)?.clone();
        let directory = self.directory.clone();
        Some(Job::new(Queue::Secrets, "write_committee", move || {
            write_atomic_file(&*directory, FILE_NAME, FORMAT_VERSION, &content)
        }))
    }

    /// Adopts `governance` if it is of `epoch` and newer than `content`. Returns whether that has
    /// changed more than the revision.
    fn try_update_content(
        &mut self,
        governance: &Governance,
        epoch: &KnownEpoch,
        former_peers: &[OperatorIdentity],
    ) -> bool {
        let revision = governance.get_revision();
        let is_stored = |content: &KnownCommittee| {
            match &content.epoch {
                // The revision of an earlier epoch may be one of lost blocks.
                Some(known) => {
                    known.committee.epoch >= epoch.committee.epoch && content.revision >= revision
                }
                None => content.revision > revision,
            }
        };
        if self.get_content().is_some_and(is_stored)
            || self.find_later_epoch(epoch.committee.epoch).is_some()
            || governance.get_committee().epoch != epoch.committee.epoch
        {
            return false;
        }
        let Some(group_key) = governance.get_group_key() else {
            return false;
        };
        let content = KnownCommittee {
            registry_id: self.registry_id,
            revision,
            group_key,
            peers: governance.get_peers(),
            former_peers: former_peers.to_vec(),
            epoch: Some(epoch.clone()),
        };
        let previous = self.content.replace(content.clone());
        previous.is_none_or(|previous| {
            KnownCommittee {
                revision,
                ..previous
            } != content
        })
    }

    /// Durably names a restart block, because the stored block and revision may be lost ones.
    pub fn replace_block(self, height: Height, block_hash: BlockHash) -> StorageResult<()> {
        let Some(mut content) = self.content else {
            return Ok(());
        };
        content.revision = 0;
        content.epoch = content.epoch.map(|epoch| KnownEpoch {
            height,
            block_hash,
            ..epoch
        });
        write_atomic_file(&*self.directory, FILE_NAME, FORMAT_VERSION, &content)
    }

    pub fn finish_write(&mut self, now_ms: u64, result: StorageResult<()>) {
        self.is_writing = false;
        self.retry.record_result(now_ms, result);
    }
}

#[cfg(test)]
mod tests {
    use vidalia_storage::{MemoryFileSystem, replace_file};
    use vidalia_types::encode;

    use super::*;

    #[test]
    fn read_file_of_format_version_1() -> StorageResult<()> {
        let bytes = include_bytes!(
            "../../vidalia/tests/fixtures/registry/operator-0/secrets/committee.public"
        );
        let directory = MemoryFileSystem::new();
        replace_file(&directory, FILE_NAME, |file| file.append(bytes))?;
        let content = read_content(&directory)?.expect("the file exists");
        let fields = encode(&(
            content.registry_id,
            content.revision,
            content.group_key,
            &content.peers,
        ));
        assert!(bytes[..bytes.len() - size_of::<u32>()].ends_with(&fields));
        assert!(!content.peers.is_empty() && content.epoch.is_none());
        Ok(())
    }
}
