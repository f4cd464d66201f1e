/** A portfolio that follows the change feed, and its reconciliation with a later proof. */

import { type Change, getFirstCursor, listChangedReceipts } from "./changes.js";
import { U32, U64, throwMalformed } from "./codec.js";
import type { Integer } from "./expectation.js";
import { RECEIPT, type Receipt } from "./formats.js";
import type { PortfolioProof } from "./history-formats.js";
import { isInPortfolio, listReceipts, sortIds } from "./portfolio.js";

export interface ChangePage {
  readonly changes: readonly Change[];
  /** Continues after this page, now or later. */
  readonly next_cursor: bigint;
  readonly has_more: boolean;
  /** Send it with `next_cursor`, so that operators recognize a cursor of lost blocks. */
  readonly cursor_period?: bigint;
}

/** A suspension of `site`, which ends the collateral there, or its end. */
export interface SiteChange {
  readonly site: number;
  readonly is_active: boolean;
  /** The ids of the account's receipts at `site`. */
  readonly receipts: readonly bigint[];
}

export interface AccountUpdate {
  /** The changes from the tracker's previous cursor up to its new one. */
  readonly changes: readonly Change[];
  readonly site_changes: readonly SiteChange[];
}

export interface Reconciliation extends AccountUpdate {
  readonly portfolio: PortfolioProof;
  /** The receipts for which the feed omitted or misstated a change since the last portfolio. */
  readonly mismatches: readonly bigint[];
}

/** Returns the cursor of the first change after `portfolio`. */
export function getFeedCursor(portfolio: PortfolioProof): bigint {
  return getFirstCursor(portfolio.receipts.state.height + 1n);
}

export function listSuspendedSites({ receipts: { pages } }: PortfolioProof): number[] {
  return pages.flatMap(({ sites }) =>
    sites.flatMap(({ id, limits }) => (limits.is_active ? [] : id)),
  );
}

/** Returns a record with the immutable fields that `change` states. */
function buildTemplate({
  receipt: id,
  signer: holder,
  quantity,
  terms_index,
  site,
  commodity,
  unit,
}: Change): Receipt {
  const fields = { id, holder, quantity, terms_index, site, commodity, unit };
  return RECEIPT.parseValue({ ...fields, pledgee: null, version: 0, status: "active" }, "change");
}

/** The portfolio of `account` after all changes before `cursor`. */
export class AccountTracker {
  readonly account: number;
  cursor: bigint;
  /** The period at which `cursor` was read, by which operators recognize one of lost blocks. */
  cursorPeriod: bigint | null;
  receipts: Map<bigint, Receipt>;
  /** The receipts with a change that did not follow their tracked version. */
  gaps = new Set<bigint>();
  /** The sites of `receipts` whose suspension has been reported. */
  suspendedSites: ReadonlySet<number>;

  /** Resumes from stored values, whose integers may be numbers, as `JSON.parse` returns them. */
  constructor(
    account: number,
    cursor: Integer,
    receipts: Iterable<Receipt>,
    cursorPeriod: Integer | null = null,
    suspendedSites: Iterable<number> = [],
  ) {
    this.account = U32.parseValue(account, "account");
    this.cursor = U64.parseValue(cursor, "cursor");
    this.cursorPeriod = cursorPeriod === null ? null : U64.parseValue(cursorPeriod, "cursorPeriod");
    this.suspendedSites = new Set([...suspendedSites].map((site) => U32.parseValue(site, "site")));
    // `Array.from` takes any other object for an empty list.
    if (typeof receipts !== "object" || !(Symbol.iterator in (Object(receipts) as object)))
      throwMalformed("receipts", "an array or another iterable");
    const records = Array.from(receipts, (receipt) => RECEIPT.parseValue(receipt, "receipt"));
    this.receipts = new Map(records.map((receipt) => [receipt.id, receipt]));
  }

  /** Starts at the verified `portfolio`. */
  static fromPortfolio(portfolio: PortfolioProof): AccountTracker {
    return new AccountTracker(
      portfolio.account,
      getFeedCursor(portfolio),
      listReceipts(portfolio.receipts),
      portfolio.receipts.checkpoint.period,
      listSuspendedSites(portfolio),
    );
  }

  /** Returns the other accounts whose releases the feed must include, because those name no holder. */
  listPledgees(): number[] {
    const pledgees = new Set(
      Array.from(this.receipts.values(), ({ pledgee }) => pledgee ?? this.account),
    );
    pledgees.delete(this.account);
    return [...pledgees].sort((left, right) => left - right);
  }

  /**
   * Applies `page`, which starts at `cursor` and has the releases of `listPledgees`, and returns the
   * changes that concern the account. It stops after a pledge to another account than those
   * and `releasedBy`, whose releases `page` must have too.
   */
  applyPage(page: ChangePage, releasedBy: readonly number[] = []): Change[] {
    const pledgees = [this.account, ...this.listPledgees(), ...releasedBy];
    const applied: Change[] = [];
    this.cursor = page.next_cursor;
    this.cursorPeriod = page.cursor_period ?? null;
    for (const change of page.changes) {
      if (!this.#applyChange(change)) continue;
      applied.push(change);
      if (!pledgees.includes(this.receipts.get(change.receipt ?? -1n)?.pledgee ?? this.account)) {
        this.cursor = change.cursor + 1n;
        break;
      }
    }
    return applied;
  }

  /**
   * Returns the sites of `receipts` whose standing `suspendedSites` changes. The `recentSites` have
   * been suspended since the last call, so each of them that is active again gets both changes.
   */
  applySuspensions(
    suspendedSites: readonly number[],
    recentSites: readonly number[] = [],
  ): SiteChange[] {
    if (recentSites.length > 0)
      return [
        ...this.applySuspensions([...suspendedSites, ...recentSites]),
        ...this.applySuspensions(suspendedSites),
      ];
    const idsBySite = new Map<number, bigint[]>();
    for (const { id, site } of this.receipts.values())
      if (!idsBySite.get(site)?.push(id)) idsBySite.set(site, [id]);
    const previous = this.suspendedSites;
    const current = (this.suspendedSites = new Set(
      suspendedSites.filter((site) => idsBySite.has(site)),
    ));
    return [...idsBySite]
      .filter(([site]) => current.has(site) !== previous.has(site))
      .sort(([left], [right]) => left - right)
      .map(([site, ids]) => ({ site, is_active: !current.has(site), receipts: sortIds(ids) }));
  }

  /**
   * Returns the receipts with an omitted or false change, and starts again at the verified
   * `portfolio`. The tracker must have reached the cursor of `portfolio`.
   */
  reconcilePortfolio(portfolio: PortfolioProof): bigint[] {
    const { receipts, gaps, suspendedSites } = this;
    Object.assign(this, AccountTracker.fromPortfolio(portfolio), { suspendedSites });
    const encodeRecord = (receipt?: Receipt) => receipt && RECEIPT.encodeValue(receipt).join();
    const isDifferent = (id: bigint) =>
      encodeRecord(receipts.get(id)) !== encodeRecord(this.receipts.get(id));
    return sortIds([...gaps, ...[...receipts.keys(), ...this.receipts.keys()].filter(isDifferent)]);
  }

  /** Returns whether `change` concerns the account. */
  #applyChange(change: Change): boolean {
    const { receipt: id, signer } = change;
    const isNamed = [signer, change.holder, change.pledgee, change.account, change.owner].includes(
      this.account,
    );
    if (id === undefined) return isNamed;
    const known = this.receipts.get(id);
    if (!known && !isNamed) return false;
    const isConsecutive = known
      ? change.version === known.version + 1
      : change.kind === "issue" || signer !== this.account;
    if (!isConsecutive) this.gaps.add(id);
    // A release does not name the holder, and its signer has no right in the receipt afterwards.
    if (!known && change.kind === "release") return true;
    this.receipts.delete(id);
    for (const receipt of listChangedReceipts(known ?? buildTemplate(change), change)) {
      if (isInPortfolio(receipt, this.account)) this.receipts.set(receipt.id, receipt);
    }
    return true;
  }
}
