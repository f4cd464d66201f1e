/**
 * Verifies a receipt in a built page and prints the result as JSON, for the end-to-end tests.
 * Usage: verify-in-browser.ts PAGE_FILE FIELD=VALUE...
 */

import { pathToFileURL } from "node:url";

import { PHONE, fillForm, launchBrowser, readResult } from "./browser.js";

const [pageFile = "", ...assignments] = process.argv.slice(2);
const browser = await launchBrowser();
try {
  const page = await browser.newPage(PHONE);
  await page.goto(pathToFileURL(pageFile).href);
  await fillForm(page, Object.fromEntries(new URLSearchParams(assignments.join("&"))));
  await page.locator("#verify").click();
  const result = await readResult(page);
  await page.locator("#checkpoints li").first().waitFor();
  await page.locator("#check-operators").click();
  await page.locator("#operators li[data-tone=valid]").first().waitFor();
  console.log(JSON.stringify(result));
} finally {
  await browser.close();
}
