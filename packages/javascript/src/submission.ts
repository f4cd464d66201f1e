/** The submission of the requests of one HTTP body. */

import { RefusedError, UnavailableError } from "./errors.js";
import {
  type Call,
  PendingError,
  TRANSIENT_CODES,
  Tally,
  UnconfirmedError,
  UnsignedRefusalError,
} from "./failover/driver.js";
import { WRITE_WAIT_MS } from "./failover/policy.js";
import type { Acknowledgment } from "./formats.js";
import { getField, isObject, parseBulkJson } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";
import { type PageSizer, UploadMeter, countBytes } from "./page-sizer.js";
import type { SignedRequest } from "./requests.js";
import { OperatorError } from "./transport.js";
import { type Verifier, verifyInSameBlock } from "./verifier.js";

const MAX_REQUEST_BYTES = 196_608;
const REFUSAL_CODES = ["malformed_request", "invalid_signature", "invalid_expiry", "too_large"];

export type PageResult = Acknowledgment | RefusedError | UnavailableError;

/** Receipts to prove with the acknowledgments of a page, and the last, unverified proof. */
export interface ProofRequest {
  readonly ids: readonly bigint[];
  proof?: unknown;
}

function createPageVerifier(verifier: Verifier) {
  let last: Acknowledgment | undefined;
  return (document: Record<string, unknown>, requestId: string) =>
    (last =
      last && last.signature === document.signature
        ? verifyInSameBlock(document, requestId, last)
        : verifier.verifyAcknowledgment(document, requestId));
}

function refuseOversizedRequests(
  requests: readonly SignedRequest[],
): Map<SignedRequest, PageResult> {
  const results = new Map<SignedRequest, PageResult>();
  for (const request of requests) {
    const byteCount = countBytes([request]);
    if (byteCount <= MAX_REQUEST_BYTES) continue;
    const message = `expected at most ${MAX_REQUEST_BYTES} bytes, got ${byteCount}`;
    results.set(request, new RefusedError("too_large", message));
  }
  return results;
}

/**
 * The returned function adds a final status to `results`, or returns why its request stays open. It
 * throws at a forgery, since each could cost a pairing.
 */
function createStatusReader(
  pool: OperatorPool,
  verifier: Verifier,
  results: Map<SignedRequest, PageResult>,
  deadlineMs: number,
) {
  const [unsignedRefusals, signedRefusals] = [
    new Map<SignedRequest, Tally>(),
    new Map<SignedRequest, Tally>(),
  ];
  const verifyAcknowledgment = createPageVerifier(verifier);
  return (
    request: SignedRequest,
    status: unknown,
    { committee, member, source }: Call,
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
    if (committee && !member) throw new Error(`unsigned ${code}: ${message}`);
    const refusals = member ? signedRefusals : unsignedRefusals;
    const tally = refusals.get(request) ?? new Tally();
    refusals.set(request, tally);
    if (tally.addAnswer(source, code) < (committee ?? pool.listed).agreementCount)
      return new UnconfirmedError(`${code}: ${message}`);
    // `invalid_expiry` only starts a lookup, so it needs no signature.
    if (!member && code !== "invalid_expiry") throw new UnsignedRefusalError(deadlineMs);
    results.set(request, new RefusedError(code, message));
    return undefined;
  };
}

/** Returns the verified acknowledgment of each request, or the reason for its absence. */
export async function submitPage(
  pool: OperatorPool,
  verifier: Verifier,
  sizer: PageSizer,
  requests: readonly SignedRequest[],
  deadlineMs = pool.computeDeadlineMs(),
  proofRequest?: ProofRequest,
): Promise<PageResult[]> {
  const results = refuseOversizedRequests(requests);
  const sentRequests = new Map<string, SignedRequest[]>();
  const acceptStatus = createStatusReader(pool, verifier, results, deadlineMs);
  const meter = new UploadMeter(sizer);
  const buildBody = (apiUrl: string) => {
    const open = requests.filter((request) => !results.has(request));
    sentRequests.set(apiUrl, open);
    meter.recordCall(apiUrl, open);
    return {
      requests: open.map(({ encoding }) => encoding),
      receipts: proofRequest?.ids.map(Number),
    };
  };
  const acceptResponse = (response: unknown, call: Call) => {
    const statuses = getField(response, "results");
    if (!Array.isArray(statuses)) throw new Error("expected a list of results");
    if (proofRequest) proofRequest.proof = getField(response, "proof");
    const reasons = (sentRequests.get(call.apiUrl) ?? []).flatMap((request, index) =>
      results.has(request) ? [] : (acceptStatus(request, statuses[index], call) ?? []),
    );
    const reason = reasons.find((error) => error instanceof OperatorError) ?? reasons[0];
    if (reason) throw reason;
    meter.reportUpload(call.apiUrl);
  };
  let failure = new UnavailableError("no answer");
  try {
    if (requests.some((request) => !results.has(request)))
      await pool.runExchange({
        path: `/v1/requests/${proofRequest ? "block-proof" : "batch"}?wait_ms=${WRITE_WAIT_MS}`,
        traffic: "write",
        parseBody: parseBulkJson,
        // A hedge during the upload would only share the uplink with it.
        readyInMs: sizer.estimateExcessUploadMs(countBytes(requests)),
        bodyBytes: 2 * countBytes(requests),
        deadlineMs,
        buildBody,
        recordHead: (apiUrl) => meter.recordHead(apiUrl),
        acceptResponse,
      });
  } catch (error) {
    if (!(error instanceof UnavailableError)) throw error;
    failure = error;
    meter.reportUpload();
  }
  return requests.map((request) => results.get(request) ?? failure);
}
