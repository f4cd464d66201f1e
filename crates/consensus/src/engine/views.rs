//! Judging the leader and changing views.

use vidalia_types::{ComplaintCertificate, Now, Round, View};

use super::Consensus;
use crate::{Body, Statement, leader::Leader, pacemaker::ComplaintReason};

/// Leader timeouts for which a lane may be omitted. They cover the report of a batch, its repair
/// at the other operators, their reports and the commit.
const OMISSION_TIMEOUTS: u64 = 3;
/// Leader timeouts for which a final block may be omitted.
const FINAL_BLOCK_TIMEOUTS: u64 = 5;

impl Consensus {
    pub(super) fn get_view(&self) -> View {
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
        let has_timed_out =
            now_ms >= self.get_leader_deadline_ms(now) && !self.is_leader_unavailable(now_ms);
        let has_voted = self.safety.last_vote.round.view == self.get_view();
        // Faulty operators may have informed only some, and all must start their deadlines together.
        self.context
            .broadcast_message(Body::ViewCertificate(certificate));
        self.safety.view_certificate = certificate;
        self.previous_leader = self.leader.take();
        (self.certified_leader, self.is_leader_withholding) = (None, false);
        (self.view_start_ms, self.next_new_view_ms) = (now_ms, now_ms);
        self.timeouts.start_view(now_ms, has_timed_out);
        self.timeouts.expect_proposal(now_ms);
        self.pacemaker.start_view(now_ms, certificate.view);
        self.omissions.reset_deadlines(now_ms);
        tracing::info!(view = %certificate.view, leader = %self.get_leader(), "entered a view");
        if has_voted {
            self.relay_voted_blocks();
        }
        self.send_new_view(now_ms);
        self.monitor_leader(now);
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

    /// Returns the monotonic time from which the leader is late.
    fn get_leader_deadline_ms(&self, now: Now) -> u64 {
        let closing_deadline_ms = self.timeouts.find_closing_deadline_ms(
            now.monotonic_ms,
            self.view_start_ms,
            self.get_closing_lag_ms(now),
        );
        self.timeouts
            .get_deadline_ms()
            .min(closing_deadline_ms.unwrap_or(u64::MAX))
    }

    pub(super) fn monitor_leader(&mut self, now: Now) {
        let (now_ms, deadline_ms) = (now.monotonic_ms, self.get_leader_deadline_ms(now));
        if deadline_ms > now_ms {
            self.next_tick_ms = self.next_tick_ms.min(deadline_ms);
        }
        let reason = self
            .is_voting()
            .then(|| self.find_complaint_reason(now, deadline_ms))
            .flatten();
        self.pacemaker
            .update_complaint(&mut self.context, now_ms, reason);
    }

    /// The bound on silence is below the leader timeout, so that successors that failed together
    /// with the leader are skipped at once.
    fn is_leader_unavailable(&self, now_ms: u64) -> bool {
        let leader = self.get_leader_member();
        let is_silent =
            self.peers.get_silence_ms(now_ms, leader) > self.timeouts.get_timeout_ms() * 3 / 4;
        Some(leader) != self.context.own_member
            && (is_silent
                || self
                    .peers
                    .get_progress(leader)
                    .is_some_and(|progress| !progress.is_voting))
    }

    fn find_complaint_reason(&mut self, now: Now, deadline_ms: u64) -> Option<ComplaintReason> {
        let (now_ms, timeout_ms) = (now.monotonic_ms, self.timeouts.get_timeout_ms());
        let (term_ms, lag_ms) = (now_ms - self.view_start_ms, self.get_closing_lag_ms(now));
        // A view lasts for the shortest honest timeout, not the longest. That one still backs off.
        let is_late_for_peers = self.pacemaker.has_honest_complaint(&self.context)
            && now_ms >= self.timeouts.get_base_deadline_ms();
        if self.is_leader_unavailable(now_ms) {
            Some(ComplaintReason::Unavailable)
        } else if is_late_for_peers || now_ms >= self.timeouts.get_deadline_ms() {
            Some(ComplaintReason::LateCommit)
        } else if now_ms >= deadline_ms || self.timeouts.is_backoff_suspect(term_ms, lag_ms) {
            Some(ComplaintReason::LatePeriod)
        } else if self.is_leader_withholding {
            Some(ComplaintReason::WithheldSignatures)
        } else if self.switch_ready_ms.is_some_and(|ready_ms| {
            now_ms > ready_ms.max(self.view_start_ms) + FINAL_BLOCK_TIMEOUTS * timeout_ms
        }) {
            Some(ComplaintReason::OmittedFinalBlock)
        } else if self
            .omissions
            .are_most_lanes_omitted(now_ms, &self.lanes, timeout_ms)
        {
            Some(ComplaintReason::OmittedMostLanes)
        } else {
            let lane = self.omissions.find_omitted_lane(
                &self.context,
                now_ms,
                &self.lanes,
                OMISSION_TIMEOUTS * timeout_ms,
            )?;
            Some(ComplaintReason::OmittedLane(
                self.context.get_operator(lane),
            ))
        }
    }
}
