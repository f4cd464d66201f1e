/** Opens, reviews, signs, completes and withdraws the file of a deal. */

import {
  type DealFile,
  type Extension,
  type Operation,
  VerifyError,
  checkDealFile,
  computeDealId,
  decodeLegExtension,
  encodeExtension,
  formatAccountId,
  formatJson,
  parseDealFile,
  signDeal,
} from "vidalia-client";

import { type Row, getGrain, getReceiptNumber, listTerms } from "../descriptions.js";
import { createElement, readFile, saveFile } from "../dom.js";
import { formatGrain, formatWeight } from "../quantities.js";
import { type Effect, findTarget, listSteps, resolvePart } from "./deal-effects.js";
import { type DealReview, mergeSignatures, reviewDeal } from "./deal-review.js";
import {
  createDealBanner,
  describeDeal,
  isBlockedPermanently,
  isLockMissing,
} from "./deal-status.js";
import type { BoundWallet } from "./journal.js";
import type { ProvedState } from "./ledger.js";
import { createDealReceipts, createProofNote, submitIntent } from "./request-screens.js";
import { createForeignKeyBanner } from "./setup-screens.js";
import * as ui from "./ui.js";
import { formatHolding, formatLedgerTime, formatWho } from "./wording.js";

/** Fits a deal of the largest request, in indented JSON. */
const MAX_FILE_BYTES = 256 * 1024;
const STANDING_TEXTS = { unsigned: "Has not signed", signed: "Has signed", locked: "Has locked" };

function isAct(operation: Operation): boolean {
  return "governance" in operation && "act" in (decodeLegExtension(operation.governance) ?? {});
}

async function openDeal({ ledger, store }: BoundWallet, text: string): Promise<void> {
  const registryId = await ledger.client.fetchRegistryId();
  let file: DealFile;
  try {
    file = parseDealFile(text);
    checkDealFile(file, registryId);
    if (file.deal.legs.some((leg) => leg.operations.some(isAct)))
      throw new VerifyError("malformed", "it is an act of the registrar");
  } catch (cause) {
    if (!(cause instanceof VerifyError)) throw cause;
    const problem =
      cause.code === "invalid_signature"
        ? "This file was changed after somebody signed it."
        : "This is not a deal file that this wallet can review.";
    throw new Error(`${problem} Ask for a new one. (${cause.message})`, { cause });
  }
  const id = computeDealId(file.deal);
  await store.updateDeal(id, (stored) => mergeSignatures(file, stored));
  ui.openRoute(`deal/${id}`);
}

/** Returns the state of a deal that this phone has signed, as of `timeMs` or later. */
async function fetchDealSummary({ ledger, signer }: BoundWallet, file: DealFile, timeMs: bigint) {
  if (file.deal.deadline_ms <= timeMs) return "The deadline has passed";
  return describeDeal(await reviewDeal(ledger, file), signer.account)[0];
}

export async function showDeals(wallet: BoundWallet): Promise<void> {
  const files = await wallet.store.listDeals();
  files.sort((left, right) => Number(right.deal.valid_from_ms - left.deal.valid_from_ms));
  let proof: Promise<ProvedState> | undefined;
  const createSummary = (file: DealFile) => {
    const { signer, ledger } = wallet;
    if (!file.signatures.some(({ key }) => key === signer.publicKey))
      return ui.createNote("Not signed on this phone");
    const note = ui.createNote("Signed on this phone; tap for its state");
    // After a failure, the note stays, and the deal's screen names the cause.
    void (proof ??= ledger.proveState())
      .then(({ state }) => fetchDealSummary(wallet, file, state.timestamp_ms))
      .then(
        (text) => (note.textContent = text),
        () => undefined,
      );
    return note;
  };
  const rows = files.map((file) => {
    const { deal } = file;
    const others = new Set(deal.legs.map(({ account }) => account));
    others.delete(wallet.signer.account);
    const title =
      others.size > 0 ? `With ${[...others].map(formatAccountId).join(", ")}` : "Only you sign";
    const deadline = ui.createNote(`Deadline ${formatLedgerTime(deal.deadline_ms)}`);
    return ui.createLink(
      `deal/${computeDealId(deal)}`,
      "row",
      ui.createStrong(title),
      createSummary(file),
      deadline,
    );
  });
  const text = Object.assign(document.createElement("textarea"), { spellcheck: false });
  ui.showScreen(
    "Deals",
    "",
    ui.createText(
      "In a deal, everybody’s part happens at once or not at all. The buyer or the bank sends you its file.",
    ),
    ui.createFileButton("Open a deal file", "", async (file) =>
      openDeal(wallet, await readFile(file, MAX_FILE_BYTES)),
    ),
    ui.createDetails(
      "Paste its text instead",
      ui.createForm("Open", () => openDeal(wallet, text.value), ui.createField("Deal text", text)),
    ),
    ...rows,
  );
}

function describeEffect(effect: Effect, party: number, ownAccount: number): string {
  const grain = formatGrain(getGrain(effect, { text: effect.terms }));
  const isGiven = effect.from === party;
  const other = isGiven ? effect.to : effect.from;
  if (other === null) return `${grain}, whose receipt is cancelled`;
  const direction = `${isGiven ? "to" : "from"} ${formatWho(other, ownAccount)}`;
  if (effect.right === "pledge") return `A pledge of ${grain}, ${direction}`;
  if (effect.right === "release") return `The release of a pledge of ${grain}, ${direction}`;
  const pledge =
    effect.pledgee === null
      ? ""
      : `; it is then pledged to ${formatWho(effect.pledgee, ownAccount)}`;
  return `Ownership of ${grain}, ${direction}${pledge}`;
}

function createEffectRow(effect: Effect, party: number, review: DealReview, ownAccount: number) {
  const terms = { text: effect.terms };
  const site = review.holdings.find((holding) => holding.site.id === effect.site)?.site;
  const origin =
    effect.receipt === null
      ? "new receipt"
      : `${effect.part === null ? "" : "part of "}registry id ${effect.receipt}`;
  const details = [
    getReceiptNumber(terms),
    new Map(listTerms(terms)).get("grade"),
    site?.name ?? `Site ${effect.site}`,
    formatWeight(effect),
    origin,
  ].flatMap((text) => (text ? [" · ", createElement("bdi", text)] : []));
  return ui.createStyled(
    "div",
    "effect",
    ui.createStrong(describeEffect(effect, party, ownAccount)),
    ui.createNote(...details.slice(1)),
    site?.limits.is_active === false &&
      ui.createStyled("span", "tag unproved", "Warehouse suspended"),
  );
}

function createPartyCard(party: number, review: DealReview, ownAccount: number): HTMLElement {
  const [standing, isOwn] = [review.standings.get(party), party === ownAccount];
  const given = review.effects.filter(({ from }) => from === party);
  const received = review.effects.filter(({ from, to }) => to === party && from !== party);
  const createList = (verb: string, effects: Effect[]) =>
    effects.length === 0 && !isOwn
      ? []
      : [
          createElement("h3", isOwn ? `You ${verb}` : `${formatAccountId(party)} ${verb}s`),
          ...effects.map((effect) => createEffectRow(effect, party, review, ownAccount)),
          effects.length === 0 && ui.createStyled("p", "effect note", "Nothing in the registry."),
        ];
  const isConfirmer = !isOwn && given.length + received.length === 0;
  return ui.createCard(
    isConfirmer && createElement("h3", `${formatAccountId(party)} only confirms`),
    ...createList("give", given),
    ...createList("get", received),
    !isOwn &&
      ui.createStyled("p", "standing", standing ? STANDING_TEXTS[standing] : "Need not sign"),
  );
}

/** Returns what `operation` does that no effect shows. */
function describeExtra(operation: Operation, who: string): ui.Content {
  if ("split" in operation) {
    const { receipt, quantities } = operation.split;
    return ui.createText(`Registry id ${receipt.id} is split into ${quantities.length} receipts.`);
  }
  if ("open_account" in operation) return ui.createText(`A new account is opened by ${who}.`);
  const extension = "governance" in operation && decodeLegExtension(operation.governance);
  if (!extension || !("reference" in extension)) return false;
  return ui.createFacts([["Loan reference", extension.reference]]);
}

/** Effects are net changes. They omit a lock or a new pledge of a receipt that ends as it began. */
function listCommitments({ file: { deal }, holdings }: DealReview, ownAccount: number): Row[] {
  const operations = deal.legs.flatMap((leg) => (leg.account === ownAccount ? leg.operations : []));
  const lenders = operations
    .map((operation) => resolvePart(operation).operation)
    .flatMap((operation) => ("pledge" in operation ? operation.pledge.to : []));
  return holdings.flatMap((holding) => {
    const { id, holder, pledgee } = holding.receipt;
    const [name, rows] = [`${formatHolding(holding)}, registry id ${id}`, new Array<Row>()];
    const isNamed = operations.some((operation) => findTarget(operation)?.id === id);
    if (
      isNamed &&
      deal.locking_accounts.includes(ownAccount) &&
      [holder, pledgee].includes(ownAccount)
    )
      rows.push(["You lock", name]);
    if (isNamed && holder === ownAccount && pledgee !== null && lenders.includes(pledgee)) {
      const lender = formatAccountId(pledgee);
      rows.push([
        "Pledge replaced",
        `${name}. Your new pledge to ${lender} may secure another loan.`,
      ]);
    }
    return rows;
  });
}

function createConditions(review: DealReview, ownAccount: number) {
  const [{ deal }, { standings }] = [review.file, review];
  const signerNames = [...standings.keys()].filter((account) => account !== ownAccount);
  const isLocking = deal.locking_accounts.includes(ownAccount);
  const commitment = isLocking
    ? "Your signature locks your receipts in this deal. Until the deadline you can neither withdraw nor use them."
    : "After you sign, anybody with the file can complete the deal until the deadline, unless you withdraw first.";
  return ui.createCard(
    ui.createHeading("Conditions"),
    ui.createFacts([
      ["Deadline", formatLedgerTime(deal.deadline_ms)],
      ["Others who must sign", signerNames.map(formatAccountId).join(", ") || "Nobody"],
      ...listCommitments(review, ownAccount),
    ]),
    ...listSteps(deal).map(
      ({ operation, account }) =>
        operation && describeExtra(operation, formatWho(account, ownAccount)),
    ),
    standings.has(ownAccount) && ui.createText(commitment),
    ui.createText(
      "The registry moves no money. If you expect a payment, check that a bank you trust is among those who must sign.",
    ),
  );
}

function createActions(wallet: BoundWallet, review: DealReview): ui.Content[] {
  const [{ file, standings }, { signer, store }] = [review, wallet];
  const [{ deal, signatures }, { account }] = [file, signer];
  const [dealId, standing] = [computeDealId(deal), standings.get(account)];
  const submitExtension = (summary: string, extension: Extension) => {
    const operations = [encodeExtension(extension)];
    return submitIntent(wallet, { summary, operations, reviewedAtMs: review.timeMs, dealId });
  };
  const isLocking = deal.locking_accounts.includes(account);
  const addSignature = async () => {
    // A lock is public, so it must not reveal the signatures of other parties.
    const own = await signDeal({ ...file, signatures: [] }, signer);
    await store.updateDeal(dealId, (stored) => mergeSignatures(own, stored));
    if (!isLocking) {
      ui.openRoute(`deal/${dealId}`);
      return;
    }
    const lock_deal = { signatures: own.signatures, deal, account };
    await submitExtension("Lock of your receipts for a deal", { lock_deal });
  };
  const withdrawDeal = () => submitExtension("Withdrawal from a deal", { withdraw_deal: deal });
  const withdrawal =
    standing === "signed" && ui.createConfirmation("Withdraw", withdrawDeal, "button secondary");
  // A deal that is blocked now can open again, with the signature.
  if (review.status !== "open")
    return [review.status === "blocked" && !isBlockedPermanently(review) && withdrawal];
  if (standing === undefined) return [ui.createNote("This deal does not need your signature.")];
  if (review.keys.get(account) !== signer.publicKey) return [createForeignKeyBanner()];
  if (standing === "unsigned" || isLockMissing(review, account))
    return [ui.createConfirmation(isLocking ? "Sign and lock" : "Sign", addSignature), withdrawal];
  const completeDeal = () =>
    submitExtension("Completion of a deal", { submit_deal: { signatures, deal } });
  const saveDeal = () => saveFile(`deal-${dealId.slice(0, 8)}.json`, formatJson(file));
  const isComplete = ![...standings.values()].includes("unsigned");
  return [
    isComplete && ui.createConfirmation("Complete the deal", completeDeal),
    ui.createButton("Save the signed file", saveDeal, isComplete ? "button secondary" : "button"),
    ui.createDetails("Copy its text instead", ui.createCopyField("Signed deal", formatJson(file))),
    withdrawal,
  ];
}

export async function showDeal(wallet: BoundWallet, id: string): Promise<void> {
  const [stored, { account }] = [await wallet.store.readDeal(id), wallet.signer];
  if (!stored) {
    ui.openRoute("deals");
    return;
  }
  const loadReview = async () => {
    const review = await reviewDeal(wallet.ledger, stored);
    const affected = review.effects.flatMap(({ from, to }) => [from, to ?? from]);
    const parties = [...new Set([account, ...review.standings.keys(), ...affected])];
    const content =
      review.status === "open"
        ? [
            ...parties.map((party) => createPartyCard(party, review, account)),
            createConditions(review, account),
          ]
        : createDealReceipts(wallet, review);
    return [
      createDealBanner(review, account),
      ...content,
      ...createActions(wallet, review),
      createProofNote({ timestamp_ms: review.timeMs }),
    ];
  };
  const details = ui.createDetails("Deal id", createElement("code", id));
  ui.showScreen("Deal", "deals", ui.createLoader("Checking the deal…", loadReview), details);
}
