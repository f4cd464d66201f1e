//! Creates the components of a running operator.

use rand::RngExt;
use vidalia_checkpoint::ThresholdSigner;
use vidalia_crypto::EntropySource;
use vidalia_ledger::Ledger;
use vidalia_storage::Recovered;
use vidalia_sync::catch_up::CatchUpClient;
use vidalia_types::{Committee, Now};

use crate::host::Host;

pub(super) fn create_client(host: &mut Host, committee: &Committee) -> CatchUpClient {
    let (local, limits) = (&host.local, host.settings.limits.catch_up);
    CatchUpClient::new(
        local.registry_id,
        limits,
        committee,
        local.id,
        host.rng.random(),
    )
}

pub(super) fn create_signer(host: &mut Host) -> ThresholdSigner {
    let entropy = EntropySource::Seeded(host.rng.random());
    ThresholdSigner::new(host.local.scheme.clone(), host.local.id, entropy)
}

/// Returns a signer with the recent statements of `ledger` and the log, and publishes them.
pub(super) fn restore_signer(
    host: &mut Host,
    now: Now,
    ledger: &Ledger,
    recovered: &Recovered,
) -> ThresholdSigner {
    let (mut signer, governance) = (create_signer(host), ledger.get_governance());
    let exclusions = governance.get_exclusions();
    host.frontend.remove_excluded(exclusions);
    // Periods below the snapshot may still be unsigned, but their records are not trusted if
    // they can stem from a state that has diverged.
    let min_height = host.frontend.get_log().get_diverged_end();
    for sealed in recovered
        .sealed
        .iter()
        .copied()
        .filter(|sealed| sealed.height >= min_height)
        .filter_map(|sealed| exclusions.restrict_periods(sealed))
    {
        signer.handle_sealed(now, sealed);
    }
    for checkpoint in recovered
        .checkpoints
        .iter()
        .copied()
        .chain(ledger.get_snapshot_checkpoint())
        .filter(|checkpoint| !exclusions.contains_period(checkpoint.period))
    {
        signer.restore_checkpoint(checkpoint);
        host.frontend.publish_checkpoint(checkpoint);
    }
    let mut digests = ledger.get_reader().get_recent_digests();
    digests.retain(|digest| !exclusions.has_exclusion_above(digest.record.height));
    for digest in digests {
        signer.handle_executed(now, digest);
        host.frontend.publish_block(now, digest);
    }
    signer
}
