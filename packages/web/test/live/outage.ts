/** Both pages while operator processes are stopped. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { fillForm } from "../browser.js";
import * as live from "./harness.js";
import { reviewSale, tapControl, waitForText } from "./harness.js";

test("sell with one operator stopped, and resolve a sale across a halt", async (context) => {
  const { page, ids } = await live.enrolFarmer(2);
  const verification = await live.openVerificationPage();
  await fillForm(verification, { receipt: "7", pledgee: "7" });
  const [first, second] = live.operators.map(({ pid }) => pid) as [number, number];
  const resumeOperators = () => [first, second].forEach((pid) => process.kill(pid, "SIGCONT"));
  context.after(resumeOperators);
  process.kill(first, "SIGSTOP");
  await reviewSale(page, ids[0]);
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done.*Held by ACC-42-69/);
  await reviewSale(page, ids[1]);
  const sent = live.watchRequests(page.context());
  process.kill(second, "SIGSTOP");
  await Promise.all([tapControl(page, "Confirm"), tapControl(verification, "Fetch and verify")]);
  await waitForText(verification, /The registry is not signing.*Not current/, "page-halt");
  await waitForText(page, /Outcome not known yet/, "pending");
  await page.goto(live.WALLET_URL);
  await waitForText(page, /Sale of 1,000 bu.*Asking the registry/);
  resumeOperators();
  // The request may or may not outlive the halt, and the wallet must say which.
  const text = await waitForText(page, /(✓ Done|✗ Not done).*Held by/);
  const isSold = (await live.fetchReceipt(ids[1])).holder === 42;
  assert.match(text, isSold ? /✓ Done.*Held by ACC-42-69/ : /Not done.*Held by you/);
  assert.equal(sent.size, 1);
  await waitForText(verification, /✓ Held by you.*Verified here/);
});
