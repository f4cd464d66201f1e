//! What operators sign, admit and answer after outages and restores.

mod ancestry;
mod backups;
mod forwarding;
mod halts;
mod handover;
mod known_issues;
mod lost_keys;
mod reboots;
mod rebuilds;
mod repeated_votes;
mod restarts;
mod secrets;
mod signing_outage;

use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_simulator::{Cluster, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::{
    AccountId, Operation, OperatorId, ReceiptId, RequestBody, RequestId, Signer, VersionedReceipt,
    limits::FORMAT_VERSION,
};

const OBSERVER: OperatorId = OperatorId(0);

fn list_operators(ids: std::ops::Range<u16>) -> OperatorSet {
    ids.map(OperatorId).collect()
}

fn build_idle_scenario(seed: u64, operator_count: u16) -> Scenario {
    Scenario {
        load_ms: 0,
        ..Scenario::new(seed, Setup::new(operator_count))
    }
}

/// Signs the first transfer of receipt `index`.
fn sign_transfer(cluster: &Cluster, index: u32, expires_at_ms: u64) -> (RequestId, Vec<u8>) {
    let receipt = VersionedReceipt {
        id: ReceiptId(index.into()),
        version: 0,
    };
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(index)),
        expires_at_ms,
        nonce: 0,
        operations: vec![Operation::Transfer {
            receipt,
            to: AccountId(0),
        }],
    };
    let registry_id = cluster.get_genesis().compute_registry_id();
    sign_request(
        &registry_id,
        &derive_test_account_key(AccountId(index)),
        &body,
    )
}

/// Submits the first transfer of receipt `index` at `operator`. Returns its id if it is admitted.
fn submit_transfer(
    cluster: &mut Cluster,
    operator: OperatorId,
    index: u32,
) -> Result<Option<RequestId>, Violation> {
    let (id, request) = sign_transfer(cluster, index, cluster.get_unix_ms() + 30_000);
    Ok(cluster
        .submit_request(operator.0.into(), &request)?
        .then_some(id))
}

fn stop_operators(cluster: &mut Cluster, operators: &OperatorSet) {
    operators.iter().for_each(|id| cluster.stop_operator(*id));
}

fn start_operators(cluster: &mut Cluster, operators: &OperatorSet) -> Result<(), Violation> {
    operators
        .iter()
        .try_for_each(|id| cluster.start_operator(*id))
}

/// Makes a proof read of `operator` find corrupt state, which starts a rebuild.
fn report_corruption(cluster: &Cluster, operator: OperatorId) {
    let error = vidalia_storage::StorageError::from_corruption("terms", "checksum mismatch");
    let frontend = cluster.get_frontend(operator).unwrap();
    let result = frontend.read_proof::<()>(None, |_, _| Err(error.into()));
    assert!(matches!(result, Err(vidalia_replica::ReadError::Ledger(_))));
}
