//! What all components share within an epoch: the committee, keys and pending actions.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use vidalia_crypto::{BlsSecretKey, ShareSet, SignatureScheme, Signers, SigningKey};
use vidalia_peers::{PeerScore, UplinkController, UplinkLimits};
use vidalia_types::{
    BlsSignature, Committee, Job, MemberCount, Multisignature, OperatorId, Parameters, ParsedBatch,
    Recipient, RegistryId, SafetyState,
};

use crate::{
    Body, CONSENSUS_DST, ChainLimits, CommittedBlock, Message, Statement, VerifiedBatches,
    VotedBlock, limits::LaneLimits, timing::Timing,
};

/// The identity of this operator, and the parameters of the epoch.
#[derive(Clone)]
pub struct LocalOperator {
    pub registry_id: RegistryId,
    pub id: OperatorId,
    pub parameters: Parameters,

    pub limits: ChainLimits,
    pub scheme: Arc<dyn SignatureScheme>,
    pub identity_key: SigningKey,
    pub vote_key: BlsSecretKey,
}

/// What `Consensus` asks of its host.
#[derive(Debug)]
pub enum Action {
    /// The recipient may be this operator.
    Send {
        to: Recipient,
        message: Message,
    },
    /// Sends to the current peers outside the committee.
    SendToFollowers(Arc<Committee>, Message),
    /// Makes `safety` and `voted` durable, and only then sends `message`.
    Persist {
        safety: Box<SafetyState>,
        voted: Option<VotedBlock>,
        message: Option<(OperatorId, Message)>,
    },
    /// Appends `batches` to the log, as `Record::Batches`. They need no sync.
    AppendBatches {
        batches: Vec<Arc<ParsedBatch>>,
        is_own: bool,
    },
    /// Makes a new own batch durable, and then passes it to `handle_durable_batch`.
    PersistBatch(Arc<ParsedBatch>),
    Run(Job<VerifiedBatches>),
    /// Stops reading the lane traffic of `peer` for `duration_ms`.
    Throttle {
        peer: OperatorId,
        duration_ms: u64,
    },
    /// Heights ascend by 1.
    Commit(CommittedBlock),
}

/// Components name an operator by its index in `committee`, called `member`.
pub(crate) struct Context {
    pub local: Arc<LocalOperator>,
    pub committee: Arc<Committee>,
    /// `None` for a follower outside the committee.
    pub own_member: Option<usize>,
    pub timing: Timing,
    pub limits: LaneLimits,
    /// Newcomers and former members together count as the peer `None`.
    pub uplink: UplinkController<Option<usize>>,
    pub rng: ChaCha12Rng,
    pub actions: Vec<Action>,
    signers: Signers,
    /// Bans the senders of invalid certificates.
    score: PeerScore,
}

impl Context {
    pub fn new(
        now_ms: u64,
        local: Arc<LocalOperator>,
        committee: Arc<Committee>,
        secret_seed: [u8; 32],
    ) -> Self {
        let keys: Vec<_> = committee
            .members
            .iter()
            .map(|member| member.vote_key)
            .collect();
        let mut rng = ChaCha12Rng::from_seed(secret_seed);
        let signers = Signers::new(
            local.scheme.clone(),
            &keys,
            committee.get_quorum(),
            &mut rng,
        )
        .expect("governance validates vote keys");
        let timing = Timing::new(&local.parameters);
        let limits = LaneLimits::new(&local.parameters, &timing, committee.members.len());
        let uplink_limits = UplinkLimits {
            min_bytes_per_second: limits.bytes_per_second,
            interval_ms: timing.round_ms,
            measurement_ms: timing.timeout_ms,
            max_queue_ms: timing.max_queue_ms,
        };
        Self {
            own_member: committee.find_index(local.id),
            limits,
            uplink: UplinkController::new(now_ms, uplink_limits),
            timing,
            rng,
            actions: Vec::new(),
            score: PeerScore::default(),
            signers,
            local,
            committee,
        }
    }

    pub fn get_member_count(&self) -> usize {
        self.committee.members.len()
    }

    pub fn get_operator(&self, member: usize) -> OperatorId {
        self.committee.members[member].id
    }

    pub fn count_members<'a>(&self, members: impl IntoIterator<Item = &'a usize>) -> MemberCount {
        (self.committee).count_members(members.into_iter().map(|member| self.get_operator(*member)))
    }

    pub fn build_message(&self, body: Body) -> Message {
        Message {
            epoch: self.committee.epoch,
            body,
        }
    }

    pub fn send_message(&mut self, member: usize, body: Body) {
        self.send_to_operator(self.get_operator(member), body);
    }

    /// Sends `body` to `operator`, which need not be a member.
    pub fn send_to_operator(&mut self, operator: OperatorId, body: Body) {
        self.actions.push(Action::Send {
            to: Recipient::Operator(operator),
            message: self.build_message(body),
        });
    }

    pub fn broadcast_message(&mut self, body: Body) {
        self.actions.push(Action::Send {
            to: Recipient::All,
            message: self.build_message(body),
        });
    }

    pub fn send_to_followers(&mut self, body: Body) {
        self.actions.push(Action::SendToFollowers(
            self.committee.clone(),
            self.build_message(body),
        ));
    }

    /// Persists `safety` and `voted`, and then sends `message` to its member.
    pub fn persist_state(
        &mut self,
        safety: &SafetyState,
        voted: Option<VotedBlock>,
        message: Option<(usize, Body)>,
    ) {
        let message =
            message.map(|(member, body)| (self.get_operator(member), self.build_message(body)));
        self.actions.push(Action::Persist {
            safety: Box::new(*safety),
            voted,
            message,
        });
    }

    fn encode_statement(&self, statement: Statement) -> Vec<u8> {
        statement.build_message(&self.local.registry_id, self.committee.epoch)
    }

    pub fn sign_statement(&self, statement: Statement) -> BlsSignature {
        self.local.scheme.sign(
            &self.local.vote_key,
            CONSENSUS_DST,
            &self.encode_statement(statement),
        )
    }

    pub fn verify_signature(
        &self,
        member: usize,
        statement: Statement,
        signature: &BlsSignature,
    ) -> bool {
        self.signers.verify_share(
            member,
            CONSENSUS_DST,
            &self.encode_statement(statement),
            signature,
        )
    }

    /// Verifies a quorum's `signatures` on `statement`, which `sender` relayed. An honest operator
    /// relays only valid ones, so an invalid one bars `sender` from causing more pairings.
    pub fn verify_quorum(
        &mut self,
        now_ms: u64,
        sender: Option<usize>,
        statement: Statement,
        signatures: &Multisignature,
    ) -> bool {
        if sender.is_some() && sender == self.own_member {
            return true;
        }
        if sender.is_some_and(|sender| self.score.is_banned(now_ms, self.get_operator(sender))) {
            return false;
        }
        let is_valid = self.signers.verify_multisignature(
            CONSENSUS_DST,
            &self.encode_statement(statement),
            signatures,
        );
        if is_valid && matches!(statement, Statement::Vote(_)) {
            self.signers.set_preferred_members(signatures.signers);
        }
        if let Some(sender) = sender.filter(|_| !is_valid) {
            tracing::warn!(operator = %self.get_operator(sender), ?statement, "invalid certificate");
            self.score.ban_peer(now_ms, self.get_operator(sender));
        }
        is_valid
    }

    /// Returns the aggregate of `shares` once a quorum of them are valid signatures on `statement`.
    pub fn try_aggregate(
        &mut self,
        statement: Statement,
        shares: &mut ShareSet,
    ) -> Option<Multisignature> {
        if shares.len() < self.committee.get_quorum() {
            return None;
        }
        let message = self.encode_statement(statement);
        shares.try_aggregate(&mut self.signers, CONSENSUS_DST, &message)
    }
}
