//! Finds the invalid ones among BLS shares on one message, by syndrome decoding in the target group.
//!
//! The residual `r[i]` of a weighted share is 1 exactly if the share is valid. For a group of
//! shares, syndrome `k` is the product of all `r[i]^(i^k)`, and costs one pairing product. Syndromes
//! 0 to `w` give, without further pairings, the product of all `r[i]^P(i)` for any polynomial `P` of
//! degree `w`. With random weights, that is 1 exactly if `P` vanishes at each invalid index. A group
//! with `w` invalid shares therefore costs `w + 1` pairing products, and never more than one per
//! share. `journal/decisions/signature-schemes.md` has the measurements.

use std::ops::Add;

use rand_core::CryptoRng;
use vidalia_types::BlsSignature;

use crate::{
    VerifyingKey,
    curve::{G1, G1Affine, G2, G2Affine, Gt},
};

/// Shares in a group. Each further share doubles the number of candidate sets of invalid indexes.
const GROUP_LENGTH: usize = 8;

/// Returns `e(hash, key) / e(signature, g2)`, which is 1 exactly if `signature` is valid.
pub(crate) fn compute_residual(hash: G1Affine, key: G2Affine, signature: G1) -> Gt {
    Gt::multiply_pairings(&[
        (hash, key),
        ((-signature).to_affine(), G2::get_generator().to_affine()),
    ])
}

/// A member's key, and its product with a secret weight, which no search then has to compute.
///
/// Colluders cause a wrong verdict only by guessing the ratio of two weights, with a probability of
/// at most 2^-63 for each of a group's 255 candidate sets. A wrong guess makes them suspects. A right
/// one can fail one operator's combinations until its next epoch or restart, and forges nothing.
#[derive(Clone)]
pub struct WeightedKey {
    key: VerifyingKey,
    weight: u64,
    weighted_point: G2,
}

impl WeightedKey {
    pub fn new(key: VerifyingKey, rng: &mut impl CryptoRng) -> Self {
        // The time of a product depends only on the bit length of `weight`.
        let weight = rng.next_u64() | 1 << 63;
        Self {
            weighted_point: key.get_point().to_projective().multiply_small(weight),
            weight,
            key,
        }
    }

    pub fn get_key(&self) -> &VerifyingKey {
        &self.key
    }
}

/// A well-formed share and its key, both multiplied by the same weight.
#[derive(Clone, Copy)]
struct WeightedShare {
    position: usize,
    key: G2,
    signature: G1,
}

/// Returns whether each of `shares` is a valid signature on the message that hashes to `hash`.
pub(crate) fn compute_share_verdicts(
    shares: &[(&WeightedKey, BlsSignature)],
    hash: G1Affine,
) -> Vec<bool> {
    let decode_share = |(position, (key, share)): (usize, &(&WeightedKey, BlsSignature))| {
        let signature = G1Affine::decompress(&share.0)?.to_projective();
        Some(WeightedShare {
            position,
            key: key.weighted_point,
            signature: signature.multiply_small(key.weight),
        })
    };
    let mut decoded: Vec<_> = shares.iter().enumerate().filter_map(decode_share).collect();
    let mut verdicts = vec![false; shares.len()];
    for group in decoded.chunks_mut(GROUP_LENGTH) {
        let invalid_set = find_invalid_set(group, hash);
        for (index, share) in group.iter().enumerate() {
            verdicts[share.position] = (invalid_set >> index) & 1 == 0;
        }
    }
    verdicts
}

/// Returns the bitmap of the invalid shares of `group`, whose weights it overwrites.
fn find_invalid_set(group: &mut [WeightedShare], hash: G1Affine) -> usize {
    let full_set = (1 << group.len()) - 1;
    // The entry of a set is the product of all `r[i]^P(i)`, where the monic polynomial `P` has the
    // current `degree`, a root at each index in the set, and all other roots at 0.
    let mut products = vec![Gt::default(); full_set + 1];
    for degree in 0..group.len() as u32 {
        let previous_products = products.clone();
        products[0] = compute_syndrome(group, degree, hash);
        for set in (0..full_set).filter(|set| set.count_ones() < degree) {
            // Each set is derived from the set without its lowest index. Moving one root of `P`
            // up by 1 divides the product by the product of the previous degree.
            let mut product = products[set];
            for index in 0..group.len().min(set.trailing_zeros() as usize) {
                if index > 0 {
                    product = product / previous_products[set];
                }
                products[set | 1 << index] = product;
            }
        }
        let mut candidates = (0..full_set).filter(|set| set.count_ones() == degree);
        if let Some(set) = candidates.find(|set| products[*set].is_one()) {
            return set;
        }
    }
    full_set
}

/// Returns syndrome `degree` of `group`. Calls start at degree 0 and ascend by 1, because each later
/// call multiplies the weight of every share by its index.
fn compute_syndrome(group: &mut [WeightedShare], degree: u32, hash: G1Affine) -> Gt {
    for (index, share) in group.iter_mut().enumerate().filter(|_| degree > 0) {
        share.key = multiply_by_index(share.key, index);
        share.signature = multiply_by_index(share.signature, index);
    }
    let key: G2 = group.iter().map(|share| share.key).sum();
    let signature = group.iter().map(|share| share.signature).sum();
    compute_residual(hash, key.to_affine(), signature)
}

/// Doubles and adds, which for an `index` of 3 bits is cheaper than the table of `multiply_small`.
fn multiply_by_index<P: Add<Output = P> + Copy + Default>(point: P, index: usize) -> P {
    match index {
        0 => P::default(),
        1 => point,
        _ if index.is_multiple_of(2) => multiply_by_index(point + point, index / 2),
        _ => multiply_by_index(point, index - 1) + point,
    }
}
