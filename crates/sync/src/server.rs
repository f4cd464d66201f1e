//! The server: reads the items that peers request.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use parking_lot::Mutex;
use vidalia_crypto::SignatureScheme;
use vidalia_ledger::{
    ChunkId, LedgerContext, LedgerReader, LedgerResult, Manifest, PageSource, Section,
    TERMS_PER_CHUNK,
};
use vidalia_storage::{
    LogReader, SEGMENT_TERMS, SignatureSlot, StorageResult, TermsChunk, TermsReader,
    ignore_unreadable, salvage_terms_segment,
};
use vidalia_types::{
    BlsPublicKey, Height, Job, OperatorId, OperatorIdentity, Queue, RestartId, StateRoot, encode,
};

use crate::{
    Item, Message, Offer, SignedState,
    ancestry::read_state_claim,
    backfill::{
        read_checkpoints, read_execution_hashes, read_history_end, read_history_start, read_page,
        read_retained_heights, read_retained_periods,
    },
    offers::{CheckpointVerifier, MAX_OFFERS},
    record_proof::read_record_proof,
    served_snapshots::ServedSnapshots,
    signature_transfer::store_signatures,
    survey::are_blocks_smaller,
};

/// Time without a request of a snapshot download after which snapshot files are closed.
const IDLE_TIMEOUT_MS: u64 = 10_000;
/// What a listing of the bulk directory counts toward a client's rate.
const CHARGED_BYTES_PER_LISTING: usize = 256 << 10;
/// What the verification of a file of retired receipts counts.
const CHARGED_BYTES_PER_RETIRED_FILE: usize = 1 << 20;
/// What the records that yield one node of a path in the blocks tree count.
const CHARGED_BYTES_PER_NODE: usize = 16 << 10;

/// Serves the local snapshots, terms and history to authenticated peers.
#[derive(Clone)]
pub struct SyncServer {
    context: LedgerContext,
    /// `None` while no ledger is loaded.
    terms: Option<TermsReader>,
    pages: PageSource,
    log: Option<LogReader>,
    /// Whether `prune_history` is set, so that no handover can rely on `log`.
    pub is_pruning: bool,
    /// The result of `ChainGuard::get_remembered_id`.
    pub remembered_id: RestartId,
    verifier: Option<CheckpointVerifier>,
    peers: Arc<[OperatorIdentity]>,
    snapshots: Arc<Mutex<ServedSnapshots>>,
    /// The time and the client of the last `build_job`.
    request_ms: u64,
    client: OperatorId,
    page_limits: BTreeMap<OperatorId, u32>,
    /// The limit for the request of the last `build_job`.
    page_limit: Option<u32>,
    idle_deadline_ms: Option<u64>,
}

impl SyncServer {
    pub fn new(context: LedgerContext) -> Self {
        Self {
            context,
            terms: None,
            pages: PageSource::default(),
            log: None,
            is_pruning: false,
            remembered_id: RestartId::default(),
            verifier: None,
            peers: Arc::default(),
            snapshots: Arc::default(),
            request_ms: 0,
            client: OperatorId(0),
            page_limits: BTreeMap::new(),
            page_limit: None,
            idle_deadline_ms: None,
        }
    }

    /// Serves the terms and pages of the ledger of `reader`, without keeping it in memory.
    pub fn set_reader(&mut self, reader: LedgerReader) {
        self.terms = Some(reader.get_terms_reader());
        self.pages = reader.get_page_source();
    }

    /// Serves whatever the terms files still hold, because the ledger has ended.
    pub fn clear_reader(&mut self) {
        (self.terms, self.pages) = (None, PageSource::default());
    }

    /// Reports `peers` as the current and incoming operators.
    pub fn set_peers(&mut self, peers: &[OperatorIdentity]) {
        self.peers = peers.into();
    }

    /// Checks the signatures of a `Message::StoreSignatures` under `group_key`, which never changes.
    pub fn set_group_key(&mut self, scheme: Arc<dyn SignatureScheme>, group_key: &BlsPublicKey) {
        if self.verifier.is_none() {
            self.verifier = CheckpointVerifier::new(scheme, group_key);
        }
    }

    /// Serves the history in `log`.
    pub fn set_log(&mut self, log: LogReader) {
        self.log = Some(log);
    }

    /// Closes the snapshot files after `IDLE_TIMEOUT_MS`, which frees the space of pruned ones.
    pub fn close_idle_snapshots(&mut self, now_ms: u64) {
        if self
            .idle_deadline_ms
            .is_some_and(|deadline_ms| now_ms >= deadline_ms)
        {
            (self.snapshots, self.idle_deadline_ms) = (Arc::default(), None);
        }
    }

    /// Returns the job that answers `request`, for which `Message::is_request` holds. Its result
    /// is the reply, if any, and the number of bytes that it read.
    pub fn build_job(
        &mut self,
        now_ms: u64,
        client: OperatorId,
        request: Message,
    ) -> Job<(Option<Message>, usize)> {
        (self.request_ms, self.client) = (now_ms, client);
        if let Message::ListOffers
        | Message::ListSmallerOffers(_)
        | Message::Request(
            Item::Manifest(_) | Item::TermsRoots { .. } | Item::Terms { .. } | Item::Chunk(_),
        ) = request
        {
            self.idle_deadline_ms = Some(now_ms + IDLE_TIMEOUT_MS);
        }
        let client_height = match request {
            Message::ListSmallerOffers(height) => Some(height),
            _ => None,
        };
        let item = match request {
            Message::LimitNextPage(byte_count) => {
                self.page_limits.insert(client, byte_count);
                return Job::new(Queue::Transfer, "serve_sync", || (None, 0));
            }
            Message::Request(item @ Item::History { .. }) => {
                self.page_limit = self.page_limits.remove(&client);
                Some(item)
            }
            Message::Request(item) => Some(item),
            Message::StoreSignatures { end, slots } => return self.build_signature_job(end, slots),
            Message::ListPeers(known) => {
                let peers = self.peers.clone();
                return Job::new(Queue::Transfer, "serve_sync", move || {
                    let unknown = peers.iter().filter(|peer| !known.contains(&peer.id));
                    let reply = Message::Peers(unknown.cloned().collect());
                    let byte_count = encode(&reply).len();
                    (Some(reply), byte_count)
                });
            }
            _ => None,
        };
        let server = self.clone();
        Job::new(Queue::Transfer, "serve_sync", move || {
            let mut hashed_bytes = 0;
            let reply = match item {
                Some(item) => server.build_response(item, &mut hashed_bytes),
                None => {
                    let offers = (server.list_offers(client_height, &mut hashed_bytes))
                        .inspect_err(|error| tracing::warn!(%error, "cannot list the snapshots"));
                    Some(Message::Offers(offers.unwrap_or_default()))
                }
            };
            let read_bytes = hashed_bytes + reply.as_ref().map_or(0, Message::get_item_bytes);
            (reply, read_bytes)
        })
    }

    fn build_signature_job(
        &self,
        end: Height,
        slots: Vec<SignatureSlot>,
    ) -> Job<(Option<Message>, usize)> {
        let server = self.clone();
        Job::new(Queue::Transfer, "serve_sync", move || {
            let mut charged_bytes = 0;
            let result = server.read_log(|log| match &server.verifier {
                Some(verifier) if !server.is_pruning => store_signatures(
                    (&*server.context.bulk, log),
                    verifier,
                    &slots,
                    &mut charged_bytes,
                ),
                _ => Ok(None),
            });
            let result =
                result.inspect_err(|error| tracing::warn!(%error, "cannot store block signatures"));
            let (item, bytes) = (Item::RetainedSignatures(end), result.unwrap_or_default());
            (Some(Message::Response { item, bytes }), charged_bytes)
        })
    }

    /// Data that cannot be read is reported as absent, except checkpoints: nothing else tells a client
    /// that this server holds them, so that request gets no reply and is repeated.
    fn build_response(&self, item: Item, hashed_bytes: &mut usize) -> Option<Message> {
        let report_error =
            |error: &_| tracing::warn!(?item, %error, "cannot serve a state sync request");
        match self.read_item(item, hashed_bytes).inspect_err(report_error) {
            Err(_) if matches!(item, Item::Checkpoints { .. }) => None,
            result => Some(Message::Response {
                item,
                bytes: result.unwrap_or_default(),
            }),
        }
    }

    fn list_offers(
        &self,
        client_height: Option<Height>,
        read_bytes: &mut usize,
    ) -> LedgerResult<Vec<Offer>> {
        let snapshots = self.open_snapshots(true)?;
        let is_useful = |manifest: &&Manifest| {
            (self.log.as_ref().zip(client_height)).is_none_or(|(log, height)| {
                !are_blocks_smaller(log, height, &manifest.summary, read_bytes)
            })
        };
        let offers = snapshots
            .manifests
            .iter()
            .filter(is_useful)
            .map(|manifest| Offer {
                checkpoint: manifest.checkpoint,
                summary: manifest.summary,
            });
        Ok(offers.take(MAX_OFFERS).collect())
    }

    fn read_item(&self, item: Item, hashed_bytes: &mut usize) -> LedgerResult<Option<Vec<u8>>> {
        match item {
            Item::Manifest(root) => self.read_manifest(root, |manifest| {
                *hashed_bytes += size_of_val(&manifest.terms_roots[..]);
                Some(manifest.encode_paged())
            }),
            Item::TermsRoots { root, page_index } => self.read_manifest(root, |manifest| {
                manifest.get_terms_roots_page(page_index).map(encode)
            }),
            Item::Terms { start, end } => Ok(self
                .read_terms(start..end, hashed_bytes)?
                .map(TermsChunk::into_bytes)),
            Item::Chunk(id) => self.read_chunk(&id, hashed_bytes),
            Item::RetiredPages(index) => {
                *hashed_bytes += CHARGED_BYTES_PER_RETIRED_FILE;
                self.pages.read_pages(index)
            }
            Item::History { start, end } => {
                self.read_log(|log| read_page(log, start..end, self.page_limit))
            }
            Item::ExecutionHashes { start, end } => {
                self.read_log(|log| read_execution_hashes(log, start..end, hashed_bytes))
            }
            Item::HistoryStart(end) => self.read_log(|log| Ok(read_history_start(log, end))),
            Item::HistoryEnd(end) => self.read_log(|log| Ok(Some(read_history_end(log, end)))),
            Item::RetainedHeights(_) | Item::RetainedPeriods(_) if self.is_pruning => Ok(None),
            Item::RetainedHeights(end) => self.read_log(|log| read_retained_heights(log, end)),
            Item::RetainedPeriods(end) => {
                self.read_log(|log| read_retained_periods(log, end, hashed_bytes))
            }
            Item::RetainedSignatures(_) => Ok(None),
            Item::SignedState(end) => self.read_log(|log| {
                *hashed_bytes += CHARGED_BYTES_PER_LISTING;
                let state = SignedState::find_highest(&*self.context.bulk, log, Height(1)..end)?;
                Ok(state.map(|state| encode(&vec![state])))
            }),
            Item::StateClaim(height) => {
                self.read_log(|log| read_state_claim(log, height, self.remembered_id))
            }
            Item::RecordProof { height, last } => self.read_log(|log| {
                *hashed_bytes += CHARGED_BYTES_PER_NODE * (last.0 | 1).ilog2() as usize;
                read_record_proof(log, height, last)
            }),
            Item::Checkpoints { start, end } => {
                self.read_log(|log| read_checkpoints(log, start..end))
            }
        }
    }

    /// A rebuild needs whole chunks, so one that cannot be read starts the repair of its file.
    fn read_chunk(&self, id: &ChunkId, hashed_bytes: &mut usize) -> LedgerResult<Option<Vec<u8>>> {
        let bytes = (self.open_snapshots(false)?).read_chunk(self.request_ms, self.client, id)?;
        if bytes.is_none()
            && id.section == Section::Receipts
            && self.pages.scrub_file(id.index as u32)?
        {
            *hashed_bytes += CHARGED_BYTES_PER_RETIRED_FILE;
        }
        Ok(bytes)
    }

    fn read_manifest(
        &self,
        root: StateRoot,
        read: impl FnOnce(&Manifest) -> Option<Vec<u8>>,
    ) -> LedgerResult<Option<Vec<u8>>> {
        let snapshots = self.open_snapshots(true)?;
        let mut manifests = snapshots.manifests.iter();
        Ok(manifests
            .find(|manifest| manifest.summary.compute_root() == root)
            .and_then(read))
    }

    fn read_log(
        &self,
        read: impl FnOnce(&LogReader) -> StorageResult<Option<Vec<u8>>>,
    ) -> LedgerResult<Option<Vec<u8>>> {
        Ok(self.log.as_ref().map_or(Ok(None), read)?)
    }

    /// Reads the terms `range` from the ledger. Without one, or if that read fails, it searches the
    /// whole segment file, whose size it adds to `scanned_bytes`.
    fn read_terms(
        &self,
        range: Range<u64>,
        scanned_bytes: &mut usize,
    ) -> LedgerResult<Option<TermsChunk>> {
        let count = self
            .terms
            .as_ref()
            .map_or(u32::MAX.into(), TermsReader::get_count);
        if range.is_empty() || range.end - range.start > TERMS_PER_CHUNK || range.end > count {
            return Ok(None);
        }
        if let Some(terms) = &self.terms
            && let Some(chunk) = ignore_unreadable(terms.read_chunk(range.clone()))?
        {
            return Ok(Some(chunk));
        }
        let segment = range.start / SEGMENT_TERMS;
        let mut salvaged = salvage_terms_segment(&*self.context.bulk, segment, [range.clone()])?;
        *scanned_bytes += salvaged.file_bytes;
        Ok(salvaged
            .chunks
            .pop()
            .filter(|chunk| chunk.get_range() == range))
    }

    /// Returns the open snapshots. With `should_refresh`, reopens them if the files have changed.
    fn open_snapshots(&self, should_refresh: bool) -> LedgerResult<ServedSnapshots> {
        let mut snapshots = self.snapshots.lock();
        if should_refresh || snapshots.needs_refresh(self.request_ms) {
            snapshots.refresh_files(&self.context, self.request_ms)?;
        }
        Ok(snapshots.clone())
    }
}
