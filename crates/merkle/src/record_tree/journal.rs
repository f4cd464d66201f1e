//! The uncommitted overwrites of a tree.

/// It has both values, because on a virtual machine another read of a scattered record misses the
/// TLB again (`journal/decisions/interleaved-hashing.md`).
#[derive(Clone, Copy)]
pub(super) struct Overwrite<R> {
    pub index: u32,
    pub previous: R,
    pub current: R,
}

/// The net change of one record.
#[derive(Clone, Copy)]
pub struct RecordChange<'a, R> {
    pub index: usize,
    /// `None` for an appended record.
    pub previous: Option<&'a R>,
    pub current: &'a R,
}

/// Iterates over the first and the last entry of `journal` for each index, in order of index.
pub(super) fn iterate_net_overwrites<R>(
    journal: &[Overwrite<R>],
) -> impl Iterator<Item = (&Overwrite<R>, &Overwrite<R>)> {
    let mut keys: Vec<u64> = (journal.iter().zip(0..))
        .map(|(entry, position)| u64::from(entry.index) << 32 | position)
        .collect();
    keys.sort_unstable();
    let mut entries = (keys.into_iter().map(|key| &journal[key as u32 as usize])).peekable();
    std::iter::from_fn(move || {
        let first = entries.next()?;
        let later = std::iter::from_fn(|| entries.next_if(|next| next.index == first.index));
        Some((first, later.last().unwrap_or(first)))
    })
}
