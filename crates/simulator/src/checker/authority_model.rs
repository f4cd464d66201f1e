//! An independent model of the delegates and the registrar of simulated clients. A delegate may sign
//! everything, a deal has at most one act, and a rekey restores the account's test key.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_crypto::derive_test_account_key;
use vidalia_types::{
    AccountId, Block, DealId, Height, LEDGER_ACCOUNT, PublicKey, ReceiptId, RegistrarAction,
    VersionedReceipt,
};

use super::ledger_model::{Holding, LedgerModel};

pub const REGISTRAR: AccountId = AccountId(5);
pub const REGISTRAR_DELAY_MS: u64 = 3_000;

#[derive(Clone, Copy)]
struct HeldReceipt {
    holder: AccountId,
    pledgee: Option<AccountId>,
    /// The time of the transfer or the voiding, and the holder after it.
    disposal: Option<(u64, AccountId)>,
}

#[derive(Clone, Default)]
pub struct AuthorityState {
    pub delegates: BTreeSet<(AccountId, PublicKey)>,
    /// The model has no governance, so it learns of the appointment from the first act that commits.
    pub is_appointed: bool,
    pub committed_acts: BTreeSet<DealId>,
    holds: BTreeMap<ReceiptId, HeldReceipt>,
    rekeys: BTreeMap<AccountId, u64>,
    /// The legs that delegates have signed, the holds, their lifts, their other ends, and the rekeys.
    pub counts: [usize; 5],
}

#[derive(Default)]
pub struct AuthorityModel {
    pub state: AuthorityState,
    /// From protocol version 5, which a simulated registry has only from its genesis.
    pub renews_cancelled_holds: bool,
    /// The state before each block, in the order of their heights.
    history: Vec<(Height, AuthorityState)>,
}

impl AuthorityModel {
    pub fn remove_blocks_above(&mut self, height: Height) {
        while let Some((_, state)) = self.history.pop_if(|(start, _)| *start > height) {
            self.state = state;
        }
    }

    pub fn is_delegate(&self, account: AccountId, key: PublicKey) -> bool {
        self.state.delegates.contains(&(account, key))
    }

    pub fn may_sign(&self, account: AccountId, key: PublicKey) -> bool {
        self.is_delegate(account, key) || key == derive_test_account_key(account).get_public_key()
    }

    pub fn list_held_receipts(&self) -> Vec<ReceiptId> {
        Vec::from_iter(self.state.holds.keys().copied())
    }

    pub fn begin_block(&mut self, holdings: &mut LedgerModel, block: &Block) {
        self.history.push((block.height, self.state.clone()));
        let state = &mut self.state;
        if block.find_exclusion().is_some() {
            state.rekeys.clear();
            for (id, hold) in &mut state.holds {
                if hold.disposal.take().is_some() && self.renews_cancelled_holds {
                    let mut held = holdings.get_holding(*id, block.height).expect("it is held");
                    held.version += 2;
                    holdings.push_holding(*id, block.height, held);
                }
            }
        }
        for (account, _) in state
            .rekeys
            .extract_if(.., |_, due_ms| *due_ms <= block.timestamp_ms)
        {
            state.delegates.retain(|(owner, _)| *owner != account);
            state.counts[4] += 1;
        }
        for (id, hold) in state.holds.clone() {
            if let Some((_, to)) =
                (hold.disposal).filter(|(due_ms, _)| *due_ms <= block.timestamp_ms)
            {
                self.end_hold(holdings, block.height, id, to);
                self.state.counts[3] += 1;
            }
        }
    }

    fn end_hold(
        &mut self,
        holdings: &mut LedgerModel,
        height: Height,
        id: ReceiptId,
        holder: AccountId,
    ) {
        let pledgee = self.state.holds.remove(&id).and_then(|hold| hold.pledgee);
        let held = holdings.get_holding(id, height).expect("it is held");
        let version = held.version + 2 + u32::from(pledgee.is_some());
        holdings.push_holding(
            id,
            height,
            Holding {
                holder,
                pledgee,
                version,
            },
        );
    }

    /// Returns whether the state admits the authorized `action`.
    pub fn is_applicable(
        &self,
        holdings: &LedgerModel,
        height: Height,
        action: RegistrarAction,
    ) -> bool {
        let holding = (action.get_receipt()).and_then(|id| holdings.get_holding(id, height));
        let is_active = holding.is_some_and(|holding| !holding.is_void());
        match action {
            RegistrarAction::Hold(_) | RegistrarAction::Transfer { .. } => is_active,
            RegistrarAction::Lift(receipt) => {
                self.state.holds.contains_key(&receipt.id)
                    && holding.is_some_and(|holding| holding.version == receipt.version)
            }
            RegistrarAction::Void(id) => {
                let hold = self.state.holds.get(&id);
                let pledgee = hold.map_or(holding.and_then(|holding| holding.pledgee), |hold| {
                    hold.pledgee
                });
                is_active && pledgee.is_none_or(|pledgee| pledgee == LEDGER_ACCOUNT)
            }
            RegistrarAction::Rekey { account, .. } => {
                ![super::WAREHOUSE, REGISTRAR].contains(&account)
            }
            RegistrarAction::CancelRekey(account) => self.state.rekeys.contains_key(&account),
        }
    }

    /// Applies the applicable `action`, whose receipt has no lock.
    pub fn apply_action(
        &mut self,
        holdings: &mut LedgerModel,
        block: &Block,
        action: RegistrarAction,
    ) {
        let (due_ms, state) = (block.timestamp_ms + REGISTRAR_DELAY_MS, &mut self.state);
        let (id, next_holder) = match action {
            RegistrarAction::Hold(id) => (id, None),
            RegistrarAction::Transfer { receipt, to } => (receipt, Some(to)),
            RegistrarAction::Void(id) => (id, Some(LEDGER_ACCOUNT)),
            RegistrarAction::Lift(VersionedReceipt { id, .. }) => {
                state.counts[2] += 1;
                let holder = state.holds[&id].holder;
                return self.end_hold(holdings, block.height, id, holder);
            }
            RegistrarAction::Rekey { account, .. } => {
                state.rekeys.insert(account, due_ms);
                return;
            }
            RegistrarAction::CancelRekey(account) => {
                state.rekeys.remove(&account);
                return;
            }
        };
        let old = holdings
            .get_holding(id, block.height)
            .expect("it is active");
        let hold = HeldReceipt {
            holder: old.holder,
            pledgee: old.pledgee,
            disposal: None,
        };
        state.holds.entry(id).or_insert(hold).disposal = next_holder.map(|to| (due_ms, to));
        state.counts[1] += 1;
        let held = Holding {
            holder: LEDGER_ACCOUNT,
            pledgee: Some(LEDGER_ACCOUNT),
            version: old.version + 2,
        };
        holdings.push_holding(id, block.height, held);
    }
}
