/** Opens the page against mock operators. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { type TestContext, after } from "node:test";

import type { Page } from "playwright-core";

import { BLOCK_PATH, serveBlockProof } from "../../javascript/test/mock-blocks.js";
import {
  type Behavior,
  refuseWith,
  respondWith,
  routeByPath,
  startOperators,
  startServer,
} from "../../javascript/test/mock-operators.js";
import { VECTORS, getDocument } from "../../javascript/test/vectors.js";
import { bundlePage } from "../build/bundles.js";
import { renderPage } from "../build/page.js";
import { PHONE, fillForm, launchBrowser, readResult } from "./browser.js";

export const PROOF = getDocument("pledged").text;
/** The last time at which the vectors' period is the current one. */
export const NOW_MS = VECTORS.now_ms - 501;
const bundle = await bundlePage("verification");
const browser = await launchBrowser();
after(() => browser.close());

export function serveDocument(name: string): Behavior {
  return respondWith(getDocument(name).text);
}

export const HONEST_ROUTES = {
  "/v1/status": respondWith(`{"signing":true,"unix_ms":${NOW_MS}}`),
  "/v1/checkpoints/latest": serveDocument("checkpoint"),
  "/v1/receipts/2/proof": respondWith(PROOF),
  [BLOCK_PATH]: serveBlockProof(),
  "/v1/sites/1/proof": serveDocument("site"),
};

/** Returns `count` operators, of which as many forge their proofs as can be faulty. */
export function listOperators(routes: Record<string, Behavior>, count = 4): Behavior[] {
  const serveForgery = respondWith(PROOF.replace('"holder":42', '"holder":43'));
  return Array.from({ length: count }, (_, index) =>
    3 * (index + 1) < count
      ? serveForgery
      : routeByPath({ "/v1/status": HONEST_ROUTES["/v1/status"], ...routes }),
  );
}

/** Opens the page on a phone whose clock is fixed at `deviceMs`. */
export async function openPage(
  context: TestContext,
  {
    isPinned = true,
    deviceMs = NOW_MS,
    script = bundle.script,
    mirrors = [] as Behavior[],
    behaviors = [...listOperators(HONEST_ROUTES).slice(0, 3), refuseWith("not_ready")],
  } = {},
) {
  const registry = {
    ...(await startOperators(context, behaviors)),
    mirrors: (await startOperators(context, mirrors)).operators,
  };
  const html = isPinned
    ? renderPage({ ...bundle, script }, JSON.stringify(registry), "Prairie </script> Registry")
    : renderPage(bundle);
  const page = await browser.newPage(PHONE);
  const errors: Error[] = [];
  page.on("pageerror", (error) => {
    // Firefox also reports a call that gets no response.
    if (!String(error).includes("CORS request did not succeed")) errors.push(error);
  });
  context.after(async () => {
    await page.close();
    assert.deepEqual(errors, []);
  });
  await page.clock.setFixedTime(deviceMs);
  await page.goto(await startServer(context, respondWith(html)));
  return { page, registry };
}

/** Returns `unixMs` as the value of a `datetime-local` input. */
export function formatInputTime(unixMs: number): string {
  return new Date(unixMs).toLocaleString("sv").replace(" ", "T");
}

export async function selectFile(page: Page, id: string, text: string): Promise<void> {
  const file = { name: "file.json", mimeType: "application/json", buffer: Buffer.from(text) };
  await page.locator(`#${id}`).setInputFiles(file);
}

export async function verifyFile(page: Page, text: string, fields: Record<string, string>) {
  await fillForm(
    page,
    fields.subject ? fields : { holder: "", pledgee: "", period: "", ...fields },
  );
  await selectFile(page, "proof-file", text);
  return readResult(page);
}

/** Presses the button that saves the shown proof, and returns the content of the file. */
export async function saveProof(page: Page): Promise<unknown> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.locator("#download").click(),
  ]);
  return JSON.parse(await readFile(await download.path(), "utf8"));
}
