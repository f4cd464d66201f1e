/** An outcome without an acknowledgment needs the signatures of proved members. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { verifyCommitteeProof } from "../src/committee.js";
import { Verifier } from "../src/verifier.js";
import { REQUEST, createClient, reportSignedHistory } from "./mock-client.js";
import { routeByPath } from "./mock-operators.js";
import { COMMITTEE_VECTORS, VECTORS } from "./vectors.js";

const { proof, expired, executed } = COMMITTEE_VECTORS;

for (const [name, answer] of Object.entries({
  "the same member": expired[0],
  "no member": expired[4],
  "another outcome": { ...executed[1], result: null },
  "an earlier release": { ...expired[1], identity_key: undefined, signature: undefined },
}))
  test(`report no expiry if the other answers are of ${name}`, async (context) => {
    const answers = [expired[0], answer, answer, answer];
    const behaviors = answers.map((answer) => routeByPath(reportSignedHistory(answer)));
    const client = await createClient(context, behaviors, 2_000);
    await assert.rejects(client.findRequest(REQUEST), { name: "UnavailableError" });
  });

test("refuse a committee proof with any changed hex string", () => {
  const [verifier, text] = [new Verifier(VECTORS.group_key), JSON.stringify(proof)];
  assert.equal(verifyCommitteeProof(verifier, proof).identityKeys.length, 4);
  for (const { index } of text.matchAll(/(?<=")[0-9a-f]{64}/g)) {
    const changed =
      text.slice(0, index) + (text[index] === "0" ? "1" : "0") + text.slice(index + 1);
    assert.throws(() => verifyCommitteeProof(verifier, JSON.parse(changed)), {
      name: "VerifyError",
    });
  }
});
