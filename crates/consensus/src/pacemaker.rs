//! Complaints about the leader. They bind nobody until a quorum of them ends the view.
//!
//! A signed complaint stays valid for its whole view, which may last for days, so faulty members
//! could collect those of brief local outages. An operator therefore first sends an unsigned
//! *notice*, which lapses, and signs only once a quorum complains at the same time. Early in a view it
//! signs at once, so that a row of faulty leaders costs no further message delays.

use vidalia_crypto::ShareSet;
use vidalia_types::{BlsSignature, ComplaintCertificate, MemberCount, View};

use crate::{Body, Statement, context::Context, leader_monitor::Obligation};

pub(crate) struct Pacemaker {
    view: View,
    complaints: ShareSet,
    /// Each member's latest complaint about a later view.
    early: Vec<Option<(View, BlsSignature)>>,
    /// When each member's latest notice or complaint in this view lapses.
    expiries_ms: Vec<u64>,
    /// `None` for the view in which this instance started.
    entered_ms: Option<u64>,
    /// When the last overdue obligation no longer justifies a signature.
    overdue_until_ms: u64,
    own_signature: Option<BlsSignature>,
    resend_ms: Option<u64>,
}

impl Pacemaker {
    pub fn new(view: View, member_count: usize) -> Self {
        Self {
            view,
            complaints: ShareSet::new(),
            early: vec![None; member_count],
            expiries_ms: vec![0; member_count],
            entered_ms: None,
            overdue_until_ms: 0,
            own_signature: None,
            resend_ms: None,
        }
    }

    pub fn start_view(&mut self, context: &Context, now_ms: u64, view: View) {
        let previous = std::mem::replace(self, Self::new(view, self.early.len()));
        self.entered_ms = Some(now_ms);
        for (member, early) in previous.early.into_iter().enumerate() {
            if let Some((view, signature)) = early {
                self.record_complaint(context, now_ms, member, view, Some(signature));
            }
        }
    }

    /// Records a complaint of `member`, or without `signature` a notice.
    pub fn record_complaint(
        &mut self,
        context: &Context,
        now_ms: u64,
        member: usize,
        view: View,
        signature: Option<BlsSignature>,
    ) {
        if view == self.view {
            self.expiries_ms[member] = now_ms + context.timing.complaint_lifetime_ms;
        }
        match signature {
            Some(signature) if view == self.view => _ = self.complaints.insert(member, signature),
            Some(signature) if view > self.view => self.early[member] = Some((view, signature)),
            _ => {}
        }
    }

    fn count_complaining(&self, context: &Context, now_ms: u64) -> MemberCount {
        let members =
            (0..self.expiries_ms.len()).filter(|member| now_ms < self.expiries_ms[*member]);
        context
            .committee
            .count_members(members.map(|member| context.get_operator(member)))
    }

    /// Returns whether more members complain than can be faulty.
    pub fn has_honest_complaint(&self, context: &Context, now_ms: u64) -> bool {
        self.count_complaining(context, now_ms).has_honest_member()
    }

    /// Sends or repeats the own notice or complaint if there is a `reason`: an obligation and its deadline.
    /// A notice precedes the deadline by a message delay, so that it costs no time.
    pub fn update_complaint(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        reason: Option<(Obligation, u64)>,
    ) {
        let (Some(own), view) = (context.own_member, self.view) else {
            return;
        };
        let is_early = self.has_entered_within(now_ms, context.timing.complaint_lifetime_ms);
        let lead_ms = u64::from(!is_early) * context.timing.notice_lead_ms;
        let reason = reason.filter(|(_, deadline_ms)| *deadline_ms <= now_ms + lead_ms);
        if let Some((reason, deadline_ms)) = reason {
            self.record_complaint(context, now_ms, own, view, None);
            if deadline_ms <= now_ms {
                if now_ms >= self.overdue_until_ms {
                    tracing::info!(%view, ?reason, "complaining about the leader");
                }
                self.overdue_until_ms = self.expiries_ms[own];
            }
        }
        let mut is_due = reason.is_some() && self.resend_ms <= Some(now_ms);
        if self.own_signature.is_none()
            && now_ms < self.overdue_until_ms
            && (is_early || self.count_complaining(context, now_ms).has_quorum())
        {
            self.own_signature = Some(context.sign_statement(Statement::Complaint(view)));
            self.record_complaint(context, now_ms, own, view, self.own_signature);
            is_due = true;
        }
        if is_due {
            let bounds_ms = &context.timing.complaint_resend_ms;
            self.resend_ms =
                Some(now_ms + self.resend_ms.map_or(bounds_ms.start, |_| bounds_ms.end));
            context.broadcast_message(self.build_complaint());
        }
    }

    fn build_complaint(&self) -> Body {
        let view = self.view;
        (self.own_signature).map_or(Body::ComplaintNotice(view), |signature| Body::Complaint {
            view,
            signature,
        })
    }

    /// Sends `member`, which was unreachable, the current own notice or complaint.
    pub fn repeat_complaint(&self, context: &mut Context, now_ms: u64, member: usize) {
        if context
            .own_member
            .is_some_and(|own| now_ms < self.expiries_ms[own])
        {
            context.send_message(member, self.build_complaint());
        }
    }

    pub fn has_entered_within(&self, now_ms: u64, duration_ms: u64) -> bool {
        self.entered_ms.is_some_and(|ms| now_ms < ms + duration_ms)
    }

    /// Returns whether a quorum has sent this operator signed complaints.
    pub fn has_received_quorum(&self, context: &Context) -> bool {
        self.complaints.len() >= context.committee.get_quorum()
    }

    /// Returns the admission to the next view once a quorum complains.
    pub fn try_certify(&mut self, context: &mut Context) -> Option<ComplaintCertificate> {
        let complaints =
            context.try_aggregate(Statement::Complaint(self.view), &mut self.complaints)?;
        Some(ComplaintCertificate {
            view: self.view.get_next(),
            complaints,
        })
    }
}
