//! Answers without a proof, when the registry file differs from the committee.

use std::sync::atomic::Ordering::Relaxed;

use vidalia_client::{Client, ClientOptions, ClockOffset, ProofTarget, ReadError, RequestLookup};
use vidalia_crypto::derive_test_account_key;
use vidalia_types::{AccountId, Operation, Period, ReceiptId, api::ErrorCode};

use crate::{
    clock::{create_options, get_unix_ms, start_stepped_clock},
    create_request, limit_timeouts,
    mock::{Behavior, Cluster, Membership, create_client},
};

const HOUR_MS: u64 = 3_600_000;

fn edit_membership(cluster: &Cluster, edit: impl Fn(&mut Membership)) {
    for operator in &cluster.operators {
        edit(&mut operator.membership.lock());
    }
}

/// Returns 4 servers with `behavior` that all belong to member 0.
async fn start_forged_list(behavior: Behavior) -> Cluster {
    let cluster = Cluster::start(4, 4, behavior).await;
    (cluster.operators.iter()).for_each(|operator| operator.key_index.store(0, Relaxed));
    cluster
}

async fn find_request(client: &Client) -> Result<RequestLookup, ReadError> {
    let (client, request) = (limit_timeouts(client, 2_000), create_request(0));
    client
        .find_request(&request.id, Some(request.expires_at_ms))
        .await
}

#[track_caller]
fn check_unavailable<T: std::fmt::Debug>(result: Result<T, ReadError>) {
    assert!(
        matches!(result, Err(ReadError::Unavailable { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn accept_agreement_of_a_third_of_the_current_members() {
    start_stepped_clock();
    for age_ms in [0, HOUR_MS] {
        let cluster = Cluster::start(4, 2, Behavior::Denying).await;
        edit_membership(&cluster, |membership| membership.age_ms = age_ms);
        assert_eq!(
            find_request(&cluster.client).await,
            Ok(RequestLookup::Expired)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn count_only_members_after_a_change_of_members() {
    start_stepped_clock();
    // Operators 0 and 1 call the request expired, and the others have no history of it.
    let check_members = async |listed_count, key_indexes: &[usize]| {
        let cluster = Cluster::start(listed_count, 2, Behavior::Denying).await;
        edit_membership(&cluster, |membership| {
            let get_url = |index: usize| cluster.urls[index % listed_count].clone();
            membership.members =
                Vec::from_iter(key_indexes.iter().map(|index| (*index, get_url(*index))));
        });
        find_request(&cluster.client).await
    };
    assert_eq!(
        check_members(5, &[1, 2, 3, 4]).await,
        Ok(RequestLookup::NotFound)
    );
    check_unavailable(check_members(4, &[4, 1, 2, 3]).await);
    check_unavailable(check_members(4, &[0, 1, 2, 3, 4, 5, 6]).await);
}

/// Returns the lookup of a client that has proved members 0 to 3 before 4 to 6 replaced 1 to 3.
async fn find_request_after_replacement(
    behaviors: [Behavior; 7],
) -> Result<RequestLookup, ReadError> {
    start_stepped_clock();
    let cluster = Cluster::start_servers(&behaviors, &[]).await;
    let set_members = |indexes: [usize; 4]| {
        let members = indexes.map(|index| (index, cluster.urls[index].clone()));
        edit_membership(&cluster, |membership| membership.members = members.to_vec());
    };
    set_members([0, 1, 2, 3]);
    cluster.client.fetch_committee_proof().await.unwrap();
    set_members([0, 4, 5, 6]);
    *cluster.operators[2].behavior.lock() = Behavior::Frozen;
    *cluster.operators[3].behavior.lock() = Behavior::Frozen;
    let request = create_request(0);
    let lookup = (cluster.client).find_request(&request.id, Some(request.expires_at_ms));
    lookup.await
}

#[tokio::test(start_paused = true)]
async fn repeat_open_read_with_the_new_committee() {
    let mut behaviors = [Behavior::Denying; 7];
    behaviors[1] = Behavior::Refusing(ErrorCode::NotReady);
    let lookup = find_request_after_replacement(behaviors).await;
    assert_eq!(lookup, Ok(RequestLookup::Expired));
}

/// Each committee has one faulty member that calls the request expired.
#[tokio::test(start_paused = true)]
async fn add_up_no_answers_of_two_committees() {
    let mut behaviors = [Behavior::Refusing(ErrorCode::NotReady); 7];
    (behaviors[1], behaviors[6]) = (Behavior::Denying, Behavior::Denying);
    check_unavailable(find_request_after_replacement(behaviors).await);
}

#[tokio::test(start_paused = true)]
async fn accept_no_past_committee_on_the_word_of_its_removed_members() {
    start_stepped_clock();
    let mut behaviors = [Behavior::Frozen; 4];
    behaviors[..2].fill(Behavior::Denying);
    let cluster = Cluster::start_servers(&behaviors, &[]).await;
    edit_membership(&cluster, |membership| membership.age_ms = 32_000);
    check_unavailable(find_request(&cluster.client).await);
}

/// With a slow clock, the proof of the 4 founders looks fresh. Of today's 7 members, 2 may be faulty.
#[tokio::test(start_paused = true)]
async fn accept_smaller_committee_only_from_more_listed_operators_than_can_be_faulty() {
    start_stepped_clock();
    let check_founders = async |responding_count: usize, age_ms| {
        let mut behaviors = [Behavior::Frozen; 7];
        behaviors[..responding_count].fill(Behavior::Denying);
        let cluster = Cluster::start_servers(&behaviors, &[]).await;
        edit_membership(&cluster, |membership| {
            membership.members.truncate(4);
            membership.age_ms = age_ms;
        });
        let request = create_request(0);
        (cluster.client)
            .find_request(&request.id, Some(request.expires_at_ms))
            .await
    };
    check_unavailable(check_founders(2, 0).await);
    for age_ms in [0, HOUR_MS] {
        assert_eq!(check_founders(3, age_ms).await, Ok(RequestLookup::Expired));
    }
}

#[tokio::test(start_paused = true)]
async fn accept_no_refusal_or_expiry_from_one_member_under_four_urls() {
    start_stepped_clock();
    let cluster = start_forged_list(Behavior::Refusing(ErrorCode::NotFound)).await;
    let client = limit_timeouts(&cluster.client, 1_000);
    check_unavailable(
        client
            .fetch_proof(ReceiptId(0), ProofTarget::Period(Period(9)))
            .await,
    );
    check_unavailable(find_request(&start_forged_list(Behavior::Denying).await.client).await);
}

/// Two members cannot confirm their committee. The ledger has receipts 0 and 1.
#[tokio::test(start_paused = true)]
async fn refuse_only_receipt_beyond_the_proved_tree_in_a_halt() {
    start_stepped_clock();
    let fetch_proof = async |behavior, id| {
        let behaviors = [behavior, behavior, Behavior::Frozen, Behavior::Frozen];
        let cluster = Cluster::start_servers(&behaviors, &[]).await;
        edit_membership(&cluster, |membership| membership.age_ms = HOUR_MS);
        limit_timeouts(&cluster.client, 5_000)
            .fetch_proof(ReceiptId(id), ProofTarget::Period(Period(9)))
            .await
    };
    let result = fetch_proof(Behavior::Honest, 2).await;
    assert!(
        matches!(&result, Err(ReadError::Refused(error)) if error.code == ErrorCode::NotFound),
        "{result:?}"
    );
    check_unavailable(fetch_proof(Behavior::Concealing, 1).await);
    check_unavailable(fetch_proof(Behavior::Stale, 2).await);
}

/// Two former members with a forged list would send the same answers.
#[tokio::test(start_paused = true)]
async fn accept_no_refusal_in_a_halt_without_a_quorum() {
    start_stepped_clock();
    let mut behaviors = [Behavior::Frozen; 4];
    behaviors[..2].fill(Behavior::Refusing(ErrorCode::PeriodExpired));
    let cluster = Cluster::start_servers(&behaviors, &[]).await;
    edit_membership(&cluster, |membership| membership.age_ms = HOUR_MS);
    let result = limit_timeouts(&cluster.client, 2_000)
        .fetch_proof(ReceiptId(0), ProofTarget::Period(Period(9)))
        .await;
    check_unavailable(result);
}

#[tokio::test(start_paused = true)]
async fn accept_no_time_from_one_member_under_four_urls() {
    start_stepped_clock();
    let cluster = start_forged_list(Behavior::Backdating).await;
    assert_eq!(cluster.client.check_clock().await, ClockOffset(0));
    let slow_client = cluster.client.with_options(ClientOptions {
        get_time_ms: || get_unix_ms() - 60_000,
        read_timeout: std::time::Duration::from_secs(2),
        ..create_options()
    });
    check_unavailable(
        slow_client
            .fetch_proof(ReceiptId(0), ProofTarget::Current)
            .await,
    );
}

#[tokio::test(start_paused = true)]
async fn ask_the_proved_members_if_the_list_is_short() {
    start_stepped_clock();
    for age_ms in [0, HOUR_MS] {
        let cluster = Cluster::start(4, 1, Behavior::Denying).await;
        edit_membership(&cluster, |membership| membership.age_ms = age_ms);
        let client = create_client(&cluster.urls[..1], &[]);
        assert_eq!(find_request(&client).await, Ok(RequestLookup::NotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn write_and_prove_without_the_committee() {
    start_stepped_clock();
    let cluster = Cluster::start(4, 0, Behavior::Honest).await;
    let (client, id) = (&cluster.client, ReceiptId(0));
    client.get_registry_id().await.unwrap();
    // No signature counts from now on.
    (cluster.operators.iter()).for_each(|operator| operator.key_index.store(9, Relaxed));
    let previous_count = client.get_statistics().call_count;
    let key = derive_test_account_key(AccountId(0));
    let write = client.write_receipt(&key, AccountId(0), id, |receipt| Operation::Cancel {
        receipt,
    });
    let target = ProofTarget::from_acknowledgment(&write.await.unwrap());
    client.fetch_proof(id, target).await.unwrap();
    // The version, the time of two operators, the submission and the proof.
    assert_eq!(client.get_statistics().call_count - previous_count, 5);
}
