//! Ends a signer command together with the processes that it has started. A process group cannot do
//! that: a program outside the terminal's foreground group cannot read `/dev/tty`.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Child;

/// A child process. Unless it has exited, dropping this kills it and its descendants.
pub(super) struct ProcessTree(pub(super) Child);

/// Returns the id and the parent's id from the text of `/proc/PID/stat`.
fn parse_process_ids(status: &str) -> Option<(Pid, Pid)> {
    let parse_id = |text: &str| Pid::from_raw(text.parse().ok()?);
    // The name of the program precedes the last parenthesis, and may have any character.
    let parent_id = status.rsplit_once(')')?.1.split_whitespace().nth(1)?;
    Some((parse_id(status.split_once(' ')?.0)?, parse_id(parent_id)?))
}

fn list_children(parent_ids: &[Pid]) -> Vec<Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| fs::read(entry.path().join("stat")).ok())
        .filter_map(|bytes| parse_process_ids(&String::from_utf8_lossy(&bytes)))
        .filter_map(|(id, parent_id)| parent_ids.contains(&parent_id).then_some(id))
        .collect()
}

impl Drop for ProcessTree {
    fn drop(&mut self) {
        // An exited child has no id, because another process may reuse it.
        let root_id = self.0.id().and_then(|id| Pid::from_raw(id as i32));
        let (mut generation, mut stopped_ids) = (Vec::from_iter(root_id), Vec::new());
        while !generation.is_empty() {
            // A stopped process starts no child and reaps none, so the ids of its children stay valid.
            generation.retain(|&id| kill_process(id, Signal::STOP).is_ok());
            stopped_ids.extend(&generation);
            generation = list_children(&generation);
        }
        for id in stopped_ids.into_iter().rev() {
            kill_process(id, Signal::KILL).ok();
        }
    }
}
