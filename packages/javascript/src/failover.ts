/** Calls operators until one answer is accepted, whichever of them fail, stall or lie. */

import { RefusedError, UnavailableError } from "./errors.js";
import { formatJson } from "./json.js";
import { OperatorError, fetchJson } from "./transport.js";

/** Longest time for which an operator holds a call until it can answer. */
export const WAIT_MS = 5_000;
/** Time after which the number of operators in use doubles. */
const HEDGE_DELAY_MS = 600;
/** Time before an operator that failed is called again; the API's `Retry-After`. */
const RETRY_DELAY_MS = 1_000;
/** Error codes that an honest operator repeats on a retry. */
const PERMANENT_CODES = [
  "malformed_request",
  "invalid_signature",
  "invalid_expiry",
  "too_large",
  "not_found",
  "period_expired",
];

export interface Exchange<T> {
  readonly path: string | (() => string);
  /** Whether more operators than can be faulty must answer. */
  readonly needsAgreement?: boolean;
  /** Time until an answer can exist. The timeout starts then. */
  readonly readyInMs?: number;
  readonly timeoutMs?: number;
  /** Ends the exchange like its timeout. */
  readonly signal?: AbortSignal;
  /** Makes the call a POST. */
  readonly body?: object;
  /** Returns the result that `response` establishes, or throws. */
  acceptResponse(response: unknown, apiUrl: string): T;
}

/** An unproved answer that too few operators have given so far. */
export class UnconfirmedError extends Error {}

/** Counts distinct operators per unproved answer. */
class Tally {
  readonly #answers = new Map<string, string>();

  /** Records `answer`. Returns the number of operators that gave it. */
  addAnswer(apiUrl: string, answer: string): number {
    this.#answers.set(apiUrl, answer);
    return [...this.#answers.values()].filter((other) => other === answer).length;
  }
}

/** Resolves after `delayMs`, or as soon as `signal` aborts. */
function waitFor(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", finishWait);
  });
}

/** The operators of a registry, in random order at first and then by their last success. */
export class OperatorPool {
  #apiUrls: string[];
  /** The least number of operators that includes an honest one. */
  readonly agreementCount: number;
  readonly quorum: number;

  constructor(
    apiUrls: readonly string[],
    readonly timeoutMs: number,
    readonly recordDate: (unixMs: number) => void,
  ) {
    const faultLimit = Math.floor((apiUrls.length - 1) / 3);
    [this.agreementCount, this.quorum] = [faultLimit + 1, apiUrls.length - faultLimit];
    const ranked = apiUrls.map((apiUrl) => ({ apiUrl, rank: Math.random() }));
    this.#apiUrls = ranked
      .sort((left, right) => left.rank - right.rank)
      .map(({ apiUrl }) => apiUrl);
  }

  /** Returns `select` of the response to `path` once enough operators agree on it. */
  fetchAgreedValue<T>(
    path: string,
    select: (response: unknown) => T,
    getRequiredCount: (value: T) => number = () => this.agreementCount,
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
    return this.runExchange({ path, needsAgreement: true, acceptResponse });
  }

  /** Returns the first accepted result. Throws `RefusedError` or `UnavailableError`. */
  async runExchange<T>(exchange: Exchange<T>): Promise<T> {
    const unusedUrls = [...this.#apiUrls];
    const refusals = new Tally();
    const { path, timeoutMs = this.timeoutMs } = exchange;
    const readyInMs = Math.min(Math.max(exchange.readyInMs ?? 0, 0), WAIT_MS);
    const controllers: AbortController[] = [];
    const timers: ReturnType<typeof setTimeout>[] = [];
    let lastError = "no response";
    const result = new Promise<T>((resolve, reject) => {
      const callOperator = async (apiUrl: string, signal: AbortSignal) => {
        for (let attempt = 0; !signal.aborted; attempt++) {
          try {
            const url = apiUrl + (typeof path === "string" ? path : path());
            const response = await fetchJson(url, signal, exchange.body, this.recordDate);
            resolve(exchange.acceptResponse(response, apiUrl));
            this.#apiUrls = [apiUrl, ...this.#apiUrls.filter((other) => other !== apiUrl)];
            return;
          } catch (error) {
            lastError = `${apiUrl}: ${(error as Error).message}`;
            if (
              isPermanent(error) &&
              refusals.addAnswer(apiUrl, error.code) >= this.agreementCount
            ) {
              reject(new RefusedError(error.code, error.message));
              return;
            }
          }
          if (attempt === 0) addOperators(1);
          await waitFor(RETRY_DELAY_MS, signal);
        }
      };
      const addOperators = (count: number) => {
        for (const apiUrl of unusedUrls.splice(0, count)) {
          const controller = new AbortController();
          controllers.push(controller);
          void callOperator(apiUrl, controller.signal);
        }
      };
      const reportTimeout = () =>
        reject(
          new UnavailableError(`no valid answer in ${timeoutMs} ms; last error: ${lastError}`),
        );
      const startHedges = () =>
        timers.push(setInterval(() => addOperators(controllers.length), HEDGE_DELAY_MS));
      timers.push(
        setTimeout(startHedges, readyInMs),
        setTimeout(reportTimeout, readyInMs + timeoutMs),
      );
      exchange.signal?.addEventListener("abort", reportTimeout);
      addOperators(exchange.needsAgreement ? this.agreementCount : 1);
    });
    try {
      return await result;
    } finally {
      unusedUrls.length = 0;
      for (const timer of timers) clearTimeout(timer);
      for (const controller of controllers) controller.abort();
    }
  }
}

function isPermanent(error: unknown): error is OperatorError {
  return error instanceof OperatorError && PERMANENT_CODES.includes(error.code);
}
