//! An honest member: its files, and the guard of its running process.

use std::ops::Range;

use vidalia_guard::{ChainGuard, EndorsedRestart, SignedBlock};
use vidalia_types::{
    Block, BlockHash, ChainPosition, Committee, Epoch, Exclusions, Height, OperatorId,
    RestartDocument, RestartId,
};

pub const NEXT_EPOCH_ID: RestartId = RestartId {
    epoch: Epoch(2),
    number: 0,
};

pub fn build_id(number: u16) -> RestartId {
    let epoch = Epoch(1);
    RestartId { epoch, number }
}

pub fn build_committee(epoch: Epoch, ids: Range<u16>) -> Committee {
    let members = vidalia_governance::testing::derive_genesis(ids.end).operators;
    let members = Vec::from_iter(
        members
            .into_iter()
            .filter(|member| member.id >= OperatorId(ids.start)),
    );
    Committee { epoch, members }
}

/// Returns the first block of `id`. The rules read no height and no hash.
fn build_block(id: RestartId) -> Block {
    let document = RestartDocument {
        epoch: id.epoch,
        number: id.number,
        ..RestartDocument::default()
    };
    document.build_block()
}

fn build_position(id: RestartId) -> ChainPosition {
    ChainPosition {
        epoch: id.epoch,
        height: Height(1),
        round: build_block(id).round,
        ..ChainPosition::default()
    }
}

thread_local! {
    /// Both epochs have the same members.
    static COMMITTEES: [Committee; 2] = [1, 2].map(|epoch| build_committee(Epoch(epoch), 0..4));
}

#[derive(Clone, Hash)]
pub struct Member {
    pub guard: ChainGuard,
    pub signed: SignedBlock,
    /// The consensus epoch at which its log ends, if it has one.
    pub data_id: Option<RestartId>,
    /// The number in `restart.public`, or 0.
    recorded_number: u16,
    /// Bit `n` stands for document `n`.
    endorsed_bits: u8,
    applied_bits: u8,
}

impl Member {
    pub fn new() -> Self {
        let signed = SignedBlock::new(&build_block(build_id(0)), BlockHash::default());
        let mut member = Self {
            guard: ChainGuard::new(signed, None),
            signed,
            data_id: Some(build_id(0)),
            recorded_number: 0,
            endorsed_bits: 0,
            applied_bits: 0,
        };
        member.start_process();
        member
    }

    pub fn has_endorsed(&self, number: u16) -> bool {
        self.endorsed_bits >> number & 1 == 1
    }

    pub fn has_applied(&self, number: u16) -> bool {
        self.applied_bits >> number & 1 == 1
    }

    /// Returns the latest consensus epoch that it has endorsed or reached.
    pub fn get_last_id(&self) -> RestartId {
        (self.signed.get_restart_id())
            .max(build_id(self.recorded_number))
            .max(self.data_id.unwrap_or_default())
    }

    pub fn may_sign_handover(&self, number: u16) -> bool {
        let id = build_id(number);
        self.data_id == Some(id) && self.signed.get_restart_id() == id && self.get_last_id() == id
    }

    pub fn set_committee(&mut self, epoch: Epoch) {
        COMMITTEES.with(|committees| self.guard.set_committee(&committees[epoch.0 as usize - 1]));
    }

    pub fn start_process(&mut self) {
        let endorsed = (self.recorded_number > 0).then(|| EndorsedRestart {
            id: build_id(self.recorded_number),
            base_height: Height(0),
        });
        self.guard = ChainGuard::new(self.signed, endorsed);
        self.guard.record_entered_epoch(self.signed.epoch);
        self.set_committee(self.signed.epoch);
        if let Some(position) = self.data_id.map(build_position) {
            self.guard.load_state(&position, &Exclusions::default());
            self.guard.handle_epoch_start(&position);
        }
    }

    fn record_block(&mut self, id: RestartId) {
        self.signed = SignedBlock::new(&build_block(id), BlockHash::default());
        self.data_id = self.data_id.map(|_| id);
        self.applied_bits |= u8::from(id.number > 0) << id.number;
    }

    pub fn try_endorse(&mut self, number: u16) -> Option<()> {
        (self.data_id.is_some() && build_id(number) > self.get_last_id()).then(|| {
            self.recorded_number = number;
            self.endorsed_bits |= 1 << number;
        })
    }

    pub fn try_apply(&mut self, number: u16) -> Option<()> {
        let id = build_id(number);
        (id > self.signed.get_restart_id() && self.data_id <= Some(id)).then(|| {
            self.recorded_number = self.recorded_number.max(number);
            self.record_block(id);
        })
    }

    /// Commits the first block of `id` in the running process.
    fn commit_block(&mut self, id: RestartId) {
        self.guard
            .handle_commit(&build_block(id), BlockHash::default());
        self.data_id = Some(id);
    }

    /// Makes the last committed block the signed block, which a member that abstains defers.
    pub fn try_record_commit(&mut self) -> Option<()> {
        let id = (self.data_id).filter(|id| *id > self.signed.get_restart_id())?;
        self.record_block(id);
        self.guard.finish_write(self.signed);
        Some(())
    }

    pub fn try_follow(&mut self, number: u16) -> Option<()> {
        let id = build_id(number);
        (self.data_id? < id && self.guard.may_follow_restart(id)).then(|| self.commit_block(id))
    }

    /// Enters the next epoch by the handover under restart `number`.
    pub fn try_switch(&mut self, number: u16) -> Option<()> {
        (self.data_id? == build_id(number)).then_some(())?;
        self.set_committee(NEXT_EPOCH_ID.epoch);
        self.guard
            .handle_epoch_start(&build_position(NEXT_EPOCH_ID));
        self.commit_block(NEXT_EPOCH_ID);
        self.try_record_commit()
    }
}
