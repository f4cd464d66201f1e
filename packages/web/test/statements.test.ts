/** A verdict states only what was proved, and for which time. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Verifier } from "vidalia-client";

import type { Behavior } from "../../javascript/test/mock-operators.js";
import { VECTORS, getDocument } from "../../javascript/test/vectors.js";
import { formatTime, getPeriodEnd, listTerms } from "../src/descriptions.js";
import { buildReceiptView } from "../src/views.js";
import { fillForm, readResult } from "./browser.js";
import {
  HONEST_ROUTES,
  NOW_MS,
  PROOF,
  formatInputTime,
  listOperators,
  openPage,
  saveProof,
  serveDocument,
  verifyFile,
} from "./page.js";

const PART_FIELDS = { receipt: "4", pledgee: "7" };

function getCurrentProof(titleName: string): string {
  return JSON.stringify((JSON.parse(getDocument(titleName).text) as { current: object }).current);
}

test("date a standing that is not of the time of the record", () => {
  const verifier = new Verifier(VECTORS.group_key, { getTimeMs: () => NOW_MS });
  const proof = verifier.verifyReceiptProof(PROOF, { receipt: 2 });
  const { leaf } = verifier.verifySiteProof(getDocument("site").text, 1);
  const { period } = proof.checkpoint;
  for (const [is_active, standing] of [
    [true, "in good standing"],
    [false, "suspended"],
  ] as const) {
    const site = { ...leaf, limits: { ...leaf.limits, is_active } };
    for (const [sitePeriod, question, isDated] of [
      [period, { isPast: true }, false],
      [period + 100n, { isPast: true }, true],
      [period, { atMs: NOW_MS - 60_000 }, true],
    ] as const) {
      const view = buildReceiptView(proof, { ...proof, site, sitePeriod }, question);
      const date = isDated ? ` as of ${formatTime(getPeriodEnd(sitePeriod))}` : "";
      assert.equal(new Map(view.facts).get("Warehouse"), `North (site 1), ${standing}${date}`);
      const { message } = view.describeVerdict(0);
      assert.equal(message.includes(`suspended${date}.`), !is_active, message);
      assert.equal(message.includes("standing at that time is not proved"), isDated, message);
    }
  }
});

const skip = process.env.FIREFOX && "Playwright reports no download of Firefox";
test("save the standing of the warehouse with the receipt", { skip }, async (context) => {
  const routes = { ...HONEST_ROUTES, "/v1/proofs/batch": serveDocument("split_collateral") };
  const { page } = await openPage(context, { behaviors: listOperators(routes) });
  await verifyFile(page, getCurrentProof("split_title"), { receipt: "2" });
  assert.deepEqual(await saveProof(page), JSON.parse(getDocument("split_collateral").text));
  assert.equal(await page.locator("#download-note").isVisible(), false);
  await verifyFile(page, getDocument("title").text, { receipt: "5" });
  await saveProof(page);
  await page.getByText("does not prove the warehouse’s standing").waitFor();
});

test("age a live result although the clock is an hour slow", async (context) => {
  const behaviors = listOperators(HONEST_ROUTES);
  const { page } = await openPage(context, { behaviors, deviceMs: NOW_MS - 3_600_000 });
  await fillForm(page, { receipt: "2", pledgee: "7" });
  await page.locator("#verify").click();
  assert.equal((await readResult(page)).tone, "valid");
  await page.clock.fastForward(31_000);
  await page.getByText("No longer current").waitFor();
});

test("age a file from the newest verified checkpoint", async (context) => {
  const behaviors = listOperators(HONEST_ROUTES);
  const { page } = await openPage(context, { behaviors, deviceMs: NOW_MS - 80_000 });
  await page.locator("#checkpoints li").waitFor();
  await page.clock.setFixedTime(NOW_MS);
  await page.clock.fastForward(80_000);
  const { verdict = "" } = await verifyFile(page, getDocument("collateral").text, PART_FIELDS);
  assert.match(verdict, /^Authentic as of/);
});

test("total the pledges to an account and those to others", async (context) => {
  const { page } = await openPage(context);
  const fields = { subject: "portfolio", owner: "4" };
  const result = await verifyFile(page, getDocument("holder_portfolio").text, fields);
  assert.deepEqual(
    [result["Collateral pledged to this account"], result["Held and pledged to others"]],
    ["None", "2: corn 35,000 bu (1,960,000 lb)"],
  );
});

test("date the health of the operators", async (context) => {
  const { page } = await openPage(context);
  await page.locator("#check-operators").click();
  await page.getByText(/2 of 4 signing as of .*2027.*\d:\d\d:\d\d/).waitFor();
});

test("name the kind of a file that the page does not show", async (context) => {
  const { page } = await openPage(context);
  for (const [text, kind] of [
    [getDocument("site").text, "a site proof"],
    [`[${getDocument("site").text}]`, "a list of site proofs"],
    [getDocument("account").text, "an account proof"],
    [getDocument("committed").text, "an acknowledgment"],
    [getDocument("checkpoint").text, "a checkpoint"],
  ] as const) {
    const { tone, verdict = "" } = await verifyFile(page, text, {});
    assert.deepEqual([tone, verdict.split("\n")[0]], ["neutral", `This file looks like ${kind}`]);
  }
});

test("compare receipt numbers as an import does", async (context) => {
  const { page } = await openPage(context);
  const [text, fields] = [getDocument("markup_terms").text, { receipt: "79999998", pledgee: "7" }];
  for (const [number, expected] of [
    ["A\u20130017", "valid"],
    ['="a \u2212\u200b0017"', "valid"],
    ["A-17", "warning"],
    ["A-001⁷", "warning"],
    ["Ａ-００１７", "valid"],
  ] as const) {
    const { tone } = await verifyFile(page, text, { ...fields, "receipt-number": number });
    assert.equal(tone, expected, number);
  }
});

test("keep the period of an old proof of a split receipt", async (context) => {
  const queries = new Set<string | null>();
  const serveTitle: Behavior = (url) => {
    queries.add(new URL(url, "http://localhost").searchParams.get("period"));
    return serveDocument("split_title")(url);
  };
  const behaviors = listOperators({ "/v1/receipts/2/title": serveTitle });
  const { page } = await openPage(context, { behaviors, deviceMs: NOW_MS + 60_000 });
  const result = await verifyFile(page, getCurrentProof("split_title"), { receipt: "2" });
  assert.deepEqual([result.Period, ...queries], ["900000000", "900000000"]);
});

test("say whether the history is proved", async (context) => {
  const { page } = await openPage(context);
  await page.locator("#history").check();
  for (const [text, fields] of [
    [PROOF, { receipt: "2", pledgee: "7" }],
    [getDocument("collateral").text, PART_FIELDS],
  ] as const) {
    const { tone, verdict } = await verifyFile(page, text, fields);
    assert.match(`${tone} ${verdict}`, /^warning Pledged to you, but its history is not verified/);
  }
  const { verdict = "" } = await verifyFile(page, getDocument("title").text, { receipt: "5" });
  assert.match(verdict, /Its history is proved and complete/);
});

test("say that a receipt is a part of its number", async (context) => {
  const { page } = await openPage(context);
  const { text } = getDocument("collateral");
  const part = await verifyFile(page, text, { ...PART_FIELDS, "receipt-number": "A-2" });
  assert.match(part.verdict ?? "", /is a part of receipt number A-2 .*10000 bu.* of 25000 bu/);
  const whole = await verifyFile(page, text, { receipt: "0", "receipt-number": "A-0" });
  assert.match(whole.verdict ?? "", /is receipt number A-0/);
});

test("show the record after a change at the time of its row", async (context) => {
  const { page } = await openPage(context);
  // The issue, at 900 ms after this second.
  const fields = { receipt: "2", time: `${formatInputTime(1_799_994_001_000)}.9` };
  const result = await verifyFile(page, getDocument("split_title").text, fields);
  assert.equal(result.Holder, "ACC-3-89");
  assert.match(result.verdict ?? "", /^Authentic as of .*:01\.900/);
  assert.match(await page.locator("#table td").first().innerText(), /:01\.900/);
  const time = fields.time.replace(/9$/, "899");
  const earlier = await verifyFile(page, getDocument("split_title").text, { time });
  assert.match(earlier.verdict ?? "", /did not exist yet/);
});

test("name the cause of a damaged batch and of a time without a record", async (context) => {
  const { page } = await openPage(context);
  const batch = JSON.parse(getDocument("collateral").text) as object;
  for (const pages of [[null], [{ receipts: [null] }]]) {
    const { verdict = "" } = await verifyFile(
      page,
      JSON.stringify({ ...batch, pages }),
      PART_FIELDS,
    );
    assert.match(verdict, /not a well-formed/);
  }
  const verifyAt = (time: string) =>
    verifyFile(page, getDocument("split_title").text, { receipt: "2", time });
  assert.match((await verifyAt("2099-01-01T00:00:01")).verdict ?? "", /is in the future/);
  assert.match((await verifyAt("2020-01-01T00:00:01")).verdict ?? "", /2020.*issued on .*2027/s);
});

test("read the fields of terms in any JSON spelling", () => {
  const listFields = (text: string) => listTerms({ text: Buffer.from(text).toString("hex") });
  assert.deepEqual(
    listFields(' {"receipt_number": "M\\u00fc 1",\n"quantity": 20.0, "7": 12345678901234567891}'),
    [
      ["7", "12345678901234567891"],
      ["receipt number", "Mü 1"],
      ["quantity", "20.0"],
    ],
  );
  for (const text of ['{"a": "1", "\\u0061": "2"}', '{"a": 1 2}', '{"a": 01}', "[1]"])
    assert.deepEqual(listFields(text), [["text", text]]);
});

test("verify a live title and a new file although the clock is slow", async (context) => {
  const routes = { ...HONEST_ROUTES, "/v1/receipts/5/title": serveDocument("title") };
  const { page } = await openPage(context, {
    behaviors: listOperators(routes),
    deviceMs: NOW_MS - 60_000,
  });
  await fillForm(page, { receipt: "5" });
  await page.getByLabel("Also verify its history").evaluate((box: HTMLElement) => box.click());
  await page.locator("#verify").click();
  const { Holder, verdict } = await readResult(page);
  assert.match(Holder ?? "", /^ACC-/, verdict);
  assert.equal((await verifyFile(page, PROOF, { receipt: "2" })).Holder, "ACC-42-69");
});

test("show no file as current without the operators' time", async (context) => {
  const behaviors = listOperators({ ...HONEST_ROUTES, "/v1/status": () => null });
  const { page } = await openPage(context, { behaviors });
  const { tone, verdict, Holder } = await verifyFile(page, PROOF, { receipt: "2", pledgee: "7" });
  assert.equal(Holder, "ACC-42-69");
  assert.match(`${tone} ${verdict}`, /^warning Pledged to you, but its age is not verified/);
});

test("compare the site and the holder of an authentic proof", async (context) => {
  const { page } = await openPage(context);
  const fields = { receipt: "2", pledgee: "7" };
  for (const [conditions, expected] of [
    [{ site: "1" }, /^valid /],
    [{ site: "0" }, /^warning This is not a receipt of site 0/],
    [{ site: "", holder: "7" }, /^warning This is not the expected holder/],
    [{ receipt: "9".repeat(19) }, /^warning .*no registry id is this large/s],
  ] as const) {
    const { tone, verdict } = await verifyFile(page, PROOF, { ...fields, ...conditions });
    assert.match(`${tone} ${verdict}`, expected);
  }
});

test("claim no checkpoint during an outage, and name no hidden button", async (context) => {
  const { page, registry } = await openPage(context, { behaviors: [() => null] });
  assert.notEqual(await page.locator("#checkpoint-tag").innerText(), "Verified here");
  const { verdict = "" } = await verifyFile(page, JSON.stringify(registry), {});
  assert.match(verdict, /To use another, use a page/);
});
