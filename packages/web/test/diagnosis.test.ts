import assert from "node:assert/strict";
import { test } from "node:test";

import { BLOCK_PATH } from "../../javascript/test/mock-blocks.js";
import { type Behavior, refuseWith, respondWith } from "../../javascript/test/mock-operators.js";
import { getDocument } from "../../javascript/test/vectors.js";
import { fillForm, readResult } from "./browser.js";
import { HONEST_ROUTES, NOW_MS, listOperators, openPage } from "./page.js";

const LATER_MS = NOW_MS + 600_000;
const WITHOUT_PROOF = {
  ...HONEST_ROUTES,
  [BLOCK_PATH]: respondWith("null"),
  "/v1/receipts/2/title": refuseWith("not_signed"),
};
const FOREIGN_CHECKPOINT = getDocument("checkpoint").text.replace("900000000", "899999999");

const OUTAGES: [title: string, behaviors: Behavior[], deviceMs: number][] = [
  ["No connection to the registry", Array<Behavior>(4).fill(() => null), NOW_MS],
  [
    "This device reaches too few operators",
    [...listOperators(HONEST_ROUTES, 1), ...Array<Behavior>(3).fill(() => null)],
    NOW_MS,
  ],
  ["This device’s clock is 10 min fast", listOperators(WITHOUT_PROOF), LATER_MS],
  [
    "The registry is not signing",
    listOperators({ ...WITHOUT_PROOF, "/v1/status": respondWith(`{"unix_ms":${LATER_MS}}`) }),
    LATER_MS,
  ],
  [
    "This page has the key of another registry",
    listOperators({ ...WITHOUT_PROOF, "/v1/checkpoints/latest": respondWith(FOREIGN_CHECKPOINT) }),
    NOW_MS,
  ],
];

/** These do not affect a read by nonce, which a check without the history is. */
const CHECKPOINT_OUTAGES = /too few operators|clock/;

for (const [title, behaviors, deviceMs] of OUTAGES) {
  test(`name the cause: ${title}`, async (context) => {
    const { page } = await openPage(context, { behaviors });
    await page.clock.setFixedTime(deviceMs);
    await fillForm(page, { receipt: "2" });
    await page.locator("#history").setChecked(CHECKPOINT_OUTAGES.test(title));
    await page.locator("#verify").click();
    const { tone, verdict } = await readResult(page);
    assert.deepEqual([tone, verdict?.split("\n")[0]], ["warning", title]);
  });
}
