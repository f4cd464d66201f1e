/** A day's work of farmers and clerks. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { describe, test } from "node:test";

import type { Page } from "playwright-core";
import { AccountKey, encodeExtension, formatAccountId } from "vidalia-client";

import * as live from "./harness.js";
import {
  draftDeal,
  fillFields,
  openDeal,
  saveDeal,
  runCommand,
  tapControl,
  waitForText,
} from "./harness.js";

const MARKUP = "<img src=x onerror=alert(1)>";

async function savePicture(page: Page): Promise<string> {
  const path = live.createPath(".png");
  await page.locator(".qr").screenshot({ path });
  return path;
}

async function readStoredIdentity(page: Page) {
  return page.evaluate(`(async () => {
    const wait = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await wait(indexedDB.open((await indexedDB.databases())[0].name));
    const identity = await wait(database.transaction("settings").objectStore("settings").get("identity"));
    const exported = await crypto.subtle.exportKey("pkcs8", identity.privateKey).catch((error) => error.name);
    return [Object.keys(identity).sort().join(), exported];
  })()`);
}

async function enrolByCamera(): Promise<void> {
  const [page, { page: clerk }] = await Promise.all([live.openPhone(), live.enrolClerk()]);
  await waitForText(page, /Create my wallet/, "welcome");
  await tapControl(page, "Create my wallet");
  await waitForText(page, /Your recovery sheet/, "sheet");
  await page.emulateMedia({ media: "print" });
  assert.doesNotMatch(
    await waitForText(page, /Account ACC-.*(\w{4}-){7}/, "sheet-print"),
    /on paper/,
  );
  await page.emulateMedia({ media: "screen" });
  await live.confirmSheet(page);
  const { link, keys } = await live.readEnrolment(page);
  await page.reload();
  await waitForText(page, /Show this to the clerk/, "enrolment");
  await live.pointCamera(page);
  await tapControl(clerk, "Open an account");
  await tapControl(clerk, "Scan QR code");
  await tapControl(clerk, "Open the account");
  const opened = await waitForText(clerk, /✓ Done.*ACC-\d+/, "account-opened");
  const account = Number(/ACC-(\d+)/.exec(opened)?.[1]);
  await live.selectFile(page, "Use a picture", await savePicture(clerk));
  await waitForText(page, new RegExp(`to your sheet ${formatAccountId(account)}`));
  await tapControl(page, "It is on my sheet");
  await waitForText(page, /You hold no grain/);
  await live.client.checkAccountKeys(account, keys.key, keys.recovery_key);
  assert.deepEqual(await readStoredIdentity(page), [
    "account,privateKey,publicKey,role",
    "InvalidAccessError",
  ]);
  // The same code, now as a link, leads to the same account.
  await clerk.goto(link);
  await tapControl(clerk, "Review");
  await tapControl(clerk, "Open the account");
  await waitForText(clerk, new RegExp(formatAccountId(account)));
  await live.enterTicket(clerk, `${account}${MARKUP}`, account);
  await waitForText(clerk, /Issue 1,200.5 bu of corn to ACC.*67,228 lb/, "ticket-review");
  await tapControl(clerk, "Confirm");
  await waitForText(clerk, new RegExp(`✓ Done.*Held by ACC-${account}-`), "ticket-done");
  await tapControl(page, "Refresh");
  assert.ok((await waitForText(page, /Corn 1,200.5 bu/)).includes(MARKUP));
  assert.equal(await page.locator("main img").count(), 0);
}

async function tradeGrain(): Promise<void> {
  const { page, account, ids } = await live.enrolFarmer(1);
  await runCommand(1, "pledge", `--receipt=${await live.issueReceipt(1)}`, `--to=${account}`);
  await page.goto(`${live.WALLET_URL}#sell/${ids[0]}`);
  for (const [amount, buyer, expected] of [
    ["10", "42", /with its check digits/],
    ["10", "ACC-43-69", /check digits do not match/],
    ["10", formatAccountId(account), /your own account/],
    ["10", formatAccountId(4_000_000), /no such account/],
    ["1,5", "ACC-42-69", /at most 2 decimals/],
    ["1000.01", "ACC-42-69", /has only 1,000 bu of corn/],
    ["250.5", "acc 42 69", /Sell 250.5 bu of corn to ACC-42-69\?.*749.5 bu of corn, stays/],
  ] as const) {
    await fillFields(page, { "Amount in bushels": amount, "Buyer’s account": buyer });
    await tapControl(page, "Review");
    await waitForText(page, expected, amount === "1,5" ? "sale-form" : "sale-review");
  }
  await tapControl(page, "Confirm");
  const sold = /✓ Done.*250.5 bu of corn Held by ACC-42-69.*749.5 bu of corn Held by you, not/;
  const soldId = /Registry id (\d+)/.exec(await waitForText(page, sold, "sale-done"))?.[1];
  const { holder, quantity } = await live.fetchReceipt(Number(soldId));
  assert.deepEqual([holder, quantity], [42, 1_402_800n]);
  await tapControl(page, "Finish");
  await tapControl(page, /^749.5 bu/);
  await waitForText(page, /Held by you/, "receipt");
  await tapControl(page, "Split");
  await fillFields(page, { "Amount in bushels": "300" });
  await tapControl(page, "Review");
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done.*300 bu of corn Held by you.*449.5 bu of corn Held by you/);
  await tapControl(page, "Finish");
  await tapControl(page, /^300 bu/);
  await tapControl(page, "Pledge");
  await fillFields(page, { "Lender’s account": "ACC-7-77" });
  await tapControl(page, "Review");
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done.*300 bu of corn Held by you, pledged to ACC-7-77/);
  await tapControl(page, "Finish");
  await waitForText(page, /Corn 749.5 bu 300 bu of it pledged/, "home");
  await tapControl(page, /pledged to you/);
  await tapControl(page, "Release");
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done.*Held by ACC-1-95, not pledged/);
  await page.goto(`${live.WALLET_URL}#activity`);
  await waitForText(page, /Release of.*Pledge of 300.*Split of 300.*Sale of 250.5/, "activity");
}

async function refuseForeignAccounts(): Promise<void> {
  const page = await live.openPhone();
  const { keys } = await live.createWallet(page);
  const seed = randomUUID().replaceAll("-", "").repeat(2);
  const sponsorKey = new AccountKey(0, seed).publicKey;
  const handOver = async (extension: Parameters<typeof encodeExtension>[0]) => {
    const account = await live.openAccount({ key: sponsorKey, recovery_key: null });
    const operations = [encodeExtension(extension), { rotate_key: keys }];
    const request = await live.client.signOperations(new AccountKey(account, seed), operations);
    await live.client.submitRequest(request);
    return account;
  };
  const consent = { transfers: true, pledges: true, issues: true };
  for (const [account, expected] of [
    [await live.openAccount({ ...keys, key: sponsorKey }), /not have this phone’s key/],
    [await live.openAccount({ ...keys, recovery_key: sponsorKey }), /not have your recovery key/],
    [await handOver({ set_consent: consent }), /somebody else has used it/],
  ] as const) {
    await live.enterAccount(page, account);
    await waitForText(page, expected);
  }
  await live.enterAccount(page, await live.openAccount(keys));
  await waitForText(page, /Add your account to your sheet/);
}

async function recoverAccount(): Promise<void> {
  const { page: oldPhone, account, code, ids } = await live.enrolFarmer(1);
  await live.reviewSale(oldPhone, ids[0]);
  const page = await live.openPhone();
  await tapControl(page, "I have a recovery sheet");
  for (const [name, text, expected] of [
    [formatAccountId(account), code.replace(/.$/, (last) => (last === "0" ? "1" : "0")), /typing/],
    ["ACC-42-69", code, /not the current recovery code/],
    [formatAccountId(account), code, /Move ACC-.* to this phone/],
  ] as const) {
    await fillFields(page, { "Account number": name, "Recovery code": text });
    await tapControl(page, "Check the code");
    await waitForText(page, expected, "recovery");
  }
  await tapControl(page, "Move my account");
  await waitForText(page, /✓ Done.*This phone, and no other/, "recovered");
  await tapControl(oldPhone, "Confirm");
  await waitForText(oldPhone, /Not done.*key may not do this.*Held by you/, "rejected");
  await tapControl(oldPhone, "Finish");
  await page.goto(`${live.WALLET_URL}#new-sheet`);
  await fillFields(page, { "Current recovery code": code });
  await tapControl(page, "Make a new sheet");
  await waitForText(page, /Your recovery sheet/);
  const sheet = await savePicture(page);
  await live.confirmSheet(page);
  await waitForText(page, /✓ Done.*that you entered last is valid/);
  await waitForText(oldPhone, /This phone does not control the account/);
  await tapControl(oldPhone, "Recover with my sheet");
  await fillFields(oldPhone, { "Account number": formatAccountId(account), "Recovery code": code });
  await tapControl(oldPhone, "Check the code");
  await waitForText(oldPhone, /not the current recovery code/);
  await live.selectFile(oldPhone, "Use a picture", sheet);
  await tapControl(oldPhone, "Move my account");
  await waitForText(oldPhone, /✓ Done/);
  await live.reviewSale(oldPhone, ids[0]);
  await tapControl(oldPhone, "Confirm");
  await waitForText(oldPhone, /✓ Done.*Held by ACC-42-69/);
}

async function sellAgainstPayment(): Promise<void> {
  const { page, account, ids } = await live.enrolFarmer(1);
  const leg = `${account}: transfer ${ids[0]} 42`;
  const path = await draftDeal(`--lock=${account}`, "--confirmer=12", leg);
  await openDeal(page, path);
  const review = /YOU GIVE Ownership of 1,000 bu of corn, to ACC-42-69.*must sign ACC-12-62/;
  await waitForText(page, review, "deal-review");
  await tapControl(page, "Sign and lock");
  await waitForText(page, /✓ Done.*Held by you, locked for a deal/);
  await tapControl(page, "Continue with the deal");
  await waitForText(page, /You have signed and locked/, "deal-locked");
  await saveDeal(page, path);
  assert.equal((await runCommand(undefined, "deal", "show", path)).is_secured, true);
  const altered = live.createPath(".json");
  await writeFile(altered, (await readFile(path, "utf8")).replace('"to":42', '"to":43'));
  await openDeal(page, altered);
  await waitForText(page, /changed after somebody signed it/);
  await runCommand(12, "deal", "sign", path);
  await openDeal(page, path);
  await tapControl(page, "Complete the deal");
  await waitForText(page, /✓ Done.*1,000 bu of corn Held by ACC-42-69/);
  await tapControl(page, "Continue with the deal");
  await waitForText(page, /This deal is completed/);
}

async function releasePartAndWithdraw(): Promise<void> {
  const { page, account, ids } = await live.enrolFarmer(1);
  const other = await live.issueReceipt(13);
  const swap = await draftDeal(
    `${account}: transfer ${ids[0]} 13`,
    `13: transfer ${other} ${account}`,
  );
  const loan = await draftDeal(
    `--reference=${MARKUP}`,
    `${account}: split ${ids[0]} 400bu`,
    `${account}: pledge part1 11`,
    "--confirmer=11",
  );
  await openDeal(page, swap);
  await waitForText(page, /YOU GET Ownership of 1,000 bu of corn, from ACC-13-59/);
  await tapControl(page, "Sign");
  await saveDeal(page, swap);
  await tapControl(page, "Withdraw");
  await waitForText(page, /✓ Done/);
  await assert.rejects(runCommand(13, "deal", "sign", swap), /withdrawn/);
  await openDeal(page, loan);
  const text = await waitForText(page, /A pledge of 400 bu of corn, to ACC-11-65/, "deal-loan");
  assert.ok(text.includes(MARKUP));
  await tapControl(page, "Sign");
  await saveDeal(page, loan);
  await runCommand(11, "deal", "sign", loan);
  await runCommand(11, "deal", "submit", loan);
  await page.reload();
  await waitForText(page, /This deal is completed/);
}

async function reviewDealsWithoutNetChange(): Promise<void> {
  const {
    page,
    account,
    ids: [free, pledged],
  } = await live.enrolFarmer(2);
  const legs = [`${account}: transfer ${free} 42`, `42: transfer ${free} ${account}`];
  await openDeal(page, await draftDeal(`--lock=${account}`, ...legs));
  await waitForText(
    page,
    new RegExp(`You lock 1,000 bu of corn, registry id ${free} `),
    "deal-lock",
  );
  await page.goto(`${live.WALLET_URL}#pledge/${pledged}`);
  await fillFields(page, { "Lender’s account": "ACC-11-65" });
  await tapControl(page, "Review");
  await tapControl(page, "Confirm");
  await waitForText(page, /✓ Done/);
  await openDeal(
    page,
    await draftDeal(`11: release ${pledged}`, `${account}: pledge ${pledged} 11`),
  );
  const expected = `Pledge replaced 1,000 bu of corn, registry id ${pledged}. Your new pledge to ACC-11-65`;
  assert.doesNotMatch(await waitForText(page, new RegExp(expected), "deal-pledge"), /You lock/);
}

async function issueTicketsOnce(): Promise<void> {
  const [first, second] = await Promise.all([
    live.enrolClerk(),
    live.enrolClerk("--daily-limit=50t"),
  ]);
  const [prefix, pages] = [randomUUID().slice(0, 6), [first.page, second.page]];
  await Promise.all(pages.map((page) => live.enterTicket(page, `${prefix}-1001`, 42)));
  await Promise.all(pages.map((page) => waitForText(page, /Before you confirm/)));
  await Promise.all(pages.map((page) => tapControl(page, "Confirm")));
  const texts = await Promise.all(pages.map((page) => waitForText(page, /Registry id \d+/)));
  assert.deepEqual(texts.map((text) => /✓ Done|already issued/.exec(text)?.[0]).sort(), [
    "already issued",
    "✓ Done",
  ]);
  // The command line finds the same terms, and the wallet finds those of the command line.
  const ticket = ["--holder=42", "--commodity=corn", "--grade=US No. 2", "--quantity=1200.5bu"];
  const { receipt } = await runCommand(0, "issue", `--receipt-number=${prefix}-1001`, ...ticket);
  for (const text of texts) assert.ok(text.includes(`Registry id ${String(receipt)} `), text);
  await live.issueReceipt(42, `${prefix}-2001`);
  await live.enterTicket(first.page, ` ${prefix.toUpperCase()} – 2,001`, 42, "1000.0");
  await waitForText(first.page, /This ticket was already issued/, "ticket-repeated");
  await live.enterTicket(first.page, `${prefix}-2001`, 43, "1001");
  await waitForText(first.page, /It differs in: issued to, quantity/);
  await live.enterTicket(second.page, `${prefix}-3`, 42, "5000");
  await tapControl(second.page, "Confirm");
  await waitForText(second.page, /Not done.*daily amount or the warehouse’s quota of receipts/);
  await runCommand(0, "delegate", "remove", `--delegate-key=${first.key}`);
  await live.enterTicket(first.page, `${prefix}-4`, 42);
  await tapControl(first.page, "Confirm");
  await waitForText(first.page, /Not done.*key may not do this/);
}

void describe("wallet", { concurrency: true }, () => {
  test("enrol by camera, and receive a scale ticket", enrolByCamera);
  test("sell a part, split, pledge and release", tradeGrain);
  test("refuse an account over which the sponsor has power", refuseForeignAccounts);
  test("recover on a new phone, and replace the sheet", recoverAccount);
  test("lock and complete a sale against payment", sellAgainstPayment);
  test("withdraw from a swap, and pledge a part in a deal", releasePartAndWithdraw);
  test("name a lock and a new pledge that change no owner", reviewDealsWithoutNetChange);
  test("issue a repeated ticket once, also from two devices", issueTicketsOnce);
});
