/** Reads of the change feed. More operators than can be faulty state the digest of each page. */

import { type Change, getFirstCursor, parseChange } from "./changes.js";
import {
  BOOLEAN,
  U32,
  U64,
  checkFieldNames,
  defineList,
  defineStruct,
  throwMalformed,
} from "./codec.js";
import { RefusedError } from "./errors.js";
import type { Integer } from "./expectation.js";
import { type Exchange, UnconfirmedError, WAIT_MS } from "./failover/driver.js";
import { type AccountProof, HASH } from "./formats.js";
import { getField, parseResponseJson } from "./json.js";
import { hashParts } from "./merkle.js";
import type { OperatorPool } from "./operator-pool.js";
import { Semaphore } from "./semaphore.js";
import { AccountTracker, type ChangePage } from "./tracker.js";
import { fetchJson } from "./transport.js";

const MAX_PLEDGEES = 256;
/** The range of a page after operators have refused a longer one. */
const MAX_SCANNED_HEIGHTS = 8_192n;
const TRACKER_LOCKS = new WeakMap<AccountTracker, Semaphore>();

export interface ChangeQuery {
  /** The `next_cursor` of a page or the cursor of a portfolio; by default the first block. */
  readonly cursor?: Integer;
  /** The `cursor_period` of that page, or the period of that portfolio. */
  readonly cursorPeriod?: Integer | null | undefined;
  /** At most 5,000; by default 1,000. */
  readonly limit?: number;
  /** Only the changes that name this account, and every enforcement. */
  readonly account?: number;
  /** With `account`, also the releases by these pledgees. */
  readonly releasedBy?: readonly number[];
}

function buildPath(query: ChangeQuery): string {
  const unchecked: unknown = query;
  checkFieldNames(unchecked, ["cursor", "cursorPeriod", "limit", "account", "releasedBy"], "query");
  const { cursor = 0, cursorPeriod = null, limit = 1_000, account, releasedBy = [] } = query;
  let path = `/v1/changes?cursor=${U64.parseValue(cursor, "cursor")}&limit=${U32.parseValue(limit, "limit")}`;
  if (cursorPeriod !== null)
    path += `&cursor_period=${U64.parseValue(cursorPeriod, "cursorPeriod")}`;
  if (account === undefined) return path;
  const pledgees = defineList(U32).parseValue(releasedBy, "releasedBy");
  return `${path}&account=${U32.parseValue(account, "account")}&released_by=${pledgees.join()}`;
}

function buildQuery(tracker: AccountTracker, releasedBy = tracker.listPledgees()): ChangeQuery {
  const { cursor, cursorPeriod, account } = tracker;
  // The whole feed has the releases of any number of pledgees.
  return {
    cursor,
    cursorPeriod,
    ...(releasedBy.length <= MAX_PLEDGEES && { account, releasedBy }),
  };
}

export function parseChangePage(value: unknown): ChangePage {
  const changes = getField(value, "changes");
  return {
    changes: Array.isArray(changes)
      ? changes.map(parseChange)
      : throwMalformed("changes", "an array"),
    next_cursor: U64.parseValue(getField(value, "next_cursor"), "next_cursor"),
    has_more: BOOLEAN.parseValue(getField(value, "has_more"), "has_more"),
  };
}

export async function fetchChangePage(
  pool: OperatorPool,
  query: ChangeQuery,
  lastHeight: bigint,
): Promise<ChangePage> {
  const firstHeight = U64.parseValue(query.cursor ?? 0, "cursor") / getFirstCursor(1n);
  for (let endHeight = lastHeight; ;) {
    const span = endHeight - firstHeight;
    try {
      const page = await fetchAgreedPage(pool, query, endHeight);
      return { ...page, has_more: page.has_more || endHeight < lastHeight };
    } catch (error) {
      if (!(error instanceof RefusedError)) throw error;
      // An operator without the index scans only a limited range for an account.
      if (span <= (error.code === "disabled" ? 0n : MAX_SCANNED_HEIGHTS)) throw error;
      endHeight = firstHeight + (span / 2n < MAX_SCANNED_HEIGHTS ? span / 2n : MAX_SCANNED_HEIGHTS);
    }
  }
}

async function fetchAgreedPage(
  pool: OperatorPool,
  query: ChangeQuery,
  lastHeight: bigint,
): Promise<ChangePage> {
  const path = `${buildPath(query)}&last_height=${lastHeight}`;
  const digest = await pool.fetchAgreedValue(`${path}&digest=true`, (response) =>
    HASH.parseValue(getField(response, "digest"), "digest"),
  );
  const exchange: Exchange<ChangePage> = {
    path,
    needsOptionalData: true,
    parseBody(content) {
      if (hashParts(content) !== digest)
        throw new UnconfirmedError(`expected a page with digest ${digest}`);
      return parseResponseJson(content);
    },
    acceptResponse(response) {
      const [page, first] = [parseChangePage(response), BigInt(query.cursor ?? 0)];
      const minCursor = page.has_more ? first + 1n : getFirstCursor(lastHeight + 1n);
      const isValid =
        page.next_cursor >= minCursor && page.changes.every(({ cursor }) => cursor >= first);
      return isValid
        ? page
        : throwMalformed("page", `the changes from cursor ${first} up to height ${lastHeight}`);
    },
  };
  // With the committee, the call reaches the members that signed the digest.
  return pool.runSignedRead(pool.computeDeadlineMs(), (committee) =>
    pool.runExchange({ ...exchange, committee }),
  );
}

/** A long poll. It decides only when to read, so any answer or failure ends it. */
export async function waitForChange(
  { listed: { apiUrls } }: OperatorPool,
  tracker: AccountTracker,
): Promise<void> {
  const apiUrl = apiUrls[Math.floor(Math.random() * apiUrls.length)] as string;
  const url = `${apiUrl}${buildPath({ ...buildQuery(tracker), limit: 1 })}&wait_ms=${WAIT_MS}`;
  await fetchJson(url, AbortSignal.timeout(WAIT_MS + 1_000)).catch(() => undefined);
}

const SUSPENSIONS = defineList(defineStruct({ site: U32, period: U64 }));

/**
 * Returns the `sites` that are suspended at `period`, and the `recentSites` whose last suspension
 * began after the cursor of `tracker`, and by period `end`.
 */
export async function fetchSuspendedSites(
  pool: OperatorPool,
  period: bigint,
  { cursorPeriod: start }: AccountTracker,
  end: bigint,
): Promise<{ sites: readonly number[]; recentSites: number[] }> {
  const { sites, suspensions } = await pool.fetchAgreedValue(
    `/v1/sites/suspended?period=${period}&wait_ms=${WAIT_MS}`,
    (response) => ({
      sites: defineList(U32).parseValue(getField(response, "sites"), "sites"),
      suspensions: SUSPENSIONS.parseValue(getField(response, "suspensions") ?? [], "suspensions"),
    }),
  );
  const recent = suspensions.filter(({ period }) => (start ?? end) < period && period <= end);
  return { sites, recentSites: recent.map(({ site }) => site) };
}

/** Returns the lock to hold from reading the cursor of `tracker` until writing it. */
export function getTrackerLock(tracker: AccountTracker): Semaphore {
  const lock = TRACKER_LOCKS.get(tracker) ?? new Semaphore(1);
  TRACKER_LOCKS.set(tracker, lock);
  return lock;
}

/** Returns a copy of `tracker` with the changes up to the proof, and those changes. */
export async function advanceTracker(
  pool: OperatorPool,
  tracker: AccountTracker,
  { state: { height: lastHeight }, checkpoint }: AccountProof,
): Promise<[advanced: AccountTracker, changes: Change[]]> {
  // The operators refuse such a cursor if it is of lost blocks.
  if (tracker.cursor >= getFirstCursor(lastHeight + 2n))
    await fetchChangePage(pool, buildQuery(tracker), lastHeight);
  const advanced = Object.assign(new AccountTracker(tracker.account, 0, []), tracker, {
    receipts: new Map(tracker.receipts),
    gaps: new Set(tracker.gaps),
  });
  const pages: Change[][] = [];
  let pledgees = advanced.listPledgees();
  while (advanced.cursor < getFirstCursor(lastHeight + 1n)) {
    const page = await fetchChangePage(pool, buildQuery(advanced, pledgees), lastHeight);
    pages.push(advanced.applyPage({ ...page, cursor_period: checkpoint.period }, pledgees));
    // Former pledgees stay if all fit, so that another pledge to one does not end a page.
    pledgees = [...new Set([...pledgees, ...advanced.listPledgees()])];
    if (pledgees.length > MAX_PLEDGEES) pledgees = advanced.listPledgees();
  }
  return [advanced, pages.flat()];
}
