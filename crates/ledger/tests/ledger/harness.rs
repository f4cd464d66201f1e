//! A ledger on in-memory directories, with a clock.

use std::sync::Arc;

use vidalia_crypto::{SigningKey, derive_test_account_key};
use vidalia_devnet_state::write_test_state;
use vidalia_governance::{
    Change, GovernanceOperation, ProposalStatus,
    testing::{derive_proposal, sign_operation},
};
use vidalia_ledger::{Ledger, LedgerContext, LedgerReader};
use vidalia_storage::{MemoryFileSystem, Record};
use vidalia_types::{
    limits::{FORMAT_VERSION, PERIOD_MS},
    *,
};
use vidalia_verify::verify_inclusion;

use crate::blocks::{START_MS, build_block, build_checkpoint, build_test_genesis, encode_request};

pub fn derive_key(account: u32) -> PublicKey {
    derive_test_account_key(AccountId(account)).get_public_key()
}

/// Returns a valid key that is not derived from the test seed.
pub fn create_key(seed: u8) -> PublicKey {
    SigningKey::from_seed(&[seed; 32]).get_public_key()
}

pub fn name_receipt(id: u64, version: u32) -> VersionedReceipt {
    VersionedReceipt {
        id: ReceiptId(id),
        version,
    }
}

pub fn build_transfer(id: u64, version: u32, to: u32) -> Operation {
    Operation::Transfer {
        receipt: name_receipt(id, version),
        to: AccountId(to),
    }
}

/// Returns the issuance of one tonne by site 0 to its warehouse.
pub fn build_issuance(serial: u64) -> Issuance {
    Issuance {
        site: SiteId(0),
        serial,
        holder: AccountId(0),
        pledgee: None,
        commodity: CommodityId(9),
        quantity: 1_000_000,
        unit: Unit::Gram,
        terms: ByteString(format!("terms {serial}").into_bytes()),
    }
}

pub fn build_issue(serial: u64) -> Operation {
    Operation::Issue(Box::new(build_issuance(serial)))
}

#[track_caller]
pub fn assert_included(
    leaf: &impl borsh::BorshSerialize,
    index: u64,
    head: &TreeHead,
    path: &[Hash],
) {
    assert!(
        verify_inclusion(hash_leaf(&encode(leaf)), index, head, path),
        "leaf {index}"
    );
}

/// The directories of one operator.
#[derive(Clone)]
pub struct Disk {
    pub genesis: Arc<Genesis>,
    pub data: Arc<MemoryFileSystem>,
    pub bulk: Arc<MemoryFileSystem>,
}

impl Disk {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            data: Arc::new(MemoryFileSystem::new()),
            bulk: Arc::new(MemoryFileSystem::new()),
        }
    }

    pub fn copy_files(&self) -> Self {
        Self {
            genesis: self.genesis.clone(),
            data: Arc::new(self.data.copy_files()),
            bulk: Arc::new(self.bulk.copy_files()),
        }
    }

    pub fn get_context(&self) -> LedgerContext {
        LedgerContext {
            genesis: self.genesis.clone(),
            data: self.data.clone(),
            bulk: self.bulk.clone(),
        }
    }

    /// Returns the height and root of the state that a restart loads.
    pub fn load_state(&self) -> Option<(Height, StateRoot)> {
        let ledger = Ledger::load(&self.get_context()).unwrap()?;
        Some((ledger.get_position().height, ledger.get_state_root()))
    }
}

pub struct Harness {
    pub disk: Disk,
    pub ledger: Ledger,
    pub reader: LedgerReader,
    /// The timestamp of the next block.
    pub now_ms: u64,
    pub nonce: u32,
    /// What an operator would have logged since this instance was loaded.
    pub records: Vec<Record>,
}

impl Harness {
    /// Receipt `i` is held by account `i mod 8`.
    pub fn new(receipt_count: u64) -> Self {
        Self::from_genesis(build_test_genesis(receipt_count, 8, 60))
    }

    pub fn from_genesis(genesis: Genesis) -> Self {
        let disk = Disk::new(Arc::new(genesis));
        write_test_state(&disk.get_context(), |_, _| {}).unwrap();
        Self::load(disk, START_MS, 0)
    }

    pub fn load(disk: Disk, now_ms: u64, nonce: u32) -> Self {
        let ledger = Ledger::load(&disk.get_context()).unwrap().unwrap();
        Self::from_ledger(disk, ledger, now_ms, nonce)
    }

    pub fn from_ledger(disk: Disk, ledger: Ledger, now_ms: u64, nonce: u32) -> Self {
        Self {
            records: Vec::new(),
            reader: ledger.get_reader(),
            disk,
            ledger,
            now_ms,
            nonce,
        }
    }

    /// Returns an operator that starts from a copy of this one's files, with the same clock.
    pub fn restart(&self) -> Self {
        Self::load(self.disk.copy_files(), self.now_ms, self.nonce)
    }

    /// Returns a body that expires in 30 s.
    pub fn build_body(&mut self, signer: u32, operations: Vec<Operation>) -> RequestBody {
        self.nonce += 1;
        RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(AccountId(signer)),
            expires_at_ms: self.now_ms + 30_000,
            nonce: self.nonce,
            operations,
        }
    }

    /// Returns a request under the current key of `signer`.
    pub fn build_request(&mut self, signer: u32, operations: Vec<Operation>) -> Vec<u8> {
        let key = self.reader.get_account(AccountId(signer)).unwrap().key;
        encode_request(&key, &self.build_body(signer, operations))
    }

    pub fn get_next_height(&self) -> Height {
        self.ledger.get_position().height.get_next()
    }

    pub fn compute_id(&self, request: &[u8]) -> RequestId {
        RawRequest::parse(request)
            .unwrap()
            .compute_id(&self.ledger.get_summary().registry_id)
    }

    /// Executes a block at `now_ms`, and advances the clock by 1 ms.
    pub fn execute_block(&mut self, requests: &[Vec<u8>]) -> ExecutionRecord {
        self.execute_flagged_block(requests, false)
    }

    pub fn activate_version_4(&mut self) {
        self.execute_flagged_block(&[], true);
    }

    fn execute_flagged_block(&mut self, requests: &[Vec<u8>], activates: bool) -> ExecutionRecord {
        let (block, batches) = build_block(&self.ledger, self.now_ms, requests, 7);
        let block = Block { activates, ..block };
        let block_hash = block.compute_hash(&self.ledger.get_summary().registry_id);
        self.ledger.seal_periods(self.now_ms);
        self.now_ms += 1;
        let execution = self
            .ledger
            .execute_block(&block, block_hash, &batches)
            .unwrap();
        let commit = Record::Committed {
            block: Arc::new(block),
            batches,
            certificate: None,
        };
        self.records
            .extend([commit, Record::Executed(execution.clone())]);
        execution
    }

    /// Executes `request` in a block of its own, and returns its result unless it is skipped.
    pub fn execute_request(&mut self, request: &[u8]) -> Option<RequestResult> {
        let outcome = self.execute_block(&[request.to_vec()]).outcomes[0]?;
        let result = self.find_result(request).unwrap();
        assert_eq!(result.outcome, outcome);
        Some(result)
    }

    /// Returns the result of `request` from its verified acknowledgment.
    pub fn find_result(&self, request: &[u8]) -> Option<RequestResult> {
        let id = self.compute_id(request);
        let Acknowledgment {
            result,
            index,
            path,
            block,
            ..
        } = self
            .reader
            .build_acknowledgment(&id, BlsSignature::default())?;
        assert_eq!(result.request_id, id);
        assert_eq!(
            self.reader.find_result_height(&id),
            Some(block.record.height)
        );
        assert_included(&result, index, &block.record.results, &path);
        Some(result)
    }

    pub fn submit_operations(&mut self, signer: u32, operations: Vec<Operation>) -> RequestResult {
        let request = self.build_request(signer, operations);
        self.execute_request(&request).unwrap()
    }

    #[track_caller]
    pub fn expect_outcome(&mut self, signer: u32, operation: Operation, expected: Outcome) {
        assert_eq!(
            self.submit_operations(signer, vec![operation]).outcome,
            expected
        );
    }

    /// Has a quorum propose `change`, and returns the outcome of the change.
    pub fn approve_change(&mut self, change: Change) -> Outcome {
        self.approve_change_before(change, &[])
    }

    /// Like `approve_change`, in a block that ends with `other_requests`.
    pub fn approve_change_before(&mut self, change: Change, other_requests: &[Vec<u8>]) -> Outcome {
        // Governance limits the rate of proposals.
        self.now_ms += PERIOD_MS;
        let expires_at_ms = self.now_ms + 30_000;
        let proposal = derive_proposal(&self.ledger.get_governance(), change, expires_at_ms);
        let operation = GovernanceOperation::Propose(proposal.clone());
        let registry_id = self.ledger.get_summary().registry_id;
        let sign_proposal =
            |signer| sign_operation(&registry_id, OperatorId(signer), &operation, expires_at_ms);
        self.execute_block(&[&[0, 1, 2].map(sign_proposal), other_requests].concat());
        let proposals = self.ledger.get_governance().build_summary().proposals;
        match proposals
            .iter()
            .find(|summary| summary.proposal == proposal)
            .unwrap()
            .status
        {
            ProposalStatus::Applied => Outcome::Committed,
            ProposalStatus::Failed(outcome) => outcome,
            ProposalStatus::Open | ProposalStatus::Lapsed => {
                panic!("a quorum has proposed the change")
            }
        }
    }

    /// Advances the clock to the next period and returns the checkpoint of the current state.
    pub fn end_period(&mut self) -> Checkpoint {
        self.now_ms = (self.now_ms + 1).next_multiple_of(PERIOD_MS);
        let checkpoint = build_checkpoint(self.ledger.seal_periods(self.now_ms).unwrap());
        self.records.push(Record::Checkpoint(checkpoint));
        checkpoint
    }

    pub fn write_snapshot(&mut self) -> Checkpoint {
        let checkpoint = self.end_period();
        self.reader.write_snapshot(&checkpoint).unwrap();
        checkpoint
    }

    pub fn get_receipt(&self, id: u64) -> Receipt {
        self.reader.get_receipt(ReceiptId(id)).unwrap().unwrap()
    }

    /// Returns the proof of receipt `id` after verifying its paths.
    pub fn prove_receipt(&self, checkpoint: &Checkpoint, id: u64) -> ReceiptProof {
        let proof = self
            .reader
            .prove_receipt(checkpoint, ReceiptId(id))
            .unwrap();
        assert_eq!(proof.state.compute_root(), checkpoint.root);
        assert_included(
            &proof.receipt,
            id,
            &proof.state.receipts,
            &proof.receipt_path,
        );
        let terms_index = proof.receipt.terms_index.into();
        assert_included(
            &proof.terms,
            terms_index,
            &proof.state.terms,
            &proof.terms_path,
        );
        proof
    }
}
