/** The locks of a pledgee. They change no receipt, so more members state them than can be faulty. */

import { U32, U64, defineList, defineStruct } from "./codec.js";
import { HASH } from "./formats.js";
import { getField } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";
import type { PagedProof, PledgeLocks } from "./portfolio.js";
import { SYSTEM_TABLE_INDEX } from "./system-table.js";

const LOCKS = defineList(defineStruct({ deal: HASH, deadline_ms: U64, receipts: defineList(U64) }));

export async function fetchPledgeLocks(
  pool: OperatorPool,
  pledgee: number,
  { height, system }: PagedProof["state"],
): Promise<PledgeLocks> {
  const path = `/v1/accounts/${U32.parseValue(pledgee, "pledgee")}/locks?height=${height}`;
  // The state then proves that the system table is empty.
  if (system.size <= SYSTEM_TABLE_INDEX) return new Map();
  const locks = await pool.fetchAgreedValue(path, (response) =>
    LOCKS.parseValue(getField(response, "locks"), "locks"),
  );
  return new Map(locks.flatMap(({ receipts, ...lock }) => receipts.map((id) => [id, lock])));
}
