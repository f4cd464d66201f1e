/** Live checkpoints, which are verified, and operator health, which is not. */

import { type Checkpoint, type Client, PERIOD_MS, fetchJson } from "vidalia-client";

import { formatAge, formatTime, getPeriodEnd } from "./descriptions.js";
import { createElement, getElement, setText } from "./dom.js";
import { getCurrentTimeMs, recordLivePeriod } from "./time.js";

const SHOWN_CHECKPOINT_COUNT = 5;
/** A registry that signs on time shows this page a new period sooner. */
const MAX_PAUSE_MS = 5_000;
const STATUS_INTERVAL_MS = 500;
const HEALTH_TIMEOUT_MS = 5_000;
const HEALTH_TONES = { signing: "valid", "not signing": "warning", "no answer": "invalid" };

/** Runs `task` while the page is visible, with `intervalMs` between runs. */
async function repeatTask(intervalMs: number, task: () => void | Promise<void>): Promise<never> {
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

function showCheckpointStatus(isCurrent: boolean, pauseMs: number): void {
  getElement("checkpoint-tag").className = `tag ${isCurrent ? "proved" : "unproved"}`;
  setText("checkpoint-tag", isCurrent ? "Verified here" : "Not current");
  setText(
    "checkpoint-status",
    isCurrent
      ? "Time, period and state root of the latest group signatures."
      : `No new checkpoint for ${formatAge(pauseMs)}. The registry has stopped signing, or this device has no connection or a wrong clock.`,
  );
}

/** Calls `handleTransition` when checkpoints stop or resume. */
function watchCheckpoints(client: Client, handleTransition: () => void): void {
  let checkpoints: Checkpoint[] = [];
  let [progressAtMs, wasCurrent] = [performance.now(), true];
  void repeatTask(PERIOD_MS * 0.75, async () => {
    // The status below reports a failure, and sooner.
    const latest = await client.fetchCheckpoint().catch(() => undefined);
    if (!latest) return;
    recordLivePeriod(latest.period);
    if (latest.period !== checkpoints[0]?.period) progressAtMs = performance.now();
    const earlier = checkpoints.filter(({ period }) => period < latest.period);
    checkpoints = [latest, ...earlier].slice(0, SHOWN_CHECKPOINT_COUNT);
    getElement("checkpoints").replaceChildren(...checkpoints.map(createCheckpointRow));
  });
  void repeatTask(STATUS_INTERVAL_MS, () => {
    const pauseMs = performance.now() - progressAtMs;
    const isCurrent = pauseMs <= MAX_PAUSE_MS;
    if (checkpoints.length > 0 || !isCurrent) showCheckpointStatus(isCurrent, pauseMs);
    if (isCurrent !== wasCurrent) handleTransition();
    wasCurrent = isCurrent;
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
  watchCheckpoints(client, () => {
    if (getElement("operators").hasChildNodes()) void showOperators(client);
  });
  getElement("check-operators").addEventListener("click", () => void showOperators(client));
}
