//! The checkpoint streams of an operator and a mirror across an outage.

use std::{collections::BTreeSet, time::Duration};

use reqwest::Response;
use rustix::process::Signal;
use vidalia_client::get_unix_ms;
use vidalia_types::{OperatorId, Period};

use crate::harness::{TestCluster, create_http_client, wait_for_success};

const OUTAGE: Duration = Duration::from_secs(8);

/// Reads `stream` until it has sent each of `periods`, and checks that it repeats none.
async fn wait_for_periods(mut stream: Response, periods: BTreeSet<u64>) {
    let (url, mut text, mut received) = (stream.url().clone(), String::new(), BTreeSet::new());
    while !periods.is_subset(&received)
        && let Ok(Some(chunk)) = stream.chunk().await
    {
        text += str::from_utf8(&chunk).unwrap();
        while let Some(end) = text.find('\n') {
            if let Some(id) = text[..end].strip_prefix("id: ") {
                assert!(received.insert(id.parse().unwrap()), "{url} repeats {id}");
            }
            text.drain(..=end);
        }
    }
    assert!(
        periods.is_subset(&received),
        "{url}: expected {periods:?}, got {received:?}"
    );
}

#[tokio::test]
async fn stream_periods_that_are_signed_after_a_later_one() {
    let cluster = TestCluster::start().await;
    let address = format!("127.0.0.1:{}", cluster.workspace.ports.base_port + 20);
    let command = format!("mirror --registry net/registry.json --listen-address {address}");
    let _mirror = cluster.workspace.spawn_command(&command);
    let http = create_http_client();
    let open_stream = async |base_url: String| {
        wait_for_success(&format!("{base_url}/readyz")).await;
        let call = http.get(format!("{base_url}/v1/checkpoints/stream"));
        call.send().await.unwrap().error_for_status().unwrap()
    };
    let mirror_stream = open_stream(format!("http://{address}")).await;
    let operator_stream = open_stream(cluster.get_url(OperatorId(0), "")).await;

    let signal_operators = |signal| {
        for operator in [2, 3].map(OperatorId) {
            cluster.processes.signal_operator(operator, signal).unwrap();
        }
        Period::from_timestamp(get_unix_ms()).0
    };
    let first = signal_operators(Signal::STOP);
    tokio::time::sleep(OUTAGE).await;
    let periods = BTreeSet::from_iter(first..=signal_operators(Signal::CONT));
    tokio::join!(
        wait_for_periods(operator_stream, periods.clone()),
        wait_for_periods(mirror_stream, periods),
    );
}
