/** Quantities of grain as people read and type them; see `docs/protocol/conventions.md`. */

import { type Receipt, formatQuantity, getCommodityName } from "vidalia-client";

const POUNDS_PER_BUSHEL: Partial<Record<number, number>> = {
  ...Object.fromEntries([56, 60, 60, 48, 32, 56, 56, 45, 50, 56].entries()),
  4100: 60,
  4101: 60,
  4102: 60,
  4103: 60,
  4104: 60,
};
/** The mass of each stored unit, in units of 10^-7 g. */
const STORED_MASSES = { gram: 10_000_000n, centipound: 45_359_237n };
const FIXED_UNITS: Partial<Record<string, Amount>> = {
  kg: { unit: "gram", quantity: 1_000n },
  t: { unit: "gram", quantity: 1_000_000n },
  lb: { unit: "centipound", quantity: 100n },
  cwt: { unit: "centipound", quantity: 10_000n },
};

export type Amount = Pick<Receipt, "quantity" | "unit">;

/** `issuedUnit` is the `unit` of the terms, which can name another weight of a bushel. */
export interface Grain extends Amount {
  readonly commodity: number;
  readonly issuedUnit?: string | undefined;
}

/** Returns the stored amount of one `writtenUnit` of `commodity`, if it has one. */
export function findUnitAmount(writtenUnit: string, commodity: number): Amount | undefined {
  if (Object.hasOwn(FIXED_UNITS, writtenUnit)) return FIXED_UNITS[writtenUnit];
  const pounds =
    writtenUnit === "bu"
      ? POUNDS_PER_BUSHEL[commodity]
      : /^bu \(([\d.]{1,6}) lb\)$/.exec(writtenUnit)?.[1];
  const centipounds = Math.round(100 * Number(pounds));
  return centipounds ? { unit: "centipound", quantity: BigInt(centipounds) } : undefined;
}

function getMass({ quantity, unit }: Amount): bigint {
  return quantity * STORED_MASSES[unit];
}

function divideRounded(dividend: bigint, divisor: bigint): bigint {
  return (2n * dividend + divisor) / (2n * divisor);
}

/** Returns the unit in which `grain` is shown: its bushel, or else kilograms or pounds. */
export function selectDisplayUnit({ commodity, issuedUnit, unit }: Grain): string {
  const bushels = issuedUnit?.startsWith("bu (") ? [issuedUnit, "bu"] : ["bu"];
  return bushels.find((name) => findUnitAmount(name, commodity)) ?? (unit === "gram" ? "kg" : "lb");
}

export function groupDigits(text: string): string {
  return text.replace(/^\d+/, (digits) => BigInt(digits).toLocaleString("en-US"));
}

function formatMass(mass: bigint, writtenUnit: string, commodity: number): string {
  const unitMass = getMass(findUnitAmount(writtenUnit, commodity) as Amount);
  const digits = String(divideRounded(100n * mass, unitMass)).padStart(3, "0");
  const decimal = `${digits.slice(0, -2)}.${digits.slice(-2)}`.replace(/\.?0*$/, "");
  // A whole number of grams is within half a gram of the bushels that were typed.
  const error = mass - divideRounded(divideRounded(100n * mass, unitMass) * unitMass, 100n);
  const isExact = 2n * (error < 0n ? -error : error) <= STORED_MASSES.gram;
  return `${isExact ? "" : "about "}${groupDigits(decimal)} ${writtenUnit}`;
}

/** Returns the exact stored weight, such as `25,401.2 kg`. */
export function formatWeight(amount: Amount): string {
  return groupDigits(formatQuantity(amount));
}

/** Returns, for example, `1,200.5 bu of wheat`. */
export function formatGrain(grain: Grain): string {
  const amount = formatMass(getMass(grain), selectDisplayUnit(grain), grain.commodity);
  return `${amount} of ${getCommodityName(grain.commodity)}`;
}

/** Returns one total for each commodity, in standard bushels if it has them, and by weight. */
export function listTotals(grains: readonly Grain[]) {
  const commodities = [...new Set(grains.map(({ commodity }) => commodity))];
  return commodities
    .sort((left, right) => left - right)
    .map((commodity) => {
      const selected = grains.filter((grain) => grain.commodity === commodity);
      const mass = selected.reduce((sum, grain) => sum + getMass(grain), 0n);
      const weightUnit = selected.every(({ unit }) => unit === "centipound") ? "lb" : "kg";
      const hasOtherBushel = selected.some((grain) => selectDisplayUnit(grain).startsWith("bu ("));
      const bushel = hasOtherBushel ? `bu (${POUNDS_PER_BUSHEL[commodity]} lb)` : "bu";
      return {
        commodity,
        name: getCommodityName(commodity),
        weight: formatMass(mass, weightUnit, commodity),
        bushels: findUnitAmount("bu", commodity) && formatMass(mass, bushel, commodity),
      };
    });
}

/** Returns the shortest decimal of a typed positive number, such as `1200.5` for `1,200.50`. */
export function parseDecimal(input: string, writtenUnit: string): string {
  const maxDecimals = writtenUnit === "t" ? 6 : writtenUnit === "kg" ? 3 : 2;
  const match = /^(\d{0,12}|[1-9]\d{0,2}(?:[, ]\d{3}){1,3})(?:\.(\d*))?$/.exec(input.trim());
  const [whole, fraction = ""] = [match?.[1]?.replace(/\D/g, "") ?? "", match?.[2]];
  if (!/[1-9]/.test(whole + fraction) || fraction.length > maxDecimals) {
    throw new RangeError(
      `Enter an amount above zero with at most ${maxDecimals} decimals after a point, such as 1,200.5.`,
    );
  }
  // Where commas and points are swapped, these are a truckload, and would be wrong by a factor of 1,000.
  const [, start, separator, end] = /^([1-9]\d{0,2})([.,])(\d{3})$/.exec(input.trim()) ?? [];
  if (separator && separator === { kg: ".", t: "," }[writtenUnit]) {
    throw new RangeError(
      `This amount has two readings. Enter ${start}${end} for thousands, or ${separator === "." ? "0" : ""}${start}.${end} for decimals.`,
    );
  }
  return `${BigInt(whole)}.${fraction}`.replace(/\.0*$|(?<=\.\d*[1-9])0+$/, "");
}

/** Returns `decimal` times `unitAmount` in `unit`, rounded to the nearest integer. */
export function convertDecimal(decimal: string, unitAmount: Amount, unit: Amount["unit"]): bigint {
  const [whole = "", fraction = ""] = decimal.split(".");
  const divisor = 10n ** BigInt(fraction.length) * STORED_MASSES[unit];
  return divideRounded(BigInt(whole + fraction) * getMass(unitAmount), divisor);
}
