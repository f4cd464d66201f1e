/** Finds out why no proof arrives. The result rests on the operators' statements. */

import { type Client, VerifyError, fetchJson, getAgeMs } from "vidalia-client";

import { type Verdict, formatAge, formatTime, getPeriodEnd } from "./descriptions.js";

const PROBE_TIMEOUT_MS = 2_000;
/** A faster clock noticeably delays a live read. A slow one does not. */
const MAX_CLOCK_LEAD_MS = 3_000;
/** A registry that signs on time always has a younger checkpoint. */
const MAX_SIGNING_PAUSE_MS = 4_000;

interface Probe {
  /** The device's time minus the operator's. */
  readonly leadMs: number;
  /** The device's time when the checkpoint arrived. A silent operator must not age it. */
  readonly receivedAtMs: number;
  readonly checkpoint?: { readonly period: bigint };
}

async function probeOperator(apiUrl: string): Promise<Probe[]> {
  const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
  const latest = fetchJson(`${apiUrl}/v1/checkpoints/latest`, signal).catch(() => undefined);
  try {
    const { unix_ms } = (await fetchJson(`${apiUrl}/v1/status`, signal)) as { unix_ms?: unknown };
    const leadMs = typeof unix_ms === "bigint" ? Date.now() - Number(unix_ms) : 0;
    const checkpoint = (await latest) as Probe["checkpoint"];
    return [{ leadMs, checkpoint, receivedAtMs: Date.now() }];
  } catch {
    return [];
  }
}

/** Returns the newest authentic period, and how many newer checkpoints have another signer. */
function findSignedPeriod(
  client: Client,
  probes: Probe[],
): { period?: bigint; foreignCount: number } {
  const checkpoints = probes.flatMap(({ checkpoint }) =>
    typeof checkpoint?.period === "bigint" ? checkpoint : [],
  );
  let foreignCount = 0;
  for (const checkpoint of checkpoints.sort((left, right) => Number(right.period - left.period))) {
    try {
      const { period } = client.verifier.verifyCheckpoint(checkpoint, {
        period: checkpoint.period,
      });
      return { period, foreignCount };
    } catch (error) {
      if (error instanceof VerifyError && error.code === "invalid_signature") foreignCount++;
      if (3 * foreignCount >= client.registry.operators.length) break;
    }
  }
  return { foreignCount };
}

/**
 * Returns `undefined` if the registry and this device appear to work. A read that `usesNonce` needs
 * no clock and only one operator.
 */
export async function diagnoseOutage(
  client: Client,
  usesNonce: boolean,
): Promise<Verdict | undefined> {
  const { operators } = client.registry;
  const probes = (await Promise.all(operators.map(({ api_url }) => probeOperator(api_url)))).flat();
  const report = (title: string, message: string): Verdict => ({
    tone: "warning",
    title,
    message,
    detail: `Nothing is verified yet. ${probes.length} of ${operators.length} operators answer.`,
  });
  if (probes.length === 0) {
    return report(
      "No connection to the registry",
      "Check this device’s network connection. A proof file can be verified without one.",
    );
  }
  const { period, foreignCount } = findSignedPeriod(client, probes);
  if (3 * foreignCount >= operators.length) {
    return report(
      "This page has the key of another registry",
      "The operators sign with a different key. Get the page or the registry file again from a source that you trust.",
    );
  }
  const leadMs =
    probes.map((probe) => probe.leadMs).sort((left, right) => left - right)[probes.length >> 1] ??
    0;
  if (!usesNonce && leadMs > MAX_CLOCK_LEAD_MS) {
    return report(
      `This device’s clock is ${formatAge(leadMs)} fast`,
      "Set the date and time correctly, and check again.",
    );
  }
  const receivedAtMs = Math.min(...probes.map((probe) => probe.receivedAtMs));
  if (period === undefined || getAgeMs(period, receivedAtMs - leadMs) > MAX_SIGNING_PAUSE_MS) {
    const lastSignature =
      period === undefined ? "" : `Its last checkpoint is of ${formatTime(getPeriodEnd(period))}. `;
    return report(
      "The registry is not signing",
      `${lastSignature}Your connection works. This page keeps trying. Do not rely on an older proof.`,
    );
  }
  if (!usesNonce && 3 * probes.length < operators.length) {
    return report(
      "This device reaches too few operators",
      "A current proof needs more than a third of them. Check the network connection and its firewall.",
    );
  }
  return undefined;
}
