//! Directories of release 0.2.0 whose `successor.public` names a change of members.

use std::{collections::BTreeMap, fs, path::Path};

use vidalia_storage::{CHECKSUM_BYTES, HEADER_BYTES, append_checksum};
use vidalia_types::{Epoch, OperatorId, RegistryId, encode};

use super::{cluster::UpgradedCluster, release::ReleasedRegistry};

/// Records in `secrets` a ready switch to a committee of `epoch`. The registry is in epoch 2.
fn write_successor(secrets: &Path, epoch: Epoch) {
    let path = secrets.join("successor.public");
    let mut bytes = fs::read(&path).unwrap();
    let record = encode(&(epoch, Vec::from_iter((1..5).map(OperatorId))));
    bytes[HEADER_BYTES + size_of::<RegistryId>()..][..record.len()].copy_from_slice(&record);
    bytes.truncate(bytes.len() - CHECKSUM_BYTES);
    append_checksum(&mut bytes, HEADER_BYTES);
    fs::write(path, bytes).unwrap();
}

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    (paths.map(|path| (path.display().to_string(), fs::read(path).unwrap()))).collect()
}

#[test]
fn refuse_upgrade_during_a_change_of_members_and_change_no_file() {
    let workspace = ReleasedRegistry::copy_release("release-0.2.0").workspace;
    let [data, secrets] =
        ["data", "secrets"].map(|name| workspace.get_path(format!("net/operator-0/{name}")));
    write_successor(&secrets, Epoch(3));
    let (expected_data, expected_secrets) = (read_files(&data), read_files(&secrets));
    for command in ["node", "restart inspect --output report.json"] {
        let command = format!("{command} --config net/operator-0/config.toml");
        workspace.check_failure(&command, 2, "pending change of members to epoch 3");
    }
    assert!(read_files(&secrets) == expected_secrets);
    let mut actual_data = read_files(&data);
    actual_data.retain(|path, _| !path.ends_with("/lock"));
    assert!(actual_data == expected_data);
}

#[tokio::test]
async fn upgrade_after_a_completed_change_of_members() {
    let release = ReleasedRegistry::copy_release("release-0.2.0");
    let secrets = release.workspace.get_path("net/operator-0/secrets");
    write_successor(&secrets, Epoch(2));
    let _cluster = UpgradedCluster::start(release, &[0, 1, 2].map(OperatorId)).await;
    assert!(!secrets.join("successor.public").exists());
}
