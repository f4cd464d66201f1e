/**
 * The wallet's IndexedDB database. All tabs share it, so each decision is made inside one
 * transaction. A write returns once it is on disk.
 */

import { type DBSchema, type IDBPDatabase, openDB } from "idb";
import type { Acknowledgment, DealFile, Operation, SignedRequest } from "vidalia-client";

import type { DeviceKey } from "./keys.js";

const IDENTITY_KEY = "identity";
const DURABLE = { durability: "strict" } as const;

export interface Identity extends DeviceKey {
  readonly role: "farmer" | "clerk";
  /** Absent until a proof has shown the key's account. That of a clerk is the warehouse's. */
  readonly account?: number;
  /** Present until the farmer has confirmed his recovery sheet. */
  readonly recoveryCode?: string;
  /** The public key of the sheet, until the farmer has added his account number to that. */
  readonly recoveryPublicKey?: string;
  /** Present until the farmer has an account. See `Enrolment`. */
  readonly enrolmentHeight?: bigint;
  readonly site?: { readonly id: number; readonly name: string };
}

/** What the user has reviewed. */
export interface Intent {
  /** For example `Sale of 500 bu of corn to ACC-42-69`. */
  readonly summary: string;
  readonly operations: readonly Operation[];
  /** The time of the state that was reviewed. An equal request that may be later is the same one. */
  readonly reviewedAtMs: bigint;
  readonly dealId?: string;
}

export interface RequestEntry extends Intent {
  /** Assigned by the database, in ascending order. */
  readonly sequence: number;
  readonly operationsHash: string;
  readonly request: SignedRequest;
  /**
   * `pending` may have applied or may still apply. `unknown` may have applied, but has expired.
   * The other states are final.
   */
  readonly state: "pending" | "unknown" | "committed" | "rejected" | "refused";
  /** The time of its block, or else its expiry. */
  readonly timeMs: bigint;
  readonly acknowledgment?: Acknowledgment;
  readonly refusalCode?: string;
}

export type NewEntry = Omit<RequestEntry, "sequence">;

interface Schema extends DBSchema {
  settings: { key: string; value: Identity };
  requests: { key: number; value: RequestEntry; indexes: { state: string; operations: string } };
  deals: { key: string; value: DealFile };
  /** By account, the ids of its receipts at the last visit. */
  receipts: { key: number; value: bigint[] };
}

export class PendingRequestError extends Error {
  constructor(readonly entry: RequestEntry) {
    super("An earlier request has no known outcome yet. Nothing new was sent.");
  }
}

export function isFinal({ state }: RequestEntry): boolean {
  return state !== "pending" && state !== "unknown";
}

function checkIdentity(stored: Identity | undefined, expected: Identity | undefined): void {
  if (stored?.publicKey !== expected?.publicKey || stored?.account !== expected?.account)
    throw new Error("Another tab has changed this wallet. Reload the page.");
}

export class Store {
  private constructor(private readonly database: IDBPDatabase<Schema>) {}

  static async openDatabase(groupKey: string): Promise<Store> {
    const database = await openDB<Schema>(`vidalia-wallet-${groupKey}`, 1, {
      upgrade(created) {
        created.createObjectStore("settings");
        created.createObjectStore("deals");
        created.createObjectStore("receipts");
        const options = { keyPath: "sequence", autoIncrement: true };
        const requests = created.createObjectStore("requests", options);
        requests.createIndex("state", "state");
        requests.createIndex("operations", "operationsHash");
      },
    });
    return new Store(database);
  }

  readIdentity(): Promise<Identity | undefined> {
    return this.database.get("settings", IDENTITY_KEY);
  }

  /** Stores `identity` if the stored one is that of `previous`. */
  async writeIdentity(identity: Identity, previous: Identity | undefined): Promise<void> {
    const { store, done } = this.database.transaction("settings", "readwrite", DURABLE);
    checkIdentity(await store.get(IDENTITY_KEY), previous);
    await Promise.all([store.put(identity, IDENTITY_KEY), done]);
    // Without it, a browser may evict the database when the disk is full.
    void navigator.storage.persist().catch(() => false);
  }

  /** Deletes everything, unless a request is pending. */
  async deleteWallet(identity: Identity): Promise<void> {
    const names = ["settings", "requests", "deals", "receipts"] as const;
    const transaction = this.database.transaction(names, "readwrite", DURABLE);
    checkIdentity(await transaction.objectStore("settings").get(IDENTITY_KEY), identity);
    const pending = await transaction.objectStore("requests").index("state").get("pending");
    if (pending) throw new PendingRequestError(pending);
    await Promise.all([
      ...names.map((name) => transaction.objectStore(name).clear()),
      transaction.done,
    ]);
  }

  /**
   * Stores `entry`, with `replacement` instead of the `current` identity. If an equal request may
   * have applied since the review, it returns that one and stores nothing.
   */
  async addRequest(
    entry: NewEntry,
    current: Identity | undefined,
    replacement?: Identity,
  ): Promise<RequestEntry> {
    const transaction = this.database.transaction(["settings", "requests"], "readwrite", DURABLE);
    const [settings, requests] = [
      transaction.objectStore("settings"),
      transaction.objectStore("requests"),
    ];
    const equal = (await requests.index("operations").getAll(entry.operationsHash)).find(
      ({ state, timeMs }) =>
        state === "pending" ||
        ((state === "committed" || state === "unknown") && timeMs >= entry.reviewedAtMs),
    );
    if (equal) return equal;
    const pending = await requests.index("state").get("pending");
    if (pending) throw new PendingRequestError(pending);
    checkIdentity(await settings.get(IDENTITY_KEY), current);
    const [sequence] = await Promise.all([
      requests.add(entry as RequestEntry),
      replacement && settings.put(replacement, IDENTITY_KEY),
      transaction.done,
    ]);
    if (replacement) void navigator.storage.persist().catch(() => false);
    return { ...entry, sequence };
  }

  /** Stores `entry` unless another tab has stored a final state, and returns the stored one. */
  async updateRequest(entry: RequestEntry): Promise<RequestEntry> {
    const { store, done } = this.database.transaction("requests", "readwrite", DURABLE);
    const stored = await store.get(entry.sequence);
    if (!stored || isFinal(stored)) return stored ?? entry;
    await Promise.all([store.put(entry), done]);
    return entry;
  }

  readRequest(sequence: number): Promise<RequestEntry | undefined> {
    return this.database.get("requests", sequence);
  }

  findPendingRequest(): Promise<RequestEntry | undefined> {
    return this.database.getFromIndex("requests", "state", "pending");
  }

  /** Returns the newest `count` requests, newest first. */
  async listRequests(count: number): Promise<RequestEntry[]> {
    const entries: RequestEntry[] = [];
    let cursor = await this.database.transaction("requests").store.openCursor(null, "prev");
    for (; cursor && entries.length < count; cursor = await cursor.continue())
      entries.push(cursor.value);
    return entries;
  }

  /** Stores `update` of the stored file of the deal `id`. */
  async updateDeal(id: string, update: (stored?: DealFile) => DealFile): Promise<DealFile> {
    const { store, done } = this.database.transaction("deals", "readwrite", DURABLE);
    const file = update(await store.get(id));
    await Promise.all([store.put(file, id), done]);
    return file;
  }

  async readKnownReceipts(account: number): Promise<bigint[]> {
    return (await this.database.get("receipts", account)) ?? [];
  }

  async writeKnownReceipts(account: number, ids: bigint[]): Promise<void> {
    await this.database.put("receipts", ids, account);
  }

  readDeal(id: string): Promise<DealFile | undefined> {
    return this.database.get("deals", id);
  }

  listDeals(): Promise<DealFile[]> {
    return this.database.getAll("deals");
  }
}
