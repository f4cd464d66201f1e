/** The time of an honest operator, measured so that no faulty operator can lower it. */

import { U64 } from "./codec.js";
import type { Committee } from "./committee.js";
import { UnavailableError } from "./errors.js";
import { type Call, UnconfirmedError, getMonotonicMs, waitForTask } from "./failover/driver.js";
import { getField } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";

const MAX_PLAUSIBLE_LEAD_MS = 200;
export const STATUS_READ = { path: "/v1/status", needsAgreement: true };
const UNCONFIRMED_MESSAGE = "too few operators answer to confirm the time";

/** One measurement, as a call that began before it sees it. */
export interface Floor {
  /** No earlier than an honest operator's clock at the start of the call. */
  readonly startMs: number;
  /** By how much the operators' time led the device's at the end of the measurement. */
  readonly leadMs: number;
  /** The duration of the measurement, by which `leadMs` can be too low. */
  readonly delayMs: number;
}

interface Measurement extends Omit<Floor, "startMs"> {
  /** The number of measurements that began before this one. */
  readonly sequence: number;
  /** No earlier than an honest operator's clock at the monotonic time `sentAtMs`. */
  readonly operatorMs: number;
  readonly sentAtMs: number;
}

export class TimeFloor {
  #startedCount = 0;
  #last: Measurement | undefined;
  #task: Promise<void> | undefined;

  constructor(
    private readonly pool: OperatorPool,
    private readonly getTimeMs: () => number,
  ) {}

  /**
   * Returns a measurement that begins after this call. No clock of the device shows the age of an
   * earlier one, because both stand still while a virtual machine is paused. Throws
   * `UnavailableError` if too few operators answer within `timeoutMs`.
   */
  async measureFloor(timeoutMs: number): Promise<Floor> {
    const [startedAtMs, minSequence] = [getMonotonicMs(), this.#startedCount];
    const deadlineMs = startedAtMs + timeoutMs;
    // The calls that wait here share the next measurement.
    while (!this.#last || this.#last.sequence < minSequence) {
      const remainingMs = deadlineMs - getMonotonicMs();
      if (remainingMs <= 0) throw new UnavailableError(UNCONFIRMED_MESSAGE);
      await (this.#task
        ? waitForTask(this.#task, remainingMs)
        : (this.#task = this.#runMeasurement(deadlineMs)));
    }
    const { operatorMs, sentAtMs, leadMs, delayMs } = this.#last;
    return { startMs: operatorMs - (sentAtMs - startedAtMs), leadMs, delayMs };
  }

  async #runMeasurement(deadlineMs: number): Promise<void> {
    try {
      await this.pool.fetchCommittee(deadlineMs);
      const sequence = this.#startedCount++;
      const [sentAtMs, deviceMs] = [getMonotonicMs(), this.getTimeMs()];
      const operatorMs = await this.pool.runSignedRead(deadlineMs, (committee) =>
        this.#fetchOperatorTime(committee, deadlineMs),
      );
      const nowMs = this.getTimeMs();
      // The monotonic clock stands still while the device is suspended.
      const delayMs = Math.max(getMonotonicMs() - sentAtMs, nowMs - deviceMs);
      this.#last = { sequence, operatorMs, sentAtMs, leadMs: operatorMs - nowMs, delayMs };
    } catch (error) {
      throw new UnavailableError(`${UNCONFIRMED_MESSAGE}: ${(error as Error).message}`);
    } finally {
      this.#task = undefined;
    }
  }

  #fetchOperatorTime(committee: Committee, deadlineMs: number): Promise<number> {
    const [{ agreementCount, quorum }, samples] = [committee, new Map<string, number>()];
    const acceptResponse = (status: unknown, { source }: Call) => {
      const timesMs = [...samples.set(source, parseUnixMs(status)).values()];
      timesMs.sort((left, right) => left - right);
      if (timesMs.length >= quorum) return timesMs.at(-agreementCount) as number;
      const timeMs = timesMs[agreementCount - 1] ?? Infinity;
      if (timeMs <= this.getTimeMs() + MAX_PLAUSIBLE_LEAD_MS) return timeMs;
      throw new UnconfirmedError(`only ${timesMs.length} members have signed their time`);
    };
    return this.pool.runExchange({ ...STATUS_READ, committee, deadlineMs, acceptResponse });
  }
}

export function parseUnixMs(status: unknown): number {
  return Number(U64.parseValue(getField(status, "unix_ms"), "unix_ms"));
}
