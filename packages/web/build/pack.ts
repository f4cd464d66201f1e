/** Writes `vidalia-page` with both pages in it, so that the package has no dependencies. */

import { mkdir, writeFile } from "node:fs/promises";

import { bundleFile, bundlePage } from "./bundles.js";

const bundles = {
  verification: await bundlePage("verification"),
  wallet: await bundlePage("wallet"),
};
const command = await bundleFile(new URL("packed-main.ts", import.meta.url), {
  platform: "node",
  format: "esm",
  banner: { js: "#!/usr/bin/env node" },
  define: { BUNDLES: JSON.stringify(bundles) },
});
const directory = new URL("../dist/", import.meta.url);
await mkdir(directory, { recursive: true });
await writeFile(new URL("vidalia-page.js", directory), command, { mode: 0o755 });
