//! Malformed proof files, arguments, configuration and peer traffic.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use vidalia_types::OperatorId;

use crate::harness::{TIMEOUT, TestCluster, Workspace};

#[tokio::test]
async fn refuse_altered_proof_files_and_wrong_expectations() {
    let mut cluster = TestCluster::start().await;
    let period = cluster.workspace.check_receipt(9, "--holder 9")["period"]
        .as_u64()
        .unwrap();
    cluster.processes.stop_cluster().unwrap();
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    let verify = format!("verify proof.json --group-key {key} --period {period}");
    workspace.check_command(&format!("{verify} --receipt 9"), 0);
    workspace.check_failure(&format!("{verify} --receipt 10"), 1, "expected receipt 10");
    workspace.check_failure(
        &format!("{verify} --receipt 9 --holder 8"),
        1,
        "expected holder 8",
    );
    workspace.check_failure(
        &format!("{verify} --receipt 9 --pledgee 8"),
        1,
        "expected pledgee 8",
    );
    workspace.check_failure(
        &format!("verify proof.json --group-key {key} --receipt 9 --period 5"),
        1,
        "expected period 5",
    );
    let other_key = cluster.processes.get_layout().get_genesis().operators[0].vote_key;
    workspace.check_failure(
        &format!("verify proof.json --group-key {other_key} --receipt 9 --period {period}"),
        1,
        "signature",
    );
    workspace.check_failure(
        &format!("verify absent.json --group-key {key} --receipt 9"),
        2,
        "absent.json",
    );

    let proof: Value =
        serde_json::from_slice(&fs::read(workspace.get_path("proof.json")).unwrap()).unwrap();
    let (mut altered, mut extended, original) =
        (proof.clone(), proof.clone(), proof.to_string().into_bytes());
    altered["receipt"]["holder"] = json!(8);
    extended["receipt"]["note"] = json!("paid");
    let mut files = vec![
        altered.to_string().into(),
        extended.to_string().into(),
        [original.clone(), vec![b' '; 300_000]].concat(),
        Vec::new(),
        vec![b'['; 100_000],
        vec![b' '; 1 << 20],
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..40 {
        let mut mutated = original.clone();
        mutated[rng.random_range(0..original.len())] ^= 1 << rng.random_range(0..8);
        files.push(mutated);
    }
    for bytes in files {
        fs::write(workspace.get_path("proof.json"), bytes).unwrap();
        assert_eq!(
            workspace.check_command(&format!("{verify} --receipt 9"), 1)["valid"],
            false
        );
    }
}

#[test]
fn exit_with_usage_status_for_invalid_arguments_and_files() {
    let workspace = Workspace::create();
    for arguments in [
        "",
        "transfer",
        "devnet --directory net --operators 0",
        "verify p --group-key 00 --receipt 1",
    ] {
        assert_eq!(
            workspace.run_command(arguments).status.code(),
            Some(2),
            "{arguments}"
        );
    }
    fs::write(
        workspace.get_path("config.toml"),
        "operator = 1\nlisten = 5\n",
    )
    .unwrap();
    workspace.check_failure("node --config config.toml", 2, "unknown field `listen`");
    workspace.check_failure("node --config absent.toml", 2, "absent.toml");
    workspace.check_failure(
        "prove --registry config.toml --receipt 1 --output p",
        2,
        "config.toml",
    );
    workspace.check_failure(
        "release --registry r --key config.toml --receipt 1",
        2,
        "expected a JSON object",
    );
    workspace.check_failure(
        "devnet --directory net --base-port 65530",
        2,
        "--base-port must be at most",
    );
    workspace.check_failure(
        &format!("verify p --group-key {} --receipt 1", "00".repeat(96)),
        2,
        "group key",
    );
}

#[tokio::test]
async fn keep_signing_after_malformed_bytes_on_every_port() {
    let mut cluster = TestCluster::start().await;
    let mut rng = StdRng::seed_from_u64(2);
    let mut idle_sockets = Vec::new();
    for operator in (0..4).map(OperatorId) {
        let config = cluster
            .processes
            .get_layout()
            .load_config(operator)
            .unwrap();
        for address in config.get_listen_addresses() {
            idle_sockets.push(TcpStream::connect(address).unwrap());
            for prefix in [
                b"".as_slice(),
                b"\x16\x03\x01\xff\xff",
                b"POST /v1/requests HTTP/1.1\r\n",
            ] {
                let mut socket = TcpStream::connect(address).unwrap();
                socket.set_read_timeout(Some(TIMEOUT)).unwrap();
                let noise: [u8; 512] = rng.random();
                socket.write_all(&[prefix, &noise].concat()).unwrap();
                // The server closes the connection, with or without a reset.
                let result = socket
                    .read_to_end(&mut Vec::new())
                    .map_err(|error| error.kind());
                assert!(
                    matches!(result, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)),
                    "{result:?}"
                );
            }
        }
    }
    cluster
        .workspace
        .check_write(1, "transfer --receipt 1 --to 2", 0);
    cluster.wait_until_signing().await;
    let statuses = cluster.processes.stop_cluster().unwrap();
    assert_eq!(
        statuses
            .iter()
            .filter(|(_, status)| status.success())
            .count(),
        4,
        "{statuses:?}"
    );
}
