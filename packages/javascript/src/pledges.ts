/**
 * The version of the pledge that existed when a release or an enforcement began; see
 * `docs/protocol/clients.md`. Concurrent calls share every read.
 */

import { Batcher } from "./batcher.js";
import { getFirstCursor } from "./changes.js";
import type { DeviceClock } from "./clock.js";
import { type DocumentReader, MAX_PAGE_RECEIPTS } from "./document-reader.js";
import { UnavailableError, ignoreFailedRead } from "./errors.js";
import { getPeriod } from "./expectation.js";
import { type OperatorPool, getMonotonicMs } from "./failover/driver.js";
import { fetchChangePage } from "./feed.js";
import type { Acknowledgment, Receipt } from "./formats.js";
import { MAX_LIVE_READ_MS } from "./freshness.js";
import type { BatchProof } from "./history-formats.js";
import type { Roster } from "./roster.js";
import type { Verifier } from "./verifier.js";
import { fetchEarlierRecords, fetchMaxVersions, indexReceipts } from "./versions.js";

/** No pledge gives a receipt this version, so the ledger rejects a release that names it. */
const UNPLEDGED_VERSION = 2 ** 32 - 1;
/** One pass over the feed dates more pledges to one account faster than their titles do. */
const MAX_TITLE_COUNT = 16;
/** The timeouts for which a call waits for its range: of the quorum, the checkpoint and the proof. */
const RANGE_READ_COUNT = 3;
const UNDATED_MESSAGE = "nothing changed: the pledge may be newer than the call; check its holder";

export interface PledgeCall {
  readonly id: bigint;
  readonly account: number;
  /** A time of `getMonotonicMs`. */
  readonly startedAtMs: number;
}

export interface VersionRange {
  /** The version of the first request. */
  readonly version: number;
  /** Every later version is newer than the call. */
  readonly maxVersion: number;
}

interface Conflict extends PledgeCall, VersionRange {
  readonly period: bigint;
  /** The start of the call by the leader's clock, or earlier. */
  readonly leaderMs: number;
}

function findMinimum(values: readonly number[]): number {
  return values.reduce((left, right) => Math.min(left, right));
}

export class PledgeReader {
  readonly #calls: Batcher<PledgeCall, VersionRange>;
  readonly #conflicts: Batcher<Conflict, number | "changed" | "undated">;

  constructor(
    private readonly pool: OperatorPool,
    private readonly verifier: Verifier,
    private readonly clock: DeviceClock,
    private readonly documents: DocumentReader,
    private readonly roster: Roster,
  ) {
    this.#calls = new Batcher(
      (calls) => calls.slice(0, MAX_PAGE_RECEIPTS),
      (calls, deadlineMs) => this.#fetchRanges(calls, deadlineMs),
      RANGE_READ_COUNT * pool.timeoutMs,
    );
    this.#conflicts = new Batcher(
      (conflicts) => [...conflicts],
      (conflicts) => this.#resolveConflicts(conflicts),
      pool.timeoutMs + MAX_LIVE_READ_MS,
    );
  }

  async fetchRange(call: PledgeCall): Promise<VersionRange> {
    const range = await this.#calls.runItem(call).catch(ignoreFailedRead);
    return range ?? { version: UNPLEDGED_VERSION, maxVersion: Infinity };
  }

  /** Returns the version to sign after `conflict`, or `undefined` if the receipt has changed. */
  async findUnchangedVersion(
    call: PledgeCall & VersionRange,
    conflict: Acknowledgment,
  ): Promise<number | undefined> {
    if (call.version !== UNPLEDGED_VERSION && call.version === call.maxVersion) return undefined;
    const { timestamp_ms } = conflict.block.record;
    const leaderMs = Number(timestamp_ms) - (getMonotonicMs() - call.startedAtMs);
    const result = await this.#conflicts
      .runItem({ ...call, period: getPeriod(timestamp_ms), leaderMs })
      .catch(ignoreFailedRead);
    // The first request named an earlier version, so its conflict proves no change.
    if (result === undefined || result === "undated") throw new UnavailableError(UNDATED_MESSAGE);
    return result === "changed" ? undefined : result;
  }

  async #fetchRanges(calls: PledgeCall[], deadlineMs: number): Promise<VersionRange[]> {
    const startedAtMs = findMinimum(calls.map((call) => call.startedAtMs));
    const ids = calls.map(({ id }) => id);
    const [earlier, maxVersions] = await Promise.all([
      fetchEarlierRecords(this.pool, this.verifier, ids, startedAtMs).catch(ignoreFailedRead),
      fetchMaxVersions(this.pool, ids, deadlineMs - this.pool.timeoutMs),
    ]);
    return calls.map((call) => ({
      version: earlier?.get(call.id)?.version ?? UNPLEDGED_VERSION,
      maxVersion: maxVersions.get(call.id) ?? Infinity,
    }));
  }

  async #resolveConflicts(conflicts: Conflict[]): Promise<(number | "changed" | "undated")[]> {
    const { clock, documents } = this;
    const ids = conflicts.map(({ id }) => id);
    const { period } = conflicts.reduce((left, right) =>
      left.period > right.period ? left : right,
    );
    const [operatorMs, current] = await Promise.all([
      clock
        .fetchOperatorTime(0, Math.min(this.pool.timeoutMs, MAX_LIVE_READ_MS))
        .catch(ignoreFailedRead),
      documents.fetchBatchProof(ids, { period }),
    ]);
    const getStartMs = ({ startedAtMs, leaderMs }: Conflict) =>
      Math.max(clock.getReachedTimeMs(startedAtMs), leaderMs);
    const startTimesMs = conflicts.map(getStartMs);
    const earlierPeriod = getPeriod(findMinimum(startTimesMs)) - 1n;
    const [counts, feeds] = [
      new Map<number, number>(),
      new Map<number, Promise<Map<bigint, bigint>>>(),
    ];
    for (const { account } of conflicts) counts.set(account, (counts.get(account) ?? 0) + 1);
    const records = indexReceipts(current);
    const fetchTimeMs = async (record: Receipt, account: number) => {
      if (operatorMs === undefined || (counts.get(account) ?? 0) <= MAX_TITLE_COUNT) {
        const timeMs = await this.#fetchProvedTime(record, earlierPeriod, period);
        if (timeMs !== undefined) return timeMs;
      }
      // Unlike a title, the feed needs no index, but it needs a quorum.
      const feed = feeds.get(account) ?? this.#fetchFeedTimes(account, earlierPeriod, current);
      feeds.set(account, feed);
      return (await feed).get(record.id) ?? 0n;
    };
    return Promise.all(
      conflicts.map(async ({ id, account, maxVersion }, index) => {
        const record = records.get(id) as Receipt;
        if (record.version > maxVersion || record.pledgee !== account) return "changed" as const;
        const timeMs = await fetchTimeMs(record, account).catch(ignoreFailedRead);
        if (timeMs === undefined) return "undated" as const;
        if (timeMs <= (startTimesMs[index] as number)) return record.version;
        return operatorMs === undefined ? "undated" : "changed";
      }),
    );
  }

  /** Returns the block time of `record`, which is of `period`, or 0 if `earlierPeriod` has it. */
  async #fetchProvedTime(
    { id, version }: Receipt,
    earlierPeriod: bigint,
    period: bigint,
  ): Promise<bigint | undefined> {
    const { documents } = this;
    const earlier = await documents
      .fetchBatchProof([id], { period: earlierPeriod })
      .catch(ignoreFailedRead);
    if (earlier && indexReceipts(earlier).get(id)?.version === version) return 0n;
    return (await documents.fetchChangeTimes(id, period).catch(ignoreFailedRead))?.at(-1);
  }

  /** Returns the block time of each pledge to `account` after `period` and up to `current`. */
  async #fetchFeedTimes(
    account: number,
    period: bigint,
    current: BatchProof,
  ): Promise<Map<bigint, bigint>> {
    const [height, timesMs] = [await this.documents.fetchHeight(period), new Map<bigint, bigint>()];
    for (let [cursor, hasMore] = [getFirstCursor(height + 1n), true]; hasMore;) {
      const page = await fetchChangePage(
        this.pool,
        this.roster,
        { cursor, account },
        current.state.height,
      );
      for (const { receipt, pledgee, timestamp_ms } of page.changes)
        if (receipt !== undefined && pledgee === account) timesMs.set(receipt, timestamp_ms);
      [cursor, hasMore] = [page.next_cursor, page.has_more];
    }
    return timesMs;
  }
}
