/** The outcome of a request: its acknowledgment, or else what the operators' history states. */

import { U32, U64, type ValueOf, defineOption, defineStruct } from "./codec.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { PendingError, getMonotonicMs } from "./failover/driver.js";
import { ACKNOWLEDGMENT, type Acknowledgment, OUTCOME } from "./formats.js";
import { getField } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";
import type { Verifier } from "./verifier.js";

/** The part of the timeout after which a lookup turns from acknowledgments to the history. */
const ACKNOWLEDGMENT_TIME_SHARE = 0.75;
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
  /** The proof of `outcome`. Without one, more members sign `outcome` than can be faulty. */
  readonly acknowledgment?: Acknowledgment;
  /** What the history has about an executed request that has no `acknowledgment`. */
  readonly result?: PastResult;
}

const REQUEST_HISTORY = defineStruct({
  result: defineOption(PAST_RESULT),
  first_timestamp_ms: U64,
  last_timestamp_ms: U64,
});

function parseHistory(response: unknown): ValueOf<typeof REQUEST_HISTORY> {
  const names = ["result", "first_timestamp_ms", "last_timestamp_ms"];
  const fields = Object.fromEntries(names.map((name) => [name, getField(response, name)]));
  return REQUEST_HISTORY.parseValue(fields, "history");
}

function classifyHistory(response: unknown, expiresAtMs: bigint | undefined): RequestLookup {
  const { result, first_timestamp_ms, last_timestamp_ms } = parseHistory(response);
  if (result !== null) return { outcome: result.outcome, result };
  const isSearched =
    expiresAtMs !== undefined &&
    first_timestamp_ms + MAX_EXPIRY_MS <= expiresAtMs &&
    expiresAtMs <= last_timestamp_ms;
  return { outcome: isSearched ? "expired" : "unknown" };
}

type RequestQuery = readonly [id: string, expiresAtMs: bigint | undefined];

/** Is shared by the chunks of one call, of which each would otherwise add its own timeout. */
export interface LookupOutage {
  /** Set once no lookup of a chunk has had an answer. */
  error?: UnavailableError;
}

export class RequestFinder {
  constructor(
    private readonly pool: OperatorPool,
    private readonly verifier: Verifier,
  ) {}

  /** Looks up all `requests` within one timeout. */
  async findRequests(
    requests: readonly RequestQuery[],
    outage: LookupOutage = {},
  ): Promise<(RequestLookup | UnavailableError)[]> {
    if (outage.error) return Array<UnavailableError>(requests.length).fill(outage.error);
    const [startedAtMs, { timeoutMs }] = [getMonotonicMs(), this.pool];
    const firstDeadlineMs = startedAtMs + ACKNOWLEDGMENT_TIME_SHARE * timeoutMs;
    // All acknowledgments come first, so that no undecidable search delays one.
    const acknowledged = await Promise.all(
      requests.map(([id]) => this.#findAcknowledgment(id, firstDeadlineMs)),
    );
    const deadlineMs = startedAtMs + timeoutMs;
    const lookups = await Promise.all(
      requests.map(async (request, index) => {
        if (acknowledged[index]) return acknowledged[index];
        try {
          return await this.#searchHistory(request, deadlineMs);
        } catch (error) {
          if (error instanceof RefusedError) return { outcome: "unknown" as const };
          if (error instanceof UnavailableError) return error;
          throw error;
        }
      }),
    );
    if (lookups.every((lookup) => lookup instanceof UnavailableError)) outage.error ??= lookups[0];
    return lookups;
  }

  #findAcknowledgment(id: string, deadlineMs: number): Promise<RequestLookup | undefined> {
    const acceptResponse = (response: unknown) => {
      if (getField(response, "status") === "pending")
        throw new PendingError("the request is pending");
      const field = getField(response, "acknowledgment");
      const candidate = ACKNOWLEDGMENT.parseValue(field, "acknowledgment");
      const acknowledgment = this.verifier.verifyAcknowledgment(candidate, id);
      return { outcome: acknowledgment.result.outcome, acknowledgment };
    };
    const path = `/v1/requests/${id}`;
    return this.pool
      .runExchange({ path, needsOptionalData: true, deadlineMs, acceptResponse })
      .catch(() => undefined);
  }

  #searchHistory([id, expiresAtMs]: RequestQuery, deadlineMs: number): Promise<RequestLookup> {
    return this.pool.fetchAgreedValue(
      `/v1/requests/${id}/history`,
      (response) => classifyHistory(response, expiresAtMs),
      // Faulty operators and one that has pruned its history must not hide what the others know.
      { needsQuorum: ({ outcome }) => outcome === "unknown", deadlineMs },
    );
  }
}
