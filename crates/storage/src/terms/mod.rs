//! The immutable terms of all receipts, stored by index.

mod chunk;
mod segment;
mod staging;
mod store;

pub use chunk::*;
pub use segment::{
    SEALED_TERMS_SUFFIX, SEGMENT_TERMS, SalvagedSegment, TERMS_PREFIX, list_unsealed_segments,
    salvage_terms_segment, write_terms_segment,
};
pub use staging::StagedTerms;
pub use store::*;
