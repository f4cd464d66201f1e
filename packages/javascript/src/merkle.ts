/** Merkle inclusion paths (RFC 9162, section 2.1.3). */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import type { TreeHead } from "./formats.js";
import { NODE_CRYPTO } from "./node-crypto.js";

const LEAF_PREFIX = Uint8Array.of(0);
const NODE_PREFIX = Uint8Array.of(1);

/** Returns the SHA-256 hash of the concatenation of `parts`, in hex. */
export function hashParts(...parts: Uint8Array[]): string {
  const message = concatBytes(...parts);
  return NODE_CRYPTO?.hash("sha256", message, "hex") ?? bytesToHex(sha256(message));
}

/** The last hashed node at each index of a path. The paths of one batch share most of their nodes. */
const lastNodes: { left: string; right: string; hash: string }[] = [];

function hashNode(pathIndex: number, left: string, right: string): string {
  const last = lastNodes[pathIndex];
  if (last?.left === left && last.right === right) return last.hash;
  const hash = hashParts(NODE_PREFIX, hexToBytes(left), hexToBytes(right));
  lastNodes[pathIndex] = { left, right, hash };
  return hash;
}

/** A leaf, its index, and its siblings from the leaf upward. */
type Inclusion = readonly [leaf: Uint8Array, index: bigint, path: readonly string[]];

function countBits(value: bigint): number {
  return value === 0n ? 0 : value.toString(2).length;
}

/** Returns the ancestor that is `levelCount` levels up, or "" without enough siblings, and their count. */
function foldPath(
  [leaf, index, path]: Inclusion,
  size: bigint,
  levelCount: number,
): [hash: string, siblingCount: number] {
  let [hash, siblingCount, lastIndex] = [hashParts(LEAF_PREFIX, leaf), 0, size - 1n];
  for (let level = 0; level < levelCount; level++, index /= 2n, lastIndex /= 2n) {
    const isRightChild = index % 2n === 1n;
    // The last node of a level with an odd node count moves up unchanged.
    if (!isRightChild && index === lastIndex) continue;
    const sibling = path[siblingCount];
    if (sibling === undefined) return ["", siblingCount];
    hash = isRightChild
      ? hashNode(siblingCount, sibling, hash)
      : hashNode(siblingCount, hash, sibling);
    siblingCount++;
  }
  return [hash, siblingCount];
}

/** Returns whether `path`, the siblings from the leaf upward, proves `leaf` at `index`. */
export function verifyInclusion(
  leaf: Uint8Array,
  index: bigint,
  tree: TreeHead,
  path: readonly string[],
): boolean {
  if (index >= tree.size) return false;
  const [root, siblingCount] = foldPath([leaf, index, path], tree.size, countBits(tree.size - 1n));
  return siblingCount === path.length && root === tree.root;
}

/**
 * Returns the path of leaf `index` in the tree of `size` leaves. `path` is its path in a larger
 * version of that tree, and `later` a leaf at or after `index` in the tree of `size` leaves.
 */
export function rebasePath(
  index: bigint,
  path: readonly string[],
  size: bigint,
  later: Inclusion,
): readonly string[] {
  const [, laterIndex, laterPath] = later;
  if (index === laterIndex) return laterPath;
  const levelCount = countBits(index ^ laterIndex) - 1;
  const [sibling, siblingCount] = foldPath(later, size, levelCount);
  return [...path.slice(0, levelCount), sibling, ...laterPath.slice(siblingCount + 1)];
}

/** Returns whether exactly `nodes` prove `leaves` at the strictly ascending `indexes`. */
export function verifyMultiproof(
  leaves: readonly Uint8Array[],
  indexes: readonly bigint[],
  tree: TreeHead,
  nodes: readonly string[],
): boolean {
  if (leaves.length !== indexes.length || (indexes.at(-1) ?? tree.size) >= tree.size) return false;
  let level = new Map(
    indexes.map((index, position) => [
      index,
      hashParts(LEAF_PREFIX, leaves[position] as Uint8Array),
    ]),
  );
  let nodeCount = 0;
  for (let lastIndex = tree.size - 1n; lastIndex > 0n; lastIndex /= 2n) {
    const parents = new Map<bigint, string>();
    for (const [index, hash] of level) {
      if (parents.has(index / 2n)) continue;
      if ((index ^ 1n) > lastIndex) {
        parents.set(index / 2n, hash);
        continue;
      }
      const sibling = level.get(index ^ 1n) ?? nodes[nodeCount++];
      if (sibling === undefined) return false;
      parents.set(
        index / 2n,
        hashParts(NODE_PREFIX, hexToBytes(index % 2n === 1n ? sibling + hash : hash + sibling)),
      );
    }
    level = parents;
  }
  return nodeCount === nodes.length && level.get(0n) === tree.root;
}
