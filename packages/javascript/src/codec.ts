/** Codecs: each validates the JSON form of one type and produces its Borsh encoding. */

import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { VerifyError } from "./errors.js";
import { isObject, parseJson } from "./json.js";

const INTEGER_BYTES = new Uint8Array(8);
const INTEGER_VIEW = new DataView(INTEGER_BYTES.buffer);

export interface Codec<T> {
  /** Returns a validated copy of `value`. `path` names it in errors. */
  parseValue(value: unknown, path: string): T;
  encodeValue(value: T): Uint8Array;
}

export type ValueOf<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type StructOf<F> = { readonly [Name in keyof F]: ValueOf<F[Name]> };
type UnionOf<F> = { [Name in keyof F]: StructOf<Pick<F, Name>> }[keyof F];

/** JSON text, its UTF-8 bytes, or an already parsed value. */
export type JsonInput = string | Uint8Array | object;

export function parseInput<T>(
  codec: Pick<Codec<T>, "parseValue">,
  input: JsonInput,
  path: string,
  maxBytes?: number,
): T {
  const isText = typeof input === "string" || input instanceof Uint8Array;
  return codec.parseValue(isText ? parseJson(input, maxBytes) : input, path);
}

export function throwMalformed(path: string, expected: string): never {
  throw new VerifyError("malformed", `${path}: expected ${expected}`);
}

function defineInteger<T extends number | bigint>(
  byteCount: number,
  convert: (value: bigint) => T,
): Codec<T> {
  const maximum = (1n << BigInt(8 * byteCount)) - 1n;
  return {
    parseValue(value, path) {
      const integer = Number.isSafeInteger(value) ? BigInt(value as number) : value;
      if (typeof integer === "bigint" && integer >= 0n && integer <= maximum) {
        return convert(integer);
      }
      return throwMalformed(path, `an integer from 0 to ${maximum}`);
    },
    encodeValue(value) {
      INTEGER_VIEW.setBigUint64(0, BigInt(value), true);
      return INTEGER_BYTES.slice(0, byteCount);
    },
  };
}

export const U8 = defineInteger(1, Number);
export const U16 = defineInteger(2, Number);
export const U32 = defineInteger(4, Number);
export const U64 = defineInteger(8, BigInt);

function prefixLength(bytes: Uint8Array): Uint8Array {
  return concatBytes(U32.encodeValue(bytes.length), bytes);
}

export const BOOLEAN: Codec<boolean> = {
  parseValue: (value, path) =>
    typeof value === "boolean" ? value : throwMalformed(path, "true or false"),
  encodeValue: (value) => Uint8Array.of(Number(value)),
};

/** A lone surrogate is refused, because it would have the encoding of U+FFFD. */
export const TEXT: Codec<string> = {
  parseValue: (value, path) =>
    typeof value === "string" && !/\p{Surrogate}/u.test(value)
      ? value
      : throwMalformed(path, "a Unicode string"),
  encodeValue: (value) => prefixLength(utf8ToBytes(value)),
};

/** Defines a byte string in lowercase hex. Without `byteCount` it has a length prefix. */
export function defineHex(byteCount?: number): Codec<string> {
  const hasValidLength = (text: string) =>
    byteCount === undefined ? text.length % 2 === 0 : text.length === 2 * byteCount;
  return {
    parseValue: (value, path) =>
      typeof value === "string" && hasValidLength(value) && /^[0-9a-f]*$/.test(value)
        ? value
        : throwMalformed(path, `${byteCount ?? "whole"} bytes in lowercase hex`),
    encodeValue: (value) =>
      byteCount === undefined ? prefixLength(hexToBytes(value)) : hexToBytes(value),
  };
}

/** Defines one of `names`, encoded as its index. */
export function defineEnum<const Name extends string>(names: readonly Name[]): Codec<Name> {
  return {
    parseValue: (value, path) =>
      names.find((name) => name === value) ?? throwMalformed(path, `one of ${names.join(", ")}`),
    encodeValue: (value) => Uint8Array.of(names.indexOf(value)),
  };
}

export function defineOption<T>(codec: Codec<T>): Codec<T | null> {
  return {
    parseValue: (value, path) => (value === null ? null : codec.parseValue(value, path)),
    encodeValue: (value) =>
      value === null ? Uint8Array.of(0) : concatBytes(Uint8Array.of(1), codec.encodeValue(value)),
  };
}

export function defineList<T>(codec: Codec<T>): Codec<readonly T[]> {
  return {
    parseValue: (value, path) =>
      Array.isArray(value)
        ? Array.from(value, (element, index) => codec.parseValue(element, `${path}[${index}]`))
        : throwMalformed(path, "an array"),
    encodeValue: (value) =>
      concatBytes(U32.encodeValue(value.length), ...value.map((item) => codec.encodeValue(item))),
  };
}

/** Throws unless `value` is an object whose field names are all in `names`. */
export function checkFieldNames(
  value: unknown,
  names: readonly string[],
  path: string,
): asserts value is Record<string, unknown> {
  if (!isObject(value)) throwMalformed(path, "an object");
  const unknownName = Object.keys(value).find((name) => !names.includes(name));
  if (unknownName !== undefined) throwMalformed(path, `no field ${JSON.stringify(unknownName)}`);
}

/** Defines an object with exactly `fields`, encoded in their order. */
export function defineStruct<F extends Fields>(fields: F): Codec<StructOf<F>> {
  const [names, entries] = [Object.keys(fields), Object.entries(fields)];
  return {
    parseValue(value, path) {
      checkFieldNames(value, names, path);
      const result: Record<string, unknown> = {};
      for (const [name, codec] of entries)
        result[name] = codec.parseValue(value[name], `${path}.${name}`);
      return result as StructOf<F>;
    },
    encodeValue: (value) =>
      concatBytes(...entries.map(([name, codec]) => codec.encodeValue(value[name]))),
  };
}

/** Defines an object with exactly one of `variants`, encoded after its index. */
export function defineUnion<F extends Fields>(variants: F): Codec<UnionOf<F>> {
  const entries = Object.entries(variants).map(([name, codec], index) => ({
    name,
    index,
    codec: defineStruct({ [name]: codec }),
  }));
  const selectVariant = (value: unknown, path: string) =>
    entries.find(({ name }) => isObject(value) && Object.hasOwn(value, name)) ??
    throwMalformed(path, `one of ${Object.keys(variants).join(", ")}`);
  return {
    parseValue: (value, path) =>
      selectVariant(value, path).codec.parseValue(value, path) as UnionOf<F>,
    encodeValue(value) {
      const { index, codec } = selectVariant(value, "value");
      return concatBytes(Uint8Array.of(index), codec.encodeValue(value));
    },
  };
}
