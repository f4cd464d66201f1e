//! Builders of registries, requests and blocks, shared with the benchmark. Execution checks no
//! signature, so every signature is zeros.

use std::sync::Arc;

use vidalia_governance::testing::derive_genesis;
use vidalia_ledger::Ledger;
use vidalia_types::{
    Batch, BatchHeader, BatchReference, Block, Checkpoint, Genesis, OperatorId, ParsedBatch,
    PublicKey, RequestBody, SealedPeriods, TestState, append_request, encode, hash_parts,
};

/// The start of a period whose number is a multiple of the default snapshot interval.
pub const START_MS: u64 = 1_800_000_000_000;

pub fn build_test_genesis(receipt_count: u64, account_count: u32, terms_bytes: u32) -> Genesis {
    let test_state = TestState {
        receipt_count,
        account_count,
        terms_bytes,
        has_incompressible_terms: false,
        active_receipt_count: None,
    };
    Genesis {
        test_state: Some(test_state),
        ..derive_genesis(4)
    }
}

pub fn encode_request(key: &PublicKey, body: &RequestBody) -> Vec<u8> {
    encode(&(key, [0u8; 64], body))
}

/// Returns the next block of `ledger`, with `requests` in batches of `batch_length`.
pub fn build_block(
    ledger: &Ledger,
    timestamp_ms: u64,
    requests: &[Vec<u8>],
    batch_length: usize,
) -> (Block, Vec<Arc<ParsedBatch>>) {
    let position = ledger.get_position();
    let lane = OperatorId(0);
    let build_batch = |requests: &[Vec<u8>]| {
        let mut payload = Vec::new();
        requests
            .iter()
            .for_each(|request| append_request(&mut payload, request));
        let header = BatchHeader {
            epoch: position.epoch,
            lane,
            sequence: 1,
            payload_hash: hash_parts(&[&payload]),
        };
        let batch = Batch {
            header,
            signature: Default::default(),
            payload,
        };
        Arc::new(
            ParsedBatch::parse(&ledger.get_summary().registry_id, batch).expect("a valid batch"),
        )
    };
    let batches: Vec<_> = requests.chunks(batch_length).map(build_batch).collect();
    let references = batches.iter().map(|batch| BatchReference {
        lane,
        digest: batch.get_digest(),
    });
    let block = Block {
        epoch: position.epoch,
        round: position.round.get_next(),
        height: position.height.get_next(),
        timestamp_ms,
        proposer: ledger.get_governance().get_leader_schedule().order[0],
        parent: Default::default(),
        is_final: false,
        activates: false,
        batches: references.collect(),
    };
    (block, batches)
}

/// The ledger never verifies the signature of a checkpoint.
pub fn build_checkpoint(sealed: SealedPeriods) -> Checkpoint {
    Checkpoint {
        period: sealed.last,
        root: sealed.root,
        signature: Default::default(),
    }
}
