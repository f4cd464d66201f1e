/** A client of mock operators at the time of the shared vectors. */

import type { TestContext } from "node:test";

import { Client, type ClientOptions } from "vidalia-client";

import {
  type Behavior,
  type RegistryOptions,
  refuseWith,
  respondWith,
  startOperators,
} from "./mock-operators.js";
import { VECTORS, getDocument } from "./vectors.js";

export const PROOF = getDocument("pledged").text;
export const [REQUEST] = VECTORS.requests;
/** Within the period of `PROOF`. */
export const NOW_MS = 900_000_000 * 2_000 + 1_499;
export const COMMITTED_RESULT = {
  outcome: "committed",
  height: 9,
  timestamp_ms: 1,
  first_receipt: null,
  first_account: null,
};
export const respondNever: Behavior = () => null;

export async function createClient(
  context: TestContext,
  behaviors: Behavior[],
  timeoutMs = 20_000,
  clockErrorMs = 0,
  options: RegistryOptions & ClientOptions = {},
) {
  const addTime = (behavior: Behavior): Behavior =>
    "routes" in behavior
      ? behavior
      : (url, body) =>
          url === "/v1/status" ? [200, `{"unix_ms":${NOW_MS}}`] : behavior(url, body);
  const registry: object = await startOperators(context, behaviors.map(addTime), options);
  return new Client(registry, { timeoutMs, getTimeMs: () => NOW_MS + clockErrorMs, ...options });
}

export function reportTime(unixMs: number): Record<string, Behavior> {
  return { "/v1/status": respondWith(`{"unix_ms":${unixMs}}`) };
}

/** By default, the answer is that `REQUEST` has expired. */
export function reportHistory(
  fields: object = {},
  wrapBehavior = (behavior: Behavior) => behavior,
): Record<string, Behavior> {
  const history = { result: null, first_timestamp_ms: 0, last_timestamp_ms: 2 * NOW_MS, ...fields };
  return {
    [`/v1/requests/${REQUEST.id}/history`]: wrapBehavior(respondWith(JSON.stringify(history))),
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
