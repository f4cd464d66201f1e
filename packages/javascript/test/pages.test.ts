import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as waitForTurn } from "node:timers/promises";

import { parseBulkJson } from "../src/json.js";
import { streamPages } from "../src/pages.js";

const PAGES = Array.from({ length: 1_000 }, (_, index) => index);

test("buffer at most 64 pages behind a stalled one, and yield them in order", async () => {
  let [startedCount, stalledCount] = [0, 0];
  const runPage = async (page: number) => {
    startedCount++;
    if (page === 100) {
      await waitForTurn();
      stalledCount = startedCount;
    }
    return [page];
  };
  const results: number[] = [];
  for await (const result of streamPages(PAGES, runPage, {})) results.push(...result);
  assert.deepEqual([results, stalledCount], [PAGES, 100 + 64]);
});

test("yield no page after a failed one", async () => {
  const runPage = (page: number) =>
    page === 100 ? Promise.reject(new RangeError("page 100")) : Promise.resolve([page]);
  const results: number[] = [];
  const readPages = async () => {
    for await (const result of streamPages(PAGES, runPage, {})) results.push(...result);
  };
  await assert.rejects(readPages, /page 100/);
  assert.deepEqual(results, PAGES.slice(0, Math.min(results.length, 100)));
});

test("keep an integer from 2^53 exact in a page", () => {
  const text = '{"pages":[{"quantity":9007199254740993}]}';
  assert.deepEqual(parseBulkJson(new TextEncoder().encode(text)), {
    pages: [{ quantity: 9007199254740993n }],
  });
});
