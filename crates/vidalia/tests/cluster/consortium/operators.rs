//! A consortium that is founded and changed only through the `vidalia` binary.

use std::{collections::BTreeMap, path::PathBuf, time::Instant};

use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};
use vidalia_client::Client;
use vidalia_crypto::SigningKey;
use vidalia_node::config::Config;
use vidalia_system::files::{read_json, write_json};
use vidalia_types::{
    BlsPublicKey, Genesis,
    api::{RegistryFile, StatusResponse},
};

use crate::{
    founding::initialize_operator,
    harness::{Process, TIMEOUT, Workspace, send_request, wait_for_success, wait_until},
};

/// Short enough that operators prune the history of earlier epochs and reseed their leaders.
const PARAMETERS: &str = "--parameter switch_deadline_ms=2000 --parameter snapshot_interval_periods=2 --parameter leader_term_periods=2";

pub struct Consortium {
    // Declared first, so that the processes end before their directory is removed.
    nodes: BTreeMap<u16, Process>,
    pub workspace: Workspace,
    /// The key of account 0, the warehouse of site 0.
    pub warehouse_key: SigningKey,
    /// As the founders first reported it.
    pub group_key: BlsPublicKey,
}

impl Consortium {
    /// Founds a registry of the operators 0 to 3 and waits until all of them sign.
    pub async fn found_registry() -> Self {
        Self::found_with_genesis(|genesis| genesis).await
    }

    pub async fn found_with_genesis(edit_genesis: impl Fn(Genesis) -> Genesis) -> Self {
        let mut consortium = Self {
            workspace: Workspace::create(),
            nodes: BTreeMap::new(),
            warehouse_key: SigningKey::generate(&mut rand::rng()),
            group_key: BlsPublicKey::default(),
        };
        let limits = json!({"receipt_quota": 100, "account_quota": 100, "capacity_tonnes": 1000, "is_active": true});
        let site = json!({"name": "north", "warehouse_key": consortium.warehouse_key.get_public_key(), "limits": limits});
        write_json(&consortium.get_path("sites.json"), &[&site]).unwrap();
        write_json(&consortium.get_path("site.json"), &site).unwrap();
        (0..4).for_each(|id| consortium.initialize_operator(id));
        for id in 0..4 {
            // Each founder builds the genesis itself, from the files in another order.
            let identities = [0, 1, 2, 3]
                .map(|offset| format!("{}/identity.json", (id + offset) % 4))
                .join(" ");
            consortium.run_command(&format!("genesis {identities} --name test --sites sites.json --output {id}/genesis.json {PARAMETERS}"));
            let genesis_file = consortium.get_path(&format!("{id}/genesis.json"));
            let genesis: Genesis = read_json(&genesis_file).unwrap();
            write_json(&genesis_file, &edit_genesis(genesis)).unwrap();
            consortium.start_node(id);
        }
        consortium.wait_until_signing(&[0, 1, 2, 3], 0).await;
        consortium.group_key = consortium.export_committee(0).group_public_key;
        for id in 0..4 {
            let info = wait_for_success(&consortium.get_url(id, "/v1/info")).await;
            assert_eq!(info.json["group_public_key"], json!(consortium.group_key));
        }
        consortium
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.workspace.get_path(name)
    }

    /// Returns the API (`offset` 0) or peer (`offset` 1) address of `id`.
    pub fn get_address(&self, id: u16, offset: u16) -> String {
        format!(
            "127.0.0.1:{}",
            self.workspace.ports.base_port + 3 * id + offset
        )
    }

    fn get_url(&self, id: u16, path: &str) -> String {
        format!("http://{}{path}", self.get_address(id, 0))
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Value {
        self.workspace.check_command(arguments, 0)
    }

    pub fn edit_config(&self, id: u16, edit: impl FnOnce(&mut Config)) {
        let path = self.get_path(&format!("{id}/config.toml"));
        let mut config = Config::load_file(&path).unwrap();
        edit(&mut config);
        config.save_file(&path).unwrap();
    }

    pub fn initialize_operator(&self, id: u16) {
        initialize_operator(&self.workspace, id);
        self.edit_config(id, |config| {
            (config.prune_history, config.cpu_count) = (true, 2.try_into().ok())
        });
    }

    /// Exports the committee that `source` knows into the directory `export`.
    fn export_committee(&self, source: u16) -> RegistryFile {
        self.run_command(&format!(
            "governance export --config {source}/config.toml --directory export"
        ));
        read_json(&self.get_path("export/registry.json")).unwrap()
    }

    /// Gives `id` the public files of the current committee, and pins the original group key.
    pub fn introduce_committee(&self, id: u16, source: u16) {
        let export = self.run_command(&format!(
            "governance export --config {source}/config.toml --directory {id}/peers"
        ));
        let files: Vec<PathBuf> = serde_json::from_value(export["identity_files"].clone()).unwrap();
        self.edit_config(id, |config| {
            config.genesis_file = self.get_path("0/genesis.json");
            config.group_public_key = Some(self.group_key);
            config.peers.identity_files = files
                .iter()
                .map(|file| self.workspace.get_path(file))
                .collect();
        });
    }

    /// Returns a client that holds the original group key and the URLs that `source` knows.
    pub fn create_client(&self, source: u16) -> Client {
        let operators = self.export_committee(source).operators;
        Client::new(
            &self.group_key,
            operators.iter().map(|operator| &operator.api_url),
        )
        .unwrap()
    }

    pub fn start_node(&mut self, id: u16) {
        let node = self
            .workspace
            .spawn_command(&format!("node --config {id}/config.toml"));
        self.nodes.insert(id, node);
    }

    pub fn kill_node(&mut self, id: u16) {
        self.nodes.remove(&id).unwrap().stop_process(Signal::KILL);
    }

    /// A proposal names the roster that its operator knows, and is refused if that is outdated.
    fn wait_for_common_roster(&self, ids: [u16; 3]) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let rosters = ids.map(|id| {
                self.run_command(&format!("governance list --config {id}/config.toml"))["roster_id"].take()
            });
            if rosters.iter().all(|roster| *roster == rosters[0]) {
                return;
            }
            assert!(Instant::now() < deadline, "{rosters:?}");
        }
    }

    /// Has the first of `approvers` propose `change` and the others approve it.
    pub fn approve_change(&self, approvers: [u16; 3], change: &str) {
        self.wait_for_common_roster(approvers);
        let mut listed = self.run_command(&format!(
            "governance propose --config {}/config.toml {change}",
            approvers[0]
        ));
        for approver in &approvers[1..] {
            assert_eq!(listed["status"], "open");
            listed = self.run_command(&format!(
                "governance approve --config {approver}/config.toml {}",
                listed["id"].as_str().unwrap()
            ));
        }
        assert_eq!(listed["status"], "applied");
    }

    /// Starts the new operator `added`, and has `approvers` replace `removed` with it.
    pub fn replace_operator(&mut self, approvers: [u16; 3], removed: u16, added: u16) {
        self.initialize_operator(added);
        self.introduce_committee(added, approvers[0]);
        self.start_node(added);
        self.approve_change(
            approvers,
            &format!("membership --add {added}/identity.json --remove {removed}"),
        );
    }

    pub async fn fetch_status(&self, id: u16) -> Option<StatusResponse> {
        let reply = send_request(Method::GET, &self.get_url(id, "/v1/status"), "").await?;
        serde_json::from_value(reply.json).ok()
    }

    pub async fn wait_until_signing(&self, ids: &[u16], key_epoch: u32) {
        for &id in ids {
            let is_signing =
                |status: &StatusResponse| status.signing && status.key_epoch == key_epoch;
            let description = format!("operator {id} signs in key epoch {key_epoch}");
            wait_until(&description, async || {
                self.fetch_status(id).await.filter(is_signing)
            })
            .await;
        }
    }
}
