//! The encodings of points and scalars.

use vidalia_crypto::{
    Scalar,
    curve::{CurvePoint, G1, G1Affine, G2Affine},
};

use crate::DealingError;

pub(crate) type G1Bytes = [u8; 48];

pub(crate) type G2Bytes = [u8; 96];

pub(crate) type ScalarBytes = [u8; 32];

/// Compresses `points` with one field inversion.
pub(crate) fn compress_points<const COUNT: usize>(points: &[G1; COUNT]) -> [G1Bytes; COUNT] {
    let points = G1::convert_to_affine(points);
    std::array::from_fn(|index| G1Affine::compress(&points[index]))
}

pub(crate) fn parse_curve_point(bytes: &G1Bytes) -> Result<CurvePoint, DealingError> {
    CurvePoint::decompress(bytes).ok_or(DealingError::InvalidG1Point)
}

pub(crate) fn parse_g2_point(bytes: &G2Bytes) -> Result<G2Affine, DealingError> {
    G2Affine::decompress(bytes).ok_or(DealingError::InvalidG2Point)
}

pub(crate) fn parse_scalar(bytes: &ScalarBytes) -> Result<Scalar, DealingError> {
    Scalar::from_bytes(bytes).ok_or(DealingError::InvalidScalar)
}
