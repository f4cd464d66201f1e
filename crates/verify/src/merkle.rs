//! Merkle inclusion paths (RFC 9162, section 2.1.3), and multiproofs: the paths of several leaves
//! without the nodes that those leaves determine.

use vidalia_types::{Hash, TreeHead, hash_node};

/// Returns whether `path`, the siblings from the leaf upward, proves `leaf_hash` at `index` of
/// `tree`. Only the path of exactly the length that `index` and the tree's size imply is accepted.
#[must_use]
pub fn verify_inclusion(leaf_hash: Hash, index: u64, tree: &TreeHead, path: &[Hash]) -> bool {
    verify_multiproof(vec![(index, leaf_hash)], tree, path)
}

/// Returns whether exactly `nodes` prove `leaves`, which are pairs of an index and a leaf hash, in
/// `tree`. The indexes must be strictly ascending.
#[must_use]
pub fn verify_multiproof(leaves: Vec<(u64, Hash)>, tree: &TreeHead, nodes: &[Hash]) -> bool {
    let mut nodes = nodes.iter().copied();
    let root = fold_leaves(leaves, tree.size, |left, right| {
        let left = left.or_else(|| nodes.next())?;
        Some(hash_node(&left, &right.or_else(|| nodes.next())?))
    });
    root == Some(tree.root) && nodes.next().is_none()
}

/// Returns the path of the leaf at `index` in the tree of `size` leaves. `path` proves that leaf in a
/// larger tree with the same first leaves. `later_path` proves `later_hash` at `later_index`, which is
/// not below `index`, in the tree of `size` leaves.
pub(crate) fn rebase_path(
    (index, path): (u64, &[Hash]),
    (later_index, mut later_hash, later_path): (u64, Hash, &[Hash]),
    size: u64,
) -> Option<Vec<Hash>> {
    let Some(level_count) = (index ^ later_index).checked_ilog2() else {
        return Some(later_path.to_vec());
    };
    // Below this level the subtree of `index` is complete, and thus equal in both trees.
    let (lower_path, mut siblings) = (path.get(..level_count as usize)?, later_path.iter());
    for level in 0..level_count {
        if (later_index >> level) % 2 == 1 {
            later_hash = hash_node(siblings.next()?, &later_hash);
        } else if later_index >> level < size.checked_sub(1)? >> level {
            later_hash = hash_node(&later_hash, siblings.next()?);
        }
    }
    Some([lower_path, &[later_hash], siblings.as_slice().get(1..)?].concat())
}

/// Returns the nodes of the multiproof that is equivalent to the valid `paths`, which are by
/// strictly ascending index in a tree of `size` leaves.
pub(crate) fn merge_paths<'a>(
    paths: impl Iterator<Item = (u64, &'a [Hash])>,
    size: u64,
) -> Vec<Hash> {
    let mut nodes = Vec::new();
    fold_leaves(paths.collect(), size, |left, right| {
        let (sibling, upper_path) = left.or(right)?.split_first()?;
        nodes.extend(left.xor(right).map(|_| *sibling));
        Some(upper_path)
    });
    nodes
}

/// Returns the path of each of `leaves`, which `nodes` prove in a tree of `size` leaves.
pub(crate) fn split_multiproof(
    leaves: Vec<(u64, Hash)>,
    size: u64,
    nodes: &[Hash],
) -> Vec<Vec<Hash>> {
    let mut paths = Vec::from_iter(leaves.iter().map(|_| Vec::with_capacity(32)));
    // Each node has its hash and the range of `leaves` below it, which is empty for one of `nodes`.
    let level = (leaves.into_iter().zip(0..))
        .map(|((index, hash), position)| (index, (hash, position, position + 1)));
    let mut nodes = nodes.iter().map(|node| (*node, 0, 0));
    fold_leaves(level.collect(), size, |left, right| {
        let (start, end) = (left.or(right)?.1, right.or(left)?.2);
        let (left, right) = (
            left.or_else(|| nodes.next())?,
            right.or_else(|| nodes.next())?,
        );
        for (node, sibling) in [(left, right), (right, left)] {
            (paths[node.1..node.2].iter_mut()).for_each(|path| path.push(sibling.0));
        }
        Some((hash_node(&left.0, &right.0), start, end))
    });
    paths
}

/// Computes the value of the root, level by level and from left to right. `combine` gets `None` for
/// a child that is above no leaf of `level`.
fn fold_leaves<T: Copy>(
    mut level: Vec<(u64, T)>,
    size: u64,
    mut combine: impl FnMut(Option<T>, Option<T>) -> Option<T>,
) -> Option<T> {
    if level.last()?.0 >= size || !level.is_sorted_by(|left, right| left.0 < right.0) {
        return None;
    }
    let mut last_index = size - 1;
    while last_index > 0 {
        let (mut position, mut parent_count) = (0, 0);
        while let Some(&(index, value)) = level.get(position) {
            position += 1;
            let parent = if index % 2 == 1 {
                combine(None, Some(value))?
            } else if index < last_index {
                let right = level.get(position).filter(|next| next.0 == index + 1);
                position += usize::from(right.is_some());
                combine(Some(value), right.map(|right| right.1))?
            } else {
                // The last node of a level with an odd node count moves up unchanged.
                value
            };
            level[parent_count] = (index / 2, parent);
            parent_count += 1;
        }
        level.truncate(parent_count);
        last_index /= 2;
    }
    Some(level[0].1)
}

/// Returns the left siblings in the `path` of leaf `index` of `size`. They cover exactly the leaves
/// before it, in a tree of any size.
pub fn list_left_siblings(mut index: u64, size: u64, path: &[Hash]) -> Vec<Hash> {
    let (mut path, mut left_siblings, mut last_index) = (path.iter(), Vec::new(), size - 1);
    while index > 0 {
        if index % 2 == 1 {
            left_siblings.extend(path.next().copied());
        } else if index < last_index {
            path.next();
        }
        (index, last_index) = (index / 2, last_index / 2);
    }
    left_siblings
}

#[cfg(test)]
mod tests {
    use vidalia_types::hash_leaf;

    use super::*;

    /// Returns the root of `leaves` and the path of `index`, by the definition of RFC 9162.
    fn build_path(leaves: &[Hash], index: usize) -> (Hash, Vec<Hash>) {
        if let [leaf] = leaves {
            return (*leaf, Vec::new());
        }
        let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
        let (left_root, left_path) = build_path(left, index);
        let (right_root, right_path) = build_path(right, index.saturating_sub(left.len()));
        let path = match index < left.len() {
            true => [left_path, vec![right_root]],
            false => [right_path, vec![left_root]],
        };
        (hash_node(&left_root, &right_root), path.concat())
    }

    #[test]
    fn split_each_multiproof_into_its_paths() {
        let leaves = Vec::from_iter((0..11).map(|index| hash_leaf(&[index])));
        for subset in 1..1u32 << leaves.len() {
            let indexes = Vec::from_iter((0..11u64).filter(|index| subset >> index & 1 == 1));
            let get_path = |index: &u64| build_path(&leaves, *index as usize).1;
            let paths = Vec::from_iter(indexes.iter().map(get_path));
            let nodes = merge_paths(
                indexes
                    .iter()
                    .copied()
                    .zip(paths.iter().map(|path| &path[..])),
                11,
            );
            let hashes = indexes
                .iter()
                .map(|index| (*index, leaves[*index as usize]));
            assert_eq!(split_multiproof(hashes.collect(), 11, &nodes), paths);
        }
    }

    #[test]
    fn rebase_each_path_into_each_smaller_tree() {
        let leaves = Vec::from_iter((0..35).map(|index| hash_leaf(&[index])));
        let get_path =
            |size: u64, index: u64| build_path(&leaves[..size as usize], index as usize).1;
        for (size, later) in (1..=19).flat_map(|size| (0..size).map(move |later| (size, later))) {
            let later_leaf = (later, leaves[later as usize], &get_path(size, later)[..]);
            for index in 0..=later {
                for larger_size in [size, size + 1, 35] {
                    let path =
                        rebase_path((index, &get_path(larger_size, index)), later_leaf, size);
                    assert_eq!(path, Some(get_path(size, index)), "{index} {later} {size}");
                }
            }
        }
    }
}
