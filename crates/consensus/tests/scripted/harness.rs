//! A committee of four in which operator `v mod 4` leads view `v`.

use std::sync::Arc;

use vidalia_consensus::*;
use vidalia_crypto::{Bls, SignatureScheme, derive_test_account_key, sign_request};
use vidalia_governance::testing::{derive_genesis, derive_identity_key, derive_vote_key};
use vidalia_types::*;

pub const REGISTRY_ID: RegistryId = RegistryId([7; 32]);
/// A period boundary.
const START_UNIX_MS: u64 = 1_800_000_000_000;

pub fn sign_statement(operator: u16, statement: Statement) -> BlsSignature {
    Bls.sign(
        &derive_vote_key(OperatorId(operator)),
        CONSENSUS_DST,
        &statement.build_message(&REGISTRY_ID, Epoch(0)),
    )
}

pub fn sign_jointly(operators: &[u16], statement: Statement) -> Multisignature {
    let signatures: Vec<_> = operators
        .iter()
        .map(|operator| sign_statement(*operator, statement))
        .collect();
    Multisignature {
        signers: operators.iter().map(|operator| 1 << operator).sum(),
        signature: Bls.aggregate(&signatures).unwrap(),
    }
}

pub fn build_vote(block: &Block) -> VoteData {
    safety::build_vote_data(block, block.compute_hash(&REGISTRY_ID), false)
}

pub fn certify_block(block: &Block) -> QuorumCertificate {
    let data = build_vote(block);
    QuorumCertificate {
        data,
        votes: sign_jointly(&[0, 1, 2], Statement::Vote(data)),
    }
}

pub fn build_opening(view: u64) -> Opening {
    let complaints = sign_jointly(
        &[0, 1, 2],
        Statement::Complaint(View(view.saturating_sub(1))),
    );
    Opening {
        view_certificate: ComplaintCertificate {
            view: View(view),
            complaints,
        },
        new_views: sign_jointly(&[0, 1, 2], Statement::NewView(View(view))),
    }
}

/// Returns a request of `padding` bytes more than the smallest.
pub fn build_request(nonce: u32, padding: usize) -> Vec<u8> {
    build_account_request(AccountId(0), u64::MAX, nonce, padding)
}

pub fn build_account_request(
    account: AccountId,
    expires_at_ms: u64,
    nonce: u32,
    padding: usize,
) -> Vec<u8> {
    let operations = vec![Operation::Governance(ByteString(vec![0; padding]))];
    let body = RequestBody {
        format_version: 1,
        signer: Signer::Account(account),
        expires_at_ms,
        nonce,
        operations,
    };
    sign_request(&REGISTRY_ID, &derive_test_account_key(account), &body).1
}

pub fn build_batch(lane: u16, sequence: u64, request: &[u8]) -> Batch {
    let mut payload = Vec::new();
    append_request(&mut payload, request);
    sign_batch(
        &REGISTRY_ID,
        &derive_identity_key(OperatorId(lane)),
        (Epoch(0), OperatorId(lane), sequence),
        payload,
    )
}

pub fn build_reference(batch: &Batch) -> BatchReference {
    BatchReference {
        lane: batch.header.lane,
        digest: batch.header.compute_digest(&REGISTRY_ID),
    }
}

pub fn build_proposal(block: &Block, opening: Option<Opening>) -> Body {
    Body::Proposal(Proposal {
        block: Arc::new(block.clone()),
        abbreviation: None,
        opening: opening.map(Box::new),
        needs_report: false,
    })
}

pub struct Harness {
    /// Verification jobs never finish.
    pub is_verifier_stalled: bool,
    pub is_execution_stalled: bool,
    /// Own batches stay in `logged_batches`.
    pub is_disk_stalled: bool,
    pub logged_batches: Vec<Arc<ParsedBatch>>,
    pub consensus: Consensus,
    pub now: Now,
    pub safety: SafetyState,
    pub voted: Vec<VotedBlock>,
    pub commits: Vec<CommittedBlock>,
    pub throttled_peers: Vec<u16>,
    /// The recipient of each `BatchRequest`.
    pub queried_peers: Vec<u16>,
    /// Messages since the last `take_sent`, and whether each waited for the disk.
    sent: Vec<(Body, bool)>,
    id: u16,
}

impl Harness {
    /// Returns operator `id` in a committee that has just started.
    pub fn start_fresh(id: u16) -> Self {
        Self::start_operator(id, SafetyState::default(), Vec::new(), true)
    }

    pub fn start_operator(
        id: u16,
        safety: SafetyState,
        voted: Vec<VotedBlock>,
        is_continuation: bool,
    ) -> Self {
        Self::start_with_parameters(id, 4, Parameters::default(), |start| {
            (start.safety, start.voted, start.is_continuation) = (safety, voted, is_continuation);
        })
    }

    /// Like `start_fresh`, with the ordering rate `max_requests_per_second`.
    pub fn start_with_rate(id: u16, max_requests_per_second: u64) -> Self {
        Self::start_with_members_and_rate(id, 4, max_requests_per_second)
    }

    /// Like `start_fresh`, in a committee of `member_count`, for which nothing here certifies.
    pub fn start_with_members(id: u16, member_count: u16) -> Self {
        let rate = Parameters::default().max_requests_per_second;
        Self::start_with_members_and_rate(id, member_count, rate)
    }

    pub fn start_with_members_and_rate(
        id: u16,
        member_count: u16,
        max_requests_per_second: u64,
    ) -> Self {
        let parameters = Parameters {
            max_requests_per_second,
            ..Parameters::default()
        };
        Self::start_with_parameters(id, member_count, parameters, |_| {})
    }

    pub fn start_with_parameters(
        id: u16,
        member_count: u16,
        parameters: Parameters,
        edit_start: impl FnOnce(&mut EpochStart),
    ) -> Self {
        let (genesis, operator) = (derive_genesis(member_count), OperatorId(id));
        let local = LocalOperator {
            limits: ChainLimits::default(),
            registry_id: REGISTRY_ID,
            id: operator,
            parameters,
            scheme: Arc::new(Bls),
            identity_key: derive_identity_key(operator),
            vote_key: derive_vote_key(operator),
        };
        let mut start = EpochStart {
            committee: Arc::new(Committee {
                epoch: Epoch(0),
                members: genesis.operators,
            }),
            schedule: Self::build_schedule(),
            position: ChainPosition::default(),
            safety: SafetyState::default(),
            voted: Vec::new(),
            own_batches: Vec::new(),
            is_continuation: true,
            is_witness_missing: false,
            min_parent_round: Round::default(),
            newcomer_fence: None,
            secret_seed: [1; 32],
        };
        edit_start(&mut start);
        let (safety, voted) = (start.safety, start.voted.clone());
        let now = Now {
            monotonic_ms: 0,
            unix_ms: START_UNIX_MS,
        };
        let mut harness = Self {
            consensus: Consensus::new(now, Arc::new(local), start),
            now,
            safety,
            voted,
            commits: Vec::new(),
            throttled_peers: Vec::new(),
            queried_peers: Vec::new(),
            sent: Vec::new(),
            is_verifier_stalled: false,
            is_disk_stalled: false,
            logged_batches: Vec::new(),
            is_execution_stalled: false,
            id,
        };
        harness.run_until_idle();
        harness
    }

    pub fn build_schedule() -> LeaderSchedule {
        LeaderSchedule {
            base_view: View(0),
            order: (0..4).map(OperatorId).collect(),
        }
    }

    pub fn run_until_idle(&mut self) {
        loop {
            let actions = self.consensus.poll_actions(self.now);
            if actions.is_empty() {
                return;
            }
            actions
                .into_iter()
                .for_each(|action| self.apply_action(action));
        }
    }

    fn apply_action(&mut self, action: Action) {
        match action {
            Action::Send { to, message } => {
                if let (Recipient::Operator(peer), Body::BatchRequest(_)) = (to, &message.body) {
                    self.queried_peers.push(peer.0);
                }
                self.sent.push((message.body, false))
            }
            Action::SendToFollowers(..) => {}
            Action::Persist {
                safety,
                voted,
                message,
            } => {
                self.safety = *safety;
                self.voted.extend(voted);
                match message {
                    Some((to, message)) if to.0 == self.id => {
                        self.consensus.handle_message(self.now, to, message)
                    }
                    message => self
                        .sent
                        .extend(message.map(|(_, message)| (message.body, true))),
                }
            }
            Action::AppendBatches { batches, .. } => self.logged_batches.extend(batches),
            Action::PersistBatch(batch) if self.is_disk_stalled => self.logged_batches.push(batch),
            Action::PersistBatch(batch) => self.consensus.handle_durable_batch(self.now, batch),
            Action::Run(_) if self.is_verifier_stalled => {}
            Action::Run(job) => self.consensus.handle_verified_batches(self.now, job.run()),
            Action::Throttle { peer, .. } => self.throttled_peers.push(peer.0),
            Action::Commit(commit) if self.is_execution_stalled => self.commits.push(commit),
            Action::Commit(commit) => {
                self.consensus.set_executed_state(
                    self.now,
                    commit.block.height,
                    &Self::build_schedule(),
                    false,
                );
                self.commits.push(commit);
            }
        }
    }

    pub fn deliver_message(&mut self, from: u16, body: Body) {
        self.consensus.handle_message(
            self.now,
            OperatorId(from),
            Message {
                epoch: Epoch(0),
                body,
            },
        );
        self.run_until_idle();
    }

    /// Lets each of `peers` report `held_sequences`.
    pub fn deliver_reports(&mut self, peers: &[u16], held_sequences: [u64; 4]) {
        let progress = Progress {
            held_sequences: held_sequences.into(),
            is_voting: true,
            ..Progress::default()
        };
        for peer in peers {
            self.deliver_message(*peer, Body::Progress(progress.clone()));
        }
    }

    pub fn deliver_block(&mut self, block: &Block, opening: Option<Opening>) {
        self.deliver_message(block.proposer.0, build_proposal(block, opening));
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.now = Now {
                monotonic_ms: self.now.monotonic_ms + 10,
                unix_ms: self.now.unix_ms + 10,
            };
            self.run_until_idle();
        }
    }

    /// Returns an empty block on `parent`, or else on the genesis, in round `view.index`.
    pub fn build_block(&self, parent: Option<&Block>, view: u64, index: u64) -> Block {
        Block {
            epoch: Epoch(0),
            round: Round {
                view: View(view),
                index,
            },
            height: parent.map_or(Height(1), |parent| parent.height.get_next()),
            timestamp_ms: self
                .now
                .unix_ms
                .max(parent.map_or(0, |parent| parent.timestamp_ms + 1)),
            proposer: OperatorId((view % 4) as u16),
            parent: parent.map(certify_block).unwrap_or_default(),
            is_final: false,
            activates: true,
            batches: Vec::new(),
        }
    }

    /// Delivers `count` empty blocks of view 0 after `parent`, `interval_ms` apart; returns the last.
    pub fn extend_chain(
        &mut self,
        mut parent: Option<Block>,
        count: usize,
        interval_ms: u64,
    ) -> Block {
        for _ in 0..count {
            let block = self.build_block(
                parent.as_ref(),
                0,
                parent.as_ref().map_or(1, |parent| parent.round.index + 1),
            );
            self.deliver_block(&block, None);
            self.advance_time(interval_ms);
            parent = Some(block);
        }
        parent.unwrap()
    }

    /// Removes all sent messages, and returns those that `select` maps.
    pub fn take_sent<T>(&mut self, select: impl Fn(Body) -> Option<T>) -> Vec<T> {
        for (body, is_durable) in &self.sent {
            assert!(
                *is_durable || !matches!(body, Body::Vote { .. } | Body::NewView { .. }),
                "{body:?} was sent before the sync"
            );
        }
        self.sent
            .drain(..)
            .filter_map(|(body, _)| select(body))
            .collect()
    }

    pub fn take_votes(&mut self) -> Vec<VoteData> {
        self.take_sent(|body| {
            if let Body::Vote { data, .. } = body {
                Some(data)
            } else {
                None
            }
        })
    }

    pub fn has_complained(&mut self) -> bool {
        !self
            .take_sent(|body| {
                matches!(body, Body::Complaint { .. } | Body::ComplaintNotice(_)).then_some(())
            })
            .is_empty()
    }

    /// Returns the held sequences of the operator's next progress report.
    pub fn read_held_sequences(&mut self) -> Vec<u64> {
        self.advance_time(300);
        self.take_sent(|body| {
            if let Body::Progress(progress) = body {
                Some(progress.held_sequences)
            } else {
                None
            }
        })
        .pop()
        .unwrap()
    }
}
