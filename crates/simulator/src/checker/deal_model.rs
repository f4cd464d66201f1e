//! An independent model of the deals of simulated clients: each leg has at most one transfer, and
//! only the first one locks. Or else the only leg has one act of the registrar.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_types::{
    AccountId, Block, Deal, DealId, Exclusion, Extension, Height, LEDGER_ACCOUNT, LegSignature,
    Operation, Outcome, RegistrarAction, SignedDeal, VersionedReceipt, limits::PERIOD_MS,
};

use super::{
    authority_model::{AuthorityModel, REGISTRAR},
    ledger_model::{Holding, LedgerModel},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Locked,
    /// The lock has passed its deadline.
    Unlocked,
    Withdrawn,
    /// The withdrawal has passed its deadline. A reset of block time can return to before it.
    Removed,
    Committed,
}

#[derive(Default)]
pub struct DealModel {
    /// Each deal with its phases and the heights from which they hold, oldest first.
    deals: BTreeMap<DealId, (Deal, Vec<(Height, Phase)>)>,
    exclusions: Vec<Exclusion>,
    pub authorities: AuthorityModel,
    /// The deals that have committed or been withdrawn, in lost blocks too.
    ended_ids: BTreeSet<DealId>,
    /// A deal that has committed after it had ended.
    pub repeated_id: Option<DealId>,
}

/// Iterates over the signer, the receipt and the recipient of each transfer.
fn iterate_transfers(
    deal: &Deal,
) -> impl Iterator<Item = (AccountId, VersionedReceipt, AccountId)> {
    deal.legs.iter().filter_map(|leg| match leg.operations[..] {
        [Operation::Transfer { receipt, to }] => Some((leg.account, receipt, to)),
        _ => None,
    })
}

fn build_holding(holder: AccountId, pledgee: Option<AccountId>, version: u32) -> Holding {
    Holding {
        holder,
        pledgee,
        version,
    }
}

impl DealModel {
    pub fn remove_blocks_above(&mut self, height: Height) {
        self.authorities.remove_blocks_above(height);
        self.exclusions
            .retain(|exclusion| exclusion.height <= height);
        (self.deals.values_mut())
            .for_each(|(_, phases)| phases.retain(|(start, _)| *start <= height));
    }

    /// Returns the numbers of locks, expired locks, withdrawals and commits so far.
    pub fn count_phases(&self) -> [usize; 4] {
        let phases = || self.deals.values().flat_map(|(_, phases)| phases);
        [
            Phase::Locked,
            Phase::Unlocked,
            Phase::Withdrawn,
            Phase::Committed,
        ]
        .map(|expected| phases().filter(|(_, phase)| *phase == expected).count())
    }

    fn get_phase(&self, deal: &Deal) -> Option<Phase> {
        Some(self.deals.get(&deal.compute_id())?.1.last()?.1)
    }

    /// Enters `phase`, and frees the receipt if that ends a lock.
    fn set_phase(&mut self, holdings: &mut LedgerModel, height: Height, deal: &Deal, phase: Phase) {
        if self.get_phase(deal) == Some(Phase::Locked) {
            let (seller, receipt, _) = iterate_transfers(deal)
                .next()
                .expect("a lock has a transfer");
            holdings.push_holding(
                receipt.id,
                height,
                build_holding(seller, None, receipt.version),
            );
        }
        let id = deal.compute_id();
        self.deals
            .entry(id)
            .or_insert((deal.clone(), Vec::new()))
            .1
            .push((height, phase));
        let has_ended =
            matches!(phase, Phase::Withdrawn | Phase::Committed) && !self.ended_ids.insert(id);
        if has_ended && phase == Phase::Committed {
            self.repeated_id = Some(id);
        }
    }

    pub fn begin_block(&mut self, holdings: &mut LedgerModel, block: &Block) {
        let exclusion = block.find_exclusion();
        let ended = self.deals.values().filter(|(deal, phases)| {
            matches!(phases.last(), Some((_, Phase::Locked)))
                && (exclusion.is_some() || deal.deadline_ms <= block.timestamp_ms)
        });
        for deal in Vec::from_iter(ended.map(|(deal, _)| deal.clone())) {
            self.set_phase(holdings, block.height, &deal, Phase::Unlocked);
        }
        for (deal, phases) in self.deals.values_mut() {
            if matches!(phases.last(), Some((_, Phase::Withdrawn)))
                && deal.deadline_ms <= block.timestamp_ms
            {
                phases.push((block.height, Phase::Removed));
            }
        }
        self.exclusions.extend(exclusion);
        self.authorities.begin_block(holdings, block);
    }

    /// Returns whether `deal` lacks nothing but signatures in `block`.
    fn is_applicable(&self, holdings: &LedgerModel, block: &Block, deal: &Deal) -> bool {
        let is_void = self.exclusions.iter().any(|exclusion| {
            let periods = deal.valid_from_ms / PERIOD_MS..=deal.deadline_ms / PERIOD_MS;
            let excluded = exclusion.periods.start.0..exclusion.periods.end.0;
            deal.valid_from_ms <= exclusion.timestamp_ms
                || periods.into_iter().any(|period| excluded.contains(&period))
        });
        let phase = self.get_phase(deal);
        let has_receipts = iterate_transfers(deal).all(|(seller, receipt, _)| {
            let expected = match (deal.locking_accounts.contains(&seller), phase) {
                (false, _) => build_holding(seller, None, receipt.version),
                (true, Some(Phase::Locked)) => {
                    build_holding(seller, Some(LEDGER_ACCOUNT), receipt.version - 1)
                }
                (true, _) => build_holding(seller, None, receipt.version - 2),
            };
            holdings.get_holding(receipt.id, block.height) == Some(expected)
        });
        (deal.valid_from_ms..deal.deadline_ms).contains(&block.timestamp_ms)
            && !is_void
            && phase != Some(Phase::Withdrawn)
            && has_receipts
    }

    /// Returns whether a current key of the account has signed the leg at `index`.
    fn is_signed(&self, deal: &Deal, signatures: &[LegSignature], index: u8) -> bool {
        let account = deal.legs[usize::from(index)].account;
        (signatures.iter())
            .any(|entry| entry.leg_index == index && self.authorities.may_sign(account, entry.key))
    }

    fn execute_act(
        &mut self,
        holdings: &mut LedgerModel,
        block: &Block,
        (SignedDeal { signatures, deal }, action): (SignedDeal, RegistrarAction),
        actual: Option<Outcome>,
    ) -> bool {
        let (id, authorities) = (deal.compute_id(), &self.authorities);
        let officers =
            (signatures.iter()).filter(|entry| authorities.is_delegate(REGISTRAR, entry.key));
        if officers.count() < 2
            || (!authorities.state.is_appointed && actual == Some(Outcome::WrongKey))
            || authorities.state.committed_acts.contains(&id)
            || !self.is_applicable(holdings, block, &deal)
            || !authorities.is_applicable(holdings, block.height, action)
        {
            return false;
        }
        let locking = self.deals.values().find(|(deal, phases)| {
            let receipt = iterate_transfers(deal)
                .next()
                .map(|(_, receipt, _)| receipt.id);
            matches!(phases.last(), Some((_, Phase::Locked))) && receipt == action.get_receipt()
        });
        if let Some(deal) = locking.map(|(deal, _)| deal.clone()) {
            self.set_phase(holdings, block.height, &deal, Phase::Unlocked);
        }
        self.authorities.apply_action(holdings, block, action);
        self.authorities.state.is_appointed = true;
        self.authorities.state.committed_acts.insert(id);
        if !self.ended_ids.insert(id) {
            self.repeated_id = Some(id);
        }
        true
    }

    /// Executes `extension` of `signer`, and returns whether it commits. It reads the `actual` outcome
    /// only until it knows of the registrar's appointment.
    pub fn execute_extension(
        &mut self,
        holdings: &mut LedgerModel,
        block: &Block,
        (signer, extension): (AccountId, Extension),
        actual: Option<Outcome>,
    ) -> bool {
        let delegates = &mut self.authorities.state.delegates;
        match extension {
            // Every block of protocol version 4 has this flag.
            _ if !block.activates => false,
            Extension::AddDelegate(delegate) => {
                delegates.insert((signer, delegate.key));
                true
            }
            Extension::RemoveDelegate(key) => delegates.remove(&(signer, key)),
            Extension::SubmitDeal(signed)
                if let Some(act) = signed.deal.legs[0].operations[0].decode_act() =>
            {
                self.execute_act(holdings, block, (signed, act.action), actual)
            }
            _ => self.execute_trade(holdings, block, signer, extension),
        }
    }

    fn execute_trade(
        &mut self,
        holdings: &mut LedgerModel,
        block: &Block,
        signer: AccountId,
        extension: Extension,
    ) -> bool {
        let height = block.height;
        match extension {
            Extension::SubmitDeal(SignedDeal { signatures, deal }) => {
                let first_unlocked = u8::from(self.get_phase(&deal) == Some(Phase::Locked));
                let is_signed = |index| self.is_signed(&deal, &signatures, index);
                if !self.is_applicable(holdings, block, &deal)
                    || !(first_unlocked..deal.legs.len() as u8).all(is_signed)
                {
                    return false;
                }
                let is_delegated = |entry: &&LegSignature| {
                    let account = deal.legs[usize::from(entry.leg_index)].account;
                    self.authorities.is_delegate(account, entry.key)
                };
                self.authorities.state.counts[0] += signatures.iter().filter(is_delegated).count();
                self.set_phase(holdings, height, &deal, Phase::Committed);
                for (_, receipt, to) in iterate_transfers(&deal) {
                    holdings.push_holding(
                        receipt.id,
                        height,
                        build_holding(to, None, receipt.version + 1),
                    );
                }
            }
            Extension::LockDeal(SignedDeal { deal, signatures }, seller) => {
                if !self.is_applicable(holdings, block, &deal)
                    || !self.is_signed(&deal, &signatures, 0)
                    || self.get_phase(&deal) == Some(Phase::Locked)
                {
                    return false;
                }
                self.set_phase(holdings, height, &deal, Phase::Locked);
                let (_, receipt, _) = iterate_transfers(&deal)
                    .next()
                    .expect("a lock has a transfer");
                holdings.push_holding(
                    receipt.id,
                    height,
                    build_holding(seller, Some(LEDGER_ACCOUNT), receipt.version - 1),
                );
            }
            Extension::WithdrawDeal(deal) => {
                let is_outdated = iterate_transfers(&deal).any(|(_, receipt, _)| {
                    (holdings.get_holding(receipt.id, height)).is_some_and(|holding| {
                        holding.version > receipt.version || holding.is_void()
                    })
                });
                let is_allowed = match self.get_phase(&deal) {
                    Some(Phase::Locked) => is_outdated || !deal.locking_accounts.contains(&signer),
                    Some(Phase::Withdrawn) => false,
                    _ => !is_outdated,
                };
                if !is_allowed || deal.deadline_ms <= block.timestamp_ms {
                    return false;
                }
                self.set_phase(holdings, height, &deal, Phase::Withdrawn);
            }
            _ => unreachable!("simulated clients send no other extension"),
        }
        true
    }
}
