"""Merkle inclusion paths (RFC 9162, section 2.1.3)."""

from collections.abc import Iterator, Sequence
from hashlib import sha256

from vidalia.formats import MerklePath, TreeHead

_LEAF_PREFIX = b"\0"
_NODE_PREFIX = b"\1"


def _fold_path(
    leaf: bytes, index: int, size: int, siblings: Iterator[bytes], level_count: int
) -> bytes:
    """Returns the ancestor `level_count` levels above `leaf`, or b"" if a sibling is missing."""
    digest, last_index = sha256(_LEAF_PREFIX + leaf).digest(), size - 1
    for _ in range(level_count):
        is_right_child = index % 2 == 1
        # The last node of a level with an odd node count moves up unchanged.
        if is_right_child or index < last_index:
            sibling = next(siblings, None)
            if sibling is None:
                return b""
            children = sibling + digest if is_right_child else digest + sibling
            digest = sha256(_NODE_PREFIX + children).digest()
        index //= 2
        last_index //= 2
    return digest


def verify_inclusion(leaf: bytes, index: int, tree: TreeHead, path: MerklePath) -> bool:
    """Returns whether `path`, the siblings from the leaf upward, proves `leaf` at `index`."""
    if index >= tree.size:
        return False
    siblings = iter(path)
    root = _fold_path(leaf, index, tree.size, siblings, (tree.size - 1).bit_length())
    return next(siblings, None) is None and root == tree.root


def rebase_path(
    index: int,
    path: MerklePath,
    size: int,
    later_leaf: bytes,
    later_index: int,
    later_path: MerklePath,
) -> MerklePath:
    """Returns the path of leaf `index` in the tree of `size` leaves.

    `path` is its path in a larger version of that tree, and `later_path` that of a leaf at or after
    `index` in the tree of `size` leaves.
    """
    if index == later_index:
        return later_path
    level_count, siblings = (index ^ later_index).bit_length() - 1, iter(later_path)
    sibling = _fold_path(later_leaf, later_index, size, siblings, level_count)
    return (*path[:level_count], sibling, *tuple(siblings)[1:])


def verify_multiproof(
    leaves: Sequence[bytes], indexes: Sequence[int], tree: TreeHead, nodes: MerklePath
) -> bool:
    """Returns whether exactly `nodes` prove `leaves` at the strictly ascending `indexes`."""
    if len(leaves) != len(indexes) or max(indexes, default=tree.size) >= tree.size:
        return False
    level = {
        index: sha256(_LEAF_PREFIX + leaf).digest()
        for index, leaf in zip(indexes, leaves, strict=True)
    }
    siblings, last_index = iter(nodes), tree.size - 1
    while last_index > 0:
        parents = {}
        for index, digest in level.items():
            if index ^ 1 > last_index:
                parents[index // 2] = digest
            elif index // 2 not in parents:
                sibling = level.get(index ^ 1) or next(siblings, None)
                if sibling is None:
                    return False
                children = sibling + digest if index % 2 else digest + sibling
                parents[index // 2] = sha256(_NODE_PREFIX + children).digest()
        level, last_index = parents, last_index // 2
    return next(siblings, None) is None and level[0] == tree.root
