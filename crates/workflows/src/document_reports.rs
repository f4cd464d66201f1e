//! The content of verified documents, in the JSON forms of the command line.

use std::io;

use serde::{
    Serialize, Serializer,
    ser::{self, SerializeSeq},
};
use vidalia_types::{
    Account, AccountId, BlockRecord, Checkpoint, Height, Period, PledgeLocks, Receipt, ReceiptId,
    ReceiptProof, RequestBody, RequestResult, StateRoot, queries::Change,
};
use vidalia_verify::{BatchProof, BlockProof, ExecutedRequest, Title, iterate_holdings};

use crate::{
    claim::{Claim, DocumentKind},
    portfolio::SpooledPortfolio,
    reports::{BatchReport, BlockTime, Collateral, ListedReceipt, ReceiptReport, SiteReport},
    verification::VerifiedDocument,
};

const SITE_WARNING: &str = "NOT A COLLATERAL CHECK: this proof does not show whether the site was \
    suspended at that time";

/// `content` as of a checkpoint.
#[derive(Debug, Serialize)]
pub struct CheckpointReport<T> {
    #[serde(flatten)]
    pub content: T,
    pub period: Period,
    pub root: StateRoot,
}

impl<T> CheckpointReport<T> {
    pub fn new(content: T, &Checkpoint { period, root, .. }: &Checkpoint) -> Self {
        Self {
            content,
            period,
            root,
        }
    }
}

impl<'a> CheckpointReport<ReceiptReport<'a>> {
    pub fn from_receipt_proof(proof: &'a ReceiptProof) -> Self {
        let content = ReceiptReport::new(&proof.receipt, &proof.terms);
        Self::new(content, &proof.checkpoint)
    }
}

impl<'a> CheckpointReport<BatchReport<'a>> {
    pub fn from_batch_proof(
        proof: &'a BatchProof,
        pledgee: Option<AccountId>,
        locks: &PledgeLocks,
    ) -> Self {
        Self::new(
            BatchReport::new(proof.iterate_holdings(), pledgee, locks),
            &proof.checkpoint,
        )
    }
}

/// The receipts of block proofs.
#[derive(Debug, Serialize)]
pub struct BlockReport<'a> {
    /// Set if the caller asked for one receipt.
    #[serde(flatten)]
    pub subject: Option<ReceiptReport<'a>>,
    #[serde(flatten)]
    pub receipts: BatchReport<'a>,
    #[serde(flatten)]
    pub time: BlockTime,
}

impl<'a> BlockReport<'a> {
    /// `proofs` are verified for the `receipt`, `pledgee` and `nonce` of `claim`.
    pub fn new(proofs: &'a [BlockProof], claim: &Claim) -> Self {
        Self::with_locks(proofs, claim, PledgeLocks::NONE)
    }

    /// Like `new`, with the `locks` of that pledgee.
    pub fn with_locks(proofs: &'a [BlockProof], claim: &Claim, locks: &PledgeLocks) -> Self {
        let iterate_holdings = || proofs.iter().flat_map(BlockProof::iterate_holdings);
        let find_holding = |id: ReceiptId| iterate_holdings().find(|item| item.receipt.id == id);
        Self {
            subject: (claim.receipt.and_then(find_holding))
                .map(|holding| ReceiptReport::new(holding.receipt, holding.terms)),
            receipts: BatchReport::new(iterate_holdings(), claim.pledgee, locks),
            time: BlockTime::new(proofs, claim.nonce),
        }
    }
}

/// Where the history of a title starts.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TitleOrigin {
    Issue,
    /// A test registry generated the receipt.
    Genesis,
}

/// One record of a receipt, and all its changes.
#[derive(Debug, Serialize)]
pub struct TitleReport<'a> {
    #[serde(flatten)]
    pub record: ReceiptReport<'a>,
    pub changes: &'a [Change],
    pub origin: TitleOrigin,
    pub period: Period,
    /// Set if `record` is that of the checkpoint.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub root: Option<StateRoot>,
    /// Set if `record` is that of this earlier Unix time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_ms: Option<u64>,
}

impl<'a> TitleReport<'a> {
    pub fn new(title: &'a Title) -> Self {
        let current = &title.proof.current;
        Self {
            record: ReceiptReport::new(&current.receipt, &current.terms),
            changes: &title.changes,
            origin: match title.proof.test_genesis {
                None => TitleOrigin::Issue,
                Some(_) => TitleOrigin::Genesis,
            },
            period: current.checkpoint.period,
            root: Some(current.checkpoint.root),
            at_ms: None,
        }
    }

    /// Returns the report of `receipt`, the record of `title` at `time_ms`.
    pub fn from_past_receipt(title: &'a Title, receipt: &'a Receipt, time_ms: u64) -> Self {
        Self {
            record: ReceiptReport::new(receipt, &title.proof.current.terms),
            root: None,
            at_ms: Some(time_ms),
            ..Self::new(title)
        }
    }
}

/// The receipts of a portfolio, which are read page by page.
#[derive(Debug)]
pub struct PortfolioReceipts<'a>(&'a SpooledPortfolio, &'a PledgeLocks);

impl PortfolioReceipts<'_> {
    /// Calls `visit` with the receipts of each page. `convert_error` gets a failure to read one.
    pub fn visit_pages<E>(
        &self,
        convert_error: impl Fn(io::Error) -> E,
        mut visit: impl FnMut(&[ListedReceipt]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.0.receipts.pages.iterate_pages().try_for_each(|page| {
            let pages = [page.map_err(&convert_error)?];
            visit(
                &BatchReport::new(iterate_holdings(&pages), Some(self.0.account), self.1).receipts,
            )
        })
    }
}

impl Serialize for PortfolioReceipts<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(None)?;
        self.visit_pages(ser::Error::custom, |receipts| {
            (receipts.iter()).try_for_each(|receipt| list.serialize_element(receipt))
        })?;
        list.end()
    }
}

/// All receipts that an account holds or has in pledge.
#[derive(Debug, Serialize)]
pub struct PortfolioReport<'a> {
    pub account: AccountId,
    #[serde(flatten)]
    pub collateral: CheckpointReport<Collateral>,
    /// The cursor of the first later change.
    pub feed_cursor: u64,
    pub receipts: PortfolioReceipts<'a>,
}

impl<'a> PortfolioReport<'a> {
    /// `locks` are those of the account.
    pub fn new(proof: &'a SpooledPortfolio, locks: &'a PledgeLocks) -> io::Result<Self> {
        let (receipts, mut collateral) = (
            PortfolioReceipts(proof, locks),
            Collateral::new(proof.account),
        );
        receipts.visit_pages(io::Error::from, |page| {
            collateral.add_receipts(page);
            Ok(())
        })?;
        Ok(Self {
            account: proof.account,
            collateral: CheckpointReport::new(collateral, &proof.receipts.checkpoint),
            feed_cursor: proof.copy_without_pages().get_feed_cursor(),
            receipts,
        })
    }
}

/// The outcome of a request, and its block.
#[derive(Debug, Serialize)]
pub struct ResultReport {
    #[serde(flatten)]
    pub result: RequestResult,
    pub height: Height,
    pub timestamp_ms: u64,
    pub period: Period,
}

impl ResultReport {
    pub fn new(result: RequestResult, block: &BlockRecord) -> Self {
        Self {
            result,
            height: block.height,
            timestamp_ms: block.timestamp_ms,
            period: Period::from_timestamp(block.timestamp_ms),
        }
    }
}

/// The content and the outcome of a request.
#[derive(Debug, Serialize)]
pub struct RequestReport<'a> {
    #[serde(flatten)]
    pub execution: ResultReport,
    pub body: &'a RequestBody,
    pub changes: Vec<Change>,
}

impl<'a> RequestReport<'a> {
    pub fn new(request: &'a ExecutedRequest) -> Self {
        Self {
            execution: ResultReport::new(request.result, &request.block),
            body: &request.body,
            changes: request.list_changes(),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct AccountReport<'a> {
    pub account: &'a Account,
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum DocumentContent<'a> {
    Receipt(CheckpointReport<ReceiptReport<'a>>),
    Title(TitleReport<'a>),
    Portfolio(PortfolioReport<'a>),
    Batch(CheckpointReport<BatchReport<'a>>),
    Block(BlockReport<'a>),
    Request(RequestReport<'a>),
    Acknowledgment(ResultReport),
    Site(CheckpointReport<SiteReport<'a>>),
    Account(CheckpointReport<AccountReport<'a>>),
    List { proofs: Vec<DocumentReport<'a>> },
}

/// The result of `verification::verify_document`.
#[derive(Debug, Serialize)]
pub struct DocumentReport<'a> {
    pub kind: DocumentKind,
    #[serde(flatten)]
    pub content: DocumentContent<'a>,
    /// Set if the claim names a pledgee. It is false for a past time, at which no proof shows the site.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collateral_verified: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<&'static str>,
}

impl<'a> DocumentReport<'a> {
    pub fn new(document: &'a VerifiedDocument, claim: &Claim) -> io::Result<Self> {
        let collateral_verified = claim.pledgee.map(|_| claim.at_ms.is_none());
        Ok(Self {
            kind: document.get_kind(),
            content: DocumentContent::new(document, claim)?,
            collateral_verified,
            warning: (collateral_verified == Some(false)).then_some(SITE_WARNING),
        })
    }
}

impl<'a> DocumentContent<'a> {
    fn new(document: &'a VerifiedDocument, claim: &Claim) -> io::Result<Self> {
        use VerifiedDocument::*;

        Ok(match document {
            Receipt(proof) => Self::Receipt(CheckpointReport::from_receipt_proof(proof)),
            Title(title) => Self::Title(TitleReport::new(title)),
            PastReceipt {
                title,
                receipt,
                time_ms,
            } => Self::Title(TitleReport::from_past_receipt(title, receipt, *time_ms)),
            Portfolio(proof) => Self::Portfolio(PortfolioReport::new(proof, PledgeLocks::NONE)?),
            Batch(proof) => Self::Batch(CheckpointReport::from_batch_proof(
                proof,
                claim.pledgee,
                PledgeLocks::NONE,
            )),
            Block(proofs) => Self::Block(BlockReport::new(proofs, claim)),
            Request(proof) => Self::Request(RequestReport::new(&proof.request)),
            Acknowledgment(acknowledgment) => Self::Acknowledgment(ResultReport::new(
                acknowledgment.result,
                &acknowledgment.block.record,
            )),
            Site(proof) => Self::Site(CheckpointReport::new(
                SiteReport::new(&proof.leaf),
                &proof.checkpoint,
            )),
            Account(proof) => {
                let account = &proof.leaf;
                Self::Account(CheckpointReport::new(
                    AccountReport { account },
                    &proof.checkpoint,
                ))
            }
            List(documents) => Self::List {
                proofs: (documents.iter())
                    .map(|document| DocumentReport::new(document, claim))
                    .collect::<io::Result<_>>()?,
            },
        })
    }
}
