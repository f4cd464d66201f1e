// A lender's check, which is right whatever the device's clock says. It prints the block proof.
// Usage: node verify-pledge.mjs REGISTRY_FILE RECEIPT PLEDGEE
import { readFile } from "node:fs/promises";
import { argv } from "node:process";

import { Client, formatJson, parseAccountId } from "vidalia-client";

const [registryFile, receipt, pledgee] = argv.slice(2);
const client = new Client(await readFile(registryFile));
const [{ proof }] = await client.checkBlockCollateral([BigInt(receipt)], parseAccountId(pledgee));
console.log(formatJson(proof));
