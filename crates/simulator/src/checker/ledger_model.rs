//! An independent model of the ledger, for the operations that simulated clients use.

use std::{collections::BTreeMap, ops::Range};

use vidalia_types::{
    AccountId, Block, Extension, Height, Operation, Period, Receipt, ReceiptId, RequestBody,
    RequestId, Signer, TestState, VersionedReceipt,
    limits::{MAX_EXPIRY_MS, PERIOD_MS},
};

use super::ticket_model::TicketModel;

/// The account that issues receipts in a test registry.
pub const WAREHOUSE: AccountId = AccountId(0);

/// The mutable part of a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    pub holder: AccountId,
    pub pledgee: Option<AccountId>,
    pub version: u32,
}

impl Holding {
    pub fn is_void(&self) -> bool {
        (self.holder, self.pledgee) == (vidalia_types::LEDGER_ACCOUNT, None)
    }
}

impl From<&Receipt> for Holding {
    fn from(receipt: &Receipt) -> Self {
        Self {
            holder: receipt.holder,
            pledgee: receipt.pledgee,
            version: receipt.version,
        }
    }
}

/// Where a request executed, and whether it applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModelResult {
    pub height: Height,
    pub is_committed: bool,
}

/// The history of every receipt and request.
pub struct LedgerModel {
    genesis_state: TestState,
    /// For each receipt, its states and the heights from which they hold, oldest first.
    histories: Vec<Vec<(Height, Holding)>>,
    results: BTreeMap<RequestId, ModelResult>,
    excluded_expiries_ms: Vec<Range<u64>>,
    pub tickets: TicketModel,
}

impl LedgerModel {
    pub fn new(state: &TestState) -> Self {
        let build_history = |id| {
            let holder = AccountId((id % u64::from(state.account_count)) as u32);
            vec![(
                Height(0),
                Holding {
                    holder,
                    pledgee: None,
                    version: 0,
                },
            )]
        };
        Self {
            genesis_state: *state,
            histories: (0..state.receipt_count).map(build_history).collect(),
            results: BTreeMap::new(),
            excluded_expiries_ms: Vec::new(),
            tickets: TicketModel::default(),
        }
    }

    /// Returns the number of receipts, which is also the next serial number of the only site.
    pub fn get_receipt_count(&self) -> u64 {
        self.histories.len() as u64
    }

    /// Returns the number of receipts after the block at `height`.
    pub fn count_receipts(&self, height: Height) -> u64 {
        (self.histories).partition_point(|history| history[0].0 <= height) as u64
    }

    /// Maps a uniform `id` to a receipt that is mostly active.
    pub fn choose_receipt(&self, ReceiptId(id): ReceiptId) -> ReceiptId {
        let (first_recent, stride) = (
            self.genesis_state.get_first_recent_id(),
            self.genesis_state.get_old_stride(),
        );
        ReceiptId(match id % 10 {
            _ if id >= first_recent => id,
            0 => id,
            1..4 => id / stride * stride,
            _ => first_recent + id % (self.get_receipt_count() - first_recent),
        })
    }

    /// Returns the state of `receipt` after the block at `height`.
    pub fn get_holding(&self, receipt: ReceiptId, height: Height) -> Option<Holding> {
        let history = self.histories.get(receipt.0 as usize)?;
        let (_, holding) = history.iter().rfind(|(start, _)| *start <= height)?;
        Some(*holding)
    }

    pub fn push_holding(&mut self, receipt: ReceiptId, height: Height, holding: Holding) {
        self.histories[receipt.0 as usize].push((height, holding));
    }

    /// Skips from now on each request that a block of `periods` could execute.
    pub fn exclude_periods(&mut self, periods: &Range<Period>) {
        self.excluded_expiries_ms
            .push(periods.start.0 * PERIOD_MS..periods.end.0 * PERIOD_MS + MAX_EXPIRY_MS);
    }

    pub fn remove_blocks_above(&mut self, height: Height) {
        self.results.retain(|_, result| result.height <= height);
        self.histories.retain_mut(|history| {
            history.retain(|(start, _)| *start <= height);
            !history.is_empty()
        });
        self.tickets.remove_serials_from(self.get_receipt_count());
    }

    pub fn get_result(&self, id: &RequestId) -> Option<ModelResult> {
        self.results.get(id).copied()
    }

    /// Executes the request `id`, which has one operation and perhaps a `NumberCondition`, and
    /// returns whether it applied; `None` if it is a duplicate or expired.
    pub fn execute_request(
        &mut self,
        block: &Block,
        id: RequestId,
        body: &RequestBody,
        execute_extension: impl FnOnce(&mut Self, AccountId, Extension) -> bool,
    ) -> Option<bool> {
        let validity = block.timestamp_ms + 1..=block.timestamp_ms + MAX_EXPIRY_MS;
        if let (Signer::Account(signer), [operation, rest @ ..]) =
            (body.signer, &body.operations[..])
            && validity.contains(&body.expires_at_ms)
            && !self.results.contains_key(&id)
            && !self
                .excluded_expiries_ms
                .iter()
                .any(|expiries_ms| expiries_ms.contains(&body.expires_at_ms))
        {
            let mut change = self.compute_change(signer, operation, block.height);
            if let (Operation::Issue(issuance), Some(_)) = (operation, change) {
                let condition = match rest.first().and_then(Extension::from_operation) {
                    Some(Extension::NewNumber(condition)) => Some(condition),
                    _ => None,
                };
                if condition.is_none_or(|condition| self.tickets.is_met(condition, issuance, block))
                {
                    self.tickets
                        .record_issue(issuance, condition, block.timestamp_ms);
                } else {
                    change = None;
                }
            }
            let result = ModelResult {
                height: block.height,
                is_committed: (Extension::from_operation(operation))
                    .map_or(change.is_some(), |extension| {
                        execute_extension(self, signer, extension)
                    }),
            };
            self.results.insert(id, result);
            if let Some((receipt, holding)) = change {
                let index = receipt.0 as usize;
                self.histories
                    .resize(self.histories.len().max(index + 1), Vec::new());
                self.histories[index].push((block.height, holding));
            }
            return Some(result.is_committed);
        }
        None
    }

    /// Returns the receipt that `operation` writes and its new state, or `None` for a rejection.
    fn compute_change(
        &self,
        signer: AccountId,
        operation: &Operation,
        height: Height,
    ) -> Option<(ReceiptId, Holding)> {
        let change_receipt = |receipt: &VersionedReceipt, holder: Option<AccountId>, pledgee| {
            let old = self.get_holding(receipt.id, height)?;
            let is_release = matches!(operation, Operation::Release { .. });
            let is_authorized =
                old.pledgee.is_some() == is_release && signer == old.pledgee.unwrap_or(old.holder);
            let new = Holding {
                holder: holder.unwrap_or(old.holder),
                pledgee,
                version: old.version + 1,
            };
            (is_authorized
                && old.version == receipt.version
                && self.genesis_state.is_active(receipt.id))
            .then_some((receipt.id, new))
        };
        match operation {
            Operation::Transfer { receipt, to } => change_receipt(receipt, Some(*to), None),
            Operation::Pledge { receipt, to } => change_receipt(receipt, None, Some(*to)),
            Operation::Release { receipt } => change_receipt(receipt, None, None),
            Operation::Issue(issuance) => {
                let holding = Holding {
                    holder: issuance.holder,
                    pledgee: issuance.pledgee,
                    version: 0,
                };
                let is_valid = signer == WAREHOUSE && issuance.serial == self.get_receipt_count();
                is_valid.then_some((ReceiptId(self.get_receipt_count()), holding))
            }
            // The simulated clients send none of these, or `DealModel` has them.
            Operation::Enforce { .. }
            | Operation::Split { .. }
            | Operation::Cancel { .. }
            | Operation::OpenAccount { .. }
            | Operation::RotateKey { .. }
            | Operation::Governance(_)
            | Operation::After(_) => None,
        }
    }
}
