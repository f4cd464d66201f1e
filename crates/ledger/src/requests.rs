//! The request of an account: which key may sign it, and what it applies. A rejected request may
//! leave changes, which the caller rolls back.

use vidalia_governance::Governance;
use vidalia_types::{
    Account, AccountId, Block, Extension, LEDGER_ACCOUNT, Operation, Outcome, ProtocolVersion,
    PublicKey, ReceiptStatus, RegistrarAction, RequestId, limits::MAX_OPERATIONS,
};

use crate::{
    KeyRole, delegates::Consenting, error::require, extensions::Rejection,
    operation_lists::ListContext, tables::Tables,
};

fn is_rotation(operation: &Operation) -> bool {
    matches!(operation, Operation::RotateKey { .. })
}

impl Tables {
    /// Adopts the rules of `block`, and ends the deals and executes the acts that are due.
    pub(crate) fn begin_block(
        &mut self,
        (block, payload_bytes): (&Block, usize),
        governance: &Governance,
        has_counts: bool,
    ) {
        self.rules = *governance.get_rules();
        let is_active = has_counts && self.rules.has_version(ProtocolVersion::V4);
        (self.extensions).begin_block(
            is_active,
            (block, payload_bytes),
            governance.get_exclusions(),
        );
        if block.find_exclusion().is_some() {
            self.expire_all_locks();
            self.cancel_pending_acts();
        }
        self.end_expired_deals();
        self.execute_due_acts();
    }

    /// Returns the outcome of `operations` if they only reassign one receipt under the key of `signer`,
    /// to no account that can require consent. Such a request changes nothing before its last check,
    /// so it needs no savepoint.
    #[inline(always)]
    pub(crate) fn try_reassign_receipt(
        &mut self,
        (signer, key): (AccountId, &PublicKey),
        operations: &[Operation],
    ) -> Option<Outcome> {
        let [operation] = operations else {
            return None;
        };
        let definition = operation.get_definition();
        let is_plain = definition.get_receipt_rule()?.status == ReceiptStatus::Active
            && !(definition.recipient).is_some_and(|id| self.extensions.table.has_authority(id))
            && self.get_account(signer)?.key == *key;
        let result = is_plain.then(|| self.change_receipt::<false>(signer, operation))?;
        Some(result.err().unwrap_or(Outcome::Committed))
    }

    /// Without `has_committed`, all conditions on earlier requests hold.
    pub(crate) fn apply_account_request(
        &mut self,
        (signer, key): (AccountId, &PublicKey),
        operations: &[Operation],
        has_committed: Option<&dyn Fn(&RequestId) -> bool>,
    ) -> Result<(), Rejection> {
        // `KeyCheckBudget` charges a committed request for one rotation.
        let rotations = operations.iter().filter(|operation| is_rotation(operation));
        require(
            (1..=MAX_OPERATIONS).contains(&operations.len()) && rotations.count() <= 1,
            (0, Outcome::InvalidOperation),
        )?;
        let inner_bytes = self.extensions.get_inner_bytes();
        match self.apply_deal_request((signer, key), operations) {
            Some(result) => result?,
            None => self.apply_signed_operations((signer, key), operations, has_committed)?,
        }
        self.extensions.check_inner_bytes(inner_bytes)
    }

    /// Applies a request that the log records as committed.
    #[inline]
    pub(crate) fn redo_account_request(
        &mut self,
        (id, key): (AccountId, &PublicKey),
        operations: &[Operation],
    ) -> Result<(), Rejection> {
        if let [operation] = operations
            && operation.get_definition().target.is_some()
            && !self.extensions.table.has_authority(id)
        {
            // This account passes the check of the signer's key, without a cache miss.
            let (key, recovery_key) = (*key, None);
            let signer = Account {
                id,
                key,
                recovery_key,
            };
            return (self.apply_operation(&signer, &key, operation))
                .map_err(|outcome| (0, outcome));
        }
        self.extensions.table.begin_request(&self.receipts);
        self.apply_account_request((id, key), operations, None)
    }

    /// Returns `None` unless `operations` submit, lock or withdraw a deal.
    fn apply_deal_request(
        &mut self,
        (signer, key): (AccountId, &PublicKey),
        operations: &[Operation],
    ) -> Option<Result<(), Rejection>> {
        let [operation] = operations else {
            return None;
        };
        let extension = self.extensions.decode_operation(operation)?;
        let has_key = (self.get_account(signer)).is_some_and(|account| account.key == *key)
            || self.find_delegate(signer, key).is_some();
        // The legs carry all authority, so a submitter needs no account.
        let may_submit = has_key || signer == LEDGER_ACCOUNT;
        Some(match extension {
            Extension::SubmitDeal(signed) if may_submit => self.submit_deal(&signed),
            Extension::LockDeal(signed, account) if may_submit => self.lock_deal(&signed, account),
            Extension::WithdrawDeal(deal) if has_key => self.withdraw_deal(&deal, signer, key),
            Extension::SubmitDeal(_) | Extension::LockDeal(..) | Extension::WithdrawDeal(_) => {
                Err((0, Outcome::WrongKey))
            }
            _ => return None,
        })
    }

    fn apply_signed_operations(
        &mut self,
        (id, key): (AccountId, &PublicKey),
        operations: &[Operation],
        has_committed: Option<&dyn Fn(&RequestId) -> bool>,
    ) -> Result<(), Rejection> {
        if let [issue @ Operation::Issue(issuance), rest @ ..] = operations
            && let Some(conditions) = self.decode_number_conditions(rest)
        {
            self.apply_signed_operations((id, key), std::slice::from_ref(issue), has_committed)?;
            return (self
                .extensions
                .apply_number_conditions(issuance, &conditions, has_committed))
            .map_err(|outcome| (1, outcome));
        }
        let signer = self.get_signer_account(id).ok_or((0, Outcome::WrongKey))?;
        let is_own_key = signer.key == *key || signer.recovery_key == Some(*key);
        if !is_own_key {
            self.authorize_delegates(id, &[*key], 1, operations)?;
        }
        let context = ListContext {
            signer: &signer,
            key: if is_own_key { key } else { &signer.key },
            consenting: Consenting::Nobody,
            has_committed: has_committed.unwrap_or(&|_| true),
        };
        let parts = self.apply_operation_list(context, operations)?;
        self.apply_part_operations(context, None, parts)?;
        if operations.iter().any(is_rotation) {
            self.finish_key_change(id);
        }
        self.check_table_limits()
    }

    /// Returns the role under which the key checks of a request of account `id` with `key` count.
    pub(crate) fn classify_key(&self, id: AccountId, key: &PublicKey) -> KeyRole {
        match self.get_account(id) {
            Some(_) if self.find_delegate(id, key).is_some() => KeyRole::Delegate,
            Some(account) if account.key != *key => KeyRole::Recovery,
            _ => KeyRole::Signing,
        }
    }

    /// Returns the keys that `operations` validate if they commit.
    #[inline]
    pub(crate) fn count_new_keys(&self, operations: &[Operation]) -> KeyCounts {
        let mut counts = KeyCounts::default();
        for operation in operations {
            counts.add_operation(operation);
            if matches!(operation, Operation::Governance(_)) {
                self.count_extension_keys(operation, &mut counts);
            }
        }
        counts
    }

    #[cold]
    fn count_extension_keys(&self, operation: &Operation, counts: &mut KeyCounts) {
        match self.extensions.decode_operation(operation) {
            Some(Extension::AddDelegate(_)) => counts.total += 1,
            Some(Extension::SubmitDeal(signed)) => {
                let operations = signed.deal.legs.iter().flat_map(|leg| &leg.operations);
                for operation in operations {
                    counts.add_operation(operation);
                    if let Some(RegistrarAction::Rekey { recovery_key, .. }) =
                        operation.decode_act().map(|act| act.action)
                    {
                        counts.total += 1 + usize::from(recovery_key.is_some());
                    }
                }
            }
            _ => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct KeyCounts {
    pub(crate) total: usize,
    /// Those of new accounts, which a quota bounds.
    pub(crate) productive: usize,
}

impl KeyCounts {
    #[inline(always)]
    fn add_operation(&mut self, operation: &Operation) {
        let definition = operation.get_definition();
        self.total += definition.new_key_count;
        self.productive += definition.new_key_count * definition.new_account_count as usize;
    }
}
