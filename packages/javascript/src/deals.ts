/** Deals, delegates and consent, as specified in `docs/protocol/deals.md`. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import {
  type Codec,
  type JsonInput,
  TEXT,
  U16,
  U32,
  U64,
  U8,
  type ValueOf,
  defineHex,
  defineList,
  defineStruct,
  defineUnion,
  parseInput,
  throwMalformed,
} from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import { checkAccounts } from "./expectation.js";
import { FORMAT_VERSION, HASH, PUBLIC_KEY } from "./formats.js";
import { hashParts } from "./merkle.js";
import { type PagedProof, listHoldings } from "./portfolio.js";
import {
  type AccountSigner,
  OPERATION,
  type Operation,
  REQUEST_BODY,
  REQUEST_NAMESPACE,
  prepareRequest,
} from "./requests.js";
import { ACT, CONSENT, DELEGATE } from "./system-table.js";

/** The pledgee of a receipt that its holder has locked, and the holder of one on hold. */
export const LEDGER_ACCOUNT = 0xfffffffe;
/** The expiry of every leg and derived request. */
const INNER_EXPIRY_MS = 253_370_764_800_000n;
const DEAL_PREFIX = utf8ToBytes("vidalia/deal/v1");
const DEAL_FILE_VERSION = 1;
/** The most legs and operations of a deal together. */
const MAX_STEP_COUNT = 255;
const MAX_INTERVAL_MS = 7n * 86_400_000n + 60_000n;
const MAX_LEG_SIGNATURES = 4;
const MAX_REFERENCE_BYTES = 128;
/** The fields of an act follow its index, its order and the index of its action. */
const ACT_FIELDS_OFFSET = 1 + 32 + 1;
const MAX_ACT_BYTES = ACT_FIELDS_OFFSET + 4 + 32 + 1 + 32;

const DEAL = defineStruct({
  valid_from_ms: U64,
  deadline_ms: U64,
  nonce: U32,
  locking_accounts: defineList(U32),
  legs: defineList(defineStruct({ account: U32, operations: defineList(OPERATION) })),
});
const SIGNATURES = defineList(
  defineStruct({ leg_index: U8, key: PUBLIC_KEY, request_id: HASH, signature: defineHex(64) }),
);
const DEAL_FILE = defineStruct({
  format_version: U8,
  registry_id: HASH,
  deal: DEAL,
  signatures: SIGNATURES,
});
const PART = defineStruct({ index: U16, to: U32 });
const EXTENSION = defineUnion({
  submit_deal: defineStruct({ signatures: SIGNATURES, deal: DEAL }),
  lock_deal: defineStruct({ signatures: SIGNATURES, deal: DEAL, account: U32 }),
  withdraw_deal: DEAL,
  leg: HASH,
  derived: defineUnion({ commit: HASH }),
  add_delegate: DELEGATE,
  remove_delegate: PUBLIC_KEY,
  set_consent: CONSENT,
  reference: TEXT,
  transfer_part: PART,
  pledge_part: PART,
  act: ACT,
});

export type Deal = ValueOf<typeof DEAL>;
/** The content of a file of `vidalia deal`. `formatJson` writes it. */
export type DealFile = ValueOf<typeof DEAL_FILE>;
export type Extension = ValueOf<typeof EXTENSION>;

function encodeChecked<T>(codec: Codec<T>, value: T, path: string): Uint8Array {
  return codec.encodeValue(codec.parseValue(value, path));
}

/** Returns the operation that carries `extension`. */
export function encodeExtension(extension: Extension): Operation {
  return { governance: bytesToHex(encodeChecked(EXTENSION, extension, "extension")) };
}

/** Returns each act with the fields that `bytes` would have as its payload. */
function listActCandidates(bytes: Uint8Array): Extension[] {
  const padded = new Uint8Array(MAX_ACT_BYTES);
  padded.set(bytes.subarray(0, MAX_ACT_BYTES));
  const getHex = (offset: number) => bytesToHex(padded.subarray(offset, offset + 32));
  const fields = new DataView(padded.buffer, ACT_FIELDS_OFFSET);
  const [id, account] = [fields.getBigUint64(0, true), fields.getUint32(0, true)];
  const [second, key] = [fields.getUint32(8, true), getHex(ACT_FIELDS_OFFSET + 4)];
  const recovery_key = fields.getUint8(36) ? getHex(ACT_FIELDS_OFFSET + 37) : null;
  return [
    { hold: id },
    { lift: { id, version: second } },
    { transfer: { receipt: id, to: second } },
    { void: id },
    { rekey: { account, key, recovery_key } },
    { cancel_rekey: account },
  ].map((action) => ({ act: { order: getHex(1), action } }));
}

/** Returns the content of the payload of an operation 9, if a leg may have it. */
export function decodeLegExtension(payload: string): Extension | undefined {
  const bytes = hexToBytes(payload);
  const view = new DataView(bytes.buffer);
  const getPart = () => ({ index: view.getUint16(1, true), to: view.getUint32(3, true) });
  const text = bytes.subarray(1 + 4);
  const candidates: Extension[] = [
    { reference: new TextDecoder("utf-8", { ignoreBOM: true }).decode(text) },
    ...(bytes.length === 7 ? [{ transfer_part: getPart() }, { pledge_part: getPart() }] : []),
    ...listActCandidates(bytes),
  ];
  return candidates.find((candidate) => bytesToHex(EXTENSION.encodeValue(candidate)) === payload);
}

/** Parses a deal file. `checkDealFile` checks its form and its signatures. */
export function parseDealFile(input: JsonInput): DealFile {
  const file = parseInput(DEAL_FILE, input, "deal");
  checkEqual("format_version", "format_version", DEAL_FILE_VERSION, file.format_version);
  return file;
}

export function computeDealId(deal: Deal): string {
  return hashParts(DEAL_PREFIX, encodeChecked(DEAL, deal, "deal"));
}

/** Returns the id of the request that has a result exactly if the deal has committed. */
export function computeCommitId({ registry_id, deal }: DealFile): string {
  const body = REQUEST_BODY.encodeValue({
    format_version: FORMAT_VERSION,
    signer: { account: LEDGER_ACCOUNT },
    expires_at_ms: INNER_EXPIRY_MS,
    nonce: 0,
    operations: [encodeExtension({ derived: { commit: computeDealId(deal) } })],
  });
  return hashParts(REQUEST_NAMESPACE, hexToBytes(registry_id), new Uint8Array(32), body);
}

function checkDealForm({ valid_from_ms, deadline_ms, locking_accounts, legs }: Deal): void {
  const operations = legs.flatMap((leg) => leg.operations);
  if (operations.length === 0 || legs.length + operations.length > MAX_STEP_COUNT)
    throwMalformed("deal.legs", `an operation, and at most ${MAX_STEP_COUNT} legs and operations`);
  if (deadline_ms <= valid_from_ms || deadline_ms - valid_from_ms > MAX_INTERVAL_MS)
    throwMalformed("deal.deadline_ms", `1 to ${MAX_INTERVAL_MS} ms after valid_from_ms`);
  const isValidLock = (account: number, index: number) =>
    account > (locking_accounts[index - 1] ?? -1) && legs.some((leg) => leg.account === account);
  if (!locking_accounts.every(isValidLock))
    throwMalformed("deal.locking_accounts", "ascending accounts that have a leg");
  const isAct = (operation: Operation) =>
    "governance" in operation && "act" in (decodeLegExtension(operation.governance) ?? {});
  // An act of the registrar shares its deal only with other acts.
  if (legs.length === 1 && locking_accounts.length === 0 && operations.every(isAct)) return;
  const allowedNames = ["transfer", "pledge", "release", "enforce", "cancel", "reference"];
  if (locking_accounts.length === 0)
    allowedNames.push("split", "issue", "open_account", "transfer_part", "pledge_part");
  for (const operation of operations) {
    const content =
      "governance" in operation ? decodeLegExtension(operation.governance) : operation;
    if (!allowedNames.includes(Object.keys(content ?? {}).join()))
      throwMalformed("deal.legs", `only the operations ${allowedNames.join(", ")}`);
    const reference = content && "reference" in content ? content.reference : "";
    if (utf8ToBytes(reference).length > MAX_REFERENCE_BYTES)
      throwMalformed("deal.legs", `a reference of at most ${MAX_REFERENCE_BYTES} bytes`);
  }
}

function prepareLeg(file: DealFile, index: number, publicKey: string) {
  const { account, operations } =
    file.deal.legs[index] ?? throwMalformed("deal.signatures", "the leg_index of a leg");
  return prepareRequest({ account, publicKey } as AccountSigner, file.registry_id, {
    expires_at_ms: INNER_EXPIRY_MS,
    nonce: index,
    operations: [encodeExtension({ leg: computeDealId(file.deal) }), ...operations],
  });
}

/**
 * Throws a `VerifyError` unless `file` has a well-formed deal of the registry `registryId`, and each
 * signature is one on its leg. It does not check that a key may sign for its account.
 */
export function checkDealFile(file: DealFile, registryId: string): void {
  checkEqual("malformed", "a deal of registry", registryId, file.registry_id);
  checkDealForm(file.deal);
  file.signatures.forEach(({ leg_index, key, request_id, signature }, index) => {
    const previous = file.signatures[index - 1];
    const isAscending =
      !previous ||
      (previous.leg_index === leg_index ? previous.key < key : previous.leg_index < leg_index);
    if (!isAscending || file.signatures[index - MAX_LEG_SIGNATURES]?.leg_index === leg_index)
      throwMalformed("deal.signatures", `ascending keys, at most ${MAX_LEG_SIGNATURES} for a leg`);
    const { message, attachSignature } = prepareLeg(file, leg_index, key);
    const bytes = hexToBytes(signature);
    if (attachSignature(bytes).id === request_id && ed25519.verify(bytes, message, hexToBytes(key)))
      return;
    const description = `the signature of key ${key} is not one on leg ${leg_index + 1} of this deal`;
    throw new VerifyError("invalid_signature", description);
  });
}

/** Returns `file` with the signatures of `signer` on all legs of its account. */
export async function signDeal(file: DealFile, signer: AccountSigner): Promise<DealFile> {
  const legs = [...file.deal.legs.entries()].filter(([, leg]) => leg.account === signer.account);
  if (legs.length === 0) throwMalformed("deal.legs", `a leg of account ${signer.account}`);
  const key = signer.publicKey;
  const isOwn = (index: number) => legs.some(([ownIndex]) => ownIndex === index);
  const signatures = file.signatures.filter(
    (entry) => entry.key !== key || !isOwn(entry.leg_index),
  );
  for (const [index] of legs) {
    const { message, attachSignature } = prepareLeg(file, index, key);
    const { id, encoding } = attachSignature(await signer.signMessage(message));
    const signature = encoding.slice(key.length, key.length + 2 * 64);
    signatures.push({ leg_index: index, key, request_id: id, signature });
  }
  signatures.sort(
    (left, right) => left.leg_index - right.leg_index || (left.key < right.key ? -1 : 1),
  );
  return { ...file, signatures };
}

/**
 * Throws unless `holder` can sell each receipt of the verified batch or block `proof`: it is active,
 * neither pledged nor locked, and at a site that is not suspended.
 */
export function checkUnencumbered(proof: PagedProof, holder: number): void {
  U32.parseValue(holder, "holder");
  const holdings = "pages" in proof ? listHoldings(proof) : [];
  if (holdings.length === 0) {
    throwMalformed("proof", "a batch or block proof of at least one receipt");
  }
  for (const { receipt, site } of holdings) {
    checkAccounts(receipt, { holder });
    if (receipt.pledgee !== null) {
      throw new VerifyError("encumbered", `expected no pledgee, got ${receipt.pledgee}`);
    }
    if (!site.limits.is_active) {
      throw new VerifyError("site_inactive", `site ${site.id} is suspended`);
    }
  }
}
