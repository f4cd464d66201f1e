//! Records the halts of the own chain, and compares the state with those of the peers' chain.

use vidalia_types::{Checkpoint, Now, OperatorId, Recipient};

use super::{Rebuild, Running, task_state::ForkCheck};
use crate::{HaltMessage, HaltProof, Message, host::Host};

/// Least time for which an operator asks for the proof of a fork before it distrusts its own state.
const FORK_CHECK_DURATION_MS: u64 = 2_000;
const REQUEST_INTERVAL_MS: u64 = 500;

impl Running {
    /// Stops using a state that the group contradicts. It is rebuilt unless a peer proves a fork.
    pub(super) fn start_fork_check(&mut self, host: &Host, now: Now) {
        self.start_rebuild(host, Rebuild::Diverged);
        self.fork_check = self.rebuild.map(|_| ForkCheck {
            end_ms: now.monotonic_ms + FORK_CHECK_DURATION_MS,
            next_request_ms: now.monotonic_ms,
            last_message_ms: now.monotonic_ms,
        });
    }

    /// The check ends only while a peer is reachable, without which no rebuild succeeds either.
    pub(super) fn poll_fork_check(&mut self, host: &mut Host, now: Now) {
        let Some(check) = &mut self.fork_check else {
            return;
        };
        if check.last_message_ms >= check.end_ms {
            self.fork_check = None;
            self.mark_diverged_heights(host, self.summary.height);
        } else if now.monotonic_ms >= check.next_request_ms {
            check.next_request_ms = now.monotonic_ms + REQUEST_INTERVAL_MS;
            if now.monotonic_ms >= check.last_message_ms + FORK_CHECK_DURATION_MS {
                check.end_ms = now.monotonic_ms + FORK_CHECK_DURATION_MS;
            }
            self.request_halt_proof(host, Recipient::All);
        }
    }

    fn request_halt_proof(&self, host: &mut Host, to: Recipient) {
        host.send_message(to, Message::Halt(HaltMessage::Request(self.summary.height)));
    }

    pub(super) fn record_halt(&self, host: &mut Host, checkpoint: Checkpoint) {
        let proof =
            (self.reader.find_summary(&checkpoint)).map(|state| HaltProof { checkpoint, state });
        if let Ok(proof) = proof
            && host.halt_file.get_value().lacks_proof(&proof)
        {
            host.halt_file.edit_value().insert_proof(proof);
        }
    }

    /// Sends a `message` of a survey or download. A peer's proof travels on the connection of its
    /// offers and ahead of them, so no snapshot of a fork replaces the state.
    pub(super) fn send_sync_message(
        &self,
        host: &mut Host,
        to: Recipient,
        message: vidalia_sync::Message,
    ) {
        if message == vidalia_sync::Message::ListOffers {
            self.request_halt_proof(host, to);
        }
        host.send_message(to, Message::Sync(message));
    }

    pub(super) fn handle_halt_proof(
        &mut self,
        host: &mut Host,
        now: Now,
        from: OperatorId,
        proof: &HaltProof,
    ) {
        // A replay has not reached the restarts that its log holds.
        if (self.consensus.is_some() || self.fork_check.is_some())
            && !host.guard.is_fork_suspected()
            && [self.governance.get_exclusions(), &host.collect_exclusions()]
                .iter()
                .all(|exclusions| proof.contradicts_state(&self.summary, exclusions))
            && self.halt_limiter.try_take(now.monotonic_ms, from, 1)
            && (self.governance.get_group_key())
                .is_some_and(|key| proof.verify_signature(&*host.local.scheme, &key))
        {
            tracing::error!(period = %proof.checkpoint.period, signed_height = %proof.state.height, local_height = %self.summary.height, "the group has signed a lower height than this operator had in that period");
            host.guard.set_fork_suspected(true);
            if self.fork_check.take().is_some() {
                self.rebuild = None;
            }
        }
    }
}
