/** What the page says about the content of a proof, or about a failure. */

import {
  PERIOD_MS,
  type ReceiptProof,
  RefusedError,
  type SiteProof,
  type Terms,
  UnavailableError,
  VerifyError,
  type VerifyErrorCode,
  formatAccountId,
  formatQuantity,
  getCommodityName,
} from "vidalia-client";

export interface Verdict {
  readonly tone: "valid" | "warning" | "invalid" | "neutral" | "pending";
  readonly title: string;
  readonly message: string;
  readonly detail?: string;
}

export type Row = readonly [label: string, value: string];

const ALTERED_PROOF =
  "The proof does not match what the registry signed. It was altered or forged.";
const FAILURE_MESSAGES: Partial<Record<VerifyErrorCode, string>> = {
  malformed: "This is not a well-formed proof file.",
  format_version: "The proof has a format version that this page does not know.",
  invalid_signature: "The proof was not signed by this registry.",
  wrong_receipt: "The proof is for another receipt.",
  wrong_holder: "The receipt has another holder.",
  retired_receipt: "The receipt was cancelled or split, and is no claim to grain.",
  wrong_period: "The proof is for another period.",
  future_checkpoint: "The proof is dated in the future. Check this device’s clock.",
};
const REFUSAL_MESSAGES: Partial<Record<string, string>> = {
  not_found: "The operators say that this receipt does not exist. That is not proved.",
  period_expired: "The operators no longer serve proofs of that period. Use a saved proof file.",
};

export function describeFailure(error: unknown): Verdict {
  const detail = error instanceof Error ? error.message : String(error);
  if (error instanceof VerifyError) {
    const message = FAILURE_MESSAGES[error.code] ?? ALTERED_PROOF;
    return { tone: "invalid", title: "✗ Not verified", message, detail };
  }
  const message =
    error instanceof UnavailableError
      ? "No operator returned a valid, current proof. Check the connection and this device’s clock."
      : error instanceof RefusedError
        ? REFUSAL_MESSAGES[error.code]
        : undefined;
  return { tone: "invalid", title: "✗ No proof", message: message ?? "", detail };
}

export function getPeriodEnd(period: bigint): Date {
  return new Date((Number(period) + 1) * PERIOD_MS);
}

export function formatTime(time: Date): string {
  return time.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
}

export function formatAge(ageMs: number): string {
  const seconds = Math.max(0, Math.floor(ageMs / 1_000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7_200) return `${Math.floor(seconds / 60)} min`;
  const hours = Math.floor(seconds / 3_600);
  return hours < 48 ? `${hours} h` : `${Math.floor(hours / 24)} days`;
}

export function listFacts({ receipt, terms, checkpoint }: ReceiptProof, site?: SiteProof): Row[] {
  const fields = new Map(listTerms(terms));
  const [quantity, unit] = [fields.get("quantity"), fields.get("unit")];
  const standing = site?.leaf.limits.is_active ? "in good standing" : "suspended";
  return [
    [
      "Warehouse",
      site
        ? `${site.leaf.name} (site ${receipt.site}), ${standing}`
        : `Site ${receipt.site}; name and standing not verified`,
    ],
    ["Receipt number", getReceiptNumber(terms) ?? "None"],
    ["Registry id", String(receipt.id)],
    [receipt.status === "active" ? "Holder" : "Last holder", formatAccountId(receipt.holder)],
    ["Pledgee", receipt.pledgee === null ? "None" : formatAccountId(receipt.pledgee)],
    ["Grain", getCommodityName(receipt.commodity)],
    ["Quantity", formatQuantity(receipt)],
    ["Quantity at issue", quantity && unit ? `${quantity} ${unit}` : "Not stated"],
    ["As of", formatTime(getPeriodEnd(checkpoint.period))],
    ["Period", String(checkpoint.period)],
  ];
}

/** Returns the fields of the terms if they are a JSON object, or else their whole text. */
export function listTerms(terms: Terms): Row[] {
  const bytes = Uint8Array.from(terms.text.match(/../g) ?? [], (pair) => parseInt(pair, 16));
  const text = new TextDecoder().decode(bytes);
  try {
    const fields: unknown = JSON.parse(text);
    // Parsing rounds large numbers and drops duplicate keys, so it must be reversible.
    if (text.startsWith("{") && JSON.stringify(fields) === text.trimEnd()) {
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

/** Returns the number that the warehouse gave the receipt. */
export function getReceiptNumber(terms: Terms): string | undefined {
  return new Map(listTerms(terms)).get("receipt number");
}
