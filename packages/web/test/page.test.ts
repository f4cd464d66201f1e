import assert from "node:assert/strict";
import { test } from "node:test";

import { reportTime } from "../../javascript/test/mock-client.js";
import { routeByPath } from "../../javascript/test/mock-operators.js";
import { VECTORS, getDocument } from "../../javascript/test/vectors.js";
import { PHONE, fillForm, readResult } from "./browser.js";
import {
  HONEST_ROUTES,
  NOW_MS,
  PROOF,
  listOperators,
  openPage,
  saveProof,
  selectFile,
  verifyFile,
} from "./page.js";

test("fetch a proof, show its content and withdraw the verdict after 30 s", async (context) => {
  const startedAtMs = performance.now();
  const { page } = await openPage(context);
  await fillForm(page, { receipt: "2", holder: "acc-42-69", pledgee: "7" });
  await page.locator("#verify").click();
  const { tone, Holder, Pledgee, Grain, Quantity, Age } = await readResult(page);
  assert.deepEqual(
    [tone, Holder, Pledgee, Grain, Quantity],
    ["valid", "ACC-42-69", "ACC-7-77", "barley", "25401.2 kg"],
  );
  // The age grows with the elapsed time, although the clock of the page is fixed.
  const ageSeconds = Number(Age?.replace(/ s$/, ""));
  assert.ok(0 <= ageSeconds && ageSeconds <= (performance.now() - startedAtMs) / 1_000, Age);
  await page.clock.setFixedTime(VECTORS.now_ms + 30_001);
  await page.getByText("No longer current").waitFor();
  await fillForm(page, { receipt: "9" });
  assert.equal(await page.locator("#result").isVisible(), false);
});

test("report an unknown receipt, checkpoints and health", async (context) => {
  const { page } = await openPage(context);
  await fillForm(page, { receipt: "9" });
  await page.locator("#verify").click();
  assert.match((await readResult(page)).verdict ?? "", /had no receipt with this id/);
  await fillForm(page, { period: "900000000" });
  await page.locator("#verify").click();
  assert.match((await readResult(page)).verdict ?? "", /does not exist. That is not proved/);
  await page.locator("#checkpoints").getByText("900000000").waitFor();
  await page.locator("#check-operators").click();
  await page.getByText("2 of 4 signing").waitFor();
});

test("explain why a proof file fails", async (context) => {
  const { page } = await openPage(context);
  const failures: [string, Record<string, string>, RegExp][] = [
    [PROOF, { receipt: "" }, /Enter the registry id/],
    [PROOF, { receipt: "2", pledgee: "ACC-7-78" }, /check digits/],
    [PROOF, { receipt: "3" }, /another receipt/],
    [PROOF.replace('"holder":42', '"holder":43'), { receipt: "2" }, /altered or forged/],
    ["<b>text</b>", { receipt: "2" }, /not a well-formed/],
  ];
  for (const [text, fields, expected] of failures) {
    const result = await verifyFile(page, text, fields);
    assert.match(result.verdict ?? "", expected);
    assert.deepEqual([result.tone === "valid", result.Holder], [false, undefined]);
  }
});

test("never present a retired receipt or an audit as current", async (context) => {
  const { page } = await openPage(context);
  const cancelled = await verifyFile(page, getDocument("cancelled").text, { receipt: "4" });
  assert.deepEqual([cancelled.tone, cancelled["Last holder"]], ["warning", "ACC-42-69"]);
  await page.clock.setFixedTime(VECTORS.now_ms + 3 * 86_400_000);
  const old = await verifyFile(page, `\ufeff${PROOF}`, { receipt: "2", pledgee: "7" });
  assert.match(old.verdict ?? "", /^Authentic as of/);
  assert.deepEqual([old.tone, await page.locator("#check-now").isVisible()], ["warning", true]);
  const audit = await verifyFile(page, PROOF, { receipt: "2", period: "900000000" });
  assert.deepEqual([audit.tone, audit.Age], ["warning", "3 days"]);
});

test("report the age of an old proof although a mirror lags as much as the clock", async (context) => {
  const { page } = await openPage(context, {
    behaviors: listOperators(reportTime(NOW_MS + 3.25 * 86_400_000)),
    mirrors: [routeByPath(HONEST_ROUTES)],
  });
  const { tone, Age } = await verifyFile(page, PROOF, { receipt: "2", pledgee: "7" });
  assert.deepEqual([tone, Age], ["warning", "3 days"]);
});

test("show the markup in a dropped proof as text, within the screen", async (context) => {
  const { page } = await openPage(context);
  await fillForm(page, { receipt: "79999998" });
  await page.evaluate((text) => {
    const dataTransfer = new DataTransfer();
    dataTransfer.items.add(new File([text], "proof.json"));
    document.dispatchEvent(new DragEvent("drop", { dataTransfer }));
  }, getDocument("markup_terms").text);
  assert.equal((await readResult(page)).Quantity, "254012 lb");
  await page.getByText("Terms, as the warehouse").click();
  await page.getByText("Pinned group key").click();
  await page.getByText("<img src=x onerror=alert(1)>").waitFor();
  assert.equal(await page.locator("#terms img, #terms script").count(), 0);
  assert.ok(
    (await page.evaluate(() => document.documentElement.scrollWidth)) <= PHONE.viewport.width,
  );
});

test("ask for a registry file and remember it", async (context) => {
  const { page, registry } = await openPage(context, { isPinned: false });
  const identityKey = "c0".padEnd(192, "0");
  await selectFile(
    page,
    "registry-file",
    JSON.stringify({ ...registry, group_public_key: identityKey }),
  );
  await page.getByText("other than the identity").waitFor();
  await selectFile(page, "registry-file", JSON.stringify(registry));
  await page.locator("#form").waitFor();
  await page.reload();
  assert.equal((await verifyFile(page, PROOF, { receipt: "2", pledgee: "7" })).tone, "valid");
});

test("say whose pledge it is, and remember the account", async (context) => {
  const { page } = await openPage(context);
  for (const [pledgee, tone, title] of [
    ["", "warning", /^Pledged to ACC-7-77\n/],
    ["8", "warning", /^Pledged to ACC-7-77, not to you/],
    ["7", "valid", /^✓ Pledged to you/],
  ] as const) {
    const result = await verifyFile(page, PROOF, { receipt: "2", pledgee });
    assert.equal(result.tone, tone);
    assert.match(result.verdict ?? "", title);
  }
  const unpledged = await verifyFile(page, getDocument("unpledged").text, {
    receipt: "3",
    pledgee: "7",
  });
  assert.match(`${unpledged.tone} ${unpledged.verdict}`, /^warning Pledged to nobody/);
  await page.reload();
  assert.equal(await page.locator("#pledgee").inputValue(), "7");
});

test("never confirm a receipt number that was entered as a registry id", async (context) => {
  const { page } = await openPage(context);
  const result = await verifyFile(page, PROOF, { receipt: "0002", pledgee: "7" });
  assert.match(result.verdict ?? "", /looks like the warehouse’s receipt number/);
  assert.equal(
    (await verifyFile(page, getDocument("unpledged").text, { receipt: "3" })).tone,
    "neutral",
  );
  const [text, fields] = [getDocument("markup_terms").text, { receipt: "79999998", pledgee: "7" }];
  const other = await verifyFile(page, text, { ...fields, "receipt-number": "17" });
  assert.match(`${other.tone} ${other.verdict}`, /^warning This is not receipt number 17/);
  assert.equal(
    (await verifyFile(page, text, { ...fields, "receipt-number": "a-0017" })).tone,
    "valid",
  );
});

test("accept a registry id with a number sign or separators", async (context) => {
  const { page } = await openPage(context);
  assert.equal((await verifyFile(page, PROOF, { receipt: "#2", pledgee: "7" })).tone, "valid");
  const result = await verifyFile(page, getDocument("markup_terms").text, {
    receipt: "79,999,998",
  });
  assert.equal(result["Registry id"], "79999998");
});

test("confirm no collateral without the standing of its warehouse", async (context) => {
  const { page } = await openPage(context, { behaviors: listOperators({}) });
  const { tone, verdict } = await verifyFile(page, PROOF, { receipt: "2", pledgee: "7" });
  assert.match(`${tone} ${verdict}`, /^warning Pledged to you, but the warehouse’s standing/);
});

test("print the registry, its key and the verdict of 100 operators", async (context) => {
  const { page } = await openPage(context, { behaviors: listOperators(HONEST_ROUTES, 100) });
  await fillForm(page, { receipt: "2", pledgee: "7" });
  await page.locator("#verify").click();
  assert.equal((await readResult(page)).Warehouse, "North (site 1), in good standing");
  await page.clock.setFixedTime(VECTORS.now_ms + 60_000);
  await page.getByText("Authentic as of").waitFor();
  if (!process.env.FIREFOX) await page.emulateMedia({ media: "print" });
  const text = await page.locator("body").innerText();
  for (const expected of [
    /Prairie <\/script> Registry/i,
    /Pledged to you at that time/,
    /Verified at\s.*\d:\d\d:\d\d.* [A-Z]{3}/,
    new RegExp(VECTORS.group_key),
  ]) {
    assert.match(text, expected);
  }
});

test("verify a receipt without asking most operators", async (context) => {
  const calledIndexes = new Set<number>();
  const behaviors = Array.from({ length: 100 }, (_, index) => (url: string, body?: string) => {
    calledIndexes.add(index);
    return routeByPath(HONEST_ROUTES)(url, body);
  });
  const { page } = await openPage(context, { behaviors });
  await fillForm(page, { receipt: "2", pledgee: "7" });
  await page.locator("#verify").click();
  assert.equal((await readResult(page)).tone, "valid");
  assert.ok(calledIndexes.size <= 12, `${calledIndexes.size} operators were called`);
});

const skip = process.env.FIREFOX && "Playwright reports no download of Firefox";
test("save the proof file", { skip }, async (context) => {
  const { page } = await openPage(context);
  await verifyFile(page, PROOF, { receipt: "2" });
  assert.deepEqual(await saveProof(page), JSON.parse(PROOF));
  await page.getByText("does not prove the warehouse’s standing").waitFor();
});
