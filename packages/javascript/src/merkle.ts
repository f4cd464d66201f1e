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

/** Returns whether `path`, the siblings from the leaf upward, proves `leaf` at `index`. */
export function verifyInclusion(
  leaf: Uint8Array,
  index: bigint,
  tree: TreeHead,
  path: readonly string[],
): boolean {
  if (index >= tree.size) return false;
  let hash = hashParts(LEAF_PREFIX, leaf);
  let siblingCount = 0;
  for (let lastIndex = tree.size - 1n; lastIndex > 0n; index /= 2n, lastIndex /= 2n) {
    const isRightChild = index % 2n === 1n;
    // The last node of a level with an odd node count moves up unchanged.
    if (!isRightChild && index === lastIndex) continue;
    const sibling = path[siblingCount];
    if (sibling === undefined) return false;
    hash = isRightChild
      ? hashNode(siblingCount, sibling, hash)
      : hashNode(siblingCount, hash, sibling);
    siblingCount++;
  }
  return siblingCount === path.length && hash === tree.root;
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
