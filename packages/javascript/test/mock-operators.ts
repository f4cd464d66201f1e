/** Operators on loopback that give scripted responses. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";

import type { Registry } from "vidalia-client";

import { VECTORS } from "./vectors.js";

/** Returns the status and body for `url`, or `null` to never respond. */
export type Behavior = (url: string) => [status: number, body: string] | null;

export function respondWith(body: string): Behavior {
  return () => [200, body];
}

export function refuseWith(code: string): Behavior {
  return () => [400, JSON.stringify({ code, message: "refused" })];
}

/** Selects the behavior by the path of a call; any other path gets `not_found`. */
export function routeByPath(routes: Record<string, Behavior>): Behavior {
  const behavior: Behavior = (url) =>
    (routes[url.replace(/\?.*/, "")] ?? refuseWith("not_found"))(url);
  return Object.assign(behavior, { routes });
}

/** Starts a server that stops when the test of `context` ends, and returns its URL. */
export async function startServer(context: TestContext, behavior: Behavior): Promise<string> {
  const server = createServer((request, response) => {
    const reply = behavior(request.url ?? "");
    if (reply === null) return;
    response.sendDate = false;
    response
      .writeHead(reply[0], {
        "access-control-allow-origin": "*",
        "access-control-allow-headers": "content-type",
      })
      .end(reply[1]);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function startOperators(
  context: TestContext,
  behaviors: Behavior[],
): Promise<Registry> {
  const urls = await Promise.all(behaviors.map((behavior) => startServer(context, behavior)));
  return { group_public_key: VECTORS.group_key, operators: urls.map((api_url) => ({ api_url })) };
}
