//! Proofs of the system table: an account's delegates and consent, and the state of a deal.

use vidalia_types::{SYSTEM_TABLE_INDEX, SystemKey, SystemProof, SystemRecord, encode};

use crate::{
    Freshness, Verifier, VerifyError,
    statement::{SignatureCheck, check_path, check_state},
};

impl Verifier {
    /// Returns the record of `key` that `proof` proves, or `None` if it proves that there is none.
    pub fn verify_system_proof<'a>(
        &self,
        proof: &'a SystemProof,
        key: SystemKey,
        freshness: Freshness,
    ) -> Result<Option<&'a SystemRecord>, VerifyError> {
        check_state(proof.format_version, &proof.checkpoint, &proof.state)?;
        let (system, tree, index) = (&proof.state.system, "system table", SYSTEM_TABLE_INDEX);
        let is_covered = match &proof.inclusion {
            None => system.size <= index,
            Some(inclusion) => {
                let (table, leaf) = (&inclusion.table, &inclusion.leaf);
                check_path(
                    "system",
                    system,
                    index,
                    &encode(table),
                    &inclusion.table_path,
                )?;
                check_path(tree, table, inclusion.index, &encode(leaf), &inclusion.path)?;
                leaf.covers_key(key)
            }
        };
        if !is_covered {
            return Err(VerifyError::InvalidPath { tree, index });
        }
        self.check_checkpoint(&proof.checkpoint)?;
        freshness.check_period(proof.checkpoint.period)?;
        Ok(proof.find_record(key))
    }
}
