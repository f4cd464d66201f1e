/** Block proofs, except the check of their signature; see `docs/protocol/verification.md`. */

import { hexToBytes } from "@noble/hashes/utils.js";

import {
  U64,
  U8,
  type ValueOf,
  checkFieldNames,
  defineList,
  defineOption,
  defineStruct,
  throwMalformed,
} from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import type { Integer } from "./expectation.js";
import {
  BLOCK_DIGEST,
  BLS_SIGNATURE,
  FORMAT_VERSION,
  HASH,
  PATH,
  PUBLIC_KEY,
  REQUEST_RESULT,
  STATE_SUMMARY,
} from "./formats.js";
import { PROOF_PAGE } from "./history-formats.js";
import { getField } from "./json.js";
import { hashParts } from "./merkle.js";
import { REQUEST_BODY, REQUEST_NAMESPACE } from "./requests.js";
import { checkPath } from "./statement.js";

/** Longest time since its timestamp for which a block is recent. */
export const MAX_BLOCK_AGE_MS = 2_000;
/** A committed block's timestamp is at most this far ahead of a correct clock. */
export const MAX_CLOCK_LEAD_MS = 500;
const NONCE_SIGNER = { operator: 0xffff };
const NODE_PREFIX = Uint8Array.of(1);

const NONCE_PROOF = defineStruct({
  siblings: PATH,
  key: PUBLIC_KEY,
  result: REQUEST_RESULT,
  index: U64,
  path: PATH,
});

export const BLOCK_PROOF = defineStruct({
  format_version: U8,
  block: BLOCK_DIGEST,
  signature: BLS_SIGNATURE,
  state: STATE_SUMMARY,
  pages: defineList(PROOF_PAGE),
  nonce_proof: defineOption(NONCE_PROOF),
});
export type BlockProof = ValueOf<typeof BLOCK_PROOF>;

/** An acknowledgment or a block proof. */
export interface KnownBlock {
  readonly block: { readonly record: { readonly height: Integer; readonly timestamp_ms: Integer } };
}

/** The blocks for which a proof is accepted. There is no default. */
export type BlockFreshness =
  /** A block that was proposed after the caller drew these 32 bytes, whatever any clock says. */
  | { readonly nonce: string }
  /** A block of the last 2 s that is not before this one. */
  | { readonly after: KnownBlock }
  /** A block of the last 2 s, from this height on. */
  | { readonly minHeight: Integer }
  /** Exactly this height, whatever its age. The proof then says only when it held. */
  | { readonly height: Integer };

export interface MinimumBlock {
  readonly minHeight: bigint;
  readonly minTimestampMs: bigint;
}

type BlockRule = { readonly nonce: string } | { readonly height: bigint } | MinimumBlock;

/** Validates `freshness`, so that a misspelled or missing field cannot weaken a check. */
export function parseBlockFreshness(freshness: BlockFreshness): BlockRule {
  const [fields, names]: [unknown, string[]] = [
    freshness,
    ["nonce", "after", "minHeight", "height"],
  ];
  checkFieldNames(fields, names, "freshness");
  if (Object.keys(fields).length !== 1)
    throwMalformed("freshness", `exactly one of ${names.join(", ")}`);
  if ("nonce" in fields) return { nonce: HASH.parseValue(fields.nonce, "nonce") };
  if ("height" in fields) return { height: U64.parseValue(fields.height, "height") };
  if ("minHeight" in fields)
    return { minHeight: U64.parseValue(fields.minHeight, "minHeight"), minTimestampMs: 0n };
  const record = getField(getField(fields.after, "block"), "record");
  const parseField = (name: string) =>
    U64.parseValue(getField(record, name), `after.block.record.${name}`);
  return { minHeight: parseField("height"), minTimestampMs: parseField("timestamp_ms") };
}

function checkNonce({ block, nonce_proof }: BlockProof, nonce: string): void {
  const message = "the proof does not answer the caller's nonce";
  if (nonce_proof === null) throw new VerifyError("wrong_nonce", message);
  const { siblings, key, result, index, path } = nonce_proof;
  checkPath("results", REQUEST_RESULT.encodeValue(result), index, block.record.results, path);
  // Lowercase hex sorts like its bytes.
  const root = siblings.reduce(
    (node, sibling) => hashParts(NODE_PREFIX, hexToBytes([node, sibling].sort().join(""))),
    nonce,
  );
  const body = REQUEST_BODY.encodeValue({
    format_version: FORMAT_VERSION,
    signer: NONCE_SIGNER,
    expires_at_ms: result.expires_at_ms,
    nonce: 0,
    operations: [{ after: root }],
  });
  if (hashParts(REQUEST_NAMESPACE, hexToBytes(block.registry_id + key), body) !== result.request_id)
    throw new VerifyError("wrong_nonce", message);
}

/** Checks the authentic block of `proof` at the Unix time `nowMs`. */
export function checkBlockFreshness(proof: BlockProof, rule: BlockRule, nowMs: number): void {
  if ("nonce" in rule) checkNonce(proof, rule.nonce);
  else if ("height" in rule)
    checkEqual("wrong_height", "height", rule.height, proof.block.record.height);
  else checkRecency(proof, rule, nowMs);
}

function checkRecency({ block }: BlockProof, rule: MinimumBlock, nowMs: number): void {
  const { height, timestamp_ms } = block.record;
  if (height < rule.minHeight || timestamp_ms < rule.minTimestampMs) {
    const message =
      `expected a block from height ${rule.minHeight} and timestamp_ms ${rule.minTimestampMs} on, ` +
      `got height ${height} and timestamp_ms ${timestamp_ms}`;
    throw new VerifyError("wrong_height", message);
  }
  const ageMs = Number(BigInt(nowMs) - timestamp_ms);
  if (ageMs > MAX_BLOCK_AGE_MS) {
    const message = `height ${height} is ${ageMs} ms old by this device's clock, limit ${MAX_BLOCK_AGE_MS} ms`;
    throw new VerifyError("stale_block", message);
  }
  if (-ageMs > MAX_CLOCK_LEAD_MS) {
    const message = `height ${height} is dated ${-ageMs} ms ahead of this device's clock, limit ${MAX_CLOCK_LEAD_MS} ms`;
    throw new VerifyError("future_block", message);
  }
}
