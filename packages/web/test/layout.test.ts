/** Everything that applies to a check is visible. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { getDocument } from "../../javascript/test/vectors.js";
import { fillForm } from "./browser.js";
import { openPage, verifyFile } from "./page.js";

const WIDTHS = [320, 375, 850, 1_280];

test("show the whole time field", async (context) => {
  const { page } = await openPage(context);
  await fillForm(page, { time: "2026-12-28T22:58:58" });
  for (const width of WIDTHS) {
    await page.setViewportSize({ width, height: 720 });
    const missingWidth = await page.locator("#time").evaluate((input) => {
      const box = input.getBoundingClientRect();
      const label = input.parentElement?.getBoundingClientRect() ?? box;
      input.style.width = "max-content";
      const neededWidth = input.getBoundingClientRect().width;
      input.style.width = "";
      return neededWidth - Math.min(box.width, label.width);
    });
    assert.ok(missingWidth <= 0, `${missingWidth} px are missing at ${width} px`);
  }
});

test("name the active conditions while they are collapsed", async (context) => {
  const { page } = await openPage(context);
  const summary = page.locator("#form summary");
  await fillForm(page, { time: "2026-12-28T22:58:58", period: "7" });
  await summary.click();
  assert.match(await summary.innerText(), /2026-12-28 22:58:58.*period 7/);
  await fillForm(page, { subject: "portfolio" });
  assert.equal(await summary.innerText(), "More conditions: period 7");
});

test("show every column of a table without scrolling sideways", async (context) => {
  const { page } = await openPage(context);
  for (const [name, fields] of [
    ["title", { receipt: "5" }],
    ["portfolio", { subject: "portfolio", owner: "7" }],
  ] as const) {
    await verifyFile(page, getDocument(name).text, fields);
    for (const width of WIDTHS) {
      await page.setViewportSize({ width, height: 720 });
      const area = page.locator("#table-area");
      const hiddenWidth = await area.evaluate((item) => item.scrollWidth - item.clientWidth);
      assert.equal(hiddenWidth, 0, `${name} at ${width} px`);
    }
  }
});

test("break no quantity inside a number", async (context) => {
  const { page } = await openPage(context);
  await verifyFile(page, getDocument("portfolio").text, { subject: "portfolio", owner: "7" });
  await page.setViewportSize({ width: 1_280, height: 720 });
  const texts = [
    "79999998",
    "T-2026-000017",
    "Prairie Farmers Cooperative Elevator, North Yard",
    "25401.2 kg of sunflower",
    "ACC-100042-69",
    "ACC-100007-77",
  ];
  const lineCount = await page.locator("#table tbody").evaluate((body, cellTexts) => {
    for (const cell of body.querySelectorAll("td"))
      cell.textContent = cellTexts[cell.cellIndex] ?? "";
    const [text, range] = [
      body.querySelector("[data-label=Grain]")?.firstChild ?? body,
      new Range(),
    ];
    range.setStart(text, 0);
    range.setEnd(text, "25401.2".length);
    return range.getClientRects().length;
  }, texts);
  const area = page.locator("#table-area");
  const hiddenWidth = await area.evaluate((item) => item.scrollWidth - item.clientWidth);
  assert.deepEqual([lineCount, hiddenWidth], [1, 0]);
});

test("show the fields of the selected subject after Back", async (context) => {
  const { page } = await openPage(context);
  await fillForm(page, { subject: "portfolio", owner: "7" });
  await page.goto("about:blank");
  await page.goBack();
  const isPortfolio = (await page.locator("#subject").inputValue()) === "portfolio";
  assert.equal(await page.locator("#owner").isVisible(), isPortfolio);
});
