/** The submission of the requests of one HTTP body. */

import { RefusedError, UnavailableError } from "./errors.js";
import {
  type OperatorPool,
  PendingError,
  TRANSIENT_CODES,
  Tally,
  UnconfirmedError,
} from "./failover/driver.js";
import { WRITE_WAIT_MS } from "./failover/policy.js";
import type { Acknowledgment } from "./formats.js";
import { getField, isObject, parseBulkJson } from "./json.js";
import type { SignedRequest } from "./requests.js";
import { OperatorError } from "./transport.js";
import { type Verifier, verifyInSameBlock } from "./verifier.js";

export const MAX_PAGE_REQUESTS = 400;
/** Half a second at 2 Mbit/s. */
const MAX_PAGE_CHARACTERS = 125_000;
const MAX_REQUEST_BYTES = 196_608;
const REFUSAL_CODES = ["malformed_request", "invalid_signature", "invalid_expiry", "too_large"];

export type PageResult = Acknowledgment | RefusedError | UnavailableError;

export function splitIntoPages(requests: readonly SignedRequest[]): SignedRequest[][] {
  const pages: SignedRequest[][] = [];
  let characterCount = 0;
  for (const request of requests) {
    const page = pages.at(-1);
    characterCount += request.encoding.length;
    if (page && page.length < MAX_PAGE_REQUESTS && characterCount <= MAX_PAGE_CHARACTERS) {
      page.push(request);
    } else {
      pages.push([request]);
      characterCount = request.encoding.length;
    }
  }
  return pages;
}

function createPageVerifier(verifier: Verifier) {
  let last: Acknowledgment | undefined;
  return (document: Record<string, unknown>, requestId: string) =>
    (last =
      last && last.signature === document.signature
        ? verifyInSameBlock(document, requestId, last)
        : verifier.verifyAcknowledgment(document, requestId));
}

/** Returns the verified acknowledgment of each request, or the reason for its absence. */
export async function submitPage(
  pool: OperatorPool,
  verifier: Verifier,
  requests: readonly SignedRequest[],
): Promise<PageResult[]> {
  const results = new Map<SignedRequest, PageResult>();
  const refusals = new Map<SignedRequest, Tally>();
  const sentRequests = new Map<string, SignedRequest[]>();
  const verifyAcknowledgment = createPageVerifier(verifier);
  const buildBody = (apiUrl: string) => {
    const open = requests.filter((request) => !results.has(request));
    sentRequests.set(apiUrl, open);
    return { requests: open.map(({ encoding }) => encoding) };
  };
  /** Returns why `request` stays open. Throws at a forgery, since each could cost a pairing. */
  const acceptStatus = (
    request: SignedRequest,
    status: unknown,
    apiUrl: string,
  ): Error | undefined => {
    const [acknowledgment, error] = [getField(status, "acknowledgment"), getField(status, "error")];
    if (isObject(acknowledgment)) {
      results.set(request, verifyAcknowledgment(acknowledgment, request.id));
      return undefined;
    }
    if (getField(status, "status") === "pending") return new PendingError("the request is pending");
    const [code, message] = [String(getField(error, "code")), String(getField(error, "message"))];
    if (TRANSIENT_CODES.includes(code)) return new OperatorError(code, message);
    if (!REFUSAL_CODES.includes(code)) throw new Error("expected the status of each request");
    const tally = refusals.get(request) ?? new Tally();
    refusals.set(request, tally);
    // `invalid_expiry` only starts a lookup. Every honest operator gives any other refusal.
    const requiredCount = code === "invalid_expiry" ? pool.agreementCount : pool.quorum;
    if (tally.addAnswer(apiUrl, code) < requiredCount)
      return new UnconfirmedError(`${code}: ${message}`);
    results.set(request, new RefusedError(code, message));
    return undefined;
  };
  const acceptResponse = (response: unknown, apiUrl: string) => {
    const statuses = getField(response, "results");
    if (!Array.isArray(statuses)) throw new Error("expected a list of results");
    const reasons = (sentRequests.get(apiUrl) ?? []).flatMap((request, index) =>
      results.has(request) ? [] : (acceptStatus(request, statuses[index], apiUrl) ?? []),
    );
    const reason = reasons.find((error) => error instanceof OperatorError) ?? reasons[0];
    if (reason) throw reason;
  };
  for (const request of requests) {
    const byteCount = request.encoding.length / 2;
    if (byteCount <= MAX_REQUEST_BYTES) continue;
    const message = `expected at most ${MAX_REQUEST_BYTES} bytes, got ${byteCount}`;
    results.set(request, new RefusedError("too_large", message));
  }
  let failure = new UnavailableError("no answer");
  try {
    if (requests.some((request) => !results.has(request)))
      await pool.runExchange({
        path: `/v1/requests/batch?wait_ms=${WRITE_WAIT_MS}`,
        traffic: "write",
        parseBody: parseBulkJson,
        buildBody,
        acceptResponse,
      });
  } catch (error) {
    if (!(error instanceof UnavailableError)) throw error;
    failure = error;
  }
  return requests.map((request) => results.get(request) ?? failure);
}
