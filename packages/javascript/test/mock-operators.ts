/** Operators on loopback that give scripted responses. */

import { once } from "node:events";
import { type IncomingMessage, type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

import type { Registry } from "vidalia-client";

import { PERIOD, buildCommitteeProof, signAnswer } from "./mock-committee.js";
import { VECTORS } from "./vectors.js";

export const COMMITTEE_PATH = "/v1/committee/proof";

/** The status and body of a response, or `null` to never respond. */
export type Reply = [status: number, body: string] | null;
export type Behavior = (url: string, body?: string) => Reply | Promise<Reply>;

export function respondWith(body: string): Behavior {
  return () => [200, body];
}

export function refuseWith(code: string): Behavior {
  return () => [400, JSON.stringify({ code, message: "refused" })];
}

/** Selects the behavior by the path of a call; any other path gets `not_found`. */
export function routeByPath(routes: Record<string, Behavior>): Behavior {
  const behavior: Behavior = (url, body) =>
    (routes[url.replace(/\?.*/, "")] ?? refuseWith("not_found"))(url, body);
  return Object.assign(behavior, { routes });
}

/**
 * Starts a server that stops when the test of `context` ends, and returns its URL. `signer` is the id
 * of its identity key.
 */
export async function startServer(
  context: TestContext,
  behavior: Behavior,
  signer?: number,
): Promise<string> {
  async function answerCall(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const [{ method, url: target = "" }, payload] = [
      request,
      await text(request).catch(() => undefined),
    ];
    const url = target.replace(/[?&]answer_nonce=[0-9a-f]{32}$/, "");
    const reply =
      method === "OPTIONS"
        ? ([204, ""] as const)
        : payload === undefined
          ? null
          : await behavior(url, payload);
    if (reply === null) return;
    const [status, body] = reply;
    const isSigned = signer !== undefined && url !== target && body.endsWith("}");
    response.sendDate = false;
    response
      .writeHead(status, {
        "access-control-allow-origin": "*",
        "access-control-allow-headers": "content-type",
      })
      .end(isSigned ? signAnswer(signer, `${method} ${target} J${payload}`, status, body) : body);
  }
  const server = createServer((request, response) => void answerCall(request, response));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** By default each operator signs with the key of its index, is a member and is listed. */
export interface RegistryOptions {
  readonly signers?: readonly (number | undefined)[];
  readonly members?: readonly number[];
  readonly listed?: readonly number[];
  readonly committeePeriod?: number;
  /** The members in the proofs that follow the first one for each operator. */
  readonly nextMembers?: readonly number[];
}

/** Each operator proves the committee, unless `routeByPath` gives it another answer. */
export async function startOperators(
  context: TestContext,
  behaviors: Behavior[],
  options: RegistryOptions = {},
): Promise<Registry> {
  const indexes = [...behaviors.keys()];
  const {
    signers = indexes,
    members = indexes,
    listed = indexes,
    committeePeriod = PERIOD,
  } = options;
  const startOperator = (behavior: Behavior & { routes?: object }, index: number) => {
    const isRouted = COMMITTEE_PATH in (behavior.routes ?? {});
    const answerCall: Behavior = (url, body) =>
      url === `${COMMITTEE_PATH}?compact=true` && !isRouted
        ? [200, selectProof()]
        : behavior(url, body);
    return startServer(context, answerCall, signers[index]);
  };
  const urls = await Promise.all(behaviors.map(startOperator));
  const getUrl = (index: number) => urls[index] as string;
  const proof = buildCommitteeProof(
    members.map((index) => [index, getUrl(index)]),
    committeePeriod,
  );
  const nextProof =
    options.nextMembers &&
    buildCommitteeProof(
      options.nextMembers.map((member, index) => [member, getUrl(index)]),
      committeePeriod + 1,
    );
  let proofCount = 0;
  const selectProof = () => (++proofCount > urls.length && nextProof ? nextProof : proof);
  return {
    group_public_key: VECTORS.group_key,
    operators: listed.map((index) => ({ api_url: getUrl(index) })),
  };
}
