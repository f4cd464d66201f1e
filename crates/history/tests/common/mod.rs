//! A log of synthetic blocks. History checks neither signatures nor the rules of operations.
#![allow(dead_code, reason = "each test program uses a subset")]

use std::sync::Arc;

use vidalia_merkle::{Frontier, compute_head, hash_leaves};
use vidalia_storage::{BlockLog, FileSystem, Record};
use vidalia_types::*;

const REGISTRY_ID: RegistryId = RegistryId([7; 32]);
/// Keeps a batch of transfers below `MAX_BATCH_BYTES`.
const REQUESTS_PER_BATCH: usize = 1_000;
pub const FIRST_RECEIPT: ReceiptId = ReceiptId(1 << 30);
pub const FIRST_ACCOUNT: AccountId = AccountId(500);

pub struct TestLog {
    pub log: BlockLog,
    pub height: Height,
    /// Whether execution records keep only what log format 1 kept.
    pub has_format_1: bool,
    next_receipt: ReceiptId,
    next_account: AccountId,
    state_root: StateRoot,
    frontier: Frontier,
}

/// Returns an approval of proposal `id`. It adds a site if `id` is odd.
pub fn build_approval(id: u8) -> Operation {
    Operation::Governance(ByteString([&[1], &[id; 32][..]].concat()))
}

pub fn build_transfer(id: u64, to: u32) -> Operation {
    let receipt = VersionedReceipt {
        id: ReceiptId(id),
        version: 0,
    };
    Operation::Transfer {
        receipt,
        to: AccountId(to),
    }
}

/// Returns an encoded request of account 1 and its id.
pub fn build_request(nonce: u32, operations: Vec<Operation>) -> (Vec<u8>, RequestId) {
    let body = encode(&RequestBody {
        format_version: 1,
        signer: Signer::Account(AccountId(1)),
        expires_at_ms: 0,
        nonce,
        operations,
    });
    (
        [&[0; 96][..], &body].concat(),
        compute_request_id(&REGISTRY_ID, &PublicKey::default(), &body),
    )
}

fn build_batch(requests: &[(Vec<u8>, Option<Outcome>)]) -> Arc<ParsedBatch> {
    let mut payload = Vec::new();
    requests
        .iter()
        .for_each(|(request, _)| append_request(&mut payload, request));
    let header = BatchHeader {
        epoch: Epoch(1),
        lane: OperatorId(0),
        sequence: 1,
        payload_hash: hash_parts(&[&payload]),
    };
    let batch = Batch {
        header,
        signature: Signature::default(),
        payload,
    };
    Arc::new(ParsedBatch::parse(&REGISTRY_ID, batch).unwrap())
}

impl TestLog {
    pub fn open(directory: Arc<dyn FileSystem>) -> Self {
        let (log, recovered) = BlockLog::open(directory.clone(), directory, REGISTRY_ID).unwrap();
        Self {
            log,
            height: recovered.last_height,
            has_format_1: false,
            next_receipt: FIRST_RECEIPT,
            next_account: FIRST_ACCOUNT,
            state_root: StateRoot::default(),
            frontier: Frontier::default(),
        }
    }

    /// Returns the result of `request`. A rejection names its last operation.
    fn execute_request(&mut self, request: &[u8], outcome: Outcome) -> RequestResult {
        let raw = RawRequest::parse(request).unwrap();
        let body: RequestBody = decode(raw.get_body()).unwrap();
        let (receipt, account) = (self.next_receipt, self.next_account);
        let is_committed = outcome == Outcome::Committed;
        for operation in body.operations.iter().filter(|_| is_committed) {
            match operation {
                Operation::Split { quantities, .. } => {
                    self.next_receipt.0 += quantities.len() as u64
                }
                Operation::OpenAccount { .. } => self.next_account.0 += 1,
                Operation::Governance(payload) => {
                    self.next_account.0 += u32::from(payload.0[1] % 2)
                }
                _ => {}
            }
        }
        RequestResult {
            request_id: raw.compute_id(&REGISTRY_ID),
            expires_at_ms: body.expires_at_ms,
            outcome,
            operation_index: if is_committed {
                0
            } else {
                body.operations.len() as u8 - 1
            },
            first_receipt: if receipt < self.next_receipt {
                receipt
            } else {
                ReceiptId(0)
            },
            first_account: if account < self.next_account {
                account
            } else {
                AccountId(0)
            },
        }
    }

    /// Appends an executed block, whose timestamp is 100 times its height, and returns its results.
    pub fn append_block(&mut self, requests: &[(Vec<u8>, Option<Outcome>)]) -> Vec<RequestResult> {
        let first_ids = self.has_format_1.then_some(ResultDetails::FirstIds {
            first_receipt: self.next_receipt,
            first_account: self.next_account,
        });
        let results = (requests.iter())
            .filter_map(|(request, outcome)| Some(self.execute_request(request, (*outcome)?)));
        let results = Vec::from_iter(results);
        self.height = self.height.get_next();
        let (height, timestamp_ms) = (self.height, 100 * self.height.0);
        let batches = Vec::from_iter(requests.chunks(REQUESTS_PER_BATCH).map(build_batch));
        let references = batches.iter().map(|batch| BatchReference {
            lane: OperatorId(0),
            digest: batch.get_digest(),
        });
        let block = Arc::new(Block {
            epoch: Epoch(1),
            round: Round::default(),
            height,
            timestamp_ms,
            proposer: OperatorId(0),
            parent: QuorumCertificate::default(),
            is_final: false,
            activates: false,
            batches: references.collect(),
        });
        let record = BlockRecord {
            height,
            timestamp_ms,
            block_hash: BlockHash::default(),
            parent_state_root: self.state_root,
            results: compute_head(hash_leaves(results.iter().map(encode))),
        };
        self.state_root = StateRoot(hash_leaf(&encode(&record)).0);
        let execution = ExecutionRecord {
            digest: BlockDigest {
                registry_id: REGISTRY_ID,
                record,
                state_root: self.state_root,
            },
            outcomes: requests.iter().map(|(_, outcome)| *outcome).collect(),
            details: first_ids
                .unwrap_or(ResultDetails::Listed(ResultDetail::from_results(&results))),
            frontier: (is_frontier_height(height) && !self.has_format_1)
                .then(|| self.frontier.get_roots().to_vec()),
        };
        self.frontier.push(hash_leaf(&encode(&record)));
        let records = [
            Record::Committed {
                block,
                batches,
                certificate: None,
            },
            Record::Executed(execution),
        ];
        self.log.append(&records, false).unwrap();
        results
    }
}
