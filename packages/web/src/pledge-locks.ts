/** Adds the lock of a pledgee, which no proof of a receipt shows, to the view of a receipt. */

import type { PledgeLocks } from "vidalia-client";

import { type Verdict, formatTime } from "./descriptions.js";
import type { View } from "./views.js";

function addWarning(verdict: Verdict, titleSuffix: string, sentence: string): Verdict {
  const { tone, title, message } = verdict;
  return {
    tone: "warning",
    title: tone === "warning" ? title : title.replace(/^✓ /, "") + titleSuffix,
    message: `${message} ${sentence}`,
  };
}

/** `locks` are those of the pledgee of `receipt`, if the operators have stated them. */
export function addPledgeLock(view: View, receipt: bigint, locks: PledgeLocks | undefined): View {
  if (!locks) {
    const advice =
      "Its pledgee may have locked it for a deal. Check again with a connection to the registry.";
    const describeVerdict = (ageMs: number) => {
      const verdict = view.describeVerdict(ageMs);
      return verdict.tone === "valid"
        ? addWarning(verdict, ", but its locks are not verified", advice)
        : verdict;
    };
    return { ...view, describeVerdict };
  }
  const lock = locks.get(receipt);
  if (!lock) return view;
  const deadline = formatTime(new Date(Number(lock.deadline_ms)));
  const effect = `Its pledgee has locked it until ${deadline}: the pledge can be neither released nor enforced, and the deal can end it.`;
  return {
    ...view,
    facts: [...view.facts, ["Lock", `For deal ${lock.deal}, until ${deadline}`]],
    describeVerdict: (ageMs) =>
      addWarning(view.describeVerdict(ageMs), ", but locked for a deal", effect),
  };
}
