/** Finds the receipt with a warehouse's receipt number. */

import type { Client, Holding } from "vidalia-client";

import { FormError } from "./descriptions.js";
import { findIssuedReceipts } from "./receipt-numbers.js";

/** `site` may be absent in a registry with one site. */
export async function findNumberedReceipt(
  client: Client,
  number: string,
  site: bigint | undefined,
): Promise<Holding> {
  const { state } = (await client.fetchBlockProof([])).proof;
  if (site === undefined && state.sites.size > 1n) {
    throw new FormError(
      "Enter the warehouse’s site or the registry id. Each warehouse has its own receipt numbers.",
    );
  }
  const id = Number(site ?? 0);
  if (id >= state.sites.size) throw new FormError(`The registry has no site ${id}.`);
  const { holdings } = await findIssuedReceipts(client, id, number, state);
  const ids = holdings.map(({ receipt }) => receipt.id);
  if (ids.length > 1)
    throw new FormError(`Registry ids ${ids.join(", ")} all have this number. Enter one of them.`);
  if (holdings[0]) return holdings[0];
  throw new FormError(
    `The operators know no receipt number ${number} at site ${id}. That is not proved.`,
  );
}
