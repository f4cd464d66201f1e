//! `verify --unencumbered` on a receipt proof and the site proof that `prove` writes beside it.

use std::fs;

use serde_json::{Value, json};
use vidalia_system::files::{read_json, write_json};

use crate::{harness::TestCluster, proofs::approve_change};

const PROVE: &str = "prove --receipt 1 --output proof.json";
const SITE_FILE: &str = "proof.json.site";

#[track_caller]
fn verify_seller(cluster: &TestCluster, arguments: &str, expected_status: i32) -> Value {
    let key = cluster.registry.group_public_key;
    let command =
        format!("verify {arguments} --group-key {key} --receipt 1 --holder 1 --unencumbered");
    cluster.workspace.check_command(&command, expected_status)
}

#[tokio::test]
async fn refuse_suspended_site_and_spliced_site_proof() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let site_path = workspace.get_path(SITE_FILE);
    workspace.check_read(PROVE, 0);
    verify_seller(&cluster, "proof.json", 0);
    let earlier_site: Value = read_json(&site_path).unwrap();

    let site = json!({
        "name": "Hays",
        "warehouse_key": workspace.check_command("keygen --output site.key", 0)["public_key"],
        "limits": {"receipt_quota": 5, "account_quota": 2, "capacity_tonnes": 9, "is_active": true},
    });
    write_json(&workspace.get_path("site.json"), &site).unwrap();
    approve_change(&cluster, "add-site site.json");
    let options = ["receipt_quota", "account_quota", "capacity_tonnes"].map(|name| {
        let limit = &earlier_site["leaf"]["limits"][name];
        format!("--{} {limit}", name.replace('_', "-"))
    });
    let change = format!("site-limits --site 0 {} --inactive", options.join(" "));
    approve_change(&cluster, &change);

    workspace.check_read("totals --output sites.json", 0);
    let [suspended_site, other_site]: [Value; 2] =
        read_json(&workspace.get_path("sites.json")).unwrap();
    let period = format!("--period {}", other_site["checkpoint"]["period"]);
    workspace.check_read(&format!("{PROVE} {period}"), 0);
    let arguments = format!("proof.json {period}");
    assert_eq!(
        verify_seller(&cluster, &arguments, 1)["code"],
        "site_inactive"
    );

    let mut edited_site = suspended_site.clone();
    edited_site["leaf"]["limits"]["is_active"] = true.into();
    let mut redated_site = earlier_site.clone();
    redated_site["checkpoint"] = suspended_site["checkpoint"].clone();
    for (site_proof, expected_code) in [
        (earlier_site, "incomplete"),
        (other_site, "incomplete"),
        (edited_site, "invalid_path"),
        (redated_site, "state_root"),
        (json!({}), "malformed"),
    ] {
        write_json(&site_path, &site_proof).unwrap();
        assert_eq!(
            verify_seller(&cluster, &arguments, 1)["code"],
            expected_code
        );
    }
}

#[tokio::test]
async fn refuse_receipt_and_title_proof_without_site() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    let check_refusal = |name: &str| {
        let report = verify_seller(&cluster, name, 1);
        assert_eq!(report["code"], "incomplete");
        let message = report["error"].as_str().unwrap();
        assert!(message.contains("vidalia prove --receipt 1"), "{message}");
    };
    workspace.check_read(PROVE, 0);
    fs::remove_file(workspace.get_path(SITE_FILE)).unwrap();
    check_refusal("proof.json");
    workspace.check_read("title --receipt 1 --output title.json", 0);
    verify_seller(&cluster, "title.json", 0);
    fs::remove_file(workspace.get_path("title.json.site")).unwrap();
    check_refusal("title.json");
}

#[tokio::test]
async fn keep_unrelated_file_at_the_site_proof_path() {
    let cluster = TestCluster::start().await;
    let site_path = cluster.workspace.get_path(SITE_FILE);
    fs::write(&site_path, "notes").unwrap();
    cluster.workspace.check_receipt(1, "--holder 1");
    assert_eq!(fs::read_to_string(&site_path).unwrap(), "notes");
    assert_eq!(
        verify_seller(&cluster, "proof.json", 1)["code"],
        "malformed"
    );
}
