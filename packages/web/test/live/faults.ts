/** The wallet with lost answers, reloads, two tabs, wrong clocks, and operators that stop or lie. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { describe, test } from "node:test";
import { pathToFileURL } from "node:url";

import type { Route } from "playwright-core";

import * as live from "./harness.js";
import { SUBMISSION_URL, reviewSale, tapControl, waitForText } from "./harness.js";

const SOLD = /✓ Done.*100 bu of corn Held by ACC-42-69.*900 bu of corn Held by you/;

/** Forwards the call of `route`, and answers with `edit` of the real answer. */
async function editAnswer(route: Route, edit: (text: string) => string | undefined): Promise<void> {
  try {
    const response = await route.fetch();
    const body = edit(await response.text());
    await (body === undefined ? route.abort() : route.fulfill({ response, body }));
  } catch {
    // The page has abandoned the call.
  }
}

async function resolveLostAnswer(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(2);
  const [context, sent] = [page.context(), live.watchRequests(page.context())];
  const other = await live.openTab(context);
  await Promise.all([reviewSale(page, ids[0], "100"), reviewSale(other, ids[1], "100")]);
  await context.route(/\/v1\/requests\//, (route) => editAnswer(route, () => undefined));
  await tapControl(page, "Confirm");
  while ((await live.fetchReceipt(ids[0])).status === "active");
  await page.close();
  await tapControl(other, "Confirm");
  await waitForText(other, /earlier request has no known outcome/, "blocked");
  await context.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(await live.openTab(context), SOLD);
  assert.deepEqual([sent.size, (await live.fetchReceipt(ids[1])).version], [1, 0]);
}

async function expireUnsentRequest(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  const [context, sent] = [page.context(), live.watchRequests(page.context())];
  await reviewSale(page, ids[0], "100");
  await context.route(SUBMISSION_URL, (route) => route.abort());
  await tapControl(page, "Confirm");
  await waitForText(page, /Asking the registry/);
  // A request expires after 20 s, and nothing may call it failed while no operator answers.
  await page.waitForTimeout(21_000);
  await waitForText(page, /Outcome not known/, "unknown");
  await context.unrouteAll();
  await page.reload();
  await waitForText(
    page,
    /Not done.*can never happen now.*1,000 bu of corn Held by you/,
    "expired",
  );
  assert.equal(sent.size, 1);
  await reviewSale(page, ids[0], "100");
  await tapControl(page, "Confirm");
  await waitForText(page, SOLD);
}

/** To the wallet, this equals a history that every operator has pruned. */
async function continueAfterUnknownOutcome(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  const [context, sent] = [page.context(), live.watchRequests(page.context())];
  await reviewSale(page, ids[0], "100");
  await context.route(/\/v1\/requests\//, (route) => editAnswer(route, () => undefined));
  await tapControl(page, "Confirm");
  await waitForText(page, /Outcome not known The request has expired.*Split into new receipts/);
  await tapControl(page, "Finish");
  await waitForText(page, /Corn 900 bu/);
  await context.unrouteAll({ behavior: "ignoreErrors" });
  await tapControl(page, "Activity");
  await tapControl(page, /Sale of 100 bu.*Outcome not known/);
  await waitForText(page, SOLD);
  assert.equal(sent.size, 1);
}

async function confirmRepeatedly(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  const [context, sent] = [page.context(), live.watchRequests(page.context())];
  const [second, third] = [await live.openTab(context), await live.openTab(context)];
  await Promise.all([page, second, third].map((tab) => reviewSale(tab, ids[0], "100")));
  const buttons = [page, second].map((tab) =>
    tab.locator("button:enabled", { hasText: "Confirm" }),
  );
  await Promise.all(buttons.map((button) => button.waitFor()));
  await Promise.all(
    buttons.map((button) =>
      button.evaluate((element: HTMLElement) => [0, 1].forEach(() => element.click())),
    ),
  );
  await Promise.all([waitForText(page, SOLD), waitForText(second, SOLD)]);
  await tapControl(third, "Confirm");
  await waitForText(third, SOLD);
  assert.equal(sent.size, 1);
}

async function sendNothingUnstored(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  const sent = live.watchRequests(page.context());
  await reviewSale(page, ids[0]);
  await page.evaluate(`{
    const add = IDBObjectStore.prototype.add;
    IDBObjectStore.prototype.add = function (value) {
      const request = add.call(this, value);
      request.addEventListener("success", () => this.transaction.abort());
      return request;
    };
  }`);
  await tapControl(page, "Confirm");
  await waitForText(page, /This did not work/);
  assert.deepEqual([sent.size, (await live.fetchReceipt(ids[0])).version], [0, 0]);
  // An outcome is shown although the disk fails after the request was sent.
  await page.reload();
  await reviewSale(page, ids[0], "100");
  await page.evaluate(
    "void (IDBObjectStore.prototype.put = () => { throw new Error('disk full'); })",
  );
  await tapControl(page, "Confirm");
  await waitForText(page, SOLD);
}

/** Each lie is told by the first operator that is asked on its route, which is one fault at a time. */
async function ignoreLies(): Promise<void> {
  const [{ page, ids }, clerk] = await Promise.all([live.enrolFarmer(2), live.enrolClerk()]);
  let firstProof: string | undefined;
  const lies: Record<string, (text: string) => string> = {
    "/v1/proofs/block": (text) => (firstProof ??= text),
    "/v1/proofs/batch": (text) => text.replaceAll('"quantity":5600000', '"quantity":9600000'),
    "/portfolio": (text) => text.replace(/"receipts":\[\d+,/, '"receipts":['),
    "/v1/requests/batch": (text) => text.replace('"committed"', '"not_holder"'),
    "/numbers": (text) => text.replace(/"serials":\[\d+\]/, '"serials":[]'),
  };
  const toldPaths = new Set<string>();
  for (const [path, edit] of Object.entries(lies)) {
    let liar: string | undefined;
    const handleCall = (route: Route) => {
      const { origin } = new URL(route.request().url());
      if ((liar ??= origin) !== origin) return route.continue();
      return editAnswer(route, (text) => {
        const edited = edit(text);
        if (edited !== text) toldPaths.add(path);
        return edited;
      });
    };
    await (path === "/numbers" ? clerk.page : page).route(
      (url) => url.pathname.endsWith(path),
      handleCall,
    );
  }
  // A reload forgets which operators have lied.
  for (let count = 0; count < 40 && !toldPaths.has("/v1/proofs/block"); count++) {
    await page.goto(`${live.WALLET_URL}#receipt/${ids[0]}`);
    await page.reload();
    await waitForText(page, /Held by you/);
  }
  await reviewSale(page, ids[0], "100");
  await page.goto(live.WALLET_URL);
  await waitForText(page, /Corn 2,000 bu/);
  await reviewSale(page, ids[0], "100");
  await tapControl(page, "Confirm");
  await waitForText(page, SOLD);
  const number = randomUUID().slice(0, 8);
  await live.issueReceipt(42, number);
  await live.enterTicket(clerk.page, number, 42, "1000");
  await waitForText(clerk.page, /already issued/);
  assert.deepEqual([...toldPaths].sort(), Object.keys(lies).sort());
}

async function showNoForgedFact(): Promise<void> {
  const { page, account, ids } = await live.enrolFarmer(1);
  await reviewSale(page, ids[0]);
  await page.route(/\/v1\/proofs\/block/, (route) =>
    editAnswer(route, (text) => text.replace('"holder":42', `"holder":${account}`)),
  );
  await tapControl(page, "Confirm");
  assert.doesNotMatch(await waitForText(page, /✓ Done.*registry does not answer/), /Held by/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await tapControl(page, "Try again");
  await waitForText(page, /Held by ACC-42-69/);
}

async function sellWithWrongClock(errorMs: number): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  await page.addInitScript(`{ const now = Date.now; Date.now = () => now() + ${errorMs}; }`);
  // With a slow clock, the period seems to be a day ahead. That must not stop the failover.
  let silentOrigin: string | undefined;
  await page.route(/\/portfolio/, async (route) => {
    const { origin } = new URL(route.request().url());
    if ((silentOrigin ??= origin) !== origin) await route.continue();
  });
  await page.reload();
  await waitForText(page, /Corn 1,000 bu/);
  await reviewSale(page, ids[0], "100");
  await tapControl(page, "Confirm");
  await waitForText(page, SOLD);
}

async function sellOfflineWithFastClock(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  const [context, sent] = [page.context(), live.watchRequests(page.context())];
  await page.addInitScript("{ const now = Date.now; Date.now = () => now() + 180_000; }");
  await page.reload();
  await reviewSale(page, ids[0], "100");
  await context.setOffline(true);
  await tapControl(page, "Confirm");
  await page.waitForTimeout(6_000);
  await context.setOffline(false);
  // On a slow machine, the client's timeout ends first, and nothing is signed.
  if (!SOLD.test(await waitForText(page, new RegExp(`${SOLD.source}|registry does not answer`))))
    await tapControl(page, "Confirm");
  await waitForText(page, SOLD);
  assert.equal(sent.size, 1);
}

async function returnAfterSale(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  await reviewSale(page, ids[0], "100");
  await tapControl(page, "Confirm");
  await waitForText(page, SOLD);
  await page.goBack();
  await waitForText(page, /My grain.*Corn 900 bu/);
  await page.goto(`${live.WALLET_URL}#sell/${ids[0]}`);
  assert.doesNotMatch(await waitForText(page, /Split into new receipts/), /Try again/);
}

async function adviseEarly(): Promise<void> {
  const { page, ids } = await live.enrolFarmer(1);
  await reviewSale(page, ids[0]);
  await page.route(SUBMISSION_URL, (route) => route.abort());
  await tapControl(page, "Confirm");
  await waitForText(page, /Asking the registry/);
  // The timers of one page fire in the order of their deadlines.
  await page.evaluate("new Promise((resolve) => setTimeout(resolve, 3_100))");
  assert.match(await page.locator("main").innerText(), /Do not repeat it|Not done/);
}

void describe("wallet under faults", { concurrency: true }, () => {
  test("resolve a lost answer in a new tab, and send nothing else meanwhile", resolveLostAnswer);
  test("report a request that never arrived only after its expiry", expireUnsentRequest);
  test("continue after an outcome that nobody proves", continueAfterUnknownOutcome);
  test("send one request for double taps in three tabs", confirmRepeatedly);
  test("send no request that the disk has not stored", sendNothingUnstored);
  test("ignore replayed and altered answers", ignoreLies);
  test("show no fact if every operator forges it", showNoForgedFact);
  test("sell with a clock that is a day slow", () => sellWithWrongClock(-86_400_000));
  test("sell with a clock that is a day fast", () => sellWithWrongClock(86_400_000));
  test("sell across a lost connection with a fast clock", sellOfflineWithFastClock);
  test("advise against a repetition within seconds", adviseEarly);
  test("return to the list of grain after a sale", returnAfterSale);
  test("refuse to run from a file", async () => {
    const page = await live.openPhone();
    await page.goto(pathToFileURL(process.env.WALLET_FILE ?? "").href);
    await waitForText(page, /cannot start.*https/);
  });
});
