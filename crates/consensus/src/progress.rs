//! The report that every operator sends to every other several times a second.

use borsh::{
    BorshDeserialize, BorshSerialize,
    io::{Error, ErrorKind, Read, Result, Write},
};
use vidalia_types::{Height, View, limits::MAX_OPERATORS};

/// An operator's progress. Its lists have a compact encoding, so that it shares a packet with a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub view: View,
    pub committed_height: Height,
    pub is_voting: bool,
    /// How long work has recently waited for the sender's verification or execution.
    pub work_delay_ms: u16,
    /// Whether batches wait for the sender's verification, disk or execution.
    pub is_saturated: bool,
    /// For each lane in committee order, the sequence up to which the sender holds every batch.
    #[borsh(serialize_with = "write_numbers", deserialize_with = "read_numbers")]
    pub held_sequences: Vec<u64>,
    /// The low bits of the sender's monotonic clock.
    pub sent_ms: u16,
    /// For each member in committee order, its latest `sent_ms` plus the time since that arrived,
    /// or `None` if that time exceeds `Timing::max_report_age_ms`.
    #[borsh(serialize_with = "write_echoes", deserialize_with = "read_echoes")]
    pub echoes_ms: Vec<Option<u16>>,
}

impl Progress {
    pub(crate) fn get_echo_ms(&self, member: usize) -> Option<u16> {
        *self.echoes_ms.get(member)?
    }
}

/// Returns the bytes that the largest of `numbers` needs.
fn compute_width(numbers: &[u64]) -> u8 {
    let largest = numbers.iter().max().unwrap_or(&0);
    (u64::BITS - largest.leading_zeros()).div_ceil(8) as u8
}

/// Writes the count, the width, and that many low bytes of each number.
fn write_numbers(numbers: &[u64], writer: &mut impl Write) -> Result<()> {
    let width = compute_width(numbers);
    (numbers.len() as u32, width).serialize(writer)?;
    (numbers.iter()).try_for_each(|number| writer.write_all(&number.to_le_bytes()[..width.into()]))
}

fn read_numbers(reader: &mut impl Read) -> Result<Vec<u64>> {
    let (count, width) = <(u32, u8)>::deserialize_reader(reader)?;
    let build_error = || {
        let message = format!(
            "{count} numbers of {width} bytes, expected at most {MAX_OPERATORS} of the least width"
        );
        Error::new(ErrorKind::InvalidData, message)
    };
    if count as usize > MAX_OPERATORS || usize::from(width) > size_of::<u64>() {
        return Err(build_error());
    }
    let read_number = |_| {
        let mut bytes = [0; size_of::<u64>()];
        reader.read_exact(&mut bytes[..width.into()])?;
        Ok(u64::from_le_bytes(bytes))
    };
    let numbers = (0..count).map(read_number).collect::<Result<Vec<_>>>()?;
    (compute_width(&numbers) == width)
        .then_some(numbers)
        .ok_or_else(build_error)
}

/// Writes `None` as 0, so an echo of 0 ms becomes one of 1 ms before.
fn write_echoes(echoes_ms: &[Option<u16>], writer: &mut impl Write) -> Result<()> {
    let encode_echo = |echo_ms: &Option<u16>| match *echo_ms {
        Some(0) => u16::MAX.into(),
        echo_ms => echo_ms.unwrap_or(0).into(),
    };
    write_numbers(&Vec::from_iter(echoes_ms.iter().map(encode_echo)), writer)
}

fn read_echoes(reader: &mut impl Read) -> Result<Vec<Option<u16>>> {
    let decode_echo = |number| {
        let echo_ms =
            u16::try_from(number).map_err(|error| Error::new(ErrorKind::InvalidData, error))?;
        Ok((echo_ms > 0).then_some(echo_ms))
    };
    read_numbers(reader)?.into_iter().map(decode_echo).collect()
}

#[cfg(test)]
mod tests {
    use vidalia_types::{decode, encode};

    use super::*;

    #[test]
    fn encode_each_list_at_the_width_of_its_largest_number() {
        for (largest, expected_length) in [(0, 232), (255, 332), (256, 432), (u64::MAX, 1_032)] {
            let progress = Progress {
                held_sequences: (1..=100).map(|index| largest / index).collect(),
                echoes_ms: (0..100)
                    .map(|index| (index > 0).then_some(600 * index))
                    .collect(),
                ..Progress::default()
            };
            let bytes = encode(&progress);
            assert_eq!(
                (bytes.len(), decode(&bytes).ok()),
                (expected_length, Some(progress))
            );
        }
    }

    #[test]
    fn refuse_long_lists_and_other_widths() {
        for (count, width) in [(129u32, 0u8), (u32::MAX, 0), (1, 9), (1, 2), (0, 1)] {
            let bytes = encode(&(count, width, 1u128));
            assert!(
                read_numbers(&mut &bytes[..]).is_err(),
                "{count} of {width} bytes"
            );
        }
    }
}
