//! Sparse files whose slots have fixed offsets and their own checksums.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{
    File, FileFormat, FileSystem, HEADER_BYTES, StorageResult, ignore_corruption, move_file,
    replace_file,
};

/// Held while a file is created, because several jobs may write to one file.
static CREATION_LOCK: Mutex<()> = Mutex::new(());

/// A series of slot files, whose names start with `prefix`.
pub(crate) struct SlotFiles {
    pub(crate) prefix: &'static str,
    pub(crate) format: FileFormat,
    pub(crate) slot_bytes: usize,
}

impl SlotFiles {
    pub(crate) fn format_name(&self, number: u64) -> String {
        format!("{}{number:06}", self.prefix)
    }

    /// Fails only for a file of another version, because the slots have their own checksums.
    fn check_version(&self, file: &dyn File) -> StorageResult<()> {
        let header = file.read_bytes(0, HEADER_BYTES);
        let result = header.and_then(|header| self.format.check_header(file.get_name(), &header));
        ignore_corruption(result).map(drop)
    }

    pub(crate) fn open_file(
        &self,
        directory: &dyn FileSystem,
        number: u64,
    ) -> StorageResult<Option<Arc<dyn File>>> {
        let file = directory.open_file(&self.format_name(number))?;
        (file.iter()).try_for_each(|file| self.check_version(&**file))?;
        Ok(file)
    }

    /// Durably writes each of `slots`, a pair of an offset and bytes, to the file `number`.
    pub(crate) fn write_slots(
        &self,
        directory: &dyn FileSystem,
        number: u64,
        slots: &[(u64, Vec<u8>)],
    ) -> StorageResult<()> {
        let write_all = |file: &dyn File| {
            (slots.iter()).try_for_each(|(offset, bytes)| file.write_at(*offset, bytes))
        };
        let name = self.format_name(number);
        let mut file = directory.open_writable_file(&name)?;
        let guard = file.is_none().then(|| CREATION_LOCK.lock());
        if guard.is_some() {
            file = directory.open_writable_file(&name)?;
        }
        match file {
            Some(file) => {
                self.check_version(&*file)?;
                write_all(&*file).and_then(|()| file.sync())
            }
            None => replace_file(directory, &name, |file| {
                file.append(&self.format.encode_header())?;
                write_all(file)
            }),
        }
    }

    /// Moves to `bulk` the files from before it was separate from `data`.
    pub(crate) fn move_files(
        &self,
        data: &dyn FileSystem,
        bulk: &dyn FileSystem,
    ) -> StorageResult<()> {
        if data.get_location() == bulk.get_location() {
            return Ok(());
        }
        for name in data.list_files_with_prefix(self.prefix)? {
            if let (Some(source), Some(destination)) =
                (data.open_file(&name)?, bulk.open_writable_file(&name)?)
            {
                ignore_corruption(self.fill_empty_slots(&*source, &*destination))?;
                data.remove_file(&name)?;
            } else {
                move_file(data, bulk, &name)?;
            }
        }
        Ok(())
    }

    /// Durably copies the slots of `source` that are empty in `destination`.
    fn fill_empty_slots(&self, source: &dyn File, destination: &dyn File) -> StorageResult<()> {
        let (source_bytes, stored_bytes) = (source.read_all()?, destination.read_all()?);
        let is_used = |slot: &&[u8]| slot.iter().any(|byte| *byte != 0);
        for offset in (HEADER_BYTES..source_bytes.len()).step_by(self.slot_bytes) {
            let slots = [&source_bytes, &stored_bytes]
                .map(|bytes| bytes.get(offset..offset + self.slot_bytes).filter(is_used));
            if let [Some(slot), None] = slots {
                destination.write_at(offset as u64, slot)?;
            }
        }
        destination.sync()
    }
}
