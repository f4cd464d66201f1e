/** The search for an account that another device has opened. No index leads from a key to its account. */

import { type Change, RefusedError, getFirstCursor } from "vidalia-client";

import type { AccountKeys, Enrolment } from "./keys.js";
import type { Ledger } from "./ledger.js";

/** A page has up to 1,000 changes, and each opened account costs one call. */
const MAX_PAGE_COUNT = 10;
const MAX_ACCOUNT_COUNT = 200;

export interface AccountSearch {
  readonly account?: number;
  /** Whether it has covered every account that the warehouse has opened since the enrolment began. */
  readonly isComplete: boolean;
  readonly timeMs: bigint;
}

async function listOpenedAccounts(ledger: Ledger, account: number, height: bigint, period: bigint) {
  const changes: Change[] = [];
  let [cursor, isComplete] = [getFirstCursor(height), false];
  try {
    for (let pageCount = 0; pageCount < MAX_PAGE_COUNT && !isComplete; pageCount++) {
      const query = { account, cursor, cursorPeriod: period };
      const page = await ledger.client.fetchChanges(query, { period });
      changes.push(...page.changes);
      [cursor, isComplete] = [page.next_cursor, !page.has_more];
    }
  } catch (error) {
    // The operators may have pruned that history.
    if (!(error instanceof RefusedError)) throw error;
  }
  const ids = changes.flatMap((change) =>
    change.kind === "open_account" ? (change.account ?? []) : [],
  );
  return {
    ids: ids.slice(0, MAX_ACCOUNT_COUNT),
    isComplete: isComplete && ids.length <= MAX_ACCOUNT_COUNT,
  };
}

/** Returns whether the farmer's wallet with `keys` would accept `account`. */
async function isFarmerAccount(ledger: Ledger, account: number, keys: AccountKeys, period: bigint) {
  const { leaf } = await ledger.client.fetchAccountProof(account, { period });
  if (leaf.key !== keys.key || leaf.recovery_key !== keys.recovery_key) return false;
  return (await ledger.proveAuthority(account, period)).authority === null;
}

/** Finds the first account that `warehouse` has opened for `enrolment`. */
export async function findEnrolledAccount(
  ledger: Ledger,
  warehouse: number,
  { keys, height }: Enrolment,
): Promise<AccountSearch> {
  const { state, period } = await ledger.proveState();
  const firstHeight = height < state.height ? height : state.height;
  const { ids, isComplete } = await listOpenedAccounts(ledger, warehouse, firstHeight, period);
  const matches = await Promise.all(ids.map((id) => isFarmerAccount(ledger, id, keys, period)));
  return { account: ids[matches.indexOf(true)], isComplete, timeMs: state.timestamp_ms };
}
