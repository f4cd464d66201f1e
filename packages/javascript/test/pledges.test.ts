/** The versions that concurrent releases sign, in virtual time. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import type { DeviceClock } from "../src/clock.js";
import type { DocumentReader } from "../src/document-reader.js";
import { UnavailableError } from "../src/errors.js";
import { type Exchange, type OperatorPool, UnconfirmedError } from "../src/failover/driver.js";
import type { Acknowledgment } from "../src/formats.js";
import { PledgeReader } from "../src/pledges.js";
import type { Roster } from "../src/roster.js";
import type { Verifier } from "../src/verifier.js";
import { fetchMaxVersions } from "../src/versions.js";

test("keep proved versions of concurrent releases without a quorum", async (context) => {
  let elapsedMs = 0;
  context.mock.method(performance, "now", () => elapsedMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const ids = Array.from({ length: 1_000 }, (_, index) => BigInt(index));

  async function countProvedVersions(timeoutMs: number, hasQuorum: boolean): Promise<number> {
    async function runExchange(exchange: Exchange<unknown>): Promise<unknown> {
      if (exchange.path === "/v1/checkpoints/latest") return { period: 900_000_000n };
      if (String(exchange.path).startsWith("/v1/proofs/batch"))
        return new Map(ids.map((id) => [id, { version: 1 }]));
      assert.equal(exchange.path, "/v1/receipts");
      if (hasQuorum) return new Map(ids.map((id) => [id, 1]));
      const remainingMs = (exchange.deadlineMs ?? Infinity) - elapsedMs;
      const waitMs = Math.min(exchange.timeoutMs ?? timeoutMs, remainingMs);
      await new Promise((resolve) => setTimeout(resolve, waitMs));
      throw new UnavailableError("the versions are unconfirmed");
    }
    const pool = { timeoutMs, runExchange } as unknown as OperatorPool;
    const unused = [] as unknown as [Verifier, DeviceClock, DocumentReader, Roster];
    const reader = new PledgeReader(pool, ...unused);
    const ranges = ids.map((id) => reader.fetchRange({ id, account: 1, startedAtMs: elapsedMs }));
    for (let stepCount = 0; stepCount < 100; stepCount++) {
      await setImmediate();
      elapsedMs += 100;
      context.mock.timers.tick(100);
    }
    return (await Promise.all(ranges)).filter(({ version }) => version === 1).length;
  }

  assert.equal(await countProvedVersions(5_000, true), ids.length);
  assert.equal(await countProvedVersions(20_000, false), ids.length);
  assert.equal(await countProvedVersions(5_000, false), ids.length);
});

test("ignore the version that one operator overstates", async () => {
  for (const [versions, expected] of [
    [[2 ** 32 - 1, 1, 1, 1], 1],
    [[0, 0, 1, 1], 1],
    [[0, 1, 0], 1],
    [[1, 1], undefined],
  ] as const) {
    function runExchange(exchange: Exchange<unknown>): Promise<unknown> {
      for (const [index, version] of versions.entries()) {
        try {
          return Promise.resolve(
            exchange.acceptResponse({ receipts: [{ id: 5, version }] }, String(index)),
          );
        } catch (error) {
          assert.ok(error instanceof UnconfirmedError);
        }
      }
      return Promise.reject(new UnavailableError("the versions are unconfirmed"));
    }
    const pool = {
      timeoutMs: 1,
      quorum: 3,
      agreementCount: 2,
      runExchange,
    } as unknown as OperatorPool;
    const maxVersions = await fetchMaxVersions(pool, [5n], Infinity).catch(() => undefined);
    assert.equal(maxVersions?.get(5n), expected);
  }
});

test("report no change if an operator states the version that no pledge has", async () => {
  const failRead = () => Promise.reject(new UnavailableError("no operator answered"));
  const parts = [
    { timeoutMs: 1_000 },
    {},
    { fetchOperatorTime: failRead },
    { fetchBatchProof: failRead },
    {},
  ];
  const reader = new PledgeReader(
    ...(parts as unknown as ConstructorParameters<typeof PledgeReader>),
  );
  const [version, conflict] = [2 ** 32 - 1, { block: { record: { timestamp_ms: 0n } } }];
  const call = { id: 1n, account: 1, startedAtMs: 0, version, maxVersion: version };
  await assert.rejects(
    reader.findUnchangedVersion(call, conflict as Acknowledgment),
    /nothing changed/,
  );
});

test("prove the versions of concurrent releases on a slow link", async (context) => {
  let [elapsedMs, linkFreeAtMs] = [0, 0];
  context.mock.method(performance, "now", () => elapsedMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [timeoutMs, receiptDownloadMs] = [20_000, 100];
  async function runExchange(exchange: Exchange<unknown>): Promise<unknown> {
    if (exchange.path === "/v1/checkpoints/latest") return { period: 900_000_000n };
    if (exchange.path === "/v1/receipts") throw new UnavailableError("no quorum answered");
    const { receipts } = exchange.buildBody?.("") as { receipts: number[] };
    linkFreeAtMs = Math.max(linkFreeAtMs, elapsedMs) + receiptDownloadMs * receipts.length;
    const durationMs = linkFreeAtMs - elapsedMs;
    await new Promise((resolve) => setTimeout(resolve, durationMs));
    if (durationMs > (exchange.timeoutMs ?? timeoutMs)) throw new UnavailableError("timeout");
    return new Map(receipts.map((id) => [BigInt(id), { version: 1 }]));
  }
  const unused = [] as unknown as [Verifier, DeviceClock, DocumentReader, Roster];
  const reader = new PledgeReader({ timeoutMs, runExchange } as unknown as OperatorPool, ...unused);
  const ranges = Array.from({ length: 250 }, (_, index) =>
    reader.fetchRange({ id: BigInt(index), account: 1, startedAtMs: 0 }),
  );
  for (; elapsedMs < 70_000; elapsedMs += 100) {
    await setImmediate();
    context.mock.timers.tick(100);
  }
  assert.equal((await Promise.all(ranges)).filter(({ version }) => version === 1).length, 250);
});
