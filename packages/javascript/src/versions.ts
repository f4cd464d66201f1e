/** The versions of receipts, as one operator states them or as they were before a call. */

import { MEASUREMENT_TIMEOUT_MS } from "./clock.js";
import { U32, U64, throwMalformed } from "./codec.js";
import { checkEqual, ignoreFailedRead } from "./errors.js";
import { type Integer, getPeriod } from "./expectation.js";
import { type OperatorPool, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import { CHECKPOINT, type Receipt } from "./formats.js";
import { MAX_CLOCK_LEAD_MS, MAX_LIVE_READ_MS } from "./freshness.js";
import type { BatchProof } from "./history-formats.js";
import { getField, isObject, parseBulkJson } from "./json.js";
import { mapPages, splitIntoChunks } from "./pages.js";
import { listReceipts, sortIds } from "./portfolio.js";
import { Batcher } from "./batcher.js";
import type { Verifier } from "./verifier.js";

export const MAX_PAGE_RECEIPTS = 1_000;
/** Their proof takes about 2 s at 256 kbit/s, so it arrives before it is hedged. */
const PROOF_CHUNK_RECEIPTS = 32;

export function indexReceipts(proof: BatchProof): Map<bigint, Receipt> {
  return new Map(listReceipts(proof).map((receipt) => [receipt.id, receipt]));
}

/** Returns the records that one page of `receipts` provably had some seconds before `monotonicMs`. */
export async function fetchEarlierRecords(
  pool: OperatorPool,
  verifier: Verifier,
  receipts: readonly bigint[],
  monotonicMs: number,
): Promise<Map<bigint, Receipt>> {
  const timeoutMs = Math.min(pool.timeoutMs, MAX_LIVE_READ_MS);
  const latest = await pool.runExchange({
    path: "/v1/checkpoints/latest",
    traffic: "checkpoint",
    timeoutMs,
    acceptResponse(response) {
      const candidate = CHECKPOINT.parseValue(response, "checkpoint");
      return verifier.verifyCheckpoint(candidate, { period: candidate.period });
    },
  });
  const period = latest.period - getPeriod(getMonotonicMs() - monotonicMs + MAX_CLOCK_LEAD_MS) - 1n;
  const ids = sortIds(receipts);
  const fetchChunk = (chunk: bigint[]) =>
    pool.runExchange({
      path: `/v1/proofs/batch?period=${period}`,
      buildBody: () => ({ receipts: chunk.map(Number) }),
      traffic: "proof",
      period: Number(period),
      // A whole page may need longer, and its failure costs a rejected request for each receipt.
      timeoutMs: ids.length > 1 ? pool.timeoutMs : timeoutMs,
      parseBody: parseBulkJson,
      acceptResponse(response) {
        if (!isObject(response)) throwMalformed("proof", "an object");
        return indexReceipts(verifier.verifyBatchProof(response, chunk, { period }));
      },
    });
  const chunks = splitIntoChunks(ids, PROOF_CHUNK_RECEIPTS);
  return new Map(await mapPages(chunks, async (chunk) => [...(await fetchChunk(chunk))], 1));
}

/**
 * Returns the lowest versions that a quorum does not exceed, or none. They include every acknowledged
 * request. The read continues until an honest operator has stated each or a later one, so that faulty
 * ones cannot raise them.
 */
export async function fetchMaxVersions(
  pool: OperatorPool,
  ids: readonly bigint[],
  deadlineMs: number,
): Promise<Map<bigint, number>> {
  const [maxVersions, answers] = [
    new Map<bigint, number>(),
    new Map<string, (number | undefined)[]>(),
  ];
  const exchange = pool.runExchange({
    path: "/v1/receipts",
    buildBody: () => ({ receipts: ids.map(Number) }),
    needsAgreement: true,
    timeoutMs: Math.min(pool.timeoutMs, MEASUREMENT_TIMEOUT_MS, deadlineMs - getMonotonicMs()),
    parseBody: parseBulkJson,
    acceptResponse(response, apiUrl) {
      let isConfirmed = answers.set(apiUrl, parseVersions(response, ids)).size >= pool.quorum;
      if (isConfirmed)
        for (const [index, id] of ids.entries()) {
          const versions = Uint32Array.from(
            answers.values(),
            (answer) => answer[index] ?? 0,
          ).sort();
          maxVersions.set(id, versions[pool.quorum - 1] as number);
          isConfirmed &&= maxVersions.get(id) === versions.at(-pool.agreementCount);
        }
      if (!isConfirmed) throw new UnconfirmedError("the versions are unconfirmed");
    },
  });
  await exchange.catch(ignoreFailedRead);
  return maxVersions;
}

function parseVersion(record: unknown, id: Integer): number {
  checkEqual("wrong_receipt", "receipt", BigInt(id), U64.parseValue(getField(record, "id"), "id"));
  return U32.parseValue(getField(record, "version"), "version");
}

function parseVersions(response: unknown, ids: readonly Integer[]): (number | undefined)[] {
  const records = getField(response, "receipts");
  if (!Array.isArray(records) || records.length !== ids.length)
    throwMalformed("receipts", `${ids.length} records`);
  return ids.map((id, index) =>
    records[index] === null ? undefined : parseVersion(records[index], id),
  );
}

/** Returns `undefined` for an unknown receipt. */
export function fetchVersionPage(
  pool: OperatorPool,
  ids: number[],
  deadlineMs?: number,
): Promise<(number | undefined)[]> {
  return pool.runExchange({
    path: "/v1/receipts",
    buildBody: () => ({ receipts: ids }),
    deadlineMs,
    parseBody: parseBulkJson,
    acceptResponse: (response) => parseVersions(response, ids),
  });
}

/** Concurrent calls of the result share pages. It throws `RefusedError` for an unknown receipt. */
export function createVersionReader(pool: OperatorPool): (id: bigint) => Promise<number> {
  // Unlike a POST, this costs a browser no preflight.
  const fetchVersion = (id: number | bigint, deadlineMs?: number) =>
    pool.runExchange({
      path: `/v1/receipts/${id}`,
      deadlineMs,
      acceptResponse: (response) => parseVersion(response, id),
    });
  const batcher = new Batcher<number, number | undefined>(
    (ids) => ids.slice(0, MAX_PAGE_RECEIPTS),
    (ids, deadlineMs) =>
      ids.length > 1
        ? fetchVersionPage(pool, ids, deadlineMs)
        : Promise.all(ids.map((id) => fetchVersion(id, deadlineMs))),
    pool.timeoutMs,
  );
  return async (id) =>
    (id < 2 ** 32 ? await batcher.runItem(Number(id)) : undefined) ?? fetchVersion(id);
}
