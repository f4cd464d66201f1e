//! The parts of its handover that a removed operator has finished. It cannot confirm them again after
//! a restart, because it knows only the committee that followed its removal, which may have left.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::Queue;

use crate::value_file::StoredValue;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FinishedHandover {
    pub includes_last_block: bool,
    pub includes_history: bool,
}

impl StoredValue for FinishedHandover {
    const FILE_NAME: &'static str = "handover.public";
    const FORMAT_VERSION: u32 = 1;
    const QUEUE: Queue = Queue::Secrets;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_and_read_file_of_format_version_1() -> vidalia_storage::StorageResult<()> {
        let expected = include_bytes!("../../vidalia/tests/fixtures/handover.public");
        let handover = FinishedHandover {
            includes_last_block: true,
            includes_history: false,
        };
        crate::value_file::check_format(handover, expected)
    }
}
