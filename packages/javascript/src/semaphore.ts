/** Runs a bounded number of tasks together, in the order of their arrival. */
export class Semaphore {
  readonly #waiters: (() => void)[] = [];
  #permitCount: number;

  constructor(permitCount: number) {
    this.#permitCount = permitCount;
  }

  async runTask<T>(task: () => Promise<T>): Promise<T> {
    if (this.#permitCount-- <= 0) await new Promise<void>((resolve) => this.#waiters.push(resolve));
    try {
      return await task();
    } finally {
      this.#permitCount++;
      this.#waiters.shift()?.();
    }
  }
}
