//! The next committee for whose switch this operator may vote, kept beside the key share.
//!
//! It is durable before any vote for a final block. If that committee has taken over, `f + 1` honest
//! members therefore know of it, even after a restart has declared the whole ceremony lost.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Committee, Queue};

use crate::value_file::StoredValue;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Successor(pub Option<Committee>);

impl StoredValue for Successor {
    const FILE_NAME: &'static str = "successor.public";
    const FORMAT_VERSION: u32 = 1;
    const QUEUE: Queue = Queue::SignedBlock;
}

#[cfg(test)]
mod tests {
    use vidalia_storage::StorageResult;
    use vidalia_types::Epoch;

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/successor.public");
        let committee = Committee {
            epoch: Epoch(2),
            members: Vec::new(),
        };
        crate::value_file::check_format(Successor(Some(committee)), expected)
    }
}
