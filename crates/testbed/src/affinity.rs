//! Confinement of processes to cores.

use anyhow::{Result, ensure};
use vidalia_cli::failure::UsageError;

/// Returns `count` of the cores of this process, and confines the process to the others.
pub fn reserve_cores(count: usize) -> Result<Vec<usize>> {
    let mut cores = list_allowed_cores()?;
    let message = format!("expected over {count} cores, got {}", cores.len());
    ensure!(cores.len() > count, UsageError(message));
    confine_process(&cores.split_off(count))?;
    Ok(cores)
}

#[cfg(target_os = "linux")]
fn list_allowed_cores() -> Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU)
        .filter(|core| allowed.is_set(*core))
        .collect())
}

/// Confines every thread of this process to `cores`.
#[cfg(target_os = "linux")]
pub fn confine_process(cores: &[usize]) -> Result<()> {
    use rustix::thread::{CpuSet, Pid, sched_setaffinity};

    let mut allowed = CpuSet::new();
    (cores.iter().filter(|core| **core < CpuSet::MAX_CPU)).for_each(|core| allowed.set(*core));
    for entry in std::fs::read_dir("/proc/self/task")? {
        let thread_id = entry?.file_name().to_string_lossy().parse()?;
        sched_setaffinity(Pid::from_raw(thread_id), &allowed)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn list_allowed_cores() -> Result<Vec<usize>> {
    Err(UsageError("--cores-per-operator needs Linux".to_owned()).into())
}

#[cfg(not(target_os = "linux"))]
pub fn confine_process(_: &[usize]) -> Result<()> {
    list_allowed_cores().map(drop)
}
