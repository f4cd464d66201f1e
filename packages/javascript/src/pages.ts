/** Bulk work in pages, of which only as many run together as the link and the registry carry. */

const INITIAL_WINDOW_PAGES = 4;
const MAX_WINDOW_PAGES = 24;
/** A faster page widens the window by one page, and a slower one narrows it. */
const TARGET_PAGE_MS = 2_000;

export function splitIntoChunks<T>(items: readonly T[], size: number): T[][] {
  const length = Math.ceil(items.length / size);
  return Array.from({ length }, (_, index) => items.slice(index * size, (index + 1) * size));
}

/** Returns the concatenated results of `runPage`. No further page starts after one has thrown. */
export async function mapPages<T, U>(pages: T[], runPage: (page: T) => Promise<U[]>): Promise<U[]> {
  const [running, results] = [new Set<Promise<void>>(), new Array<U[]>(pages.length)];
  let windowPages = INITIAL_WINDOW_PAGES;
  for (const [index, page] of pages.entries()) {
    while (running.size >= windowPages) await Promise.race(running);
    const startedAtMs = performance.now();
    const task: Promise<void> = runPage(page).then((result) => {
      const step = performance.now() - startedAtMs < TARGET_PAGE_MS ? 1 : -1;
      windowPages = Math.min(Math.max(windowPages + step, 1), MAX_WINDOW_PAGES);
      results[index] = result;
      running.delete(task);
    });
    running.add(task);
  }
  await Promise.all(running);
  return results.flat();
}
