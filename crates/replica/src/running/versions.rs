//! Connects the exchange of protocol versions to the peers, and the parameters to consensus.

use std::sync::Arc;

use vidalia_types::{Now, Recipient};

use super::Running;
use crate::{Message, host::Host};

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
        if self.consensus.is_some() {
            let committee = self.governance.get_committee();
            for (to, report) in
                (self.versions).poll_reports(now.monotonic_ms, committee, host.local.id)
            {
                host.send_message(Recipient::Operator(to), Message::Versions(report));
            }
        }
    }
}
