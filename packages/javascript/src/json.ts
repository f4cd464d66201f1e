/** JSON with exact integers and without duplicate fields, which `JSON.parse` cannot provide. */

import { VerifyError } from "./errors.js";

/** Several times the largest receipt proof. */
export const MAX_DOCUMENT_BYTES = 256 * 1024;
/** The limit of a request, title, batch or portfolio proof. JavaScript has no longer strings. */
export const MAX_LARGE_DOCUMENT_BYTES = 500 * 1024 * 1024;
/** Holds a batch proof with the longest terms. */
export const MAX_RESPONSE_BYTES = 8 * 1024 * 1024;
const BYTE_ORDER_MARK = [0xef, 0xbb, 0xbf];
const MAX_DEPTH = 32;
/** In valid JSON: a string, a bracket or a literal. Commas, colons and whitespace are skipped. */
const TOKEN_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s,:[\]{}"]+/gs;
const UNSIGNED_INTEGER_PATTERN = /^\d{1,20}$/;

function decodeText(input: string | Uint8Array, maxBytes: number): string {
  let bytes = typeof input === "string" ? new TextEncoder().encode(input) : input;
  if (BYTE_ORDER_MARK.every((byte, index) => bytes[index] === byte))
    bytes = bytes.subarray(BYTE_ORDER_MARK.length);
  if (bytes.length > maxBytes) {
    throw new RangeError(`expected at most ${maxBytes} bytes, got ${bytes.length}`);
  }
  // `ignoreBOM` keeps a second byte-order mark in the text, where it is a syntax error.
  return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
}

function readValue(token: string, readToken: () => string, depth: number): unknown {
  if (depth > MAX_DEPTH) throw new RangeError(`expected at most ${MAX_DEPTH} nested values`);
  if (token === "[") {
    const elements: unknown[] = [];
    for (let next = readToken(); next !== "]"; next = readToken()) {
      elements.push(readValue(next, readToken, depth + 1));
    }
    return elements;
  }
  if (token === "{") {
    const fields = new Map<string, unknown>();
    for (let next = readToken(); next !== "}"; next = readToken()) {
      const name = JSON.parse(next) as string;
      if (fields.has(name)) throw new SyntaxError(`duplicate field ${next}`);
      fields.set(name, readValue(readToken(), readToken, depth + 1));
    }
    return Object.fromEntries(fields);
  }
  if (UNSIGNED_INTEGER_PATTERN.test(token)) return BigInt(token);
  const literal: unknown = JSON.parse(token);
  return typeof literal === "number" ? NaN : literal;
}

/**
 * Parses UTF-8 JSON. An unsigned integer becomes a `bigint`. No format has another kind of number,
 * so `1.0`, `1e0` and `-0` become `NaN`, which no codec accepts.
 */
export function parseJson(input: string | Uint8Array, maxBytes = MAX_DOCUMENT_BYTES): unknown {
  try {
    const text = decodeText(input, maxBytes);
    JSON.parse(text); // Checks the syntax, on which `TOKEN_PATTERN` relies.
    const tokens = text.matchAll(TOKEN_PATTERN);
    const readToken = () => tokens.next().value?.[0] ?? "";
    return readValue(readToken(), readToken, 0);
  } catch (error) {
    throw new VerifyError("malformed", `malformed JSON: ${(error as Error).message}`);
  }
}

export function parseResponseJson(input: Uint8Array): unknown {
  return parseJson(input, MAX_RESPONSE_BYTES);
}

function hasInexactNumber(value: unknown): boolean {
  if (typeof value === "number") return !Number.isSafeInteger(value);
  if (typeof value !== "object" || value === null) return false;
  return (Array.isArray(value) ? value : Object.values(value)).some(hasInexactNumber);
}

/**
 * A faster `parseJson` for a response whose text no other program reads. The last of duplicate
 * fields may count, and an integer below 2^53 may be a `number`.
 */
export function parseBulkJson(input: Uint8Array): unknown {
  const value: unknown = JSON.parse(decodeText(input, MAX_RESPONSE_BYTES));
  return hasInexactNumber(value) ? parseResponseJson(input) : value;
}

/**
 * Returns the JSON text of a checkpoint, proof, acknowledgment or tracker, with each `bigint` exact.
 * A `Map` or `Set` becomes the array of its values.
 */
export function formatJson(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  if (Array.isArray(value)) return `[${value.map(formatJson).join(",")}]`;
  if (value instanceof Map || value instanceof Set) return formatJson([...value.values()]);
  if (!isObject(value)) return JSON.stringify(value);
  const formatField = ([name, field]: [string, unknown]) =>
    `${JSON.stringify(name)}:${formatJson(field)}`;
  return `{${Object.entries(value).map(formatField).join(",")}}`;
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

/** Returns the field `name` of `value`, or `undefined` if `value` is not an object. */
export function getField(value: unknown, name: string): unknown {
  return isObject(value) ? value[name] : undefined;
}
