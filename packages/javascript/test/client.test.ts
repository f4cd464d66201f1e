import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { type TestContext, test } from "node:test";

import { AccountKey, type AccountSigner, Client } from "vidalia-client";

import {
  COMMITTED_RESULT,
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
  COMMITTEE_PATH,
  refuseWith,
  respondWith,
  routeByPath,
  startOperators,
} from "./mock-operators.js";
import { COMMITTEE_VECTORS, VECTORS, getDocument } from "./vectors.js";

test("fetch a proof past operators that stall, lie and refuse", async (context) => {
  const client = await createClient(context, [
    respondNever,
    respondWith(PROOF.replace('"holder":42', '"holder":43')),
    respondWith(getDocument("unpledged").text),
    respondWith(PROOF + " ".repeat(300_000)),
    respondWith("<html>"),
    refuseWith("not_found"),
    failOnce(respondWith(PROOF)),
  ]);
  const { receipt } = await client.fetchProof({ receipt: 2, pledgee: 7 });
  assert.deepEqual([receipt.id, receipt.holder], [2n, 42]);
  await assert.rejects(client.fetchProof({ receipt: 2, pledgee: 8 }), { code: "wrong_pledgee" });
});

test("call another operator when the first one stalls", async (context) => {
  let callCount = 0;
  const stallFirstCall: Behavior = () => (callCount++ === 0 ? null : [200, PROOF]);
  const client = await createClient(context, [stallFirstCall, stallFirstCall]);
  assert.equal((await client.fetchProof({ receipt: 2 })).receipt.holder, 42);
});

async function createMirrorClient(context: TestContext, operator: Behavior, mirror: Behavior) {
  const { operators: mirrors } = await startOperators(context, [mirror, mirror]);
  return new Client(
    { ...(await startOperators(context, [operator])), mirrors },
    { getTimeMs: () => NOW_MS },
  );
}

test("prefer a mirror, except for a current proof", async (context) => {
  const client = await createMirrorClient(
    context,
    routeByPath(reportTime(NOW_MS)),
    respondWith(PROOF),
  );
  assert.equal((await client.fetchProof({ receipt: 2, period: 900_000_000 })).receipt.holder, 42);
  await assert.rejects(client.fetchProof({ receipt: 2 }), { code: "not_found" });
  assert.equal(new Client(JSON.stringify(client.registry)).registry.mirrors?.length, 2);
});

test("fall back from mirrors that stall, refuse or lie", async (context) => {
  for (const mirror of [
    respondNever,
    refuseWith("not_found"),
    respondWith(getDocument("unpledged").text),
  ]) {
    const client = await createMirrorClient(context, respondWith(PROOF), mirror);
    assert.equal((await client.fetchProof({ receipt: 2, period: 900_000_000 })).receipt.holder, 42);
  }
});

test("share calls among many concurrent submissions", async (context) => {
  const urls: string[] = [];
  const recordCall: Behavior = (url) => {
    urls.push(url);
    return null;
  };
  const client = await createClient(context, [recordCall], 1_000);
  const submitRequest = () =>
    assert.rejects(client.submitRequest(REQUEST), { name: "UnknownOutcomeError" });
  await Promise.all(Array.from({ length: 200 }, submitRequest));
  assert.ok(urls.length <= 18, `${urls.length} calls`);
});

test("return a signing error as the result of its entry", async (context) => {
  const routes = {
    "/v1/requests/batch": refuseRequest("too_large"),
  };
  const client = await createClient(context, [routeByPath({ ...routes, ...reportTime(NOW_MS) })]);
  const entries = [-1, 2, 2 ** 32].map((to) => [
    { transfer: { receipt: { id: 1n, version: 0 }, to } },
  ]);
  const results = await client.submitOperations(AccountKey.parseFile(REQUEST.key_file), entries);
  assert.deepEqual(
    results.map((result) => (result as Error).name),
    ["VerifyError", "RefusedError", "VerifyError"],
  );
});

test("skip an authentic checkpoint that is not the latest", async (context) => {
  const client = await createClient(context, [
    respondWith(getDocument("old_checkpoint").text),
    failOnce(respondWith(getDocument("checkpoint").text)),
  ]);
  assert.equal((await client.fetchCheckpoint()).period, 900_000_000n);
  assert.equal((await client.fetchCheckpoint({ period: 899_999_990 })).period, 899_999_990n);
});

test("refuse a proof from before minPeriod", async (context) => {
  const client = await createClient(context, [respondWith(PROOF)], 4_000);
  const proof = client.fetchProof({ receipt: 2 }, { minPeriod: 900_000_001 });
  await assert.rejects(proof, { name: "UnavailableError", message: /900000001 or later/ });
});

test("refuse a proof from before the current period by default", async (context) => {
  const client = await createClient(context, [respondWith(PROOF)], 4_000, 1);
  await assert.rejects(client.fetchProof({ receipt: 2 }), /900000001 or later/);
});

test("ask for the operator's current period, and accept it with a slow clock", async (context) => {
  const proveCurrent: Behavior = (url) => [200, url.includes("max_age_ms=") ? PROOF : "{}"];
  const operator = routeByPath({ "/v1/receipts/2/proof": proveCurrent, ...reportTime(NOW_MS) });
  const client = await createClient(context, [operator], 20_000, -300_000);
  assert.equal((await client.fetchProof({ receipt: 2 })).checkpoint.period, 900_000_000n);
});

test("refuse a checkpoint that is in the future of the operators too", async (context) => {
  const routes = { "/v1/receipts/2/proof": respondWith(PROOF), ...reportTime(NOW_MS - 300_000) };
  const client = await createClient(context, [routeByPath(routes)], 20_000, -300_000);
  await assert.rejects(client.fetchProof({ receipt: 2 }), { code: "future_checkpoint" });
});

test("name the offset of a fast clock instead of accepting an earlier proof", async (context) => {
  const routes = { "/v1/receipts/2/proof": respondWith(PROOF), ...reportTime(NOW_MS) };
  const client = await createClient(context, [routeByPath(routes)], 4_000, 46_000);
  await assert.rejects(client.fetchProof({ receipt: 2 }), /clock is 46.0 s ahead of/);
});

test("date a request by the time on which operators agree", async (context) => {
  const operators = [3_600_000, 0, 0, 0].map((errorMs) =>
    routeByPath(reportTime(NOW_MS + errorMs)),
  );
  for (const clockErrorMs of [-25_000, 0, 45_000]) {
    const client = await createClient(context, operators, 20_000, clockErrorMs);
    const { encoding } = await client.signOperations(AccountKey.parseFile(REQUEST.key_file), []);
    assert.equal(Buffer.from(encoding, "hex").readBigUInt64LE(102), BigInt(NOW_MS + 20_000));
  }
});

test("ignore a minority that confirms a wrong clock", async (context) => {
  // The first operator that is asked for the time is the faulty one.
  let faultyIndex: number | undefined;
  const operators = [0, 1, 2, 3].map((index) =>
    routeByPath({
      "/v1/status": () => [
        200,
        `{"unix_ms":${(faultyIndex ??= index) === index ? NOW_MS - 60_000 : NOW_MS}}`,
      ],
    }),
  );
  const client = await createClient(context, operators, 20_000, -60_000);
  const { encoding } = await client.signOperations(AccountKey.parseFile(REQUEST.key_file), []);
  assert.equal(Buffer.from(encoding, "hex").readBigUInt64LE(102), BigInt(NOW_MS + 20_000));
});

test("sign the same bytes through an external signer as with a key", async (context) => {
  const { privateKey } = generateKeyPairSync("ed25519");
  const seed = Buffer.from(privateKey.export({ format: "jwk" }).d ?? "", "base64url");
  const key = new AccountKey(5, seed.toString("hex"));
  const signMessage = (message: Uint8Array) => Promise.resolve(sign(null, message, privateKey));
  const client = await createClient(context, [routeByPath(reportTime(NOW_MS))]);
  const signer = { account: 5, publicKey: key.publicKey, signMessage };
  const request = await client.signOperations(signer, []);
  const nonce = Buffer.from(request.encoding, "hex").readUInt32LE(110);
  const content = { expires_at_ms: BigInt(NOW_MS + 20_000), nonce, operations: [] };
  assert.deepEqual(request, key.signRequest(REQUEST.registry_id, content));
  const der = privateKey.export({ format: "der", type: "pkcs8" });
  const webKey = await crypto.subtle.importKey("pkcs8", der, "Ed25519", false, ["sign"]);
  const webSigner: AccountSigner = {
    ...signer,
    signMessage: (message) => crypto.subtle.sign("Ed25519", webKey, message),
  };
  const webRequest = await client.signOperations(webSigner, []);
  content.nonce = Buffer.from(webRequest.encoding, "hex").readUInt32LE(110);
  assert.deepEqual(webRequest, key.signRequest(REQUEST.registry_id, content));
  const faultySigner = { ...signer, signMessage: () => new Uint8Array(70) };
  await assert.rejects(client.signOperations(faultySigner, []), /signature: expected 64 bytes/);
});

test("resolve a request that has left the result window", async (context) => {
  const createWith = (fields: object) => {
    const refusal = { "/v1/requests/batch": refuseRequest("invalid_expiry") };
    const complete = [1, 2].map(() =>
      routeByPath({ ...refusal, ...reportHistory(fields, failOnce) }),
    );
    const pruned = routeByPath({
      ...refusal,
      ...reportHistory({ first_timestamp_ms: 2 * NOW_MS }),
    });
    return createClient(context, [pruned, pruned, ...complete]);
  };
  const executed = await (await createWith({ result: COMMITTED_RESULT })).findRequest(REQUEST.id);
  assert.deepEqual([executed.outcome, executed.result?.height], ["committed", 9n]);
  const client = await createWith({});
  assert.equal((await client.findRequest(REQUEST)).outcome, "expired");
  assert.equal((await client.findRequest(REQUEST.id)).outcome, "unknown");
  await assert.rejects(client.submitRequest(REQUEST), { name: "RefusedError" });
  const [minMs, maxMs] = [60_000, 2 * NOW_MS];
  const outcomes = [];
  for (const expiryMs of [minMs - 1, minMs, maxMs, maxMs + 1]) {
    outcomes.push((await client.findRequest(REQUEST.id, expiryMs)).outcome);
  }
  assert.deepEqual(outcomes, ["unknown", "expired", "expired", "unknown"]);
});

test("return the acknowledgment when an expired request is submitted again", async (context) => {
  const operator = routeByPath({
    "/v1/requests/batch": refuseRequest("invalid_expiry"),
    [`/v1/requests/${REQUEST.id}`]: acknowledgeWith(getDocument("committed").text),
  });
  const client = await createClient(context, [operator]);
  assert.equal((await client.submitRequest(REQUEST)).result.outcome, "committed");
});

test("refuse an account whose recovery key the owner does not name", async (context) => {
  const { text } = getDocument("account");
  const { id, key, recovery_key } = (
    JSON.parse(text) as { leaf: { id: number; key: string; recovery_key: string } }
  ).leaf;
  const client = await createClient(context, [respondWith(text)]);
  await assert.rejects(client.checkAccountKeys(id, key), { code: "wrong_recovery_key" });
  await assert.rejects(client.checkAccountKeys(id, recovery_key, key), { code: "wrong_key" });
  assert.equal((await client.checkAccountKeys(id, key, recovery_key)).leaf.id, id);
});

test("report a refusal only from more operators than can be faulty", async (context) => {
  const refusal = refuseWith("not_found");
  let client = await createClient(context, [refusal, refusal, respondNever, respondNever]);
  await assert.rejects(client.fetchProof({ receipt: 9 }), { code: "not_found" });
  const failure = refuseWith("internal");
  client = await createClient(context, [refusal, failure, failure, failure], 1_500);
  await assert.rejects(client.fetchProof({ receipt: 9 }), { name: "UnavailableError" });
});

test("report the status of a proxy's error page", async (context) => {
  const client = await createClient(context, [() => [502, "<html>Bad Gateway</html>"]], 300);
  await assert.rejects(client.fetchCheckpoint({ period: 1 }), /HTTP status 502/);
});

test("take the registry id from a proof", async (context) => {
  const proof = JSON.stringify(COMMITTEE_VECTORS.proof);
  const forged = routeByPath({
    [COMMITTEE_PATH]: respondWith(proof.replace("01".repeat(32), "02".repeat(32))),
  });
  const honest = routeByPath({ [COMMITTEE_PATH]: failOnce(respondWith(proof)) });
  const client = await createClient(context, [forged, forged, forged, honest]);
  assert.equal(await client.fetchRegistryId(), "01".repeat(32));
});

test("submit past a false rejection and a false refusal", async (context) => {
  const committed = getDocument("committed").text;
  const client = await createClient(context, [
    acknowledgeWith(committed.replace('"committed"', '"not_holder"')),
    refuseRequest("invalid_signature"),
    respondWith(`{"results":[{"status":"pending","request_id":"${REQUEST.id}"}]}`),
    failOnce(acknowledgeWith(committed)),
  ]);
  assert.equal((await client.submitRequest(REQUEST)).result.outcome, "committed");
});

test("resolve each request of a batch by itself", async (context) => {
  const committed = `{"status":"acknowledged","acknowledgment":${getDocument("committed").text}}`;
  const refused = `{"status":"refused","error":{"code":"too_large","message":""}}`;
  // The last request gets an authentic acknowledgment of another request.
  const answerCall: Behavior = (_, body = "") => {
    const { requests } = JSON.parse(body) as { requests: string[] };
    return [
      200,
      `{"results":[${requests.map((request) => (request === "01" ? refused : committed)).join()}]}`,
    ];
  };
  const client = await createClient(context, [answerCall], 4_000);
  const others = ["01", "02"].map((byte) => ({ id: byte.repeat(32), encoding: byte }));
  const results = await client.submitRequests([REQUEST, ...others]);
  assert.deepEqual(
    results.map((result) => (result instanceof Error ? result.name : result.result.outcome)),
    ["committed", "RefusedError", "UnknownOutcomeError"],
  );
});

test("distinguish a rejection, a refusal and an unknown outcome", async (context) => {
  for (const [behavior, name] of [
    [acknowledgeWith(getDocument("rejected").text), "RejectedError"],
    [refuseRequest("malformed_request"), "RefusedError"],
    [refuseRequest("invalid_expiry"), "UnknownOutcomeError"],
  ] as const) {
    const operator = routeByPath({ "/v1/requests/batch": behavior });
    await assert.rejects((await createClient(context, [operator])).submitRequest(REQUEST), {
      name,
    });
  }
  const client = await createClient(context, [respondNever], 100);
  await assert.rejects(client.submitRequest(REQUEST), { name: "UnknownOutcomeError" });
});

test("refuse a registry with no, duplicate or non-HTTP operators", () => {
  for (const urls of [[], ["http://127.0.0.1:1", "http://127.0.0.1:1/"], ["127.0.0.1:1"]]) {
    const operators = urls.map((api_url) => ({ api_url }));
    assert.throws(() => new Client({ group_public_key: VECTORS.group_key, operators }), {
      code: "malformed",
    });
  }
});

test("refuse a registry that lists one operator under two URLs", () => {
  const operators = [1, 2].map((port) => ({ id: 0, api_url: `http://127.0.0.1:${port}` }));
  assert.throws(() => new Client({ group_public_key: VECTORS.group_key, operators }), /distinct/);
});

test("refuse a registry with two spellings of one URL", () => {
  const urls = ["http://operator.invalid", "http://Operator.invalid:80/"];
  const operators = urls.map((api_url) => ({ api_url }));
  assert.throws(() => new Client({ group_public_key: VECTORS.group_key, operators }), /distinct/);
});

test("refuse a registry of another format version", () => {
  const registry = {
    group_public_key: VECTORS.group_key,
    operators: [{ api_url: "http://127.0.0.1:1" }],
  };
  const createWith = (format_version: number) =>
    new Client(JSON.stringify({ ...registry, format_version }));
  assert.equal(createWith(1).registry.operators.length, 1);
  assert.throws(() => createWith(2), /format_version/);
});

test("take no version from the record of another receipt", async (context) => {
  const reportVersion = (id: number) =>
    respondWith(JSON.stringify({ receipts: [{ id, version: 10 * id }] }));
  const client = await createClient(context, [reportVersion(6), failOnce(reportVersion(5))]);
  assert.deepEqual(await client.fetchVersions([5]), [{ id: 5n, version: 50 }]);
});
