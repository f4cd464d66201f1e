/** The group key and its BLS12-381 signatures. */

import { bls12_381 } from "@noble/curves/bls12-381.js";

import { VerifyError } from "./errors.js";

/** Valid signatures that a `GroupKey` remembers; a pairing check takes tens of milliseconds. */
const MAX_CACHED_SIGNATURES = 256;
const PREPARATION_PAUSE_MS = 20;

type G1Point = typeof bls12_381.G1.Point.BASE;
type Lines = ReturnType<typeof bls12_381.utils.calcPairingPrecomputes>;

interface Point {
  is0(): boolean;
  toHex(isCompressed: boolean): string;
}

/** Returns the subgroup point, other than the identity, whose canonical encoding is `hex`. */
function decodePoint<P extends Point>(group: { fromHex(hex: string): P }, hex: string): P | null {
  try {
    const point = group.fromHex(hex); // Throws for a point outside the subgroup.
    return !point.is0() && point.toHex(true) === hex ? point : null;
  } catch {
    return null;
  }
}

let generatorLines: Lines | undefined;

/** Returns the lines of the Miller loop for the generator of G2. */
function getGeneratorLines(): Lines {
  return (generatorLines ??= bls12_381.utils.calcPairingPrecomputes(bls12_381.G2.Point.BASE));
}

/** Each builds tables that the library otherwise builds in the first pairing check of a process. */
const PREPARATION_STEPS: (() => unknown)[] = [
  () => bls12_381.fields.Fp6.frobeniusMap(bls12_381.fields.Fp6.ONE, 1),
  () => bls12_381.fields.Fp12.frobeniusMap(bls12_381.fields.Fp12.ONE, 1),
  getGeneratorLines,
  () => bls12_381.shortSignatures.hash(new Uint8Array()),
];

/**
 * Builds those tables, once in a process, while a new client waits for its first connections. The
 * pauses let the handshakes proceed.
 */
export function schedulePreparation(): void {
  const step = PREPARATION_STEPS.shift();
  if (!step) return;
  const timer: unknown = setTimeout(() => {
    step();
    schedulePreparation();
  }, PREPARATION_PAUSE_MS);
  (timer as { unref?: () => void }).unref?.();
}

/** The fixed public key of a registry. */
export class GroupKey {
  readonly #point;
  /** The lines of the Miller loop for the negated key. */
  #keyLines: Lines | undefined;
  readonly #verifiedSignatures = new Set<string>();

  constructor(hex: string) {
    const point = decodePoint(bls12_381.G2.Point, hex);
    if (point === null) {
      throw new VerifyError(
        "invalid_group_key",
        "expected a compressed G2 subgroup point other than the identity, in lowercase hex",
      );
    }
    this.#point = point;
  }

  /** Throws unless `signature` is the group's on `message` under the hash-to-curve tag `dst`. */
  checkSignature(dst: string, message: Uint8Array, signature: string): void {
    const cacheKey = `${signature} ${dst} ${String.fromCharCode(...message)}`;
    if (this.#verifiedSignatures.has(cacheKey)) return;
    const point = decodePoint(bls12_381.G1.Point, signature);
    if (
      point === null ||
      !this.#checkPairing(point, bls12_381.shortSignatures.hash(message, dst))
    ) {
      throw new VerifyError("invalid_signature", "the signature is not valid under the group key");
    }
    if (this.#verifiedSignatures.size === MAX_CACHED_SIGNATURES) this.#verifiedSignatures.clear();
    this.#verifiedSignatures.add(cacheKey);
  }

  /** The library's `verify` would validate both G2 points and compute their lines at each call. */
  #checkPairing(signature: G1Point, messageHash: G1Point): boolean {
    const { fields, utils } = bls12_381;
    this.#keyLines ??= utils.calcPairingPrecomputes(this.#point.negate());
    const [left, right] = [messageHash.toAffine(), signature.toAffine()];
    const product = bls12_381.millerLoopBatch([
      [this.#keyLines, left.x, left.y],
      [getGeneratorLines(), right.x, right.y],
    ]);
    return fields.Fp12.eql(fields.Fp12.finalExponentiate(product), fields.Fp12.ONE);
  }
}
