/** Offline verification, as specified in `docs/protocol/verification.md` and `history.md`. */

import { numberToBytesBE } from "@noble/curves/utils.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import {
  BLOCK_PROOF,
  type BlockFreshness,
  type BlockProof,
  checkBlockFreshness,
  parseBlockFreshness,
} from "./block-proof.js";
import { type Codec, type JsonInput, U32, parseInput } from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import {
  type BlockExpectation,
  type Expectation,
  type Freshness,
  type Integer,
  checkAccounts,
  checkExpectation,
  checkPeriod,
  parseBlockExpectation,
  parseExpectation,
} from "./expectation.js";
import {
  ACCOUNT,
  ACCOUNT_PROOF,
  ACKNOWLEDGMENT,
  type AccountProof,
  type Acknowledgment,
  BLOCK_DIGEST,
  CHECKPOINT,
  type Checkpoint,
  RECEIPT,
  RECEIPT_PROOF,
  REQUEST_RESULT,
  RESULT_INCLUSION,
  type ReceiptProof,
  SITE,
  SITE_PROOF,
  type SignedState,
  type SiteProof,
  TERMS,
} from "./formats.js";
import { GroupKey } from "./group-key.js";
import {
  BATCH_PROOF,
  type BatchProof,
  PORTFOLIO_PROOF,
  type PortfolioProof,
  REQUEST_PROOF,
  type RequestProof,
  TITLE_PROOF,
} from "./history-formats.js";
import { MAX_LARGE_DOCUMENT_BYTES } from "./json.js";
import {
  checkBlockReceipt,
  checkCollateral,
  checkPages,
  checkPortfolio,
  checkReceiptSet,
  sortIds,
} from "./portfolio.js";
import { checkFormatVersion, checkPath, checkState, checkStateRoot } from "./statement.js";
import {
  SYSTEM_KEY,
  SYSTEM_PROOF,
  type SystemKey,
  type SystemProof,
  checkSystemInclusion,
} from "./system-table.js";
import { type Title, checkExecution, checkInclusion, checkTitle, findReceiptAt } from "./title.js";

const CHECKPOINT_DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const ACKNOWLEDGMENT_DST = "VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const CHECKPOINT_PREFIX = utf8ToBytes("vidalia/checkpoint/v1");
const BLOCK_PREFIX = utf8ToBytes("vidalia/block/v1");

export interface VerifierOptions {
  /** Returns the Unix time in whole milliseconds. Defaults to the system clock. */
  readonly getTimeMs?: () => number;
}

function parseLargeInput<T>(codec: Codec<T>, input: JsonInput): T {
  return parseInput(codec, input, "proof", MAX_LARGE_DOCUMENT_BYTES);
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

  /** Verifies the record of `key` or its absence, which `findSystemRecord` then returns. */
  verifySystemProof(input: JsonInput, key: SystemKey, freshness: Freshness = {}): SystemProof {
    const proof = parseLargeInput(SYSTEM_PROOF, input);
    checkSystemInclusion(proof, SYSTEM_KEY.parseValue(key, "key"));
    this.#checkSignedState(proof, freshness);
    return proof;
  }

  /** Verifies the final result of request `requestId`. Its outcome may be a rejection. */
  verifyAcknowledgment(input: JsonInput, requestId: string): Acknowledgment {
    const acknowledgment = parseInput(ACKNOWLEDGMENT, input, "acknowledgment");
    const { block, signature } = acknowledgment;
    checkFormatVersion(acknowledgment);
    checkResult(acknowledgment, requestId);
    this.#checkBlockSignature(block, signature);
    return acknowledgment;
  }

  /** Verifies the content and the final result of request `requestId`, which may be a rejection. */
  verifyRequestProof(input: JsonInput, requestId: string): RequestProof {
    const proof = parseLargeInput(REQUEST_PROOF, input);
    const { format_version, request, anchor } = proof;
    checkFormatVersion(proof);
    checkEqual("wrong_request", "request", requestId, request.result.request_id);
    if ("block_signature" in anchor) {
      const { signature, ...digest } = anchor.block_signature;
      checkExecution(request, digest.registry_id);
      this.#checkBlockSignature({ ...digest, record: request.block }, signature);
    } else {
      const { checkpoint, state, block_path } = anchor.blocks_tree;
      checkState({ format_version, checkpoint, state });
      checkInclusion(request, state, block_path);
      this.#checkCheckpointSignature(checkpoint);
    }
    return proof;
  }

  /**
   * Verifies the whole history of a receipt. With the Unix time `atMs`, the holder and the pledgee of
   * `expectation` apply to the record at that time, and the proof may have any age.
   */
  verifyTitleProof(input: JsonInput, expectation: Expectation, atMs?: Integer): Title {
    const proof = parseLargeInput(TITLE_PROOF, input);
    const { receipt, ...accounts } = parseExpectation(expectation);
    const period =
      expectation.period ?? (atMs === undefined ? undefined : proof.current.checkpoint.period);
    this.verifyReceiptProof(proof.current, { receipt, period });
    const title = checkTitle(proof);
    const record = atMs === undefined ? title.receipt : findReceiptAt(title, atMs);
    checkAccounts(record, accounts);
    return { ...title, receipt: record };
  }

  /** Verifies that a batch proof has exactly `receipts`, which may be in any order. */
  verifyBatchProof(
    input: JsonInput,
    receipts: readonly Integer[],
    freshness: Freshness = {},
  ): BatchProof {
    const [proof, expected] = [parseLargeInput(BATCH_PROOF, input), sortIds(receipts)];
    checkPages(proof);
    this.#checkSignedState(proof, freshness);
    checkReceiptSet(proof, expected);
    return proof;
  }

  /** Also verifies that each receipt is active, pledged to `pledgee` and at a site in good standing. */
  verifyCollateral(
    input: JsonInput,
    receipts: readonly Integer[],
    pledgee: number,
    freshness: Freshness = {},
  ): BatchProof {
    const proof = this.verifyBatchProof(input, receipts, freshness);
    checkCollateral(proof, pledgee);
    return proof;
  }

  /**
   * Verifies that a block proof has exactly `receipts`, which may be in any order, in a block of
   * `freshness`. The error `unknown_receipt` is proved like a success.
   */
  verifyBlockProof(
    input: JsonInput,
    receipts: readonly Integer[],
    freshness: BlockFreshness,
  ): BlockProof {
    const [rule, ids] = [parseBlockFreshness(freshness), sortIds(receipts)];
    const proof = parseLargeInput(BLOCK_PROOF, input);
    checkPages(proof);
    checkStateRoot(proof, proof.block.state_root);
    this.#checkBlockSignature(proof.block, proof.signature);
    checkBlockFreshness(proof, rule, this.getTimeMs());
    const existing = ids.filter((id) => id < proof.state.receipts.size);
    checkReceiptSet(proof, existing);
    if (existing.length === ids.length) return proof;
    const message = `receipt ${ids[existing.length]} does not exist in the proved state`;
    throw new VerifyError("unknown_receipt", message);
  }

  /** Verifies that a block proof of one receipt establishes `expectation`. */
  verifyBlockReceipt(
    input: JsonInput,
    expectation: BlockExpectation,
    freshness: BlockFreshness,
  ): BlockProof {
    const { receipt } = parseBlockExpectation(expectation);
    const proof = this.verifyBlockProof(input, [receipt], freshness);
    checkBlockReceipt(proof, expectation);
    return proof;
  }

  /** Like `verifyCollateral`, for a block proof. */
  verifyBlockCollateral(
    input: JsonInput,
    receipts: readonly Integer[],
    pledgee: number,
    freshness: BlockFreshness,
  ): BlockProof {
    const proof = this.verifyBlockProof(input, receipts, freshness);
    checkCollateral(proof, pledgee);
    return proof;
  }

  /** Verifies that a proof has every active receipt that `account` holds or has in pledge. */
  verifyPortfolioProof(
    input: JsonInput,
    account: number,
    freshness: Freshness = {},
  ): PortfolioProof {
    const proof = parseLargeInput(PORTFOLIO_PROOF, input);
    checkFormatVersion(proof);
    checkEqual("wrong_account", "account", U32.parseValue(account, "account"), proof.account);
    checkPages(proof.receipts);
    this.#checkCheckpointSignature(proof.counts.checkpoint);
    checkPortfolio(proof);
    this.#checkSignedState(proof.receipts, freshness);
    return proof;
  }

  #checkBlockSignature(block: Acknowledgment["block"], signature: string): void {
    const message = concatBytes(BLOCK_PREFIX, BLOCK_DIGEST.encodeValue(block));
    this.#groupKey.checkSignature(ACKNOWLEDGMENT_DST, message, signature);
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
