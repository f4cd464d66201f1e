// A lender's report, with its evidence: the portfolio proof and the title of each collateral.
// Usage: node borrowing-base.mjs REGISTRY_FILE ACCOUNT OUTPUT_DIRECTORY
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { argv } from "node:process";

import {
  Client,
  RefusedError,
  formatJson,
  getCommodityName,
  listCollateral,
  parseAccountId,
} from "vidalia-client";

const [registryFile, account, outputDirectory] = argv.slice(2);
await mkdir(outputDirectory, { recursive: true });
const client = new Client(await readFile(registryFile));
const portfolio = await client.fetchPortfolio(parseAccountId(account));
await writeFile(`${outputDirectory}/portfolio.json`, formatJson(portfolio));
const locks = await client.fetchPledgeLocks(portfolio.account, portfolio.receipts.state);
const totals = {};
const receiptsWithoutTitle = [];
for (const { receipt } of listCollateral(portfolio, locks)) {
  const key = `${getCommodityName(receipt.commodity)} ${receipt.unit}`;
  totals[key] = (totals[key] ?? 0n) + receipt.quantity;
  const { period } = await client.fetchCheckpoint();
  try {
    const title = await client.fetchTitle(receipt.id, { period });
    await writeFile(`${outputDirectory}/title-${receipt.id}.json`, formatJson(title.proof));
  } catch (error) {
    // Operators that prune their history have no title of an older receipt.
    if (!(error instanceof RefusedError && error.code === "period_expired")) throw error;
    receiptsWithoutTitle.push(receipt.id);
  }
}
console.log(
  formatJson({
    period: portfolio.receipts.checkpoint.period,
    totals,
    receipts_without_title: receiptsWithoutTitle,
  }),
);
