//! Pippenger's bucket method for scalars of 128 bits.
//!
//! Each lane handles one 32-bit word of every scalar and has its own buckets, so one vector addition
//! adds a point to four windows, and no two lanes ever write the same bucket.

use super::{
    field::{LANE_COUNT, Mask},
    point::{AffinePoint, PackedPoint, PointVector, Scratch},
};

const WORD_BITS: usize = 32;
/// Windows have 2 to 11 bits.
pub const WINDOW_COUNTS: std::ops::RangeInclusive<usize> = 3..=16;

/// A division of each word into signed digits.
#[derive(Clone, Copy)]
pub struct Windows {
    pub count: usize,
}

impl Windows {
    /// Returns the division that needs the fewest multiplications for `point_count` points.
    pub fn select_for(point_count: usize) -> Self {
        // A point takes an addition of 7 multiplications, and a bucket two of 9.
        let count_multiplications = |windows: &Self| -> usize {
            let count_in_window = |(_, width)| 7 * point_count + (18_usize << (width - 1));
            windows.iterate_ranges().map(count_in_window).sum()
        };
        let candidates = WINDOW_COUNTS.map(|count| Self { count });
        candidates
            .min_by_key(count_multiplications)
            .expect("the range is not empty")
    }

    /// Yields the first bit and the width of each window of a word, from the most significant.
    fn iterate_ranges(self) -> impl Iterator<Item = (usize, usize)> {
        let get_start = move |index| WORD_BITS * index / self.count;
        (0..self.count)
            .rev()
            .map(move |index| (get_start(index), get_start(index + 1) - get_start(index)))
    }

    /// Returns the number whose windows all have only their highest bit set.
    pub fn get_bias(self) -> u128 {
        let word: u128 = (self.iterate_ranges())
            .map(|(start, width)| 1 << (start + width - 1))
            .sum();
        (0..LANE_COUNT).map(|lane| word << (WORD_BITS * lane)).sum()
    }
}

/// Returns, in every lane, `2^128 * high + sum((biased_scalars[i] - bias) * points[i])`, where `bias`
/// is that of `windows`. Subtracting it from each window by itself gives signed digits without carries.
#[target_feature(enable = "avx2")]
pub fn sum_multiples(
    high: Option<PointVector>,
    points: &[AffinePoint],
    biased_scalars: &[u128],
    windows: Windows,
) -> PointVector {
    assert_eq!(points.len(), biased_scalars.len());
    let (mut word_sums, mut bucket) = (PointVector::IDENTITY, PointVector::IDENTITY);
    let mut scratch = Scratch::EMPTY;
    let mut buckets: [Vec<PackedPoint>; LANE_COUNT] = Default::default();
    for (start, width) in windows.iterate_ranges() {
        // The digit 0 has a bucket too, which is never summed.
        let max_digit = 1 << (width - 1);
        for lane_buckets in &mut buckets {
            lane_buckets.clear();
            lane_buckets.resize(max_digit + 1, PackedPoint::IDENTITY);
        }
        for (point, scalar) in points.iter().zip(biased_scalars) {
            let words: [u32; LANE_COUNT] = zerocopy::transmute!(*scalar);
            let digits = words.map(|word| (word as usize >> start) & (2 * max_digit - 1));
            let indexes = digits.map(|digit| digit.abs_diff(max_digit));
            let [first, second, third, fourth] = &mut buckets;
            let selected = [
                &mut first[indexes[0]],
                &mut second[indexes[1]],
                &mut third[indexes[2]],
                &mut fourth[indexes[3]],
            ];
            bucket.load_points(selected.each_ref().map(|point| &**point));
            bucket.add_affine(
                point,
                Mask::from_flags(digits.map(|digit| digit < max_digit)),
                &mut scratch,
            );
            bucket.store_points(selected);
        }
        word_sums.double_repeatedly(width);
        let mut running_sum = PointVector::IDENTITY;
        for index in (1..=max_digit).rev() {
            bucket.load_points(buckets.each_ref().map(|lane_buckets| &lane_buckets[index]));
            running_sum.add_points(&bucket, &mut scratch);
            word_sums.add_points(&running_sum, &mut scratch);
        }
    }
    let words = (0..LANE_COUNT)
        .rev()
        .map(|lane| word_sums.broadcast_lane(lane));
    let append_word = |mut sum: PointVector, word| {
        sum.double_repeatedly(WORD_BITS);
        sum.add_points(&word, &mut scratch);
        sum
    };
    (high.into_iter().chain(words))
        .reduce(append_word)
        .expect("there are four words")
}
