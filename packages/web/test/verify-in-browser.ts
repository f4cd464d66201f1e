/**
 * Verifies a receipt in a built page and prints the result as JSON, for the end-to-end tests.
 * Usage: verify-in-browser.ts PAGE_FILE FIELD=VALUE... [file=PROOF_FILE] [clock_error_ms=MS]
 */

import { pathToFileURL } from "node:url";

import { PHONE, fillForm, launchBrowser, readResult } from "./browser.js";

const [pageFile = "", ...assignments] = process.argv.slice(2);
const browser = await launchBrowser();
try {
  const page = await browser.newPage(PHONE);
  const { file, clock_error_ms, ...fields } = Object.fromEntries(
    new URLSearchParams(assignments.join("&")),
  );
  if (clock_error_ms) await page.clock.setSystemTime(Date.now() + Number(clock_error_ms));
  await page.goto(pathToFileURL(pageFile).href);
  await fillForm(page, fields);
  await (file ? page.locator("#proof-file").setInputFiles(file) : page.locator("#verify").click());
  const result = await readResult(page);
  if (!clock_error_ms) await page.locator("#checkpoints li").first().waitFor();
  await page.locator("#check-operators").click();
  await page.locator("#operators li[data-tone=valid]").first().waitFor();
  console.log(JSON.stringify(result));
} finally {
  await browser.close();
}
