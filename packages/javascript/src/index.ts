/** Verification of Vidalia checkpoints, proofs and acknowledgments, and a client with failover. */

export { Client, type ClientOptions, type SubmitResult } from "./client.js";
export type { JsonInput } from "./codec.js";
export {
  formatAccountId,
  formatQuantity,
  getCommodityName,
  parseAccountId,
} from "./conventions.js";
export {
  RefusedError,
  RejectedError,
  UnavailableError,
  UnknownOutcomeError,
  VerifyError,
  type VerifyErrorCode,
} from "./errors.js";
export {
  type Expectation,
  type Freshness,
  type Integer,
  MAX_CHECKPOINT_AGE_MS,
  PERIOD_MS,
  getAgeMs,
  getPeriod,
} from "./expectation.js";
export type {
  AccountProof,
  Acknowledgment,
  Checkpoint,
  Receipt,
  ReceiptProof,
  SiteProof,
  Terms,
} from "./formats.js";
export type { ProofOptions } from "./freshness.js";
export type { PastResult, RequestLookup } from "./history.js";
export { MAX_DOCUMENT_BYTES, formatJson } from "./json.js";
export { type Registry, parseRegistry } from "./registry.js";
export {
  AccountKey,
  type AccountSigner,
  type Operation,
  type RequestContent,
  type SignedRequest,
  type VersionedReceipt,
} from "./requests.js";
export { fetchJson } from "./transport.js";
export { Verifier, type VerifierOptions } from "./verifier.js";
