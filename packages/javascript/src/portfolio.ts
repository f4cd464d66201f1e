/** The checks of batch and portfolio proofs, except those of group signatures. */

import { type Codec, U32, U64, type ValueOf, defineList, throwMalformed } from "./codec.js";
import { VerifyError, checkEqual } from "./errors.js";
import { type BlockExpectation, type Integer, checkAccounts } from "./expectation.js";
import { RECEIPT, type Receipt, SITE, TERMS, type Terms } from "./formats.js";
import {
  ACCOUNTS_PER_COUNTS_LEAF,
  type BatchProof,
  COUNTS_COMMITMENT,
  COUNTS_LEAF,
  type CountsProof,
  type PortfolioCounts,
  type PortfolioProof,
  type ProofPage,
} from "./history-formats.js";
import { verifyMultiproof } from "./merkle.js";
import { checkPath, checkState } from "./statement.js";

const COUNTS_COMMITMENT_INDEX = 3n;

/** A batch proof or a block proof. */
export type PagedProof = Pick<BatchProof, "state" | "pages">;

export interface Holding {
  readonly receipt: Receipt;
  readonly terms: Terms;
  readonly site: ValueOf<typeof SITE>;
}

/** Until `deadline_ms`, the pledgee cannot release or enforce a receipt, and `deal` can end its pledge. */
export interface PledgeLock {
  readonly deal: string;
  readonly deadline_ms: bigint;
}

/** The locks of one pledgee, by receipt id. No proof of a receipt shows them. */
export type PledgeLocks = ReadonlyMap<bigint, PledgeLock>;

/** Returns the distinct values of `ids` in ascending order. */
export function sortIds(ids: readonly Integer[]): bigint[] {
  return [...new Set(defineList(U64).parseValue(ids, "receipts"))].sort((left, right) =>
    left < right ? -1 : 1,
  );
}

export function checkAscending(ids: readonly bigint[]): void {
  if (ids.some((id, index) => id <= (ids[index - 1] ?? -1n)))
    throwMalformed("receipts", "strictly ascending ids");
}

export function listReceipts({ pages }: PagedProof): Receipt[] {
  return pages.flatMap((page) => page.receipts);
}

/** Checks that `proof` has exactly the receipts of the ascending ids `expected`. */
export function checkReceiptSet(proof: PagedProof, expected: readonly bigint[]): void {
  const actual = listReceipts(proof);
  checkEqual("wrong_receipt", "a receipt count of", expected.length, actual.length);
  actual.forEach(({ id }, index) => checkEqual("wrong_receipt", "receipt", expected[index], id));
}

/** Returns the receipts of a verified proof with their terms and sites, by ascending id. */
export function listHoldings(proof: PagedProof | PortfolioProof): Holding[] {
  return ("pages" in proof ? proof : proof.receipts).pages.flatMap((page) => {
    const terms = new Map(page.terms.map((entry) => [entry.index, entry]));
    const sites = new Map(page.sites.map((site) => [site.id, site]));
    return page.receipts.map(
      (receipt) =>
        ({
          receipt,
          terms: terms.get(receipt.terms_index),
          site: sites.get(receipt.site),
        }) as Holding,
    );
  });
}

/**
 * Returns why `holding` is not active, pledged to `pledgee`, at a site in good standing and free of
 * `locks`.
 */
export function findCollateralError(
  { receipt, site }: Holding,
  pledgee: number,
  locks?: PledgeLocks,
): VerifyError | undefined {
  const accounts = { pledgee: U32.parseValue(pledgee, "pledgee") };
  const lock = locks?.get(receipt.id);
  try {
    checkAccounts(receipt, accounts);
    if (!site.limits.is_active)
      throw new VerifyError("site_inactive", `site ${site.id} is suspended`);
    if (lock)
      throw new VerifyError(
        "encumbered",
        `the pledgee has locked it for deal ${lock.deal}, and can neither release nor enforce it ` +
          `until the Unix time ${lock.deadline_ms} ms`,
      );
    return undefined;
  } catch (error) {
    const { code, message } = error as VerifyError;
    return new VerifyError(code, `receipt ${receipt.id} is not collateral: ${message}`);
  }
}

export function checkCollateral(proof: PagedProof, pledgee: number, locks?: PledgeLocks): void {
  U32.parseValue(pledgee, "pledgee");
  for (const holding of listHoldings(proof)) {
    const error = findCollateralError(holding, pledgee, locks);
    if (error) throw error;
  }
}

/** Checks the accounts of `expectation` against the one receipt of `proof`, with its site. */
export function checkBlockReceipt(proof: PagedProof, { holder, pledgee }: BlockExpectation): void {
  for (const receipt of listReceipts(proof)) checkAccounts(receipt, { holder });
  if (pledgee !== undefined) checkCollateral(proof, pledgee);
}

/**
 * Returns the holdings of a verified `portfolio` that are collateral for its account, which has
 * `locks`. A number is the index that an array method passes to its callback, and is ignored.
 */
export function listCollateral(portfolio: PortfolioProof, locks?: PledgeLocks | number): Holding[] {
  const pledgeLocks = typeof locks === "number" ? undefined : locks;
  return listHoldings(portfolio).filter(
    (holding) => !findCollateralError(holding, portfolio.account, pledgeLocks),
  );
}

export function isInPortfolio({ status, holder, pledgee }: Receipt, account: number): boolean {
  return status === "active" && (holder === account || pledgee === account);
}

/** Checks that the receipts of `proof` are distinct and, with their terms and sites, in its state. */
export function checkPages(proof: PagedProof): void {
  checkAscending(listReceipts(proof).map(({ id }) => id));
  for (const page of proof.pages) {
    const checkLeaves = <T>(
      tree: "receipts" | "terms" | "sites",
      indexField: "id" | "terms_index" | "site",
      codec: Codec<T>,
      nodes: readonly string[],
    ) => {
      const indexes = sortIds(page.receipts.map((receipt) => receipt[indexField]));
      if (!verifyMultiproof(codec, page[tree] as readonly T[], indexes, proof.state[tree], nodes)) {
        throw new VerifyError(
          "invalid_path",
          `the nodes do not prove the ${tree} from index ${indexes[0] ?? 0}`,
        );
      }
    };
    checkLeaves("receipts", "id", RECEIPT, page.receipt_nodes);
    checkLeaves("terms", "terms_index", TERMS, page.terms_nodes);
    checkLeaves("sites", "site", SITE, page.site_nodes);
  }
}

/** Returns the counts of `account`, if they are under the root of `proof.checkpoint`. */
export function checkCounts(proof: CountsProof, account: number): PortfolioCounts {
  const { state, commitment, leaf } = proof;
  checkState(proof);
  checkPath(
    "system",
    COUNTS_COMMITMENT.encodeValue(commitment),
    COUNTS_COMMITMENT_INDEX,
    state.system,
    proof.commitment_path,
  );
  const index = BigInt(Math.floor(account / ACCOUNTS_PER_COUNTS_LEAF));
  checkPath("counts", COUNTS_LEAF.encodeValue(leaf), index, commitment.counts, proof.path);
  return leaf.counts[account % ACCOUNTS_PER_COUNTS_LEAF] as PortfolioCounts;
}

/** What the pages of a portfolio add up to, so that they need not be in memory together. */
export class PortfolioTally {
  #heldCount = 0;
  #pledgedCount = 0;
  readonly #account: number;
  readonly #expected: PortfolioCounts;

  /** Ignores the pages of `receipts`. */
  constructor({ account, counts, receipts }: PortfolioProof) {
    checkEqual(
      "state_root",
      "counted state",
      receipts.checkpoint.root,
      counts.commitment.state_root,
    );
    [this.#account, this.#expected] = [account, checkCounts(counts, account)];
  }

  /** Adds authentic `pages` of receipts that it does not have yet. */
  addPages(pages: readonly ProofPage[]): void {
    for (const receipt of pages.flatMap((page) => page.receipts)) {
      if (!isInPortfolio(receipt, this.#account)) {
        const message = `receipt ${receipt.id} is not an active receipt of account ${this.#account}`;
        throw new VerifyError("wrong_account", message);
      }
      this.#heldCount += Number(receipt.holder === this.#account);
      this.#pledgedCount += Number(receipt.pledgee === this.#account);
    }
  }

  checkCompleteness(): void {
    checkEqual("incomplete", "a held count of", this.#expected.held, this.#heldCount);
    checkEqual("incomplete", "a pledged count of", this.#expected.pledged, this.#pledgedCount);
  }
}

/** Checks that the authentic `receipts` are the whole portfolio that `counts` describes. */
export function checkPortfolio(proof: PortfolioProof): void {
  const tally = new PortfolioTally(proof);
  tally.addPages(proof.receipts.pages);
  tally.checkCompleteness();
}
