/** Runs the failover policy with HTTP calls and timers. */

import { RefusedError, UnavailableError } from "../errors.js";
import { formatJson } from "../json.js";
import { Semaphore } from "../semaphore.js";
import { OperatorError, fetchJson } from "../transport.js";
import { Attempts, type CallResult, WRITE_WAIT_MS } from "./policy.js";
import { Pool, type Traffic } from "./pool.js";

/** Longest time for which an operator holds a read until it can answer. */
export const WAIT_MS = 5_000;
/** Longest silence of a call. */
const READ_TIMEOUT_MS = WRITE_WAIT_MS + 2_000;
/** The silence before a response head may also last for the upload of the body at this rate. */
const MIN_UPLOAD_BYTES_PER_MS = 8;
/** Exchanges of one kind of traffic that run together. More would only compete for the CPU. */
const MAX_EXCHANGES = 64;
/** Time for which a surplus read may finish. Node.js connects again after it aborts a call. */
const SURPLUS_READ_MS = 300;
const MAX_OPEN_CALLS = 512;
/** The API's `Retry-After`. */
const RETRY_AFTER_MS = 1_000;
export const TRANSIENT_CODES = ["overloaded", "rate_limited", "not_ready"];
const PENDING_CODES = ["not_signed", "internal"];
/** Refusals of a period, history or an index that other operators may still keep. */
const LOCAL_CODES = ["period_expired", "disabled"];
/** Wait for the other operators after a quorum lacks history that one of them could prove. */
const HOLDER_WAIT_MS = 1_000;

export interface Exchange<T> {
  readonly path: string | (() => string);
  readonly traffic?: Traffic;
  /** The period that the answer waits for. */
  readonly period?: number;
  /** Whether more operators than can be faulty must answer. */
  readonly needsAgreement?: boolean;
  /** Whether the answer needs history or an index that only some operators keep. */
  readonly needsOptionalData?: boolean;
  /** Whether the client verifies the answer, so that a mirror may give it. */
  readonly prefersMirrors?: boolean;
  /** Time until an answer can exist. The timeout starts then. */
  readonly readyInMs?: number;
  readonly timeoutMs?: number;
  /** A time of `getMonotonicMs` that replaces the timeout. */
  readonly deadlineMs?: number;
  /** Ends the exchange like its timeout. */
  readonly signal?: AbortSignal;
  /** Makes the call a POST. */
  readonly buildBody?: (apiUrl: string) => object;
  /** The approximate length of the body. */
  readonly bodyBytes?: number;
  /** Gets the API URL of each call whose response head has arrived. */
  readonly recordHead?: (apiUrl: string) => void;
  /** Replaces `parseJson`. */
  readonly parseBody?: (content: Uint8Array) => unknown;
  /** Returns the result that `response` establishes, or throws. */
  acceptResponse(response: unknown, apiUrl: string): T;
}

/** An unproved answer that too few operators have given so far. */
export class UnconfirmedError extends Error {}

/** The operator has no answer yet. */
export class PendingError extends Error {}

/** Counts distinct operators per unproved answer. */
export class Tally {
  readonly #answers = new Map<string, string>();

  /** Records `answer`. Returns the number of operators that gave it. */
  addAnswer(apiUrl: string, answer: string): number {
    this.#answers.set(apiUrl, answer);
    return this.countOperators(answer);
  }

  /** Returns the number of operators that gave any of `answers`. */
  countOperators(...answers: string[]): number {
    return [...this.#answers.values()].filter((answer) => answers.includes(answer)).length;
  }
}

export function getMonotonicMs(): number {
  return Math.floor(performance.now());
}

function cancelCalls(controllers: Set<AbortController>, delayMs: number): void {
  for (const controller of controllers) setTimeout(() => controller.abort(), delayMs);
  controllers.clear();
}

/** The operators of a registry. */
export class OperatorPool {
  readonly #pool: Pool;
  #succeededAtMs = 0;
  readonly #permits: Partial<Record<Traffic, Semaphore>> = {};
  /** The least number of operators that includes an honest one. */
  readonly agreementCount: number;
  readonly quorum: number;

  constructor(
    readonly apiUrls: readonly string[],
    readonly timeoutMs: number,
    readonly recordDate: (unixMs: number) => void,
    readonly mirrorUrls: readonly string[],
  ) {
    this.#pool = new Pool(
      apiUrls.length,
      MAX_OPEN_CALLS,
      Math.floor(Math.random() * 2 ** 32),
      mirrorUrls.length,
    );
    this.agreementCount = this.#pool.agreementCount;
    this.quorum = apiUrls.length + 1 - this.agreementCount;
  }

  /** Returns `select` of the response to `path` once enough operators agree on it. */
  fetchAgreedValue<T>(
    path: string,
    select: (response: unknown) => T,
    getRequiredCount: (value: T) => number = () => this.agreementCount,
    deadlineMs?: number,
  ): Promise<T> {
    const tally = new Tally();
    const acceptResponse = (response: unknown, apiUrl: string) => {
      const value = select(response);
      const [actual, expected] = [
        tally.addAnswer(apiUrl, formatJson(value)),
        getRequiredCount(value),
      ];
      if (actual < expected)
        throw new UnconfirmedError(`${actual} operators agree, expected ${expected}`);
      return value;
    };
    return this.runExchange({ path, needsAgreement: true, deadlineMs, acceptResponse });
  }

  /** Returns the first accepted result. Throws `RefusedError` or `UnavailableError`. */
  runExchange<T>(exchange: Exchange<T>): Promise<T> {
    const readyAtMs = getMonotonicMs() + Math.min(Math.max(exchange.readyInMs ?? 0, 0), WAIT_MS);
    const permits = (this.#permits[exchange.traffic ?? "read"] ??= new Semaphore(MAX_EXCHANGES));
    // The wait for a permit counts toward the timeout only while no exchange succeeds.
    return permits.runTask(() =>
      this.#runCalls(exchange, Math.max(readyAtMs, this.#succeededAtMs)),
    );
  }

  async #runCalls<T>(exchange: Exchange<T>, readyAtMs: number): Promise<T> {
    const { traffic = "read", needsAgreement = false, timeoutMs = this.timeoutMs } = exchange;
    let { deadlineMs = readyAtMs + timeoutMs } = exchange;
    const messages = new Map<string, string>();
    const attempts = new Attempts(this.#pool, { ...exchange, traffic, needsAgreement, readyAtMs });
    const [refusals, controllers] = [new Tally(), new Set<AbortController>()];
    const replies: [operator: number, apiUrl: string, response: Promise<unknown>][] = [];
    let [lastError, wakeUp] = ["no response", () => {}];
    try {
      while (getMonotonicMs() < deadlineMs && !exchange.signal?.aborted) {
        const [operators, wakeAtMs] = attempts.pollCalls(getMonotonicMs());
        for (const operator of operators) {
          const apiUrl = [...this.apiUrls, ...this.mirrorUrls][operator] as string;
          const response = this.#sendCall(exchange, attempts, operator, apiUrl, controllers);
          void Promise.allSettled([response]).then(() => {
            replies.push([operator, apiUrl, response]);
            wakeUp();
          });
        }
        if (replies.length === 0) {
          const timer = setTimeout(
            () => wakeUp(),
            Math.min(wakeAtMs, deadlineMs) - getMonotonicMs(),
          );
          await new Promise<void>((resolve) => (wakeUp = resolve));
          clearTimeout(timer);
        }
        for (const [operator, apiUrl, response] of replies.splice(0)) {
          try {
            const value = exchange.acceptResponse(await response, apiUrl);
            this.#succeededAtMs = getMonotonicMs();
            attempts.finishCall(this.#succeededAtMs, operator, "accepted");
            return value;
          } catch (error) {
            const result = classifyError(error, traffic);
            attempts.finishCall(getMonotonicMs(), operator, result);
            lastError = `${apiUrl}: ${(error as Error).message}`;
            if (!(error instanceof OperatorError) || result !== "unconfirmed") continue;
            refusals.addAnswer(apiUrl, error.code);
            messages.set(error.code, error.message);
            const code = this.#findAgreedRefusal(exchange, refusals, error.code);
            if (code === undefined) continue;
            const mayHaveOtherHolder =
              exchange.needsOptionalData &&
              LOCAL_CODES.includes(code) &&
              refusals.countOperators(...messages.keys()) < this.apiUrls.length;
            if (!mayHaveOtherHolder) throw new RefusedError(code, messages.get(code) ?? "");
            deadlineMs = Math.min(deadlineMs, getMonotonicMs() + HOLDER_WAIT_MS);
          }
        }
      }
    } finally {
      cancelCalls(controllers, traffic === "read" ? SURPLUS_READ_MS : 0);
      attempts.closeCalls(getMonotonicMs());
    }
    const code = LOCAL_CODES.find((item) => refusals.countOperators(item) >= this.agreementCount);
    if (code !== undefined) throw new RefusedError(code, messages.get(code) ?? "");
    throw new UnavailableError(`no valid answer in ${timeoutMs} ms; last error: ${lastError}`);
  }

  /** Returns the code that `refusals`, whose latest is `code`, establish. */
  #findAgreedRefusal(
    exchange: Exchange<unknown>,
    refusals: Tally,
    code: string,
  ): string | undefined {
    // An operator that has pruned a request does not find it.
    const localCodes = exchange.needsOptionalData ? [...LOCAL_CODES, "not_found"] : LOCAL_CODES;
    const isLocal = localCodes.includes(code);
    if (isLocal && refusals.countOperators(...localCodes) < this.quorum) return undefined;
    const codes = isLocal ? localCodes : [code];
    return codes.find((item) => refusals.countOperators(item) >= this.agreementCount);
  }

  /** The call's controller is in `controllers` while the call is open. */
  async #sendCall(
    { path, traffic, buildBody, bodyBytes = 0, recordHead, parseBody }: Exchange<unknown>,
    attempts: Attempts,
    operator: number,
    apiUrl: string,
    controllers: Set<AbortController>,
  ): Promise<unknown> {
    const controller = new AbortController();
    const startTimer = (uploadMs = 0) =>
      setTimeout(() => controller.abort(), READ_TIMEOUT_MS + uploadMs);
    let timer = startTimer(bodyBytes / MIN_UPLOAD_BYTES_PER_MS);
    const restartTimer = () => {
      controller.signal.throwIfAborted();
      clearTimeout(timer);
      timer = startTimer();
    };
    const isMirror = operator >= this.apiUrls.length;
    controllers.add(controller);
    try {
      const url = apiUrl + (typeof path === "string" ? path : path());
      return await fetchJson(url, controller.signal, buildBody?.(apiUrl), {
        parseBody,
        recordHead: (dateMs) => {
          if (!controllers.has(controller)) return;
          restartTimer();
          attempts.recordHead(getMonotonicMs(), operator);
          recordHead?.(apiUrl);
          if (!isMirror && !Number.isNaN(dateMs)) this.recordDate(dateMs);
        },
        recordTransfer: () => {
          if (!controllers.has(controller)) return;
          restartTimer();
          attempts.recordTransfer(getMonotonicMs(), operator);
        },
      });
    } catch (error) {
      // A mirror does not count toward an agreement.
      if (isMirror && classifyError(error, traffic) === "unconfirmed")
        throw new PendingError((error as Error).message);
      throw error;
    } finally {
      clearTimeout(timer);
      controllers.delete(controller);
    }
  }
}

function classifyError(error: unknown, traffic?: Traffic): CallResult {
  if (error instanceof OperatorError) {
    if (TRANSIENT_CODES.includes(error.code)) return RETRY_AFTER_MS;
    if (PENDING_CODES.includes(error.code)) return "pending";
    // An error of the call, such as an incomplete upload, says nothing about its requests.
    return traffic === "write" ? "failed" : "unconfirmed";
  }
  if (error instanceof UnconfirmedError) return "unconfirmed";
  return error instanceof PendingError ? "pending" : "failed";
}
