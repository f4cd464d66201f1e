//! What must hold before a run ends.

use vidalia_replica::Frontend;
use vidalia_types::Period;

use super::Cluster;

impl Cluster<'_> {
    /// Returns what keeps the run from ending, once periods are on time again.
    pub(super) fn find_unmet_condition(&self) -> Option<String> {
        if let Some(write) = self.writes.pending.values().next() {
            return Some(self.describe_write(write));
        }
        if let Some(condition) = (self.find_late_read(0)).or_else(|| self.find_unissued_ticket()) {
            return Some(condition);
        }
        if !self.checker.is_model_complete() {
            return Some("no honest operator serves a committed block".to_owned());
        }
        let operators = self.scenario.list_honest_operators().into_iter();
        let frontends: Vec<_> = operators.filter_map(|id| self.get_frontend(id)).collect();
        self.find_unsigned_block_period(self.checker.get_latest_period().unwrap_or_default())
            .or_else(|| self.find_unsigned_period(&frontends))
            .or_else(|| self.find_unsettled_member(&frontends))
    }

    /// Every period before `end` that has a block must be signed, also with pruning and state syncs.
    pub(crate) fn find_unsigned_block_period(&self, end: Period) -> Option<String> {
        let period = self.checker.find_unsigned_block_period(end)?;
        Some(format!("period {period} has a block and is not signed"))
    }

    /// Missed periods without a block must be signed too, unless an operator whose share
    /// may be needed has skipped their states by fetching a snapshot.
    fn find_unsigned_period(&self, frontends: &[Frontend]) -> Option<String> {
        if frontends
            .iter()
            .any(|frontend| frontend.get_status().rebuild_count > 0)
        {
            return None;
        }
        let is_signed = |period: &Period| {
            frontends
                .iter()
                .any(|frontend| frontend.get_recent_checkpoint(*period).is_some())
        };
        let mut seen = self.report.checkpoint_times_ms.keys();
        let mut periods = (seen.next()?.0..seen.next_back()?.0).map(Period);
        periods
            .find(|period| !is_signed(period))
            .map(|period| format!("period {period} is not signed"))
    }

    /// Every member of the last committee whose faults have ended must sign and be up to date.
    fn find_unsettled_member(&self, frontends: &[Frontend]) -> Option<String> {
        let governances = frontends.iter().filter_map(Frontend::get_governance);
        let governance = governances
            .max_by_key(|governance| governance.get_committee().epoch)
            .expect("periods are signed");
        if self
            .membership_change
            .as_ref()
            .is_some_and(|change| !change.is_complete(&governance))
        {
            return Some("the membership change is not complete".to_owned());
        }
        let (committee, exempt) = (
            governance.get_committee(),
            self.scenario.list_unrecovered_operators(),
        );
        let is_settled = |frontend: Frontend| {
            let status = frontend.get_status();
            status.signing
                && status.key_epoch + 1 == committee.epoch.0
                && self.checker.is_up_to_date(&frontend)
        };
        let mut members = committee
            .members
            .iter()
            .map(|member| member.id)
            .filter(|id| !exempt.contains(id));
        let unsettled = members.find(|id| !self.get_frontend(*id).is_some_and(is_settled))?;
        let phase = self
            .get_frontend(unsettled)
            .map(|frontend| frontend.get_status().phase);
        Some(format!(
            "operator {unsettled} does not sign in phase {phase:?}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use vidalia_checkpoint::{Message as SigningMessage, Subject};
    use vidalia_replica::Message;

    use super::*;
    use crate::{Delivery, Scenario, Setup, Violation};

    #[test]
    fn report_period_with_a_block_until_it_is_signed() -> Result<(), Violation> {
        let scenario = Scenario::new(0, Setup::new(4));
        let mut cluster = Cluster::open(&scenario)?;
        let period = Period(Period::from_timestamp(cluster.get_unix_ms()).0 + 2);
        cluster.set_filter(move |envelope| match envelope.message {
            Message::Signing(SigningMessage::Shares(shares))
                if (shares.iter()).any(|share| share.subject == Subject::Period(period)) =>
            {
                Delivery::Drop
            }
            _ => Delivery::Deliver,
        });
        let end = Period(period.0 + 3);
        cluster.run_for(15_000)?;
        assert_eq!(
            cluster.checker.find_unsigned_block_period(end),
            Some(period)
        );
        cluster.set_filter(|_| Delivery::Deliver);
        cluster.run_until(30_000, |cluster| {
            cluster.checker.find_unsigned_block_period(end).is_none()
        })
    }
}
