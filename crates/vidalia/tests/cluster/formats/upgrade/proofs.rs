//! Proofs of the history that release 0.1.0 wrote.

use std::collections::BTreeSet;

use serde_json::json;
use vidalia_client::{Client, ProofTarget};
use vidalia_types::queries::Change;

use super::{
    cluster::{MEMBERS, UpgradedCluster},
    release::ReleasedRegistry,
};

#[tokio::test]
async fn prove_every_request_and_title_of_release() {
    let cluster = UpgradedCluster::start(ReleasedRegistry::copy_files(), &MEMBERS).await;
    let client = Client::from_registry(&cluster.build_registry_file(&MEMBERS)).unwrap();
    let recorded: Vec<Change> =
        serde_json::from_value(json!(cluster.release.expected.changes)).unwrap();
    let summarize = |change: &Change| {
        let accounts = Vec::from_iter(change.iterate_accounts());
        (
            change.request_id,
            change.timestamp_ms,
            change.kind,
            change.receipt,
            change.parts.clone(),
            accounts,
        )
    };
    let select = |changes: &[Change], is_match: &dyn Fn(&Change) -> bool| {
        Vec::from_iter(
            changes
                .iter()
                .filter(|change| is_match(change))
                .map(summarize),
        )
    };
    client.fetch_height(ProofTarget::Current).await.unwrap();
    for id in BTreeSet::from_iter(recorded.iter().map(|change| change.request_id)) {
        let proof = client
            .fetch_request_proof(&id, ProofTarget::Latest)
            .await
            .unwrap();
        assert_eq!(
            select(&proof.request.list_changes(), &|_| true),
            select(&recorded, &|change| change.request_id == id)
        );
    }
    let last_height = recorded.last().unwrap().height;
    for id in BTreeSet::from_iter(recorded.iter().filter_map(|change| change.receipt)) {
        let title = client.fetch_title(id, ProofTarget::Latest).await.unwrap();
        let is_match = |change: &Change| change.receipt == Some(id) && change.height <= last_height;
        assert_eq!(
            select(&title.changes, &is_match),
            select(&recorded, &is_match)
        );
    }
    let command = "holdings --registry net/registry.json --account 5 --output portfolio.json";
    // The portfolio counts include the receipts of version 1.
    (cluster.release.workspace).check_command(command, 0);
}
