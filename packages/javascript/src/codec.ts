/** Codecs: each validates the JSON form of one type and produces its Borsh encoding. */

import { utf8ToBytes } from "@noble/hashes/utils.js";

import { ByteWriter, isLowercaseHex } from "./byte-writer.js";
import { VerifyError } from "./errors.js";
import { isObject, parseJson } from "./json.js";

const WRITER = new ByteWriter();

export interface Codec<T> {
  /** Returns a validated copy of `value`. `path` names it in errors. */
  parseValue(value: unknown, path: string): T;
  writeValue(writer: ByteWriter, value: T): void;
  encodeValue(value: T): Uint8Array;
}

export function defineCodec<T>(methods: Omit<Codec<T>, "encodeValue">): Codec<T> {
  const encodeValue = (value: T) => {
    methods.writeValue(WRITER.clearBytes(), value);
    return WRITER.getBytes().slice();
  };
  return { ...methods, encodeValue };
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
  convert: (value: number | bigint) => T,
): Codec<T> {
  const maximum = (1n << BigInt(8 * byteCount)) - 1n;
  const maxNumber = Math.min(Number(maximum), Number.MAX_SAFE_INTEGER);
  return defineCodec({
    parseValue(value, path) {
      // `Math.abs` turns -0 into 0.
      if (typeof value === "number" && Number.isInteger(value) && value >= 0 && value <= maxNumber)
        return convert(Math.abs(value));
      if (typeof value === "bigint" && value >= 0n && value <= maximum) return convert(value);
      return throwMalformed(path, `an integer from 0 to ${maximum}`);
    },
    writeValue: (writer, value) => writer.writeInteger(value, byteCount),
  });
}

export const U8 = defineInteger(1, Number);
export const U16 = defineInteger(2, Number);
export const U32 = defineInteger(4, Number);
export const U64 = defineInteger(8, BigInt);

export const BOOLEAN = defineCodec<boolean>({
  parseValue: (value, path) =>
    typeof value === "boolean" ? value : throwMalformed(path, "true or false"),
  writeValue: (writer, value) => U8.writeValue(writer, Number(value)),
});

/** A lone surrogate is refused, because it would have the encoding of U+FFFD. */
export const TEXT = defineCodec<string>({
  parseValue: (value, path) =>
    typeof value === "string" && !/\p{Surrogate}/u.test(value)
      ? value
      : throwMalformed(path, "a Unicode string"),
  writeValue(writer, value) {
    const bytes = utf8ToBytes(value);
    U32.writeValue(writer, bytes.length);
    writer.writeBytes(bytes);
  },
});

/** Defines a byte string in lowercase hex. Without `byteCount` it has a length prefix. */
export function defineHex(byteCount?: number): Codec<string> {
  const hasValidLength = (text: string) => byteCount === undefined || text.length === 2 * byteCount;
  return defineCodec({
    parseValue: (value, path) =>
      typeof value === "string" && hasValidLength(value) && isLowercaseHex(value)
        ? value
        : throwMalformed(path, `${byteCount ?? "whole"} bytes in lowercase hex`),
    writeValue(writer, value) {
      if (byteCount === undefined) U32.writeValue(writer, value.length / 2);
      writer.writeHex(value);
    },
  });
}

/** Defines one of `names`, encoded as its index. */
export function defineEnum<const Name extends string>(names: readonly Name[]): Codec<Name> {
  return defineCodec({
    parseValue: (value, path) =>
      names.find((name) => name === value) ?? throwMalformed(path, `one of ${names.join(", ")}`),
    writeValue: (writer, value) => U8.writeValue(writer, names.indexOf(value)),
  });
}

export function defineOption<T>(codec: Codec<T>): Codec<T | null> {
  return defineCodec({
    parseValue: (value, path) => (value === null ? null : codec.parseValue(value, path)),
    writeValue(writer, value) {
      BOOLEAN.writeValue(writer, value !== null);
      if (value !== null) codec.writeValue(writer, value);
    },
  });
}

/** Defines a list. Without `length` it has a length prefix. */
export function defineList<T>(codec: Codec<T>, length?: number): Codec<readonly T[]> {
  return defineCodec<readonly T[]>({
    parseValue(value, path) {
      if (!Array.isArray(value)) throwMalformed(path, "an array");
      const elements: T[] = [];
      for (const item of value)
        elements.push(codec.parseValue(item, `${path}[${elements.length}]`));
      if (length === undefined || elements.length === length) return elements;
      return throwMalformed(path, `${length} elements`);
    },
    writeValue(writer, value) {
      if (length === undefined) U32.writeValue(writer, value.length);
      for (const item of value) codec.writeValue(writer, item);
    },
  });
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
  const names = Object.keys(fields);
  const entries = Object.entries(fields).map(([name, codec]) => ({
    name,
    codec,
    suffix: `.${name}`,
  }));
  return defineCodec({
    parseValue(value, path) {
      checkFieldNames(value, names, path);
      const result: Record<string, unknown> = {};
      for (const { name, codec, suffix } of entries)
        result[name] = codec.parseValue(value[name], path + suffix);
      return result as StructOf<F>;
    },
    writeValue(writer, value) {
      for (const { name, codec } of entries) codec.writeValue(writer, value[name]);
    },
  });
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
  return defineCodec({
    parseValue: (value, path) =>
      selectVariant(value, path).codec.parseValue(value, path) as UnionOf<F>,
    writeValue(writer, value) {
      const { index, codec } = selectVariant(value, "value");
      U8.writeValue(writer, index);
      codec.writeValue(writer, value);
    },
  });
}
