/** The current time. A slow clock of the device cannot make an old proof look current. */

import { type Client, getAgeMs } from "vidalia-client";

import { getPeriodEnd } from "./descriptions.js";

let newestPeriod = -1n;
/** A lower bound of the Unix time minus `performance.now()`, which no change of the clock affects. */
let monotonicOffsetMs = -Infinity;
/** The same minus `Date.now()`, which also advances while the device sleeps. */
let wallOffsetMs = 0;
/** The operators' time minus `Date.now()` and minus `performance.now()`, if the clock is slow. */
let floorOffsets: { wallMs: number; monotonicMs: number } | undefined;

/** Measures the time floor, because one server can hide the newest checkpoints. Returns whether it is known. */
export async function updateTimeFloor(client: Client): Promise<boolean> {
  const originMs = Date.now() - performance.now();
  floorOffsets = undefined; // The clock may have been corrected since the last measurement.
  const lagMs = await client.fetchClockLagMs();
  if (lagMs) floorOffsets = { wallMs: lagMs, monotonicMs: originMs + lagMs };
  return lagMs !== undefined;
}

/** Records that the verified `period` of a live read has ended. */
export function recordLivePeriod(period: bigint): void {
  if (period <= newestPeriod) return;
  const endMs = getPeriodEnd(period).getTime();
  newestPeriod = period;
  monotonicOffsetMs = Math.max(monotonicOffsetMs, endMs - performance.now());
  wallOffsetMs = Math.max(0, endMs - Date.now());
}

/** Returns the device's Unix time, or the later one that checkpoints or the time floor imply. */
export function getCurrentTimeMs(): number {
  return Math.floor(
    Math.max(
      Date.now() + wallOffsetMs,
      performance.now() + monotonicOffsetMs,
      Date.now() + (floorOffsets?.wallMs ?? 0),
      performance.now() + (floorOffsets?.monotonicMs ?? -Infinity),
    ),
  );
}

export function getCurrentAgeMs(period: bigint): number {
  return getAgeMs(period, getCurrentTimeMs());
}

/**
 * Returns a function of the time since this call. The monotonic clock may stop while the device
 * sleeps, and the other may be set back, so the larger time counts.
 */
export function startStopwatch(): () => number {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  let elapsedMs = 0;
  return () =>
    (elapsedMs = Math.max(elapsedMs, Date.now() - wallMs, performance.now() - monotonicMs));
}
