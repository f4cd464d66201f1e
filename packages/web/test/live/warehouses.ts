/** Several clerks' devices and several warehouses. */

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { describe, test } from "node:test";

import type { Page } from "playwright-core";
import { formatAccountId } from "vidalia-client";

import * as live from "./harness.js";
import { runCommand, runProgram, tapControl, waitForText } from "./harness.js";

const SITE_NAME = "South <b>Elevator</b>";

async function enterLink(clerk: Page, link: string): Promise<void> {
  await clerk.goto(`${live.WALLET_URL}#`);
  await clerk.goto(link);
  await tapControl(clerk, "Review");
  await tapControl(clerk, "Open the account");
}

/** Adds site 1, and returns the phone of its clerk. */
async function addWarehouse(): Promise<Page> {
  const [page, keyFile, siteFile] = [
    await live.openPhone(),
    live.createPath(".key"),
    live.createPath(".json"),
  ];
  const warehouse_key = (await runProgram("keygen", `--output=${keyFile}`)).public_key;
  const limits = {
    receipt_quota: 100,
    account_quota: 100,
    capacity_tonnes: 1_000,
    is_active: true,
  };
  await writeFile(siteFile, JSON.stringify({ name: SITE_NAME, warehouse_key, limits }));
  await live.approveChange("add-site", siteFile);
  const { warehouse } = (await live.client.fetchSiteProof(1)).leaf;
  await tapControl(page, "I am a warehouse clerk");
  const delegateKey = await page.getByLabel("Delegate key", { exact: true }).inputValue();
  await runCommand(undefined, "bind-key", `--key=${keyFile}`, `--account=${warehouse}`);
  const delegate = [`--key=${keyFile}`, `--delegate-key=${delegateKey}`, "--operations=issue"];
  await runCommand(undefined, "delegate", "add", ...delegate);
  for (const [account, expected] of [
    [0, /has not added this key/],
    [warehouse, new RegExp(`${SITE_NAME} Issue a scale ticket`)],
  ] as const) {
    await live.fillFields(page, { "Warehouse account": formatAccountId(account) });
    await tapControl(page, "Check my key");
    await waitForText(page, expected);
  }
  return page;
}

async function issueAtTwoWarehouses(): Promise<void> {
  const [{ page, account }, clerk] = await Promise.all([live.enrolFarmer(0), addWarehouse()]);
  // A ticket number is unique only at its warehouse.
  await live.issueReceipt(account, "1001");
  await live.enterTicket(clerk, "1001", account, "500");
  await waitForText(clerk, /Net amount 500 bu/, "ticket-review");
  await tapControl(clerk, "Confirm");
  await waitForText(clerk, /✓ Done/);
  const limits = ["--receipt-quota=100", "--account-quota=100", "--capacity-tonnes=1000"];
  await live.approveChange("site-limits", "--site=1", ...limits, "--inactive");
  await tapControl(page, "Refresh");
  const expected = `Corn 1,500 bu.*500 bu of corn 1001 · ${SITE_NAME} Warehouse suspended 1,000 bu`;
  await waitForText(page, new RegExp(expected), "two-warehouses");
}

async function enrolAtTwoDevices(): Promise<void> {
  const [page, first, second] = await Promise.all([
    live.openPhone(),
    live.enrolClerk(),
    live.enrolClerk(),
  ]);
  const [{ link, keys }, sent] = [
    await live.createWallet(page),
    live.watchRequests(second.page.context()),
  ];
  // The farmer would refuse this account, so it must not count as his.
  const foreignKeys = { ...keys, recovery_key: null };
  await live.openAccount(foreignKeys);
  await enterLink(first.page, link);
  const [name] = /ACC-\d+-\d+/.exec(await waitForText(first.page, /✓ Done.*ACC-\d+/)) ?? [];
  await enterLink(second.page, link);
  await waitForText(second.page, new RegExp(`No second one was opened. ${name}`), "enrolled");
  assert.equal(sent.size, 0);

  // More accounts than the wallet searches follow this code, so the clerk decides.
  const old = await live.createWallet(await live.openPhone());
  const operations = Array.from({ length: 201 }, () => ({ open_account: foreignKeys }));
  await live.client.submitRequest(
    await live.client.signOperations(await live.readKey(0), operations),
  );
  for (let count = 0; count < 2; count++) {
    await enterLink(second.page, old.link);
    await waitForText(second.page, /cannot tell whether another device/, "old-code");
    await tapControl(second.page, "He has none: open it");
    await waitForText(second.page, /✓ Done.*ACC-\d+/);
  }
  assert.equal(sent.size, 1);
}

void describe("wallet", { concurrency: true }, () => {
  test("hold tickets of one number from two warehouses", issueAtTwoWarehouses);
  test("open one account for a code that two devices read", enrolAtTwoDevices);
});
