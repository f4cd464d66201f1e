//! The part of the model that transcribes `docs/protocol/deals.md`. Its accounts keep their true
//! recovery keys, and it finds locks and limits by searching all records.

use std::collections::BTreeMap;

use vidalia_crypto::is_valid_account_key;
use vidalia_types::{Outcome::*, *};

use crate::model::{Tables, reject_first};

type Rejection = (u8, Outcome);

#[derive(Clone, Default)]
pub struct DealTables {
    pub registry_id: RegistryId,
    pub height: Height,
    pub now_ms: u64,
    /// The bytes of the inner requests of the block.
    pub inner_bytes: u32,
    pub delegates: BTreeMap<AccountId, Vec<DelegateState>>,
    pub consents: BTreeMap<AccountId, Consent>,
    pub deals: BTreeMap<DealId, DealRecord>,
    /// The fingerprint and the block time of each serial that was issued with a condition.
    pub numbered_serials: BTreeMap<(SiteId, u64), (u64, u64)>,
    /// The results of legs and derived requests that the workload has not taken yet.
    pub inner_results: Vec<RequestResult>,
    /// Every deal that has ever committed or been withdrawn. No rule reads it.
    pub ended_deals: Vec<DealId>,
    /// The step of every request that an order has caused. No rule reads it.
    pub order_steps: Vec<OrderStep>,
}

fn get_target(operation: &Operation) -> Option<VersionedReceipt> {
    match operation {
        Operation::Transfer { receipt, .. }
        | Operation::Pledge { receipt, .. }
        | Operation::Release { receipt }
        | Operation::Enforce { receipt }
        | Operation::Split { receipt, .. }
        | Operation::Cancel { receipt } => Some(*receipt),
        _ => None,
    }
}

pub fn decode_extension(operation: &Operation) -> Option<Extension> {
    match operation {
        Operation::Governance(payload) => decode(&payload.0).ok(),
        _ => None,
    }
}

/// Returns the name of the permission that `operation` needs: empty for none, `owner` for the account's key.
fn name_permission(operation: &Operation) -> String {
    match (operation, decode_extension(operation)) {
        (Operation::After(_), _) | (_, Some(Extension::Reference(_))) => String::new(),
        (_, Some(Extension::TransferPart { .. })) => "transfer".to_owned(),
        (_, Some(Extension::PledgePart { .. })) => "pledge".to_owned(),
        (_, Some(Extension::Act(_))) => "order".to_owned(),
        (Operation::RotateKey { .. } | Operation::Governance(_), _) => "owner".to_owned(),
        _ => {
            let json = serde_json::to_value(operation).unwrap();
            (json.as_object().unwrap().keys().next().unwrap()).replace('_', "-")
        }
    }
}

fn find_forbidden(delegate: &Delegate, operations: &[Operation]) -> Option<u8> {
    let has_name = |name: &str| {
        delegate
            .operations
            .iter()
            .any(|own| own.to_string() == name)
    };
    let names = Vec::from_iter(operations.iter().map(name_permission));
    match names.iter().all(String::is_empty) {
        true => (!has_name("confirm")).then_some(0),
        false => (names
            .iter()
            .position(|name| !name.is_empty() && !has_name(name)))
        .map(|index| index as u8),
    }
}

fn find_act(operation: &Operation) -> Option<Act> {
    match decode_extension(operation)? {
        Extension::Act(act) => Some(act),
        _ => None,
    }
}

fn list_acts(leg: &Leg) -> Vec<Act> {
    Vec::from_iter(leg.operations.iter().filter_map(find_act))
}

/// Returns each leg with the index of its step.
fn number_legs(deal: &Deal) -> Vec<(u8, &Leg)> {
    let count_steps = |legs: &[Leg]| {
        legs.iter()
            .map(|leg| 1 + leg.operations.len())
            .sum::<usize>()
    };
    let legs = deal.legs.iter().enumerate();
    Vec::from_iter(legs.map(|(index, leg)| (1 + count_steps(&deal.legs[..index]) as u8, leg)))
}

fn find_step(deal: &Deal, account: AccountId) -> Option<u8> {
    let mut legs = number_legs(deal).into_iter();
    legs.find(|(_, leg)| leg.account == account)
        .map(|(step, _)| step)
}

fn check_form(deal: &Deal) -> Result<(), Rejection> {
    let operation_count: usize = deal.legs.iter().map(|leg| leg.operations.len()).sum();
    let locking = &deal.locking_accounts;
    if operation_count == 0
        || operation_count + deal.legs.len() > 255
        || deal.deadline_ms <= deal.valid_from_ms
        || deal.deadline_ms - deal.valid_from_ms > 604_860_000
        || locking.windows(2).any(|pair| pair[0] >= pair[1])
        || locking
            .iter()
            .any(|account| find_step(deal, *account).is_none())
    {
        return Err((0, InvalidOperation));
    }
    for (step, leg) in number_legs(deal) {
        for (operation, index) in leg.operations.iter().zip(1..) {
            let name = name_permission(operation);
            let is_lockable =
                name.is_empty() || (get_target(operation).is_some() && name != "split");
            if name == "owner"
                || matches!(operation, Operation::After(_))
                || !(is_lockable || locking.is_empty())
            {
                return Err((step + index, InvalidOperation));
            }
        }
    }
    let act_count = deal.legs.iter().flat_map(list_acts).count();
    match act_count > 0 && (act_count < operation_count || deal.legs.len() > 1) {
        true => Err((0, InvalidOperation)),
        false => Ok(()),
    }
}

fn build_body(
    signer: AccountId,
    nonce: usize,
    header: Extension,
    rest: &[Operation],
) -> RequestBody {
    RequestBody {
        format_version: 1,
        signer: Signer::Account(signer),
        expires_at_ms: 253_370_764_800_000,
        nonce: nonce as u32,
        operations: [&[Operation::Governance(ByteString(encode(&header)))], rest].concat(),
    }
}

impl DealTables {
    pub fn iterate_locks(&self) -> impl Iterator<Item = (DealId, &DealLock)> {
        self.deals.values().flat_map(|record| match &record.state {
            DealState::Locked(locks) => Vec::from_iter(locks.iter().map(|lock| (record.id, lock))),
            _ => Vec::new(),
        })
    }

    fn list_locks(&self, id: DealId) -> Vec<DealLock> {
        let locks = self.iterate_locks().filter(|(deal, _)| *deal == id);
        Vec::from_iter(locks.map(|(_, lock)| lock.clone()))
    }

    fn has_lock(&self, id: DealId, account: AccountId) -> bool {
        self.list_locks(id)
            .iter()
            .any(|lock| lock.account == account)
    }

    fn has_inherited_lock(&self, account: AccountId) -> bool {
        (self.iterate_locks()).any(|(_, lock)| lock.account == account && lock.is_inherited)
    }

    pub fn find_delegate(&self, account: AccountId, key: PublicKey) -> Option<&DelegateState> {
        self.delegates.get(&account)?.iter().find(|state| {
            state.delegate.key == key
                && self.now_ms < state.delegate.expires_at_ms.unwrap_or(u64::MAX)
        })
    }

    fn push_result(&mut self, key: PublicKey, body: &RequestBody) -> &mut RequestResult {
        self.inner_bytes += 40 + encode(body).len() as u32;
        self.inner_results.push(RequestResult {
            request_id: compute_request_id(&self.registry_id, &key, &encode(body)),
            expires_at_ms: body.expires_at_ms,
            outcome: Committed,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        });
        self.inner_results.last_mut().unwrap()
    }

    pub fn derive_request(&mut self, signer: AccountId, cause: Cause, operations: &[Operation]) {
        if operations
            .iter()
            .any(|operation| get_target(operation).is_some())
            || matches!(
                cause,
                Cause::Commit(_) | Cause::Order(_) | Cause::Numbered(..)
            )
        {
            let body = build_body(signer, 0, Extension::Derived(cause), operations);
            self.push_result(PublicKey([0; 32]), &body);
        }
    }

    pub fn check_number(
        &mut self,
        issuance: &Issuance,
        condition: NumberCondition,
    ) -> Result<(), Outcome> {
        let (site, serial, first_serial) = (issuance.site, issuance.serial, condition.first_serial);
        reject_first([(
            first_serial > serial || first_serial + 16 < serial,
            InvalidOperation,
        )])?;
        let other_count = (self
            .numbered_serials
            .range((site, first_serial)..(site, serial)))
        .filter(|(_, (fingerprint, time_ms))| {
            *fingerprint != condition.fingerprint && self.now_ms < time_ms + 60_000
        })
        .count();
        reject_first([(other_count as u64 != serial - first_serial, WrongSerial)])?;
        (self.numbered_serials).insert((site, serial), (condition.fingerprint, self.now_ms));
        for fingerprint in [None, Some(condition.fingerprint)] {
            self.derive_request(
                LEDGER_ACCOUNT,
                Cause::Numbered(site, serial, fingerprint),
                &[],
            );
        }
        Ok(())
    }

    pub fn finish_key_change(&mut self, account: AccountId) {
        self.delegates.remove(&account);
        for record in self.deals.values_mut() {
            if let DealState::Locked(locks) = &mut record.state {
                let own = locks.iter_mut().filter(|lock| lock.account == account);
                own.for_each(|lock| lock.is_inherited = true);
            }
        }
    }

    fn store_deal(&mut self, deal: &Deal, state: DealState) {
        let (id, deadline_ms) = (deal.compute_id(), deal.deadline_ms);
        self.deals.insert(
            id,
            DealRecord {
                id,
                deadline_ms,
                state,
            },
        );
    }

    fn record_end(&mut self, id: DealId) {
        assert!(!self.ended_deals.contains(&id), "deal {id} has ended twice");
        self.ended_deals.push(id);
    }

    fn check_unclosed(&self, deal: &Deal) -> Result<(), Rejection> {
        match self
            .deals
            .get(&deal.compute_id())
            .map(|record| &record.state)
        {
            Some(DealState::Withdrawn(account)) => {
                Err((find_step(deal, *account).unwrap(), VersionConflict))
            }
            Some(DealState::Committed(_)) => Err((0, VersionConflict)),
            _ => Ok(()),
        }
    }
}

impl Tables {
    fn has_hidden_recovery_key(&self, account: AccountId) -> bool {
        self.system.has_inherited_lock(account) || self.registrar.rekeys.contains_key(&account)
    }

    pub fn list_account_leaves(&self) -> Vec<Account> {
        let mut leaves = self.accounts.clone();
        for leaf in leaves
            .iter_mut()
            .filter(|leaf| self.has_hidden_recovery_key(leaf.id))
        {
            leaf.recovery_key = Some(INHERITED_LOCKS_KEY);
        }
        leaves
    }

    /// Returns the records in the order of their keys.
    pub fn list_system_records(&self) -> Vec<SystemRecord> {
        let system = &self.system;
        let authorities = self.accounts.iter().map(|account| Authority {
            account: account.id,
            delegates: system
                .delegates
                .get(&account.id)
                .cloned()
                .unwrap_or_default(),
            consent: system
                .consents
                .get(&account.id)
                .copied()
                .unwrap_or_default(),
            inherited_locks: (self.has_hidden_recovery_key(account.id)).then_some(InheritedLocks {
                recovery_key: account.recovery_key,
            }),
        });
        let authorities =
            authorities.filter(|authority| *authority != Authority::new(authority.account));
        let deals = system.deals.values().cloned().map(SystemRecord::Deal);
        Vec::from_iter(
            authorities
                .map(SystemRecord::Authority)
                .chain(deals)
                .chain(self.registrar.iterate_records()),
        )
    }

    pub fn begin_block(&mut self, height: Height, now_ms: u64) {
        (
            self.system.height,
            self.system.now_ms,
            self.system.inner_bytes,
        ) = (height, now_ms, 0);
        let mut deadlines = Vec::from_iter(
            self.system
                .deals
                .values()
                .map(|record| (record.deadline_ms, record.id)),
        );
        deadlines.sort();
        for (_, id) in deadlines
            .into_iter()
            .filter(|(deadline_ms, _)| *deadline_ms <= now_ms)
        {
            self.end_deal(id);
        }
        self.execute_due_acts();
    }

    pub fn end_deal(&mut self, id: DealId) {
        for lock in self.system.list_locks(id) {
            let mut releases = Vec::new();
            for id in lock.held_receipts {
                let record = &mut self.receipts[id.0 as usize];
                assert_eq!(record.pledgee.take(), Some(LEDGER_ACCOUNT));
                let receipt = VersionedReceipt {
                    id,
                    version: record.version,
                };
                releases.push(Operation::Release { receipt });
                record.version += 1;
            }
            if !releases.is_empty() {
                let (nonce, header) = (lock.account.0 + 1, Extension::Derived(Cause::Unlock(id)));
                let body = build_body(LEDGER_ACCOUNT, nonce as usize, header, &releases);
                self.system.push_result(PublicKey([0; 32]), &body);
            }
        }
        self.system.deals.remove(&id);
    }

    /// Returns the key under which delegates with `keys` sign `operations`.
    pub fn authorize_delegates(
        &mut self,
        account: AccountId,
        keys: &[PublicKey],
        min_count: usize,
        operations: &[Operation],
    ) -> Result<PublicKey, Rejection> {
        let states = keys
            .iter()
            .filter_map(|key| self.system.find_delegate(account, *key));
        let results =
            Vec::from_iter(states.map(|state| self.charge_delegate(state.clone(), operations)));
        let eligible = Vec::from_iter(results.iter().flatten());
        let Some(first) = eligible
            .iter()
            .find(|state| usize::from(state.delegate.approvals) <= eligible.len())
            .filter(|_| eligible.len() >= min_count)
        else {
            return Err(
                (results.iter().find_map(|result| result.clone().err())).unwrap_or((0, WrongKey))
            );
        };
        for state in self.system.delegates.get_mut(&account).unwrap() {
            if let Some(new) = eligible.iter().find(|new| new.delegate == state.delegate) {
                state.clone_from(new);
            }
        }
        Ok(first.delegate.key)
    }

    fn charge_delegate(
        &self,
        mut state: DelegateState,
        operations: &[Operation],
    ) -> Result<DelegateState, Rejection> {
        if let Some(index) = find_forbidden(&state.delegate, operations) {
            return Err((index, WrongKey));
        }
        let Some(max_grams) = state.delegate.max_daily_grams else {
            return Ok(state);
        };
        let mut nanograms = 0;
        for (operation, index) in operations.iter().zip(0..) {
            let ordered = find_act(operation).and_then(|act| act.action.get_receipt());
            let id = get_target(operation).map(|target| target.id).or(ordered);
            let (quantity, unit) = match (operation, id) {
                (Operation::Issue(issuance), _) => (issuance.quantity, issuance.unit),
                (_, None) => continue,
                (_, Some(id)) => match self.receipts.get(id.0 as usize) {
                    None => return Err((index, UnknownReceipt)),
                    Some(receipt) if receipt.status != ReceiptStatus::Active => {
                        return Err((index, ReceiptRetired));
                    }
                    Some(receipt) => (receipt.quantity, receipt.unit),
                },
            };
            nanograms += u128::from(quantity)
                * if unit == Unit::Gram {
                    1_000_000_000
                } else {
                    4_535_923_700
                };
        }
        let day = (self.system.now_ms / 86_400_000) as u32;
        let used_grams = u128::from(state.used_grams) * u128::from(state.day == day)
            + nanograms.div_ceil(1_000_000_000);
        (state.day, state.used_grams) = (day, used_grams as u64);
        (used_grams <= max_grams.into())
            .then_some(state)
            .ok_or((0, QuotaExceeded))
    }

    /// Applies `operation`, and then checks the consent of each recipient for which `is_party` is false.
    pub fn apply_with_consent(
        &mut self,
        signer: Account,
        key: PublicKey,
        operation: &Operation,
        is_party: &dyn Fn(AccountId) -> bool,
    ) -> Result<(), Outcome> {
        self.apply_operation(signer, key, operation)?;
        let get_consent = |id| {
            self.system
                .consents
                .get(&id)
                .copied()
                .filter(|_| id != signer.id && !is_party(id))
                .unwrap_or_default()
        };
        let is_refused = match operation {
            Operation::Transfer { to, .. } => get_consent(*to).transfers,
            Operation::Pledge { to, .. } => get_consent(*to).pledges,
            Operation::Issue(issuance) => {
                get_consent(issuance.holder).issues
                    || issuance.pledgee.is_some_and(|id| get_consent(id).pledges)
            }
            _ => false,
        };
        reject_first([(is_refused, UnknownAccount)])
    }

    /// Returns what `extension` defers to the end of a request that began with `receipt_count` receipts.
    pub fn apply_extension(
        &mut self,
        signer: Account,
        extension: Extension,
        receipt_count: usize,
    ) -> Result<Option<Operation>, Outcome> {
        let now_ms = self.system.now_ms;
        let delegates = self.system.delegates.entry(signer.id).or_default();
        match extension {
            Extension::AddDelegate(delegate) => {
                let key = delegate.key;
                delegates.retain(|old| {
                    old.delegate.key == key
                        || now_ms < old.delegate.expires_at_ms.unwrap_or(u64::MAX)
                });
                let index = delegates.iter().position(|old| old.delegate.key == key);
                reject_first([
                    (
                        delegate.operations.is_empty()
                            || delegate
                                .operations
                                .windows(2)
                                .any(|pair| pair[0] >= pair[1]),
                        InvalidOperation,
                    ),
                    (
                        delegate.approvals == 0 || delegate.approvals > 4,
                        InvalidOperation,
                    ),
                    (
                        key == signer.key || Some(key) == signer.recovery_key,
                        InvalidKey,
                    ),
                    (index.is_none() && delegates.len() == 32, QuotaExceeded),
                    (!is_valid_account_key(&key), InvalidKey),
                ])?;
                match index {
                    Some(index) => delegates[index].delegate = delegate,
                    None => delegates.push(DelegateState {
                        delegate,
                        day: 0,
                        used_grams: 0,
                    }),
                }
            }
            Extension::RemoveDelegate(key) => {
                let index = delegates.iter().position(|old| old.delegate.key == key);
                delegates.remove(index.ok_or(InvalidKey)?);
            }
            Extension::SetConsent(consent) => _ = self.system.consents.insert(signer.id, consent),
            Extension::Reference(ref text) if text.len() <= 128 => {
                return Ok(Some(extension.to_operation()));
            }
            Extension::TransferPart { index, to } | Extension::PledgePart { index, to } => {
                let id = (self.receipts.get(receipt_count + usize::from(index)))
                    .ok_or(UnknownReceipt)?
                    .id;
                let receipt = VersionedReceipt { id, version: 0 };
                return Ok(Some(match extension {
                    Extension::TransferPart { .. } => Operation::Transfer { receipt, to },
                    _ => Operation::Pledge { receipt, to },
                }));
            }
            _ => return Err(InvalidOperation),
        }
        Ok(None)
    }

    pub fn apply_parts(
        &mut self,
        signer: Account,
        deal: Option<DealId>,
        parts: Vec<(u8, Operation)>,
        is_party: &dyn Fn(AccountId) -> bool,
    ) -> Result<(), Rejection> {
        for (index, operation) in parts
            .iter()
            .filter(|(_, operation)| get_target(operation).is_some())
        {
            (self.apply_with_consent(signer, signer.key, operation, is_party))
                .map_err(|outcome| (*index, outcome))?;
        }
        let operations = Vec::from_iter(parts.into_iter().map(|(_, operation)| operation));
        (self.system).derive_request(signer.id, Cause::Parts(deal), &operations);
        Ok(())
    }

    /// Returns `None` unless `operations` are a submission, a lock or a withdrawal.
    pub fn apply_deal_request(
        &mut self,
        signer: AccountId,
        key: PublicKey,
        operations: &[Operation],
    ) -> Option<Result<(), Rejection>> {
        let extension = decode_extension(&operations[0]).filter(|_| operations.len() == 1)?;
        let has_key = self
            .accounts
            .get(signer.0 as usize)
            .is_some_and(|account| account.key == key)
            || self.system.find_delegate(signer, key).is_some();
        let (signed, locker) = match extension {
            Extension::SubmitDeal(signed) => (signed, None),
            Extension::LockDeal(signed, account) => (signed, Some(account)),
            Extension::WithdrawDeal(deal) if has_key => {
                return Some(self.withdraw_deal(&deal, signer, key));
            }
            Extension::WithdrawDeal(_) => return Some(Err((0, WrongKey))),
            _ => return None,
        };
        Some(match has_key || signer == LEDGER_ACCOUNT {
            true => self.submit_or_lock(&signed, locker),
            false => Err((0, WrongKey)),
        })
    }

    fn is_outdated(&self, deal: &Deal) -> bool {
        deal.legs
            .iter()
            .flat_map(|leg| &leg.operations)
            .any(|operation| match (operation, get_target(operation)) {
                (Operation::Issue(issuance), _) => (self.sites.get(issuance.site.0 as usize))
                    .is_some_and(|site| issuance.serial < site.next_serial),
                (_, Some(target)) => {
                    (self.receipts.get(target.id.0 as usize)).is_some_and(|receipt| {
                        receipt.status != ReceiptStatus::Active || target.version < receipt.version
                    })
                }
                _ => false,
            })
    }

    fn withdraw_deal(
        &mut self,
        deal: &Deal,
        signer: AccountId,
        key: PublicKey,
    ) -> Result<(), Rejection> {
        check_form(deal)?;
        let (id, now_ms) = (deal.compute_id(), self.system.now_ms);
        let step = find_step(deal, signer).ok_or((0, InvalidOperation))?;
        if let Some(state) = self.system.find_delegate(signer, key)
            && deal.legs.iter().all(|leg| {
                leg.account != signer || find_forbidden(&state.delegate, &leg.operations).is_some()
            })
        {
            return Err((step, WrongKey));
        }
        if let Some(state) = self.system.find_delegate(signer, key)
            && state.delegate.approvals > 1
            && !self.system.list_locks(id).is_empty()
        {
            return Err((step, WrongKey));
        }
        reject_first([
            (deal.valid_from_ms > now_ms + 604_860_000, InvalidOperation),
            (deal.deadline_ms <= now_ms, VersionConflict),
        ])
        .map_err(|outcome| (0, outcome))?;
        self.system.check_unclosed(deal)?;
        match (self.is_outdated(deal), self.system.has_lock(id, signer)) {
            (true, _) if self.system.list_locks(id).is_empty() => return Err((0, VersionConflict)),
            (false, true) => return Err((step, Pledged)),
            _ => self.end_deal(id),
        }
        self.system.record_end(id);
        self.system.store_deal(deal, DealState::Withdrawn(signer));
        Ok(())
    }

    fn submit_or_lock(
        &mut self,
        signed: &SignedDeal,
        locker: Option<AccountId>,
    ) -> Result<(), Rejection> {
        let (deal, id, entries) = (&signed.deal, signed.deal.compute_id(), &signed.signatures);
        check_form(deal)?;
        reject_first([
            (
                entries.windows(2).any(|pair| {
                    (pair[0].leg_index, pair[0].key) >= (pair[1].leg_index, pair[1].key)
                }),
                InvalidOperation,
            ),
            (
                entries
                    .windows(5)
                    .any(|run| run[0].leg_index == run[4].leg_index),
                InvalidOperation,
            ),
            (
                entries
                    .iter()
                    .any(|entry| usize::from(entry.leg_index) >= deal.legs.len()),
                InvalidOperation,
            ),
            (
                self.system.now_ms < deal.valid_from_ms || deal.deadline_ms <= self.system.now_ms,
                VersionConflict,
            ),
        ])
        .map_err(|outcome| (0, outcome))?;
        self.system.check_unclosed(deal)?;
        let Some(account) = locker else {
            self.apply_legs(deal, Some(entries))?;
            self.system.record_end(id);
            if !self.is_outdated(deal) {
                self.system
                    .store_deal(deal, DealState::Committed(deal.legs[0].account));
            }
            self.system
                .derive_request(LEDGER_ACCOUNT, Cause::Commit(id), &[]);
            return Ok(());
        };
        if !deal.locking_accounts.contains(&account) {
            return Err((0, InvalidOperation));
        }
        if self.system.has_lock(id, account) {
            return Err((find_step(deal, account).unwrap(), Pledged));
        }
        self.clone().apply_legs(deal, None)?;
        self.add_lock(deal, account, Some(entries))
    }

    /// Without `entries`, every leg is authorized.
    fn authorize_leg(
        &mut self,
        deal: &Deal,
        index: usize,
        entries: Option<&[LegSignature]>,
    ) -> Result<PublicKey, Rejection> {
        let ((step, leg), Some(entries)) = (number_legs(deal)[index], entries) else {
            return Ok(PublicKey::default());
        };
        let owner_key = (self.accounts.get(leg.account.0 as usize))
            .ok_or((step, WrongKey))?
            .key;
        let body = encode(&build_body(
            leg.account,
            index,
            Extension::Leg(deal.compute_id()),
            &leg.operations,
        ));
        let entries = entries.iter().filter(|entry| {
            usize::from(entry.leg_index) == index
                && entry.request_id
                    == compute_request_id(&self.system.registry_id, &entry.key, &body)
        });
        let (mut keys, mut min_count) = (Vec::from_iter(entries.map(|entry| entry.key)), 1);
        if !list_acts(leg).is_empty() {
            let appointment = (self.registrar.appointment.as_ref())
                .filter(|appointment| appointment.account == leg.account)
                .ok_or((step, WrongKey))?;
            keys.retain(|key| appointment.keys.contains(key));
            min_count = appointment.approvals.into();
        }
        match min_count == 1 && keys.contains(&owner_key) {
            true => Ok(owner_key),
            false => self
                .authorize_delegates(leg.account, &keys, min_count, &leg.operations)
                .map_err(|(index, outcome)| match outcome {
                    UnknownReceipt | ReceiptRetired => (step + 1 + index, outcome),
                    _ => (step, outcome),
                }),
        }
    }

    fn add_lock(
        &mut self,
        deal: &Deal,
        account: AccountId,
        entries: Option<&[LegSignature]>,
    ) -> Result<(), Rejection> {
        let own_indexes = (0..deal.legs.len()).filter(|index| deal.legs[*index].account == account);
        let leg_keys = own_indexes
            .map(|index| self.authorize_leg(deal, index, entries))
            .collect::<Result<_, _>>()?;
        let (mut named, mut held, mut pledged_receipts, mut pledges) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (step, leg) in number_legs(deal) {
            for (operation, index) in leg.operations.iter().zip(1..) {
                let Some(mut receipt) =
                    get_target(operation).filter(|target| !named.contains(&target.id))
                else {
                    continue;
                };
                named.push(receipt.id);
                let locate = |outcome| (step + index, outcome);
                if leg.account != account {
                    continue;
                } else if matches!(
                    operation,
                    Operation::Release { .. } | Operation::Enforce { .. }
                ) {
                    self.clone()
                        .change_receipt(account, receipt, operation)
                        .map_err(locate)?;
                    pledged_receipts.push(receipt.id);
                    continue;
                }
                receipt.version = receipt.version.wrapping_sub(2);
                self.change_receipt(
                    account,
                    receipt,
                    &Operation::Pledge {
                        receipt,
                        to: account,
                    },
                )
                .map_err(locate)?;
                self.receipts[receipt.id.0 as usize].pledgee = Some(LEDGER_ACCOUNT);
                held.push(receipt.id);
                pledges.push(Operation::Pledge {
                    receipt,
                    to: LEDGER_ACCOUNT,
                });
            }
        }
        self.system
            .derive_request(account, Cause::Lock(deal.compute_id()), &pledges);
        let mut locks = self.system.list_locks(deal.compute_id());
        locks.push(DealLock {
            account,
            leg_keys,
            held_receipts: held,
            pledged_receipts,
            is_inherited: false,
        });
        self.system.store_deal(deal, DealState::Locked(locks));
        Ok(())
    }

    fn apply_legs(
        &mut self,
        deal: &Deal,
        entries: Option<&[LegSignature]>,
    ) -> Result<(), Rejection> {
        let id = deal.compute_id();
        let was_locked = !self.system.list_locks(id).is_empty();
        let is_party = |account| was_locked || find_step(deal, account).is_some();
        for account in &deal.locking_accounts {
            if !self.system.has_lock(id, *account) {
                self.add_lock(deal, *account, entries)?;
            }
        }
        let locks = self.system.list_locks(id);
        self.end_deal(id);
        for (index, (step, leg)) in number_legs(deal).into_iter().enumerate() {
            let key = match locks.iter().find(|lock| lock.account == leg.account) {
                Some(lock) => {
                    lock.leg_keys[deal.legs[..index]
                        .iter()
                        .filter(|other| other.account == leg.account)
                        .count()]
                }
                None => self.authorize_leg(deal, index, entries)?,
            };
            let signer = *(self.accounts.get(leg.account.0 as usize)).ok_or((step, WrongKey))?;
            let (receipt_count, account_count) = (self.receipts.len(), self.accounts.len());
            let mut parts = Vec::new();
            for (operation, offset) in leg.operations.iter().zip(1..) {
                match decode_extension(operation) {
                    Some(Extension::Act(_)) => Ok(()),
                    Some(extension) => (self.apply_extension(signer, extension, receipt_count))
                        .map(|part| parts.extend(part.map(|part| (step + offset, part)))),
                    None => self.apply_with_consent(signer, signer.key, operation, &is_party),
                }
                .map_err(|outcome| (step + offset, outcome))?;
            }
            let result = self.system.push_result(
                key,
                &build_body(leg.account, index, Extension::Leg(id), &leg.operations),
            );
            result.first_receipt = self
                .receipts
                .get(receipt_count)
                .map_or(ReceiptId(0), |receipt| receipt.id);
            result.first_account = self
                .accounts
                .get(account_count)
                .map_or(AccountId(0), |account| account.id);
            self.apply_parts(signer, Some(id), parts, &is_party)?;
            for (act, offset) in list_acts(leg).into_iter().zip(1..) {
                self.apply_act(act)
                    .map_err(|outcome| (step + offset, outcome))?;
            }
        }
        Ok(())
    }
}
