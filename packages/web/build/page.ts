/** Writes a bundled page and its registry into one HTML file. */

import { createHash } from "node:crypto";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { parseArgs } from "node:util";

import { Client } from "vidalia-client";

import { getRegistryName } from "../src/registry-name.js";

const USAGE = "usage: vidalia-page --output FILE [--registry FILE [--name TEXT] [--wallet]]";

export type PageKind = "verification" | "wallet";

export interface Bundle {
  readonly template: string;
  readonly script: string;
  readonly style: string;
}

function formatHashSource(content: string): string {
  return `'sha256-${createHash("sha256").update(content).digest("base64")}'`;
}

/** Returns a literal that cannot end its `script` element. */
function formatLiteral(value: unknown): string {
  return JSON.stringify(value).replaceAll("<", "\\u003c");
}

/** Returns the page, with the group key and the operators of the registry file `registry` if it is given. */
export function renderPage(bundle: Bundle, registry?: string, name?: string): string {
  const pinned = formatLiteral(registry === undefined ? null : new Client(registry).registry);
  const pinnedName = formatLiteral(name ?? (registry ? getRegistryName(registry) : ""));
  const script = `"use strict";const PINNED_REGISTRY=${pinned},PINNED_NAME=${pinnedName};${bundle.script}`;
  const policy = [
    "default-src 'none'",
    `script-src ${formatHashSource(script)}`,
    `style-src ${formatHashSource(bundle.style)}`,
    "img-src data:",
    "connect-src http: https:",
    "base-uri 'none'",
    "form-action 'none'",
    "require-trusted-types-for 'script'",
  ].join("; ");
  // A replacement string would expand the `$` patterns in minified code; a function does not.
  return bundle.template
    .replace("{{policy}}", () => policy)
    .replace("<!-- {{style}} -->", () => `<style>${bundle.style}</style>`)
    .replace("<!-- {{script}} -->", () => `<script>${script}</script>`);
}

/** Runs the command line. */
export async function runCommand(
  getBundle: (kind: PageKind) => Bundle | Promise<Bundle>,
): Promise<void> {
  try {
    const { registry, name, output, wallet, help } = parseArgs({
      options: {
        registry: { type: "string" },
        name: { type: "string" },
        output: { type: "string" },
        wallet: { type: "boolean" },
        help: { type: "boolean" },
      },
    }).values;
    if (help) {
      console.log(USAGE);
      return;
    }
    if (output === undefined || (wallet && registry === undefined)) throw new Error(USAGE);
    const text =
      registry === undefined ? undefined : new TextDecoder().decode(await readFile(registry));
    const page = renderPage(await getBundle(wallet ? "wallet" : "verification"), text, name);
    await mkdir(dirname(output), { recursive: true });
    await writeFile(output, page);
    console.log(
      `wrote ${output}${registry === undefined ? ", which asks for a registry file" : ""}`,
    );
  } catch (error) {
    console.error((error as Error).message);
    process.exitCode = 2;
  }
}
