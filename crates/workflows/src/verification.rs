//! Offline verification of a document of any kind against a [`Claim`].

use std::{
    collections::BTreeSet,
    io::{self, Read},
};

use serde_json::value::RawValue;
use vidalia_types::{
    AccountProof, Acknowledgment, Receipt, ReceiptId, ReceiptProof, RequestId, SiteProof,
};
use vidalia_verify::{
    BatchProof, BlockProof, Expectation, Freshness, Holding, MAX_DOCUMENT_BYTES,
    MAX_LARGE_DOCUMENT_BYTES, RequestProof, Title, Verifier, VerifyError, check_block_list,
    check_receipt_accounts, check_unencumbered, parse_document, parse_large_document,
    verify_account_proof, verify_site_proof,
};

use crate::{
    claim::{Claim, ClaimError, DocumentKind, build_malformed_error},
    portfolio::SpooledPortfolio,
};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A document that is authentic and establishes its claim.
#[derive(Debug)]
pub enum VerifiedDocument {
    Receipt(Box<ReceiptProof>),
    Title(Box<Title>),
    /// The record of a title at `time_ms`.
    PastReceipt {
        title: Box<Title>,
        receipt: Receipt,
        time_ms: u64,
    },
    Portfolio(Box<SpooledPortfolio>),
    Batch(Box<BatchProof>),
    /// One or more proofs, of distinct receipts by ascending id.
    Block(Vec<BlockProof>),
    Request(Box<RequestProof>),
    Acknowledgment(Box<Acknowledgment>),
    Site(Box<SiteProof>),
    Account(Box<AccountProof>),
    /// Distinct requests, or all sites of one checkpoint.
    List(Vec<Self>),
}

#[derive(Debug, thiserror::Error)]
pub enum DocumentError {
    #[error(transparent)]
    Claim(#[from] ClaimError),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    /// A failure of the input or of a temporary file.
    #[error(transparent)]
    Io(#[from] io::Error),
}

type Result<T = VerifiedDocument, E = DocumentError> = std::result::Result<T, E>;

impl VerifiedDocument {
    pub fn get_kind(&self) -> DocumentKind {
        match self {
            Self::Receipt(_) => DocumentKind::Receipt,
            Self::Title(_) | Self::PastReceipt { .. } => DocumentKind::Title,
            Self::Portfolio(_) => DocumentKind::Portfolio,
            Self::Batch(_) => DocumentKind::Batch,
            Self::Block(_) => DocumentKind::Block,
            Self::Request(_) => DocumentKind::Request,
            Self::Acknowledgment(_) => DocumentKind::Acknowledgment,
            Self::Site(_) => DocumentKind::Site,
            Self::Account(_) => DocumentKind::Account,
            Self::List(_) => DocumentKind::List,
        }
    }
}

/// Verifies the JSON of `input` at the Unix time `now_ms`. Of a list, it verifies the proof of
/// `claim.request`, `claim.site` or `claim.receipt`, or else all. A portfolio may have any size.
///
/// `site_document` is the JSON of the site proof that accompanies a receipt or title proof. A claim with
/// [`Claim::find_site_option`] fails without it.
pub fn verify_document(
    verifier: &Verifier,
    mut input: impl Read,
    site_document: Option<&[u8]>,
    claim: &Claim,
    now_ms: u64,
) -> Result {
    let check = DocumentCheck {
        verifier,
        site_document,
        claim,
        freshness: claim.get_freshness(now_ms),
    };
    let (mut content, small_limit) = (Vec::new(), BYTE_ORDER_MARK.len() + MAX_DOCUMENT_BYTES);
    (input.by_ref().take(small_limit as u64 + 1)).read_to_end(&mut content)?;
    let start = BYTE_ORDER_MARK.len() * usize::from(content.starts_with(BYTE_ORDER_MARK));
    // No other large document takes an account.
    if content.len() > small_limit && claim.account.is_some() {
        claim.check_options(DocumentKind::Portfolio)?;
        return check.verify_portfolio(content[start..].chain(input));
    }
    (input.take(MAX_LARGE_DOCUMENT_BYTES as u64)).read_to_end(&mut content)?;
    let bytes = &content[start..];
    let document: &RawValue = serde_json::from_slice(bytes).map_err(build_malformed_error)?;
    match serde_json::from_str::<Vec<&RawValue>>(document.get()) {
        Ok(list) => check.verify_list(&list),
        Err(_) => check.verify_object(bytes),
    }
}

struct DocumentCheck<'a> {
    verifier: &'a Verifier,
    site_document: Option<&'a [u8]>,
    claim: &'a Claim,
    freshness: Freshness,
}

/// Returns `subject`, which a document of `kind` requires as `option`.
fn require_option<T>(kind: DocumentKind, option: &'static str, subject: Option<T>) -> Result<T> {
    Ok(subject.ok_or(ClaimError::MissingOption { kind, option })?)
}

fn build_site_error(&Receipt { id, site, .. }: &Receipt, option: &str) -> VerifyError {
    VerifyError::Incomplete(format!(
        "--{option} requires a proof of site {site} at the checkpoint of receipt {id}; run \
         `vidalia prove --receipt {id} --output FILE` and keep FILE.site beside FILE, or add --block \
         for a single file"
    ))
}

impl DocumentCheck<'_> {
    fn verify_object(&self, bytes: &[u8]) -> Result {
        let (kind, claim) = (DocumentKind::detect_kind(bytes)?, self.claim);
        claim.check_options(kind)?;
        let (verifier, freshness) = (self.verifier, self.freshness);
        Ok(match kind {
            DocumentKind::Receipt => {
                let (expectation, proof) = (self.build_expectation(kind)?, parse_document(bytes)?);
                verifier.verify_receipt_proof(&proof, &expectation)?;
                self.check_site(&proof)?;
                VerifiedDocument::Receipt(proof.into())
            }
            DocumentKind::Title => self.verify_title(bytes)?,
            DocumentKind::Portfolio => self.verify_portfolio(bytes)?,
            DocumentKind::Batch => self.verify_batch(bytes)?,
            DocumentKind::Block => self.verify_blocks(vec![parse_large_document(bytes)?])?,
            DocumentKind::Request => {
                let id = require_option(kind, "request", claim.request)?;
                self.verify_request(bytes, Some(id))?
            }
            DocumentKind::Acknowledgment => {
                let id = require_option(kind, "request", claim.request)?;
                let acknowledgment = parse_document(bytes)?;
                verifier.verify_acknowledgment(&acknowledgment, &id)?;
                VerifiedDocument::Acknowledgment(acknowledgment.into())
            }
            DocumentKind::Site => {
                require_option(kind, "site", claim.site)?;
                self.verify_site(bytes)?
            }
            DocumentKind::Account => {
                let id = require_option(kind, "account", claim.account)?;
                let proof = parse_document(bytes)?;
                verify_account_proof(verifier.get_group_key(), &proof, id, freshness)?;
                VerifiedDocument::Account(proof.into())
            }
            DocumentKind::List => unreachable!("an object is no list"),
        })
    }

    fn build_expectation(&self, kind: DocumentKind) -> Result<Expectation> {
        Ok(Expectation {
            receipt: require_option(kind, "receipt", self.claim.receipt)?,
            holder: self.claim.holder,
            pledgee: self.claim.pledgee,
            freshness: self.freshness,
        })
    }

    fn verify_portfolio(&self, input: impl Read) -> Result {
        let account = require_option(DocumentKind::Portfolio, "account", self.claim.account)?;
        let portfolio =
            SpooledPortfolio::verify_input(self.verifier, input, account, self.freshness)??;
        Ok(VerifiedDocument::Portfolio(portfolio.into()))
    }

    /// Applies the claim to the verified `proof` and to its site at the same checkpoint, if it needs that.
    fn check_site(&self, proof: &ReceiptProof) -> Result<()> {
        let Some(option) = self.claim.find_site_option() else {
            return Ok(());
        };
        let (receipt, checkpoint) = (&proof.receipt, &proof.checkpoint);
        (self.claim.get_seller()).map_or(Ok(()), |holder| check_unencumbered(receipt, holder))?;
        let build_error = || build_site_error(receipt, option);
        let site_proof: SiteProof = parse_document(self.site_document.ok_or_else(build_error)?)?;
        if (site_proof.leaf.id, &site_proof.checkpoint) != (receipt.site, checkpoint) {
            return Err(build_error().into());
        }
        let key = self.verifier.get_group_key();
        verify_site_proof(key, &site_proof, receipt.site, self.freshness)?;
        let (terms, site) = (&proof.terms, &site_proof.leaf);
        self.check_holdings(
            [Holding {
                receipt,
                terms,
                site,
            }]
            .into_iter(),
        )
    }

    /// Fails under `claim.is_unencumbered`, because no proof shows the site of the past record `receipt`.
    fn refuse_title_seller(&self, receipt: &Receipt) -> Result<(), VerifyError> {
        self.claim.get_seller().map_or(Ok(()), |holder| {
            check_unencumbered(receipt, holder)?;
            Err(build_site_error(receipt, "unencumbered"))
        })
    }

    fn verify_title(&self, bytes: &[u8]) -> Result {
        let expectation = self.build_expectation(DocumentKind::Title)?;
        let proof = parse_large_document(bytes)?;
        let Some(time_ms) = self.claim.at_ms else {
            let title = self.verifier.verify_title_proof(proof, &expectation)?;
            self.check_site(&title.proof.current)?;
            return Ok(VerifiedDocument::Title(title.into()));
        };
        let (title, receipt) = (self.verifier).verify_title_at(proof, &expectation, time_ms)?;
        self.refuse_title_seller(&receipt)?;
        Ok(VerifiedDocument::PastReceipt {
            title: title.into(),
            receipt,
            time_ms,
        })
    }

    /// Returns the ids of `holdings` and that of the claim, which a proof must have exactly.
    fn list_ids<'a>(&self, holdings: impl Iterator<Item = Holding<'a>>) -> Vec<ReceiptId> {
        let ids = holdings.map(|holding| holding.receipt.id);
        ids.chain(self.claim.receipt).collect()
    }

    /// Applies `holder` and `pledgee` to `claim.receipt`, or else to each of `holdings`.
    fn check_holdings<'a>(&self, holdings: impl Iterator<Item = Holding<'a>>) -> Result<()> {
        let (claim, mut holdings) = (self.claim, holdings.peekable());
        if holdings.peek().is_none() {
            let message = "expected at least one receipt".to_owned();
            return Err(VerifyError::Incomplete(message).into());
        }
        for holding in holdings {
            if claim.receipt.is_none_or(|id| id == holding.receipt.id) {
                check_receipt_accounts(holding.receipt, claim.holder, None)?;
                (claim.pledgee).map_or(Ok(()), |pledgee| holding.check_collateral(pledgee))?;
                (claim.get_seller()).map_or(Ok(()), |holder| holding.check_unencumbered(holder))?;
            }
        }
        Ok(())
    }

    fn verify_batch(&self, bytes: &[u8]) -> Result {
        let proof: BatchProof = parse_large_document(bytes)?;
        let ids = self.list_ids(proof.iterate_holdings());
        (self.verifier).verify_batch_proof(&proof, &ids, self.freshness)?;
        self.check_holdings(proof.iterate_holdings())?;
        Ok(VerifiedDocument::Batch(proof.into()))
    }

    /// Verifies the one of `proofs` that has `claim.receipt`, or else all.
    fn verify_blocks(&self, mut proofs: Vec<BlockProof>) -> Result {
        let freshness = self.claim.get_block_freshness()?;
        if let Some(id) = self.claim.receipt {
            let index = (proofs.iter()).position(|proof| proof.find_holding(id).is_some());
            proofs = vec![proofs.swap_remove(index.unwrap_or(0))];
        }
        for proof in &proofs {
            let ids = self.list_ids(proof.iterate_holdings());
            self.verifier.verify_block_proof(proof, &ids, freshness)?;
        }
        let iterate_holdings = || proofs.iter().flat_map(BlockProof::iterate_holdings);
        if !iterate_holdings().is_sorted_by(|left, right| left.receipt.id < right.receipt.id) {
            return Err(build_malformed_error("expected receipts by strictly ascending id").into());
        }
        check_block_list(proofs.iter())?;
        self.check_holdings(iterate_holdings())?;
        Ok(VerifiedDocument::Block(proofs))
    }

    /// Verifies the proof of request `id`, or else of any request.
    fn verify_request(&self, bytes: &[u8], id: Option<RequestId>) -> Result {
        let proof: RequestProof = parse_large_document(bytes)?;
        let id = id.unwrap_or(proof.request.result.request_id);
        self.verifier.verify_request_proof(&proof, &id)?;
        Ok(VerifiedDocument::Request(proof.into()))
    }

    /// Verifies the proof of `claim.site`, or else of any site.
    fn verify_site(&self, bytes: &[u8]) -> Result {
        let proof: SiteProof = parse_document(bytes)?;
        let id = self.claim.site.unwrap_or(proof.leaf.id);
        verify_site_proof(self.verifier.get_group_key(), &proof, id, self.freshness)?;
        Ok(VerifiedDocument::Site(proof.into()))
    }

    fn verify_list_item(&self, bytes: &[u8]) -> Result {
        let kind = DocumentKind::detect_kind(bytes)?;
        if ![DocumentKind::Request, DocumentKind::Site].contains(&kind) {
            return Err(build_malformed_error(MIXED_LIST).into());
        }
        self.claim.check_options(kind)?;
        match kind {
            DocumentKind::Site => self.verify_site(bytes),
            _ => self.verify_request(bytes, self.claim.request),
        }
    }

    fn verify_list(&self, list: &[&RawValue]) -> Result {
        let items = list.iter().map(|item| item.get().as_bytes());
        if items.clone().next().map(DocumentKind::detect_kind) == Some(Ok(DocumentKind::Block)) {
            self.claim.check_options(DocumentKind::Block)?;
            return self.verify_blocks(items.map(parse_large_document).collect::<Result<_, _>>()?);
        }
        let results = items.map(|item| self.verify_list_item(item));
        if self.claim.request.is_some() || self.claim.site.is_some() || list.is_empty() {
            let empty = build_malformed_error("expected at least one proof");
            return results.fold(Err(empty.into()), Result::or);
        }
        let documents = results.collect::<Result<Vec<_>>>()?;
        let (mut sites, mut requests) = (Vec::new(), Vec::new());
        for document in &documents {
            match document {
                VerifiedDocument::Site(proof) => sites.push(&**proof),
                VerifiedDocument::Request(proof) => requests.push(proof.request.result.request_id),
                _ => unreachable!("a list has only requests and sites"),
            }
        }
        match (sites.is_empty(), requests.is_empty()) {
            (true, _) => check_request_list(requests),
            (_, true) => check_site_list(&sites),
            _ => Err(build_malformed_error(MIXED_LIST)),
        }?;
        Ok(VerifiedDocument::List(documents))
    }
}

const MIXED_LIST: &str = "expected a list of request, site or block proofs";

/// Checks that the verified `proofs` are those of all sites at one checkpoint, by ascending id.
fn check_site_list(proofs: &[&SiteProof]) -> Result<(), VerifyError> {
    let (period, site_count) = (proofs[0].checkpoint.period, proofs[0].state.sites.size);
    let ids = proofs.iter().map(|proof| u64::from(proof.leaf.id.0));
    if !ids.eq(0..site_count) {
        return Err(VerifyError::Incomplete(format!(
            "expected each of the {site_count} sites once, by ascending id; --site verifies one"
        )));
    }
    (proofs.iter())
        .try_for_each(|proof| Freshness::Period(period).check_period(proof.checkpoint.period))
}

fn check_request_list(ids: Vec<RequestId>) -> Result<(), VerifyError> {
    let mut seen_ids = BTreeSet::new();
    let repeated_id = ids.into_iter().find(|id| !seen_ids.insert(*id));
    repeated_id.map_or(Ok(()), |id| {
        Err(build_malformed_error(format!(
            "the list repeats request {id}"
        )))
    })
}
