//! Answers without a proof, when the registry file differs from the committee.

use vidalia_client::{ReadError, RequestLookup};

use crate::{
    create_request, limit_timeouts,
    mock::{Behavior, Cluster},
};

/// Looks up a request that operators 0 and 1 call expired, and of which the others have no history.
async fn find_denied_request(
    listed_count: usize,
    edit_members: impl FnOnce(&mut Vec<String>),
    timeout_ms: u64,
) -> Result<RequestLookup, ReadError> {
    let cluster = Cluster::start(listed_count, 2, Behavior::Denying).await;
    edit_members(&mut cluster.operators[0].member_urls.lock());
    let (client, request) = (
        limit_timeouts(&cluster.client, timeout_ms),
        create_request(0),
    );
    client
        .find_request(&request.id, Some(request.expires_at_ms))
        .await
}

#[tokio::test]
async fn accept_agreement_of_a_third_of_the_current_members() {
    let lookup = find_denied_request(4, |_| {}, 20_000).await;
    assert_eq!(lookup, Ok(RequestLookup::Expired));
}

#[tokio::test]
async fn require_more_operators_after_a_change_of_members() {
    let create_url = |index: usize| format!("https://newcomer-{index}.example");
    let lookups = tokio::join!(
        find_denied_request(5, |urls| drop(urls.remove(0)), 1_000),
        find_denied_request(4, |urls| urls[0] = create_url(0), 1_000),
        find_denied_request(4, |urls| urls.extend((0..3).map(create_url)), 1_000),
    );
    for lookup in <[_; 3]>::from(lookups) {
        assert!(
            matches!(lookup, Err(ReadError::Unavailable { .. })),
            "{lookup:?}"
        );
    }
}
