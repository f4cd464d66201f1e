mod activation;
mod authority;
mod cancellation;
mod ceremony;
mod epochs;
mod genesis;
mod leaders;
mod leaves;
mod proposals;
mod restart;
mod summary;
mod withdrawals;

use vidalia_types::{Epoch, OperatorId, Parameters, ProtocolVersion};

use crate::{
    Change, GovernanceError, GovernanceOperation, Proposal, ProposalStatus,
    testing::{
        TestChain, build_fake_ceremony, derive_decryption_key, derive_genesis, derive_identity,
    },
};

const DEADLINE_MS: u64 = 3_600_000;

/// Returns a chain in epoch 1 whose members have all registered a fresh encryption key.
fn create_keyed_chain(operator_count: u16) -> TestChain {
    create_versioned_chain(operator_count, ProtocolVersion::NEWEST)
}

fn create_versioned_chain(operator_count: u16, version: ProtocolVersion) -> TestChain {
    assert_eq!(Parameters::default().switch_deadline_ms, DEADLINE_MS);
    let mut chain = TestChain::new(&derive_genesis(operator_count).with_protocol_version(version));
    chain.complete_fake_ceremony();
    for operator in 0..operator_count {
        register_key(&mut chain, operator, 1).unwrap();
    }
    chain.advance_block(1_000);
    chain
}

fn register_key(
    chain: &mut TestChain,
    operator: u16,
    key_index: u16,
) -> Result<(), GovernanceError> {
    let operator = OperatorId(operator);
    let operation = GovernanceOperation::RegisterKey {
        epoch: get_epoch(chain),
        previous: *chain.governance.find_registered_key(operator).unwrap(),
        key: derive_decryption_key(operator, key_index).get_encryption_key(operator),
    };
    chain.apply_operation(operator, &operation)
}

fn get_epoch(chain: &TestChain) -> Epoch {
    chain.governance.get_committee().epoch
}

fn list_members(chain: &TestChain) -> Vec<u16> {
    chain
        .governance
        .get_committee()
        .members
        .iter()
        .map(|member| member.id.0)
        .collect()
}

fn build_replacement(added: &[u16], removed: &[u16]) -> Change {
    Change::Membership {
        added: added
            .iter()
            .map(|&id| derive_identity(OperatorId(id)))
            .collect(),
        removed: removed.iter().copied().map(OperatorId).collect(),
    }
}

/// Applies the fake ceremony without the reports of `unready`, and finishes the block.
fn run_ceremony_without(chain: &mut TestChain, unready: &[u16]) {
    chain.finish_key_registration();
    for (signer, operation) in build_fake_ceremony(&chain.governance) {
        let is_report = matches!(operation, GovernanceOperation::ReportReady { .. });
        if !is_report || !unready.contains(&signer.0) {
            chain.apply_operation(signer, &operation).unwrap();
        }
    }
    chain.advance_block(1);
}

/// Finishes a block that is `elapsed_ms` after the current one.
fn finish_block_after(chain: &mut TestChain, elapsed_ms: u64) {
    chain.block.timestamp_ms += elapsed_ms;
    chain.advance_block(1);
}

fn switch_epoch(chain: &mut TestChain) {
    chain.block.is_final = true;
    chain.advance_block(1);
}

fn submit_proposal(
    chain: &mut TestChain,
    proposer: u16,
    proposal: &Proposal,
) -> Result<(), GovernanceError> {
    chain.apply_operation(
        OperatorId(proposer),
        &GovernanceOperation::Propose(proposal.clone()),
    )
}

fn submit_approval(
    chain: &mut TestChain,
    approver: u16,
    proposal: &Proposal,
) -> Result<(), GovernanceError> {
    chain.apply_operation(
        OperatorId(approver),
        &GovernanceOperation::Approve(proposal.compute_id()),
    )
}

fn list_statuses(chain: &TestChain) -> Vec<ProposalStatus> {
    chain
        .governance
        .build_summary()
        .proposals
        .iter()
        .map(|proposal| proposal.status)
        .collect()
}
