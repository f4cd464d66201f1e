/** The checks of request and title proofs, except those of group signatures. */

import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { type Change, listChangedReceipts, listChanges } from "./changes.js";
import { U64 } from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import { type Integer, PERIOD_MS } from "./expectation.js";
import { BLOCK_RECORD, REQUEST_RESULT, type Receipt, type SignedState } from "./formats.js";
import { type ExecutedRequest, TEST_STATE, type TitleProof } from "./history-formats.js";
import { hashParts, rebasePath } from "./merkle.js";
import { REQUEST_BODY, REQUEST_NAMESPACE, type VersionedReceipt } from "./requests.js";
import { checkFormatVersion, checkPath } from "./statement.js";

const GENESIS_PREFIX = utf8ToBytes("vidalia/genesis/v1");
/** The encoding of an empty list of sites and of the tag of a present test state. */
const TEST_STATE_MARKER = Uint8Array.of(0, 0, 0, 0, 1);

export interface Title {
  readonly proof: TitleProof;
  /** The changes of the receipt, after those of the receipts that it was split from. */
  readonly changes: readonly Change[];
  /** The record at the time that the caller named, or else at the checkpoint. */
  readonly receipt: Receipt;
}

/** Checks that the block of `request` has its result, and that this is the result of its body. */
export function checkExecution(request: ExecutedRequest, registryId: string): void {
  const { key, body, result, index, path, block } = request;
  const id = hashParts(
    REQUEST_NAMESPACE,
    hexToBytes(registryId + key),
    REQUEST_BODY.encodeValue(body),
  );
  checkEqual("wrong_request", "request", id, result.request_id);
  checkPath("results", REQUEST_RESULT.encodeValue(result), index, block.results, path);
}

/** Checks that `request` is in the history of `state`. */
export function checkInclusion(
  request: ExecutedRequest,
  state: SignedState["state"],
  blockPath: readonly string[],
): void {
  checkExecution(request, state.registry_id);
  const index = BigInt.asUintN(64, request.block.height - 1n);
  checkPath("blocks", BLOCK_RECORD.encodeValue(request.block), index, state.blocks, blockPath);
}

function isProducer(change: Change, { id, version }: VersionedReceipt): boolean {
  // Any other change to version 0 has wrapped around, which protocol version 1 allowed.
  if ((change.version === 0) !== (change.kind === "issue")) return false;
  return (
    (change.receipt === id && change.version === version) ||
    (version === 0 && change.parts?.includes(id) === true)
  );
}

function isGenerated({ test_genesis, current }: TitleProof, first: VersionedReceipt): boolean {
  if (test_genesis === null) return false;
  const { prefix, test_state } = test_genesis;
  const registryId = hashParts(
    GENESIS_PREFIX,
    hexToBytes(prefix),
    TEST_STATE_MARKER,
    TEST_STATE.encodeValue(test_state),
  );
  return (
    registryId === current.state.registry_id &&
    test_state.receipt_count < 2n ** 32n &&
    test_state.account_count > 0 &&
    first.id < test_state.receipt_count &&
    first.version === 0
  );
}

function throwGapError(reached: VersionedReceipt | null): never {
  const expected = reached
    ? `the request that produced version ${reached.version} of receipt ${reached.id}`
    : "nothing before the issue";
  throw new VerifyError("incomplete", `incomplete proof: expected ${expected}`);
}

/**
 * Checks that the requests of `page`, whose `current` is authentic, lead without a gap to `version`.
 * Returns their changes, and the version before them unless they start at the issue.
 */
export function checkTitlePage(
  page: TitleProof,
  version = page.current.receipt.version,
): { changes: Change[]; reached: VersionedReceipt | null } {
  checkFormatVersion(page);
  const { id, site, commodity, unit, terms_index } = page.current.receipt;
  let { quantity } = page.current.receipt;
  let reached: VersionedReceipt | null = { id, version };
  const changes: Change[] = [];
  for (const { request, block_path } of [...page.requests].reverse()) {
    checkInclusion(request, page.current.state, block_path);
    const previousCount = changes.length;
    for (const change of listChanges(request).reverse()) {
      if (reached === null || change.receipt === undefined || !isProducer(change, reached))
        continue;
      reached = change.version ? { id: change.receipt, version: change.version - 1 } : null;
      quantity = change.part_quantities?.reduce((sum, part) => sum + part) ?? quantity;
      changes.push({ ...change, site, commodity, quantity, unit, terms_index });
    }
    if (changes.length === previousCount) throwGapError(reached);
  }
  if (reached !== null && isGenerated(page, reached)) reached = null;
  else if (page.test_genesis !== null || changes.length === 0) throwGapError(reached);
  return { changes: changes.reverse(), reached };
}

export type TitleEntry = TitleProof["requests"][number];

/** Moves the paths of `entries` to the blocks tree of `state`, in which `later` follows them. */
export function rebaseEntries(
  entries: readonly TitleEntry[],
  later: TitleEntry,
  state: SignedState["state"],
): TitleEntry[] {
  const { block } = later.request;
  const anchor = [BLOCK_RECORD.encodeValue(block), block.height - 1n, later.block_path] as const;
  return entries.map(({ request, block_path }) => ({
    request,
    block_path: rebasePath(request.block.height - 1n, block_path, state.blocks.size, anchor),
  }));
}

/** Checks that `proof`, whose `current` is authentic, has the whole history of its receipt. */
export function checkTitle(proof: TitleProof): Title {
  const { changes, reached } = checkTitlePage(proof);
  return reached ? throwGapError(reached) : { proof, changes, receipt: proof.current.receipt };
}

/** Returns the record of the receipt after all blocks up to the Unix time `atMs`. */
export function findReceiptAt({ proof, changes }: Title, atMs: Integer): Receipt {
  const timeMs = U64.parseValue(atMs, "atMs");
  const [current, state] = [proof.current.receipt, proof.test_genesis?.test_state];
  const records: { startMs: bigint; receipt: Receipt }[] = [];
  if (state && current.id < state.receipt_count) {
    const holder = Number(current.id) % state.account_count;
    // A generated receipt may be retired from the start, and then has no later version.
    const status = current.version === 0 ? current.status : "active";
    records.push({
      startMs: 0n,
      receipt: { ...current, holder, pledgee: null, version: 0, status },
    });
  }
  for (const change of changes) {
    const receipt = listChangedReceipts(records.at(-1)?.receipt ?? current, change).find(
      ({ id }) => id === current.id,
    );
    if (receipt) records.push({ startMs: change.timestamp_ms, receipt });
  }
  const endMs = (proof.current.checkpoint.period + 1n) * BigInt(PERIOD_MS);
  const record = records.filter(({ startMs }) => startMs <= timeMs && timeMs < endMs).at(-1);
  if (record) return record.receipt;
  const range = `from the creation of the receipt, ${records[0]?.startMs ?? endMs} ms, until ${endMs} ms`;
  throw new VerifyError(
    "time_not_covered",
    `the proof covers the Unix times ${range}, got ${timeMs} ms`,
  );
}
