import assert from "node:assert/strict";
import { test } from "node:test";

import { DeviceClock } from "../src/clock.js";
import { UnavailableError } from "../src/errors.js";
import type { Exchange, OperatorPool } from "../src/failover/driver.js";
import { FreshReader } from "../src/freshness.js";

test("count the clock measurements toward the timeout of a live read", async (context) => {
  let elapsedMs = 0;
  context.mock.method(performance, "now", () => elapsedMs);
  const pool = {
    timeoutMs: 20_000,
    async runExchange({ timeoutMs = 20_000 }: Exchange<unknown>): Promise<never> {
      await Promise.resolve();
      elapsedMs += timeoutMs;
      throw new UnavailableError("no operator answered");
    },
  } as unknown as OperatorPool;
  const reader = new FreshReader(pool, new DeviceClock(pool, Date.now));
  await assert.rejects(reader.readProof({ path: "/proof" }, {}, String), UnavailableError);
  assert.equal(elapsedMs, 20_000);
});
