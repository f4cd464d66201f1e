//! The faults of a running operator, on each of which both `status` and `doctor` fail.

use vidalia_node::{admin::Diagnostics, config::Config};
use vidalia_replica::Status;
use vidalia_types::{BlsPublicKey, get_fault_limit};

/// The subject of a fault, which names a row of `status` and a check of `doctor`, and its description.
pub type Fault = (&'static str, String);

/// Returns the faults that `diagnostics` show, and their differences from `config`.
pub fn list_faults(diagnostics: &Diagnostics, config: Option<&Config>) -> Vec<Fault> {
    let (status, key_files) = (&diagnostics.status, &diagnostics.status.ceremony.key_files);
    let restriction = status.restrictions.check_health().err();
    let repair_error = (key_files.repair_error.as_ref())
        .map(|error| format!("NOT STORED, so do not stop the operator: {error}"));
    let escrow_key = (config.and_then(|config| config.escrow_public_key))
        .filter(|expected| key_files.escrow_public_key != Some(*expected))
        .map(|key| format!("it is not yet encrypted to escrow_public_key {key}; keep any earlier key, and restart the operator if this lasts over 10 s"));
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
        ("escrow", key_files.escrow_error.clone().or(escrow_key)),
        ("group key", group_key),
        ("retired", retired_files),
        ("archive", archive),
    ]
    .into_iter()
    .filter_map(|(subject, description)| Some((subject, description?)))
    .collect()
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
