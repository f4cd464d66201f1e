/** A clerk's tickets with similar numbers, invalid fields and late results. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import * as live from "./harness.js";
import { enterTicket, fillFields, tapControl, waitForText } from "./harness.js";

async function askAboutSimilarNumbers(): Promise<void> {
  const { page } = await live.enrolClerk();
  await live.issueReceipt(42, "1001");
  await live.issueReceipt(42, "A-0017");
  const sent = live.watchRequests(page.context());
  for (const number of ["#1001", "No. 1001", "1001.", "A 0017", "A0017"]) {
    await enterTicket(page, number, 42, "1000");
    const text = await waitForText(page, /another spelling|Before you confirm/);
    assert.match(text, /another spelling.*Ticket number (1001|A-0017) /, number);
  }
  assert.equal(sent.size, 0);
  await tapControl(page, "It is another ticket");
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done.*Ticket number A0017 /);
}

async function refuseInvalidFields(): Promise<void> {
  const { page, key } = await live.enrolClerk();
  await enterTicket(page, "\u200b", 42);
  assert.match(await waitForText(page, /Check your entry|Before you/), /Enter the ticket number/);
  await fillFields(page, { "Ticket number": "B-1", Date: "1027-01-10" });
  await tapControl(page, "Review");
  assert.match(await waitForText(page, /Enter the date|Before you/), /Enter the date/);
  await live.runCommand(0, "delegate", "remove", `--delegate-key=${key}`);
  await page.goto(`${live.WALLET_URL}#`);
  await waitForText(page, /This device cannot sign/);
}

async function keepFormAfterLateResult(): Promise<void> {
  const { page } = await live.enrolClerk();
  await enterTicket(page, "C-1", 42);
  await waitForText(page, /Before you confirm/);
  let releaseCalls = () => {};
  const barrier = new Promise<void>((resolve) => (releaseCalls = resolve));
  await page.route(/\/numbers/, (route) => barrier.then(() => route.continue()));
  await tapControl(page, "Confirm");
  await page.goBack();
  await tapControl(page, "Issue a scale ticket");
  await fillFields(page, { "Ticket number": "C-2" });
  releaseCalls();
  await waitForText(page, /ticket C-1 Done.*Net amount/);
  assert.equal(await page.getByLabel("Ticket number").inputValue(), "C-2");
  await page.reload();
  await waitForText(page, /Last request Issue of .*ticket C-1 Done/);
}

void describe("wallet", { concurrency: true }, () => {
  test("ask before issuing a number in another spelling", askAboutSimilarNumbers);
  test("refuse an invisible number, an ancient date and a removed key", refuseInvalidFields);
  test("keep the next form when a result arrives late", keepFormAfterLateResult);
});
