//! A tree of values whose copies share their unchanged nodes, so that a copy serves as a view.

use std::sync::Arc;

use vidalia_types::{Hash, TreeHead, hash_node};

use crate::compute_root;

enum Content<T> {
    Leaf(T),
    Branch([Arc<Node<T>>; 2]),
}

struct Node<T> {
    hash: Hash,
    size: usize,
    content: Content<T>,
}

impl<T> Node<T> {
    fn from_value(hash: Hash, value: T) -> Arc<Self> {
        let (size, content) = (1, Content::Leaf(value));
        Arc::new(Self {
            hash,
            size,
            content,
        })
    }

    fn from_children(left: Arc<Self>, right: Arc<Self>) -> Arc<Self> {
        Arc::new(Self {
            hash: hash_node(&left.hash, &right.hash),
            size: left.size + right.size,
            content: Content::Branch([left, right]),
        })
    }

    /// Returns this tree with `leaf` at `index`, which is at most its size.
    fn store_leaf(self: &Arc<Self>, index: usize, leaf: Arc<Self>) -> Arc<Self> {
        if index == self.size && self.size.is_power_of_two() {
            return Self::from_children(self.clone(), leaf);
        }
        let Content::Branch([left, right]) = &self.content else {
            return leaf;
        };
        match index.checked_sub(left.size) {
            None => Self::from_children(left.store_leaf(index, leaf), right.clone()),
            Some(index) => Self::from_children(left.clone(), right.store_leaf(index, leaf)),
        }
    }

    fn remove_last(&self) -> Option<Arc<Self>> {
        let Content::Branch([left, right]) = &self.content else {
            return None;
        };
        Some(match right.remove_last() {
            Some(right) => Self::from_children(left.clone(), right),
            None => left.clone(),
        })
    }

    fn append_nodes(&self, level: u32, nodes: &mut Vec<Hash>) {
        match &self.content {
            Content::Branch(children) if self.size > 1 << level => {
                (children.iter()).for_each(|child| child.append_nodes(level, nodes));
            }
            _ => nodes.push(self.hash),
        }
    }
}

/// Each change rehashes one path at once. The caller supplies the leaf hashes.
pub struct PersistentTree<T>(Option<Arc<Node<T>>>);

impl<T> Clone for PersistentTree<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Default for PersistentTree<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> FromIterator<(Hash, T)> for PersistentTree<T> {
    fn from_iter<I: IntoIterator<Item = (Hash, T)>>(leaves: I) -> Self {
        let mut nodes =
            Vec::from_iter((leaves.into_iter()).map(|(hash, value)| Node::from_value(hash, value)));
        while nodes.len() > 1 {
            let pairs = nodes.chunks(2);
            nodes = Vec::from_iter(
                pairs.filter_map(|pair| pair.iter().cloned().reduce(Node::from_children)),
            );
        }
        Self(nodes.pop())
    }
}

impl<T> PersistentTree<T> {
    pub fn get_size(&self) -> usize {
        self.0.as_ref().map_or(0, |root| root.size)
    }

    pub fn get_head(&self) -> TreeHead {
        TreeHead {
            root: compute_root(Vec::from_iter(self.0.iter().map(|root| root.hash))),
            size: self.get_size() as u64,
        }
    }

    /// Replaces the value at `index`, or appends one if `index` is the size.
    pub fn store_value(&mut self, index: usize, hash: Hash, value: T) {
        assert!(index <= self.get_size(), "index {index}");
        let leaf = Node::from_value(hash, value);
        self.0 = Some(match &self.0 {
            Some(root) => root.store_leaf(index, leaf),
            None => leaf,
        });
    }

    pub fn remove_last(&mut self) {
        self.0 = self.0.as_ref().and_then(|root| root.remove_last());
    }

    /// Returns the value at `index`, and calls `visit_sibling` along its path from the root.
    fn find_value(&self, mut index: usize, mut visit_sibling: impl FnMut(Hash)) -> Option<&T> {
        let mut node = self.0.as_ref().filter(|root| index < root.size)?;
        loop {
            let children = match &node.content {
                Content::Leaf(value) => return Some(value),
                Content::Branch(children) => children,
            };
            let side = usize::from(index >= children[0].size);
            index -= side * children[0].size;
            visit_sibling(children[1 - side].hash);
            node = &children[side];
        }
    }

    pub fn get_value(&self, index: usize) -> Option<&T> {
        self.find_value(index, |_| {})
    }

    /// Returns the value at `index`, and its siblings from the leaf upward.
    pub fn prove_value(&self, index: usize) -> Option<(&T, Vec<Hash>)> {
        let mut path = Vec::new();
        let value = self.find_value(index, |sibling| path.push(sibling))?;
        path.reverse();
        Some((value, path))
    }

    /// Returns the nodes of `level`.
    pub fn copy_nodes(&self, level: u32) -> Vec<Hash> {
        let mut nodes = Vec::new();
        (self.0.iter()).for_each(|root| root.append_nodes(level, &mut nodes));
        nodes
    }
}

#[cfg(test)]
mod tests {
    use vidalia_types::hash_leaf;

    use super::*;
    use crate::{append_path, compute_head, hash_groups};

    #[track_caller]
    fn assert_content(tree: &PersistentTree<u8>, values: &[u8]) {
        let hashes = Vec::from_iter(values.iter().map(|value| hash_leaf(&[*value])));
        assert_eq!(tree.get_head(), compute_head(hashes.clone()));
        assert_eq!(tree.copy_nodes(2), hash_groups(hashes.clone(), 2));
        for (index, value) in values.iter().enumerate() {
            let mut path = Vec::new();
            append_path(hashes.clone(), index, &mut path);
            assert_eq!(tree.prove_value(index), Some((value, path)));
        }
        assert_eq!(tree.get_value(values.len()), None);
        let rebuilt = PersistentTree::from_iter(hashes.into_iter().zip(values));
        assert_eq!(rebuilt.get_head(), tree.get_head());
    }

    #[test]
    fn match_array_trees_and_keep_copies_unchanged() {
        let (mut tree, mut values) = (PersistentTree::default(), Vec::new());
        let mut copies = Vec::new();
        for value in 0..70u8 {
            if value < 35 {
                tree.store_value(values.len(), hash_leaf(&[value]), value);
                values.push(value);
            }
            let index = usize::from(value) * 7 % values.len();
            tree.store_value(index, hash_leaf(&[!value]), !value);
            values[index] = !value;
            if value >= 35 {
                tree.remove_last();
                values.pop();
            }
            copies.push((tree.clone(), values.clone()));
        }
        (copies.iter()).for_each(|(tree, values)| assert_content(tree, values));
    }
}
