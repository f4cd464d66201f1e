//! Makes a faulty operator the leader at the start of a leader fault, in one view change.
//!
//! All wrappers sign the complaint about the view before the next one that a faulty operator leads.
//! Each aggregates a quorum of these signatures and passes the certificate to its replica.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_consensus::{Body, CONSENSUS_DST, Progress, Statement};
use vidalia_crypto::VerifyingKey;
use vidalia_replica::{Input, Message};
use vidalia_types::{
    BlsSignature, ComplaintCertificate, Epoch, Multisignature, Now, OperatorId, Recipient, View,
};

use super::{adversary::Adversary, messages::get_body};
use crate::{Fault, FaultPlan};

/// The hand-over happens between this long before and this long after the start of a leader fault.
pub const STEERING_WINDOW_MS: u64 = 2_000;
/// A faulty operator can take the lead if it has reported within this time that it votes.
const MAX_REPORT_AGE_MS: u64 = 400;
const RESEND_INTERVAL_MS: u64 = 250;

/// Maps an epoch to the one under which wrappers exchange its complaints, and back. No replica
/// reaches such an epoch, so these complaints are distinct from the protocol's.
fn invert_epoch(epoch: Epoch) -> Epoch {
    Epoch(!epoch.0)
}

#[derive(Default)]
pub(super) struct Steering {
    /// When each operator last reported that it votes.
    voting_report_ms: BTreeMap<OperatorId, u64>,
    /// Indices of the faults that have had a faulty leader.
    finished_faults: BTreeSet<usize>,
    /// Indices of the faults whose leader has led before the onset. Operators replace one that they
    /// know to be faulty at once, so it gets the lead again only at the onset.
    early_faults: BTreeSet<usize>,
    /// The latest complaint of each wrapper.
    complaints: BTreeMap<OperatorId, ((Epoch, View), BlsSignature)>,
    resend_ms: u64,
    /// The replica's view according to its messages, which are more recent than its status.
    current: (Epoch, View),
    /// The subject of the last certificate that the replica was given.
    certified: Option<(Epoch, View)>,
}

impl Steering {
    /// Learns from a `message` of any operator. Returns whether it is addressed to the wrapper only.
    pub fn intercept_message(&mut self, now: Now, from: OperatorId, message: &Message) -> bool {
        let Message::Consensus(message) = message else {
            return false;
        };
        match &message.body {
            Body::Progress(progress) if progress.is_voting => {
                self.voting_report_ms.insert(from, now.monotonic_ms);
            }
            Body::Complaint { view, signature } if invert_epoch(message.epoch) < message.epoch => {
                let subject = (invert_epoch(message.epoch), *view);
                self.complaints.insert(from, (subject, *signature));
                return true;
            }
            _ => {}
        }
        false
    }

    pub fn observe_own_message(&mut self, now: Now, own: &Adversary, message: &Message) {
        self.intercept_message(now, own.id, message);
        if let Some(
            Body::Progress(Progress { view, .. })
            | Body::ViewCertificate(ComplaintCertificate { view, .. }),
        ) = get_body(message)
        {
            self.current = self.current.max((own.epoch, *view));
        }
    }

    /// Advances the hand-over for the next leader fault of `plan`. Returns the view that it ends now.
    pub fn advance_hand_over(
        &mut self,
        plan: &FaultPlan,
        start_unix_ms: u64,
        now: Now,
        own: &mut Adversary,
    ) -> Option<View> {
        let get_onset_ms = |fault: &Fault| start_unix_ms.saturating_add(fault.at_ms);
        let elapsed_ms = now.unix_ms.saturating_sub(start_unix_ms);
        let has_ended = |fault: &Fault| fault.until_ms.is_some_and(|end_ms| end_ms <= elapsed_ms);
        let leader_faults = (plan.faults.iter().enumerate())
            .filter(|(_, fault)| fault.kind.needs_leader() && !has_ended(fault));
        let (index, fault) = (leader_faults.clone())
            .filter(|(index, _)| !self.finished_faults.contains(index))
            .filter(|(_, fault)| now.unix_ms.abs_diff(get_onset_ms(fault)) <= STEERING_WINDOW_MS)
            .min_by_key(|(_, fault)| fault.at_ms)?;
        // A hand-over during an earlier leader fault would give that fault a second faulty leader.
        // The complaints are still exchanged, so that the certificate is ready when it ends.
        let is_due = (leader_faults.into_iter()).all(|(_, other)| other.at_ms >= fault.at_ms);
        let (_, current) = self.current;
        let leader = own
            .frontend
            .get_governance()?
            .get_leader_schedule()
            .get_leader(current);
        if is_due && fault.operators.contains(&leader) {
            if now.unix_ms + MAX_REPORT_AGE_MS >= get_onset_ms(fault) {
                self.finished_faults.insert(index);
            }
            self.early_faults.insert(index);
            return None;
        }
        let is_due =
            is_due && (now.unix_ms >= get_onset_ms(fault) || !self.early_faults.contains(&index));
        let view = self.find_view_before_faulty_leader(fault, now, own, current)?;
        self.send_complaint(now, own, view);
        if !is_due || self.certified == Some((own.epoch, view)) {
            return None;
        }
        let input = self.build_certificate_input(own, view)?;
        own.own_inputs.push(input);
        self.certified = Some((own.epoch, view));
        Some(current)
    }

    /// Returns the first view from `current` on whose successor a voting operator of `fault` leads.
    fn find_view_before_faulty_leader(
        &self,
        fault: &Fault,
        now: Now,
        own: &Adversary,
        current: View,
    ) -> Option<View> {
        let governance = own.frontend.get_governance()?;
        let schedule = governance.get_leader_schedule();
        let mut views = (current.0..).map(View).take(schedule.order.len());
        views.find(|view| {
            let leader = schedule.get_leader(view.get_next());
            let report_ms = self.voting_report_ms.get(&leader);
            fault.operators.contains(&leader)
                && report_ms.is_some_and(|ms| now.monotonic_ms <= ms + MAX_REPORT_AGE_MS)
        })
    }

    fn send_complaint(&mut self, now: Now, own: &mut Adversary, view: View) {
        let subject = (own.epoch, view);
        let signature = match self.complaints.get(&own.id) {
            Some((sent, _)) if *sent == subject && now.monotonic_ms < self.resend_ms => return,
            Some((sent, signature)) if *sent == subject => *signature,
            _ => own.sign_statement(Statement::Complaint(view)),
        };
        self.complaints.insert(own.id, (subject, signature));
        self.resend_ms = now.monotonic_ms + RESEND_INTERVAL_MS;
        let message = vidalia_consensus::Message {
            epoch: invert_epoch(own.epoch),
            body: Body::Complaint { view, signature },
        };
        own.send_message(Recipient::All, Message::Consensus(message));
    }

    /// Returns a peer's message with the certificate that ends `view`, if a quorum has complained.
    fn build_certificate_input(&mut self, own: &Adversary, view: View) -> Option<Input> {
        let governance = own.frontend.get_governance()?;
        let committee = governance.get_committee();
        let (mut signers, mut signatures, mut from) = (0, Vec::new(), None);
        for (operator, (subject, signature)) in &self.complaints {
            if let Some(member) = committee.find_index(*operator)
                && *subject == (own.epoch, view)
            {
                signers |= 1 << member;
                signatures.push(*signature);
                from = from.or((*operator != own.id).then_some(*operator));
            }
        }
        if signatures.len() < committee.get_quorum() {
            return None;
        }
        // The replica would ban `from` for an invalid certificate, although it did not send it.
        let message = Statement::Complaint(view).build_message(&own.registry_id, own.epoch);
        let is_valid = |signers: u128, signature: &BlsSignature| {
            let members = (committee.members.iter().enumerate())
                .filter(|(index, _)| signers >> index & 1 == 1);
            let keys = Vec::from_iter(
                members.flat_map(|(_, member)| VerifyingKey::parse(&member.vote_key)),
            );
            own.scheme
                .verify(&Vec::from_iter(&keys), CONSENSUS_DST, &message, signature)
        };
        let aggregate = own.scheme.aggregate(&signatures);
        let Some(signature) = aggregate.filter(|signature| is_valid(signers, signature)) else {
            self.complaints.retain(|operator, (_, signature)| {
                (committee.find_index(*operator))
                    .is_some_and(|member| is_valid(1 << member, signature))
            });
            return None;
        };
        let certificate = ComplaintCertificate {
            view: view.get_next(),
            complaints: Multisignature { signers, signature },
        };
        Some(Input::Message {
            from: from?,
            message: own.wrap_body(Body::ViewCertificate(certificate)),
        })
    }
}
