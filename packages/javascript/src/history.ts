/** The outcome of a request: its acknowledgment, or else what the operators' history states. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { U32, U64, type ValueOf, defineHex, defineOption, defineStruct } from "./codec.js";
import { CommitteeReader, type ProvedCommittee } from "./committee.js";
import { RefusedError, UnavailableError } from "./errors.js";
import {
  type OperatorPool,
  PendingError,
  UnconfirmedError,
  getMonotonicMs,
} from "./failover/driver.js";
import { ACKNOWLEDGMENT, type Acknowledgment, OUTCOME } from "./formats.js";
import { formatJson, getField } from "./json.js";
import { NODE_CRYPTO } from "./node-crypto.js";
import type { Roster } from "./roster.js";
import type { Verifier } from "./verifier.js";

/** The part of the timeout after which a lookup turns from acknowledgments to the history. */
const ACKNOWLEDGMENT_TIME_SHARE = 0.75;
/** Longest time between a block's timestamp and the expiry of a request that it executes. */
const MAX_EXPIRY_MS = 60_000n;
/** The length and the name of the namespace in which a member signs its answer. */
const HISTORY_PREFIX = utf8ToBytes("\x0evidalia/his/v1");
/** The DER encoding of an Ed25519 public key up to its bytes (RFC 8410). */
const SPKI_PREFIX = "302a300506032b6570032100";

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

/** Returns the key of the member that has signed `response` for request `id`, if one has. */
function findSigner(committee: ProvedCommittee, id: string, response: unknown): string | undefined {
  const key = committee.identityKeys.find((key) => key === getField(response, "identity_key"));
  if (key === undefined) return undefined;
  const signature = hexToBytes(
    defineHex(64).parseValue(getField(response, "signature"), "signature"),
  );
  const history = REQUEST_HISTORY.encodeValue(parseHistory(response));
  const message = concatBytes(HISTORY_PREFIX, hexToBytes(committee.registryId + id), history);
  const nodeKey = { key: hexToBytes(SPKI_PREFIX + key), format: "der", type: "spki" };
  const isValid =
    NODE_CRYPTO?.verify(null, message, nodeKey, signature) ??
    ed25519.verify(signature, message, hexToBytes(key));
  return isValid ? key : undefined;
}

type RequestQuery = readonly [id: string, expiresAtMs: bigint | undefined];

export class RequestFinder {
  readonly #committee: CommitteeReader;

  constructor(
    private readonly pool: OperatorPool,
    private readonly roster: Roster,
    private readonly verifier: Verifier,
  ) {
    this.#committee = new CommitteeReader(pool, verifier);
  }

  /** Looks up all `requests` within one timeout. */
  async findRequests(
    requests: readonly RequestQuery[],
  ): Promise<(RequestLookup | UnavailableError)[]> {
    const [startedAtMs, { timeoutMs }] = [getMonotonicMs(), this.pool];
    const firstDeadlineMs = startedAtMs + ACKNOWLEDGMENT_TIME_SHARE * timeoutMs;
    // All acknowledgments come first, so that no undecidable search delays one.
    const acknowledged = await Promise.all(
      requests.map(([id]) => this.#findAcknowledgment(id, firstDeadlineMs)),
    );
    const deadlineMs = startedAtMs + timeoutMs;
    return Promise.all(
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

  async #searchHistory(
    [id, expiresAtMs]: RequestQuery,
    deadlineMs: number,
  ): Promise<RequestLookup> {
    const [path, responses] = [`/v1/requests/${id}/history`, new Array<unknown>()];
    const lookup = await this.roster.fetchAgreedValue(
      path,
      (response) => {
        const lookup = classifyHistory(response, expiresAtMs);
        if (lookup.outcome !== "unknown") responses.push(response);
        return lookup;
      },
      // Faulty operators and one that has pruned its history must not hide what the others know.
      ({ outcome }) => outcome === "unknown",
      deadlineMs,
    );
    if (lookup.outcome === "unknown") return lookup;
    const [committee, signers] = [await this.#committee.fetchCommittee(deadlineMs), new Set()];
    const expectedCount = Math.floor((committee.identityKeys.length - 1) / 3) + 1;
    const acceptResponse = (response: unknown) => {
      const isEqual = formatJson(classifyHistory(response, expiresAtMs)) === formatJson(lookup);
      const signer = isEqual ? findSigner(committee, id, response) : undefined;
      if (signer !== undefined && signers.add(signer).size >= expectedCount) return lookup;
      throw new UnconfirmedError(
        `${signers.size} members have signed the outcome, expected ${expectedCount}; ` +
          "check that the registry file lists every member",
      );
    };
    for (const response of responses) {
      try {
        return acceptResponse(response);
      } catch {
        // Too few have signed so far, or this signature is malformed.
      }
    }
    return this.pool.runExchange({ path, needsAgreement: true, deadlineMs, acceptResponse });
  }
}
