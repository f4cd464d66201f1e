/** Prints the time from the tap on Confirm to the verdict and to the facts, for `docs/performance.md`. */

import { test } from "node:test";

import * as live from "./harness.js";

const SALE_COUNT = 20;
const MEASUREMENT = `new Promise((resolve) => {
  const [screen, startMs] = [document.querySelector("main"), performance.now()];
  let verdictMs;
  new MutationObserver(() => {
    if (screen.textContent.includes("✓ Done")) verdictMs ??= performance.now() - startMs;
    if (screen.textContent.includes("Held by")) resolve([verdictMs, performance.now() - startMs]);
  }).observe(screen, { childList: true, subtree: true });
  screen.querySelector("button").click();
})`;

function formatRange(timesMs: number[]): string {
  const sorted = timesMs.map(Math.round).sort((left, right) => left - right);
  return `median ${sorted[sorted.length >> 1]} ms (${sorted[0]} to ${sorted.at(-1)})`;
}

test("measure sales", async () => {
  const { page, account } = await live.enrolFarmer(0);
  const session = await page.context().newCDPSession(page);
  for (const [latency, rate] of [
    [0, 1],
    [100, 4],
  ] as const) {
    const link = { offline: false, latency, downloadThroughput: -1, uploadThroughput: -1 };
    await session.send("Network.emulateNetworkConditions", link);
    await session.send("Emulation.setCPUThrottlingRate", { rate });
    const samples: [number, number][] = [];
    while (samples.length < SALE_COUNT) {
      const id = await live.issueReceipt(account);
      // Each sale is the first of its page, as a farmer's usually is.
      await page.goto("about:blank");
      await live.reviewSale(page, id);
      await page.locator("button:enabled", { hasText: "Confirm" }).waitFor();
      samples.push(await page.evaluate(MEASUREMENT));
    }
    const [verdict, facts] = [0, 1].map((index) =>
      formatRange(samples.map((item) => item[index] ?? 0)),
    );
    console.log(
      `round trip ${latency} ms, CPU ${rate}x slower: verdict ${verdict}, facts ${facts}`,
    );
  }
});
