/** Account keys, operations and signed requests. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import {
  type JsonInput,
  U16,
  U32,
  U64,
  U8,
  type ValueOf,
  defineHex,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
  parseInput,
} from "./codec.js";
import { VerifyError } from "./errors.js";
import { FORMAT_VERSION, HASH, PUBLIC_KEY, UNIT } from "./formats.js";
import { hashParts } from "./merkle.js";
import { NODE_CRYPTO } from "./node-crypto.js";

export const REQUEST_NAMESPACE = utf8ToBytes("vidalia/req/v1");
const KEY_FILE_VERSION = 1;
const PROTECTED_KEY_MESSAGE =
  "the key file has a passphrase, a token or a signer command, which only the vidalia command " +
  "opens; pass an object with account, publicKey and signMessage instead";
/** The DER encoding of an Ed25519 private key up to its seed (RFC 8410). */
const PKCS8_PREFIX = hexToBytes("302e020100300506032b657004220420");
/** Bytes of the public key, signature, format version and signer, which precede the expiry. */
const EXPIRY_OFFSET = 32 + 64 + 1 + 5;

const SEED = defineHex(32);
const SIGNATURE = defineHex(64);
const KEY_FILE = defineStruct({ format_version: U8, account: U32, seed: SEED });
const VERSIONED_RECEIPT = defineStruct({ id: U64, version: U32 });
const ASSIGNMENT = defineStruct({ receipt: VERSIONED_RECEIPT, to: U32 });
const RECEIPT_REFERENCE = defineStruct({ receipt: VERSIONED_RECEIPT });
const ACCOUNT_KEYS = defineStruct({ key: PUBLIC_KEY, recovery_key: defineOption(PUBLIC_KEY) });

export const OPERATION = defineUnion({
  transfer: ASSIGNMENT,
  pledge: ASSIGNMENT,
  release: RECEIPT_REFERENCE,
  enforce: RECEIPT_REFERENCE,
  split: defineStruct({ receipt: VERSIONED_RECEIPT, quantities: defineList(U64) }),
  cancel: RECEIPT_REFERENCE,
  issue: defineStruct({
    site: U32,
    serial: U64,
    holder: U32,
    pledgee: defineOption(U32),
    commodity: U16,
    quantity: U64,
    unit: UNIT,
    terms: defineHex(),
  }),
  open_account: ACCOUNT_KEYS,
  rotate_key: ACCOUNT_KEYS,
  governance: defineHex(),
  after: HASH,
});

export const REQUEST_BODY = defineStruct({
  format_version: U8,
  signer: defineUnion({ account: U32, operator: U16 }),
  expires_at_ms: U64,
  nonce: U32,
  operations: defineList(OPERATION),
});

/** A receipt and the version at which an operation expects it. */
export type VersionedReceipt = ValueOf<typeof VERSIONED_RECEIPT>;
export type Operation = ValueOf<typeof OPERATION>;
/** The `operations` apply all or nothing; `nonce` distinguishes otherwise equal requests. */
export type RequestContent = Omit<ValueOf<typeof REQUEST_BODY>, "format_version" | "signer">;

/** An encoded request. Submitting it any number of times has one outcome. */
export interface SignedRequest {
  readonly id: string;
  /** The public key, the signature and the body, in hex. */
  readonly encoding: string;
}

export function getExpiryMs({ encoding }: SignedRequest): bigint {
  return bytesToNumberLE(hexToBytes(encoding.slice(2 * EXPIRY_OFFSET, 2 * (EXPIRY_OFFSET + 8))));
}

/** WebCrypto returns an `ArrayBuffer`. */
type Signature = Uint8Array | ArrayBuffer;

/** An account and whatever signs for it, such as a key service. */
export interface AccountSigner {
  readonly account: number;
  /** The Ed25519 public key in hex. */
  readonly publicKey: string;
  /** Returns the plain Ed25519 signature of `message`. */
  signMessage(message: Uint8Array<ArrayBuffer>): Signature | Promise<Signature>;
}

/** Returns the bytes to sign, and the function that completes the request with their signature. */
export function prepareRequest(signer: AccountSigner, registryId: string, content: RequestContent) {
  const fields = {
    ...content,
    format_version: FORMAT_VERSION,
    signer: { account: signer.account },
  };
  const body = REQUEST_BODY.encodeValue(REQUEST_BODY.parseValue(fields, "request"));
  const publicKey = PUBLIC_KEY.parseValue(signer.publicKey, "publicKey");
  const registry = hexToBytes(HASH.parseValue(registryId, "registryId"));
  const id = hashParts(REQUEST_NAMESPACE, registry, hexToBytes(publicKey), body);
  const namespaceLength = Uint8Array.of(REQUEST_NAMESPACE.length);
  const attachSignature = (signature: Signature): SignedRequest => {
    const hex = bytesToHex(
      signature instanceof ArrayBuffer ? new Uint8Array(signature) : signature,
    );
    return { id, encoding: publicKey + SIGNATURE.parseValue(hex, "signature") + bytesToHex(body) };
  };
  return {
    message: concatBytes(namespaceLength, REQUEST_NAMESPACE, hexToBytes(id)),
    attachSignature,
  };
}

/** An account and its Ed25519 key. */
export class AccountKey implements AccountSigner {
  readonly #seed: Uint8Array;
  readonly #nodeKey: unknown;
  readonly publicKey: string;

  /** `seed` is the 32-byte Ed25519 seed in hex. */
  constructor(
    readonly account: number,
    seed: string,
  ) {
    this.#seed = hexToBytes(SEED.parseValue(seed, "seed"));
    const key = concatBytes(PKCS8_PREFIX, this.#seed);
    this.#nodeKey = NODE_CRYPTO?.createPrivateKey({ key, format: "der", type: "pkcs8" });
    // The library's first multiplication builds a table, which takes tens of milliseconds.
    const der = NODE_CRYPTO?.createPublicKey(this.#nodeKey).export({ format: "der", type: "spki" });
    this.publicKey = bytesToHex(der?.subarray(-32) ?? ed25519.getPublicKey(this.#seed));
  }

  /** Parses a key file of the `vidalia` command. An error never quotes its content. */
  static parseFile(input: JsonInput): AccountKey {
    let message = `expected a key file with format_version ${KEY_FILE_VERSION}, account and seed`;
    try {
      const fields: unknown = parseInput({ parseValue: (value) => value }, input, "key");
      if (Object.hasOwn(fields as object, "key_source")) message = PROTECTED_KEY_MESSAGE;
      const { format_version, account, seed } = parseInput(KEY_FILE, input, "key");
      if (format_version === KEY_FILE_VERSION) return new AccountKey(account, seed);
    } catch {
      // A parser error may quote the seed.
    }
    throw new VerifyError("malformed", message);
  }

  signMessage(message: Uint8Array): Uint8Array {
    return NODE_CRYPTO?.sign(null, message, this.#nodeKey) ?? ed25519.sign(message, this.#seed);
  }

  /** Like `signMessage`, in Node.js on another thread. */
  signMessageAsync(message: Uint8Array): Promise<Uint8Array> {
    return new Promise((resolve, reject) => {
      if (!NODE_CRYPTO) resolve(this.signMessage(message));
      else
        NODE_CRYPTO.sign(null, message, this.#nodeKey, (error, signature) =>
          error ? reject(error) : resolve(signature),
        );
    });
  }

  signRequest(registryId: string, content: RequestContent): SignedRequest {
    const { message, attachSignature } = prepareRequest(this, registryId, content);
    return attachSignature(this.signMessage(message));
  }
}
