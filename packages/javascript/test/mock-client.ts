/** A client of mock operators at the time of the shared vectors. */

import type { TestContext } from "node:test";

import { Client } from "vidalia-client";

import { type Behavior, refuseWith, respondWith, startOperators } from "./mock-operators.js";
import { COMMITTEE_VECTORS, VECTORS, getDocument } from "./vectors.js";

export const PROOF = getDocument("pledged").text;
export const [REQUEST] = VECTORS.requests;
/** Within the period of `PROOF`. */
export const NOW_MS = 900_000_000 * 2_000 + 1_499;
export const respondNever: Behavior = () => null;

export async function createClient(
  context: TestContext,
  behaviors: Behavior[],
  timeoutMs = 20_000,
  clockErrorMs = 0,
) {
  const reportMembers =
    (behavior: Behavior): Behavior =>
    (url) => {
      if (url === "/v1/status" && !("routes" in behavior)) return [200, `{"unix_ms":${NOW_MS}}`];
      const reply = behavior(url);
      const isUnrouted = url === "/v1/info" && reply?.[1].includes("not_found");
      return isUnrouted ? [200, JSON.stringify(registry)] : reply;
    };
  const registry: object = await startOperators(context, behaviors.map(reportMembers));
  return new Client(registry, { timeoutMs, getTimeMs: () => NOW_MS + clockErrorMs });
}

export function reportTime(unixMs: number): Record<string, Behavior> {
  return { "/v1/status": respondWith(`{"unix_ms":${unixMs}}`) };
}

/** Returns the routes of an operator that proves the committee, and gives `answer` for `REQUEST`. */
export function reportSignedHistory(
  answer: unknown,
  wrapBehavior = (behavior: Behavior) => behavior,
): Record<string, Behavior> {
  return {
    "/v1/committee/proof": respondWith(JSON.stringify(COMMITTEE_VECTORS.proof)),
    [`/v1/requests/${REQUEST.id}/history`]: wrapBehavior(respondWith(JSON.stringify(answer))),
  };
}

export function acknowledgeWith(text: string): Behavior {
  const status = `{"status":"acknowledged","acknowledgment":${text}}`;
  return (url) => [200, url.includes("/batch") ? `{"results":[${status}]}` : status];
}

/** Fails the first call, so that the other operators answer first, whatever the order. */
export function failOnce(behavior: Behavior): Behavior {
  let callCount = 0;
  return (url) => (callCount++ === 0 ? refuseWith("not_ready") : behavior)(url);
}

/** Returns the status of one request of a batch. */
export function refuseRequest(code: string): Behavior {
  return respondWith(`{"results":[{"status":"refused","error":{"code":"${code}","message":""}}]}`);
}
