/**
 * Drives the wallet in Chromium against a devnet. `end-to-end/test_wallet.py` sets VIDALIA_BINARY,
 * DEVNET_DIRECTORY and WALLET_FILE. With SCREENSHOT_DIRECTORY, the tests save their screens there.
 */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";

import type { BrowserContext, Page } from "playwright-core";
import { AccountKey, Client, formatAccountId } from "vidalia-client";

import { bundlePage } from "../../build/bundles.js";
import { renderPage } from "../../build/page.js";
import { PHONE, launchBrowser } from "../browser.js";

/** Longer than two timeouts of the wallet's client and the lifetime of a request. */
const STEP_TIMEOUT_MS = 60_000;
const { VIDALIA_BINARY = "", DEVNET_DIRECTORY = "", WALLET_FILE = "" } = process.env;
const REGISTRY_FILE = join(DEVNET_DIRECTORY, "registry.json");
const registryText = await readFile(REGISTRY_FILE, "utf8");

export const { operators } = JSON.parse(registryText) as {
  operators: { api_url: string; pid: number; config_file: string }[];
};
export const client = new Client(registryText);
export const directory = await mkdtemp(join(tmpdir(), "vidalia-wallet-"));
const CAMERA_FILE = join(directory, "camera.y4m");
const CAMERA_PIXELS = 480;
export const SUBMISSION_URL = /\/v1\/requests\/batch/;

const html = await readFile(WALLET_FILE);
const server = createServer((_, response) =>
  response.setHeader("content-type", "text/html").end(html),
);
await once(server.listen(0, "127.0.0.1"), "listening");
export const WALLET_URL = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
export const browser = await launchBrowser([
  "--use-fake-device-for-media-stream",
  `--use-file-for-fake-video-capture=${CAMERA_FILE}`,
]);
const pageErrors: string[] = [];
after(async () => {
  await browser.close();
  server.close();
  await rm(directory, { recursive: true });
  assert.deepEqual(pageErrors, []);
});

export function createPath(suffix: string): string {
  return join(directory, randomUUID() + suffix);
}

export async function writeKeyFile(account: number): Promise<string> {
  const path = createPath(".key");
  const options = [`--directory=${DEVNET_DIRECTORY}`, `--account=${account}`, `--output=${path}`];
  await promisify(execFile)(VIDALIA_BINARY, ["devnet-key", ...options]);
  return path;
}

export async function readKey(account: number): Promise<AccountKey> {
  return AccountKey.parseFile(await readFile(await writeKeyFile(account), "utf8"));
}

/** Runs `vidalia`, and returns its JSON. */
export async function runProgram(...words: string[]) {
  const { stdout } = await promisify(execFile)(VIDALIA_BINARY, [...words, "--json"]);
  return JSON.parse(stdout) as Record<string, unknown>;
}

/** Like `runProgram`, with the registry file and the key of the devnet's `account`. */
export async function runCommand(account: number | undefined, ...words: string[]) {
  const key = account === undefined ? [] : [`--key=${await writeKeyFile(account)}`];
  return runProgram(...words, ...key, `--registry=${REGISTRY_FILE}`);
}

/** Proposes the change in `words`, and approves it with a quorum of operators. */
export async function approveChange(...words: string[]): Promise<void> {
  for (const [index, verb] of ["propose", "approve", "approve"].entries()) {
    const config = `--config=${operators[index]?.config_file}`;
    words = [(await runProgram("governance", verb, config, ...words)).id as string];
  }
}

export async function openVerificationPage(): Promise<Page> {
  const path = createPath(".html");
  await writeFile(path, renderPage(await bundlePage("verification"), registryText));
  const page = await openPhone();
  await page.goto(pathToFileURL(path).href);
  return page;
}

export async function openTab(context: BrowserContext, url = WALLET_URL): Promise<Page> {
  const page = await context.newPage();
  page.on("pageerror", (error) => pageErrors.push(String(error)));
  page.on("console", (message) => {
    if (/Content Security Policy|Trusted/.test(message.text())) pageErrors.push(message.text());
  });
  await page.goto(url);
  return page;
}

/** Opens the wallet on a new phone. */
export async function openPhone(): Promise<Page> {
  const context = await browser.newContext({ ...PHONE, permissions: ["camera"] });
  context.setDefaultTimeout(STEP_TIMEOUT_MS);
  return openTab(context);
}

export async function tapControl(page: Page, name: string | RegExp): Promise<void> {
  const options = { name, exact: true };
  const control = page.getByRole("button", options).or(page.getByRole("link", options));
  await control.click().catch(async (cause: unknown) => {
    const text = await page.locator("main").innerText();
    throw new Error(`cannot tap ${String(name)} in: ${text}`, { cause });
  });
}

export async function fillFields(page: Page, fields: Record<string, string>): Promise<void> {
  for (const [label, value] of Object.entries(fields))
    await page.getByLabel(label, { exact: true }).fill(value);
}

/** Waits until the screen matches `expected`, checks that it fits the phone, and returns its text. */
export async function waitForText(page: Page, expected: RegExp, screenshotName?: string) {
  const [screen, deadlineMs] = [page.locator("main"), Date.now() + STEP_TIMEOUT_MS];
  let text = "";
  while (!expected.test(text)) {
    assert.ok(Date.now() < deadlineMs, `expected ${String(expected)}, got: ${text}`);
    await page.waitForTimeout(25);
    text = (await screen.innerText()).replace(/\s+/g, " ");
  }
  const width = await page.evaluate(() => document.documentElement.scrollWidth);
  assert.ok(width <= PHONE.viewport.width, `${width} px wide: ${text}`);
  const { SCREENSHOT_DIRECTORY } = process.env;
  if (SCREENSHOT_DIRECTORY && screenshotName)
    await page.screenshot({
      path: join(SCREENSHOT_DIRECTORY, `${screenshotName}.png`),
      fullPage: true,
    });
  return text;
}

/** Creates a farmer's wallet, and returns its recovery code and the keys of its enrolment link. */
export async function createWallet(page: Page) {
  await tapControl(page, "Create my wallet");
  const code = await confirmSheet(page);
  return { code, ...(await readEnrolment(page)) };
}

export async function readEnrolment(page: Page) {
  const link = await page.getByLabel("Enrolment link").inputValue();
  const [, key = "", recovery_key = ""] = /#enrol\/(\w+)\.(\w+)/.exec(link) ?? [];
  return { link, keys: { key, recovery_key } };
}

export async function openAccount(keys: { key: string; recovery_key: string | null }) {
  const request = await client.signOperations(await readKey(0), [{ open_account: keys }]);
  return (await client.submitRequest(request)).result.first_account;
}

export async function enterAccount(page: Page, account: number): Promise<void> {
  await fillFields(page, { "Account number": formatAccountId(account) });
  await tapControl(page, "Check my account");
}

/** Confirms the shown recovery sheet, and returns its code. */
export async function confirmSheet(page: Page): Promise<string> {
  const code = await page.locator(".recovery-code").innerText();
  await tapControl(page, "I have it on paper");
  await fillFields(page, { "Recovery code": code.toLowerCase().replaceAll("-", " ") });
  await tapControl(page, "Confirm the code");
  return code;
}

/** Issues 1,000 bushels of corn. */
export async function issueReceipt(holder: number, number = randomUUID().slice(0, 8)) {
  const ticket = [`--receipt-number=${number}`, `--holder=${holder}`, "--commodity=corn"];
  const report = await runCommand(0, "issue", ...ticket, "--grade=US No. 2", "--quantity=1000bu");
  return report.receipt as number;
}

/** Returns an enrolled farmer's phone, with `receiptCount` receipts of `issueReceipt`. */
export async function enrolFarmer(receiptCount: number) {
  const page = await openPhone();
  const { keys, code } = await createWallet(page);
  const account = await openAccount(keys);
  await enterAccount(page, account);
  const ids = await Promise.all(Array.from({ length: receiptCount }, () => issueReceipt(account)));
  await tapControl(page, "It is on my sheet");
  await waitForText(page, /My grain/);
  return { page, account, code, ids };
}

/** Opens the review of a sale of `amount` bushels to account 42. */
export async function reviewSale(page: Page, id: number | undefined, amount = ""): Promise<void> {
  await page.goto(`${WALLET_URL}#sell/${id}`);
  await fillFields(page, { "Amount in bushels": amount, "Buyer’s account": "ACC-42-69" });
  await tapControl(page, "Review");
  await waitForText(page, /Before you confirm/);
}

/** Returns a set that collects the distinct requests which any tab of `context` sends. */
export function watchRequests(context: BrowserContext): Set<string> {
  const encodings = new Set<string>();
  context.on("request", (call) => {
    if (!SUBMISSION_URL.test(call.url())) return;
    for (const encoding of (call.postDataJSON() as { requests: string[] }).requests)
      encodings.add(encoding);
  });
  return encodings;
}

export async function fetchReceipt(id: number | undefined) {
  const { proof } = await client.fetchBlockProof([id ?? assert.fail("no id")]);
  return proof.pages[0]?.receipts[0] ?? assert.fail("no receipt");
}

/** Returns a clerk's phone, whose key is a delegate of the warehouse with the further `options`. */
export async function enrolClerk(...options: string[]) {
  const page = await openPhone();
  await tapControl(page, "I am a warehouse clerk");
  const key = await page.getByLabel("Delegate key", { exact: true }).inputValue();
  await waitForText(page, /Set up a clerk/, "clerk-setup");
  const delegate = [`--delegate-key=${key}`, "--operations=issue,open-account", ...options];
  await runCommand(0, "delegate", "add", ...delegate);
  await fillFields(page, { "Warehouse account": "ACC-0-98" });
  await tapControl(page, "Check my key");
  await waitForText(page, /Issue a scale ticket/, "clerk-home");
  return { page, key };
}

/** Fills the ticket form for corn, and asks for its review. */
export async function enterTicket(page: Page, number: string, holder: number, amount = "1,200.5") {
  await page.goto(`${WALLET_URL}#`);
  await tapControl(page, "Issue a scale ticket");
  await fillFields(page, {
    "Farmer’s account": formatAccountId(holder),
    "Ticket number": number,
    Grade: "US No. 2",
    "Net amount": amount,
  });
  await waitForText(page, /Net amount/, "ticket-form");
  await tapControl(page, "Review");
}

export async function selectFile(page: Page, buttonName: string, path: string): Promise<void> {
  const [chooser] = await Promise.all([
    page.waitForEvent("filechooser"),
    tapControl(page, buttonName),
  ]);
  await chooser.setFiles(path);
}

export async function draftDeal(...words: string[]): Promise<string> {
  const path = createPath(".json");
  await runCommand(undefined, "deal", "draft", `--output=${path}`, ...words);
  return path;
}

export async function openDeal(page: Page, path: string): Promise<void> {
  await page.goto(`${WALLET_URL}#deals`);
  await selectFile(page, "Open a deal file", path);
}

export async function saveDeal(page: Page, path: string): Promise<void> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    tapControl(page, "Save the signed file"),
  ]);
  await download.saveAs(path);
}

/** Makes every camera of the browser see the QR code of `page`, slightly turned. */
export async function pointCamera(page: Page): Promise<void> {
  const luma = await page.locator(".qr").evaluate((image: HTMLImageElement, size) => {
    const context = new OffscreenCanvas(size, size).getContext("2d");
    context?.rotate(0.1);
    context?.drawImage(image, 60, 10, 0.8 * size, 0.8 * size);
    const pixels = context?.getImageData(0, 0, size, size).data ?? [];
    return Array.from(pixels).filter((_, index) => index % 4 === 0);
  }, CAMERA_PIXELS);
  const header = `YUV4MPEG2 W${CAMERA_PIXELS} H${CAMERA_PIXELS} F10:1 Ip A1:1 C420jpeg\nFRAME\n`;
  await writeFile(CAMERA_FILE, [header, Buffer.from(luma), Buffer.alloc(luma.length / 2, 128)]);
}
