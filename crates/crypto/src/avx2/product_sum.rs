//! Sums of products modulo the group order, which are reduced only once.

use curve25519_dalek::Scalar;
use zerocopy::transmute;

/// The high and the low half of the group order.
const ORDER: (u128, u128) = (1 << 124, 0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed);

/// Returns whether the little-endian `bytes` are below the group order.
pub fn is_canonical(bytes: &[u8; 32]) -> bool {
    let [low, high]: [u128; 2] = transmute!(*bytes);
    (high, low) < ORDER
}

/// Little-endian words. A product is below 2^381, so no batch can make them overflow.
#[derive(Default)]
pub struct ProductSum([u64; 8]);

impl ProductSum {
    /// Adds `(biased_coefficient - bias) * factor`, for a canonical `factor`.
    pub fn add_product(&mut self, (biased_coefficient, bias): (u128, u128), factor: &[u8; 32]) {
        let [mut low, mut high]: [u128; 2] = transmute!(*factor);
        if biased_coefficient < bias {
            let (difference, borrow) = ORDER.1.overflowing_sub(low);
            (low, high) = (difference, ORDER.0 - high - u128::from(borrow));
        }
        let factor_words: [u64; 8] = transmute!([low, high, 0, 0]);
        let magnitude_words: [u64; 2] = transmute!(biased_coefficient.abs_diff(bias));
        for (offset, multiplier) in magnitude_words.into_iter().enumerate() {
            let mut carry = 0;
            for (word, factor_word) in self.0[offset..].iter_mut().zip(factor_words) {
                (*word, carry) = multiplier.carrying_mul_add(factor_word, carry, *word);
            }
        }
    }

    pub fn reduce(&self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&transmute!(self.0))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn accept_the_scalars_that_dalek_does() {
        for high in [0, ORDER.0 - 1, ORDER.0, ORDER.0 + 1, u128::MAX] {
            for low in [0, ORDER.1 - 1, ORDER.1, ORDER.1 + 1, u128::MAX] {
                let bytes = transmute!([low, high]);
                let expected = Scalar::from_canonical_bytes(bytes).is_some();
                assert_eq!(is_canonical(&bytes), bool::from(expected), "{bytes:?}");
            }
        }
    }

    #[test]
    fn match_sums_of_dalek_for_extreme_and_random_terms() {
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..100 {
            let (mut sum, mut expected) = (ProductSum::default(), Scalar::ZERO);
            for _ in 0..100 {
                let [biased, bias] = [(); 2]
                    .map(|()| [0, 1, 1 << 127, u128::MAX, rng.random()][rng.random_range(0..5)]);
                let random = Scalar::from_bytes_mod_order(rng.random());
                let factor =
                    [Scalar::ZERO, u128::MAX.into(), -Scalar::ONE, random][rng.random_range(0..4)];
                sum.add_product((biased, bias), factor.as_bytes());
                expected += (Scalar::from(biased) - Scalar::from(bias)) * factor;
                assert_eq!(sum.reduce(), expected);
            }
        }
    }
}
