/** Verification of Vidalia checkpoints, proofs and acknowledgments, and a client with failover. */

export {
  type BlockFreshness,
  type BlockProof,
  type KnownBlock,
  MAX_BLOCK_AGE_MS,
} from "./block-proof.js";
export type { BlockOptions, ProvedWrite, VerifiedBlockProof } from "./block-reader.js";
export { type Change, getFirstCursor, listChanges } from "./changes.js";
export { Client, type ClientOptions, type SubmitResult } from "./client.js";
export type { JsonInput } from "./codec.js";
export {
  formatAccountId,
  formatQuantity,
  getCommodityName,
  parseAccountId,
} from "./conventions.js";
export {
  type Deal,
  type DealFile,
  type Extension,
  LEDGER_ACCOUNT,
  checkDealFile,
  checkUnencumbered,
  computeCommitId,
  computeDealId,
  decodeLegExtension,
  encodeExtension,
  parseDealFile,
  signDeal,
} from "./deals.js";
export type { PageRecorder, ReadOptions } from "./document-reader.js";
export {
  MissingProofError,
  RefusedError,
  RejectedError,
  UnavailableError,
  UnknownOutcomeError,
  VerifyError,
  type VerifyErrorCode,
} from "./errors.js";
export {
  type BlockExpectation,
  type Expectation,
  type Freshness,
  type Integer,
  MAX_CHECKPOINT_AGE_MS,
  MAX_CLOCK_SKEW_MS,
  PERIOD_MS,
  getAgeMs,
  getPeriod,
} from "./expectation.js";
export type { ChangeQuery } from "./feed.js";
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
export type {
  BatchProof,
  ExecutedRequest,
  PortfolioProof,
  ProofPage,
  RequestProof,
  TitleProof,
} from "./history-formats.js";
export type { PastResult, RequestLookup } from "./history.js";
export { MAX_DOCUMENT_BYTES, MAX_LARGE_DOCUMENT_BYTES, formatJson, parseJson } from "./json.js";
export {
  type Holding,
  type PledgeLock,
  type PledgeLocks,
  findCollateralError,
  listCollateral,
  listHoldings,
} from "./portfolio.js";
export { type Registry, parseRegistry } from "./registry.js";
export {
  AccountKey,
  type AccountSigner,
  type Operation,
  type RequestContent,
  type SignedRequest,
  type VersionedReceipt,
  getExpiryMs,
} from "./requests.js";
export {
  type Act,
  type SystemKey,
  type SystemProof,
  type SystemRecord,
  findSystemRecord,
} from "./system-table.js";
export { type Title, findReceiptAt } from "./title.js";
export {
  AccountTracker,
  type AccountUpdate,
  type ChangePage,
  type Reconciliation,
  type SiteChange,
  getFeedCursor,
} from "./tracker.js";
export { fetchJson } from "./transport.js";
export { Verifier, type VerifierOptions } from "./verifier.js";
