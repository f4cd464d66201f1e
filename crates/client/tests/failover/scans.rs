//! An account's feed from operators that have no index, and scan only a limited range.

use vidalia_types::{
    AccountId, Height,
    queries::{ChangeFilter, PageQuery, get_first_cursor},
};

use crate::{
    clock::start_stepped_clock,
    mock::{Behavior, Cluster},
};

#[tokio::test(start_paused = true)]
async fn shorten_range_that_operators_refuse_to_scan() {
    start_stepped_clock();
    let client = Cluster::start(1, 0, Behavior::Honest).await.client;
    let filter = ChangeFilter::from_account(Some(AccountId(1)));
    let page = client.fetch_changes(PageQuery::default(), filter, Height(1_000_000));
    let page = page.await.unwrap();
    assert_eq!(
        (page.next_cursor, page.has_more),
        (get_first_cursor(Height(4_097)), true)
    );
}
