/** Block proofs under the group key of the vectors, for any nonce. */

import { BLOCK_DIGEST, REQUEST_RESULT, SITE, STATE_SUMMARY } from "../src/formats.js";
import { type BatchProof, PROOF_PAGE } from "../src/history-formats.js";
import { formatJson, parseJson } from "../src/json.js";
import { hashParts, signMessage } from "./mock-committee.js";
import type { Behavior } from "./mock-operators.js";
import { getDocument } from "./vectors.js";

type ProvedState = Pick<BatchProof, "state" | "pages">;

const BLOCK_DST = "VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const ZERO_HASH = "00".repeat(32);
export const BLOCK_PATH = "/v1/proofs/block";

function parseDocument(name: string): Record<string, unknown> {
  return parseJson(getDocument(name).text) as Record<string, unknown>;
}

export function getBatchState(name: string): ProvedState {
  const { state, pages } = parseDocument(name);
  return {
    state: STATE_SUMMARY.parseValue(state, "state"),
    pages: (pages as unknown[]).map((page) => PROOF_PAGE.parseValue(page, "page")),
  };
}

/** Returns the state of the vector `pledged`, in which account 7 is the pledgee of receipt 2. */
export function getPledgedState(): ProvedState {
  const [proof, site] = [parseDocument("pledged"), parseDocument("site")];
  const page = {
    ...{ receipts: [proof.receipt], receipt_nodes: proof.receipt_path },
    ...{ terms: [proof.terms], terms_nodes: proof.terms_path },
    ...{ sites: [site.leaf], site_nodes: [ZERO_HASH] },
  };
  const siteHash = hashParts("\0", SITE.encodeValue(SITE.parseValue(site.leaf, "site")));
  const sites = { root: hashParts("\x01", Buffer.alloc(32), siteHash).toString("hex"), size: 2n };
  const state = { ...STATE_SUMMARY.parseValue(proof.state, "state"), sites };
  return { state, pages: [PROOF_PAGE.parseValue(page, "page")] };
}

export function buildBlockProof({ state, pages }: ProvedState, nonce?: string | null): string {
  const body = `0101ffff${"00".repeat(12)}010000000a${nonce ?? ZERO_HASH}`;
  const preimage = Buffer.from(state.registry_id + ZERO_HASH + body, "hex");
  const result = {
    request_id: hashParts("vidalia/req/v1", preimage).toString("hex"),
    expires_at_ms: 0n,
    outcome: "invalid_operation" as const,
    ...{ operation_index: 0, first_receipt: 0n, first_account: 0 },
  };
  const root = hashParts("\0", REQUEST_RESULT.encodeValue(result)).toString("hex");
  const block = {
    registry_id: state.registry_id,
    record: {
      ...{ height: state.height, timestamp_ms: state.timestamp_ms },
      ...{ block_hash: ZERO_HASH, parent_state_root: ZERO_HASH, results: { root, size: 1n } },
    },
    state_root: hashParts("vidalia/state/v1", STATE_SUMMARY.encodeValue(state)).toString("hex"),
  };
  const message = Buffer.concat([Buffer.from("vidalia/block/v1"), BLOCK_DIGEST.encodeValue(block)]);
  const nonce_proof = nonce ? { siblings: [], key: ZERO_HASH, result, index: 0, path: [] } : null;
  const signature = signMessage(BLOCK_DST, message);
  return formatJson({ format_version: 1, block, signature, state, pages, nonce_proof });
}

/** Answers each block read with `proved`. For receipts that do not exist there, it has no page. */
export function serveBlockProof(proved = getPledgedState()): Behavior {
  return (url, body = "") => {
    const { receipts } = JSON.parse(body) as { receipts: number[] };
    const pages = receipts.some((id) => id < proved.state.receipts.size) ? proved.pages : [];
    const nonce = new URL(url, "http://operator").searchParams.get("nonce");
    return [200, buildBlockProof({ ...proved, pages }, nonce)];
  };
}
