/** The verification page on pledges that are locked or have moved, against real operators. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import type { Page } from "playwright-core";
import { formatJson } from "vidalia-client";

import { fillForm, readResult } from "../browser.js";
import * as live from "./harness.js";
import { runCommand } from "./harness.js";

async function pledgeReceipt(holder: number, pledgee: number): Promise<number> {
  const id = await live.issueReceipt(holder);
  await runCommand(holder, "pledge", `--receipt=${id}`, `--to=${pledgee}`);
  return id;
}

async function fetchResult(page: Page, fields: Record<string, string>) {
  await fillForm(page, fields);
  await page.locator("#verify").click();
  await page.locator("#facts").waitFor();
  const result = await readResult(page);
  return { result, text: `${result.tone} ${result.verdict}` };
}

async function selectProof(page: Page, proof: object): Promise<void> {
  const buffer = Buffer.from(formatJson(proof));
  await page.locator("#proof-file").setInputFiles({ name: "proof.json", mimeType: "", buffer });
}

async function checkLockedPledge(): Promise<void> {
  const [page, id] = await Promise.all([live.openVerificationPage(), pledgeReceipt(7, 11)]);
  const [fields, portfolio] = [
    { subject: "receipt", receipt: String(id), pledgee: "11" },
    { subject: "portfolio", owner: "11" },
  ];
  assert.match((await fetchResult(page, fields)).text, /^valid ✓ Pledged to you/);
  const saved = await live.client.fetchBatchProof([id]);
  const legs = [`11: release ${id}`, `7: transfer ${id} 42`];
  const path = await live.draftDeal("--lock=7", "--lock=11", "--confirmer=12", ...legs);
  await runCommand(11, "deal", "sign", path);
  const expected = /^warning Pledged to you, but locked for a deal.*neither released nor enforced/s;
  assert.match((await fetchResult(page, fields)).text, expected);
  await page.locator("#history").check();
  assert.match((await fetchResult(page, fields)).text, expected);
  const { result, text } = await fetchResult(page, portfolio);
  assert.match(text, /^warning .*locked for deals/);
  assert.equal(result["Collateral pledged to this account"], "None");
  assert.match(result["Pledges locked for deals"] ?? "", /^1: corn 1,000 bu/);
  await selectProof(page, saved);
  await page.locator("[data-tone=warning]").getByText("is now locked for a deal").waitFor();
  await page.locator("#remove-file").click();
  await page.route(/\/locks/, (route) => route.abort());
  // On a slow machine, the proof is old by the end of the timeout.
  assert.match((await fetchResult(page, fields)).text, /^warning .*(locks are not verified|as of)/);
}

async function checkMovedPledge(): Promise<void> {
  const [page, id] = await Promise.all([live.openVerificationPage(), pledgeReceipt(8, 13)]);
  await fillForm(page, { receipt: String(id), pledgee: "13" });
  const { client } = live;
  const proofs = await Promise.all([
    client.fetchBatchProof([id]),
    client.fetchProof({ receipt: id }),
  ]);
  await runCommand(13, "release", `--receipt=${id}`);
  await runCommand(8, "pledge", `--receipt=${id}`, "--to=14");
  for (const proof of proofs) {
    await page.locator("#receipt").fill(String(id));
    await selectProof(page, proof);
    await page.locator("[data-tone=warning]").getByText(`id ${id} has changed since`).waitFor();
  }
}

async function searchGroupedNumber(): Promise<void> {
  const [page] = await Promise.all([live.openVerificationPage(), live.issueReceipt(9, "2,002")]);
  const { text } = await fetchResult(page, { "receipt-number": "2002" });
  assert.match(text, /^valid .*receipt number 2,002/s);
}

async function fetchWithFastClock(): Promise<void> {
  const page = await live.openVerificationPage();
  await page.addInitScript("{ const now = Date.now; Date.now = () => now() + 45_000; }");
  await page.reload();
  const { text } = await fetchResult(page, { subject: "portfolio", owner: "20" });
  assert.match(text, /^valid ✓ Complete portfolio/);
}

void describe("page", { concurrency: true }, () => {
  test("name the lock of a pledgee", checkLockedPledge);
  test("report a change after a recent proof file", checkMovedPledge);
  test("match a found number that has a thousands separator", searchGroupedNumber);
  test("fetch a current portfolio with a fast clock", fetchWithFastClock);
});
