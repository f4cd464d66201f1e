// Reads an account's changes since a saved portfolio proof, and reconciles them with a new one.
// Usage: node follow-account.mjs REGISTRY_FILE ACCOUNT PORTFOLIO_FILE PERIOD
import { readFile } from "node:fs/promises";
import { argv } from "node:process";

import { AccountTracker, Client, formatJson, parseAccountId } from "vidalia-client";

const [registryFile, account, portfolioFile, period] = argv.slice(2);
const client = new Client(await readFile(registryFile));
const portfolio = client.verifier.verifyPortfolioProof(
  await readFile(portfolioFile),
  parseAccountId(account),
  { period: BigInt(period) },
);
const tracker = AccountTracker.fromPortfolio(portfolio);
// A service repeats this call, and stores the result with the tracker's fields.
const update = await client.pollAccount(tracker);
const { changes, site_changes, mismatches } = await client.reconcileAccount(tracker);
const report = {
  changes: [...update.changes, ...changes],
  site_changes: [...update.site_changes, ...site_changes],
  mismatches,
};
console.log(formatJson(report));
