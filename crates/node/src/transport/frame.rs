//! Length-prefixed frames. An empty frame is a heartbeat.

use borsh::BorshSerialize;
use bytes::Bytes;
use vidalia_types::Channel;

const HEADER_BYTES: usize = 4;
/// A larger reassembly buffer is freed at the next small frame or heartbeat. It is
/// kept between large frames, because page faults would cost more than decryption.
const MAX_RETAINED_BYTES: usize = 64 * 1024;

/// The least allocation of an encoded frame.
pub const MIN_FRAME_CAPACITY: usize = 256;

/// The frame that keeps an idle connection open.
pub const HEARTBEAT_FRAME: Bytes = Bytes::from_static(&[0; HEADER_BYTES]);

/// A frame whose payload exceeds the limit of its channel.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame has at most {limit} bytes, got {actual}")]
pub struct FrameLengthError {
    pub limit: usize,
    pub actual: usize,
}

/// Returns the largest payload of a frame on `channel`: a message, after a `CopyId` if it has one.
pub fn get_max_frame_bytes(channel: Channel) -> usize {
    let has_id = matches!(channel, Channel::Control | Channel::ControlCopy);
    channel.get_max_message_bytes() + usize::from(has_id) * (1 + size_of::<u32>())
}

fn check_length(actual: usize, limit: usize) -> Result<usize, FrameLengthError> {
    (actual <= limit)
        .then_some(actual)
        .ok_or(FrameLengthError { limit, actual })
}

/// Returns the frame of `message`, which all of its recipients share.
pub fn encode_frame<M: BorshSerialize>(
    message: &M,
    limit: usize,
) -> Result<Bytes, FrameLengthError> {
    let mut frame = Vec::with_capacity(MIN_FRAME_CAPACITY);
    BorshSerialize::serialize(&(0u32, message), &mut frame).expect("writing to a Vec cannot fail");
    let length = check_length(frame.len() - HEADER_BYTES, limit)?;
    frame[..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(frame.into())
}

/// Splits a byte stream into frames. Its buffer grows with the bytes received, never with a
/// declared length, and is bypassed by a frame that arrives in one piece.
pub struct FrameReader {
    limit: usize,
    /// A frame with a longer payload, within `limit`, is discarded without being buffered.
    pub max_delivered_bytes: usize,
    /// The bytes of a discarded frame that have not arrived yet.
    remaining_discarded_bytes: usize,
    partial_frame: Vec<u8>,
}

impl FrameReader {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            max_delivered_bytes: limit,
            remaining_discarded_bytes: 0,
            partial_frame: Vec::new(),
        }
    }

    /// Returns the size of the reassembly buffer beyond `MAX_RETAINED_BYTES`.
    pub fn get_reassembly_bytes(&self) -> usize {
        (self.partial_frame.capacity()).saturating_sub(MAX_RETAINED_BYTES)
    }

    /// Consumes `input` and passes the payload of each completed frame, except heartbeats, to
    /// `handle_payload`.
    pub fn read_frames<E: From<FrameLengthError>>(
        &mut self,
        mut input: &[u8],
        handle_payload: &mut impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let max_delivered_bytes = self.max_delivered_bytes;
        let mut handle_frame = |frame: &[u8]| match &frame[HEADER_BYTES..] {
            payload if payload.is_empty() || payload.len() > max_delivered_bytes => Ok(()),
            payload => handle_payload(payload),
        };
        while !input.is_empty() {
            if self.remaining_discarded_bytes > 0 {
                let byte_count = self.remaining_discarded_bytes.min(input.len());
                self.remaining_discarded_bytes -= byte_count;
                input = &input[byte_count..];
                continue;
            }
            if self.partial_frame.is_empty()
                && let Some((frame, rest)) = input.split_at_checked(self.get_frame_length(input)?)
            {
                handle_frame(frame)?;
                self.partial_frame.shrink_to(MAX_RETAINED_BYTES);
                input = rest;
                continue;
            }
            let missing = self.get_frame_length(&self.partial_frame)? - self.partial_frame.len();
            let (piece, rest) = input.split_at(missing.min(input.len()));
            let length = self.partial_frame.len();
            if length + piece.len() > self.partial_frame.capacity() {
                // Doubles the capacity, but not beyond the end of the frame.
                (self.partial_frame).reserve_exact(length.clamp(piece.len(), missing));
            }
            self.partial_frame.extend_from_slice(piece);
            input = rest;
            let frame_bytes = self.get_frame_length(&self.partial_frame)?;
            if frame_bytes - HEADER_BYTES > max_delivered_bytes {
                self.remaining_discarded_bytes = frame_bytes - self.partial_frame.len();
                self.partial_frame = Vec::new();
            } else if self.partial_frame.len() == frame_bytes {
                handle_frame(&self.partial_frame)?;
                self.partial_frame.clear();
                self.partial_frame
                    .shrink_to(MAX_RETAINED_BYTES.max(2 * frame_bytes));
            }
        }
        Ok(())
    }

    /// Returns the length of the frame that starts with `prefix`, or `HEADER_BYTES` if `prefix`
    /// ends inside the header.
    fn get_frame_length(&self, prefix: &[u8]) -> Result<usize, FrameLengthError> {
        let payload_length = prefix.first_chunk().copied().map_or(0, u32::from_le_bytes);
        Ok(HEADER_BYTES + check_length(payload_length as usize, self.limit)?)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
    use vidalia_types::encode;

    use super::*;

    const LIMIT: usize = 300;

    fn read_in_pieces(stream: &[u8], piece_bytes: usize) -> Result<Vec<Vec<u8>>, FrameLengthError> {
        let (mut reader, mut payloads) = (FrameReader::new(LIMIT), Vec::new());
        for piece in stream.chunks(piece_bytes) {
            reader.read_frames(piece, &mut |payload| {
                payloads.push(payload.to_vec());
                Ok(())
            })?;
            assert!(reader.partial_frame.len() < HEADER_BYTES + LIMIT);
        }
        Ok(payloads)
    }

    fn build_stream(messages: &[Vec<u8>]) -> Vec<u8> {
        let frames = messages.iter().map(|message| encode_frame(message, LIMIT));
        frames
            .flat_map(|frame| [frame.unwrap(), HEARTBEAT_FRAME].concat())
            .collect()
    }

    #[test]
    fn refuse_oversized_frame_in_both_directions() {
        let expected = FrameLengthError {
            limit: LIMIT,
            actual: LIMIT + 1,
        };
        assert!(encode_frame(&[0u8; LIMIT], LIMIT).is_ok());
        assert_eq!(
            encode_frame(&[0u8; LIMIT + 1], LIMIT).unwrap_err(),
            expected
        );
        let header = (LIMIT as u32 + 1).to_le_bytes();
        assert_eq!(read_in_pieces(&header, 1), Err(expected));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn reassemble_frames_from_any_segmentation(
            messages in vec(vec(any::<u8>(), 0..LIMIT - 4), 0..8),
            piece_bytes in 1..700usize,
        ) {
            let expected = messages.iter().map(encode).collect();
            prop_assert_eq!(read_in_pieces(&build_stream(&messages), piece_bytes), Ok(expected));
        }

        #[test]
        fn discard_long_frames_without_buffering_them(
            messages in vec(vec(any::<u8>(), 0..LIMIT - 4), 0..8),
            piece_bytes in 1..700usize,
        ) {
            let (mut reader, mut payloads) = (FrameReader::new(LIMIT), Vec::new());
            reader.max_delivered_bytes = LIMIT / 2;
            for piece in build_stream(&messages).chunks(piece_bytes) {
                reader.read_frames::<FrameLengthError>(piece, &mut |payload| {
                    payloads.push(payload.to_vec());
                    Ok(())
                })?;
                prop_assert!(reader.partial_frame.len() < HEADER_BYTES + LIMIT / 2);
            }
            let expected = messages.iter().map(encode).filter(|payload| payload.len() <= LIMIT / 2);
            prop_assert_eq!(payloads, Vec::from_iter(expected));
        }

        #[test]
        fn parse_mutated_stream_independently_of_segmentation(
            messages in vec(vec(any::<u8>(), 0..12), 1..8),
            mutations in vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
            piece_bytes in 1..40usize,
        ) {
            let mut stream = build_stream(&messages);
            for (index, byte) in mutations {
                *index.get_mut(&mut stream) = byte;
            }
            let expected = read_in_pieces(&stream, stream.len());
            prop_assert_eq!(read_in_pieces(&stream, piece_bytes), expected);
        }
    }
}
