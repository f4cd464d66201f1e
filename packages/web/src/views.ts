/** What the result card shows for each kind of verified proof. */

import {
  type BatchProof,
  type Change,
  type Holding,
  type PortfolioProof,
  type Receipt,
  type ReceiptProof,
  type RequestProof,
  type Title,
  findCollateralError,
  formatAccountId,
  formatQuantity,
  getCommodityName,
  listChanges,
  listHoldings,
} from "vidalia-client";

import {
  type ProvedReceipt,
  type ProvedSite,
  type Row,
  type Verdict,
  formatIssuedQuantity,
  formatExactTime,
  formatTime,
  getReceiptNumber,
  listFacts,
  listTerms,
} from "./descriptions.js";
import { type Question, describePastProof, describeProof } from "./verdict.js";

export interface View {
  /** `ageMs` is the time since the end of `period`. */
  readonly describeVerdict: (ageMs: number) => Verdict;
  /** Absent if the proof is about a fixed time. */
  readonly period?: bigint;
  readonly facts: Row[];
  readonly terms?: Row[];
  /** The first row is the header. */
  readonly table?: string[][];
  readonly proof: object;
  readonly fileName: string;
  /**
   * Present if `proof` lacks the standing of the warehouse. Returns a proof that has all of `proof`
   * and that standing, if there is one.
   */
  readonly fetchCompleteProof?: () => Promise<object | undefined>;
}

/** Shows one receipt of `proof`. */
export function buildReceiptView(
  proof: ReceiptProof | BatchProof,
  record: ProvedReceipt,
  question: Question,
  changes?: readonly Change[],
): View {
  const { period } = proof.checkpoint;
  // A standing needs its own date only if it is of another time than the record.
  const hasOneTime = record.sitePeriod === period && question.atMs === undefined;
  const shown = hasOneTime ? { ...record, sitePeriod: undefined } : record;
  return {
    describeVerdict: (ageMs) => describeProof(shown, changes, period, question, ageMs),
    period,
    facts: listFacts(shown),
    terms: listTerms(record.terms),
    proof,
    fileName: `receipt-${record.receipt.id}-period-${period}`,
  };
}

function formatAccount(account: number | null | undefined): string {
  return typeof account === "number" ? formatAccountId(account) : "";
}

function buildChangeTable(changes: readonly Change[]): string[][] {
  const rows = changes.map((change) => [
    formatExactTime(change.timestamp_ms),
    change.kind.replace("_", " "),
    String(change.receipt ?? ""),
    formatAccountId(change.signer),
    change.parts
      ? `ids ${change.parts.join(", ")}`
      : [change.holder, change.pledgee, change.account]
          .map(formatAccount)
          .filter(Boolean)
          .join(", pledged to "),
  ]);
  return [["Time", "Change", "Registry id", "By", "To"], ...rows];
}

export function buildTitleView(
  { proof, changes, receipt }: Title,
  site: ProvedSite,
  question: Question,
): View {
  const { terms, checkpoint } = proof.current;
  const view = buildReceiptView(proof.current, { receipt, terms, ...site }, question, changes);
  const split = receipt.status === "split" ? changes.at(-1) : undefined;
  const parts = (split?.parts ?? []).map((id, index): Row => {
    const quantity = split?.part_quantities?.[index] ?? 0n;
    return [
      `Part ${index + 1}`,
      `Registry id ${id}: ${formatIssuedQuantity({ ...receipt, quantity }, terms)}`,
    ];
  });
  return {
    ...view,
    period: question.atMs === undefined ? checkpoint.period : undefined,
    facts: [...view.facts, ...parts],
    table: buildChangeTable(changes),
    proof,
    fetchCompleteProof: () => Promise.resolve(undefined),
    fileName: `title-${receipt.id}-period-${checkpoint.period}`,
  };
}

export function buildRequestView(proof: RequestProof): View {
  const { result, block, body } = proof.request;
  const verdict: Verdict =
    result.outcome === "committed"
      ? {
          tone: "neutral",
          title: "This request was committed",
          message:
            "The proof is authentic. It shows what happened then, not who holds a receipt now.",
        }
      : {
          tone: "warning",
          title: "This request was rejected",
          message: `The proof is authentic. The request changed nothing: ${result.outcome.replaceAll("_", " ")}.`,
        };
  return {
    describeVerdict: () => verdict,
    facts: [
      ["Request", result.request_id],
      [
        "Signer",
        "account" in body.signer
          ? formatAccountId(body.signer.account)
          : `Operator ${body.signer.operator}`,
      ],
      ["Executed at", formatTime(new Date(Number(block.timestamp_ms)))],
    ],
    table: buildChangeTable(listChanges(proof.request)),
    proof,
    fileName: `request-${result.request_id.slice(0, 16)}`,
  };
}

function formatTotals(holdings: Holding[]): string {
  const totals = new Map<string, Receipt>();
  for (const { receipt } of holdings) {
    const key = `${receipt.commodity} ${receipt.unit}`;
    totals.set(key, { ...receipt, quantity: receipt.quantity + (totals.get(key)?.quantity ?? 0n) });
  }
  const texts = Array.from(
    totals.values(),
    (total) => `${formatQuantity(total)} of ${getCommodityName(total.commodity)}`,
  );
  return holdings.length === 0 ? "None" : `${holdings.length} (${texts.join(", ")})`;
}

export function buildPortfolioView(proof: PortfolioProof, question: Question): View {
  const [holdings, { period }] = [listHoldings(proof), proof.receipts.checkpoint];
  const account = formatAccountId(proof.account);
  const held = holdings.filter(({ receipt }) => receipt.holder === proof.account);
  const suspended = holdings.filter(({ site }) => !site.limits.is_active);
  const rows = holdings.map(({ receipt, terms, site }) => [
    String(receipt.id),
    getReceiptNumber(terms) ?? "",
    site.limits.is_active ? site.name : `${site.name} (suspended)`,
    `${formatIssuedQuantity(receipt, terms)} of ${getCommodityName(receipt.commodity)}`,
    formatAccountId(receipt.holder),
    formatAccount(receipt.pledgee),
  ]);
  const message = `These are all active receipts that ${account} holds or has in pledge.`;
  const title = `Complete portfolio of ${account}${suspended.length === 0 ? "" : ", in part at suspended warehouses"}`;
  const verdict: Verdict =
    suspended.length === 0
      ? { tone: "valid", title: `✓ ${title}`, message }
      : { tone: "warning", title, message };
  return {
    describeVerdict: (ageMs) => describePastProof(title, period, question, ageMs) ?? verdict,
    period,
    facts: [
      ["Account", account],
      ["Receipts held", formatTotals(held)],
      [
        "Held and pledged to others",
        formatTotals(
          held.filter(({ receipt }) => (receipt.pledgee ?? proof.account) !== proof.account),
        ),
      ],
      [
        "Collateral pledged to this account",
        formatTotals(holdings.filter((holding) => !findCollateralError(holding, proof.account))),
      ],
      ["Receipts at suspended warehouses", formatTotals(suspended)],
    ],
    table: [["Registry id", "Number", "Warehouse", "Grain", "Holder", "Pledgee"], ...rows],
    proof,
    fileName: `portfolio-${proof.account}-period-${period}`,
  };
}
