/** The numbers that a warehouse gives its receipts. `packages/vectors/deals.json` ties this to Rust. */

import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type BlockProof,
  type Client,
  type Holding,
  PERIOD_MS,
  RefusedError,
  getPeriod,
  listHoldings,
} from "vidalia-client";

import { getReceiptNumber } from "./descriptions.js";

/** An operator lists at most this many serials. */
const MAX_MATCH_COUNT = 64;
/** Words that may precede a number without being a part of it. */
const NUMBER_WORDS = ["no", "nr", "num", "number"];

export const INVISIBLE_PATTERN = /[\p{Default_Ignorable_Code_Point}\u2800]/gu;

/** A footnote mark such as `¹` is no digit, and keeps its form. */
function normalizeKeyword(text: string): string {
  const isNumericSymbol = (character: string) =>
    !/[0-9０-９]/.test(character) && /\d/.test(character.normalize("NFKC"));
  // `toLowerCase` of a whole word would treat a final sigma differently.
  const normalizeRun = (run: string) =>
    Array.from(run.normalize("NFKC"), (character) => character.toLowerCase()).join("");
  let [keyword, run] = ["", ""];
  for (const character of text) {
    if (isNumericSymbol(character)) [keyword, run] = [keyword + normalizeRun(run) + character, ""];
    else run += character;
  }
  return keyword + normalizeRun(run);
}

/** Returns the form in which a number is unique, as `build_number_key` of an import does. */
export function buildNumberKey(text: string): string {
  const key = normalizeKeyword(text.replace(/^="([^"]*)"$/, "$1"))
    .replace(/[\p{White_Space}\u00ad\u200b-\u200f\u2060\ufeff]/gu, "")
    .replace(/[\u2010-\u2015\u2212]/g, "-");
  return /^(\d+)(?:[.,]00?)?$/.exec(normalizeKeyword(key))?.[1]?.replace(/^0+/, "") ?? key;
}

function buildUngroupedKey(text: string): string {
  const key = buildNumberKey(text);
  const ungrouped = key.replace(/(?<=\d)[,.'\u2019](?=\d{3}(?!\d))/g, "");
  return ungrouped === key ? key : buildNumberKey(ungrouped);
}

/** Returns the value under which operators index the number `text`. */
export function computeNumberFingerprint(text: string): bigint {
  return (
    new DataView(sha256(utf8ToBytes(buildUngroupedKey(text))).buffer).getBigUint64(0, true) >> 11n
  );
}

/** Returns the form that the spellings of a number share, as `build_similarity_key` does. */
export function buildSimilarityKey(text: string): string {
  const key = buildUngroupedKey(text.replace(INVISIBLE_PATTERN, ""));
  const tokens: string[] = key.match(/\d+|(?:(?!\d)[\p{Alphabetic}\p{N}])+/gu) ?? [];
  const hasNumberWord = tokens.length > 1 && NUMBER_WORDS.includes(tokens[0] ?? "");
  return tokens
    .slice(Number(hasNumberWord))
    .map((token) => (/^\d/.test(token) ? `(${token.replace(/^0+/, "")})` : token))
    .join("");
}

/** Returns the value under which operators index the numbers that resemble `text`. */
export function computeSimilarityHash(text: string): number {
  return new DataView(sha256(utf8ToBytes(buildSimilarityKey(text))).buffer).getUint32(0, true);
}

function parseIntegers(value: unknown): bigint[] {
  if (Array.isArray(value) && value.every((item) => typeof item === "bigint")) return value;
  throw new TypeError("expected a list of integers");
}

function parseMatches(response: unknown) {
  const { serials, next_serial, generated_count } = response as Record<string, unknown>;
  const [nextSerial = 0n, generatedCount = 0n] = parseIntegers([next_serial, generated_count]);
  return { serials: parseIntegers(serials), nextSerial, generatedCount };
}

async function fetchIssuedId(client: Client, site: number, serial: bigint, period: bigint) {
  const query = `first_serial=${serial}&count=1&min_period=${period}&wait_ms=${2 * PERIOD_MS}`;
  return client.fetchAgreedJson(`/v1/sites/${site}/serials?${query}`, (response) =>
    parseIntegers((response as { receipts?: unknown }).receipts),
  );
}

async function fetchMatches(client: Client, site: number, number: string, termsCount: bigint) {
  const query = `fingerprint=${computeNumberFingerprint(number)}&terms_count=${termsCount}`;
  const path = `/v1/sites/${site}/numbers?${query}`;
  const similarityPath = `${path}&similarity_hash=${computeSimilarityHash(number)}`;
  return client.fetchAgreedJson(similarityPath, parseMatches).catch((error: unknown) => {
    // Operators of release 0.3.0 refuse `similarity_hash`.
    if (!(error instanceof RefusedError) || error.code !== "malformed_request") throw error;
    return client.fetchAgreedJson(path, parseMatches);
  });
}

/**
 * Returns the receipts that `site` has issued with `number` in `state`, whatever its thousands
 * separators, those with a similar number, and the next serial there. That no other has it is
 * signed by an honest member.
 */
export async function findIssuedReceipts(
  client: Client,
  site: number,
  number: string,
  state: BlockProof["state"],
): Promise<{ holdings: Holding[]; similarHoldings: Holding[]; nextSerial: bigint }> {
  const { serials, nextSerial, generatedCount } = await fetchMatches(
    client,
    site,
    number,
    state.terms.size,
  );
  if (serials.length >= MAX_MATCH_COUNT)
    throw new RefusedError("too_large", `${MAX_MATCH_COUNT} or more receipts have this number`);
  const period = getPeriod(state.timestamp_ms);
  const lists = await Promise.all(
    serials.map((serial) => fetchIssuedId(client, site, serial, period)),
  );
  // The index leaves out the generated receipts of a test registry.
  const generatedId = /^t-(\d{8})$/.exec(buildNumberKey(number))?.[1];
  if (generatedId && BigInt(generatedId) < generatedCount) lists.push([BigInt(generatedId)]);
  if (lists.length === 0) return { holdings: [], similarHoldings: [], nextSerial };
  const { proof } = await client.fetchBlockProof(lists.flat());
  const selectHoldings = (buildKey: (text: string) => string) =>
    listHoldings(proof).filter(
      ({ terms }) => buildKey(getReceiptNumber(terms) ?? "") === buildKey(number),
    );
  const holdings = selectHoldings(buildUngroupedKey);
  return { holdings, similarHoldings: selectHoldings(buildSimilarityKey), nextSerial };
}
