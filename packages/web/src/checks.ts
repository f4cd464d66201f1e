/** Verifies a proof file, or else fetches a proof, and returns what to show. */

import {
  type Client,
  type Expectation,
  MAX_CHECKPOINT_AGE_MS,
  MAX_CLOCK_SKEW_MS,
  MAX_LARGE_DOCUMENT_BYTES,
  type ReceiptProof,
  VerifyError,
  formatJson,
  listHoldings,
  parseJson,
} from "vidalia-client";

import type { ProvedReceipt, ProvedSite } from "./descriptions.js";
import { getCurrentAgeMs, recordLivePeriod, updateTimeFloor } from "./time.js";
import { type Question, describeUnverifiedAge } from "./verdict.js";
import {
  type View,
  buildPortfolioView,
  buildReceiptView,
  buildRequestView,
  buildTitleView,
} from "./views.js";

/** Longest wait for a warehouse or for the parts of a split, so that a file verifies offline. */
const DETAIL_TIMEOUT_MS = 4_000;

export type Query = Question &
  (
    | {
        readonly subject: "receipt";
        readonly expectation: Expectation;
      }
    | { readonly subject: "portfolio"; readonly owner: number; readonly period: bigint | undefined }
    | { readonly subject: "request"; readonly requestId: string }
  );

/** The unverified fields that tell the kind of a file, and the period at which to verify it. */
interface Outline {
  readonly checkpoint?: { readonly period?: number };
  readonly current?: Outline;
  readonly receipts?: Outline;
  readonly pages?: readonly ({
    readonly receipts?: readonly ({ readonly id: number } | null)[];
  } | null)[];
  readonly leaf?: { readonly warehouse?: unknown };
  readonly block?: unknown;
  readonly root?: unknown;
  readonly anchor?: unknown;
  readonly request?: { readonly result?: { readonly request_id?: string } };
}

export interface ProofFile {
  readonly text: string;
  readonly outline: Outline;
  readonly subject: Query["subject"];
  /** The kind of the file, if it is one that the page does not verify. */
  readonly unsupportedKind?: string;
}

/** `import` and `transfer-file` write a list of request proofs. */
function listEntries(outline: Outline): (Outline | null)[] {
  return [outline].flat();
}

/** Returns the proof of `requestId` in a list, or else a proof for the verifier to judge. */
function selectRequestText({ text, outline }: ProofFile, requestId: string): string {
  // `outline` has lost any repeated field, and has rounded large integers.
  const entries = listEntries(parseJson(text, MAX_LARGE_DOCUMENT_BYTES) as Outline);
  const match = entries.find((entry) => entry?.request?.result?.request_id === requestId);
  return Array.isArray(outline) ? formatJson(match ?? entries[0]) : text;
}

function findUnsupportedKind(outline: Outline): string | undefined {
  const [entry] = listEntries(outline);
  if (entry?.leaf?.warehouse !== undefined)
    return Array.isArray(outline) ? "a list of site proofs" : "a site proof";
  if (entry?.leaf) return "an account proof";
  if (entry?.block) return "an acknowledgment";
  return entry?.root ? "a checkpoint" : undefined;
}

export function parseProofFile(text: string): ProofFile {
  try {
    const outline = JSON.parse(text) as Outline;
    const hasRequest = listEntries(outline).some((entry) => entry?.anchor);
    return {
      text,
      outline,
      subject: outline.receipts ? "portfolio" : hasRequest ? "request" : "receipt",
      unsupportedKind: findUnsupportedKind(outline),
    };
  } catch {
    // The verifier reports the syntax error.
    return { text, outline: {}, subject: "receipt" };
  }
}

function waitForDetail<T>(detail: Promise<T>): Promise<T | undefined> {
  return Promise.race([
    detail.catch(() => undefined),
    new Promise<undefined>((resolve) => setTimeout(resolve, DETAIL_TIMEOUT_MS)),
  ]);
}

/** Selects the checkpoint of `proof` if that is current, which saves the wait for the next. */
function selectCurrentPeriod({ checkpoint: { period } }: ReceiptProof): { period?: bigint } {
  return getCurrentAgeMs(period) <= MAX_CHECKPOINT_AGE_MS ? { period } : {};
}

async function tryFetchSite(client: Client, proof: ReceiptProof): Promise<ProvedSite> {
  const site = await waitForDetail(
    client.fetchSiteProof(proof.receipt.site, selectCurrentPeriod(proof)),
  );
  return { site: site?.leaf, sitePeriod: site?.checkpoint.period };
}

/**
 * Returns the period to require: the user's, or else the file's unless it is in the future. The
 * verdict judges its age, because the verifier has only the device's clock.
 */
function selectPeriod(period: Expectation["period"], file?: ProofFile): Expectation["period"] {
  const stated = (file?.outline.current ?? file?.outline.receipts ?? file?.outline)?.checkpoint
    ?.period;
  const isPlausible =
    Number.isSafeInteger(stated) && getCurrentAgeMs(BigInt(stated ?? 0)) >= -MAX_CLOCK_SKEW_MS;
  return period ?? (isPlausible ? stated : undefined);
}

/** Only a live read excludes a period that was signed ahead of its time. */
function recordIfLive(
  { checkpoint }: Pick<ReceiptProof, "checkpoint">,
  requiredPeriod: Expectation["period"],
  file?: ProofFile,
): void {
  if (!file && requiredPeriod === undefined) recordLivePeriod(checkpoint.period);
}

async function checkReceipt(
  client: Client,
  query: Query & { subject: "receipt" },
  file?: ProofFile,
): Promise<View> {
  const { verifier } = client;
  const { receipt } = query.expectation;
  const period = selectPeriod(query.expectation.period, file);
  const expectation = { ...query.expectation, period };
  if (file ? file.outline.current : query.needsHistory) {
    const input = file?.text ?? (await client.fetchTitle(receipt, { period })).proof;
    // The client has checked the period of a fetched title against the operators' time.
    const checkedPeriod = typeof input === "string" ? period : input.current.checkpoint.period;
    const title = verifier.verifyTitleProof(
      input,
      { ...expectation, period: checkedPeriod },
      query.atMs,
    );
    recordIfLive(title.proof.current, period, file);
    return buildTitleView(title, await tryFetchSite(client, title.proof.current), query);
  }
  if (query.atMs !== undefined) throw new VerifyError("time_not_covered", "expected a title proof");
  if (file && Array.isArray(file.outline.pages)) {
    const pages: NonNullable<Outline["pages"]> = file.outline.pages;
    // The verifier reports a malformed entry.
    const ids = pages.flatMap((page) => page?.receipts ?? []).flatMap((entry) => entry?.id ?? []);
    const proof = verifier.verifyBatchProof(file.text, [...ids, receipt], { period });
    const holding = listHoldings(proof).find(
      (holding) => holding.receipt.id === receipt,
    ) as ProvedReceipt;
    if ((expectation.holder ?? holding.receipt.holder) !== holding.receipt.holder) {
      throw new VerifyError(
        "wrong_holder",
        `expected holder ${expectation.holder}, got ${holding.receipt.holder}`,
      );
    }
    return buildReceiptView(proof, holding, query);
  }
  const proof = file
    ? verifier.verifyReceiptProof(file.text, expectation)
    : await client.fetchProof(expectation);
  recordIfLive(proof, period, file);
  const provedPeriod = { period: proof.checkpoint.period };
  const [site, title] = await Promise.all([
    tryFetchSite(client, proof),
    proof.receipt.status === "split"
      ? waitForDetail(client.fetchTitle(receipt, provedPeriod))
      : undefined,
  ]);
  if (title) return buildTitleView(title, site, query);
  return {
    ...buildReceiptView(proof, { ...proof, ...site }, query),
    fetchCompleteProof: () => waitForDetail(client.fetchBatchProof([receipt], provedPeriod)),
  };
}

async function checkSubject(client: Client, query: Query, file?: ProofFile): Promise<View> {
  if (query.subject === "receipt") return checkReceipt(client, query, file);
  if (query.subject === "request") {
    return buildRequestView(
      file
        ? client.verifier.verifyRequestProof(
            selectRequestText(file, query.requestId),
            query.requestId,
          )
        : await client.fetchRequestProof(query.requestId),
    );
  }
  const period = selectPeriod(query.period, file);
  const proof = file
    ? client.verifier.verifyPortfolioProof(file.text, query.owner, { period })
    : await client.fetchPortfolio(query.owner, { period });
  recordIfLive(proof.receipts, period, file);
  return buildPortfolioView(proof, query);
}

export async function checkProof(client: Client, query: Query, file?: ProofFile): Promise<View> {
  // The verdict of a request does not depend on its age.
  const measurement = query.subject === "request" ? undefined : updateTimeFloor(client);
  const view = await checkSubject(client, query, file);
  // The client has checked the period of a fetched proof against the operators' time.
  if ((await measurement) !== false || !file) return view;
  return {
    ...view,
    describeVerdict: (ageMs) => describeUnverifiedAge(view.describeVerdict(ageMs)),
  };
}
