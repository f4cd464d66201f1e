/** When one exchange calls which operator, without I/O; see `docs/protocol/clients.md`. */

import {
  type Operator,
  type Phase,
  type Pool,
  type Traffic,
  filterIfAny,
  isBlockRead,
  isOrdered,
} from "./pool.js";

const COLD_CALL_COUNT = 3;
const MAX_SPECULATIVE_HEDGES = 8;
const MAX_MIRROR_CALLS = 2;
const BUDGET_DURATION_MS = 500;
const RECENT_ANSWER_MS = 10_000;
const MAX_REORDERING_MS = 400;
const MAX_TRANSFER_MS = 5_000;
const BUSY_DURATION_MS = 250;
const CHECK_INTERVAL_MS = 50;
const IMMEDIATE_RETRY_COUNT = 5;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1_000;
const WRITES_PER_GROUP = 64;
const WRITES_PER_BACKOFF_STEP = 128;
const MAX_RETRY_AFTER_MS = 5_000;

/** The `wait_ms` of a write, which exceeds the latency of a saturated registry. */
export const WRITE_WAIT_MS = 10_000;

export interface Plan {
  readonly traffic: Traffic;
  readonly needsAgreement: boolean;
  readonly readyAtMs: number;
  readonly period?: number;
  readonly firstOperator?: number;
  readonly prefersMirrors?: boolean;
}

/** A number is the `Retry-After` of a transient refusal, in milliseconds. */
export type CallResult = "accepted" | "unconfirmed" | "pending" | "failed" | "lagging" | number;

interface OpenCall {
  readonly operator: Operator;
  startedAtMs: number;
  isBudgeted: boolean;
  phase: Phase;
  timeoutMs: number;
  lateAtMs: number;
  slowAtMs: number;
  graceEndMs: number;
  isReplaced: boolean;
}

/** The calls of one exchange. Times are monotonic, in whole milliseconds. */
export class Attempts {
  #calls: OpenCall[] = [];
  /** In the order of their last calls. */
  readonly #tried = new Set<Operator>();
  readonly #unconfirmed = new Set<Operator>();
  #callCount = 0;
  #failureCount = 0;
  #waitCount = 0;
  #retryAtMs = 0;
  /** The key in `pool.writeQueue`; 0 before the first poll. */
  #queueSequence = 0;

  constructor(
    readonly pool: Pool,
    readonly plan: Plan,
  ) {}

  /** Returns the operators to call now, and the time of the next poll unless a call ends before. */
  pollCalls(nowMs: number): [operators: number[], wakeAtMs: number] {
    const { pool, plan } = this;
    if (this.#queueSequence === 0) this.#queueSequence = pool.writeQueue.allocateSequence();
    const previous = [...this.#calls];
    const isCold =
      this.#tried.size === 0 &&
      plan.traffic !== "write" &&
      plan.firstOperator === undefined &&
      pool.isCold(nowMs) &&
      this.#listMirrors(nowMs).length === 0;
    const isConnecting = isCold && pool.hasOperatorCalls();
    if (isConnecting) {
      const startAtMs = plan.readyAtMs - pool.getTimeoutMs(plan.traffic, "head");
      if (nowMs < startAtMs) return [[], Math.min(startAtMs, nowMs + CHECK_INTERVAL_MS)];
    }
    const coldCount = isCold && !isConnecting ? COLD_CALL_COUNT : 0;
    const missingCount = Math.max(this.#countMissingCalls(), coldCount);
    for (let count = 0; count < missingCount && nowMs >= this.#retryAtMs; count++) {
      if (this.#tryStartCall(nowMs, false)) continue;
      const exponent = this.#findQueueExponent() ?? this.#waitCount;
      if (this.#calls.every(({ lateAtMs }) => lateAtMs <= nowMs)) this.#unconfirmed.clear();
      this.#delayRetry(nowMs, exponent);
      this.#waitCount++;
    }
    for (const call of previous) this.#tryHedgeCall(nowMs, call);
    const wakeAtMs = Math.min(
      nowMs + MAX_BACKOFF_MS,
      this.#countMissingCalls() > 0 ? this.#retryAtMs : Infinity,
      ...this.#calls.map(({ slowAtMs }) => slowAtMs),
      ...this.#listActiveCalls().map(({ lateAtMs }) =>
        lateAtMs > nowMs ? lateAtMs : nowMs + CHECK_INTERVAL_MS,
      ),
    );
    return [this.#calls.slice(previous.length).map(({ operator }) => operator.index), wakeAtMs];
  }

  recordHead(nowMs: number, operator: number): void {
    const call = this.#findCall(operator);
    this.#recordLatency(nowMs, call);
    call.phase = "answer";
    call.timeoutMs = this.pool.getTimeoutMs(this.plan.traffic, "answer");
    call.lateAtMs = nowMs + call.timeoutMs;
  }

  recordTransfer(nowMs: number, operator: number): void {
    const call = this.#findCall(operator);
    call.lateAtMs = Math.min(nowMs + call.timeoutMs, call.startedAtMs + MAX_TRANSFER_MS);
    this.pool.getBudget(this.plan.traffic).busyUntilMs = nowMs + BUSY_DURATION_MS;
  }

  finishCall(nowMs: number, operator: number, result: CallResult): void {
    const call = this.#findCall(operator);
    this.#releaseCall(nowMs, call);
    const admission = call.operator.admissions[this.plan.traffic];
    if (result === "accepted" || result === "unconfirmed") {
      admission.recordAnswer(nowMs);
      if (this.plan.traffic === "write") {
        const minLatencyMs = Math.floor((call.timeoutMs * (this.#calls.length ? 50 : 40)) / 100);
        call.startedAtMs = Math.min(call.startedAtMs, Math.max(nowMs - minLatencyMs, 0));
      }
      this.#recordLatency(nowMs, call);
      if (result === "unconfirmed") this.#unconfirmed.add(call.operator);
      else if (!call.isReplaced) {
        call.operator.recordSuccess(nowMs);
        this.#recordLostCalls(nowMs);
      }
      return;
    }
    if (result === "failed") {
      admission.recordFailedCall(nowMs);
      call.operator.recordFailure(nowMs);
    }
    if (result === "lagging") call.operator.recordLag(nowMs, this.plan.traffic);
    if (typeof result === "number") {
      admission.recordRefusal(nowMs + Math.min(result, MAX_RETRY_AFTER_MS));
    }
    const answerCount = this.plan.needsAgreement ? this.pool.agreementCount : 1;
    const exponent = this.#failureCount++ - IMMEDIATE_RETRY_COUNT * answerCount;
    if (exponent < 0) return;
    const isRefusal = result === "lagging" || typeof result === "number";
    const queueExponent = isRefusal ? this.#findQueueExponent() : undefined;
    this.#delayRetry(nowMs, queueExponent ?? exponent);
  }

  /** Ends the exchange. The driver cancels the open calls, which closes their connections. */
  closeCalls(nowMs: number): void {
    this.pool.writeQueue.removeSequence(this.#queueSequence);
    for (const call of this.#calls) {
      this.#releaseCall(nowMs, call);
      call.operator.connectedUntilMs = 0;
    }
  }

  #recordLostCalls(nowMs: number): void {
    const { traffic } = this.plan;
    for (const { operator, phase, isReplaced, lateAtMs } of this.#calls) {
      const hasFailed =
        traffic === "block"
          ? nowMs >= lateAtMs
          : traffic === "nonce" || phase === "head" || this.pool.mirrors.includes(operator);
      if (isReplaced && hasFailed) operator.recordFailure(nowMs);
    }
  }

  #listActiveCalls(): OpenCall[] {
    return this.#calls.filter(({ isReplaced }) => !isReplaced);
  }

  #countMissingCalls(): number {
    const remainingCount = this.pool.agreementCount - this.#unconfirmed.size;
    const width = this.plan.needsAgreement ? Infinity : Math.max(this.#unconfirmed.size, 1);
    const neededCount =
      remainingCount > 0
        ? Math.min(width, remainingCount)
        : Math.min(this.pool.agreementCount, 1 - remainingCount);
    return neededCount - this.#listActiveCalls().length;
  }

  /** Like `#enqueueWrite`, and returns the backoff exponent. */
  #findQueueExponent(): number | undefined {
    const earlierCount = this.#enqueueWrite();
    if (earlierCount === undefined) return undefined;
    return 31 - Math.clz32(1 + Math.floor(earlierCount / WRITES_PER_BACKOFF_STEP));
  }

  /** Queues a write without a call or an answer, and returns the number of earlier ones. */
  #enqueueWrite(): number | undefined {
    const isWaiting = this.#calls.length === 0 && this.#unconfirmed.size === 0;
    if (this.plan.traffic !== "write" || !isWaiting) return undefined;
    return this.pool.writeQueue.insertSequence(this.#queueSequence);
  }

  /** Returns whether earlier writes wait for all free calls of `candidates`. */
  #shouldYield(candidates: Operator[]): boolean {
    const freeCount = candidates.reduce(
      (sum, { admissions }) => sum + admissions.write.countFreeCalls(),
      0,
    );
    const count = this.#enqueueWrite();
    return count !== undefined && count - (count % WRITES_PER_GROUP) >= freeCount;
  }

  #delayRetry(nowMs: number, exponent: number): void {
    const meanMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** exponent);
    this.#retryAtMs = nowMs + meanMs / 2 + this.pool.drawNumber(meanMs);
  }

  #ignoresHealth(): boolean {
    return this.#failureCount > IMMEDIATE_RETRY_COUNT;
  }

  #isAvailable(nowMs: number, operator: Operator): boolean {
    return (
      operator.admissions[this.plan.traffic].isOpen(nowMs) &&
      operator.openCount < this.pool.maxOpenCount &&
      !this.#unconfirmed.has(operator) &&
      this.#calls.every((call) => call.operator !== operator)
    );
  }

  #listMirrors(nowMs: number): Operator[] {
    if (!this.plan.prefersMirrors || this.#tried.size >= MAX_MIRROR_CALLS) return [];
    return this.pool.mirrors.filter(
      (mirror) =>
        !this.#tried.has(mirror) && mirror.isTrusted(nowMs) && this.#isAvailable(nowMs, mirror),
    );
  }

  #listOperators(nowMs: number): Operator[] {
    const hasAnswered = (operator: Operator) =>
      this.pool.hasPassed(operator, this.plan.traffic, "answer", nowMs - RECENT_ANSWER_MS);
    const isReliable = (operator: Operator) =>
      operator.isTrusted(nowMs) && (!this.#ignoresHealth() || hasAnswered(operator));
    const needsTrust =
      !this.plan.needsAgreement &&
      this.#unconfirmed.size === 0 &&
      this.pool.operators.filter(isReliable).length >= this.pool.agreementCount;
    return this.pool.operators.filter(
      (operator) =>
        (!needsTrust ||
          operator.isTrusted(nowMs) ||
          (this.#waitCount > 0 && operator.hasRecovered && hasAnswered(operator))) &&
        this.#isAvailable(nowMs, operator),
    );
  }

  /** Returns the least recently called of `candidates`, or a random one if all are untried. */
  #selectRetryOperator(candidates: Operator[]): Operator | undefined {
    const called = [...this.#tried].find((operator) => candidates.includes(operator));
    return called ?? candidates[this.pool.drawNumber(candidates.length)];
  }

  #tryStartCall(nowMs: number, isHedge: boolean): OpenCall | undefined {
    const { pool, plan } = this;
    const mirrors = this.#listMirrors(nowMs);
    const available = mirrors.length > 0 ? mirrors : this.#listOperators(nowMs);
    if (available.length === 0 || this.#shouldYield(available)) return undefined;
    const candidates = filterIfAny(available, (operator) => !this.#tried.has(operator));
    const preferred = this.#tried.size === 0 ? plan.firstOperator : undefined;
    const operator =
      this.#ignoresHealth() && !isHedge
        ? this.#selectRetryOperator(candidates)
        : pool.selectOperator(nowMs, plan.traffic, candidates, preferred, isHedge);
    if (!operator) return undefined;
    const startedAtMs = Math.max(nowMs, plan.readyAtMs);
    const timeoutMs = pool.getTimeoutMs(plan.traffic, "head");
    const slowAtMs = startedAtMs + pool.getSlowLatencyMs(plan.traffic);
    const times = {
      startedAtMs,
      timeoutMs,
      lateAtMs: startedAtMs + timeoutMs,
      slowAtMs,
      graceEndMs: 0,
    };
    this.#callCount++;
    this.#calls.push({ operator, isBudgeted: false, phase: "head", isReplaced: false, ...times });
    this.#tried.delete(operator);
    this.#tried.add(operator);
    this.pool.writeQueue.removeSequence(this.#queueSequence);
    operator.openCount++;
    operator.admissions[plan.traffic].openCount++;
    return this.#calls.at(-1);
  }

  /** Returns the hedge budget for `call`. Records a failure of its operator if it is overtaken. */
  #assessLateCall(nowMs: number, call: OpenCall): number {
    const [pool, { traffic, period }, { operator, phase, timeoutMs }] = [
      this.pool,
      this.plan,
      call,
    ];
    const isResponsive = pool.hasPassed(operator, traffic, phase, nowMs - timeoutMs);
    if (
      isResponsive &&
      phase === "head" &&
      nowMs < call.startedAtMs + pool.getTimeoutMs(traffic, "answer")
    )
      return 0;
    const marginMs = isOrdered(traffic) ? timeoutMs / 2 : 0;
    const sinceMs = call.startedAtMs + marginMs;
    const isOvertaken = pool.isOvertaken(traffic, phase, sinceMs, period ?? sinceMs);
    if (!isOvertaken && phase === "answer") call.graceEndMs = nowMs + marginMs;
    const isSkipped =
      traffic === "write" &&
      phase === "answer" &&
      pool.hasAnsweredLaterWrite(operator, call.startedAtMs + MAX_REORDERING_MS);
    const hasEvidence = isSkipped || (isOvertaken && nowMs >= call.graceEndMs);
    if (!hasEvidence && operator.avoidedUntilMs <= nowMs)
      return nowMs < pool.getBudget(traffic).busyUntilMs ? 1 : MAX_SPECULATIVE_HEDGES;
    operator.recordFailure(nowMs);
    if (!isResponsive) return Infinity;
    const openCount = pool.countOpenCalls();
    if (isSkipped) return MAX_SPECULATIVE_HEDGES + openCount;
    return MAX_SPECULATIVE_HEDGES + Math.floor((openCount * BUDGET_DURATION_MS) / timeoutMs);
  }

  /**
   * Lowers the answer timeout of a write's call to the present one. The first answers after an
   * outage raise that for a moment, in which the oldest writes are sent.
   */
  #shortenTimeout(call: OpenCall): void {
    if (this.plan.traffic !== "write" || call.phase !== "answer") return;
    const excessMs = Math.max(0, call.timeoutMs - this.pool.getTimeoutMs("write", "answer"));
    call.timeoutMs -= excessMs;
    call.lateAtMs -= excessMs;
  }

  /** The first call of a block read gets a hedge outside the budget once it is slow. */
  #handleSlowCall(nowMs: number, call: OpenCall): void {
    const { traffic } = this.plan;
    if (nowMs < call.slowAtMs) return;
    call.slowAtMs = Infinity;
    if (nowMs < this.pool.getBudget(traffic).busyUntilMs) return;
    call.operator.recordSlowCall(nowMs, traffic);
    if (isBlockRead(traffic) && this.#callCount === 1)
      call.isReplaced = this.#tryStartCall(nowMs, true) !== undefined;
  }

  #tryHedgeCall(nowMs: number, call: OpenCall): void {
    this.#handleSlowCall(nowMs, call);
    this.#shortenTimeout(call);
    if (call.isReplaced || nowMs < call.lateAtMs) return;
    const [limit, budget] = [
      this.#assessLateCall(nowMs, call),
      this.pool.getBudget(this.plan.traffic),
    ];
    const isPendingWrite = isOrdered(this.plan.traffic) && call.phase === "answer";
    const shouldDouble = isPendingWrite && this.#calls.some(({ isReplaced }) => isReplaced);
    for (let count = 0; count < 2; count++) {
      const inheritsBudget = isPendingWrite && call.isBudgeted;
      if (!inheritsBudget && budget.countHedges(nowMs) >= limit) return;
      const hedge = this.#tryStartCall(nowMs, true);
      if (!hedge) return;
      hedge.isBudgeted = inheritsBudget || limit !== Infinity;
      budget.openCount += Number(hedge.isBudgeted && !inheritsBudget);
      call.isBudgeted &&= !inheritsBudget;
      call.isReplaced = true;
      if (hedge.operator.isConnected(nowMs) && !shouldDouble) return;
    }
  }

  #findCall(index: number): OpenCall {
    const call = this.#calls.find(({ operator }) => operator.index === index);
    if (!call) throw new RangeError(`operator ${index} has no open call`);
    return call;
  }

  #recordLatency(nowMs: number, { operator, phase, startedAtMs }: OpenCall): void {
    this.pool.recordLatency(operator, this.plan.traffic, phase, {
      latencyMs: Math.max(nowMs - startedAtMs, 0),
      passedAtMs: nowMs,
      highestRank: this.plan.period ?? startedAtMs,
    });
  }

  #releaseCall(nowMs: number, call: OpenCall): void {
    this.#calls = this.#calls.filter((other) => other !== call);
    call.operator.openCount--;
    call.operator.admissions[this.plan.traffic].openCount--;
    if (call.isBudgeted) this.pool.getBudget(this.plan.traffic).finishHedge(nowMs);
  }
}
