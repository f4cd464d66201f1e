//! Operators with public test keys, and a chain that executes governance operations without
//! consensus. No binary uses this module.

use vidalia_crypto::{BlsSecretKey, Scalar, SigningKey, prove_possession, sign_request};
use vidalia_dealing::{DecryptionKey, get_dealing_length};
use vidalia_types::{
    Block, Epoch, FileVersion, Genesis, Height, OperatorId, OperatorIdentity, Outcome, Parameters,
    ProtocolVersion, PublicKey, PublicSharing, QuorumCertificate, RegistryId, RestartDocument,
    Round, SiteDefinition, SiteId, SiteLimits, encode, hash_leaf, hash_value,
};

use crate::{
    Activation, ActivationStatement, Change, Governance, GovernanceError, GovernanceOperation,
    Proposal, SiteTable, sign_identity,
};

/// Returns the secret key that `label` and `index` determine.
pub fn derive_secret_key(label: &str, index: u64) -> BlsSecretKey {
    BlsSecretKey::from_scalar(Scalar::reduce_bytes(&hash_value(label, &index).0))
}

/// Returns the `index`-th decryption key of `operator`; its identity has key 0.
pub fn derive_decryption_key(operator: OperatorId, index: u16) -> DecryptionKey {
    let secret = derive_secret_key("decryption", u64::from(operator.0) << 16 | u64::from(index));
    DecryptionKey::from_bytes(&secret.to_bytes()).expect("a secret key is a valid decryption key")
}

pub fn derive_identity_key(operator: OperatorId) -> SigningKey {
    SigningKey::from_seed(&hash_value("identity", &operator).0)
}

pub fn derive_vote_key(operator: OperatorId) -> BlsSecretKey {
    derive_secret_key("vote", operator.0.into())
}

pub fn derive_identity(operator: OperatorId) -> OperatorIdentity {
    let vote_key = derive_vote_key(operator);
    OperatorIdentity {
        format_version: FileVersion,
        id: operator,
        name: format!("operator-{operator}"),
        peer_address: format!("operator-{operator}.invalid:7001"),
        api_url: format!("http://operator-{operator}.invalid:7000"),
        identity_key: derive_identity_key(operator).get_public_key(),
        vote_key: vote_key.get_public_key(),
        vote_key_proof: prove_possession(&vote_key),
        encryption_key: derive_decryption_key(operator, 0).get_encryption_key(operator),
    }
}

/// Returns a genesis with `operators`, the newest protocol version, the default parameters and no site.
pub fn build_genesis(operators: Vec<OperatorIdentity>) -> Genesis {
    Genesis {
        format_version: ProtocolVersion::NEWEST.0,
        name: "test registry".to_owned(),
        parameters: Parameters::default(),
        operators,
        sites: Vec::new(),
        test_state: None,
    }
}

/// Returns a genesis with the derived identities `0..operator_count`.
pub fn derive_genesis(operator_count: u16) -> Genesis {
    build_genesis(
        (0..operator_count)
            .map(OperatorId)
            .map(derive_identity)
            .collect(),
    )
}

/// Returns the proposal of `change` to `governance`, signed by the derived keys of the added operators.
pub fn derive_proposal(governance: &Governance, change: Change, expires_at_ms: u64) -> Proposal {
    let signatures = (change.get_added_operators().iter())
        .map(|identity| sign_identity(identity, &derive_identity_key(identity.id)))
        .collect();
    Proposal::new(
        change,
        expires_at_ms,
        governance.compute_roster_id(),
        signatures,
    )
}

/// Returns the encoded request with which the derived identity `signer` submits `operation`.
pub fn sign_operation(
    registry_id: &RegistryId,
    signer: OperatorId,
    operation: &GovernanceOperation,
    expires_at_ms: u64,
) -> Vec<u8> {
    let body = operation.build_request_body(signer, expires_at_ms);
    sign_request(registry_id, &derive_identity_key(signer), &body).1
}

/// Returns the activation in which the derived identities `signers` sign `statement`.
pub fn sign_activation(
    statement: &ActivationStatement,
    signers: impl IntoIterator<Item = OperatorId>,
) -> Activation {
    let sign_message = |signer| (signer, statement.sign_with(&derive_identity_key(signer)));
    Activation {
        signatures: signers.into_iter().map(sign_message).collect(),
    }
}

/// Returns the operation that takes `governance` from protocol version 1 to 2.
pub fn build_activation(governance: &Governance) -> GovernanceOperation {
    let statement = (governance.build_activation_statement()).expect("the version is 1");
    let committee = governance.get_committee();
    let signers = committee.members[..committee.get_quorum()].iter();
    GovernanceOperation::Activate(sign_activation(&statement, signers.map(|member| member.id)))
}

/// Returns the secret of the group key that `build_fake_ceremony` reports.
pub fn derive_group_secret() -> BlsSecretKey {
    derive_secret_key("group", 0)
}

/// Returns a sharing in which every member holds the group secret itself.
pub fn build_fake_sharing(member_count: usize) -> PublicSharing {
    let group_key = derive_group_secret().get_public_key();
    PublicSharing {
        group_key,
        public_shares: vec![group_key; member_count],
    }
}

/// Returns the operations that take the running ceremony from its start to `is_switch_ready`:
/// dealings, approvals and reports. The dealings are not valid, which execution cannot know.
pub fn build_fake_ceremony(governance: &Governance) -> Vec<(OperatorId, GovernanceOperation)> {
    let running = governance
        .get_running_ceremony()
        .expect("a ceremony is running");
    let (ceremony, dealers, recipients) =
        (running.id, governance.get_committee(), &running.committee);
    let length = get_dealing_length(recipients.members.len(), recipients.get_quorum());
    let mut operations = Vec::new();
    let mut hashes = Vec::new();
    for dealer in &dealers.members[..dealers.get_quorum()] {
        let mut dealing = encode(&(ceremony, dealer.id));
        dealing.resize(length, 0);
        hashes.push((dealer.id, hash_leaf(&dealing)));
        operations.push((dealer.id, GovernanceOperation::Deal { ceremony, dealing }));
    }
    for approver in &dealers.members[dealers.get_quorum()..] {
        let dealings = hashes.clone();
        operations.push((
            approver.id,
            GovernanceOperation::ApproveDealings { ceremony, dealings },
        ));
    }
    for recipient in &recipients.members {
        let sharing = build_fake_sharing(recipients.members.len());
        operations.push((
            recipient.id,
            GovernanceOperation::ReportReady { ceremony, sharing },
        ));
    }
    operations
}

impl SiteTable for Vec<SiteDefinition> {
    fn add_site(&mut self, site: &SiteDefinition) -> Result<(), Outcome> {
        self.push(site.clone());
        Ok(())
    }

    fn set_site_limits(&mut self, site: SiteId, limits: SiteLimits) -> Result<(), Outcome> {
        self.get_mut(site.0 as usize)
            .ok_or(Outcome::UnknownSite)?
            .limits = limits;
        Ok(())
    }

    fn set_site_keys(
        &mut self,
        site: SiteId,
        key: vidalia_types::PublicKey,
        recovery_key: Option<vidalia_types::PublicKey>,
    ) -> Result<(), Outcome> {
        let site = self.get_mut(site.0 as usize).ok_or(Outcome::UnknownSite)?;
        (site.warehouse_key, site.recovery_key) = (key, recovery_key);
        Ok(())
    }

    /// A list of sites has no account to appoint.
    fn set_registrar(&mut self, _: Option<&vidalia_types::Appointment>) -> Result<(), Outcome> {
        Err(Outcome::UnknownAccount)
    }
}

/// A governance state and the block that it is executing.
#[derive(Clone)]
pub struct TestChain {
    pub governance: Governance,
    pub block: Block,
    pub sites: Vec<SiteDefinition>,
}

impl TestChain {
    pub fn new(genesis: &Genesis) -> Self {
        let governance = Governance::from_genesis(genesis).expect("the test genesis is valid");
        let block = Block {
            epoch: Epoch(0),
            round: Round::default().get_next(),
            height: Height(1),
            timestamp_ms: 1_800_000_000_000,
            proposer: governance.get_leader_schedule().order[0],
            parent: QuorumCertificate::default(),
            is_final: false,
            activates: false,
            batches: Vec::new(),
        };
        Self {
            governance,
            block,
            sites: genesis.sites.clone(),
        }
    }

    /// Executes `payload` in the current block.
    pub fn apply_payload(
        &mut self,
        signer: OperatorId,
        key: &PublicKey,
        payload: &[u8],
    ) -> Result<(), GovernanceError> {
        self.governance
            .apply_payload(&self.block, signer, key, payload, &mut self.sites)
    }

    /// Executes `operation` in the current block, with the key that the state has for `signer`.
    pub fn apply_operation(
        &mut self,
        signer: OperatorId,
        operation: &GovernanceOperation,
    ) -> Result<(), GovernanceError> {
        let key = self
            .governance
            .find_identity(signer)
            .map(|identity| identity.identity_key);
        self.apply_payload(signer, &key.unwrap_or_default(), &encode(operation))
    }

    /// Finishes the current block and starts one that is `elapsed_ms` later.
    pub fn advance_block(&mut self, elapsed_ms: u64) {
        self.governance.finish_block(&self.block);
        if std::mem::take(&mut self.block.is_final) {
            self.block.epoch = self.block.epoch.get_next();
            self.block.round = Round::default();
        }
        self.block.round = self.block.round.get_next();
        self.block.height = self.block.height.get_next();
        self.block.timestamp_ms += elapsed_ms;
        self.block.proposer = self
            .governance
            .get_leader_schedule()
            .get_leader(self.block.round.view);
        (self.governance.begin_block(&self.block)).expect("the scheduled version is supported");
    }

    /// Begins the current block again, as the child of a restart block.
    pub fn begin_child_of_restart(&mut self) {
        let document = RestartDocument {
            number: 1,
            ..RestartDocument::default()
        };
        let mut block = self.block.clone();
        block.parent.data = document.build_vote();
        (self.governance.begin_block(&block)).expect("the scheduled version is supported");
    }

    /// Returns a proposal of `change` that expires in a minute.
    pub fn build_proposal(&self, change: Change) -> Proposal {
        derive_proposal(&self.governance, change, self.block.timestamp_ms + 60_000)
    }

    /// Has a quorum propose `change` in the current block.
    pub fn approve_change(&mut self, change: Change) -> Result<(), GovernanceError> {
        self.approve_proposal(self.build_proposal(change))
    }

    /// Has a quorum submit `proposal` in the current block.
    pub fn approve_proposal(&mut self, proposal: Proposal) -> Result<(), GovernanceError> {
        let operation = GovernanceOperation::Propose(proposal);
        let committee = self.governance.get_committee().clone();
        let mut members = committee.members.clone();
        members.sort_by_key(|member| !self.governance.state.roster.has_member(member.id));
        members[..committee.get_quorum()]
            .iter()
            .try_for_each(|member| self.apply_operation(member.id, &operation))
    }

    /// Activates protocol version 2 in the current block, and starts the next block.
    pub fn activate_version_2(&mut self) {
        self.apply_operation(self.block.proposer, &build_activation(&self.governance))
            .expect("the activation applies");
        self.advance_block(100);
    }

    /// Starts blocks until the running ceremony, if any, has its encryption keys.
    pub fn finish_key_registration(&mut self) {
        let ceremony = self.governance.get_running_ceremony();
        if let Some(ceremony) = ceremony.filter(|ceremony| ceremony.is_awaiting_keys()) {
            let end_ms = ceremony.started_ms + crate::KEY_REGISTRATION_MS;
            self.block.timestamp_ms = self.block.timestamp_ms.max(end_ms);
            self.advance_block(0);
        }
    }

    /// Completes the running ceremony with `build_fake_ceremony` and switches to its epoch.
    pub fn complete_fake_ceremony(&mut self) {
        self.finish_key_registration();
        for (signer, operation) in build_fake_ceremony(&self.governance) {
            self.apply_operation(signer, &operation)
                .expect("the fake ceremony applies");
        }
        self.advance_block(100);
        self.block.is_final = true;
        self.advance_block(100);
    }
}
