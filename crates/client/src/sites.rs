//! Verified reads of sites, accounts and the receipts that a site issued.

use serde::de::DeserializeOwned;
use vidalia_types::{
    AccountId, AccountProof, LeafProof, ReceiptProof, SiteId, SiteProof,
    api::{ProofsResponse, ReceiptsRequest},
    encode,
    queries::SerialRange,
};
use vidalia_verify::{Freshness, GroupKey, VerifyError, verify_account_proof, verify_site_proof};

use crate::{
    Client, ProofTarget, ReadError,
    failover::driver::Verdict,
    freshness::PeriodSelector,
    read_exchange::Read,
    transport::{Call, WAIT_MS, parse_binary, parse_json},
};

impl Client {
    /// Returns a verified proof of site `id`, with its limits and outstanding totals.
    pub async fn fetch_site_proof(
        &self,
        id: SiteId,
        target: ProofTarget,
    ) -> Result<SiteProof, ReadError> {
        let verify = |key: &_, proof: &_, freshness| verify_site_proof(key, proof, id, freshness);
        self.fetch_leaf_proof(&format!("/v1/sites/{id}/proof"), target, verify)
            .await
    }

    /// Returns a verified proof of the keys of account `id`.
    pub async fn fetch_account_proof(
        &self,
        id: AccountId,
        target: ProofTarget,
    ) -> Result<AccountProof, ReadError> {
        let verify =
            |key: &_, proof: &_, freshness| verify_account_proof(key, proof, id, freshness);
        self.fetch_leaf_proof(&format!("/v1/accounts/{id}/proof"), target, verify)
            .await
    }

    async fn fetch_leaf_proof<T: DeserializeOwned>(
        &self,
        path: &str,
        target: ProofTarget,
        verify: impl Fn(&GroupKey, &LeafProof<T>, Freshness) -> Result<(), VerifyError>,
    ) -> Result<LeafProof<T>, ReadError> {
        let build_read = |selector: PeriodSelector| Read::from_path(&selector.build_path(path));
        self.run_proved_read(target, build_read, |selector, body| {
            let proof: LeafProof<T> = parse_json(body).map_err(Verdict::Invalid)?;
            let period = selector
                .check_period(proof.checkpoint.period)
                .map_err(Verdict::Invalid)?;
            verify(
                self.get_verifier().get_group_key(),
                &proof,
                Freshness::Period(period),
            )
            .map_err(|error| Verdict::Invalid(error.to_string()))?;
            Ok((proof, period))
        })
        .await
    }

    /// Returns a proof of the site whose warehouse is `account`, or `None` if it is proved that
    /// there is none. Warehouse ids ascend with site ids, so this is a binary search.
    pub async fn find_warehouse_site(
        &self,
        account: &AccountProof,
    ) -> Result<Option<SiteProof>, ReadError> {
        let target = ProofTarget::Period(account.checkpoint.period);
        let mut ids = 0..account.state.sites.size as u32;
        while !ids.is_empty() {
            let middle = ids.start.midpoint(ids.end);
            let proof = self.fetch_site_proof(SiteId(middle), target).await?;
            match proof.leaf.warehouse.cmp(&account.leaf.id) {
                std::cmp::Ordering::Less => ids.start = middle + 1,
                std::cmp::Ordering::Greater => ids.end = middle,
                std::cmp::Ordering::Equal => return Ok(Some(proof)),
            }
        }
        Ok(None)
    }

    /// Returns, for each serial of `serials`, which is not empty, a verified proof of the receipt
    /// that `site` issued under that serial.
    ///
    /// The parts of a split have the terms of that receipt too. Unless the proof tells them apart,
    /// the id is one on which more operators agree than can be faulty.
    pub async fn fetch_issued_proofs(
        &self,
        site: SiteId,
        serials: SerialRange,
        target: ProofTarget,
    ) -> Result<Vec<ReceiptProof>, ReadError> {
        let candidates = self.fetch_terms_proofs(site, serials, target).await?;
        // An issued id is at least its terms index, and the id of a part is greater.
        if (candidates.iter()).all(|proof| proof.receipt.id.0 == u64::from(proof.terms.index)) {
            return Ok(candidates);
        }
        let (
            period,
            SerialRange {
                first_serial,
                count,
            },
        ) = (candidates[0].checkpoint.period, serials);
        let path = format!(
            "/v1/sites/{site}/serials?first_serial={first_serial}&count={count}\
             &min_period={period}&wait_ms={WAIT_MS}"
        );
        let ids = self
            .fetch_agreed_json(&path, |list: ReceiptsRequest| list.receipts)
            .await?;
        if candidates.iter().map(|proof| &proof.receipt.id).eq(&ids) {
            return Ok(candidates);
        }
        let proofs = self.fetch_proofs(&ids, ProofTarget::Period(period)).await?;
        let get_index = |proof: &ReceiptProof| proof.terms.index;
        let has_terms = proofs
            .iter()
            .map(get_index)
            .eq(candidates.iter().map(get_index));
        ReadError::require(has_terms, || {
            format!("the listed receipts lack the terms of {serials:?} of site {site}")
        })?;
        Ok(proofs)
    }

    /// Returns, for each serial of `serials`, a verified proof of any receipt with its terms.
    async fn fetch_terms_proofs(
        &self,
        site: SiteId,
        serials: SerialRange,
        target: ProofTarget,
    ) -> Result<Vec<ReceiptProof>, ReadError> {
        let build_read = |selector: PeriodSelector| {
            let path = selector.build_path(&format!("/v1/sites/{site}/proofs"));
            Read::new(Call::build_post(path, encode(&serials)))
        };
        self.run_proved_read(target, build_read, |selector, body| {
            let ProofsResponse { proofs } = parse_binary(body).map_err(Verdict::Invalid)?;
            let expected = (serials.first_serial..=u64::MAX)
                .take(serials.count as usize)
                .map(|serial| (site, serial));
            if proofs.is_empty()
                || !proofs
                    .iter()
                    .map(|proof| (proof.terms.site, proof.terms.serial))
                    .eq(expected)
            {
                return Err(Verdict::Invalid(format!(
                    "expected the terms of {serials:?} of site {site}"
                )));
            }
            let ids = Vec::from_iter(proofs.iter().map(|proof| proof.receipt.id));
            let period = self.verify_proofs(&ids, &proofs, selector);
            Ok((proofs, period.map_err(Verdict::Invalid)?))
        })
        .await
    }
}
