//! Prepares the signing keys of all accounts for verification, once the operator signs.
//!
//! Without IFMA, the first signature by a key costs a square root more than a later one
//! (`journal/decisions/starved-operators.md`).

use std::{io, thread, time::Duration};

use vidalia_crypto::BatchBackend;
use vidalia_ledger::SigningKeys;
use vidalia_replica::Frontend;
use vidalia_types::{AccountId, Height, PublicKey};

use crate::jobs::lower_thread_priority;

/// Execution waits while this many keys are copied.
const KEYS_PER_STEP: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Starts a low-priority thread that ends after the last account.
pub(crate) fn start_key_preparation(frontend: Frontend) -> io::Result<()> {
    let backend = BatchBackend::select_for_cpu();
    let prepare_keys = move || {
        lower_thread_priority();
        for first_id in (0..backend.get_max_prepared_keys()).step_by(KEYS_PER_STEP) {
            let keys = wait_for_keys(&frontend, first_id);
            if keys.is_empty() {
                return;
            }
            backend.prepare_keys(&keys);
        }
    };
    (thread::Builder::new().name("keys".to_owned())).spawn(prepare_keys)?;
    Ok(())
}

/// Returns the result of `copy_keys` once the operator signs and has CPU time to spare.
fn wait_for_keys(frontend: &Frontend, first_id: usize) -> Vec<PublicKey> {
    loop {
        let is_idle = frontend.get_status().signing && !frontend.is_saturated();
        match frontend.get_ledger().filter(|_| is_idle) {
            Some(ledger) => return ledger.read_signing_keys(|keys| copy_keys(keys, first_id)),
            None => thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Returns the current keys of up to `KEYS_PER_STEP` accounts from `first_id` on.
fn copy_keys(keys: &SigningKeys, first_id: usize) -> Vec<PublicKey> {
    (first_id..first_id + KEYS_PER_STEP)
        .map_while(|id| keys.find_key(AccountId(id as u32), Height(u64::MAX)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_each_key_in_exactly_one_step() {
        let expected = Vec::from_iter((0..1_200).map(|id| PublicKey([(id % 251) as u8; 32])));
        let keys = SigningKeys::new(Height(7), expected.clone());
        let steps = (0..4).map(|step| copy_keys(&keys, step * KEYS_PER_STEP));
        assert_eq!(Vec::from_iter(steps.flatten()), expected);
    }
}
