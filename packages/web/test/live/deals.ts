/** The wallet reports the state of a deal, whatever became of its own request. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import type { Page } from "playwright-core";

import * as live from "./harness.js";
import { draftDeal, openDeal, runCommand, tapControl, waitForText } from "./harness.js";

/** Returns a farmer's phone that shows a sale of 300 bushels with all signatures. */
async function signPartialSale() {
  const { page, account, ids } = await live.enrolFarmer(1);
  const legs = [`${account}: split ${ids[0]} 300bu`, `${account}: transfer part1 42`];
  const path = await draftDeal("--confirmer=12", ...legs);
  await runCommand(12, "deal", "sign", path);
  await openDeal(page, path);
  await tapControl(page, "Sign");
  await live.saveDeal(page, path);
  return { page, path, id: ids[0] };
}

/** Taps `buttonName`, and lets its request expire unsent. */
async function expireRequest(page: Page, buttonName: string): Promise<void> {
  await page.context().route(live.SUBMISSION_URL, (route) => route.abort());
  await tapControl(page, buttonName);
  await waitForText(page, /Continue with the deal/);
  await page.context().unrouteAll();
  await page.reload();
}

async function repeatCompletion(): Promise<void> {
  const { page, path } = await signPartialSale();
  await runCommand(12, "deal", "submit", path);
  await tapControl(page, "Complete the deal");
  const expected =
    /This deal is completed.*300 bu of corn Held by ACC-42-69.*700 bu of corn Held by you/;
  assert.doesNotMatch(await waitForText(page, expected), /Not done|start again/);
  await page.goto(`${live.WALLET_URL}#activity`);
  assert.doesNotMatch(await waitForText(page, /Completion of a deal/), /Not done/);
  await tapControl(page, /Completion of a deal/);
  await waitForText(page, expected);
}

async function expireCompletion(): Promise<void> {
  const { page, path } = await signPartialSale();
  await expireRequest(page, "Complete the deal");
  const text = await waitForText(page, /The deal can still be completed until/);
  assert.doesNotMatch(text, /never happen|start again/);
  await runCommand(12, "deal", "submit", path);
  await page.reload();
  assert.doesNotMatch(await waitForText(page, /This deal is completed/), /start again/);
}

async function expireLock(): Promise<void> {
  const { page, account, ids } = await live.enrolFarmer(1);
  const leg = `${account}: transfer ${ids[0]} 42`;
  await openDeal(page, await draftDeal(`--lock=${account}`, "--confirmer=12", leg));
  await expireRequest(page, "Sign and lock");
  await tapControl(page, "Continue with the deal");
  assert.doesNotMatch(await waitForText(page, /not locked yet.*Conditions/), /Send the signed/);
  await tapControl(page, "Sign and lock");
  await waitForText(page, /✓ Done/);
  await page.goto(`${live.WALLET_URL}#receipt/${ids[0]}`);
  await waitForText(page, /It is locked until/);
}

async function blockPermanently(): Promise<void> {
  const { page, id } = await signPartialSale();
  await page.goto(`${live.WALLET_URL}#deals`);
  await waitForText(page, /With ACC-12-62 You have signed/);
  await live.reviewSale(page, id);
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done/);
  await page.goto(`${live.WALLET_URL}#deals`);
  await tapControl(page, /cannot go through any more/);
  assert.doesNotMatch(await waitForText(page, /any more.*checked the registry/), /Withdraw/);
}

async function blockByLockOrRestart(): Promise<void> {
  const { page, account, ids } = await live.enrolFarmer(2);
  await page.goto(`${live.WALLET_URL}#pledge/${ids[0]}`);
  await live.fillFields(page, { "Lender’s account": "ACC-11-65" });
  await tapControl(page, "Review");
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done/);
  const listLegs = (buyer: number) => [
    `11: release ${ids[0]}`,
    `${account}: transfer ${ids[0]} ${buyer}`,
  ];
  const path = await draftDeal(...listLegs(42));
  await runCommand(11, "deal", "sign", await draftDeal("--lock=11", ...listLegs(43)));
  await openDeal(page, path);
  await waitForText(page, /cannot go through now.*pledged or locked/);
  // A deal is open only once the operators state that no restart has voided it.
  await page.route(/\/v1\/deals\/validity/, (route) => route.abort());
  await openDeal(page, await draftDeal(`${account}: transfer ${ids[1]} 42`));
  await waitForText(page, /The registry does not answer/);
}

void describe("wallet", { concurrency: true }, () => {
  test("report a deal that another party has completed first", repeatCompletion);
  test("report a deal whose completion has expired as open", expireCompletion);
  test("lock again after an expired lock", expireLock);
  test("check the locks of other deals and the validity of a deal", blockByLockOrRestart);
  test("offer no withdrawal from a deal that is blocked permanently", blockPermanently);
});
