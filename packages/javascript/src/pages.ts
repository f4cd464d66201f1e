/** Bulk work in pages, of which only as many run together as the link and the registry carry. */

const INITIAL_WINDOW_PAGES = 4;
const MAX_WINDOW_PAGES = 24;
/** A faster page widens the window by one page, and a slower one narrows it. */
const TARGET_PAGE_MS = 2_000;
/** Pages of a stream that are running, or complete and waiting for an earlier one. */
const MAX_BUFFERED_PAGES = 64;

export function splitIntoChunks<T>(items: readonly T[], size: number): T[][] {
  const length = Math.ceil(items.length / size);
  return Array.from({ length }, (_, index) => items.slice(index * size, (index + 1) * size));
}

interface WindowOptions {
  readonly windowPages?: number;
  /** Measures the duration of a page. */
  readonly getTimeMs?: () => number;
  readonly maxBufferedPages?: number;
}

/**
 * Yields the results of `runPage` in the order of `pages`. It takes a page from `pages` only when
 * that page can start, and none after one has thrown.
 */
export async function* streamPages<T, U>(
  pages: Iterable<T> | AsyncIterable<T>,
  runPage: (page: T) => Promise<U[]>,
  {
    windowPages = INITIAL_WINDOW_PAGES,
    getTimeMs = () => performance.now(),
    maxBufferedPages = MAX_BUFFERED_PAGES,
  }: WindowOptions,
): AsyncGenerator<U[]> {
  const [running, buffer] = [new Set<Promise<void>>(), new Array<{ result?: U[] }>()];
  const errors: unknown[] = [];
  async function* yieldUntil(isReady: () => boolean): AsyncGenerator<U[]> {
    while (errors.length === 0) {
      if (buffer[0]?.result) yield buffer.shift()?.result as U[];
      else if (isReady()) return;
      else await Promise.race(running);
    }
    throw errors[0];
  }
  for await (const page of pages) {
    if (errors.length > 0) break;
    const [entry, startedAtMs] = [{} as (typeof buffer)[number], getTimeMs()];
    const recordResult = (result: U[]) => {
      const step = getTimeMs() - startedAtMs < TARGET_PAGE_MS ? 1 : -1;
      windowPages = Math.min(Math.max(windowPages + step, 1), MAX_WINDOW_PAGES);
      entry.result = result;
    };
    const task: Promise<void> = runPage(page)
      .then(recordResult, (error: unknown) => void errors.push(error))
      .finally(() => running.delete(task));
    running.add(task);
    buffer.push(entry);
    yield* yieldUntil(() => running.size < windowPages && buffer.length < maxBufferedPages);
  }
  yield* yieldUntil(() => buffer.length === 0);
}

export async function concatResults<U>(stream: AsyncIterable<U[]>): Promise<U[]> {
  const results: U[][] = [];
  for await (const result of stream) results.push(result);
  return results.flat();
}

/**
 * Returns the concatenated results of `streamPages`. A slow page delays no later one. It throws only
 * once no page is running.
 */
export async function mapPages<T, U>(
  pages: Iterable<T> | AsyncIterable<T>,
  runPage: (page: T) => Promise<U[]>,
): Promise<U[]> {
  const tasks: Promise<U[]>[] = [];
  const startPage = (page: T) => (tasks[tasks.length] = runPage(page));
  try {
    return await concatResults(streamPages(pages, startPage, { maxBufferedPages: Infinity }));
  } finally {
    await Promise.allSettled(tasks);
  }
}
