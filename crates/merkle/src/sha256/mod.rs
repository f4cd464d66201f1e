//! SHA-256 of many short messages of one length on x86-64. The length is a constant, so the padding
//! is too, which no library exploits. See `journal/decisions/interleaved-hashing.md`.

mod constants;
mod interleaved;
mod transposed;

use vidalia_types::Hash;

use self::constants::{BLOCK_BYTES, MIN_PADDING_BYTES};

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
