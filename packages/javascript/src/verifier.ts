/** Offline verification, as specified in `docs/protocol/verification.md`. */

import { numberToBytesBE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { type JsonInput, U32, parseInput } from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import { type Expectation, type Freshness, checkExpectation, checkPeriod } from "./expectation.js";
import {
  ACCOUNT,
  ACCOUNT_PROOF,
  ACKNOWLEDGMENT,
  type AccountProof,
  type Acknowledgment,
  BLOCK_DIGEST,
  CHECKPOINT,
  type Checkpoint,
  FORMAT_VERSION,
  RECEIPT,
  RECEIPT_PROOF,
  REQUEST_RESULT,
  RESULT_INCLUSION,
  type ReceiptProof,
  SITE,
  SITE_PROOF,
  STATE_SUMMARY,
  type SignedState,
  type SiteProof,
  TERMS,
} from "./formats.js";
import { GroupKey } from "./group-key.js";
import { hashParts, verifyInclusion } from "./merkle.js";

const CHECKPOINT_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const ACKNOWLEDGMENT_DST = "VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const CHECKPOINT_PREFIX = utf8ToBytes("vidalia/checkpoint/v1");
const STATE_PREFIX = utf8ToBytes("vidalia/state/v1");
const BLOCK_PREFIX = utf8ToBytes("vidalia/block/v1");

export interface VerifierOptions {
  /** Returns the Unix time in whole milliseconds. Defaults to the system clock. */
  readonly getTimeMs?: () => number;
}

function checkFormatVersion({ format_version }: { format_version: number }): void {
  checkEqual("format_version", "format_version", FORMAT_VERSION, format_version);
}

function checkState(proof: SignedState): void {
  checkFormatVersion(proof);
  checkFormatVersion(proof.state);
  const stateRoot = hashParts(STATE_PREFIX, STATE_SUMMARY.encodeValue(proof.state));
  checkEqual("state_root", "state root", proof.checkpoint.root, stateRoot);
}

function checkPath(treeName: string, ...inclusion: Parameters<typeof verifyInclusion>): void {
  if (!verifyInclusion(...inclusion)) {
    const message = `the Merkle path does not prove leaf ${inclusion[1]} of the ${treeName} tree`;
    throw new VerifyError("invalid_path", message);
  }
}

function checkResult({ result, index, path, block }: Acknowledgment, requestId: string): void {
  checkEqual("wrong_request", "request", requestId, result.request_id);
  checkPath("results", REQUEST_RESULT.encodeValue(result), index, block.record.results, path);
}

/** Like `verifyAcknowledgment`, with the block and the signature of `verified`. */
export function verifyInSameBlock(
  { result, index, path }: Record<string, unknown>,
  requestId: string,
  verified: Acknowledgment,
): Acknowledgment {
  const inclusion = RESULT_INCLUSION.parseValue({ result, index, path }, "acknowledgment");
  const acknowledgment = { ...verified, ...inclusion };
  checkResult(acknowledgment, requestId);
  return acknowledgment;
}

/** Each method returns a verified copy of its input, or throws a `VerifyError`. */
export class Verifier {
  readonly #groupKey: GroupKey;
  readonly getTimeMs: () => number;

  /** `groupKey` is the registry's key in hex, from a source that the caller trusts. */
  constructor(groupKey: string, options: VerifierOptions = {}) {
    this.#groupKey = new GroupKey(groupKey);
    this.getTimeMs = options.getTimeMs ?? (() => Date.now());
  }

  /** Verifies that a checkpoint is authentic, and current unless `freshness` names its period. */
  verifyCheckpoint(input: JsonInput, freshness: Freshness = {}): Checkpoint {
    const checkpoint = parseInput(CHECKPOINT, input, "checkpoint");
    this.#checkCheckpointSignature(checkpoint);
    checkPeriod(checkpoint.period, freshness, this.getTimeMs());
    return checkpoint;
  }

  /** Verifies that a receipt proof is authentic and establishes `expectation`. */
  verifyReceiptProof(input: JsonInput, expectation: Expectation): ReceiptProof {
    const proof = parseInput(RECEIPT_PROOF, input, "proof");
    const { checkpoint, state, receipt, terms } = proof;
    checkState(proof);
    const receiptLeaf = RECEIPT.encodeValue(receipt);
    checkPath("receipts", receiptLeaf, receipt.id, state.receipts, proof.receipt_path);
    checkEqual("terms_index", "terms index", receipt.terms_index, terms.index);
    const termsLeaf = TERMS.encodeValue(terms);
    checkPath("terms", termsLeaf, BigInt(terms.index), state.terms, proof.terms_path);
    this.#checkCheckpointSignature(checkpoint);
    // Last, so that an error about the holder or the period reports authentic values.
    checkExpectation(proof, expectation, this.getTimeMs());
    return proof;
  }

  /** Verifies that `leaf` has the limits and outstanding totals of `site`. */
  verifySiteProof(input: JsonInput, site: number, freshness: Freshness = {}): SiteProof {
    const proof = parseInput(SITE_PROOF, input, "proof");
    const index = BigInt(U32.parseValue(site, "site"));
    checkPath("sites", SITE.encodeValue(proof.leaf), index, proof.state.sites, proof.path);
    this.#checkSignedState(proof, freshness);
    return proof;
  }

  /** Verifies that `leaf` has the keys of `account`. */
  verifyAccountProof(input: JsonInput, account: number, freshness: Freshness = {}): AccountProof {
    const proof = parseInput(ACCOUNT_PROOF, input, "proof");
    const index = BigInt(U32.parseValue(account, "account"));
    checkPath("accounts", ACCOUNT.encodeValue(proof.leaf), index, proof.state.accounts, proof.path);
    this.#checkSignedState(proof, freshness);
    return proof;
  }

  /** Verifies the final result of request `requestId`. Its outcome may be a rejection. */
  verifyAcknowledgment(input: JsonInput, requestId: string): Acknowledgment {
    const acknowledgment = parseInput(ACKNOWLEDGMENT, input, "acknowledgment");
    const { block, signature } = acknowledgment;
    checkFormatVersion(acknowledgment);
    checkResult(acknowledgment, requestId);
    const message = concatBytes(BLOCK_PREFIX, BLOCK_DIGEST.encodeValue(block));
    this.#groupKey.checkSignature(ACKNOWLEDGMENT_DST, message, signature);
    return acknowledgment;
  }

  #checkSignedState(proof: SignedState, freshness: Freshness): void {
    checkState(proof);
    this.#checkCheckpointSignature(proof.checkpoint);
    checkPeriod(proof.checkpoint.period, freshness, this.getTimeMs());
  }

  #checkCheckpointSignature({ period, root, signature }: Checkpoint): void {
    const message = concatBytes(CHECKPOINT_PREFIX, numberToBytesBE(period, 8), hexToBytes(root));
    this.#groupKey.checkSignature(CHECKPOINT_DST, message, signature);
  }
}
