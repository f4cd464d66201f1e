/** A client reports a refusal or an expiry only if it is certain. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "vidalia-client";

import {
  NOW_MS,
  PROOF,
  REQUEST,
  acknowledgeWith,
  createClient,
  failOnce,
  refuseRequest,
  reportHistory,
  reportTime,
  respondNever,
} from "./mock-client.js";
import {
  type Behavior,
  refuseWith,
  respondWith,
  routeByPath,
  startOperators,
} from "./mock-operators.js";
import { getDocument } from "./vectors.js";
import { VirtualClock } from "./virtual-time.js";

const REQUEST_PATH = `/v1/requests/${REQUEST.id}`;
const acknowledgeRequest = acknowledgeWith(getDocument("committed").text);

test("report an unknown outcome after errors of whole calls", async (context) => {
  for (const code of ["malformed_request", "too_large", "invalid_signature"]) {
    const client = await createClient(context, Array<Behavior>(4).fill(refuseWith(code)), 500);
    await assert.rejects(client.submitRequest(REQUEST), { name: "UnknownOutcomeError" });
  }
});

test("refuse an oversized request without a call", async (context) => {
  const client = await createClient(context, [respondNever], 1_000);
  const request = { id: REQUEST.id, encoding: "00".repeat(196_609) };
  await assert.rejects(client.submitRequest(request), { code: "too_large" });
});

test("submit past the refusals of a removed and a faulty operator", async (context) => {
  const refusal = refuseRequest("malformed_request");
  const honest = [1, 2, 3].map(() => failOnce(acknowledgeRequest));
  const client = await createClient(context, [refusal, refusal, ...honest], 20_000, 0, {
    members: [1, 2, 3, 4],
  });
  assert.equal((await client.submitRequest(REQUEST)).result.outcome, "committed");
});

test("fetch an acknowledgment past pruned operators", async (context) => {
  const complete = [1, 2].map(() => routeByPath({ [REQUEST_PATH]: failOnce(acknowledgeRequest) }));
  const client = await createClient(context, [routeByPath({}), routeByPath({}), ...complete]);
  assert.equal((await client.fetchAcknowledgment(REQUEST.id)).result.outcome, "committed");
});

test("report a pruned request as unavailable", async (context) => {
  const operator = routeByPath(reportHistory({ first_timestamp_ms: 2 * NOW_MS }));
  const client = await createClient(context, [operator]);
  await assert.rejects(client.fetchAcknowledgment(REQUEST.id), { name: "UnavailableError" });
});

test("look up the expired requests of a page within one timeout", async (context) => {
  const requests = Array.from({ length: 100 }, (_, index) => ({
    id: index.toString(16).padStart(64, "0"),
    encoding: REQUEST.encoding,
  }));
  const refusal = { status: "refused", error: { code: "invalid_expiry", message: "" } };
  const operator = routeByPath({
    "/v1/requests/batch": respondWith(JSON.stringify({ results: Array(101).fill(refusal) })),
    [REQUEST_PATH]: acknowledgeRequest,
  });
  const client = await createClient(context, [operator], 4_000);
  const clock = new VirtualClock(context);
  clock.expireExchanges(({ path }) => String(path).endsWith("/history"));
  const results = await client.submitRequests([...requests, REQUEST]);
  assert.deepEqual(
    results.map((result) => (result instanceof Error ? result.name : result.result.outcome)),
    [...requests.map(() => "UnknownOutcomeError"), "committed"],
  );
  assert.equal(clock.elapsedMs, 4_000);
});

test("fetch a named period past restarted operators", async (context) => {
  const [restarted, others] = [
    refuseWith("period_expired"),
    [1, 2].map(() => failOnce(respondWith(PROOF))),
  ];
  const client = await createClient(context, [restarted, restarted, ...others]);
  assert.equal((await client.fetchProof({ receipt: 2, period: 900_000_000 })).receipt.holder, 42);
});

test("report an expired period at the timeout, unless a silent member may prove it", async (context) => {
  const codes = ["period_expired", "period_expired", "not_ready", "not_ready"];
  const [client, period] = [await createClient(context, codes.map(refuseWith), 6_000), 899_999_000];
  await Promise.all([
    assert.rejects(client.fetchProof({ receipt: 2, period }), { code: "period_expired" }),
    assert.rejects(client.fetchTitle(2, { period }), /2 members do not keep this history/),
  ]);
});

test("skip a stale proof after an old acknowledgment", async (context) => {
  const { operators: mirrors } = await startOperators(context, [respondWith(PROOF)]);
  const registry = { ...(await startOperators(context, [refuseWith("not_found")])), mirrors };
  const client = new Client(registry, { getTimeMs: () => NOW_MS + 60_000 });
  const after = client.verifier.verifyAcknowledgment(getDocument("committed").text, REQUEST.id);
  // The error is the answer of the operator.
  await assert.rejects(client.fetchProof({ receipt: 2 }, { after }), { code: "not_found" });
});

test("escape the control characters of an operator's text, and limit its length", async (context) => {
  const message = `\u001b[2J\u009b\u202e${"x".repeat(100_000)}`;
  for (const code of ["not_found", "not_ready"]) {
    const client = await createClient(
      context,
      [() => [400, JSON.stringify({ code, message })]],
      4_000,
    );
    await assert.rejects(client.fetchProof({ receipt: 2 }), {
      message: /^[ -~]*\\u\{1b\}[ -~]{1,1100}$/,
    });
  }
});

test("refuse the old proof of a faulty operator with a slow clock", async (context) => {
  const path = "/v1/receipts/2/proof";
  const faulty = routeByPath({ [path]: respondWith(PROOF), ...reportTime(NOW_MS) });
  const honest = routeByPath({ [path]: refuseWith("not_ready"), ...reportTime(NOW_MS + 30_000) });
  const client = await createClient(context, [faulty, honest, honest, honest], 3_000);
  await assert.rejects(client.fetchProof({ receipt: 2 }), { name: "UnavailableError" });
});
