//! Connects the exchange of protocol versions to the peers and the own lane, and the
//! parameters to consensus.

use std::sync::Arc;

use vidalia_types::{Now, Recipient};

use super::Running;
use crate::{Message, host::Host, versions::VersionAction};

impl Running {
    /// Copies the parameters of the executed state to `host.local`.
    pub(super) fn update_parameters(&self, host: &mut Host) {
        let parameters = self.governance.get_rules().parameters;
        if host.local.parameters != parameters {
            Arc::make_mut(&mut host.local).parameters = parameters;
            host.update_segment_length();
        }
    }

    pub(super) fn poll_versions(&mut self, host: &mut Host, now: Now) {
        let Some(consensus) = &mut self.consensus else {
            return;
        };
        for action in self.versions.poll_actions(now, &self.governance) {
            match action {
                VersionAction::Send(to, report) => {
                    host.send_message(Recipient::Operator(to), Message::Versions(report))
                }
                VersionAction::Submit(request) => consensus.submit_request(&request),
            }
        }
    }
}
