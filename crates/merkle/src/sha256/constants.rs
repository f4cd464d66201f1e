//! The constants and the padding of SHA-256, for both kernels.

pub(super) const BLOCK_BYTES: usize = 64;
/// The byte 0x80 and the number of bits.
pub(super) const MIN_PADDING_BYTES: usize = 9;

/// FIPS 180-4, section 5.3.3.
pub(super) const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// FIPS 180-4, section 4.2.2: the first 32 fractional bits of the cube roots of the first 64 primes.
pub(super) const ROUND_CONSTANTS: [[u32; 4]; 16] = {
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
pub(super) const fn plan_load(length: usize, offset: usize) -> ([u8; 16], [u8; 16]) {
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
