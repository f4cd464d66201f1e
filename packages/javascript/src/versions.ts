/** The versions of receipts, as one operator states them. */

import { U32, U64, throwMalformed } from "./codec.js";
import { checkEqual } from "./errors.js";
import type { Integer } from "./expectation.js";
import { getField, parseBulkJson } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";

export const MAX_PAGE_RECEIPTS = 1_000;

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
): Promise<(number | undefined)[]> {
  return pool.runExchange({
    path: "/v1/receipts",
    buildBody: () => ({ receipts: ids }),
    parseBody: parseBulkJson,
    acceptResponse: (response) => parseVersions(response, ids),
  });
}

/** Throws `RefusedError` for an unknown receipt. */
export function fetchVersion(pool: OperatorPool, id: bigint): Promise<number> {
  return pool.runExchange({
    path: `/v1/receipts/${id}`,
    acceptResponse: (response) => parseVersion(response, id),
  });
}
