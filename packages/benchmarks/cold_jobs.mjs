// Runs one cold job for each line of the standard input: a new client transfers a receipt and
// verifies a block proof of the result.
// Usage: npm run prepack --workspace javascript; node benchmarks/cold_jobs.mjs REGISTRY_FILE
import { AsyncLocalStorage } from "node:async_hooks";
import { readFile } from "node:fs/promises";
import { argv, stdin } from "node:process";
import { createInterface } from "node:readline";

import { Agent, fetch } from "undici";
import { AccountKey, Client } from "vidalia-client";

// The built-in `fetch`, which is undici too, would share its connections among the jobs.
const agents = new AsyncLocalStorage();
globalThis.fetch = (url, options) => fetch(url, { ...options, dispatcher: agents.getStore() });

const registry = await readFile(argv[2]);

async function runJob({ id, account, seed, receipt, to }) {
  let error = null;
  try {
    const client = new Client(registry);
    const key = new AccountKey(account, seed);
    const { proof } = await client.transferWithProof(key, receipt, to);
    if (proof.pages[0].receipts[0].holder !== to) throw new Error(`expected holder ${to}`);
  } catch (cause) {
    error = String(cause);
  }
  console.log(JSON.stringify({ id, error }));
  await agents.getStore().destroy();
}

console.log("ready");
for await (const line of createInterface(stdin)) agents.run(new Agent(), runJob, JSON.parse(line));
