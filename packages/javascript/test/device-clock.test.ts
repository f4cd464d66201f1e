/** Neither a live read nor a write rests on the clocks of the device. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { AccountKey, Client, type ClientOptions } from "../src/index.js";
import { DeviceClock } from "../src/clock.js";
import { UnavailableError } from "../src/errors.js";
import { type Call, type Exchange, UnconfirmedError } from "../src/failover/driver.js";
import { OperatorPool } from "../src/operator-pool.js";
import { getExpiryMs } from "../src/requests.js";
import { NOW_MS, REQUEST } from "./mock-client.js";
import { VECTORS } from "./vectors.js";
import { COMMITTEE, VirtualClock } from "./virtual-time.js";

const KEY = AccountKey.parseFile(REQUEST.key_file);

/**
 * Returns a client of 4 members, of which the first `memberCount` send what `buildResponse` returns.
 * `undefined` is a timeout.
 */
function createClient(
  context: TestContext,
  options: ClientOptions,
  buildResponse: (exchange: Exchange<unknown>) => unknown,
  memberCount = 4,
): Client {
  context.mock.method(OperatorPool.prototype, "fetchCommittee", () => Promise.resolve(COMMITTEE));
  context.mock.method(
    OperatorPool.prototype,
    "runExchange",
    async (exchange: Exchange<unknown>) => {
      await Promise.resolve();
      const [sentAtMs, response] = [performance.now(), await buildResponse(exchange)];
      for (const source of COMMITTEE.identityKeys.slice(0, response ? memberCount : 0))
        try {
          const call: Call = { apiUrl: source, source, sentAtMs, receivedAtMs: performance.now() };
          return exchange.acceptResponse(response, call);
        } catch (error) {
          if (!(error instanceof UnconfirmedError)) throw error;
        }
      throw new UnavailableError("no operator answered");
    },
  );
  const operators = COMMITTEE.identityKeys.map((key) => ({ api_url: `http://${key}.invalid` }));
  const registry = { group_public_key: VECTORS.group_key, registry_id: "01".repeat(32), operators };
  return new Client(registry, options);
}

/** Returns a function that makes a live read, and returns the end of the period that it requires. */
function createReader(context: TestContext, getTimeMs: () => number, getOperatorMs: () => unknown) {
  new VirtualClock(context);
  const endTimesMs: number[] = [];
  const client = createClient(context, { getTimeMs }, async ({ path, period }) => {
    if (path === "/v1/status") return { unix_ms: await getOperatorMs() };
    if (period !== undefined) endTimesMs.push(2_000 * (period + 1));
    return undefined;
  });
  return async () => {
    await assert.rejects(client.fetchProof({ receipt: 2 }), UnavailableError);
    return endTimesMs.shift() ?? 0;
  };
}

test("require a current period although a slow clock is corrected during the read", async (context) => {
  let lagMs = 60_000;
  const readPeriodEndMs = createReader(
    context,
    () => NOW_MS - lagMs,
    () => NOW_MS,
  );
  const read = readPeriodEndMs();
  lagMs = 0;
  assert.equal(await read, NOW_MS + 501);
});

test("require a current period after a pause of both clocks", async (context) => {
  let operatorMs = NOW_MS;
  const readPeriodEndMs = createReader(
    context,
    () => NOW_MS,
    () => operatorMs,
  );
  assert.equal(await readPeriodEndMs(), NOW_MS + 501);
  operatorMs += 16_000;
  assert.equal(await readPeriodEndMs(), operatorMs + 501);
});

test("share only a measurement that begins after the read", async (context) => {
  const reads: Promise<number>[] = [];
  let measurementCount = 0;
  const getOperatorMs = () => {
    if (measurementCount++ > 0) return NOW_MS + 16_000;
    reads.push(readPeriodEndMs(), readPeriodEndMs());
    return NOW_MS;
  };
  const readPeriodEndMs = createReader(context, () => NOW_MS, getOperatorMs);
  assert.equal(await readPeriodEndMs(), NOW_MS + 501);
  assert.deepEqual(await Promise.all(reads), [NOW_MS + 16_501, NOW_MS + 16_501]);
  assert.equal(measurementCount, 2);
});

for (const memberCount of [4, 1])
  test(`date a request by ${memberCount} operators after a failed measurement`, async (context) => {
    new VirtualClock(context);
    let callCount = 0;
    const buildStatus = ({ committee }: Exchange<unknown>) =>
      !committee && callCount++ === 0 ? undefined : { unix_ms: NOW_MS };
    const options = { getTimeMs: () => NOW_MS + 180_000 };
    const client = createClient(context, options, buildStatus, memberCount);
    for (let index = 0; index < 2; index++)
      assert.equal(getExpiryMs(await client.signOperations(KEY, [])), BigInt(NOW_MS + 20_000));
    assert.equal(callCount, 3);
  });

for (const [memberCount, expectedOffsetMs] of [
  [1, 0],
  [4, -600_000],
] as const)
  test(`discard only an unagreed offset that a response contradicts: ${memberCount} members`, async (context) => {
    new VirtualClock(context);
    const checkOffset = context.mock.method(DeviceClock.prototype, "checkOffset");
    let operatorMs = NOW_MS - 600_000;
    const buildStatus = ({ needsAgreement }: Exchange<unknown>) =>
      operatorMs === NOW_MS && needsAgreement ? undefined : { unix_ms: operatorMs };
    const client = createClient(context, { getTimeMs: () => NOW_MS }, buildStatus, memberCount);
    const fetchExpiryMs = async () => Number(getExpiryMs(await client.signOperations(KEY, [])));
    assert.equal(await fetchExpiryMs(), operatorMs + 20_000);
    operatorMs = NOW_MS;
    (checkOffset.mock.calls[0]?.this as DeviceClock).recordOperatorTime(operatorMs);
    assert.equal(await fetchExpiryMs(), NOW_MS + expectedOffsetMs + 20_000);
  });

test("sign nothing while no operator states the time", async (context) => {
  const client = createClient(context, {}, () => undefined);
  await assert.rejects(client.signOperations(KEY, []), UnavailableError);
});

for (const [ageMs, expected] of [
  [5_000, 2],
  [2_000, 2 ** 32 - 1],
] as const)
  test(`sign version ${expected} for a holding of ${ageMs} ms after a stall of 5 s`, async (context) => {
    const [clock, versions] = [new VirtualClock(context), new Array<number>()];
    context.mock.method(Date, "now", () => NOW_MS + clock.elapsedMs);
    const client = createClient(context, {}, ({ path }) => {
      clock.elapsedMs = 5_000;
      if (path === "/v1/receipts/5") return { id: 5, version: 2 };
      const age = { version: 2, age_ms: ageMs, is_exact: true };
      return path === "/v1/receipts/ages" ? { ages: [age] } : undefined;
    });
    const write = client.writeReceipt(KEY, 5, (receipt) => {
      versions.push(receipt.version);
      return { transfer: { receipt, to: 9 } };
    });
    await assert.rejects(write);
    assert.equal(versions.at(-1), expected);
  });
