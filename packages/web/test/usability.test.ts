/** Outages, saved evidence, printouts, wording and typed ids, as a new user meets them. */

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Page } from "playwright-core";

import { SITE } from "../../javascript/src/formats.js";
import {
  BLOCK_PATH,
  buildBlockProof,
  getBatchState,
  getPledgedState,
  serveBlockProof,
} from "../../javascript/test/mock-blocks.js";
import { hashParts } from "../../javascript/test/mock-committee.js";
import { type Behavior, refuseWith, respondWith } from "../../javascript/test/mock-operators.js";
import { getDocument } from "../../javascript/test/vectors.js";
import { bundleFile } from "../build/bundles.js";
import { computeNumberFingerprint } from "../src/receipt-numbers.js";
import { fillForm, readResult } from "./browser.js";
import {
  HONEST_ROUTES,
  NOW_MS,
  PROOF,
  formatInputTime,
  listOperators,
  openPage,
  saveProof,
  selectFile,
  serveDocument,
  verifyFile,
} from "./page.js";

const FIELDS = { receipt: "2", pledgee: "7" };
const PORTFOLIO_FIELDS = { subject: "portfolio", owner: "7" };
const skip = process.env.FIREFOX && "Playwright can neither print nor download in Firefox";

async function fetchResult(page: Page, fields: Record<string, string>) {
  await fillForm(page, fields);
  await page.locator("#verify").click();
  return readResult(page);
}

test("name a halt that begins with the check, and recover after the timeout", async (context) => {
  const startMs = performance.now();
  let [isHalted, timeMs] = [false, NOW_MS];
  const routes: Record<string, Behavior> = {
    ...HONEST_ROUTES,
    "/v1/status": () => [200, `{"signing":${!isHalted},"unix_ms":${timeMs}}`],
    [BLOCK_PATH]: (url, body) => (isHalted ? [200, "null"] : serveBlockProof()(url, body)),
  };
  const { page } = await openPage(context, { behaviors: listOperators(routes) });
  await page.locator("#check-operators").click();
  await page.getByText("3 of 4 signing").waitFor();
  await page.locator("#checkpoints li").waitFor();
  // The first diagnosis finds a checkpoint whose period ended 4.5 s earlier.
  [isHalted, timeMs] = [true, 1_800_000_002_000 + 4_500];
  await page.clock.setFixedTime(timeMs);
  const { verdict = "" } = await fetchResult(page, FIELDS);
  assert.match(verdict, /^The registry is not signing/);
  assert.ok(performance.now() - startMs < 20_000, "the cause was named only after the timeout");
  await page.getByText("0 of 4 signing").waitFor();
  assert.equal(await page.locator("#checkpoint-tag").innerText(), "Not current");
  await page.clock.fastForward(30_000);
  await page.waitForTimeout(3_000);
  assert.match(
    await page.locator("#checkpoint-status").innerText(),
    /^No new checkpoint for \d+ s/,
  );
  isHalted = false;
  await page.getByText("✓ Pledged to you").waitFor();
});

test("save the standing of a check whose period has since expired", { skip }, async (context) => {
  let serveBatch = serveDocument("split_collateral");
  const routes = { ...HONEST_ROUTES, "/v1/proofs/batch": (url: string) => serveBatch(url) };
  const { page } = await openPage(context, { behaviors: listOperators(routes) });
  const { current } = JSON.parse(getDocument("split_title").text) as { current: object };
  await verifyFile(page, JSON.stringify(current), { receipt: "2" });
  await page.waitForTimeout(2_000);
  serveBatch = refuseWith("period_expired");
  assert.deepEqual(await saveProof(page), JSON.parse(getDocument("split_collateral").text));
});

test("date the standing in a saved file, and report a later suspension", async (context) => {
  const saved = getPledgedState();
  const [page0 = assert.fail("no page")] = saved.pages;
  const sites = page0.sites.map((site) => ({
    ...site,
    limits: { ...site.limits, is_active: false },
  }));
  const leafHash = hashParts("\0", ...sites.map((site) => SITE.encodeValue(site)));
  const root = hashParts("\x01", Buffer.alloc(32), leafHash).toString("hex");
  const suspended = {
    state: { ...saved.state, sites: { root, size: 2n } },
    pages: [{ ...page0, sites }],
  };
  const behaviors = listOperators({ ...HONEST_ROUTES, [BLOCK_PATH]: serveBlockProof(suspended) });
  const { page } = await openPage(context, { behaviors });
  const { Warehouse = "" } = await verifyFile(page, buildBlockProof(saved), FIELDS);
  assert.match(Warehouse, /in good standing as of .*2027/);
  await page.locator(".verdict").getByText("North has since been suspended").waitFor();
});

test(
  "print every row under a repeated header, with the terms, in black",
  { skip },
  async (context) => {
    const script = await bundleFile(new URL("large-table.ts", import.meta.url));
    const { page } = await openPage(context, { script });
    await page.emulateMedia({ colorScheme: "dark" });
    assert.ok((await page.locator("#table tbody tr").count()) < 5_310);
    await page.evaluate(() => dispatchEvent(new Event("beforeprint")));
    await page.emulateMedia({ media: "print" });
    await page.setViewportSize({ width: 700, height: 900 });
    const readStyle = (selector: string, name: string) =>
      page
        .locator(selector)
        .evaluate((item, key) => getComputedStyle(item).getPropertyValue(key), name);
    assert.deepEqual(
      [
        await page.locator("#table tbody tr").count(),
        await page.locator("#table-note").isVisible(),
        await page.locator("#terms").isVisible(),
        await readStyle("#table thead", "display"),
        await readStyle("#table", "color"),
      ],
      [5_310, false, true, "table-header-group", "rgb(34, 38, 31)"],
    );
  },
);

test("tell a farmer that his own receipt is pledged", async (context) => {
  const { page } = await openPage(context);
  const { tone, verdict = "" } = await fetchResult(page, { receipt: "2", pledgee: "42" });
  assert.match(`${tone} ${verdict}`, /^neutral Held by you, pledged to ACC-7-77\n/);
  assert.doesNotMatch(verdict, /collateral/);
});

test("name a past holder, and explain a time that a proof does not cover", async (context) => {
  const { page } = await openPage(context);
  const time = formatInputTime(NOW_MS - 5_500_000);
  for (const [name, fields, expected] of [
    ["split_title", { receipt: "2", time }, /^warning .*Its holder was ACC-3-89/s],
    ["title", { receipt: "5", time }, /^warning .*did not exist yet.*split from registry id 2 on/s],
    ["split_title", { receipt: "2", time: "2020-01-01T00:00:01" }, /^warning .*was issued on/s],
    ["pledged", { ...FIELDS, time }, /^warning This file does not show .*authentic/s],
  ] as const) {
    const { tone, verdict } = await verifyFile(page, getDocument(name).text, fields);
    assert.match(`${tone} ${verdict}`, expected);
  }
  const forged = await verifyFile(page, PROOF.replace('"holder":42', '"holder":43'), FIELDS);
  assert.equal(forged.tone, "invalid");
});

test("show a whole portfolio with totals in bushels", async (context) => {
  const { page } = await openPage(context);
  const result = await verifyFile(page, getDocument("portfolio").text, PORTFOLIO_FIELDS);
  assert.equal(result["Collateral pledged to this account"], "3: corn 50,000 bu (2,800,000 lb)");
  const area = page.locator("#table-area");
  assert.equal(await area.evaluate((item) => item.scrollHeight - item.clientHeight), 0);
  const number = page.locator("#table td[data-label=Number]").first();
  assert.equal(await number.evaluate((item) => getComputedStyle(item).whiteSpace), "nowrap");
});

test("read ids with spaces, points, dashes and prefixes", async (context) => {
  const { page } = await openPage(context);
  const { text } = getDocument("markup_terms");
  for (const receipt of ["79 999 998", "79.999.998", "No. 79999998", "79\u202f999\u202f998"])
    assert.equal((await verifyFile(page, text, { receipt }))["Registry id"], "79999998", receipt);
  for (const holder of ["ACC 42 69", "ACC–42–69"])
    assert.equal((await verifyFile(page, PROOF, { ...FIELDS, holder })).tone, "valid", holder);
  for (const [fields, expected] of [
    [{ receipt: "2.00" }, /whole number/],
    [{ receipt: "2", holder: "ACC 42 68" }, /check digits do not match/],
  ] as const)
    assert.match((await verifyFile(page, PROOF, fields)).verdict ?? "", expected);
});

test("find a receipt by its warehouse's number", async (context) => {
  const serveNumbers: Behavior = (url) => {
    const serials = url.includes(`=${computeNumberFingerprint("A-2")}&`) ? [2] : [];
    return [200, JSON.stringify({ serials, next_serial: 3, generated_count: 0 })];
  };
  const behaviors = listOperators({
    [BLOCK_PATH]: serveBlockProof(getBatchState("split_collateral")),
    "/v1/sites/0/numbers": serveNumbers,
    "/v1/sites/0/serials": respondWith('{"receipts":[2]}'),
  });
  const { page } = await openPage(context, { behaviors });
  const askedSite = await fetchResult(page, { "receipt-number": "a–2" });
  assert.match(askedSite.verdict ?? "", /Enter the warehouse’s site/);
  assert.equal((await fetchResult(page, { site: "0" }))["Registry id"], "2");
  const missing = await fetchResult(page, { "receipt-number": "A-9" });
  assert.match(missing.verdict ?? "", /know no receipt number A-9 at site 0/);
});

test("explain a wrong registry file, and offer to forget the registry", async (context) => {
  const { page, registry } = await openPage(context, { isPinned: false });
  await selectFile(page, "registry-file", PROOF);
  await page.getByText("This is not a valid registry file").waitFor();
  await selectFile(page, "registry-file", JSON.stringify(registry));
  const { tone, verdict } = await verifyFile(page, JSON.stringify(registry), {});
  assert.match(`${tone} ${verdict}`, /^neutral This file looks like a registry file.*Forget/s);
  await page.getByRole("button", { name: "Forget this registry" }).click();
  await page.getByText("Choose a registry").waitFor();
});

test("advise on a missing receipt, and remember the portfolio's account", async (context) => {
  const { page } = await openPage(context);
  for (const period of ["", "900000000"]) {
    const { verdict = "" } = await fetchResult(page, { receipt: "9", period });
    assert.match(verdict, /Check the id/);
    assert.doesNotMatch(await page.locator("#result").innerText(), /not_found/);
  }
  await fillForm(page, PORTFOLIO_FIELDS);
  await page.goto(page.url());
  assert.equal(await page.locator("#owner").inputValue(), "7");
});
