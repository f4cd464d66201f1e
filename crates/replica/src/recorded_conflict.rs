//! The height at which a quorum's commit has contradicted the own chain.
//!
//! The peers may prune those blocks before the next start, and a snapshot of their chain would then
//! replace the state. The file is in the data directory, so it is moved aside with that state.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Epoch, Height, Queue};

use crate::value_file::StoredValue;

/// The last committed block at the conflict, if there was one.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordedConflict(pub Option<(Epoch, u16, Height)>);

impl StoredValue for RecordedConflict {
    const FILE_NAME: &'static str = "conflicting-chain";
    const FORMAT_VERSION: u32 = 1;
    const QUEUE: Queue = Queue::Log;
    const CORRUPTION_REMEDY: Option<&'static str> = Some(
        "this operator may hold blocks that conflict with a quorum's; keep data_directory and bulk_directory, and move them aside",
    );
}

#[cfg(test)]
mod tests {
    use vidalia_storage::StorageResult;
    use vidalia_types::{Epoch, Height};

    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/conflicting-chain");
        crate::value_file::check_format(RecordedConflict(Some((Epoch(2), 1, Height(5)))), expected)
    }
}
