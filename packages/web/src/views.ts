/** What the result card shows for each kind of verified proof. */

import {
  type BatchProof,
  type BlockProof,
  type Change,
  type Holding,
  LEDGER_ACCOUNT,
  type PledgeLocks,
  type PortfolioProof,
  type Receipt,
  type ReceiptProof,
  type RequestProof,
  type Title,
  findCollateralError,
  formatAccountId,
  getCommodityName,
  listChanges,
  listHoldings,
} from "vidalia-client";

import {
  type ProvedReceipt,
  formatParty,
  type ProvedSite,
  type Row,
  type Verdict,
  formatIssuedQuantity,
  formatExactTime,
  formatTime,
  getGrain,
  getPeriodEnd,
  getReceiptNumber,
  listFacts,
  listTerms,
} from "./descriptions.js";
import { listTotals } from "./quantities.js";
import { getCurrentAgeMs } from "./time.js";
import { type Question, describePastProof, describeProof } from "./verdict.js";

/** The checkpoint or the block at which a proof holds. */
export interface ProofTime {
  readonly time: Date;
  readonly row: Row;
  /** Absent if nothing shows when the proof was current. */
  readonly getAgeMs?: () => number;
  readonly isPast?: boolean;
}

/** A file that the user can save, and what it lacks. */
export interface Download {
  readonly proof: object;
  readonly fileName: string;
  readonly note?: string;
}

/** The receipts of a view, in the state that proves them. */
export interface ProvedRecords {
  readonly receipts: readonly Receipt[];
  readonly state: BlockProof["state"];
  /** The account whose locks of these receipts affect the verdict. */
  readonly pledgee?: number;
}

export interface View {
  /** `ageMs` is the time since `proofTime`. */
  readonly describeVerdict: (ageMs: number) => Verdict;
  /** Absent if the proof is about a fixed time. */
  readonly proofTime?: ProofTime;
  readonly facts: Row[];
  readonly terms?: Row[];
  /** The first row is the header. */
  readonly table?: string[][];
  readonly download: Download;
  /** The receipts whose warehouses' standing the proof includes. */
  readonly holdings?: readonly Holding[];
  /** Absent if the view is of a request or of a time that the user has chosen. */
  readonly records?: ProvedRecords;
  /** The verified history, if the proof has one. */
  readonly title?: Title;
  /** Replaces this view, once the registry has answered a further question. */
  readonly laterView?: Promise<View | undefined>;
  /** Returns a better file than `download`, if there is one. */
  readonly fetchDownload?: () => Promise<Download | undefined>;
  /** Returns a second file, with the warehouse's standing, which a title cannot hold. */
  readonly fetchStanding?: () => Promise<Download | undefined>;
}

const NO_STANDING_NOTE =
  "does not prove the warehouse’s standing. For that, save a current check without the history.";

function getCheckpointTime(period: bigint, { isPast }: Question): ProofTime {
  const getAgeMs = () => getCurrentAgeMs(period);
  return { time: getPeriodEnd(period), row: ["Period", String(period)], getAgeMs, isPast };
}

function buildRecords(receipt: Receipt, { state }: Pick<BlockProof, "state">): ProvedRecords {
  const { status, pledgee } = receipt;
  const isPledged = status === "active" && pledgee !== null && pledgee !== LEDGER_ACCOUNT;
  return { receipts: [receipt], state, pledgee: isPledged ? pledgee : undefined };
}

export function buildReceiptDownload(proof: ReceiptProof | BatchProof, receipt: bigint): Download {
  const fileName = `receipt-${receipt}-period-${proof.checkpoint.period}`;
  return { proof, fileName, note: "pages" in proof ? undefined : NO_STANDING_NOTE };
}

/** Shows `holding` of `proof`. Only the proof of a nonce has `getAgeMs`, and can be current. */
export function buildBlockView(
  proof: BlockProof,
  holding: Holding,
  question: Question,
  getAgeMs?: () => number,
): View {
  const { height, timestamp_ms } = proof.block.record;
  const [time, isPast] = [new Date(Number(timestamp_ms)), getAgeMs === undefined];
  return {
    describeVerdict: (ageMs) =>
      describeProof(holding, undefined, time, { ...question, isPast }, ageMs),
    proofTime: { time, row: ["Block", String(height)], getAgeMs, isPast },
    facts: listFacts(holding, isPast ? time : undefined),
    holdings: [holding],
    records: buildRecords(holding.receipt, proof),
    terms: listTerms(holding.terms),
    download: {
      proof,
      fileName: `receipt-${holding.receipt.id}-block-${height}`,
      note: "is a block proof, which shows only when it held. Older verifiers do not read it.",
    },
  };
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
    describeVerdict: (ageMs) =>
      describeProof(shown, changes, getPeriodEnd(period), question, ageMs),
    proofTime: getCheckpointTime(period, question),
    facts: listFacts(shown, "pages" in proof ? getPeriodEnd(period) : undefined),
    holdings: "pages" in proof ? [record as Holding] : [],
    records: question.atMs === undefined ? buildRecords(record.receipt, proof) : undefined,
    terms: listTerms(record.terms),
    download: buildReceiptDownload(proof, record.receipt.id),
  };
}

function formatAccount(account: number | null | undefined): string {
  return typeof account === "number" ? formatParty(account) : "";
}

function formatRecipients({ parts, holder, pledgee, account, order, due_ms }: Change): string {
  if (parts) return `ids ${parts.join(", ")}`;
  const recipients = [holder, pledgee, account].filter((id) => !order || id !== LEDGER_ACCOUNT);
  const due = due_ms === undefined ? "" : `due ${formatTime(new Date(Number(due_ms)))}`;
  return recipients.map(formatAccount).filter(Boolean).join(", pledged to ") || due;
}

function buildChangeTable(changes: readonly Change[]): string[][] {
  const rows = changes.map((change) => [
    formatExactTime(change.timestamp_ms),
    (change.cause ?? change.kind).replace("_", " "),
    String(change.receipt ?? ""),
    change.order ? `The registrar, order ${change.order.slice(0, 8)}…` : formatParty(change.signer),
    formatRecipients(change),
  ]);
  // The registrar takes each step in two operations, of which the first names no recipient.
  const isFirstHalf = ({ order, request_id }: Change, index: number) =>
    order !== undefined &&
    changes[index + 1]?.request_id === request_id &&
    changes[index + 1]?.receipt === changes[index]?.receipt;
  const isOmitted = changes.map(isFirstHalf);
  return [
    ["Time", "Change", "Registry id", "By", "To"],
    ...rows.filter((_, index) => !isOmitted[index]),
  ];
}

export function buildTitleView(title: Title, site: ProvedSite, question: Question): View {
  const { proof, changes, receipt } = title;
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
    proofTime: question.atMs === undefined ? view.proofTime : undefined,
    facts: [...view.facts, ...parts],
    table: buildChangeTable(changes),
    title,
    download: {
      proof,
      fileName: `title-${receipt.id}-period-${checkpoint.period}`,
      note: "does not prove the warehouse’s standing. Save that too, as a second file.",
    },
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
    download: { proof, fileName: `request-${result.request_id.slice(0, 16)}` },
  };
}

function formatTotals(holdings: Holding[]): string {
  const texts = listTotals(holdings.map(({ receipt, terms }) => getGrain(receipt, terms))).map(
    ({ name, bushels, weight }) =>
      bushels ? `${name} ${bushels} (${weight})` : `${name} ${weight}`,
  );
  return holdings.length === 0
    ? "None"
    : `${holdings.length.toLocaleString("en-US")}: ${texts.join("; ")}`;
}

/** `locks` are those of the portfolio's account, if the operators have stated them. */
export function buildPortfolioView(
  proof: PortfolioProof,
  question: Question,
  locks?: PledgeLocks,
): View {
  const [holdings, { period }] = [listHoldings(proof), proof.receipts.checkpoint];
  const account = formatAccountId(proof.account);
  const held = holdings.filter(({ receipt }) => receipt.holder === proof.account);
  const suspended = holdings.filter(({ site }) => !site.limits.is_active);
  const isPledgee = ({ receipt }: Holding) => Number(receipt.pledgee === proof.account);
  const locked = holdings.filter(({ receipt }) => locks?.has(receipt.id));
  const hasUnverifiedLocks = !locks && holdings.some(isPledgee);
  const lockRows: Row[] =
    hasUnverifiedLocks || locked.length > 0
      ? [["Pledges locked for deals", locks ? formatTotals(locked) : "Not verified"]]
      : [];
  const collateralFirst = holdings.toSorted((left, right) => isPledgee(right) - isPledgee(left));
  const rows = collateralFirst.map(({ receipt, terms, site }) => [
    String(receipt.id),
    getReceiptNumber(terms) ?? "",
    site.limits.is_active ? site.name : `${site.name} (suspended)`,
    `${formatIssuedQuantity(receipt, terms)} of ${getCommodityName(receipt.commodity)}`,
    formatAccountId(receipt.holder),
    formatAccount(receipt.pledgee) + (locks?.has(receipt.id) ? " (locked for a deal)" : ""),
  ]);
  const message = `These are all active receipts that ${account} holds or has in pledge.`;
  const caveats = [
    suspended.length > 0 && ", in part at suspended warehouses",
    locked.length > 0 && ", with pledges that are locked for deals",
    hasUnverifiedLocks && ", whose locks are not verified",
  ].filter(Boolean);
  const title = `Complete portfolio of ${account}${caveats.join("")}`;
  const verdict: Verdict =
    caveats.length === 0
      ? { tone: "valid", title: `✓ ${title}`, message }
      : { tone: "warning", title, message };
  return {
    describeVerdict: (ageMs) =>
      describePastProof(title, getPeriodEnd(period), question, ageMs) ?? verdict,
    proofTime: getCheckpointTime(period, question),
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
        formatTotals(
          holdings.filter((holding) => !findCollateralError(holding, proof.account, locks)),
        ),
      ],
      ...lockRows,
      ["Receipts at suspended warehouses", formatTotals(suspended)],
    ],
    holdings,
    records: {
      receipts: holdings.map(({ receipt }) => receipt),
      state: proof.receipts.state,
      pledgee: proof.account,
    },
    table: [["Registry id", "Number", "Warehouse", "Grain", "Holder", "Pledgee"], ...rows],
    download: { proof, fileName: `portfolio-${proof.account}-period-${period}` },
  };
}
