/** Proofs of an account's delegates and consent, of the locks of a deal, and of the registrar. */

import {
  BOOLEAN,
  U32,
  U64,
  U8,
  type ValueOf,
  defineEnum,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
} from "./codec.js";
import { VerifyError } from "./errors.js";
import { HASH, PATH, PUBLIC_KEY, SIGNED_STATE, TREE_HEAD } from "./formats.js";
import { checkPath } from "./statement.js";

/** The index of the table's head in the system tree. */
export const SYSTEM_TABLE_INDEX = 4n;

export const DELEGATE = defineStruct({
  key: PUBLIC_KEY,
  operations: defineList(
    defineEnum([
      "transfer",
      "pledge",
      "release",
      "enforce",
      "split",
      "cancel",
      "issue",
      "open_account",
      "confirm",
      "order",
    ]),
  ),
  approvals: U8,
  max_daily_grams: defineOption(U64),
  expires_at_ms: defineOption(U64),
});
export const CONSENT = defineStruct({ transfers: BOOLEAN, pledges: BOOLEAN, issues: BOOLEAN });
const LOCK = defineStruct({
  account: U32,
  leg_keys: defineList(PUBLIC_KEY),
  held_receipts: defineList(U64),
  pledged_receipts: defineList(U64),
  is_inherited: BOOLEAN,
});
const NEW_KEYS = { key: PUBLIC_KEY, recovery_key: defineOption(PUBLIC_KEY) };
export const ACT = defineStruct({
  order: HASH,
  action: defineUnion({
    hold: U64,
    lift: defineStruct({ id: U64, version: U32 }),
    transfer: defineStruct({ receipt: U64, to: U32 }),
    void: U64,
    rekey: defineStruct({ account: U32, ...NEW_KEYS }),
    cancel_rekey: U32,
  }),
});
const RECORD = defineUnion({
  authority: defineStruct({
    account: U32,
    delegates: defineList(defineStruct({ delegate: DELEGATE, day: U32, used_grams: U64 })),
    consent: CONSENT,
    inherited_locks: defineOption(defineStruct({ recovery_key: defineOption(PUBLIC_KEY) })),
  }),
  deal: defineStruct({
    id: HASH,
    deadline_ms: U64,
    state: defineUnion({ locked: defineList(LOCK), withdrawn: U32, committed: U32 }),
  }),
  registrar: defineStruct({
    account: U32,
    keys: defineList(PUBLIC_KEY),
    approvals: U8,
    delay_ms: U64,
  }),
  rekey: defineStruct({ account: U32, order: HASH, ...NEW_KEYS, due_ms: U64 }),
  hold: defineStruct({
    receipt: U64,
    order: HASH,
    holder: U32,
    pledgee: defineOption(U32),
    disposal: defineOption(
      defineStruct({ kind: defineEnum(["lift", "transfer", "void"]), to: U32, due_ms: U64 }),
    ),
  }),
});
export const SYSTEM_KEY = defineUnion({
  authority: U32,
  deal: HASH,
  registrar: defineStruct({}),
  rekey: U32,
  hold: U64,
});
const LEAF = defineStruct({ record: RECORD, next_key: SYSTEM_KEY });
export const SYSTEM_PROOF = defineStruct({
  ...SIGNED_STATE,
  inclusion: defineOption(
    defineStruct({ table: TREE_HEAD, table_path: PATH, index: U64, leaf: LEAF, path: PATH }),
  ),
});

export type Act = ValueOf<typeof ACT>;
export type SystemKey = ValueOf<typeof SYSTEM_KEY>;
export type SystemRecord = ValueOf<typeof RECORD>;
export type SystemProof = ValueOf<typeof SYSTEM_PROOF>;

/** Returns a string that sorts as `key` does. */
function formatKey(key: SystemKey): string {
  const padId = (id: number | bigint) => String(id).padStart(20, "0");
  if ("authority" in key) return `0${padId(key.authority)}`;
  if ("deal" in key) return `1${key.deal}`;
  if ("registrar" in key) return "2";
  return "rekey" in key ? `3${padId(key.rekey)}` : `4${padId(key.hold)}`;
}

/** Returns the route that proves the record of `key`. */
export function buildSystemPath(key: SystemKey): string {
  if ("authority" in key) return `/v1/accounts/${key.authority}/authority`;
  if ("deal" in key) return `/v1/deals/${key.deal}/proof`;
  if ("registrar" in key) return "/v1/registrar";
  return "rekey" in key ? `/v1/accounts/${key.rekey}/rekey` : `/v1/receipts/${key.hold}/hold`;
}

function formatRecordKey(record: SystemRecord): string {
  if ("authority" in record) return formatKey({ authority: record.authority.account });
  if ("deal" in record) return formatKey({ deal: record.deal.id });
  if ("registrar" in record) return formatKey({ registrar: {} });
  return formatKey(
    "rekey" in record ? { rekey: record.rekey.account } : { hold: record.hold.receipt },
  );
}

/** Returns the record of `key` in `proof`, which was verified for it, or `null` if there is none. */
export function findSystemRecord({ inclusion }: SystemProof, key: SystemKey): SystemRecord | null {
  const record = inclusion?.leaf.record;
  return record && formatRecordKey(record) === formatKey(key) ? record : null;
}

/** Checks that the state of `proof` has the record of `key`, or has none. */
export function checkSystemInclusion({ state, inclusion }: SystemProof, key: SystemKey): void {
  let isCovered = state.system.size <= SYSTEM_TABLE_INDEX;
  if (inclusion) {
    const { table, table_path, index, leaf, path } = inclusion;
    checkPath("system", TREE_HEAD.encodeValue(table), SYSTEM_TABLE_INDEX, state.system, table_path);
    checkPath("system table", LEAF.encodeValue(leaf), index, table, path);
    const [own, target, next] = [
      formatRecordKey(leaf.record),
      formatKey(key),
      formatKey(leaf.next_key),
    ];
    isCovered = own < next ? own <= target && target < next : own <= target || target < next;
  }
  if (!isCovered) throw new VerifyError("invalid_path", "the proof does not cover the key");
}
