//! The signing key of each account at each recent height, which batches omit on the network.

use std::collections::{BTreeMap, VecDeque};

use vidalia_types::{AccountId, Height, PublicKey};

/// Blocks for which replaced keys are kept.
pub const KEY_HISTORY_BLOCKS: u64 = 512;

pub struct SigningKeys {
    first_height: Height,
    height: Height,
    keys: Vec<PublicKey>,
    /// The key of an account before the block at a height.
    replaced_keys: BTreeMap<(AccountId, Height), PublicKey>,
    /// The number of accounts before each block that has opened one, in ascending order.
    account_counts: VecDeque<(Height, usize)>,
}

impl SigningKeys {
    /// `keys` are those of the accounts 0, 1, ... after the block at `height`.
    pub fn new(height: Height, keys: Vec<PublicKey>) -> Self {
        Self {
            first_height: height,
            height,
            keys,
            replaced_keys: BTreeMap::new(),
            account_counts: VecDeque::new(),
        }
    }

    /// Returns the height of the state that was loaded. Earlier keys are unknown.
    pub fn get_first_height(&self) -> Height {
        self.first_height
    }

    pub fn get_height(&self) -> Height {
        self.height
    }

    /// Returns the key of `account` after the block at `height`. The result may be the key of another
    /// height, unless `height` is one of the last `KEY_HISTORY_BLOCKS` that were recorded.
    pub fn find_key(&self, account: AccountId, height: Height) -> Option<PublicKey> {
        let index = (self.account_counts).partition_point(|(opened, _)| *opened <= height);
        let account_count =
            (self.account_counts.get(index)).map_or(self.keys.len(), |(_, count)| *count);
        let key = self.keys[..account_count].get(account.0 as usize)?;
        let later = (account, Height(height.0.saturating_add(1)))..=(account, Height(u64::MAX));
        let replaced = self.replaced_keys.range(later).next();
        Some(*replaced.map_or(key, |(_, key)| key))
    }

    /// Starts to load the key of `account` into the processor's cache.
    pub fn prefetch_key(&self, account: AccountId) {
        prefetch_index::prefetch_index(&self.keys, account.0 as usize);
    }

    /// Records the block at `height`, which leaves `account_count` accounts and has set `changed_keys`.
    pub fn record_block(
        &mut self,
        height: Height,
        account_count: usize,
        changed_keys: impl Iterator<Item = (AccountId, PublicKey)>,
    ) {
        let previous_count = self.keys.len();
        if account_count > previous_count {
            self.account_counts.push_back((height, previous_count));
            self.keys.resize(account_count, PublicKey([0; 32]));
        }
        for (account, key) in changed_keys {
            let index = account.0 as usize;
            let previous_key = std::mem::replace(&mut self.keys[index], key);
            if index < previous_count && previous_key != key {
                self.replaced_keys
                    .entry((account, height))
                    .or_insert(previous_key);
            }
        }
        self.height = height;
        if height.0.is_multiple_of(KEY_HISTORY_BLOCKS / 4) {
            let is_recent = |changed: &Height| changed.0 + KEY_HISTORY_BLOCKS > height.0;
            self.replaced_keys
                .retain(|(_, changed), _| is_recent(changed));
            self.account_counts.retain(|(opened, _)| is_recent(opened));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Account 0 rotates its key in every third block, and every fifth block opens an account.
    fn compute_key(account: u32, height: u64) -> Option<PublicKey> {
        let byte = if account == 0 {
            height / 3
        } else {
            account.into()
        };
        (u64::from(account) <= height / 5).then_some(PublicKey([byte as u8; 32]))
    }

    #[test]
    fn find_the_keys_of_each_recent_height_and_forget_older_ones() {
        let mut keys = SigningKeys::new(Height(0), Vec::from_iter(compute_key(0, 0)));
        for height in 1..=1_200 {
            let last_account = height as u32 / 5;
            let changes =
                [0, last_account].map(|id| (AccountId(id), compute_key(id, height).unwrap()));
            keys.record_block(
                Height(height),
                last_account as usize + 1,
                changes.into_iter(),
            );
            for past in (height.saturating_sub(KEY_HISTORY_BLOCKS)..=height).step_by(7) {
                for id in [0, past as u32 / 5, past as u32 / 5 + 1] {
                    let actual = keys.find_key(AccountId(id), Height(past));
                    assert_eq!(actual, compute_key(id, past), "{id} at {past} of {height}");
                }
            }
        }
        assert!(keys.replaced_keys.len() <= 214 && keys.account_counts.len() <= 128);
        assert_eq!(
            keys.find_key(AccountId(0), Height(u64::MAX)),
            compute_key(0, 1_200)
        );
    }
}
