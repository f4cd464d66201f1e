//! Abbreviates a proposal for a recipient that holds its batches, and restores it there.

use std::sync::Arc;

use vidalia_types::{BatchReference, Block, BlockHash};

use crate::{
    Body,
    context::Context,
    lanes::Lanes,
    peers::Peers,
    proposal::{Abbreviation, Proposal},
};

impl Proposal {
    /// Sends this complete proposal to every member, without the digests of the batches that the
    /// member reports to hold. A silent member is assumed to hold all. A sequence does not
    /// identify a batch of a lane that has forked.
    pub(crate) fn send_abbreviated(
        &self,
        context: &mut Context,
        now_ms: u64,
        (lanes, peers): (&Lanes, &Peers),
        block_hash: BlockHash,
    ) {
        let find_slot = |reference: &BatchReference| {
            let index = context.committee.find_index(reference.lane)?;
            let lane = Some(&lanes.lanes[index]).filter(|lane| !lane.has_forked())?;
            let mut slots = lane.iterate_held();
            let (sequence, _) =
                slots.find(|(_, slot)| slot.batch.get_digest() == reference.digest)?;
            Some((index, sequence))
        };
        let slots = Vec::from_iter(self.block.batches.iter().map(find_slot));
        if slots.iter().all(Option::is_none) {
            return context.broadcast_message(Body::Proposal(self.clone()));
        }
        let own_member = context.own_member;
        for member in (0..context.get_member_count()).filter(|member| Some(*member) != own_member) {
            let is_silent = peers.get_silence_ms(now_ms, member) > context.timing.timeout_ms;
            let abbreviate_slot = |slot: &Option<(usize, u64)>| {
                let (lane, sequence) = (*slot)?;
                (is_silent || peers.get_progress(member)?.held_sequences[lane] >= sequence)
                    .then_some(sequence as u8)
            };
            let abbreviation = Some(Box::new(Abbreviation {
                block_hash,
                sequences: slots.iter().map(abbreviate_slot).collect(),
            }));
            let proposal = Self {
                abbreviation,
                ..self.clone()
            };
            context.send_message(member, Body::Proposal(proposal));
        }
        context.send_to_followers(Body::Proposal(self.clone()));
    }
}

impl Abbreviation {
    /// Returns `block` with the omitted digests taken from `lanes`, if that gives `block_hash`.
    pub(crate) fn restore_block(
        &self,
        context: &Context,
        lanes: &Lanes,
        mut block: Arc<Block>,
    ) -> Option<Arc<Block>> {
        let references = Arc::make_mut(&mut block).batches.iter_mut();
        for (reference, low_byte) in references.zip(&self.sequences) {
            if let Some(low_byte) = low_byte {
                let lane = &lanes.lanes[context.committee.find_index(reference.lane)?];
                let distance = low_byte.wrapping_sub(lane.committed_sequence as u8);
                let slot = lane.get_slot(lane.committed_sequence + u64::from(distance))?;
                reference.digest = slot.batch.get_digest();
            }
        }
        (block.compute_hash(&context.local.registry_id) == self.block_hash).then_some(block)
    }
}
