/**
 * The error of the device's clock, as the operators report it; see `docs/protocol/clients.md`.
 * It never lowers the period that a live read requires.
 */

import { U64 } from "./codec.js";
import { type OperatorPool, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import { getField } from "./json.js";
import { MAX_DRIFT_MS } from "./time-floor.js";

/** A reported time confirms a clock within these bounds. An HTTP date is rounded down to 1 s. */
const MAX_CONFIRMING_LAG_MS = 2_000;
const MAX_CONFIRMING_LEAD_MS = 500;
/** Largest difference between the offsets of operators that agree. */
const MAX_SPREAD_MS = 1_000;
/** Time after which an offset must be confirmed again. */
const OFFSET_LIFETIME_MS = 10_000;
/** Time for which an operator's reported time is extrapolated with the monotonic clock. */
const SAMPLE_LIFETIME_MS = 60_000;
export const MEASUREMENT_TIMEOUT_MS = 3_000;
const STATUS_READ = { path: "/v1/status", needsAgreement: true };

function isConfirmedBy(offsetMs: number, sampleMs: number): boolean {
  const leadMs = sampleMs - offsetMs;
  return -MAX_CONFIRMING_LAG_MS <= leadMs && leadMs <= MAX_CONFIRMING_LEAD_MS;
}

export function describeOffset(offsetMs: number): string {
  const seconds = (Math.abs(offsetMs) / 1_000).toFixed(1);
  const direction = offsetMs > 0 ? "behind" : "ahead of";
  return `this device's clock is ${seconds} s ${direction} the operators' clocks`;
}

export class DeviceClock {
  /** The operators' time minus the device's time, as last measured. */
  offsetMs = 0;
  /** Whether the last measurement has succeeded. */
  isMeasured = false;
  #confirmedAtMs = -Infinity;
  /** The device's time minus its monotonic time, at the last measurement. */
  #originMs = -Infinity;
  #measurement: Promise<void> | undefined;
  /** For each operator, the recent report that was delayed least: its time minus the monotonic one. */
  readonly #samples = new Map<string, { leadMs: number; expiresAtMs: number }>();
  readonly #pool: OperatorPool;

  constructor(
    pool: OperatorPool,
    readonly getTimeMs: () => number,
  ) {
    this.#pool = pool;
  }

  /** One operator can confirm a measured offset or cause a measurement, but not replace one. */
  recordOperatorTime(operatorMs: number): void {
    const nowMs = this.getTimeMs();
    this.#confirmedAtMs = isConfirmedBy(this.offsetMs, operatorMs - nowMs) ? nowMs : -Infinity;
  }

  /** Returns `offsetMs`, which is measured first unless a recent response has confirmed it. */
  async checkOffset(): Promise<number> {
    const nowMs = this.getTimeMs();
    const hasStepped = Math.abs(nowMs - getMonotonicMs() - this.#originMs) > MAX_DRIFT_MS;
    if (hasStepped || nowMs - this.#confirmedAtMs > OFFSET_LIFETIME_MS) {
      this.#measurement ??= this.#updateOffset().finally(() => (this.#measurement = undefined));
      await this.#measurement;
    }
    return this.offsetMs;
  }

  /** Returns a Unix time that an honest operator's clock had reached at `monotonicMs`. */
  fetchOperatorTime(monotonicMs: number, timeoutMs?: number): Promise<number> {
    const [samples, pool] = [new Map<string, number>(), this.#pool];
    const acceptResponse = (status: unknown, apiUrl: string) => {
      const unixMs = this.#recordStatus(status, apiUrl);
      samples.set(apiUrl, unixMs - (getMonotonicMs() - monotonicMs));
      if (samples.size < pool.quorum) throw new UnconfirmedError("the time is unconfirmed");
      return [...samples.values()].sort((left, right) => right - left)[
        pool.agreementCount - 1
      ] as number;
    };
    return pool.runExchange({ ...STATUS_READ, timeoutMs, acceptResponse });
  }

  /** Like `fetchOperatorTime`, from the recent reports. Returns 0 if there are too few. */
  getReachedTimeMs(monotonicMs: number): number {
    const timesMs = [...this.#samples.values()]
      .filter(({ expiresAtMs }) => monotonicMs < expiresAtMs)
      .map(({ leadMs }) => monotonicMs + leadMs);
    return timesMs.sort((left, right) => right - left)[this.#pool.agreementCount - 1] ?? 0;
  }

  async #updateOffset(): Promise<void> {
    try {
      const offsetMs = await this.#fetchAgreedOffset();
      this.offsetMs = isConfirmedBy(0, offsetMs) ? 0 : offsetMs;
      this.isMeasured = true;
    } catch {
      this.isMeasured = false;
      // The last offset holds, or else each signature would wait for another measurement.
    }
    this.#confirmedAtMs = this.getTimeMs();
    this.#originMs = this.#confirmedAtMs - getMonotonicMs();
  }

  /** Returns the time in `status`. */
  #recordStatus(status: unknown, apiUrl: string): number {
    const unixMs = Number(U64.parseValue(getField(status, "unix_ms"), "unix_ms"));
    const [nowMs, best] = [getMonotonicMs(), this.#samples.get(apiUrl)];
    if (!best || best.expiresAtMs <= nowMs || best.leadMs <= unixMs - nowMs)
      this.#samples.set(apiUrl, {
        leadMs: unixMs - nowMs,
        expiresAtMs: nowMs + SAMPLE_LIFETIME_MS,
      });
    return unixMs;
  }

  #fetchAgreedOffset(): Promise<number> {
    const samples = new Map<string, number>();
    const acceptResponse = (response: unknown, apiUrl: string) => {
      const offsets = [
        ...samples.set(apiUrl, this.#recordStatus(response, apiUrl) - this.getTimeMs()).values(),
      ];
      const isAgreed = (largest: number) =>
        offsets.filter((other) => largest - MAX_SPREAD_MS <= other && other <= largest).length >=
        this.#pool.agreementCount;
      const agreed = offsets.find(isAgreed);
      if (agreed === undefined) throw new UnconfirmedError("the time is unconfirmed");
      return agreed;
    };
    const timeoutMs = Math.min(MEASUREMENT_TIMEOUT_MS, this.#pool.timeoutMs);
    return this.#pool.runExchange({ ...STATUS_READ, timeoutMs, acceptResponse });
  }
}
