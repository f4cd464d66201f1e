//! A proof must include the writes that were acknowledged before its client asked for it.

use std::collections::BTreeMap;

use vidalia_types::{Height, ReceiptProof};

use crate::{Property, Violation};

/// The highest acknowledged height by Unix time.
#[derive(Default)]
pub(crate) struct AcknowledgedHeights(BTreeMap<u64, Height>);

impl AcknowledgedHeights {
    pub fn record_height(&mut self, unix_ms: u64, height: Height) {
        self.0.insert(unix_ms, height.max(self.get_height(unix_ms)));
    }

    pub fn get_height(&self, unix_ms: u64) -> Height {
        (self.0.range(..=unix_ms).next_back()).map_or(Height(0), |(_, height)| *height)
    }

    /// Checks that `proof` includes every write that was acknowledged until `unix_ms`.
    pub fn check_proof(&self, proof: &ReceiptProof, unix_ms: u64) -> Result<(), Violation> {
        let (expected, actual) = (self.get_height(unix_ms), proof.state.height);
        if actual >= expected {
            return Ok(());
        }
        Err(Property::Freshness.build_violation(format!(
            "a proof of period {} has height {actual}, but height {expected} was acknowledged before it was due",
            proof.checkpoint.period
        )))
    }
}
