/** The formats of `docs/protocol/history.md`. */

import {
  BOOLEAN,
  U32,
  U64,
  U8,
  type ValueOf,
  defineHex,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
} from "./codec.js";
import {
  BLOCK_RECORD,
  BLS_SIGNATURE,
  CHECKPOINT,
  HASH,
  PATH,
  PUBLIC_KEY,
  RECEIPT,
  RECEIPT_PROOF,
  REQUEST_RESULT,
  SIGNED_STATE,
  SITE,
  STATE_SUMMARY,
  TERMS,
  TREE_HEAD,
} from "./formats.js";
import { REQUEST_BODY } from "./requests.js";

export const ACCOUNTS_PER_COUNTS_LEAF = 6;
/** Most receipts that one call proves. */
export const MAX_PROOF_RECEIPTS = 256;

export const EXECUTED_REQUEST = defineStruct({
  key: PUBLIC_KEY,
  body: REQUEST_BODY,
  result: REQUEST_RESULT,
  index: U64,
  path: PATH,
  block: BLOCK_RECORD,
});
export type ExecutedRequest = ValueOf<typeof EXECUTED_REQUEST>;

export const REQUEST_PROOF = defineStruct({
  format_version: U8,
  request: EXECUTED_REQUEST,
  anchor: defineUnion({
    block_signature: defineStruct({
      registry_id: HASH,
      state_root: HASH,
      signature: BLS_SIGNATURE,
    }),
    blocks_tree: defineStruct({ checkpoint: CHECKPOINT, state: STATE_SUMMARY, block_path: PATH }),
  }),
});
export type RequestProof = ValueOf<typeof REQUEST_PROOF>;

export const TEST_STATE = defineStruct({
  receipt_count: U64,
  account_count: U32,
  terms_bytes: U32,
  has_incompressible_terms: BOOLEAN,
});

export const TITLE_PROOF = defineStruct({
  format_version: U8,
  current: RECEIPT_PROOF,
  requests: defineList(defineStruct({ request: EXECUTED_REQUEST, block_path: PATH })),
  test_genesis: defineOption(defineStruct({ prefix: defineHex(), test_state: TEST_STATE })),
});
export type TitleProof = ValueOf<typeof TITLE_PROOF>;

export const PROOF_PAGE = defineStruct({
  receipts: defineList(RECEIPT),
  receipt_nodes: PATH,
  terms: defineList(TERMS),
  terms_nodes: PATH,
  sites: defineList(SITE),
  site_nodes: PATH,
});
export type ProofPage = ValueOf<typeof PROOF_PAGE>;

export const BATCH_PROOF = defineStruct({ ...SIGNED_STATE, pages: defineList(PROOF_PAGE) });
export type BatchProof = ValueOf<typeof BATCH_PROOF>;

const PORTFOLIO_COUNTS = defineStruct({ held: U32, pledged: U32 });
export type PortfolioCounts = ValueOf<typeof PORTFOLIO_COUNTS>;

export const COUNTS_COMMITMENT = defineStruct({ state_root: HASH, counts: TREE_HEAD });
export const COUNTS_LEAF = defineStruct({
  first_account: U32,
  counts: defineList(PORTFOLIO_COUNTS, ACCOUNTS_PER_COUNTS_LEAF),
});
export const COUNTS_PROOF = defineStruct({
  ...SIGNED_STATE,
  commitment: COUNTS_COMMITMENT,
  commitment_path: PATH,
  leaf: COUNTS_LEAF,
  path: PATH,
});
export type CountsProof = ValueOf<typeof COUNTS_PROOF>;

export const PORTFOLIO_PROOF = defineStruct({
  format_version: U8,
  account: U32,
  counts: COUNTS_PROOF,
  receipts: BATCH_PROOF,
});
export type PortfolioProof = ValueOf<typeof PORTFOLIO_PROOF>;
