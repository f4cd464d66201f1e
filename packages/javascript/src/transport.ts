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
  readonly parseBody?: (content: Uint8Array) => unknown;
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

/** Returns the JSON response to a GET, or to a POST of `body`. Redirects are not followed. */
export async function fetchJson(
  url: string,
  signal: AbortSignal,
  body?: object,
  observer?: CallObserver,
): Promise<unknown> {
  const post = body && {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  const response = await fetch(url, { ...post, signal, redirect: "error", credentials: "omit" });
  const content = await readBody(response, signal, observer);
  // Node.js frees the connection in the next turn of its event loop. An earlier call opens another.
  const { setImmediate } = globalThis as { setImmediate?: (callback: () => void) => void };
  if (setImmediate) await new Promise<void>((resolve) => setImmediate(resolve));
  if (response.ok) return (observer?.parseBody ?? parseResponseJson)(content);
  const error = parseError(content);
  // An operator of an earlier release refuses `cursor_period`, but counts toward agreement.
  const fallbackUrl = url.replace(/&cursor_period=\d+/, "");
  if (error?.code === "malformed_request" && fallbackUrl !== url)
    return fetchJson(fallbackUrl, signal, body, observer);
  throw error ?? new Error(`HTTP status ${response.status}`);
}

/** Returns `undefined` for any other content, such as the error page of a proxy. */
function parseError(content: Uint8Array): OperatorError | undefined {
  try {
    const value = parseJson(content);
    const [code, message] = [getField(value, "code"), getField(value, "message")];
    const isError = typeof code === "string" && typeof message === "string";
    return isError ? new OperatorError(code, message) : undefined;
  } catch {
    return undefined;
  }
}
