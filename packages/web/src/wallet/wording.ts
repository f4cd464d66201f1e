/** Plain words for proved records and outcomes. */

import {
  type Holding,
  LEDGER_ACCOUNT,
  type Operation,
  type Receipt,
  formatAccountId,
} from "vidalia-client";

import { type Row, formatTime, getGrain, getReceiptNumber, listTerms } from "../descriptions.js";
import { formatGrain, formatWeight } from "../quantities.js";
import { parseTypedAccount } from "../typed-ids.js";
import type { Outcome } from "./deal-effects.js";

const OUTCOME_TEXTS: Record<Outcome, string> = {
  committed: "It was carried out.",
  invalid_operation: "The registry does not accept this kind of request.",
  wrong_key: "This device’s key may not do this for the account.",
  unknown_receipt: "The receipt does not exist.",
  unknown_account:
    "The other account does not exist, or accepts grain only in a deal that it signs.",
  unknown_site: "The warehouse does not exist.",
  receipt_retired: "The receipt was already split or cancelled.",
  not_holder: "The receipt has another holder.",
  pledged: "The receipt is pledged or locked.",
  not_pledgee: "The receipt is not pledged to that account.",
  version_conflict: "The receipt or the deal has changed in the meantime.",
  not_warehouse: "The account is not that of the warehouse.",
  site_inactive: "The warehouse is suspended.",
  wrong_serial: "The warehouse issued another receipt at the same moment.",
  quota_exceeded: "A limit of the account or the warehouse was reached.",
  capacity_exceeded: "The warehouse would exceed its capacity.",
  invalid_quantity: "The amounts do not match the receipt.",
  invalid_key: "A key is not valid.",
  governance_refused: "The operators’ rules refuse it.",
};

const QUOTA_TEXTS: Partial<Record<string, string>> = {
  issue: "It exceeds this key’s daily amount or the warehouse’s quota of receipts.",
  open_account: "The warehouse has reached its quota of accounts.",
  split: "A part is too small, or the warehouse has reached its quota of receipts.",
};

/** `operation` is the first one of the request. */
export function describeOutcome(outcome: Outcome, operation?: Operation): string {
  const quotaText = QUOTA_TEXTS[Object.keys(operation ?? {}).join()];
  return (outcome === "quota_exceeded" && quotaText) || OUTCOME_TEXTS[outcome];
}

export function formatLedgerTime(unixMs: bigint): string {
  const time = new Date(Number(unixMs));
  return Number.isNaN(time.getTime()) ? "a date in the far future" : formatTime(time);
}

/** Requires the check digits, because a mistyped plain number is another valid account. */
export function parseCheckedAccount(text: string): number {
  const example = "Enter the whole account number with its check digits, such as ACC-42-69.";
  if (!/^\s*ACC/i.test(text)) throw new RangeError(example);
  try {
    return parseTypedAccount(text);
  } catch (cause) {
    throw new RangeError(`“${text}”: ${(cause as Error).message}.`, { cause });
  }
}

export function formatHolding({ receipt, terms }: Holding): string {
  return formatGrain(getGrain(receipt, terms));
}

export function formatWho(account: number, ownAccount: number | undefined): string {
  return account === ownAccount ? "you" : formatAccountId(account);
}

export function describeStanding(receipt: Receipt, ownAccount: number | undefined): string {
  const { status, holder, pledgee } = receipt;
  if (holder === LEDGER_ACCOUNT)
    return status === "active" ? "On hold by order of the registrar" : "Voided by the registrar";
  if (status !== "active") return status === "split" ? "Split into new receipts" : "Cancelled";
  const owner = `Held by ${formatWho(holder, ownAccount)}`;
  if (pledgee === LEDGER_ACCOUNT) return `${owner}, locked for a deal`;
  return `${owner}, ${pledgee === null ? "not pledged" : `pledged to ${formatWho(pledgee, ownAccount)}`}`;
}

export function listReceiptFacts({ receipt, terms, site }: Holding): Row[] {
  return [
    ["Ticket number", getReceiptNumber(terms) ?? "None"],
    ["Grade", new Map(listTerms(terms)).get("grade") ?? "Not stated"],
    ["Warehouse", site.limits.is_active ? site.name : `Suspended: ${site.name}`],
    ["Exact weight", formatWeight(receipt)],
    ["Registry id", String(receipt.id)],
  ];
}
