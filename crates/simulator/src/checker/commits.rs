//! Which heights are committed, judged from the votes that operators have signed and not from any
//! operator's certificates or commit rule.

use std::collections::{BTreeMap, BTreeSet};

use vidalia_consensus::{CONSENSUS_DST, Statement};
use vidalia_crypto::BlsSecretKey;
use vidalia_types::{Epoch, Height, RegistryId, decode};

#[derive(Default)]
pub(super) struct Commits {
    /// The size of each epoch's committee, from the first message that leaves in it.
    pub member_counts: BTreeMap<Epoch, usize>,
    /// The keys that have signed each vote.
    signers: BTreeMap<Vec<u8>, BTreeSet<[u8; 32]>>,
    /// `None` until the run's first commit, because earlier votes are not known.
    pub height: Option<Height>,
}

impl Commits {
    pub fn record_signature(&mut self, key: &BlsSecretKey, dst: &[u8], message: &[u8]) {
        if dst == CONSENSUS_DST
            && let Ok((_, epoch, Statement::Vote(vote))) =
                decode::<(RegistryId, Epoch, Statement)>(message)
            && (
                vote.parent_round.view,
                vote.parent_round.index.wrapping_add(1),
            ) == (vote.round.view, vote.round.index)
        {
            let signers = self.signers.entry(message.to_vec()).or_default();
            signers.insert(*key.to_bytes());
            if (self.member_counts.get(&epoch)).is_some_and(|count| signers.len() > count * 2 / 3) {
                // A vote after a final block names that block again.
                let parent_height = vote.height.0 - u64::from(vote.block_hash != vote.parent_hash);
                self.height = self.height.max(Some(Height(parent_height)));
            }
        }
    }
}
