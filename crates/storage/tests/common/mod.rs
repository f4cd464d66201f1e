//! Deterministic records and terms.
#![allow(dead_code, reason = "each test program uses a subset")]

use std::sync::Arc;

use vidalia_storage::{BlockLog, FileSystem, MemoryFileSystem, Record, Recovered, StorageResult};
use vidalia_types::*;

pub const REGISTRY_ID: RegistryId = RegistryId([7; 32]);

pub fn build_batch(lane: u16, sequence: u64, request_bytes: usize) -> Arc<ParsedBatch> {
    build_batch_of(lane, sequence, &vec![sequence as u8 | 1; request_bytes])
}

pub fn build_batch_of(lane: u16, sequence: u64, request: &[u8]) -> Arc<ParsedBatch> {
    let mut payload = Vec::new();
    append_request(&mut payload, request);
    let header = BatchHeader {
        epoch: Epoch(1),
        lane: OperatorId(lane),
        sequence,
        payload_hash: hash_parts(&[&payload]),
    };
    let batch = Batch {
        header,
        signature: Signature([3; 64]),
        payload,
    };
    Arc::new(ParsedBatch::parse(&REGISTRY_ID, batch).unwrap())
}

pub fn build_block_of(height: u64, view: u64, batches: &[Arc<ParsedBatch>]) -> Arc<Block> {
    let references = batches.iter().map(|batch| BatchReference {
        lane: batch.get_batch().header.lane,
        digest: batch.get_digest(),
    });
    Arc::new(Block {
        epoch: Epoch(1),
        round: Round {
            view: View(view),
            index: height,
        },
        height: Height(height),
        timestamp_ms: 100 * height,
        proposer: OperatorId(0),
        parent: QuorumCertificate::default(),
        is_final: false,
        activates: false,
        batches: references.collect(),
    })
}

/// Returns the block at `height`, with 0 to 2 batches.
pub fn build_block(height: u64) -> (Arc<Block>, Vec<Arc<ParsedBatch>>) {
    let lanes = 0..(height % 3) as u16;
    let batches: Vec<_> = lanes.map(|lane| build_batch(lane, height, 600)).collect();
    (build_block_of(height, 0, &batches), batches)
}

pub fn build_safety(height: u64) -> SafetyState {
    let mut safety = SafetyState::default();
    safety.last_vote.height = Height(height);
    safety
}

pub fn build_certificate(height: u64) -> Option<QuorumCertificate> {
    let mut certificate = QuorumCertificate::default();
    certificate.data.height = Height(height + 1);
    height.is_multiple_of(2).then_some(certificate)
}

pub fn build_execution(height: u64) -> ExecutionRecord {
    let record = BlockRecord {
        height: Height(height),
        timestamp_ms: 100 * height,
        block_hash: BlockHash::default(),
        parent_state_root: StateRoot::default(),
        results: TreeHead::default(),
    };
    let digest = BlockDigest {
        registry_id: REGISTRY_ID,
        record,
        state_root: StateRoot([height as u8; 32]),
    };
    let outcomes = vec![Some(Outcome::Committed), None];
    ExecutionRecord {
        digest,
        outcomes,
        details: ResultDetails::Listed(Vec::new()),
        frontier: None,
    }
}

pub fn build_checkpoint(period: u64) -> Checkpoint {
    Checkpoint {
        period: Period(period),
        root: StateRoot([period as u8; 32]),
        signature: BlsSignature([5; 48]),
    }
}

pub fn build_sealed(period: u64) -> SealedPeriods {
    SealedPeriods {
        first: Period(period),
        last: Period(period),
        height: Height(period),
        root: StateRoot([period as u8; 32]),
    }
}

pub fn build_commit(height: u64) -> Record {
    let (block, batches) = build_block(height);
    Record::Committed {
        block,
        batches,
        certificate: build_certificate(height),
    }
}

/// Returns the records of the round that votes for `height`. It commits `height - 2`, and
/// executes, seals and checkpoints that height as a period of the same number.
pub fn build_round(height: u64) -> Vec<Record> {
    let (block, batches) = build_block(height);
    let mut records = vec![Record::Voted { block, batches }];
    if let Some(committed @ 1..) = height.checked_sub(2) {
        records.extend([
            build_commit(committed),
            Record::Executed(build_execution(committed)),
            Record::Sealed(build_sealed(committed)),
            Record::Checkpoint(build_checkpoint(committed)),
        ]);
    }
    records.push(Record::Safety(build_safety(height)));
    records
}

/// The data and bulk directories of a log with segments of a few rounds.
#[derive(Clone, Default)]
pub struct Disks {
    pub data: MemoryFileSystem,
    pub bulk: MemoryFileSystem,
}

impl Disks {
    pub fn open_log(&self) -> StorageResult<(BlockLog, Recovered)> {
        let (data, bulk) = (Arc::new(self.data.clone()), Arc::new(self.bulk.clone()));
        let (mut log, recovered) = BlockLog::open(data, bulk, REGISTRY_ID)?;
        log.set_segment_bytes(6_000);
        Ok((log, recovered))
    }

    /// Opens the log and appends the rounds from 1 to `last_height`.
    pub fn write_rounds(&self, last_height: u64) -> BlockLog {
        let (mut log, _) = self.open_log().unwrap();
        append_rounds(&mut log, 1..=last_height);
        log
    }

    pub fn copy_files(&self) -> Self {
        Self {
            data: self.data.copy_files(),
            bulk: self.bulk.copy_files(),
        }
    }

    pub fn lose_power(&self, seed: u64) {
        self.data.lose_power(seed);
        self.bulk.lose_power(!seed);
    }
}

pub fn append_rounds(log: &mut BlockLog, heights: impl IntoIterator<Item = u64>) {
    for height in heights {
        log.append(&build_round(height), true).unwrap();
    }
}

/// Reads all records of `height`. Returns whether all are present, and panics if one is wrong.
pub fn read_height(log: &BlockLog, height: u64) -> StorageResult<bool> {
    fn check_value<T: PartialEq + std::fmt::Debug>(actual: Option<T>, expected: T) -> bool {
        actual.map(|actual| assert_eq!(actual, expected)).is_some()
    }
    let reader = log.get_reader();
    let (block, batches) = build_block(height);
    let block = (Block::clone(&block), build_certificate(height));
    let batches = batches.iter().map(|batch| batch.get_batch().clone());
    Ok(check_value(reader.read_block(Height(height))?, block)
        & check_value(reader.read_batches(Height(height))?, batches.collect())
        & check_value(
            reader.read_execution(Height(height))?,
            build_execution(height),
        )
        & check_value(
            reader.read_checkpoint(Period(height))?,
            build_checkpoint(height),
        ))
}

#[track_caller]
pub fn check_history(log: &BlockLog, heights: impl IntoIterator<Item = u64>) {
    for height in heights {
        assert!(read_height(log, height).unwrap(), "height {height}");
    }
}

pub fn build_terms(indexes: std::ops::Range<u64>) -> Vec<Terms> {
    let build = |index: u64| Terms {
        index: index as u32,
        site: SiteId(1),
        serial: index,
        text: ByteString(vec![index as u8; (index % 7) as usize]),
    };
    indexes.map(build).collect()
}

/// Returns the name and length of each file in the data directory that ends in `suffix`.
pub fn list_segments(disks: &Disks, suffix: &str) -> Vec<(String, u64)> {
    let get_length = |name: &str| disks.data.open_file(name).unwrap().unwrap().get_length();
    let names = disks.data.list_files().unwrap().into_iter();
    names
        .filter(|name| name.ends_with(suffix))
        .map(|name| (name.clone(), get_length(&name).unwrap()))
        .collect()
}
