/** An operator's signature on its answer to one call; see `docs/protocol/clients.md`. */

import { ed25519 } from "@noble/curves/ed25519.js";
import {
  bytesToHex,
  concatBytes,
  hexToBytes,
  randomBytes,
  utf8ToBytes,
} from "@noble/hashes/utils.js";

import { U16 } from "./codec.js";
import { hashParts } from "./merkle.js";
import { NODE_CRYPTO } from "./node-crypto.js";

const MESSAGE_PREFIX = utf8ToBytes("\x0evidalia/ans/v1");
const SUFFIX_BYTES = 215;
const SUFFIX_PATTERN = /^,"answer_signature":"([0-9a-f]{64})([0-9a-f]{128})"\}$/;
/** The DER encoding of an Ed25519 public key up to its bytes (RFC 8410). */
const SPKI_PREFIX = "302a300506032b6570032100";

export interface AnswerSignature {
  readonly identityKey: string;
  readonly signature: Uint8Array;
  /** The hash of the call, the status and the hash of the body. */
  readonly statement: Uint8Array;
}

export function appendNonce(path: string): string {
  return `${path}${path.includes("?") ? "&" : "?"}answer_nonce=${bytesToHex(randomBytes(16))}`;
}

/** Returns the original body of the response to a call, and its unverified signature. */
export function splitSignature(
  path: string,
  payload: string | undefined,
  status: number,
  content: Uint8Array,
): [body: Uint8Array, signature?: AnswerSignature] {
  const suffix = String.fromCharCode(...content.subarray(-SUFFIX_BYTES));
  const [, identityKey, signature] = SUFFIX_PATTERN.exec(suffix) ?? [];
  if (!identityKey || !signature) return [content];
  const body = concatBytes(content.subarray(0, -SUFFIX_BYTES), utf8ToBytes("}"));
  const call = utf8ToBytes(`${payload === undefined ? "GET" : "POST"} ${path} J${payload ?? ""}`);
  const statement = concatBytes(
    hexToBytes(hashParts(call)),
    U16.encodeValue(status),
    hexToBytes(hashParts(body)),
  );
  return [body, { identityKey, signature: hexToBytes(signature), statement }];
}

export function isValidSignature(
  { identityKey, signature, statement }: AnswerSignature,
  registryId: string,
): boolean {
  const message = concatBytes(MESSAGE_PREFIX, hexToBytes(registryId), statement);
  const nodeKey = { key: hexToBytes(SPKI_PREFIX + identityKey), format: "der", type: "spki" };
  return (
    NODE_CRYPTO?.verify(null, message, nodeKey, signature) ??
    ed25519.verify(signature, message, hexToBytes(identityKey))
  );
}
