/** The current time. A slow clock of the device cannot make an old proof look current. */

import { getAgeMs } from "vidalia-client";

import { getPeriodEnd } from "./descriptions.js";

let newestPeriod = -1n;
/** A lower bound of the Unix time minus `performance.now()`, which no change of the clock affects. */
let monotonicOffsetMs = -Infinity;
/** The same minus `Date.now()`, which also advances while the device sleeps. */
let wallOffsetMs = 0;

/** Records that the verified `period` of a live read has ended. */
export function recordLivePeriod(period: bigint): void {
  if (period <= newestPeriod) return;
  const endMs = getPeriodEnd(period).getTime();
  newestPeriod = period;
  monotonicOffsetMs = Math.max(monotonicOffsetMs, endMs - performance.now());
  wallOffsetMs = Math.max(0, endMs - Date.now());
}

/** Returns the device's Unix time, or the later one that verified checkpoints imply. */
export function getCurrentTimeMs(): number {
  return Math.floor(Math.max(Date.now() + wallOffsetMs, performance.now() + monotonicOffsetMs));
}

export function getCurrentAgeMs(period: bigint): number {
  return getAgeMs(period, getCurrentTimeMs());
}
