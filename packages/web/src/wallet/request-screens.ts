/** The outcome of a request, with the facts that proofs show now, and the list of past requests. */

import { type Acknowledgment, type Holding, formatAccountId } from "vidalia-client";

import { createElement } from "../dom.js";
import { findTarget } from "./deal-effects.js";
import { listDealReceipts } from "./deal-review.js";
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
const MAX_LISTED_REQUESTS = 200;
const STATE_TEXTS: Record<RequestEntry["state"], string> = {
  pending: "Outcome not known yet",
  unknown: "Outcome not known",
  committed: "Done",
  rejected: "Not done",
  refused: "Not done",
};

/** Stores `intent`, and opens the screen that sends it. */
export async function submitIntent(wallet: BoundWallet, intent: Intent): Promise<void> {
  ui.openRoute(`request/${(await recordRequest(wallet, intent)).sequence}`);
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

/** Returns the receipts that a commit has created, or else those that the request names. */
async function listAffectedReceipts({ store }: Wallet, entry: RequestEntry): Promise<bigint[]> {
  const file = entry.dealId === undefined ? undefined : await store.readDeal(entry.dealId);
  const operations = file?.deal.legs.flatMap((leg) => leg.operations) ?? entry.operations;
  const named = file
    ? listDealReceipts(file.deal)
    : operations.flatMap((operation) => findTarget(operation)?.id ?? []);
  if (entry.state !== "committed") return named;
  const { first_receipt } = (entry.acknowledgment as Acknowledgment).result;
  const createdCount = operations.reduce(
    (count, item) => count + ("split" in item ? item.split.quantities.length : +("issue" in item)),
    0,
  );
  // The ids of a deal's parts are in the results of its legs.
  if (file || createdCount === 0) return named;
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
  const ids = await listAffectedReceipts(wallet, entry);
  if (keyFacts || ids.length === 0) return keyFacts ?? [];
  const { holdings, state } = await wallet.ledger.proveState(ids);
  return [...holdings.map((holding) => createReceiptCard(holding, wallet)), createProofNote(state)];
}

/** An issue and a new account name no receipt, so no facts follow an unknown outcome. */
function describeNextStep({ operations: [operation] }: RequestEntry): string {
  if (operation && "issue" in operation)
    return "Enter the ticket again with the same number, which is never issued twice.";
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
  const cause = acknowledgment
    ? describeOutcome(acknowledgment.result.outcome)
    : refusalCode === "invalid_expiry"
      ? "It did not reach the registry in time, and can never happen now. You can start again."
      : `The operators refused it (${refusalCode}).`;
  return ui.createBanner("invalid", `✗ ${title}`, `This request changed nothing. ${cause}`);
}

export async function showRequest(wallet: Wallet, sequence: string): Promise<void> {
  const stored = await wallet.store.readRequest(Number(sequence) || 0);
  if (!stored) {
    ui.openRoute("");
    return;
  }
  const outcomeArea = ui.createGroup();
  const resolveOutcome = async () => {
    let entry = await resolveRequest(wallet, stored);
    while (entry.state === "pending" && outcomeArea.isConnected) {
      if (!outcomeArea.hasChildNodes()) outcomeArea.append(createOutcomeBanner(entry));
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
      entry = await resolveRequest(wallet, entry);
    }
    outcomeArea.replaceChildren();
    return [
      createOutcomeBanner(entry),
      ui.createLoader("Checking the facts…", () => proveFacts(wallet, entry)),
      entry.dealId && ui.createLink(`deal/${entry.dealId}`, "button", "Continue with the deal"),
      ui.createLink("", entry.dealId ? "button secondary" : "button", "Finish"),
    ];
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
  const rows = (await store.listRequests(MAX_LISTED_REQUESTS)).map(
    ({ sequence, summary, state, timeMs }) =>
      ui.createLink(
        `request/${sequence}`,
        "row",
        ui.createStrong(summary),
        ui.createNote(`${STATE_TEXTS[state]} · ${formatLedgerTime(timeMs)}`),
      ),
  );
  const note = `${rows.length === 0 ? "No requests" : "The latest requests"} from this device.`;
  ui.showScreen("Activity", "", ui.createNote(note), ...rows);
}
