/** The wallet's logic without a browser. The files in `live` test it against real operators. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  AccountKey,
  type DealFile,
  type Holding,
  VerifyError,
  checkDealFile,
  formatJson,
  parseDealFile,
  signDeal,
} from "vidalia-client";

import {
  type Amount,
  convertDecimal,
  findUnitAmount,
  formatGrain,
  listTotals,
  parseDecimal,
} from "../src/quantities.js";
import {
  buildNumberKey,
  buildSimilarityKey,
  computeNumberFingerprint,
  computeSimilarityHash,
} from "../src/receipt-numbers.js";
import { DealRejection, computeEffects } from "../src/wallet/deal-effects.js";
import * as keys from "../src/wallet/keys.js";
import { formatLedgerTime } from "../src/wallet/wording.js";

const VECTORS = JSON.parse(
  readFileSync(new URL("../../vectors/deals.json", import.meta.url), "utf8"),
) as {
  registry_id: string;
  holdings: [Holding["receipt"], Holding["terms"], Holding["site"]][][];
  effects: { deal: object; is_locked: boolean; result: object }[];
  files: { file: object; is_valid: boolean }[];
  numbers: [string, string, number][];
  similar_numbers: [string, string, number][];
};
const { registry_id } = VECTORS;

function tryDeal({ deal }: DealFile, isLocked: boolean): object {
  const holdings = (VECTORS.holdings[Number(isLocked)] ?? []).map(([receipt, terms, site]) => ({
    receipt: {
      ...receipt,
      id: BigInt(String(receipt.id)),
      quantity: BigInt(String(receipt.quantity)),
    },
    terms,
    site,
  }));
  try {
    const effects = computeEffects(deal, isLocked ? [0n] : [], holdings).map((effect) => {
      const { right, from, to, receipt, part, quantity, commodity, pledgee } = effect;
      const terms = Buffer.from(effect.terms, "hex").toString();
      return [right, from, to, receipt, part, quantity, commodity, pledgee, terms];
    });
    return { effects };
  } catch (error) {
    assert.ok(error instanceof DealRejection);
    return { rejection: [error.stepIndex, error.outcome] };
  }
}

test("compute the effects of a deal as the command line does", () => {
  const outcomes = new Set<string>();
  for (const { deal, is_locked, result } of VECTORS.effects) {
    const file = parseDealFile({ format_version: 1, registry_id, deal, signatures: [] });
    assert.equal(formatJson(tryDeal(file, is_locked)), formatJson(result), formatJson(deal));
    for (const name of formatJson(result).match(/"[a-z_]{5,}"(?!:)/g) ?? []) outcomes.add(name);
  }
  assert.equal(outcomes.size, 3 + 8, "expected 3 rights and 8 rejections");
});

test("accept and sign the deal files that the command line does", async () => {
  for (const { file, is_valid } of VECTORS.files) {
    const checkFile = () => checkDealFile(parseDealFile(file), registry_id);
    if (is_valid) checkFile();
    else assert.throws(checkFile, VerifyError, formatJson(file));
  }
  const expected = parseDealFile(VECTORS.files[0]?.file ?? "");
  let actual: DealFile = { ...expected, signatures: [] };
  for (const account of [2, 1])
    actual = await signDeal(actual, new AccountKey(account, `0${account}`.repeat(32)));
  assert.deepEqual(actual, expected);
});

test("normalize receipt numbers as the operators' index does", () => {
  for (const [text, ...expected] of VECTORS.numbers)
    assert.deepEqual(
      [buildNumberKey(text), Number(computeNumberFingerprint(text))],
      expected,
      text,
    );
});

test("find similar receipt numbers as the command line does", () => {
  for (const [text, ...expected] of VECTORS.similar_numbers)
    assert.deepEqual([buildSimilarityKey(text), computeSimilarityHash(text)], expected, text);
});

test("name the bushel of a total that includes other bushels", () => {
  const oats = { quantity: 3_400_000n, unit: "centipound", commodity: 4 } as const;
  assert.equal(
    listTotals([{ ...oats, issuedUnit: "bu (34 lb)" }])[0]?.bushels,
    "1,062.5 bu (32 lb)",
  );
  assert.equal(listTotals([oats])[0]?.bushels, "1,062.5 bu");
});

test("describe a time past the range of a date", () => {
  assert.equal(formatLedgerTime(2n ** 63n), "a date in the far future");
});

test("derive a fixed key from a recovery code, and detect each wrong character", () => {
  const code = keys.generateRecoveryCode();
  const { publicKey } = keys.deriveRecoveryKey(code);
  const misread = code.replaceAll("0", "O").replaceAll("1", "l").replaceAll("-", " \u2013 ");
  assert.equal(keys.deriveRecoveryKey(misread).publicKey, publicKey);
  // Printed sheets must keep working. `docs/formats.md` has the derivation.
  const fixed = "000G-40R4-0M30-E209-185G-R38E-1W81-2YG9";
  assert.equal(
    keys.deriveRecoveryKey(fixed).publicKey,
    "48fededc9da6df8dba420f0f398827a710adf69aa728b6a53d6070069302a011",
  );
  for (const { 0: character, index } of fixed.matchAll(/\w/g)) {
    const altered =
      fixed.slice(0, index) + (character === "Z" ? "Y" : "Z") + fixed.slice(index + 1);
    assert.throws(() => keys.deriveRecoveryKey(altered), /typing error/);
  }
  assert.throws(() => keys.deriveRecoveryKey(fixed.slice(1)), /8 groups/);
});

test("refuse an enrolment code that is damaged or of another registry", () => {
  const expected = { keys: { key: "ab".repeat(32), recovery_key: "cd".repeat(32) }, height: 75n };
  const code = keys.formatEnrolmentCode(expected, "01");
  const link = `https://wallet.example/#${code.slice(0, 50)}\n${code.slice(50)}`;
  assert.deepEqual(keys.parseEnrolmentCode(link, "01"), expected);
  assert.throws(() => keys.parseEnrolmentCode(code, "02"), /another registry/);
  assert.throws(() => keys.parseEnrolmentCode(code.replace("ab", "ac"), "01"), /damaged/);
  assert.throws(() => keys.parseEnrolmentCode(code.replace(".75.", ".76."), "01"), /damaged/);
  assert.throws(() => keys.parseEnrolmentCode(code.slice(0, -1), "01"), /not a whole/);
});

test("read typed amounts, and refuse those with two readings", () => {
  const accepted = {
    "1,200.50": "1200.5",
    "1 200": "1200",
    ".5": "0.5",
    "0100.": "100",
    "10.00": "10",
  };
  for (const [text, expected] of Object.entries(accepted))
    assert.equal(parseDecimal(text, "bu"), expected);
  for (const text of [
    "",
    "0",
    "0.00",
    "-1",
    "1,5",
    "0,500",
    "1.200",
    "1e3",
    "1,20,0",
    "½",
    "1.2.3",
  ])
    assert.throws(() => parseDecimal(text, "bu"), RangeError, text);
  assert.throws(() => parseDecimal("25.401", "kg"), /25401 for thousands, or 025.401 for/);
  assert.throws(() => parseDecimal("25,401", "t"), /25401 for thousands, or 25.401 for/);
  for (const [text, unit, expected] of [
    ["25,401", "kg", "25401"],
    ["025.401", "kg", "25.401"],
    ["0.500", "kg", "0.5"],
    ["25.401", "t", "25.401"],
    ["1,500.0", "t", "1500"],
  ] as const)
    assert.equal(parseDecimal(text, unit), expected);
});

test("show grain in bushels, whatever its stored unit", () => {
  const quantity = convertDecimal("250.5", findUnitAmount("bu", 0) as Amount, "gram");
  assert.equal(quantity, 6_362_994n);
  const [metric, pounds] = [
    { quantity, unit: "gram", commodity: 0 },
    { quantity: 340_000n, unit: "centipound", commodity: 4 },
  ] as const;
  assert.deepEqual(
    [
      metric,
      { ...metric, quantity: 25_000_000n },
      { ...metric, commodity: 10, quantity: 25_401_200n },
      pounds,
      { ...pounds, issuedUnit: "bu (34 lb)" },
      { ...pounds, issuedUnit: "bu (<b>)" },
    ].map(formatGrain),
    [
      "250.5 bu of corn",
      "about 984.21 bu of corn",
      "25,401.2 kg of sunflower",
      "106.25 bu of oats",
      "100 bu (34 lb) of oats",
      "106.25 bu of oats",
    ],
  );
  const [total] = listTotals([metric, { ...pounds, commodity: 0, quantity: 5_600_000n }]);
  assert.deepEqual([total?.bushels, total?.weight], ["1,250.5 bu", "about 31,764.17 kg"]);
});
