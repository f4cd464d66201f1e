//! Requests, and the state that peers serve.

#[allow(dead_code, reason = "the targets use a subset")]
#[path = "../../ledger/tests/ledger/blocks.rs"]
mod fixture;

use std::sync::Arc;

use vidalia_crypto::derive_test_account_key;
use vidalia_devnet_state::write_test_state;
use vidalia_governance::{
    Governance,
    testing::{TestChain, build_fake_ceremony, derive_genesis},
};
use vidalia_ledger::{Ledger, LedgerContext, Manifest, read_manifests, verify_chunk};
use vidalia_storage::MemoryFileSystem;
use vidalia_types::{limits::FORMAT_VERSION, *};

use self::fixture::{START_MS, build_block, build_test_genesis, encode_request};
use super::Target;

/// One directory with the snapshot and the terms of a small genesis state.
pub struct GenesisDisk {
    genesis: Arc<Genesis>,
    files: MemoryFileSystem,
}

impl GenesisDisk {
    pub fn new() -> Self {
        let (genesis, files) = (
            Arc::new(build_test_genesis(8, 4, 60)),
            MemoryFileSystem::new(),
        );
        let disk = Self { genesis, files };
        write_test_state(&disk.build_context(disk.files.clone()), |_, _| {}).unwrap();
        disk
    }

    fn build_context(&self, files: MemoryFileSystem) -> LedgerContext {
        LedgerContext {
            genesis: self.genesis.clone(),
            data: Arc::new(files.clone()),
            bulk: Arc::new(files),
        }
    }

    pub fn copy_context(&self) -> LedgerContext {
        self.build_context(self.files.copy_files())
    }
}

fn list_seed_requests(governance: &Governance) -> Vec<(Signer, Vec<Operation>)> {
    let (id, to) = (ReceiptId(0), AccountId(1));
    let (receipt, key) = (
        VersionedReceipt { id, version: 0 },
        governance.get_committee().members[0].identity_key,
    );
    let issuance = Issuance {
        site: SiteId(0),
        serial: 8,
        holder: to,
        pledgee: None,
        commodity: CommodityId(9),
        quantity: 1_000,
        unit: Unit::Gram,
        terms: ByteString(b"{}".to_vec()),
    };
    let (quantities, recovery_key) = (vec![1, 2], None);
    let operations = [
        Operation::Transfer { receipt, to },
        Operation::Pledge { receipt, to },
        Operation::Split {
            receipt,
            quantities,
        },
        Operation::Cancel { receipt },
        Operation::Issue(Box::new(issuance)),
        Operation::OpenAccount { key, recovery_key },
        Operation::RotateKey { key, recovery_key },
    ];
    let of_operators = build_fake_ceremony(governance)
        .into_iter()
        .map(|(operator, operation)| {
            let payload = ByteString(encode(&operation));
            (
                Signer::Operator(operator),
                vec![Operation::Governance(payload)],
            )
        });
    let of_accounts = operations.map(|operation| (Signer::Account(AccountId(0)), vec![operation]));
    of_operators.chain(of_accounts).collect()
}

/// The input is a list of request bodies, each of which is executed under its signer's first key.
pub fn build_request_target() -> Target {
    let disk = GenesisDisk::new();
    let load_ledger = move || Ledger::load(&disk.copy_context()).unwrap().unwrap();
    let governance = load_ledger().get_governance();
    let seed_inputs = list_seed_requests(&governance)
        .into_iter()
        .map(|(signer, operations)| {
            encode(&vec![RequestBody {
                format_version: FORMAT_VERSION,
                signer,
                expires_at_ms: START_MS + 1_000,
                nonce: 0,
                operations,
            }])
        });
    Target::new(seed_inputs, move |input| {
        let Ok(bodies) = decode::<Vec<RequestBody>>(input) else {
            return false;
        };
        let get_key = |signer| match signer {
            Signer::Account(account) => derive_test_account_key(account).get_public_key(),
            Signer::Operator(operator) => governance
                .find_identity(operator)
                .map(|identity| identity.identity_key)
                .unwrap_or_default(),
        };
        let requests = Vec::from_iter(
            bodies
                .iter()
                .map(|body| encode_request(&get_key(body.signer), body)),
        );
        let mut ledger = load_ledger();
        let before = *ledger.get_summary();
        let (block, batches) = build_block(&ledger, START_MS, &requests, 1);
        ledger.seal_periods(START_MS);
        let record = ledger.execute_block(&block, BlockHash::default(), &batches);
        let has_committed = record.unwrap().outcomes.contains(&Some(Outcome::Committed));
        let get_tables =
            |state: &StateSummary| [state.receipts, state.terms, state.accounts, state.sites];
        assert!(has_committed || get_tables(&before) == get_tables(ledger.get_summary()));
        true
    })
}

/// A valid manifest is determined by its state root, apart from the checkpoint that signs it.
pub fn build_manifest_target() -> Target {
    let original = read_manifests(&GenesisDisk::new().copy_context())
        .unwrap()
        .remove(0);
    Target::new([encode(&original)], move |input| {
        for id in original.list_chunks() {
            verify_chunk(&id, input);
        }
        let is_valid = |manifest: &Manifest| manifest.verify(&original.summary.registry_id).is_ok();
        let Some(manifest) = decode(input).ok().filter(is_valid) else {
            return false;
        };
        let chunks = manifest.list_chunks();
        assert!(manifest.summary != original.summary || chunks == original.list_chunks());
        true
    })
}

pub fn build_governance_target() -> Target {
    let genesis = derive_genesis(4);
    let mut chain = TestChain::new(&genesis);
    let initial = encode(&chain.governance.to_leaves());
    chain.complete_fake_ceremony();
    Target::new(
        [initial, encode(&chain.governance.to_leaves())],
        move |input| {
            let leaves: Vec<Vec<u8>> = decode(input).unwrap_or_default();
            Governance::from_leaves(&genesis, &leaves)
                .inspect(|governance| assert_eq!(governance.to_leaves(), leaves))
                .is_ok()
        },
    )
}
