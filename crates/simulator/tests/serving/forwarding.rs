//! Requests that newcomers forward to members.

use vidalia_governance::GovernanceOperation;
use vidalia_replica::Message;
use vidalia_types::{ByteString, Hash, Recipient};

use crate::*;

/// Lets 3 newcomers forward requests that `adjust_body` changes to 10 members for 15 s. Checks that
/// every member still admits a transfer, and returns the number of executed requests.
fn flood_members(adjust_body: impl Fn(&mut RequestBody)) -> Result<u64, Violation> {
    let scenario = build_idle_scenario(0, 10);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.max_requests_per_second = 1_000;
        genesis.parameters.switch_deadline_ms = 3_600_000;
    })?;
    let newcomers = OperatorSet::from([(); 3].map(|()| cluster.create_newcomer()));
    // Without their readiness reports, the newcomers stay newcomers.
    cluster.set_filter(|envelope| match envelope.message {
        Message::Forward(_) => vidalia_simulator::Delivery::Drop,
        _ => vidalia_simulator::Delivery::Deliver,
    });
    cluster.propose_membership(&newcomers, &OperatorSet::new());
    cluster.run_for(vidalia_governance::KEY_REGISTRATION_MS + 8_000)?;
    let count_executed = |cluster: &Cluster| {
        cluster
            .get_frontend(OBSERVER)
            .unwrap()
            .get_status()
            .executed_request_count
    };
    let (registry_id, initial_count) = (
        cluster.get_genesis().compute_registry_id(),
        count_executed(&cluster),
    );
    for _ in 0..150 {
        for newcomer in &newcomers {
            let key = cluster.load_secrets(*newcomer).identity_key;
            for nonce in 0..6 {
                let mut body = GovernanceOperation::Approve(Hash::default())
                    .build_request_body(*newcomer, cluster.get_unix_ms() + 30_000);
                body.nonce = nonce;
                adjust_body(&mut body);
                let message = Message::Forward(sign_request(&registry_id, &key, &body).1);
                cluster.inject_message(*newcomer, Recipient::All, &message)?;
            }
        }
        cluster.run_for(100)?;
    }
    assert!(!cluster.has_switched(OBSERVER));
    for member in list_operators(0..10) {
        assert!(
            submit_transfer(&mut cluster, member, 1)?.is_some(),
            "operator {member}"
        );
    }
    Ok(count_executed(&cluster) - initial_count)
}

#[test]
fn admit_clients_while_newcomers_forward_their_own_requests_at_full_speed() -> Result<(), Violation>
{
    let executed_count = flood_members(|body| {
        body.operations = vec![Operation::Governance(ByteString(vec![0; 400]))]
    })?;
    assert!(executed_count > 0);
    Ok(())
}

#[test]
fn order_no_forwarded_request_of_an_account() -> Result<(), Violation> {
    assert_eq!(
        flood_members(|body| body.signer = Signer::Account(AccountId(0)))?,
        0
    );
    Ok(())
}
