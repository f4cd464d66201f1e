/**
 * Writes. A request is on disk before its first byte is sent, and until its outcome is known the
 * wallet sends only those same bytes.
 */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type AccountSigner,
  type Acknowledgment,
  RefusedError,
  RejectedError,
  UnavailableError,
  UnknownOutcomeError,
  formatJson,
  getExpiryMs,
} from "vidalia-client";

import type { Ledger } from "./ledger.js";
import { type Identity, type Intent, type RequestEntry, type Store, isFinal } from "./store.js";

/** What every screen works with. */
export interface Wallet {
  readonly ledger: Ledger;
  readonly store: Store;
  readonly registryName: string;
  readonly identity: Identity | undefined;
}

/** A wallet whose key has an account. */
export interface BoundWallet extends Wallet {
  readonly identity: Identity;
  readonly signer: AccountSigner;
}

/** Signs and stores `intent`, and sends nothing. See `Store.addRequest` for the result. */
export async function recordRequest(
  { ledger, store, identity, signer }: Wallet & { signer: AccountSigner },
  intent: Intent,
  replacement?: Identity,
): Promise<RequestEntry> {
  const request = await ledger.client.signOperations(signer, intent.operations);
  const operationsHash = bytesToHex(sha256(utf8ToBytes(formatJson(intent.operations))));
  const entry = { ...intent, operationsHash, request, timeMs: getExpiryMs(request) };
  return store.addRequest({ ...entry, state: "pending" }, identity, replacement);
}

function applyAcknowledgment(entry: RequestEntry, acknowledgment: Acknowledgment): RequestEntry {
  const state = acknowledgment.result.outcome === "committed" ? "committed" : "rejected";
  return { ...entry, state, acknowledgment, timeMs: acknowledgment.block.record.timestamp_ms };
}

async function fetchOutcome(ledger: Ledger, entry: RequestEntry): Promise<RequestEntry> {
  try {
    return applyAcknowledgment(entry, await ledger.client.submitRequest(entry.request));
  } catch (error) {
    if (error instanceof RejectedError) return applyAcknowledgment(entry, error.acknowledgment);
    if (error instanceof RefusedError)
      return { ...entry, state: "refused", refusalCode: error.code };
    if (error instanceof UnknownOutcomeError) return entry;
    throw error;
  }
}

async function tryProveExpiry(ledger: Ledger, { request }: RequestEntry): Promise<boolean> {
  try {
    return (await ledger.proveState()).state.timestamp_ms > getExpiryMs(request);
  } catch (error) {
    if (error instanceof UnavailableError) return false;
    throw error;
  }
}

/** Sends the stored bytes of `entry`, and returns it with what is known of its outcome. */
export async function resolveRequest(
  { ledger, store }: Wallet,
  entry: RequestEntry,
): Promise<RequestEntry> {
  if (isFinal(entry)) return entry;
  const answered = await fetchOutcome(ledger, entry);
  // A failed write must not hide the outcome. The stored request is then resolved again.
  const storeOutcome = (outcome: RequestEntry) => store.updateRequest(outcome).catch(() => outcome);
  if (isFinal(answered)) return storeOutcome(answered);
  if (!(await tryProveExpiry(ledger, entry)))
    return (await store.readRequest(entry.sequence)) ?? entry;
  // The registry answers now. If it has pruned the outcome, that must not block the wallet for ever.
  return storeOutcome(await fetchOutcome(ledger, { ...entry, state: "unknown" }));
}
