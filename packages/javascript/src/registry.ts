/** The file `registry.json`: what a client needs to reach and verify a registry. */

import { type JsonInput, defineHex, parseInput, throwMalformed } from "./codec.js";
import { HASH } from "./formats.js";
import { getField } from "./json.js";

const MAX_OPERATORS = 128;

export interface Registry {
  readonly group_public_key: string;
  readonly registry_id?: string;
  readonly operators: readonly { readonly api_url: string; readonly id?: number }[];
  /** Untrusted caches, which the client prefers for checkpoints and proofs. */
  readonly mirrors?: readonly { readonly api_url: string }[];
}

function parseApiUrl(server: unknown, path: string): string {
  const text = getField(server, "api_url");
  if (typeof text !== "string" || !/^https?:\/\//.test(text) || !URL.canParse(text)) {
    throwMalformed(`${path}.api_url`, "an http:// or https:// URL");
  }
  return new URL(text).href.replace(/\/+$/, "");
}

function parseValue(value: unknown): Registry {
  const version = getField(value, "format_version") ?? 1;
  if (version !== 1 && version !== 1n) {
    throwMalformed("registry.format_version", "1");
  }
  const operators = getField(value, "operators");
  const apiUrls = Array.isArray(operators)
    ? operators.map((entry, index) => parseApiUrl(entry, `registry.operators[${index}]`))
    : [];
  const ids = Array.isArray(operators)
    ? operators.flatMap((entry) => getField(entry, "id") ?? [])
    : [];
  // An operator that is listed twice would count twice toward an agreement.
  if (
    apiUrls.length === 0 ||
    apiUrls.length > MAX_OPERATORS ||
    [apiUrls, ids].some((values) => new Set<unknown>(values).size < values.length)
  ) {
    throwMalformed("registry.operators", `1 to ${MAX_OPERATORS} distinct operators`);
  }
  const mirrors = getField(value, "mirrors") ?? [];
  if (!Array.isArray(mirrors)) throwMalformed("registry.mirrors", "an array");
  const mirrorUrls = mirrors.map((entry, index) =>
    parseApiUrl(entry, `registry.mirrors[${index}]`),
  );
  if (new Set([...apiUrls, ...mirrorUrls]).size < apiUrls.length + mirrorUrls.length)
    throwMalformed("registry.mirrors", "distinct URLs that no operator has");
  const groupKey = getField(value, "group_public_key");
  const registryId = getField(value, "registry_id") ?? null;
  return {
    group_public_key: defineHex(96).parseValue(groupKey, "registry.group_public_key"),
    ...(registryId !== null && {
      registry_id: HASH.parseValue(registryId, "registry.registry_id"),
    }),
    operators: apiUrls.map((api_url, index) => {
      const id = getField((operators as unknown[])[index], "id");
      return typeof id === "number" || typeof id === "bigint"
        ? { api_url, id: Number(id) }
        : { api_url };
    }),
    ...(mirrors.length > 0 && { mirrors: mirrorUrls.map((api_url) => ({ api_url })) }),
  };
}

/** Returns the fields of a registry file that a client uses. Other fields are ignored. */
export function parseRegistry(input: JsonInput): Registry {
  return parseInput({ parseValue }, input, "registry");
}
