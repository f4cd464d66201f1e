/** The versions of receipts, as one operator states them or as they were before a call. */

import { U32, throwMalformed } from "./codec.js";
import { getPeriod } from "./expectation.js";
import { type OperatorPool, getMonotonicMs } from "./failover/driver.js";
import { CHECKPOINT, RECEIPT, RECEIPT_PROOF } from "./formats.js";
import { MAX_CLOCK_LEAD_MS, MAX_LIVE_READ_MS } from "./freshness.js";
import { getField, parseBulkJson } from "./json.js";
import { Batcher } from "./batcher.js";
import type { Verifier } from "./verifier.js";

export const MAX_PAGE_RECEIPTS = 1_000;
/** No pledge gives a receipt this version, so the ledger rejects a release that names it. */
export const UNPLEDGED_VERSION = 2 ** 32 - 1;

/** Returns the version that `receipt` provably had some seconds before `monotonicMs`. */
export async function fetchEarlierVersion(
  pool: OperatorPool,
  verifier: Verifier,
  receipt: bigint,
  monotonicMs: number,
): Promise<number> {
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
  return pool.runExchange({
    path: `/v1/receipts/${receipt}/proof?period=${period}`,
    traffic: "proof",
    period: Number(period),
    timeoutMs,
    acceptResponse(response) {
      const candidate = RECEIPT_PROOF.parseValue(response, "proof");
      return verifier.verifyReceiptProof(candidate, { receipt, period }).receipt.version;
    },
  });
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
    acceptResponse(response) {
      const records = getField(response, "receipts");
      if (!Array.isArray(records) || records.length !== ids.length)
        throwMalformed("receipts", `${ids.length} records`);
      return records.map((record) =>
        record === null ? undefined : U32.parseValue(getField(record, "version"), "version"),
      );
    },
  });
}

/** Concurrent calls of the result share pages. It throws `RefusedError` for an unknown receipt. */
export function createVersionReader(pool: OperatorPool): (id: bigint) => Promise<number> {
  // Unlike a POST, this costs a browser no preflight.
  const fetchVersion = (id: number | bigint, deadlineMs?: number) =>
    pool.runExchange({
      path: `/v1/receipts/${id}`,
      deadlineMs,
      acceptResponse: (response) => RECEIPT.parseValue(response, "receipt").version,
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
