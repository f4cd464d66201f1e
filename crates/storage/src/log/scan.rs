//! Finds the valid frames of an active segment, also behind damaged ones.

use super::{
    frame::{BATCH_TAG, Entry, SAFETY_TAGS, decode_entry, parse_frame},
    index::Span,
    segment::FRAMES_OFFSET,
    span_file::{SpansByOffset, TaggedSpan},
};
use crate::StorageResult;

/// The valid frames of a segment.
pub(super) struct FrameScan {
    /// In file order, without batches.
    pub(super) entries: Vec<(Entry, Span)>,
    /// In file order, with batches.
    pub(super) spans: Vec<TaggedSpan>,
    /// The end of the last valid frame.
    pub(super) length: u32,
    /// Whether a synced frame is invalid.
    pub(super) is_damaged: bool,
    /// Whether a safety state that is newer than all of `entries` may be among the invalid frames.
    pub(super) may_lack_vote: bool,
}

/// Scans the segment `bytes`. An invalid frame at or above `synced_length` is a torn write, and
/// ends the scan. Behind any other, the scan continues only at an offset from `read_spans`.
pub(super) fn scan_frames(
    bytes: &[u8],
    synced_length: usize,
    read_spans: impl Fn() -> StorageResult<SpansByOffset>,
) -> StorageResult<FrameScan> {
    let mut scan = FrameScan {
        entries: Vec::new(),
        spans: Vec::new(),
        length: FRAMES_OFFSET,
        is_damaged: false,
        may_lack_vote: true,
    };
    let mut known_spans = SpansByOffset::new();
    let mut offset = FRAMES_OFFSET as usize;
    loop {
        if let Some((tagged, entry)) = parse_entry(bytes, offset) {
            scan.may_lack_vote &= !SAFETY_TAGS.contains(&tagged.tag);
            scan.entries.extend(entry.map(|entry| (entry, tagged.span)));
            scan.spans.push(tagged);
            offset = tagged.span.get_end();
            scan.length = offset as u32;
        } else if offset < synced_length {
            if !std::mem::replace(&mut scan.is_damaged, true) {
                known_spans = read_spans()?;
            }
            let damaged = known_spans.get(&offset);
            scan.may_lack_vote |= damaged.is_none_or(|tagged| SAFETY_TAGS.contains(&tagged.tag));
            let next_offset = known_spans.range(offset..).next().map(|(next, _)| *next);
            let end = damaged.map(|tagged| tagged.span.get_end());
            offset = end.or(next_offset).unwrap_or(synced_length);
        } else {
            break;
        }
    }
    scan.is_damaged |= scan.may_lack_vote;
    Ok(scan)
}

/// Returns the span of the valid frame at `offset`, and its entry unless that is a batch.
fn parse_entry(bytes: &[u8], offset: usize) -> Option<(TaggedSpan, Option<Entry>)> {
    let (span, body) = parse_frame(bytes.get(offset..)?, u32::try_from(offset).ok()?)?;
    u32::try_from(span.get_end()).ok()?;
    let tag = *body.first()?;
    let entry = match tag {
        BATCH_TAG => None,
        _ => Some(decode_entry(body).filter(|entry| !matches!(entry, Entry::Index(_)))?),
    };
    Some((TaggedSpan { span, tag }, entry))
}
