//! What a caller requires of a document, and which requirements apply to which kind of document.

use std::collections::BTreeMap;

use serde::{Serialize, de::IgnoredAny};
use serde_json::value::RawValue;
use vidalia_types::{AccountId, Height, Nonce, Period, ReceiptId, RequestId, SiteId};
use vidalia_verify::{BlockFreshness, Freshness, VerifyError};

use crate::get_variant_name;

/// The claim that a document must establish. Each field is an option of `vidalia verify`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    pub receipt: Option<ReceiptId>,
    pub request: Option<RequestId>,
    pub account: Option<AccountId>,
    pub site: Option<SiteId>,
    pub holder: Option<AccountId>,
    pub pledgee: Option<AccountId>,
    /// Requires `holder`, and that it can sell.
    pub is_unencumbered: bool,
    /// The Unix time at which the receipt of a title proof is checked.
    pub at_ms: Option<u64>,
    /// Replaces the requirement of a current checkpoint.
    pub period: Option<Period>,
    /// The caller's nonce, on which a block proof must depend.
    pub nonce: Option<Nonce>,
    /// The block of a block proof, of any age.
    pub height: Option<Height>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DocumentKind {
    Title,
    Portfolio,
    Block,
    Batch,
    Request,
    Acknowledgment,
    Site,
    Account,
    Receipt,
    List,
}

/// A claim that does not fit the kind of its document.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClaimError {
    #[error(
        "--{option} does not apply to this {} proof, which takes --{}",
        get_variant_name(kind),
        kind.list_options().join(", --")
    )]
    IgnoredOption {
        kind: DocumentKind,
        option: &'static str,
    },
    #[error("this {} proof requires --{option}", get_variant_name(kind))]
    MissingOption {
        kind: DocumentKind,
        option: &'static str,
    },
    #[error(
        "this block proof requires either --nonce, with the nonce that you gave for it, or --height, with the height of its block"
    )]
    BlockFreshness,
}

/// Each kind with a field that no later kind has, at the top level or in `leaf`.
const DISTINCT_FIELDS: [(DocumentKind, &str); 9] = [
    (DocumentKind::Title, "current"),
    (DocumentKind::Portfolio, "counts"),
    (DocumentKind::Block, "nonce_proof"),
    (DocumentKind::Batch, "pages"),
    (DocumentKind::Request, "anchor"),
    (DocumentKind::Acknowledgment, "result"),
    (DocumentKind::Site, "warehouse"),
    (DocumentKind::Account, "recovery_key"),
    (DocumentKind::Receipt, "receipt"),
];

pub(crate) fn build_malformed_error(cause: impl ToString) -> VerifyError {
    VerifyError::Malformed(cause.to_string())
}

impl DocumentKind {
    /// Returns the kind of the JSON object `document`.
    pub fn detect_kind(document: &[u8]) -> Result<Self, VerifyError> {
        let fields: BTreeMap<String, &RawValue> =
            serde_json::from_slice(document).map_err(build_malformed_error)?;
        let leaf_fields: BTreeMap<String, IgnoredAny> = (fields.get("leaf"))
            .and_then(|leaf| serde_json::from_str(leaf.get()).ok())
            .unwrap_or_default();
        (DISTINCT_FIELDS.into_iter())
            .find(|(_, field)| fields.contains_key(*field) || leaf_fields.contains_key(*field))
            .map(|(kind, _)| kind)
            .ok_or_else(|| build_malformed_error("expected a proof or an acknowledgment"))
    }

    /// Lists the options that the check of this kind uses.
    fn list_options(self) -> &'static [&'static str] {
        match self {
            Self::Title => &[
                "receipt",
                "holder",
                "pledgee",
                "unencumbered",
                "period",
                "at",
            ],
            Self::Receipt | Self::Batch => {
                &["receipt", "holder", "pledgee", "unencumbered", "period"]
            }
            Self::Block => &[
                "receipt",
                "holder",
                "pledgee",
                "unencumbered",
                "nonce",
                "height",
            ],
            Self::Portfolio | Self::Account => &["account", "period"],
            Self::Request | Self::Acknowledgment => &["request"],
            Self::Site => &["site", "period"],
            Self::List => &[],
        }
    }
}

impl Claim {
    /// Refuses an option that the check of `kind` would ignore.
    pub(crate) fn check_options(&self, kind: DocumentKind) -> Result<(), ClaimError> {
        if self.is_unencumbered && self.holder.is_none() {
            return Err(ClaimError::MissingOption {
                kind,
                option: "holder",
            });
        }
        let options = [
            ("receipt", self.receipt.is_some()),
            ("request", self.request.is_some()),
            ("account", self.account.is_some()),
            ("site", self.site.is_some()),
            ("holder", self.holder.is_some()),
            ("pledgee", self.pledgee.is_some()),
            ("unencumbered", self.is_unencumbered),
            ("at", self.at_ms.is_some()),
            ("period", self.period.is_some()),
            ("nonce", self.nonce.is_some()),
            ("height", self.height.is_some()),
        ];
        (options.into_iter())
            .find(|(option, is_given)| *is_given && !kind.list_options().contains(option))
            .map_or(Ok(()), |(option, _)| {
                Err(ClaimError::IgnoredOption { kind, option })
            })
    }

    /// A saved block proof says only when it held, so no rule here depends on the clock.
    pub(crate) fn get_block_freshness(&self) -> Result<BlockFreshness, ClaimError> {
        match (self.nonce, self.height) {
            (Some(nonce), None) => Ok(BlockFreshness::Nonce(nonce)),
            (None, Some(height)) => Ok(BlockFreshness::Height(height)),
            _ => Err(ClaimError::BlockFreshness),
        }
    }

    /// Returns the holder that must be able to sell.
    pub(crate) fn get_seller(&self) -> Option<AccountId> {
        self.holder.filter(|_| self.is_unencumbered)
    }

    /// Returns the option that requires a proof that the site is not suspended.
    pub fn find_site_option(&self) -> Option<&'static str> {
        match self {
            Self {
                is_unencumbered: true,
                ..
            } => Some("unencumbered"),
            Self {
                pledgee: Some(_),
                at_ms: None,
                ..
            } => Some("pledgee"),
            _ => None,
        }
    }

    pub(crate) fn get_freshness(&self, now_ms: u64) -> Freshness {
        (self.period).map_or(Freshness::Current { now_ms }, Freshness::Period)
    }
}
