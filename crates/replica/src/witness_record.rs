//! The witness: a copy of what the operator has voted, signed and endorsed, which outlasts a restore
//! of its disks but no reboot (`docs/protocol/witness.md`).

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_guard::{SignedBlock, is_vote_log_unwitnessed, select_vote_state};
use vidalia_storage::StorageResult;
use vidalia_types::{BlockHash, Period, RegistryId, RestartDocument, SafetyState};

/// The content of a witness. The default stands for a missing one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessRecord {
    /// Unknown between `init` and the first use.
    pub registry_id: Option<RegistryId>,
    /// Whether the other fields, or else the disks, cover all that the operator has released.
    pub is_confirmed: bool,
    /// The period of the first restart report while unconfirmed. No forgotten share is later.
    pub reported_period: Option<Period>,
    /// The document that the operator has endorsed while unconfirmed, and that confirms it. Unlike
    /// `restart_document` it is never taken from the disk, where it may be an old one.
    pub confirming_document: Option<BlockHash>,
    pub signed_block: SignedBlock,
    pub restart_document: Option<RestartDocument>,
    pub vote_state: Option<SafetyState>,
    /// The confirmed protocol time minus the machine's uptime, modulo 2^64.
    pub clock_origin_ms: Option<u64>,
}

impl WitnessRecord {
    /// Returns the record of an operator whose keys have just been created.
    pub fn for_new_operator() -> Self {
        Self {
            is_confirmed: true,
            vote_state: Some(SafetyState::default()),
            ..Self::default()
        }
    }

    /// Ends a confirmation that does not cover the `logged` state. It takes over that state, so that
    /// the next confirmation does.
    pub(crate) fn merge_unwitnessed_log(&mut self, logged: Option<SafetyState>) {
        if let Some(witnessed) = self.vote_state
            && let Some(selected) = select_vote_state(logged, Some(witnessed))
            && is_vote_log_unwitnessed(&selected, &witnessed)
        {
            (self.vote_state, self.is_confirmed) = (Some(selected), false);
        }
    }

    /// Takes over `block` and `document` where they are later, for the operator in `registry_id`.
    pub(crate) fn merge_files(
        &mut self,
        registry_id: RegistryId,
        block: SignedBlock,
        document: &Option<RestartDocument>,
    ) {
        if self.registry_id.is_some_and(|id| id != registry_id) {
            *self = Self::default();
        }
        self.registry_id = Some(registry_id);
        let get_order = |block: &SignedBlock| (block.get_restart_id(), block.height);
        self.signed_block = std::cmp::max_by_key(self.signed_block, block, get_order);
        let get_id =
            |document: &Option<RestartDocument>| document.as_ref().map(RestartDocument::get_id);
        if get_id(document) > get_id(&self.restart_document) {
            self.restart_document.clone_from(document);
        }
    }
}

/// The storage of a witness. The node and the administrator's commands use it at the same time.
pub trait WitnessStore: Send + Sync {
    /// Applies `edit` atomically, and returns the result.
    fn update_record(&self, edit: &dyn Fn(&mut WitnessRecord)) -> StorageResult<WitnessRecord>;
}

/// A witness in memory.
impl WitnessStore for parking_lot::Mutex<WitnessRecord> {
    fn update_record(&self, edit: &dyn Fn(&mut WitnessRecord)) -> StorageResult<WitnessRecord> {
        let mut record = self.lock();
        edit(&mut record);
        Ok(record.clone())
    }
}
