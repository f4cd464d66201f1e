//! The peer addresses from before a restart with a loss.
//!
//! The loss may undo a change of an address, but not the move. The operators need each other to
//! approve that change again, so they dial both addresses until then.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_governance::Governance;
use vidalia_storage::{FileSystem, StorageResult};
use vidalia_types::{OperatorId, OperatorIdentity, Queue, RegistryId};

use crate::value_file::{StoredValue, ValueFile};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LostAddresses(pub Vec<(OperatorId, String)>);

impl StoredValue for LostAddresses {
    const FILE_NAME: &'static str = "addresses.public";
    const FORMAT_VERSION: u32 = 1;
    const QUEUE: Queue = Queue::Secrets;
}

/// Durably adds the addresses of `peers` to the file in the directory `secrets`.
pub(crate) fn store_lost_addresses(
    secrets: Arc<dyn FileSystem>,
    registry_id: RegistryId,
    peers: &[OperatorIdentity],
) -> StorageResult<()> {
    let mut file = ValueFile::<LostAddresses>::open_file(secrets, registry_id)?;
    let addresses = &mut file.edit_value().0;
    addresses.extend((peers.iter()).map(|peer| (peer.id, peer.peer_address.clone())));
    addresses.sort();
    addresses.dedup();
    file.try_start_write(0).map_or(Ok(()), |job| job.run())
}

impl ValueFile<LostAddresses> {
    /// Removes the addresses that `governance` has again, and those of operators that have left.
    pub(crate) fn remove_known_addresses(&mut self, governance: &Governance) {
        let is_known = |(operator, address): &(OperatorId, String)| {
            governance.is_retired(*operator)
                || (governance.find_identity(*operator))
                    .is_some_and(|identity| identity.peer_address == *address)
        };
        if self.get_value().0.iter().any(is_known) {
            self.edit_value().0.retain(|entry| !is_known(entry));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/addresses.public");
        let addresses = LostAddresses(vec![(OperatorId(3), "192.0.2.3:7001".to_owned())]);
        crate::value_file::check_format(addresses, expected)
    }
}
