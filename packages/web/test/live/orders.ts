/** Both pages under orders of the registrar. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { formatAccountId, listHoldings } from "vidalia-client";

import { fillForm, readResult } from "../browser.js";
import * as live from "./harness.js";
import { runCommand, runProgram, tapControl, waitForText } from "./harness.js";

const REGISTRAR = 9;
const KEY_FILES = [live.createPath(".key"), live.createPath(".key")];

/** Returns the officers' public keys. */
async function appointRegistrar(): Promise<string[]> {
  const keys: string[] = [];
  for (const path of KEY_FILES) {
    keys.push((await runProgram("keygen", `--output=${path}`)).public_key as string);
    await runCommand(REGISTRAR, "delegate", "add", `--delegate-key=${path}`, "--operations=order");
  }
  const appointment = [`--account=${REGISTRAR}`, `--keys=${keys.join()}`, "--delay=1d"];
  await live.approveChange("registrar", ...appointment);
  return keys;
}

async function commitAct(...words: string[]): Promise<void> {
  const path = live.createPath(".json");
  const order = [`--order-hash=${"ab".repeat(32)}`, `--output=${path}`];
  await runCommand(undefined, "registrar", ...words, ...order);
  for (const key of KEY_FILES) await runCommand(undefined, "deal", "sign", path, `--key=${key}`);
  await runCommand(undefined, "deal", "submit", path);
}

test("show holds, notices and a pending replacement of keys", async () => {
  const [{ page, account, code, ids }, keys, verification] = await Promise.all([
    live.enrolFarmer(2),
    appointRegistrar(),
    live.openVerificationPage(),
  ]);
  const text = await waitForText(page, /Corn 2,000 bu/);
  const unseenId = await live.issueReceipt(account, "U-1");
  await Promise.all([
    commitAct("transfer", `--receipt=${unseenId}`, "--to=42"),
    commitAct("rekey", `--account=${account}`, `--new-key=${keys[0]}`),
  ]);
  assert.doesNotMatch(text, /hold|registrar/);
  await tapControl(page, "Refresh");
  await waitForText(
    page,
    /replace your keys.*On hold by order.*U-1.*passes to ACC-42-69/,
    "orders",
  );

  // More holds than the wallet searches precede the farmer's, and it finds those that it has seen.
  const otherIds = Array.from({ length: 40 }, (_, id) => id);
  const holdAct = commitAct("hold", `--receipt=${[...otherIds, ids[0]].join()}`);
  await fillForm(verification, { "receipt-number": "u–1", pledgee: String(account) });
  await verification.locator("#history").check();
  await verification.locator("#verify").click();
  const { tone, verdict, Holder } = await readResult(verification);
  assert.match(`${tone} ${verdict}`, /^warning On hold by order of the registrar.*no collateral/s);
  assert.equal(Holder, "The registrar (order)");
  await waitForText(
    verification,
    /transfer notice.*The registrar, order abababab….*due /,
    "page-hold",
  );
  const [download] = await Promise.all([
    verification.waitForEvent("download"),
    tapControl(verification, "Save the warehouse’s standing"),
  ]);
  const saved = await readFile(await download.path(), "utf8");
  const [holding] = listHoldings(live.client.verifier.verifyBatchProof(saved, [unseenId]));
  assert.equal(holding?.site.limits.is_active, true);
  await holdAct;
  await tapControl(page, "Refresh");
  await waitForText(page, /Corn 1,000 bu.*Until the registrar lifts the hold.*passes to ACC-42-69/);
  await page.goto(`${live.WALLET_URL}#sell/${ids[0]}`);
  await waitForText(page, /cannot change this receipt now. On hold/);

  // A new phone has seen neither receipt.
  const phone = await live.openPhone();
  await tapControl(phone, "I have a recovery sheet");
  await live.fillFields(phone, {
    "Account number": formatAccountId(account),
    "Recovery code": code,
  });
  await tapControl(phone, "Check the code");
  await tapControl(phone, "Move my account");
  await waitForText(phone, /✓ Done/);
  await tapControl(phone, "Finish");
  const incomplete = await waitForText(phone, /Corn 1,000 bu.*may lack grain on hold/, "holds");
  assert.doesNotMatch(incomplete, /On hold by order/);
  await tapControl(phone, "Search all holds");
  await waitForText(
    phone,
    /Until the registrar lifts.*passes to ACC-42-69.*were searched/,
    "holds-all",
  );
  await tapControl(phone, "Refresh");
  await waitForText(phone, /Until the registrar lifts.*passes to ACC-42-69.*may lack/);
});
