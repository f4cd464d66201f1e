/** A farmer's grain, and the sale, pledge, split and release of one receipt. */

import {
  type Holding,
  LEDGER_ACCOUNT,
  type Operation,
  encodeExtension,
  formatAccountId,
  listHoldings,
} from "vidalia-client";

import { getGrain, getReceiptNumber, listTerms } from "../descriptions.js";
import { createElement } from "../dom.js";
import {
  type Amount,
  type Grain,
  convertDecimal,
  findUnitAmount,
  formatGrain,
  formatWeight,
  listTotals,
  parseDecimal,
  selectDisplayUnit,
} from "../quantities.js";
import { parseInteger } from "../typed-ids.js";
import { listDealReceipts, reviewDeal } from "./deal-review.js";
import type { BoundWallet } from "./journal.js";
import { loadOrders } from "./orders.js";
import { createProofNote, createReceiptCard, submitIntent } from "./request-screens.js";
import { createAccountInput, createForeignKeyBanner, createInputScanner } from "./setup-screens.js";
import * as ui from "./ui.js";
import {
  describeStanding,
  formatHolding,
  formatLedgerTime,
  parseCheckedAccount,
} from "./wording.js";

const PAGE_ROW_COUNT = 100;
const ACTIONS = {
  sell: {
    verb: "Sell",
    noun: "Sale",
    party: "Buyer",
    warning:
      "This is final, and the registry moves no money. Confirm only if you have been paid or trust the buyer. To be paid first, ask the buyer for a deal file.",
  },
  pledge: {
    verb: "Pledge",
    noun: "Pledge",
    party: "Lender",
    warning:
      "Until the lender releases this grain, you cannot sell it, and the lender can take it at any time.",
  },
  split: {
    verb: "Split",
    noun: "Split",
    party: undefined,
    warning: "You get two receipts instead of this one. They cannot be joined again.",
  },
};
type ActionName = keyof typeof ACTIONS;

function createReceiptRow(holding: Holding, account: number): HTMLElement {
  const { receipt, terms, site } = holding;
  const isFree = receipt.pledgee === null;
  return ui.createLink(
    `receipt/${receipt.id}`,
    "row",
    ui.createStrong(formatHolding(holding)),
    ui.createNote(
      createElement("bdi", getReceiptNumber(terms) ?? `Registry id ${receipt.id}`),
      " · ",
      createElement("bdi", site.name),
    ),
    !isFree && ui.createStyled("span", "tag unproved", describeStanding(receipt, account)),
    !site.limits.is_active && ui.createStyled("span", "tag unproved", "Warehouse suspended"),
  );
}

function createReceiptList(holdings: readonly Holding[], account: number): HTMLElement {
  const rows = holdings.slice(0, PAGE_ROW_COUNT).map((item) => createReceiptRow(item, account));
  const rest = holdings.slice(PAGE_ROW_COUNT);
  const showRest = () => more.replaceWith(createReceiptList(rest, account));
  const more: HTMLElement = ui.createButton(`Show more (${rest.length} left)`, showRest, "link");
  return ui.createGroup(...rows, rest.length > 0 && more);
}

function createTotals(held: readonly Holding[]): HTMLElement {
  const sumHoldings = (holdings: readonly Holding[]) =>
    listTotals(holdings.map(({ receipt, terms }) => getGrain(receipt, terms)));
  const bound = sumHoldings(held.filter(({ receipt }) => receipt.pledgee !== null));
  const rows = sumHoldings(held).map(({ commodity, name, bushels, weight }) => {
    const part = bound.find((total) => total.commodity === commodity);
    return ui.createStyled(
      "div",
      "total",
      createElement("span", name),
      ui.createStrong(bushels ?? weight),
      part && ui.createNote(`${part.bushels ?? part.weight} of it pledged or locked`),
    );
  });
  const advice = "You hold no grain. Show your account at the scale, and it appears here.";
  return ui.createCard(...(rows.length > 0 ? rows : [ui.createText(advice)]));
}

async function loadGrain(wallet: BoundWallet): Promise<ui.Content[]> {
  const { ledger, signer } = wallet;
  const [{ account }, { period }] = [signer, await ledger.proveState()];
  const [portfolio, { leaf }] = await Promise.all([
    ledger.client.fetchPortfolio(account, { period }),
    ledger.client.fetchAccountProof(account, { period }),
  ]);
  const holdings = listHoldings(portfolio).reverse();
  const orders = await loadOrders(
    wallet,
    holdings.map(({ receipt }) => receipt.id),
    period,
  );
  const held = holdings.filter(({ receipt }) => receipt.holder === account);
  const others = holdings.filter(({ receipt }) => receipt.holder !== account);
  return [
    leaf.key !== signer.publicKey && createForeignKeyBanner(),
    createTotals(held),
    ...orders,
    held.length > 0 && ui.createHeading("Your receipts"),
    createReceiptList(held, account),
    others.length > 0 && ui.createHeading("Others’ grain"),
    createReceiptList(others, account),
    createProofNote(portfolio.receipts.state),
    ui.createButton("Refresh", () => ui.openRoute(""), "button secondary"),
  ];
}

export function showGrain(wallet: BoundWallet): void {
  const menu = ui.createStyled(
    "nav",
    "",
    ui.createLink("deals", "button secondary", "Deals"),
    ui.createLink("activity", "button secondary", "Activity"),
    ui.createLink("account", "button secondary", "Account"),
  );
  const grain = ui.createLoader("Checking your grain…", () => loadGrain(wallet));
  ui.showScreen("My grain", undefined, menu, grain);
}

async function proveReceipt({ ledger }: BoundWallet, id: string) {
  const { holdings, state } = await ledger.proveState([parseInteger(id)]);
  return { holding: holdings[0] as Holding, state };
}

function isFree({ receipt }: Holding, account: number): boolean {
  return receipt.status === "active" && receipt.holder === account && receipt.pledgee === null;
}

function reviewRelease(wallet: BoundWallet, holding: Holding, reviewedAtMs: bigint): void {
  const { id, version, holder } = holding.receipt;
  const summary = `Release of ${formatHolding(holding)} to ${formatAccountId(holder)}`;
  const intent = { summary, operations: [{ release: { receipt: { id, version } } }], reviewedAtMs };
  ui.showReview(
    "Release this pledge?",
    createReceiptCard(holding, wallet),
    ui.createBanner("warning", "Before you confirm", "This grain will no longer secure your loan."),
    ui.createConfirmation("Confirm", () => submitIntent(wallet, intent)),
  );
}

/** Returns the deadline of the stored deal for which the account has locked the receipt `id`. */
async function loadLockDeadline(
  { ledger, store, signer }: BoundWallet,
  id: bigint,
  timeMs: bigint,
) {
  const files = (await store.listDeals()).filter(
    ({ deal }) => deal.deadline_ms > timeMs && listDealReceipts(deal).includes(id),
  );
  const reviews = await Promise.all(files.map((file) => reviewDeal(ledger, file)));
  const { deal } =
    reviews.find(({ standings }) => standings.get(signer.account) === "locked")?.file ?? {};
  return [deal && ui.createText(`It is locked until ${formatLedgerTime(deal.deadline_ms)}.`)];
}

export function showReceipt(wallet: BoundWallet, id: string): void {
  const loadReceipt = async () => {
    const [{ holding, state }, { account }] = [await proveReceipt(wallet, id), wallet.signer];
    const actions = Object.entries(ACTIONS).map(([name, { verb }]) =>
      ui.createLink(`${name}/${id}`, "button", verb),
    );
    return [
      createReceiptCard(holding, wallet),
      holding.receipt.pledgee === LEDGER_ACCOUNT &&
        ui.createLoader("Checking the lock…", () =>
          loadLockDeadline(wallet, holding.receipt.id, state.timestamp_ms),
        ),
      isFree(holding, account) && ui.createStyled("nav", "", ...actions),
      holding.receipt.pledgee === account &&
        ui.createButton("Release", () => reviewRelease(wallet, holding, state.timestamp_ms)),
      ui.createDetails("Terms at issue", ui.createFacts(listTerms(holding.terms))),
      createProofNote(state),
    ];
  };
  ui.showScreen("Receipt", "", ui.createLoader("Checking the receipt…", loadReceipt));
}

/** Returns the stored quantity of the typed part of `grain`. An empty text is all of it. */
function parsePart(text: string, grain: Grain): bigint {
  if (text.trim() === "") return grain.quantity;
  const unit = selectDisplayUnit(grain);
  const unitAmount = findUnitAmount(unit, grain.commodity) as Amount;
  const quantity = convertDecimal(parseDecimal(text, unit), unitAmount, grain.unit);
  // The shown amount of the whole receipt is rounded.
  const formatRounded = (amount: Grain) => formatGrain(amount).replace(/^about /, "");
  if (formatRounded({ ...grain, quantity }) === formatRounded(grain)) return grain.quantity;
  if (quantity > grain.quantity)
    throw new RangeError(`This receipt has only ${formatGrain(grain)}.`);
  return quantity;
}

/** A part is split off and assigned in one request. `to` is absent for a plain split. */
function buildOperations(name: ActionName, { receipt }: Holding, quantity: bigint, to?: number) {
  const target = { id: receipt.id, version: receipt.version };
  const split = { split: { receipt: target, quantities: [quantity, receipt.quantity - quantity] } };
  const isWhole = quantity === receipt.quantity;
  if (to === undefined) {
    if (isWhole) throw new RangeError("Enter less than the whole receipt.");
    return [split];
  }
  const [whole, part] = [
    { receipt: target, to },
    { index: 0, to },
  ];
  const operations: Operation[] = isWhole
    ? [name === "sell" ? { transfer: whole } : { pledge: whole }]
    : [split, encodeExtension(name === "sell" ? { transfer_part: part } : { pledge_part: part })];
  return operations;
}

function describeUnfreeReceipt({ receipt }: Holding, account: number): string {
  return `You cannot change this receipt now. ${describeStanding(receipt, account)}.`;
}

async function proveFreeReceipt(wallet: BoundWallet, id: string) {
  const [proved, { account }] = [await proveReceipt(wallet, id), wallet.signer];
  if (isFree(proved.holding, account)) return proved;
  throw new Error(describeUnfreeReceipt(proved.holding, account));
}

async function reviewAction(wallet: BoundWallet, name: ActionName, id: string, texts: string[]) {
  const [{ verb, noun, party, warning }, [amountText = "", accountText = ""]] = [
    ACTIONS[name],
    texts,
  ];
  const to = party ? parseCheckedAccount(accountText) : undefined;
  if (to === wallet.signer.account) throw new RangeError("That is your own account.");
  const screen = ui.getScreen();
  const { holding, state } = await proveFreeReceipt(wallet, id);
  if (!screen.isConnected) return;
  if ((to ?? 0) >= state.accounts.size) throw new RangeError("The registry has no such account.");
  const grain = getGrain(holding.receipt, holding.terms);
  const part = { ...grain, quantity: parsePart(amountText, grain) };
  const rest = { ...grain, quantity: grain.quantity - part.quantity };
  const object =
    to === undefined
      ? `${formatGrain(part)} from ${formatGrain(grain)}`
      : `${formatGrain(part)} to ${formatAccountId(to)}`;
  const operations = buildOperations(name, holding, part.quantity, to);
  const intent = { summary: `${noun} of ${object}`, operations, reviewedAtMs: state.timestamp_ms };
  ui.showReview(
    `${verb} ${object}?`,
    ui.createCard(
      ui.createFacts([
        party !== undefined && [party, formatAccountId(to ?? 0)],
        ["Exact weight", formatWeight(part)],
        ["From ticket", getReceiptNumber(holding.terms) ?? `Registry id ${id}`],
        ["Rest of the receipt", rest.quantity > 0n ? `${formatGrain(rest)}, stays yours` : "None"],
      ]),
    ),
    ui.createBanner("warning", "Before you confirm", warning),
    ui.createConfirmation("Confirm", () => submitIntent(wallet, intent)),
  );
}

export function showAction(wallet: BoundWallet, name: ActionName, id: string): void {
  const { verb, party } = ACTIONS[name];
  const loadForm = async () => {
    const { holding } = await proveReceipt(wallet, id);
    if (!isFree(holding, wallet.signer.account))
      return [ui.createText(describeUnfreeReceipt(holding, wallet.signer.account))];
    const unit = selectDisplayUnit(getGrain(holding.receipt, holding.terms));
    const amount = ui.createInput({ inputMode: "decimal", placeholder: party ? "All of it" : "" });
    const account = createAccountInput();
    const form = ui.createForm(
      "Review",
      () => reviewAction(wallet, name, id, [amount.value, account.value]),
      ui.createField(`Amount in ${unit.replace("bu", "bushels")}`, amount),
      party && ui.createField(`${party}’s account`, account),
      party && createInputScanner(account),
    );
    return [ui.createText(`This receipt has ${formatHolding(holding)}.`), form];
  };
  ui.showScreen(
    `${verb} grain`,
    `receipt/${id}`,
    ui.createLoader("Checking the receipt…", loadForm),
  );
}
