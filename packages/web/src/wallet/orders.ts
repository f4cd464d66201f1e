/** The registrar's orders that concern an account. A held receipt is in no portfolio. */

import {
  type Holding,
  LEDGER_ACCOUNT,
  type SystemKey,
  type SystemRecord,
  findSystemRecord,
  listHoldings,
} from "vidalia-client";

import type { BoundWallet } from "./journal.js";
import { createReceiptCard } from "./request-screens.js";
import * as ui from "./ui.js";
import { formatLedgerTime, formatWho } from "./wording.js";

/** Each step costs a call, and all steps of a search need the state of one period. */
const MAX_SEARCH_STEPS = 32;

type Hold = Extract<SystemRecord, { hold: unknown }>["hold"];

/** Returns the registry's holds from `firstReceipt` on, by following each record's link to the next. */
async function searchHolds({ ledger }: BoundWallet, firstReceipt: bigint, period: bigint) {
  const holds: Hold[] = [];
  let receipt = firstReceipt;
  for (let step = 0; step < MAX_SEARCH_STEPS; step++) {
    const key: SystemKey = { hold: receipt };
    const proof = await ledger.client.fetchSystemProof(key, { period });
    const [record, next] = [findSystemRecord(proof, key), proof.inclusion?.leaf.next_key];
    if (record && "hold" in record) holds.push(record.hold);
    // The last record links to the first.
    if (!next || !("hold" in next) || next.hold <= receipt) return { holds };
    receipt = next.hold;
  }
  return { holds, nextReceipt: receipt };
}

function isParty({ holder, pledgee, disposal }: Hold, account: number): boolean {
  return [holder, pledgee, disposal?.to].includes(account);
}

async function fetchHoldings({ ledger }: BoundWallet, ids: bigint[], period: bigint) {
  return ids.length === 0 ? [] : listHoldings(await ledger.client.fetchBatchProof(ids, { period }));
}

/** Returns the holds on those of `ids` that have one. */
async function fetchHolds(wallet: BoundWallet, ids: bigint[], period: bigint): Promise<Hold[]> {
  const keys = (await fetchHoldings(wallet, ids, period))
    .filter(({ receipt }) => receipt.holder === LEDGER_ACCOUNT)
    .map(({ receipt }) => ({ hold: receipt.id }));
  const fetchHold = async (key: SystemKey) => {
    const record = findSystemRecord(
      await wallet.ledger.client.fetchSystemProof(key, { period }),
      key,
    );
    return record && "hold" in record ? [record.hold] : [];
  };
  return (await Promise.all(keys.map(fetchHold))).flat();
}

function describeDisposal({ disposal }: Hold, account: number): string {
  if (!disposal || disposal.kind === "lift")
    return "Until the registrar lifts the hold, nobody can use it.";
  const action =
    disposal.kind === "void" ? "is cancelled" : `passes to ${formatWho(disposal.to, account)}`;
  return `It ${action} on ${formatLedgerTime(disposal.due_ms)}. To object, contact the registrar before then.`;
}

function createHoldCard(wallet: BoundWallet, hold: Hold, holding: Holding): HTMLElement {
  const [card, { account }] = [createReceiptCard(holding, wallet), wallet.signer];
  const pledge = hold.pledgee === null ? "" : `, pledged to ${formatWho(hold.pledgee, account)}`;
  const text = `It was held by ${formatWho(hold.holder, account)}${pledge}. ${describeDisposal(hold, account)}`;
  card.append(ui.createBanner("warning", `Order ${hold.order.slice(0, 8)}…`, text));
  return card;
}

async function createRekeyBanner({ ledger, signer }: BoundWallet, period: bigint) {
  const key = { rekey: signer.account };
  const record = findSystemRecord(await ledger.client.fetchSystemProof(key, { period }), key);
  if (!record || !("rekey" in record)) return undefined;
  const { due_ms, order } = record.rekey;
  const text = `By order ${order.slice(0, 8)}…, this phone and your sheet stop working on ${formatLedgerTime(due_ms)}. To object, contact the registrar before then.`;
  return ui.createBanner("invalid", "The registrar will replace your keys", text);
}

async function createHoldCards(wallet: BoundWallet, holds: readonly Hold[], period: bigint) {
  const ids = holds.map(({ receipt }) => receipt);
  return (await fetchHoldings(wallet, ids, period)).flatMap((holding) =>
    holds
      .filter(({ receipt }) => receipt === holding.receipt.id)
      .map((hold) => createHoldCard(wallet, hold, holding)),
  );
}

/** Offers to search the holds from `firstReceipt` on. It lists those that are not in `shownIds`. */
function createSearchOffer(wallet: BoundWallet, firstReceipt: bigint, shownIds: bigint[]) {
  const [{ ledger, store }, { account }, found] = [wallet, wallet.signer, ui.createGroup()];
  let nextReceipt: bigint | undefined = firstReceipt;
  const searchRest = async () => {
    while (nextReceipt !== undefined && found.isConnected) {
      const { period } = await ledger.proveState();
      const search = await searchHolds(wallet, nextReceipt, period);
      const holds = search.holds.filter(
        (hold) => isParty(hold, account) && !shownIds.includes(hold.receipt),
      );
      const ids = holds.map(({ receipt }) => receipt);
      await store.writeKnownReceipts(account, [
        ...(await store.readKnownReceipts(account)),
        ...ids,
      ]);
      found.append(...(await createHoldCards(wallet, holds, period)));
      nextReceipt = search.nextReceipt;
    }
    offer.replaceChildren(ui.createNote("All holds of the registry were searched."));
  };
  const offer = ui.createGroup(
    ui.createBanner(
      "warning",
      "This list may lack grain on hold",
      "The registrar has many holds. The wallet has checked only the first ones, and the receipts that this phone has listed before.",
    ),
    ui.createButton("Search all holds", searchRest, "button secondary"),
  );
  return ui.createGroup(found, offer);
}

/** Returns the notices for the account, whose portfolio at `period` has `ids`. */
export async function loadOrders(
  wallet: BoundWallet,
  ids: readonly bigint[],
  period: bigint,
): Promise<ui.Content[]> {
  const [{ store }, { account }] = [wallet, wallet.signer];
  const [{ holds: firstHolds, nextReceipt }, rekey] = await Promise.all([
    searchHolds(wallet, 0n, period),
    createRekeyBanner(wallet, period),
  ]);
  const excluded = new Set([...ids, ...firstHolds.map(({ receipt }) => receipt)]);
  const known = nextReceipt === undefined ? [] : await store.readKnownReceipts(account);
  const missing = [...new Set(known)].filter((id) => !excluded.has(id));
  const holds = [...firstHolds, ...(await fetchHolds(wallet, missing, period))].filter((hold) =>
    isParty(hold, account),
  );
  const heldIds = holds.map(({ receipt }) => receipt);
  await store.writeKnownReceipts(account, [...ids, ...heldIds]);
  const hasSection = holds.length > 0 || nextReceipt !== undefined;
  return [
    rekey,
    hasSection && ui.createHeading("On hold, and not in your totals"),
    ...(await createHoldCards(wallet, holds, period)),
    nextReceipt !== undefined && createSearchOffer(wallet, nextReceipt, heldIds),
  ];
}
