/** The state of a deal, from proofs of one period. It follows `vidalia deal show`. */

import {
  type Deal,
  type DealFile,
  type Holding,
  PERIOD_MS,
  RefusedError,
  computeCommitId,
  computeDealId,
  findSystemRecord,
  listHoldings,
} from "vidalia-client";

import {
  DealRejection,
  type Effect,
  type Step,
  computeEffects,
  findTarget,
  isPledgeeOperation,
  listSteps,
  resolvePart,
} from "./deal-effects.js";
import type { Ledger, ProvedState } from "./ledger.js";

const MAX_LEG_SIGNATURES = 4;

type Signers = Awaited<ReturnType<Ledger["proveAuthority"]>>;
type Signature = DealFile["signatures"][number];
type Leg = Deal["legs"][number];

export interface DealReview {
  /** The file without the signatures that count for nothing. */
  readonly file: DealFile;
  /** `blocked`, `early` and `expired` mean that the operators know no commit. */
  readonly status: "open" | "committed" | "withdrawn" | "blocked" | "early" | "expired";
  readonly rejection?: DealRejection;
  /** Empty unless the deal is open. */
  readonly effects: readonly Effect[];
  readonly holdings: readonly Holding[];
  /** The standing of each account with a leg. */
  readonly standings: ReadonlyMap<number, "unsigned" | "signed" | "locked">;
  /** The current key of each account that the deal names. */
  readonly keys: ReadonlyMap<number, string>;
  readonly timeMs: bigint;
}

/** Returns `file` with the signatures of `other` too, in the order of a deal file. */
export function mergeSignatures(file: DealFile, other: DealFile | undefined): DealFile {
  const getOrder = ({ leg_index, key }: Signature) => String(leg_index).padStart(3, "0") + key;
  const entries = [...(other?.signatures ?? []), ...file.signatures];
  const distinct = [...new Map(entries.map((entry) => [getOrder(entry), entry]))];
  distinct.sort(([left], [right]) => (left < right ? -1 : 1));
  return { ...file, signatures: distinct.map(([, entry]) => entry) };
}

/** Returns the receipts that `deal` names. */
export function listDealReceipts(deal: Deal): bigint[] {
  return [...new Set(listSteps(deal).flatMap(({ operation }) => findTarget(operation)?.id ?? []))];
}

function listRecipients(step: Step) {
  if (!step.operation) return [];
  const { operation } = resolvePart(step.operation);
  if ("transfer" in operation) return [[operation.transfer.to, "transfers"] as const];
  if ("pledge" in operation) return [[operation.pledge.to, "pledges"] as const];
  if (!("issue" in operation)) return [];
  const { holder, pledgee } = operation.issue;
  return [
    [holder, "issues"] as const,
    ...(pledgee === null ? [] : [[pledgee, "pledges"] as const]),
  ];
}

/** Returns the number of signatures that `key` needs on `leg`, if it may sign it. */
function getApprovals(signers: Signers | undefined, key: string, leg: Leg, timeMs: bigint) {
  if (signers?.key === key) return 1;
  const { delegate } =
    signers?.authority?.delegates.find((entry) => entry.delegate.key === key) ?? {};
  if (!delegate || (delegate.expires_at_ms ?? Infinity) <= timeMs) return undefined;
  const names = leg.operations
    .flatMap((operation) => Object.keys(resolvePart(operation).operation))
    .filter((name) => name !== "governance");
  const isPermitted = (name: string) => delegate.operations.some((allowed) => allowed === name);
  return (names.length > 0 ? names : ["confirm"]).every(isPermitted)
    ? delegate.approvals
    : undefined;
}

/** Returns the useful signatures of each leg, and whether they suffice. */
function reviewLegs({ deal, signatures }: DealFile, signers: Map<number, Signers>, timeMs: bigint) {
  return deal.legs.map((leg, index) => {
    const useful = signatures
      .filter(({ leg_index }) => leg_index === index)
      .flatMap((entry) => {
        const approvals = getApprovals(signers.get(leg.account), entry.key, leg, timeMs);
        return approvals === undefined ? [] : { entry, approvals };
      })
      .sort((left, right) => left.approvals - right.approvals)
      .slice(0, MAX_LEG_SIGNATURES);
    const isSigned = useful.some(({ approvals }) => approvals <= useful.length);
    return { account: leg.account, entries: useful.map(({ entry }) => entry), isSigned };
  });
}

/** Throws at the first account that does not exist, or that has not given the consent it requires. */
function checkAccounts(deal: Deal, signers: Map<number, Signers>, isLocked: boolean): void {
  for (const step of listSteps(deal)) {
    if (!signers.has(step.account)) throw new DealRejection(step.index, "unknown_account");
    for (const [account, kind] of listRecipients(step)) {
      const hasConsented = isLocked || deal.legs.some((leg) => leg.account === account);
      const recipient = signers.get(account);
      if (!recipient || (recipient.authority?.consent[kind] && !hasConsented))
        throw new DealRejection(step.index, "unknown_account");
    }
  }
}

async function checkIssues({ client }: Ledger, deal: Deal, siteCount: bigint, period: bigint) {
  const sites = new Map<number, Holding["site"]>();
  for (const { operation, account, index } of listSteps(deal)) {
    if (!operation || !("issue" in operation)) continue;
    const { site: id, serial } = operation.issue;
    if (id >= siteCount) throw new DealRejection(index, "unknown_site");
    const site = sites.get(id) ?? (await client.fetchSiteProof(id, { period })).leaf;
    if (site.warehouse !== account) throw new DealRejection(index, "not_warehouse");
    if (!site.limits.is_active) throw new DealRejection(index, "site_inactive");
    if (site.next_serial !== serial) throw new DealRejection(index, "wrong_serial");
    sites.set(id, { ...site, next_serial: serial + 1n });
  }
}

/** Throws at the first pledge that its pledgee has locked for another deal. */
async function checkPledgeLocks({ client }: Ledger, deal: Deal, state: ProvedState["state"]) {
  const dealId = computeDealId(deal);
  const steps = listSteps(deal).filter(
    ({ operation }) => operation && isPledgeeOperation(operation),
  );
  for (const pledgee of new Set(steps.map(({ account }) => account))) {
    const locks = await client.fetchPledgeLocks(pledgee, state);
    const step = steps.find(
      ({ operation }) => (locks.get(findTarget(operation)?.id ?? -1n)?.deal ?? dealId) !== dealId,
    );
    if (step) throw new DealRejection(step.index, "pledged");
  }
}

/** Throws if a restart of the registry before the end of `period` has voided `deal`. */
async function checkValidity({ client }: Ledger, deal: Deal, period: bigint) {
  const interval = `valid_from_ms=${deal.valid_from_ms}&deadline_ms=${deal.deadline_ms}`;
  const path = `/v1/deals/validity?${interval}&period=${period}&wait_ms=${2 * PERIOD_MS}`;
  const isVoid = await client
    .fetchAgreedJson(path, (response) => (response as { is_void?: unknown }).is_void === true)
    .catch((error: unknown) => {
      // Operators of release 0.3.0 lack the route.
      if (error instanceof RefusedError && error.code === "not_found") return false;
      throw error;
    });
  if (isVoid) throw new DealRejection(0, "version_conflict");
}

async function fetchDealState(ledger: Ledger, deal: Deal) {
  const [{ period }, key] = [await ledger.proveState(), { deal: computeDealId(deal) }];
  const proof = await ledger.client.fetchSystemProof(key, { period });
  const [{ state }, record] = [proof, findSystemRecord(proof, key)];
  const ids = listDealReceipts(deal).filter((id) => id < state.receipts.size);
  const named = listSteps(deal).flatMap((step) => [
    step.account,
    ...listRecipients(step).map(([account]) => account),
  ]);
  const accounts = [...new Set(named)].filter((account) => account < state.accounts.size);
  const [holdings, entries] = await Promise.all([
    ids.length === 0 ? [] : ledger.client.fetchBatchProof(ids, { period }).then(listHoldings),
    Promise.all(accounts.map(async (id) => [id, await ledger.proveAuthority(id, period)] as const)),
  ]);
  const dealRecord = record && "deal" in record ? record.deal : undefined;
  return { period, state, record: dealRecord, holdings, signers: new Map(entries) };
}

/** `stored` has passed `checkDealFile`, but may have more signatures than a file. */
export async function reviewDeal(ledger: Ledger, stored: DealFile): Promise<DealReview> {
  const { deal } = stored;
  const { period, state, record, holdings, signers } = await fetchDealState(ledger, deal);
  const locks = record && "locked" in record.state ? record.state.locked : [];
  const legs = reviewLegs(stored, signers, state.timestamp_ms);
  const getStanding = (account: number) => {
    if (locks.some((lock) => lock.account === account)) return "locked";
    return legs.every((leg) => leg.account !== account || leg.isSigned) ? "signed" : "unsigned";
  };
  const signatures = legs.flatMap(({ entries }) => entries);
  const review = {
    file: mergeSignatures({ ...stored, signatures }, undefined),
    effects: [],
    holdings,
    standings: new Map(legs.map(({ account }) => [account, getStanding(account)] as const)),
    keys: new Map(Array.from(signers, ([account, { key }]) => [account, key])),
    timeMs: state.timestamp_ms,
  };
  if (record && "withdrawn" in record.state) return { ...review, status: "withdrawn" };
  if (record && "committed" in record.state) return { ...review, status: "committed" };
  const isExpired = (record ?? deal).deadline_ms <= state.timestamp_ms;
  let rejection: DealRejection | undefined;
  try {
    await checkIssues(ledger, deal, state.sites.size, period);
    const lockedIds = locks.flatMap((lock) => lock.held_receipts);
    const effects = computeEffects(deal, lockedIds, holdings);
    checkAccounts(deal, signers, locks.length > 0);
    // Nobody may sign a deal that starts ahead, because it may not be withdrawable yet.
    if (deal.valid_from_ms > state.timestamp_ms) return { ...review, status: "early" };
    if (!isExpired) {
      await Promise.all([
        checkValidity(ledger, deal, period),
        checkPledgeLocks(ledger, deal, state),
      ]);
      return { ...review, effects, status: "open" };
    }
  } catch (error) {
    if (!(error instanceof DealRejection)) throw error;
    rejection = error;
  }
  const lookup = record ? undefined : await ledger.client.findRequest(computeCommitId(stored));
  if (lookup?.outcome === "committed") return { ...review, status: "committed" };
  return isExpired ? { ...review, status: "expired" } : { ...review, status: "blocked", rejection };
}
