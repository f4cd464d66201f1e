//! An independent model of the deals of simulated clients: each leg has at most one transfer, and
//! only the first one locks.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_types::{
    AccountId, Block, Deal, DealId, Exclusion, Extension, Height, LEDGER_ACCOUNT, Operation,
    ReceiptId, SignedDeal, VersionedReceipt, limits::PERIOD_MS,
};

use super::ledger_model::{Holding, LedgerModel};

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

    /// Executes `extension` of `signer`, and returns whether it commits.
    pub fn execute_extension(
        &mut self,
        holdings: &mut LedgerModel,
        block: &Block,
        signer: AccountId,
        extension: Extension,
    ) -> bool {
        let height = block.height;
        match extension {
            // Every block of protocol version 4 has this flag.
            _ if !block.activates => return false,
            Extension::SubmitDeal(SignedDeal { signatures, deal }) => {
                let first_unlocked = u8::from(self.get_phase(&deal) == Some(Phase::Locked));
                let is_signed = |index| signatures.iter().any(|entry| entry.leg_index == index);
                if !self.is_applicable(holdings, block, &deal)
                    || !(first_unlocked..deal.legs.len() as u8).all(is_signed)
                {
                    return false;
                }
                self.set_phase(holdings, height, &deal, Phase::Committed);
                for (_, receipt, to) in iterate_transfers(&deal) {
                    holdings.push_holding(
                        receipt.id,
                        height,
                        build_holding(to, None, receipt.version + 1),
                    );
                }
            }
            Extension::LockDeal(SignedDeal { deal, .. }, seller) => {
                if !self.is_applicable(holdings, block, &deal)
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
                let get_version = |id: ReceiptId| Some(holdings.get_holding(id, height)?.version);
                let is_outdated = iterate_transfers(&deal)
                    .any(|(_, receipt, _)| get_version(receipt.id) > Some(receipt.version));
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
