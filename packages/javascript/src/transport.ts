/** One HTTP call to one operator. */

import { concatBytes } from "@noble/hashes/utils.js";

import { MAX_DOCUMENT_BYTES, getField, parseJson } from "./json.js";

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

async function readBody(response: Response): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  while (reader !== undefined) {
    const { done, value } = await reader.read();
    if (done) break;
    byteCount += value.length;
    if (byteCount > MAX_DOCUMENT_BYTES) {
      await reader.cancel();
      throw new RangeError(`expected a response of at most ${MAX_DOCUMENT_BYTES} bytes`);
    }
    chunks.push(value);
  }
  return concatBytes(...chunks);
}

/** Returns the JSON response to a GET, or to a POST of `body`. Redirects are not followed. */
export async function fetchJson(
  url: string,
  signal: AbortSignal,
  body?: object,
  recordDate?: (unixMs: number) => void,
): Promise<unknown> {
  const post = body && {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify(body),
  };
  const response = await fetch(url, { ...post, signal, redirect: "error", credentials: "omit" });
  const dateMs = Date.parse(response.headers.get("date") ?? "");
  if (!Number.isNaN(dateMs)) recordDate?.(dateMs);
  const content = await readBody(response);
  if (response.ok) return parseJson(content);
  throw parseError(content) ?? new Error(`HTTP status ${response.status}`);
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
