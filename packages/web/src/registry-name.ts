/** The name under which the page shows a registry. */

import { parseRegistry } from "vidalia-client";

/** Returns the `name` of the registry file `text`, or else the host of its first operator. */
export function getRegistryName(text: string): string {
  const { host } = new URL(parseRegistry(text).operators[0]?.api_url ?? "");
  const { name } = JSON.parse(text) as { name?: unknown };
  return typeof name === "string" ? name : `Registry at ${host}`;
}
