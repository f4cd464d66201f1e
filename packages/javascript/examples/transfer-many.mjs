// One independent transfer for each receipt.
// Usage: node transfer-many.mjs REGISTRY_FILE KEY_FILE ACCOUNT RECEIPT...
import { readFile } from "node:fs/promises";
import { argv } from "node:process";

import { AccountKey, Client, parseAccountId } from "vidalia-client";

const [registryFile, keyFile, account, ...receipts] = argv.slice(2);
const client = new Client(await readFile(registryFile));
const [key, to] = [AccountKey.parseFile(await readFile(keyFile)), parseAccountId(account)];
const versions = await client.fetchVersions(receipts.map(BigInt));
const transfers = versions.map((receipt) => [{ transfer: { receipt, to } }]);
const errors = (await client.submitOperations(key, transfers)).filter(
  (item) => item instanceof Error,
);
console.log(
  JSON.stringify({
    committed_count: receipts.length - errors.length,
    errors: errors.map(({ message }) => message),
  }),
);
