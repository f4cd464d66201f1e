//! Registries of protocol versions 1 to 3 activate version 4 at their upgrade.

use std::cell::Cell;

use vidalia_consensus::Body;
use vidalia_governance::GovernanceOperation;
use vidalia_types::Epoch;

use super::*;

const OLD_VERSIONS: [ProtocolVersion; 3] = [
    ProtocolVersion::V1,
    ProtocolVersion::V2,
    ProtocolVersion::V3,
];

fn build_old_scenario(version: ProtocolVersion) -> Scenario {
    let mut scenario = build_idle_scenario(version.0.into(), 4);
    scenario.setup.protocol_version = version;
    scenario
}

#[track_caller]
fn assert_version(cluster: &Cluster, operators: &OperatorSet, expected: ProtocolVersion) {
    for id in operators {
        let actual = cluster.get_governance(*id).unwrap().get_rules().version;
        assert_eq!(actual, expected, "version of operator {id}");
    }
}

#[test]
fn activate_after_power_loss_under_load_and_let_absent_and_wiped_members_follow()
-> Result<(), Violation> {
    for version in OLD_VERSIONS {
        let mut scenario = build_old_scenario(version);
        scenario.load_ms = 15_000;
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        let (quorum, absent) = (list_operators(0..3), OperatorId(3));
        cluster.run_for(3_000)?;
        cluster.stop_operator(absent);
        cluster.run_for(3_000)?;
        assert_version(&cluster, &quorum, version);
        stop_operators(&mut cluster, &quorum);
        for id in &quorum {
            (cluster.get_disks(*id).iterate_all()).for_each(|disk| disk.lose_power(id.0.into()));
        }
        cluster.upgrade_operators()?;
        start_operators(&mut cluster, &quorum)?;
        run_until_signing(&mut cluster, &quorum)?;
        cluster.start_operator(absent)?;
        run_until_signing(&mut cluster, &all)?;
        cluster.stop_operator(OBSERVER);
        cluster.get_disks(OBSERVER).wipe_data();
        cluster.start_operator(OBSERVER)?;
        run_until_signing(&mut cluster, &all)?;
        cluster.run_for(15_000)?;
        assert_version(&cluster, &all, ProtocolVersion::V4);
        cluster.check_history()?;
    }
    Ok(())
}

/// Runs a resharing until its final block has `certificate_count` certificates: 0, its own, or also
/// the one that commits it. Only the leader learns of the last one. Then upgrades all operators.
fn check_upgrade_at_final_block(
    version: ProtocolVersion,
    replaces_member: bool,
    certificate_count: u64,
) -> Result<(), Violation> {
    let (scenario, final_block) = (build_old_scenario(version), Cell::new(None));
    let is_cut = Cell::new(false);
    let mut cluster = Cluster::open(&scenario)?;
    let mut members = list_operators(0..4);
    cluster.set_filter(|envelope| {
        if let Message::Consensus(message) = envelope.message {
            let certified_height = match &message.body {
                Body::Proposal(proposal) => {
                    if proposal.block.is_final && final_block.get().is_none() {
                        final_block.set(Some(proposal.block.height));
                    }
                    proposal.block.parent.data.height
                }
                Body::Certificate(certificate) => certificate.data.height,
                _ => Height(0),
            };
            let is_last = |height: Height| certified_height.0 + 1 >= height.0 + certificate_count;
            is_cut.set(is_cut.get() || final_block.get().is_some_and(is_last));
        }
        match is_cut.get() {
            true => Delivery::Drop,
            false => Delivery::Deliver,
        }
    });
    if replaces_member {
        let (added, removed) = (cluster.create_newcomer(), OperatorId(3));
        cluster.propose_membership(&[added].into(), &[removed].into());
        members = &(&members | &[added].into()) - &[removed].into();
    } else {
        let operation = GovernanceOperation::RequestReshare { epoch: Epoch(1) };
        assert!(cluster.submit_governance(OBSERVER, OBSERVER, &operation)?);
    }
    cluster.run_until(60_000, |_| is_cut.get())?;
    assert_version(&cluster, &members, version);
    cluster.upgrade_operators()?;
    cluster.set_filter(|_| Delivery::Deliver);
    cluster.run_until(60_000, |cluster| {
        let get_epoch = |id: &OperatorId| Some(cluster.get_governance(*id)?.get_committee().epoch);
        members.iter().all(|id| get_epoch(id) == Some(Epoch(2)))
    })?;
    run_until_signing(&mut cluster, &members)?;
    assert_version(&cluster, &members, ProtocolVersion::V4);
    if certificate_count == 2 {
        let log = cluster.get_frontend(OBSERVER).unwrap().get_log();
        let (block, _) = (log.read_block(final_block.get().unwrap()).unwrap()).unwrap();
        assert!(block.is_final && !block.activates, "{block:?}");
    }
    cluster.check_history()
}

#[test]
fn complete_refresh_whose_final_block_precedes_the_upgrade() -> Result<(), Violation> {
    for (version, certificate_count) in OLD_VERSIONS.into_iter().zip([2, 1, 0]) {
        check_upgrade_at_final_block(version, false, certificate_count)?;
    }
    Ok(())
}

#[test]
fn complete_change_of_members_whose_final_block_precedes_the_upgrade() -> Result<(), Violation> {
    for (version, certificate_count) in OLD_VERSIONS.into_iter().zip([0, 1, 2]) {
        check_upgrade_at_final_block(version, true, certificate_count)?;
    }
    Ok(())
}

#[test]
fn activate_by_the_restart_block_of_a_halted_registry() -> Result<(), Violation> {
    for version in OLD_VERSIONS {
        let scenario = build_old_scenario(version);
        let (mut cluster, all) = (Cluster::open(&scenario)?, list_operators(0..4));
        halt_by_wiping(&mut cluster, &all, 2)?;
        cluster.upgrade_operators()?;
        let mut old_draft = cluster.draft_restart(&all)?;
        old_draft.document.activates = false;
        assert_refusal(endorse_document(&cluster, 0, &old_draft), "earlier release");
        let (file, _) = cluster.restart_registry(&all)?;
        // A single operator executes the restart block, and no later one.
        cluster.start_operator(OperatorId(3))?;
        cluster.run_for(3_000)?;
        let status = cluster.get_frontend(OperatorId(3)).unwrap().get_status();
        assert_eq!(status.height, file.document.base_height.get_next());
        assert_version(&cluster, &list_operators(3..4), ProtocolVersion::V4);
        start_operators(&mut cluster, &list_operators(0..3))?;
        run_until_signing(&mut cluster, &all)?;
        assert_eq!(get_receipt_version(&cluster, OBSERVER, 1), 1);
    }
    Ok(())
}

/// The recipients erase their shares and keys at their removal, which the restart undoes. Under
/// version 2 their reports would still count.
#[test]
fn keep_members_if_a_loss_undoes_the_activation_and_a_cancellation() -> Result<(), Violation> {
    let scenario = build_old_scenario(ProtocolVersion::V2);
    let mut cluster = Cluster::open_with(&scenario, |genesis| {
        genesis.parameters.switch_deadline_ms = 6_000;
    })?;
    let is_ready =
        |cluster: &mut Cluster| cluster.get_governance(OBSERVER).unwrap().is_switch_ready();
    let (members, newcomers) = (
        list_operators(0..4),
        handover::prepare_switch(&mut cluster)?,
    );
    stop_operators(&mut cluster, &newcomers);
    cluster.run_until(10_000, is_ready)?;
    cluster.run_for(1_000)?;
    let all = &members | &newcomers;
    let backups = copy_disks(&mut cluster, &all);
    cluster.upgrade_operators()?;
    run_until_signing(&mut cluster, &members)?;
    let absent = OperatorSet::from_iter((0..4).map(|_| cluster.create_newcomer()));
    stop_operators(&mut cluster, &absent);
    cluster.propose_membership(&absent, &newcomers);
    cluster.run_until(60_000, |cluster| !is_ready(cluster))?;
    cluster.propose_membership(&OperatorSet::new(), &OperatorSet::new());
    start_operators(&mut cluster, &newcomers)?;
    cluster.run_for(20_000)?;
    restore_disks(&mut cluster, &all, backups);
    start_operators(&mut cluster, &members)?;
    cluster.run_until_halted(&members)?;
    assert_version(&cluster, &members, ProtocolVersion::V2);
    stop_operators(&mut cluster, &members);
    cluster.restart_registry(&members)?;
    start_operators(&mut cluster, &all)?;
    cluster.run_for(30_000)?;
    let governance = cluster.get_governance(OBSERVER).unwrap();
    assert!(
        !governance.is_retired(OBSERVER) && !governance.is_switch_ready(),
        "the reports of recipients without shares still count"
    );
    run_until_signing(&mut cluster, &members)
}
