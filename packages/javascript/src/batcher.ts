import { UnavailableError } from "./errors.js";
import { MAX_TIMER_MS, getMonotonicMs } from "./failover/driver.js";

const MAX_WORKERS = 16;
/** Time after the deadline of an item in which its page may still report the cause. */
const GRACE_MS = 250;
/** After a page has timed out, a waiting item with less time left is not sent. */
const MIN_REMAINING_MS = 1_000;

interface Waiter<U> {
  readonly deadlineMs: number;
  readonly resolve: (result: U) => void;
  readonly reject: (error: unknown) => void;
}

/** Runs single items at once, or in shared pages while many are open. */
export class Batcher<T, U> {
  readonly #items: T[] = [];
  readonly #waiters: Waiter<U>[] = [];
  #workerCount = 0;

  /**
   * `selectPage` returns a prefix of the waiting items. `runPage` returns their results by a
   * deadline, which is that of the last of them.
   */
  constructor(
    readonly selectPage: (items: readonly T[]) => T[],
    readonly runPage: (page: T[], deadlineMs: number) => Promise<U[]>,
    readonly timeoutMs: number,
  ) {}

  /** Throws `UnavailableError` after the timeout, which includes the wait for a page. */
  runItem(item: T): Promise<U> {
    let timer: ReturnType<typeof setTimeout>;
    return new Promise<U>((resolve, reject) => {
      timer = setTimeout(
        () =>
          reject(new UnavailableError(`no valid answer to a shared call in ${this.timeoutMs} ms`)),
        Math.min(this.timeoutMs + GRACE_MS, MAX_TIMER_MS),
      );
      this.#items.push(item);
      this.#waiters.push({ deadlineMs: getMonotonicMs() + this.timeoutMs, resolve, reject });
      if (this.#workerCount < MAX_WORKERS) void this.#drainItems();
    }).finally(() => clearTimeout(timer));
  }

  async #drainItems(): Promise<void> {
    this.#workerCount++;
    while (this.#items.length > 0) {
      const page = this.#items.splice(0, this.selectPage(this.#items).length);
      const waiters = this.#waiters.splice(0, page.length);
      const { deadlineMs } = waiters.at(-1) as Waiter<U>;
      try {
        const results = await this.runPage(page, deadlineMs);
        waiters.forEach(({ resolve }, index) => resolve(results[index] as U));
      } catch (error) {
        for (const { reject } of waiters) reject(error);
      }
      if (getMonotonicMs() >= deadlineMs) this.#dropExpiringItems();
    }
    this.#workerCount--;
  }

  /** Their timers report the timeout. */
  #dropExpiringItems(): void {
    const limitMs = getMonotonicMs() + MIN_REMAINING_MS;
    const count = this.#waiters.filter(({ deadlineMs }) => deadlineMs <= limitMs).length;
    this.#items.splice(0, count);
    this.#waiters.splice(0, count);
  }
}
