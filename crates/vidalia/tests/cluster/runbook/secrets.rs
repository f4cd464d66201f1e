//! The files beside the key share that guard against a fork.

use std::fs;

use super::TARGET;
use crate::harness::TestCluster;

#[tokio::test]
async fn name_corrupt_guard_files() {
    let mut cluster = TestCluster::start().await;
    cluster.processes.stop_cluster().unwrap();
    let secrets = cluster.edit_config(TARGET, |_| {}).secrets_directory;
    (cluster.workspace).check_doctor(TARGET, "secrets", "ok", "");
    for name in ["restart.public", "signed-block.public"] {
        // The copy has the mode that `doctor` requires.
        fs::copy(secrets.join("committee.public"), secrets.join(name)).unwrap();
        fs::write(secrets.join(name), [0; 8_192]).unwrap();
        let expected = format!("{name} is corrupt");
        (cluster.workspace).check_doctor(TARGET, "secrets", "failure", &expected);
    }
}
