//! Times each query against a running test registry that has executed some load.
//!
//! Usage: `query_timings REGISTRY_FILE`

use std::{error::Error, time::Instant};

use vidalia_client::{Client, ProofTarget, ReadError};
use vidalia_types::{
    AccountId, SiteId,
    api::InfoResponse,
    queries::{ChangeFilter, PageQuery, ReceiptPage, RequestHistory, SerialRange},
};

const SAMPLE_COUNT: usize = 200;

/// Prints the duration of the first call of `run_query` and the distribution of the later ones.
/// `run_query` takes a sample index and returns the number of items in its answer.
async fn time_query(
    name: &str,
    run_query: impl AsyncFn(usize) -> Result<usize, ReadError>,
) -> Result<(), ReadError> {
    let (mut durations, mut item_count) = (Vec::new(), 0);
    for index in 0..SAMPLE_COUNT {
        let started_at = Instant::now();
        item_count += run_query(index).await?;
        durations.push(started_at.elapsed());
    }
    let first = durations.remove(0);
    durations.sort();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    let mean_count = item_count as f64 / SAMPLE_COUNT as f64;
    println!("{name}: {mean_count:.1} items, first {first:.2?}, p50 {p50:.2?}, p99 {p99:.2?}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("expected a registry file")?;
    let client = Client::from_registry(&serde_json::from_slice(&std::fs::read(path)?)?)?
        .with_first_operator(0);
    let info: InfoResponse = client.fetch_unverified_json("/v1/info").await?;
    let state = info.test_state.ok_or("expected a test registry")?;
    let choose_receipt = || rand::random_range(0..state.receipt_count - 256);
    let count_receipts = async |path: String| {
        Ok(client
            .fetch_operator_json::<ReceiptPage>(0, &path)
            .await?
            .receipts
            .len())
    };
    let choose_account = || rand::random_range(0..state.account_count);
    time_query("holdings", async |_| {
        count_receipts(format!("/v1/accounts/{}/receipts", choose_account())).await
    })
    .await?;
    time_query("receipts of a site", async |_| {
        count_receipts(format!("/v1/sites/0/receipts?cursor={}", choose_receipt())).await
    })
    .await?;
    time_query("proofs by serial", async |_| {
        let serials = SerialRange {
            first_serial: choose_receipt(),
            count: 256,
        };
        Ok(client
            .fetch_issued_proofs(SiteId(0), serials, ProofTarget::Latest)
            .await?
            .len())
    })
    .await?;
    time_query("totals of a site", async |_| {
        Ok(client
            .fetch_site_proof(SiteId(0), ProofTarget::Latest)
            .await?
            .leaf
            .totals
            .len())
    })
    .await?;
    Ok(time_history(&client, state.account_count).await?)
}

async fn time_history(client: &Client, account_count: u32) -> Result<(), ReadError> {
    let last_height = client.fetch_height(ProofTarget::Latest).await?;
    let read_feed = async |cursor| {
        let query = PageQuery {
            cursor,
            limit: Some(1_000),
        };
        client
            .fetch_changes(query, ChangeFilter::default(), last_height)
            .await
    };
    let (mut samples, mut cursor) = (Vec::new(), None);
    while samples.len() < SAMPLE_COUNT {
        let mut page = read_feed(cursor).await?;
        assert!(
            page.has_more,
            "expected at least {SAMPLE_COUNT} thousand changes"
        );
        samples.extend(page.changes.pop());
        cursor = Some(page.next_cursor);
    }
    time_query("change feed", async |index| {
        Ok(read_feed(Some(samples[index].cursor)).await?.changes.len())
    })
    .await?;
    time_query("changes of a receipt", async |index| {
        let receipt = samples[index].receipt.unwrap_or_default();
        Ok(client
            .fetch_receipt_changes(receipt, PageQuery::default(), last_height)
            .await?
            .changes
            .len())
    })
    .await?;
    time_query("changes of an account", async |_| {
        let account = Some(AccountId(rand::random_range(0..account_count)));
        let page = client.fetch_changes(
            PageQuery::default(),
            ChangeFilter::from_account(account),
            last_height,
        );
        Ok(page.await?.changes.len())
    })
    .await?;
    time_query("result of a request", async |index| {
        let path = format!("/v1/requests/{}/history", samples[index].request_id);
        Ok(client
            .fetch_unverified_json::<RequestHistory>(&path)
            .await?
            .result
            .iter()
            .len())
    })
    .await
}
