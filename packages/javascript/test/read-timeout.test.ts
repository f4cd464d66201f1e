/** The duration of a live read, and the operators that it needs. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { DeviceClock } from "../src/clock.js";
import { UnavailableError } from "../src/errors.js";
import type { Exchange } from "../src/failover/driver.js";
import { FreshReader } from "../src/freshness.js";
import { OperatorPool } from "../src/operator-pool.js";
import { Verifier } from "../src/verifier.js";
import { NOW_MS, PROOF, createClient, respondNever } from "./mock-client.js";
import {
  type Behavior,
  COMMITTEE_PATH,
  refuseWith,
  respondWith,
  routeByPath,
  startOperators,
} from "./mock-operators.js";
import { COMMITTEE, VirtualClock } from "./virtual-time.js";

/** Returns a pool of 4 operators whose exchanges call `recordExchange`, and fail. */
function createSilentPool(timeoutMs: number, recordExchange: () => void): OperatorPool {
  return {
    timeoutMs,
    listed: COMMITTEE,
    computeDeadlineMs: () => performance.now() + timeoutMs,
    fetchCommittee: () => Promise.resolve(COMMITTEE),
    runSignedRead: (_: number, read: (committee: typeof COMMITTEE) => unknown) => read(COMMITTEE),
    async runExchange(): Promise<never> {
      await Promise.resolve();
      recordExchange();
      throw new UnavailableError("no operator answered");
    },
  } as unknown as OperatorPool;
}

/** Each call of the result creates another pool of the same operators. */
async function startPoolFactory(context: TestContext, behaviors: Behavior[]) {
  const registry = await startOperators(context, behaviors);
  const verifier = new Verifier(registry.group_public_key);
  return () =>
    new OperatorPool(
      registry,
      verifier,
      20_000,
      () => {},
      () => NOW_MS,
    );
}

for (const timeoutMs of [1_000, 5_000, 20_000])
  for (const silentPath of [COMMITTEE_PATH, "/v1/status"])
    test(`count the read of ${silentPath} toward a timeout of ${timeoutMs} ms`, async (context) => {
      const client = await createClient(context, Array<Behavior>(4).fill(respondNever), timeoutMs);
      const clock = new VirtualClock(context);
      clock.expireExchanges(({ path }) => String(path).startsWith(silentPath));
      await assert.rejects(client.fetchProof({ receipt: 2 }), UnavailableError);
      assert.equal(clock.elapsedMs, timeoutMs);
    });

const refuseNonce = () => Promise.reject(new UnavailableError("no block proof"));

test("measure the clock once although no operator answers", async () => {
  let exchangeCount = 0;
  const clock = new DeviceClock(
    createSilentPool(20_000, () => exchangeCount++),
    Date.now,
  );
  await clock.checkOffset();
  await clock.checkOffset();
  assert.equal(exchangeCount, 1);
});

test("accept no live proof if only one operator states the time", async (context) => {
  const silent = routeByPath({ "/v1/status": respondNever, "/v1/receipts/2/proof": respondNever });
  const client = await createClient(context, [respondWith(PROOF), silent, silent, silent], 4_000);
  await assert.rejects(client.fetchProof({ receipt: 2 }), /confirm the time/);
});

test("forget a known period after a reset of the registry's time", async (context) => {
  const createPool = await startPoolFactory(context, [respondWith(`{"unix_ms":${NOW_MS}}`)]);
  const pool = createPool();
  const reader = new FreshReader(pool, new DeviceClock(pool, () => NOW_MS), refuseNonce);
  reader.recordPeriod(900_001_800n);
  assert.equal(await reader.readCheckpoint({}, (_, select) => select(900_000_000n)), 900_000_000n);
});

test("read the checkpoint again after finding that the clock is slow", async (context) => {
  const createPool = await startPoolFactory(context, [respondWith(`{"unix_ms":${NOW_MS}}`)]);
  for (const oldPeriod of [899_999_990n, 899_999_000n]) {
    const pool = createPool();
    const reader = new FreshReader(
      pool,
      new DeviceClock(pool, () => NOW_MS - 3_600_000),
      refuseNonce,
    );
    const periods = [oldPeriod, oldPeriod];
    const period = await reader.readCheckpoint({}, (_, select) =>
      select(periods.pop() ?? 900_000_000n),
    );
    assert.equal(period, 900_000_000n);
  }
});

test("wait for the sole holder of history after a quorum lacks it", async (context) => {
  // No timeout passes, however loaded the machine is.
  context.mock.method(performance, "now", () => 1_000);
  const pruned = refuseWith("period_expired");
  const behaviors = [pruned, pruned, pruned, respondWith("true")];
  const createPool = await startPoolFactory(context, behaviors);
  for (let index = 0; index < 40; index++) {
    const pool = createPool();
    assert.ok(
      await pool.runExchange({ path: "/title", needsOptionalData: true, acceptResponse: Boolean }),
    );
  }
});

test("allow for the delay of the reported time", async (context) => {
  let elapsedMs = 0;
  context.mock.method(performance, "now", () => elapsedMs);
  const [pool, reads] = [createSilentPool(20_000, () => {}), new Array<unknown>()];
  context.mock.method(
    pool,
    "runExchange",
    async ({ path, period, timeoutMs }: Exchange<unknown>) => {
      await Promise.resolve();
      if (path === "/v1/status") return ((elapsedMs += 10_000), NOW_MS);
      reads.push([period, timeoutMs]);
      throw new UnavailableError("no operator answered");
    },
  );
  const reader = new FreshReader(
    pool,
    new DeviceClock(pool, () => NOW_MS - 60_000 + elapsedMs),
    refuseNonce,
  );
  await assert.rejects(reader.readProof({ path: "/proof" }, {}, String), UnavailableError);
  // The period ends 501 ms after the start, and the rest of the delay counts toward the timeout.
  assert.deepEqual(reads, [[900_000_000, 10_501]]);
});

test("keep a known period if the operators' time is unknown", async (context) => {
  const pool = createSilentPool(20_000, () => {});
  const { mock } = context.mock.method(pool, "runExchange");
  const reader = new FreshReader(pool, new DeviceClock(pool, () => NOW_MS), refuseNonce);
  reader.recordPeriod(900_000_030n);
  await assert.rejects(reader.readCheckpoint({}, String), UnavailableError);
  assert.equal(mock.calls.at(-1)?.arguments[0]?.period, 900_000_030);
});

for (const [clockErrorMs, expected] of [
  [0, [16_501, 501]],
  [8_000, [16_501, 8_501]],
] as const)
  test(`add no outage to the period of a clock that is ${clockErrorMs} ms fast`, async (context) => {
    let [elapsedMs, startedAtMs] = [0, 0];
    context.mock.method(performance, "now", () => elapsedMs);
    const [pool, endTimesMs] = [createSilentPool(20_000, () => {}), new Array<number>()];
    context.mock.method(pool, "runExchange", async ({ path, period = 0 }: Exchange<unknown>) => {
      await Promise.resolve();
      elapsedMs = 16_000;
      if (path === "/v1/status") return NOW_MS + elapsedMs;
      endTimesMs.push(2_000 * (period + 1) - NOW_MS - startedAtMs);
      throw new UnavailableError("no operator answered");
    });
    const clock = new DeviceClock(pool, () => NOW_MS + clockErrorMs + elapsedMs);
    const reader = new FreshReader(pool, clock, refuseNonce);
    for (let index = 0; index < 2; index++) {
      startedAtMs = elapsedMs;
      await assert.rejects(reader.readProof({ path: "/proof" }, {}, String), UnavailableError);
    }
    assert.deepEqual(endTimesMs, expected);
  });

test("accept a current proof although the reported time is delayed", async (context) => {
  let elapsedMs = 0;
  context.mock.method(performance, "now", () => elapsedMs);
  const pool = createSilentPool(20_000, () => {});
  context.mock.method(pool, "runExchange", async (exchange: Exchange<unknown>) => {
    await Promise.resolve();
    if (exchange.path !== "/v1/status") return exchange.acceptResponse({}, {} as never);
    if (elapsedMs === 0) return NOW_MS - (elapsedMs = 10_000);
    throw new UnavailableError("no operator answered");
  });
  const reader = new FreshReader(
    pool,
    new DeviceClock(pool, () => NOW_MS - 70_000 + elapsedMs),
    refuseNonce,
  );
  const period = await reader.readProof({ path: "/proof" }, {}, (_, select) =>
    select(900_000_000n),
  );
  assert.equal(period, 900_000_000n);
});
