//! Block proofs through the command line.

use serde_json::{Value, json};

use crate::harness::Workspace;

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
