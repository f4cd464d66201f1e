//! Inspects the directories of an operator that does not run, and endorses and applies documents.

use std::{ops::RangeInclusive, sync::Arc};

use vidalia_ceremony::OperatorSecrets;
use vidalia_consensus::verify_certificate;
use vidalia_crypto::SignatureScheme;
use vidalia_guard::{ChainGuard, select_vote_state};
use vidalia_ledger::LedgerContext;
use vidalia_storage::{ArchiveStore, BlockLog, FileSystem, Record, Recovered};
use vidalia_types::{
    Committee, ComplaintCertificate, FileVersion, Height, Period, QuorumCertificate, RegistryId,
    RestartDocument, RestartId, SafetyState, limits::MAX_EXPIRY_MS,
};

use super::{
    endorsement::{combine_endorsements, sign_endorsement},
    error::{RestartError, RestartResult},
    files::{Endorsement, OperatorReport, RestartFile, UNKNOWN_HEIGHT},
    local_chain::{LocalChain, discard_abandoned_snapshots},
    record::write_restart_record,
};
use crate::{
    SignedBlock,
    known_committee::CommitteeFile,
    lost_addresses::store_lost_addresses,
    signed_block::SignedBlockFile,
    witness::reconcile_witness,
    witness_record::{WitnessRecord, WitnessStore},
};

/// Most numbers that one document may use up. Those of documents without a quorum are skipped.
const MAX_NUMBER_STEP: u64 = 16;

/// An operator whose directories no process uses.
pub struct StoppedOperator {
    registry_id: RegistryId,
    context: LedgerContext,
    scheme: Arc<dyn SignatureScheme>,
    secrets_directory: Arc<dyn FileSystem>,
    secrets: OperatorSecrets,
    log: BlockLog,
    recovered: Recovered,
    chain: LocalChain,
    committee: Committee,
    committee_file: CommitteeFile,
    signed_block_file: SignedBlockFile,
    witness: Arc<dyn WitnessStore>,
    /// The content of `witness` when the operator was opened.
    witnessed: WitnessRecord,
    record: Option<RestartDocument>,
}

fn check_range(field: &'static str, actual: u64, range: RangeInclusive<u64>) -> RestartResult<()> {
    let (minimum, maximum) = (*range.start(), *range.end());
    (range.contains(&actual).then_some(())).ok_or(RestartError::OutOfRange {
        field,
        minimum,
        maximum,
        actual,
    })
}

impl StoppedOperator {
    /// Opens the directories of `context`, the `secrets` directory, the `witness` and the `archive` of
    /// the log.
    pub fn open(
        context: &LedgerContext,
        scheme: Arc<dyn SignatureScheme>,
        secrets: Arc<dyn FileSystem>,
        witness: Arc<dyn WitnessStore>,
        archive: Option<Arc<dyn ArchiveStore>>,
    ) -> RestartResult<Self> {
        let registry_id = context.genesis.compute_registry_id();
        let committee_file = CommitteeFile::open(secrets.clone(), registry_id)?;
        let known = committee_file
            .get_content()
            .and_then(|known| known.epoch.as_ref());
        let committee = known
            .ok_or(RestartError::UnknownCommittee)?
            .committee
            .clone();
        let (signed_block_file, _) = reconcile_witness(&secrets, &witness, registry_id)?;
        signed_block_file.check_integrity()?;
        let (log, recovered) =
            BlockLog::open(context.data.clone(), context.bulk.clone(), registry_id)?;
        let witnessed =
            witness.update_record(&|record| record.merge_unwitnessed_log(recovered.safety))?;
        if let Some(store) = archive {
            log.get_maintenance().set_archive_store(store);
        }
        Ok(Self {
            secrets: OperatorSecrets::load(&*secrets)?,
            chain: LocalChain::read(context, log.get_reader())?,
            witness,
            signed_block_file,
            record: witnessed.restart_document.clone(),
            witnessed,
            secrets_directory: secrets,
            context: context.clone(),
            registry_id,
            scheme,
            log,
            recovered,
            committee,
            committee_file,
        })
    }

    /// Returns the latest consensus epoch that this operator has reached.
    fn get_reached_id(&self) -> RestartId {
        let epoch_start = RestartId {
            epoch: self.committee.epoch,
            number: 0,
        };
        epoch_start
            .max(self.chain.committed.get_restart_id())
            .max(self.signed_block_file.get_block().get_restart_id())
    }

    /// Returns the latest consensus epoch that this operator has endorsed or reached.
    fn get_latest_id(&self) -> RestartId {
        (self.record.iter().map(RestartDocument::get_id))
            .fold(self.get_reached_id(), RestartId::max)
    }

    /// Returns the height in `signed-block.public`. An unconfirmed operator may have signed more.
    pub fn get_signed_height(&self) -> Height {
        self.signed_block_file.get_block().height
    }

    /// Reports what the operator holds at Unix time `now_ms`.
    pub fn build_report(mut self, now_ms: u64) -> RestartResult<OperatorReport> {
        self.chain.check_state(&self.context)?;
        self.chain.add_voted_blocks(&self.recovered);
        let (id, mut signed) = (self.get_latest_id(), self.signed_block_file.get_block());
        // A restore may have replaced a file that named any block until now.
        if !self.witnessed.is_confirmed {
            let period = Period::from_timestamp(now_ms);
            (signed.height, signed.period) = (UNKNOWN_HEIGHT, signed.period.max(period));
            // An earlier clock may have been ahead.
            let period = period.min(self.witnessed.reported_period.unwrap_or(period));
            self.witness
                .update_record(&|record| record.reported_period = Some(period))?;
        }
        Ok(OperatorReport {
            format_version: FileVersion,
            registry_id: self.registry_id,
            operator: self.secrets.identity.id,
            epoch: id.epoch,
            restart_number: id.number,
            is_vote_log_incomplete: (self.recovered.safety)
                .is_none_or(|safety| safety.is_vote_log_incomplete),
            signed_height: signed.height,
            signed_period: signed.period,
            recorded_height: self.get_signed_height(),
            recorded_hash: signed.hash,
            is_nonmember: (self.committee.find_index(self.secrets.identity.id)).is_none(),
            committed: self.chain.committed,
            certified: self.chain.get_last_block(),
            time_reset: self.chain.find_time_reset(now_ms)?,
            uncommitted_blocks: self.chain.encode_blocks(),
        })
    }

    /// Durably ends the operator's votes and shares before the restart of `file`, and endorses it.
    /// For the same document, it returns the same endorsement again.
    pub fn endorse_document(
        mut self,
        file: &RestartFile,
        now_ms: u64,
    ) -> RestartResult<Endorsement> {
        let document = &file.document;
        if self.record.as_ref() != Some(document) {
            (document.activates.then_some(())).ok_or(RestartError::NoActivation)?;
            self.check_scope(document)?;
            let (latest, operator) = (self.get_latest_id(), self.secrets.identity.id);
            (self.committee.find_index(operator)).ok_or(RestartError::NotMember(operator))?;
            if document.get_id() <= latest {
                return Err(RestartError::Superseded(latest));
            }
            check_range(
                "number",
                document.number.into(),
                1..=u64::from(latest.number) + MAX_NUMBER_STEP,
            )?;
            let guard = ChainGuard::new(self.signed_block_file.get_block(), None);
            if let Some(height) = guard.find_abandoned_final_height(document) {
                return Err(RestartError::OmittedFinalBlock { height });
            }
            self.check_shares(document)?;
            self.check_base(file)?;
            self.check_signed_block(document)?;
            self.check_times(document, now_ms)?;
            self.chain.check_state(&self.context)?;
            let hash = (!self.witnessed.is_confirmed).then(|| document.compute_hash());
            self.witness
                .update_record(&|record| record.confirming_document = hash)?;
        }
        write_restart_record(&*self.secrets_directory, &*self.witness, document)?;
        Ok(sign_endorsement(&*self.scheme, &self.secrets, document))
    }

    fn check_scope(&self, document: &RestartDocument) -> RestartResult<()> {
        if document.registry_id != self.registry_id {
            let (expected, actual) = (self.registry_id, document.registry_id);
            return Err(RestartError::OtherRegistry { expected, actual });
        }
        // No block follows a final base, so nothing can record a loss or a reset.
        if document.is_base_final {
            check_range(
                "excluded_periods.end",
                document.excluded_periods.end.0,
                0..=0,
            )?;
        }
        let (expected, actual) = (self.committee.epoch, document.epoch);
        ((expected == actual).then_some(())).ok_or(RestartError::OtherEpoch { expected, actual })
    }

    /// An operator erases its share at a switch, so it could never sign after an earlier base.
    fn check_shares(&self, document: &RestartDocument) -> RestartResult<()> {
        let epochs = self.secrets.list_share_epochs(&*self.secrets_directory)?;
        match epochs.into_iter().min() {
            Some(share_epoch) if share_epoch > document.epoch && !document.is_base_final => {
                Err(RestartError::ErasedShare {
                    epoch: document.epoch,
                    share_epoch,
                })
            }
            _ => Ok(()),
        }
    }

    /// Extends `chain` to the base, which must be certified and no older than this operator's blocks.
    fn check_base(&mut self, file: &RestartFile) -> RestartResult<()> {
        let (document, chain) = (&file.document, &mut self.chain);
        chain.add_voted_blocks(&self.recovered);
        let (certified, height) = (chain.get_last_block(), chain.committed.height);
        chain.uncommitted.clear();
        if !chain.try_extend_to_base(file)? {
            return Err(match height < document.base_height {
                true => RestartError::MissingBase { height },
                false => RestartError::OmittedBlock { height },
            });
        }
        let base = chain.get_last_block();
        if base.epoch != document.epoch {
            let (expected, actual) = (document.epoch, base.epoch);
            Err(RestartError::OtherEpoch { expected, actual })
        } else if !chain.uncommitted.is_empty()
            && !verify_certificate(
                &*self.scheme,
                &self.committee,
                &self.registry_id,
                &chain.certificate,
            )
        {
            Err(RestartError::InvalidBlocks)
        } else if base < certified && document.lost_height <= base.height {
            Err(RestartError::OmittedBlock {
                height: certified.height,
            })
        } else {
            Ok(())
        }
    }

    /// A signed block below a gap of the log counts as kept: a quorum signed the snapshot above it.
    /// One after a restart that the chain lacks cannot be declared lost with its excluded periods.
    fn check_signed_block(&self, document: &RestartDocument) -> RestartResult<()> {
        let (signed, base) = (
            self.signed_block_file.get_block(),
            self.chain.get_last_block(),
        );
        let is_kept = signed.height <= base.height
            && (self.chain.find_block_hash(signed.height)?).is_none_or(|hash| hash == signed.hash);
        let is_lost = document.covers_lost_block(
            self.chain.committed.get_period(),
            signed.height,
            signed.period,
        );
        let is_declared = self.is_unknown_block_declared(document);
        let has_restart =
            signed.get_restart_id() <= base.get_restart_id() || signed.hash == base.hash;
        if (is_kept || is_lost) && is_declared && has_restart {
            return Ok(());
        }
        Err(RestartError::OmittedBlock {
            height: signed.height,
        })
    }

    /// Returns whether `document` declares lost whatever an unconfirmed operator can have signed.
    /// After a reset it excludes only future periods, so it must resume no earlier than the report.
    fn is_unknown_block_declared(&self, document: &RestartDocument) -> bool {
        let (excluded, signed) = (
            &document.excluded_periods,
            self.signed_block_file.get_block(),
        );
        let first_period = Period::from_timestamp(document.timestamp_ms);
        self.witnessed.is_confirmed
            || self.witnessed.reported_period.is_some_and(|period| {
                document.lost_height == UNKNOWN_HEIGHT
                    && period.max(signed.period) < excluded.end
                    && period.min(excluded.start) <= first_period
            })
    }

    /// Bounds the excluded periods on both sides, so that the drafter cannot stop signing with them.
    fn check_times(&self, document: &RestartDocument, now_ms: u64) -> RestartResult<()> {
        let base = self.chain.get_last_block();
        let (mut first_period, mut last_lost_ms) =
            (base.get_period(), now_ms.max(base.timestamp_ms));
        let mut timestamps_ms = base.timestamp_ms..=base.timestamp_ms;
        let is_reset = document.timestamp_ms < base.timestamp_ms;
        if is_reset {
            let reset = (self.chain.find_time_reset(now_ms)?)
                .ok_or(RestartError::NoTimeJump(first_period))?;
            (first_period, timestamps_ms) = (
                reset.first_period,
                reset.min_timestamp_ms..=reset.timestamp_ms,
            );
            last_lost_ms += reset.timestamp_ms - reset.min_timestamp_ms;
        }
        check_range("timestamp_ms", document.timestamp_ms, timestamps_ms)?;
        let min_end = base.get_period().0 + 1;
        let (start, ends) = if document.lost_height > base.height {
            (
                first_period.0,
                min_end..=Period::from_timestamp(last_lost_ms + MAX_EXPIRY_MS).0,
            )
        } else {
            check_range("lost_height", document.lost_height.0, 0..=0)?;
            if is_reset {
                (first_period.0, min_end..=min_end)
            } else {
                (0, 0..=0)
            }
        };
        check_range(
            "excluded_periods.start",
            document.excluded_periods.start.0,
            start..=start,
        )?;
        check_range(
            "excluded_periods.end",
            document.excluded_periods.end.0,
            ends,
        )
    }

    /// Commits the restart of `file` if `endorsements` are a quorum's. It may be repeated, and only
    /// the first time lets an operator that has lost its votes vote again. Returns whether the log
    /// has the restart block, or the final base; otherwise the operator fetches it.
    ///
    /// An operator that has endorsed a later document keeps abstaining. It needs the restart block
    /// because those that have applied `file` endorse only its descendants.
    pub fn apply_document(
        mut self,
        file: &RestartFile,
        endorsements: &[Endorsement],
    ) -> RestartResult<bool> {
        let (document, id) = (&file.document, file.document.get_id());
        self.check_scope(document)?;
        let (certificate, view_certificate) =
            combine_endorsements(&*self.scheme, &self.committee, document, endorsements)?;
        if id < self.get_reached_id() {
            return Err(RestartError::Superseded(self.get_reached_id()));
        }
        let (block, height) = (
            Arc::new(document.build_block()),
            self.chain.committed.height,
        );
        let was_logged = self.chain.committed.get_restart_id() == id;
        let has_base = self.chain.try_extend_to_base(file)?;
        let mut records = Vec::new();
        if has_base && document.is_base_final {
            let blocks = self.chain.uncommitted.drain(..);
            records.extend(blocks.map(|(block, batches)| Record::Voted { block, batches }));
        } else if has_base {
            let blocks = self.chain.uncommitted.drain(..).map(|entry| (entry, None));
            let blocks = blocks.chain([((block.clone(), Vec::new()), Some(certificate))]);
            records.extend(
                blocks.map(|((block, batches), certificate)| Record::Committed {
                    block,
                    batches,
                    certificate,
                }),
            );
        } else if height >= document.base_height && !was_logged {
            return Err(RestartError::AbandonedBlock { height });
        }
        discard_abandoned_snapshots(&self.context, document)?;
        // No vote follows a restart until the signed block does, so the operator has cast none.
        let is_first_time = self.signed_block_file.get_block().get_restart_id() < id;
        if is_first_time {
            let state = self.build_safety_state(certificate, view_certificate);
            self.witness.update_record(&|record| {
                // Restored secrets can name an earlier epoch than the operator has voted in.
                record.vote_state =
                    (record.vote_state.filter(|voted| voted.epoch > state.epoch)).or(Some(state))
            })?;
            records.push(Record::Safety(state));
        }
        if id >= self.get_latest_id() {
            write_restart_record(&*self.secrets_directory, &*self.witness, document)?;
        }
        self.log.append(&records, true)?;
        if is_first_time {
            let signed = SignedBlock::from_document(document);
            if document.lost_height > Height(0) {
                let known = self.committee_file.get_content();
                let peers = known.map_or(&[][..], |known| &known.peers);
                store_lost_addresses(self.secrets_directory.clone(), self.registry_id, peers)?;
            }
            if !document.is_base_final {
                (self.committee_file).replace_block(signed.height, signed.hash)?;
            }
            self.signed_block_file.replace_block(signed)?;
        }
        self.witness.update_record(&|record| {
            record.is_confirmed |= record.confirming_document == Some(document.compute_hash());
            // The administrators have checked the document against the system clock.
            record.clock_origin_ms.take_if(|_| is_first_time);
        })?;
        Ok(has_base || was_logged)
    }

    /// The operator may already have followed its peers into later views.
    fn build_safety_state(
        &self,
        lock: QuorumCertificate,
        view_certificate: ComplaintCertificate,
    ) -> SafetyState {
        let epoch = self.committee.epoch;
        let previous = (select_vote_state(self.recovered.safety, self.witnessed.vote_state)
            .filter(|safety| safety.epoch == epoch))
        .unwrap_or_default();
        let mut safety = SafetyState {
            epoch,
            view_certificate: std::cmp::max_by_key(
                previous.view_certificate,
                view_certificate,
                |certificate| certificate.view,
            ),
            lock: std::cmp::max_by_key(previous.lock, lock, |certificate| certificate.data.round),
            ..SafetyState::default()
        };
        safety.last_vote.round = lock.data.round;
        safety
    }
}
