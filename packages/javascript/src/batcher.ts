const MAX_WORKERS = 16;

/** Runs single items at once, or in shared pages while many are open. */
export class Batcher<T, U> {
  readonly #items: T[] = [];
  readonly #resolvers: ((result: Promise<U>) => void)[] = [];
  #workerCount = 0;

  /** `selectPage` returns a prefix of the waiting items, and `runPage` a result for each of them. */
  constructor(
    readonly selectPage: (items: readonly T[]) => T[],
    readonly runPage: (page: T[]) => Promise<U[]>,
  ) {}

  runItem(item: T): Promise<U> {
    return new Promise((resolve) => {
      this.#items.push(item);
      this.#resolvers.push(resolve);
      if (this.#workerCount < MAX_WORKERS) void this.#drainItems();
    });
  }

  async #drainItems(): Promise<void> {
    this.#workerCount++;
    while (this.#items.length > 0) {
      const page = this.#items.splice(0, this.selectPage(this.#items).length);
      const resolvers = this.#resolvers.splice(0, page.length);
      const results = this.runPage(page);
      resolvers.forEach((resolve, index) => resolve(results.then((list) => list[index] as U)));
      await Promise.allSettled([results]);
    }
    this.#workerCount--;
  }
}
