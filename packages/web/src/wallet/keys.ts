/** The device's key, the recovery code and the enrolment code; see `docs/wallet.md`. */

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base32crockford } from "@scure/base";
import { AccountKey, type AccountSigner } from "vidalia-client";

const RECOVERY_PREFIX = utf8ToBytes("vidalia/recovery-code/v1");
const RECOVERY_SECRET_BYTES = 18;
const RECOVERY_CHECK_BYTES = 2;

export interface DeviceKey {
  /** No script can export it. */
  readonly privateKey: CryptoKey;
  readonly publicKey: string;
}

export interface AccountKeys {
  readonly key: string;
  readonly recovery_key: string;
}

export interface Enrolment {
  readonly keys: AccountKeys;
  /** The height of a block from before the keys existed, so their account is opened after it. */
  readonly height: bigint;
}

export async function generateDeviceKey(): Promise<DeviceKey> {
  const pair = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]).catch(() => {
    throw new Error("This browser is too old for the wallet’s key (Ed25519). Update it.");
  });
  const publicKey = new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey));
  return { privateKey: pair.privateKey, publicKey: bytesToHex(publicKey) };
}

export function createSigner({ privateKey, publicKey }: DeviceKey, account: number): AccountSigner {
  const signMessage = (message: Uint8Array<ArrayBuffer>) =>
    crypto.subtle.sign("Ed25519", privateKey, message);
  return { account, publicKey, signMessage };
}

function formatRecoveryCode(secret: Uint8Array): string {
  const check = sha256(secret).subarray(0, RECOVERY_CHECK_BYTES);
  return base32crockford.encode(concatBytes(secret, check)).replace(/.{4}\B/g, "$&-");
}

export function generateRecoveryCode(): string {
  return formatRecoveryCode(randomBytes(RECOVERY_SECRET_BYTES));
}

/** Returns the key of a typed recovery `code`, in any letter case and with any separators. */
export function deriveRecoveryKey(code: string, account = 0): AccountKey {
  const text = code.replace(/[\s\p{Pd}]/gu, "");
  if (!/^[0-9a-tv-z]{32}$/i.test(text))
    throw new RangeError("A recovery code has 8 groups of 4 letters and digits.");
  const bytes = base32crockford.decode(text);
  const secret = bytes.subarray(0, RECOVERY_SECRET_BYTES);
  if (formatRecoveryCode(secret).replaceAll("-", "") !== base32crockford.encode(bytes))
    throw new RangeError("This recovery code has a typing error. Compare it with the sheet.");
  return new AccountKey(account, bytesToHex(sha256(concatBytes(RECOVERY_PREFIX, secret))));
}

/** Its check digits cover `groupKey`, so a clerk of another registry cannot use it. */
export function formatEnrolmentCode({ keys, height }: Enrolment, groupKey: string): string {
  const content = `${keys.key}.${keys.recovery_key}.${height}`;
  return `enrol/${content}.${bytesToHex(sha256(utf8ToBytes(groupKey + content))).slice(0, 8)}`;
}

/** Parses an enrolment code, or a link that ends in one. */
export function parseEnrolmentCode(text: string, groupKey: string): Enrolment {
  const pattern = /enrol\/([0-9a-f]{64})\.([0-9a-f]{64})\.(\d{1,13})\.[0-9a-f]{8}/;
  const [code, key = "", recovery_key = "", height = ""] =
    pattern.exec(text.replace(/\s/g, "")) ?? [];
  if (!code) throw new RangeError("This is not a whole enrolment code of a farmer’s wallet.");
  const enrolment = { keys: { key, recovery_key }, height: BigInt(height) };
  if (formatEnrolmentCode(enrolment, groupKey) !== code)
    throw new RangeError("This enrolment code is damaged, or is for another registry.");
  return enrolment;
}
