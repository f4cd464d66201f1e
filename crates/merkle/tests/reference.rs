//! Every tree against the recursive definition of RFC 9162, section 2.1, hashed one message at a
//! time by another library. Equal results also show that the SIMD path changes nothing.

use std::{convert::Infallible, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_merkle::{
    CHUNK_LENGTH, ChunkMask, Frontier, Levels, LogTree, Record, RecordChange, RecordTree,
    SparseChunk, TreeView, append_path, compute_root, hash_leaves,
};
use vidalia_types::{Hash, hash_leaf, hash_node, hash_parts};
use zerocopy::{FromBytes, Immutable, IntoBytes};

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Value(u64);

impl Record for Value {
    type Message = Vec<u8>;

    fn build_leaf_message(&self, index: usize) -> Vec<u8> {
        [&[0][..], &index.to_le_bytes(), self.as_bytes()].concat()
    }
}

fn hash_values(values: &[Value]) -> Vec<Hash> {
    let hash_value = |(value, index): (&Value, _)| hash_parts(&[&value.build_leaf_message(index)]);
    values.iter().zip(0..).map(hash_value).collect()
}

fn split_leaves(leaves: &[Hash]) -> (&[Hash], &[Hash]) {
    leaves.split_at(leaves.len().next_power_of_two() / 2)
}

fn compute_reference_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => hash_parts(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = split_leaves(leaves);
            hash_node(
                &compute_reference_root(left),
                &compute_reference_root(right),
            )
        }
    }
}

fn compute_reference_path(leaves: &[Hash], index: usize) -> Vec<Hash> {
    if leaves.len() == 1 {
        return Vec::new();
    }
    let (left, right) = split_leaves(leaves);
    let (mut path, sibling) = match index.checked_sub(left.len()) {
        None => (compute_reference_path(left, index), right),
        Some(index) => (compute_reference_path(right, index), left),
    };
    path.push(compute_reference_root(sibling));
    path
}

fn build_tree(values: &[Value]) -> RecordTree<Value> {
    let Ok(tree) = RecordTree::build(values.len(), values.len(), 6, |chunk, records| {
        records.copy_from_slice(&values[chunk << 6..][..records.len()]);
        Ok::<_, Infallible>(())
    });
    tree
}

/// Applies up to `max_count` random overwrites and appends to both `tree` and `values`.
fn change_randomly(
    rng: &mut ChaCha8Rng,
    max_count: usize,
    tree: &mut RecordTree<Value>,
    values: &mut Vec<Value>,
) {
    let append_probability = [0.0, 0.1, 1.0][rng.random_range(0..3)];
    for _ in 0..rng.random_range(0..=max_count) {
        let value = Value(rng.random());
        if values.is_empty() || rng.random_bool(append_probability) {
            tree.push_record(value);
            values.push(value);
        } else {
            let index = rng.random_range(0..values.len());
            tree.set_record(index, value);
            values[index] = value;
        }
    }
}

fn check_view(rng: &mut ChaCha8Rng, tree: &RecordTree<Value>, view: &TreeView, values: &[Value]) {
    assert_eq!(tree.copy_records(view, 0..values.len()), values);
    assert!(tree.copy_page(view, values.len()).is_none());
    let leaves = hash_values(values);
    assert_eq!(
        compute_root(view.copy_nodes(10)),
        compute_reference_root(&leaves)
    );
    if let Some(last) = values.len().checked_sub(1) {
        for index in [last, rng.random_range(0..=last)] {
            let proof = tree.copy_page(view, index).unwrap().prove_record();
            assert_eq!(
                proof,
                Some((values[index], compute_reference_path(&leaves, index)))
            );
        }
    }
}

fn run_record_tree(seed: u64, initial_count: u64, max_change_count: usize, commit_count: usize) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut values: Vec<_> = (0..initial_count).map(Value).collect();
    let mut tree = build_tree(&values);
    let mut views: Vec<(Arc<TreeView>, Vec<Value>)> = Vec::new();
    for _ in 0..commit_count {
        if rng.random_bool(0.5) {
            views.push((tree.create_view(), values.clone()));
        }
        if views.len() > 4 {
            views.remove(rng.random_range(0..views.len()));
        }
        change_randomly(&mut rng, max_change_count, &mut tree, &mut values);
        let savepoint = tree.create_savepoint();
        change_randomly(&mut rng, 3, &mut tree, &mut values.clone());
        tree.roll_back(savepoint);
        tree.commit();
        let expected_root = compute_reference_root(&hash_values(&values));
        assert_eq!(tree.get_head().root, expected_root, "seed {seed}");
        assert_eq!(tree.get_head(), build_tree(&values).get_head());
        if !views.is_empty() {
            let (view, past_values) = &views[rng.random_range(0..views.len())];
            check_view(&mut rng, &tree, view, past_values);
        }
    }
}

#[test]
fn match_reference_in_small_record_trees() {
    (0..200).for_each(|seed| run_record_tree(seed, seed % 40, 1 + seed as usize % 5, 30));
}

#[test]
fn match_reference_with_batches_of_changes() {
    (0..10).for_each(|seed| run_record_tree(seed, seed * 500, 400, 20));
}

#[test]
fn match_reference_with_mapped_memory_and_multi_group_pages() {
    run_record_tree(3, 262_000, 2_000, 5);
}

/// A tree in which odd values never change, and the pruned records.
struct PrunedTree {
    tree: RecordTree<Value>,
    values: Vec<Value>,
    stored: Vec<Value>,
}

fn iterate_mutable_offsets(values: &[Value]) -> impl Iterator<Item = usize> {
    (0..values.len()).filter(|offset| values[*offset].0.is_multiple_of(2))
}

impl PrunedTree {
    /// Prunes every second complete chunk of `values`.
    fn build(values: Vec<Value>) -> Self {
        let read_chunk = |chunk_index: usize, records: &mut [Value]| {
            let values = &values[chunk_index * CHUNK_LENGTH..][..records.len()];
            if chunk_index % 2 == 1 || values.len() < CHUNK_LENGTH {
                records.copy_from_slice(values);
                return Ok::<_, Infallible>(None);
            }
            let mask = ChunkMask::from_offsets(iterate_mutable_offsets(values));
            let (chunk, root) = SparseChunk::from_records(chunk_index, values, mask);
            assert_eq!(chunk.compute_root(chunk_index), root);
            Ok(Some(chunk))
        };
        let Ok(mut tree) =
            RecordTree::fill_chunks((values.len(), 0), |index| index == 1, read_chunk, Ok);
        tree.commit();
        Self {
            tree,
            stored: values.clone(),
            values,
        }
    }

    /// Prunes a chunk as it was in a view with `values`.
    fn prune_chunk(&mut self, chunk_index: usize, values: &[Value]) {
        let start = chunk_index * CHUNK_LENGTH;
        let values = &values[start..][..CHUNK_LENGTH];
        let viewed = self.tree.list_viewed_indexes(chunk_index).into_iter();
        let offsets = viewed
            .map(|index| index - start)
            .chain(iterate_mutable_offsets(values));
        let mask = ChunkMask::from_offsets(offsets);
        (self.tree).prune_chunk(
            chunk_index,
            SparseChunk::from_records(chunk_index, values, mask).0,
        );
        self.stored.resize(self.values.len(), Value(0));
        self.stored[start..][..CHUNK_LENGTH].copy_from_slice(values);
    }

    /// Checks the proof of `index` in `view`, which has `values`. Returns whether it is pruned.
    fn check_proof(&self, (view, values): &(Arc<TreeView>, Vec<Value>), index: usize) -> bool {
        let mut page = self.tree.copy_page(view, index).unwrap();
        let (mut subtree, upper_path) = self.tree.pin_record(self.tree.get_head(), index).unwrap();
        let is_pruned = subtree.get_pruned_page().is_some();
        for subtree in [&mut page.subtree, &mut subtree] {
            if let Some(range) = subtree.get_pruned_page() {
                assert!(subtree.prove_record().is_none());
                subtree.add_pruned_page(&self.stored[range]);
            }
        }
        let (pinned, path) = subtree.prove_record().unwrap();
        let proofs = [
            (
                page.prove_record().unwrap(),
                values,
                compute_root(view.copy_nodes(10)),
            ),
            (
                (pinned, [path, upper_path].concat()),
                &self.values,
                self.tree.get_head().root,
            ),
        ];
        for ((value, path), values, root) in proofs {
            assert_eq!(value, values[index]);
            let (mut path, mut node) =
                (path.iter(), hash_parts(&[&value.build_leaf_message(index)]));
            for level in (0..32).filter(|level| ((index >> level) ^ 1) << level < values.len()) {
                node = match index >> level & 1 {
                    0 => hash_node(&node, path.next().unwrap()),
                    _ => hash_node(path.next().unwrap(), &node),
                };
            }
            assert_eq!((node, path.next()), (root, None), "index {index}");
        }
        is_pruned
    }
}

#[test]
fn match_reference_with_sparse_chunks_in_views_that_precede_their_pruning() {
    let mut pruned_count = 0;
    for (seed, chunk_count, divisor) in [(0, 1, 3), (1, 2, 90), (2, 3, 2_000), (3, 9, 20)] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let create_value = |rng: &mut ChaCha8Rng, divisor| {
            Value(rng.random::<u64>() << 1 | u64::from(!rng.random_ratio(1, divisor)))
        };
        let count = (chunk_count + 1) * CHUNK_LENGTH - 200;
        let values = (0..count)
            .map(|_| create_value(&mut rng, divisor))
            .collect();
        let (mut pruned, mut views) = (PrunedTree::build(values), Vec::new());
        for _ in 0..16 {
            views.push((pruned.tree.create_view(), pruned.values.clone()));
            if views.len() > 5 {
                views.remove(rng.random_range(0..2));
            }
            let mut indexes = Vec::from_iter(iterate_mutable_offsets(&pruned.values));
            indexes.retain(|_| rng.random_ratio(1, 8));
            for index in &indexes {
                pruned.values[*index] = create_value(&mut rng, 2);
                pruned.tree.set_record(*index, pruned.values[*index]);
                let savepoint = pruned.tree.create_savepoint();
                pruned.tree.set_record(*index, Value(0));
                pruned.tree.roll_back(savepoint);
            }
            for value in (0..50).map(|_| create_value(&mut rng, divisor)) {
                pruned.values.push(value);
                pruned.tree.push_record(value);
            }
            pruned.tree.commit();
            let (_, values) = &views[views.len() - 1];
            let last_chunk = values.len() / CHUNK_LENGTH - 1;
            pruned.prune_chunk(last_chunk.min(rng.random_range(0..=2 * last_chunk)), values);
            let expected_root = compute_reference_root(&hash_values(&pruned.values));
            assert_eq!(pruned.tree.get_head().root, expected_root, "seed {seed}");
            for view in &views {
                let size = view.1.len();
                let random = (0..20).map(|_| rng.random_range(0..size));
                let changed = indexes
                    .iter()
                    .rev()
                    .take(5)
                    .flat_map(|index| [*index, index ^ 1]);
                for index in random
                    .chain(changed)
                    .chain(size - 3..size)
                    .filter(|index| *index < size)
                {
                    pruned_count += usize::from(pruned.check_proof(view, index));
                }
            }
        }
    }
    assert!(pruned_count > 3_000, "{pruned_count}");
}

#[test]
fn match_reference_in_the_states_before_recent_commits() {
    for (seed, count) in (0..60).chain([(2 * CHUNK_LENGTH + 500) as u64]).enumerate() {
        let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
        let mut pruned = PrunedTree::build((0..count).map(Value).collect());
        pruned.tree.keep_recent_states(3);
        let mut states = vec![(pruned.tree.get_head(), pruned.values.clone())];
        for _ in 0..7 {
            let mut indexes = Vec::from_iter(iterate_mutable_offsets(&pruned.values));
            indexes.retain(|_| rng.random_ratio(1, 4));
            for index in indexes {
                pruned.values[index] = Value(rng.random::<u64>() << 1);
                pruned.tree.set_record(index, pruned.values[index]);
            }
            for value in (0..rng.random_range(1..9)).map(Value) {
                pruned.values.push(value);
                pruned.tree.push_record(value);
            }
            pruned.tree.commit();
            states.push((pruned.tree.get_head(), pruned.values.clone()));
        }
        assert!(!pruned.tree.has_recent_state(states[3].0));
        for (head, values) in &states[4..] {
            let (leaves, size) = (hash_values(values), values.len());
            assert!(pruned.tree.pin_record(*head, size).is_none());
            for index in [0, 1, size - 1, rng.random_range(0..size)] {
                let (mut subtree, upper_path) = pruned.tree.pin_record(*head, index).unwrap();
                if let Some(range) = subtree.get_pruned_page() {
                    subtree.add_pruned_page(&pruned.stored[range]);
                }
                let (value, path) = subtree.prove_record().unwrap();
                assert_eq!(
                    (value, [path, upper_path].concat()),
                    (values[index], compute_reference_path(&leaves, index)),
                    "seed {seed}, index {index}"
                );
            }
        }
        if pruned.values.len() > 2 * CHUNK_LENGTH {
            pruned.prune_chunk(1, &pruned.values.clone());
            assert!(!pruned.tree.has_recent_state(states[6].0));
        }
    }
}

#[test]
fn match_reference_in_past_states_of_a_log_tree() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let leaves = hash_values(&(0..700).map(Value).collect::<Vec<_>>());
    let mut tree = LogTree::new(Levels::new(3, &[], 0), 0, Vec::new()).unwrap();
    let mut views = Vec::new();
    while tree.get_size() < 600 {
        let size = tree.get_size() + rng.random_range(1..=1 + tree.get_size() / 6);
        tree.append(&leaves[tree.get_size()..size]);
        assert_eq!(
            tree.get_head().root,
            compute_reference_root(&leaves[..size])
        );
        views.push((size, tree.create_view()));
    }
    for (size, view) in views {
        let leaves = &leaves[..size];
        for level in [3, 5, 20] {
            let nodes = tree.copy_nodes(&view, level, 0..usize::MAX);
            assert_eq!(compute_root(nodes), compute_reference_root(leaves));
        }
        for index in [0, size - 1, rng.random_range(0..size)] {
            let mut path = Vec::new();
            let group = leaves.chunks(8).nth(index / 8).unwrap().to_vec();
            let (group_root, upper_path) = tree.prove_group(&view, index);
            assert_eq!(append_path(group, index % 8, &mut path), group_root);
            assert_eq!(
                [path, upper_path].concat(),
                compute_reference_path(leaves, index)
            );
        }
    }
}

#[test]
fn prove_the_same_in_a_log_tree_that_has_released_old_nodes() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let leaves = Vec::from_iter((0..1_300_000).map(|_| Hash(rng.random())));
    let create_tree = || LogTree::new(Levels::new(0, &[], 0), 0, Vec::new()).unwrap();
    let (mut tree, mut expected, mut views) = (create_tree(), create_tree(), Vec::new());
    for leaves in leaves.chunks(216_667) {
        tree.append(leaves);
        expected.append(leaves);
        tree.release_old_nodes(0);
        assert_eq!(tree.get_head(), expected.get_head());
        views.push(tree.create_view());
    }
    for view in views {
        let size = view.get_size();
        for index in (0..100)
            .map(|_| rng.random_range(0..size))
            .chain(size - 40..size)
        {
            assert_eq!(
                tree.prove_group(&view, index),
                expected.prove_group(&view, index)
            );
        }
    }
}

#[test]
fn refuse_a_log_tree_whose_tail_differs() {
    let leaves = hash_values(&[Value(1), Value(2), Value(3)]);
    let open_tree = |tail: &[Hash]| {
        let levels = Levels::new(3, &[compute_reference_root(&leaves)], 0);
        LogTree::new(levels, 3, tail.to_vec())
    };
    assert!(open_tree(&leaves).is_some());
    assert!(open_tree(&leaves[..2]).is_none());
    assert!(open_tree(&[leaves[0], leaves[2], leaves[1]]).is_none());
}

#[test]
fn match_reference_in_a_frontier_with_leaves_of_any_length() {
    let leaves: Vec<Vec<u8>> = (0..=255)
        .map(|byte| vec![byte; byte as usize / 20 * 11])
        .collect();
    let hashes = hash_leaves(&leaves);
    let mut frontier = Frontier::default();
    for (size, leaf) in leaves.iter().enumerate() {
        assert_eq!(hashes[size], hash_leaf(leaf));
        assert_eq!(
            frontier.compute_head().root,
            compute_reference_root(&hashes[..size])
        );
        frontier.push(hashes[size]);
    }
    assert_eq!(
        Frontier::from_roots(256, frontier.get_roots().to_vec()),
        Some(frontier)
    );
    assert_eq!(Frontier::from_roots(3, hashes[..1].to_vec()), None);
}

#[test]
fn hash_records_that_are_appended_before_the_first_commit() {
    for (filled_count, count) in [(0, 5), (1, 3), (4, 9), (1 << 18, (1 << 18) + 3)] {
        let values = Vec::from_iter((0..count).map(|index| Value(index as _)));
        let read_chunk = |chunk_index: usize, records: &mut [Value]| {
            records.copy_from_slice(&values[chunk_index * CHUNK_LENGTH..][..records.len()]);
            Ok::<_, Infallible>(None)
        };
        let Ok(mut tree) =
            RecordTree::<Value>::fill_chunks((filled_count, 0), |_| true, read_chunk, Ok);
        assert_eq!(tree.get_head(), vidalia_merkle::compute_head(Vec::new()));
        (values[filled_count..].iter()).for_each(|value| tree.push_record(*value));
        tree.commit();
        let leaf_hashes = vidalia_merkle::hash_records(0, &values);
        assert_eq!(tree.get_head(), vidalia_merkle::compute_head(leaf_hashes));
    }
}

#[test]
fn list_the_net_changes_since_a_savepoint() {
    for seed in 0..200 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut values = Vec::from_iter((0..10).map(Value));
        let (mut tree, committed) = (build_tree(&values), values.clone());
        change_randomly(&mut rng, 20, &mut tree, &mut values);
        let (savepoint, saved) = (tree.create_savepoint(), values.clone());
        change_randomly(&mut rng, 20, &mut tree, &mut values);
        let reverted = tree.create_savepoint();
        change_randomly(&mut rng, 5, &mut tree, &mut values.clone());
        tree.roll_back(reverted);
        let check_changes = |changes: Vec<RecordChange<Value>>, earlier: &[Value]| {
            let actual =
                (changes.iter()).map(|change| (change.index, change.previous, change.current));
            let expected = (values.iter().enumerate())
                .map(|(index, value)| (index, earlier.get(index), value))
                .filter(|(_, previous, value)| *previous != Some(value));
            assert!(actual.eq(expected), "seed {seed}");
        };
        check_changes(tree.iterate_changes_since(savepoint).collect(), &saved);
        tree.sort_changes();
        check_changes(tree.iterate_changes().collect(), &committed);
    }
}
