/** A scale ticket and its issue. The terms are those that `vidalia issue` writes. */

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Holding, type Operation, getCommodityName } from "vidalia-client";

import { listTerms } from "../descriptions.js";
import { type Grain, convertDecimal, findUnitAmount } from "../quantities.js";
import { INVISIBLE_PATTERN } from "../receipt-numbers.js";

export interface Ticket {
  readonly number: string;
  readonly holder: number;
  readonly commodity: number;
  readonly grade: string;
  /** The shortest decimal, in `unit`. */
  readonly amount: string;
  readonly unit: string;
  /** `YYYY-MM-DD`. */
  readonly date: string;
}

/** Returns typed text as `parse_text` of an import does. */
export function parseTicketText(input: string, label: string): string {
  const text = input.trim().normalize("NFC");
  const isBlank = text.replace(INVISIBLE_PATTERN, "").trim() === "";
  if (isBlank || text.length > 200 || /[\p{Cc}\p{Surrogate}]/u.test(text))
    throw new RangeError(`Enter the ${label}, in at most 200 characters.`);
  return text.replace(/\p{White_Space}/gu, " ");
}

/** Accepts the years of `parse_issue_date` of an import. */
export function parseTicketDate(input: string): string {
  if (/^(19|2[01])\d\d-\d\d-\d\d$/.test(input)) return input;
  throw new RangeError("Enter the date, with a year from 1900 on.");
}

export function getTicketGrain({ amount, unit, commodity }: Ticket): Grain {
  const unitAmount = findUnitAmount(unit, commodity);
  if (!unitAmount)
    throw new RangeError(
      `No bushel weight is set for ${getCommodityName(commodity)}. Use a weight.`,
    );
  const quantity = convertDecimal(amount, unitAmount, unitAmount.unit);
  return { commodity, unit: unitAmount.unit, quantity };
}

/** The keys ascend. */
function buildTerms(ticket: Ticket): Record<string, string> {
  return {
    commodity: getCommodityName(ticket.commodity),
    grade: ticket.grade,
    issue_date: ticket.date,
    issued_to: String(ticket.holder),
    quantity: ticket.amount,
    receipt_number: ticket.number,
    unit: ticket.unit,
  };
}

/** The ledger applies it only while `serial` is the site's next, so only to the book that was searched. */
export function buildIssue(ticket: Ticket, site: number, serial: bigint): Operation {
  const { commodity, quantity, unit } = getTicketGrain(ticket);
  const terms = bytesToHex(utf8ToBytes(JSON.stringify(buildTerms(ticket))));
  const { holder } = ticket;
  return { issue: { site, serial, holder, pledgee: null, commodity, quantity, unit, terms } };
}

/** Returns the names of the terms in which `issued` differs from `ticket`, apart from the date. */
export function listDifferences(ticket: Ticket, issued: Holding): string[] {
  const fields = new Map(listTerms(issued.terms));
  return Object.entries(buildTerms(ticket))
    .filter(([key]) => key !== "issue_date" && key !== "receipt_number")
    .map(([key, value]) => [key.replaceAll("_", " "), value] as const)
    .flatMap(([name, value]) => (fields.get(name) === value ? [] : name));
}
