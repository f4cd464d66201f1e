/**
 * What the caller requires of a proof. An authentic proof alone may be for another receipt, or
 * from before the last transfer.
 */

import { U32, U64, checkFieldNames } from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import type { Receipt, ReceiptProof } from "./formats.js";

export const PERIOD_MS = 2_000;
/** Longest time since the end of its period for which a checkpoint is current. */
export const MAX_CHECKPOINT_AGE_MS = 30_000;
/** Longest time by which the end of a current checkpoint's period may be ahead of the clock. */
export const MAX_CLOCK_SKEW_MS = 2_000;

/** A `number` must be a safe integer. */
export type Integer = number | bigint;

export interface Freshness {
  /** Requires exactly this period, whatever its age, instead of a current checkpoint. */
  readonly period?: Integer;
}

/** Naming `holder` or `pledgee` also requires an active receipt. */
export interface Expectation extends Freshness {
  readonly receipt: Integer;
  readonly holder?: number;
  readonly pledgee?: number;
}

/** Naming `pledgee` also requires a site that is not suspended. */
export type BlockExpectation = Omit<Expectation, "period">;

export function getPeriod(timestampMs: Integer): bigint {
  return BigInt(timestampMs) / BigInt(PERIOD_MS);
}

/** Returns the time from the end of `period` to the Unix time `nowMs`; negative before it. */
export function getAgeMs(period: bigint, nowMs: number): number {
  return Number(BigInt(nowMs) - (period + 1n) * BigInt(PERIOD_MS));
}

/** Validates `expectation`, so that a misspelled or missing field cannot weaken a check. */
export function parseExpectation(expectation: Expectation) {
  checkFieldNames(expectation, ["receipt", "holder", "pledgee", "period"], "expectation");
  const parseAccount = (name: "holder" | "pledgee") =>
    name in expectation ? U32.parseValue(expectation[name], `expectation.${name}`) : undefined;
  return {
    receipt: U64.parseValue(expectation.receipt, "expectation.receipt"),
    holder: parseAccount("holder"),
    pledgee: parseAccount("pledgee"),
  };
}

export function parseBlockExpectation(expectation: BlockExpectation) {
  const unchecked: unknown = expectation;
  checkFieldNames(unchecked, ["receipt", "holder", "pledgee"], "expectation");
  return parseExpectation(expectation);
}

export function selectFreshness({ period }: Freshness): Freshness {
  return period === undefined ? {} : { period };
}

/** Refuses an unknown field of `freshness`, so that a misspelled `period` is not ignored. */
export function checkPeriod(period: bigint, freshness: Freshness, nowMs: number): void {
  checkFieldNames(freshness, ["period"], "freshness");
  if (freshness.period !== undefined) {
    checkEqual("wrong_period", "period", U64.parseValue(freshness.period, "period"), period);
    return;
  }
  const ageMs = getAgeMs(period, nowMs);
  if (ageMs > MAX_CHECKPOINT_AGE_MS) {
    const message = `period ${period} ended ${ageMs} ms ago by this device's clock, limit ${MAX_CHECKPOINT_AGE_MS} ms`;
    throw new VerifyError("stale_checkpoint", message);
  }
  if (-ageMs > MAX_CLOCK_SKEW_MS) {
    const message =
      `period ${period} ends in ${-ageMs} ms, limit ${MAX_CLOCK_SKEW_MS} ms; ` +
      `this device's clock is at least ${-ageMs} ms behind the signers' clocks`;
    throw new VerifyError("future_checkpoint", message);
  }
}

/** Checks `expectation` against `proof`, which is authentic. */
export function checkExpectation(
  proof: ReceiptProof,
  expectation: Expectation,
  nowMs: number,
): void {
  const { receipt, holder, pledgee } = parseExpectation(expectation);
  const actual = proof.receipt;
  checkEqual("wrong_receipt", "receipt", receipt, actual.id);
  checkPeriod(proof.checkpoint.period, selectFreshness(expectation), nowMs);
  checkAccounts(actual, { holder, pledgee });
}

/** Checks `holder` and `pledgee` against the authentic record `actual`. */
export function checkAccounts(
  actual: Receipt,
  { holder, pledgee }: Pick<Expectation, "holder" | "pledgee">,
): void {
  if ((holder ?? pledgee) !== undefined) {
    checkEqual("retired_receipt", "status", "active", actual.status);
  }
  if (holder !== undefined) checkEqual("wrong_holder", "holder", holder, actual.holder);
  if (pledgee !== undefined) checkEqual("wrong_pledgee", "pledgee", pledgee, actual.pledgee);
}
