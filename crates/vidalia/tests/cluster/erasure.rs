//! Erasure of old epoch secrets from the memory of running operators.
#![cfg(target_os = "linux")]

use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    ops::Range,
    os::unix::{
        fs::{FileExt, MetadataExt},
        process::CommandExt,
    },
    process::{Child, Command},
};

use rustix::fs::{CWD, Mode, mkfifoat};
use vidalia_crypto::Scalar;
use vidalia_governance::CeremonyId;
use vidalia_storage::{DiskFileSystem, read_atomic_file};
use vidalia_types::{EncryptionKey, Epoch, OperatorId, PublicKey};

use crate::harness::{EXECUTABLE, TestCluster, wait_until};

const OPERATOR_COUNT: usize = 4;

type Secret = [u8; 32];
/// The owner and generation, the decryption keys and the shares in `epoch.secret`.
type KeyFile = (
    (OperatorId, PublicKey, u64),
    Vec<(EncryptionKey, Epoch, Secret)>,
    Vec<(CeremonyId, Secret)>,
);

/// A running operator, and its files in `/proc`, opened before it became non-dumpable.
struct InspectedOperator {
    child: Child,
    memory: File,
    mappings: File,
    page_map: File,
}

impl InspectedOperator {
    /// The operator reads its configuration from a FIFO, so it waits until the files are open.
    fn start_process(cluster: &TestCluster, index: usize) -> Self {
        let directory = cluster.workspace.get_path(format!("net/operator-{index}"));
        let fifo_path = directory.join("config.fifo");
        mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
        let mut command = Command::new(EXECUTABLE);
        if rustix::process::geteuid().is_root() {
            // Lets `is_dumpable` tell the process's own group from that of root.
            command.gid(1);
        }
        let child = command
            .args(["node", "--config"])
            .arg(&fifo_path)
            .spawn()
            .unwrap();
        let mut fifo = File::create(&fifo_path).unwrap();
        let [memory, mappings, page_map] = ["mem", "maps", "pagemap"]
            .map(|name| File::open(format!("/proc/{}/{name}", child.id())).unwrap());
        fifo.write_all(&fs::read(directory.join("config.toml")).unwrap())
            .unwrap();
        fs::remove_file(fifo_path).unwrap();
        Self {
            child,
            memory,
            mappings,
            page_map,
        }
    }

    /// Linux assigns the files of a non-dumpable process to root.
    fn is_dumpable(&self) -> bool {
        let metadata = fs::metadata(format!("/proc/{}/mem", self.child.id())).unwrap();
        (metadata.uid(), metadata.gid()) != (0, 0)
    }
}

impl Drop for InspectedOperator {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// Waits until the operator at `index` stores only the secrets of `epoch`, and returns its share
/// and the key that decrypts it.
async fn read_epoch_secrets(cluster: &TestCluster, index: usize, epoch: Epoch) -> [Secret; 2] {
    let path = cluster
        .workspace
        .get_path(format!("net/operator-{index}/secrets"));
    let directory = DiskFileSystem::open_private(path).unwrap();
    let description = format!("operator {index} stores only the secrets of epoch {epoch}");
    wait_until(&description, async || {
        let (_, keys, shares): KeyFile = read_atomic_file(&directory, "epoch.secret", 2).ok()??;
        let (_, _, key) = keys.iter().min_by_key(|(_, key_epoch, _)| *key_epoch)?;
        match shares[..] {
            [(id, share)] if id.epoch == epoch && keys.len() == 2 => Some([share, *key]),
            _ => None,
        }
    })
    .await
}

/// Returns the 64-bit limbs of `secret` in its stored form and in the Montgomery form of `Scalar`.
/// Limbs also match in a freed allocation whose first bytes the allocator has overwritten.
fn list_limbs(secret: &Secret) -> Vec<u64> {
    let radix = Scalar::reduce_bytes(&[0xff; 32]) + Scalar::from_u64(1);
    let montgomery = (Scalar::from_bytes(secret).unwrap() * radix).to_bytes();
    [*secret, *montgomery]
        .as_flattened()
        .as_chunks()
        .0
        .iter()
        .map(|limb| u64::from_le_bytes(*limb))
        .collect()
}

/// Returns the ranges within `addresses` whose pages are resident or swapped. The allocator and the
/// Merkle trees reserve gigabytes that they never write.
fn list_populated_ranges(page_map: &File, addresses: Range<u64>) -> Vec<Range<u64>> {
    const PRESENT_OR_SWAPPED: u64 = 0b11 << 62;
    let page_bytes = rustix::param::page_size() as u64;
    let mut entries = vec![[0; 8]; ((addresses.end - addresses.start) / page_bytes) as usize];
    page_map
        .read_exact_at(entries.as_flattened_mut(), addresses.start / page_bytes * 8)
        .unwrap();
    let is_populated = |entry: &[u8; 8]| u64::from_ne_bytes(*entry) & PRESENT_OR_SWAPPED != 0;
    let (mut start, mut ranges) = (addresses.start, Vec::new());
    for pages in entries.chunk_by(|left, right| is_populated(left) == is_populated(right)) {
        let end = start + pages.len() as u64 * page_bytes;
        ranges.extend(is_populated(&pages[0]).then_some(start..end));
        start = end;
    }
    ranges
}

/// Returns the address and mapping of each limb of `secret` in the writable memory of `operator`.
fn find_copies(operator: &InspectedOperator, secret: &Secret) -> Vec<String> {
    let (limbs, mut copies) = (list_limbs(secret), Vec::new());
    (&operator.mappings).rewind().unwrap();
    let mappings = io::read_to_string(&operator.mappings).unwrap();
    for mapping in mappings.lines().filter(|line| line.contains(" rw-p ")) {
        let mut addresses = mapping.split(['-', ' ']);
        let [start, end] =
            [(); 2].map(|()| u64::from_str_radix(addresses.next().unwrap(), 16).unwrap());
        for range in list_populated_ranges(&operator.page_map, start..end) {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            // The process may have removed the mapping since `mappings` was read.
            if operator
                .memory
                .read_exact_at(&mut bytes, range.start)
                .is_ok()
            {
                let matches = range.zip(bytes.array_windows::<8>()).filter(|(_, limb)| {
                    **limb != [0; 8] && limbs.contains(&u64::from_le_bytes(**limb))
                });
                copies.extend(matches.map(|(address, _)| format!("{address:#x} in {mapping}")));
            }
        }
    }
    copies
}

fn approve_refresh(cluster: &TestCluster) {
    let run_command = |index: usize, command: &str, argument: &str| {
        let config = format!("net/operator-{index}/config.toml");
        let arguments = format!("governance {command} --config {config} {argument}");
        cluster.workspace.check_command(&arguments, 0)
    };
    let proposal = run_command(0, "propose", "refresh");
    for index in 1..3 {
        run_command(index, "approve", proposal["id"].as_str().unwrap());
    }
}

async fn wait_until_signing(cluster: &TestCluster) {
    for index in 0..OPERATOR_COUNT {
        let arguments = format!("status --config net/operator-{index}/config.toml");
        let is_signing = || cluster.workspace.run_command(&arguments).status.success();
        wait_until(&format!("operator {index} signs"), async || {
            is_signing().then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn erase_old_share_and_decryption_key_from_memory() {
    let mut cluster = TestCluster::start().await;
    cluster
        .processes
        .kill_operators(&[0, 1, 2, 3].map(OperatorId))
        .unwrap();
    let start_process = |index| InspectedOperator::start_process(&cluster, index);
    let mut operators = Vec::from_iter((0..OPERATOR_COUNT).map(start_process));
    wait_until_signing(&cluster).await;
    approve_refresh(&cluster);
    let mut secrets = Vec::new();
    for index in 0..OPERATOR_COUNT {
        secrets.push(read_epoch_secrets(&cluster, index, Epoch(2)).await);
    }
    // This operator reads its share from the disk; the others have decrypted theirs.
    operators.pop();
    operators.push(start_process(OPERATOR_COUNT - 1));
    wait_until_signing(&cluster).await;
    for (operator, secrets) in operators.iter().zip(&secrets) {
        assert!(
            secrets
                .iter()
                .all(|secret| !find_copies(operator, secret).is_empty())
        );
        assert!(!operator.is_dumpable());
    }

    approve_refresh(&cluster);
    let mut copies = Vec::new();
    for index in 0..OPERATOR_COUNT {
        read_epoch_secrets(&cluster, index, Epoch(3)).await;
        copies.push(secrets[index].map(|secret| find_copies(&operators[index], &secret)));
    }
    assert!(
        copies.as_flattened().iter().all(Vec::is_empty),
        "copies of the share and of the decryption key, by operator: {copies:#?}"
    );
}
