//! The rules by which a committee ends its epoch (`docs/protocol/handover.md`).
//!
//! Invariant: if a quorum has signed the [`Handover`] of a final block, no restart that abandons
//! that block commits a further one.
//!
//! 1. A member signs a handover only while its signed block is that final block, under the restart
//!    number of that record, and only if it has endorsed no later document.
//! 2. While its signed block is a final block, it endorses only documents with that base.
//! 3. A later restart that a quorum has endorsed replaces that record.

use vidalia_types::{
    Block, Handover, Height, Period, QuorumCertificate, RestartDocument, RestartId,
};

use crate::{ChainGuard, SignedBlock, chain_guard::SignedBlockRelation};

impl SignedBlock {
    /// Returns the record of the final `block`. It has the restart number of `commit`, which is
    /// later than the block's if a restart document has made that certificate.
    pub fn from_final_commit(block: &Block, commit: &QuorumCertificate) -> Self {
        Self {
            round: commit.data.parent_round,
            ..Self::new(block, commit.data.block_hash)
        }
    }

    /// Returns the record of an applied `document`: its restart block, or else its final base.
    pub fn from_document(document: &RestartDocument) -> Self {
        let (vote, block) = (document.build_vote(), document.build_block());
        let record = Self::new(&block, vote.block_hash);
        match document.is_base_final {
            // The endorsements do not cover the timestamp, so the record allows no period.
            true => Self {
                height: vote.height,
                round: vote.parent_round,
                period: Period(0),
                ..record
            },
            false => record,
        }
    }
}

impl ChainGuard {
    /// Returns whether the operator has endorsed or reached a restart after `id`.
    fn knows_later_restart(&self, id: RestartId) -> bool {
        self.endorsed.is_some_and(|endorsed| endorsed.id > id) || self.chain.restart_id > id
    }

    /// Returns whether the operator may vote for a final block in a view of `view_id`. The child of
    /// a restart block cancels the ceremony, so readiness counts only once that child is executed.
    pub fn may_vote_for_final_block(&self, view_id: RestartId) -> bool {
        let round = self.chain.executed_round;
        !round.is_restart() && RestartId::from_view(view_id.epoch, round.view) >= view_id
    }

    /// Returns whether the committed final `block` must become the signed block. The caller must
    /// know that the operator has forgotten no vote and no endorsement.
    pub fn should_record_final_block(&self, block: &SignedBlock) -> bool {
        let get_order = |block: &SignedBlock| (block.get_restart_id(), block.height);
        !self.is_halted()
            && !self.knows_later_restart(block.get_restart_id())
            && get_order(block) > get_order(&self.durable)
    }

    /// Returns the handover that the operator may sign, under the same condition and with a witness.
    pub fn find_handover(&self) -> Option<Handover> {
        let (block, id) = (self.durable, self.durable.get_restart_id());
        (block.is_final
            && !self.is_halted()
            && !self.knows_later_restart(id)
            && self.find_witness_restriction().is_none())
        .then_some(Handover {
            id,
            height: block.height,
            hash: block.hash,
        })
    }

    /// Returns the height of the final block whose handover the operator may have signed, if
    /// `document` abandons it. A declared loss does not lift that refusal.
    pub fn find_abandoned_final_height(&self, document: &RestartDocument) -> Option<Height> {
        let block = self.durable;
        (block.is_final
            && block.epoch == document.epoch
            && !(document.is_base_final && document.base_hash == block.hash))
            .then_some(block.height)
    }

    /// Records that the chain has reached consensus epoch `id` at `height`. If that shows a restart
    /// in place of the signed final block, its endorsers have ruled out the handover.
    pub(crate) fn check_final_block(&mut self, id: RestartId, height: Height) {
        let block = self.durable;
        if block.is_final
            && id > block.get_restart_id()
            && (id.epoch == block.epoch || height < block.height)
        {
            self.chain.relation = SignedBlockRelation::Lost;
        }
    }
}
