/** Runs the failover policy with HTTP calls and timers. */

import { type AnswerSignature, appendNonce, splitSignature } from "../answer-signature.js";
import { type Committee, findMember } from "../committee.js";
import { RefusedError, UnavailableError } from "../errors.js";
import { parseResponseJson } from "../json.js";
import { Semaphore } from "../semaphore.js";
import { OperatorError, type RawResponse, fetchResponse, findError } from "../transport.js";
import { Attempts, type CallResult, WRITE_WAIT_MS } from "./policy.js";
import { Pool, type Traffic, isOrdered } from "./pool.js";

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
const MAX_POLL_INTERVAL_MS = 1_000;
/** `setTimeout` fires at once for a longer delay. */
export const MAX_TIMER_MS = 2 ** 31 - 1;

/** The origin of a response. Times are those of `performance.now`. */
export interface Call {
  readonly apiUrl: string;
  readonly sentAtMs: number;
  readonly receivedAtMs: number;
  readonly signature?: AnswerSignature;
  readonly committee?: Committee;
  /** The member of `committee` that has signed the response. */
  readonly member?: string;
  /** `member`, or else `apiUrl`. */
  readonly source: string;
}

type Reply = RawResponse & Call;

export interface Exchange<T> {
  readonly path: string | (() => string);
  readonly traffic?: Traffic;
  /** The period that the answer waits for. */
  readonly period?: number;
  /** A receipt without which, at exactly `period`, the answer is `not_found`. */
  readonly requiredReceipt?: bigint;
  /** Whether more operators than can be faulty must answer. */
  readonly needsAgreement?: boolean;
  /** Requires a member's signature on each refusal, and with `needsAgreement` on each answer. */
  readonly committee?: Committee;
  /** Requests signatures without a `committee`. No refusal then counts. */
  readonly needsNonce?: boolean;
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
  /** Runs at least once a second while the exchange is open, and may end it by throwing. */
  readonly checkCommittee?: () => void;
  /** Makes the call a POST. */
  readonly buildBody?: (apiUrl: string) => object;
  /** The approximate length of the body. */
  readonly bodyBytes?: number;
  /** Gets the API URL of each call whose response head has arrived. */
  readonly recordHead?: (apiUrl: string) => void;
  /** Replaces `parseJson`. */
  readonly parseBody?: (content: Uint8Array) => unknown;
  /** Returns the result that an error other than a transient one establishes, or throws. */
  readonly acceptError?: (error: OperatorError) => T;
  /** Returns the result that `response` establishes, or throws. */
  acceptResponse(response: unknown, call: Call): T;
}

/** An unproved answer that too few operators have given so far. */
export class UnconfirmedError extends Error {}

/** The operator has no answer yet. */
export class PendingError extends Error {}

/** More listed operators than can be faulty have refused a call that had no nonce. */
export class UnsignedRefusalError extends Error {
  constructor(readonly deadlineMs: number) {
    super();
  }
}

/** Counts distinct sources per unproved answer. */
export class Tally {
  readonly #answers = new Map<string, string>();

  /** Records `answer`. Returns the number of sources that gave it. */
  addAnswer(source: string, answer: string): number {
    this.#answers.set(source, answer);
    return this.countSources(answer);
  }

  /** Returns the number of sources that gave any of `answers`. */
  countSources(...answers: string[]): number {
    return [...this.#answers.values()].filter((answer) => answers.includes(answer)).length;
  }
}

/** The permanent errors of one exchange, which may bring its deadline forward. */
class Refusals {
  deadlineMs: number;
  readonly #codes = new Tally();
  readonly #messages = new Map<string, string>();

  constructor(
    private readonly exchange: Exchange<unknown>,
    private readonly group: Committee | FailoverDriver,
    private readonly fullDeadlineMs: number,
  ) {
    this.deadlineMs = fullDeadlineMs;
  }

  /** Throws if that ends the exchange. */
  addRefusal(source: string, { code, message }: OperatorError): void {
    const [{ committee, needsOptionalData }, nowMs] = [this.exchange, getMonotonicMs()];
    this.#codes.addAnswer(source, code);
    this.#messages.set(code, message);
    // An operator that has pruned a request does not find it.
    const localCodes = needsOptionalData ? [...LOCAL_CODES, "not_found"] : LOCAL_CODES;
    const isLocal = localCodes.includes(code);
    if (isLocal && this.#codes.countSources(...localCodes) < this.group.quorum) {
      // The other half is for the signatures.
      if (!committee && this.findAgreedError(LOCAL_CODES))
        this.deadlineMs = Math.min(this.deadlineMs, (nowMs + this.fullDeadlineMs) / 2);
      return;
    }
    const error = this.findAgreedError(isLocal ? localCodes : [code]);
    if (error && !this.#mayHaveOtherHolder(error)) throw error;
  }

  /** Returns the result of the exchange at its deadline. */
  buildTimeoutError(lastError: string): Error {
    const error = this.findAgreedError(LOCAL_CODES);
    if (error && !this.#mayHaveOtherHolder(error)) return error;
    const cause = error
      ? `${this.#countRefusals()} members do not keep this history, and the others have not answered`
      : "no valid answer before the timeout";
    return new UnavailableError(`${cause}; last error: ${lastError}`);
  }

  /** Returns whether `error` is of history, of which one remaining member's proof would suffice. */
  #mayHaveOtherHolder(error: Error): boolean {
    return (
      this.exchange.needsOptionalData === true &&
      error instanceof RefusedError &&
      LOCAL_CODES.includes(error.code) &&
      this.#countRefusals() < this.group.apiUrls.length
    );
  }

  #countRefusals(): number {
    return this.#codes.countSources(...this.#messages.keys());
  }

  /** Returns the first of `codes` that more operators have given than can be faulty. */
  findAgreedError(codes: readonly string[]): RefusedError | UnsignedRefusalError | undefined {
    const code = codes.find((item) => this.#codes.countSources(item) >= this.group.agreementCount);
    if (code === undefined) return undefined;
    if (!this.exchange.committee) return new UnsignedRefusalError(this.fullDeadlineMs);
    return new RefusedError(code, this.#messages.get(code) ?? "");
  }
}

/** Returns when `task` ends in any way, or else after `timeoutMs`. */
export async function waitForTask(task: Promise<unknown>, timeoutMs: number): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const delayMs = Math.min(timeoutMs, MAX_TIMER_MS);
  const timeout = new Promise((resolve) => (timer = setTimeout(resolve, delayMs)));
  await Promise.race([Promise.allSettled([task]), timeout]);
  clearTimeout(timer);
}

export function getMonotonicMs(): number {
  return Math.floor(performance.now());
}

function cancelCalls(controllers: Set<AbortController>, delayMs: number): void {
  for (const controller of controllers) setTimeout(() => controller.abort(), delayMs);
  controllers.clear();
}

/** Exchanges with one list of operators. */
export class FailoverDriver {
  readonly #pool: Pool;
  #succeededAtMs = 0;
  /** The total time for which any large response has been arriving, and the end of that time. */
  transferMs = 0;
  #transferEndMs = 0;
  readonly #permits: Partial<Record<Traffic, Semaphore>> = {};
  /** The least number of these operators that includes an honest one, if all are members. */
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

  /**
   * Returns the first accepted result. Throws `UnavailableError`, and `RefusedError` or without a
   * committee `UnsignedRefusalError`.
   */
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
    const { deadlineMs = readyAtMs + timeoutMs, committee } = exchange;
    const attempts = new Attempts(this.#pool, { ...exchange, traffic, needsAgreement, readyAtMs });
    const refusals = new Refusals(exchange, committee ?? this, deadlineMs);
    const controllers = new Set<AbortController>();
    const replies: [operator: number, apiUrl: string, response: Promise<Reply>][] = [];
    const maxDelayMs = exchange.checkCommittee ? MAX_POLL_INTERVAL_MS : Infinity;
    let [lastError, wakeUp] = ["no response", () => {}];
    try {
      while (getMonotonicMs() < refusals.deadlineMs && !exchange.signal?.aborted) {
        exchange.checkCommittee?.();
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
          const delayMs = Math.min(wakeAtMs, refusals.deadlineMs) - getMonotonicMs();
          const timer = setTimeout(() => wakeUp(), Math.min(delayMs, maxDelayMs));
          await new Promise<void>((resolve) => (wakeUp = resolve));
          clearTimeout(timer);
        }
        for (const [operator, apiUrl, response] of replies.splice(0)) {
          let [source, isLagging] = [apiUrl, false];
          try {
            const reply = await response;
            ({ source, isLagging } = reply);
            const value = acceptReply(exchange, reply);
            this.#succeededAtMs = getMonotonicMs();
            attempts.finishCall(this.#succeededAtMs, operator, "accepted");
            return value;
          } catch (error) {
            if (error instanceof UnsignedRefusalError) throw error;
            let result = classifyError(error, traffic);
            if (isLagging && typeof result === "number") result = "lagging";
            // A mirror does not count toward an agreement.
            if (result === "unconfirmed" && operator >= this.apiUrls.length) result = "pending";
            attempts.finishCall(getMonotonicMs(), operator, result);
            lastError = `${apiUrl}: ${(error as Error).message}`;
            if (error instanceof OperatorError && result === "unconfirmed")
              refusals.addRefusal(source, error);
          }
        }
      }
    } finally {
      cancelCalls(controllers, ["read", "block"].includes(traffic) ? SURPLUS_READ_MS : 0);
      attempts.closeCalls(getMonotonicMs());
    }
    throw refusals.buildTimeoutError(lastError);
  }

  /** The call's controller is in `controllers` while the call is open. */
  async #sendCall(
    { path, committee, needsNonce, buildBody, bodyBytes = 0, recordHead }: Exchange<unknown>,
    attempts: Attempts,
    operator: number,
    apiUrl: string,
    controllers: Set<AbortController>,
  ): Promise<Reply> {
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
      const [hasNonce, payload] = [
        committee ?? needsNonce,
        buildBody && JSON.stringify(buildBody(apiUrl)),
      ];
      let target = typeof path === "string" ? path : path();
      if (hasNonce) target = appendNonce(target);
      const sentAtMs = performance.now();
      let headAtMs = sentAtMs;
      const response = await fetchResponse(apiUrl + target, controller.signal, payload, {
        recordHead: (dateMs) => {
          if (!controllers.has(controller)) return;
          restartTimer();
          headAtMs = performance.now();
          attempts.recordHead(getMonotonicMs(), operator);
          recordHead?.(apiUrl);
          if (!isMirror && !Number.isNaN(dateMs)) this.recordDate(dateMs);
        },
        recordTransfer: () => {
          if (!controllers.has(controller)) return;
          restartTimer();
          const startMs = Math.max(headAtMs, this.#transferEndMs);
          this.#transferEndMs = performance.now();
          this.transferMs += this.#transferEndMs - startMs;
          attempts.recordTransfer(getMonotonicMs(), operator);
        },
      });
      const [content, signature] = hasNonce
        ? splitSignature(target, payload, response.status, response.content)
        : [response.content];
      // A response that arrives after the end of its exchange needs no verification.
      const member =
        committee && controllers.has(controller) ? findMember(committee, signature) : undefined;
      return {
        ...response,
        content,
        apiUrl,
        sentAtMs,
        signature,
        committee,
        member,
        source: member ?? apiUrl,
      };
    } finally {
      clearTimeout(timer);
      controllers.delete(controller);
    }
  }
}

/** Returns the result that `reply` establishes, or throws. */
function acceptReply<T>(exchange: Exchange<T>, reply: Reply): T {
  const { status, content, member } = reply;
  const isUnsigned = (exchange.committee ?? exchange.needsNonce) && !member;
  const error = findError(status, content);
  if (
    isUnsigned &&
    error instanceof OperatorError &&
    classifyError(error, exchange.traffic) === "unconfirmed"
  )
    throw new Error(`unsigned ${error.code}: ${error.message}`);
  if (
    exchange.acceptError &&
    error instanceof OperatorError &&
    !TRANSIENT_CODES.includes(error.code)
  )
    return exchange.acceptError(error);
  if (error) throw error;
  if (isUnsigned && exchange.needsAgreement) throw new Error("expected the signature of a member");
  return exchange.acceptResponse((exchange.parseBody ?? parseResponseJson)(content), reply);
}

function classifyError(error: unknown, traffic?: Traffic): CallResult {
  if (error instanceof OperatorError) {
    if (TRANSIENT_CODES.includes(error.code)) return RETRY_AFTER_MS;
    if (PENDING_CODES.includes(error.code)) return "pending";
    // An error of the call, such as an incomplete upload, says nothing about its requests.
    return traffic && isOrdered(traffic) ? "failed" : "unconfirmed";
  }
  if (error instanceof UnconfirmedError) return "unconfirmed";
  return error instanceof PendingError ? "pending" : "failed";
}
