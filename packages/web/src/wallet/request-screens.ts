/** The outcome of a request, with the facts that proofs show now, and the list of past requests. */

import { type Acknowledgment, type Holding, formatAccountId } from "vidalia-client";

import { createElement } from "../dom.js";
import { findTarget } from "./deal-effects.js";
import { type DealReview, reviewDeal } from "./deal-review.js";
import { createDealBanner, proveParts } from "./deal-status.js";
import { type BoundWallet, type Wallet, recordRequest, resolveRequest } from "./journal.js";
import { createQrCode } from "./qr-codes.js";
import type { Intent, RequestEntry } from "./store.js";
import * as ui from "./ui.js";
import {
  describeOutcome,
  describeStanding,
  formatHolding,
  formatLedgerTime,
  listReceiptFacts,
} from "./wording.js";

const RETRY_DELAY_MS = 1_000;
/** An outcome normally arrives sooner. */
const PENDING_NOTICE_DELAY_MS = 3_000;
const MAX_LISTED_REQUESTS = 200;
const STATE_TEXTS: Record<RequestEntry["state"], string> = {
  pending: "Outcome not known yet",
  unknown: "Outcome not known",
  committed: "Done",
  rejected: "Not done",
  refused: "Not done",
};

/** Opens the screen of `entry`. The browser's Back then leads home, not to the submitted form. */
export function openRequest({ sequence }: RequestEntry): void {
  history.replaceState(null, "", "#");
  ui.openRoute(`request/${sequence}`);
}

/** Stores `intent`, and opens the screen that sends it. */
export async function submitIntent(wallet: BoundWallet, intent: Intent): Promise<void> {
  openRequest(await recordRequest(wallet, intent));
}

export function createReceiptCard(holding: Holding, { identity }: Wallet): HTMLElement {
  const ownAccount = identity?.role === "farmer" ? identity.account : undefined;
  return ui.createCard(
    ui.createHeading(formatHolding(holding)),
    ui.createStyled("p", "standing", describeStanding(holding.receipt, ownAccount)),
    ui.createFacts(listReceiptFacts(holding)),
  );
}

export function createAccountCard(account: number): HTMLElement {
  const name = formatAccountId(account);
  const advice = "The farmer now scans or types this number in his wallet, which checks it.";
  const number = ui.createStyled("p", "figure", name);
  return ui.createCard(number, createQrCode(name, "the new account"), ui.createText(advice));
}

export function createProofNote({ timestamp_ms }: { timestamp_ms: bigint }): HTMLElement {
  const time = formatLedgerTime(timestamp_ms);
  return ui.createNote(`This device checked the registry’s proof of these facts, as of ${time}.`);
}

/** Returns the receipts that the deal names, and the parts of those that it has split. */
export function createDealReceipts(wallet: Wallet, { status, holdings }: DealReview): ui.Content[] {
  const createCard = (holding: Holding) => createReceiptCard(holding, wallet);
  const loadParts = async () => (await proveParts(wallet.ledger, holdings)).map(createCard);
  return [
    status === "committed" && ui.createLoader("Checking the new receipts…", loadParts),
    ...holdings.map(createCard),
  ];
}

/** Returns the receipts that a commit has created, or else those that the request names. */
function listAffectedReceipts(entry: RequestEntry): bigint[] {
  const { operations } = entry;
  const named = operations.flatMap((operation) => findTarget(operation)?.id ?? []);
  if (entry.state !== "committed") return named;
  const { first_receipt } = (entry.acknowledgment as Acknowledgment).result;
  const createdCount = operations.reduce(
    (count, item) => count + ("split" in item ? item.split.quantities.length : +("issue" in item)),
    0,
  );
  if (createdCount === 0) return named;
  return Array.from({ length: createdCount }, (_, index) => first_receipt + BigInt(index));
}

async function proveKeys(wallet: Wallet, entry: RequestEntry): Promise<ui.Content[] | undefined> {
  const [operation] = entry.operations;
  if (operation && "open_account" in operation && entry.state === "committed")
    return [createAccountCard((entry.acknowledgment as Acknowledgment).result.first_account)];
  const { account, publicKey } = wallet.identity ?? {};
  if (!operation || !("rotate_key" in operation) || account === undefined) return undefined;
  const { key, recoveryKey, state } = await wallet.ledger.proveAccount(account);
  const isInForce = recoveryKey === operation.rotate_key.recovery_key;
  const facts = ui.createFacts([
    ["Account", formatAccountId(account)],
    ["Controlled by", key === publicKey ? "This phone, and no other" : "Another key"],
    [
      "Recovery sheet",
      isInForce ? "The one that you entered last is valid" : "Another one is valid",
    ],
  ]);
  return [ui.createCard(facts), createProofNote(state)];
}

async function proveFacts(wallet: Wallet, entry: RequestEntry): Promise<ui.Content[]> {
  const keyFacts = await proveKeys(wallet, entry);
  const ids = listAffectedReceipts(entry);
  if (keyFacts || ids.length === 0) return keyFacts ?? [];
  const { holdings, state } = await wallet.ledger.proveState(ids);
  return [...holdings.map((holding) => createReceiptCard(holding, wallet)), createProofNote(state)];
}

/** An issue and a new account name no receipt, so no facts follow an unknown outcome. */
function describeNextStep({ operations: [operation] }: RequestEntry): string {
  if (operation && "issue" in operation)
    return "Enter the ticket again with the same number, which is never issued twice.";
  if (operation && "rotate_key" in operation)
    return "Keep every recovery sheet until the facts below show which one is valid.";
  return operation && "open_account" in operation
    ? "Ask the farmer to tap “Start over”, and scan his new code."
    : "Check the facts below and your list of grain before you repeat it.";
}

function createOutcomeBanner(entry: RequestEntry) {
  const { state, acknowledgment, timeMs, refusalCode } = entry;
  const title = STATE_TEXTS[state];
  if (state === "committed") {
    const text = `The registry recorded it on ${formatLedgerTime(timeMs)}.`;
    return ui.createBanner("valid", `✓ ${title}`, text);
  }
  if (state === "pending" || state === "unknown") {
    const text =
      state === "pending"
        ? "The registry has not answered, so this may or may not have happened. Do not repeat it elsewhere. The wallet keeps asking, also after you close it and come back, and it cannot happen twice."
        : `The request has expired, and no operator proves whether it happened before that. ${describeNextStep(entry)}`;
    return ui.createBanner("warning", title, text);
  }
  const advice = entry.operations.some((operation) => "rotate_key" in operation)
    ? " Keep your old recovery sheet."
    : "";
  const cause = acknowledgment
    ? describeOutcome(acknowledgment.result.outcome, entry.operations[0])
    : refusalCode === "invalid_expiry"
      ? "It did not reach the registry in time, and can never happen now. You can start again."
      : `The operators refused it (${refusalCode}).`;
  return ui.createBanner(
    "invalid",
    `✗ ${title}`,
    `This request changed nothing. ${cause}${advice}`,
  );
}

/** Describes a request for a deal that has not committed. It says nothing about the deal. */
function describeDealRequest({ state, acknowledgment }: RequestEntry, review: DealReview): string {
  const request =
    state === "unknown"
      ? "No operator proves the outcome of this phone’s request."
      : review.status === "committed"
        ? "Another request completed it, so this phone’s request changed nothing."
        : acknowledgment
          ? `This phone’s request changed nothing. ${describeOutcome(acknowledgment.result.outcome)}`
          : "The operators did not accept this phone’s request.";
  const deadline = formatLedgerTime(review.file.deal.deadline_ms);
  return review.status === "open"
    ? `${request} The deal can still be completed until ${deadline}.`
    : request;
}

/** Any party can submit a deal, so only the state of the deal tells whether it has happened. */
async function proveDealFacts(wallet: Wallet, entry: RequestEntry, dealId: string) {
  const file = await wallet.store.readDeal(dealId);
  if (!file) throw new Error("This phone no longer has the file of the deal.");
  const review = await reviewDeal(wallet.ledger, file);
  const isCommitted = entry.state === "committed";
  return [
    !isCommitted && createDealBanner(review, wallet.identity?.account ?? 0),
    !isCommitted && ui.createText(describeDealRequest(entry, review)),
    ...createDealReceipts(wallet, review),
    createProofNote({ timestamp_ms: review.timeMs }),
  ];
}

function createOutcome(wallet: Wallet, entry: RequestEntry): ui.Content[] {
  const { dealId } = entry;
  if (dealId === undefined) {
    const facts = ui.createLoader("Checking the facts…", () => proveFacts(wallet, entry));
    return [createOutcomeBanner(entry), facts, ui.createLink("", "button", "Finish")];
  }
  return [
    entry.state === "committed" && createOutcomeBanner(entry),
    ui.createLoader("Checking the deal…", () => proveDealFacts(wallet, entry, dealId)),
    ui.createLink(`deal/${dealId}`, "button", "Continue with the deal"),
    ui.createLink("", "button secondary", "Finish"),
  ];
}

export function createRequestRow({ sequence, summary, state, timeMs, dealId }: RequestEntry) {
  const isUndecided = dealId !== undefined && state !== "committed" && state !== "pending";
  const stateText = isUndecided ? "Tap for the state of the deal" : STATE_TEXTS[state];
  return ui.createLink(
    `request/${sequence}`,
    "row",
    ui.createStrong(summary),
    ui.createNote(`${stateText} · ${formatLedgerTime(timeMs)}`),
  );
}

export async function showRequest(wallet: Wallet, sequence: string): Promise<void> {
  const stored = await wallet.store.readRequest(Number(sequence) || 0);
  if (!stored) {
    ui.openRoute("");
    return;
  }
  const outcomeArea = ui.createGroup();
  const resolveOutcome = async () => {
    const showPending = () => outcomeArea.replaceChildren(createOutcomeBanner(stored));
    const timer = setTimeout(showPending, PENDING_NOTICE_DELAY_MS);
    let entry = await resolveRequest(wallet, stored);
    while (entry.state === "pending" && outcomeArea.isConnected) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      entry = await resolveRequest(wallet, entry);
    }
    clearTimeout(timer);
    outcomeArea.replaceChildren();
    return createOutcome(wallet, entry);
  };
  ui.showScreen(
    stored.summary,
    "",
    outcomeArea,
    ui.createLoader("Asking the registry…", resolveOutcome),
    ui.createDetails("Request id", createElement("code", stored.request.id)),
  );
}

export async function showActivity({ store }: Wallet): Promise<void> {
  const rows = (await store.listRequests(MAX_LISTED_REQUESTS)).map(createRequestRow);
  const note = `${rows.length === 0 ? "No requests" : "The latest requests"} from this device.`;
  ui.showScreen("Activity", "", ui.createNote(note), ...rows);
}
