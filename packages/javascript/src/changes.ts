/** Committed operations, from the feed or from a proved request, and their effect on a receipt. */

import { hexToBytes } from "@noble/hashes/utils.js";

import { type Codec, TEXT, U16, U32, U64, type ValueOf, defineEnum, defineList } from "./codec.js";
import { HASH, PUBLIC_KEY, type Receipt, UNIT } from "./formats.js";
import type { ExecutedRequest } from "./history-formats.js";
import { getField } from "./json.js";
import type { Operation, VersionedReceipt } from "./requests.js";

/** Bits of a cursor below its height. */
const ORDINAL_BITS = 20n;

const REQUIRED_FIELDS = {
  cursor: U64,
  height: U64,
  timestamp_ms: U64,
  request_id: HASH,
  signer: U32,
  kind: defineEnum([
    "issue",
    "transfer",
    "pledge",
    "release",
    "enforce",
    "split",
    "cancel",
    "open_account",
    "rotate_key",
  ]),
};
const OPTIONAL_FIELDS = {
  receipt: U64,
  version: U32,
  holder: U32,
  pledgee: U32,
  parts: defineList(U64),
  part_quantities: defineList(U64),
  account: U32,
  site: U32,
  commodity: U16,
  quantity: U64,
  unit: UNIT,
  terms_index: U32,
  deal: HASH,
  cause: TEXT,
  reference: TEXT,
  key: PUBLIC_KEY,
  order: HASH,
  owner: U32,
  due_ms: U64,
};
type ValuesOf<F> = { readonly [Name in keyof F]: ValueOf<F[Name]> };

/** `version`, `holder` and `pledgee` are new values; `site` to `terms_index` describe `receipt`. */
export type Change = ValuesOf<typeof REQUIRED_FIELDS> & Partial<ValuesOf<typeof OPTIONAL_FIELDS>>;

/** Ignores unknown fields, because the feed may gain some. */
export function parseChange(value: unknown): Change {
  const fields = Object.entries<Codec<unknown>>({ ...REQUIRED_FIELDS, ...OPTIONAL_FIELDS })
    .filter(([name]) => name in REQUIRED_FIELDS || getField(value, name) !== undefined)
    .map(([name, codec]) => [name, codec.parseValue(getField(value, name), `change.${name}`)]);
  return Object.fromEntries(fields) as Change;
}

/** Returns the cursor of the first change at `height`. */
export function getFirstCursor(height: bigint): bigint {
  return height << ORDINAL_BITS;
}

/** The hex with which the header of a leg or a derived request starts, and its cause. */
const HEADERS = [["03"], ["040301"], ["0401", "lock"], ["0402", "unlock"]] as const;
const SITE_KEYS_PREFIX = "0404";
const REFERENCE_PREFIX = "08";
const ORDER_PREFIX = "0405";
const ORDER_STEPS = [
  "hold",
  "transfer_notice",
  "void_notice",
  "rekey_notice",
  "lift",
  "ordered_transfer",
  "void",
  "restored_pledge",
  "rekey",
  "rekey_cancellation",
] as const;
const DERIVED_KEY = "00".repeat(32);

/** Reads the step, the order, the owner and the due time of an encoded `OrderCause`. */
function readOrderCause(hex: string): Pick<Change, "cause" | "order" | "owner" | "due_ms"> {
  const view = new DataView(hexToBytes(hex).buffer);
  return {
    cause: ORDER_STEPS[view.getUint8(0)] ?? "other",
    order: hex.slice(2, 66),
    owner: view.getUint32(33, true),
    ...(view.getUint8(49) === 1 && { due_ms: view.getBigUint64(50, true) }),
  };
}

/** Returns what the first of `operations` says about all changes of its request. */
function readHeader([first]: readonly Operation[]): Pick<Change, "deal" | "cause"> {
  const payload = first && "governance" in first ? first.governance : "";
  if (payload.startsWith(ORDER_PREFIX)) return readOrderCause(payload.slice(ORDER_PREFIX.length));
  const [prefix, cause] = HEADERS.find(([start]) => payload.startsWith(start)) ?? [];
  if (prefix) return { deal: payload.slice(prefix.length), ...(cause && { cause }) };
  return payload.startsWith(SITE_KEYS_PREFIX) ? { cause: "site_keys" } : {};
}

/** Returns the changes that `request` made, each with the first cursor of its block. */
export function listChanges({ key, body, result, block }: ExecutedRequest): Change[] {
  if (result.outcome !== "committed" || !("account" in body.signer)) return [];
  const [signer, { height, timestamp_ms }] = [body.signer.account, block];
  const common = {
    cursor: getFirstCursor(height),
    height,
    timestamp_ms,
    request_id: result.request_id,
    signer,
    ...(key !== DERIVED_KEY && { key }),
    ...readHeader(body.operations),
  };
  let loan = {};
  const buildChange = (kind: Change["kind"], { receipt }: { receipt: VersionedReceipt }) => ({
    ...common,
    kind,
    receipt: receipt.id,
    version: (receipt.version + 1) >>> 0,
  });
  let [nextReceipt, nextAccount] = [result.first_receipt, result.first_account];
  return body.operations.flatMap((operation: Operation): Change | [] => {
    if ("governance" in operation && operation.governance.startsWith(REFERENCE_PREFIX)) {
      // The text follows the tag and its length.
      const bytes = hexToBytes(operation.governance).subarray(1 + 4);
      const reference = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
      loan = reference ? { reference } : {};
    }
    if ("transfer" in operation)
      return { ...buildChange("transfer", operation.transfer), holder: operation.transfer.to };
    if ("pledge" in operation)
      return { ...buildChange("pledge", operation.pledge), pledgee: operation.pledge.to, ...loan };
    if ("release" in operation) return buildChange("release", operation.release);
    if ("enforce" in operation)
      return { ...buildChange("enforce", operation.enforce), holder: signer };
    if ("cancel" in operation) return buildChange("cancel", operation.cancel);
    if ("split" in operation) {
      const part_quantities = operation.split.quantities;
      const parts = part_quantities.map(() => nextReceipt++);
      return { ...buildChange("split", operation.split), parts, part_quantities };
    }
    if ("issue" in operation) {
      const { holder, pledgee, site, commodity, quantity, unit } = operation.issue;
      const fields = {
        holder,
        ...(pledgee !== null && { pledgee, ...loan }),
        site,
        commodity,
        quantity,
        unit,
      };
      return { ...common, kind: "issue", receipt: nextReceipt++, version: 0, ...fields };
    }
    if ("open_account" in operation)
      return { ...common, kind: "open_account", account: nextAccount++ };
    return "rotate_key" in operation ? { ...common, kind: "rotate_key" } : [];
  });
}

/**
 * Returns the records after `change`: that of its receipt, and those of its parts. `previous`
 * supplies the immutable fields, and the holder after a release.
 */
export function listChangedReceipts(previous: Receipt, change: Change): Receipt[] {
  const { kind } = change;
  const changed: Receipt = {
    ...previous,
    id: change.receipt ?? previous.id,
    holder: change.holder ?? (kind === "release" ? previous.holder : change.signer),
    pledgee: change.pledgee ?? null,
    version: change.version ?? 0,
    status: kind === "split" ? "split" : kind === "cancel" ? "cancelled" : "active",
  };
  const parts = (change.parts ?? []).map((id, index): Receipt => {
    const quantity = change.part_quantities?.[index] ?? 0n;
    return { ...changed, id, quantity, version: 0, status: "active" };
  });
  return [changed, ...parts];
}
