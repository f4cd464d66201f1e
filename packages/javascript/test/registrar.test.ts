import assert from "node:assert/strict";
import { test } from "node:test";

import {
  type Act,
  type Operation,
  type SystemKey,
  Verifier,
  checkDealFile,
  encodeExtension,
  findSystemRecord,
  formatJson,
} from "vidalia-client";

import { listChanges } from "../src/changes.js";
import { EXECUTED_REQUEST } from "../src/history-formats.js";
import { readVectorFile } from "./vectors.js";

const VECTORS = readVectorFile("registrar.json") as {
  group_key: string;
  period: number;
  acts: { act: Act; operation: object }[];
  proofs: object[];
  lookups: { key: SystemKey; proof_index: number; has_record: boolean }[];
  requests: { request: object; changes: object[] }[];
};

test("encodes each act of the registrar", () => {
  for (const { act, operation } of VECTORS.acts) {
    assert.deepEqual(encodeExtension({ act }), operation);
  }
});

test("accepts the file of each act, unless it has another operation", () => {
  const registry_id = "01".repeat(32);
  for (const { act } of VECTORS.acts) {
    const checkOperations = (...operations: Operation[]) => {
      const legs = [{ account: 6, operations }];
      const deal = { valid_from_ms: 0n, deadline_ms: 1n, nonce: 0, locking_accounts: [], legs };
      checkDealFile({ format_version: 1, registry_id, deal, signatures: [] }, registry_id);
    };
    checkOperations(encodeExtension({ act }));
    const cancellation = { cancel: { receipt: { id: 1n, version: 0 } } };
    assert.throws(() => checkOperations(encodeExtension({ act }), cancellation), {
      code: "malformed",
    });
  }
});

test("accepts only the proof that covers the key of a registrar's record", () => {
  const verifier = new Verifier(VECTORS.group_key);
  for (const { key, proof_index, has_record } of VECTORS.lookups) {
    for (const [index, proof] of VECTORS.proofs.entries()) {
      const verifyProof = () =>
        verifier.verifySystemProof(JSON.stringify(proof), key, { period: VECTORS.period });
      if (index !== proof_index) assert.throws(verifyProof, { code: "invalid_path" });
      else assert.equal(findSystemRecord(verifyProof(), key) !== null, has_record);
    }
  }
});

test("names the cause, the order and the owner of each derived change", () => {
  for (const { request, changes } of VECTORS.requests) {
    const actual = listChanges(EXECUTED_REQUEST.parseValue(request, "request"));
    assert.deepEqual(JSON.parse(formatJson(actual)), changes);
  }
});
