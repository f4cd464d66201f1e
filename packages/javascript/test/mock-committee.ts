/** Proofs of any committee under the group key of the vectors, and its members' signatures. */

import { createHash } from "node:crypto";

import { bls12_381 } from "@noble/curves/bls12-381.js";

import { AccountKey } from "vidalia-client";

import { U16, U32 } from "../src/codec.js";
import { STATE_SUMMARY, TREE_HEAD } from "../src/formats.js";
import { COMMITTEE_VECTORS } from "./vectors.js";

/** The BLS `KeyGen` of 32 bytes of 1. */
const GROUP_SECRET = 0x144b27828e305a2d67fc7f4eea6de706b405cdd1ab8ad2daec046ccdeeec8b79n;
const CHECKPOINT_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const { state: STATE } = (
  COMMITTEE_VECTORS.proof as { governance: { state: { registry_id: string } } }
).governance;
export const PERIOD = 900_000_000;

export function hashParts(...parts: (string | Uint8Array)[]): Buffer {
  return parts.reduce((hash, part) => hash.update(part), createHash("sha256")).digest();
}

export function signMessage(dst: string, message: Uint8Array): string {
  return bls12_381.shortSignatures.hash(message, dst).multiply(GROUP_SECRET).toHex(true);
}

const identityKeys: AccountKey[] = [];

function getIdentityKey(member: number): AccountKey {
  return (identityKeys[member] ??= new AccountKey(0, Buffer.alloc(32, member).toString("hex")));
}

/** `members` has the id and the URL of each. */
export function buildCommitteeProof(members: [number, string][], period = PERIOD): string {
  const encodeMember = ([member, apiUrl]: [number, string]) => [
    ...[U16.encodeValue(member), Buffer.alloc(8), U32.encodeValue(apiUrl.length)],
    ...[
      Buffer.from(apiUrl),
      Buffer.from(getIdentityKey(member).publicKey, "hex"),
      Buffer.alloc(272),
    ],
  ];
  const leaf = Buffer.concat([
    Buffer.alloc(13),
    U32.encodeValue(members.length),
    ...members.flatMap(encodeMember),
  ]);
  const [head, sibling] = [
    { size: 1, root: hashParts("\0", leaf).toString("hex") },
    Buffer.alloc(32),
  ];
  const headHash = hashParts("\0", TREE_HEAD.encodeValue(TREE_HEAD.parseValue(head, "head")));
  const state = {
    ...STATE,
    system: { size: 3, root: hashParts("\x01", sibling, headHash).toString("hex") },
  };
  const root = hashParts(
    "vidalia/state/v1",
    STATE_SUMMARY.encodeValue(STATE_SUMMARY.parseValue(state, "state")),
  );
  const periodBytes = Buffer.from(period.toString(16).padStart(16, "0"), "hex");
  const message = Buffer.concat([Buffer.from("vidalia/checkpoint/v1"), periodBytes, root]);
  const signature = signMessage(CHECKPOINT_DST, message);
  const checkpoint = { period, root: root.toString("hex"), signature };
  const governance = {
    format_version: 1,
    checkpoint,
    state,
    leaf: head,
    path: [sibling.toString("hex")],
  };
  return JSON.stringify({ governance, leaf: leaf.toString("hex"), path: [] });
}

/** Returns `body` with the signature of `member`. */
export function signAnswer(member: number, call: string, status: number, body: string): string {
  const key = getIdentityKey(member);
  const message = Buffer.concat([
    ...[Buffer.from("\x0evidalia/ans/v1"), Buffer.from(STATE.registry_id, "hex")],
    ...[hashParts(call), U16.encodeValue(status), hashParts(body)],
  ]);
  const signature = Buffer.from(key.signMessage(message)).toString("hex");
  return `${body.slice(0, -1)},"answer_signature":"${key.publicKey}${signature}"}`;
}
