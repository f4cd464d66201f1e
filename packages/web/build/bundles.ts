/** Bundles the sources of the pages. */

import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

import type { Bundle, PageKind } from "./page.js";

export async function bundleFile(url: URL, options: Parameters<typeof build>[0] = {}) {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(url)],
    bundle: true,
    minify: true,
    target: "es2022",
    ...options,
    write: false,
  });
  return outputFiles.map((file) => file.text).join("");
}

export async function bundlePage(kind: PageKind): Promise<Bundle> {
  const directory = new URL(kind === "wallet" ? "../src/wallet/" : "../src/", import.meta.url);
  return {
    template: await readFile(new URL("index.html", directory), "utf8"),
    script: await bundleFile(new URL("main.ts", directory)),
    style: await bundleFile(new URL("style.css", directory)),
  };
}
