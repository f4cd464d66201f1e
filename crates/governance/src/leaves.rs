//! The governance state as Merkle leaves: the state itself, from version 4 the members' contacts, then
//! the byte strings that the state refers to, in the order of their leaf hashes, and then any former
//! members. A change therefore never rehashes a dealing, and the proof of the committee has no former member.
//!
//! The first byte of the first leaf is the oldest protocol version that can decode it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::BorshDeserialize;
use vidalia_types::{
    DecodeError, Genesis, Hash, ProtocolVersion, Rules, UnsupportedVersion, decode, encode,
    hash_leaf, signed_history::MemberContact,
};

use crate::{
    Governance,
    ceremony_state::WITHDRAWN_REPORT,
    governance::{State, StateExtension},
};

/// Leaves that are not the output of `Governance::to_leaves`.
#[derive(Debug, thiserror::Error)]
pub enum LeavesError {
    #[error("the first governance leaf is missing or empty")]
    Empty,
    #[error(transparent)]
    Version(#[from] UnsupportedVersion),
    #[error("the format of the first governance leaf is not that of its protocol version")]
    Format,
    #[error("invalid first governance leaf: {0}")]
    Decode(#[from] DecodeError),
    #[error("the later governance leaves are not those that the first one refers to")]
    References,
}

impl State {
    fn collect_references(&self) -> BTreeSet<Hash> {
        let completed = self.sharing.iter().map(|sharing| &sharing.ceremony);
        completed
            .chain(&self.ceremony)
            .flat_map(|ceremony| {
                let dealings = ceremony.dealings.iter().map(|dealing| dealing.hash);
                let reports = ceremony.reports.values().copied();
                dealings.chain(reports.filter(|report| *report != WITHDRAWN_REPORT))
            })
            .chain(self.proposals.iter().map(|proposal| proposal.id))
            .collect()
    }
}

impl Governance {
    /// The format of version 1 cannot express a scheduled version.
    fn get_leaf_format(&self) -> ProtocolVersion {
        (self.rules.version).max(self.scheduled_rules.version.min(ProtocolVersion::V2))
    }

    /// Returns the first of `to_leaves`. It starts with the committee.
    pub fn encode_first_leaf(&self) -> Vec<u8> {
        let (format, state) = (self.get_leaf_format(), &self.state);
        if format == ProtocolVersion::V1 {
            assert_eq!(state.extension, StateExtension::default(), "version 1");
            return encode(&(format, state));
        }
        let mut leaf = encode(&(format, state, self.rules, self.scheduled_rules));
        if format >= ProtocolVersion::V5 {
            leaf.extend(encode(&state.suspension_periods));
        }
        leaf.extend(encode(&state.extension));
        leaf
    }

    fn encode_former_members(&self) -> Option<Vec<u8>> {
        let members = &self.state.former_members;
        (!members.is_empty()).then(|| encode(members))
    }

    /// Returns the second of `to_leaves` if that has the contacts.
    fn encode_contacts_leaf(&self, first_hash: Hash) -> Option<Vec<u8>> {
        (self.rules.has_version(ProtocolVersion::V4)).then(|| {
            encode(&(
                first_hash,
                MemberContact::list_members(self.get_committee()),
            ))
        })
    }

    /// Returns the index and the bytes of the shortest leaf from which clients decode the members.
    pub fn encode_members_leaf(&self) -> (usize, Vec<u8>) {
        (self.encode_contacts_leaf(self.get_leaf_hashes()[0]))
            .map_or_else(|| (0, self.encode_first_leaf()), |leaf| (1, leaf))
    }

    /// Returns `hash_leaf` of each of `to_leaves`. The result is cached until the next change.
    pub fn get_leaf_hashes(&self) -> Vec<Hash> {
        let compute_hashes = || {
            let state_hash = hash_leaf(&self.encode_first_leaf());
            [state_hash]
                .into_iter()
                .chain(
                    self.encode_contacts_leaf(state_hash)
                        .map(|leaf| hash_leaf(&leaf)),
                )
                .chain(self.state.collect_references())
                .chain(self.encode_former_members().map(|leaf| hash_leaf(&leaf)))
                .collect()
        };
        self.leaf_hashes.get_or_init(compute_hashes).clone()
    }

    pub fn to_leaves(&self) -> Vec<Vec<u8>> {
        let blobs = self
            .state
            .collect_references()
            .into_iter()
            .map(|hash| self.blobs[&hash].to_vec());
        let first = self.encode_first_leaf();
        let contacts = self.encode_contacts_leaf(hash_leaf(&first));
        [first]
            .into_iter()
            .chain(contacts)
            .chain(blobs)
            .chain(self.encode_former_members())
            .collect()
    }

    /// Restores the state from `leaves`. The caller checks them against a certified state root;
    /// keys and invariants are not validated again.
    pub fn from_leaves(
        genesis: &Genesis,
        leaves: &[impl AsRef<[u8]>],
    ) -> Result<Self, LeavesError> {
        let (&format, bytes) = (leaves.first())
            .and_then(|leaf| leaf.as_ref().split_first())
            .ok_or(LeavesError::Empty)?;
        let format = ProtocolVersion(format);
        format.check_support()?;
        let (mut state, rules, scheduled_rules, extension): (State, Rules, Rules, _) =
            if format == ProtocolVersion::V1 {
                let rules = genesis.get_initial_rules();
                (decode(bytes)?, rules, rules, StateExtension::default())
            } else if format < ProtocolVersion::V5 {
                decode(bytes)?
            } else {
                let (mut state, rules, scheduled_rules, periods, extension): (State, _, _, _, _) =
                    decode(bytes)?;
                state.suspension_periods = periods;
                (state, rules, scheduled_rules, extension)
            };
        state.extension = extension;
        let (first_leaves, mut leaves) = leaves
            .split_at_checked(1 + usize::from(rules.has_version(ProtocolVersion::V4)))
            .ok_or(LeavesError::References)?;
        let references = state.collect_references();
        if leaves.len() > references.len()
            && format >= ProtocolVersion::V4
            && let Some(last) = leaves.split_off_last()
        {
            let members = decode(last.as_ref())
                .ok()
                .filter(|members: &Vec<_>| !members.is_empty());
            state.former_members = Arc::new(members.ok_or(LeavesError::References)?);
        }
        let blobs: Vec<(Hash, Arc<[u8]>)> = leaves
            .iter()
            .map(|leaf| (hash_leaf(leaf.as_ref()), leaf.as_ref().into()))
            .collect();
        if !blobs.iter().map(|(hash, _)| *hash).eq(references) {
            return Err(LeavesError::References);
        }
        let governance = Self {
            rules,
            scheduled_rules,
            ..Self::from_parts(genesis, state, BTreeMap::from_iter(blobs))
        };
        let contacts = governance.encode_contacts_leaf(hash_leaf(first_leaves[0].as_ref()));
        if contacts.is_some_and(|expected| expected != first_leaves[1].as_ref()) {
            return Err(LeavesError::References);
        }
        (governance.get_leaf_format() == format)
            .then_some(governance)
            .ok_or(LeavesError::Format)
    }

    /// Stores `bytes` and returns their leaf hash. They stay while the state refers to them.
    pub(crate) fn store_blob(&mut self, bytes: Vec<u8>) -> Hash {
        let hash = hash_leaf(&bytes);
        self.blobs.entry(hash).or_insert_with(|| bytes.into());
        hash
    }

    /// Decodes the value that this crate encoded and stored under `hash`.
    pub(crate) fn decode_blob<T: BorshDeserialize>(&self, hash: &Hash) -> T {
        decode(&self.blobs[hash]).expect("a stored value has a valid encoding")
    }

    pub(crate) fn remove_unused_blobs(&mut self) {
        // Cached hashes imply that nothing has changed.
        if self.leaf_hashes.get().is_none() {
            let references = self.state.collect_references();
            self.blobs.retain(|hash, _| references.contains(hash));
        }
    }
}
