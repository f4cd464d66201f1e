/** A reusable buffer. An array for each field would cost more than hashing the whole value. */

const INITIAL_CAPACITY = 4_096;
const INVALID_DIGIT = 0xff;
/** The value of each UTF-16 code unit below 128 as a lowercase hex digit. */
const DIGIT_VALUES = Uint8Array.from({ length: 128 }, (_, code) =>
  "0123456789abcdef".indexOf(String.fromCharCode(code)),
);

function readDigit(text: string, index: number): number {
  return DIGIT_VALUES[text.charCodeAt(index)] ?? INVALID_DIGIT;
}

export function isLowercaseHex(text: string): boolean {
  let bits = 0;
  for (let index = 0; index < text.length; index++) bits |= readDigit(text, index);
  return bits < 16 && text.length % 2 === 0;
}

export class ByteWriter {
  #bytes = new Uint8Array(INITIAL_CAPACITY);
  #view = new DataView(this.#bytes.buffer);
  #length = 0;

  clearBytes(): this {
    this.#length = 0;
    return this;
  }

  /** The result is valid until the next change. */
  getBytes(): Uint8Array {
    return this.#bytes.subarray(0, this.#length);
  }

  /** Writes the lowest `byteCount` of the 8 bytes of `value`, in little-endian order. */
  writeInteger(value: number | bigint, byteCount: number): this {
    const offset = this.#extendBytes(byteCount);
    if (typeof value === "number" && byteCount <= 4) this.#view.setUint32(offset, value, true);
    else this.#view.setBigUint64(offset, BigInt(value), true);
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    const offset = this.#extendBytes(bytes.length);
    this.#bytes.set(bytes, offset);
    return this;
  }

  writeHex(text: string): this {
    let [offset, bits] = [this.#extendBytes(text.length >> 1), 0];
    const bytes = this.#bytes;
    for (let index = 0; index < text.length; index += 2) {
      const high = readDigit(text, index);
      const low = readDigit(text, index + 1);
      bits |= high | low;
      bytes[offset++] = (high << 4) | low;
    }
    if (bits >= 16) throw new RangeError("expected whole bytes in lowercase hex");
    return this;
  }

  /** Returns the offset of `byteCount` new bytes, after which 8 more are writable. */
  #extendBytes(byteCount: number): number {
    const offset = this.#length;
    this.#length += byteCount;
    if (this.#length + 8 > this.#bytes.length) {
      const bytes = new Uint8Array(2 * this.#length + 8);
      bytes.set(this.#bytes);
      [this.#bytes, this.#view] = [bytes, new DataView(bytes.buffer)];
    }
    return offset;
  }
}
