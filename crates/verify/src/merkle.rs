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
