/** An answer without a proof needs the signatures of distinct proved members. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { type TestContext, test } from "node:test";

import { AccountKey, AccountTracker, type Client, RefusedError, Verifier } from "vidalia-client";

import { splitSignature } from "../src/answer-signature.js";
import { findMember, verifyCommitteeProof } from "../src/committee.js";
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
import { PERIOD, buildCommitteeProof, signAnswer } from "./mock-committee.js";
import {
  type Behavior,
  COMMITTEE_PATH,
  type RegistryOptions,
  refuseWith,
  respondWith,
  routeByPath,
} from "./mock-operators.js";
import { COMMITTEE_VECTORS, VECTORS, getDocument } from "./vectors.js";

const EMPTY_PAGE = JSON.stringify({ changes: [], next_cursor: 2 ** 40, has_more: false });
const DIGEST = JSON.stringify({ digest: createHash("sha256").update(EMPTY_PAGE).digest("hex") });
const proveAccount = respondWith(getDocument("account").text);
const OPERATOR = routeByPath({
  "/v1/receipts/2/proof": respondWith(PROOF),
  "/v1/accounts/1/proof": proveAccount,
  "/v1/changes": (url) => [200, url.includes("digest=true") ? DIGEST : EMPTY_PAGE],
  "/v1/requests/batch": refuseRequest("invalid_signature"),
  ...reportHistory(),
  ...reportTime(NOW_MS),
});

type Read = (client: Client) => Promise<unknown>;

const findOutcome: Read = async (client) => (await client.findRequest(REQUEST)).outcome;
const READS: Record<string, [Read, unknown]> = {
  feed: [
    async (client) => (await client.pollAccountChanges(new AccountTracker(1, 0, []))).length,
    0,
  ],
  expiry: [findOutcome, "expired"],
  time: [async (client) => (await client.fetchProof({ receipt: 2 })).receipt.holder, 42],
  "refused read": [(client) => client.fetchProof({ receipt: 9, period: PERIOD }), "not_found"],
  "refused version": [(client) => client.fetchVersions([9]), "not_found"],
  "refused write": [(client) => client.submitRequest(REQUEST), "invalid_signature"],
};

/** Returns the value or the code of a refusal, or else whether the read is unavailable. */
function runRead(client: Client, read: Read): Promise<unknown> {
  return read(client).catch((error: unknown) => {
    if (error instanceof RefusedError) return error.code;
    assert.match((error as Error).name, /^(Unavailable|UnknownOutcome)Error$/);
    return "unavailable";
  });
}

function createFourClient(
  context: TestContext,
  timeoutMs: number,
  options: RegistryOptions,
  behavior = OPERATOR,
) {
  return createClient(context, Array<Behavior>(4).fill(behavior), timeoutMs, 0, options);
}

for (const [name, [read, expected]] of Object.entries(READS)) {
  test(`accept the ${name} of more members than can be faulty`, async (context) => {
    const client = await createFourClient(context, 20_000, { signers: [0, 1, 2, undefined] });
    assert.equal(await runRead(client, read), expected);
  });

  test(`accept no ${name} of a forged list`, async (context) => {
    const checkList = async (signers: number[]) => {
      const client = await createFourClient(context, 2_000, { signers });
      assert.equal(await runRead(client, read), "unavailable", `signers ${signers.join()}`);
    };
    await Promise.all([[0, 0, 0, 0], [0, 4, 5, 6], [0]].map(checkList));
  });
}

for (const committeePeriod of [PERIOD, PERIOD - 100])
  test(`ask the members of period ${committeePeriod} if an operator lists only itself`, async (context) => {
    const honest = routeByPath({
      ...reportHistory({ result: COMMITTED_RESULT }),
      "/v1/accounts/1/proof": proveAccount,
    });
    const behaviors = [routeByPath(reportHistory()), honest, honest, honest];
    const client = await createClient(context, behaviors, 20_000, 0, {
      listed: [0],
      committeePeriod,
    });
    assert.equal(await findOutcome(client), "committed");
    assert.equal((await client.fetchAccountProof(1, { period: PERIOD })).leaf.id, 1);
  });

test("require a quorum of an old committee", async (context) => {
  const committeePeriod = PERIOD - 16;
  const halted = await createFourClient(context, 20_000, { committeePeriod, signers: [0, 1, 2] });
  assert.equal(await runRead(halted, findOutcome), "expired");
  const former = await createFourClient(context, 2_000, { committeePeriod, signers: [0, 1, 1] });
  assert.equal(await runRead(former, findOutcome), "unavailable");
});

// Two members cannot confirm their committee. The tree of `PERIOD` has only receipt 0.
test("refuse only a receipt beyond the proved tree in a halt", async (context) => {
  const denyReceipt: Behavior = (url) =>
    url.startsWith("/v1/receipts/0/proof") && !url.includes("wait_ms")
      ? [200, getDocument("single_leaf").text]
      : refuseWith("not_found")(url);
  const behaviors = [denyReceipt, denyReceipt, refuseWith("not_ready"), refuseWith("not_ready")];
  const fetchProof = async (receipt: number, period: number, timeoutMs: number) => {
    const options = { committeePeriod: PERIOD - 16, signers: [0, 1] };
    const client = await createClient(context, behaviors, timeoutMs, 0, options);
    return runRead(client, () => client.fetchProof({ receipt, period }));
  };
  assert.equal(await fetchProof(1, PERIOD, 20_000), "not_found");
  assert.equal(await fetchProof(0, PERIOD, 2_000), "unavailable");
  assert.equal(await fetchProof(1, PERIOD - 1, 2_000), "unavailable");
});

// With a slow clock, the proof of the 4 founders looks fresh. Of 7 members, 2 may be faulty.
test("accept a smaller committee only from more listed operators than can be faulty", async (context) => {
  const refuse = refuseWith("not_ready");
  const silent = routeByPath({ [COMMITTEE_PATH]: refuse, ...reportHistory({}, () => refuse) });
  const checkFounders = async (respondingCount: number, timeoutMs: number) => {
    const behaviors = Array<Behavior>(7).fill(silent).fill(OPERATOR, 0, respondingCount);
    const client = await createClient(context, behaviors, timeoutMs, 0, { members: [0, 1, 2, 3] });
    return runRead(client, findOutcome);
  };
  assert.equal(await checkFounders(3, 20_000), "expired");
  assert.equal(await checkFounders(2, 2_000), "unavailable");
});

// Operators 1 to 3 have taken the keys 4 to 6 since the period of the first proofs.
test("repeat an open read with the new committee", async (context) => {
  const checkRead = async ([name, [read, expected]]: [string, [Read, unknown]]) => {
    const signers = [0, 4, 5, 6];
    const client = await createFourClient(context, 20_000, { signers, nextMembers: signers });
    assert.equal(await runRead(client, read), expected, name);
  };
  const reads = Object.entries(READS).filter(([name]) => name !== "refused write");
  await Promise.all(reads.map(checkRead));
});

test("count no removed operator toward an expiry", async (context) => {
  const silent = routeByPath(reportHistory({}, () => refuseWith("not_ready")));
  const behaviors = [silent, silent, silent, OPERATOR, OPERATOR];
  assert.equal(await runRead(await createClient(context, behaviors), findOutcome), "expired");
  const client = await createClient(context, behaviors, 2_000, 0, { members: [0, 1, 2, 3] });
  assert.equal(await runRead(client, findOutcome), "unavailable");
});

test("date no request by the time of a forged list", async (context) => {
  const operator = routeByPath(reportTime(NOW_MS + 3_600_000));
  const client = await createFourClient(context, 20_000, { signers: [0, 0, 0, 0] }, operator);
  const { encoding } = await client.signOperations(AccountKey.parseFile(REQUEST.key_file), []);
  assert.equal(Buffer.from(encoding, "hex").readBigUInt64LE(102), BigInt(NOW_MS + 20_000));
});

test("forget no known period for the time of a forged list", async (context) => {
  const operator = routeByPath({
    "/v1/requests/batch": acknowledgeWith(getDocument("committed").text),
    "/v1/checkpoints/latest": respondWith(getDocument("old_checkpoint").text),
    ...reportTime(NOW_MS - 40_000),
  });
  const behaviors = Array<Behavior>(4).fill(operator);
  const client = await createClient(context, behaviors, 3_000, -40_000, { signers: [0, 0, 0, 0] });
  await client.submitRequest(REQUEST);
  await assert.rejects(client.fetchCheckpoint(), /expected period 900000000 or later/);
});

for (const codes of [["not_found"], ["period_expired", "period_expired"]])
  test(`prove an account without the committee past ${codes.join()}`, async (context) => {
    const behaviors = [0, 1, 2, 3].map((index) => {
      const answer = codes[index] ? refuseWith(codes[index]) : failOnce(proveAccount);
      return routeByPath({ [COMMITTEE_PATH]: respondNever, "/v1/accounts/1/proof": answer });
    });
    const client = await createClient(context, behaviors);
    assert.equal((await client.fetchAccountProof(1, { period: PERIOD })).leaf.id, 1);
  });

test("bind a signature to its call, status, body and registry", () => {
  const committee = verifyCommitteeProof(
    new Verifier(VECTORS.group_key),
    JSON.parse(buildCommitteeProof([[0, ""]])),
  );
  const path = "/v1/a?answer_nonce=1";
  const signed = signAnswer(0, `POST ${path} J[]`, 200, '{"a":1}');
  const [body, signature] = splitSignature(path, "[]", 200, Buffer.from(signed));
  assert.equal(Buffer.from(body).toString(), '{"a":1}');
  assert.equal(findMember(committee, signature), committee.identityKeys[0]);
  assert.equal(findMember({ ...committee, registryId: "00".repeat(32) }, signature), undefined);
  for (const [, changed] of [
    splitSignature(path.replace("=1", "=2"), "[]", 200, Buffer.from(signed)),
    splitSignature(path, "[1]", 200, Buffer.from(signed)),
    splitSignature(path, "[]", 404, Buffer.from(signed)),
    splitSignature(path, "[]", 200, Buffer.from(signed.replace('"a":1', '"a":2'))),
  ])
    assert.ok(changed && !findMember(committee, changed));
});

test("verify the signed answers of the shared vectors", () => {
  const committee = verifyCommitteeProof(new Verifier(VECTORS.group_key), COMMITTEE_VECTORS.proof);
  const answers = COMMITTEE_VECTORS.answers.filter(({ is_binary }) => !is_binary);
  assert.ok(answers.length > 0);
  for (const { method, target, request_body, status, signed_body, ...expected } of answers) {
    const payload = method === "POST" ? Buffer.from(request_body, "hex").toString() : undefined;
    const [body, signature] = splitSignature(target, payload, status, Buffer.from(signed_body));
    assert.equal(Buffer.from(body).toString(), expected.body);
    assert.equal(findMember(committee, signature), expected.identity_key);
  }
});

test("refuse a committee proof with any changed hex string", () => {
  const [verifier, text] = [
    new Verifier(VECTORS.group_key),
    JSON.stringify(COMMITTEE_VECTORS.proof),
  ];
  assert.deepEqual(
    verifyCommitteeProof(verifier, JSON.parse(text)).apiUrls,
    [0, 1, 2, 3].map((index) => `https://operator-${index}.example`),
  );
  for (const { index } of text.matchAll(/(?<=")[0-9a-f]{64}/g)) {
    const changed =
      text.slice(0, index) + (text[index] === "0" ? "1" : "0") + text.slice(index + 1);
    assert.throws(() => verifyCommitteeProof(verifier, JSON.parse(changed)), {
      name: "VerifyError",
    });
  }
});

test("decode the same members from the compact leaf, and refuse its imitation", () => {
  const verifier = new Verifier(VECTORS.group_key);
  const { proof, compact_proof, imitated_proof } = COMMITTEE_VECTORS;
  assert.deepEqual(
    verifyCommitteeProof(verifier, compact_proof),
    verifyCommitteeProof(verifier, proof),
  );
  assert.throws(() => verifyCommitteeProof(verifier, imitated_proof), { code: "invalid_path" });
});
