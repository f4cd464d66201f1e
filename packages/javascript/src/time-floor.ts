/** The time of an honest operator, measured so that no faulty operator can lower it. */

import { U64 } from "./codec.js";
import type { Committee } from "./committee.js";
import { UnavailableError } from "./errors.js";
import { type Call, UnconfirmedError, getMonotonicMs, waitForTask } from "./failover/driver.js";
import { getField } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";

const LIFETIME_MS = 60_000;
/** A larger change between the device's two clocks is a step or a suspension. */
export const MAX_DRIFT_MS = 500;
/** A slower measurement delays each live read by its duration, so it holds only this long from its start. */
const SLOW_MEASUREMENT_MS = 2_000;
const MAX_PLAUSIBLE_LEAD_MS = 200;
export const STATUS_READ = { path: "/v1/status", needsAgreement: true };
const UNCONFIRMED_MESSAGE = "too few operators answer to confirm the time";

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
    for (;;) {
      const [nowMs, floor] = [getMonotonicMs(), this.#floor];
      const driftMs = Math.abs(this.getTimeMs() - nowMs - (floor?.originMs ?? 0));
      if (floor && startedAtMs < floor.expiresAtMs && driftMs <= MAX_DRIFT_MS) return floor.leadMs;
      if (nowMs >= deadlineMs) throw new UnavailableError(UNCONFIRMED_MESSAGE);
      // Concurrent calls share one measurement.
      await (this.#measurement
        ? waitForTask(this.#measurement, deadlineMs - nowMs)
        : (this.#measurement = this.#updateFloor(deadlineMs)));
      if (this.#floor && this.#floor !== floor) return this.#floor.leadMs;
    }
  }

  async #updateFloor(deadlineMs: number): Promise<void> {
    try {
      // The duration of the measurement delays reads, so it excludes this one.
      await this.pool.fetchCommittee(deadlineMs);
      const [startedAtMs, deviceMs] = [getMonotonicMs(), this.getTimeMs()];
      const leadMs = await this.pool.runSignedRead(deadlineMs, (committee) =>
        this.#fetchLead(committee, deadlineMs),
      );
      this.delayMs = Math.max(Math.min(this.getTimeMs() - deviceMs, deadlineMs - startedAtMs), 0);
      const lifetimeMs = this.delayMs > SLOW_MEASUREMENT_MS ? SLOW_MEASUREMENT_MS : LIFETIME_MS;
      const [originMs, expiresAtMs] = [deviceMs - startedAtMs, startedAtMs + lifetimeMs];
      this.#floor = { leadMs, originMs, expiresAtMs };
    } catch (error) {
      throw new UnavailableError(`${UNCONFIRMED_MESSAGE}: ${(error as Error).message}`);
    } finally {
      this.#measurement = undefined;
    }
  }

  #fetchLead(committee: Committee, deadlineMs: number): Promise<number> {
    const [{ agreementCount, quorum }, samples] = [committee, new Map<string, number>()];
    const acceptResponse = (status: unknown, { source }: Call) => {
      const unixMs = Number(U64.parseValue(getField(status, "unix_ms"), "unix_ms"));
      samples.set(source, unixMs - this.getTimeMs());
      const leadsMs = [...samples.values()].sort((left, right) => left - right);
      if (leadsMs.length >= quorum) return leadsMs.at(-agreementCount) as number;
      const leadMs = leadsMs[agreementCount - 1] ?? Infinity;
      if (leadMs <= MAX_PLAUSIBLE_LEAD_MS) return leadMs;
      throw new UnconfirmedError(`only ${leadsMs.length} members have signed their time`);
    };
    return this.pool.runExchange({ ...STATUS_READ, committee, deadlineMs, acceptResponse });
  }
}
