//! Finds the valid frames of an active segment, also behind damaged ones.

use vidalia_types::{SafetyState, encode};

use super::{
    frame::{BATCH_TAG, Entry, FRAME_HEADER_BYTES, decode_entry, parse_frame},
    index::Span,
    segment::FRAMES_OFFSET,
};

/// Longest frame that the search behind damage recognizes. It bounds the work for each byte, and
/// exceeds every `Block`, `Batches` and `Safety` frame. A batch is found through its span in those.
const MAX_SEARCHED_FRAME_BYTES: usize = 32 * 1024;

/// The valid frames of a segment.
pub(super) struct FrameScan {
    /// In file order, without batches.
    pub(super) entries: Vec<(Entry, Span)>,
    /// The end of the last valid frame.
    pub(super) length: u32,
    /// Whether a synced frame is invalid.
    pub(super) is_damaged: bool,
    /// Whether a safety state that is newer than all of `entries` may be among the invalid frames.
    pub(super) may_lack_vote: bool,
}

/// Scans the segment `bytes`. An invalid frame at or above `synced_length` is a torn write, and
/// ends the scan.
pub(super) fn scan_frames(bytes: &[u8], synced_length: usize) -> FrameScan {
    let mut scan = FrameScan {
        entries: Vec::new(),
        length: FRAMES_OFFSET,
        is_damaged: false,
        may_lack_vote: true,
    };
    // The start and end of each damaged region.
    let mut regions: Vec<(usize, usize)> = Vec::new();
    let mut offset = FRAMES_OFFSET as usize;
    loop {
        if let Some((span, entry)) = parse_entry(bytes, offset) {
            scan.may_lack_vote &= !matches!(entry, Some(Entry::Safety(_) | Entry::Summary(_)));
            scan.entries.extend(entry.map(|entry| (entry, span)));
            offset = span.get_end();
            scan.length = offset as u32;
        } else if offset < synced_length {
            let (end, may_hold_vote) = measure_damage(bytes, offset, synced_length);
            scan.may_lack_vote |= may_hold_vote;
            regions.push((offset, end));
            offset = end;
        } else {
            break;
        }
    }
    // Clients choose the bytes of a batch, so something that looks like a frame there is none.
    if let Some((start, _)) = regions.iter().find(|(_, end)| scan.is_within_batch(*end)) {
        (scan.entries).retain(|(_, span)| span.get_end() <= *start);
        (scan.length, scan.may_lack_vote) = (*start as u32, true);
    }
    scan.is_damaged = scan.may_lack_vote || !regions.is_empty();
    scan
}

impl FrameScan {
    fn is_within_batch(&self, offset: usize) -> bool {
        let is_within = |span: &Span| (span.offset as usize + 1..span.get_end()).contains(&offset);
        self.entries.iter().any(|(entry, _)| match entry {
            Entry::Block(block) => block.batch_spans.iter().any(is_within),
            Entry::Batches(batches) => batches.batch_spans.iter().any(is_within),
            _ => false,
        })
    }
}

/// Returns the span of the valid frame at `offset`, and its entry unless that is a batch.
fn parse_entry(bytes: &[u8], offset: usize) -> Option<(Span, Option<Entry>)> {
    let (span, body) = parse_frame(bytes.get(offset..)?, u32::try_from(offset).ok()?)?;
    u32::try_from(span.get_end()).ok()?;
    if *body.first()? == BATCH_TAG {
        return Some((span, None));
    }
    let entry = decode_entry(body).filter(|entry| !matches!(entry, Entry::Index(_)))?;
    Some((span, Some(entry)))
}

/// Returns the length that the possibly invalid frame at `offset` states for its body.
fn parse_body_length(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}

/// Returns the offset of the first valid frame after the invalid one at `start`, or else
/// `synced_length`, and whether a `Safety` frame may have been before it.
fn measure_damage(bytes: &[u8], start: usize, synced_length: usize) -> (usize, bool) {
    let is_valid = |offset: usize| parse_entry(bytes, offset).is_some();
    let is_short = |offset: &usize| {
        parse_body_length(bytes, *offset).is_some_and(|length| length <= MAX_SEARCHED_FRAME_BYTES)
    };
    let mut candidates = (start + 1..synced_length.min(bytes.len())).filter(is_short);
    let found = (candidates.find(|offset| is_valid(*offset))).unwrap_or(synced_length);
    let Some(body_length) = parse_body_length(bytes, start) else {
        return (found, true);
    };
    let stated_end = start + FRAME_HEADER_BYTES + body_length;
    if stated_end != found && !(stated_end < found && is_valid(stated_end)) {
        return (found, true);
    }
    let safety_body = encode(&Entry::Safety(SafetyState::default()));
    let has_safety_tag = bytes.get(start + FRAME_HEADER_BYTES) == safety_body.first();
    (
        stated_end,
        has_safety_tag || body_length == safety_body.len(),
    )
}
