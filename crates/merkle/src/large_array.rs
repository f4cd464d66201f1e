//! A growable array that uses huge pages and is not copied once it is large.

use std::ops::{Deref, DerefMut, Range};

use memmap2::{Advice, MmapMut, MmapOptions, RemapOptions, UncheckedAdvice};
use rustix::mm::madvise;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const HUGE_PAGE_BYTES: usize = 2 << 20;

enum Backing<T> {
    Heap(Vec<T>),
    Mapped { map: MmapMut, length: usize },
}

/// Lives on the heap up to the size of one huge page. Then it moves to an anonymous mapping with
/// address space for `max_length` items, whose pages become resident on first use.
pub(crate) struct LargeArray<T> {
    backing: Backing<T>,
    max_length: usize,
}

impl<T: FromBytes + IntoBytes + Immutable + Copy> LargeArray<T> {
    /// Returns `length` zeroed items. Growth past `max_length` moves page tables, not items.
    pub(crate) fn new(length: usize, max_length: usize) -> Self {
        let backing = if length * size_of::<T>() < HUGE_PAGE_BYTES {
            Backing::Heap(vec![T::new_zeroed(); length])
        } else {
            let map = map_huge_pages(length.max(max_length) * size_of::<T>());
            Backing::Mapped { map, length }
        };
        Self {
            backing,
            max_length,
        }
    }

    pub(crate) fn push(&mut self, item: T) {
        let index = self.len();
        let byte_count = (index + 1) * size_of::<T>();
        match &mut self.backing {
            Backing::Heap(items) if byte_count < HUGE_PAGE_BYTES => return items.push(item),
            Backing::Mapped { map, length } => {
                if byte_count > map.len() {
                    double_mapping(map);
                }
                *length += 1;
            }
            Backing::Heap(_) => {
                let mut grown = Self::new(index + 1, self.max_length.max(2 * index));
                grown[..index].copy_from_slice(self);
                *self = grown;
            }
        }
        self[index] = item;
    }

    /// Returns the memory of the items in `range` to the operating system. Their values are lost.
    pub(crate) fn release_memory(&mut self, range: Range<usize>) {
        if let Backing::Mapped { map, .. } = &mut self.backing {
            release_pages(
                map,
                range.start * size_of::<T>()..range.end * size_of::<T>(),
            );
        }
    }

    /// Returns the memory of the items in `range`, unless the array is on the heap.
    pub(crate) fn find_addresses(&self, range: Range<usize>) -> Option<AddressRange> {
        let Range { start, end } = self[range].as_ptr_range();
        matches!(self.backing, Backing::Mapped { .. })
            .then(|| AddressRange(start.addr()..end.addr()))
    }

    /// Removes items or appends zeroed ones.
    pub(crate) fn resize(&mut self, new_length: usize) {
        if self.is_empty() {
            *self = Self::new(new_length, self.max_length);
        }
        self.truncate(new_length);
        (self.len()..new_length).for_each(|_| self.push(T::new_zeroed()));
    }

    pub(crate) fn truncate(&mut self, new_length: usize) {
        match &mut self.backing {
            Backing::Heap(items) => items.truncate(new_length),
            Backing::Mapped { length, .. } => *length = new_length.min(*length),
        }
    }
}

/// A part of the mapping of a [`LargeArray`], which does not borrow it.
pub(crate) struct AddressRange(Range<usize>);

impl AddressRange {
    /// Makes the pages resident, from the last to the first, so that it meets a thread that writes
    /// them in order only once. A refusal costs only speed.
    #[allow(unsafe_code)]
    pub(crate) fn prefault_pages(&self) {
        let start = self.0.start - self.0.start % rustix::param::page_size();
        // Each call blocks the other threads' changes of mappings.
        for address in (start..self.0.end).step_by(HUGE_PAGE_BYTES).rev() {
            let length = HUGE_PAGE_BYTES.min(self.0.end - address);
            let pointer = std::ptr::without_provenance_mut(address);
            // SAFETY: this advice changes no byte and no mapping, and fails for an unmapped address.
            unsafe { madvise(pointer, length, rustix::mm::Advice::LinuxPopulateWrite) }.ok();
        }
    }
}

/// Like any other allocation, this ends the process if no memory is left.
fn map_huge_pages(byte_count: usize) -> MmapMut {
    let map = MmapOptions::new()
        .len(byte_count.next_multiple_of(HUGE_PAGE_BYTES))
        .no_reserve_swap()
        .map_anon()
        .unwrap_or_else(|error| panic!("cannot map {byte_count} bytes of memory: {error}"));
    // A kernel without transparent huge pages refuses the advice, which costs only speed.
    map.advise(Advice::HugePage).ok();
    map
}

/// Frees the whole pages within `bytes`. A refusal costs only memory. Advice against huge pages
/// would split the mapping, which `double_mapping` then could not move.
#[allow(unsafe_code)]
fn release_pages(map: &mut MmapMut, bytes: Range<usize>) {
    let page_bytes = rustix::param::page_size();
    let start = bytes.start.next_multiple_of(page_bytes);
    let length = (bytes.end.min(map.len()) / page_bytes * page_bytes).saturating_sub(start);
    if length > 0 {
        // SAFETY: the range is within the mapping, and the exclusive borrow rules out references to
        // the bytes that become zeros.
        unsafe { map.unchecked_advise_range(UncheckedAdvice::DontNeed, start, length) }.ok();
    }
}

#[allow(unsafe_code)]
fn double_mapping(map: &mut MmapMut) {
    let byte_count = 2 * map.len();
    // SAFETY: the mapping is anonymous, so it cannot extend past the end of a file, and the exclusive
    // borrow rules out references to its old address.
    unsafe { map.remap(byte_count, RemapOptions::new().may_move(true)) }
        .unwrap_or_else(|error| panic!("cannot map {byte_count} bytes of memory: {error}"));
}

impl<T: FromBytes + Immutable> Deref for LargeArray<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        match &self.backing {
            Backing::Heap(items) => items,
            Backing::Mapped { map, length } => {
                let items = <[T]>::ref_from_bytes(&map[..length * size_of::<T>()]);
                items.unwrap_or_else(|_| unreachable!("a mapping is page-aligned"))
            }
        }
    }
}

impl<T: FromBytes + IntoBytes + Immutable> DerefMut for LargeArray<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        match &mut self.backing {
            Backing::Heap(items) => items,
            Backing::Mapped { map, length } => {
                let items = <[T]>::mut_from_bytes(&mut map[..*length * size_of::<T>()]);
                items.unwrap_or_else(|_| unreachable!("a mapping is page-aligned"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_items_across_the_heap_limit_and_max_length() {
        let mut array = LargeArray::<u64>::new(0, 300_000);
        (0..1_200_000).for_each(|item| array.push(item));
        assert!(array.iter().copied().eq(0..1_200_000));
        array.truncate(5);
        array.push(9);
        assert_eq!(&*array, [0, 1, 2, 3, 4, 9]);
    }

    /// Returns the number of page faults of this thread that needed no disk.
    fn count_page_faults() -> u64 {
        let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let (_, fields) = status.rsplit_once(") ").unwrap();
        fields.split(' ').nth(7).unwrap().parse().unwrap()
    }

    /// A copy would touch 512 huge pages.
    #[test]
    fn copy_no_item_when_growing_past_max_length() {
        let length = 1 << 27;
        let mut array = LargeArray::<u64>::new(length, length);
        array[length - 1] = 7;
        let initial_count = count_page_faults();
        array.push(8);
        assert!(count_page_faults() - initial_count < 100);
        assert_eq!(array[length - 1..], [7, 8]);
    }

    #[test]
    fn prefault_only_the_range_and_keep_its_items() {
        let length = 1 << 24;
        let mut array = LargeArray::<u64>::new(length, length);
        array[1000] = 7;
        let addresses = array.find_addresses(3..length / 2).unwrap();
        addresses.prefault_pages();
        assert_eq!(array[999..1002], [0, 7, 0]);
        let [prefaulted, other] = [0, length / 2].map(|start| {
            let initial_count = count_page_faults();
            array[start..start + length / 2].fill(1);
            count_page_faults() - initial_count
        });
        assert!(
            prefaulted < 16 && other >= 31,
            "{prefaulted} and {other} faults"
        );
    }

    #[test]
    fn free_released_ranges_and_still_grow() {
        let length = 1 << 21;
        let mut array = LargeArray::<u64>::new(length, length);
        array.fill(1);
        array.release_memory(1 << 18..1 << 19);
        array.release_memory((1 << 20) + 1..3 << 19);
        array.push(8);
        let values =
            [0, 1 << 18, 1 << 20, (3 << 19) - 1, 3 << 19, length].map(|index| array[index]);
        assert_eq!(values, [1, 0, 1, 0, 1, 8]);
    }

    #[test]
    fn grow_in_place_up_to_max_length() {
        let mut array = LargeArray::<u64>::new(300_000, 2_000_000);
        let address = array.as_ptr();
        (300_000..2_000_000).for_each(|item| array.push(item));
        assert_eq!(array.as_ptr(), address);
    }
}
