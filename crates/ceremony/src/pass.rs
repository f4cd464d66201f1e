//! The context that the parts of the core share during one poll.

use std::sync::Arc;

use vidalia_crypto::EntropySource;
use vidalia_governance::{Governance, GovernanceOperation};
use vidalia_types::{Job, Now, OperatorId, RegistryId};

use crate::{
    Completion,
    outbox::{Outbox, Subject},
};

/// The inputs and outputs of one comparison of the replicated state with the local one.
pub(crate) struct Pass<'a> {
    pub now: Now,
    pub registry_id: RegistryId,
    pub operator: OperatorId,
    pub governance: &'a Arc<Governance>,
    pub can_report: bool,
    pub entropy: &'a mut EntropySource,
    pub jobs: Vec<Job<Completion>>,
    pub outbox: &'a mut Outbox,
    pub next_pass_ms: u64,
}

impl Pass<'_> {
    /// Returns whether `due_ms` has passed, and otherwise schedules a pass for that time.
    pub fn check_due(&mut self, due_ms: u64) -> bool {
        let is_due = self.now.monotonic_ms >= due_ms;
        if !is_due {
            self.next_pass_ms = self.next_pass_ms.min(due_ms);
        }
        is_due
    }

    /// States that the ledger lacks the operation for `subject`.
    pub fn require_operation(
        &mut self,
        subject: Subject,
        build_operation: impl FnOnce() -> GovernanceOperation,
    ) {
        self.outbox
            .require_operation(self.now, subject, build_operation);
    }
}
