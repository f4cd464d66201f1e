//! One honest member: the production `ChainGuard`, the chain in its log, and what it has released.

use vidalia_guard::{
    ChainGuard, EndorsedRestart, Restriction, SignedBlock, is_snapshot_confirmation,
};
use vidalia_types::{
    Block, BlockHash, ChainPosition, Epoch, Exclusions, Handover, Height, Period,
    QuorumCertificate, RestartDocument, RestartId, Round, View, VoteData, limits::PERIOD_MS,
};

use crate::{Model, Mutation};

const EPOCH: Epoch = Epoch(1);
/// Every log has the blocks up to this height. The final block is two above it.
const COMMON_HEIGHT: Height = Height(9);
const FINAL_HEIGHT: Height = Height(11);
const FINAL_HASH: BlockHash = BlockHash([1; 32]);
const PERIOD: Period = Period(100);

/// A restart document, which has the final block as its base or abandons it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Document {
    pub number: u16,
    pub is_base_final: bool,
}

impl Document {
    pub fn get_bit(self) -> u16 {
        1 << (2 * self.number + u16::from(self.is_base_final))
    }

    fn build_content(self, model: &Model) -> RestartDocument {
        let mut document = RestartDocument {
            epoch: EPOCH,
            number: self.number,
            base_height: Height(FINAL_HEIGHT.0 - 1),
            timestamp_ms: PERIOD.0 * PERIOD_MS,
            activates: true,
            is_base_final: self.is_base_final,
            ..RestartDocument::default()
        };
        if self.is_base_final {
            (document.base_height, document.base_hash) = (FINAL_HEIGHT, FINAL_HASH);
        } else if model.has_loss {
            (document.base_height, document.lost_height) = (COMMON_HEIGHT, FINAL_HEIGHT);
            document.excluded_periods = PERIOD..PERIOD.get_next();
        }
        document
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    /// Receives the commit of the final block under this restart number, and records it if it may.
    ReceiveFinalCommit(u16),
    /// Commits a restart block by catch-up, perhaps while the write of that record is in progress.
    FollowRestart {
        document: Document,
        is_writing_final_block: bool,
    },
    RecordRestart,
    Endorse(Document),
    Apply(Document),
    /// The process starts again, with or without its data.
    Crash {
        loses_data: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    guard: ChainGuard,
    /// The document in `restart.public`.
    record: Option<Document>,
    /// The document whose restart block ends the log.
    logged: Option<Document>,
    /// The union of `Document::get_bit`.
    pub endorsements: u16,
    /// Bit `n` is a signature on the handover under restart number `n`.
    pub handovers: u16,
    /// Bit `n` is a vote for a child of the restart block of number `n`.
    pub votes: u16,
}

fn build_final_commit(number: u16) -> VoteData {
    let view = View(u64::from(number) << 48);
    VoteData::from_last_block(Round { view, index: 1 }, FINAL_HEIGHT, FINAL_HASH)
}

/// Returns whether the commit of the final block, or a handover whose restart number is a bit of
/// `handover_bits`, confirms the snapshot of that block's parent.
pub fn is_snapshot_confirmed(model: &Model, handover_bits: u16) -> bool {
    let build_id = |number| RestartId {
        epoch: EPOCH,
        number,
    };
    let build_handover = |number| {
        let (id, height, hash) = (build_id(number), FINAL_HEIGHT, FINAL_HASH);
        Handover { id, height, hash }.build_vote()
    };
    let commit = match model.mutation {
        Some(Mutation::CommitConfirmsSnapshot) => build_handover(0),
        _ => build_final_commit(0),
    };
    let numbers = (0..=model.document_count).filter(|number| handover_bits >> number & 1 == 1);
    let mut votes = numbers.map(build_handover).chain([commit]);
    votes.any(|vote| {
        let snapshot_id = match model.mutation {
            Some(Mutation::LaterHandoverConfirmsSnapshot) => vote.get_restart_id(EPOCH),
            _ => build_id(0),
        };
        is_snapshot_confirmation(&vote, EPOCH, snapshot_id)
    })
}

/// Returns the record of the final block for its commit under restart `number`.
fn build_final_record(number: u16) -> SignedBlock {
    let block = Block {
        height: FINAL_HEIGHT,
        timestamp_ms: PERIOD.0 * PERIOD_MS,
        is_final: true,
        epoch: EPOCH,
        ..RestartDocument::default().build_block()
    };
    let commit = QuorumCertificate {
        data: build_final_commit(number),
        ..QuorumCertificate::default()
    };
    SignedBlock::from_final_commit(&block, &commit)
}

fn build_common_position() -> ChainPosition {
    ChainPosition {
        epoch: EPOCH,
        height: COMMON_HEIGHT,
        ..ChainPosition::default()
    }
}

impl Member {
    pub fn new(model: &Model) -> Self {
        let mut member = Self {
            guard: ChainGuard::new(SignedBlock::default(), None),
            record: None,
            logged: None,
            endorsements: 0,
            handovers: 0,
            votes: 0,
        };
        member.start_process(model, SignedBlock::default());
        member
    }

    /// Returns the latest document in the log or in the signed block.
    pub fn find_reached_document(&self) -> Option<Document> {
        let signed = self.guard.get_signed_block();
        let document = Document {
            number: signed.get_restart_id().number,
            is_base_final: signed.is_final,
        };
        (self.logged).max((document.number > 0).then_some(document))
    }

    pub fn has_final_block(&self) -> bool {
        self.guard.get_signed_block().is_final
    }

    fn start_process(&mut self, model: &Model, signed: SignedBlock) {
        let endorsed = (self
            .record
            .filter(|_| model.mutation != Some(Mutation::SignAfterEndorsing)))
        .map(|record| EndorsedRestart::from(&record.build_content(model)));
        self.guard = ChainGuard::new(signed, endorsed);
        (self.guard).load_state(&build_common_position(), &Exclusions::default());
        self.guard.handle_epoch_start(&build_common_position());
        if let Some(document) = self.logged {
            self.commit_restart(model, document);
        }
    }

    fn commit_restart(&mut self, model: &Model, document: Document) {
        let content = document.build_content(model);
        let (block, hash) = (content.build_block(), content.compute_hash());
        let mut position = build_common_position();
        position.advance_to(&block, hash);
        self.guard.handle_commit(&block, hash);
        (self.guard).handle_execution(
            &position,
            &Exclusions(Vec::from_iter(block.find_exclusion())),
        );
        self.logged = Some(document);
    }

    /// Restates the checks of `StoppedOperator` that precede those of the guard.
    fn endorse_document(&mut self, model: &Model, document: Document) -> Option<()> {
        let (reached, signed) = (self.find_reached_document(), self.guard.get_signed_block());
        let is_next = self
            .record
            .max(reached)
            .is_none_or(|last| last.number < document.number);
        let keeps_restart = !document.is_base_final
            || reached.is_none_or(|reached| reached.is_base_final)
            || model.mutation == Some(Mutation::AbandonRestartBlock);
        let ignores_guard = match model.mutation {
            Some(Mutation::LossOverridesFinalBlock) => model.has_loss,
            mutation => mutation == Some(Mutation::EndorseDespiteFinalBlock),
        };
        let content = document.build_content(model);
        let is_allowed =
            ignores_guard || self.guard.find_abandoned_final_height(&content).is_none();
        (is_next && keeps_restart && is_allowed).then_some(())?;
        self.record = Some(document);
        self.endorsements |= document.get_bit();
        if document.is_base_final && model.mutation == Some(Mutation::EndorsementIsHandover) {
            self.handovers |= 1 << document.number;
        }
        self.start_process(model, signed);
        Some(())
    }

    /// The administrator first moves aside a log with an abandoned block.
    fn apply_document(&mut self, model: &Model, document: Document) -> Option<()> {
        let keeps_final_block = model.mutation == Some(Mutation::NeverReplaceFinalBlock)
            && self.has_final_block()
            && !document.is_base_final;
        (self.find_reached_document() <= Some(document) && !keeps_final_block).then_some(())?;
        self.record = self.record.max(Some(document));
        self.logged = (!document.is_base_final).then_some(document);
        self.start_process(
            model,
            SignedBlock::from_document(&document.build_content(model)),
        );
        Some(())
    }

    /// A restart block that descends from another is left to the model of consensus.
    fn may_follow_restart(&self, model: &Model, document: Document) -> bool {
        let reached = self.find_reached_document();
        self.logged.is_none()
            && self.record.max(reached) <= Some(document)
            && reached.is_none_or(|reached| reached.is_base_final || reached == document)
            && model.mutation != Some(Mutation::NeverReplaceFinalBlock)
    }

    fn may_record_final_block(&self, number: u16) -> bool {
        self.logged.is_none()
            && self
                .guard
                .should_record_final_block(&build_final_record(number))
    }

    /// Returns the member after `event`, once it has released all that its guard then allows.
    pub fn apply_event(&self, model: &Model, event: Event) -> Option<Self> {
        let mut next = self.clone();
        match event {
            Event::ReceiveFinalCommit(number) => {
                self.may_record_final_block(number).then_some(())?;
                match model.mutation {
                    Some(Mutation::SignBeforeRecord) => next.handovers |= 1 << number,
                    _ => next.guard.finish_write(build_final_record(number)),
                }
            }
            Event::FollowRestart {
                document,
                is_writing_final_block,
            } => {
                self.may_follow_restart(model, document).then_some(())?;
                next.commit_restart(model, document);
                if is_writing_final_block {
                    self.may_record_final_block(0).then_some(())?;
                    next.guard.finish_write(build_final_record(0));
                }
            }
            Event::RecordRestart => {
                self.logged?;
                (next.guard).finish_write(self.guard.find_unrecorded_block(false, true)?)
            }
            Event::Endorse(document) => next.endorse_document(model, document)?,
            Event::Apply(document) => next.apply_document(model, document)?,
            Event::Crash { loses_data } => {
                next.logged.take_if(|_| loses_data);
                let is_restored = loses_data
                    && model.mutation == Some(Mutation::ForgetFinalBlock)
                    && self.has_final_block();
                let signed = Some(self.guard.get_signed_block()).filter(|_| !is_restored);
                next.start_process(model, signed.unwrap_or_default());
            }
        }
        next.release_signatures(model);
        Some(next)
    }

    fn release_signatures(&mut self, model: &Model) {
        if let Some(handover) = self.guard.find_handover() {
            assert_eq!((handover.height, handover.hash), (FINAL_HEIGHT, FINAL_HASH));
            self.handovers |= match model.mutation {
                Some(Mutation::NoRestartNumber) => 1,
                _ => 1 << handover.id.number,
            };
        }
        if let Some(Document { number, .. }) = self.logged {
            let restrictions = self.guard.list_restrictions(RestartId {
                epoch: EPOCH,
                number,
            });
            let blocking = [Restriction::RestartPending, Restriction::ConflictingChain];
            if !blocking
                .iter()
                .any(|restriction| restrictions.contains(restriction))
            {
                self.votes |= 1 << number;
            }
        }
    }

    /// Returns whether the member has halted, or waits for a final block that its chain has abandoned.
    pub fn is_stuck(&self) -> bool {
        self.guard.is_halted() || (self.logged.is_some() && !self.guard.has_reached_signed_block())
    }
}
