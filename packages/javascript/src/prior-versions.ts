/**
 * The version that a receipt had when a call began, from the ages that members sign. No block time
 * counts, so no leader can backdate a change; see `docs/protocol/clients.md`.
 */

import { Batcher } from "./batcher.js";
import { BOOLEAN, U32, U64, throwMalformed } from "./codec.js";
import type { Committee } from "./committee.js";
import { UnavailableError } from "./errors.js";
import { type Call, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import { getField, parseBulkJson } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";
import { MAX_PAGE_RECEIPTS, fetchVersion } from "./versions.js";

/** Only the first round waits for a quorum. Each later one asks all again, for twice as long. */
const FIRST_ROUND_MS = 3_000;

export interface Age {
  readonly version: number;
  readonly ageMs: number;
  readonly isExact: boolean;
}

interface Report {
  readonly version: number;
  /** Whether the member had `version` before the call. */
  readonly kind: "old" | "new" | "uncertain";
}

/** The reports about `receipt` for a call that begins with the creation of this object. */
export class VersionQuery {
  readonly #startedAtMs = performance.now();
  readonly #startedAtUnixMs = Date.now();
  readonly #reports = new Map<string, Report>();
  roundCount = 0;
  lastError = "";
  isDecided = false;
  /** `undefined` if the receipt has changed since the call began, or is unknown. */
  priorVersion: number | undefined;

  constructor(readonly receipt: bigint) {}

  classifyAge({ sentAtMs, receivedAtMs }: Call, age: Age | null): Report {
    // The monotonic clock stands still while the device is suspended.
    const elapsedMs = performance.now() - this.#startedAtMs;
    const suspendedMs = Math.max(Date.now() - this.#startedAtUnixMs - elapsedMs, 0);
    const sentMs = Math.floor(sentAtMs - this.#startedAtMs);
    const receivedMs = Math.ceil(receivedAtMs - this.#startedAtMs + suspendedMs);
    const version = age?.version ?? 0;
    if (!age || (age.isExact && age.ageMs < sentMs)) return { version, kind: "new" };
    return { version, kind: age.ageMs >= receivedMs ? "old" : "uncertain" };
  }

  addReport(call: Call, age: Age | null): void {
    const report = this.classifyAge(call, age);
    if (report.kind !== "uncertain" || this.#reports.get(call.source)?.version !== report.version)
      this.#reports.set(call.source, report);
  }

  tryDecide({ identityKeys, agreementCount, quorum }: Committee): void {
    const needsQuorum = this.roundCount === 0;
    // Reports outlast a round, and the faulty members of two committees must not add up.
    const reports = identityKeys.flatMap((member) => this.#reports.get(member) ?? []);
    if (this.isDecided || reports.length < (needsQuorum ? quorum : agreementCount)) return;
    const oldVersions = reports.filter(({ kind }) => kind === "old").map(({ version }) => version);
    const prior = Uint32Array.from(oldVersions).sort().at(-agreementCount);
    const agreeingCount = reports.filter(
      ({ version, kind }) => kind === "new" || version <= (prior ?? -1),
    ).length;
    this.isDecided =
      agreeingCount >= quorum ||
      (!needsQuorum && prior !== undefined && reports.length - agreeingCount < agreementCount);
    if (this.isDecided) this.priorVersion = prior;
  }
}

function parseAges(response: unknown, count: number): (Age | null)[] {
  const entries = getField(response, "ages");
  if (!Array.isArray(entries) || entries.length !== count)
    throwMalformed("ages", `${count} entries`);
  const parseAge = (entry: unknown) => ({
    version: U32.parseValue(getField(entry, "version"), "version"),
    ageMs: Number(U64.parseValue(getField(entry, "age_ms"), "age_ms")),
    isExact: BOOLEAN.parseValue(getField(entry, "is_exact"), "is_exact"),
  });
  return entries.map((entry) => (entry === null ? null : parseAge(entry)));
}

function buildAgesCall(queries: readonly VersionQuery[]) {
  return {
    path: "/v1/receipts/ages",
    buildBody: () => ({ receipts: queries.map(({ receipt }) => Number(receipt)) }),
    parseBody: parseBulkJson,
  };
}

type Item = readonly [query: VersionQuery, deadlineMs: number];

export class PriorVersionReader {
  readonly #batcher: Batcher<Item, VersionQuery>;
  readonly #statements: Batcher<VersionQuery, Report | null>;

  constructor(private readonly pool: OperatorPool) {
    this.#batcher = new Batcher(
      (items) => items.slice(0, MAX_PAGE_RECEIPTS),
      (items) => this.#runRound(items),
      pool.timeoutMs,
    );
    this.#statements = new Batcher(
      (queries) => queries.slice(0, MAX_PAGE_RECEIPTS),
      (queries, deadlineMs) => this.#fetchStatements(queries, deadlineMs),
      pool.timeoutMs,
    );
  }

  /**
   * Returns one operator's unsigned report. Concurrent calls share pages. Throws `RefusedError` for
   * an unknown receipt.
   */
  async fetchStatedVersion(query: VersionQuery): Promise<Report> {
    const report = query.receipt < 2 ** 32 ? await this.#statements.runItem(query) : null;
    return report ?? { version: await fetchVersion(this.pool, query.receipt), kind: "uncertain" };
  }

  /** Concurrent calls share pages. Throws `RefusedError` or `UnavailableError`. */
  async fetchPriorVersion(query: VersionQuery): Promise<number | undefined> {
    const deadlineMs = this.pool.computeDeadlineMs();
    try {
      while (!query.isDecided) {
        if (getMonotonicMs() >= deadlineMs) throw new UnavailableError(query.lastError);
        await this.#batcher.runItem([query, deadlineMs]);
      }
      return query.priorVersion;
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      throw new UnavailableError(
        `nothing changed: receipt ${query.receipt} may have changed after the call began; ` +
          `check its holder: ${error.message}`,
      );
    }
  }

  #fetchStatements(queries: VersionQuery[], deadlineMs: number): Promise<(Report | null)[]> {
    const acceptResponse = (response: unknown, call: Call) =>
      parseAges(response, queries.length).map(
        (age, index) => age && (queries[index] as VersionQuery).classifyAge(call, age),
      );
    return this.pool.runExchange({ ...buildAgesCall(queries), deadlineMs, acceptResponse });
  }

  async #runRound(items: Item[]): Promise<VersionQuery[]> {
    const queries = items.map(([query]) => query);
    const deadlineMs = Math.max(...items.map((item) => item[1]));
    const committee = await this.pool.fetchCommittee(deadlineMs);
    const acceptResponse = (response: unknown, call: Call) => {
      const ages = parseAges(response, queries.length);
      for (const [index, query] of queries.entries()) {
        query.addReport(call, ages[index] ?? null);
        query.tryDecide(committee);
      }
      if (!queries.every(({ isDecided }) => isDecided))
        throw new UnconfirmedError("too few members date the version before the call");
    };
    const roundMs = FIRST_ROUND_MS * 2 ** Math.min(...queries.map(({ roundCount }) => roundCount));
    try {
      await this.pool.runExchange({
        ...buildAgesCall(queries),
        committee,
        needsAgreement: true,
        deadlineMs: Math.min(deadlineMs, getMonotonicMs() + roundMs),
        acceptResponse,
      });
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      for (const query of queries) {
        [query.roundCount, query.lastError] = [query.roundCount + 1, error.message];
        query.tryDecide(committee);
      }
    }
    return queries;
  }
}
