//! Parser of the JSON fault file. Unknown fields are ignored; unknown kinds and modes are reported.

use std::collections::BTreeMap;

use serde::{
    Deserialize,
    de::{DeserializeOwned, value::StrDeserializer},
};

use crate::{
    ApiForgery, Direction, Fault, FaultKind, FaultPlan, Forgery, LeaderMode, OperatorSet, StallMode,
};

const DEFAULT_TIMEOUT_FRACTION: f64 = 0.9;
const DEFAULT_STALE_PROOF_AGE_MS: u64 = 40_000;

/// A fault file that cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum FaultFileError {
    #[error("malformed fault file: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("operator set {0:?} is not defined in operator_sets")]
    UnknownSet(String),
    #[error("a fault of kind {kind} needs the field {field}")]
    MissingField { kind: String, field: &'static str },
    #[error("{field} must be {expected}, got {actual}")]
    Range {
        field: &'static str,
        expected: String,
        actual: String,
    },
}

type NamedSets = BTreeMap<String, OperatorSet>;

#[derive(Deserialize)]
struct FaultFile {
    #[serde(default)]
    operator_sets: NamedSets,
    #[serde(default)]
    latency_exempt_intervals_ms: Vec<(u64, u64)>,
    faults: Vec<serde_json::Value>,
}

/// The name of an entry of `operator_sets`, or a list of operator ids.
#[derive(Deserialize)]
#[serde(untagged)]
enum SetReference {
    Name(String),
    List(OperatorSet),
}

impl SetReference {
    fn resolve_set(&self, sets: &NamedSets) -> Result<OperatorSet, FaultFileError> {
        match self {
            Self::Name(name) => {
                let set = sets.get(name).cloned();
                set.ok_or_else(|| FaultFileError::UnknownSet(name.clone()))
            }
            Self::List(set) => Ok(set.clone()),
        }
    }
}

/// The fields of all kinds.
#[derive(Deserialize)]
struct FaultEntry {
    kind: String,
    mode: Option<String>,
    #[serde(default)]
    at_ms: u64,
    until_ms: Option<u64>,
    operators: Option<SetReference>,
    peers: Option<SetReference>,
    direction: Option<String>,
    recipients: Option<[SetReference; 2]>,
    snapshot_at_ms: Option<u64>,
    flipped_bit_count: Option<u32>,
    offset_ms: Option<i64>,
    send_early: Option<bool>,
    probability_per_period: Option<f64>,
    timeout_fraction: Option<f64>,
    honest_recipient_count: Option<usize>,
    age_ms: Option<u64>,
    cpu_fraction: Option<f64>,
    fsync_delay_ms: Option<u64>,
}

impl FaultPlan {
    /// Parses the text of a fault file.
    pub fn parse(text: &str) -> Result<Self, FaultFileError> {
        let file: FaultFile = serde_json::from_str(text)?;
        let mut plan = Self {
            latency_exempt_intervals_ms: file.latency_exempt_intervals_ms,
            ..Self::default()
        };
        for value in file.faults {
            let entry = FaultEntry::deserialize(value)?;
            match entry.parse_kind(&file.operator_sets)? {
                Some(kind) => plan
                    .faults
                    .push(entry.build_fault(kind, &file.operator_sets)?),
                None => plan.faults_not_run.push(entry.format_name()),
            }
        }
        Ok(plan)
    }
}

/// Returns the variant called `name`, the default for no name, or `None` for an unknown name.
fn parse_variant<T: DeserializeOwned + Default>(name: Option<&str>) -> Option<T> {
    name.map_or(Some(T::default()), |name| {
        T::deserialize(StrDeserializer::<serde::de::value::Error>::new(name)).ok()
    })
}

fn check_range(field: &'static str, value: f64, maximum: f64) -> Result<f64, FaultFileError> {
    let is_in_range = (0.0..=maximum).contains(&value);
    is_in_range
        .then_some(value)
        .ok_or_else(|| FaultFileError::Range {
            field,
            expected: format!("from 0 to {maximum}"),
            actual: value.to_string(),
        })
}

impl FaultEntry {
    fn format_name(&self) -> String {
        match self.mode.as_ref().or(self.direction.as_ref()) {
            Some(mode) => format!("{}/{mode}", self.kind),
            None => self.kind.clone(),
        }
    }

    fn require_field<T>(&self, field: &'static str, value: Option<T>) -> Result<T, FaultFileError> {
        value.ok_or_else(|| FaultFileError::MissingField {
            kind: self.kind.clone(),
            field,
        })
    }

    fn build_fault(&self, kind: FaultKind, sets: &NamedSets) -> Result<Fault, FaultFileError> {
        if let Some(until_ms) = self.until_ms.filter(|until_ms| *until_ms < self.at_ms) {
            return Err(FaultFileError::Range {
                field: "until_ms",
                expected: format!("at least at_ms ({})", self.at_ms),
                actual: until_ms.to_string(),
            });
        }
        let operators = self.require_field("operators", self.operators.as_ref())?;
        Ok(Fault {
            at_ms: self.at_ms,
            until_ms: self.until_ms,
            operators: operators.resolve_set(sets)?,
            kind,
        })
    }

    /// Returns `None` if the kind or its mode is unknown.
    fn parse_kind(&self, sets: &NamedSets) -> Result<Option<FaultKind>, FaultFileError> {
        let mode = self.mode.as_deref();
        Ok(match self.kind.as_str() {
            "kill" => Some(FaultKind::Kill),
            "pause" => Some(FaultKind::Pause),
            "slow" => {
                let fraction = self.require_field(
                    "cpu_fraction",
                    self.cpu_fraction.or(self.fsync_delay_ms.map(|_| 1.0)),
                )?;
                Some(FaultKind::Slow {
                    cpu_fraction: check_range("cpu_fraction", fraction, 1.0)?,
                    fsync_delay_ms: self.fsync_delay_ms.unwrap_or(0),
                })
            }
            "wipe" => Some(FaultKind::Wipe),
            "replace" => Some(FaultKind::Replace),
            "partition" => {
                let peers = self
                    .require_field("peers", self.peers.as_ref())?
                    .resolve_set(sets)?;
                parse_variant::<Direction>(self.direction.as_deref())
                    .map(|direction| FaultKind::Partition { peers, direction })
            }
            "old_disk" => Some(FaultKind::OldDisk {
                snapshot_at_ms: self.require_field("snapshot_at_ms", self.snapshot_at_ms)?,
            }),
            "corrupt_disk" => Some(FaultKind::CorruptDisk {
                flipped_bit_count: self.flipped_bit_count.unwrap_or(1),
            }),
            "clock_skew" => Some(FaultKind::ClockSkew {
                offset_ms: self.require_field("offset_ms", self.offset_ms)?,
            }),
            "invalid_shares" => self.parse_forgery()?.map(FaultKind::InvalidShares),
            "invalid_votes" => self.parse_forgery()?.map(FaultKind::InvalidVotes),
            "withheld_shares" => parse_variant(mode).map(FaultKind::WithheldShares),
            "withheld_votes" => parse_variant(mode).map(FaultKind::WithheldVotes),
            "silent_leader" => self.parse_leader_mode()?.map(FaultKind::SilentLeader),
            "faulty_lane" => parse_variant(mode).map(FaultKind::FaultyLane),
            "equivocation" => {
                let [first, second] = self.require_field("recipients", self.recipients.as_ref())?;
                let recipients = [first.resolve_set(sets)?, second.resolve_set(sets)?];
                Some(FaultKind::Equivocation { recipients })
            }
            "lying_to_clients" => self.parse_api_forgery().map(FaultKind::LyingToClients),
            "lying_to_peers" => parse_variant(mode).map(FaultKind::LyingToPeers),
            _ => None,
        })
    }

    fn parse_forgery(&self) -> Result<Option<Forgery>, FaultFileError> {
        let probability = self.probability_per_period.unwrap_or(1.0);
        let probability_per_period = check_range("probability_per_period", probability, 1.0)?;
        Ok(parse_variant(self.mode.as_deref()).map(|mode| Forgery {
            mode,
            send_early: self.send_early.unwrap_or(true),
            probability_per_period,
        }))
    }

    fn parse_leader_mode(&self) -> Result<Option<LeaderMode>, FaultFileError> {
        Ok(Some(match self.mode.as_deref() {
            None | Some("no_proposal") => LeaderMode::NoProposal,
            Some("delay_proposal") => {
                let fraction = self.timeout_fraction.unwrap_or(DEFAULT_TIMEOUT_FRACTION);
                let timeout_fraction = check_range("timeout_fraction", fraction, 100.0)?;
                LeaderMode::DelayProposal { timeout_fraction }
            }
            Some("send_to_subset") => LeaderMode::SendToSubset {
                honest_recipient_count: self.honest_recipient_count,
            },
            Some("censor_lanes") => LeaderMode::CensorLanes,
            Some("stale_time") => LeaderMode::StaleTime,
            Some("stall") => LeaderMode::Stall(StallMode::PublicOpening),
            Some("stall_hidden_opening") => LeaderMode::Stall(StallMode::HiddenOpening),
            Some("stall_hidden_lock") => LeaderMode::Stall(StallMode::HiddenLock),
            Some(_) => return Ok(None),
        }))
    }

    fn parse_api_forgery(&self) -> Option<ApiForgery> {
        Some(match self.mode.as_deref() {
            None | Some("acknowledge_and_drop") => ApiForgery::AcknowledgeAndDrop,
            Some("false_rejection") => ApiForgery::FalseRejection,
            Some("stale_proof") => ApiForgery::StaleProof {
                age_ms: self.age_ms.unwrap_or(DEFAULT_STALE_PROOF_AGE_MS),
            },
            Some("altered_holder") => ApiForgery::AlteredHolder,
            Some("other_receipt") => ApiForgery::OtherReceipt,
            Some("stale_block") => ApiForgery::StaleBlock {
                age_ms: self.age_ms.unwrap_or(0),
            },
            Some("dropped_nonce") => ApiForgery::DroppedNonce,
            Some("other_nonce") => ApiForgery::OtherNonce,
            Some("no_response") => ApiForgery::NoResponse,
            Some(_) => return None,
        })
    }
}
