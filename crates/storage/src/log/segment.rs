//! The layout of a log segment, and the encoding of blocks into its frames.
//!
//! A segment is a file header, a watermark and frames. Sealing appends an `Index` frame and the
//! offset of that frame. The watermark is a length up to which the file is known to be durable. It
//! is overwritten after each sync, so it never runs ahead of the disk: an invalid frame below it
//! is corruption, and one at or above it is a torn write.

use std::{collections::BTreeMap, sync::Arc};

use vidalia_types::{
    BatchDigest, Block, Height, ParsedBatch, QuorumCertificate, limits::MAX_BLOCK_BATCHES,
};

use super::{
    frame::{BatchesEntry, BlockEntry, CommitEntry, Entry, FrameBuffer, read_entry},
    index::{Index, SealedName, Span},
    record::{BlockWithBatches, MAX_OWN_BATCHES},
};
use crate::{
    File, StorageError, StorageResult,
    header::{FileFormat, HEADER_BYTES, append_checksum, strip_checksum},
};

pub(super) const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLBKLOG",
    version: 3,
};
/// Version 1 lacks `Entry::Executed`, and version 2 the blocks and results of protocol version 4,
/// so such a segment is read but not continued.
const OLD_VERSIONS: [u32; 2] = [1, 2];
/// Offset of the first frame, after the header and the checksummed watermark.
pub(super) const FRAMES_OFFSET: u32 = HEADER_BYTES as u32 + 8;
const TRAILER_BYTES: u64 = 4;

/// Checks the header of the segment `name` that starts with `bytes`, and returns its version.
pub(super) fn check_header(name: &str, bytes: &[u8]) -> StorageResult<u32> {
    match FORMAT.check_header(name, bytes) {
        Err(StorageError::Version { actual, .. }) if OLD_VERSIONS.contains(&actual) => Ok(actual),
        result => result.map(|()| FORMAT.version),
    }
}

fn encode_watermark(length: u32) -> Vec<u8> {
    let mut bytes = length.to_le_bytes().to_vec();
    append_checksum(&mut bytes, 0);
    bytes
}

/// Returns the watermark of the segment that starts with `bytes`, if it is intact.
pub(super) fn parse_watermark(bytes: &[u8]) -> Option<u32> {
    let watermark = strip_checksum(bytes.get(HEADER_BYTES..FRAMES_OFFSET as usize)?)?;
    watermark.try_into().ok().map(u32::from_le_bytes)
}

/// Syncs `file`, which has `length` bytes, and then advances its watermark. With `has_new_safety`,
/// it syncs the watermark too, so that damage to that safety state never looks like a torn write.
pub(super) fn sync_segment(
    file: &dyn File,
    length: u32,
    has_new_safety: bool,
) -> StorageResult<()> {
    file.sync()?;
    file.write_at(HEADER_BYTES as u64, &encode_watermark(length))?;
    if has_new_safety { file.sync() } else { Ok(()) }
}

/// Writes a segment with `frames` to the empty `file`, which must be synced before it is named.
pub(super) fn write_segment(file: &dyn File, frames: &FrameBuffer<'_>) -> StorageResult<()> {
    let watermark = encode_watermark(frames.get_end_offset());
    file.append_parts(&[&FORMAT.encode_header(), &watermark])?;
    frames.append_to(file)
}

/// Appends `index` and the trailer to `file`, which has `length` bytes.
pub(super) fn append_index(file: &dyn File, length: u32, index: Index) -> StorageResult<()> {
    let mut frames = FrameBuffer::new(length);
    frames.push_entry(&Entry::Index(index));
    frames.append_to(file)?;
    file.append(&length.to_le_bytes())
}

/// Reads the index of the sealed segment `file`, which must agree with its `name`.
pub(super) fn read_index(file: &dyn File, name: SealedName) -> StorageResult<Index> {
    check_header(file.get_name(), &file.read_bytes(0, HEADER_BYTES)?)?;
    let trailer_offset = file.get_length()?.saturating_sub(TRAILER_BYTES);
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_at(trailer_offset, &mut trailer)?;
    let offset = u32::from_le_bytes(trailer);
    let length = (trailer_offset as u32).saturating_sub(offset);
    let index: Index = read_entry(file, Span { offset, length })?;
    let actual_name = index.build_name(name.number);
    if actual_name != name {
        let reason = format!("it has the key ranges of {actual_name}");
        return Err(StorageError::from_corruption(file.get_name(), reason));
    }
    Ok(index)
}

/// The uncommitted blocks and batches of one segment, which later frames refer to.
#[derive(Default)]
pub(super) struct Uncommitted {
    blocks: Vec<(BlockWithBatches, Span)>,
    batch_spans: BTreeMap<BatchDigest, Span>,
    pub(super) own_batches: Vec<Arc<ParsedBatch>>,
}

impl Uncommitted {
    pub(super) fn get_blocks(&self) -> Vec<BlockWithBatches> {
        self.blocks.iter().map(|(block, _)| block.clone()).collect()
    }

    pub(super) fn retain_blocks_above(&mut self, height: Height) {
        self.blocks.retain(|((block, _), _)| block.height > height);
    }

    /// Registers `entry`, which is already stored at `span`, and its `batches`.
    pub(super) fn restore_block(
        &mut self,
        entry: BlockEntry,
        span: Span,
        batches: Vec<Arc<ParsedBatch>>,
    ) {
        let digests = batches.iter().map(|batch| batch.get_digest());
        self.batch_spans.extend(digests.zip(entry.batch_spans));
        self.blocks.push(((Arc::new(entry.block), batches), span));
    }

    /// Registers the own `batch`, which is already stored at `span`.
    pub(super) fn restore_own_batch(&mut self, batch: Arc<ParsedBatch>, span: Span) {
        let digest = batch.get_digest();
        self.batch_spans.insert(digest, span);
        self.own_batches.retain(|own| own.get_digest() != digest);
        if self.own_batches.len() == MAX_OWN_BATCHES {
            self.own_batches.remove(0);
        }
        self.own_batches.push(batch);
    }

    /// Adds whichever of `batches` the segment lacks to `frames`, and returns the spans of all.
    fn push_missing<'a>(
        &mut self,
        frames: &mut FrameBuffer<'a>,
        batches: &'a [Arc<ParsedBatch>],
    ) -> Vec<Span> {
        let spans = batches.iter().map(|batch| {
            *(self.batch_spans.entry(batch.get_digest()))
                .or_insert_with(|| frames.push_batch(batch.get_batch()))
        });
        spans.collect()
    }

    /// Adds the frames of `Record::Batches`.
    pub(super) fn push_batches<'a>(
        &mut self,
        frames: &mut FrameBuffer<'a>,
        batches: &'a [Arc<ParsedBatch>],
        is_own: bool,
    ) {
        for batches in batches.chunks(MAX_BLOCK_BATCHES) {
            let batch_spans = self.push_missing(frames, batches);
            for (batch, span) in batches.iter().zip(&batch_spans).filter(|_| is_own) {
                self.restore_own_batch(batch.clone(), *span);
            }
            frames.push_entry(&Entry::Batches(BatchesEntry {
                batch_spans,
                is_own,
            }));
        }
    }

    /// Adds whichever of `block` and `batches` the segment lacks to `frames`.
    ///
    /// # Panics
    /// If `batches` are not those that `block` names, in order.
    pub(super) fn push_block<'a>(
        &mut self,
        frames: &mut FrameBuffer<'a>,
        block: &Arc<Block>,
        batches: &'a [Arc<ParsedBatch>],
    ) -> Span {
        if let Some((_, span)) = self.blocks.iter().find(|((stored, _), _)| stored == block) {
            return *span;
        }
        let digests = block.batches.iter().map(|reference| reference.digest);
        assert!(
            digests.eq(batches.iter().map(|batch| batch.get_digest())),
            "the batches of the block at height {} do not match its references",
            block.height
        );
        let entry = BlockEntry {
            block: Block::clone(block),
            batch_spans: self.push_missing(frames, batches),
        };
        let span = frames.push_entry(&Entry::Block(entry));
        self.blocks.push(((block.clone(), batches.to_vec()), span));
        span
    }

    /// Like `push_block`, followed by the commit of `block`.
    pub(super) fn push_commit<'a>(
        &mut self,
        frames: &mut FrameBuffer<'a>,
        block: &Arc<Block>,
        batches: &'a [Arc<ParsedBatch>],
        certificate: Option<QuorumCertificate>,
    ) {
        let commit = CommitEntry {
            height: block.height,
            block_span: self.push_block(frames, block, batches),
            certificate,
        };
        frames.push_entry(&Entry::Commit(commit));
        self.retain_blocks_above(block.height);
        // A batch is ordered at most once, so no later block names these.
        for reference in &block.batches {
            self.batch_spans.remove(&reference.digest);
        }
        self.own_batches.retain(|own| {
            own.get_batch().header.epoch >= block.epoch
                && self.batch_spans.contains_key(&own.get_digest())
        });
    }
}
