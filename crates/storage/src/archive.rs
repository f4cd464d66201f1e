//! Immutable files in a store that is not trusted.
//!
//! An object is the SHA-256 hash of each chunk of a file, followed by the file. Whoever keeps the
//! hash of that list can verify any range without reading the rest.

use std::{fmt::Debug, io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{Hash, hash_parts};

use crate::{File, StorageError, StorageResult, build_short_read_error, cache::SegmentCache};

const CHUNK_BYTES: u64 = 256 * 1024;
const HASH_BYTES: u64 = size_of::<Hash>() as u64;
/// Most chunks that an open file keeps in memory.
const MAX_CACHED_CHUNKS: usize = 4;

/// A store of immutable objects. Every failure to reach it is `StorageError::Unavailable`.
pub trait ArchiveStore: Debug + Send + Sync {
    /// Durably creates the object `key`. An existing one is left as it is.
    fn create_object(&self, key: &str, content: Vec<u8>) -> StorageResult<()>;

    /// Returns the bytes `range` of the object `key`, as far as it has them. A missing or unreadable
    /// object is a `Corrupt` error.
    fn read_object(&self, key: &str, range: Range<u64>) -> StorageResult<Vec<u8>>;
}

/// What must be kept to verify an archived file.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct ObjectDigest {
    pub(crate) file_length: u32,
    /// The hash of the list of chunk hashes.
    hash: Hash,
}

impl ObjectDigest {
    /// Stores the file `name` with `content`, and reads it back.
    pub(crate) fn upload_file(
        store: &dyn ArchiveStore,
        name: &str,
        content: &[u8],
    ) -> StorageResult<Self> {
        let chunks = content.chunks(CHUNK_BYTES as usize);
        let hashes = Vec::from_iter(chunks.flat_map(|chunk| hash_parts(&[chunk]).0));
        let digest = Self {
            file_length: content
                .len()
                .try_into()
                .map_err(|error| StorageError::from_corruption(name, error))?,
            hash: hash_parts(&[&hashes]),
        };
        let key = digest.format_key(name);
        store.create_object(&key, [&hashes, content].concat())?;
        let stored = store.read_object(&key, 0..(hashes.len() + content.len()) as u64)?;
        if stored.split_at_checked(hashes.len()) != Some((&hashes, content)) {
            let reason = "it differs from the local file, which is kept; remove the object";
            return Err(StorageError::from_corruption(
                format!("archive object {key}"),
                reason,
            ));
        }
        Ok(digest)
    }

    /// Keys depend on the content, so that different files never have the same one. The directory
    /// spreads them over 4,096 prefixes.
    fn format_key(&self, name: &str) -> String {
        let hash = self.hash.to_string();
        format!("{}/{name}-{hash}", &hash[..3])
    }

    fn get_file_offset(&self) -> u64 {
        u64::from(self.file_length).div_ceil(CHUNK_BYTES) * HASH_BYTES
    }
}

/// A read-only [`File`] whose every byte is verified against its digest.
pub(crate) struct ArchivedFile {
    store: Arc<dyn ArchiveStore>,
    key: String,
    digest: ObjectDigest,
    chunk_hashes: Vec<Hash>,
    chunks: SegmentCache<u64, Arc<Vec<u8>>>,
}

fn read_verified_range(
    store: &dyn ArchiveStore,
    key: &str,
    range: Range<u64>,
    expected: Hash,
) -> StorageResult<Vec<u8>> {
    let bytes = store.read_object(key, range.clone())?;
    if hash_parts(&[&bytes]) != expected {
        let reason = format!("the bytes {range:?} do not have hash {expected}");
        return Err(StorageError::from_corruption(
            format!("archive object {key}"),
            reason,
        ));
    }
    Ok(bytes)
}

impl ArchivedFile {
    pub(crate) fn open(
        store: Arc<dyn ArchiveStore>,
        name: &str,
        digest: ObjectDigest,
    ) -> StorageResult<Self> {
        let key = digest.format_key(name);
        let hashes = read_verified_range(&*store, &key, 0..digest.get_file_offset(), digest.hash)?;
        Ok(Self {
            store,
            key,
            digest,
            chunk_hashes: hashes.as_chunks().0.iter().copied().map(Hash).collect(),
            chunks: SegmentCache::new(MAX_CACHED_CHUNKS),
        })
    }

    fn read_chunk(&self, index: u64) -> StorageResult<Arc<Vec<u8>>> {
        self.chunks.get_or_load(index, || {
            let end = ((index + 1) * CHUNK_BYTES).min(self.digest.file_length.into());
            let offset = self.digest.get_file_offset();
            let range = offset + index * CHUNK_BYTES..offset + end;
            read_verified_range(
                &*self.store,
                &self.key,
                range,
                self.chunk_hashes[index as usize],
            )
            .map(Arc::new)
        })
    }

    fn refuse_write(&self) -> StorageResult<()> {
        Err(StorageError::from_io(
            "write",
            &self.key,
            io::ErrorKind::ReadOnlyFilesystem.into(),
        ))
    }
}

impl File for ArchivedFile {
    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> StorageResult<()> {
        if offset.saturating_add(buffer.len() as u64) > self.digest.file_length.into() {
            return Err(build_short_read_error(&self.key, offset, buffer.len()));
        }
        while !buffer.is_empty() {
            let chunk = self.read_chunk(offset / CHUNK_BYTES)?;
            let available = &chunk[(offset % CHUNK_BYTES) as usize..];
            let (filled, rest) = buffer.split_at_mut(available.len().min(buffer.len()));
            filled.copy_from_slice(&available[..filled.len()]);
            (offset, buffer) = (offset + filled.len() as u64, rest);
        }
        Ok(())
    }

    fn get_length(&self) -> StorageResult<u64> {
        Ok(self.digest.file_length.into())
    }

    fn get_name(&self) -> &str {
        &self.key
    }

    fn append_parts(&self, _: &[&[u8]]) -> StorageResult<()> {
        self.refuse_write()
    }

    fn write_at(&self, _: u64, _: &[u8]) -> StorageResult<()> {
        self.refuse_write()
    }

    fn truncate(&self, _: u64) -> StorageResult<()> {
        self.refuse_write()
    }

    fn sync(&self) -> StorageResult<()> {
        Ok(())
    }
}
