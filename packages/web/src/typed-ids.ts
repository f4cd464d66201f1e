/** Ids as people type them. */

import { parseAccountId } from "vidalia-client";

const MAX_REGISTRY_ID = 0xffffffffn;

/** Parses an integer, whose thousands may have one kind of separator. */
export function parseInteger(input: string): bigint {
  const text = input.normalize("NFKC").replaceAll("\u2019", "'");
  if (!/^(\d{1,19}|[1-9]\d{0,2}([,.' ])\d{3}(\2\d{3}){0,4})$/.test(text))
    throw new RangeError("expected a whole number");
  return BigInt(text.replace(/\D/g, ""));
}

export function parseRegistryId(input: string): bigint {
  const text = input.normalize("NFKC").replace(/^(#|(no|nr|id)\b[.:]?)\s*/i, "");
  if (/^0\d|[^\d,.'\u2019 ]/.test(text)) {
    throw new RangeError(
      "this looks like the warehouse’s receipt number, which has its own field; a registry id has only digits, without leading zeros",
    );
  }
  const id = parseInteger(text);
  if (id > MAX_REGISTRY_ID) throw new RangeError("no registry id is this large");
  return id;
}

/** Parses `42` or `ACC-42-69`, with spaces or any kind of dash between the parts. */
export function parseTypedAccount(input: string): number {
  const text = input.normalize("NFKC").trim();
  const parts = /^ACC[\s\p{Pd}\u2212]*(\d+)[\s\p{Pd}\u2212]+(\d+)$/iu.exec(text);
  try {
    return parseAccountId(parts ? `ACC-${parts[1]}-${parts[2]}` : text);
  } catch (cause) {
    const message = parts
      ? "the check digits do not match, so a digit is wrong"
      : "expected an account such as ACC-42-69";
    throw new RangeError(message, { cause });
  }
}
