//! The ids of the receipts and the accounts that a committed deal has created.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream::FuturesUnordered};
use serde::Serialize;
use vidalia_client::{Client, RequestLookup};
use vidalia_types::{AccountId, Deal, Leg, ReceiptId, compute_request_id, encode};

use super::{file::DealFile, signers::Signers};

/// The first receipt and the first account that a request has created, if they are known.
type FirstIds = (Option<ReceiptId>, Option<AccountId>);

/// In the order of the operations that create them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CreatedIds {
    pub receipts: Vec<ReceiptId>,
    pub accounts: Vec<AccountId>,
}

/// Returns the number of receipts and of accounts that `legs` create.
fn count_creations(legs: &[Leg]) -> (usize, usize) {
    let operations = legs.iter().flat_map(|leg| &leg.operations);
    operations.fold((0, 0), |(receipt_count, account_count), operation| {
        let definition = operation.get_definition();
        (
            receipt_count + definition.count_new_receipts() as usize,
            account_count + definition.new_account_count as usize,
        )
    })
}

impl CreatedIds {
    /// Returns `None` if `deal` creates something whose first id is unknown.
    pub(super) fn new(deal: &Deal, (first_receipt, first_account): FirstIds) -> Option<Self> {
        let (receipt_count, account_count) = count_creations(&deal.legs);
        let receipts = first_receipt.iter().flat_map(|id| id.0..).map(ReceiptId);
        let accounts = first_account.iter().flat_map(|id| id.0..).map(AccountId);
        let ids = Self {
            receipts: receipts.take(receipt_count).collect(),
            accounts: accounts.take(account_count).collect(),
        };
        ((ids.receipts.len(), ids.accounts.len()) == (receipt_count, account_count)).then_some(ids)
    }
}

/// Looks up the leg at `index` of the committed deal. Its request id depends on the key that has
/// authorized it, which is one in `file`, or a current one if another copy was submitted.
async fn find_leg_ids(
    client: &Client,
    file: &DealFile,
    signers: &BTreeMap<AccountId, Signers>,
    index: usize,
) -> Option<FirstIds> {
    let leg = &file.deal.legs[index];
    let signers = signers.get(&leg.account)?;
    let entries = (file.signatures.iter()).filter(|entry| usize::from(entry.leg_index) == index);
    let delegates = (signers.authority.delegates.iter()).filter(|state| {
        state
            .delegate
            .find_forbidden_operation(&leg.operations)
            .is_none()
    });
    let mut keys = Vec::from_iter(
        (entries.map(|entry| entry.key))
            .chain([signers.key])
            .chain(delegates.map(|state| state.delegate.key)),
    );
    keys.sort_unstable();
    keys.dedup();
    let body = encode(&leg.build_body(file.deal.compute_id(), index));
    let ids = Vec::from_iter(
        keys.iter()
            .map(|key| compute_request_id(&file.registry_id, key, &body)),
    );
    let mut lookups =
        FuturesUnordered::from_iter(ids.iter().map(|id| client.find_request(id, None)));
    while let Some(lookup) = lookups.next().await {
        match lookup {
            Ok(RequestLookup::Acknowledged(acknowledgment)) => {
                let result = acknowledgment.result;
                return Some((Some(result.first_receipt), Some(result.first_account)));
            }
            Ok(RequestLookup::Executed(result)) => {
                return Some((result.first_receipt, result.first_account));
            }
            Ok(RequestLookup::Expired | RequestLookup::NotFound) | Err(_) => {}
        }
    }
    None
}

/// Returns what the committed deal of `file` has created, unless the operators do not show it.
pub(super) async fn find_created_ids(
    client: &Client,
    file: &DealFile,
    signers: &BTreeMap<AccountId, Signers>,
) -> Option<CreatedIds> {
    let (mut first_receipt, mut first_account) = (None, None);
    for (index, leg) in file.deal.legs.chunks(1).enumerate() {
        let (receipt_count, account_count) = count_creations(leg);
        let has_first_receipt = receipt_count > 0 && first_receipt.is_none();
        let has_first_account = account_count > 0 && first_account.is_none();
        if has_first_receipt || has_first_account {
            let (receipt, account) = find_leg_ids(client, file, signers, index).await?;
            if has_first_receipt {
                first_receipt = Some(receipt?);
            }
            if has_first_account {
                first_account = Some(account?);
            }
        }
    }
    CreatedIds::new(&file.deal, (first_receipt, first_account))
}
