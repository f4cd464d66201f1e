/** The time of an honest operator, measured so that no faulty operator can lower it. */

import { U64 } from "./codec.js";
import { type OperatorPool, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import { getField } from "./json.js";

const LIFETIME_MS = 60_000;
/** A larger change between the device's two clocks is a step or a suspension. */
export const MAX_DRIFT_MS = 500;
const MAX_PLAUSIBLE_LEAD_MS = 200;
const TIMEOUT_MS = 3_000;

export class TimeFloor {
  #measurement?: { leadMs: Promise<number>; originMs: number; expiresAtMs: number };

  constructor(
    private readonly pool: OperatorPool,
    private readonly getTimeMs: () => number,
  ) {}

  /** Returns by how much an honest operator's clock leads the device's, or 0. */
  checkLead(): Promise<number> {
    const [nowMs, last] = [getMonotonicMs(), this.#measurement];
    const originMs = this.getTimeMs() - nowMs;
    if (last && nowMs < last.expiresAtMs && Math.abs(originMs - last.originMs) <= MAX_DRIFT_MS)
      return last.leadMs;
    const leadMs = this.#fetchLead().then(
      (valueMs) => Math.max(valueMs, 0),
      () => {
        this.#measurement = undefined;
        return 0;
      },
    );
    this.#measurement = { leadMs, originMs, expiresAtMs: nowMs + LIFETIME_MS };
    return leadMs;
  }

  #fetchLead(): Promise<number> {
    const [{ pool }, samples] = [this, new Map<string, number>()];
    const acceptResponse = (status: unknown, apiUrl: string) => {
      const unixMs = Number(U64.parseValue(getField(status, "unix_ms"), "unix_ms"));
      samples.set(apiUrl, unixMs - this.getTimeMs());
      const leadsMs = [...samples.values()].sort((left, right) => left - right);
      if (leadsMs.length >= pool.quorum) return leadsMs.at(-pool.agreementCount) as number;
      const leadMs = leadsMs[pool.agreementCount - 1] ?? Infinity;
      if (leadMs <= MAX_PLAUSIBLE_LEAD_MS) return leadMs;
      throw new UnconfirmedError("the time is unconfirmed");
    };
    const timeoutMs = Math.min(TIMEOUT_MS, pool.timeoutMs);
    return pool.runExchange({
      path: "/v1/status",
      needsAgreement: true,
      timeoutMs,
      acceptResponse,
    });
  }
}
