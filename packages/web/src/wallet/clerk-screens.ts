/** A clerk opens accounts and issues scale tickets with a delegate's key. */

import { type Holding, formatAccountId, getCommodityName } from "vidalia-client";

import { createElement } from "../dom.js";
import { formatGrain, formatWeight, groupDigits, parseDecimal } from "../quantities.js";
import { findIssuedReceipts } from "../receipt-numbers.js";
import { findEnrolledAccount } from "./enrolments.js";
import { type BoundWallet, type Wallet, recordRequest, resolveRequest } from "./journal.js";
import { type Enrolment, parseEnrolmentCode } from "./keys.js";
import type { Ledger } from "./ledger.js";
import { createQrCode } from "./qr-codes.js";
import {
  createAccountCard,
  createProofNote,
  createReceiptCard,
  createRequestRow,
  openRequest,
  submitIntent,
} from "./request-screens.js";
import { createAccountInput, createInputScanner } from "./setup-screens.js";
import type { Identity, RequestEntry } from "./store.js";
import {
  type Ticket,
  buildIssue,
  getTicketGrain,
  listDifferences,
  parseTicketDate,
  parseTicketText,
} from "./tickets.js";
import * as ui from "./ui.js";
import { parseCheckedAccount } from "./wording.js";

/** Each attempt loses only to another receipt of the site. */
const MAX_ISSUE_ATTEMPTS = 10;
const COMMODITIES = [0, 4100].flatMap((first) =>
  Array.from({ length: 100 }, (_, offset) => first + offset).filter(
    (id) => !getCommodityName(id).startsWith("commodity"),
  ),
);
const UNITS = { bu: "bushels", lb: "pounds", cwt: "hundredweight", kg: "kilograms", t: "tonnes" };
/** The time zone in which each day starts first is this far ahead of UTC. */
const MAX_ZONE_OFFSET_MS = 14 * 3_600_000;

/** Returns why the delegate `key` cannot sign for the `proved` account. */
function findDelegateProblem(proved: Awaited<ReturnType<Ledger["proveAccount"]>>, key: string) {
  const { delegate } =
    proved.authority?.delegates.find((entry) => entry.delegate.key === key) ?? {};
  if (!delegate)
    return "The manager has not added this key to that account yet, or has removed it.";
  if ((delegate.expires_at_ms ?? Infinity) <= proved.state.timestamp_ms)
    return "This key has expired. Ask the manager to add it again.";
  return delegate.approvals > 1
    ? "This key needs a second approval, which only the command line can give."
    : undefined;
}

async function bindWarehouse({ ledger, store }: Wallet, identity: Identity, account: number) {
  const proved = await ledger.proveAccount(account);
  const site = await ledger.findWarehouseSite(account, proved);
  if (!site) throw new RangeError(`${formatAccountId(account)} is not the account of a warehouse.`);
  const problem = findDelegateProblem(proved, identity.publicKey);
  if (problem) throw new Error(problem);
  await store.writeIdentity(
    { ...identity, account, site: { id: site.id, name: site.name } },
    identity,
  );
  ui.openRoute("");
}

export function showClerkSetup(wallet: Wallet, identity: Identity): void {
  const input = createAccountInput();
  const command = `vidalia delegate add --registry registry.json --key warehouse.key --delegate-key ${identity.publicKey} --operations issue,open-account`;
  ui.showScreen(
    "Set up a clerk’s device",
    undefined,
    ui.createCard(
      ui.createHeading("1. Give this key to your manager"),
      createQrCode(identity.publicKey, "delegate key"),
      ui.createCopyField("Delegate key", identity.publicKey),
      ui.createDetails("The manager’s command", createElement("code", command)),
    ),
    ui.createCard(
      ui.createHeading("2. Enter the warehouse’s account"),
      ui.createForm(
        "Check my key",
        () => bindWarehouse(wallet, identity, parseCheckedAccount(input.value)),
        ui.createField("Warehouse account", input),
      ),
    ),
    ui.createLink("remove", "link", "Start over"),
  );
}

export function showClerkHome({ identity, ledger, signer }: BoundWallet): void {
  const checkKey = async () => {
    const problem = findDelegateProblem(
      await ledger.proveAccount(signer.account),
      signer.publicKey,
    );
    return [problem && ui.createBanner("warning", "This device cannot sign", problem)];
  };
  ui.showScreen(
    identity.site?.name ?? "",
    undefined,
    ui.createLink("ticket", "button", "Issue a scale ticket"),
    ui.createLink("enrol", "button", "Open an account"),
    ui.createLink("activity", "button secondary", "Activity"),
    ui.createLoader("Checking this device’s key…", checkKey),
    ui.createDetails(
      "This device",
      ui.createCopyField("Delegate key", identity.publicKey),
      ui.createLink("remove", "link", "Remove the key from this device"),
    ),
  );
}

async function openAccount(wallet: BoundWallet, enrolment: Enrolment): Promise<void> {
  const search = await findEnrolledAccount(wallet.ledger, wallet.signer.account, enrolment);
  // With the time 0, a code that this device has used before leads to its first request.
  const intent = {
    summary: "New account",
    operations: [{ open_account: enrolment.keys }],
    reviewedAtMs: search.isComplete ? search.timeMs : 0n,
  };
  if (search.account !== undefined) {
    const banner = ui.createBanner(
      "neutral",
      "This farmer has an account",
      "No second one was opened.",
    );
    ui.showScreen("Repeated enrolment", "", banner, createAccountCard(search.account));
  } else if (search.isComplete) await submitIntent(wallet, intent);
  else {
    const advice =
      "The wallet cannot tell whether another device has opened an account for it. Ask the farmer whether he was given a number.";
    ui.showScreen(
      "Open an account",
      "",
      ui.createBanner("warning", "This code is old", advice),
      ui.createConfirmation("He has none: open it", () => submitIntent(wallet, intent)),
    );
  }
}

export function showAccountOpening(wallet: BoundWallet, code: string): void {
  const input = ui.createInput({ value: code && `enrol/${code}` });
  const reviewCode = () => {
    const groupKey = wallet.ledger.client.registry.group_public_key;
    const enrolment = parseEnrolmentCode(input.value, groupKey);
    ui.showReview(
      "Open an account for this farmer?",
      ui.createText("The code is valid. The account will have only the farmer’s own keys."),
      ui.createConfirmation("Open the account", () => openAccount(wallet, enrolment)),
    );
  };
  ui.showScreen(
    "Open an account",
    "",
    ui.createText("Scan the code on the farmer’s phone, or paste the link that he sent."),
    ui.createForm(
      "Review",
      reviewCode,
      createInputScanner(input, true),
      ui.createField("Enrolment link", input),
    ),
  );
}

/** The receipts that a ticket may repeat. */
interface Repetition {
  readonly title: string;
  readonly content: ui.Content[];
  /** Present if the numbers are only similar, so that the clerk decides. */
  readonly similarIds?: bigint[];
}

/**
 * Returns the issue of `ticket` with the site's next serial, or the receipts that have its number.
 * The clerk has confirmed that the receipts `distinctIds` are of other tickets.
 */
async function checkTicket(wallet: BoundWallet, ticket: Ticket, distinctIds: readonly bigint[]) {
  const [{ ledger }, site] = [wallet, wallet.identity.site?.id ?? 0];
  const { state } = await ledger.proveState();
  const found = await findIssuedReceipts(ledger.client, site, ticket.number, state);
  const createContent = (banner: HTMLElement, holdings: Holding[]) => [
    banner,
    ...holdings.map((holding) => createReceiptCard(holding, wallet)),
    createProofNote(state),
  ];
  const [issued] = found.holdings;
  if (issued) {
    const differences = listDifferences(ticket, issued).join(", ");
    const banner = differences
      ? ui.createBanner(
          "invalid",
          "This number was issued with other content",
          `Nothing was issued now. It differs in: ${differences}. Use a new number only for other grain.`,
        )
      : ui.createBanner("neutral", "This ticket was already issued", "It was not issued again.");
    return { title: "Repeated ticket", content: createContent(banner, found.holdings) };
  }
  const similarIds = found.similarHoldings.map(({ receipt }) => receipt.id);
  if (similarIds.some((id) => !distinctIds.includes(id))) {
    const banner = ui.createBanner(
      "warning",
      "This number was issued in another spelling",
      "Nothing was issued now. Continue only if your ticket is for other grain than this.",
    );
    const content = createContent(banner, found.similarHoldings);
    return { title: "Is this the same ticket?", content, similarIds };
  }
  if (ticket.holder >= state.accounts.size)
    throw new RangeError("The registry has no such account.");
  const today = new Date(Number(state.timestamp_ms) + MAX_ZONE_OFFSET_MS)
    .toISOString()
    .slice(0, 10);
  if (ticket.date > today) throw new RangeError("The date is in the future.");
  const operations = [buildIssue(ticket, site, found.nextSerial)];
  return { operations, reviewedAtMs: state.timestamp_ms };
}

function showRepetition(wallet: BoundWallet, ticket: Ticket, repetition: Repetition): void {
  const { title, content, similarIds } = repetition;
  const question =
    similarIds &&
    ui.createConfirmation("It is another ticket", () => reviewTicket(wallet, ticket, similarIds));
  ui.showOverlay(title, "Back to the form", ...content, question);
}

/** Signs another request only after a proved `wrong_serial`, and after a new search for the number. */
async function issueTicket(
  wallet: BoundWallet,
  ticket: Ticket,
  summary: string,
  distinctIds: readonly bigint[],
): Promise<RequestEntry | Repetition> {
  for (let attempt = 1; ; attempt++) {
    const planned = await checkTicket(wallet, ticket, distinctIds);
    if (!planned.operations) return planned;
    const entry = await resolveRequest(
      wallet,
      await recordRequest(wallet, { ...planned, summary }),
    );
    if (entry.acknowledgment?.result.outcome !== "wrong_serial" || attempt === MAX_ISSUE_ATTEMPTS)
      return entry;
  }
}

/** If the clerk has left the review meanwhile, the result is a notice, so that his next form stays. */
async function confirmTicket(...parameters: Parameters<typeof issueTicket>): Promise<void> {
  const [[wallet, ticket, summary], screen] = [parameters, ui.getScreen()];
  try {
    const result = await issueTicket(...parameters);
    if ("sequence" in result) {
      if (screen.isConnected) openRequest(result);
      else ui.showNotice(createRequestRow(result));
    } else if (screen.isConnected) showRepetition(wallet, ticket, result);
    else ui.showNotice(ui.createStrong(summary), ...result.content);
  } catch (error) {
    if (screen.isConnected) throw error;
    ui.showNotice(ui.createStrong(summary), ui.createErrorBanner(error));
  }
}

async function reviewTicket(wallet: BoundWallet, ticket: Ticket, distinctIds: bigint[] = []) {
  const [grain, screen] = [getTicketGrain(ticket), ui.getScreen()];
  const planned = await checkTicket(wallet, ticket, distinctIds);
  if (!screen.isConnected) return;
  if (!planned.operations) {
    showRepetition(wallet, ticket, planned);
    return;
  }
  const object = `${formatGrain(grain)} to ${formatAccountId(ticket.holder)}`;
  const summary = `Issue of ${object}, ticket ${ticket.number}`;
  ui.showReview(
    `Issue ${object}?`,
    ui.createCard(
      ui.createFacts([
        ["Ticket number", ticket.number],
        ["Grade", ticket.grade],
        ["Net amount", `${groupDigits(ticket.amount)} ${ticket.unit}`],
        ["Exact weight", formatWeight(grain)],
        ["Date", ticket.date],
      ]),
    ),
    ui.createBanner("warning", "Before you confirm", "A receipt is public, and cannot be edited."),
    ui.createConfirmation("Confirm", () => confirmTicket(wallet, ticket, summary, distinctIds)),
  );
}

export async function showTicketForm(wallet: BoundWallet): Promise<void> {
  // A reload just after a confirmation returns to this form.
  const [lastRequest] = await wallet.store.listRequests(1);
  const [number, holder, grade] = [ui.createInput(), createAccountInput(), ui.createInput()];
  const commodity = ui.createSelect(COMMODITIES.map((id) => [String(id), getCommodityName(id)]));
  const [amount, unit] = [
    ui.createInput({ inputMode: "decimal" }),
    ui.createSelect(Object.entries(UNITS)),
  ];
  const date = ui.createInput({ type: "date", value: new Date().toLocaleDateString("sv") });
  const readTicket = (): Ticket => {
    return {
      number: parseTicketText(number.value, "ticket number"),
      holder: parseCheckedAccount(holder.value),
      commodity: Number(commodity.value),
      grade: parseTicketText(grade.value, "grade"),
      amount: parseDecimal(amount.value, unit.value),
      unit: unit.value,
      date: parseTicketDate(date.value),
    };
  };
  const createPair = (...fields: HTMLElement[]) => ui.createStyled("div", "fields", ...fields);
  ui.showScreen(
    "Issue a scale ticket",
    "",
    lastRequest && ui.createGroup(ui.createNote("Last request"), createRequestRow(lastRequest)),
    ui.createForm(
      "Review",
      () => reviewTicket(wallet, readTicket()),
      ui.createField("Farmer’s account", holder),
      createInputScanner(holder),
      createPair(ui.createField("Ticket number", number), ui.createField("Date", date)),
      createPair(ui.createField("Grain", commodity), ui.createField("Grade", grade)),
      createPair(ui.createField("Net amount", amount), ui.createField("Unit", unit)),
    ),
  );
}
