//! The governance state, its accessors and the dispatch of operations.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    Appointment, Block, BlsPublicKey, Committee, EncryptionKey, Epoch, Exclusions, Genesis, Hash,
    Height, LeaderSchedule, OperatorId, OperatorIdentity, Outcome, Period, PublicKey,
    PublicSharing, RegistryId, Rules, SiteDefinition, SiteId, SiteLimits, decode,
};

use crate::{
    CeremonyState, GenesisError, GovernanceError, GovernanceOperation,
    genesis::build_genesis_roster, leader_state::Leaders, proposal_state::ProposalState,
    roster::Roster,
};

/// Least time between two operations of one operator whose checks are expensive.
pub const EXPENSIVE_OPERATION_INTERVAL_MS: u64 = 1_000;

/// The sites and the registrar of the ledger. Each method applies all or nothing.
pub trait SiteTable {
    fn add_site(&mut self, site: &SiteDefinition) -> Result<(), Outcome>;
    fn set_site_limits(&mut self, site: SiteId, limits: SiteLimits) -> Result<(), Outcome>;
    fn set_site_keys(
        &mut self,
        site: SiteId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    ) -> Result<(), Outcome>;
    fn set_registrar(&mut self, appointment: Option<&Appointment>) -> Result<(), Outcome>;
}

/// What the ledger records about a current or incoming operator, besides its identity.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OperatorState {
    /// The key to which the next ceremony encrypts.
    pub encryption_key: EncryptionKey,
    /// Earliest time of the next operation that `charge_operator` admits, for each `Expense`.
    pub next_operation_ms: [u64; 3],
    pub has_requested_reshare: bool,
    /// Ceremonies that served a request of this operator, minus later scheduled refreshes.
    pub recovery_count: u32,
}

/// The kinds of operation whose rate is limited, each separately.
#[derive(Clone, Copy)]
pub(crate) enum Expense {
    Proposal,
    Registration,
    Reseed,
}

/// The sharing of the current epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ActiveSharing {
    /// The ceremony that created it, from whose dealings a member recovers its share.
    pub ceremony: CeremonyState,
    pub public: PublicSharing,
}

/// The fields that protocol version 2 adds to `State`. Under version 1 they keep their defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateExtension {
    /// Must stay the last field of the first leaf.
    pub exclusions: Exclusions,
}

/// The first leaf. It refers to dealings, proposals and reported sharings by their leaf hashes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub revision: u64,
    pub committee: Arc<Committee>,
    pub epoch_started_ms: u64,
    /// `None` in epoch 0.
    pub sharing: Option<Arc<ActiveSharing>>,
    pub ceremony: Option<CeremonyState>,
    /// Set by an approved `Change::Refresh` until a ceremony starts.
    pub is_refresh_approved: bool,
    pub roster: Roster,
    /// One entry for each operator of the committee, the ceremony and the roster.
    pub operators: BTreeMap<OperatorId, OperatorState>,
    /// Oldest first.
    pub proposals: Vec<ProposalState>,
    pub leaders: Leaders,
    /// Encoded separately, because the encoding of the fields above is that of version 1.
    #[borsh(skip)]
    pub extension: StateExtension,
    /// From protocol version 4, the last members that have left, oldest first. They are the last leaf.
    #[borsh(skip)]
    pub former_members: Arc<Vec<OperatorIdentity>>,
    /// From protocol version 5, the period of each site's last suspension. It precedes `extension`.
    #[borsh(skip)]
    pub suspension_periods: Arc<BTreeMap<SiteId, Period>>,
}

impl State {
    /// Iterates over the committee, the ceremony's recipients and the roster, with repetitions.
    pub fn iterate_identities(&self) -> impl Iterator<Item = &OperatorIdentity> {
        let recipients = self
            .ceremony
            .iter()
            .flat_map(|ceremony| &ceremony.committee.members);
        self.committee
            .members
            .iter()
            .chain(recipients)
            .chain(self.roster.members.iter())
    }

    /// Adds the missing entries of `operators` and removes those of departed operators.
    pub fn update_operators(&mut self) {
        self.operators = self
            .iterate_identities()
            .map(|identity| {
                let initial = || OperatorState {
                    encryption_key: identity.encryption_key,
                    ..OperatorState::default()
                };
                (
                    identity.id,
                    self.operators
                        .get(&identity.id)
                        .cloned()
                        .unwrap_or_else(initial),
                )
            })
            .collect();
    }
}

/// The replicated committee state. A clone shares all large parts with the original.
#[derive(Clone, Debug)]
pub struct Governance {
    pub(crate) registry_id: RegistryId,
    /// Like `scheduled_rules`, part of the first leaf: a change needs a call of `edit_state`.
    pub(crate) rules: Rules,
    pub(crate) scheduled_rules: Rules,
    /// The last block that checked an activation of each member. It matters only within that block,
    /// so it is in no leaf.
    pub(crate) activation_heights: BTreeMap<OperatorId, Height>,
    /// Changed only through `edit_state`.
    pub(crate) state: State,
    /// The leaves that `state` refers to, by leaf hash.
    pub(crate) blobs: BTreeMap<Hash, Arc<[u8]>>,
    /// Empty from a change until the next call of `get_leaf_hashes`.
    pub(crate) leaf_hashes: OnceLock<Vec<Hash>>,
}

impl Governance {
    /// Returns the period of each site's last suspension since protocol version 5, which may have ended.
    pub fn get_suspension_periods(&self) -> &BTreeMap<SiteId, Period> {
        &self.state.suspension_periods
    }

    pub fn get_former_members(&self) -> &[OperatorIdentity] {
        &self.state.former_members
    }

    /// Validates `genesis` and returns the state at height 0, in which key generation has started.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        let roster = build_genesis_roster(genesis)?;
        let committee = Committee {
            epoch: Epoch(0),
            members: genesis.operators.clone(),
        };
        let mut state = State {
            revision: 0,
            leaders: Leaders::new(&genesis.compute_registry_id(), &committee),
            committee: Arc::new(committee),
            epoch_started_ms: 0,
            sharing: None,
            ceremony: None,
            is_refresh_approved: false,
            roster,
            operators: BTreeMap::new(),
            proposals: Vec::new(),
            extension: StateExtension::default(),
            former_members: Arc::default(),
            suspension_periods: Arc::default(),
        };
        state.update_operators();
        state.start_ceremony(0);
        Ok(Self::from_parts(genesis, state, BTreeMap::new()))
    }

    pub(crate) fn from_parts(
        genesis: &Genesis,
        state: State,
        blobs: BTreeMap<Hash, Arc<[u8]>>,
    ) -> Self {
        Self {
            registry_id: genesis.compute_registry_id(),
            rules: genesis.get_initial_rules(),
            scheduled_rules: genesis.get_initial_rules(),
            activation_heights: BTreeMap::new(),
            state,
            blobs,
            leaf_hashes: OnceLock::new(),
        }
    }

    /// Executes the encoded `GovernanceOperation` in `payload`, which `key` signed for `signer`.
    ///
    /// A rejected operation has no effect, except that it may use up the signer's rate limit.
    /// The caller must therefore keep the state after an error too.
    pub fn apply_request(
        &mut self,
        block: &Block,
        signer: OperatorId,
        key: &PublicKey,
        payload: &[u8],
        sites: &mut dyn SiteTable,
    ) -> Result<(), Outcome> {
        self.apply_payload(block, signer, key, payload, sites)
            .map_err(|error| error.get_outcome())
    }

    pub(crate) fn apply_payload(
        &mut self,
        block: &Block,
        signer: OperatorId,
        key: &PublicKey,
        payload: &[u8],
        sites: &mut dyn SiteTable,
    ) -> Result<(), GovernanceError> {
        if self
            .find_identity(signer)
            .map(|identity| &identity.identity_key)
            != Some(key)
        {
            return Err(GovernanceError::WrongKey(signer));
        }
        let now_ms = block.timestamp_ms;
        let operation = (decode::<GovernanceOperation>(payload).ok())
            .filter(|operation| self.rules.has_version(operation.get_first_version()))
            .ok_or(GovernanceError::Malformed)?;
        match operation {
            GovernanceOperation::Propose(proposal) => {
                self.open_proposal(now_ms, signer, &proposal, sites)
            }
            GovernanceOperation::Approve(id) => self.approve_proposal(now_ms, signer, id, sites),
            GovernanceOperation::RegisterKey {
                epoch,
                previous,
                key,
            } => self.register_key(now_ms, signer, epoch, &previous, key),
            GovernanceOperation::RequestReshare { epoch } => self.request_reshare(signer, epoch),
            GovernanceOperation::Deal { ceremony, dealing } => {
                self.store_dealing(signer, ceremony, dealing)
            }
            GovernanceOperation::ApproveDealings { ceremony, dealings } => {
                self.approve_dealings(signer, ceremony, &dealings)
            }
            GovernanceOperation::ReportReady { ceremony, sharing } => {
                self.record_report(now_ms, signer, ceremony, &sharing)
            }
            GovernanceOperation::ReseedLeaders(checkpoint) => {
                self.reseed_leaders(block, signer, &checkpoint)
            }
            GovernanceOperation::Activate(activation) => {
                self.apply_activation(block, signer, &activation)
            }
            GovernanceOperation::Withdraw(id) => self.withdraw_approval(now_ms, signer, id),
            GovernanceOperation::WithdrawReport(ceremony) => self.withdraw_report(signer, ceremony),
        }
    }

    /// Applies what follows from the time and the round of `block`, after all of its requests.
    ///
    /// # Panics
    /// If `block` is final before `is_switch_ready`; no honest operator votes for such a block.
    pub fn finish_block(&mut self, block: &Block) {
        self.apply_restart(block);
        self.record_view(block);
        self.expire_proposals(block.timestamp_ms);
        self.advance_epoch(block);
        self.remove_unused_blobs();
    }

    /// Returns the state for a change.
    pub(crate) fn edit_state(&mut self) -> &mut State {
        self.leaf_hashes = OnceLock::new();
        self.state.revision += 1;
        &mut self.state
    }

    pub(crate) fn edit_operator(&mut self, operator: OperatorId) -> &mut OperatorState {
        self.edit_state()
            .operators
            .get_mut(&operator)
            .expect("every signer has an OperatorState")
    }

    /// Admits one operation of kind `expense`. The charge stays if the operation then fails, so
    /// that invalid proofs and signatures cannot slow execution down.
    pub(crate) fn charge_operator(
        &mut self,
        now_ms: u64,
        operator: OperatorId,
        expense: Expense,
    ) -> Result<(), GovernanceError> {
        let next_ms = self.state.operators[&operator].next_operation_ms[expense as usize];
        if now_ms < next_ms {
            return Err(GovernanceError::RateLimited { next_ms });
        }
        self.edit_operator(operator).next_operation_ms[expense as usize] =
            now_ms.saturating_add(EXPENSIVE_OPERATION_INTERVAL_MS);
        Ok(())
    }

    /// Returns the index of `operator` in the current committee.
    pub(crate) fn require_member(&self, operator: OperatorId) -> Result<usize, GovernanceError> {
        self.state
            .committee
            .find_index(operator)
            .ok_or(GovernanceError::NotMember(operator))
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.state.committee
    }

    pub fn get_leader_schedule(&self) -> &LeaderSchedule {
        &self.state.leaders.schedule
    }

    /// Returns the group key, which exists from epoch 1 and never changes.
    pub fn get_group_key(&self) -> Option<BlsPublicKey> {
        self.get_sharing().map(|sharing| sharing.group_key)
    }

    /// Returns the public side of the current epoch's sharing.
    pub fn get_sharing(&self) -> Option<&PublicSharing> {
        self.state.sharing.as_ref().map(|sharing| &sharing.public)
    }

    /// Returns the ceremony that created the current epoch's sharing.
    pub fn get_completed_ceremony(&self) -> Option<&CeremonyState> {
        self.state.sharing.as_ref().map(|sharing| &sharing.ceremony)
    }

    /// Returns the ceremony that creates the next epoch's sharing.
    pub fn get_running_ceremony(&self) -> Option<&CeremonyState> {
        self.state.ceremony.as_ref()
    }

    /// Returns whether the next block may end the epoch; see `compute_max_final_height` for later ones.
    /// Voters run ahead of execution, so a withdrawn report changes this only by a cancellation.
    pub fn is_switch_ready(&self) -> bool {
        self.get_running_ceremony().is_some_and(|ceremony| {
            let unreported = (ceremony.iterate_unready()).filter(|id| !ceremony.has_withdrawn(*id));
            ceremony.is_switch_ready && unreported.count() <= ceremony.committee.get_fault_limit()
        })
    }

    /// Returns the current and the incoming operators, sorted by id.
    pub fn get_peers(&self) -> Vec<OperatorIdentity> {
        let peers: BTreeMap<_, _> = self
            .state
            .iterate_identities()
            .map(|identity| (identity.id, identity))
            .collect();
        peers.into_values().cloned().collect()
    }

    /// Returns the identity of a current or incoming operator.
    pub fn find_identity(&self, operator: OperatorId) -> Option<&OperatorIdentity> {
        self.state
            .iterate_identities()
            .find(|identity| identity.id == operator)
    }

    /// Returns whether `operator` was approved once and has left for good.
    pub fn is_retired(&self, operator: OperatorId) -> bool {
        self.state.roster.is_id_used(operator) && !self.state.operators.contains_key(&operator)
    }

    /// Returns whether the id, the identity key and the vote key of `identity` were ever approved.
    pub fn was_approved(&self, identity: &OperatorIdentity) -> bool {
        self.state.roster.was_approved(identity)
    }

    /// Returns a counter that increases with every change of the state.
    pub fn get_revision(&self) -> u64 {
        self.state.revision
    }
}
