/** How people read and write ledger integers; see `docs/protocol/conventions.md`. */

import { U32, throwMalformed } from "./codec.js";
import type { Receipt } from "./formats.js";

const COMMODITY_NAMES: Record<number, string> = {
  0: "corn",
  1: "wheat",
  2: "soybeans",
  3: "barley",
  4: "oats",
  5: "sorghum",
  6: "rye",
  7: "rice",
  8: "canola",
  9: "flaxseed",
  10: "sunflower",
  4100: "durum",
  4101: "peas",
  4102: "lentils",
  4103: "chickpeas",
  4104: "dry beans",
  4105: "triticale",
  4106: "mustard",
  4107: "millet",
  4108: "buckwheat",
  4109: "canary seed",
  4110: "safflower",
  4111: "spelt",
};
const DISPLAY_UNITS = {
  gram: { symbol: "kg", decimalCount: 3 },
  centipound: { symbol: "lb", decimalCount: 2 },
};

export function getCommodityName(commodity: number): string {
  return COMMODITY_NAMES[commodity] ?? `commodity ${commodity}`;
}

/** Returns the exact quantity in kilograms or pounds, such as `25401.2 kg`. */
export function formatQuantity({ quantity, unit }: Pick<Receipt, "quantity" | "unit">): string {
  const { symbol, decimalCount } = DISPLAY_UNITS[unit];
  const digits = quantity.toString().padStart(decimalCount + 1, "0");
  const decimal = `${digits.slice(0, -decimalCount)}.${digits.slice(-decimalCount)}`;
  return `${decimal.replace(/\.?0*$/, "")} ${symbol}`;
}

/** Returns the id with its check digits, such as `ACC-42-69`. */
export function formatAccountId(account: number): string {
  return `ACC-${account}-${String(98 - ((100 * account) % 97)).padStart(2, "0")}`;
}

/** Parses a plain integer, or the checksummed form in any letter case. */
export function parseAccountId(text: string): number {
  const account = Number(/^(?:ACC-)?(\d+)/i.exec(text)?.[1]);
  if (!/^\d+$/.test(text) && text.toUpperCase() !== formatAccountId(account)) {
    throwMalformed("account", "an id such as 42, or ACC-42-69 with matching check digits");
  }
  return U32.parseValue(account, "account");
}
