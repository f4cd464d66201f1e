/** The period that a read requires, and what a wrong clock does to it. */

import { MAX_CLOCK_LEAD_MS } from "./block-proof.js";
import { type DeviceClock, MEASUREMENT_TIMEOUT_MS, describeOffset } from "./clock.js";
import { U64, checkFieldNames } from "./codec.js";
import { UnavailableError, ignoreFailedRead } from "./errors.js";
import {
  type Freshness,
  type Integer,
  MAX_CHECKPOINT_AGE_MS,
  MAX_CLOCK_SKEW_MS,
  checkPeriod,
  getAgeMs,
  getPeriod,
} from "./expectation.js";
import { type Exchange, PendingError, WAIT_MS } from "./failover/driver.js";
import type { Acknowledgment } from "./formats.js";
import type { OperatorPool } from "./operator-pool.js";
import { type Floor, TimeFloor } from "./time-floor.js";

/** While periods are signed on time, the latest checkpoint is at most this many periods old. */
const MAX_LATEST_AGE_PERIODS = 3n;
/** With a correct clock and periods that are signed on time, a live read ends within this time. */
const MAX_LIVE_READ_MS = 5_000;
/** A live read waits for the period of a clock that is at most this fast, and otherwise uses a nonce. */
const MAX_AWAITED_LEAD_MS = 2_000;

export interface ProofOptions {
  /** Also waits for this period. */
  readonly minPeriod?: Integer;
  /** Waits only for the effect of this request, instead of every acknowledged one. */
  readonly after?: Acknowledgment;
}

/** Verifies a response under the period that `selectPeriod` returns for the one that it states. */
export type VerifyResponse<T> = (response: unknown, selectPeriod: (stated: bigint) => bigint) => T;

export interface ProofRoute extends Pick<
  Exchange<unknown>,
  "buildBody" | "needsOptionalData" | "parseBody" | "requiredReceipt"
> {
  readonly path: string;
  /** Further parameters, each after `&`. */
  readonly query?: string;
  readonly allowsMirrors?: boolean;
}

interface Read<T> extends Pick<
  Exchange<T>,
  "path" | "traffic" | "buildBody" | "needsOptionalData" | "parseBody" | "requiredReceipt"
> {
  readonly minPeriod: bigint;
  readonly isExact: boolean;
  /** Set in a read that must include every request that was acknowledged before it. */
  readonly floor?: Floor;
  /** The duration of the clock measurements before the read. */
  readonly elapsedMs?: number;
  readonly allowsMirrors?: boolean;
  readonly verifyResponse: VerifyResponse<T>;
}

function getMaximum(...values: bigint[]): bigint {
  return values.reduce((left, right) => (left > right ? left : right));
}

/** Reads checkpoints and proofs that are never older than what it has seen before. */
export class FreshReader {
  readonly #pool: OperatorPool;
  readonly #clock: DeviceClock;
  readonly #floor: TimeFloor;
  #knownPeriod = 0n;

  /** `proveTimeMs` returns the timestamp of a block that depends on a new nonce. */
  constructor(
    pool: OperatorPool,
    clock: DeviceClock,
    private readonly proveTimeMs: (deadlineMs: number) => Promise<bigint>,
  ) {
    this.#pool = pool;
    this.#clock = clock;
    this.#floor = new TimeFloor(pool, clock.getTimeMs);
  }

  recordPeriod(period: bigint): void {
    this.#knownPeriod = getMaximum(this.#knownPeriod, period);
  }

  fetchClockLagMs(): Promise<number | undefined> {
    const timeoutMs = Math.min(MEASUREMENT_TIMEOUT_MS, this.#pool.timeoutMs);
    return this.#floor.measureFloor(timeoutMs).then(
      ({ leadMs }) => Math.max(leadMs, 0),
      () => undefined,
    );
  }

  async readCheckpoint<T>({ period }: Freshness, verifyResponse: VerifyResponse<T>): Promise<T> {
    const isExact = period !== undefined;
    const minPeriod = isExact
      ? U64.parseValue(period, "period")
      : getMaximum(
          getPeriod(await this.#getLaterTimeMs()) - MAX_LATEST_AGE_PERIODS,
          await this.#checkKnownPeriod(),
        );
    const path = `/v1/checkpoints/${isExact ? `${minPeriod}?wait_ms=${WAIT_MS}` : "latest"}`;
    const read = this.#runRead({ traffic: "checkpoint", path, minPeriod, isExact, verifyResponse });
    if (isExact || this.#clock.offsetMs > 0) return read;
    await Promise.allSettled([read]);
    // If the answer has shown that the clock is slow, `minPeriod` was too early.
    return this.#clock.offsetMs > 0 ? this.readCheckpoint({}, verifyResponse) : read;
  }

  async readProof<T>(
    { path: route, query = "", ...call }: ProofRoute,
    options: Freshness & ProofOptions,
    verifyResponse: VerifyResponse<T>,
  ): Promise<T> {
    const uncheckedOptions: unknown = options;
    checkFieldNames(uncheckedOptions, ["period", "minPeriod", "after"], "options");
    const { period, after } = options;
    const [isExact, startedAtMs] = [period !== undefined, performance.now()];
    const [deviceMs, floor] =
      isExact || after
        ? [0]
        : await Promise.all([
            this.#getLaterTimeMs(),
            this.#floor.measureFloor(this.#pool.timeoutMs),
          ]);
    if (floor && -(floor.leadMs + floor.delayMs) > MAX_AWAITED_LEAD_MS) {
      // That block follows every acknowledged one, whatever any clock says.
      const deadlineMs = this.#pool.computeDeadlineMs(MEASUREMENT_TIMEOUT_MS);
      const timestampMs = await this.proveTimeMs(deadlineMs).catch(ignoreFailedRead);
      if (timestampMs !== undefined) {
        const minPeriod = U64.parseValue(options.minPeriod ?? 0, "minPeriod");
        const exact = { period: getMaximum(getPeriod(timestampMs), minPeriod) };
        return this.readProof({ path: route, query, ...call }, exact, verifyResponse);
      }
    }
    const minPeriod =
      period === undefined
        ? getMaximum(
            getPeriod(
              after?.block.record.timestamp_ms ??
                Math.max(deviceMs, floor?.startMs ?? 0) + MAX_CLOCK_LEAD_MS,
            ),
            U64.parseValue(options.minPeriod ?? 0, "minPeriod"),
            await this.#checkKnownPeriod(),
          )
        : U64.parseValue(period, "period");
    const fixedPath = `${route}?${isExact ? "period" : "min_period"}=${minPeriod}&wait_ms=${WAIT_MS}${query}`;
    const buildPath = () =>
      `${fixedPath}&max_age_ms=${Math.floor(performance.now() - startedAtMs)}`;
    const path = floor ? buildPath : fixedPath;
    return this.#runRead({
      ...call,
      elapsedMs: Math.floor(performance.now() - startedAtMs),
      traffic: "proof",
      path,
      minPeriod,
      isExact,
      floor,
      verifyResponse,
    });
  }

  /** Returns the newest known period, unless the registry has since reset its time. */
  async #checkKnownPeriod(): Promise<bigint> {
    const isFuture = (offsetMs: number) =>
      -getAgeMs(this.#knownPeriod, this.#clock.getTimeMs() + Math.max(offsetMs, 0)) >
      MAX_CHECKPOINT_AGE_MS;
    if (
      isFuture(0) &&
      isFuture(await this.#clock.checkOffset()) &&
      (await this.#clock.tryConfirmOffset()) &&
      isFuture(this.#clock.offsetMs)
    )
      this.#knownPeriod = 0n;
    return this.#knownPeriod;
  }

  /** Returns the device's time, or the operators' if it is known to be later. */
  async #getLaterTimeMs(): Promise<number> {
    // The clock may have been set since the measurement.
    const offsetMs = this.#clock.offsetMs === 0 ? 0 : await this.#clock.checkOffset();
    return this.#clock.getTimeMs() + Math.max(offsetMs, 0);
  }

  async #runRead<T>({
    minPeriod,
    isExact,
    floor,
    elapsedMs = 0,
    allowsMirrors = true,
    verifyResponse,
    ...call
  }: Read<T>): Promise<T> {
    const clock = this.#clock;
    const [leadMs, delayMs] = [Math.max(floor?.leadMs ?? 0, 0), floor?.delayMs ?? 0];
    const ageMs = getAgeMs(minPeriod, clock.getTimeMs() + (leadMs || clock.offsetMs));
    const exchange = {
      ...call,
      // With a slow clock, a current proof rests on the clock of the server.
      prefersMirrors: allowsMirrors && !floor,
      period: Number(minPeriod),
      requiredReceipt: isExact ? call.requiredReceipt : undefined,
      readyInMs: -ageMs,
      // The timeout starts with the call or at the end of the period, whichever is later.
      timeoutMs: this.#pool.timeoutMs - Math.min(Math.max(ageMs + delayMs, 0), elapsedMs),
      acceptResponse(response: unknown) {
        let period = minPeriod;
        const value = verifyResponse(response, (stated) => {
          // A server that returns a stale checkpoint must not end the exchange.
          const oldestPeriod = getPeriod(clock.getTimeMs() - MAX_CHECKPOINT_AGE_MS) + 1n;
          const expected = isExact ? minPeriod : getMaximum(minPeriod, oldestPeriod);
          if (stated < expected)
            throw new PendingError(`expected period ${expected} or later, got ${stated}`);
          return (period = isExact ? minPeriod : stated);
        });
        return { value, period };
      },
    };
    const { value, period } = await (isExact
      ? this.#pool.runExchange(exchange)
      : this.#runLiveExchange(exchange));
    const isFuture = -getAgeMs(period, clock.getTimeMs()) > MAX_CLOCK_SKEW_MS;
    if (!isExact) {
      const offsetMs = isFuture ? Math.max(await clock.checkOffset(), leadMs + delayMs) : 0;
      checkPeriod(period, {}, clock.getTimeMs() + offsetMs);
    }
    if (!isExact || !isFuture) this.recordPeriod(period);
    return value;
  }

  /** If the clock is fast, names its offset as soon as the wait is known to exceed the timeout. */
  async #runLiveExchange<T>(exchange: Exchange<T>): Promise<T> {
    const { timeoutMs } = this.#pool;
    const controller = new AbortController();
    const abortExcessiveWait = async () => {
      if (-(await this.#clock.checkOffset()) > timeoutMs) controller.abort();
    };
    const timer = setTimeout(
      () => void abortExcessiveWait(),
      Math.min(MAX_LIVE_READ_MS, timeoutMs / 2),
    );
    try {
      return await this.#pool.runExchange({ ...exchange, signal: controller.signal });
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      const { offsetMs } = this.#clock;
      if (offsetMs >= 0) throw error;
      throw new UnavailableError(
        `${describeOffset(offsetMs)}; set it correctly; ${error.message}`,
        offsetMs,
      );
    } finally {
      clearTimeout(timer);
    }
  }
}
