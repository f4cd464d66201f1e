/** What the page says about the content of a proof, or about a failure. */

import {
  LEDGER_ACCOUNT,
  PERIOD_MS,
  type Holding,
  type Receipt,
  RefusedError,
  type Terms,
  UnavailableError,
  VerifyError,
  type VerifyErrorCode,
  formatAccountId,
  formatQuantity,
  getCommodityName,
} from "vidalia-client";

import { type Grain, findUnitAmount } from "./quantities.js";

export interface Verdict {
  readonly tone: "valid" | "warning" | "invalid" | "neutral" | "pending";
  readonly title: string;
  readonly message: string;
  readonly detail?: string;
}

/** An entry of the form that the user must correct. */
export class FormError extends Error {}

export type Row = readonly [label: string, value: string];

/** `site` is absent if no proof of it arrived. */
export type ProvedReceipt = Omit<Holding, "site"> &
  Partial<Holding> & {
    /** The period at which `site` is proved, which may differ from the time of the record. */
    readonly sitePeriod?: bigint;
  };

export type ProvedSite = Pick<ProvedReceipt, "site" | "sitePeriod">;

/** Stands for the ledger as the holder of a receipt, which only an order makes it. */
export const REGISTRAR_NAME = "The registrar (order)";
const ALTERED_PROOF =
  "The proof does not match what the registry signed. It was altered or forged.";
const MISSING_ADVICE =
  "Check the id with whoever gave it to you, and that it is of this registry. A warehouse’s own receipt number has another field.";
const FAILURE_MESSAGES: Partial<Record<VerifyErrorCode, string>> = {
  malformed: "This is not a well-formed proof file.",
  format_version: "The proof has a format version that this page does not know.",
  invalid_signature: "The proof was not signed by this registry.",
  wrong_receipt: "The proof is for another receipt.",
  unknown_receipt: `The registry had no receipt with this id at the time of the proof. ${MISSING_ADVICE}`,
  wrong_holder: "The receipt has another holder.",
  retired_receipt: "The receipt was cancelled or split, and is no claim to grain.",
  wrong_request: "The proof is for another request, or was altered.",
  wrong_account: "The proof is not the portfolio of this account.",
  incomplete: "The proof is incomplete: an entry is missing, repeated or out of order.",
  wrong_period: "The proof is for another period.",
  future_checkpoint: "The proof is dated in the future. Check this device’s clock.",
};
const REFUSAL_MESSAGES: Partial<Record<string, string>> = {
  not_found: `The operators say that this does not exist. That is not proved. ${MISSING_ADVICE}`,
  disabled: "The registry does not offer this kind of proof.",
  period_expired: "The operators no longer keep that period or history. Use a saved proof file.",
};

export function describeFailure(error: unknown): Verdict {
  const detail = error instanceof Error ? error.message : String(error);
  if (error instanceof FormError)
    return { tone: "warning", title: "Check the form", message: detail };
  if (error instanceof VerifyError) {
    const message = FAILURE_MESSAGES[error.code] ?? ALTERED_PROOF;
    // The verifier compares the holder only in an authentic proof.
    return error.code === "wrong_holder"
      ? { tone: "warning", title: "This is not the expected holder", message, detail }
      : { tone: "invalid", title: "✗ Not verified", message, detail };
  }
  const message =
    error instanceof UnavailableError
      ? "The registry is signing, but no operator returned a valid proof in time. Try again."
      : error instanceof RefusedError
        ? REFUSAL_MESSAGES[error.code]
        : undefined;
  return { tone: "invalid", title: "✗ No proof", message: message ?? detail };
}

export function getPeriodEnd(period: bigint): Date {
  return new Date((Number(period) + 1) * PERIOD_MS);
}

export function formatTime(time: Date): string {
  return time.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
}

/** Like `formatTime`, with the milliseconds that order the changes within a second. */
export function formatExactTime(unixMs: number | bigint): string {
  return new Date(Number(unixMs)).toLocaleString(undefined, {
    year: "numeric",
    month: "short",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
    second: "2-digit",
    fractionalSecondDigits: 3,
    timeZoneName: "short",
  });
}

export function formatAge(ageMs: number): string {
  const seconds = Math.max(0, Math.floor(ageMs / 1_000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7_200) return `${Math.floor(seconds / 60)} min`;
  const hours = Math.floor(seconds / 3_600);
  return hours < 48 ? `${hours} h` : `${Math.floor(hours / 24)} days`;
}

/** Returns the stored quantity of one `issuedUnit`, unless that is the default unit or unknown. */
function findUnitSize({ unit, commodity }: Receipt, issuedUnit: string): number | undefined {
  const amount = ["kg", "lb"].includes(issuedUnit)
    ? undefined
    : findUnitAmount(issuedUnit, commodity);
  return amount?.unit === unit ? Number(amount.quantity) : undefined;
}

/** Returns the quantity of the record, also in the unit in which the warehouse issued it. */
export function formatIssuedQuantity(receipt: Receipt, terms: Terms): string {
  const unit = new Map(listTerms(terms)).get("unit") ?? "";
  const unitSize = findUnitSize(receipt, unit);
  if (unitSize === undefined) return formatQuantity(receipt);
  const isExact = (1_000_000n * receipt.quantity) % BigInt(unitSize) === 0n;
  const amount = Number((Number(receipt.quantity) / unitSize).toFixed(isExact ? 6 : 2));
  return `${isExact ? "" : "about "}${amount} ${unit} (${formatQuantity(receipt)})`;
}

/** Returns the quantity at issue, if the terms state more than the record has. */
export function findOriginalQuantity({ receipt, terms }: ProvedReceipt): string | undefined {
  const fields = new Map(listTerms(terms));
  const [quantity, unit = ""] = [fields.get("quantity"), fields.get("unit")];
  const [defaultUnit, defaultSize] = receipt.unit === "gram" ? ["kg", 1_000] : ["lb", 100];
  const unitSize = unit === defaultUnit ? defaultSize : findUnitSize(receipt, unit);
  const isPart = Math.round(Number(quantity) * (unitSize ?? 0)) > Number(receipt.quantity);
  return isPart ? `${quantity} ${unit}` : undefined;
}

/** Returns the standing of the warehouse, with its time if `sitePeriod` is present. */
export function formatStanding({ site, sitePeriod }: ProvedReceipt): string {
  const date = sitePeriod === undefined ? "" : ` as of ${formatTime(getPeriodEnd(sitePeriod))}`;
  return `${site?.limits.is_active ? "in good standing" : "suspended"}${date}`;
}

/** `standingTime` dates the standing in a saved proof. */
export function listFacts(record: ProvedReceipt, standingTime?: Date): Row[] {
  const { receipt, terms, site } = record;
  const isHeld = receipt.holder === LEDGER_ACCOUNT;
  const fields = new Map(listTerms(terms));
  const [quantity, unit] = [fields.get("quantity"), fields.get("unit")];
  return [
    [
      "Warehouse",
      site
        ? `${site.name} (site ${receipt.site}), ${formatStanding(record)}${standingTime ? ` as of ${formatTime(standingTime)}` : ""}`
        : `Site ${receipt.site}; name and standing not verified`,
    ],
    ["Receipt number", getReceiptNumber(terms) ?? "None"],
    ["Registry id", String(receipt.id)],
    [
      receipt.status === "active" ? "Holder" : "Last holder",
      isHeld ? REGISTRAR_NAME : formatAccountId(receipt.holder),
    ],
    [
      "Pledgee",
      receipt.pledgee === null ? "None" : isHeld ? REGISTRAR_NAME : formatParty(receipt.pledgee),
    ],
    ["Grain", getCommodityName(receipt.commodity)],
    ["Quantity", formatIssuedQuantity(receipt, terms)],
    ["Quantity at issue", quantity && unit ? `${quantity} ${unit}` : "Not stated"],
  ];
}

/** Spells valid JSON as `JSON.stringify` does. A number that parsing would alter becomes a string. */
function normalizeJson(text: string): string {
  return text.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*|\s+/g, (token) => {
    if (token.trim() === "") return "";
    const normalized = JSON.stringify(JSON.parse(token));
    return token.startsWith('"') || normalized === token ? normalized : `"${token}"`;
  });
}

/** Returns the fields of the terms if they are a JSON object, or else their whole text. */
export function listTerms(terms: Pick<Terms, "text">): Row[] {
  const bytes = Uint8Array.from(terms.text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const text = new TextDecoder().decode(bytes);
  try {
    JSON.parse(text); // Checks the syntax, on which `normalizeJson` relies.
    const normalized = normalizeJson(text);
    const fields: unknown = JSON.parse(normalized);
    // Parsing drops duplicate keys, and sorts those that are integers.
    if (normalized.startsWith("{") && JSON.stringify(fields).length === normalized.length) {
      return Object.entries(fields as object).map(([name, value]) => [
        name.replaceAll("_", " "),
        typeof value === "string" ? value : JSON.stringify(value),
      ]);
    }
  } catch {
    // A warehouse can write any bytes.
  }
  return [["text", text]];
}

export function getGrain(record: Grain, terms: Pick<Terms, "text">): Grain {
  return { ...record, issuedUnit: new Map(listTerms(terms)).get("unit") };
}

/** Returns the number that the warehouse gave the receipt. */
export function getReceiptNumber(terms: Pick<Terms, "text">): string | undefined {
  return new Map(listTerms(terms)).get("receipt number");
}

/** Like `formatAccountId`, but names the account that locks have as their pledgee. */
export function formatParty(account: number): string {
  return account === LEDGER_ACCOUNT ? "The ledger (lock)" : formatAccountId(account);
}
