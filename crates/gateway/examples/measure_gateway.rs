//! Compares transfers through a gateway with those of the Rust client, on a new devnet.
//!
//! The load is open-loop, and a latency runs from the scheduled start. Each job uses another receipt.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};
use vidalia_client::Client;
use vidalia_crypto::derive_test_account_key;
use vidalia_system::files::{read_json, read_text};
use vidalia_types::{AccountId, Operation, Outcome, REQUEST_NAMESPACE, ReceiptId, RequestId};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Route {
    Direct,
    Gateway,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    registry: PathBuf,
    #[arg(long)]
    gateway_url: String,
    #[arg(long)]
    token_file: PathBuf,
    /// The `--accounts` of the devnet
    #[arg(long)]
    account_count: u64,
    /// The first receipt that no earlier run has used
    #[arg(long)]
    first_receipt: u64,
    /// Each job starts on all of these at the same instant
    #[arg(long, value_delimiter = ',', default_value = "direct,gateway")]
    routes: Vec<Route>,
    /// Jobs per second and route
    #[arg(long)]
    rate: f64,
    #[arg(long)]
    job_count: u32,
    /// Also verify a block proof of the result, as the main job does
    #[arg(long)]
    prove: bool,
}

struct Caller {
    arguments: Arguments,
    client: Client,
    http: reqwest::Client,
    token: String,
}

impl Caller {
    async fn post_json(&self, path: &str, body: Value) -> Result<Value> {
        let request = self
            .http
            .post(format!("{}{path}", self.arguments.gateway_url));
        let response = request.bearer_auth(&self.token).json(&body).send().await?;
        let (status, body) = (response.status(), response.json::<Value>().await?);
        ensure!(status.is_success(), "{status}: {body}");
        Ok(body)
    }

    async fn transfer_receipt(&self, route: Route, id: ReceiptId) -> Result<()> {
        let get_account =
            |offset| AccountId(((id.0 + offset) % self.arguments.account_count) as u32);
        let (account, to, prove) = (get_account(0), get_account(1), self.arguments.prove);
        let (key, build_transfer) = (derive_test_account_key(account), |receipt| {
            Operation::Transfer { receipt, to }
        });
        if route == Route::Gateway {
            let operations = json!([{"kind": "transfer", "receipt": id, "to": to}]);
            let body = json!({"account": account, "public_key": key.get_public_key(), "operations": operations});
            let prepared = self.post_json("/v1/requests/prepare", body).await?;
            let request_id: RequestId = serde_json::from_value(prepared["request_id"].clone())?;
            let signature = key.sign(REQUEST_NAMESPACE, &request_id.0);
            let body =
                json!({"request": prepared["request"], "signature": signature, "prove": prove});
            let outcome = self.post_json("/v1/requests/submit", body).await?;
            ensure!(
                !prove || outcome["state"]["receipts"][0]["holder"] == to.0,
                "{outcome}"
            );
        } else if prove {
            let (_, proof) = self
                .client
                .write_proved_receipt(&key, account, id, build_transfer, |_| {})
                .await?;
            ensure!(
                proof?.proof.pages[0].receipts[0].holder == to,
                "wrong holder of {id}"
            );
        } else {
            let acknowledgment = self
                .client
                .write_receipt(&key, account, id, build_transfer)
                .await?;
            ensure!(
                acknowledgment.result.outcome == Outcome::Committed,
                "receipt {id} was not transferred"
            );
        }
        Ok(())
    }
}

fn print_summary(route: Route, results: Vec<Result<Duration>>) {
    if let Some(error) = results.iter().find_map(|result| result.as_ref().err()) {
        eprintln!("first error: {error:#}");
    }
    let to_ms = |result: &Result<Duration>| {
        result
            .as_ref()
            .map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1e3)
    };
    let mut latencies = Vec::from_iter(results.iter().map(to_ms));
    latencies.sort_by(f64::total_cmp);
    let (count, failure_count) = (
        latencies.len(),
        results.iter().filter(|result| result.is_err()).count(),
    );
    let (mean, p50, p99) = (
        latencies.iter().sum::<f64>() / count as f64,
        latencies[count / 2],
        latencies[count * 99 / 100],
    );
    println!(
        "{route:?}: {count} jobs, {failure_count} failed, mean {mean:.1} ms, p50 {p50:.1} ms, p99 {p99:.1} ms"
    );
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let caller = Arc::new(Caller {
        client: Client::from_registry(&read_json(&arguments.registry)?)?,
        http: reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .build()?,
        token: read_text(&arguments.token_file)?.trim().to_owned(),
        arguments,
    });
    caller.client.check_clock().await;
    let (arguments, start) = (&caller.arguments, Instant::now());
    let mut jobs = Vec::from_iter(arguments.routes.iter().map(|route| (*route, Vec::new())));
    let mut id = ReceiptId(arguments.first_receipt);
    for index in 0..arguments.job_count {
        // The jitter keeps the jobs out of phase with the blocks.
        let started_at = start
            + Duration::from_secs_f64((f64::from(index) + rand::random::<f64>()) / arguments.rate);
        sleep_until(started_at).await;
        for (route, tasks) in &mut jobs {
            let (caller, route) = (caller.clone(), *route);
            tasks.push(tokio::spawn(async move {
                (caller.transfer_receipt(route, id).await).map(|()| started_at.elapsed())
            }));
            id = id.get_next();
        }
    }
    for (route, tasks) in jobs {
        print_summary(route, futures_util::future::try_join_all(tasks).await?);
    }
    Ok(())
}
