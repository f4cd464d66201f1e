//! A directory archive that is not mounted, has no hard links, fails to sync or fails to read.

use std::{fs, os::unix::fs::symlink};

use super::{
    NODE_ARGUMENTS, TARGET, check_history, list_objects, set_directory_archive, start_cluster,
    wait_for_finding, wait_until_archived,
};
use crate::harness::{Process, list_file_names, wait_for_success, wait_until};

#[tokio::test]
async fn keep_segments_local_until_new_archive_is_mounted() {
    let (mut cluster, transfer) = start_cluster(1).await;
    let archive = set_directory_archive(&cluster);
    fs::remove_dir(&archive).unwrap();
    (cluster.workspace).check_doctor(TARGET, "archive", "warning", "is not a directory");
    cluster.processes.start_operator(TARGET).unwrap();
    let data = cluster.workspace.get_path("net/operator-0/data");
    let has_segments = async || (list_file_names(&data, "log-0").len() > 4).then_some(());
    wait_until("segments are sealed", has_segments).await;
    wait_for_finding(&cluster, "is not a directory").await;
    assert!(!archive.exists());

    fs::create_dir(&archive).unwrap();
    wait_until_archived(&cluster).await;
    check_history(&cluster, &transfer).await;
}

#[tokio::test]
async fn archive_without_hard_links_and_only_after_a_directory_sync() {
    let (cluster, transfer) = start_cluster(1).await;
    let archive = set_directory_archive(&cluster).canonicalize().unwrap();
    let library = cluster.workspace.compile_library("archive_faults");
    let start_operator = |unsynced_prefix: Option<String>| {
        let mut command = cluster.workspace.build_command(NODE_ARGUMENTS);
        command.env("LD_PRELOAD", &library);
        command.envs(unsynced_prefix.map(|prefix| ("UNSYNCED_PREFIX", prefix)));
        Process(command.spawn().unwrap())
    };
    // The first start creates the subdirectory, the second the object, and the third finds it.
    let data = cluster.workspace.get_path("net/operator-0/data");
    for _ in 0..3 {
        let _operator = start_operator(Some(format!("{}/", archive.display())));
        wait_for_finding(&cluster, "os error 5").await;
        assert_eq!(list_file_names(&data, "log-manifest-"), [""; 0]);
    }
    assert_eq!(list_objects(&archive).len(), 1);
    let _operator = start_operator(None);
    wait_until_archived(&cluster).await;
    check_history(&cluster, &transfer).await;
}

#[tokio::test]
async fn repair_unreadable_object_from_peers() {
    let (mut cluster, transfer) = start_cluster(4).await;
    let archive = set_directory_archive(&cluster);
    cluster.processes.start_operator(TARGET).unwrap();
    wait_until_archived(&cluster).await;
    cluster.processes.kill_operators(&[TARGET]).unwrap();
    for path in list_objects(&archive) {
        // Each access to a link to itself fails.
        fs::remove_file(&path).unwrap();
        symlink(&path, &path).unwrap();
    }
    cluster.processes.start_operator(TARGET).unwrap();
    wait_for_success(&cluster.get_url(TARGET, "/v1/changes")).await;
    check_history(&cluster, &transfer).await;
}
