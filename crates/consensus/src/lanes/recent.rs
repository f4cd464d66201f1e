//! An index of the requests in recently verified batches.
//!
//! It hashes nothing. Eight bytes of a request's signature select a bucket, whose entries point into
//! the batches, and a match compares all bytes of the request. No two requests can therefore be
//! confused. A full bucket forgets its oldest entry, which costs one more signature check.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use parking_lot::Mutex;
use rand::RngExt;
use vidalia_types::{ParsedBatch, PublicKey, Signature, limits::MAX_BATCH_BYTES, split_payload};

use crate::{context::Context, limits::TRANSFER_BYTES};

/// An entry has, from its lowest bits: an offset in a payload, a tag, and the number of a batch.
const OFFSET_BITS: u32 = MAX_BATCH_BYTES.next_power_of_two().ilog2();
const TAG_BITS: u32 = 10;
const BUCKET_ENTRIES: usize = 8;
/// Bounds the memory of the indexed batches at any ordering rate.
const MAX_INDEXED_BYTES: usize = 128 * 1024 * 1024;
/// Offset in a request of its signature's scalar, whose low bytes are uniformly distributed.
const SCALAR_OFFSET: usize = size_of::<PublicKey>() + size_of::<Signature>() / 2;
const LENGTH_BYTES: usize = size_of::<u32>();

/// One cache line of entries, newest first.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Bucket([u64; BUCKET_ENTRIES]);

pub(crate) struct RecentBatch {
    pub batch: Arc<ParsedBatch>,
    pub inserted_ms: u64,
    is_valid: bool,
}

/// The result of `RecentRequests::insert_batches`.
pub(crate) struct Insertion {
    batch_numbers: Range<u64>,
    /// For each request in order, whether it is in no valid batch and not earlier in this insertion.
    pub are_new: Vec<bool>,
}

pub(crate) type SharedRequests = Arc<Mutex<RecentRequests>>;

pub(crate) struct RecentRequests {
    /// Secret, so that a client cannot choose the bucket of its request.
    multiplier: u64,
    buckets: Vec<Bucket>,
    batches: VecDeque<RecentBatch>,
    /// The number of the first of `batches`. It starts at 1, so an entry of 0 names none.
    first_number: u64,
    byte_count: usize,
    max_bytes: usize,
    retention_ms: u64,
}

impl RecentRequests {
    pub fn create_shared(context: &mut Context) -> SharedRequests {
        let max_bytes = context
            .limits
            .compute_ordered_bytes(context.timing.copy_deferral_ms)
            .clamp(MAX_BATCH_BYTES, MAX_INDEXED_BYTES);
        let bucket_count = max_bytes / TRANSFER_BYTES / BUCKET_ENTRIES;
        Arc::new(Mutex::new(Self {
            multiplier: context.rng.random::<u64>() | 1,
            buckets: vec![Bucket::default(); bucket_count.next_power_of_two()],
            batches: VecDeque::new(),
            first_number: 1,
            byte_count: 0,
            max_bytes,
            retention_ms: context.timing.copy_retention_ms,
        }))
    }

    /// Returns the bucket index and the tag of the well-formed `request`.
    fn locate_request(&self, request: &[u8]) -> (usize, u64) {
        let bytes = request[SCALAR_OFFSET..].first_chunk();
        let product = u64::from_le_bytes(*bytes.expect("a request has a signature"))
            .wrapping_mul(self.multiplier);
        let bits = product >> (u64::BITS - TAG_BITS - self.buckets.len().ilog2());
        ((bits >> TAG_BITS) as usize, bits % (1 << TAG_BITS))
    }

    /// Returns a batch that contains `request`, and is valid or has a number from `min_number` on.
    fn find_batch(&self, request: &[u8], min_number: u64) -> Option<&RecentBatch> {
        let (index, tag) = self.locate_request(request);
        let entries = self.buckets[index].0.iter();
        entries
            .filter(|entry| (*entry >> OFFSET_BITS) % (1 << TAG_BITS) == tag)
            .find_map(|entry| {
                let number = entry >> (OFFSET_BITS + TAG_BITS);
                let recent = (self.batches).get(number.checked_sub(self.first_number)? as usize)?;
                let offset = (entry % (1 << OFFSET_BITS)) as usize;
                let stored = split_payload(&recent.batch.get_batch().payload[offset..]).next()?;
                ((recent.is_valid || number >= min_number) && stored == Ok(request))
                    .then_some(recent)
            })
    }

    /// Returns a batch with valid signatures that contains exactly the bytes of `request`.
    pub fn find_valid_batch(&self, request: &[u8]) -> Option<&RecentBatch> {
        self.find_batch(request, u64::MAX)
    }

    /// Indexes the new requests of `batches`. Other callers find them only after `mark_valid`.
    pub fn insert_batches(&mut self, now_ms: u64, batches: &[&Arc<ParsedBatch>]) -> Insertion {
        while let Some(oldest) = self.batches.pop_front_if(|oldest| {
            self.byte_count > self.max_bytes || now_ms > oldest.inserted_ms + self.retention_ms
        }) {
            self.byte_count -= oldest.batch.get_batch().payload.len();
            self.first_number += 1;
        }
        let first_number = self.first_number + self.batches.len() as u64;
        let mut are_new = Vec::new();
        for (number, batch) in (first_number..).zip(batches) {
            let (payload, mut offset) = (&batch.get_batch().payload, 0);
            self.byte_count += payload.len();
            self.batches.push_back(RecentBatch {
                batch: Arc::clone(batch),
                inserted_ms: now_ms,
                is_valid: false,
            });
            for request in split_payload(payload).flatten() {
                let is_new = self.find_batch(request, first_number).is_none();
                if is_new {
                    let (index, tag) = self.locate_request(request);
                    let entries = &mut self.buckets[index].0;
                    entries.copy_within(..BUCKET_ENTRIES - 1, 1);
                    entries[0] = (number << TAG_BITS | tag) << OFFSET_BITS | offset as u64;
                }
                are_new.push(is_new);
                offset += LENGTH_BYTES + request.len();
            }
        }
        Insertion {
            batch_numbers: first_number..first_number + batches.len() as u64,
            are_new,
        }
    }

    /// Indexes `batch`, whose request signatures are known to be valid.
    pub fn insert_valid_batch(&mut self, now_ms: u64, batch: &Arc<ParsedBatch>) {
        let insertion = self.insert_batches(now_ms, &[batch]);
        self.mark_valid(insertion);
    }

    /// Records that every new request of `insertion` has a valid signature.
    pub fn mark_valid(&mut self, insertion: Insertion) {
        for number in insertion.batch_numbers {
            if let Some(index) = number.checked_sub(self.first_number) {
                self.batches[index as usize].is_valid = true;
            }
        }
    }
}
