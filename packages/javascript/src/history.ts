/** The outcome of a request according to the operators' history, without a proof. */

import { U32, U64, type ValueOf, defineOption, defineStruct } from "./codec.js";
import { RefusedError } from "./errors.js";
import type { OperatorPool } from "./failover/driver.js";
import { type Acknowledgment, OUTCOME } from "./formats.js";
import { getField } from "./json.js";

/** Longest time between a block's timestamp and the expiry of a request that it executes. */
const MAX_EXPIRY_MS = 60_000n;

const PAST_RESULT = defineStruct({
  outcome: OUTCOME,
  height: U64,
  timestamp_ms: U64,
  first_receipt: defineOption(U64),
  first_account: defineOption(U32),
});
export type PastResult = ValueOf<typeof PAST_RESULT>;

export interface RequestLookup {
  /** `expired`: it never executed and never will. `unknown`: it may have, or may still. */
  readonly outcome: PastResult["outcome"] | "expired" | "unknown";
  /** The proof of `outcome`. Without one, more operators state `outcome` than can be faulty. */
  readonly acknowledgment?: Acknowledgment;
  /** What the history has about an executed request that has no `acknowledgment`. */
  readonly result?: PastResult;
}

function classifyHistory(history: unknown, expiresAtMs: bigint | undefined): RequestLookup {
  const result = defineOption(PAST_RESULT).parseValue(getField(history, "result"), "result");
  if (result !== null) return { outcome: result.outcome, result };
  const readTime = (name: string) => U64.parseValue(getField(history, name), name);
  const isSearched =
    expiresAtMs !== undefined &&
    readTime("first_timestamp_ms") + MAX_EXPIRY_MS <= expiresAtMs &&
    expiresAtMs <= readTime("last_timestamp_ms");
  return { outcome: isSearched ? "expired" : "unknown" };
}

export async function searchHistory(
  pool: OperatorPool,
  requestId: string,
  expiresAtMs: bigint | undefined,
): Promise<RequestLookup> {
  try {
    return await pool.fetchAgreedValue(
      `/v1/requests/${requestId}/history`,
      (history) => classifyHistory(history, expiresAtMs),
      // Faulty operators and one that has pruned its history must not hide what the others know.
      ({ outcome }) => (outcome === "unknown" ? pool.quorum : pool.agreementCount),
    );
  } catch (error) {
    if (error instanceof RefusedError) return { outcome: "unknown" };
    throw error;
  }
}
