/** Bulk work in pages, of which only as many run together as the link and the registry carry. */

const INITIAL_WINDOW_PAGES = 4;
const MAX_WINDOW_PAGES = 24;
/** A faster page widens the window by one page, and a slower one narrows it. */
const TARGET_PAGE_MS = 2_000;

export function splitIntoChunks<T>(items: readonly T[], size: number): T[][] {
  const length = Math.ceil(items.length / size);
  return Array.from({ length }, (_, index) => items.slice(index * size, (index + 1) * size));
}

/**
 * Returns the concatenated results of `runPage`. It takes a page from `pages` only when that page
 * can start, and none after one has thrown. `getTimeMs` measures the duration of a page.
 */
export async function mapPages<T, U>(
  pages: Iterable<T> | AsyncIterable<T>,
  runPage: (page: T) => Promise<U[]>,
  windowPages = INITIAL_WINDOW_PAGES,
  getTimeMs = () => performance.now(),
): Promise<U[]> {
  const [running, results] = [new Set<Promise<void>>(), new Array<U[]>()];
  const errors: unknown[] = [];
  for await (const page of pages) {
    if (errors.length > 0) break;
    const [index, startedAtMs] = [results.push([]) - 1, getTimeMs()];
    const recordResult = (result: U[]) => {
      const step = getTimeMs() - startedAtMs < TARGET_PAGE_MS ? 1 : -1;
      windowPages = Math.min(Math.max(windowPages + step, 1), MAX_WINDOW_PAGES);
      results[index] = result;
    };
    const task: Promise<void> = runPage(page)
      .then(recordResult, (error: unknown) => void errors.push(error))
      .finally(() => running.delete(task));
    running.add(task);
    while (running.size >= windowPages) await Promise.race(running);
  }
  while (running.size > 0 && errors.length === 0) await Promise.race(running);
  if (errors.length > 0) throw errors[0];
  return results.flat();
}
