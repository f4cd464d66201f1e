/**
 * A worker of `vidalia-testbed https`. The page cannot write, so each of its jobs loads it from a file
 * in a new browser profile and verifies a live proof of a receipt.
 * Usage: cold-jobs.ts REGISTRY_FILE
 */

import { X509Certificate, createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";

import type { Page } from "playwright-core";

import { bundlePage } from "../build/bundles.js";
import { renderPage } from "../build/page.js";
import { PHONE, launchBrowser } from "./browser.js";

interface Job {
  id: number;
  account: number;
  receipt: number;
}

const registryFile = process.argv[2] ?? "";
const pageFile = join(dirname(registryFile), `page-${process.pid}.html`);
const bundle = await bundlePage("verification");
await writeFile(pageFile, renderPage(bundle, await readFile(registryFile, "utf8"), "Benchmark"));
const { publicKey } = new X509Certificate(
  await readFile(join(dirname(registryFile), "fullchain.pem")),
);
const keyHash = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
const browser = await launchBrowser([
  `--ignore-certificate-errors-spki-list=${keyHash.digest("base64")}`,
]);

/** Runs in the page, because each step that the browser's driver takes would add to the latency. */
function verifyReceipt({ account, receipt }: Job): Promise<string | null> {
  (document.getElementById("receipt") as HTMLInputElement).value = String(receipt);
  (document.getElementById("holder") as HTMLInputElement).value = String(account);
  return new Promise((resolve) => {
    new MutationObserver(() => {
      const result = document.querySelector<HTMLElement>(
        "#result[data-tone]:not([data-tone=pending])",
      );
      if (result) resolve(result.dataset.tone === "valid" ? null : result.innerText);
    }).observe(document.body, { subtree: true, attributeFilter: ["data-tone"] });
    document.getElementById("verify")?.click();
  });
}

async function runJob(blankPage: Promise<Page>, job: Job): Promise<void> {
  const page = await blankPage;
  const error = await page
    .goto(pathToFileURL(pageFile).href)
    .then(() => page.evaluate(verifyReceipt, job))
    .catch(String);
  console.log(JSON.stringify({ id: job.id, error }));
  await page.close();
}

let blankPage = browser.newPage(PHONE);
await blankPage;
console.log("ready");
const jobs: Promise<void>[] = [];
for await (const line of createInterface(process.stdin)) {
  jobs.push(runJob(blankPage, JSON.parse(line) as Job));
  blankPage = browser.newPage(PHONE);
}
await Promise.all([...jobs, blankPage]);
await browser.close();
