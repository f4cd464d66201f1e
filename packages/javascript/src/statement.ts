/** The checks that tie a leaf to a signed root. */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { VerifyError, checkEqual } from "./errors.js";
import { FORMAT_VERSION, STATE_SUMMARY, type SignedState } from "./formats.js";
import { hashParts, verifyInclusion } from "./merkle.js";

const STATE_PREFIX = utf8ToBytes("vidalia/state/v1");

export function checkFormatVersion({ format_version }: { format_version: number }): void {
  checkEqual("format_version", "format_version", FORMAT_VERSION, format_version);
}

export function checkState(proof: SignedState): void {
  checkStateRoot(proof, proof.checkpoint.root);
}

export function checkStateRoot(proof: Omit<SignedState, "checkpoint">, expected: string): void {
  checkFormatVersion(proof);
  checkFormatVersion(proof.state);
  const stateRoot = hashParts(STATE_PREFIX, STATE_SUMMARY.encodeValue(proof.state));
  checkEqual("state_root", "state root", expected, stateRoot);
}

export function checkPath(
  treeName: string,
  ...inclusion: Parameters<typeof verifyInclusion>
): void {
  if (!verifyInclusion(...inclusion)) {
    const message = `the Merkle path does not prove leaf ${inclusion[1]} of the ${treeName} tree`;
    throw new VerifyError("invalid_path", message);
  }
}
