/** A release signs only the version that its receipt had when the call began. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { AccountKey, type SignedRequest } from "vidalia-client";

import { type Age, VersionQuery } from "../src/prior-versions.js";
import { REQUEST, createClient, respondNever } from "./mock-client.js";
import type { Behavior, RegistryOptions } from "./mock-operators.js";
import { COMMITTEE, VirtualClock } from "./virtual-time.js";

const KEY = AccountKey.parseFile(REQUEST.key_file);
const UNPLEDGED_VERSION = 2 ** 32 - 1;
const OLD_AGE_MS = 64_000;

/** Receipt 6 is never dated. */
function buildOperator(version: number, ageMs: number, isExact = true): Behavior {
  return async (_, body) => {
    const { receipts = [5] } = JSON.parse(body || "{}") as { receipts?: number[] };
    // Any later call is sent at least this long after the start.
    await setTimeout(5);
    const buildAge = (id: number) => ({
      version,
      age_ms: id === 6 ? 0 : ageMs,
      is_exact: id !== 6 && isExact,
    });
    return [200, JSON.stringify({ ages: receipts.map(buildAge) })];
  };
}

const [OLD, REPLACED] = [buildOperator(1, OLD_AGE_MS), buildOperator(3, 0)];
const [BACKDATED, RESTARTED] = [buildOperator(3, OLD_AGE_MS), buildOperator(3, 0, false)];

/** Each write ends before its submission, with an error that has the version in the request. */
function createSigningClient(
  context: TestContext,
  behaviors: Behavior[],
  options: RegistryOptions & { timeoutMs?: number } = {},
) {
  const recordRequest = ({ encoding }: SignedRequest) => {
    throw new Error(`version ${Buffer.from(encoding.slice(-8), "hex").readUInt32LE()}`);
  };
  return createClient(context, behaviors, 20_000, 0, { ...options, recordRequest });
}

for (const [name, behaviors, options, expected] of [
  ["unchanged pledge", [OLD, OLD, OLD, OLD], {}, 1],
  ["false version", [BACKDATED, OLD, OLD, OLD], { listed: [0] }, 1],
  ["backdated pledge", [BACKDATED, REPLACED, REPLACED, REPLACED], {}, UNPLEDGED_VERSION],
  ["replayed record", [OLD, BACKDATED, BACKDATED, BACKDATED], { listed: [0] }, 3],
  ["missing quorum", [OLD, OLD, respondNever, respondNever], {}, 1],
] as const)
  test(`sign the version from before the call: ${name}`, async (context) => {
    const client = await createSigningClient(context, [...behaviors], options);
    await assert.rejects(client.releaseReceipt(KEY, 5), { message: `version ${expected}` });
  });

test("sign nothing if only one member dates the pledge", async (context) => {
  const clients = await Promise.all([
    createSigningClient(context, Array<Behavior>(4).fill(BACKDATED), {
      signers: [0, 0, 0, 0],
      timeoutMs: 4_000,
    }),
    createSigningClient(context, [BACKDATED, RESTARTED, RESTARTED, RESTARTED], {
      timeoutMs: 4_000,
    }),
  ]);
  await Promise.all(
    clients.map((client) => assert.rejects(client.releaseReceipt(KEY, 5), /nothing changed/)),
  );
});

test("sign a named version without a read", async (context) => {
  const client = await createSigningClient(context, [respondNever]);
  await assert.rejects(client.releaseReceipt(KEY, 5, { version: 0 }), { message: "version 0" });
  await assert.rejects(client.releaseReceipt(KEY, 5, { period: 0 } as never), {
    code: "malformed",
  });
});

test("ask again for an undated receipt while an operator is down", async (context) => {
  const buildDelayedOperator = (): Behavior => {
    // The first of these may answer the unsigned read.
    const firstAges = Array<Behavior>(2).fill(buildOperator(1, 0, false));
    return (url, body) => ((url === "/v1/receipts/ages" ? firstAges.pop() : OLD) ?? OLD)(url, body);
  };
  const client = await createSigningClient(context, [
    ...[1, 2, 3].map(buildDelayedOperator),
    () => [502, ""],
  ]);
  await assert.rejects(client.releaseReceipt(KEY, 5), { message: "version 1" });
});

test("decide the other receipts of a page with undated ones", async (context) => {
  const client = await createSigningClient(context, [OLD], { timeoutMs: 9_000 });
  // The first 16 calls take every worker, so that the others share a page.
  const ids = [
    ...Array<number>(16).fill(5),
    ...Array.from({ length: 40 }, (_, index) => 5 + (index % 2)),
  ];
  const checkRelease = (id: number) =>
    assert.rejects(client.releaseReceipt(KEY, id), id === 5 ? /version 1$/ : /nothing changed/);
  await Promise.all(ids.map(checkRelease));
});

/** Each member gets its call after 125 ms, and its response arrives after 250 ms. */
function decideVersion(query: VersionQuery, ages: (Age | null)[]): number | string | undefined {
  for (const [member, age] of ages.entries())
    query.addReport({ apiUrl: "", source: `${member}`, sentAtMs: 125, receivedAtMs: 250 }, age);
  query.tryDecide(COMMITTEE);
  return query.isDecided ? query.priorVersion : "undecided";
}

function repeatAge(count: number, version: number, ageMs: number, isExact = true): Age[] {
  return Array<Age>(count).fill({ version, ageMs, isExact });
}

test("count no report of a former member", (context) => {
  new VirtualClock(context);
  const [query, age] = [new VersionQuery(5n), { version: 1, ageMs: 60_000, isExact: true }];
  query.addReport({ apiUrl: "", source: "former member", sentAtMs: 125, receivedAtMs: 250 }, age);
  assert.equal(decideVersion(query, [age, age]), "undecided");
  assert.equal(decideVersion(query, [age, age, age]), 1);
});

test("classify ages at their limits", (context) => {
  new VirtualClock(context);
  context.mock.method(Date, "now", () => 0);
  for (const [ages, expected] of [
    [repeatAge(3, 1, 250, false), 1],
    [repeatAge(4, 1, 249), "undecided"],
    [repeatAge(4, 1, 125), "undecided"],
    [repeatAge(3, 1, 124), undefined],
    [repeatAge(4, 1, 124, false), "undecided"],
    [[null, null, null], undefined],
    [[...repeatAge(1, UNPLEDGED_VERSION, 250), ...repeatAge(2, 1, 250)], "undecided"],
    [[...repeatAge(1, UNPLEDGED_VERSION, 250), ...repeatAge(3, 1, 250)], 1],
    [[...repeatAge(2, 0, 250), ...repeatAge(1, 1, 250)], "undecided"],
    [[...repeatAge(2, 0, 250), ...repeatAge(2, 1, 250)], 1],
  ] as const)
    assert.equal(decideVersion(new VersionQuery(5n), [...ages]), expected, JSON.stringify(ages));
});

test("count a suspension of the device", (context) => {
  new VirtualClock(context);
  const [query, startedAtMs] = [new VersionQuery(5n), Date.now()];
  context.mock.method(Date, "now", () => startedAtMs + 30_000);
  assert.equal(decideVersion(query, repeatAge(4, 3, 20_000)), "undecided");
});
