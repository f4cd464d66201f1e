/** What all exchanges of a client know about the operators; see `docs/protocol/clients.md`. */

const FIRST_AVOIDANCE_MS = 2_000;
const MAX_FAILURE_COUNT = 6;
const RECURRENCE_MS = 4_000;
const BUDGET_HOLD_MS = 4_000;
const BACKLOG_MS = 10_000;
const MIN_WINDOW = 4;
const CONNECTION_LIFETIME_MS = 10_000;
const ALIVE_DURATION_MS = 100;
const NEAR_MARGIN_MS = 10;
const MIN_SLOW_MARGIN_MS = 40;
const SLOW_DURATION_MS = 2_000;
const LAG_PAUSE_MS = 1_000;
const LAG_DURATION_MS = 4_000;
const MIN_TIMEOUTS_MS = { head: 200, answer: 500 };
const INITIAL_TIMEOUTS_MS = { head: 500, answer: 800 };
const MARGIN_MS = 1_500;
const FAILURE_PAUSE_MS = 8;
const MAX_FAILED_COUNT = 7;
/** A longer latency is that of an outage, and says nothing about the calls that follow it. */
const MAX_SAMPLE_MS = 6_000;

export type Traffic = "checkpoint" | "proof" | "read" | "write" | "block" | "nonce";
export type Phase = "head" | "answer";

/** Returns whether the answer waits for the operator's lane and for a commit. */
export function isOrdered(traffic: Traffic): boolean {
  return traffic === "write" || traffic === "nonce";
}

export function isBlockRead(traffic: Traffic): boolean {
  return traffic === "block" || traffic === "nonce";
}

interface Estimate {
  readonly latencyMs: number;
  readonly passedAtMs: number;
  readonly highestRank: number;
}

/** How much of one kind of traffic an operator admits, as far as its refusals show. */
class Admission {
  openCount = 0;
  #window = Infinity;
  #retryAtMs = 0;
  #pausedWindow = 0;
  #failedCount = 0;

  isOpen(nowMs: number): boolean {
    return this.openCount < (nowMs < this.#retryAtMs ? this.#pausedWindow : this.#window);
  }

  countFreeCalls(): number {
    return Math.max(this.#window - this.openCount, 0);
  }

  hasRefusedAfter(timeMs: number): boolean {
    return this.#window !== Infinity && this.#retryAtMs > timeMs;
  }

  /** Until `retryAtMs`, a call starts only in place of one that has ended. */
  recordRefusal(retryAtMs: number): void {
    this.pauseCalls(retryAtMs);
    this.#pausedWindow = this.openCount;
  }

  pauseCalls(retryAtMs: number): void {
    this.#pausedWindow = 0;
    [this.#retryAtMs, this.#window] = [retryAtMs, Math.max(this.openCount, MIN_WINDOW)];
  }

  /** Repeated failures count as refusals. */
  recordFailedCall(nowMs: number): void {
    this.#failedCount = Math.min(MAX_FAILED_COUNT, this.#failedCount + 1);
    if (this.#failedCount > 1) this.pauseCalls(nowMs + (FAILURE_PAUSE_MS << this.#failedCount));
  }

  recordAnswer(nowMs: number): void {
    this.#failedCount = 0;
    if (this.#retryAtMs <= nowMs) this.#window++;
  }
}

/** The circuit breaker of one operator. */
export class Operator {
  #failureCount = 0;
  #isHalfOpen = false;
  /** Whether a call has succeeded since the last failure, even during the avoidance. */
  hasRecovered = false;
  avoidedUntilMs = 0;
  connectedUntilMs = 0;
  laggingUntilMs = 0;
  /** The quickest head of a read or a write since the operator was last not connected. */
  roundTripMs = Infinity;
  openCount = 0;
  readonly admissions = {
    checkpoint: new Admission(),
    proof: new Admission(),
    read: new Admission(),
    write: new Admission(),
    block: new Admission(),
    nonce: new Admission(),
  };
  readonly #slowUntilMs: Partial<Record<Traffic, number>> = {};

  constructor(readonly index: number) {}

  isTrusted(nowMs: number): boolean {
    return this.avoidedUntilMs <= nowMs && (!this.#isHalfOpen || this.openCount === 0);
  }

  isConnected(nowMs: number): boolean {
    return nowMs < this.connectedUntilMs;
  }

  recordSlowCall(nowMs: number, traffic: Traffic): void {
    this.#slowUntilMs[traffic] = nowMs + SLOW_DURATION_MS;
  }

  recordLag(nowMs: number, traffic: Traffic): void {
    this.admissions[traffic].pauseCalls(nowMs + LAG_PAUSE_MS);
    this.laggingUntilMs = nowMs + LAG_DURATION_MS;
  }

  isSlow(nowMs: number, traffic: Traffic): boolean {
    if (nowMs < (this.#slowUntilMs[traffic] ?? 0)) return true;
    return isBlockRead(traffic) && this.isSlow(nowMs, "write");
  }

  recordFailure(nowMs: number): void {
    [this.connectedUntilMs, this.hasRecovered] = [0, false];
    if (this.avoidedUntilMs > nowMs) return;
    if (!this.#isHalfOpen && this.avoidedUntilMs + RECURRENCE_MS <= nowMs) this.#failureCount = 0;
    this.#isHalfOpen = true;
    this.#failureCount = Math.min(MAX_FAILURE_COUNT, this.#failureCount + 1);
    this.avoidedUntilMs = nowMs + (FIRST_AVOIDANCE_MS << (this.#failureCount - 1));
  }

  recordSuccess(nowMs: number): void {
    this.hasRecovered = true;
    if (this.avoidedUntilMs <= nowMs) this.#isHalfOpen = false;
  }
}

export function filterIfAny<T>(items: T[], predicate: (item: T) => boolean): T[] {
  return items.some(predicate) ? items.filter(predicate) : items;
}

/** The hedges of one kind of traffic that count against its budget. */
class HedgeBudget {
  openCount = 0;
  busyUntilMs = 0;
  readonly #expiriesMs: number[] = [];

  finishHedge(nowMs: number): void {
    this.openCount--;
    this.#expiriesMs.push(nowMs + BUDGET_HOLD_MS);
  }

  countHedges(nowMs: number): number {
    while ((this.#expiriesMs[0] ?? Infinity) <= nowMs) this.#expiriesMs.shift();
    return this.openCount + this.#expiriesMs.length;
  }
}

/** The writes that have found no operator to call, in the order in which they began. */
class WriteQueue {
  /** Ascending. */
  readonly #sequences: number[] = [];
  #lastSequence = 0;

  allocateSequence(): number {
    return ++this.#lastSequence;
  }

  /** Adds `sequence` unless it is present, and returns the number of earlier ones. */
  insertSequence(sequence: number): number {
    const index = this.#findIndex(sequence);
    if (this.#sequences[index] !== sequence) this.#sequences.splice(index, 0, sequence);
    return index;
  }

  removeSequence(sequence: number): void {
    const index = this.#findIndex(sequence);
    if (this.#sequences[index] === sequence) this.#sequences.splice(index, 1);
  }

  #findIndex(sequence: number): number {
    let [start, end] = [0, this.#sequences.length];
    while (start < end) {
      const middle = (start + end) >>> 1;
      if ((this.#sequences[middle] ?? Infinity) < sequence) start = middle + 1;
      else end = middle;
    }
    return start;
  }
}

export class Pool {
  readonly operators: Operator[];
  /** Their indexes follow those of the operators. */
  readonly mirrors: Operator[];
  readonly agreementCount: number;
  /** Of each operator. */
  readonly maxOpenCount: number;
  readonly writeQueue = new WriteQueue();
  readonly #budgets: Partial<Record<Traffic, HedgeBudget>> = {};
  #randomState: number;
  readonly #estimates: Partial<Record<`${Traffic} ${Phase}`, Map<Operator, Estimate>>> = {};

  constructor(operatorCount: number, maxOpenCount: number, seed: number, mirrorCount = 0) {
    const length = operatorCount + mirrorCount;
    this.operators = Array.from({ length }, (_, index) => new Operator(index));
    this.mirrors = this.operators.splice(operatorCount);
    this.maxOpenCount = Math.ceil(maxOpenCount / operatorCount);
    this.agreementCount = Math.floor((operatorCount - 1) / 3) + 1;
    this.#randomState = seed;
  }

  drawNumber(bound: number): number {
    this.#randomState = (Math.imul(this.#randomState, 1_664_525) + 1_013_904_223) >>> 0;
    return Math.floor((this.#randomState * bound) / 2 ** 32);
  }

  isCold(nowMs: number): boolean {
    return !this.operators.some((item) => item.isConnected(nowMs));
  }

  hasOperatorCalls(): boolean {
    return this.operators.some((item) => item.openCount > 0);
  }

  hasEnoughTrusted(nowMs: number): boolean {
    return this.operators.filter((item) => item.isTrusted(nowMs)).length >= this.agreementCount;
  }

  countOpenCalls(): number {
    return [...this.operators, ...this.mirrors].reduce((sum, item) => sum + item.openCount, 0);
  }

  getBudget(traffic: Traffic): HedgeBudget {
    return (this.#budgets[traffic] ??= new HedgeBudget());
  }

  hasAnsweredLaterWrite(operator: Operator, sinceMs: number): boolean {
    const estimate = this.#getEstimates("write", "answer").get(operator);
    const hasBacklog = operator.admissions.write.hasRefusedAfter(sinceMs - BACKLOG_MS);
    return !hasBacklog && estimate !== undefined && estimate.highestRank >= sinceMs;
  }

  hasPassed(operator: Operator, traffic: Traffic, phase: Phase, afterMs: number): boolean {
    return (this.#getEstimates(traffic, phase).get(operator)?.passedAtMs ?? -Infinity) > afterMs;
  }

  #getEstimates(traffic: Traffic, phase: Phase): Map<Operator, Estimate> {
    return (this.#estimates[`${traffic} ${phase}`] ??= new Map<Operator, Estimate>());
  }

  recordLatency(operator: Operator, traffic: Traffic, phase: Phase, sample: Estimate): void {
    const estimates = this.#getEstimates(traffic, phase);
    const isOutage = sample.latencyMs > MAX_SAMPLE_MS;
    const firstMs = isOutage ? INITIAL_TIMEOUTS_MS[phase] / 2 : sample.latencyMs;
    const previous = estimates.get(operator) ?? { ...sample, latencyMs: firstMs };
    const latencyMs = isOutage ? previous.latencyMs : sample.latencyMs;
    if (!operator.isConnected(sample.passedAtMs)) operator.roundTripMs = Infinity;
    if (phase === "head" && traffic !== "checkpoint" && traffic !== "proof")
      operator.roundTripMs = Math.min(operator.roundTripMs, sample.latencyMs);
    operator.connectedUntilMs = sample.passedAtMs + CONNECTION_LIFETIME_MS;
    estimates.set(operator, {
      latencyMs: Math.floor((3 * previous.latencyMs + latencyMs) / 4),
      passedAtMs: sample.passedAtMs,
      highestRank: Math.max(previous.highestRank, sample.highestRank),
    });
  }

  #findMedianMs(traffic: Traffic, phase: Phase): number | undefined {
    const latenciesMs = Array.from(
      this.#getEstimates(traffic, phase).values(),
      ({ latencyMs }) => latencyMs,
    );
    return latenciesMs.sort((left, right) => left - right)[(latenciesMs.length - 1) >> 1];
  }

  /** Returns the duration after which a call is slow, which may be infinite. */
  getSlowLatencyMs(traffic: Traffic): number {
    if (traffic !== "write" && !isBlockRead(traffic)) return Infinity;
    const medianMs = this.#findMedianMs(traffic, "answer") ?? Infinity;
    return medianMs + Math.max(MIN_SLOW_MARGIN_MS, Math.floor(medianMs / 2));
  }

  getTimeoutMs(traffic: Traffic, phase: Phase): number {
    const medianMs = this.#findMedianMs(traffic, phase);
    if (medianMs === undefined) return INITIAL_TIMEOUTS_MS[phase];
    const marginMs = Math.min(Math.max(MARGIN_MS, Math.floor(medianMs / 2)), medianMs);
    return Math.max(medianMs + marginMs, MIN_TIMEOUTS_MS[phase]);
  }

  isOvertaken(traffic: Traffic, phase: Phase, sinceMs: number, rank: number): boolean {
    const recent = [...this.#getEstimates(traffic, phase).values()].filter(
      ({ passedAtMs }) => passedAtMs >= sinceMs,
    );
    return 2 * recent.filter(({ highestRank }) => highestRank >= rank).length > recent.length;
  }

  selectOperator(
    nowMs: number,
    traffic: Traffic,
    available: Operator[],
    preferred: number | undefined,
    isHedge: boolean,
  ): Operator | undefined {
    const isTrusted = (operator: Operator) => operator.isTrusted(nowMs);
    const slowCount = this.operators.filter((operator) => operator.isSlow(nowMs, traffic)).length;
    const isQuick = (operator: Operator) =>
      2 * slowCount >= this.operators.length || !operator.isSlow(nowMs, traffic);
    const isCurrent = (operator: Operator) => operator.laggingUntilMs <= nowMs;
    const hasAlternatives =
      this.operators.filter(isTrusted).filter(isCurrent).length >= this.agreementCount;
    const hasCapacity = (operator: Operator) => !hasAlternatives || isCurrent(operator);
    const first = available.find((operator) => operator.index === preferred);
    if (first && isTrusted(first) && hasCapacity(first) && isQuick(first)) return first;
    const trusted = this.hasEnoughTrusted(nowMs)
      ? filterIfAny(available, isTrusted)
      : available
          .sort((left, right) => right.connectedUntilMs - left.connectedUntilMs)
          .slice(0, this.agreementCount);
    const isIdle = (operator: Operator) =>
      operator.isConnected(nowMs) &&
      (isBlockRead(traffic) ? operator.admissions[traffic] : operator).openCount === 0;
    const connected = filterIfAny(
      filterIfAny(filterIfAny(trusted, hasCapacity), isQuick),
      (operator) => isIdle(operator) || (isHedge && operator.isConnected(nowMs)),
    );
    const getRoundTripMs = (operator: Operator) =>
      !isHedge && isIdle(operator) ? operator.roundTripMs : Infinity;
    const minMs = Math.min(...connected.map(getRoundTripMs));
    const maxMs = minMs + Math.floor(minMs / 2) + NEAR_MARGIN_MS;
    const aliveUntilMs = nowMs + CONNECTION_LIFETIME_MS - ALIVE_DURATION_MS;
    const hasAnswered = (operator: Operator) =>
      isHedge &&
      isBlockRead(traffic) &&
      this.hasPassed(operator, traffic, "answer", nowMs - SLOW_DURATION_MS);
    const candidates = filterIfAny(
      filterIfAny(
        connected.filter((operator) => getRoundTripMs(operator) <= maxMs),
        hasAnswered,
      ),
      (operator) => isHedge && operator.isConnected(aliveUntilMs),
    );
    return candidates[this.drawNumber(candidates.length)];
  }
}
