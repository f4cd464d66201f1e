//! The condition with which several clerks of one site issue in one block.
//!
//! It has no state of its own. Each issue with a condition leaves derived requests in the result
//! window, and a serial without them fails every condition that covers it.

use vidalia_types::{
    Cause, Extension, Issuance, LEDGER_ACCOUNT, MAX_UNCHECKED_SERIALS, NumberCondition, Operation,
    Outcome, ProtocolVersion, RequestId,
};

use crate::{error::require, extensions::Extensions, tables::Tables};

impl Tables {
    /// Returns `operations` if they are one condition, or from version 5 two with different fingerprints.
    pub(crate) fn decode_number_conditions(
        &self,
        operations: &[Operation],
    ) -> Option<Vec<NumberCondition>> {
        let decode_condition = |operation| match self.extensions.decode_operation(operation)? {
            Extension::NewNumber(condition) => Some(condition),
            _ => None,
        };
        match operations {
            [condition] => Some(vec![decode_condition(condition)?]),
            [first, second] if self.rules.has_version(ProtocolVersion::V5) => {
                let (first, second) = (decode_condition(first)?, decode_condition(second)?);
                (first.fingerprint != second.fingerprint).then(|| vec![first, second])
            }
            _ => None,
        }
    }
}

impl Extensions {
    /// Checks `conditions` of the applied `issuance`, unless `has_committed` is `None`, and records them.
    pub(crate) fn apply_number_conditions(
        &mut self,
        issuance: &Issuance,
        conditions: &[NumberCondition],
        has_committed: Option<&dyn Fn(&RequestId) -> bool>,
    ) -> Result<(), Outcome> {
        for condition in conditions {
            self.check_number_condition(issuance, *condition, has_committed)?;
        }
        let fingerprints = conditions
            .iter()
            .map(|condition| Some(condition.fingerprint));
        for fingerprint in [None].into_iter().chain(fingerprints) {
            let cause = Cause::Numbered(issuance.site, issuance.serial, fingerprint);
            self.push_derived_result(LEDGER_ACCOUNT, cause, Vec::new());
        }
        Ok(())
    }

    fn check_number_condition(
        &self,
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
            // All markers of a serial are in one block, so they leave the window together.
            let has_other_number =
                |serial| has_marker(serial, None) && !has_marker(serial, fingerprint);
            require(
                (condition.first_serial..issuance.serial).all(has_other_number),
                Outcome::WrongSerial,
            )?;
        }
        Ok(())
    }
}
