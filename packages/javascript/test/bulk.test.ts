/** Bulk work progresses past slow signers, links and mirrors, and ends in time. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";

import { AccountKey, type Client, type ClientOptions, Verifier } from "vidalia-client";

import { FailoverDriver } from "../src/failover/driver.js";
import { DocumentReader } from "../src/document-reader.js";
import type { ProofRoute } from "../src/freshness.js";
import { MIN_PAGE_BYTES, PageSizer, countBytes } from "../src/page-sizer.js";
import { Semaphore } from "../src/semaphore.js";
import { NOW_MS, REQUEST, createClient, respondNever } from "./mock-client.js";
import { type Behavior, refuseWith } from "./mock-operators.js";
import { VECTORS, getDocument } from "./vectors.js";
import { VirtualClock } from "./virtual-time.js";

/** The operator acknowledges `REQUEST` and refuses any other, unless `receiveBody` returns false. */
async function createBatchClient(
  context: TestContext,
  receiveBody: (body: string) => Promise<boolean>,
  options: ClientOptions = {},
): Promise<Client> {
  const refusal = '{"status":"refused","error":{"code":"invalid_signature","message":""}}';
  const acknowledgment = `{"status":"acknowledged","acknowledgment":${getDocument("committed").text}}`;
  const answerCall: Behavior = async (url, body = "") => {
    if (!(await receiveBody(body))) return refuseWith("malformed_request")(url);
    const { requests } = JSON.parse(body) as { requests: string[] };
    const statuses = requests.map((request) =>
      request === REQUEST.encoding ? acknowledgment : refusal,
    );
    return [200, `{"results":[${statuses.join()}]}`];
  };
  return createClient(context, [answerCall], 20_000, 0, options);
}

function listNames(results: object[]): string[] {
  return [
    ...new Set(results.map((result) => (result instanceof Error ? result.name : "acknowledged"))),
  ];
}

test("count the wait for a shared call toward the timeout", async (context) => {
  const client = await createClient(context, [respondNever], 3_000);
  const clock = new VirtualClock(context);
  context.mock.method(globalThis, "fetch", () => new Promise(() => {}));
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const names: string[] = [];
  for (let index = 0; index < 200; index++)
    client.submitRequest(REQUEST).catch((error: unknown) => names.push((error as Error).name));
  while (clock.elapsedMs < 3_250) {
    await setImmediate();
    clock.elapsedMs += 250;
    context.mock.timers.tick(250);
  }
  await setImmediate();
  assert.deepEqual(names, Array(200).fill("UnknownOutcomeError"));
});

test("send the first requests while a slow signer works", async (context) => {
  const [key, keyService] = [AccountKey.parseFile(REQUEST.key_file), new Semaphore(1)];
  let [hasPage, delayedCount] = [false, 0];
  const signMessage = (message: Uint8Array) =>
    keyService.runTask(async () => {
      if (!hasPage) await setTimeout(1_000, delayedCount++);
      return key.signMessage(message);
    });
  const client = await createBatchClient(context, () => Promise.resolve((hasPage = true)));
  const signer = { account: key.account, publicKey: key.publicKey, signMessage };
  const results = await client.submitOperations(signer, Array<[]>(10).fill([]));
  assert.deepEqual([results.length, listNames(results)], [10, ["RefusedError"]]);
  assert.ok(delayedCount < 10);
});

test("submit through a slow uplink", async (context) => {
  const [uplink, bytesPerMs, bodyTimeoutMs] = [new Semaphore(1), 24, 4_000];
  const client = await createBatchClient(context, async (body) => {
    const startedAtMs = performance.now();
    await uplink.runTask(() => setTimeout(body.length / bytesPerMs));
    return performance.now() - startedAtMs <= bodyTimeoutMs;
  });
  const requests = Array.from({ length: 400 }, () => ({ ...REQUEST }));
  assert.deepEqual(listNames(await client.submitRequests(requests)), ["acknowledged"]);
});

test("submit concurrent single requests through a slow uplink", async (context) => {
  const [uplink, bytesPerMs, segmentBytes] = [new Semaphore(1), 25, 2_500];
  const receiveBody = async (body: string) => {
    const deadlineMs = performance.now() + 10_000;
    for (let length = body.length; length > 0; length -= segmentBytes) {
      if (performance.now() > deadlineMs) return false;
      await uplink.runTask(() => setTimeout(Math.min(length, segmentBytes) / bytesPerMs));
    }
    return true;
  };
  const client = await createBatchClient(context, receiveBody);
  const submitRequest = () =>
    client.submitRequest({ ...REQUEST }).catch((error: unknown) => error as Error);
  const length = 330_000 / REQUEST.encoding.length;
  assert.deepEqual(listNames(await Promise.all(Array.from({ length }, submitRequest))), [
    "acknowledged",
  ]);
});

test("end a bulk call after one timeout without an answer", async (context) => {
  const bodies = new Set<string>();
  const client = await createBatchClient(context, (body) => Promise.resolve(!bodies.add(body)), {
    timeoutMs: 1_000,
  });
  const key = AccountKey.parseFile(REQUEST.key_file);
  const results = await client.submitOperations(key, Array<[]>(200).fill([]));
  assert.deepEqual(
    [results.length, listNames(results)],
    [200, ["UnknownOutcomeError", "UnavailableError"]],
  );
  const requests = await Promise.all(results.map(() => client.signOperations(key, [])));
  assert.deepEqual(listNames(await client.submitRequests(requests)), ["UnknownOutcomeError"]);
  assert.ok(bodies.size <= 8, `${bodies.size} pages`);
});

test("download one page at a time on a slow link, but not after slow heads", async (context) => {
  let elapsedMs = 0;
  context.mock.method(performance, "now", () => elapsedMs);
  for (const isLinkSlow of [true, false]) {
    let [openCount, maxOpenCount] = [0, 0];
    const listed = { transferMs: 0 };
    const readProof = async () => {
      maxOpenCount = Math.max(maxOpenCount, ++openCount);
      await setTimeout(10);
      [elapsedMs, openCount] = [elapsedMs + 8_000, openCount - 1];
      listed.transferMs += isLinkSlow ? 8_000 : 0;
      return { checkpoint: { period: 1n }, pages: [] };
    };
    const reader = new DocumentReader({ listed } as never, { readProof } as never, {} as never);
    await reader.fetchBatchProof([...Array(5 * 256).keys()], {});
    assert.equal(maxOpenCount, isLinkSlow ? 1 : 2);
  }
});

test("measure the transfer of a large response from its head", async (context) => {
  const server = createServer((_, response) => {
    void setTimeout(600).then(async () => {
      for (let index = 0; index < 4; index++) {
        response.write(" ".repeat(10_000));
        await setTimeout(100);
      }
      response.end("{}");
    });
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const [driver, startedAtMs] = [
    new FailoverDriver([url], 20_000, () => {}, []),
    performance.now(),
  ];
  await driver.runExchange({ path: "/", acceptResponse: () => {} });
  const maxMs = performance.now() - startedAtMs - 590;
  assert.ok(100 <= driver.transferMs && driver.transferMs <= maxMs, `${driver.transferMs} ms`);
});

test("leave a mirror that is behind schedule", async (context) => {
  let [elapsedMs, mirrorCallCount] = [0, 0];
  context.mock.method(performance, "now", () => elapsedMs);
  const readProof = ({ allowsMirrors = true }: ProofRoute) => {
    if (allowsMirrors) [elapsedMs, mirrorCallCount] = [elapsedMs + 4_500, mirrorCallCount + 1];
    return Promise.resolve({ checkpoint: { period: 1n }, pages: [] });
  };
  const reader = new DocumentReader(
    { listed: { transferMs: 0 } } as never,
    { readProof } as never,
    {} as never,
  );
  await reader.fetchBatchProof(
    Array.from({ length: 40 * 256 }, (_, id) => id),
    {},
  );
  assert.ok(2 <= mirrorCallCount && mirrorCallCount <= 12, `${mirrorCallCount} calls`);
});

test("refuse an invalid pledgee of no receipts", () => {
  const proof = { ...(JSON.parse(getDocument("collateral").text) as object), pages: [] };
  const verifier = new Verifier(VECTORS.group_key, { getTimeMs: () => NOW_MS });
  assert.throws(() => verifier.verifyCollateral(proof, [], null as never), /pledgee/);
});

test("record pages concurrently, and size them by the recorder", async (context) => {
  let [openCount, maxOpenCount, maxPageLength] = [0, 0, 0];
  const recordRequest = async () => {
    maxOpenCount = Math.max(maxOpenCount, ++openCount);
    await setTimeout(20);
    openCount--;
  };
  const receiveBody = (body: string) => {
    maxPageLength = Math.max(maxPageLength, (JSON.parse(body) as { requests: [] }).requests.length);
    return Promise.resolve(true);
  };
  const client = await createBatchClient(context, receiveBody, { recordRequest });
  await client.submitRequests(Array.from({ length: 600 }, () => ({ ...REQUEST })));
  assert.ok(maxOpenCount > 1 && maxPageLength <= 60, `${maxOpenCount}, ${maxPageLength}`);
});

test("reach full pages despite a constant latency", () => {
  const [sizer, requests] = [
    new PageSizer(MIN_PAGE_BYTES),
    Array.from({ length: 400 }, () => REQUEST),
  ];
  for (let round = 0; round < 15; round++)
    sizer.recordUpload(countBytes(sizer.selectPage(requests)), 2_500);
  assert.equal(sizer.selectPage(requests).length, 400);
});

test("record and send nothing after a bulk call has failed", async (context) => {
  let [recordCount, openCount] = [0, 0];
  const recordRequest = async () => {
    if (++recordCount === 10) throw new RangeError("the database is locked");
    openCount++;
    await setImmediate();
    openCount--;
  };
  const client = await createBatchClient(context, () => Promise.resolve(true), { recordRequest });
  await assert.rejects(
    client.submitRequests(Array<typeof REQUEST>(1_000).fill(REQUEST)),
    RangeError,
  );
  assert.equal(openCount, 0);
});
