/** Adds the present state of its receipts and warehouses to the view of a saved proof. */

import { type Client, MAX_CHECKPOINT_AGE_MS, listHoldings } from "vidalia-client";

import type { Row } from "./descriptions.js";
import type { View } from "./views.js";

/** The receipts of one block proof. */
const MAX_OLD_RECEIPT_COUNT = 256;

/** Returns all receipts of `view`, or only one of each site if the proof is both old and large. */
function selectReceiptIds({ records, holdings, proofTime }: View): bigint[] {
  const ids = records?.receipts.map(({ id }) => id) ?? [];
  const isCurrent = (proofTime?.getAgeMs?.() ?? Infinity) <= MAX_CHECKPOINT_AGE_MS;
  if (isCurrent || ids.length <= MAX_OLD_RECEIPT_COUNT) return ids;
  return [...new Map(holdings?.map(({ site, receipt }) => [site.id, receipt.id])).values()];
}

function describeReceipts(ids: readonly bigint[], predicate: string): string {
  const others = ids.length > 1 ? `, like ${ids.length - 1} more` : "";
  return ids.length === 0 ? "" : ` Registry id ${ids[0]} ${predicate}${others}.`;
}

/** Returns `undefined` if `view` has no receipt, or the registry does not answer. */
export async function fetchCurrentStanding(client: Client, view: View): Promise<View | undefined> {
  const saved = new Map(view.holdings?.map((holding) => [holding.site.id, holding]));
  const [ids, { receipts = [], pledgee } = {}] = [selectReceiptIds(view), view.records];
  const proofs = ids.length > 0 && (await client.fetchBlockProofs(ids).catch(() => false as const));
  if (!proofs || !proofs[0]) return undefined;
  const holdings = proofs.flatMap(({ proof }) => listHoldings(proof));
  const versions = new Map(receipts.map(({ id, version }) => [id, version]));
  const changedIds = holdings.flatMap(({ receipt: { id, version } }) =>
    version > (versions.get(id) ?? version) ? id : [],
  );
  const locks =
    pledgee === undefined
      ? undefined
      : await client.fetchPledgeLocks(pledgee, proofs[0].proof.state).catch(() => undefined);
  const lockedIds = [...versions.keys()].filter((id) => locks?.has(id));
  const sites = new Map(holdings.map(({ site }) => [site.id, site]));
  const suspended = [...sites.values()].filter(({ limits }) => !limits.is_active);
  const names = suspended.map(({ name }) => name).join(", ");
  const row: Row = ["Warehouses now", names ? `Suspended: ${names}` : "In good standing"];
  const notice = [
    describeReceipts(changedIds, "has changed since"),
    describeReceipts(lockedIds, "is now locked for a deal"),
    ...suspended
      .filter(({ id }) => saved.get(id)?.site.limits.is_active !== false)
      .map(({ id, name }) => ` ${name} ${saved.has(id) ? "has since been" : "is now"} suspended.`),
  ].join("");
  return {
    ...view,
    facts: [...view.facts, row],
    describeVerdict(ageMs) {
      const verdict = view.describeVerdict(ageMs);
      if (!notice) return verdict;
      return {
        tone: "warning",
        title:
          verdict.tone !== "warning" && changedIds.length > 0
            ? "Has changed since this proof"
            : verdict.title.replace(/^✓ /, ""),
        message: verdict.message + notice,
      };
    },
  };
}
