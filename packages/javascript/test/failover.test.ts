import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Attempts, type CallResult } from "../src/failover/policy.js";
import { Pool, type Traffic } from "../src/failover/pool.js";

interface Vectors {
  operator_count: number;
  max_open_count: number;
  mirror_count: number;
  seed: number;
  plans: {
    traffic: Traffic;
    needs_agreement: boolean;
    prefers_mirrors: boolean;
    ready_at_ms: number;
    period: number | null;
    first_operator: number | null;
  }[];
  events: [nowMs: number, exchange: number, name: string, values: [number, CallResult]][];
}

function replayScenario(vectors: Vectors): void {
  const pool = new Pool(
    vectors.operator_count,
    vectors.max_open_count,
    vectors.seed,
    vectors.mirror_count,
  );
  const exchanges = vectors.plans.map(
    (plan) =>
      new Attempts(pool, {
        traffic: plan.traffic,
        needsAgreement: plan.needs_agreement,
        prefersMirrors: plan.prefers_mirrors,
        readyAtMs: plan.ready_at_ms,
        period: plan.period ?? undefined,
        firstOperator: plan.first_operator ?? undefined,
      }),
  );
  assert.ok(vectors.events.length > 0);
  for (const [nowMs, index, name, values] of vectors.events) {
    const attempts = exchanges[index];
    assert.ok(attempts);
    if (name === "head") attempts.recordHead(nowMs, values[0]);
    else if (name === "transfer") attempts.recordTransfer(nowMs, values[0]);
    else if (name === "finish") attempts.finishCall(nowMs, ...values);
    else if (name === "close") attempts.closeCalls(nowMs);
    else assert.deepEqual(attempts.pollCalls(nowMs), values, `exchange ${index} at ${nowMs} ms`);
  }
}

test("make the same failover decisions as the shared vectors", () => {
  const text = readFileSync(new URL("../../vectors/failover.json", import.meta.url), "utf8");
  (JSON.parse(text) as Vectors[]).forEach(replayScenario);
});
