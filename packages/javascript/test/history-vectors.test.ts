import assert from "node:assert/strict";
import { test } from "node:test";

import {
  AccountTracker,
  type BlockFreshness,
  Verifier,
  VerifyError,
  formatJson,
} from "vidalia-client";

import { parseChangePage } from "../src/feed.js";
import {
  BLOCK_VECTORS,
  type Case,
  HISTORY_VECTORS,
  getDocument,
  mergeCase,
  readVectorFile,
} from "./vectors.js";

let nowMs = HISTORY_VECTORS.now_ms;
const verifier = new Verifier(HISTORY_VECTORS.group_key, { getTimeMs: () => nowMs });

function selectBlockFreshness(vector: Case): BlockFreshness {
  const { nonce, height, min_height = NaN, min_timestamp_ms } = mergeCase(vector);
  if (nonce !== undefined) return { nonce };
  if (height !== undefined) return { height };
  if (min_timestamp_ms === undefined) return { minHeight: min_height };
  return { after: { block: { record: { height: min_height, timestamp_ms: min_timestamp_ms } } } };
}

function verifyCase(vector: Case): object {
  const { kind, text, now_ms, period, holder, pledgee, at_ms, ...subject } = mergeCase(vector);
  const { receipt = NaN, receipts = [], id = NaN, request_id = "" } = subject;
  nowMs = now_ms;
  if (kind === "request_proof") return verifier.verifyRequestProof(text, request_id);
  if (kind === "portfolio_proof") return verifier.verifyPortfolioProof(text, id, { period });
  if (kind === "receipt_proof") return verifier.verifyReceiptProof(text, { receipt, period });
  if (kind === "block_proof") {
    return pledgee === undefined
      ? verifier.verifyBlockProof(text, receipts, selectBlockFreshness(vector))
      : verifier.verifyBlockCollateral(text, receipts, pledgee, selectBlockFreshness(vector));
  }
  if (kind === "title_proof") {
    const accounts = {
      ...(holder !== undefined && { holder }),
      ...(pledgee !== undefined && { pledgee }),
    };
    return verifier.verifyTitleProof(text, { receipt, period, ...accounts }, at_ms).proof;
  }
  return pledgee === undefined
    ? verifier.verifyBatchProof(text, receipts, { period })
    : verifier.verifyCollateral(text, receipts, pledgee, { period });
}

const CASES = [...HISTORY_VECTORS.cases, ...BLOCK_VECTORS.cases];

test(`return the expected result of ${CASES.length} history and block cases`, () => {
  for (const vector of CASES) {
    const name = `${vector.document}: ${vector.name}`;
    if (vector.result === "valid") {
      assert.deepEqual(
        JSON.parse(formatJson(verifyCase(vector))),
        JSON.parse(mergeCase(vector).text),
        name,
      );
    } else {
      assert.throws(
        () => verifyCase(vector),
        vector.result === "invalid" ? VerifyError : { code: vector.result },
        name,
      );
    }
  }
});

test("track and reconcile each feed", () => {
  nowMs = HISTORY_VECTORS.now_ms;
  const cases = readVectorFile("feeds.json") as {
    name: string;
    document: string;
    page: object;
    expected: object;
  }[];
  for (const { name, document, page, expected } of cases) {
    const { text, id = NaN } = getDocument(document);
    const portfolio = verifier.verifyPortfolioProof(text, id);
    const tracker = AccountTracker.fromPortfolio(portfolio);
    const actual = {
      applied_count: tracker.applyPage(parseChangePage(page)).length,
      cursor: tracker.cursor,
      released_by: tracker.listPledgees(),
      receipts: Array.from(
        tracker.receipts.values(),
        ({ id, holder, pledgee, version, quantity }) => [id, holder, pledgee, version, quantity],
      ).sort(),
      mismatches: tracker.reconcilePortfolio(portfolio),
    };
    assert.deepEqual(JSON.parse(formatJson(actual)), expected, name);
  }
});

test("refuse a time of a title that is no integer", () => {
  const { text } = getDocument("generated_title");
  for (const atMs of [null, "", false])
    assert.throws(
      () => verifier.verifyTitleProof(text, { receipt: 0, period: 900_000_000 }, atMs as never),
      /atMs/,
    );
});

test("verify no block proof without exactly one rule of freshness", () => {
  const { text, receipts = [], nonce } = getDocument("by_nonce");
  const rules = [
    undefined,
    {},
    { nonce: undefined },
    { nonce, height: 7 },
    { period: 900_000_000 },
    { after: {} },
  ];
  for (const freshness of rules)
    assert.throws(() => verifier.verifyBlockProof(text, receipts, freshness as never), {
      code: "malformed",
    });
});
