//! Frames: the checksummed units of a log segment.
//!
//! A frame is the length of its body, a CRC-32 of its offset and body, and the body, which is an
//! encoded `Entry`. With the offset under the checksum, a misplaced frame is invalid.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    AccountId, Batch, Block, BlockDigest, Checkpoint, ExecutionRecord, Height, Outcome,
    QuorumCertificate, ReceiptId, ResultDetails, SafetyState, SealedPeriods, decode,
};

use super::{
    index::{Index, Span, Table},
    record::Summary,
    span_file::TaggedSpan,
};
use crate::{File, StorageError, StorageResult};

const FRAME_HEADER_BYTES: usize = 8;
/// The Borsh discriminant of `Entry::Batch`.
pub(super) const BATCH_TAG: u8 = 0;
/// The discriminants of `Entry::Safety` and `Entry::Summary`, which have a safety state.
pub(super) const SAFETY_TAGS: [u8; 2] = [4, 7];

/// A stored block.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockEntry {
    pub(super) block: Block,
    /// One for each of `block.batches`.
    pub(super) batch_spans: Vec<Span>,
}

/// Stored batches that no block names yet.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct BatchesEntry {
    pub(super) batch_spans: Vec<Span>,
    pub(super) is_own: bool,
}

/// The commit of an earlier `BlockEntry` of the same segment.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct CommitEntry {
    pub(super) height: Height,
    pub(super) block_span: Span,
    pub(super) certificate: Option<QuorumCertificate>,
}

/// An execution record in a segment of format version 1.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ExecutionV1 {
    digest: BlockDigest,
    outcomes: Vec<Option<Outcome>>,
    first_receipt: ReceiptId,
    first_account: AccountId,
}

macro_rules! define_entries {
    ($($variant:ident($value:ty),)*) => {
        /// The body of a frame.
        #[derive(Debug, BorshSerialize, BorshDeserialize)]
        pub(super) enum Entry {
            $($variant($value),)*
        }

        $(impl TryFrom<Entry> for $value {
            type Error = ();

            fn try_from(entry: Entry) -> Result<Self, ()> {
                match entry {
                    Entry::$variant(value) => Ok(value),
                    _ => Err(()),
                }
            }
        })*
    };
}

define_entries! {
    Batch(Batch),
    Block(BlockEntry),
    Commit(CommitEntry),
    ExecutedV1(ExecutionV1),
    Safety(SafetyState),
    Sealed(SealedPeriods),
    Checkpoint(Checkpoint),
    Summary(Summary),
    Index(Index),
    Diverged(Range<Height>),
    Executed(ExecutionRecord),
    Batches(BatchesEntry),
}

impl Entry {
    /// Returns the table that indexes this entry, and its key there.
    pub(super) fn get_key(&self) -> Option<(Table, u64)> {
        match self {
            Self::Commit(commit) => Some((Table::Commits, commit.height.0)),
            Self::Executed(record) => Some((Table::Executions, record.digest.record.height.0)),
            Self::Checkpoint(checkpoint) => Some((Table::Checkpoints, checkpoint.period.0)),
            _ => None,
        }
    }
}

/// Decodes the frame `body`, and converts an `ExecutedV1` entry to an `Executed` one.
pub(super) fn decode_entry(body: &[u8]) -> Option<Entry> {
    Some(match decode(body).ok()? {
        Entry::ExecutedV1(record) => Entry::Executed(ExecutionRecord {
            digest: record.digest,
            outcomes: record.outcomes,
            details: ResultDetails::FirstIds {
                first_receipt: record.first_receipt,
                first_account: record.first_account,
            },
            frontier: None,
        }),
        entry => entry,
    })
}

fn compute_checksum(offset: u32, body_parts: [&[u8]; 2]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    body_parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Returns the span and body of the frame that starts `bytes`, if it is valid at `offset`.
pub(super) fn parse_frame(bytes: &[u8], offset: u32) -> Option<(Span, &[u8])> {
    let (body_length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*body_length) as usize)?;
    let length = u32::try_from(FRAME_HEADER_BYTES + body.len()).ok()?;
    (compute_checksum(offset, [body, &[]]) == u32::from_le_bytes(*checksum))
        .then_some((Span { offset, length }, body))
}

/// Reads the frame at `span`, which must hold a `T`.
pub(super) fn read_entry<T: TryFrom<Entry>>(file: &dyn File, span: Span) -> StorageResult<T> {
    read_matching_entry(file, span, |_| true)
}

/// Like `read_entry`, for a frame that an index lists under `key`. The file may have been
/// overwritten with another segment since its index was read.
pub(super) fn read_indexed_entry<T: TryFrom<Entry>>(
    file: &dyn File,
    span: Span,
    key: (Table, u64),
) -> StorageResult<T> {
    read_matching_entry(file, span, |entry| entry.get_key() == Some(key))
}

fn read_matching_entry<T: TryFrom<Entry>>(
    file: &dyn File,
    span: Span,
    is_match: impl FnOnce(&Entry) -> bool,
) -> StorageResult<T> {
    let bytes = file.read_bytes(span.offset.into(), span.length as usize)?;
    parse_frame(&bytes, span.offset)
        .and_then(|(_, body)| decode_entry(body).filter(is_match)?.try_into().ok())
        .ok_or_else(|| {
            let reason = format!("invalid frame at offset {}", span.offset);
            StorageError::from_corruption(file.get_name(), reason)
        })
}

/// Frames for one vectored write. Batch payloads are borrowed, not copied.
pub(super) struct FrameBuffer<'a> {
    end_offset: u32,
    /// The frames without batch payloads.
    bytes: Vec<u8>,
    /// Each payload, with the length of the prefix of `bytes` that precedes it.
    payloads: Vec<(usize, &'a [u8])>,
    /// The index entries of these frames.
    pub(super) index: Index,
    pub(super) spans: Vec<TaggedSpan>,
}

impl<'a> FrameBuffer<'a> {
    /// Returns an empty buffer whose first frame will be at `offset`.
    pub(super) fn new(offset: u32) -> Self {
        Self {
            end_offset: offset,
            bytes: Vec::new(),
            payloads: Vec::new(),
            index: Index::default(),
            spans: Vec::new(),
        }
    }

    pub(super) fn get_end_offset(&self) -> u32 {
        self.end_offset
    }

    pub(super) fn push_entry(&mut self, entry: &Entry) -> Span {
        let span = self.push_frame(entry, &[]);
        if let Some(key) = entry.get_key() {
            self.index.add_span(key, span);
        }
        span
    }

    /// Equivalent to `push_entry` of an `Entry::Batch`.
    pub(super) fn push_batch(&mut self, batch: &'a Batch) -> Span {
        let payload_length = batch.payload.len() as u32;
        let fields = (BATCH_TAG, &batch.header, &batch.signature, payload_length);
        let span = self.push_frame(&fields, &batch.payload);
        self.payloads.push((self.bytes.len(), &batch.payload));
        span
    }

    fn push_frame(&mut self, fields: &impl BorshSerialize, payload: &[u8]) -> Span {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        fields
            .serialize(&mut self.bytes)
            .expect("writing to a Vec cannot fail");
        let (header, fields) = self.bytes[start..].split_at_mut(FRAME_HEADER_BYTES);
        let (offset, body_length) = (self.end_offset, (fields.len() + payload.len()) as u32);
        header[..4].copy_from_slice(&body_length.to_le_bytes());
        header[4..].copy_from_slice(&compute_checksum(offset, [fields, payload]).to_le_bytes());
        let length = FRAME_HEADER_BYTES as u32 + body_length;
        self.end_offset = offset
            .checked_add(length)
            .expect("a segment is below 4 GiB");
        let (span, tag) = (Span { offset, length }, fields[0]);
        self.spans.push(TaggedSpan { span, tag });
        span
    }

    pub(super) fn append_to(&self, file: &dyn File) -> StorageResult<()> {
        if self.bytes.is_empty() {
            return Ok(());
        }
        let mut parts = Vec::with_capacity(2 * self.payloads.len() + 1);
        let mut start = 0;
        for &(end, payload) in &self.payloads {
            parts.extend([&self.bytes[start..end], payload]);
            start = end;
        }
        parts.push(&self.bytes[start..]);
        file.append_parts(&parts)
    }
}
