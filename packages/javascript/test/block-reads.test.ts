import assert from "node:assert/strict";
import { test } from "node:test";

import { MissingProofError, listHoldings } from "vidalia-client";

import { BLOCK_PATH, buildBlockProof, getPledgedState, serveBlockProof } from "./mock-blocks.js";
import { NOW_MS, REQUEST, createClient, failOnce } from "./mock-client.js";
import { type Behavior, refuseWith, respondWith, routeByPath } from "./mock-operators.js";
import { getDocument } from "./vectors.js";

const PLEDGED = getPledgedState();
const { height: HEIGHT } = PLEDGED.state;
const DAY_MS = 86_400_000;

function dateState(timestampMs: number, height = HEIGHT) {
  return { ...PLEDGED, state: { ...PLEDGED.state, height, timestamp_ms: BigInt(timestampMs) } };
}

const serveRecentBlock = serveBlockProof(dateState(NOW_MS));

/** Serves `byHeight` to a read without a nonce. */
function routeByNonce(byHeight: Behavior): Behavior {
  return (url, body) => (url.includes("?nonce=") ? serveRecentBlock : byHeight)(url, body);
}

test("check collateral by a new nonce with any clock, and without a committee", async (context) => {
  const [urls, nonces] = [new Set<string>(), new Set<string | null | undefined>()];
  const recordCall: Behavior = (url, body) => {
    urls.add(url.replace(/\?.*/, ""));
    return serveRecentBlock(url, body);
  };
  const routes = {
    [BLOCK_PATH]: recordCall,
    "/v1/status": recordCall,
    "/v1/committee/proof": recordCall,
  };
  for (const clockErrorMs of [-365 * DAY_MS, 0, 365 * DAY_MS]) {
    const client = await createClient(
      context,
      Array<Behavior>(4).fill(routeByPath(routes)),
      20_000,
      clockErrorMs,
    );
    nonces.add((await client.checkBlockCollateral([2, 2n], 7))[0]?.nonce);
    await assert.rejects(client.checkBlockCollateral([2], 8), { code: "wrong_pledgee" });
    await assert.rejects(client.checkBlockCollateral([], 7), { code: "incomplete" });
    await assert.rejects(client.checkBlockReceipt({ receipt: 2, holder: 7 }), {
      code: "wrong_holder",
    });
    await assert.rejects(client.fetchBlockProof([2, 9]), { code: "unknown_receipt" });
  }
  assert.deepEqual([nonces.size, [...urls]], [3, [BLOCK_PATH]]);
});

const FAULTY_ANSWERS: Record<string, Behavior> = {
  "a dropped nonce": respondWith(buildBlockProof(dateState(NOW_MS))),
  "another nonce": respondWith(buildBlockProof(dateState(NOW_MS), "6e".repeat(32))),
  "an omitted receipt": serveBlockProof({ ...dateState(NOW_MS), pages: [] }),
  "a checkpoint proof": respondWith(getDocument("split_collateral").text),
  "a pending read": respondWith("null"),
  "a false refusal": refuseWith("not_found"),
};

for (const [name, behavior] of Object.entries(FAULTY_ANSWERS)) {
  test(`never accept ${name} for a nonce`, async (context) => {
    const faulty = await createClient(context, Array<Behavior>(4).fill(behavior), 300);
    await assert.rejects(faulty.fetchBlockProof([2]), { name: "UnavailableError" });
    const client = await createClient(context, [behavior, behavior, behavior, serveRecentBlock]);
    const { proof, nonce } = await client.checkBlockReceipt({ receipt: 2, holder: 42, pledgee: 7 });
    client.verifier.verifyBlockReceipt(proof, { receipt: 2, pledgee: 7 }, { nonce: nonce ?? "" });
  });
}

test("use a nonce only if no block of the minimum height is recent", async (context) => {
  for (const [byHeight, clockErrorMs, hasNonce] of [
    [serveRecentBlock, 2_000, false],
    [serveRecentBlock, 2_001, true],
    [serveRecentBlock, -501, true],
    [refuseWith("not_signed"), 0, true],
  ] as const) {
    const client = await createClient(
      context,
      Array<Behavior>(4).fill(routeByNonce(byHeight)),
      20_000,
      clockErrorMs,
    );
    const { proof, nonce } = await client.fetchBlockProof([2], { minHeight: HEIGHT });
    assert.deepEqual([listHoldings(proof)[0]?.receipt.holder, nonce !== null], [42, hasNonce]);
  }
});

test("accept no block before the known one", async (context) => {
  const after = { block: { record: { height: HEIGHT, timestamp_ms: NOW_MS } } };
  for (const behavior of [
    serveBlockProof(dateState(NOW_MS, HEIGHT - 1n)),
    serveBlockProof(dateState(NOW_MS - 1)),
    refuseWith("not_signed"),
  ]) {
    const honest = failOnce(respondWith(buildBlockProof(dateState(NOW_MS))));
    const client = await createClient(context, [behavior, behavior, behavior, honest]);
    const { proof, nonce } = await client.fetchBlockProof([2], { after });
    assert.deepEqual([proof.state, nonce], [dateState(NOW_MS).state, null]);
  }
  const client = await createClient(
    context,
    Array<Behavior>(4).fill(routeByNonce(refuseWith("not_signed"))),
  );
  await assert.rejects(client.fetchBlockProof([2], { minHeight: HEIGHT + 1n }), {
    code: "not_signed",
  });
});

test("refuse options that would weaken a block read", async (context) => {
  const client = await createClient(context, [serveRecentBlock]);
  for (const options of [
    { height: HEIGHT },
    { nonce: undefined },
    { nonce: "6e" },
    { minheight: 1 },
  ])
    await assert.rejects(client.fetchBlockProof([2], options as never), { code: "malformed" });
  for (const expectation of [
    { receipt: 2, pledgee: undefined },
    { receipt: 2, period: 1 },
  ])
    await assert.rejects(client.checkBlockReceipt(expectation), { code: "malformed" });
  await assert.rejects(client.fetchBlockProof([...Array(257).keys()]), { code: "too_large" });
});

test("report a commit whatever becomes of its proof", async (context) => {
  const { text, request_id = "" } = getDocument("committed");
  const request = { ...REQUEST, id: request_id };
  const { height, timestamp_ms } = (
    JSON.parse(text) as { block: { record: { height: number; timestamp_ms: number } } }
  ).block.record;
  const [valid, early] = [dateState(timestamp_ms, BigInt(height)), dateState(timestamp_ms - 1)];
  const submitTo = async (proof: string, read: Behavior) => {
    const results = `[{"status":"acknowledged","acknowledgment":${text}}]`;
    const write = respondWith(`{"results":${results},"proof":${proof}}`);
    const routes = routeByPath({ "/v1/requests/block-proof": write, [BLOCK_PATH]: read });
    const client = await createClient(context, [routes], 1_000, timestamp_ms - NOW_MS);
    return client.submitWithProof(request, [2]);
  };
  const refusal = refuseWith("not_found");
  assert.deepEqual((await submitTo(buildBlockProof(valid), refusal)).proof.state, valid.state);
  for (const proof of ["null", buildBlockProof(early)])
    assert.deepEqual((await submitTo(proof, serveBlockProof(valid))).proof.state, valid.state);
  await assert.rejects(submitTo(buildBlockProof(early), refusal), (error) => {
    return (
      error instanceof MissingProofError && error.acknowledgment.result.request_id === request_id
    );
  });
});
