//! The issues and the new accounts of a deal that their sites would reject.

use std::collections::BTreeMap;

use vidalia_client::{Client, ProofTarget};
use vidalia_crypto::is_valid_account_key;
use vidalia_types::{
    AccountId, Deal, DealStep, Issuance, Operation, Outcome, PublicKey, Receipt, ReceiptId, Site,
    SiteId, StateSummary,
    limits::{MAX_QUANTITY, MAX_TERMS_BYTES},
};

use super::effects::build_issued_receipt;
use crate::{error::Result, issuer::count_issuable_receipts};

/// A site during the deal.
struct SiteTrial {
    site: Site,
    /// The number of further receipts that its quota allows, as far as the deal needs them.
    issuable_count: u64,
}

fn require(condition: bool, outcome: Outcome) -> Result<(), Outcome> {
    condition.then_some(()).ok_or(outcome)
}

impl SiteTrial {
    fn issue_receipt(&mut self, signer: AccountId, issuance: &Issuance) -> Result<(), Outcome> {
        self.site.check_issuer(signer, issuance.serial)?;
        require(
            issuance.terms.0.len() <= MAX_TERMS_BYTES,
            Outcome::InvalidOperation,
        )?;
        require(
            (1..=MAX_QUANTITY).contains(&issuance.quantity),
            Outcome::InvalidQuantity,
        )?;
        self.issuable_count = (self.issuable_count.checked_sub(1)).ok_or(Outcome::QuotaExceeded)?;
        self.site.next_serial += 1;
        self.site.add_outstanding(&build_issued_receipt(issuance))
    }

    /// It does not refuse the published keys of test registries.
    fn open_account(
        &mut self,
        key: &PublicKey,
        recovery_key: &Option<PublicKey>,
    ) -> Result<(), Outcome> {
        let site = &mut self.site;
        require(site.limits.is_active, Outcome::SiteInactive)?;
        require(
            site.account_count < site.limits.account_quota,
            Outcome::QuotaExceeded,
        )?;
        site.account_count += 1;
        let are_keys_valid = recovery_key.iter().chain([key]).all(is_valid_account_key);
        require(are_keys_valid, Outcome::InvalidKey)
    }
}

/// Returns each site at which `deal` issues or opens an account.
async fn fetch_sites(
    client: &Client,
    deal: &Deal,
    (state, target): (&StateSummary, ProofTarget),
) -> Result<BTreeMap<SiteId, SiteTrial>> {
    let (mut sites, mut issue_counts) = (BTreeMap::<SiteId, Site>::new(), BTreeMap::new());
    for DealStep {
        account, operation, ..
    } in deal.iterate_steps()
    {
        let proof = match operation {
            Some(Operation::Issue(issuance)) if u64::from(issuance.site.0) < state.sites.size => {
                *issue_counts.entry(issuance.site).or_insert(0) += 1;
                match sites.contains_key(&issuance.site) {
                    true => None,
                    false => Some(client.fetch_site_proof(issuance.site, target).await?),
                }
            }
            Some(Operation::OpenAccount { .. })
                if u64::from(account.0) < state.accounts.size
                    && sites.values().all(|site| site.warehouse != account) =>
            {
                let proof = client.fetch_account_proof(account, target).await?;
                client.find_warehouse_site(&proof).await?
            }
            Some(
                Operation::Transfer { .. }
                | Operation::Pledge { .. }
                | Operation::Release { .. }
                | Operation::Enforce { .. }
                | Operation::Split { .. }
                | Operation::Cancel { .. }
                | Operation::Issue(_)
                | Operation::OpenAccount { .. }
                | Operation::RotateKey { .. }
                | Operation::Governance(_)
                | Operation::After(_),
            )
            | None => None,
        };
        sites.extend(proof.map(|proof| (proof.leaf.id, proof.leaf)));
    }
    let mut trials = BTreeMap::new();
    for (id, site) in sites {
        let issue_count = issue_counts.get(&id).copied().unwrap_or(0);
        let issuable_count = count_issuable_receipts(client, &site, issue_count).await?;
        trials.insert(
            id,
            SiteTrial {
                site,
                issuable_count,
            },
        );
    }
    Ok(trials)
}

/// Returns the first step of `deal` that a site would reject. `receipts` has those that it names.
pub(super) async fn find_site_rejection(
    client: &Client,
    deal: &Deal,
    receipts: &BTreeMap<ReceiptId, Receipt>,
    (state, target): (&StateSummary, ProofTarget),
) -> Result<Option<(usize, Outcome)>> {
    let mut trials = fetch_sites(client, deal, (state, target)).await?;
    let mut apply_step = |step: DealStep| match step.operation {
        Some(Operation::Issue(issuance)) => (trials.get_mut(&issuance.site))
            .ok_or(Outcome::UnknownSite)?
            .issue_receipt(step.account, issuance),
        Some(Operation::OpenAccount { key, recovery_key }) => (trials.values_mut())
            .find(|trial| trial.site.warehouse == step.account)
            .ok_or(Outcome::NotWarehouse)?
            .open_account(key, recovery_key),
        Some(Operation::Cancel { receipt }) => {
            if let Some(receipt) = receipts.get(&receipt.id)
                && let Some(trial) = trials.get_mut(&receipt.site)
                && trial.site.subtract_outstanding(receipt).is_ok()
            {
                trial.issuable_count += 1;
            }
            Ok(())
        }
        Some(
            Operation::Transfer { .. }
            | Operation::Pledge { .. }
            | Operation::Release { .. }
            | Operation::Enforce { .. }
            | Operation::Split { .. }
            | Operation::RotateKey { .. }
            | Operation::Governance(_)
            | Operation::After(_),
        )
        | None => Ok(()),
    };
    Ok((deal.iterate_steps()).find_map(|step| Some((step.index, apply_step(step).err()?))))
}
