//! The faults of a running operator, on each of which both `status` and `doctor` fail.

use vidalia_ceremony::{KeyFileStatus, OperatorSecrets, has_escrow_file};
use vidalia_node::{admin::Diagnostics, config::Config, escrow_key::format_lost_key_name};
use vidalia_replica::Status;
use vidalia_storage::DiskFileSystem;
use vidalia_types::{BlsPublicKey, get_fault_limit};

use super::disk_timeout::{DISK_TIMEOUT, run_with_timeout};

/// The subject of a fault, which names a row of `status` and a check of `doctor`, and its description.
pub type Fault = (&'static str, String);

/// Returns the faults that `diagnostics` show, and their differences from `config`.
pub fn list_faults(diagnostics: &Diagnostics, config: Option<&Config>) -> Vec<Fault> {
    let (status, key_files) = (&diagnostics.status, &diagnostics.status.ceremony.key_files);
    let restriction = status.restrictions.check_health().err();
    let repair_error = (key_files.repair_error.as_ref())
        .map(|error| format!("NOT STORED, so do not stop the operator: {error}"));
    let escrow =
        (key_files.escrow_error.clone()).or_else(|| describe_escrow_key(config?, key_files));
    let group_key = (config.zip(diagnostics.group_public_key))
        .and_then(|(config, actual)| describe_wrong_group_key(config, actual));
    let retired_files = Some(diagnostics.damaged_retired_file_count)
        .filter(|count| *count > 0)
        .map(|count| format!("{count} files in retired/ are missing or damaged, and not yet fetched from the peers"));
    let archive = (diagnostics.archive.as_ref())
        .filter(|archive| archive.is_history_unreadable)
        .map(|archive| {
            let reason = archive.error.as_deref().unwrap_or("no check has ended yet");
            format!("its history cannot be read: {reason}")
        });
    [
        (
            "signing",
            restriction.map(|restriction| restriction.to_string()),
        ),
        ("clock", describe_clock_step(status)),
        ("peers", describe_duplicate(diagnostics)),
        ("secrets", repair_error),
        ("escrow", escrow),
        ("group key", group_key),
        ("retired", retired_files),
        ("archive", archive),
    ]
    .into_iter()
    .filter_map(|(subject, description)| Some((subject, description?)))
    .collect()
}

/// Returns the alert of an escrow that the administrator cannot decrypt with the key of `config`.
fn describe_escrow_key(config: &Config, key_files: &KeyFileStatus) -> Option<String> {
    let (key, directory) = (config.escrow_public_key?, config.escrow_directory.clone()?);
    let (secrets, reported) = (
        config.secrets_directory.clone(),
        key_files.escrow_public_key,
    );
    let describe_fault = move || {
        let loss_file = secrets.join(format_lost_key_name(key));
        if loss_file.exists() {
            let path = loss_file.display();
            return Ok(Some(format!(
                "the key of escrow_public_key {key} was lost with the secrets; set a new one, or remove {path} if you hold a copy"
            )));
        }
        let is_encrypted = match reported {
            Some(actual) => actual == Some(key),
            // Release 0.3.0 reports no key. Opening a missing directory would create it.
            None if directory.is_dir() && secrets.is_dir() => {
                let identity = OperatorSecrets::load(&DiskFileSystem::open(&secrets)?)?.identity;
                has_escrow_file(&DiskFileSystem::open(&directory)?, &identity, key)?
            }
            None => false,
        };
        Ok((!is_encrypted).then(|| format!("it is not yet encrypted to escrow_public_key {key}; keep any earlier key, and restart the operator if this lasts over 10 s")))
    };
    run_with_timeout(DISK_TIMEOUT, describe_fault)
        .unwrap_or_else(|error| Some(format!("{error:#}")))
}

/// Returns the alert of a `config` that pins another group key than `actual`.
pub fn describe_wrong_group_key(config: &Config, actual: BlsPublicKey) -> Option<String> {
    let pinned = config.group_public_key.filter(|pinned| *pinned != actual)?;
    Some(format!(
        "group_public_key is {pinned}, but the registry's is {actual}; correct it and its backup, or no rebuild succeeds"
    ))
}

/// Returns the alert of an operator whose system clock has stepped or is behind.
fn describe_clock_step(status: &Status) -> Option<String> {
    Some(format!(
        "the system clock differs from the registry's time by {:+.1} s; correct the clock, or send \
         SIGUSR2 to the operator if it has stepped to the right time",
        status.clock_step_ms? as f64 / 1e3
    ))
}

/// Returns the alert of an operator whose identity another process uses too, according to more
/// peers than can be faulty.
fn describe_duplicate(diagnostics: &Diagnostics) -> Option<String> {
    let peers = &diagnostics.peers;
    let reporters = peers.keys().filter(|id| peers[id].reports_duplicate);
    let reporters = Vec::from_iter(reporters.map(ToString::to_string));
    (reporters.len() > get_fault_limit(peers.len() + 1)).then(|| {
        format!(
            "a second process runs as operator {}, say operators {}; stop one of the two",
            diagnostics.status.operator,
            reporters.join(", ")
        )
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn name_restriction_and_missing_retired_files() {
        let list_subjects = |restrictions, damaged_retired_file_count| {
            let status = Status {
                restrictions: serde_json::from_value(restrictions).unwrap(),
                ..Status::default()
            };
            let diagnostics = Diagnostics {
                version: String::new(),
                registry_id: Default::default(),
                group_public_key: None,
                status: status.into(),
                peers: Default::default(),
                disks: Default::default(),
                resources: Default::default(),
                archive: None,
                damaged_retired_file_count,
            };
            Vec::from_iter(
                list_faults(&diagnostics, None)
                    .into_iter()
                    .map(|fault| fault.0),
            )
        };
        assert_eq!(list_subjects(json!([]), 0), [""; 0]);
        assert_eq!(list_subjects(json!(["no_next_share"]), 0), ["signing"]);
        assert_eq!(list_subjects(json!([]), 1), ["retired"]);
    }
}
