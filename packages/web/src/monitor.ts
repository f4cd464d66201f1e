/** Live checkpoints, which are verified, and operator health, which is not. */

import { type Checkpoint, type Client, PERIOD_MS, fetchJson } from "vidalia-client";

import { formatTime, getPeriodEnd } from "./descriptions.js";
import { createElement, getElement, setText } from "./dom.js";
import { getCurrentTimeMs, recordLivePeriod } from "./time.js";

const SHOWN_CHECKPOINT_COUNT = 5;
const HEALTH_TIMEOUT_MS = 5_000;
const HEALTH_TONES = { signing: "valid", "not signing": "warning", "no answer": "invalid" };

/** Runs `task` while the page is visible, with `intervalMs` between runs. */
async function repeatTask(intervalMs: number, task: () => Promise<void>): Promise<never> {
  for (;;) {
    if (!document.hidden) await task();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function createCheckpointRow({ period, root }: Checkpoint): HTMLElement {
  const time = createElement("span", getPeriodEnd(period).toLocaleTimeString());
  return createElement(
    "li",
    time,
    createElement("span", String(period)),
    createElement("code", `${root.slice(0, 8)}…`),
  );
}

function watchCheckpoints(client: Client): void {
  let checkpoints: Checkpoint[] = [];
  void repeatTask(PERIOD_MS * 0.75, async () => {
    try {
      const latest = await client.fetchCheckpoint();
      recordLivePeriod(latest.period);
      const earlier = checkpoints.filter(({ period }) => period < latest.period);
      checkpoints = [latest, ...earlier].slice(0, SHOWN_CHECKPOINT_COUNT);
      getElement("checkpoints").replaceChildren(...checkpoints.map(createCheckpointRow));
      setText("checkpoint-status", "Time, period and state root of the latest group signatures.");
    } catch (error) {
      setText("checkpoint-status", `No current checkpoint: ${(error as Error).message}`);
    }
  });
}

async function fetchHealth(apiUrl: string): Promise<keyof typeof HEALTH_TONES> {
  try {
    const status = await fetchJson(`${apiUrl}/v1/status`, AbortSignal.timeout(HEALTH_TIMEOUT_MS));
    return (status as { signing?: unknown }).signing === true ? "signing" : "not signing";
  } catch {
    return "no answer";
  }
}

/** Opens a connection to every operator, so it runs only on request. */
async function showOperators(client: Client): Promise<void> {
  const { operators } = client.registry;
  setText("operator-summary", "Checking…");
  const healths = await Promise.all(
    operators.map(async ({ api_url }) => ({ api_url, health: await fetchHealth(api_url) })),
  );
  const rows = healths.map(({ api_url, health }) => {
    const row = createElement("li", createElement("strong", new URL(api_url).host), health);
    row.dataset.tone = HEALTH_TONES[health];
    return row;
  });
  getElement("operators").replaceChildren(...rows);
  const signingCount = healths.filter(({ health }) => health === "signing").length;
  const time = formatTime(new Date(getCurrentTimeMs()));
  setText("operator-summary", `${signingCount} of ${operators.length} signing as of ${time}.`);
}

export function startMonitor(client: Client): void {
  watchCheckpoints(client);
  getElement("check-operators").addEventListener("click", () => void showOperators(client));
}
