/** Compares an authentic proof with what the user asked. Only a match of all of it is valid. */

import { MAX_CHECKPOINT_AGE_MS, type Receipt, formatAccountId } from "vidalia-client";

import {
  type ProvedReceipt,
  type Verdict,
  formatTime,
  getPeriodEnd,
  getReceiptNumber,
} from "./descriptions.js";

export interface Question {
  /** The user's own account. */
  readonly account?: number;
  /** The number on the warehouse's document. */
  readonly receiptNumber?: string;
  /** Whether the proof was required to show a certain holder. */
  readonly hasHolder?: boolean;
  /** Whether the proof is of a past period, and so no statement about now. */
  readonly isPast?: boolean;
  /** The Unix time of the record, if a title proof shows it at a time of the user. */
  readonly atMs?: number;
}

/** Ignores letter case, white space and the leading zeros of an integer, as an import does. */
function normalizeNumber(text: string): string {
  return text
    .normalize("NFKC")
    .toLowerCase()
    .replace(/\s/g, "")
    .replace(/^0+(?=\d+$)/, "");
}

function describePledge(receipt: Receipt, account: number | undefined): string {
  if (receipt.pledgee === null) {
    return receipt.holder === account ? "Held by you, and pledged to nobody" : "Pledged to nobody";
  }
  if (receipt.pledgee === account) return "Pledged to you";
  const pledge = `Pledged to ${formatAccountId(receipt.pledgee)}`;
  return account === undefined ? pledge : `${pledge}, not to you`;
}

/** Returns the verdict on `statement` if its proof says nothing about the present. */
export function describePastProof(
  statement: string,
  period: bigint,
  { isPast, atMs }: Question,
  ageMs: number,
): Verdict | undefined {
  if (!isPast && atMs === undefined && ageMs <= MAX_CHECKPOINT_AGE_MS) return undefined;
  return {
    tone: "warning",
    title: `Authentic as of ${formatTime(atMs === undefined ? getPeriodEnd(period) : new Date(atMs))}`,
    message: `${statement} at that time. No longer current: it may have changed since.`,
  };
}

export function describeProof(
  { site, ...proof }: ProvedReceipt,
  period: bigint,
  question: Question,
  ageMs: number,
): Verdict {
  const { id, status, holder, pledgee } = proof.receipt;
  const { account, receiptNumber } = question;
  const number = getReceiptNumber(proof.terms);
  const warehouse = site?.name ?? `site ${proof.receipt.site}`;
  const identity = `Registry id ${id} is ${number === undefined ? "an unnumbered receipt" : `receipt number ${number}`} of ${warehouse}.`;
  const warn = (title: string, advice: string): Verdict => ({
    tone: "warning",
    title,
    message: `${identity} ${advice}`,
  });
  const pledge = describePledge(proof.receipt, account);
  if (
    receiptNumber !== undefined &&
    normalizeNumber(receiptNumber) !== normalizeNumber(number ?? "")
  ) {
    return warn(
      `This is not receipt number ${receiptNumber}`,
      "Ask the holder for its registry id.",
    );
  }
  if (status !== "active") {
    return warn(
      `This receipt was ${status}`,
      "The proof is authentic, but the receipt is no longer a claim to grain.",
    );
  }
  const isSuspended = site?.limits.is_active === false;
  // Only a batch proof has `site` at `period`. For the other proofs it is current.
  const standing = isSuspended ? " The warehouse’s last verified standing is suspended." : "";
  const pastVerdict = describePastProof(
    `${identity}${standing} ${pledge}`,
    period,
    question,
    ageMs,
  );
  if (pastVerdict) return pastVerdict;
  if (isSuspended) {
    return warn(`${pledge}, at a suspended warehouse`, "The proof is authentic.");
  }
  if (account === undefined ? pledgee !== null : (pledgee ?? holder) !== account) {
    return warn(
      pledge,
      account === undefined
        ? "Enter your account to check that the pledge is yours."
        : "The proof is authentic, but the receipt is not your collateral.",
    );
  }
  if (account === undefined && receiptNumber === undefined && !question.hasHolder) {
    return {
      ...warn(
        pledge,
        "To confirm that it is the receipt that you mean, enter its receipt number or your account.",
      ),
      tone: "neutral",
    };
  }
  if (!site) {
    return warn(
      `${pledge}, but the warehouse’s standing is not verified`,
      "The proof is authentic. Check again with a connection to the registry.",
    );
  }
  return { tone: "valid", title: `✓ ${pledge}`, message: `${identity} It is active.` };
}
