/** A tracker returns each change once. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { AccountTracker, type Receipt, Verifier, formatJson } from "vidalia-client";

import { parseChangePage } from "../src/feed.js";
import { NOW_MS, PROOF, createClient, reportTime } from "./mock-client.js";
import { type Behavior, refuseWith, respondWith, routeByPath } from "./mock-operators.js";
import { HISTORY_VECTORS, getDocument, readVectorFile } from "./vectors.js";

const ACCOUNT_PROOF = getDocument("account").text;
const END_CURSOR =
  BigInt((JSON.parse(ACCOUNT_PROOF) as { state: { height: number } }).state.height + 1) << 20n;
const PROOF_ROUTE = { "/v1/accounts/1/proof": respondWith(ACCOUNT_PROOF), ...reportTime(NOW_MS) };

function getFeedPage(name: string): { changes: object[] } {
  const cases = readVectorFile("feeds.json") as { name: string; page: { changes: object[] } }[];
  return cases.find((item) => item.name === name)?.page ?? assert.fail(`no feed case ${name}`);
}

test("return a change once from overlapping polls", async (context) => {
  const change = {
    ...getFeedPage("purchase and sale").changes[0],
    cursor: 0,
    signer: 2,
    holder: 1,
  };
  const page = formatJson({ changes: [change], next_cursor: END_CURSOR, has_more: false });
  const digest = JSON.stringify({ digest: createHash("sha256").update(page).digest("hex") });
  const operator = routeByPath({
    ...PROOF_ROUTE,
    "/v1/changes": (url) => [200, url.includes("digest=true") ? digest : page],
  });
  const [client, tracker] = [
    await createClient(context, [operator]),
    new AccountTracker(1, 0n, []),
  ];
  const results = await Promise.all([1, 2].map(() => client.pollAccountChanges(tracker)));
  assert.equal(results.flat().length, 1);
});

test("refuse a portfolio from before the cursor", async (context) => {
  const client = await createClient(context, [buildFeedOperator(() => undefined)], 4_000);
  const tracker = new AccountTracker(1, END_CURSOR + 1n, []);
  await assert.rejects(client.reconcileAccount(tracker), new RegExp(`cursor ${END_CURSOR + 1n}`));
  assert.equal(tracker.cursor, END_CURSOR + 1n);
});

test("apply an enforcement to records that JSON.parse has restored", () => {
  const { group_key, now_ms } = HISTORY_VECTORS;
  const verifier = new Verifier(group_key, { getTimeMs: () => now_ms });
  const portfolio = verifier.verifyPortfolioProof(getDocument("holder_portfolio").text, 4);
  const { cursor, receipts } = AccountTracker.fromPortfolio(portfolio);
  const stored = JSON.parse(formatJson([cursor, [...receipts.values()]])) as [bigint, Receipt[]];
  const tracker = new AccountTracker(4, ...stored);
  assert.equal(tracker.cursor, cursor);
  const changes = tracker.applyPage(parseChangePage(getFeedPage("enforcement")));
  assert.deepEqual([changes.length, [...tracker.receipts.keys()]], [1, [3n]]);
  assert.throws(() => new AccountTracker(4, cursor, [{ id: "4" } as never]), { code: "malformed" });
});

/** The feed has no change. `refuseQuery` returns the error code for a query, if any. */
function buildFeedOperator(
  refuseQuery: (query: URLSearchParams) => string | undefined,
  routes: Record<string, Behavior> = {},
): Behavior {
  const listChanges: Behavior = (url) => {
    const query = new URLSearchParams(url.split("?")[1]);
    const code = refuseQuery(query);
    if (code) return refuseWith(code)(url);
    const cursor = BigInt(query.get("cursor") ?? 0);
    const endCursor = (BigInt(query.get("last_height") ?? 0) + 1n) << 20n;
    const next_cursor = cursor > endCursor ? cursor : endCursor;
    const page = formatJson({ changes: [], next_cursor, has_more: false });
    const digest = JSON.stringify({ digest: createHash("sha256").update(page).digest("hex") });
    return [200, query.has("digest") ? digest : page];
  };
  return routeByPath({
    ...PROOF_ROUTE,
    ...routes,
    "/v1/changes": listChanges,
  });
}

test("follow receipts of more pledgees than a query names", async (context) => {
  const operator = buildFeedOperator((query) =>
    (query.get("released_by") ?? "").split(",").length > 256 ? "malformed_request" : undefined,
  );
  const { receipt } = JSON.parse(PROOF) as { receipt: Receipt };
  const records = Array.from({ length: 257 }, (_, index) => ({
    ...receipt,
    id: BigInt(index),
    holder: 1,
    pledgee: 2 + index,
  }));
  const tracker = new AccountTracker(1, 0n, records);
  await (await createClient(context, [operator])).pollAccountChanges(tracker);
  assert.equal(tracker.cursor, END_CURSOR);
});

test("shorten a range that operators refuse to scan", async (context) => {
  const operator = buildFeedOperator((query) =>
    Number(query.get("last_height")) - (Number(query.get("cursor")) >> 20) > 1
      ? "disabled"
      : undefined,
  );
  const tracker = new AccountTracker(1, 0n, []);
  await (await createClient(context, [operator])).pollAccountChanges(tracker);
  assert.equal(tracker.cursor, END_CURSOR);
});

test("restore the receipts of a tracker that formatJson has written", () => {
  const { receipt } = JSON.parse(PROOF) as { receipt: Receipt };
  const tracker = new AccountTracker(1, 5n, [receipt]);
  const stored = JSON.parse(formatJson(tracker)) as { cursor: number; receipts: Receipt[] };
  assert.deepEqual(new AccountTracker(1, stored.cursor, stored.receipts), tracker);
  for (const receipts of [{}, { 2: receipt }, ""])
    assert.throws(() => new AccountTracker(1, 5n, receipts as Receipt[]), { code: "malformed" });
});

test("throw the refusal of a cursor above the checkpoint", async (context) => {
  const client = await createClient(context, [buildFeedOperator(() => "malformed_request")]);
  const poll = client.pollAccountChanges(new AccountTracker(1, 2n * END_CURSOR, []));
  await assert.rejects(poll, { code: "malformed_request" });
  const reconciliation = client.reconcileAccount(new AccountTracker(1, 2n * END_CURSOR, []));
  await assert.rejects(reconciliation, { code: "malformed_request" });
});

test("send the period at which the cursor was read", async (context) => {
  const { period } = (JSON.parse(ACCOUNT_PROOF) as { checkpoint: { period: number } }).checkpoint;
  const operator = buildFeedOperator((query) =>
    query.get("cursor_period") === String(period) ? "not_found" : undefined,
  );
  const [client, tracker] = [
    await createClient(context, [operator]),
    new AccountTracker(1, 0n, []),
  ];
  await client.pollAccountChanges(tracker);
  // The chain has passed this cursor.
  tracker.cursor -= 1n;
  for (const lost of [tracker, new AccountTracker(1, 1n, [], tracker.cursorPeriod)])
    await assert.rejects(client.pollAccountChanges(lost), { code: "not_found" });
});

test("read one more page for each lender", async (context) => {
  const { receipt } = JSON.parse(PROOF) as { receipt: Receipt };
  const changes = Array.from({ length: 40 }, (_, cursor) => {
    const lender = 7 + ((cursor >> 1) % 2);
    return {
      ...{ cursor, height: 0, timestamp_ms: 0, request_id: "00".repeat(32) },
      ...{ receipt: receipt.id, version: cursor + 1 },
      ...(cursor % 2
        ? { kind: "release", signer: lender }
        : { kind: "pledge", signer: 1, pledgee: lender }),
    };
  });
  const cursors = new Set<number>();
  const listChanges: Behavior = (url) => {
    const query = new URLSearchParams(url.split("?")[1]);
    const cursor = Number(query.get("cursor"));
    const signers = `1,${query.get("released_by") ?? ""}`.split(",").map(Number);
    cursors.add(cursor);
    const selected = changes.slice(cursor).filter(({ signer }) => signers.includes(signer));
    const page = formatJson({ changes: selected, next_cursor: END_CURSOR, has_more: false });
    const digest = JSON.stringify({ digest: createHash("sha256").update(page).digest("hex") });
    return [200, query.has("digest") ? digest : page];
  };
  const operator = routeByPath({ ...PROOF_ROUTE, "/v1/changes": listChanges });
  const tracker = new AccountTracker(1, 0n, [{ ...receipt, holder: 1, pledgee: null, version: 0 }]);
  const applied = await (await createClient(context, [operator])).pollAccountChanges(tracker);
  assert.deepEqual([applied.length, [...cursors], tracker.gaps.size], [40, [0, 1, 3], 0]);
});

test("report a suspension and its end once", async (context) => {
  let sites = [1, 9];
  const { receipt } = JSON.parse(PROOF) as { receipt: Receipt };
  const records = [1, 0, 1].map((site, index) => ({ ...receipt, id: BigInt(index), site }));
  const routes: Record<string, Behavior> = {
    "/v1/checkpoints/latest": respondWith(getDocument("checkpoint").text),
    "/v1/sites/suspended": (url) =>
      sites.length > 0 ? [200, JSON.stringify({ sites })] : refuseWith("malformed_request")(url),
  };
  const client = await createClient(context, [buildFeedOperator(() => undefined, routes)]);
  const pollSites = async () => (await client.pollAccount(tracker)).site_changes;
  let tracker = new AccountTracker(1, 0n, records);
  assert.deepEqual(await client.pollAccountChanges(tracker), []);
  assert.deepEqual(await pollSites(), [{ site: 1, is_active: false, receipts: [0n, 2n] }]);
  assert.deepEqual([await pollSites(), tracker.suspendedSites], [[], new Set([1])]);
  [tracker, sites] = [new AccountTracker(1, 0n, records, null, tracker.suspendedSites), [9]];
  assert.deepEqual(await pollSites(), [{ site: 1, is_active: true, receipts: [0n, 2n] }]);
  [tracker, sites] = [new AccountTracker(1, 0n, records), []];
  await assert.rejects(pollSites(), { code: "malformed_request" });
  assert.equal(tracker.cursor, 0n);
});

test("report a suspension that has ended since the previous poll", async (context) => {
  const { receipt } = JSON.parse(PROOF) as { receipt: Receipt };
  const suspensions = [899_999_990, 899_999_991].map((period, site) => ({ site, period }));
  const routes: Record<string, Behavior> = {
    "/v1/checkpoints/latest": respondWith(getDocument("checkpoint").text),
    "/v1/sites/suspended": respondWith(JSON.stringify({ sites: [], suspensions })),
  };
  const client = await createClient(context, [buildFeedOperator(() => undefined, routes)]);
  const records = [0, 1].map((site) => ({ ...receipt, id: BigInt(site), site }));
  const tracker = new AccountTracker(1, 0n, records, 899_999_990);
  const expected = [false, true].map((is_active) => ({ site: 1, is_active, receipts: [1n] }));
  assert.deepEqual((await client.pollAccount(tracker)).site_changes, expected);
  assert.deepEqual((await client.pollAccount(tracker)).site_changes, []);
});
