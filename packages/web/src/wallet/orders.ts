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

/** Each step of the search costs a call. Beyond it, only receipts that the device has seen are found. */
const MAX_SEARCH_STEPS = 32;

type Hold = Extract<SystemRecord, { hold: unknown }>["hold"];

/** Returns the first holds of the registry, by following each record's link to the next. */
async function listFirstHolds({ ledger }: BoundWallet, period: bigint) {
  const holds: Hold[] = [];
  let receipt = 0n;
  for (let step = 0; step < MAX_SEARCH_STEPS; step++) {
    const key: SystemKey = { hold: receipt };
    const proof = await ledger.client.fetchSystemProof(key, { period });
    const [record, next] = [findSystemRecord(proof, key), proof.inclusion?.leaf.next_key];
    if (record && "hold" in record) holds.push(record.hold);
    // The last record links to the first.
    if (!next || !("hold" in next) || next.hold <= receipt) return { holds, isComplete: true };
    receipt = next.hold;
  }
  return { holds, isComplete: false };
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

/** Returns the notices for the account, whose portfolio at `period` has `ids`. */
export async function loadOrders(
  wallet: BoundWallet,
  ids: readonly bigint[],
  period: bigint,
): Promise<ui.Content[]> {
  const [{ store }, { account }] = [wallet, wallet.signer];
  const [search, rekey] = await Promise.all([
    listFirstHolds(wallet, period),
    createRekeyBanner(wallet, period),
  ]);
  const excluded = new Set([...ids, ...search.holds.map(({ receipt }) => receipt)]);
  const missing = search.isComplete
    ? []
    : (await store.readKnownReceipts(account)).filter((id) => !excluded.has(id));
  const holds = [...search.holds, ...(await fetchHolds(wallet, missing, period))].filter(
    ({ holder, pledgee, disposal }) => [holder, pledgee, disposal?.to].includes(account),
  );
  const heldIds = holds.map(({ receipt }) => receipt);
  await store.writeKnownReceipts(account, [...ids, ...heldIds]);
  const cards = (await fetchHoldings(wallet, heldIds, period)).flatMap((holding) =>
    holds
      .filter(({ receipt }) => receipt === holding.receipt.id)
      .map((hold) => createHoldCard(wallet, hold, holding)),
  );
  return [rekey, cards.length > 0 && ui.createHeading("On hold, and not in your totals"), ...cards];
}
