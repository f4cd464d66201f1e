/** Node.js hashes and signs natively, which is faster. A browser has no synchronous equivalent. */

interface NodeCrypto {
  createPrivateKey(options: object): unknown;
  createPublicKey(key: unknown): { export(options: object): Uint8Array };
  sign(algorithm: null, message: Uint8Array, key: unknown): Uint8Array;
  sign(
    algorithm: null,
    message: Uint8Array,
    key: unknown,
    callback: (error: Error | null, signature: Uint8Array) => void,
  ): void;
  verify(algorithm: null, message: Uint8Array, key: object, signature: Uint8Array): boolean;
  hash(algorithm: "sha256", message: Uint8Array, encoding: "hex"): string;
}

interface NodeGlobals {
  process?: { getBuiltinModule?(name: "node:crypto"): NodeCrypto };
}

export const NODE_CRYPTO = (globalThis as NodeGlobals).process?.getBuiltinModule?.("node:crypto");
