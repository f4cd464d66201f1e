//! The rates of the disk and of a shaped loopback link, which bound a rebuild.

use std::{
    fs::File,
    io::{self, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rayon::prelude::*;

use crate::programs::run_program;

const PROBE_FILE_BYTES: usize = 32 << 20;
const PROBE_THREAD_COUNT: usize = 16;
const LINK_PROBE_DURATION: Duration = Duration::from_secs(2);

/// Returns the bytes per second at which about `byte_count` are written and synced in `directory`.
pub fn measure_disk_rate(directory: &Path, byte_count: u64) -> Result<f64> {
    let (directory, mut content) = (
        tempfile::tempdir_in(directory)?,
        vec![0_u8; PROBE_FILE_BYTES],
    );
    rand::fill(&mut content[..]);
    let write_file = |index: usize| {
        let mut file = File::create(directory.path().join(index.to_string()))?;
        file.write_all(&content)?;
        file.sync_all()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        io::Result::Ok(())
    };
    let threads = rayon::ThreadPoolBuilder::new()
        .num_threads(PROBE_THREAD_COUNT)
        .build()?;
    let (file_count, start) = (1 + byte_count as usize / PROBE_FILE_BYTES, Instant::now());
    threads.install(|| {
        (0..file_count)
            .into_par_iter()
            .with_max_len(1)
            .try_for_each(write_file)
    })?;
    Ok((file_count * PROBE_FILE_BYTES) as f64 / start.elapsed().as_secs_f64())
}

/// The loopback traffic of some ports, in a network namespace that this process created.
pub struct Link {
    ports: Vec<u16>,
    probe: TcpListener,
}

fn run_tc(arguments: &str) -> Result<()> {
    run_program(Command::new("tc").args(arguments.split(' ')))
}

impl Link {
    pub fn new(mut ports: Vec<u16>) -> Result<Self> {
        run_program(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        let probe = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        ports.push(probe.local_addr()?.port());
        Ok(Self { ports, probe })
    }

    /// Limits the traffic to `megabit_rate` in total, and returns one connection's bytes per second.
    pub fn limit_rate(&self, megabit_rate: u32) -> Result<f64> {
        run_tc("qdisc add dev lo root handle 1: htb")?;
        run_tc(&format!(
            "class add dev lo classid 1:1 htb rate {megabit_rate}mbit burst 1m cburst 1m quantum 9000"
        ))?;
        for port in &self.ports {
            for field in ["sport", "dport"] {
                run_tc(&format!(
                    "filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:1"
                ))?;
            }
        }
        let (mut sender, start) = (
            TcpStream::connect(self.probe.local_addr()?)?,
            Instant::now(),
        );
        thread::spawn(move || {
            let bytes = vec![0; 1 << 20];
            while start.elapsed() < LINK_PROBE_DURATION && sender.write_all(&bytes).is_ok() {}
        });
        let mut receiver = io::BufReader::with_capacity(1 << 20, self.probe.accept()?.0);
        Ok(io::copy(&mut receiver, &mut io::sink())? as f64 / start.elapsed().as_secs_f64())
    }

    pub fn remove_limit(&self) -> Result<()> {
        run_tc("qdisc del dev lo root")
    }
}
