//! Proofs of the system table.

use std::ops::Range;

use vidalia_merkle::append_path;
use vidalia_types::{
    Checkpoint, SYSTEM_TABLE_INDEX, SystemInclusion, SystemKey, SystemProof, limits::FORMAT_VERSION,
};

use crate::{LedgerReader, LedgerResult};

impl LedgerReader {
    /// Returns whether a restart before `checkpoint` has voided the deals with `interval_ms`.
    pub fn is_deal_void(
        &self,
        checkpoint: &Checkpoint,
        interval_ms: Range<u64>,
    ) -> LedgerResult<bool> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        Ok((view.governance.state.get_exclusions()).overlaps_interval(interval_ms))
    }

    /// Proves the record of `key`, or its absence, against `checkpoint`.
    pub fn prove_system_record(
        &self,
        checkpoint: &Checkpoint,
        key: SystemKey,
    ) -> LedgerResult<SystemProof> {
        let view = self.shared.views.lock().find_state(checkpoint)?;
        let table = self.shared.views.lock().find_system_table(checkpoint)?;
        let proved = table.get_head().zip(table.prove_key(key));
        let inclusion = proved.map(|(table, (index, leaf, path))| {
            let mut table_path = Vec::new();
            append_path(
                view.system_leaves.clone(),
                SYSTEM_TABLE_INDEX as usize,
                &mut table_path,
            );
            SystemInclusion {
                table,
                table_path,
                index,
                leaf,
                path,
            }
        });
        Ok(SystemProof {
            format_version: FORMAT_VERSION,
            checkpoint: *checkpoint,
            state: view.summary,
            inclusion,
        })
    }
}
