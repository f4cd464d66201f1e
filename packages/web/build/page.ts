/** Bundles the page into one HTML file. */

import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";
import { Client } from "vidalia-client";

import { getRegistryName } from "../src/registry-name.js";

const SOURCE_DIRECTORY = new URL("../src/", import.meta.url);

async function bundleFile(name: string, define: Record<string, string> = {}): Promise<string> {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL(name, SOURCE_DIRECTORY))],
    bundle: true,
    minify: true,
    target: "es2022",
    write: false,
    define,
  });
  return outputFiles.map((file) => file.text).join("");
}

function formatHashSource(content: string): string {
  return `'sha256-${createHash("sha256").update(content).digest("base64")}'`;
}

/** Returns the page, with the group key and the operators of the registry file `registry` if it is given. */
export async function buildPage(registry?: string, name?: string): Promise<string> {
  const pinned = registry === undefined ? null : new Client(registry).registry;
  const script = await bundleFile("main.ts", {
    PINNED_REGISTRY: JSON.stringify(pinned),
    PINNED_NAME: JSON.stringify(name ?? (registry ? getRegistryName(registry) : "")),
  });
  const style = await bundleFile("style.css");
  const policy = [
    "default-src 'none'",
    `script-src ${formatHashSource(script)}`,
    `style-src ${formatHashSource(style)}`,
    "img-src data:",
    "connect-src http: https:",
    "base-uri 'none'",
    "form-action 'none'",
    "require-trusted-types-for 'script'",
  ].join("; ");
  const template = await readFile(new URL("index.html", SOURCE_DIRECTORY), "utf8");
  // A replacement string would expand the `$` patterns in minified code; a function does not.
  return template
    .replace("{{policy}}", () => policy)
    .replace("<!-- {{style}} -->", () => `<style>${style}</style>`)
    .replace("<!-- {{script}} -->", () => `<script>${script}</script>`);
}
