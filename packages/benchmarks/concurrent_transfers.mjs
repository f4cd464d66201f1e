// Transfers each receipt by its own call of one shared client, all at once.
// Usage: node concurrent_transfers.mjs REGISTRY_FILE KEY_FILE ACCOUNT RECEIPT...
import { readFile } from "node:fs/promises";
import { argv } from "node:process";

import { AccountKey, Client } from "vidalia-client";

const [registryFile, keyFile, account, ...receipts] = argv.slice(2);
const client = new Client(await readFile(registryFile));
const key = AccountKey.parseFile(await readFile(keyFile));
const acknowledgments = await Promise.all(
  receipts.map((receipt) => client.transferReceipt(key, BigInt(receipt), Number(account))),
);
console.log(JSON.stringify({ committed_count: acknowledgments.length }));
