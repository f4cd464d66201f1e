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

export const VECTORS = JSON.parse(
  readFileSync(new URL("../../vectors/vectors.json", import.meta.url), "utf8"),
) as Arguments & {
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

export function getDocument(name: string): Document {
  const document = VECTORS.documents[name];
  if (document === undefined) throw new Error(`no document ${name}`);
  return document;
}
