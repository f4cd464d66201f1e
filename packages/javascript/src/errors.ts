import type { Acknowledgment } from "./formats.js";
import type { SignedRequest } from "./requests.js";

/** Why a key, checkpoint, proof or acknowledgment must not be relied on. The names are stable. */
export type VerifyErrorCode =
  | "malformed"
  | "invalid_group_key"
  | "invalid_signature"
  | "format_version"
  | "state_root"
  | "invalid_path"
  | "terms_index"
  | "wrong_receipt"
  | "wrong_request"
  | "wrong_holder"
  | "wrong_pledgee"
  | "encumbered"
  | "wrong_key"
  | "wrong_recovery_key"
  | "retired_receipt"
  | "wrong_period"
  | "stale_checkpoint"
  | "future_checkpoint"
  | "wrong_nonce"
  | "wrong_height"
  | "stale_block"
  | "future_block"
  | "unknown_receipt"
  | "incomplete"
  | "wrong_account"
  | "site_inactive"
  | "time_not_covered";

const MAX_MESSAGE_LENGTH = 1_000;

/** Makes a message that quotes an operator safe for a terminal or a log. */
function escapeMessage(message: string): string {
  const escapeCharacter = (character: string) => `\\u{${character.codePointAt(0)?.toString(16)}}`;
  return message.slice(0, MAX_MESSAGE_LENGTH).replace(/[\p{Cc}\p{Cf}]/gu, escapeCharacter);
}

/** Input that is malformed, is not authentic or does not establish the expected claim. */
export class VerifyError extends Error {
  override readonly name = "VerifyError";

  constructor(
    readonly code: VerifyErrorCode,
    message: string,
  ) {
    super(message);
  }
}

/** An API error that more members signed than can be faulty. It is not proved. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(escapeMessage(`${code}: ${message}`));
  }
}

/** No operator returned a valid answer before the timeout. */
export class UnavailableError extends Error {
  override readonly name = "UnavailableError";

  /** `clockOffsetMs` is the operators' time minus the device's, if a wrong clock is the cause. */
  constructor(
    message: string,
    readonly clockOffsetMs?: number,
  ) {
    super(escapeMessage(message));
  }
}

/** The ledger proved that a request was rejected. It changed nothing and can never apply. */
export class RejectedError extends Error {
  override readonly name = "RejectedError";

  constructor(readonly acknowledgment: Acknowledgment) {
    const { outcome, operation_index } = acknowledgment.result;
    super(`operation ${operation_index} was rejected: ${outcome}`);
  }
}

/** `request` may have applied, or may apply until it expires. Submitting it again is safe. */
export class UnknownOutcomeError extends Error {
  override readonly name = "UnknownOutcomeError";

  constructor(
    readonly request: SignedRequest,
    cause: unknown,
  ) {
    super(`the outcome of request ${request.id} is unknown: ${String(cause)}`, { cause });
  }
}

/** The request committed, but no block proof of it arrived. */
export class MissingProofError extends Error {
  override readonly name = "MissingProofError";

  constructor(
    readonly acknowledgment: Acknowledgment,
    cause: unknown,
  ) {
    const id = acknowledgment.result.request_id;
    super(`request ${id} committed, but has no block proof: ${String(cause)}`, { cause });
  }
}

/** Throws a `VerifyError` with `code` unless `actual` equals `expected`. */
export function checkEqual<T>(code: VerifyErrorCode, field: string, expected: T, actual: T): void {
  if (expected !== actual) {
    throw new VerifyError(code, `expected ${field} ${String(expected)}, got ${String(actual)}`);
  }
}

export function ignoreFailedRead(error: unknown): undefined {
  if (error instanceof RefusedError || error instanceof UnavailableError) return undefined;
  throw error;
}
