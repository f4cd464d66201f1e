//! Complaints about the leader. They bind nobody until a quorum of them ends the view.

use vidalia_crypto::ShareSet;
use vidalia_types::{BlsSignature, ComplaintCertificate, View};

use crate::{Body, Statement, context::Context, leader_monitor::Obligation};

pub(crate) struct Pacemaker {
    view: View,
    complaints: ShareSet,
    /// Each member's latest complaint about a later view.
    early: Vec<Option<(View, BlsSignature)>>,
    expiry_ms: u64,
    /// The own complaint in this view and when it may be sent again.
    own: Option<(BlsSignature, u64)>,
}

impl Pacemaker {
    pub fn new(view: View, member_count: usize) -> Self {
        Self {
            view,
            complaints: ShareSet::new(),
            early: vec![None; member_count],
            expiry_ms: 0,
            own: None,
        }
    }

    pub fn start_view(&mut self, context: &Context, now_ms: u64, view: View) {
        (self.view, self.own, self.complaints) = (view, None, ShareSet::new());
        self.expiry_ms = now_ms + context.timing.complaint_lifetime_ms;
        for (member, early) in self.early.iter_mut().enumerate() {
            if let Some((_, signature)) = early.take_if(|(early_view, _)| *early_view == view) {
                self.complaints.insert(member, signature);
            }
        }
    }

    pub fn record_complaint(&mut self, member: usize, view: View, signature: BlsSignature) {
        if view == self.view {
            self.complaints.insert(member, signature);
        } else if view > self.view {
            self.early[member] = Some((view, signature));
        }
    }

    /// Returns whether more members complain than can be faulty.
    pub fn has_honest_complaint(&self, context: &Context) -> bool {
        self.complaints.len() > context.committee.get_fault_limit()
    }

    /// Sends or repeats the own complaint if there is a `reason`.
    pub fn update_complaint(
        &mut self,
        context: &mut Context,
        now_ms: u64,
        reason: Option<Obligation>,
    ) {
        let (Some(reason), Some(own_member)) = (reason, context.own_member) else {
            if now_ms >= self.expiry_ms {
                (self.complaints, self.expiry_ms) = (
                    ShareSet::new(),
                    now_ms + context.timing.complaint_lifetime_ms,
                );
            }
            return;
        };
        let (signature, resend_ms) = *self.own.get_or_insert_with(|| {
            tracing::info!(view = %self.view, ?reason, "complaining about the leader");
            (
                context.sign_statement(Statement::Complaint(self.view)),
                now_ms,
            )
        });
        if now_ms >= resend_ms {
            self.own = Some((signature, now_ms + context.timing.resend_ms));
            self.expiry_ms = now_ms + context.timing.complaint_lifetime_ms;
            self.complaints.insert(own_member, signature);
            context.broadcast_message(Body::Complaint {
                view: self.view,
                signature,
            });
        }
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
