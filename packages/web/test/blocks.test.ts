import assert from "node:assert/strict";
import { test } from "node:test";

import type { Page } from "playwright-core";

import {
  BLOCK_PATH,
  buildBlockProof,
  getBatchState,
  getPledgedState,
  serveBlockProof,
} from "../../javascript/test/mock-blocks.js";
import { type Behavior, respondWith } from "../../javascript/test/mock-operators.js";
import { getDocument } from "../../javascript/test/vectors.js";
import { fillForm, readResult } from "./browser.js";
import {
  HONEST_ROUTES,
  NOW_MS,
  listOperators,
  openPage,
  saveProof,
  serveDocument,
  verifyFile,
} from "./page.js";

const PLEDGED = getPledgedState();
const NEW_STATE = { ...PLEDGED, state: { ...PLEDGED.state, timestamp_ms: BigInt(NOW_MS) } };
const FIELDS = { receipt: "2", pledgee: "7" };
const YEAR_MS = 365 * 86_400_000;

async function fetchReceipt(page: Page, fields = FIELDS): Promise<Record<string, string>> {
  await fillForm(page, fields);
  await page.locator("#verify").click();
  return readResult(page);
}

for (const clockErrorMs of [-YEAR_MS, YEAR_MS]) {
  test(`confirm collateral through one operator with a clock error of ${clockErrorMs} ms`, async (context) => {
    const replay = respondWith(buildBlockProof(NEW_STATE, "6e".repeat(32)));
    const behaviors: Behavior[] = [replay, replay, () => null, ...listOperators(HONEST_ROUTES, 1)];
    const { page } = await openPage(context, { behaviors, deviceMs: NOW_MS + clockErrorMs });
    const result = await fetchReceipt(page);
    assert.deepEqual([result.tone, result.Block], ["valid", String(PLEDGED.state.height)]);
    assert.match(result["Verified at"] ?? "", /2027/);
    await page.clock.fastForward(31_000);
    await page.getByText("No longer current").waitFor();
  });
}

test("never show a saved block proof as current, however new it is", async (context) => {
  const { page } = await openPage(context);
  const [proof, other] = [
    buildBlockProof(NEW_STATE, "6e".repeat(32)),
    getDocument("suspended_site").text,
  ];
  for (const text of [proof, `[${other},${proof}]`]) {
    const result = await verifyFile(page, text, FIELDS);
    assert.match(
      `${result.tone} ${result.verdict}`,
      /^warning Authentic as of.*Pledged to you at that time/s,
    );
    assert.deepEqual([result.Age, result.Period], [undefined, undefined]);
  }
  await page.locator("#check-now").click();
  assert.equal((await readResult(page)).tone, "valid");
  for (const [text, fields, expected] of [
    [other, { ...FIELDS, receipt: "3" }, /warehouse was suspended/],
    [proof, { ...FIELDS, period: "900000000" }, /another period/],
    [proof, { receipt: "3" }, /another receipt/],
    [proof, { receipt: "2", holder: "7" }, /another holder/],
    [proof.replace('"pledgee":7', '"pledgee":8'), FIELDS, /altered or forged/],
    [getDocument("as_checkpoint").text, { receipt: "0" }, /not signed by this registry/],
  ] as const)
    assert.match((await verifyFile(page, text, fields)).verdict ?? "", expected);
});

const skip = process.env.FIREFOX && "Playwright reports no download of Firefox";
test(
  "save a live check as a checkpoint proof if that has the same record",
  { skip },
  async (context) => {
    const batch = { "/v1/proofs/batch": serveDocument("suspended_collateral") };
    const routes = {
      ...batch,
      [BLOCK_PATH]: serveBlockProof(getBatchState("suspended_collateral")),
    };
    const { page } = await openPage(context, { behaviors: listOperators(routes) });
    const { verdict = "" } = await fetchReceipt(page, { ...FIELDS, receipt: "3" });
    assert.match(verdict, /^Pledged to you, at a suspended warehouse/);
    assert.deepEqual(await saveProof(page), JSON.parse(getDocument("suspended_collateral").text));

    const changed = { ...HONEST_ROUTES, "/v1/proofs/batch": serveDocument("split_collateral") };
    const second = (await openPage(context, { behaviors: listOperators(changed) })).page;
    await fetchReceipt(second);
    assert.ok("nonce_proof" in ((await saveProof(second)) as object));
    await second.getByText("is a block proof").waitFor();
  },
);
