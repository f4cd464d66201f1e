// One independent transfer for each receipt.
// Usage: node transfer-many.mjs REGISTRY_FILE KEY_FILE ACCOUNT RECEIPT...
import { readFile } from "node:fs/promises";
import { argv } from "node:process";

import { AccountKey, Client, parseAccountId } from "vidalia-client";

const [registryFile, keyFile, account, ...receipts] = argv.slice(2);
const client = new Client(await readFile(registryFile));
const [key, to] = [AccountKey.parseFile(await readFile(keyFile)), parseAccountId(account)];
const errors = [];
// A request expires 20 s after it is signed, so a long list is signed in parts.
for (let start = 0; start < receipts.length; start += 10_000) {
  const versions = await client.fetchVersions(receipts.slice(start, start + 10_000).map(BigInt));
  const requests = await Promise.all(
    versions.map((receipt) => client.signOperations(key, [{ transfer: { receipt, to } }])),
  );
  errors.push(...(await client.submitRequests(requests)).filter((item) => item instanceof Error));
}
console.log(
  JSON.stringify({
    committed_count: receipts.length - errors.length,
    errors: errors.map(({ message }) => message),
  }),
);
