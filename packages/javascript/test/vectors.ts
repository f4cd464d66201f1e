/** The shared test vectors; `packages/vectors/README.md` describes the file. */

import { readFileSync } from "node:fs";

export interface Arguments {
  group_key: string;
  now_ms: number;
  period?: number;
  receipt?: number;
  holder?: number;
  pledgee?: number;
  request_id?: string;
  id?: number;
  at_ms?: number;
  receipts?: number[];
  nonce?: string;
  height?: number;
  min_height?: number;
  min_timestamp_ms?: number;
}

export interface Case extends Partial<Arguments> {
  document: string;
  name: string;
  result: string;
  edit?: [offset: number, removedLength: number, inserted: string];
}

interface Document extends Partial<Arguments> {
  kind: string;
  text: string;
}

interface RequestVector {
  key_file: object;
  registry_id: string;
  body: object;
  id: string;
  encoding: string;
}

export function readVectorFile(name: string): unknown {
  return JSON.parse(readFileSync(new URL(`../../vectors/${name}`, import.meta.url), "utf8"));
}

export const VECTORS = readVectorFile("vectors.json") as Arguments & {
  documents: Record<string, Document>;
  cases: Case[];
  conventions: {
    formatted_accounts: [number, string][];
    parsed_accounts: [string, number | null][];
    commodity_names: [number, string][];
    quantities: [number, "gram" | "centipound", string][];
  };
  requests: [transfer: RequestVector, ...RequestVector[]];
};

export const HISTORY_VECTORS = readVectorFile("history.json") as typeof VECTORS;

export const BLOCK_VECTORS = readVectorFile("blocks.json") as typeof VECTORS;

export const COMMITTEE_VECTORS = readVectorFile("committee.json") as {
  proof: object;
  compact_proof: object;
  imitated_proof: object;
  answers: (Record<
    "method" | "target" | "request_body" | "body" | "signed_body" | "identity_key",
    string
  > & { status: number; is_binary: boolean })[];
};

export function getDocument(name: string): Document {
  const document =
    VECTORS.documents[name] ?? HISTORY_VECTORS.documents[name] ?? BLOCK_VECTORS.documents[name];
  if (document === undefined) throw new Error(`no document ${name}`);
  return document;
}

/** Returns the arguments of `vector`, and the kind and the edited text of its document. */
export function mergeCase(vector: Case): Arguments & Document {
  const { text, ...merged } = { ...VECTORS, ...getDocument(vector.document), ...vector };
  const [offset, removedLength, inserted] = vector.edit ?? [0, 0, ""];
  return { ...merged, text: text.slice(0, offset) + inserted + text.slice(offset + removedLength) };
}
