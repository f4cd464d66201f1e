//! Valid proofs and acknowledgments, built from the recursive definitions of RFC 9162.
#![allow(dead_code, reason = "each test binary uses a subset")]

pub mod history;

use blst::min_sig::SecretKey;
use vidalia_types::{limits::FORMAT_VERSION, *};
use vidalia_verify::{Expectation, Freshness, GroupKey};

pub const PERIOD: Period = Period(900_000_000);
pub const HOLDER: AccountId = AccountId(42);
pub const PLEDGEE: AccountId = AccountId(7);
pub const PLEDGED_RECEIPT: ReceiptId = ReceiptId(2);
pub const UNPLEDGED_RECEIPT: ReceiptId = ReceiptId(3);
pub const CANCELLED_RECEIPT: ReceiptId = ReceiptId(4);

fn split_leaves(leaves: &[Hash]) -> (&[Hash], &[Hash]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}

pub fn compute_head(leaves: &[Hash]) -> TreeHead {
    let root = match leaves {
        [] => hash_parts(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = split_leaves(leaves);
            hash_node(&compute_head(left).root, &compute_head(right).root)
        }
    };
    TreeHead {
        root,
        size: leaves.len() as u64,
    }
}

pub fn compute_path(leaves: &[Hash], index: usize) -> Vec<Hash> {
    if leaves.len() == 1 {
        return Vec::new();
    }
    let (left, right) = split_leaves(leaves);
    match index.checked_sub(left.len()) {
        None => [compute_path(left, index), vec![compute_head(right).root]].concat(),
        Some(index) => [compute_path(right, index), vec![compute_head(left).root]].concat(),
    }
}

/// Returns the expectation of `receipt` at the end of `PERIOD`.
pub fn expect_receipt(receipt: ReceiptId) -> Expectation {
    Expectation::new(
        receipt,
        Freshness::Current {
            now_ms: PERIOD.get_end_ms(),
        },
    )
}

/// A registry with 5 receipts, whose whole secret key is known.
pub struct Registry {
    secret_key: SecretKey,
    pub key: GroupKey,
}

impl Registry {
    pub fn new(seed: u8) -> Self {
        let secret_key = SecretKey::key_gen(&[seed; 32], &[]).unwrap();
        let key = GroupKey::parse(&BlsPublicKey(secret_key.sk_to_pk().compress())).unwrap();
        Self { secret_key, key }
    }

    pub fn sign_message(&self, dst: &[u8], message: &[u8]) -> BlsSignature {
        BlsSignature(self.secret_key.sign(message, dst, &[]).compress())
    }

    pub fn sign_checkpoint(&self, state: &StateSummary) -> Checkpoint {
        let (period, root) = (PERIOD, state.compute_root());
        let signature = self.sign_message(CHECKPOINT_DST, &build_checkpoint_message(period, &root));
        Checkpoint {
            period,
            root,
            signature,
        }
    }

    pub fn build_proof(&self, id: ReceiptId) -> ReceiptProof {
        let build_terms = |index: u32| Terms {
            index,
            site: SiteId(1),
            serial: (10 + index).into(),
            text: ByteString(b"{}".to_vec()),
        };
        let build_receipt = |id: ReceiptId| Receipt {
            id,
            holder: HOLDER,
            pledgee: (id == PLEDGED_RECEIPT).then_some(PLEDGEE),
            quantity: 25_401_200,
            version: 1,
            terms_index: id.0 as u32 / 2,
            site: SiteId(1),
            commodity: CommodityId(3),
            unit: Unit::Gram,
            status: if id == CANCELLED_RECEIPT {
                ReceiptStatus::Cancelled
            } else {
                ReceiptStatus::Active
            },
        };
        let receipt_leaves =
            [0, 1, 2, 3, 4].map(|id| hash_leaf(&encode(&build_receipt(ReceiptId(id)))));
        let terms_leaves = [0, 1, 2].map(|index| hash_leaf(&encode(&build_terms(index))));
        let state = StateSummary {
            format_version: FORMAT_VERSION,
            registry_id: RegistryId([1; 32]),
            height: Height(9),
            timestamp_ms: PERIOD.get_end_ms() - 100,
            receipts: compute_head(&receipt_leaves),
            terms: compute_head(&terms_leaves),
            accounts: compute_head(&[]),
            sites: compute_head(&[]),
            blocks: compute_head(&[]),
            system: compute_head(&[]),
        };
        let receipt = build_receipt(id);
        ReceiptProof {
            format_version: FORMAT_VERSION,
            checkpoint: self.sign_checkpoint(&state),
            state,
            receipt,
            receipt_path: compute_path(&receipt_leaves, id.0 as usize),
            terms: build_terms(receipt.terms_index),
            terms_path: compute_path(&terms_leaves, receipt.terms_index as usize),
        }
    }

    /// Returns the acknowledgment at `index` of a block with 3 results.
    pub fn build_acknowledgment(&self, index: usize) -> Acknowledgment {
        let results = [0x11, 0x22, 0x33].map(|byte| RequestResult {
            request_id: RequestId([byte; 32]),
            expires_at_ms: PERIOD.get_end_ms() + 30_000,
            outcome: Outcome::Committed,
            operation_index: 0,
            first_receipt: ReceiptId(0),
            first_account: AccountId(0),
        });
        let leaves = results.map(|result| hash_leaf(&encode(&result)));
        let block = BlockDigest {
            registry_id: RegistryId([1; 32]),
            record: BlockRecord {
                height: Height(9),
                timestamp_ms: PERIOD.get_end_ms() - 100,
                block_hash: BlockHash([2; 32]),
                parent_state_root: StateRoot([3; 32]),
                results: compute_head(&leaves),
            },
            state_root: StateRoot([4; 32]),
        };
        Acknowledgment {
            format_version: FORMAT_VERSION,
            result: results[index],
            index: index as u64,
            path: compute_path(&leaves, index),
            block,
            signature: self.sign_message(ACKNOWLEDGMENT_DST, &block.build_message()),
        }
    }
}
