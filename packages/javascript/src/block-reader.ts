/** Fetches block proofs. They need no committee, and with a nonce no clock. */

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";

import {
  BLOCK_PROOF,
  type BlockFreshness,
  type BlockProof,
  MAX_BLOCK_AGE_MS,
  type MinimumBlock,
  parseBlockFreshness,
} from "./block-proof.js";
import { U32, checkFieldNames } from "./codec.js";
import { MissingProofError, RefusedError, VerifyError } from "./errors.js";
import { type Integer, getPeriod } from "./expectation.js";
import { type Exchange, PendingError } from "./failover/driver.js";
import { WRITE_WAIT_MS } from "./failover/policy.js";
import type { Acknowledgment } from "./formats.js";
import type { FreshReader } from "./freshness.js";
import { MAX_PROOF_RECEIPTS } from "./history-formats.js";
import type { OperatorPool } from "./operator-pool.js";
import { mapPages, splitIntoChunks } from "./pages.js";
import { sortIds } from "./portfolio.js";
import type { ProofRequest } from "./submission.js";
import type { OperatorError } from "./transport.js";
import type { Verifier } from "./verifier.js";

/**
 * What the proved state must include. By default the client draws a nonce, so that is every request
 * that was acknowledged before the call. With `after` or `minHeight`, it does so only if no block
 * is recent.
 */
export type BlockOptions = Exclude<BlockFreshness, { height: Integer }> | Record<string, never>;

/** A block proof that was fresh when it arrived. */
export interface VerifiedBlockProof {
  readonly proof: BlockProof;
  /** The nonce that the proof answers, if the client has verified one. */
  readonly nonce: string | null;
}

/** A commit, and a proof of a block that includes it. */
export interface ProvedWrite extends VerifiedBlockProof {
  readonly acknowledgment: Acknowledgment;
}

function drawNonce(): { nonce: string } {
  return { nonce: bytesToHex(randomBytes(32)) };
}

function selectFreshness(options: BlockOptions): BlockFreshness {
  const unchecked: unknown = options;
  checkFieldNames(unchecked, ["nonce", "after", "minHeight"], "options");
  return Object.keys(options).length === 0 ? drawNonce() : (options as BlockFreshness);
}

/** No registry has an id of over 32 bits, and a call could not state one from 2^53 exactly. */
function parseIds(receipts: readonly Integer[]): bigint[] {
  return sortIds(receipts).map((id) => BigInt(U32.parseValue(id, "receipt")));
}

/** Returns the distinct `receipts` in ascending order, if one proof can have them. */
export function parseProofIds(receipts: readonly Integer[]): bigint[] {
  const ids = parseIds(receipts);
  if (ids.length <= MAX_PROOF_RECEIPTS) return ids;
  const message = `expected at most ${MAX_PROOF_RECEIPTS} receipts in one proof, got ${ids.length}`;
  throw new RefusedError("too_large", message);
}

/** Checks that all of `ids` exist in the state of the verified `proof`. */
function requireReceipts(ids: readonly bigint[], { state }: BlockProof): void {
  const unknownId = ids.find((id) => id >= state.receipts.size);
  if (unknownId === undefined) return;
  const message = `receipt ${unknownId} does not exist at height ${state.height}`;
  throw new VerifyError("unknown_receipt", message);
}

export class BlockReader {
  constructor(
    private readonly pool: OperatorPool,
    private readonly reader: FreshReader,
    private readonly verifier: Verifier,
  ) {}

  async fetchProof(
    receipts: readonly Integer[],
    options: BlockOptions,
  ): Promise<VerifiedBlockProof> {
    return this.#fetchPage(parseProofIds(receipts), selectFreshness(options));
  }

  /**
   * All pages share one nonce, so that a saved list of them verifies with it. Each receipt must exist
   * in every block, or else one page could show a receipt, and a later one the parts of its split.
   */
  async fetchProofs(
    receipts: readonly Integer[],
    options: BlockOptions,
  ): Promise<VerifiedBlockProof[]> {
    const [allIds, freshness] = [parseIds(receipts), selectFreshness(options)];
    const pages = splitIntoChunks(allIds, MAX_PROOF_RECEIPTS);
    const proofs = await mapPages(pages, async (ids) => [await this.#fetchPage(ids, freshness)]);
    for (const { proof } of proofs) requireReceipts(allIds.slice(-1), proof);
    return proofs;
  }

  /** Uses the proof that came with `acknowledgment` if it is valid, and otherwise reads one. */
  async completeWrite(
    acknowledgment: Acknowledgment,
    { ids, proof }: ProofRequest,
  ): Promise<ProvedWrite> {
    const freshness = { after: acknowledgment };
    try {
      return {
        acknowledgment,
        ...this.#finishRead(ids, this.#verifyResponse(proof, ids, freshness), null),
      };
    } catch {
      // The read reports an unknown receipt again.
    }
    try {
      return { acknowledgment, ...(await this.#fetchPage(ids, freshness)) };
    } catch (cause) {
      throw new MissingProofError(acknowledgment, cause);
    }
  }

  /** Returns the timestamp of a block that depends on a new nonce. */
  async proveTimeMs(deadlineMs: number): Promise<bigint> {
    return (await this.#fetchPage([], drawNonce(), deadlineMs)).proof.state.timestamp_ms;
  }

  async #fetchPage(
    ids: readonly bigint[],
    freshness: BlockFreshness,
    deadlineMs = this.pool.computeDeadlineMs(),
  ): Promise<VerifiedBlockProof> {
    const rule = parseBlockFreshness(freshness);
    const recent =
      "minHeight" in rule && (await this.#readByHeight(ids, freshness, rule, deadlineMs));
    if (recent) return this.#finishRead(ids, recent, null);
    const { nonce } = "nonce" in rule ? rule : drawNonce();
    const proof = await this.#runExchange(ids, {
      path: `/v1/proofs/block?nonce=${nonce}&wait_ms=${WRITE_WAIT_MS}`,
      traffic: "nonce",
      deadlineMs,
      acceptResponse: (response) => this.#verifyResponse(response, ids, { nonce }),
    });
    // After a declared loss, the registry may be below the height of an acknowledgment.
    if ("minHeight" in freshness && proof.state.height < freshness.minHeight) {
      const message = `expected height ${freshness.minHeight}, got ${proof.state.height}`;
      throw new RefusedError("not_signed", message);
    }
    return this.#finishRead(ids, proof, nonce);
  }

  /** Returns `undefined` if an operator shows no recent block. */
  #readByHeight(
    ids: readonly bigint[],
    freshness: BlockFreshness,
    { minHeight, minTimestampMs }: MinimumBlock,
    deadlineMs: number,
  ): Promise<BlockProof | undefined> {
    const acceptError = ({ code, message }: OperatorError) => {
      if (code !== "not_signed") throw new Error(`${code}: ${message}`);
      // Another operator can prove the known block while that is recent.
      if (Math.abs(this.verifier.getTimeMs() - Number(minTimestampMs)) <= MAX_BLOCK_AGE_MS)
        throw new PendingError(message);
      return undefined;
    };
    const acceptResponse = (response: unknown) => {
      try {
        return this.#verifyResponse(response, ids, freshness);
      } catch (error) {
        if (error instanceof VerifyError && ["stale_block", "future_block"].includes(error.code))
          return undefined;
        throw error;
      }
    };
    // A longer wait could only return a block that is too old.
    const path = `/v1/proofs/block?min_height=${minHeight}&wait_ms=${MAX_BLOCK_AGE_MS}`;
    return this.#runExchange(ids, {
      path,
      traffic: "block",
      deadlineMs,
      acceptError,
      acceptResponse,
    });
  }

  #runExchange<T>(ids: readonly bigint[], exchange: Exchange<T>): Promise<T> {
    const buildBody = () => ({ receipts: ids.map(Number) });
    return this.pool.listed.runExchange({ ...exchange, buildBody, prefersMirrors: true });
  }

  /** Returns the proof of those of `ids` that exist. */
  #verifyResponse(
    response: unknown,
    ids: readonly bigint[],
    freshness: BlockFreshness,
  ): BlockProof {
    if (response === null) throw new PendingError("the block is not signed yet");
    const candidate = BLOCK_PROOF.parseValue(response, "proof");
    const existing = ids.filter((id) => id < candidate.state.receipts.size);
    return this.verifier.verifyBlockProof(candidate, existing, freshness);
  }

  #finishRead(ids: readonly bigint[], proof: BlockProof, nonce: string | null): VerifiedBlockProof {
    this.reader.recordPeriod(getPeriod(proof.state.timestamp_ms));
    requireReceipts(ids, proof);
    return { proof, nonce };
  }
}
