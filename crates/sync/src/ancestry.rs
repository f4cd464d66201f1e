//! Places a snapshot in the registry's chain before it is fetched: it is no lost state, and the
//! operator's own block is its ancestor.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_consensus::verify_certificate;
use vidalia_guard::{RestartBound, is_snapshot_confirmation};
use vidalia_ledger::Manifest;
use vidalia_storage::{LogReader, StorageResult, ignore_unreadable};
use vidalia_types::{
    BlockHash, BlockRecord, Height, OperatorId, QuorumCertificate, RegistryId, RestartId,
    StateRoot, Tally, encode,
};

use crate::{
    Item,
    backfill::{Context, Survey, decode_list},
    record_proof::RecordProof,
};

/// Time for which a check waits for the members beyond a quorum.
const SURVEY_WAIT_MS: u64 = 2_000;

/// What a member's log has at one height, and where it ends. A member without a log makes no claim.
#[derive(BorshSerialize, BorshDeserialize)]
struct StateClaim {
    root: Option<StateRoot>,
    reached_id: RestartId,
    /// The certificate of the first final block above that height.
    handover: Option<QuorumCertificate>,
}

/// Returns the certificate of the first final block above `height`, if the log has executed it.
fn read_handover(log: &LogReader, height: Height) -> StorageResult<Option<QuorumCertificate>> {
    let read_block =
        |height| ignore_unreadable(log.read_block(Height(height))).map(Option::flatten);
    let mut heights = height.0.saturating_add(1)..log.get_executed_height().0 + 1;
    let Some((first, _)) = read_block(heights.start)? else {
        return Ok(None);
    };
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        match read_block(middle)? {
            Some((block, _)) if block.epoch > first.epoch => heights.end = middle,
            Some((block, certificate)) if block.is_final => return Ok(certificate),
            _ => heights.start = middle + 1,
        }
    }
    Ok(None)
}

/// Returns the response for `Item::StateClaim`. The log of a loaded snapshot starts above it, so
/// the root is that of the next record.
///
/// A log that ends before both that record and `remembered_id` has lost what the operator knew of
/// the snapshot, so it makes no claim, like an empty one.
pub(crate) fn read_state_claim(
    log: &LogReader,
    height: Height,
    remembered_id: RestartId,
) -> StorageResult<Option<Vec<u8>>> {
    let next = log.read_execution(Height(height.0.saturating_add(1)))?;
    // An operator without a state cannot execute the restart block that it has applied.
    let last = log.read_block(log.get_last_height())?;
    let handover = read_handover(log, height)?;
    let claim = last.map(|(last, _)| StateClaim {
        root: next.map(|next| next.digest.record.parent_state_root),
        reached_id: match last.is_final {
            true => RestartId::from_epoch(last.epoch.get_next()),
            false => last.get_restart_id(),
        },
        handover,
    });
    let executed_height = log.get_executed_height();
    let claim = claim.filter(|claim| {
        executed_height > height
            || (executed_height > Height(0) && claim.reached_id >= remembered_id)
    });
    Ok(claim.map(|claim| encode(&vec![claim])))
}

/// Returns whether `responses` have a holder, and a quorum of holders and members without a claim.
/// After the loss of most disks, the only copy of the data must suffice.
fn is_only_copy(
    responses: &Tally<Vec<StateClaim>>,
    is_holder: impl Fn(&StateClaim) -> bool,
) -> bool {
    (responses.iterate_values()).any(|(_, claims)| claims.iter().any(&is_holder))
        && (responses.count_matching(|claims| claims.iter().all(&is_holder))).has_quorum()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Placement {
    Accepted,
    /// The snapshot precedes the `RestartBound`, and too few members have it in their chain.
    Unconfirmed,
    /// The snapshot is of the registry's chain, which has another block than the own one.
    Conflicting,
}

/// The questions to the members about one snapshot.
#[derive(Default)]
pub(crate) struct AncestryCheck {
    claims: Option<Survey<StateClaim>>,
    proofs: Option<Survey<RecordProof>>,
    /// The members whose handover has been verified, which limits each to one signature check.
    checked_members: BTreeSet<OperatorId>,
    has_handover: bool,
}

impl AncestryCheck {
    pub(crate) fn handle_response(&mut self, peer: OperatorId, item: Item, bytes: &[u8]) {
        match (item, &mut self.claims, &mut self.proofs) {
            (Item::StateClaim(_), Some(claims), _) => {
                claims.record_response(peer, item, decode_list(bytes).unwrap_or_default())
            }
            (Item::RecordProof { .. }, _, Some(proofs)) => {
                proofs.record_response(peer, item, decode_list(bytes).unwrap_or_default())
            }
            _ => {}
        }
    }

    /// Returns `None` while the members' answers do not place the snapshot of `manifest`.
    pub(crate) fn poll_placement(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        bound: Option<RestartBound>,
        own_block: Option<(Height, BlockHash)>,
    ) -> Option<Placement> {
        if !self.poll_confirmation(context, manifest, bound)? {
            return Some(Placement::Unconfirmed);
        }
        let heights = Height(1)..=manifest.summary.height;
        let Some((height, hash)) = own_block.filter(|(height, _)| heights.contains(height)) else {
            return Some(Placement::Accepted);
        };
        Some(match self.poll_record(context, manifest, height)? {
            Some(record) if record.block_hash != hash => Placement::Conflicting,
            _ => Placement::Accepted,
        })
    }

    /// Returns whether the snapshot is within `bound`, or an honest member's chain leads from it there.
    /// Without a `bound`, a handover of the snapshot's consensus epoch also confirms it.
    fn poll_confirmation(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        bound: Option<RestartBound>,
    ) -> Option<bool> {
        let (position, root) = (&manifest.position, manifest.summary.compute_root());
        let id = RestartId::from_view(position.epoch, position.round.view);
        if let Some(bound) = bound.filter(|bound| id >= bound.min_id) {
            return bound.contains_id(id).then_some(true);
        }
        // No restart abandons an ancestor of a handover, after which the committee may have left.
        let min_id = bound.map_or(RestartId::from_epoch(id.epoch.get_next()), |bound| {
            bound.min_id
        });
        let claims = (self.claims)
            .get_or_insert_with(|| Survey::new(context, Item::StateClaim(position.height)));
        claims.send_due_requests(context);
        let is_holder = |claim: &StateClaim| claim.root == Some(root) && claim.reached_id >= min_id;
        let responses = &claims.responses;
        if (responses.count_matching(|claims| claims.iter().any(is_holder))).has_honest_member() {
            return Some(true);
        }
        if bound.is_none() {
            return self
                .poll_handover(context, &manifest.summary.registry_id, id)
                .then_some(true);
        }
        let is_only_copy = is_only_copy(responses, is_holder);
        (is_only_copy || claims.is_finished(context, SURVEY_WAIT_MS)).then_some(is_only_copy)
    }

    /// Returns whether a claim has a valid handover of consensus epoch `id`.
    fn poll_handover(
        &mut self,
        context: &Context,
        registry_id: &RegistryId,
        id: RestartId,
    ) -> bool {
        let (scheme, committee) = (&*context.verifier.scheme, context.committee);
        let mut responses =
            (self.claims.iter()).flat_map(|claims| claims.responses.iterate_values());
        self.has_handover = self.has_handover
            || responses.any(|(member, claims)| {
                (claims.first().and_then(|claim| claim.handover)).is_some_and(|handover| {
                    is_snapshot_confirmation(&handover.data, committee.epoch, id)
                        && self.checked_members.insert(member)
                        && verify_certificate(scheme, committee, registry_id, &handover)
                })
            });
        self.has_handover
    }

    /// Returns the snapshot's record at `height`. It is `Some(None)` if a quorum lacks the leaves,
    /// as after pruning by release 0.2.0.
    fn poll_record(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        height: Height,
    ) -> Option<Option<BlockRecord>> {
        if let Some(record) = (manifest.window_blocks.iter()).find(|record| record.height == height)
        {
            return Some(Some(*record));
        }
        let (last, tree) = (manifest.summary.height, &manifest.summary.blocks);
        let proofs = (self.proofs)
            .get_or_insert_with(|| Survey::new(context, Item::RecordProof { height, last }));
        proofs.send_due_requests(context);
        let proof = (proofs.responses.iterate_values()).find_map(|(_, proofs)| {
            proofs
                .first()
                .filter(|proof| proof.verify_path(height, tree))
        });
        (proof.is_some() || proofs.is_finished(context, SURVEY_WAIT_MS))
            .then_some(proof.map(|proof| proof.record))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vidalia_consensus::{CONSENSUS_DST, Statement};
    use vidalia_crypto::{Bls, SignatureScheme};
    use vidalia_governance::testing::{derive_genesis, derive_group_secret, derive_vote_key};
    use vidalia_types::{Committee, Epoch, Handover, Multisignature, Queue, Round, View, VoteData};

    use super::*;
    use crate::{offers::CheckpointVerifier, worker::Worker};

    const EPOCH: Epoch = Epoch(2);

    fn build_handover(number: u16) -> VoteData {
        let id = RestartId {
            epoch: EPOCH,
            number,
        };
        let (height, hash) = (Height(9), BlockHash([1; 32]));
        Handover { id, height, hash }.build_vote()
    }

    /// Returns whether one claim with a quorum's certificate of `data` confirms a snapshot of `id`.
    fn is_confirmed_by(data: VoteData, id: RestartId) -> bool {
        let registry_id = RegistryId::default();
        let message = Statement::Vote(data).build_message(&registry_id, EPOCH);
        let signatures = [1, 2, 3].map(|signer| {
            Bls.sign(
                &derive_vote_key(OperatorId(signer)),
                CONSENSUS_DST,
                &message,
            )
        });
        let votes = Multisignature {
            signers: 0b1110,
            signature: Bls.aggregate(&signatures).unwrap(),
        };
        let claim = StateClaim {
            root: None,
            reached_id: RestartId::from_epoch(EPOCH.get_next()),
            handover: Some(QuorumCertificate { data, votes }),
        };
        let (operator, group_key) = (OperatorId(0), derive_group_secret().get_public_key());
        let context = Context {
            now_ms: 0,
            operator,
            committee: &Committee {
                epoch: EPOCH,
                members: derive_genesis(4).operators,
            },
            former_source: None,
            verifier: &CheckpointVerifier::new(Arc::new(Bls), &group_key).unwrap(),
            worker: &mut Worker::new(Queue::Transfer, operator, [0; 32]),
        };
        let item = Item::StateClaim(Height(5));
        let mut check = AncestryCheck {
            claims: Some(Survey::new(&context, item)),
            ..AncestryCheck::default()
        };
        check.handle_response(OperatorId(1), item, &encode(&vec![claim]));
        check.poll_handover(&context, &registry_id, id)
    }

    #[test]
    fn accept_only_copy_only_if_a_member_claims_it() {
        let committee = Committee {
            epoch: EPOCH,
            members: derive_genesis(4).operators,
        };
        let root = Some(StateRoot([1; 32]));
        let build_claim = |is_holder: bool| StateClaim {
            root: root.filter(|_| is_holder),
            reached_id: RestartId::from_epoch(EPOCH),
            handover: None,
        };
        // `None` is a response without a claim.
        for (claims, expected) in [
            (&[None, None, Some(true)][..], true),
            (&[None, None, None], false),
            (&[None, None, None, Some(false)], false),
            (&[None, Some(true), Some(false)], false),
        ] {
            let values = (claims.iter()).map(|claim| Vec::from_iter(claim.map(build_claim)));
            let responses = committee.tally_values((0..4).map(OperatorId).zip(values));
            let actual = is_only_copy(&responses, |claim| claim.root == root);
            assert_eq!(actual, expected, "{claims:?}");
        }
    }

    #[test]
    fn confirm_snapshot_only_by_a_handover_of_its_own_epoch_and_restart_number() {
        let id = RestartId {
            epoch: EPOCH,
            number: 1,
        };
        let verdicts = [0, 1, 2].map(|number| is_confirmed_by(build_handover(number), id));
        assert_eq!(verdicts, [false, true, false]);
        let earlier_id = RestartId {
            epoch: Epoch(1),
            ..id
        };
        assert!(!is_confirmed_by(build_handover(1), earlier_id));
        let round = Round {
            view: View(1 << 48),
            index: 1,
        };
        let commit = VoteData::from_last_block(round, Height(9), BlockHash([1; 32]));
        assert_eq!(commit.get_restart_id(EPOCH), id);
        assert!(!is_confirmed_by(commit, id));
    }
}
