/** Verifies a proof file, or else fetches a proof, and returns what to show. */

import {
  type BatchProof,
  type BlockProof,
  type Client,
  type Expectation,
  type Holding,
  MAX_CHECKPOINT_AGE_MS,
  MAX_CLOCK_SKEW_MS,
  MAX_LARGE_DOCUMENT_BYTES,
  type ReceiptProof,
  VerifyError,
  formatJson,
  getPeriod,
  listHoldings,
  parseJson,
} from "vidalia-client";

import { fetchCurrentStanding } from "./current-standing.js";
import type { ProvedSite } from "./descriptions.js";
import { addPledgeLock } from "./pledge-locks.js";
import { getCurrentAgeMs, recordLivePeriod, startStopwatch, updateTimeFloor } from "./time.js";
import { type Question, describeUncoveredTime, describeUnverifiedAge } from "./verdict.js";
import {
  type ProvedRecords,
  type View,
  buildBlockView,
  buildPortfolioView,
  buildReceiptDownload,
  buildReceiptView,
  buildRequestView,
  buildTitleView,
} from "./views.js";

/** Longest wait for a warehouse or for the parts of a split, so that a file verifies offline. */
const DETAIL_TIMEOUT_MS = 4_000;

export const REGISTRY_KIND = "a registry file";

export type Query = Question &
  (
    | {
        readonly subject: "receipt";
        readonly expectation: Expectation;
      }
    | { readonly subject: "portfolio"; readonly owner: number; readonly period: bigint | undefined }
    | { readonly subject: "request"; readonly requestId: string }
  );

type ReceiptQuery = Query & { subject: "receipt" };

/** The unverified fields that tell the kind of a file, and the period at which to verify it. */
interface Outline {
  readonly checkpoint?: { readonly period?: number };
  readonly current?: Outline;
  readonly receipts?: Outline;
  readonly pages?: readonly ({
    readonly receipts?: readonly ({ readonly id: number } | null)[];
  } | null)[];
  readonly leaf?: { readonly warehouse?: unknown };
  readonly block?: { readonly record?: { readonly height?: number } };
  readonly root?: unknown;
  readonly group_public_key?: unknown;
  readonly deal?: unknown;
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

/** `import` and `transfer-file` write a list of request proofs, and `collateral` one of block proofs. */
function listEntries(outline: Outline): (Outline | null)[] {
  return [outline].flat();
}

/** Returns the file's proof, or that of its list that matches, or else one for the verifier to judge. */
function selectEntry(
  { text, outline }: ProofFile,
  isMatch: (entry: Outline) => boolean,
): [text: string, outline: Outline | null | undefined] {
  if (!Array.isArray(outline)) return [text, outline];
  const entries = listEntries(outline);
  const index = Math.max(
    entries.findIndex((entry) => entry && isMatch(entry)),
    0,
  );
  // `outline` has lost any repeated field, and has rounded large integers.
  const exactEntries = parseJson(text, MAX_LARGE_DOCUMENT_BYTES) as unknown[];
  return [formatJson(exactEntries[index]), entries[index]];
}

/** The verifier reports a malformed entry. */
function listIds(outline: Outline | null | undefined): number[] {
  const pages: NonNullable<Outline["pages"]> = Array.isArray(outline?.pages) ? outline.pages : [];
  return pages.flatMap((page) => page?.receipts ?? []).flatMap((entry) => entry?.id ?? []);
}

function isBlockFile({ outline }: ProofFile): boolean {
  const [entry] = listEntries(outline);
  return entry?.block !== undefined && entry.pages !== undefined;
}

/** Whether `query` takes a proof by nonce, which needs no clock. */
export function isBlockQuery(query: Query): boolean {
  return (
    query.subject === "receipt" && !query.needsHistory && query.expectation.period === undefined
  );
}

function findUnsupportedKind(outline: Outline): string | undefined {
  const [entry] = listEntries(outline);
  if (entry?.leaf?.warehouse !== undefined)
    return Array.isArray(outline) ? "a list of site proofs" : "a site proof";
  if (entry?.group_public_key) return REGISTRY_KIND;
  if (entry?.deal) return "a deal";
  if (entry?.leaf) return "an account proof";
  if (entry?.block && !entry.pages) return "an acknowledgment";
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

/** Returns `undefined` unless the operators state the locks, which they do for about a minute. */
function tryFetchLocks(
  client: Client,
  pledgee: number,
  state: ProvedRecords["state"],
  file?: ProofFile,
) {
  const locks = client.fetchPledgeLocks(pledgee, state);
  return file ? waitForDetail(locks) : locks.catch(() => undefined);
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

/** Returns the expected receipt of the verified `proof`, unless it has another holder. */
function findHolding(proof: BatchProof | BlockProof, { receipt, holder }: Expectation): Holding {
  const holding = listHoldings(proof).find((item) => item.receipt.id === receipt) as Holding;
  const actual = holding.receipt.holder;
  if ((holder ?? actual) === actual) return holding;
  throw new VerifyError("wrong_holder", `expected holder ${holder}, got ${actual}`);
}

/** A saved block proof says only when it held, however recent that is. */
function checkBlockFile({ verifier }: Client, query: ReceiptQuery, file: ProofFile): View {
  const { receipt, period } = query.expectation;
  if (query.atMs !== undefined) throw new VerifyError("time_not_covered", "expected a title proof");
  if (period !== undefined) throw new VerifyError("wrong_period", "a block proof has no period");
  const [text, outline] = selectEntry(file, (entry) => listIds(entry).includes(Number(receipt)));
  const height = outline?.block?.record?.height ?? 0;
  const proof = verifier.verifyBlockProof(text, [...listIds(outline), receipt], { height });
  return buildBlockView(proof, findHolding(proof, query.expectation), query);
}

async function checkLiveReceipt(client: Client, query: ReceiptQuery): Promise<View> {
  const [{ receipt }, getAgeMs] = [query.expectation, startStopwatch()];
  const { proof } = await client.fetchBlockProof([receipt]);
  const holding = findHolding(proof, query.expectation);
  const freshness = { period: getPeriod(proof.block.record.timestamp_ms) };
  const title =
    holding.receipt.status === "split" &&
    (await waitForDetail(client.fetchTitle(receipt, freshness)));
  if (title) return buildTitleView(title, { site: holding.site }, query);
  // Every verifier reads a checkpoint proof, so that is saved if it shows the same.
  const fetchDownload = async () => {
    const batch = await waitForDetail(client.fetchBatchProof([receipt], freshness));
    const describe = ({ receipt, site }: Holding) => formatJson([receipt, site.limits]);
    const isSame = batch && listHoldings(batch).map(describe).join() === describe(holding);
    return isSame ? buildReceiptDownload(batch, BigInt(receipt)) : undefined;
  };
  return { ...buildBlockView(proof, holding, query, getAgeMs), fetchDownload };
}

async function checkReceipt(client: Client, query: ReceiptQuery, file?: ProofFile): Promise<View> {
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
    const proof = verifier.verifyBatchProof(file.text, [...listIds(file.outline), receipt], {
      period,
    });
    return buildReceiptView(proof, findHolding(proof, expectation), query);
  }
  const proof = file
    ? verifier.verifyReceiptProof(file.text, expectation)
    : await client.fetchProof(expectation);
  const provedPeriod = { period: proof.checkpoint.period };
  const [site, title] = await Promise.all([
    tryFetchSite(client, proof),
    proof.receipt.status === "split"
      ? waitForDetail(client.fetchTitle(receipt, provedPeriod))
      : undefined,
  ]);
  if (title) return buildTitleView(title, site, query);
  // Operators keep a period for only a minute, so this cannot wait until the user saves it.
  const batchRead = client.fetchBatchProof([receipt], provedPeriod).catch(() => undefined);
  const fetchDownload = async () => {
    const batch = await waitForDetail(batchRead);
    return batch && buildReceiptDownload(batch, BigInt(receipt));
  };
  return { ...buildReceiptView(proof, { ...proof, ...site }, query), fetchDownload };
}

async function checkSubject(client: Client, query: Query, file?: ProofFile): Promise<View> {
  if (query.subject === "receipt") return checkReceipt(client, query, file);
  if (query.subject === "request") {
    return buildRequestView(
      file
        ? client.verifier.verifyRequestProof(
            selectEntry(file, (entry) => entry.request?.result?.request_id === query.requestId)[0],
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
  const locks = await tryFetchLocks(client, query.owner, proof.receipts.state, file);
  return buildPortfolioView(proof, query, locks);
}

async function checkQuery(client: Client, query: Query, file?: ProofFile): Promise<View> {
  if (query.subject === "receipt" && file && isBlockFile(file))
    return checkBlockFile(client, query, file);
  if (query.subject === "receipt" && !file && isBlockQuery(query))
    return checkLiveReceipt(client, query);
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

function offerStanding(client: Client, view: View): View {
  const receipt = view.title?.receipt.id;
  if (receipt === undefined) return view;
  const fetchStanding = async () => {
    const batch = await client.fetchBatchProof([receipt]).catch(() => undefined);
    return batch && buildReceiptDownload(batch, receipt);
  };
  return { ...view, fetchStanding };
}

/** A live proof includes everything before its request, so its age needs no correct clock. */
async function checkWithAge(client: Client, query: Query, file?: ProofFile): Promise<View> {
  const getAgeMs = startStopwatch();
  const view = await checkQuery(client, query, file);
  const isLive = !file && !query.isPast;
  return isLive && view.proofTime ? { ...view, proofTime: { ...view.proofTime, getAgeMs } } : view;
}

async function checkWithLock(client: Client, query: Query, file?: ProofFile): Promise<View> {
  const view = await checkWithAge(client, query, file);
  const { pledgee, state, receipts: [receipt] = [] } = view.records ?? {};
  if (query.subject !== "receipt" || pledgee === undefined || !state || !receipt) return view;
  return addPledgeLock(view, receipt.id, await tryFetchLocks(client, pledgee, state, file));
}

export async function checkProof(client: Client, query: Query, file?: ProofFile): Promise<View> {
  try {
    const view = offerStanding(client, await checkWithLock(client, query, file));
    return file ? { ...view, laterView: fetchCurrentStanding(client, view) } : view;
  } catch (error) {
    const { atMs } = query;
    if (!(error instanceof VerifyError) || error.code !== "time_not_covered" || atMs === undefined)
      throw error;
    // A proof that fails without the time too is not called authentic.
    const view = await checkQuery(client, { ...query, atMs: undefined }, file);
    // The facts are of another time than the user asked for.
    const verdict = describeUncoveredTime(atMs, view.title);
    return {
      facts: [],
      table: view.table,
      download: view.download,
      describeVerdict: () => verdict,
    };
  }
}
