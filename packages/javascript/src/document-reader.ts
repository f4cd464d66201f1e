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
import { checkAscending, checkCounts, checkPortfolio, sortIds } from "./portfolio.js";
import { type Title, checkTitle, checkTitlePage, type TitleEntry, rebaseEntries } from "./title.js";
import type { Verifier } from "./verifier.js";

const MIRROR_GRACE_MS = 4_000;
/** With the grace, a third of the 64 s for which operators keep the state of a period. */
const MIRROR_SCHEDULE_MS = 16_000;

export type ReadOptions = Freshness & ProofOptions;

/** Mirrors serve a download only until it has fallen behind. */
class MirrorSchedule {
  readonly #startedAtMs = performance.now();
  #isBehind = false;

  /** `progress` is the part of the download that is done. */
  allowsMirrors(progress = 0): boolean {
    const allowedMs = MIRROR_GRACE_MS + MIRROR_SCHEDULE_MS * progress;
    this.#isBehind ||= performance.now() - this.#startedAtMs >= allowedMs;
    return !this.#isBehind;
  }
}

function parseListedIds(listing: unknown): readonly bigint[] {
  const ids = defineList(U64).parseValue(getField(listing, "receipts"), "receipts");
  checkAscending(ids);
  return ids;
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
    // A false id shows only in its proof. Agreement lets no second operator cost a download.
    for (let needsAgreement = false; ; needsAgreement = true) {
      try {
        return await this.#assemblePortfolio(account, needsAgreement);
      } catch (error) {
        if (!(error instanceof VerifyError)) throw error;
        if (needsAgreement)
          throw new UnavailableError(`the operators' answer is inconsistent: ${error.message}`);
      }
    }
  }

  async #assemblePortfolio(
    { format_version, checkpoint, state, leaf }: AccountProof,
    needsAgreement: boolean,
  ): Promise<PortfolioProof> {
    const path = `/v1/accounts/${leaf.id}/portfolio`;
    let { counts, ids } = await this.#fetchListing(path, leaf.id, checkpoint.period + 1n);
    // A period without a block repeats the state.
    while (counts.checkpoint.root === checkpoint.root) {
      ({ counts, ids } = await this.#fetchListing(path, leaf.id, counts.checkpoint.period + 1n));
    }
    if (needsAgreement)
      ids = await this.pool.fetchAgreedValue(
        `${path}?period=${counts.checkpoint.period}`,
        parseListedIds,
      );
    if (ids.some((id) => id >= state.receipts.size)) throwMalformed("receipts", "ids that exist");
    const receipts = {
      format_version,
      checkpoint,
      state,
      pages: await this.#fetchPages(ids, checkpoint.period),
    };
    const proof = { format_version, account: leaf.id, counts, receipts };
    checkPortfolio(proof);
    return proof;
  }

  #fetchListing(
    path: string,
    account: number,
    period: bigint,
  ): Promise<{ counts: CountsProof; ids: readonly bigint[] }> {
    return this.reader.readProof({ path, needsOptionalData: true }, { period }, (response) => {
      const counts = COUNTS_PROOF.parseValue(getField(response, "counts"), "counts");
      this.verifier.verifyCheckpoint(counts.checkpoint, { period });
      const [{ held, pledged }, ids] = [checkCounts(counts, account), parseListedIds(response)];
      if (ids.length < Math.max(held, pledged) || ids.length > held + pledged) {
        throwMalformed("receipts", `the ids of ${held} held and ${pledged} pledged receipts`);
      }
      return { counts, ids };
    });
  }

  #fetchPages(ids: readonly bigint[], period: bigint): Promise<ProofPage[]> {
    const schedule = new MirrorSchedule();
    let receivedCount = 0;
    const fetchChunk = async (chunk: bigint[]) => {
      const allowsMirrors = schedule.allowsMirrors(receivedCount / ids.length);
      const { pages } = await this.#fetchBatchPage(chunk, { period }, allowsMirrors);
      receivedCount += chunk.length;
      return [...pages];
    };
    return mapPages(splitIntoChunks(ids, MAX_PROOF_RECEIPTS), fetchChunk, 1);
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
