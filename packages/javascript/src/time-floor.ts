/** The time of an honest operator, measured so that no faulty operator can lower it. */

import { U64 } from "./codec.js";
import { UnavailableError } from "./errors.js";
import { type OperatorPool, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import { getField } from "./json.js";

const LIFETIME_MS = 60_000;
/** A larger change between the device's two clocks is a step or a suspension. */
export const MAX_DRIFT_MS = 500;
/** A slower measurement delays each live read by its duration, so it holds only this long from its start. */
const SLOW_MEASUREMENT_MS = 2_000;
const MAX_PLAUSIBLE_LEAD_MS = 200;

/** Returns when `task` ends, or else after at most `timeoutMs`. */
async function waitForTask(task: Promise<void>, timeoutMs: number): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const delayMs = Math.min(timeoutMs, LIFETIME_MS);
  await Promise.race([task, new Promise((resolve) => (timer = setTimeout(resolve, delayMs)))]);
  clearTimeout(timer);
}

export class TimeFloor {
  /** The duration of the last measurement, by which its lead can be too low. */
  delayMs = 0;
  #floor?: { leadMs: number; originMs: number; expiresAtMs: number };
  #measurement: Promise<void> | undefined;

  constructor(
    private readonly pool: OperatorPool,
    private readonly getTimeMs: () => number,
  ) {}

  /**
   * Returns by how much an honest operator's clock leads the device's. Throws
   * `UnavailableError` if too few operators answer within `timeoutMs`.
   */
  async checkLead(timeoutMs: number): Promise<number> {
    const startedAtMs = getMonotonicMs();
    const deadlineMs = startedAtMs + timeoutMs;
    for (let hasMeasured = false; ;) {
      const [nowMs, floor] = [getMonotonicMs(), this.#floor];
      const driftMs = Math.abs(this.getTimeMs() - nowMs - (floor?.originMs ?? 0));
      if (floor && startedAtMs < floor.expiresAtMs && driftMs <= MAX_DRIFT_MS) return floor.leadMs;
      if (hasMeasured || nowMs >= deadlineMs)
        throw new UnavailableError("too few operators answer to confirm the time");
      // Concurrent calls share one measurement.
      hasMeasured = !this.#measurement;
      this.#measurement ??= this.#updateFloor(deadlineMs - nowMs);
      await (hasMeasured ? this.#measurement : waitForTask(this.#measurement, deadlineMs - nowMs));
      if (this.#floor && this.#floor !== floor) return this.#floor.leadMs;
    }
  }

  async #updateFloor(timeoutMs: number): Promise<void> {
    const [startedAtMs, deviceMs] = [getMonotonicMs(), this.getTimeMs()];
    const leadMs = await this.#fetchLead(timeoutMs).catch(() => undefined);
    this.#measurement = undefined;
    if (leadMs === undefined) return;
    this.delayMs = Math.min(Math.max(this.getTimeMs() - deviceMs, 0), timeoutMs);
    const lifetimeMs = this.delayMs > SLOW_MEASUREMENT_MS ? SLOW_MEASUREMENT_MS : LIFETIME_MS;
    const [originMs, expiresAtMs] = [deviceMs - startedAtMs, startedAtMs + lifetimeMs];
    this.#floor = { leadMs, originMs, expiresAtMs };
  }

  #fetchLead(timeoutMs: number): Promise<number> {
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
    return pool.runExchange({
      path: "/v1/status",
      needsAgreement: true,
      timeoutMs,
      acceptResponse,
    });
  }
}
