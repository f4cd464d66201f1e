import assert from "node:assert/strict";
import { test } from "node:test";

import { BLOCK_PATH, getBatchState, serveBlockProof } from "../../javascript/test/mock-blocks.js";
import { HISTORY_VECTORS, getDocument, mergeCase } from "../../javascript/test/vectors.js";
import { PHONE, fillForm, readResult } from "./browser.js";
import {
  NOW_MS,
  formatInputTime,
  listOperators,
  openPage,
  serveDocument,
  verifyFile,
} from "./page.js";

function getEditedText(name: string): string {
  const vector = HISTORY_VECTORS.cases.find((candidate) => candidate.name === name);
  return mergeCase(vector ?? assert.fail(`no case ${name}`)).text;
}

test("total a portfolio without the receipts of a suspended warehouse", async (context) => {
  const { page } = await openPage(context);
  const [{ text }, fields] = [getDocument("portfolio"), { subject: "portfolio", owner: "7" }];
  const result = await verifyFile(page, text, fields);
  assert.deepEqual(
    [
      result.tone,
      result["Collateral pledged to this account"],
      result["Receipts at suspended warehouses"],
    ],
    ["warning", "3: corn 50,000 bu (2,800,000 lb)", "1: corn 25,000 bu (1,400,000 lb)"],
  );
  assert.equal(await page.locator("#table tr").count(), 5);
  assert.ok(
    (await page.evaluate(() => document.documentElement.scrollWidth)) <= PHONE.viewport.width,
  );
  assert.equal(
    (await verifyFile(page, getDocument("empty_portfolio").text, { ...fields, owner: "6" })).tone,
    "valid",
  );
  assert.match(
    (await verifyFile(page, getEditedText("omitted receipt"), fields)).verdict ?? "",
    /incomplete/,
  );
  assert.match(
    (await verifyFile(page, text, { ...fields, owner: "4" })).verdict ?? "",
    /not the portfolio/,
  );
  await page.clock.setFixedTime(NOW_MS + 31 * 86_400_000);
  assert.match((await verifyFile(page, text, fields)).verdict ?? "", /^Authentic as of/);
});

test("check the collateral of a batch proof offline", async (context) => {
  const { page } = await openPage(context, { behaviors: listOperators({}) });
  const accepted = await verifyFile(page, getDocument("collateral").text, {
    receipt: "4",
    pledgee: "7",
  });
  assert.deepEqual([accepted.tone, accepted.Quantity], ["valid", "10000 bu (560000 lb)"]);
  const { text } = getDocument("suspended_collateral");
  const { tone, verdict } = await verifyFile(page, text, { receipt: "3", pledgee: "7" });
  assert.match(`${tone} ${verdict}`, /^warning Pledged to you, at a suspended warehouse/);
  assert.match((await verifyFile(page, text, { receipt: "4" })).verdict ?? "", /another receipt/);
  assert.match(
    (await verifyFile(page, text, { receipt: "3", holder: "3" })).verdict ?? "",
    /another holder/,
  );
});

test("list the parts of a split receipt, and its holder at a past time", async (context) => {
  const { text } = getDocument("split_title");
  const behaviors = listOperators({
    [BLOCK_PATH]: serveBlockProof(getBatchState("split_collateral")),
    "/v1/receipts/2/title": serveDocument("split_title"),
  });
  const { page } = await openPage(context, { behaviors });
  await fillForm(page, { receipt: "2" });
  await page.locator("#verify").click();
  const split = await readResult(page);
  assert.deepEqual(
    [split.tone, split["Part 2"]],
    ["warning", "Registry id 5: 15000 bu (840000 lb)"],
  );
  assert.equal(await page.locator("#table tr").count(), 6);
  const time = formatInputTime(NOW_MS - 5_500_000);
  const past = await verifyFile(page, text, { time });
  assert.deepEqual([past.tone, past.Holder], ["warning", "ACC-3-89"]);
  const beforeIssue = await verifyFile(page, text, { time: "2020-01-01T00:00:01" });
  assert.match(beforeIssue.verdict ?? "", /did not exist yet/);
});

test("show what a request changed", async (context) => {
  const { page } = await openPage(context);
  for (const [name, verdict, rowCount] of [
    ["acknowledged_request", /was committed/, 4],
    ["rejected_request", /was rejected/, 0],
  ] as const) {
    const { text, request_id = "" } = getDocument(name);
    assert.match(
      (await verifyFile(page, text, { subject: "request", request: request_id })).verdict ?? "",
      verdict,
    );
    assert.equal(await page.locator("#table tr:visible").count(), rowCount);
    assert.equal(
      (await verifyFile(page, text, { subject: "request", request: "0".repeat(64) })).tone,
      "invalid",
    );
  }
});

test("select a request from the list that an import writes", async (context) => {
  const { page } = await openPage(context);
  const [first, second] = [getDocument("acknowledged_request"), getDocument("rejected_request")];
  const verifyList = (request = "") =>
    verifyFile(page, `[${first.text},${second.text}]`, { subject: "request", request });
  assert.match((await verifyList(first.request_id)).verdict ?? "", /was committed/);
  assert.match((await verifyList(second.request_id)).verdict ?? "", /was rejected/);
  assert.match((await verifyList("0".repeat(64))).verdict ?? "", /another request/);
});

test("name a suspended warehouse in the verdict on an old file", async (context) => {
  const { page } = await openPage(context, { behaviors: listOperators({}) });
  await page.clock.setFixedTime(NOW_MS + 60_000);
  for (const [name, fields, isSuspended] of [
    ["collateral", { receipt: "4", pledgee: "7" }, false],
    ["suspended_collateral", { receipt: "3", pledgee: "7" }, true],
    ["portfolio", { subject: "portfolio", owner: "7" }, true],
  ] as const) {
    const { verdict = "" } = await verifyFile(page, getDocument(name).text, fields);
    assert.match(verdict, /^Authentic as of/);
    assert.equal(verdict.includes("suspended"), isSuspended, verdict);
  }
});

test("refuse a repeated field in a list of request proofs", async (context) => {
  const { page } = await openPage(context);
  const { text, request_id = "" } = getDocument("acknowledged_request");
  const fields = { subject: "request", request: request_id };
  assert.match((await verifyFile(page, `[${text}]`, fields)).verdict ?? "", /was committed/);
  assert.equal(
    (await verifyFile(page, `[${text.replace("{", '{"anchor":1,')}]`, fields)).tone,
    "invalid",
  );
});

test("round no integer in a list of request proofs", async (context) => {
  const { page } = await openPage(context);
  const { text, request_id = "" } = getDocument("acknowledged_request");
  const fields = { subject: "request", request: request_id };
  // Rounding would exceed 64 bits, which has another verdict than an altered request.
  const altered = text.replace(/"expires_at_ms":\d+/, `"expires_at_ms":${2n ** 64n - 1n}`);
  assert.match((await verifyFile(page, `[${altered}]`, fields)).verdict ?? "", /another request/);
});
