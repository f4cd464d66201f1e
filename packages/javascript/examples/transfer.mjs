// Usage: node transfer.mjs REGISTRY_FILE KEY_FILE RECEIPT ACCOUNT [PROOF_FILE]
import { readFile, writeFile } from "node:fs/promises";
import { argv } from "node:process";

import { AccountKey, Client, formatJson, parseAccountId } from "vidalia-client";

const [registryFile, keyFile, receipt, account, proofFile] = argv.slice(2);
const client = new Client(await readFile(registryFile));
const key = AccountKey.parseFile(await readFile(keyFile));
const to = parseAccountId(account);
const { acknowledgment, proof } = await client.transferWithProof(key, BigInt(receipt), to);
console.log(formatJson(acknowledgment));
if (proofFile) await writeFile(proofFile, formatJson(proof));
