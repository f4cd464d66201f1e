/**
 * What a deal would do to proved receipts. It equals `compute_effects` of `vidalia-workflows` on the
 * cases of `packages/vectors/deals.json`.
 */

import {
  type Acknowledgment,
  type Deal,
  type Holding,
  type Operation,
  type Receipt,
  type VersionedReceipt,
  decodeLegExtension,
} from "vidalia-client";

/** A lock and its end use two versions of a receipt. */
const LOCK_VERSION_COUNT = 2;
const MAX_SPLIT_PARTS = 64;

export type Outcome = Acknowledgment["result"]["outcome"];
type Parties = Pick<Receipt, "holder" | "pledgee">;

/** A right to one receipt that passes between two accounts. */
export interface Effect extends Pick<Receipt, "quantity" | "unit" | "commodity" | "site"> {
  readonly right: "title" | "pledge" | "release";
  readonly from: number;
  /** `null` if the receipt is cancelled. */
  readonly to: number | null;
  /** The receipt, or the one that is split. `null` if the deal issues it. */
  readonly receipt: bigint | null;
  /** The number of the part among the receipts that its leg creates, from 1. */
  readonly part: number | null;
  /** In hex. */
  readonly terms: string;
  /** The pledgee after the deal. */
  readonly pledgee: number | null;
}

/** `stepIndex` counts from 1 over each leg followed by its operations. */
export class DealRejection extends Error {
  constructor(
    readonly stepIndex: number,
    readonly outcome: Outcome,
  ) {
    super(`step ${stepIndex} would be rejected: ${outcome}`);
  }
}

export interface Step {
  readonly index: number;
  readonly account: number;
  /** Absent for the start of a leg. */
  readonly operation?: Operation;
}

interface TrackedReceipt extends Pick<Effect, "receipt" | "part" | "terms"> {
  readonly origin: Parties;
  readonly warehouse: number;
  record: Receipt;
}

export function listSteps({ legs }: Deal): Step[] {
  return legs
    .flatMap(({ account, operations }) => [
      { account },
      ...operations.map((operation) => ({ account, operation })),
    ])
    .map((step, index) => ({ ...step, index: index + 1 }));
}

export function findTarget(operation: Operation | undefined): VersionedReceipt | undefined {
  const [content] = Object.values<unknown>(operation ?? {});
  return (content as { receipt?: VersionedReceipt } | undefined)?.receipt;
}

/** Returns `operation`, or the transfer or pledge that it makes of the part at `partIndex`. */
export function resolvePart(operation: Operation): { operation: Operation; partIndex?: number } {
  const extension = "governance" in operation && decodeLegExtension(operation.governance);
  const receipt = { id: 0n, version: 0 };
  if (extension && "transfer_part" in extension) {
    const { index, to } = extension.transfer_part;
    return { operation: { transfer: { receipt, to } }, partIndex: index };
  }
  if (extension && "pledge_part" in extension) {
    const { index, to } = extension.pledge_part;
    return { operation: { pledge: { receipt, to } }, partIndex: index };
  }
  return { operation };
}

export function isPledgeeOperation(operation: Operation): boolean {
  return "release" in operation || "enforce" in operation;
}

function findRejection(tracked: TrackedReceipt, signer: number, operation: Operation) {
  const { status, holder, pledgee, version, quantity } = tracked.record;
  if (status !== "active") return "receipt_retired";
  if (isPledgeeOperation(operation)) {
    if (pledgee !== signer) return "not_pledgee";
  } else if (holder !== signer) return "not_holder";
  else if (pledgee !== null) return "pledged";
  if ("cancel" in operation && signer !== tracked.warehouse) return "not_warehouse";
  if (version !== findTarget(operation)?.version) return "version_conflict";
  if (!("split" in operation)) return undefined;
  const parts = operation.split.quantities;
  if (parts.length < 2 || parts.length > MAX_SPLIT_PARTS) return "invalid_operation";
  const isWhole = !parts.includes(0n) && parts.reduce((sum, part) => sum + part) === quantity;
  return isWhole ? undefined : "invalid_quantity";
}

function applyOperation(record: Receipt, signer: number, operation: Operation): Receipt {
  return {
    ...record,
    holder:
      "transfer" in operation
        ? operation.transfer.to
        : "enforce" in operation
          ? signer
          : record.holder,
    pledgee: "pledge" in operation ? operation.pledge.to : null,
    version: (record.version + 1) >>> 0,
    status: "split" in operation ? "split" : "cancel" in operation ? "cancelled" : "active",
  };
}

function listEffects({ origin, record, receipt, part, terms }: TrackedReceipt): Effect[] {
  const { quantity, unit, commodity, site, pledgee } = record;
  const common = { receipt, part, terms, quantity, unit, commodity, site, pledgee };
  const holder = record.status === "active" ? record.holder : null;
  const hasSameHolder = holder === origin.holder && receipt !== null;
  if (record.status === "split" || (hasSameHolder && pledgee === origin.pledgee)) return [];
  const effects: Effect[] = [];
  if (origin.pledgee !== null)
    effects.push({ right: "release", from: origin.pledgee, to: origin.holder, ...common });
  if (!hasSameHolder) effects.push({ right: "title", from: origin.holder, to: holder, ...common });
  if (pledgee !== null)
    effects.push({ right: "pledge", from: record.holder, to: pledgee, ...common });
  return effects;
}

function trackHolding({ receipt, terms, site }: Holding, isLocked: boolean): TrackedReceipt {
  // The state before the lock.
  const record = isLocked
    ? { ...receipt, pledgee: null, version: (receipt.version - 1) >>> 0 }
    : receipt;
  const { warehouse } = site;
  return { origin: record, record, warehouse, receipt: receipt.id, part: null, terms: terms.text };
}

/**
 * Returns the rights that change hands, or throws a `DealRejection`. `lockedIds` are the receipts
 * that their holders have locked for `deal`. It checks no signature, quota or consent.
 */
export function computeEffects(
  deal: Deal,
  lockedIds: readonly bigint[],
  holdings: readonly Holding[],
): Effect[] {
  const existing = holdings.map((item) => trackHolding(item, lockedIds.includes(item.receipt.id)));
  const [created, namedIds] = [new Array<TrackedReceipt>(), new Set<bigint>()];
  let legStart = 0;
  const addReceipt = (tracked: Omit<TrackedReceipt, "part">) =>
    created.push({ ...tracked, part: created.length - legStart + 1 });
  for (const step of listSteps(deal)) {
    if (!step.operation) {
      legStart = created.length;
      continue;
    }
    const [{ operation, partIndex }, { account, index }] = [resolvePart(step.operation), step];
    if ("issue" in operation) {
      const { terms, ...fields } = operation.issue;
      const record = { ...fields, id: 0n, version: 0, terms_index: 0, status: "active" as const };
      const origin = { holder: account, pledgee: null };
      addReceipt({ origin, record, warehouse: account, receipt: null, terms });
    }
    const target = findTarget(operation);
    if (!target) continue;
    const tracked =
      partIndex === undefined
        ? existing.find(({ receipt }) => receipt === target.id)
        : created[legStart + partIndex];
    if (!tracked) throw new DealRejection(index, "unknown_receipt");
    if (partIndex === undefined && !namedIds.has(target.id)) {
      namedIds.add(target.id);
      const version = (tracked.record.version + LOCK_VERSION_COUNT) >>> 0;
      if (deal.locking_accounts.includes(account) && !isPledgeeOperation(operation))
        tracked.record = { ...tracked.record, version };
    }
    const outcome = findRejection(tracked, account, operation);
    if (outcome) throw new DealRejection(index, outcome);
    tracked.record = applyOperation(tracked.record, account, operation);
    for (const quantity of "split" in operation ? operation.split.quantities : [])
      addReceipt({
        ...tracked,
        record: { ...tracked.record, quantity, version: 0, status: "active" },
      });
  }
  return [...existing, ...created].flatMap(listEffects);
}
