/** Usage: build-page --output FILE [--registry FILE [--name TEXT]] */

import { mkdir, readFile, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { parseArgs } from "node:util";

import { buildPage } from "./page.js";

try {
  const { registry, name, output } = parseArgs({
    options: { registry: { type: "string" }, name: { type: "string" }, output: { type: "string" } },
  }).values;
  if (output === undefined)
    throw new Error("usage: build-page --output FILE [--registry FILE [--name TEXT]]");
  await mkdir(dirname(output), { recursive: true });
  const text = registry && new TextDecoder().decode(await readFile(registry));
  await writeFile(output, await buildPage(text, name));
  console.log(`wrote ${output}${registry === undefined ? ", which asks for a registry file" : ""}`);
} catch (error) {
  console.error((error as Error).message);
  process.exitCode = 2;
}
