//! The spans of the synced frames of the active segment, which recovery needs behind damage.
//!
//! A request can contain a valid frame, so the bytes of a segment cannot show where a frame starts.
//! The file is never synced: a missing record only makes recovery discard more of a damaged segment.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{decode, encode};

use super::index::Span;
use crate::{
    File, FileFormat, FileSystem, HEADER_BYTES, StorageResult, append_checksum, ignore_corruption,
    salvage_file, strip_checksum,
};

pub const SPAN_FILE_NAME: &str = "recovery-spans";
const FORMAT: FileFormat = FileFormat {
    magic: *b"VDLSPANS",
    version: 1,
};
/// The segment number, a `TaggedSpan` and their checksum.
const RECORD_BYTES: usize = 21;

/// The span of a frame, and the Borsh discriminant of its entry.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct TaggedSpan {
    pub(super) span: Span,
    pub(super) tag: u8,
}

pub(super) type SpansByOffset = BTreeMap<usize, TaggedSpan>;

pub(super) struct SpanFile {
    file: Arc<dyn File>,
    segment_number: u64,
}

impl SpanFile {
    /// Replaces the file with an empty one. All segments before `segment_number` must be sealed.
    pub(super) fn create(data: &dyn FileSystem, segment_number: u64) -> StorageResult<Self> {
        let file = data.create_file(SPAN_FILE_NAME)?;
        file.append(&FORMAT.encode_header())?;
        Ok(Self {
            file,
            segment_number,
        })
    }

    /// Appends `spans`, whose frames must be durable.
    pub(super) fn append_spans(&self, spans: &[TaggedSpan]) -> StorageResult<()> {
        let mut bytes = Vec::with_capacity(spans.len() * RECORD_BYTES);
        for span in spans {
            let start = bytes.len();
            bytes.extend(encode(&(self.segment_number, span)));
            append_checksum(&mut bytes, start);
        }
        self.file.append(&bytes)
    }
}

/// Returns the intact records of segment `segment_number`.
pub(super) fn read_spans(
    data: &dyn FileSystem,
    segment_number: u64,
) -> StorageResult<SpansByOffset> {
    let Some(file) = data.open_file(SPAN_FILE_NAME)? else {
        return Ok(SpansByOffset::new());
    };
    let bytes = salvage_file(&*file)?;
    ignore_corruption(FORMAT.check_header(SPAN_FILE_NAME, &bytes))?;
    let records = (bytes.get(HEADER_BYTES..).unwrap_or_default()).chunks_exact(RECORD_BYTES);
    Ok(records
        .filter_map(|record| decode::<(u64, TaggedSpan)>(strip_checksum(record)?).ok())
        .filter(|(number, tagged)| *number == segment_number && tagged.span.length > 0)
        .map(|(_, tagged)| (tagged.span.offset as usize, tagged))
        .collect())
}
