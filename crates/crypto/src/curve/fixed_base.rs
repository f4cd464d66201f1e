//! Products of one point with many public scalars.

use super::{G1, G1Affine, G2, G2Affine, Scalar};

macro_rules! define_table {
    ($table:ident, $point:ident, $affine:ident, $digit_bits:literal) => {
        /// The products of a point with every nonzero digit at every position of a scalar.
        pub struct $table(Vec<$affine>);

        impl $table {
            const MAX_DIGIT: usize = (1 << $digit_bits) - 1;

            pub fn new(mut base: $point) -> Self {
                let mut products = Vec::new();
                for _ in 0..256 / $digit_bits {
                    let unit = base;
                    for _ in 0..Self::MAX_DIGIT {
                        products.push(base);
                        base += unit;
                    }
                }
                Self($point::convert_to_affine(&products))
            }

            /// Takes variable time.
            pub fn multiply_base(&self, factor: &Scalar) -> $point {
                let bytes = factor.to_bytes();
                let rows = self
                    .0
                    .chunks(Self::MAX_DIGIT)
                    .zip((0..).step_by($digit_bits));
                let terms = rows.filter_map(|(row, bit_index): (_, usize)| {
                    let digit = usize::from(bytes[bit_index / 8] >> (bit_index % 8));
                    Some(row[(digit & Self::MAX_DIGIT).checked_sub(1)?])
                });
                $affine::sum_points(&Vec::from_iter(terms))
            }
        }
    };
}

// A table in G1 serves one message, and the one in G2 a whole process.
define_table!(G1Table, G1, G1Affine, 4);
define_table!(G2Table, G2, G2Affine, 8);
