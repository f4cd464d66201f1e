/** The size of a page of requests, which follows the speed of the uplink, signer and recorder. */

import type { SignedRequest } from "./requests.js";

export const MAX_PAGE_REQUESTS = 400;
export const MIN_PAGE_BYTES = 2_048;
/** In hex, half a second at 2 Mbit/s. */
export const MAX_PAGE_BYTES = 62_500;
/** The time that an upload may add to the latency of a call. */
const TARGET_UPLOAD_MS = 1_000;
const MAX_LATENCY_MS = 4_000;
const TARGET_STORAGE_MS = 1_000;
const MAX_GROWTH_FACTOR = 8;
/** In hex, 192 kbit/s. */
const SLOW_UPLINK_BYTES_PER_MS = 12;
/** Time after which a page is sent although it is not full, so that its requests do not expire. */
const MAX_FILLING_MS = 2_000;
const MAX_GROUP_LENGTH = 64;
/** A faster group of entries doubles the length of the next, and a slower one halves it. */
const TARGET_GROUP_MS = 1_000;

export function countBytes(requests: readonly SignedRequest[]): number {
  return requests.reduce((sum, { encoding }) => sum + encoding.length / 2, 0);
}

export class PageSizer {
  #limitCount = MAX_PAGE_REQUESTS;
  #latencyMs = 0;

  constructor(private limitBytes: number) {}

  /** Returns a prefix of `requests`, whose last one may exceed the limit of bytes. */
  selectPage(requests: readonly SignedRequest[]): SignedRequest[] {
    let byteCount = 0;
    const candidates = requests.slice(0, MAX_PAGE_REQUESTS);
    const index = candidates.findIndex(
      (item) => (byteCount += countBytes([item])) >= this.limitBytes,
    );
    return index < 0 ? candidates : candidates.slice(0, index + 1);
  }

  /**
   * Yields about one page at a time of the requests that `prepareEntry` returns for the indexes below
   * `count`. It prepares a group of entries together, and none before their page is taken.
   */
  async *generatePages(
    count: number,
    prepareEntry: (index: number) => Promise<SignedRequest[]>,
  ): AsyncGenerator<SignedRequest[]> {
    let [index, groupLength, entryBytes] = [0, 1, 1];
    while (index < count) {
      const [page, startedAtMs] = [new Array<SignedRequest>(), performance.now()];
      do {
        const freeCount = Math.ceil((this.limitBytes - countBytes(page)) / entryBytes);
        const length = Math.min(
          groupLength,
          freeCount,
          this.#limitCount - page.length,
          count - index,
        );
        if (length <= 0) break;
        const groupStartMs = performance.now();
        const group = (
          await Promise.all(Array.from({ length }, () => prepareEntry(index++)))
        ).flat();
        const isFast = performance.now() - groupStartMs < TARGET_GROUP_MS;
        groupLength = isFast ? Math.min(2 * groupLength, MAX_GROUP_LENGTH) : Math.ceil(length / 2);
        entryBytes = Math.max(countBytes(group) / length, 1);
        page.push(...group);
      } while (performance.now() - startedAtMs < MAX_FILLING_MS);
      yield page;
    }
  }

  /** Returns the time that a page may need for its bytes beyond the limit. */
  estimateExcessUploadMs(byteCount: number): number {
    return Math.floor(Math.max(byteCount - this.limitBytes, 0) / SLOW_UPLINK_BYTES_PER_MS);
  }

  /** `durationMs` is the time that `recordRequest` took for the requests of a page. */
  recordStorage(requestCount: number, durationMs: number): void {
    const count = Math.floor((requestCount * TARGET_STORAGE_MS) / durationMs);
    this.#limitCount = Math.min(Math.max(count, 1), MAX_PAGE_REQUESTS);
  }

  /** `durationMs` is the time from the start of a call to its response head. */
  recordUpload(byteCount: number, durationMs: number): void {
    // Smaller pages cannot shorten the duration of one that has about the minimum size.
    if (byteCount < 2 * MIN_PAGE_BYTES || durationMs < this.#latencyMs)
      this.#latencyMs = Math.min(durationMs, MAX_LATENCY_MS);
    const factor = Math.min((this.#latencyMs + TARGET_UPLOAD_MS) / durationMs, MAX_GROWTH_FACTOR);
    const limitBytes = (factor > 1 ? Math.max : Math.min)(this.limitBytes, factor * byteCount);
    this.limitBytes = Math.min(Math.max(limitBytes, MIN_PAGE_BYTES), MAX_PAGE_BYTES);
  }
}

/** Measures the calls of one page for a sizer. */
export class UploadMeter {
  /** The last call to each API URL. */
  readonly #calls = new Map<string, { byteCount: number; startedAtMs: number }>();
  readonly #uploads = new Map<string, [byteCount: number, durationMs: number]>();

  constructor(private readonly sizer: PageSizer) {}

  recordCall(apiUrl: string, requests: readonly SignedRequest[]): void {
    this.#calls.set(apiUrl, { byteCount: countBytes(requests), startedAtMs: performance.now() });
  }

  recordHead(apiUrl: string): void {
    const call = this.#calls.get(apiUrl);
    if (call) this.#uploads.set(apiUrl, [call.byteCount, performance.now() - call.startedAtMs]);
  }

  /** Reports the upload to `apiUrl`, whose answer was accepted, or else the slowest one. */
  reportUpload(apiUrl?: string): void {
    const [slowest] = [...this.#uploads.values()].sort((left, right) => right[1] - left[1]);
    const upload = apiUrl === undefined ? slowest : this.#uploads.get(apiUrl);
    if (upload) this.sizer.recordUpload(...upload);
  }
}
