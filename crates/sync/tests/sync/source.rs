//! An operator that executes blocks without consensus, and whose files the peers serve.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use vidalia_crypto::{Bls, SignatureScheme, derive_test_account_key, sign_request};
use vidalia_devnet_state::write_test_state;
use vidalia_governance::{Change, GovernanceOperation, testing::*};
use vidalia_ledger::{Ledger, LedgerContext};
use vidalia_storage::{
    BlockLog, FileSystem, LogReader, MemoryArchive, MemoryFileSystem, Record, SEGMENT_TERMS,
};
use vidalia_types::{limits::*, *};

pub const OPERATOR_COUNT: u16 = 10;
/// Two sealed segments and a tail that ends inside a chunk.
pub const RECEIPT_COUNT: u64 = 2 * SEGMENT_TERMS + 5_000;

/// One directory for both data and bulk files.
#[derive(Clone)]
pub struct Disk {
    pub files: MemoryFileSystem,
    pub context: LedgerContext,
}

impl Disk {
    pub fn new(genesis: Arc<Genesis>, files: MemoryFileSystem) -> Self {
        let (data, bulk) = (Arc::new(files.clone()), Arc::new(files.clone()));
        let context = LedgerContext {
            genesis,
            data,
            bulk,
        };
        Self { files, context }
    }

    pub fn create_empty() -> Self {
        Self::new(
            GENESIS_DISK.context.genesis.clone(),
            MemoryFileSystem::new(),
        )
    }

    pub fn copy_files(&self) -> Self {
        Self::new(self.context.genesis.clone(), self.files.copy_files())
    }

    pub fn list_lengths(&self) -> BTreeMap<String, u64> {
        let read_length = |name: String| {
            let file = self.files.open_file(&name).unwrap().unwrap();
            (name, file.get_length().unwrap())
        };
        let names = self.files.list_files().unwrap();
        names.into_iter().map(read_length).collect()
    }

    pub fn open_log(&self) -> BlockLog {
        let LedgerContext {
            genesis,
            data,
            bulk,
        } = self.context.clone();
        BlockLog::open(data, bulk, genesis.compute_registry_id())
            .unwrap()
            .0
    }

    /// Moves the segments below `end` to `archive`, and returns a reader that has none in its cache.
    pub fn open_archived_log(&self, archive: &Arc<MemoryArchive>, end: Height) -> LogReader {
        let mut log = self.open_log();
        log.set_segment_bytes(1);
        log.append(&[Record::Safety(SafetyState::default())], true)
            .unwrap();
        let segments = log.get_maintenance();
        segments.set_archive_store(archive.clone());
        segments.move_below(end).unwrap();
        while segments.archive_oldest_segment().unwrap().is_some() {}
        log.get_reader()
    }
}

static GENESIS_DISK: LazyLock<Disk> = LazyLock::new(|| create_genesis_disk(None));

fn create_genesis_disk(active_receipt_count: Option<u64>) -> Disk {
    let mut genesis = derive_genesis(OPERATOR_COUNT);
    genesis.parameters.receipt_capacity = 2 * RECEIPT_COUNT;
    genesis.parameters.account_capacity = 100;
    genesis.parameters.max_requests_per_second = 1_000;
    genesis.test_state = Some(TestState {
        receipt_count: RECEIPT_COUNT,
        account_count: 4,
        terms_bytes: 16,
        has_incompressible_terms: true,
        active_receipt_count,
    });
    let disk = Disk::new(Arc::new(genesis), MemoryFileSystem::new());
    write_test_state(&disk.context, |_, _| {}).unwrap();
    disk
}

pub fn get_group_key() -> BlsPublicKey {
    derive_group_secret().get_public_key()
}

pub struct Source {
    pub disk: Disk,
    pub ledger: Ledger,
    pub log: BlockLog,
    /// The checkpoint of the newest snapshot.
    pub checkpoint: Option<Checkpoint>,
    pub snapshot_height: Height,
    registry_id: RegistryId,
    parent: QuorumCertificate,
}

impl Source {
    /// Returns an operator with only the genesis state.
    pub fn create_at_genesis() -> Self {
        Self::load(GENESIS_DISK.copy_files())
    }

    pub fn load(disk: Disk) -> Self {
        Self {
            ledger: Ledger::load(&disk.context).unwrap().unwrap(),
            log: disk.open_log(),
            checkpoint: None,
            snapshot_height: Height(0),
            registry_id: disk.context.genesis.compute_registry_id(),
            parent: QuorumCertificate::default(),
            disk,
        }
    }

    /// Returns an operator that has a group key and a signed snapshot.
    pub fn create_with_snapshot() -> Self {
        Self::sign_first_snapshot(Self::create_at_genesis())
    }

    /// Like `create_with_snapshot`, with most receipts on disk.
    pub fn create_with_retired_receipts() -> Self {
        Self::sign_first_snapshot(Self::load(create_genesis_disk(Some(1_000))))
    }

    fn sign_first_snapshot(mut source: Self) -> Self {
        source.execute_requests(&[], false);
        source.complete_ceremony();
        source.issue_receipts(10);
        source.write_snapshot();
        source
    }

    fn get_timestamp_ms(&self) -> u64 {
        self.ledger
            .get_position()
            .timestamp_ms
            .max(1_800_000_000_000)
    }

    fn build_batch(&self, request: &[u8]) -> Arc<ParsedBatch> {
        let mut payload = Vec::new();
        append_request(&mut payload, request);
        let header = BatchHeader {
            epoch: Epoch(0),
            lane: OperatorId(0),
            sequence: 1,
            payload_hash: hash_parts(&[&payload]),
        };
        let signature = Signature::default();
        let batch = Batch {
            header,
            signature,
            payload,
        };
        Arc::new(ParsedBatch::parse(&self.registry_id, batch).unwrap())
    }

    /// Commits and executes a block in a new period. Returns the checkpoint of its parent's state.
    pub fn execute_requests(&mut self, requests: &[Vec<u8>], is_final: bool) -> Option<Checkpoint> {
        let position = self.ledger.get_position();
        let batches: Vec<_> = requests
            .iter()
            .map(|request| self.build_batch(request))
            .collect();
        let references = batches.iter().map(|batch| BatchReference {
            lane: OperatorId(0),
            digest: batch.get_digest(),
        });
        let block = Arc::new(Block {
            epoch: position.epoch,
            round: position.round.get_next(),
            height: position.height.get_next(),
            timestamp_ms: self.get_timestamp_ms() + PERIOD_MS,
            proposer: self.ledger.get_governance().get_leader_schedule().order[0],
            parent: self.parent,
            is_final,
            activates: true,
            batches: references.collect(),
        });
        let checkpoint = self
            .ledger
            .seal_periods(block.timestamp_ms)
            .map(sign_checkpoint);
        let block_hash = block.compute_hash(&self.registry_id);
        let execution = self
            .ledger
            .execute_block(&block, block_hash, &batches)
            .unwrap();
        assert!(
            execution
                .outcomes
                .iter()
                .all(|outcome| *outcome == Some(Outcome::Committed)),
            "{:?}",
            execution.outcomes
        );
        self.parent.data = VoteData {
            round: block.round,
            height: block.height,
            block_hash,
            parent_round: position.round,
            parent_hash: position.block_hash,
        };
        let certificate = None;
        let mut records = vec![
            Record::Committed {
                block,
                batches,
                certificate,
            },
            Record::Executed(execution),
        ];
        records.extend(checkpoint.map(Record::Checkpoint));
        self.log.append(&records, true).unwrap();
        checkpoint
    }

    /// Writes the snapshot of the current state, which prunes all but the previous one.
    pub fn write_snapshot(&mut self) {
        self.snapshot_height = self.ledger.get_position().height;
        self.checkpoint = self.execute_requests(&[], false);
        self.ledger
            .get_reader()
            .write_snapshot(&self.checkpoint.unwrap())
            .unwrap();
    }

    fn execute_operations(&mut self, operations: impl IntoIterator<Item = Operation>) {
        let operations: Vec<_> = operations.into_iter().collect();
        let sign_operations = |operations: &[Operation]| {
            let body = RequestBody {
                format_version: FORMAT_VERSION,
                signer: Signer::Account(AccountId(0)),
                expires_at_ms: self.get_timestamp_ms() + 10_000,
                nonce: 0,
                operations: operations.to_vec(),
            };
            sign_request(
                &self.registry_id,
                &derive_test_account_key(AccountId(0)),
                &body,
            )
            .1
        };
        let requests: Vec<_> = operations
            .chunks(MAX_OPERATIONS)
            .map(sign_operations)
            .collect();
        self.execute_requests(&requests, false);
    }

    pub fn issue_receipts(&mut self, receipt_count: u64) {
        let reader = self.ledger.get_reader();
        let first_serial = reader.get_site(SiteId(0)).unwrap().next_serial;
        let commodity = reader.get_receipt(ReceiptId(0)).unwrap().unwrap().commodity;
        self.execute_operations((first_serial..first_serial + receipt_count).map(|serial| {
            Operation::Issue(Box::new(Issuance {
                site: SiteId(0),
                serial,
                holder: AccountId(0),
                pledgee: None,
                commodity,
                quantity: 1,
                unit: Unit::Gram,
                terms: ByteString(serial.to_le_bytes().repeat(2)),
            }))
        }));
    }

    /// Changes one receipt in each chunk of the snapshot.
    pub fn change_every_chunk(&mut self) {
        // Account 0 holds every fourth receipt.
        let ids = (4 * self.snapshot_height.0..RECEIPT_COUNT)
            .step_by(1 << 15)
            .map(ReceiptId);
        self.execute_operations(ids.map(|id| Operation::Transfer {
            receipt: VersionedReceipt { id, version: 0 },
            to: AccountId(1),
        }));
    }

    fn execute_governance(&mut self, operations: Vec<(OperatorId, GovernanceOperation)>) {
        let expires_at_ms = self.get_timestamp_ms() + 10_000;
        let requests = operations.iter().map(|(signer, operation)| {
            sign_operation(&self.registry_id, *signer, operation, expires_at_ms)
        });
        self.execute_requests(&requests.collect::<Vec<_>>(), false);
    }

    fn complete_ceremony(&mut self) {
        while self
            .ledger
            .get_governance()
            .get_running_ceremony()
            .is_none_or(|ceremony| ceremony.is_awaiting_keys())
        {
            self.execute_requests(&[], false);
        }
        self.execute_governance(build_fake_ceremony(&self.ledger.get_governance()));
        self.execute_requests(&[], true);
    }

    /// Replaces the operator `removed` with the new operator `added`.
    pub fn replace_operator(&mut self, removed: u16, added: u16) {
        let change = Change::Membership {
            added: vec![derive_identity(OperatorId(added))],
            removed: vec![OperatorId(removed)],
        };
        let proposal = derive_proposal(
            &self.ledger.get_governance(),
            change,
            self.get_timestamp_ms() + 60_000,
        );
        let committee = self.ledger.get_governance().get_committee().clone();
        let approvers = committee.members.iter().take(committee.get_quorum());
        let operation = GovernanceOperation::Propose(proposal);
        self.execute_governance(
            approvers
                .map(|member| (member.id, operation.clone()))
                .collect(),
        );
        self.complete_ceremony();
    }

    /// Checks that `disk` loads the newest snapshot of this source, with all of its terms.
    #[track_caller]
    pub fn check_rebuilt_disk(&self, disk: &Disk) {
        let ledger = Ledger::load(&disk.copy_files().context).unwrap().unwrap();
        assert_eq!(ledger.get_position().height, self.snapshot_height);
        assert_eq!(ledger.get_snapshot_checkpoint(), self.checkpoint);
        let terms_range = 0..ledger.get_summary().terms.size;
        let [actual, expected] = [&ledger, &self.ledger].map(|ledger| {
            ledger
                .get_reader()
                .get_terms_reader()
                .read_chunk(terms_range.clone())
                .unwrap()
        });
        assert!(actual == expected, "the terms differ");
    }
}

pub fn sign_checkpoint(sealed: SealedPeriods) -> Checkpoint {
    let message = build_checkpoint_message(sealed.first, &sealed.root);
    Checkpoint {
        period: sealed.first,
        root: sealed.root,
        signature: Bls.sign(&derive_group_secret(), CHECKPOINT_DST, &message),
    }
}
