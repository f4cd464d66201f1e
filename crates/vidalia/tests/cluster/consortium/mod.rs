//! Founding and changing a consortium on real processes, without the devnet.

mod addresses;
mod diagnostics;
mod escrow;
mod identities;
mod joining;
mod operators;
mod proposals;

use std::fs;

use operators::Consortium;
use serde_json::json;
use vidalia_ceremony::{KEY_FILES, OperatorSecrets};
use vidalia_client::{Client, ProofTarget, get_unix_ms};
use vidalia_governance::{Change, GovernanceOperation, Proposal};
use vidalia_storage::DiskFileSystem;
use vidalia_system::files::write_json;
use vidalia_types::{
    AccountId, Acknowledgment, ByteString, CommodityId, Issuance, Operation, OperatorId, Outcome,
    Period, ReceiptId, Signer, SiteId, Unit,
};
use vidalia_verify::{GroupKey, verify_acknowledgment};

use crate::harness::wait_until;

const WAREHOUSE: AccountId = AccountId(0);

async fn submit_issuance(consortium: &Consortium, client: &Client, serial: u64) -> Acknowledgment {
    let issuance = Issuance {
        site: SiteId(0),
        serial,
        holder: WAREHOUSE,
        pledgee: None,
        commodity: CommodityId(0),
        quantity: 1_000,
        unit: Unit::Gram,
        terms: ByteString(b"{}".to_vec()),
    };
    let operations = vec![Operation::Issue(issuance.into())];
    let request = client
        .sign_operations(
            &consortium.warehouse_key,
            Signer::Account(WAREHOUSE),
            operations,
        )
        .await;
    client.submit_request(&request.unwrap()).await.unwrap()
}

/// Issues receipt `serial` through the committee that `source` knows, and saves a proof of it.
async fn issue_and_prove(
    consortium: &Consortium,
    source: u16,
    serial: u64,
) -> (Acknowledgment, Period) {
    let client = consortium.create_client(source);
    let acknowledgment = submit_issuance(consortium, &client, serial).await;
    assert_eq!(acknowledgment.result.outcome, Outcome::Committed);
    let proof = client
        .fetch_proof(
            ReceiptId(serial),
            ProofTarget::from_acknowledgment(&acknowledgment),
        )
        .await
        .unwrap();
    write_json(
        &consortium.get_path(&format!("proof-{serial}.json")),
        &proof,
    )
    .unwrap();
    (acknowledgment, proof.checkpoint.period)
}

#[tokio::test]
async fn keep_group_key_while_every_founder_is_replaced_and_one_operator_sleeps() {
    let mut consortium = Consortium::found_registry().await;
    let mut records = vec![issue_and_prove(&consortium, 0, 0).await];

    consortium.replace_operator([0, 1, 2], 0, 4);
    consortium.wait_until_signing(&[1, 2, 3, 4], 1).await;
    consortium.kill_node(4);
    let steps = [
        ([1, 2, 3], [2, 3, 5]),
        ([2, 3, 5], [3, 5, 6]),
        ([3, 5, 6], [5, 6, 7]),
    ];
    for (key_epoch, (old, new)) in (2..).zip(steps) {
        consortium.replace_operator(old, old[0], new[2]);
        consortium.wait_until_signing(&new, key_epoch).await;
        records.push(issue_and_prove(&consortium, new[2], records.len() as u64).await);
    }

    // Operator 4 knows none of the other members, and its signature is needed for the quorum.
    consortium.introduce_committee(4, 5);
    consortium.start_node(4);
    consortium.wait_until_signing(&[4], 4).await;
    // Operator 5 loses its data, and its configuration names no current member and no key.
    consortium.kill_node(5);
    fs::remove_dir_all(consortium.get_path("5/data")).unwrap();
    consortium.edit_config(5, |config| {
        (config.group_public_key, config.peers.identity_files) = (None, Vec::new())
    });
    consortium.start_node(5);
    consortium.wait_until_signing(&[5], 4).await;
    consortium.kill_node(7);
    records.push(issue_and_prove(&consortium, 4, records.len() as u64).await);

    let group_key = consortium.group_key;
    for (receipt, (acknowledgment, period)) in records.iter().enumerate() {
        let request_id = acknowledgment.result.request_id;
        verify_acknowledgment(
            &GroupKey::parse(&group_key).unwrap(),
            acknowledgment,
            &request_id,
        )
        .unwrap();
        consortium.run_command(&format!("verify proof-{receipt}.json --group-key {group_key} --receipt {receipt} --holder 0 --period {period}"));
    }
    let last_height = records[4].0.block.record.height;
    for removed in 0..4 {
        let status = consortium.fetch_status(removed).await;
        assert!(
            status.is_none_or(|status| !status.signing && status.height < last_height),
            "{status:?}"
        );
    }
}

#[tokio::test]
async fn reshare_for_operator_that_lost_its_share_and_its_data() {
    let mut consortium = Consortium::found_registry().await;
    consortium.kill_node(2);
    for name in KEY_FILES {
        fs::remove_file(consortium.get_path("2/secrets").join(name)).unwrap();
    }
    fs::remove_dir_all(consortium.get_path("2/data")).unwrap();
    consortium.start_node(2);
    consortium.wait_until_signing(&[0, 1, 2, 3], 1).await;
    consortium.kill_node(0);
    issue_and_prove(&consortium, 2, 0).await;
}

#[tokio::test]
async fn change_sites_and_address_and_explain_invalid_proposals() {
    let mut consortium = Consortium::found_registry().await;
    for (change, expected) in [
        (
            "membership --remove 9",
            "operator 9 is not in the approved roster",
        ),
        ("membership --add 1/identity.json", "is or was in use"),
        (
            "address --operator 1 --peer-address nowhere --api-url http://a.invalid",
            "host:port",
        ),
        ("membership --remove 1", "at least 4 operators"),
    ] {
        consortium.workspace.check_failure(
            &format!("governance propose --config 0/config.toml {change}"),
            2,
            expected,
        );
    }
    consortium.approve_change([0, 1, 2], "add-site site.json");
    consortium.approve_change(
        [1, 2, 3],
        "site-limits --site 0 --receipt-quota 1 --account-quota 1 --capacity-tonnes 1",
    );

    let (api, peer) = (consortium.get_address(9, 0), consortium.get_address(9, 1));
    consortium.approve_change(
        [2, 3, 0],
        &format!("address --operator 3 --peer-address {peer} --api-url http://{api}"),
    );
    consortium.kill_node(3);
    consortium.edit_config(3, |config| {
        (config.api.listen_address, config.peers.listen_address) =
            (api.parse().unwrap(), peer.parse().unwrap());
    });
    consortium.start_node(3);
    consortium.kill_node(1);
    issue_and_prove(&consortium, 0, 0).await;
    let over_quota = submit_issuance(&consortium, &consortium.create_client(0), 1).await;
    assert_eq!(over_quota.result.outcome, Outcome::QuotaExceeded);

    let output = consortium
        .workspace
        .run_command("governance list --config 3/config.toml");
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        text.matches(": applied").count() == 3 && text.contains(&api),
        "{text}"
    );
}

#[tokio::test]
async fn approve_proposal_that_own_node_lists_only_later() {
    let consortium = Consortium::found_registry().await;
    let summary = consortium.run_command("governance list --config 0/config.toml");
    let roster_id = serde_json::from_value(summary["roster_id"].clone()).unwrap();
    let proposal = Proposal::new(
        Change::Refresh,
        get_unix_ms() + 600_000,
        roster_id,
        Vec::new(),
    );
    let _approval = consortium.workspace.spawn_command(&format!(
        "governance approve --config 1/config.toml {}",
        proposal.compute_id()
    ));
    let directory = DiskFileSystem::open_private(consortium.get_path("0/secrets")).unwrap();
    let key = OperatorSecrets::load(&directory).unwrap().identity_key;
    let client = consortium.create_client(0);
    let operations = vec![GovernanceOperation::Propose(proposal).to_operation()];
    let request = client
        .sign_operations(&key, Signer::Operator(OperatorId(0)), operations)
        .await;
    client.submit_request(&request.unwrap()).await.unwrap();
    wait_until("operator 1 has approved", async || {
        let summary = consortium.run_command("governance list --config 0/config.toml");
        (summary["proposals"][0]["approvers"] == json!([0, 1])).then_some(())
    })
    .await;
}

#[tokio::test]
async fn rebuild_founder_from_its_backup_after_half_of_the_founders_have_left() {
    let mut consortium = Consortium::found_registry().await;
    // The runbook sets the key before the backup.
    consortium.edit_config(0, |config| {
        config.group_public_key = Some(consortium.group_key)
    });
    for (key_epoch, removed, added) in [(1, 3, 4), (2, 2, 5)] {
        consortium.replace_operator([0, 1, 2], removed, added);
        consortium
            .wait_until_signing(&[0, 1, added], key_epoch)
            .await;
        consortium.kill_node(removed);
    }
    consortium.kill_node(0);
    fs::remove_dir_all(consortium.get_path("0/data")).unwrap();
    for entry in fs::read_dir(consortium.get_path("0/secrets")).unwrap() {
        let path = entry.unwrap().path();
        if !path.ends_with("identity.secret") {
            fs::remove_file(path).unwrap();
        }
    }
    consortium.start_node(0);
    consortium.wait_until_signing(&[0], 3).await;
}
