//! Judging the leader and changing views.

use vidalia_types::{ComplaintCertificate, Now, Round, View};

use super::Consensus;
use crate::{
    Body, Statement, deadline_budget::Measurements, leader::Leader, leader_monitor::Observations,
    omission::OmissionMonitor,
};

impl Consensus {
    pub fn get_view(&self) -> View {
        self.safety.view_certificate.view
    }

    pub(super) fn get_leader_member(&self) -> usize {
        let find_scheduled = || {
            self.context
                .committee
                .find_index(self.schedule.get_leader(self.get_view()))
        };
        self.certified_leader
            .or_else(find_scheduled)
            .expect("the schedule is a permutation of the committee")
    }

    /// Enters a later view if `certificate` admits to it. Returns false if it is later but invalid.
    pub(super) fn handle_view_certificate(
        &mut self,
        now: Now,
        sender: usize,
        certificate: &ComplaintCertificate,
    ) -> bool {
        if certificate.view <= self.get_view() {
            return true;
        }
        let statement = Statement::Complaint(View(certificate.view.0 - 1));
        let is_valid = self.context.verify_quorum(
            now.monotonic_ms,
            Some(sender),
            statement,
            &certificate.complaints,
        );
        if is_valid {
            self.enter_view(now, *certificate);
        }
        is_valid
    }

    /// Enters the next view if a quorum complains, and starts or stops leading.
    pub(super) fn advance_view(&mut self, now: Now) {
        while let Some(certificate) = self.pacemaker.try_certify(&mut self.context) {
            self.enter_view(now, certificate);
        }
        if Some(self.get_leader_member()) != self.context.own_member {
            self.leader = None;
        } else if self.leader.is_none() && self.is_voting() {
            let view = self.get_view();
            let mut leader = Leader::new(
                &self.context,
                now.monotonic_ms,
                self.safety.last_vote.round.max(Round { view, index: 0 }),
            );
            for (member, new_view) in self.new_views.iter().enumerate() {
                if let Some((_, signature)) =
                    new_view.filter(|(signed_view, _)| *signed_view == view)
                {
                    leader.record_new_view(member, signature);
                }
            }
            self.leader = Some(leader);
            self.broadcast_fork_evidence(now.monotonic_ms);
        }
    }

    fn enter_view(&mut self, now: Now, certificate: ComplaintCertificate) {
        let now_ms = now.monotonic_ms;
        let measured = self.latency.collect_measurements(&self.context, now_ms);
        (self.monitor).change_view(self.observe_leader(now, &measured));
        let has_voted = self.safety.last_vote.round.view == self.get_view();
        self.spread_view_certificate(certificate);
        self.safety.view_certificate = certificate;
        self.previous_leader = self.leader.take();
        self.certified_leader = None;
        self.next_new_view_ms = now_ms;
        self.pacemaker
            .start_view(&self.context, now_ms, certificate.view);
        self.omissions = OmissionMonitor::new(now_ms);
        self.pacer.reset_usage(now_ms);
        tracing::info!(view = %certificate.view, leader = %self.get_leader(), "entered a view");
        if has_voted {
            self.relay_voted_blocks();
        }
        self.send_new_view(now_ms);
        self.monitor_leader(now);
    }

    /// Faulty operators may have informed only some, and all must start their deadlines together. If the
    /// complaints have arrived here, a sample of peers suffices: any that lacks them informs everyone.
    fn spread_view_certificate(&mut self, certificate: ComplaintCertificate) {
        let body = Body::ViewCertificate(certificate);
        if self.pacemaker.has_received_quorum(&self.context) {
            for member in self.sample_relay_peers() {
                self.context.send_message(member, body.clone());
            }
        } else {
            self.context.broadcast_message(body);
        }
    }

    /// Tells the leader, until it has a certificate, that this operator is durably in the view.
    pub(super) fn send_new_view(&mut self, now_ms: u64) {
        let (view, highest) = (self.get_view(), self.chain.highest);
        let is_open = highest.data.round > Round { view, index: 0 };
        if is_open || now_ms < self.next_new_view_ms || !self.is_voting() {
            return;
        }
        self.next_new_view_ms = now_ms + self.context.timing.resend_ms;
        let body = Body::NewView {
            view,
            signature: self.context.sign_statement(Statement::NewView(view)),
            highest: Box::new(highest),
        };
        self.context
            .persist_state(&self.safety, None, Some((self.get_leader_member(), body)));
    }

    /// Returns whether `member` has recently forked its lane or sent an invalid batch. More than `f`
    /// such members have rather lost their logs together, and one of them must be able to lead.
    fn is_known_faulty(&self, now_ms: u64, member: usize) -> bool {
        let has_misbehaved = |member: &usize| {
            self.lanes.lanes[*member].is_forked(now_ms)
                || self.scheduler.is_banned(&self.context, now_ms, *member)
        };
        let members = 0..self.context.get_member_count();
        has_misbehaved(&member)
            && members.filter(has_misbehaved).count() <= self.context.committee.get_fault_limit()
    }

    fn observe_leader(&self, now: Now, measured: &Measurements) -> Observations {
        let (context, now_ms, leader) = (&self.context, now.monotonic_ms, self.get_leader_member());
        let is_leader_usable = self
            .peers
            .get_progress(leader)
            .is_none_or(|progress| progress.is_voting)
            && !self.is_known_faulty(now_ms, leader);
        // Faulty members can reset the backoff of one honest operator after another. Once an undisturbed
        // backoff would have reached its limit, the shortest timeout therefore ends no view.
        let view_count = self
            .get_view()
            .0
            .saturating_sub(self.chain.committed.round.view.0);
        let may_join = view_count <= self.monitor.get_max_failures().into();
        Observations {
            now_ms,
            leader,
            leader_silence_ms: if Some(leader) == context.own_member {
                Some(0)
            } else {
                is_leader_usable.then(|| self.peers.get_silence_ms(now_ms, leader))
            },
            closing_lag_ms: self.get_closing_lag_ms(now),
            switch_ready_ms: self.switch_ready_ms,
            batch_deadline_ms: self.omissions.find_batch_deadline_ms(
                context,
                now_ms,
                &self.lanes,
                self.monitor.get_timeout_ms(),
            ),
            has_honest_complaint: self.pacemaker.has_honest_complaint(context, now_ms) && may_join,
            budget: self.monitor.build_budget(measured),
        }
    }

    pub(super) fn monitor_leader(&mut self, now: Now) {
        let now_ms = now.monotonic_ms;
        let measured = self.latency.collect_measurements(&self.context, now_ms);
        (self.monitor).record_round_trips(&measured, self.context.committee.get_fault_limit());
        let (obligation, deadline_ms) = self
            .monitor
            .find_next_obligation(&self.observe_leader(now, &measured));
        let notice_ms = deadline_ms.saturating_sub(self.context.timing.notice_lead_ms);
        match [notice_ms, deadline_ms].into_iter().find(|ms| *ms > now_ms) {
            Some(next_ms) => self.next_tick_ms = self.next_tick_ms.min(next_ms),
            None => self.monitor.record_overdue(now_ms, obligation),
        }
        let reason = self.is_voting().then_some((obligation, deadline_ms));
        self.pacemaker
            .update_complaint(&mut self.context, now_ms, reason);
    }
}
