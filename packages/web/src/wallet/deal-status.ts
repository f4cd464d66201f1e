/** What the wallet says about the state of a deal, on its own screen and after a request for it. */

import type { Holding } from "vidalia-client";

import { findTarget, listSteps } from "./deal-effects.js";
import type { DealReview } from "./deal-review.js";
import type { Ledger } from "./ledger.js";
import * as ui from "./ui.js";
import { describeOutcome, formatLedgerTime } from "./wording.js";

const NO_COMMIT_TEXT = "The operators have no record that it was completed.";

/** Returns whether `account` must lock for the deal, and has not. */
export function isLockMissing({ file, standings }: DealReview, account: number): boolean {
  return file.deal.locking_accounts.includes(account) && standings.get(account) !== "locked";
}

/** Returns whether a receipt has passed the version that the deal names. Versions only ascend. */
export function isBlockedPermanently({ status, file, holdings }: DealReview): boolean {
  const targets = listSteps(file.deal).flatMap(({ operation }) => findTarget(operation) ?? []);
  const isOutdated = ({ receipt }: Holding) =>
    targets.some(({ id, version }) => id === receipt.id && version < receipt.version);
  return status === "blocked" && holdings.some(isOutdated);
}

function describeOpenDeal(review: DealReview, ownAccount: number): [title: string, text: string] {
  const standing = review.standings.get(ownAccount) ?? "unsigned";
  if (standing === "unsigned")
    return ["This deal is open", "Nothing has changed hands. Read all of it."];
  if (isLockMissing(review, ownAccount)) {
    const advice = "To continue with the deal, tap “Sign and lock” again.";
    return ["Your receipts are not locked yet", `Nothing has changed hands. ${advice}`];
  }
  const advice = [...review.standings.values()].includes("unsigned")
    ? "Send the signed file back, so that the others can sign and complete it."
    : "Everybody has signed, so any party can complete it.";
  const title = standing === "locked" ? "You have signed and locked" : "You have signed";
  return [title, `Nothing has changed hands yet. ${advice}`];
}

export function describeDeal(
  review: DealReview,
  ownAccount: number,
): [title: string, text: string] {
  const { status, rejection, file } = review;
  if (status === "open") return describeOpenDeal(review, ownAccount);
  if (status === "committed") return ["✓ This deal is completed", ""];
  if (status === "withdrawn") return ["A party withdrew this deal", ""];
  if (status === "expired") return ["This deal has expired", NO_COMMIT_TEXT];
  if (!rejection) {
    const start = `It starts on ${formatLedgerTime(file.deal.valid_from_ms)}.`;
    return ["This deal cannot be signed yet", start];
  }
  const target = findTarget(listSteps(file.deal)[rejection.stepIndex - 1]?.operation);
  const cause = `${target ? `Registry id ${target.id}: ` : ""}${describeOutcome(rejection.outcome)}`;
  const title = `This deal cannot go through ${isBlockedPermanently(review) ? "any more" : "now"}`;
  return [title, `${cause} ${NO_COMMIT_TEXT}`];
}

export function createDealBanner(review: DealReview, ownAccount: number): HTMLElement {
  const { status } = review;
  const tone = status === "committed" ? "valid" : status === "open" ? "neutral" : "warning";
  return ui.createBanner(tone, ...describeDeal(review, ownAccount));
}

/** Returns the parts of the split receipts among `holdings`, from their titles. */
export async function proveParts(ledger: Ledger, holdings: readonly Holding[]): Promise<Holding[]> {
  const fetchPartIds = async ({ receipt }: Holding) =>
    (await ledger.client.fetchTitle(receipt.id)).changes.at(-1)?.parts ?? [];
  const splits = holdings.filter(({ receipt }) => receipt.status === "split");
  const ids = (await Promise.all(splits.map(fetchPartIds))).flat();
  return ids.length === 0 ? [] : ledger.proveHoldings(ids);
}
