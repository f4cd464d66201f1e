//! The index from a site's receipt numbers to its serials (`journal/decisions/active-commands.md`).
//!
//! It is derived from the terms, which only grow unless a restart declares blocks lost. Each part
//! therefore has the hash of all terms up to its end, and counts only if the ledger has the same.
//! The generated receipts of a test registry are left out, because their numbers follow from their ids.

mod segment;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use parking_lot::RwLock;
use vidalia_book::{compute_number_fingerprint, compute_similarity_hash, parse_terms};
use vidalia_ledger::{LedgerError, LedgerReader, LedgerResult};
use vidalia_replica::Frontend;
use vidalia_storage::{FileSystem, StorageError};
use vidalia_types::{
    Hash, SiteId, Terms,
    queries::{MAX_NUMBER_MATCHES, NumberMatches, NumberQuery},
};

use self::segment::{Entry, Run, RunPosition, Segment};
use crate::jobs::lower_thread_priority;

/// Terms in a file. A restart reads at most this many again, and memory holds 16 bytes for each.
const SEGMENT_TERMS: u64 = 1 << 20;
/// Terms in one step of maintenance, and most that a lookup reads itself.
const STEP_TERMS: u64 = 1 << 14;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The terms of a state.
pub trait TermsSource {
    fn get_count(&self) -> u64;
    /// Returns at least the terms at `first`, and possibly the following ones.
    fn read_terms(&self, first: u64) -> LedgerResult<Vec<Terms>>;
    /// Returns a hash of the first `count` terms, which is positive.
    fn hash_prefix(&self, count: u64) -> LedgerResult<Hash>;
}

impl TermsSource for LedgerReader {
    fn get_count(&self) -> u64 {
        self.get_terms_count()
    }

    fn read_terms(&self, first: u64) -> LedgerResult<Vec<Terms>> {
        self.read_terms_group(first as u32)
    }

    fn hash_prefix(&self, count: u64) -> LedgerResult<Hash> {
        self.hash_terms_prefix((count - 1) as u32)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// The index or the state lacks few terms.
    #[error("the number index lacks the last {0} terms")]
    Behind(u64),
    /// It lacks so many that a caller should not wait.
    #[error("the operator is building its number index")]
    Building,
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

#[derive(Default)]
struct State {
    segments: Vec<Arc<Segment>>,
    /// The terms after the last segment.
    tail: BTreeMap<SiteId, Run>,
    /// The number of indexed terms, and their hash. `None` if only generated ones are.
    prefix: Option<(u64, Hash)>,
}

pub struct NumberIndex {
    directory: Arc<dyn FileSystem>,
    generated_count: u64,
    segment_terms: u64,
    /// Only `run_maintenance` writes it.
    state: RwLock<State>,
    /// Set at the start, and by a lookup that finds the state unusable.
    needs_reload: AtomicBool,
}

/// A lookup, of which each step reads one file.
pub struct Lookup {
    query: NumberQuery,
    matches: NumberMatches,
    /// The site's runs that remain.
    positions: Vec<(Arc<Segment>, RunPosition)>,
}

fn add_terms(runs: &mut BTreeMap<SiteId, Run>, terms: &[(SiteId, u64, Entry)]) {
    for &(site, first_serial, entry) in terms {
        let entries = Vec::new();
        let run = runs.entry(site).or_insert(Run {
            first_serial,
            entries,
        });
        run.entries.push(entry);
    }
}

/// Returns the site, the serial and the entry of each of the terms in `range`.
fn read_entries(
    source: &impl TermsSource,
    mut range: Range<u64>,
) -> LedgerResult<Vec<(SiteId, u64, Entry)>> {
    let mut entries = Vec::new();
    while !range.is_empty() {
        for (terms, _) in source.read_terms(range.start)?.into_iter().zip(&mut range) {
            let fields = parse_terms(&terms.text.0).unwrap_or_default();
            let number = fields.get("receipt_number").map_or("", String::as_str);
            let entry = Entry {
                fingerprint: compute_number_fingerprint(number),
                similarity_hash: compute_similarity_hash(number),
                terms_index: terms.index,
            };
            entries.push((terms.site, terms.serial, entry));
        }
    }
    Ok(entries)
}

fn has_prefix(source: &impl TermsSource, (count, hash): (u64, Hash)) -> LedgerResult<bool> {
    Ok(count <= source.get_count() && source.hash_prefix(count)? == hash)
}

impl Lookup {
    /// Adds the matches in `run`, in any order of runs.
    fn scan_run(&mut self, run: &Run) {
        let (query, matches) = (&self.query, &mut self.matches);
        let is_counted = |entry: &Entry| u64::from(entry.terms_index) < query.terms_count;
        let entries = &run.entries[..run.entries.partition_point(is_counted)];
        if !entries.is_empty() {
            matches.next_serial =
                (matches.next_serial).max(run.first_serial + entries.len() as u64);
        }
        let serials = (entries.iter().zip(run.first_serial..))
            .filter(|(entry, _)| {
                entry.fingerprint == query.fingerprint
                    || Some(entry.similarity_hash) == query.similarity_hash
            })
            .map(|(_, serial)| serial)
            .filter(|serial| *serial >= query.first_serial);
        matches.serials.extend(serials.take(MAX_NUMBER_MATCHES));
        matches.serials.sort_unstable();
        matches.serials.truncate(MAX_NUMBER_MATCHES);
    }

    /// Returns the answer, once no step remains.
    pub fn get_matches(&self) -> Option<&NumberMatches> {
        self.positions.is_empty().then_some(&self.matches)
    }
}

impl NumberIndex {
    fn new(directory: Arc<dyn FileSystem>, generated_count: u64, segment_terms: u64) -> Self {
        Self {
            directory,
            generated_count,
            segment_terms,
            state: RwLock::default(),
            needs_reload: true.into(),
        }
    }

    /// Starts the low-priority thread that keeps the index in `directory`. Only issues cost it time.
    pub fn start(
        frontend: Frontend,
        directory: Arc<dyn FileSystem>,
        generated_count: u64,
    ) -> io::Result<Arc<Self>> {
        let index = Arc::new(Self::new(directory, generated_count, SEGMENT_TERMS));
        let maintained = index.clone();
        let maintain_index = move || {
            lower_thread_priority();
            loop {
                match (frontend.get_ledger()).map(|ledger| maintained.run_maintenance(&ledger)) {
                    Some(Ok(false)) => {}
                    Some(Ok(true)) | None => thread::sleep(MAINTENANCE_INTERVAL),
                    Some(Err(error)) => {
                        tracing::warn!(%error, "cannot update the number index");
                        thread::sleep(RETRY_INTERVAL);
                    }
                }
            }
        };
        (thread::Builder::new().name("numbers".to_owned())).spawn(maintain_index)?;
        Ok(index)
    }

    /// Reads the files that `source` confirms. A damaged or outdated one is written again later.
    fn load_state(&self, source: &impl TermsSource) -> Result<State, IndexError> {
        let mut state = State::default();
        loop {
            let first = state.prefix.map_or(self.generated_count, |(end, _)| end);
            let segment = Segment::open_file(&*self.directory, first).unwrap_or_default();
            match segment {
                Some(segment) if has_prefix(source, (segment.end, segment.prefix_hash))? => {
                    state.prefix = Some((segment.end, segment.prefix_hash));
                    state.segments.push(segment.into());
                }
                _ => return Ok(state),
            }
        }
    }

    /// Indexes further terms of `source`, and returns whether there were none.
    fn run_maintenance(&self, source: &impl TermsSource) -> Result<bool, IndexError> {
        let prefix = self.state.read().prefix;
        let first = prefix.map_or(self.generated_count, |(end, _)| end);
        if first == source.get_count() && !self.needs_reload.load(Relaxed) {
            return Ok(true);
        }
        if self.needs_reload.load(Relaxed)
            || !prefix.map_or(Ok(true), |prefix| has_prefix(source, prefix))?
        {
            let state = self.load_state(source)?;
            *self.state.write() = state;
            self.needs_reload.store(false, Relaxed);
            return Ok(false);
        }
        let segment_first =
            (self.state.read().segments.last()).map_or(self.generated_count, |last| last.end);
        let segment_end = segment_first + self.segment_terms;
        let end = (source.get_count().min(segment_end)).min(first + STEP_TERMS);
        let (entries, prefix_hash) = (read_entries(source, first..end)?, source.hash_prefix(end)?);
        let mut state = self.state.write();
        add_terms(&mut state.tail, &entries);
        state.prefix = Some((end, prefix_hash));
        drop(state);
        if end == segment_end {
            let range = (segment_first, end, prefix_hash);
            let segment = Segment::write_file(&*self.directory, range, &self.state.read().tail)?;
            let mut state = self.state.write();
            state.segments.push(segment.into());
            state.tail.clear();
        }
        Ok(false)
    }

    /// Looks up `query` in the terms of `site` that are in no file.
    pub fn start_lookup(
        &self,
        source: &impl TermsSource,
        site: SiteId,
        query: NumberQuery,
    ) -> Result<Lookup, IndexError> {
        if let Some(missing_count @ 1..) = query.terms_count.checked_sub(source.get_count()) {
            return Err(IndexError::Behind(missing_count));
        }
        let generated_count = if site == SiteId(0) {
            self.generated_count
        } else {
            0
        };
        let mut lookup = Lookup {
            query,
            matches: NumberMatches {
                generated_count,
                next_serial: generated_count.min(query.terms_count),
                serials: Vec::new(),
            },
            positions: Vec::new(),
        };
        let state = self.state.read();
        for segment in (state.segments.iter()).filter(|segment| segment.first < query.terms_count) {
            match segment.positions.get(&site) {
                Some(run)
                    if run.next_serial <= query.first_serial
                        && segment.end <= query.terms_count =>
                {
                    lookup.matches.next_serial = run.next_serial
                }
                Some(run) => lookup.positions.push((segment.clone(), *run)),
                None => {}
            }
        }
        (state.tail.get(&site)).inspect(|run| lookup.scan_run(run));
        let prefix = state.prefix;
        drop(state);
        if !prefix.map_or(Ok(true), |prefix| has_prefix(source, prefix))? {
            self.needs_reload.store(true, Relaxed);
            return Err(IndexError::Building);
        }
        let end = prefix.map_or(self.generated_count, |(end, _)| end);
        match query.terms_count.saturating_sub(end) {
            count if count > self.segment_terms => return Err(IndexError::Building),
            count if count > STEP_TERMS => return Err(IndexError::Behind(count)),
            _ => {}
        }
        let mut runs = BTreeMap::new();
        add_terms(&mut runs, &read_entries(source, end..query.terms_count)?);
        runs.get(&site).inspect(|run| lookup.scan_run(run));
        Ok(lookup)
    }

    /// Reads the next file of `lookup`, and returns the number of its entries there.
    pub fn continue_lookup(&self, lookup: &mut Lookup) -> Result<usize, IndexError> {
        let Some((segment, position)) = lookup.positions.pop() else {
            return Ok(0);
        };
        let run = segment
            .read_run(&*self.directory, position)
            .or_else(|error| {
                if error.is_corruption() {
                    self.needs_reload.store(true, Relaxed);
                    segment.remove_file(&*self.directory)?;
                }
                Err(error)
            })?;
        lookup.scan_run(&run);
        Ok(run.entries.len())
    }
}
