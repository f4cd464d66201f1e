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
