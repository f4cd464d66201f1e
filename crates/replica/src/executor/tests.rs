//! Reads of block proofs beside jobs that execute several blocks.

use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_ledger::LedgerContext;
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{
    AccountId, Epoch, Genesis, Nonce, Operation, ReceiptId, RequestBody, RequestId, Signer,
    TestState, VersionedReceipt, append_request, limits::FORMAT_VERSION,
};

use super::*;
use crate::block_reads::{BlockSelector, MAX_PINNED_RECEIPTS, ReadState};

const START_MS: u64 = 1_800_000_000_000;
const RECEIPT: ReceiptId = ReceiptId(0);

/// A ledger in which account 0 transfers `RECEIPT` to itself, so a version identifies a block.
struct Chain {
    ledger: Ledger,
    reads: BlockReads,
    admission: Admission,
    now_ms: u64,
}

impl Chain {
    fn new() -> Self {
        let test_state = TestState {
            receipt_count: 8,
            account_count: 8,
            terms_bytes: 8,
            has_incompressible_terms: false,
            active_receipt_count: None,
        };
        let genesis = Genesis {
            test_state: Some(test_state),
            ..vidalia_governance::testing::derive_genesis(4)
        };
        let admission = Admission::new(genesis.compute_registry_id(), [0; 32]);
        let context = LedgerContext {
            genesis: Arc::new(genesis),
            data: Arc::new(MemoryFileSystem::new()),
            bulk: Arc::new(MemoryFileSystem::new()),
        };
        vidalia_devnet_state::write_test_state(&context, |_, _| {}).unwrap();
        Self {
            ledger: Ledger::load(&context).unwrap().unwrap(),
            reads: BlockReads::default(),
            admission,
            now_ms: START_MS,
        }
    }

    fn sign_transfer(&self, version: u32) -> (RequestId, Vec<u8>) {
        let (id, to) = (RECEIPT, AccountId(0));
        let receipt = VersionedReceipt { id, version };
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer: Signer::Account(to),
            expires_at_ms: START_MS + 30_000,
            nonce: 0,
            operations: vec![Operation::Transfer { receipt, to }],
        };
        let registry_id = self.ledger.get_summary().registry_id;
        sign_request(&registry_id, &derive_test_account_key(to), &body)
    }

    fn start_read(&self, receipt_count: usize, selector: BlockSelector) -> Arc<ReadState> {
        let ids = vec![RECEIPT; receipt_count];
        (self.reads).start_read(&self.ledger.get_reader(), ids, selector, self.now_ms)
    }

    fn take_nonce_request(&self, now_ms: u64) -> Option<Vec<u8>> {
        let sign_root = |root| self.admission.sign_nonce_request(root, START_MS);
        self.reads.take_nonce_request(now_ms, sign_root)
    }

    /// Executes a block with each list of requests in one job, and then the job that pins reads.
    fn execute_job(&mut self, blocks: &[&[&[u8]]]) {
        let registry_id = self.ledger.get_summary().registry_id;
        let mut position = self.ledger.get_position();
        let blocks = Vec::from_iter(blocks.iter().map(|requests| {
            let mut payload = Vec::new();
            (requests.iter()).for_each(|request| append_request(&mut payload, request));
            let (key, lane) = (derive_test_account_key(AccountId(0)), OperatorId(0));
            let batch =
                vidalia_consensus::sign_batch(&registry_id, &key, (Epoch(0), lane, 1), payload);
            let batch = (!requests.is_empty()).then(|| ParsedBatch::parse(&registry_id, batch));
            let block = Block {
                epoch: position.epoch,
                round: position.round.get_next(),
                height: position.height.get_next(),
                timestamp_ms: START_MS + position.height.0 + 1,
                proposer: self.ledger.get_governance().get_leader_schedule().order[0],
                parent: QuorumCertificate::default(),
                is_final: false,
                activates: false,
                batches: Vec::new(),
            };
            let hash = block.compute_hash(&registry_id);
            position.advance_to(&block, hash);
            CompleteBlock {
                block: Arc::new(block),
                hash,
                batches: Vec::from_iter(batch.map(|batch| Arc::new(batch.unwrap()))),
            }
        }));
        execute_blocks(&mut self.ledger, &blocks, &self.reads).unwrap();
        self.reads.pin_due_reads(&self.ledger.get_reader());
    }

    /// Returns the height at which `read` is pinned, and the proved version.
    fn find_pin(&self, read: &ReadState) -> Option<(u64, u32)> {
        let pinned = &read.pin.get()?.as_ref()?.receipts;
        let pages = self.ledger.get_reader().prove_pinned_receipts(pinned);
        Some((
            pinned.block.record.height.0,
            pages.unwrap()[0].receipts[0].version,
        ))
    }
}

#[test]
fn pin_each_read_at_its_own_block_although_later_ones_share_the_job() {
    let mut chain = Chain::new();
    let transfers = [0, 1, 2, 3].map(|version| chain.sign_transfer(version));
    let reads = [
        BlockSelector::MinHeight(Height(1)),
        BlockSelector::Nonce(Nonce([1; 32])),
        BlockSelector::Results(vec![transfers[2].0, transfers[0].0]),
        BlockSelector::MinHeight(Height(4)),
        BlockSelector::MinHeight(Height(5)),
    ]
    .map(|selector| chain.start_read(1, selector));
    let nonce_request = chain.take_nonce_request(0).unwrap();
    let [first, second, third, fourth] = transfers.each_ref().map(|(_, bytes)| &bytes[..]);
    chain.execute_job(&[&[first], &[&nonce_request, second], &[third], &[fourth]]);
    let pins = reads.each_ref().map(|read| chain.find_pin(read));
    assert_eq!(
        pins,
        [Some((1, 1)), Some((2, 2)), Some((3, 3)), Some((4, 4)), None]
    );
}

#[test]
fn pin_at_once_at_the_last_block_with_results() {
    let mut chain = Chain::new();
    let (id, transfer) = chain.sign_transfer(0);
    chain.execute_job(&[&[&transfer], &[], &[]]);
    for selector in [
        BlockSelector::MinHeight(Height(1)),
        BlockSelector::Results(vec![id]),
    ] {
        assert_eq!(chain.find_pin(&chain.start_read(1, selector)), Some((1, 1)));
    }
}

#[test]
fn pin_the_latest_signed_block_or_the_next_one_while_it_is_recent() {
    let mut chain = Chain::new();
    let transfers = [0, 1, 2, 3, 4].map(|version| chain.sign_transfer(version).1);
    let find_pin = |chain: &Chain, height| {
        chain.find_pin(&chain.start_read(1, BlockSelector::MinHeight(Height(height))))
    };
    chain.execute_job(&[&[&transfers[0]], &[&transfers[1]]]);
    assert_eq!(find_pin(&chain, 1), Some((2, 2)), "no read has preceded");
    chain.execute_job(&[&[&transfers[2]], &[&transfers[3]], &[], &[&transfers[4]]]);
    (chain.reads.signed_height).store(4, std::sync::atomic::Ordering::SeqCst);
    assert_eq!(find_pin(&chain, 3), Some((4, 4)));
    assert_eq!(find_pin(&chain, 5), Some((6, 5)));
    (chain.reads.signed_height).store(2, std::sync::atomic::Ordering::SeqCst);
    assert_eq!(find_pin(&chain, 3), Some((3, 3)));
    chain.now_ms += 1_600;
    assert_eq!(find_pin(&chain, 3), Some((6, 5)));
}

#[test]
fn pair_no_nonce_with_the_state_of_another_block() {
    let mut chain = Chain::new();
    let _first = chain.start_read(1, BlockSelector::Nonce(Nonce([1; 32])));
    let nonce_request = chain.take_nonce_request(0).unwrap();
    chain.execute_job(&[&[&nonce_request]]);
    // The same nonce and expiry give the same request, which has its result already.
    let second = chain.start_read(1, BlockSelector::Nonce(Nonce([1; 32])));
    assert_eq!(chain.take_nonce_request(1_000), Some(nonce_request));
    chain.execute_job(&[&[&chain.sign_transfer(0).1]]);
    assert!(second.pin.get().unwrap().is_none());
}

#[test]
fn bound_the_rate_of_nonce_requests_and_skip_readers_that_have_left() {
    let chain = Chain::new();
    let mut reads = Vec::new();
    let request_count = (0..1_000).filter_map(|now_ms| {
        reads.push(chain.start_read(1, BlockSelector::Nonce(Nonce([now_ms as u8; 32]))));
        chain.take_nonce_request(now_ms)
    });
    assert_eq!(request_count.count(), 20);
    drop(reads);
    assert_eq!(chain.take_nonce_request(2_000), None);
}

#[test]
fn bound_the_receipts_of_one_block_and_serve_the_rest_in_order() {
    let mut chain = Chain::new();
    // No earlier block is recent, so a height identifies the pass that has pinned a read.
    chain.now_ms += 2_000;
    let selectors = [
        BlockSelector::MinHeight(Height(1)),
        BlockSelector::Nonce(Nonce([1; 32])),
    ];
    let reads = selectors.map(|selector| {
        [(); 3].map(|()| chain.start_read(MAX_PINNED_RECEIPTS / 2, selector.clone()))
    });
    let requests = [0, 1_000].map(|now_ms| chain.take_nonce_request(now_ms).unwrap());
    chain.execute_job(&[&[&requests[0]], &[&requests[1]]]);
    for reads in reads {
        let heights = reads.map(|read| chain.find_pin(&read).unwrap().0);
        assert_eq!(heights, [1, 1, 2]);
    }
}
