/** The members of a registry, proved under the group key. */

import { bytesToHex, createView, hexToBytes } from "@noble/hashes/utils.js";

import { type AnswerSignature, isValidSignature } from "./answer-signature.js";
import { defineHex, defineStruct } from "./codec.js";
import { PATH, SIGNED_STATE, TREE_HEAD } from "./formats.js";
import { checkPath, checkState } from "./statement.js";
import type { Verifier } from "./verifier.js";

export const COMMITTEE_PATH = "/v1/committee/proof?compact=true";
/** The index of the governance tree's head in the system tree. */
const GOVERNANCE_LEAF_INDEX = 2n;
const HASH_BYTES = 32;
/** Bytes of the format, the revision and the epoch, which precede the list of members. */
const MEMBERS_OFFSET = 1 + 8 + 4;
/** Bytes of a member's identity key, vote key, its proof, and encryption key. */
const MEMBER_KEY_BYTES = 32 + 96 + 48 + 128;

const COMMITTEE_PROOF = defineStruct({
  governance: defineStruct({ ...SIGNED_STATE, leaf: TREE_HEAD, path: PATH }),
  leaf: defineHex(),
  path: PATH,
});

export interface Committee {
  readonly identityKeys: readonly string[];
  readonly apiUrls: readonly string[];
  /** The least number of members that includes an honest one. */
  readonly agreementCount: number;
  readonly quorum: number;
  readonly registryId: string;
  readonly period: bigint;
}

function decodeMembers(
  leaf: Uint8Array,
  isCompact: boolean,
): Omit<Committee, "registryId" | "period"> {
  const [view, identityKeys, apiUrls] = [createView(leaf), Array<string>(), Array<string>()];
  let offset = isCompact ? HASH_BYTES : MEMBERS_OFFSET;
  const readBytes = (length: number) => leaf.subarray(offset, (offset += length));
  const readLength = () => view.getUint32((offset += 4) - 4, true);
  const readString = () => new TextDecoder().decode(readBytes(readLength()));
  const memberCount = readLength();
  while (apiUrls.length < memberCount) {
    if (isCompact) identityKeys.push(bytesToHex(readBytes(32)));
    else {
      // The id, the name and the peer address precede the URL.
      offset += 2;
      readString();
      readString();
    }
    apiUrls.push(readString().replace(/\/+$/, ""));
    if (!isCompact) identityKeys.push(bytesToHex(readBytes(MEMBER_KEY_BYTES).subarray(0, 32)));
  }
  const agreementCount = Math.floor((memberCount - 1) / 3) + 1;
  return { identityKeys, apiUrls, agreementCount, quorum: memberCount + 1 - agreementCount };
}

/** Returns the committee that `response` proves, whatever its age. */
export function verifyCommitteeProof(verifier: Verifier, response: unknown): Committee {
  const { governance, leaf, path } = COMMITTEE_PROOF.parseValue(response, "proof");
  const { checkpoint, state, leaf: head } = governance;
  const [headBytes, leafBytes] = [TREE_HEAD.encodeValue(head), hexToBytes(leaf)];
  checkPath("system", headBytes, GOVERNANCE_LEAF_INDEX, state.system, governance.path);
  // Only the second leaf of protocol version 4 can start with the hash of the first.
  const isCompact = leaf.slice(0, 2 * HASH_BYTES) === path[0];
  checkPath("governance", leafBytes, isCompact ? 1n : 0n, head, path);
  checkState(governance);
  const { period } = verifier.verifyCheckpoint(checkpoint, { period: checkpoint.period });
  return { ...decodeMembers(leafBytes, isCompact), registryId: state.registry_id, period };
}

/** Returns the identity key of `signature`, if it is a member's and is valid. */
export function findMember(committee: Committee, signature?: AnswerSignature): string | undefined {
  if (!signature || !committee.identityKeys.includes(signature.identityKey)) return undefined;
  return isValidSignature(signature, committee.registryId) ? signature.identityKey : undefined;
}
