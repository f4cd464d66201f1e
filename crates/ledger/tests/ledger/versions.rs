//! Protocol versions that this build lacks, changed parameters, and the last versions of a receipt.

use std::{ops::Range, sync::Arc};

use vidalia_governance::{
    Change,
    testing::{build_activation, build_fake_ceremony, sign_operation},
};
use vidalia_ledger::{GenesisRecords, LedgerError, decode_governance, write_generated_state};
use vidalia_storage::TermsChunk;
use vidalia_types::{Outcome::*, *};

use crate::{
    blocks::{START_MS, build_block},
    harness::*,
};

const UNSUPPORTED_VERSION: ProtocolVersion = ProtocolVersion(ProtocolVersion::NEWEST.0 + 1);

impl Harness {
    /// Executes the activation; the next block has version 2.
    pub fn activate_version_2(&mut self) {
        let operation = build_activation(&self.ledger.get_governance());
        let registry_id = self.ledger.get_summary().registry_id;
        let proposer = self.ledger.get_governance().get_leader_schedule().order[0];
        let request = sign_operation(&registry_id, proposer, &operation, self.now_ms + 1_000);
        assert_eq!(self.execute_request(&request).unwrap().outcome, Committed);
    }
}

#[test]
fn stop_unchanged_before_first_block_of_unsupported_version() {
    let mut harness = Harness::new(8);
    let change = Change::ProtocolVersion(UNSUPPORTED_VERSION);
    assert_eq!(harness.approve_change(change), Committed);
    let checkpoint = harness.write_snapshot();
    let request = harness.build_request(1, vec![build_transfer(1, 0, 2)]);
    let (block, batches) = build_block(&harness.ledger, harness.now_ms, &[request], 1);
    for mut harness in [harness.restart(), harness] {
        let result = (harness.ledger).execute_block(&block, BlockHash::default(), &batches);
        let error = result.unwrap_err();
        let expected = format!("cannot execute block 2: protocol version {UNSUPPORTED_VERSION}");
        assert!(
            error.to_string().starts_with(&expected) && !error.is_corruption(),
            "{error}"
        );
        assert_eq!(harness.get_receipt(1).holder, AccountId(1));
        assert_eq!(
            harness.disk.load_state(),
            Some((Height(1), checkpoint.root))
        );
    }
}

/// The loader discards a snapshot that is corrupt.
#[test]
fn distinguish_state_of_unsupported_version_from_corruption() {
    let chunk = encode(&vec![vec![UNSUPPORTED_VERSION.0, 7]]);
    let error = decode_governance(&Harness::new(0).disk.genesis, &[chunk]).unwrap_err();
    assert!(matches!(error, LedgerError::UnsupportedSnapshot(_)) && !error.is_corruption());
}

#[test]
fn grant_quota_from_raised_capacity_in_next_epoch_also_after_restart() {
    let mut harness = Harness::new(8);
    let mut limits = harness.reader.get_site(SiteId(0)).unwrap().limits;
    limits.receipt_quota = 200_000_000;
    let raise_quota = Change::SiteLimits {
        site: SiteId(0),
        limits,
    };
    let raise_capacity = Change::Parameter("receipt_capacity=200000000".parse().unwrap());
    assert_eq!(harness.approve_change(raise_capacity), Committed);
    assert_eq!(
        harness.approve_change(raise_quota.clone()),
        CapacityExceeded
    );

    let (registry_id, expires_at_ms) = (
        harness.ledger.get_summary().registry_id,
        harness.now_ms + 1_000,
    );
    let requests: Vec<_> = (build_fake_ceremony(&harness.ledger.get_governance()).iter())
        .map(|(signer, operation)| sign_operation(&registry_id, *signer, operation, expires_at_ms))
        .collect();
    harness.execute_block(&requests);
    let (mut block, _) = build_block(&harness.ledger, harness.now_ms, &[], 1);
    block.is_final = true;
    harness
        .ledger
        .execute_block(&block, block.compute_hash(&registry_id), &[])
        .unwrap();
    harness.write_snapshot();
    for mut harness in [harness.restart(), harness] {
        assert_eq!(harness.approve_change(raise_quota.clone()), Committed);
    }
}

/// A registry of one site, one account and the receipt of `proof`.
struct OneReceipt {
    site: Site,
    proof: ReceiptProof,
}

impl GenesisRecords for OneReceipt {
    fn get_account_count(&self) -> u32 {
        1
    }

    fn get_receipt_count(&self) -> u64 {
        1
    }

    fn build_sites(&self) -> Vec<Site> {
        vec![self.site.clone()]
    }

    fn build_account_key(&self, id: AccountId) -> PublicKey {
        derive_key(id.0)
    }

    fn build_receipt(&self, _: ReceiptId) -> Receipt {
        self.proof.receipt
    }

    fn build_terms(&self, indexes: Range<u64>) -> TermsChunk {
        let mut chunk = TermsChunk::new(indexes.start);
        chunk.push(&self.proof.terms);
        chunk
    }

    fn add_progress(&self, _: usize) {}
}

fn start_with_receipt_version(protocol_version: ProtocolVersion, version: u32) -> Harness {
    let mut template = Harness::new(1);
    template.execute_block(&[]);
    let checkpoint = template.end_period();
    let mut proof = template.prove_receipt(&checkpoint, 0);
    proof.receipt.version = version;
    let site = template.reader.get_site(SiteId(0)).unwrap();
    let genesis = Genesis::clone(&template.disk.genesis).with_protocol_version(protocol_version);
    let disk = Disk::new(Arc::new(genesis));
    write_generated_state(&disk.get_context(), &OneReceipt { site, proof }).unwrap();
    Harness::load(disk, START_MS, 0)
}

#[test]
fn wrap_receipt_version_under_protocol_version_1() {
    let mut harness = start_with_receipt_version(ProtocolVersion::V1, u32::MAX);
    harness.expect_outcome(0, build_transfer(0, u32::MAX, 0), Committed);
    assert_eq!(harness.get_receipt(0).version, 0);
}

#[test]
fn reserve_last_receipt_versions_for_ending_pledge_and_splitting() {
    let mut harness = start_with_receipt_version(ProtocolVersion::V2, u32::MAX - 3);
    let name_last = |remaining_count| name_receipt(0, u32::MAX - remaining_count);
    let build_pledge = |receipt| Operation::Pledge {
        receipt,
        to: AccountId(0),
    };
    let mut transferred = harness.restart();
    transferred.expect_outcome(0, build_transfer(0, u32::MAX - 3, 0), Committed);
    transferred.expect_outcome(0, build_pledge(name_last(2)), QuotaExceeded);

    harness.expect_outcome(0, build_pledge(name_last(3)), Committed);
    harness.expect_outcome(
        0,
        Operation::Enforce {
            receipt: name_last(2),
        },
        Committed,
    );
    harness.expect_outcome(0, build_transfer(0, u32::MAX - 1, 0), QuotaExceeded);
    let quantities = vec![1, harness.get_receipt(0).quantity - 1];
    harness.expect_outcome(
        0,
        Operation::Split {
            receipt: name_last(1),
            quantities,
        },
        Committed,
    );
    assert_eq!(harness.get_receipt(0).version, u32::MAX);
    harness.expect_outcome(0, build_transfer(2, 0, 0), Committed);
}
