/** The proved formats. Field order is encoding order; a 64-bit integer is a `bigint`. */

import {
  BOOLEAN,
  TEXT,
  U16,
  U32,
  U64,
  U8,
  type ValueOf,
  defineCodec,
  defineEnum,
  defineHex,
  defineList,
  defineOption,
  defineStruct,
  throwMalformed,
} from "./codec.js";

export const FORMAT_VERSION = 1;
/** The encoded `pledgee` of an unpledged receipt. No account has this id. */
const NO_PLEDGEE = 0xffff_ffff;

export const HASH = defineHex(32);
export const PUBLIC_KEY = defineHex(32);
export const UNIT = defineEnum(["gram", "centipound"]);
export const BLS_SIGNATURE = defineHex(48);
export const PATH = defineList(HASH);

const PLEDGEE = defineCodec<number | null>({
  parseValue(value, path) {
    const pledgee = value === null ? null : U32.parseValue(value, path);
    return pledgee === NO_PLEDGEE ? throwMalformed(path, `an id below ${NO_PLEDGEE}`) : pledgee;
  },
  writeValue: (writer, value) => U32.writeValue(writer, value ?? NO_PLEDGEE),
});

export const CHECKPOINT = defineStruct({ period: U64, root: HASH, signature: BLS_SIGNATURE });
export type Checkpoint = ValueOf<typeof CHECKPOINT>;

export const TREE_HEAD = defineStruct({ root: HASH, size: U64 });
export type TreeHead = ValueOf<typeof TREE_HEAD>;

export const STATE_SUMMARY = defineStruct({
  format_version: U8,
  registry_id: HASH,
  height: U64,
  timestamp_ms: U64,
  receipts: TREE_HEAD,
  terms: TREE_HEAD,
  accounts: TREE_HEAD,
  sites: TREE_HEAD,
  blocks: TREE_HEAD,
  system: TREE_HEAD,
});

export const RECEIPT = defineStruct({
  id: U64,
  holder: U32,
  pledgee: PLEDGEE,
  quantity: U64,
  version: U32,
  terms_index: U32,
  site: U32,
  commodity: U16,
  unit: UNIT,
  status: defineEnum(["active", "split", "cancelled"]),
});
export type Receipt = ValueOf<typeof RECEIPT>;

export const TERMS = defineStruct({ index: U32, site: U32, serial: U64, text: defineHex() });
export type Terms = ValueOf<typeof TERMS>;

/** The fields that every proof has. */
export const SIGNED_STATE = { format_version: U8, checkpoint: CHECKPOINT, state: STATE_SUMMARY };
export type SignedState = Pick<ReceiptProof, keyof typeof SIGNED_STATE>;

export const RECEIPT_PROOF = defineStruct({
  ...SIGNED_STATE,
  receipt: RECEIPT,
  receipt_path: PATH,
  terms: TERMS,
  terms_path: PATH,
});
export type ReceiptProof = ValueOf<typeof RECEIPT_PROOF>;

export const SITE = defineStruct({
  id: U32,
  name: TEXT,
  warehouse: U32,
  limits: defineStruct({
    receipt_quota: U64,
    account_quota: U32,
    capacity_tonnes: U64,
    is_active: BOOLEAN,
  }),
  next_serial: U64,
  receipt_count: U64,
  account_count: U32,
  totals: defineList(defineStruct({ commodity: U16, unit: UNIT, quantity: U64 })),
});

export const ACCOUNT = defineStruct({
  id: U32,
  key: PUBLIC_KEY,
  recovery_key: defineOption(PUBLIC_KEY),
});

export const SITE_PROOF = defineStruct({ ...SIGNED_STATE, leaf: SITE, path: PATH });
export type SiteProof = ValueOf<typeof SITE_PROOF>;

export const ACCOUNT_PROOF = defineStruct({ ...SIGNED_STATE, leaf: ACCOUNT, path: PATH });
export type AccountProof = ValueOf<typeof ACCOUNT_PROOF>;

export const OUTCOME = defineEnum([
  "committed",
  "invalid_operation",
  "wrong_key",
  "unknown_receipt",
  "unknown_account",
  "unknown_site",
  "receipt_retired",
  "not_holder",
  "pledged",
  "not_pledgee",
  "version_conflict",
  "not_warehouse",
  "site_inactive",
  "wrong_serial",
  "quota_exceeded",
  "capacity_exceeded",
  "invalid_quantity",
  "invalid_key",
  "governance_refused",
]);

export const REQUEST_RESULT = defineStruct({
  request_id: HASH,
  expires_at_ms: U64,
  outcome: OUTCOME,
  operation_index: U8,
  first_receipt: U64,
  first_account: U32,
});

export const BLOCK_RECORD = defineStruct({
  height: U64,
  timestamp_ms: U64,
  block_hash: HASH,
  parent_state_root: HASH,
  results: TREE_HEAD,
});

export const BLOCK_DIGEST = defineStruct({
  registry_id: HASH,
  record: BLOCK_RECORD,
  state_root: HASH,
});

const RESULT_INCLUSION_FIELDS = { result: REQUEST_RESULT, index: U64, path: PATH };
/** The part of an acknowledgment that differs between the requests of one block. */
export const RESULT_INCLUSION = defineStruct(RESULT_INCLUSION_FIELDS);

export const ACKNOWLEDGMENT = defineStruct({
  format_version: U8,
  ...RESULT_INCLUSION_FIELDS,
  block: BLOCK_DIGEST,
  signature: BLS_SIGNATURE,
});
export type Acknowledgment = ValueOf<typeof ACKNOWLEDGMENT>;
