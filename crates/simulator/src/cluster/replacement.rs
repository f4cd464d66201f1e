//! The administrators who replace operators.

use vidalia_ceremony::OperatorSecrets;
use vidalia_crypto::sign_request;
use vidalia_governance::{Change, Governance, GovernanceOperation, Proposal};
use vidalia_types::{OperatorId, Signature};

use super::{Cluster, founding::create_operator, machine::Machine};
use crate::{OperatorSet, Violation};

const APPROVAL_INTERVAL_MS: u64 = 1_000;
const PROPOSAL_LIFETIME_MS: u64 = 3_600_000;

/// A membership change that the operators keep approving until it takes effect.
#[derive(Clone)]
pub(super) struct Replacement {
    change: Change,
    identity_signatures: Vec<Signature>,
    expires_at_ms: u64,
    added: Vec<OperatorId>,
    next_approval_ms: u64,
}

impl Replacement {
    pub fn is_complete(&self, governance: &Governance) -> bool {
        self.added
            .iter()
            .all(|id| governance.get_committee().find_index(*id).is_some())
    }
}

impl Cluster<'_> {
    /// Creates as many new operators as `removed` has; they start at the next tick.
    pub(super) fn start_replacement(&mut self, removed: &OperatorSet) {
        let (mut identities, mut identity_signatures) = (Vec::new(), Vec::new());
        for _ in removed {
            let (identity, disks) =
                create_operator(&mut self.rng, OperatorId(self.machines.len() as u16));
            let secrets = OperatorSecrets::load(&disks.secrets).expect("the secrets are new");
            identity_signatures.push(secrets.sign_identity());
            self.machines.push(Machine::new(identity.id, disks));
            identities.push(identity);
        }
        let added = identities.iter().map(|identity| identity.id).collect();
        let change = Change::Membership {
            added: identities,
            removed: removed.iter().copied().collect(),
        };
        self.replacement = Some(Replacement {
            change,
            identity_signatures,
            expires_at_ms: self.queue.now_ms + PROPOSAL_LIFETIME_MS,
            added,
            next_approval_ms: 0,
        });
    }

    /// Has each operator that does not know the new ones yet submit its approval.
    pub(super) fn advance_replacement(&mut self) -> Result<(), Violation> {
        let now_ms = self.queue.now_ms;
        let Some(replacement) = self
            .replacement
            .as_mut()
            .filter(|replacement| now_ms >= replacement.next_approval_ms)
        else {
            return Ok(());
        };
        replacement.next_approval_ms = now_ms + APPROVAL_INTERVAL_MS;
        let Replacement {
            change,
            identity_signatures,
            expires_at_ms,
            added,
            ..
        } = replacement.clone();
        for operator in &added {
            self.try_start_process(operator.0.into())?;
        }
        for index in 0..self.genesis.operators.len() {
            let machine = &self.machines[index];
            let governance = machine
                .get_frontend()
                .and_then(|frontend| frontend.get_governance());
            if let Some(governance) = governance
                && governance.find_identity(added[0]).is_none()
            {
                let operation = GovernanceOperation::Propose(Proposal::new(
                    change.clone(),
                    expires_at_ms,
                    governance.compute_roster_id(),
                    identity_signatures.clone(),
                ));
                let secrets = OperatorSecrets::load(&machine.disks.secrets)
                    .expect("no fault alters the identity");
                let body = operation
                    .build_request_body(machine.operator, now_ms + 10 * APPROVAL_INTERVAL_MS);
                let (_, request) =
                    sign_request(&self.checker.registry_id, &secrets.identity_key, &body);
                self.submit_request(index, &request)?;
            }
        }
        Ok(())
    }
}
