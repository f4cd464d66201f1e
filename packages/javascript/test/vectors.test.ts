import assert from "node:assert/strict";
import { test } from "node:test";

import {
  AccountKey,
  type Expectation,
  type RequestContent,
  Verifier,
  VerifyError,
  formatJson,
} from "vidalia-client";

import { type Case, VECTORS, getDocument, mergeCase } from "./vectors.js";

const verifier = new Verifier(VECTORS.group_key, { getTimeMs: () => VECTORS.now_ms });
const PROOF_TEXT = getDocument("pledged").text;

function runCase(vector: Case): void {
  const { text, ...merged } = mergeCase(vector);
  // The shared verifier has cached the authentic signatures, so its cache is tested as well.
  const isDefault = vector.group_key === undefined && vector.now_ms === undefined;
  const caseVerifier = isDefault
    ? verifier
    : new Verifier(merged.group_key, { getTimeMs: () => merged.now_ms });
  const expectation = Object.fromEntries(
    Object.entries(merged).filter(([name]) =>
      ["receipt", "holder", "pledgee", "period"].includes(name),
    ),
  ) as unknown as Expectation;
  const freshness = merged.period === undefined ? {} : { period: merged.period };
  const id = merged.id ?? NaN;
  if (merged.kind === "checkpoint") caseVerifier.verifyCheckpoint(text, freshness);
  else if (merged.kind === "receipt_proof") caseVerifier.verifyReceiptProof(text, expectation);
  else if (merged.kind === "site_proof") caseVerifier.verifySiteProof(text, id, freshness);
  else if (merged.kind === "account_proof") caseVerifier.verifyAccountProof(text, id, freshness);
  else caseVerifier.verifyAcknowledgment(text, merged.request_id ?? "");
}

function getResult(verify: () => unknown): string {
  try {
    verify();
    return "valid";
  } catch (error) {
    if (error instanceof VerifyError) return error.code;
    throw error;
  }
}

test(`return the expected result of ${VECTORS.cases.length} shared cases`, () => {
  for (const vector of VECTORS.cases) {
    assert.equal(
      getResult(() => runCase(vector)),
      vector.result,
      `${vector.document}: ${vector.name}`,
    );
  }
});

test("sign the same bytes as the Rust implementation", () => {
  for (const { key_file, registry_id, body, id, encoding } of VECTORS.requests) {
    const request = AccountKey.parseFile(key_file).signRequest(registry_id, body as RequestContent);
    assert.deepEqual(request, { id, encoding });
  }
});

test("format a proof with exact 64-bit integers", () => {
  const proof = verifier.verifyReceiptProof(getDocument("large_integers").text, { receipt: 2 });
  assert.equal(proof.terms.serial, 2n ** 64n - 1n);
  assert.deepEqual(verifier.verifyReceiptProof(formatJson(proof), { receipt: 2n }), proof);
});

test("accept a parsed proof unless an integer lost precision", () => {
  const verifyParsed = (name: string) => () =>
    verifier.verifyReceiptProof(JSON.parse(getDocument(name).text) as object, { receipt: 2 });
  assert.equal(getResult(verifyParsed("pledged")), "valid");
  assert.equal(getResult(verifyParsed("large_integers")), "malformed");
});

test("refuse an expectation that would weaken the check", () => {
  for (const expectation of [
    undefined,
    {},
    { receipt: "2" },
    { receipt: 2, pledge: 8 },
    { receipt: 2, pledgee: undefined },
    { receipt: 2, pledgee: null },
  ]) {
    assert.equal(
      getResult(() => verifier.verifyReceiptProof(PROOF_TEXT, expectation as Expectation)),
      "malformed",
    );
  }
});

test("refuse a misspelled or bare period", () => {
  for (const freshness of [{ peroid: 5 }, 5n]) {
    const verifyCheckpoint = () =>
      verifier.verifyCheckpoint(getDocument("checkpoint").text, freshness as object);
    assert.equal(getResult(verifyCheckpoint), "malformed");
  }
});

test("use the system clock by default", () => {
  const verifyProof = () =>
    new Verifier(VECTORS.group_key).verifyReceiptProof(PROOF_TEXT, { receipt: 2 });
  assert.throws(verifyProof, { code: /^(stale|future)_checkpoint$/ });
});

test("refuse oversized, deeply nested and non-UTF-8 input", () => {
  for (const input of [
    PROOF_TEXT + " ".repeat(256 * 1024),
    "[".repeat(50_000) + "]".repeat(50_000),
    Buffer.from(PROOF_TEXT, "utf16le"),
  ]) {
    assert.equal(
      getResult(() => verifier.verifyReceiptProof(input, { receipt: 2 })),
      "malformed",
    );
  }
});

test("refuse each seeded byte mutation with a VerifyError", () => {
  const original = Buffer.from(PROOF_TEXT);
  let state = 1;
  const drawBelow = (limit: number) => (state = (state * 48_271) % 0x7fff_ffff) % limit;
  for (let iteration = 0; iteration < 1_000; iteration++) {
    const mutated = Buffer.from(original);
    const offset = drawBelow(mutated.length);
    mutated.writeUInt8(mutated.readUInt8(offset) ^ (1 + drawBelow(127)), offset);
    assert.notEqual(
      getResult(() => verifier.verifyReceiptProof(mutated, { receipt: 2 })),
      "valid",
      mutated.toString(),
    );
  }
});

test("never quote the seed of a key file", () => {
  const seed = "ab".repeat(32);
  for (const text of [seed, `{"${seed}":1}`, `{"format_version":2,"account":1,"seed":"${seed}"}`]) {
    assert.throws(
      () => AccountKey.parseFile(text),
      (error: Error) => !error.message.includes("abab"),
    );
  }
});
