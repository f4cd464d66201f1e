import assert from "node:assert/strict";
import { test } from "node:test";

import { formatAccountId, formatQuantity, getCommodityName, parseAccountId } from "vidalia-client";

import { VECTORS } from "./vectors.js";

const { formatted_accounts, parsed_accounts, commodity_names, quantities } = VECTORS.conventions;

test("format and parse account ids as the Rust implementation does", () => {
  for (const [account, text] of formatted_accounts) {
    assert.deepEqual([parseAccountId(text), formatAccountId(account)], [account, text]);
  }
  for (const [text, account] of parsed_accounts) {
    if (account === null) assert.throws(() => parseAccountId(text), { code: "malformed" }, text);
    else assert.equal(parseAccountId(text), account);
  }
});

test("format commodities and quantities as the Rust implementation does", () => {
  for (const [id, name] of commodity_names) {
    assert.equal(getCommodityName(id), name);
  }
  for (const [quantity, unit, text] of quantities) {
    assert.equal(formatQuantity({ quantity: BigInt(quantity), unit }), text);
  }
});
