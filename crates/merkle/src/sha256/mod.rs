//! SHA-256 of many short messages of one length on x86-64. The length is a constant, so the padding
//! is too, which no library exploits. See `journal/decisions/interleaved-hashing.md`.

mod interleaved;
mod transposed;

use vidalia_types::Hash;

const BLOCK_BYTES: usize = 64;
/// The byte 0x80 and the number of bits.
const MIN_PADDING_BYTES: usize = 9;

/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// FIPS 180-4, section 4.2.2: the first 32 fractional bits of the cube roots of the first 64 primes.
const ROUND_CONSTANTS: [[u32; 4]; 16] = {
    let (mut constants, mut index, mut prime) = ([[0; 4]; 16], 0, 1u128);
    while index < 64 {
        prime += 1;
        let mut divisor = 2;
        while prime % divisor != 0 {
            divisor += 1;
        }
        if divisor == prime {
            let (mut root, mut bit) = (0u128, 1 << 35);
            while bit > 0 {
                if (root | bit).pow(3) <= prime << 96 {
                    root |= bit;
                }
                bit >>= 1;
            }
            constants[index / 4][index % 4] = root as u32;
            index += 1;
        }
    }
    constants
};

/// Describes the 4 big-endian words at `offset` of a padded message of `length` bytes. Returns the
/// indexes of a byte shuffle of the 16 bytes from `min(offset, length - 16)`, and the padding.
const fn plan_load(length: usize, offset: usize) -> ([u8; 16], [u8; 16]) {
    // The shuffle yields 0 for an index with the highest bit.
    let (mut indexes, mut padding, mut index) = ([0x80; 16], [0; 16], 0);
    let skipped_count = (offset + 16).saturating_sub(length);
    let padded_length = (length + MIN_PADDING_BYTES).next_multiple_of(BLOCK_BYTES);
    while index < 16 {
        if offset + index < length {
            indexes[index ^ 3] = (index + skipped_count) as u8;
        } else if offset + index == length {
            padding[index ^ 3] = 0x80;
        } else if offset + index + 4 >= padded_length {
            padding[index ^ 3] = (8 * length as u32).to_be_bytes()[index % 4];
        }
        index += 1;
    }
    (indexes, padding)
}

/// Appends the hash of each of `messages` to `hashes`. Returns false instead if the processor lacks
/// the SHA extensions or a message does not have 16 to 119 bytes.
#[allow(unsafe_code)]
pub(crate) fn try_hash_messages<const LENGTH: usize>(
    mut messages: &[[u8; LENGTH]],
    hashes: &mut Vec<Hash>,
) -> bool {
    let is_supported = (16..=2 * BLOCK_BYTES - MIN_PADDING_BYTES).contains(&LENGTH)
        && is_x86_feature_detected!("sha")
        && is_x86_feature_detected!("avx2");
    if !is_supported {
        return false;
    }
    if is_x86_feature_detected!("avx512bw") {
        let groups;
        (groups, messages) = messages.as_chunks();
        // SAFETY: the processor has the feature that the function enables.
        unsafe { transposed::hash_groups(groups, hashes) };
    }
    // SAFETY: the processor has both features that the function enables.
    unsafe { interleaved::hash_messages(messages, hashes) };
    true
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use vidalia_types::hash_parts;

    use super::*;

    /// The counts cover each remainder of both kernels.
    fn check_length<const LENGTH: usize>() {
        let mut messages = [[0; LENGTH]; 3 * transposed::LANE_COUNT];
        ChaCha8Rng::seed_from_u64(0).fill_bytes(messages.as_flattened_mut());
        let has_instructions = is_x86_feature_detected!("sha") && is_x86_feature_detected!("avx2");
        for count in 0..=messages.len() {
            let expected = messages[..count]
                .iter()
                .map(|message| hash_parts(&[message]));
            let mut hashes = Vec::new();
            assert_eq!(
                try_hash_messages(&messages[..count], &mut hashes).then_some(hashes),
                has_instructions.then(|| expected.collect()),
                "{count} messages of {LENGTH} bytes"
            );
        }
    }

    #[test]
    fn match_the_library_at_each_boundary_of_the_padding() {
        macro_rules! check_lengths {
            ($($length:literal)*) => {$(check_length::<$length>();)*};
        }
        check_lengths!(16 17 41 47 48 53 55 56 63 64 65 66 68 69 112 119);
        assert!(!try_hash_messages(&[[0; 15]], &mut Vec::new()));
        assert!(!try_hash_messages(&[[0; 120]], &mut Vec::new()));
    }
}
