/** The versions of receipts, as one operator states them. */

import { U32, throwMalformed } from "./codec.js";
import type { OperatorPool } from "./failover/driver.js";
import { RECEIPT } from "./formats.js";
import { getField, parseBulkJson } from "./json.js";
import { Batcher } from "./batcher.js";

export const MAX_PAGE_RECEIPTS = 1_000;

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
