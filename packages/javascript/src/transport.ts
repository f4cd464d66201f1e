/** One HTTP call to one operator. */

import { concatBytes } from "@noble/hashes/utils.js";

import { MAX_RESPONSE_BYTES, getField, parseJson, parseResponseJson } from "./json.js";

/** A response above this size may fill a slow link. */
const LARGE_RESPONSE_BYTES = 8 * 1024;

interface CallObserver {
  /** `dateMs` is the `Date` header as a Unix time, or `NaN`. */
  recordHead(dateMs: number): void;
  /** Is called for each further part of a large response. */
  recordTransfer(): void;
}

/** One operator's unproved error response. */
export class OperatorError extends Error {
  override readonly name = "OperatorError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

async function readBody(
  response: Response,
  signal: AbortSignal,
  observer?: CallObserver,
): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  // In Node.js an abort does not always reach the body, whose socket then keeps the process alive.
  const cancelBody = () => void reader?.cancel().catch(() => undefined);
  signal.addEventListener("abort", cancelBody);
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  try {
    observer?.recordHead(Date.parse(response.headers.get("date") ?? ""));
    while (reader !== undefined) {
      const { done, value } = await reader.read();
      signal.throwIfAborted();
      if (done) break;
      if (byteCount >= LARGE_RESPONSE_BYTES) observer?.recordTransfer();
      byteCount += value.length;
      if (byteCount > MAX_RESPONSE_BYTES) {
        throw new RangeError(`expected a response of at most ${MAX_RESPONSE_BYTES} bytes`);
      }
      chunks.push(value);
    }
  } finally {
    signal.removeEventListener("abort", cancelBody);
    cancelBody();
  }
  return concatBytes(...chunks);
}

export interface RawResponse {
  readonly status: number;
  readonly content: Uint8Array;
  /** Whether the operator states that it is behind the others. */
  readonly isLagging: boolean;
  /** The time of `performance.now` at the end of `content`. */
  readonly receivedAtMs: number;
}

/** Sends a GET, or a POST of the JSON `payload`. Redirects are not followed. */
export async function fetchResponse(
  url: string,
  signal: AbortSignal,
  payload?: string,
  observer?: CallObserver,
): Promise<RawResponse> {
  const post = payload !== undefined && {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: payload,
  };
  const response = await fetch(url, { ...post, signal, redirect: "error", credentials: "omit" });
  const content = await readBody(response, signal, observer);
  const receivedAtMs = performance.now();
  // Node.js frees the connection in the next turn of its event loop. An earlier call opens another.
  const { setImmediate } = globalThis as { setImmediate?: (callback: () => void) => void };
  if (setImmediate) await new Promise<void>((resolve) => setImmediate(resolve));
  const isLagging = response.headers.has("vidalia-lagging");
  return { status: response.status, content, isLagging, receivedAtMs };
}

/** Returns the JSON response to a GET, or to a POST of `body`. */
export async function fetchJson(url: string, signal: AbortSignal, body?: object): Promise<unknown> {
  const { status, content } = await fetchResponse(url, signal, body && JSON.stringify(body));
  const error = findError(status, content);
  if (error) throw error;
  return parseResponseJson(content);
}

/** Returns `undefined` for a successful response. */
export function findError(status: number, content: Uint8Array): Error | undefined {
  if (200 <= status && status < 300) return undefined;
  try {
    const value = parseJson(content);
    const [code, message] = [getField(value, "code"), getField(value, "message")];
    if (typeof code === "string" && typeof message === "string")
      return new OperatorError(code, message);
  } catch {
    // The error page of a proxy is not JSON.
  }
  return new Error(`HTTP status ${status}`);
}
