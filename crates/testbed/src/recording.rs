//! What a load driver sent and received, and what operators reported to it.
//!
//! The file has one JSON object per line, whose single key names the kind of record. The header
//! comes first. Times are Unix milliseconds.

use std::io::{BufRead, Write};

use serde::{Deserialize, Serialize};
use vidalia_client::VerifiedBlockProof;
use vidalia_types::{
    AccountId, BlsPublicKey, Checkpoint, Height, Outcome, Period, Receipt, ReceiptId, RequestId,
    StateRoot, VersionedReceipt,
};

pub const HISTORY_FORMAT_VERSION: u8 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub format_version: u8,
    pub group_public_key: BlsPublicKey,
    /// A height after every earlier load and before every write of this one.
    pub start_height: Height,
    pub start_ms: u64,
    /// Each period that ends from `start_ms` to `end_ms` was observed.
    pub end_ms: u64,
    /// Indexes of the operators whose reports to clients may be false.
    pub lying_operators: Vec<usize>,
    /// Intervals in which the assumptions of promise 5 did not hold.
    pub liveness_exempt_intervals_ms: Vec<(u64, u64)>,
}

/// The fields of a receipt that transfers, pledges and releases change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReceiptState {
    pub id: ReceiptId,
    pub version: u32,
    pub holder: AccountId,
    pub pledgee: Option<AccountId>,
}

impl From<&Receipt> for ReceiptState {
    fn from(receipt: &Receipt) -> Self {
        Self {
            id: receipt.id,
            version: receipt.version,
            holder: receipt.holder,
            pledgee: receipt.pledgee,
        }
    }
}

/// An operation on a receipt, with the new holder or the pledgee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Transfer(AccountId),
    Pledge(AccountId),
    Release,
    /// A deal in which `to` gets the receipt, and gives `other` to the signer.
    Swap {
        to: AccountId,
        other: VersionedReceipt,
    },
    /// The signer locks a sale to this account.
    Lock(AccountId),
    /// That account confirms the sale, which uses two versions.
    Settle(AccountId),
}

impl Change {
    /// Returns the other party, if the change is a deal.
    pub fn get_party(self) -> Option<AccountId> {
        match self {
            Self::Transfer(_) | Self::Pledge(_) | Self::Release => None,
            Self::Swap { to, .. } | Self::Lock(to) | Self::Settle(to) => Some(to),
        }
    }

    pub fn count_versions(self) -> u32 {
        1 + u32::from(matches!(self, Self::Settle(_)))
    }
}

/// A verified acknowledgment: the outcome, and its position in the execution order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Execution {
    pub height: Height,
    pub index: u64,
    pub outcome: Outcome,
}

/// One submission of a request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteRecord {
    pub request_id: RequestId,
    pub signer: AccountId,
    pub receipt: ReceiptId,
    pub version: u32,
    pub change: Change,
    pub has_valid_signature: bool,
    pub expires_at_ms: u64,
    pub sent_ms: u64,
    pub finished_ms: u64,
    /// `None` if the request was refused or its outcome is unknown.
    pub execution: Option<Execution>,
}

impl WriteRecord {
    /// Iterates over this write and, for a swap, over the same as a write on the other receipt.
    pub fn iterate_sides(&self) -> impl Iterator<Item = Self> + use<> {
        let (id, version) = (self.receipt, self.version);
        let mirror = match self.change {
            Change::Swap { to, other } => Some(Self {
                signer: to,
                receipt: other.id,
                version: other.version,
                change: Change::Swap {
                    to: self.signer,
                    other: VersionedReceipt { id, version },
                },
                ..*self
            }),
            _ => None,
        };
        [*self].into_iter().chain(mirror)
    }
}

/// The block of a verified acknowledgment or block proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockRecord {
    pub height: Height,
    pub timestamp_ms: u64,
    pub state_root: StateRoot,
}

impl From<&vidalia_types::BlockDigest> for BlockRecord {
    fn from(digest: &vidalia_types::BlockDigest) -> Self {
        Self {
            height: digest.record.height,
            timestamp_ms: digest.record.timestamp_ms,
            state_root: digest.state_root,
        }
    }
}

/// One receipt of a verified block proof.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockProofRecord {
    pub block: BlockRecord,
    pub receipt: ReceiptState,
    /// The height of the write that it follows; `None` for a read by nonce.
    pub min_height: Option<Height>,
    /// Whether the client has used a nonce, which it also does if no block is recent.
    pub has_nonce: bool,
    pub sent_ms: u64,
}

impl BlockProofRecord {
    pub fn iterate_records(
        verified: &VerifiedBlockProof,
        min_height: Option<Height>,
        sent_ms: u64,
    ) -> impl Iterator<Item = Self> {
        verified.proof.iterate_holdings().map(move |holding| Self {
            block: (&verified.proof.block).into(),
            receipt: holding.receipt.into(),
            min_height,
            has_nonce: verified.nonce.is_some(),
            sent_ms,
        })
    }
}

/// A verified proof of the state at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProofRecord {
    pub period: Period,
    pub root: StateRoot,
    pub height: Height,
    pub receipt: ReceiptState,
}

impl From<&vidalia_types::ReceiptProof> for ProofRecord {
    fn from(proof: &vidalia_types::ReceiptProof) -> Self {
        Self {
            period: proof.checkpoint.period,
            root: proof.checkpoint.root,
            height: proof.state.height,
            receipt: (&proof.receipt).into(),
        }
    }
}

/// A checkpoint that the observer waited for and verified.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointRecord {
    pub checkpoint: Checkpoint,
    pub verified_ms: u64,
}

/// An unverified statement of one operator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OperatorReport {
    pub operator: usize,
    pub statement: Statement,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Statement {
    Root {
        height: Height,
        state_root: StateRoot,
    },
    Checkpoint(Checkpoint),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub header: Header,
    /// The state of each receipt before the load.
    pub receipts: Vec<ReceiptState>,
    pub writes: Vec<WriteRecord>,
    pub blocks: Vec<BlockRecord>,
    pub proofs: Vec<ProofRecord>,
    pub block_proofs: Vec<BlockProofRecord>,
    pub checkpoints: Vec<CheckpointRecord>,
    pub reports: Vec<OperatorReport>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Header(Header),
    Receipt(ReceiptState),
    Write(WriteRecord),
    Block(BlockRecord),
    Proof(ProofRecord),
    BlockProof(BlockProofRecord),
    Checkpoint(CheckpointRecord),
    Report(OperatorReport),
    /// The last line, without which the file is truncated.
    End {
        record_count: usize,
    },
}

/// A file that is not a complete history.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("line {line_number}: {source}")]
    Syntax {
        line_number: usize,
        source: serde_json::Error,
    },
    #[error("expected one header, on line 1, with format_version 1 to {HISTORY_FORMAT_VERSION}")]
    Header,
    #[error("expected an end line with record_count {0}; the file is truncated or edited")]
    Truncated(usize),
    #[error("expected end_ms - start_ms of at most {max}, got {0}", max = u32::MAX)]
    Duration(u64),
}

impl History {
    pub fn write_lines(&self, mut writer: impl Write) -> std::io::Result<()> {
        let records = (self.receipts.iter().copied().map(Line::Receipt))
            .chain(self.writes.iter().copied().map(Line::Write))
            .chain(self.blocks.iter().copied().map(Line::Block))
            .chain(self.proofs.iter().copied().map(Line::Proof))
            .chain(self.block_proofs.iter().copied().map(Line::BlockProof))
            .chain(self.checkpoints.iter().copied().map(Line::Checkpoint))
            .chain(self.reports.iter().copied().map(Line::Report));
        let record_count = records.clone().count();
        let header = std::iter::once(Line::Header(self.header.clone()));
        for line in header.chain(records).chain([Line::End { record_count }]) {
            serde_json::to_writer(&mut writer, &line)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    }

    pub fn read_lines(reader: impl BufRead) -> Result<Self, HistoryError> {
        let mut history = Self::default();
        let mut actual_count = 0;
        let mut is_complete = false;
        for (line_number, text) in (1..).zip(reader.lines()) {
            let line = serde_json::from_str(&text?);
            let line = line.map_err(|source| HistoryError::Syntax {
                line_number,
                source,
            })?;
            is_complete = false;
            match (line_number, line) {
                (1, Line::Header(header))
                    if (1..=HISTORY_FORMAT_VERSION).contains(&header.format_version) =>
                {
                    history.header = header;
                    continue;
                }
                (1, _) | (_, Line::Header(_)) => return Err(HistoryError::Header),
                (_, Line::Receipt(record)) => history.receipts.push(record),
                (_, Line::Write(record)) => history.writes.push(record),
                (_, Line::Block(record)) => history.blocks.push(record),
                (_, Line::Proof(record)) => history.proofs.push(record),
                (_, Line::BlockProof(record)) => history.block_proofs.push(record),
                (_, Line::Checkpoint(record)) => history.checkpoints.push(record),
                (_, Line::Report(record)) => history.reports.push(record),
                (_, Line::End { record_count }) => {
                    is_complete = record_count == actual_count;
                    continue;
                }
            }
            actual_count += 1;
        }
        let duration_ms = history
            .header
            .end_ms
            .saturating_sub(history.header.start_ms);
        if duration_ms > u64::from(u32::MAX) {
            return Err(HistoryError::Duration(duration_ms));
        }
        (is_complete.then_some(history)).ok_or(HistoryError::Truncated(actual_count))
    }

    /// Iterates over the receipts of all proofs and block proofs, each with the height of its state.
    pub fn iterate_proved_states(&self) -> impl Iterator<Item = (&ReceiptState, Height)> {
        let proofs = (self.proofs.iter()).map(|proof| (&proof.receipt, proof.height));
        proofs.chain((self.block_proofs.iter()).map(|proof| (&proof.receipt, proof.block.height)))
    }

    /// Iterates over the observed periods, each with the time from its end until its checkpoint
    /// was verified, or `None` if it never was.
    pub fn iterate_lags(&self) -> impl Iterator<Item = (Period, Option<u64>)> {
        let verified_ms: std::collections::HashMap<_, _> = (self.checkpoints.iter())
            .map(|record| (record.checkpoint.period, record.verified_ms))
            .collect();
        iterate_periods(self.header.start_ms, self.header.end_ms).map(move |period| {
            let get_lag = |time_ms: &u64| time_ms.saturating_sub(period.get_end_ms());
            (period, verified_ms.get(&period).map(get_lag))
        })
    }
}

/// Iterates over the periods that end after `start_ms` and no later than `end_ms`.
pub fn iterate_periods(start_ms: u64, end_ms: u64) -> impl Iterator<Item = Period> {
    (Period::from_timestamp(start_ms).0..Period::from_timestamp(end_ms).0).map(Period)
}

/// Returns whether `start_ms..=end_ms` overlaps one of `intervals_ms`.
pub fn has_overlap(intervals_ms: &[(u64, u64)], start_ms: u64, end_ms: u64) -> bool {
    (intervals_ms.iter()).any(|(from_ms, until_ms)| start_ms <= *until_ms && *from_ms <= end_ms)
}
