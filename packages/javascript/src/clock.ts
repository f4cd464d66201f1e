/**
 * The error of the device's clock, as the operators report it; see `docs/protocol/clients.md`.
 * It never lowers the period that a live read requires.
 */

import type { Committee } from "./committee.js";
import { ignoreFailedRead } from "./errors.js";
import { type Call, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import type { OperatorPool } from "./operator-pool.js";
import { STATUS_READ, parseUnixMs } from "./time-floor.js";

/** A reported time confirms a clock within these bounds. An HTTP date is rounded down to 1 s. */
const MAX_CONFIRMING_LAG_MS = 2_000;
const MAX_CONFIRMING_LEAD_MS = 500;
/** A larger change between the device's two clocks is a step or a suspension. */
const MAX_DRIFT_MS = 500;
/** Largest difference between the offsets of operators that agree. */
const MAX_SPREAD_MS = 1_000;
/** Time after which an offset must be confirmed again. */
const OFFSET_LIFETIME_MS = 10_000;
/** Longest wait of a first write for the checkpoint that confirms its clock, and its greatest age. */
const FIRST_WRITE_TIMEOUT_MS = 1_000;
const MAX_CONFIRMING_AGE_MS = 5_000;
export const MEASUREMENT_TIMEOUT_MS = 3_000;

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
  #confirmedAtMs = -Infinity;
  /** The device's time minus its monotonic time, at the last measurement. */
  #originMs = -Infinity;
  /** The offset that dates requests, and the origin until whose change it holds. */
  #signing = { offsetMs: 0, originMs: -Infinity };
  #hasFirstWrite = false;
  #measurement: Promise<void> | undefined;
  #estimate: Promise<void> | undefined;
  readonly #pool: OperatorPool;

  constructor(
    pool: OperatorPool,
    readonly getTimeMs: () => number,
  ) {
    this.#pool = pool;
  }

  /**
   * One operator can confirm a measured offset or cause a measurement, but not replace one. A signing
   * offset that differs from the measured one is one operator's estimate, so any contradicting
   * `operatorMs` invalidates it.
   */
  recordOperatorTime(operatorMs: number): void {
    const nowMs = this.getTimeMs();
    this.#confirmedAtMs = isConfirmedBy(this.offsetMs, operatorMs - nowMs) ? nowMs : -Infinity;
    const { offsetMs } = this.#signing;
    if (offsetMs !== this.offsetMs && !isConfirmedBy(offsetMs, operatorMs - nowMs))
      this.#signing.originMs = -Infinity;
  }

  /** Returns `offsetMs`, which is measured first unless a recent response has confirmed it. */
  async checkOffset(): Promise<number> {
    const isConfirmed = this.getTimeMs() - this.#confirmedAtMs <= OFFSET_LIFETIME_MS;
    if (!isConfirmed || this.#hasStepped(this.#originMs)) await this.#measureOffset();
    return this.offsetMs;
  }

  /**
   * Returns the offset by which a request is dated. One that is dated too late can execute long after
   * its call, so this throws `UnavailableError` unless an operator states the time.
   */
  async fetchSigningOffset(): Promise<number> {
    const deadlineMs = this.#pool.computeDeadlineMs();
    await this.checkOffset();
    if (this.#hasStepped(this.#signing.originMs))
      await (this.#estimate ??= this.#estimateOffset(deadlineMs).finally(
        () => (this.#estimate = undefined),
      ));
    return this.#signing.offsetMs;
  }

  /**
   * Returns whether this is the first write, and a signed checkpoint shows that the clock is not
   * fast. That needs one operator, where a measurement needs `f + 1`.
   */
  async tryConfirmFirstWrite(verifyEndMs: (checkpoint: unknown) => number): Promise<boolean> {
    const isFirst = !this.#hasFirstWrite && this.#originMs === -Infinity;
    this.#hasFirstWrite = true;
    if (!isFirst || this.#confirmedAtMs === -Infinity) return false;
    const endMs = await this.#pool
      .runExchange({
        path: "/v1/checkpoints/latest",
        traffic: "checkpoint",
        deadlineMs: this.#pool.computeDeadlineMs(FIRST_WRITE_TIMEOUT_MS),
        acceptResponse: verifyEndMs,
      })
      .catch(ignoreFailedRead);
    const ageMs = this.getTimeMs() - (endMs ?? Infinity);
    return 0 <= ageMs && ageMs <= MAX_CONFIRMING_AGE_MS;
  }

  /** Returns whether a new measurement with signed answers has set `offsetMs`. */
  async tryConfirmOffset(): Promise<boolean> {
    const deadlineMs = this.#pool.computeDeadlineMs(MEASUREMENT_TIMEOUT_MS);
    const offsetMs = await this.#pool
      .runSignedRead(deadlineMs, (committee) => this.#fetchAgreedOffset(deadlineMs, committee))
      .catch(ignoreFailedRead);
    if (offsetMs !== undefined) this.#setOffset(offsetMs);
    return offsetMs !== undefined;
  }

  #getOriginMs(): number {
    return this.getTimeMs() - getMonotonicMs();
  }

  #hasStepped(originMs: number): boolean {
    return Math.abs(this.#getOriginMs() - originMs) > MAX_DRIFT_MS;
  }

  #setOffset(offsetMs: number): void {
    this.offsetMs = offsetMs;
    this.#signing = { offsetMs, originMs: this.#getOriginMs() };
  }

  /** Concurrent calls share one measurement. */
  #measureOffset(): Promise<void> {
    return (this.#measurement ??= this.#updateOffset().finally(
      () => (this.#measurement = undefined),
    ));
  }

  /** Waits for any operator, and then measures again. */
  async #estimateOffset(deadlineMs: number): Promise<void> {
    const acceptResponse = (status: unknown, { sentAtMs }: Call) =>
      parseUnixMs(status) - Math.floor(this.#getOriginMs() + sentAtMs);
    const statedMs = await this.#pool.runExchange({
      path: STATUS_READ.path,
      deadlineMs,
      acceptResponse,
    });
    await this.#measureOffset();
    // Without an agreement, one operator can only make a request expire earlier.
    if (this.#hasStepped(this.#signing.originMs))
      this.#signing = { offsetMs: Math.min(statedMs, 0), originMs: this.#getOriginMs() };
  }

  /** After a failure the last offset holds, or else each signature would wait for another. */
  async #updateOffset(): Promise<void> {
    const deadlineMs = this.#pool.computeDeadlineMs(MEASUREMENT_TIMEOUT_MS);
    // A write with a correct clock needs no committee.
    const offsetMs = await this.#fetchAgreedOffset(deadlineMs).catch(ignoreFailedRead);
    if (offsetMs === 0) this.#setOffset(0);
    else if (offsetMs !== undefined) await this.tryConfirmOffset();
    this.#confirmedAtMs = this.getTimeMs();
    this.#originMs = this.#getOriginMs();
  }

  #fetchAgreedOffset(deadlineMs: number, committee?: Committee): Promise<number> {
    const [samples, { agreementCount }] = [
      new Map<string, number>(),
      committee ?? this.#pool.listed,
    ];
    const acceptResponse = (status: unknown, { source }: Call) => {
      const offsets = [...samples.set(source, parseUnixMs(status) - this.getTimeMs()).values()];
      const isAgreed = (largest: number) =>
        offsets.filter((other) => largest - MAX_SPREAD_MS <= other && other <= largest).length >=
        agreementCount;
      const agreed = offsets.find(isAgreed);
      if (agreed === undefined) throw new UnconfirmedError("the time is unconfirmed");
      return isConfirmedBy(0, agreed) ? 0 : agreed;
    };
    return this.#pool.runExchange({ ...STATUS_READ, committee, deadlineMs, acceptResponse });
  }
}
