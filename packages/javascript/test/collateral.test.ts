/** `listCollateral` omits only the receipts that are not collateral. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { type PledgeLocks, Verifier, listCollateral } from "vidalia-client";

import { HISTORY_VECTORS, getDocument } from "./vectors.js";

const { group_key, now_ms } = HISTORY_VECTORS;
const VERIFIER = new Verifier(group_key, { getTimeMs: () => now_ms });
const PORTFOLIO = VERIFIER.verifyPortfolioProof(getDocument("portfolio").text, 7);

test("list the same collateral as an array callback", () => {
  const expected = listCollateral(PORTFOLIO);
  assert.notEqual(expected.length, 0);
  assert.deepEqual([PORTFOLIO, PORTFOLIO].map(listCollateral), [expected, expected]);
});

test("throw for locks that are an unawaited promise", () => {
  const locks = Promise.resolve(new Map()) as unknown as PledgeLocks;
  assert.throws(() => listCollateral(PORTFOLIO, locks), TypeError);
});
