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
import { getField } from "./json.js";
import type { OperatorPool } from "./operator-pool.js";
import { mapPages, splitIntoChunks } from "./pages.js";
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
/** Receipts of a portfolio that are downloaded before any of them is passed on. */
const SEGMENT_RECEIPTS = 16_384;
const MIRROR_GRACE_MS = 4_000;
/** With the grace, a third of the 64 s for which operators keep the state of a period. */
const MIRROR_SCHEDULE_MS = 16_000;

export type ReadOptions = Freshness & ProofOptions;

/** Gets the verified pages of a portfolio by ascending id. */
export type PageRecorder = (holdings: Holding[], page: ProofPage) => void | Promise<void>;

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
function parseListedIds(listing: unknown, cursor: bigint): readonly bigint[] {
  const ids = defineList(U64).parseValue(getField(listing, "receipts"), "receipts");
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
        if (!(error instanceof RefusedError && error.code === "period_expired" && isPeriodUsed))
          throw error;
        // A long title outlasts the time for which operators keep the state of a period.
        [{ period }, isPeriodUsed] = [await this.fetchCheckpoint({}), false];
      }
    }
    return checkTitle({ ...page, current, requests: pages.reverse().flat() });
  }

  async fetchBatchProof(receipts: readonly Integer[], options: ReadOptions): Promise<BatchProof> {
    const ids = sortIds(receipts);
    const first = await this.#fetchBatchPage(ids.slice(0, MAX_PROOF_RECEIPTS), options);
    const others = await this.#fetchPages(ids.slice(MAX_PROOF_RECEIPTS), first.checkpoint.period);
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
    const { counts, ids } = await this.#fetchPortfolioIds(account, needsAgreement);
    const receipts = { format_version, checkpoint, state, pages: [] };
    const proof = { format_version, account: leaf.id, counts, receipts };
    const [tally, schedule] = [new PortfolioTally(proof), new MirrorSchedule(ids.length)];
    for (const segment of splitIntoChunks(ids, SEGMENT_RECEIPTS)) {
      const pages = await this.#fetchPages(segment, checkpoint.period, schedule);
      tally.addPages(pages);
      for (const page of pages) await recordPage(listHoldings({ state, pages: [page] }), page);
    }
    tally.checkCompleteness();
    return proof;
  }

  async #fetchPortfolioIds(
    { checkpoint, state, leaf }: AccountProof,
    needsAgreement: boolean,
  ): Promise<{ counts: CountsProof; ids: readonly bigint[] }> {
    const [path, pages] = [`/v1/accounts/${leaf.id}/portfolio`, new Array<readonly bigint[]>()];
    for (let [period, cursor] = [checkpoint.period + 1n, 0n]; ;) {
      const { counts, maxCount, ...listing } = await this.#fetchListing(
        path,
        leaf.id,
        period,
        cursor,
      );
      // A period without a block repeats the state.
      if (counts.checkpoint.root === checkpoint.root) {
        period++;
        continue;
      }
      const select = (response: unknown) => parseListedIds(response, cursor);
      const ids = needsAgreement
        ? await this.pool.fetchAgreedValue(`${path}?period=${period}&cursor=${cursor}`, select)
        : listing.ids;
      cursor = (ids.at(-1) ?? -1n) + 1n;
      if (cursor > state.receipts.size || MAX_PAGE_IDS * pages.length + ids.length > maxCount)
        throwMalformed("receipts", `at most ${maxCount} ids that exist`);
      pages.push(ids);
      if (ids.length < MAX_PAGE_IDS) return { counts, ids: pages.flat() };
    }
  }

  #fetchListing(path: string, account: number, period: bigint, cursor: bigint) {
    const route = { path, query: `&cursor=${cursor}`, needsOptionalData: true };
    return this.reader.readProof(route, { period }, (response) => {
      const counts = COUNTS_PROOF.parseValue(getField(response, "counts"), "counts");
      this.verifier.verifyCheckpoint(counts.checkpoint, { period });
      const [{ held, pledged }, ids] = [
        checkCounts(counts, account),
        parseListedIds(response, cursor),
      ];
      const minCount = cursor === 0n ? Math.min(Math.max(held, pledged), MAX_PAGE_IDS) : 0;
      if (ids.length < minCount || ids.length > held + pledged) {
        throwMalformed("receipts", `the ids of ${held} held and ${pledged} pledged receipts`);
      }
      return { counts, ids, maxCount: held + pledged };
    });
  }

  #fetchPages(
    ids: readonly bigint[],
    period: bigint,
    schedule = new MirrorSchedule(ids.length),
  ): Promise<ProofPage[]> {
    const fetchChunk = async (chunk: bigint[]) => {
      const { pages } = await this.#fetchBatchPage(chunk, { period }, schedule.allowsMirrors());
      schedule.recordProgress(chunk.length);
      return [...pages];
    };
    // The wait for a response head uses no bandwidth, so it does not narrow the window.
    const getTransferMs = () => this.pool.listed.transferMs;
    return mapPages(splitIntoChunks(ids, MAX_PROOF_RECEIPTS), fetchChunk, 1, getTransferMs);
  }

  #fetchBatchPage(
    ids: readonly bigint[],
    options: ReadOptions,
    allowsMirrors = true,
  ): Promise<BatchProof> {
    const route = {
      path: "/v1/proofs/batch",
      allowsMirrors,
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
