//! Leaves of the sites tree, and proofs of sites and accounts.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Account, AccountId, Checkpoint, CommodityId, Hash, Mass, Outcome, Receipt, SiteId, SiteLimits,
    StateSummary, Unit,
    limits::{MAX_QUANTITY, MAX_SITE_TOTALS},
};

/// The sum of a site's active receipts with one commodity and one unit.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct OutstandingTotal {
    pub commodity: CommodityId,
    pub unit: Unit,
    pub quantity: u64,
}

/// A leaf of the sites tree, at index `id`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub id: SiteId,
    pub name: String,
    pub warehouse: AccountId,
    pub limits: SiteLimits,
    /// The number of issued receipts; serial numbers start at 0.
    pub next_serial: u64,
    /// The number of receipts ever created, by issue or split.
    pub receipt_count: u64,
    /// The number of accounts that the warehouse has opened.
    pub account_count: u32,
    /// Sorted by commodity and unit; no quantity is 0.
    pub totals: Vec<OutstandingTotal>,
}

impl Site {
    /// Checks that `signer` may issue the receipt with `serial` next.
    pub fn check_issuer(&self, signer: AccountId, serial: u64) -> Result<(), Outcome> {
        match self {
            _ if self.warehouse != signer => Err(Outcome::NotWarehouse),
            _ if !self.limits.is_active => Err(Outcome::SiteInactive),
            _ if self.next_serial != serial => Err(Outcome::WrongSerial),
            _ => Ok(()),
        }
    }

    fn find_total(&self, receipt: &Receipt) -> Result<usize, usize> {
        let key = (receipt.commodity, receipt.unit);
        (self.totals).binary_search_by_key(&key, |total| (total.commodity, total.unit))
    }

    /// Adds the quantity of `receipt` to the totals. On error the caller rolls back.
    pub fn add_outstanding(&mut self, receipt: &Receipt) -> Result<(), Outcome> {
        let index = self.find_total(receipt).unwrap_or_else(|index| {
            let total = OutstandingTotal {
                commodity: receipt.commodity,
                unit: receipt.unit,
                quantity: 0,
            };
            self.totals.insert(index, total);
            index
        });
        if self.totals.len() > MAX_SITE_TOTALS {
            return Err(Outcome::QuotaExceeded);
        }
        let quantity = self.totals[index].quantity.saturating_add(receipt.quantity);
        self.totals[index].quantity = quantity;
        let masses =
            (self.totals.iter()).map(|total| Mass::from_quantity(total.quantity, total.unit));
        let is_within_capacity = quantity <= MAX_QUANTITY
            && masses.sum::<Mass>() <= Mass::from_tonnes(self.limits.capacity_tonnes);
        is_within_capacity
            .then_some(())
            .ok_or(Outcome::CapacityExceeded)
    }

    /// Subtracts the quantity of the active `receipt` from the totals. In the ledger, it fails only
    /// on a corrupt snapshot that is not yet verified.
    pub fn subtract_outstanding(&mut self, receipt: &Receipt) -> Result<(), Outcome> {
        let index = self
            .find_total(receipt)
            .map_err(|_| Outcome::InvalidQuantity)?;
        let quantity = &mut self.totals[index].quantity;
        *quantity = (quantity.checked_sub(receipt.quantity)).ok_or(Outcome::InvalidQuantity)?;
        if *quantity == 0 {
            self.totals.remove(index);
        }
        Ok(())
    }
}

/// A self-contained proof of one leaf of the state. `path` lists siblings from the leaf upward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(
    feature = "schema",
    derive(schemars::JsonSchema),
    schemars(rename = "{T}Proof")
)]
#[serde(deny_unknown_fields)]
pub struct LeafProof<T> {
    pub format_version: u8,
    pub checkpoint: Checkpoint,
    pub state: StateSummary,
    pub leaf: T,
    #[cfg_attr(feature = "schema", schemars(with = "crate::schema::Path"))]
    pub path: Vec<Hash>,
}

/// A proof of a site, with its limits and outstanding totals, in `state.sites`.
pub type SiteProof = LeafProof<Site>;
/// A proof of an account's keys in `state.accounts`.
pub type AccountProof = LeafProof<Account>;
