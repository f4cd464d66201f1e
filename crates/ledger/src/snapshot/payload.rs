//! A range of a snapshot file and its checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_storage::{File, StorageError, StorageResult};
use vidalia_types::decode;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct PayloadHeader {
    pub(super) length: u32,
    checksum: u32,
}

impl PayloadHeader {
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        Self {
            length: bytes.len() as u32,
            checksum: crc32fast::hash(bytes),
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Payload {
    pub(super) offset: u64,
    pub(super) header: PayloadHeader,
}

impl Payload {
    pub(super) fn get_length(&self) -> u64 {
        self.header.length.into()
    }

    pub(super) fn get_end_offset(&self) -> u64 {
        self.offset + self.get_length()
    }

    pub(super) fn build_error(&self, file: &dyn File) -> StorageError {
        let reason = format_args!("the payload at offset {} is damaged", self.offset);
        StorageError::from_corruption(file.get_name(), reason)
    }

    pub(super) fn read_into(&self, file: &dyn File, buffer: &mut [u8]) -> StorageResult<()> {
        file.read_at(self.offset, buffer)?;
        let is_intact = buffer.len() == self.header.length as usize
            && crc32fast::hash(buffer) == self.header.checksum;
        is_intact
            .then_some(())
            .ok_or_else(|| self.build_error(file))
    }

    pub(super) fn read_bytes(&self, file: &dyn File) -> StorageResult<Vec<u8>> {
        let mut bytes = vec![0; self.header.length as usize];
        self.read_into(file, &mut bytes).map(|()| bytes)
    }

    pub(super) fn read_value<T: BorshDeserialize>(&self, file: &dyn File) -> StorageResult<T> {
        decode(&self.read_bytes(file)?)
            .map_err(|error| StorageError::from_corruption(file.get_name(), error))
    }
}
