//! The form in which an owner broadcasts a batch: 87 bytes for a transfer in place of 139.
//!
//! Packets are the greatest cost of a lossy network (`journal/measurements/packets.md`). A receiver
//! has the
//! signing keys in its ledger, and the bodies of a batch differ in few bytes. One that cannot restore
//! the payload fetches the batch like a lost one, and replies are never packed.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_ledger::{KEY_HISTORY_BLOCKS, SigningKeys};
use vidalia_types::{
    AccountId, Batch, BatchHeader, Committee, Height, OperatorId, PublicKey, RawRequest, Signature,
    Signer, hash_parts, limits::MAX_BATCH_BYTES, split_payload,
};

/// Keys are those of this many blocks before the owner's last one. Receivers that are somewhat behind
/// or ahead then find the same ones, whenever an account rotates its key.
const KEY_AGE_BLOCKS: u64 = KEY_HISTORY_BLOCKS / 4;
/// The longest body that is encoded as a difference, which bounds what a received byte expands to.
const MAX_DIFFERENCE_BYTES: usize = 64;
/// Flags of an entry: it omits the key; its body is a difference from the previous one.
const OMITS_KEY: u8 = 1;
const HAS_DIFFERENCE: u8 = 2;

/// See `docs/protocol/transport.md` for the format of `entries`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PackedBatch {
    header: BatchHeader,
    signature: Signature,
    key_height: Height,
    entries: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum UnpackingError {
    /// The ledger has not reached the height of the keys.
    Behind,
    /// The sender does not own a lane with this header in the current epoch.
    Foreign,
    /// The entries are malformed, or do not give the payload that the header names.
    Mismatch,
}

/// Returns the account that `body` names as its signer.
fn find_signer(mut body: &[u8]) -> Option<AccountId> {
    // These are the first fields of a `RequestBody`.
    match <(u8, Signer)>::deserialize(&mut body).ok()?.1 {
        Signer::Account(account) => Some(account),
        Signer::Operator(_) => None,
    }
}

/// Writes, for each 8 bytes of `body`, a mask of those that differ from `previous`, and then those.
fn write_difference(entries: &mut Vec<u8>, previous: &[u8], body: &[u8]) {
    for (previous_chunk, chunk) in previous.chunks(8).zip(body.chunks(8)) {
        let mask_index = entries.len();
        entries.push(0);
        for bit in (0..chunk.len()).filter(|bit| chunk[*bit] != previous_chunk[*bit]) {
            entries[mask_index] |= 1 << bit;
            entries.push(chunk[bit]);
        }
    }
}

fn apply_difference(entries: &mut &[u8], body: &mut [u8]) -> Option<()> {
    for chunk in body.chunks_mut(8) {
        let mask = *entries.split_off_first()?;
        for bit in (0..chunk.len()).filter(|bit| mask >> bit & 1 == 1) {
            chunk[bit] = *entries.split_off_first()?;
        }
    }
    Some(())
}

impl PackedBatch {
    /// Returns `None` if the payload of `batch` is malformed.
    pub fn pack_batch(batch: &Batch, keys: &SigningKeys) -> Option<Self> {
        let key_height =
            Height(keys.get_height().0.saturating_sub(KEY_AGE_BLOCKS)).max(keys.get_first_height());
        let (mut entries, mut previous) = (Vec::with_capacity(batch.payload.len()), &[][..]);
        for request in split_payload(&batch.payload) {
            let request = RawRequest::parse(request.ok()?).ok()?;
            let (key, body) = (request.get_public_key(), request.get_body());
            let signer_key = find_signer(body).and_then(|id| keys.find_key(id, key_height));
            let omits_key = signer_key == Some(key);
            let has_difference = body.len() == previous.len() && body.len() <= MAX_DIFFERENCE_BYTES;
            entries
                .push(u8::from(omits_key) * OMITS_KEY + u8::from(has_difference) * HAS_DIFFERENCE);
            if has_difference {
                write_difference(&mut entries, previous, body);
            } else {
                body.serialize(&mut entries).ok()?;
            }
            entries.extend(request.get_signature().0);
            if !omits_key {
                entries.extend(key.0);
            }
            previous = body;
        }
        Some(Self {
            header: batch.header,
            signature: batch.signature,
            key_height,
            entries,
        })
    }

    /// Consensus pauses only members that send too many batches of its epoch. It ignores others, which
    /// must therefore cost no unpacking.
    pub fn check_sender(
        &self,
        sender: OperatorId,
        committee: &Committee,
    ) -> Result<(), UnpackingError> {
        let is_owner = (self.header.epoch, self.header.lane) == (committee.epoch, sender)
            && committee.find_index(sender).is_some();
        is_owner.then_some(()).ok_or(UnpackingError::Foreign)
    }

    pub fn unpack_batch(&self, keys: &SigningKeys) -> Result<Batch, UnpackingError> {
        if keys.get_height() < self.key_height {
            return Err(UnpackingError::Behind);
        }
        let payload = (self.restore_payload(keys))
            .filter(|payload| hash_parts(&[payload]) == self.header.payload_hash);
        Ok(Batch {
            header: self.header,
            signature: self.signature,
            payload: payload.ok_or(UnpackingError::Mismatch)?,
        })
    }

    fn restore_payload(&self, keys: &SigningKeys) -> Option<Vec<u8>> {
        let capacity = MAX_BATCH_BYTES.min(self.entries.len() * 7 / 4);
        let (mut payload, mut body) = (Vec::with_capacity(capacity), Vec::new());
        let (mut entries, mut omissions) = (&self.entries[..], Vec::new());
        while let Some(flags) = entries.split_off_first() {
            if flags & HAS_DIFFERENCE == 0 {
                let length = u32::deserialize(&mut entries).ok()?;
                entries.split_off(..length as usize)?.clone_into(&mut body);
            } else if body.len() <= MAX_DIFFERENCE_BYTES {
                apply_difference(&mut entries, &mut body)?;
            } else {
                return None;
            }
            let signature = entries.split_off(..size_of::<Signature>())?;
            let key = match flags & OMITS_KEY {
                0 => PublicKey::deserialize(&mut entries).ok()?,
                // Each key is a cache miss, so all are prefetched before the first is read.
                _ => {
                    let account = find_signer(&body)?;
                    keys.prefetch_key(account);
                    omissions.push((payload.len() + size_of::<u32>(), account));
                    PublicKey([0; 32])
                }
            };
            let parts = [&key.0[..], signature, &body];
            let length: usize = parts.iter().map(|part| part.len()).sum();
            if payload.len() + size_of::<u32>() + length > MAX_BATCH_BYTES {
                return None;
            }
            payload.extend((length as u32).to_le_bytes());
            parts
                .iter()
                .for_each(|part| payload.extend_from_slice(part));
        }
        for (offset, account) in omissions {
            *payload[offset..].first_chunk_mut()? = keys.find_key(account, self.key_height)?.0;
        }
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use vidalia_types::{
        Epoch, Operation, ReceiptId, RequestBody, VersionedReceipt, append_request, encode,
    };

    use super::*;

    const ACCOUNT_COUNT: u32 = 100_000;

    fn build_key(account: u32, rotation_count: u64) -> PublicKey {
        PublicKey(hash_parts(&[&encode(&(account, rotation_count))]).0)
    }

    fn build_keys() -> SigningKeys {
        let keys = (0..ACCOUNT_COUNT).map(|account| build_key(account, 0));
        SigningKeys::new(Height(0), keys.collect())
    }

    fn draw_transfer(rng: &mut StdRng, account: u32, key: PublicKey) -> Vec<u8> {
        let body = RequestBody {
            format_version: 1,
            signer: Signer::Account(AccountId(account)),
            expires_at_ms: 1_800_000_000_000 + rng.random_range(0..200),
            nonce: rng.random(),
            operations: vec![Operation::Transfer {
                receipt: VersionedReceipt {
                    id: ReceiptId(rng.random_range(0..80_000_000)),
                    version: rng.random_range(0..10),
                },
                to: AccountId(rng.random_range(0..ACCOUNT_COUNT)),
            }],
        };
        encode(&(key, rng.random::<[u8; 64]>(), body))
    }

    fn build_batch(requests: impl Iterator<Item = Vec<u8>>) -> Batch {
        let mut payload = Vec::new();
        requests.for_each(|request| append_request(&mut payload, &request));
        let header = BatchHeader {
            epoch: Epoch(0),
            lane: OperatorId(0),
            sequence: 1,
            payload_hash: hash_parts(&[&payload]),
        };
        Batch {
            header,
            signature: Signature([1; 64]),
            payload,
        }
    }

    /// Returns transfers by signing keys and by other keys, and requests with random bodies.
    fn draw_mixed_batch(rng: &mut StdRng) -> Batch {
        build_batch((0..rng.random_range(1..20)).map(|_| {
            let account = rng.random_range(0..ACCOUNT_COUNT * 5 / 4);
            match rng.random_range(0..4) {
                0 => {
                    let length = 96 + [0, 1, 8, 39, 64, 65, 300][rng.random_range(0..7)];
                    (0..length).map(|_| rng.random_range(0..2)).collect()
                }
                kind => draw_transfer(rng, account, build_key(account, u64::from(kind == 1))),
            }
        }))
    }

    #[test]
    fn pack_a_transfer_into_87_bytes() {
        let (rng, keys) = (&mut StdRng::seed_from_u64(0), build_keys());
        let batch = build_batch((0..200).map(|_| {
            let account = rng.random_range(0..ACCOUNT_COUNT);
            draw_transfer(rng, account, build_key(account, 0))
        }));
        let packed = PackedBatch::pack_batch(&batch, &keys).unwrap();
        assert_eq!(batch.payload.len(), 200 * 139);
        assert!(packed.entries.len() <= 200 * 87, "{}", packed.entries.len());
        assert_eq!(packed.unpack_batch(&keys), Ok(batch));
    }

    #[test]
    fn restore_every_payload_and_no_other_from_altered_entries() {
        let (rng, keys) = (&mut StdRng::seed_from_u64(1), build_keys());
        for _ in 0..3_000 {
            let batch = draw_mixed_batch(rng);
            let mut packed = PackedBatch::pack_batch(&batch, &keys).unwrap();
            assert_eq!(packed.unpack_batch(&keys).as_ref(), Ok(&batch));
            let index = rng.random_range(0..packed.entries.len());
            match rng.random_range(0..4) {
                0 => packed.entries.truncate(index),
                1 => packed.entries[index] ^= 1 << rng.random_range(0..8),
                2 => packed.entries[index..].fill_with(|| rng.random_range(0..4)),
                _ => packed.key_height = Height(u64::MAX >> rng.random_range(0..64)),
            }
            assert!(
                packed
                    .unpack_batch(&keys)
                    .ok()
                    .is_none_or(|other| other == batch)
            );
        }
    }

    #[test]
    fn accept_only_the_own_lane_of_a_member_in_the_current_epoch() {
        let batch = draw_mixed_batch(&mut StdRng::seed_from_u64(4));
        let packed = PackedBatch::pack_batch(&batch, &build_keys()).unwrap();
        let members = vidalia_governance::testing::derive_genesis(4).operators;
        for (sender, epoch, first_member, expected) in [
            (0, 0, 0, true),
            (1, 0, 0, false),
            (0, 1, 0, false),
            (0, 0, 1, false),
        ] {
            let committee = Committee {
                epoch: Epoch(epoch),
                members: members[first_member..].to_vec(),
            };
            let actual = packed.check_sender(OperatorId(sender), &committee);
            assert_eq!(actual.is_ok(), expected);
        }
    }

    #[test]
    fn refuse_payload_above_the_limit_of_a_batch() {
        let (rng, keys) = (&mut StdRng::seed_from_u64(2), build_keys());
        for (request_count, expected) in [(1_885, true), (1_886, false)] {
            let batch =
                build_batch((0..request_count).map(|_| draw_transfer(rng, 0, build_key(0, 0))));
            let packed = PackedBatch::pack_batch(&batch, &keys).unwrap();
            assert_eq!(packed.unpack_batch(&keys).is_ok(), expected);
        }
    }

    #[test]
    fn restore_batch_of_an_owner_that_has_just_loaded_a_snapshot() {
        let rotated = build_key(0, 1);
        let mut keys = SigningKeys::new(Height(0), vec![build_key(0, 0)]);
        keys.record_block(Height(190), 1, [(AccountId(0), rotated)].into_iter());
        keys.record_block(Height(200), 1, std::iter::empty());
        let request = draw_transfer(&mut StdRng::seed_from_u64(5), 0, rotated);
        let batch = build_batch([request].into_iter());
        let owner_keys = SigningKeys::new(Height(200), vec![rotated]);
        let packed = PackedBatch::pack_batch(&batch, &owner_keys).unwrap();
        assert_eq!(packed.unpack_batch(&keys), Ok(batch));
    }

    /// The receiver tries the keys of its snapshot. It reports a mismatch, and so fetches the batch,
    /// only for a request whose key was replaced between `key_height` and that snapshot.
    #[test]
    fn restore_batch_after_loading_a_snapshot_unless_it_omits_a_replaced_key() {
        let rng = &mut StdRng::seed_from_u64(6);
        let (replaced, rotated, unchanged) = (build_key(0, 0), build_key(0, 1), build_key(1, 0));
        let mut owner_keys = SigningKeys::new(Height(0), vec![replaced, unchanged]);
        owner_keys.record_block(Height(190), 2, [(AccountId(0), rotated)].into_iter());
        let receiver_keys = SigningKeys::new(Height(190), vec![rotated, unchanged]);
        for (owner_height, account, key, expected) in [
            (200, 1, unchanged, None),
            (200, 0, rotated, None),
            (200, 0, replaced, Some(UnpackingError::Mismatch)),
            (317, 0, replaced, Some(UnpackingError::Mismatch)),
            (318, 0, replaced, None),
        ] {
            owner_keys.record_block(Height(owner_height), 2, std::iter::empty());
            let batch = build_batch([draw_transfer(rng, account, key)].into_iter());
            let packed = PackedBatch::pack_batch(&batch, &owner_keys).unwrap();
            let actual = packed.unpack_batch(&receiver_keys);
            assert_eq!(actual, expected.map_or(Ok(batch), Err), "at {owner_height}");
        }
    }

    /// Otherwise one account could make every operator fetch every batch.
    #[test]
    fn restore_batch_at_other_heights_while_an_account_keeps_rotating_its_key() {
        let rng = &mut StdRng::seed_from_u64(3);
        let build_keys_at = |last_height: u64| {
            let mut keys = SigningKeys::new(Height(0), vec![build_key(0, 0)]);
            for height in 1..=last_height {
                let change = (AccountId(0), build_key(0, height));
                keys.record_block(Height(height), 1, [change].into_iter());
            }
            keys
        };
        let batch =
            build_batch((150..=300).map(|count| draw_transfer(rng, 0, build_key(0, count))));
        let packed = PackedBatch::pack_batch(&batch, &build_keys_at(300)).unwrap();
        for (height, expected) in [
            (171, Some(UnpackingError::Behind)),
            (172, None),
            (300, None),
            (684, None),
            (900, Some(UnpackingError::Mismatch)),
        ] {
            let actual = packed.unpack_batch(&build_keys_at(height));
            assert_eq!(actual.err(), expected, "at height {height}");
        }
    }
}
