/** Compares an authentic proof with what the user asked. Only a match of all of it is valid. */

import {
  type Change,
  LEDGER_ACCOUNT,
  MAX_CHECKPOINT_AGE_MS,
  type Receipt,
  type Title,
  formatAccountId,
} from "vidalia-client";

import {
  type ProvedReceipt,
  type Verdict,
  findOriginalQuantity,
  formatExactTime,
  formatIssuedQuantity,
  formatStanding,
  formatTime,
  getReceiptNumber,
} from "./descriptions.js";
import { buildNumberKey, buildSimilarityKey } from "./receipt-numbers.js";

export interface Question {
  /** The user's own account. */
  readonly account?: number;
  /** The number on the warehouse's document. */
  readonly receiptNumber?: string;
  /** The site of that warehouse. */
  readonly site?: bigint;
  /** Whether the proof was required to show a certain holder. */
  readonly hasHolder?: boolean;
  /** Whether the proof is of a past period or a saved block proof, and so no statement about now. */
  readonly isPast?: boolean;
  /** The Unix time of the record, if a title proof shows it at a time of the user. */
  readonly atMs?: number;
  /** Whether the user asked for the history of the receipt. */
  readonly needsHistory?: boolean;
}

/** Returns the sentences that relate the registry id of `record` to the warehouse's number. */
function describeIdentity(record: ProvedReceipt, changes: readonly Change[] | undefined): string {
  const { receipt, terms, site } = record;
  const [number, originalQuantity] = [getReceiptNumber(terms), findOriginalQuantity(record)];
  const isPart = changes
    ? changes.some(({ parts }) => parts?.includes(receipt.id))
    : originalQuantity !== undefined;
  const name = number === undefined ? "an unnumbered receipt" : `receipt number ${number}`;
  const share =
    isPart && originalQuantity
      ? `: ${formatIssuedQuantity(receipt, terms)} of ${originalQuantity}`
      : "";
  const history = changes ? " Its history is proved and complete." : "";
  return `Registry id ${receipt.id} is ${isPart ? "a part of " : ""}${name} of ${site?.name ?? `site ${receipt.site}`}${share}.${history}`;
}

function describePledge(receipt: Receipt, account: number | undefined): string {
  if (receipt.holder === LEDGER_ACCOUNT) return "On hold by order of the registrar";
  if (receipt.pledgee === null) {
    return receipt.holder === account ? "Held by you, and pledged to nobody" : "Pledged to nobody";
  }
  if (receipt.pledgee === account) return "Pledged to you";
  if (receipt.pledgee === LEDGER_ACCOUNT) return "Locked by its holder for a deal";
  if (receipt.holder === account)
    return `Held by you, pledged to ${formatAccountId(receipt.pledgee)}`;
  const pledge = `Pledged to ${formatAccountId(receipt.pledgee)}`;
  return account === undefined ? pledge : `${pledge}, not to you`;
}

/** Returns the verdict on `statement` if its proof says nothing about the present. */
export function describePastProof(
  statement: string,
  time: Date,
  { isPast, atMs }: Question,
  ageMs: number,
): Verdict | undefined {
  if (!isPast && atMs === undefined && ageMs <= MAX_CHECKPOINT_AGE_MS) return undefined;
  return {
    tone: "warning",
    title: `Authentic as of ${atMs === undefined ? formatTime(time) : formatExactTime(atMs)}`,
    message: `${statement} at that time. No longer current: it may have changed since.`,
  };
}

function describePastHolder(holder: number): string {
  return holder === LEDGER_ACCOUNT ? "" : `Its holder was ${formatAccountId(holder)}. `;
}

/** Returns the sentences on the warehouse that follow the verdict on a past `record`. */
function describePastStanding(record: ProvedReceipt): string {
  const { site, sitePeriod } = record;
  const isProved = site !== undefined && sitePeriod === undefined;
  return (
    (site?.limits.is_active === false ? ` The warehouse was ${formatStanding(record)}.` : "") +
    (isProved ? "" : " The warehouse’s standing at that time is not proved.")
  );
}

/** Returns the advice on an active `receipt` over which somebody other than `account` has the say. */
function describeForeignInterest(
  { holder, pledgee }: Receipt,
  account: number | undefined,
): Pick<Verdict, "tone" | "message"> | undefined {
  const warn = (message: string) => ({ tone: "warning" as const, message });
  if (holder === LEDGER_ACCOUNT)
    return warn("Nobody can sell, release or enforce it now, and it is no collateral.");
  if (pledgee === LEDGER_ACCOUNT) return warn("It cannot be used until that deal ends.");
  if (account === undefined)
    return pledgee === null
      ? undefined
      : warn("Enter your account to check that the pledge is yours.");
  if ((pledgee ?? holder) === account) return undefined;
  if (holder !== account)
    return warn("The proof is authentic, but the receipt is not your collateral.");
  return { tone: "neutral", message: "You cannot sell it until the pledgee releases it." };
}

/** Returns the warning if `record` has another number or site than the user has entered. */
function findMismatch(
  { receipt, terms }: ProvedReceipt,
  { receiptNumber, site }: Question,
): [title: string, advice: string] | undefined {
  const number = getReceiptNumber(terms) ?? "";
  if (receiptNumber !== undefined && buildNumberKey(receiptNumber) !== buildNumberKey(number)) {
    return buildSimilarityKey(receiptNumber) === buildSimilarityKey(number)
      ? [
          `This receipt’s number is not spelled ${receiptNumber}`,
          "A warehouse can have receipts with both spellings. Compare it with the document.",
        ]
      : [`This is not receipt number ${receiptNumber}`, "Ask the holder for its registry id."];
  }
  if (site === undefined || site === BigInt(receipt.site)) return undefined;
  return [`This is not a receipt of site ${site}`, "Each warehouse has its own receipt numbers."];
}

/** `changes` is the verified history of `record`, if the proof has it. */
export function describeProof(
  record: ProvedReceipt,
  changes: readonly Change[] | undefined,
  time: Date,
  question: Question,
  ageMs: number,
): Verdict {
  const { receipt, site } = record;
  const { status, holder } = receipt;
  const { account, receiptNumber } = question;
  const lacksHistory = question.needsHistory && !changes;
  const identity =
    describeIdentity(record, changes) + (lacksHistory ? " This proof has no history." : "");
  const warn = (title: string, advice: string): Verdict => ({
    tone: "warning",
    title,
    message: `${identity} ${advice}`,
  });
  const pledge = describePledge(receipt, account);
  const mismatch = findMismatch(record, question);
  if (mismatch) return warn(...mismatch);
  if (status !== "active") {
    return warn(
      `This receipt was ${holder === LEDGER_ACCOUNT ? "voided by the registrar" : status}`,
      "The proof is authentic, but the receipt is no longer a claim to grain.",
    );
  }
  const pastVerdict = describePastProof(
    `${identity} ${describePastHolder(holder)}${pledge}`,
    time,
    question,
    ageMs,
  );
  if (pastVerdict)
    return { ...pastVerdict, message: pastVerdict.message + describePastStanding(record) };
  if (site?.limits.is_active === false) {
    return warn(`${pledge}, at a suspended warehouse`, "The proof is authentic.");
  }
  const interest = describeForeignInterest(receipt, account);
  if (interest) return { ...warn(pledge, interest.message), tone: interest.tone };
  if (lacksHistory) {
    return warn(`${pledge}, but its history is not verified`, "Remove the file to fetch it.");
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

/** Returns `verdict` for a file whose age rests on the device's clock alone. */
export function describeUnverifiedAge(verdict: Verdict): Verdict {
  if (verdict.tone !== "valid" && verdict.tone !== "neutral") return verdict;
  return {
    tone: "warning",
    title: `${verdict.title.replace(/^✓ /, "")}, but its age is not verified`,
    message: `${verdict.message} Too few operators stated the time, so the proof is current only if this device’s clock is correct.`,
  };
}

/** Returns the verdict on an authentic proof that has no record at `atMs`. `title` is absent unless it is a title. */
export function describeUncoveredTime(atMs: number, title: Title | undefined): Verdict {
  const [time, id] = [formatExactTime(atMs), title?.receipt.id];
  const creation = title?.changes.find(({ kind, receipt, parts }) =>
    kind === "issue" ? receipt === id : parts?.includes(id ?? -1n),
  );
  if (!creation || atMs >= creation.timestamp_ms) {
    const cause = title ? "its history ends earlier" : "it has no history";
    const message = `The proof is authentic, but ${cause}. Clear the time under “More conditions” to verify it as it is, or remove the file to fetch the history.`;
    return { tone: "warning", title: `This file does not show ${time}`, message };
  }
  const creationTime = formatExactTime(creation.timestamp_ms);
  const origin = creation.parts
    ? `It was split from registry id ${creation.receipt} on ${creationTime}. Check that id for an earlier time.`
    : `It was issued on ${creationTime}.`;
  return {
    tone: "warning",
    title: `Registry id ${id} did not exist yet on ${time}`,
    message: origin,
  };
}
