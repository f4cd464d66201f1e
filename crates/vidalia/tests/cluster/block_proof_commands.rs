//! Block proofs through the command line.

use serde_json::{Value, json};

use crate::harness::{RECEIPT_COUNT, TestCluster, Workspace};
use vidalia_devnet::ClusterPlan;

const VECTORS: &str = include_str!("../../../../packages/vectors/blocks.json");

fn get_vector(pointer: &str) -> String {
    let vectors: Value = serde_json::from_str(VECTORS).unwrap();
    vectors
        .pointer(pointer)
        .unwrap()
        .as_str()
        .unwrap()
        .to_owned()
}

fn get_proof(name: &str) -> String {
    get_vector(&format!("/documents/{name}/text"))
}

fn verify_text(text: &str, options: &str, expected_status: i32) -> Value {
    let (workspace, key) = (Workspace::create(), get_vector("/group_key"));
    std::fs::write(workspace.get_path("proof"), text).unwrap();
    let arguments = format!("verify proof --group-key {key} {options}");
    workspace.check_command(&arguments, expected_status)
}

#[test]
fn verify_saved_block_proof_only_with_its_nonce_or_height() {
    let (proof, suspended) = (&get_proof("by_nonce"), &get_proof("suspended_site"));
    let nonce = format!("--nonce {}", get_vector("/documents/by_nonce/nonce"));
    for options in [
        "--receipt 0",
        "--receipt 0 --period 900000000",
        &format!("{nonce} --height 7"),
    ] {
        verify_text(proof, options, 2);
    }
    for freshness in [&nonce, "--height 7"] {
        let report = verify_text(proof, &format!("--receipt 0 --pledgee 7 {freshness}"), 0);
        let fields = [
            "kind",
            "pledgee",
            "height",
            "timestamp_ms",
            "collateral_verified",
            "period",
        ];
        assert_eq!(
            json!(fields.map(|name| &report[name])),
            json!(["block", 7, 7, 1_800_000_001_900_u64, true, null])
        );
    }
    let (list, repetition) = (
        format!("[{suspended},{proof}]"),
        format!("[{proof},{proof}]"),
    );
    verify_text(&list, &format!("--receipt 0 --pledgee 7 {nonce}"), 0);
    for (text, options, expected_code) in [
        (proof, "--height 8", "wrong_height"),
        (
            proof,
            &format!("--nonce {}", "00".repeat(32)),
            "wrong_nonce",
        ),
        (&get_proof("by_height"), &nonce, "wrong_nonce"),
        (proof, "--height 7 --receipt 1", "wrong_receipt"),
        (proof, "--height 7 --receipt 6", "unknown_receipt"),
        (proof, "--height 7 --receipt 0 --holder 41", "wrong_holder"),
        (proof, "--height 7 --receipt 0 --pledgee 8", "wrong_pledgee"),
        (suspended, "--height 7 --pledgee 7", "site_inactive"),
        (&get_proof("no_receipt"), "--height 7", "incomplete"),
        (&list, "--height 7 --receipt 3 --pledgee 7", "site_inactive"),
        (&repetition, "--height 7", "malformed"),
    ] {
        assert_eq!(
            verify_text(text, options, 1)["code"],
            expected_code,
            "{options}"
        );
    }
    verify_text(&get_proof("as_checkpoint"), &nonce, 2);
}

#[tokio::test]
async fn write_with_block_proof_and_check_collateral_by_nonce() {
    let cluster = TestCluster::start().await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    let verify_file = |arguments: &str, expected_status| {
        workspace.check_command(
            &format!("verify {arguments} --group-key {key} --receipt 7"),
            expected_status,
        )
    };
    let write = workspace.check_write(
        7,
        "transfer --receipt 7 --to 8 --block-proof b --proof c",
        0,
    );
    let height = &write["block_proof"]["height"];
    verify_file(&format!("b --holder 8 --height {height}"), 0);
    verify_file("b --holder 8", 2);
    assert_eq!(verify_file("c --holder 8", 0)["kind"], "receipt");
    workspace.check_write(7, "transfer --receipt 7 --to 9 --block-proof rejected", 1);
    assert!(!workspace.get_path("rejected").exists());
    for options in ["--block-proof key", "--block-proof b --proof ./b"] {
        workspace.check_write(8, &format!("pledge --receipt 7 --to 9 {options}"), 2);
    }
    let write = workspace.check_write(8, "pledge --receipt 7 --to 20 --block-proof b", 0);
    verify_file(
        &format!("b --pledgee 20 --height {}", write["block_proof"]["height"]),
        0,
    );

    let (registry, nonce) = ("--registry net/registry.json", "6e".repeat(32));
    let prove = format!("prove {registry} --receipt 7 --output b");
    let report = workspace.check_command(&format!("{prove} --block --nonce {nonce}"), 0);
    assert_eq!(
        (&report["nonce"], &report["pledgee"]),
        (&json!(nonce), &json!(20))
    );
    verify_file(&format!("b --pledgee 20 --nonce {nonce}"), 0);
    assert_ne!(
        workspace.check_command(&format!("{prove} --block"), 0)["nonce"],
        nonce
    );
    verify_file(&format!("b --nonce {nonce}"), 1);
    for options in [
        &format!("--nonce {nonce}"),
        "--block --period 1",
        "--block --nonce 6e",
    ] {
        workspace.check_command(&format!("{prove} {options}"), 2);
    }
    let collateral = format!("collateral {registry} --block --pledgee 20 --receipt 7");
    assert_eq!(
        workspace.check_command(&collateral, 0)["collateral_count"],
        1
    );
    workspace.check_failure(&format!("{collateral} 999999"), 1, "999999 does not exist");
    workspace.check_write(20, "release --receipt 7", 0);
    assert_eq!(
        workspace.check_command(&collateral, 1)["problems"][0]["code"],
        "wrong_pledgee"
    );
}

#[tokio::test]
async fn save_collateral_check_of_several_block_proofs() {
    let plan = ClusterPlan {
        receipts: Some(600),
        ..ClusterPlan::default()
    };
    let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    workspace.check_write(0, "pledge --receipt 550 --to 20", 0);
    let ids = Vec::from_iter((0..600).rev().chain([5]).map(|id| id.to_string())).join(" ");
    let arguments = format!(
        "collateral --registry net/registry.json --block --output list --pledgee 20 --receipt {ids}"
    );
    let report = workspace.check_command(&arguments, 1);
    let problem_count = report["problems"].as_array().unwrap().len();
    assert_eq!(
        (problem_count, &report["collateral_count"]),
        (599, &json!(1))
    );
    let verify = format!(
        "verify list --group-key {key} --nonce {}",
        report["nonce"].as_str().unwrap()
    );
    assert_eq!(
        workspace.check_command(&verify, 0)["receipts"][550]["pledgee"],
        20
    );
    workspace.check_command(&format!("{verify} --receipt 550 --pledgee 20"), 0);
    workspace.check_command(&format!("{verify} --pledgee 20"), 1);
}

#[tokio::test]
async fn refuse_list_with_a_receipt_before_its_split_and_its_part() {
    let cluster = TestCluster::start().await;
    let (workspace, key) = (&cluster.workspace, cluster.registry.group_public_key);
    let nonce = format!("--nonce {}", "6e".repeat(32));
    let prove_receipt = |id: u64| {
        let options = format!("--registry net/registry.json --block {nonce} --output proof");
        workspace.check_command(&format!("prove {options} --receipt {id}"), 0);
        std::fs::read_to_string(workspace.get_path("proof")).unwrap()
    };
    let verify_list = |first: &str, second: &str, expected_status| {
        std::fs::write(workspace.get_path("list"), format!("[{first},{second}]")).unwrap();
        let options = format!("--group-key {key} {nonce} --holder 5 --unencumbered");
        workspace.check_command(&format!("verify list {options}"), expected_status)
    };
    let original = prove_receipt(5);
    workspace.check_write(5, "split --receipt 5 --parts 1t", 0);
    let [first_part, second_part] = [RECEIPT_COUNT, RECEIPT_COUNT + 1].map(prove_receipt);
    assert!(verify_list(&first_part, &second_part, 0)["last_height"].is_u64());
    assert_eq!(
        verify_list(&original, &first_part, 1)["code"],
        "unknown_receipt"
    );
}
