/** Fetches request, title, batch and portfolio proofs, which can take several responses. */

import { U64, checkFieldNames, defineList, throwMalformed } from "./codec.js";
import { RefusedError, UnavailableError, VerifyError, checkEqual } from "./errors.js";
import type { Freshness, Integer } from "./expectation.js";
import { type AccountProof, CHECKPOINT, type Checkpoint, HASH } from "./formats.js";
import type { FreshReader, ProofOptions } from "./freshness.js";
import {
  type BatchProof,
  COUNTS_PROOF,
  type CountsProof,
  MAX_PROOF_RECEIPTS,
  type PortfolioProof,
  type ProofPage,
  REQUEST_PROOF,
  type RequestProof,
  TITLE_PROOF,
} from "./history-formats.js";
import { getField, parseBulkJson } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";
import { concatResults, splitIntoChunks, streamPages } from "./pages.js";
import {
  type Holding,
  PortfolioTally,
  checkAscending,
  checkCounts,
  listHoldings,
  sortIds,
} from "./portfolio.js";
import { type Title, checkTitle, checkTitlePage, type TitleEntry, rebaseEntries } from "./title.js";
import type { Verifier } from "./verifier.js";

/** The ids in each page of a listing but the last. */
const MAX_PAGE_IDS = 65_536;
const MIRROR_GRACE_MS = 4_000;
/** With the grace, a third of the 64 s for which operators keep the state of a period. */
const MIRROR_SCHEDULE_MS = 16_000;

export type ReadOptions = Freshness & ProofOptions;

/** Gets the verified pages of a portfolio by ascending id. */
export type PageRecorder = (holdings: Holding[], page: ProofPage) => void | Promise<void>;

/** A page of the ids of an account, with the proof of their number. */
interface Listing {
  readonly counts: CountsProof;
  readonly ids: readonly bigint[];
  /** The most ids that all pages can have. */
  readonly maxCount: number;
}

/** Mirrors serve a download only until it has fallen behind. */
class MirrorSchedule {
  readonly #startedAtMs = performance.now();
  #isBehind = false;
  #receivedCount = 0;

  constructor(private readonly totalCount = 1) {}

  recordProgress(count: number): void {
    this.#receivedCount += count;
  }

  allowsMirrors(): boolean {
    const allowedMs =
      MIRROR_GRACE_MS + (MIRROR_SCHEDULE_MS * this.#receivedCount) / this.totalCount;
    this.#isBehind ||= performance.now() - this.#startedAtMs >= allowedMs;
    return !this.#isBehind;
  }
}

/** Returns the ids of the page of a listing from `cursor`. */
function parseListedIds(values: unknown, cursor: bigint): readonly bigint[] {
  const ids = defineList(U64).parseValue(values, "receipts");
  checkAscending(ids);
  if ((ids[0] ?? cursor) < cursor) throwMalformed("receipts", `ids from ${cursor}`);
  return ids.length <= MAX_PAGE_IDS
    ? ids
    : throwMalformed("receipts", `at most ${MAX_PAGE_IDS} ids`);
}

/** Only the operators' listing can cause a `VerifyError` of a portfolio. */
function throwInconsistency(error: unknown): never {
  if (!(error instanceof VerifyError)) throw error;
  throw new UnavailableError(`the operators' answer is inconsistent: ${error.message}`);
}

export class DocumentReader {
  constructor(
    private readonly pool: OperatorPool,
    private readonly reader: FreshReader,
    private readonly verifier: Verifier,
  ) {}

  fetchCheckpoint(freshness: Freshness): Promise<Checkpoint> {
    return this.reader.readCheckpoint(freshness, (response, selectPeriod) => {
      const candidate = CHECKPOINT.parseValue(response, "checkpoint");
      return this.verifier.verifyCheckpoint(candidate, { period: selectPeriod(candidate.period) });
    });
  }

  async fetchRequestProof(requestId: string, options: ReadOptions): Promise<RequestProof> {
    const route = {
      path: `/v1/requests/${HASH.parseValue(requestId, "requestId")}/proof`,
      needsOptionalData: true,
    };
    return this.reader.readProof(route, options, (response, selectPeriod) => {
      const proof = REQUEST_PROOF.parseValue(response, "proof");
      if (!("blocks_tree" in proof.anchor)) throwMalformed("proof.anchor", "blocks_tree");
      const { period } = proof.anchor.blocks_tree.checkpoint;
      checkEqual("wrong_period", "period", selectPeriod(period), period);
      return this.verifier.verifyRequestProof(proof, requestId);
    });
  }

  async fetchTitle(receipt: Integer, options: ReadOptions): Promise<Title> {
    const schedule = new MirrorSchedule();
    let { page, reached } = await this.#fetchTitlePage(U64.parseValue(receipt, "receipt"), options);
    const [{ current }, pages] = [page, [page.requests]];
    let [{ period }, isPeriodUsed] = [current.checkpoint, true];
    while (reached) {
      const later = pages.at(-1)?.[0] as TitleEntry;
      const end = { version: reached.version, height: later.request.block.height };
      try {
        ({ page, reached } = await this.#fetchTitlePage(
          reached.id,
          { period },
          end,
          schedule.allowsMirrors(),
        ));
        pages.push(rebaseEntries(page.requests, later, current.state));
        isPeriodUsed = true;
      } catch (error) {
        // A silent member leaves that refusal unconfirmed.
        const mayHaveExpired =
          error instanceof UnavailableError ||
          (error instanceof RefusedError && error.code === "period_expired");
        if (!mayHaveExpired || !isPeriodUsed) throw error;
        // A long title outlasts the time for which operators keep the state of a period.
        [{ period }, isPeriodUsed] = [await this.fetchCheckpoint({}), false];
      }
    }
    return checkTitle({ ...page, current, requests: pages.reverse().flat() });
  }

  async fetchBatchProof(receipts: readonly Integer[], options: ReadOptions): Promise<BatchProof> {
    const ids = sortIds(receipts);
    const first = await this.#fetchBatchPage(ids.slice(0, MAX_PROOF_RECEIPTS), options);
    const chunks = splitIntoChunks(ids, MAX_PROOF_RECEIPTS).slice(1);
    const others = await concatResults(
      this.#streamPages(chunks, ids.length - MAX_PROOF_RECEIPTS, first.checkpoint.period),
    );
    return { ...first, pages: [...first.pages, ...others] };
  }

  /** Returns the portfolio of the account of `account` at the checkpoint of that proof. */
  async fetchPortfolio(account: AccountProof): Promise<PortfolioProof> {
    const collectPages = async (needsAgreement: boolean) => {
      const pages: ProofPage[] = [];
      const proof = await this.#assemblePortfolio(
        account,
        needsAgreement,
        (_, page) => void pages.push(page),
      );
      return { ...proof, receipts: { ...proof.receipts, pages } };
    };
    // A false id shows only in its proof. Agreement lets no second operator cost a download.
    return collectPages(false).catch((error: unknown) => {
      if (!(error instanceof VerifyError)) throw error;
      return collectPages(true).catch(throwInconsistency);
    });
  }

  /** A page that `recordPage` has cannot be withdrawn, so the ids are agreed from the start. */
  streamPortfolio(account: AccountProof, recordPage: PageRecorder): Promise<PortfolioProof> {
    return this.#assemblePortfolio(account, true, recordPage);
  }

  /** Returns the proof without its pages. */
  async #assemblePortfolio(
    account: AccountProof,
    needsAgreement: boolean,
    recordPage: PageRecorder,
  ): Promise<PortfolioProof> {
    const { format_version, checkpoint, state, leaf } = account;
    let first = await this.#fetchListing(leaf.id, checkpoint.period + 1n, 0n);
    // A period without a block repeats the state.
    while (first.counts.checkpoint.root === checkpoint.root)
      first = await this.#fetchListing(leaf.id, first.counts.checkpoint.period + 1n, 0n);
    const receipts = { format_version, checkpoint, state, pages: [] };
    const proof = { format_version, account: leaf.id, counts: first.counts, receipts };
    const tally = new PortfolioTally(proof);
    const chunks = this.#streamIdChunks(account, first, needsAgreement);
    for await (const pages of this.#streamPages(chunks, first.maxCount, checkpoint.period)) {
      tally.addPages(pages);
      for (const page of pages) await recordPage(listHoldings({ state, pages: [page] }), page);
    }
    tally.checkCompleteness();
    return proof;
  }

  /** Yields strictly ascending ids, and holds one page of the listing. */
  async *#streamIdChunks(
    { state, leaf }: AccountProof,
    first: Listing,
    needsAgreement: boolean,
  ): AsyncGenerator<bigint[]> {
    const { period } = first.counts.checkpoint;
    const fetchIds = async (cursor: bigint) => {
      if (!needsAgreement)
        return (cursor === 0n ? first : await this.#fetchListing(leaf.id, period, cursor)).ids;
      const path = `/v1/accounts/${leaf.id}/portfolio?period=${period}&cursor=${cursor}`;
      // Validating each of the equal answers of 34 members would take as long as the proofs.
      const select = (response: unknown) => JSON.stringify(getField(response, "receipts") ?? null);
      const text = await this.pool.fetchAgreedValue(path, select, { parseBody: parseBulkJson });
      return parseListedIds(JSON.parse(text), cursor);
    };
    for (let [cursor, idCount] = [0n, 0]; ;) {
      const ids = await fetchIds(cursor);
      [cursor, idCount] = [(ids.at(-1) ?? -1n) + 1n, idCount + ids.length];
      if (cursor > state.receipts.size || idCount > first.maxCount)
        throwMalformed("receipts", `at most ${first.maxCount} ids that exist`);
      yield* splitIntoChunks(ids, MAX_PROOF_RECEIPTS);
      if (ids.length < MAX_PAGE_IDS) return;
    }
  }

  #fetchListing(account: number, period: bigint, cursor: bigint): Promise<Listing> {
    const route = {
      path: `/v1/accounts/${account}/portfolio`,
      query: `&cursor=${cursor}`,
      needsOptionalData: true,
      parseBody: parseBulkJson,
    };
    return this.reader.readProof(route, { period }, (response) => {
      const counts = COUNTS_PROOF.parseValue(getField(response, "counts"), "counts");
      this.verifier.verifyCheckpoint(counts.checkpoint, { period });
      const [{ held, pledged }, ids] = [
        checkCounts(counts, account),
        parseListedIds(getField(response, "receipts"), cursor),
      ];
      const minCount = cursor === 0n ? Math.min(Math.max(held, pledged), MAX_PAGE_IDS) : 0;
      if (ids.length < minCount || ids.length > held + pledged) {
        throwMalformed("receipts", `the ids of ${held} held and ${pledged} pledged receipts`);
      }
      return { counts, ids, maxCount: held + pledged };
    });
  }

  /** `chunks` have about `idCount` ids. */
  #streamPages(
    chunks: Iterable<bigint[]> | AsyncIterable<bigint[]>,
    idCount: number,
    period: bigint,
  ): AsyncGenerator<ProofPage[]> {
    const schedule = new MirrorSchedule(idCount);
    const fetchChunk = async (chunk: bigint[]) => {
      const { pages } = await this.#fetchBatchPage(chunk, { period }, schedule.allowsMirrors());
      schedule.recordProgress(chunk.length);
      return [...pages];
    };
    // The wait for a response head uses no bandwidth, so it does not narrow the window.
    const getTimeMs = () => this.pool.listed.transferMs;
    return streamPages(chunks, fetchChunk, { windowPages: 1, getTimeMs });
  }

  #fetchBatchPage(
    ids: readonly bigint[],
    options: ReadOptions,
    allowsMirrors = true,
  ): Promise<BatchProof> {
    const route = {
      path: "/v1/proofs/batch",
      allowsMirrors,
      parseBody: parseBulkJson,
      buildBody: () => ({ receipts: ids.map(Number) }),
    };
    return this.reader.readProof(route, options, (response, selectPeriod) => {
      checkFieldNames(response, ["format_version", "checkpoint", "state", "pages"], "proof");
      const period = selectPeriod(CHECKPOINT.parseValue(response.checkpoint, "checkpoint").period);
      return this.verifier.verifyBatchProof(response, ids, { period });
    });
  }

  #fetchTitlePage(
    receipt: bigint,
    options: ReadOptions,
    end?: { version: number; height: bigint },
    allowsMirrors = true,
  ) {
    const query = end && `&version=${end.version}&last_height=${end.height}`;
    const route = {
      path: `/v1/receipts/${receipt}/title`,
      query,
      needsOptionalData: true,
      allowsMirrors,
    };
    return this.reader.readProof(route, options, (response, selectPeriod) => {
      const page = TITLE_PROOF.parseValue(response, "proof");
      const period = selectPeriod(page.current.checkpoint.period);
      this.verifier.verifyReceiptProof(page.current, { receipt, period });
      return { page, reached: checkTitlePage(page, end?.version).reached };
    });
  }
}
