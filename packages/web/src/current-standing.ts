/** Adds the present standing of its warehouses to the view of a saved proof. */

import { type Client, listHoldings } from "vidalia-client";

import type { Row } from "./descriptions.js";
import type { View } from "./views.js";

/** Returns `undefined` if `view` has no warehouse, or the registry does not answer. */
export async function fetchCurrentStanding(client: Client, view: View): Promise<View | undefined> {
  const saved = new Map(view.holdings?.map((holding) => [holding.site.id, holding]));
  const ids = Array.from(saved.values(), ({ receipt }) => receipt.id);
  const proofs = ids.length > 0 && (await client.fetchBlockProofs(ids).catch(() => false as const));
  if (!proofs) return undefined;
  const suspended = proofs
    .flatMap(({ proof }) => listHoldings(proof).map(({ site }) => site))
    .filter(({ limits }) => !limits.is_active);
  const names = suspended.map(({ name }) => name).join(", ");
  const row: Row = ["Warehouses now", names ? `Suspended: ${names}` : "In good standing"];
  const notice = suspended
    .filter(({ id }) => saved.get(id)?.site.limits.is_active)
    .map(({ name }) => ` ${name} has since been suspended.`)
    .join("");
  return {
    ...view,
    facts: [...view.facts, row],
    describeVerdict(ageMs) {
      const verdict = view.describeVerdict(ageMs);
      if (!notice) return verdict;
      return {
        tone: "warning",
        title: verdict.title.replace(/^✓ /, ""),
        message: verdict.message + notice,
      };
    },
  };
}
