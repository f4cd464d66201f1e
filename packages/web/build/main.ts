/** Usage: build-page --output FILE [--registry FILE] */

import { mkdir, readFile, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { parseArgs } from "node:util";

import { buildPage } from "./page.js";

try {
  const { registry, output } = parseArgs({
    options: { registry: { type: "string" }, output: { type: "string" } },
  }).values;
  if (output === undefined) throw new Error("usage: build-page --output FILE [--registry FILE]");
  await mkdir(dirname(output), { recursive: true });
  await writeFile(output, await buildPage(registry && (await readFile(registry))));
  console.log(`wrote ${output}${registry === undefined ? ", which asks for a registry file" : ""}`);
} catch (error) {
  console.error((error as Error).message);
  process.exitCode = 2;
}
