import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { FailoverDriver } from "../src/failover/driver.js";
import { Attempts, type CallResult } from "../src/failover/policy.js";
import { Operator, Pool, type Traffic } from "../src/failover/pool.js";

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

/** Operator 0 refuses transiently, and the other three fail, for the default timeout. */
function countCallsToFirstOperator(seed: number): number {
  const plan = { traffic: "write", needsAgreement: false, readyAtMs: 0 } as const;
  const attempts = new Attempts(new Pool(4, 512, seed, 0), plan);
  let callCount = 0;
  for (let nowMs = 0; nowMs < 20_000;) {
    const [operators, wakeAtMs] = attempts.pollCalls(nowMs);
    for (const operator of operators)
      attempts.finishCall(nowMs, operator, operator ? "failed" : 1_000);
    callCount += Number(operators.includes(0));
    nowMs = operators.length > 0 ? nowMs + 1 : wakeAtMs;
  }
  return callCount;
}

test("retry the only answering operator before the timeout", () => {
  // A backoff takes at most 1.5 s, so 20 s have at least three rotations through four operators.
  for (let seed = 0; seed < 2_000; seed++)
    assert.ok(countCallsToFirstOperator(seed) >= 4, `seed ${seed}`);
});

test("make the same failover decisions as the shared vectors", () => {
  const text = readFileSync(new URL("../../vectors/failover.json", import.meta.url), "utf8");
  (JSON.parse(text) as Vectors[]).forEach(replayScenario);
});

test("record a lag only for a refusal with the header", async (context) => {
  const recordLag = context.mock.method(Operator.prototype, "recordLag");
  const body = '{"code":"overloaded","message":""}';
  const responses = [
    new Response(body, { status: 429, headers: { "vidalia-lagging": "1" } }),
    new Response(body, { status: 429 }),
    new Response("true"),
  ];
  context.mock.method(globalThis, "fetch", () => Promise.resolve(responses.shift()));
  const driver = new FailoverDriver(["http://operator.invalid"], 20_000, () => undefined, []);
  assert.equal(await driver.runExchange({ path: "/", acceptResponse: (value) => value }), true);
  assert.equal(recordLag.mock.callCount(), 1);
});
