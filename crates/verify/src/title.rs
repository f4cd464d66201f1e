//! Title proofs: every committed operation on a receipt and on those that it was split from.
//!
//! Each operation names the version that it consumes, so a walk back from the proved version admits
//! exactly one sequence of requests.

use serde::{Deserialize, Serialize};
use vidalia_types::{
    AccountId, ByteString, Genesis, Hash, Receipt, ReceiptProof, ReceiptStatus, RegistryId,
    TestState, VersionedReceipt, encode, hash_leaf, hash_parts,
    queries::{Change, ChangeKind},
};

use crate::{
    ExecutedRequest, Expectation, Freshness, Verifier, VerifyError,
    changes::iterate_changed_receipts, check_receipt_accounts, merkle::rebase_path,
    statement::check_format_version,
};

/// The encoding of an empty `Genesis::sites` and of the tag of a present `Genesis::test_state`.
const TEST_STATE_MARKER: [u8; 5] = [0, 0, 0, 0, 1];

/// A self-contained proof of a receipt and of its whole history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct TitleProof {
    pub format_version: u8,
    pub current: ReceiptProof,
    /// Oldest first.
    pub requests: Vec<TitleEntry>,
    /// Replaces the issue of a receipt that a test registry generated.
    pub test_genesis: Option<TestGenesis>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct TitleEntry {
    pub request: ExecutedRequest,
    /// The path of `request.block` in `current.state.blocks`.
    #[cfg_attr(feature = "schema", schemars(with = "vidalia_types::schema::Path"))]
    pub block_path: Vec<Hash>,
}

/// The preimage of the id of a test registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
#[serde(deny_unknown_fields)]
pub struct TestGenesis {
    /// The encoded genesis before its sites.
    pub prefix: ByteString,
    pub test_state: TestState,
}

impl TestGenesis {
    /// Returns `None` unless `genesis` has a test state.
    pub fn from_genesis(genesis: &Genesis) -> Option<Self> {
        let (test_state, bytes) = (genesis.test_state?, encode(genesis));
        let prefix = bytes.strip_suffix(&*encode(&(TEST_STATE_MARKER, test_state)))?;
        let prefix = ByteString(prefix.to_vec());
        // `prefix` has that count.
        let test_state = TestState {
            active_receipt_count: None,
            ..test_state
        };
        Some(Self { prefix, test_state })
    }

    /// Returns whether the registry `registry_id` started with this version of `receipt`.
    pub fn contains_receipt(&self, registry_id: &RegistryId, receipt: VersionedReceipt) -> bool {
        let suffix = encode(&(TEST_STATE_MARKER, self.test_state));
        // With the limit of the count, nine bytes of `suffix` are fixed. No valid genesis without a
        // test state ends in them.
        hash_parts(&[b"vidalia/genesis/v1", &self.prefix.0, &suffix]).0 == registry_id.0
            && self.test_state.receipt_count <= u32::MAX.into()
            && self.test_state.account_count > 0
            && receipt.id.0 < self.test_state.receipt_count
            && receipt.version == 0
    }
}

impl TitleEntry {
    /// Moves `block_path`, which is of a later state, into the tree of `block_count` blocks. `next` is
    /// an entry of the same or a later block, with its path in that tree.
    pub fn rebase_entry(mut self, next: &Self, block_count: u64) -> Option<Self> {
        let get_index = |entry: &Self| entry.request.block.height.0.checked_sub(1);
        let next_hash = hash_leaf(&encode(&next.request.block));
        self.block_path = rebase_path(
            (get_index(&self)?, &self.block_path),
            (get_index(next)?, next_hash, &next.block_path),
            block_count,
        )?;
        Some(self)
    }
}

/// A walk from a version of a receipt back to its issue. It holds the earliest version that it has
/// reached, or `None` after the issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TitleWalk(pub Option<VersionedReceipt>);

impl TitleWalk {
    /// Moves before `change` and returns true if `change` produced the reached version.
    pub fn try_step_back(&mut self, change: &Change) -> bool {
        let (Some(reached), Some(id), Some(version)) = (self.0, change.receipt, change.version)
        else {
            return false;
        };
        let is_producer = reached == VersionedReceipt { id, version }
            || (reached.version == 0 && change.parts.contains(&reached.id));
        // Any other change to version 0 has wrapped around, which protocol version 1 allowed.
        let is_step = is_producer && (version == 0) == (change.kind == ChangeKind::Issue);
        if is_step {
            self.0 = (version.checked_sub(1)).map(|version| VersionedReceipt { id, version });
        }
        is_step
    }
}

/// A verified title proof.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Title {
    pub proof: TitleProof,
    /// The changes of the receipt, after those of the receipts that it was split from.
    pub changes: Vec<Change>,
}

impl Title {
    /// Returns the record of the receipt after all blocks up to the Unix time `time_ms`.
    pub fn find_receipt_at(&self, time_ms: u64) -> Result<Receipt, VerifyError> {
        let current = self.proof.current.receipt;
        let generated = (self
            .proof
            .test_genesis
            .as_ref()
            .map(|genesis| genesis.test_state))
        .filter(|state| current.id.0 < state.receipt_count)
        .map(|state| Receipt {
            holder: AccountId((current.id.0 % u64::from(state.account_count)) as u32),
            pledgee: None,
            version: 0,
            // A generated receipt may be retired from the start, and then has no later version.
            status: match current.version {
                0 => current.status,
                _ => ReceiptStatus::Active,
            },
            ..current
        });
        let mut records = Vec::from_iter(generated.map(|receipt| (0, receipt)));
        for change in &self.changes {
            let previous = records.last().map_or(current, |(_, receipt)| *receipt);
            let next =
                iterate_changed_receipts(previous, change).find(|next| next.id == current.id);
            records.extend(next.map(|receipt| (change.timestamp_ms, receipt)));
        }
        let end_ms = self.proof.current.checkpoint.period.get_end_ms();
        let start_ms = records.first().map_or(end_ms, |(start_ms, _)| *start_ms);
        (records
            .iter()
            .rfind(|(start_ms, _)| (*start_ms..end_ms).contains(&time_ms)))
        .map(|(_, receipt)| *receipt)
        .ok_or(VerifyError::TimeNotCovered {
            time_ms,
            start_ms,
            end_ms,
        })
    }
}

fn build_gap_error(walk: TitleWalk) -> VerifyError {
    VerifyError::Incomplete(match walk.0 {
        Some(VersionedReceipt { id, version }) => {
            format!("expected the request that produced version {version} of receipt {id}")
        }
        None => "expected nothing before the issue".to_owned(),
    })
}

impl Verifier {
    /// Verifies that `proof.current` establishes `expectation`, and that `proof` has the whole
    /// history of that receipt.
    pub fn verify_title_proof(
        &self,
        proof: TitleProof,
        expectation: &Expectation,
    ) -> Result<Title, VerifyError> {
        match self.verify_title_page(&proof, expectation, None)? {
            (changes, TitleWalk(None)) => Ok(Title { proof, changes }),
            (_, walk) => Err(build_gap_error(walk)),
        }
    }

    /// Like [`Verifier::verify_title_proof`], but applies the holder and the pledgee of `expectation`
    /// to the record at the Unix time `time_ms`, and returns that record. The proof may have any age.
    pub fn verify_title_at(
        &self,
        proof: TitleProof,
        expectation: &Expectation,
        time_ms: u64,
    ) -> Result<(Title, Receipt), VerifyError> {
        let freshness = match expectation.freshness {
            Freshness::Current { .. } => Freshness::Period(proof.current.checkpoint.period),
            exact => exact,
        };
        let title =
            self.verify_title_proof(proof, &Expectation::new(expectation.receipt, freshness))?;
        let receipt = title.find_receipt_at(time_ms)?;
        check_receipt_accounts(&receipt, expectation.holder, expectation.pledgee)?;
        Ok((title, receipt))
    }

    /// Verifies that the requests of `page` lead without a gap to `version`, or else to the proved
    /// version. Returns their changes and the walk before them.
    pub fn verify_title_page(
        &self,
        page: &TitleProof,
        expectation: &Expectation,
        version: Option<u32>,
    ) -> Result<(Vec<Change>, TitleWalk), VerifyError> {
        check_format_version(page.format_version)?;
        self.verify_receipt_proof(&page.current, expectation)?;
        let ReceiptProof { state, receipt, .. } = &page.current;
        let (id, version) = (receipt.id, version.unwrap_or(receipt.version));
        let mut walk = TitleWalk(Some(VersionedReceipt { id, version }));
        let mut changes = Vec::new();
        for TitleEntry {
            request,
            block_path,
        } in page.requests.iter().rev()
        {
            request.check_inclusion(state, block_path)?;
            let (start, candidates) = (walk, request.list_changes().into_iter().rev());
            changes.extend(candidates.filter(|change| walk.try_step_back(change)));
            if walk == start {
                return Err(build_gap_error(walk));
            }
        }
        let mut changed = *receipt;
        for change in &mut changes {
            if !change.part_quantities.is_empty() {
                changed.quantity = change.part_quantities.iter().sum();
            }
            change.set_receipt_fields(&changed);
        }
        changes.reverse();
        match (&page.test_genesis, walk.0) {
            (Some(genesis), Some(first)) if genesis.contains_receipt(&state.registry_id, first) => {
                Ok((changes, TitleWalk(None)))
            }
            (None, _) if !changes.is_empty() => Ok((changes, walk)),
            _ => Err(build_gap_error(walk)),
        }
    }
}
