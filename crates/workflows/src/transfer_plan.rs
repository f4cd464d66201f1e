//! Compares the rows of a file of transfers with the registry.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use vidalia_book::{Row, RowError, Transfer};
use vidalia_client::{DownloadWindow, ProofTarget, ProvedRecord, ReadError};
use vidalia_types::{
    AccountId, AccountProof, Consent, LEDGER_ACCOUNT, Outcome, Receipt, ReceiptId, ReceiptStatus,
    SignerRole,
    api::ErrorCode,
    queries::{Change, ChangeKind, TitleQuery},
};

use crate::{
    Context,
    authorities::ConsentList,
    error::Result,
    get_variant_name,
    issued_numbers::IssuedNumbers,
    problems::{CHUNK_ROWS, Problems},
};

/// Number of chains of title that are fetched together.
const CHUNK_TITLES: usize = 32;

/// A row and the receipt that it names.
#[derive(Clone, Copy)]
pub struct ResolvedRow<'a> {
    pub row: &'a Row<Transfer>,
    pub id: ReceiptId,
}

pub struct Planner<'a> {
    pub context: Context<'a>,
    /// Rows whose receipt has reached its recipient.
    pub existing_count: usize,
    pub problems: Problems,
}

/// Returns why `signer` cannot transfer `receipt`.
fn find_transfer_error(receipt: &Receipt, signer: AccountId) -> Option<String> {
    if receipt.status != ReceiptStatus::Active {
        return Some(format!("it is {}", get_variant_name(&receipt.status)));
    }
    let outcome = SignerRole::Holder.check_signer(receipt, signer).err()?;
    Some(match (outcome, receipt.holder, receipt.pledgee) {
        (_, LEDGER_ACCOUNT, _) => "the registrar has put it on hold".to_owned(),
        (Outcome::Pledged, _, Some(LEDGER_ACCOUNT)) => "it is locked for a deal".to_owned(),
        (Outcome::Pledged, _, Some(pledgee)) => format!("it is pledged to account {pledgee}"),
        (_, holder, _) => format!("account {holder} holds it, not account {signer}"),
    })
}

impl Planner<'_> {
    pub fn add_error(&mut self, row: &Row<Transfer>, message: impl std::fmt::Display) {
        let number = row.value.receipt_number.as_deref().unwrap_or_default();
        self.problems.rows.push(match row.value.id {
            Some(id) => RowError::new(row.line, "receipt", id, message),
            None => RowError::new(row.line, "receipt_number", number, message),
        });
    }

    /// Returns the `rows` that name distinct receipts which exist in the state of `signer`.
    pub async fn resolve_rows<'a>(
        &mut self,
        rows: &'a [Row<Transfer>],
        signer: &AccountProof,
    ) -> Result<Vec<ResolvedRow<'a>>> {
        let client = self.context.client;
        let (mut site_numbers, mut first_lines) = (BTreeMap::new(), BTreeMap::new());
        let mut resolved = Vec::new();
        for row in rows {
            let Transfer { id, site, to, .. } = row.value;
            if u64::from(to.0) >= signer.state.accounts.size {
                let error = RowError::new(row.line, "to", to, "the account does not exist");
                self.problems.rows.push(error);
            }
            if let (None, Some(site)) = (id, site)
                && u64::from(site.0) < signer.state.sites.size
                && !site_numbers.contains_key(&site)
            {
                let target = ProofTarget::NotBefore(signer.checkpoint.period);
                let proof = client.fetch_site_proof(site, target).await?;
                site_numbers.insert(site, IssuedNumbers::fetch_all(self.context, &proof).await?);
            }
            let lookup = (site.filter(|_| id.is_none()))
                .and_then(|site| site_numbers.get(&site))
                .zip(row.value.receipt_number.as_deref());
            if lookup.is_some_and(|(numbers, number)| numbers.is_repeated(number)) {
                let message = "the site has issued this number more than once; name the receipt by receipt_id";
                self.add_error(row, message);
                continue;
            }
            let Some(id) = (id.filter(|id| id.0 < signer.state.receipts.size)).or_else(|| {
                lookup.and_then(|(numbers, number)| Some(numbers.find_receipt(number)?.id))
            }) else {
                self.add_error(row, "the receipt does not exist");
                continue;
            };
            match *first_lines.entry(id).or_insert(row.line) {
                line if line == row.line => resolved.push(ResolvedRow { row, id }),
                line => self.add_error(
                    row,
                    format!("line {line} has the same receipt; delete one of them"),
                ),
            }
        }
        Ok(resolved)
    }

    /// Returns the `rows` that are possible and not yet done at `target`, each with its receipt.
    pub async fn plan_rows<'a>(
        &mut self,
        rows: &[ResolvedRow<'a>],
        target: ProofTarget,
    ) -> Result<Vec<(ResolvedRow<'a>, Receipt)>> {
        let (mut possible, mut impossible) = (Vec::new(), Vec::new());
        let window = DownloadWindow::default();
        for (index, chunk) in rows.chunks(CHUNK_ROWS).enumerate() {
            let done_count = (index * CHUNK_ROWS) as u64;
            (self.context.observer).report_progress(
                "receipts verified",
                done_count,
                rows.len() as u64,
            );
            let ids = Vec::from_iter(chunk.iter().map(|resolved| resolved.id));
            let proofs = self.context.client.fetch_records(&ids, target).await?;
            for (&resolved, proof) in chunk.iter().zip(proofs) {
                let (row, receipt) = (resolved.row, &proof.receipt);
                if let Some(error) = row.value.find_mismatch(row.line, receipt, &proof.terms) {
                    self.problems.rows.push(error);
                    continue;
                }
                match find_transfer_error(receipt, self.context.account) {
                    // A retired record keeps its last holder, to whom nothing may have moved.
                    _ if receipt.holder == row.value.to
                        && receipt.status == ReceiptStatus::Active =>
                    {
                        self.existing_count += 1
                    }
                    None => possible.push((resolved, *receipt)),
                    // A sale and a resale or retirement take two versions.
                    Some(error)
                        if receipt.holder == self.context.account || receipt.version < 2 =>
                    {
                        self.add_error(row, error)
                    }
                    Some(error) => impossible.push((row, proof, error)),
                }
            }
            for titles in std::mem::take(&mut impossible).chunks(CHUNK_TITLES) {
                let lookups = titles
                    .iter()
                    .map(|(_, proof, _)| window.run_page(self.find_last_buyer(proof)));
                for ((row, _, error), buyer) in titles.iter().zip(join_all(lookups).await) {
                    match buyer {
                        Ok(Some(buyer)) if buyer == row.value.to => self.existing_count += 1,
                        Ok(_) => self.add_error(row, error),
                        Err(ReadError::Refused(refusal)) if matches!(refusal.code, ErrorCode::PeriodExpired | ErrorCode::Disabled) => self.add_error(
                            row,
                            format!("{error}, and the history that shows whether you transferred it is pruned or not indexed; delete the row"),
                        ),
                        Err(failure) => return Err(failure.into()),
                    }
                }
            }
        }
        let Context {
            client, account, ..
        } = self.context;
        let recipients = possible.iter().map(|(resolved, _)| resolved.row.value.to);
        let consents =
            ConsentList::fetch_consents(client, account, recipients.collect(), target).await?;
        possible.retain(|(ResolvedRow { row, .. }, _)| {
            let refusal = consents.find_refusal(row.value.to, Consent::TRANSFERS);
            let error = refusal.map(|message| RowError::new(row.line, "to", row.value.to, message));
            self.problems.rows.extend(error);
            refusal.is_none()
        });
        Ok(possible)
    }

    /// Returns the account to which the signer last transferred the receipt of `proof`, unless it has
    /// come back since. Reads the title backwards only that far, because older history may be pruned.
    async fn find_last_buyer(&self, proof: &ProvedRecord) -> Result<Option<AccountId>, ReadError> {
        let (id, mut target) = (proof.receipt.id, ProofTarget::NotBefore(proof.period));
        let expected = (ChangeKind::Transfer, Some(id), self.context.account);
        let mut query = TitleQuery::default();
        loop {
            let (page, walk) = (self.context.client)
                .fetch_title_page(id, query, target)
                .await?;
            let mut changes = (page.requests.iter()).flat_map(|entry| entry.request.list_changes());
            let is_return = |change: &Change| {
                (change.receipt, change.holder) == (Some(id), Some(self.context.account))
            };
            let is_sale =
                |change: &Change| (change.kind, change.receipt, change.signer) == expected;
            if let Some(change) = changes.rfind(|change| is_sale(change) || is_return(change)) {
                return Ok(change.holder.filter(|_| !is_return(&change)));
            }
            let Some(reached) = walk
                .0
                .filter(|reached| reached.id == id && reached.version > 0)
            else {
                return Ok(None);
            };
            target = ProofTarget::NotBefore(page.current.checkpoint.period);
            query = TitleQuery {
                version: Some(reached.version),
                last_height: (page.requests.first()).map(|entry| entry.request.block.height),
            };
        }
    }
}
