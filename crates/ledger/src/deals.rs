//! The submission, the lock and the withdrawal of a deal (`docs/protocol/deals.md`). Each rejection
//! has the index of a `DealStep`.

use vidalia_types::{
    AccountId, Cause, DERIVED_KEY, Deal, DealId, DealRecord, DealState, DealStep, LEDGER_ACCOUNT,
    Leg, LegSignature, MAX_ACCOUNT_DEALS, MAX_APPROVALS, MAX_DEAL_INTERVAL_MS, Operation, Outcome,
    ProtocolVersion, PublicKey, SignedDeal, encode,
};

use crate::{
    delegates::Consenting,
    error::require,
    extensions::{FirstIds, Rejection},
    locks::list_first_uses,
    operation_lists::ListContext,
    system_table::DealRole,
    tables::Tables,
};

/// The limit of an account's closed deals for each record that a delegate can cause. The rest of
/// `MAX_ACCOUNT_DEALS` is reserved for withdrawals under the account's own key.
const MAX_DELEGATED_CLOSURES: usize = MAX_ACCOUNT_DEALS / 2;
/// From protocol version 5, the limit of an account's locks for each lock that a delegate signs.
const MAX_DELEGATED_LOCKS: usize = MAX_ACCOUNT_DEALS / 2;

/// A leg of a deal, with what its authorization and its result need.
struct PreparedLeg<'a> {
    leg: &'a Leg,
    step_index: usize,
    body: Vec<u8>,
    signatures: &'a [LegSignature],
}

/// A well-formed deal that the block in execution may commit.
struct OpenDeal<'a> {
    id: DealId,
    deal: &'a Deal,
    legs: Vec<PreparedLeg<'a>>,
}

fn check_form(deal: &Deal) -> Result<(), Rejection> {
    (deal.check_form()).map_err(|error| (error.get_step_index(), Outcome::InvalidOperation))
}

fn iterate_legs(deal: &Deal) -> impl Iterator<Item = DealStep<'_>> {
    deal.iterate_steps().filter(|step| step.operation.is_none())
}

fn find_first_step(deal: &Deal, account: AccountId) -> Option<usize> {
    iterate_legs(deal).find_map(|step| (step.account == account).then_some(step.index))
}

impl Tables {
    pub(crate) fn submit_deal(&mut self, signed: &SignedDeal) -> Result<(), Rejection> {
        let open = self.open_deal(signed)?;
        let has_acts = open.deal.legs[0].has_acts();
        let max_closures = if has_acts {
            self.apply_acts(&open.legs[0])?;
            // One officer's withdrawals cannot use up what the registrar needs.
            MAX_ACCOUNT_DEALS
        } else {
            self.apply_legs(&open, true)?;
            MAX_DELEGATED_CLOSURES
        };
        if !self.is_outdated(open.deal) {
            let account = open.deal.legs[0].account;
            let state = DealState::Committed(account);
            self.close_deal((open.id, open.deal), account, state, max_closures)?;
            if !has_acts {
                self.check_table_limits()?;
            }
        }
        (self.extensions).push_derived_result(LEDGER_ACCOUNT, Cause::Commit(open.id), Vec::new());
        Ok(())
    }

    pub(crate) fn lock_deal(
        &mut self,
        signed: &SignedDeal,
        account: AccountId,
    ) -> Result<(), Rejection> {
        let open = self.open_deal(signed)?;
        let step_index = find_first_step(open.deal, account)
            .filter(|_| open.deal.locking_accounts.contains(&account))
            .ok_or((0, Outcome::InvalidOperation))?;
        require(
            !self.has_lock(open.id, account),
            (step_index, Outcome::Pledged),
        )?;
        let roles = [DealRole::Lock, DealRole::InheritedLock];
        let counts = roles.map(|role| self.extensions.table.iterate_deals(account, role).count());
        let (lock_count, rejection) = (
            counts.iter().sum::<usize>(),
            (step_index, Outcome::QuotaExceeded),
        );
        require(lock_count < MAX_ACCOUNT_DEALS, rejection)?;
        // A trial with all signatures assumed, whose changes are reverted in either case.
        let trial = self.apply_atomically(|tables| Err::<(), _>(tables.apply_legs(&open, false)));
        trial.err().transpose()?;
        let keys = self.authorize_account(&open, account)?;
        let is_delegated = (keys.iter()).any(|key| self.find_delegate(account, key).is_some());
        require(
            lock_count < MAX_DELEGATED_LOCKS
                || !is_delegated
                || !self.rules.has_version(ProtocolVersion::V5),
            rejection,
        )?;
        let lock = self.create_lock((open.id, &list_first_uses(open.deal)), account, keys)?;
        let locks = [self.get_locks(open.id), &[lock]].concat();
        self.extensions.table.store_deal(DealRecord {
            id: open.id,
            deadline_ms: open.deal.deadline_ms,
            state: DealState::Locked(locks),
        });
        self.check_table_limits()
    }

    /// `key` is the signing key of `signer`, or one of its delegates.
    pub(crate) fn withdraw_deal(
        &mut self,
        deal: &Deal,
        signer: AccountId,
        key: &PublicKey,
    ) -> Result<(), Rejection> {
        check_form(deal)?;
        let (id, now_ms) = (deal.compute_id(), self.extensions.timestamp_ms);
        let step_index = find_first_step(deal, signer).ok_or((0, Outcome::InvalidOperation))?;
        let delegate = self.find_delegate(signer, key).map(|state| &state.delegate);
        let max_closures = delegate.map_or(MAX_ACCOUNT_DEALS, |_| MAX_DELEGATED_CLOSURES);
        let is_permitted = delegate.is_none_or(|delegate| {
            let mut legs = deal.legs.iter().filter(|leg| leg.account == signer);
            // A buyer may have paid against the locks, so one of several approvers cannot end them.
            (delegate.approvals == 1 || self.get_locks(id).is_empty())
                && legs.any(|leg| delegate.find_forbidden_operation(&leg.operations).is_none())
        });
        require(is_permitted, (step_index, Outcome::WrongKey))?;
        require(
            deal.valid_from_ms <= now_ms.saturating_add(MAX_DEAL_INTERVAL_MS),
            (0, Outcome::InvalidOperation),
        )?;
        require(now_ms < deal.deadline_ms, (0, Outcome::VersionConflict))?;
        self.check_unclosed(id, deal)?;
        // Without a record, an outdated deal may have committed.
        let is_outdated = self.is_outdated(deal);
        require(
            !is_outdated || !self.get_locks(id).is_empty(),
            (0, Outcome::VersionConflict),
        )?;
        require(
            !self.has_lock(id, signer) || is_outdated,
            (step_index, Outcome::Pledged),
        )?;
        let has_held_receipt =
            (self.end_deal(id).iter()).any(|lock| !lock.held_receipts.is_empty());
        let state = DealState::Withdrawn(signer);
        let result = (self.close_deal((id, deal), signer, state, max_closures))
            .and_then(|()| self.check_table_limits());
        // The end of a holder's lock uses the version that a new lock needs, so no block can apply
        // such a deal, even without its record.
        let needs_record = !is_outdated && !has_held_receipt;
        if result.is_err() && !needs_record && self.rules.has_version(ProtocolVersion::V5) {
            self.extensions.table.take_deal(id);
            return Ok(());
        }
        result
    }

    fn open_deal<'a>(&self, signed: &'a SignedDeal) -> Result<OpenDeal<'a>, Rejection> {
        let (deal, mut signatures) = (&signed.deal, signed.signatures.as_slice());
        check_form(deal)?;
        let id = deal.compute_id();
        let get_order = |entry: &LegSignature| (entry.leg_index, entry.key);
        let mut is_valid =
            signatures.is_sorted_by(|left, right| get_order(left) < get_order(right));
        let legs = Vec::from_iter(iterate_legs(deal).zip(&deal.legs).map(|(step, leg)| {
            let is_own = |entry: &&LegSignature| usize::from(entry.leg_index) == step.leg_index;
            let own;
            (own, signatures) = signatures.split_at(signatures.iter().take_while(is_own).count());
            is_valid &= own.len() <= MAX_APPROVALS;
            PreparedLeg {
                leg,
                step_index: step.index,
                body: encode(&leg.build_body(id, step.leg_index)),
                signatures: own,
            }
        }));
        require(
            is_valid && signatures.is_empty(),
            (0, Outcome::InvalidOperation),
        )?;
        self.check_open(id, deal)?;
        Ok(OpenDeal { id, deal, legs })
    }

    /// Checks that `deal` is within its interval, and neither void nor closed.
    pub(crate) fn check_open(&self, id: DealId, deal: &Deal) -> Result<(), Rejection> {
        require(
            deal.get_interval().contains(&self.extensions.timestamp_ms) && !self.is_excluded(deal),
            (0, Outcome::VersionConflict),
        )?;
        self.check_unclosed(id, deal)
    }

    /// Returns whether `deal` may have committed or ended in blocks that a restart has excluded.
    fn is_excluded(&self, deal: &Deal) -> bool {
        (self.extensions.exclusions).overlaps_interval(deal.get_interval())
    }

    fn check_unclosed(&self, id: DealId, deal: &Deal) -> Result<(), Rejection> {
        let step_index = match self
            .extensions
            .table
            .find_deal(id)
            .map(|record| &record.state)
        {
            None | Some(DealState::Locked(_)) => return Ok(()),
            Some(DealState::Withdrawn(account)) => find_first_step(deal, *account),
            Some(DealState::Committed(_)) => None,
        };
        Err((step_index.unwrap_or(0), Outcome::VersionConflict))
    }

    /// Returns whether a version or a serial of `deal` is used, so that it can never apply.
    pub(crate) fn is_outdated(&self, deal: &Deal) -> bool {
        let operations = deal.legs.iter().flat_map(|leg| &leg.operations);
        operations.map(Operation::get_definition).any(|definition| {
            let has_used_version =
                definition
                    .target
                    .is_some_and(|target| match self.get_active_receipt(target.id) {
                        Ok(receipt) => receipt.version > target.version,
                        Err(outcome) => outcome == Outcome::ReceiptRetired,
                    });
            let has_used_serial = definition.issuance.is_some_and(|issuance| {
                (self.sites.get_site(issuance.site))
                    .is_ok_and(|site| site.next_serial > issuance.serial)
            });
            has_used_version || has_used_serial
        })
    }

    pub(crate) fn has_lock(&self, id: DealId, account: AccountId) -> bool {
        self.get_locks(id)
            .iter()
            .any(|lock| lock.account == account)
    }

    /// Records `state` until the deadline, if `account` has fewer than `max_closures` such records.
    fn close_deal(
        &mut self,
        (id, deal): (DealId, &Deal),
        account: AccountId,
        state: DealState,
        max_closures: usize,
    ) -> Result<(), Rejection> {
        let table = &mut self.extensions.table;
        require(
            table.iterate_deals(account, DealRole::Closure).count() < max_closures,
            (
                find_first_step(deal, account).unwrap_or(0),
                Outcome::QuotaExceeded,
            ),
        )?;
        let deadline_ms = deal.deadline_ms;
        table.store_deal(DealRecord {
            id,
            deadline_ms,
            state,
        });
        Ok(())
    }

    /// Checks the signatures on `prepared`, and returns the key of its request.
    fn authorize_leg(&mut self, prepared: &PreparedLeg) -> Result<PublicKey, Rejection> {
        let (leg, rejection) = (prepared.leg, (prepared.step_index, Outcome::WrongKey));
        let account = self.get_account(leg.account).ok_or(rejection)?;
        let has_leg_id = |entry: &&LegSignature| {
            entry.request_id
                == self
                    .extensions
                    .compute_request_id(&entry.key, &prepared.body)
        };
        let signatures = prepared.signatures.iter().filter(has_leg_id);
        let keys = Vec::from_iter(signatures.map(|entry| entry.key));
        let result = if leg.has_acts() {
            self.authorize_acts(account.id, &keys, &leg.operations)
        } else if keys.contains(&account.key) {
            Ok(account.key)
        } else {
            self.authorize_delegates(account.id, &keys, 1, &leg.operations)
        };
        result.map_err(|(index, outcome)| match outcome {
            Outcome::WrongKey | Outcome::QuotaExceeded => (prepared.step_index, outcome),
            _ => (prepared.step_index + 1 + index, outcome),
        })
    }

    fn authorize_account(
        &mut self,
        open: &OpenDeal,
        account: AccountId,
    ) -> Result<Vec<PublicKey>, Rejection> {
        let legs = (open.legs.iter()).filter(|prepared| prepared.leg.account == account);
        legs.map(|prepared| self.authorize_leg(prepared)).collect()
    }

    fn apply_acts(&mut self, prepared: &PreparedLeg) -> Result<(), Rejection> {
        let key = self.authorize_leg(prepared)?;
        (self.extensions).push_inner_result(key, prepared.body.clone(), FirstIds::default());
        let acts = (prepared.leg.operations.iter()).filter_map(Operation::decode_act);
        (acts.zip(prepared.step_index + 1..))
            .try_for_each(|(act, index)| self.apply_act(act).map_err(|outcome| (index, outcome)))
    }

    /// Makes the missing locks, ends all of them, and applies each leg.
    fn apply_legs(&mut self, open: &OpenDeal, needs_signatures: bool) -> Result<(), Rejection> {
        let consenting = match self.get_locks(open.id) {
            [] => Consenting::Parties(open.deal),
            _ => Consenting::Everyone,
        };
        let (first_uses, mut new_locks) = (list_first_uses(open.deal), Vec::new());
        for &account in &open.deal.locking_accounts {
            if !self.has_lock(open.id, account) {
                let keys = match needs_signatures {
                    true => self.authorize_account(open, account)?,
                    false => Vec::new(),
                };
                new_locks.push(self.create_lock((open.id, &first_uses), account, keys)?);
            }
        }
        let mut locks = self.end_locks(open.id, new_locks);
        for prepared in &open.legs {
            let (leg, step_index) = (prepared.leg, prepared.step_index);
            let key = match locks.iter_mut().find(|lock| lock.account == leg.account) {
                _ if !needs_signatures => DERIVED_KEY,
                Some(lock) => lock.leg_keys.remove(0),
                None => self.authorize_leg(prepared)?,
            };
            let signer = (self.get_account(leg.account)).ok_or((step_index, Outcome::WrongKey))?;
            let context = ListContext {
                signer: &signer,
                key: &signer.key,
                consenting,
                has_committed: &|_| false,
            };
            let locate = |(index, outcome): Rejection| (step_index + 1 + index, outcome);
            let next_ids = self.get_next_ids();
            let parts = (self.apply_operation_list(context, &leg.operations)).map_err(locate)?;
            let ids = self.select_created_ids(next_ids);
            (self.extensions).push_inner_result(key, prepared.body.clone(), ids);
            (self.apply_part_operations(context, Some(open.id), parts)).map_err(locate)?;
        }
        Ok(())
    }
}
