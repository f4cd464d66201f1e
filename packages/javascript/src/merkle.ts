/** Merkle inclusion paths (RFC 9162, section 2.1.3). */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";

import { ByteWriter } from "./byte-writer.js";
import type { Codec } from "./codec.js";
import type { TreeHead } from "./formats.js";
import { NODE_CRYPTO } from "./node-crypto.js";

const LEAF_PREFIX = Uint8Array.of(0);
const NODE_PREFIX = Uint8Array.of(1);
const WRITER = new ByteWriter();

function hashWriter(writer: ByteWriter): string {
  const message = writer.getBytes();
  return NODE_CRYPTO?.hash("sha256", message, "hex") ?? bytesToHex(sha256(message));
}

/** Returns the SHA-256 hash of the concatenation of `parts`, in hex. */
export function hashParts(...parts: Uint8Array[]): string {
  return hashWriter(parts.reduce((writer, part) => writer.writeBytes(part), WRITER.clearBytes()));
}

function hashChildren(left: string, right: string): string {
  return hashWriter(WRITER.clearBytes().writeBytes(NODE_PREFIX).writeHex(left).writeHex(right));
}

/** The last hashed node at each index of a path. The paths of one batch share most of their nodes. */
const lastNodes: { left: string; right: string; hash: string }[] = [];

function hashNode(pathIndex: number, left: string, right: string): string {
  const last = lastNodes[pathIndex];
  if (last?.left === left && last.right === right) return last.hash;
  const hash = hashChildren(left, right);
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
export function verifyMultiproof<T>(
  codec: Codec<T>,
  leaves: readonly T[],
  indexes: readonly bigint[],
  tree: TreeHead,
  nodes: readonly string[],
): boolean {
  if (leaves.length !== indexes.length || (indexes.at(-1) ?? tree.size) >= tree.size) return false;
  let level = indexes.map((index, position) => {
    codec.writeValue(WRITER.clearBytes().writeBytes(LEAF_PREFIX), leaves[position] as T);
    return { index, hash: hashWriter(WRITER) };
  });
  let nodeCount = 0;
  for (let lastIndex = tree.size - 1n; lastIndex > 0n; lastIndex >>= 1n) {
    const parents: typeof level = [];
    for (let position = 0; position < level.length; position++) {
      const { index, hash } = level[position] as (typeof level)[number];
      const siblingIndex = index ^ 1n;
      let parent = hash;
      if (siblingIndex <= lastIndex) {
        const isNext = level[position + 1]?.index === siblingIndex;
        const sibling = isNext ? level[++position]?.hash : nodes[nodeCount++];
        if (sibling === undefined) return false;
        parent = siblingIndex < index ? hashChildren(sibling, hash) : hashChildren(hash, sibling);
      }
      parents.push({ index: index >> 1n, hash: parent });
    }
    level = parents;
  }
  return nodeCount === nodes.length && level[0]?.hash === tree.root;
}
