//! The condition with which several clerks of one site issue in one block.
//!
//! It has no state of its own. Each issue with a condition leaves two derived requests in the result
//! window, and a serial without them fails every condition that covers it.

use vidalia_types::{
    Cause, Issuance, LEDGER_ACCOUNT, MAX_UNCHECKED_SERIALS, NumberCondition, Outcome, RequestId,
};

use crate::{error::require, extensions::Extensions};

impl Extensions {
    /// Checks `condition` of the applied `issuance`, unless `has_committed` is `None`, and records it.
    pub(crate) fn apply_number_condition(
        &mut self,
        issuance: &Issuance,
        condition: NumberCondition,
        has_committed: Option<&dyn Fn(&RequestId) -> bool>,
    ) -> Result<(), Outcome> {
        let (site, fingerprint) = (issuance.site, Some(condition.fingerprint));
        let unchecked_count = issuance.serial.checked_sub(condition.first_serial);
        require(
            unchecked_count.is_some_and(|count| count <= MAX_UNCHECKED_SERIALS),
            Outcome::InvalidOperation,
        )?;
        if let Some(has_committed) = has_committed {
            let has_marker = |serial, fingerprint| {
                let cause = Cause::Numbered(site, serial, fingerprint);
                has_committed(&cause.compute_marker_id(&self.registry_id))
            };
            // Both markers of a serial are in one block, so they leave the window together.
            let has_other_number =
                |serial| has_marker(serial, None) && !has_marker(serial, fingerprint);
            require(
                (condition.first_serial..issuance.serial).all(has_other_number),
                Outcome::WrongSerial,
            )?;
        }
        for fingerprint in [None, fingerprint] {
            let cause = Cause::Numbered(site, issuance.serial, fingerprint);
            self.push_derived_result(LEDGER_ACCOUNT, cause, Vec::new());
        }
        Ok(())
    }
}
