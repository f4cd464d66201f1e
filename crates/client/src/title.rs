//! The chain of title of a receipt: changes on which operators agree, checked against its proofs.

use serde::Deserialize;
use vidalia_types::{
    AccountId, Height, Receipt, ReceiptId, ReceiptProof, ReceiptStatus,
    api::InfoResponse,
    queries::{Change, ChangeKind, MAX_PAGE_CHANGES, PageQuery},
};

use crate::{Client, ProofTarget, ReadError};

/// Where the changes of a receipt start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TitleOrigin {
    Issue,
    /// The generated state of a test registry.
    Genesis,
}

/// All changes of a receipt up to `proof`, after those of the receipts that it was split from.
#[derive(Clone, Debug)]
pub struct ChainOfTitle {
    pub proof: ReceiptProof,
    pub changes: Vec<Change>,
    pub origin: TitleOrigin,
}

/// The fields of a receipt that changes determine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Title {
    holder: AccountId,
    pledgee: Option<AccountId>,
    version: u32,
    status: ReceiptStatus,
}

/// A proved record, and its changes after its creation.
type Segment = (Receipt, Vec<Change>);

impl Title {
    fn new(holder: AccountId, pledgee: Option<AccountId>) -> Self {
        Self {
            holder,
            pledgee,
            version: 0,
            status: ReceiptStatus::Active,
        }
    }

    /// Returns the title after `change`, or `None` if execution would have rejected that change.
    fn apply_change(self, change: &Change) -> Option<Self> {
        let mut next = Self::new(self.holder, None);
        next.version = self.version.checked_add(1)?;
        match change.kind {
            ChangeKind::Transfer => next.holder = change.holder?,
            ChangeKind::Pledge => next.pledgee = Some(change.pledgee?),
            ChangeKind::Release => {}
            ChangeKind::Enforce => next.holder = change.signer,
            ChangeKind::Split => next.status = ReceiptStatus::Split,
            ChangeKind::Cancel => next.status = ReceiptStatus::Cancelled,
            ChangeKind::Issue | ChangeKind::OpenAccount | ChangeKind::RotateKey => return None,
        }
        let is_by_pledgee = matches!(change.kind, ChangeKind::Release | ChangeKind::Enforce);
        let is_valid = self.status == ReceiptStatus::Active
            && is_by_pledgee == self.pledgee.is_some()
            && change.signer == self.pledgee.unwrap_or(self.holder)
            && change.holder.is_none_or(|holder| holder == next.holder)
            && (change.pledgee, change.version) == (next.pledgee, Some(next.version));
        is_valid.then_some(next)
    }
}

/// Checks that `changes` lead from `title` to the proved record `receipt`.
fn check_segment(mut title: Title, (receipt, changes): &Segment) -> Result<(), ReadError> {
    let id = receipt.id;
    for change in changes {
        title = (title.apply_change(change))
            .filter(|_| change.receipt == Some(id))
            .ok_or_else(|| {
                ReadError::Inconsistent(format!(
                    "{:?} with signer {} cannot follow version {} of receipt {id}",
                    change.kind, change.signer, title.version
                ))
            })?;
    }
    let proved = Title {
        version: receipt.version,
        status: receipt.status,
        ..Title::new(receipt.holder, receipt.pledgee)
    };
    ReadError::require(title == proved, || {
        format!("the history of receipt {id} does not lead to its proved record")
    })
}

/// The accounts of an issue, as the terms of `docs/protocol/conventions.md` name them.
#[derive(Deserialize)]
struct IssueAccounts {
    issued_to: String,
    pledged_to: Option<String>,
}

/// Checks `issue` against the accounts that `terms` name. Terms of another format name none.
fn check_terms(issue: &Change, terms: &[u8]) -> Result<(), ReadError> {
    let Ok(accounts) = serde_json::from_slice::<IssueAccounts>(terms) else {
        return Ok(());
    };
    let pledgee = accounts.pledged_to.map(|text| text.parse()).transpose();
    let (Ok(holder), Ok(pledgee)) = (accounts.issued_to.parse::<AccountId>(), pledgee) else {
        return Ok(());
    };
    ReadError::require(
        (issue.holder, issue.pledgee) == (Some(holder), pledgee),
        || {
            format!(
                "the issue does not match issued_to {holder} and pledged_to of the proved terms"
            )
        },
    )
}

fn check_times(changes: &[Change], proof: &ReceiptProof) -> Result<(), ReadError> {
    let times = changes.iter().map(|change| change.timestamp_ms);
    let is_ordered = times.chain([proof.state.timestamp_ms]).is_sorted()
        && changes.is_sorted_by(|left, right| left.cursor < right.cursor);
    ReadError::require(is_ordered, || {
        "a change is dated before its predecessor or after the checkpoint".to_owned()
    })
}

impl Client {
    /// Returns the current chain of title of receipt `id`; see [`Client::fetch_chain_for_proof`].
    pub async fn fetch_chain_of_title(&self, id: ReceiptId) -> Result<ChainOfTitle, ReadError> {
        let proof = self.fetch_proof(id, ProofTarget::Current).await?;
        self.fetch_chain_for_proof(proof).await
    }

    /// Returns the whole chain of title that ends in the verified `proof`, or an error. More
    /// operators than can be faulty list the same changes, and replaying them gives every proved
    /// record.
    pub async fn fetch_chain_for_proof(
        &self,
        proof: ReceiptProof,
    ) -> Result<ChainOfTitle, ReadError> {
        let mut segments = self.fetch_segments(&proof).await?;
        let (first_receipt, first_changes) = &mut segments[0];
        let is_issued =
            (first_changes.first()).is_some_and(|first| first.kind == ChangeKind::Issue);
        let mut changes = Vec::from_iter(first_changes.drain(..usize::from(is_issued)));
        let (mut title, origin) = match changes.first() {
            Some(issue) => (
                self.check_issue(issue, first_receipt.id, &proof).await?,
                TitleOrigin::Issue,
            ),
            None => (
                self.fetch_genesis_title(first_receipt.id).await?,
                TitleOrigin::Genesis,
            ),
        };
        for segment in segments {
            check_segment(title, &segment)?;
            title = Title::new(segment.0.holder, None);
            changes.extend(segment.1);
        }
        check_times(&changes, &proof)?;
        Ok(ChainOfTitle {
            proof,
            changes,
            origin,
        })
    }

    /// Returns the segments of the receipt of `proof` and of its ancestors, oldest first.
    async fn fetch_segments(&self, proof: &ReceiptProof) -> Result<Vec<Segment>, ReadError> {
        let (mut receipt, mut segments, mut later_split) = (proof.receipt, Vec::new(), None);
        loop {
            let id = receipt.id;
            let mut changes = self
                .fetch_changes_until(&receipt, proof.state.height)
                .await?;
            let is_ancestor = receipt.terms_index == proof.receipt.terms_index
                && later_split.is_none_or(|split| changes.last() == Some(&split));
            ReadError::require(is_ancestor, || {
                format!("receipt {} is not a part of receipt {id}", proof.receipt.id)
            })?;
            let parent = (changes.first().filter(|first| first.parts.contains(&id)))
                .and_then(|split| split.receipt)
                .filter(|parent| *parent < id);
            later_split = parent.map(|_| changes.remove(0));
            segments.push((receipt, changes));
            let Some(parent) = parent else {
                segments.reverse();
                return Ok(segments);
            };
            // The record of a split receipt never changes again.
            let target = ProofTarget::NotBefore(proof.checkpoint.period);
            receipt = self.fetch_proof(parent, target).await?.receipt;
        }
    }

    /// Returns the changes of `receipt` up to `last_height`, with the one that created it.
    async fn fetch_changes_until(
        &self,
        receipt: &Receipt,
        last_height: Height,
    ) -> Result<Vec<Change>, ReadError> {
        let (mut changes, mut cursor, limit) = (Vec::new(), None, Some(MAX_PAGE_CHANGES));
        loop {
            let page = self
                .fetch_receipt_changes(receipt.id, PageQuery { cursor, limit }, last_height)
                .await?;
            changes.extend(page.changes);
            if !page.has_more || changes.len() > receipt.version as usize {
                return Ok(changes);
            }
            cursor = Some(page.next_cursor);
        }
    }

    /// Returns the title that `issue` gave to receipt `id`, which has the terms of `proof`.
    async fn check_issue(
        &self,
        issue: &Change,
        id: ReceiptId,
        proof: &ReceiptProof,
    ) -> Result<Title, ReadError> {
        check_terms(issue, &proof.terms.text.0)?;
        let target = ProofTarget::NotBefore(proof.checkpoint.period);
        let site = self.fetch_site_proof(proof.receipt.site, target).await?;
        let warehouse = site.leaf.warehouse;
        let is_valid =
            (issue.signer, issue.receipt, issue.version) == (warehouse, Some(id), Some(0));
        let holder = issue.holder.filter(|_| is_valid).ok_or_else(|| {
            ReadError::Inconsistent(format!(
                "expected the issue of receipt {id} by warehouse {warehouse}"
            ))
        })?;
        Ok(Title::new(holder, issue.pledgee))
    }

    /// Returns the title of receipt `id` in the generated state of a test registry.
    async fn fetch_genesis_title(&self, id: ReceiptId) -> Result<Title, ReadError> {
        let select = |info: InfoResponse| info.test_state;
        let holder = (self.fetch_agreed_json("/v1/info", select).await?)
            .filter(|state| id.0 < state.receipt_count)
            .and_then(|state| id.0.checked_rem(state.account_count.into()))
            .ok_or_else(|| {
                ReadError::Inconsistent(format!("the history has no issue of receipt {id}"))
            })?;
        Ok(Title::new(AccountId(holder as u32), None))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn refuse_changes_that_do_not_lead_to_record() {
        let receipt: Receipt = from_value(json!({
            "id": 7, "holder": 9, "pledgee": 20, "quantity": 1, "version": 3, "terms_index": 7,
            "site": 0, "commodity": 0, "unit": "gram", "status": "active",
        }))
        .unwrap();
        let build_change = |version: u32, signer: u32, kind: &str, role: &str, to: u32| -> Change {
            from_value(json!({
                "cursor": 0, "height": 1, "timestamp_ms": 0, "request_id": "00".repeat(32),
                "signer": signer, "kind": kind, "receipt": 7, "version": version, role: to,
            }))
            .unwrap()
        };
        let transfer = |version, from, to| build_change(version, from, "transfer", "holder", to);
        let pledge = |version, from, to| build_change(version, from, "pledge", "pledgee", to);
        let check = |changes| check_segment(Title::new(AccountId(7), None), &(receipt, changes));
        assert_eq!(
            check(vec![transfer(1, 7, 8), transfer(2, 8, 9), pledge(3, 9, 20)]),
            Ok(())
        );
        for changes in [
            vec![transfer(1, 7, 9), pledge(3, 9, 20)],
            vec![transfer(1, 7, 9), pledge(2, 9, 20)],
            vec![transfer(2, 7, 9), pledge(3, 9, 20)],
            vec![transfer(1, 7, 9), transfer(2, 9, 8), pledge(3, 8, 20)],
            vec![transfer(1, 7, 8), transfer(2, 8, 9), pledge(3, 9, 21)],
            vec![transfer(1, 7, 8), transfer(2, 8, 8), transfer(3, 8, 9)],
            vec![transfer(1, 7, 6), transfer(2, 8, 9), pledge(3, 9, 20)],
            vec![pledge(1, 7, 8), transfer(2, 8, 9), pledge(3, 9, 20)],
        ] {
            assert!(check(changes.clone()).is_err(), "{changes:?}");
        }
    }
}
