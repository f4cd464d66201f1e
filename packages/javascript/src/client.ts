/** Verified reads and writes through any operator. */

import { type Change, getFirstCursor } from "./changes.js";
import { Batcher } from "./batcher.js";
import {
  type BlockOptions,
  BlockReader,
  type ProvedWrite,
  type VerifiedBlockProof,
  parseProofIds,
} from "./block-reader.js";
import { DeviceClock, describeOffset } from "./clock.js";
import { type Codec, type JsonInput, U32, U64, checkFieldNames, defineHex } from "./codec.js";
import { COMMITTEE_PATH, verifyCommitteeProof } from "./committee.js";
import { DocumentReader, type PageRecorder, type ReadOptions } from "./document-reader.js";
import {
  RefusedError,
  RejectedError,
  UnavailableError,
  UnknownOutcomeError,
  VerifyError,
  checkEqual,
  ignoreFailedRead,
} from "./errors.js";
import {
  type BlockExpectation,
  type Expectation,
  type Freshness,
  type Integer,
  checkExpectation,
  getPeriod,
  parseBlockExpectation,
  parseExpectation,
  selectFreshness,
  PERIOD_MS,
} from "./expectation.js";
import { PendingError } from "./failover/driver.js";
import {
  type ChangeQuery,
  advanceTracker,
  fetchChangePage,
  fetchSuspendedSites,
  getTrackerLock,
  waitForChange,
} from "./feed.js";
import {
  ACCOUNT_PROOF,
  type AccountProof,
  type Acknowledgment,
  type Checkpoint,
  HASH,
  RECEIPT_PROOF,
  type ReceiptProof,
  SITE_PROOF,
  type SignedState,
  type SiteProof,
} from "./formats.js";
import { FreshReader, type ProofOptions } from "./freshness.js";
import { schedulePreparation } from "./group-key.js";
import type { BatchProof, PortfolioProof, RequestProof } from "./history-formats.js";
import { type LookupOutage, RequestFinder, type RequestLookup } from "./history.js";
import { formatJson, getField } from "./json.js";
import { OperatorPool } from "./operator-pool.js";
import { MAX_PAGE_REQUESTS, MIN_PAGE_BYTES, PageSizer } from "./page-sizer.js";
import { mapPages, splitIntoChunks } from "./pages.js";
import { fetchPledgeLocks } from "./pledge-locks.js";
import {
  type PagedProof,
  type PledgeLocks,
  checkBlockReceipt,
  checkCollateral,
  listReceipts,
} from "./portfolio.js";
import { PriorVersionReader, VersionQuery } from "./prior-versions.js";
import { type Registry, parseRegistry } from "./registry.js";
import {
  AccountKey,
  type AccountSigner,
  type Operation,
  type SignedRequest,
  type VersionedReceipt,
  getExpiryMs,
  prepareRequest,
} from "./requests.js";
import { type PageResult, type ProofRequest, submitPage } from "./submission.js";
import {
  SYSTEM_KEY,
  SYSTEM_PROOF,
  type SystemKey,
  type SystemProof,
  buildSystemPath,
} from "./system-table.js";
import type { Title } from "./title.js";
import {
  type AccountTracker,
  type AccountUpdate,
  type ChangePage,
  type Reconciliation,
  listSuspendedSites,
} from "./tracker.js";
import { Verifier, type VerifierOptions } from "./verifier.js";
import { MAX_PAGE_RECEIPTS, fetchVersionPage } from "./versions.js";

const DEFAULT_TIMEOUT_MS = 20_000;
/** Time from signing to the expiry of a request. */
const REQUEST_LIFETIME_MS = 20_000;
/** No transfer or pledge gives a receipt this version, so the ledger rejects a request for it. */
const UNPLEDGED_VERSION = 2 ** 32 - 1;

type OperationBuilder = (receipt: VersionedReceipt) => Operation;
type Answer = readonly [SignedRequest, PageResult];

/** What `submitRequest` returns or throws. */
export type SubmitResult = Acknowledgment | RejectedError | RefusedError | UnknownOutcomeError;

export interface ClientOptions extends VerifierOptions {
  /** Longest duration of one read or submission, from its first call. */
  readonly timeoutMs?: number;
  /** Is awaited before a request is sent. Store it to resolve a write after an interruption. */
  readonly recordRequest?: (request: SignedRequest) => void | Promise<void>;
}

/** A client of one registry. A checkpoint is never older than the client's earlier reads and writes. */
export class Client {
  readonly registry: Registry;
  readonly verifier: Verifier;
  readonly #pool: OperatorPool;
  readonly #clock: DeviceClock;
  readonly #reader: FreshReader;
  readonly #documents: DocumentReader;
  readonly #blocks: BlockReader;
  readonly #priorVersions: PriorVersionReader;
  readonly #finder: RequestFinder;
  readonly #submissions: Batcher<SignedRequest, PageResult>;
  readonly #bulkSizer = new PageSizer(MIN_PAGE_BYTES);
  readonly #recordRequest: ClientOptions["recordRequest"];
  #registryId: string | undefined;

  /** `registry` is the content of a `registry.json` from a source that the caller trusts. */
  constructor(registry: JsonInput, options: ClientOptions = {}) {
    this.registry = parseRegistry(registry);
    this.verifier = new Verifier(this.registry.group_public_key, options);
    this.#pool = new OperatorPool(
      this.registry,
      this.verifier,
      options.timeoutMs ?? DEFAULT_TIMEOUT_MS,
      (unixMs) => this.#clock.recordOperatorTime(unixMs),
      () => this.#clock.getTimeMs() + this.#clock.offsetMs,
    );
    this.#clock = new DeviceClock(this.#pool, this.verifier.getTimeMs);
    this.#reader = new FreshReader(this.#pool, this.#clock, (deadlineMs) =>
      this.#blocks.proveTimeMs(deadlineMs),
    );
    const sizer = new PageSizer(MIN_PAGE_BYTES);
    this.#submissions = new Batcher(
      (requests) => sizer.selectPage(requests),
      (page, deadlineMs) => submitPage(this.#pool, this.verifier, sizer, page, deadlineMs),
      this.#pool.timeoutMs,
    );
    this.#documents = new DocumentReader(this.#pool, this.#reader, this.verifier);
    this.#blocks = new BlockReader(this.#pool, this.#reader, this.verifier);
    this.#priorVersions = new PriorVersionReader(this.#pool);
    this.#finder = new RequestFinder(this.#pool, this.verifier);
    this.#recordRequest = options.recordRequest;
    this.#registryId = this.registry.registry_id;
    schedulePreparation();
  }

  /** Returns the lag of the device's clock behind an honest operator's, if enough answer in 3 s. */
  fetchClockLagMs(): Promise<number | undefined> {
    return this.#reader.fetchClockLagMs();
  }

  /** Returns a verified checkpoint: that of `freshness.period`, or else one of the last seconds. */
  async fetchCheckpoint(freshness: Freshness = {}): Promise<Checkpoint> {
    const unchecked: unknown = freshness;
    checkFieldNames(unchecked, ["period"], "freshness");
    return this.#documents.fetchCheckpoint(freshness);
  }

  /**
   * Returns a proof that establishes `expectation`. By default it includes every request that was
   * acknowledged before the call, which takes until the current period is signed. Throws a
   * `VerifyError` if an authentic proof shows another holder or pledgee.
   */
  async fetchProof(expectation: Expectation, options: ProofOptions = {}): Promise<ReceiptProof> {
    const { receipt } = parseExpectation(expectation);
    const proof = await this.#exchangeForProof(
      `/v1/receipts/${receipt}/proof`,
      RECEIPT_PROOF,
      (candidate, period) => this.verifier.verifyReceiptProof(candidate, { receipt, period }),
      { ...options, ...selectFreshness(expectation) },
      receipt,
    );
    const { period } = proof.checkpoint;
    checkExpectation(proof, { ...expectation, period }, this.verifier.getTimeMs());
    return proof;
  }

  /** Returns one verified proof of `receipts` with their terms and sites; see `listHoldings`. */
  fetchBatchProof(receipts: readonly Integer[], options: ReadOptions = {}): Promise<BatchProof> {
    return this.#documents.fetchBatchProof(receipts, options);
  }

  /**
   * Returns a current proof of `receipts`, if each is active, pledged to `pledgee`, not locked and at
   * a site that is not suspended. Otherwise it throws a `VerifyError`.
   */
  async checkCollateral(receipts: readonly Integer[], pledgee: number): Promise<BatchProof> {
    const proof = await this.fetchBatchProof(receipts);
    await this.#checkCollateral([proof], pledgee);
    return proof;
  }

  /**
   * Returns the pledges that `pledgee` has locked for deals in `state`, which is that of a verified
   * proof of the last minute. Pass them to `listCollateral` or `findCollateralError`.
   */
  fetchPledgeLocks(pledgee: number, state: PagedProof["state"]): Promise<PledgeLocks> {
    return fetchPledgeLocks(this.#pool, pledgee, state);
  }

  /**
   * Returns a verified block proof of up to 256 `receipts`; see `listHoldings`. By default it includes
   * every request that was acknowledged before the call, whatever the device's clock says. A
   * `VerifyError` with the code `unknown_receipt` is proved too.
   */
  fetchBlockProof(
    receipts: readonly Integer[],
    options: BlockOptions = {},
  ): Promise<VerifiedBlockProof> {
    return this.#blocks.fetchProof(receipts, options);
  }

  /** Like `fetchBlockProof`, for any number of `receipts`. The proofs may be of different blocks. */
  fetchBlockProofs(
    receipts: readonly Integer[],
    options: BlockOptions = {},
  ): Promise<VerifiedBlockProof[]> {
    return this.#blocks.fetchProofs(receipts, options);
  }

  /** Like `fetchBlockProof`, and throws a `VerifyError` unless the proof establishes `expectation`. */
  async checkBlockReceipt(
    expectation: BlockExpectation,
    options: BlockOptions = {},
  ): Promise<VerifiedBlockProof> {
    const verified = await this.fetchBlockProof(
      [parseBlockExpectation(expectation).receipt],
      options,
    );
    checkBlockReceipt(verified.proof, expectation);
    if (expectation.pledgee !== undefined)
      await this.#checkCollateral([verified.proof], expectation.pledgee);
    return verified;
  }

  /** Like `checkCollateral`, with the proofs of `fetchBlockProofs`. */
  async checkBlockCollateral(
    receipts: readonly Integer[],
    pledgee: number,
    options: BlockOptions = {},
  ): Promise<VerifiedBlockProof[]> {
    U32.parseValue(pledgee, "pledgee");
    const proofs = await this.fetchBlockProofs(receipts, options);
    await this.#checkCollateral(
      proofs.map(({ proof }) => proof),
      pledgee,
    );
    return proofs;
  }

  /**
   * Returns a verified proof of all active receipts that `account` holds or has in pledge. It waits
   * for the checkpoint after the selected one.
   */
  async fetchPortfolio(account: number, options: ReadOptions = {}): Promise<PortfolioProof> {
    return this.#documents.fetchPortfolio(await this.fetchAccountProof(account, options));
  }

  /**
   * Like `fetchPortfolio`, in bounded memory. `recordPage` gets each verified page by ascending id,
   * and the result has none. Only a return proves that no receipt is missing.
   */
  async streamPortfolio(
    account: number,
    recordPage: PageRecorder,
    options: ReadOptions = {},
  ): Promise<PortfolioProof> {
    return this.#documents.streamPortfolio(
      await this.fetchAccountProof(account, options),
      recordPage,
    );
  }

  /** Returns the verified history of `receipt` since its issue; see `findReceiptAt`. */
  fetchTitle(receipt: Integer, options: ReadOptions = {}): Promise<Title> {
    return this.#documents.fetchTitle(receipt, options);
  }

  /** Returns a verified proof of the content and the outcome of a request of any age. */
  fetchRequestProof(requestId: string, options: ReadOptions = {}): Promise<RequestProof> {
    return this.#documents.fetchRequestProof(requestId, options);
  }

  /** Returns a page of the change feed up to a current checkpoint. */
  async fetchChanges(query: ChangeQuery = {}, options: ReadOptions = {}): Promise<ChangePage> {
    const { state, checkpoint } = await this.fetchAccountProof(0, options);
    const page = await fetchChangePage(this.#pool, query, state.height);
    return { ...page, cursor_period: checkpoint.period };
  }

  /**
   * Waits up to 5 s for a change, then advances `tracker` to a current checkpoint. Returns the changes
   * of its account, and of the standing of its receipts' sites. After an error, `tracker` is unchanged.
   */
  pollAccount(tracker: AccountTracker): Promise<AccountUpdate> {
    return this.#pollFeed(tracker, async (advanced, changes, proof) => {
      const { sites, recentSites } = await this.#fetchSuspendedSites(tracker, proof);
      return { changes, site_changes: advanced.applySuspensions(sites, recentSites) };
    });
  }

  /** Like `pollAccount`, but leaves the sites to a later call or reconciliation. */
  pollAccountChanges(tracker: AccountTracker): Promise<Change[]> {
    return this.#pollFeed(tracker, (_, changes) => Promise.resolve(changes));
  }

  /**
   * Advances `tracker` to a current portfolio proof, compares the two, and restarts it there. Other
   * calls for `tracker` wait until it ends.
   */
  reconcileAccount(tracker: AccountTracker): Promise<Reconciliation> {
    const verifyProof = (candidate: AccountProof, period: bigint) => {
      const proof = this.verifier.verifyAccountProof(candidate, tracker.account, { period });
      const { height } = proof.state;
      if (getFirstCursor(height + 1n) >= tracker.cursor) return proof;
      throw new PendingError(
        `expected a proof at or after cursor ${tracker.cursor}, got height ${height}`,
      );
    };
    return getTrackerLock(tracker).runTask(async () => {
      const path = `/v1/accounts/${tracker.account}/proof`;
      let proof = await this.fetchAccountProof(tracker.account);
      if (getFirstCursor(proof.state.height + 1n) < tracker.cursor) {
        // This only checks the cursor.
        await advanceTracker(this.#pool, tracker, proof);
        proof = await this.#exchangeForProof(path, ACCOUNT_PROOF, verifyProof, {});
      }
      const portfolio = await this.#documents.fetchPortfolio(proof);
      const [advanced, changes] = await advanceTracker(this.#pool, tracker, proof);
      const { recentSites } = await this.#fetchSuspendedSites(tracker, proof);
      const mismatches = Object.assign(tracker, advanced).reconcilePortfolio(portfolio);
      return {
        portfolio,
        changes,
        mismatches,
        site_changes: tracker.applySuspensions(listSuspendedSites(portfolio), recentSites),
      };
    });
  }

  /** Returns a verified proof of the limits and outstanding totals of `site`. */
  async fetchSiteProof(site: number, options: Freshness & ProofOptions = {}): Promise<SiteProof> {
    return this.#exchangeForProof(
      `/v1/sites/${U32.parseValue(site, "site")}/proof`,
      SITE_PROOF,
      (candidate, period) => this.verifier.verifySiteProof(candidate, site, { period }),
      options,
    );
  }

  /** Returns a verified proof of the keys of `account`. */
  async fetchAccountProof(
    account: number,
    options: Freshness & ProofOptions = {},
  ): Promise<AccountProof> {
    return this.#exchangeForProof(
      `/v1/accounts/${U32.parseValue(account, "account")}/proof`,
      ACCOUNT_PROOF,
      (candidate, period) => this.verifier.verifyAccountProof(candidate, account, { period }),
      options,
    );
  }

  /** Like `fetchProof`, for the delegates and consent of an account, or the locks of a deal. */
  async fetchSystemProof(
    key: SystemKey,
    options: Freshness & ProofOptions = {},
  ): Promise<SystemProof> {
    const checked = SYSTEM_KEY.parseValue(key, "key");
    return this.#exchangeForProof(
      buildSystemPath(checked),
      SYSTEM_PROOF,
      (candidate, period) => this.verifier.verifySystemProof(candidate, key, { period }),
      options,
    );
  }

  /**
   * Returns a current proof that `account` has exactly the public keys `key` and `recoveryKey`.
   * Call it before using a new account: the warehouse chooses both, and either controls it.
   */
  async checkAccountKeys(
    account: number,
    key: string,
    recoveryKey: string | null = null,
  ): Promise<AccountProof> {
    const proof = await this.fetchAccountProof(account);
    checkEqual("wrong_key", "signing key", key, proof.leaf.key);
    checkEqual("wrong_recovery_key", "recovery key", recoveryKey, proof.leaf.recovery_key);
    return proof;
  }

  /** Returns the verified acknowledgment of a request. Its outcome may be a rejection. */
  async fetchAcknowledgment(requestId: string): Promise<Acknowledgment> {
    const { outcome, acknowledgment, result } = await this.findRequest(requestId);
    if (acknowledgment) return acknowledgment;
    if (!result)
      throw new UnavailableError(
        `the outcome of request ${requestId} is unknown: it is not in the kept history, ` +
          "but may be pending or pruned; see findRequest",
      );
    throw new UnavailableError(
      `request ${requestId} has the outcome ${outcome} at height ${result.height}, ` +
        "but no operator proves it; see findRequest",
    );
  }

  /**
   * Returns the outcome of a request of any age. The outcome can be `expired` only if `request` is
   * the signed request, or its id together with `expiresAtMs`.
   */
  async findRequest(
    request: SignedRequest | string,
    expiresAtMs?: Integer,
  ): Promise<RequestLookup> {
    if (typeof request !== "string") return this.findRequest(request.id, getExpiryMs(request));
    const id = HASH.parseValue(request, "requestId");
    const expiry =
      expiresAtMs === undefined ? undefined : U64.parseValue(expiresAtMs, "expiresAtMs");
    const [lookup] = await this.#finder.findRequests([[id, expiry]]);
    if (lookup instanceof Error) throw lookup;
    if (lookup?.acknowledgment) this.#recordAcknowledgment(lookup.acknowledgment);
    return lookup as RequestLookup;
  }

  /** Returns `select` of the answer to `GET path` once more members have signed it than can be faulty. */
  fetchAgreedJson<T>(path: string, select: (response: unknown) => T): Promise<T> {
    return this.#pool.fetchAgreedValue(path, select);
  }

  /** Returns the registry file's id, or else a proved one. */
  async fetchRegistryId(): Promise<string> {
    this.#registryId ??= await this.#pool.runExchange({
      path: COMMITTEE_PATH,
      acceptResponse: (proof) => verifyCommitteeProof(this.verifier, proof).registryId,
    });
    return this.#registryId;
  }

  /**
   * Signs `operations`, which apply all or nothing, with an expiry by the operators' clocks. Throws
   * `UnavailableError` if no operator has stated the time.
   */
  async signOperations(
    key: AccountSigner,
    operations: readonly Operation[],
  ): Promise<SignedRequest> {
    await this.fetchRegistryId();
    return this.#signWithOffset(key, operations, await this.#clock.fetchSigningOffset());
  }

  async #signWithOffset(
    key: AccountSigner,
    operations: readonly Operation[],
    offsetMs: number,
  ): Promise<SignedRequest> {
    const registryId = await this.fetchRegistryId();
    const { message, attachSignature } = prepareRequest(key, registryId, {
      expires_at_ms: BigInt(this.#clock.getTimeMs() + offsetMs + REQUEST_LIFETIME_MS),
      nonce: Math.floor(Math.random() * 2 ** 32),
      operations,
    });
    const isPlainKey = key instanceof AccountKey && key.constructor === AccountKey;
    return attachSignature(
      await (isPlainKey ? key.signMessageAsync(message) : key.signMessage(message)),
    );
  }

  /**
   * Returns the verified acknowledgment that `request` committed. Throws `RejectedError` or
   * `RefusedError` if it can never apply, and `UnknownOutcomeError` if it may have.
   */
  submitRequest(request: SignedRequest): Promise<Acknowledgment> {
    return this.#submitRequest(request);
  }

  /**
   * Like `submitRequest`, with a block proof of up to 256 `receipts` that usually arrives in the same
   * response. Throws `MissingProofError` if only the proof fails.
   */
  async submitWithProof(
    request: SignedRequest,
    receipts: readonly Integer[],
  ): Promise<ProvedWrite> {
    const proofRequest = { ids: parseProofIds(receipts) };
    return this.#blocks.completeWrite(
      await this.#submitRequest(request, proofRequest),
      proofRequest,
    );
  }

  /** Submits independent `requests`, which may execute in any order, and returns a result for each. */
  submitRequests(requests: readonly SignedRequest[]): Promise<SubmitResult[]> {
    const entries = [...requests];
    const getEntry = (index: number) => entries[index] as SignedRequest;
    return this.#submitEntries(entries.length, getEntry) as Promise<SubmitResult[]>;
  }

  /**
   * Like `submitRequests`, for one request of each entry of `operationLists`. Each is signed just
   * before it is sent, so none expires in a long list. If signing fails, that error is the result.
   * After a timeout without any answer, the remaining entries get an `UnavailableError` unsigned.
   */
  submitOperations(
    key: AccountSigner,
    operationLists: readonly (readonly Operation[])[],
  ): Promise<(SubmitResult | Error)[]> {
    const entries = [...operationLists];
    let signingOutage: UnavailableError | undefined;
    const buildError = (cause: unknown) => {
      if (cause instanceof UnavailableError) signingOutage = cause;
      return cause instanceof Error ? cause : new Error("signing failed", { cause });
    };
    return this.#submitEntries(
      entries.length,
      (index, outage) =>
        outage ??
        signingOutage ??
        this.signOperations(key, entries[index] as Operation[]).catch(buildError),
    );
  }

  /**
   * Returns the version of each of `receipts` as one operator states it, and 0 if it knows none.
   * The ledger rejects a request with a false version or an unknown receipt.
   */
  async fetchVersions(receipts: readonly Integer[]): Promise<VersionedReceipt[]> {
    const ids = receipts.map((id) => U32.parseValue(id, "receipt"));
    const versions = await mapPages(splitIntoChunks(ids, MAX_PAGE_RECEIPTS), (page) =>
      fetchVersionPage(this.#pool, page),
    );
    return ids.map((id, index) => ({ id: BigInt(id), version: versions[index] ?? 0 }));
  }

  /**
   * Submits the operation that `buildOperation` returns for the version that `receipt` had when the
   * call began. One operator's statement of it suffices, except for a release or an enforcement.
   */
  writeReceipt(
    key: AccountSigner,
    receipt: Integer,
    buildOperation: OperationBuilder,
  ): Promise<Acknowledgment> {
    return this.#writeReceipt(key, receipt, buildOperation, (request) =>
      this.submitRequest(request),
    );
  }

  /** Like `writeReceipt`, with a block proof of `receipt`; see `submitWithProof`. */
  writeWithProof(
    key: AccountSigner,
    receipt: Integer,
    buildOperation: OperationBuilder,
  ): Promise<ProvedWrite> {
    return this.#writeReceipt(key, receipt, buildOperation, (request) =>
      this.submitWithProof(request, [receipt]),
    );
  }

  transferWithProof(key: AccountSigner, id: Integer, to: number): Promise<ProvedWrite> {
    return this.writeWithProof(key, id, (receipt) => ({ transfer: { receipt, to } }));
  }

  pledgeWithProof(key: AccountSigner, id: Integer, to: number): Promise<ProvedWrite> {
    return this.writeWithProof(key, id, (receipt) => ({ pledge: { receipt, to } }));
  }

  transferReceipt(key: AccountSigner, id: Integer, to: number): Promise<Acknowledgment> {
    return this.writeReceipt(key, id, (receipt) => ({ transfer: { receipt, to } }));
  }

  pledgeReceipt(key: AccountSigner, id: Integer, to: number): Promise<Acknowledgment> {
    return this.writeReceipt(key, id, (receipt) => ({ pledge: { receipt, to } }));
  }

  /** Ends the pledge that has `options.version`, or else the one that existed when the call began. */
  async releaseReceipt(
    key: AccountSigner,
    id: Integer,
    options: { readonly version?: number } = {},
  ): Promise<Acknowledgment> {
    const unchecked: unknown = options;
    checkFieldNames(unchecked, ["version"], "options");
    const { version } = options;
    if (version === undefined)
      return this.writeReceipt(key, id, (receipt) => ({ release: { receipt } }));
    const receipt = { id: U64.parseValue(id, "receipt"), version };
    return this.submitRequest(await this.signOperations(key, [{ release: { receipt } }]));
  }

  async #checkCollateral(proofs: readonly PagedProof[], pledgee: number): Promise<void> {
    if (proofs.every((proof) => listReceipts(proof).length === 0))
      throw new VerifyError("incomplete", "expected at least one receipt");
    // A proved failure needs no members.
    for (const proof of proofs) checkCollateral(proof, pledgee);
    const locksByHeight = new Map<bigint, PledgeLocks>();
    for (const proof of proofs) {
      const { state } = proof;
      if (!locksByHeight.has(state.height))
        locksByHeight.set(state.height, await this.fetchPledgeLocks(pledgee, state));
      checkCollateral(proof, pledgee, locksByHeight.get(state.height));
    }
  }

  async #writeReceipt<T>(
    key: AccountSigner,
    receipt: Integer,
    buildOperation: OperationBuilder,
    submitRequest: (request: SignedRequest) => Promise<T>,
  ): Promise<T> {
    const query = new VersionQuery(U64.parseValue(receipt, "receipt"));
    const submitOperation = async (operation: Operation) =>
      submitRequest(await this.signOperations(key, [operation]));
    const id = query.receipt;
    const { version: statedVersion, kind } = await this.#priorVersions.fetchStatedVersion(query);
    const operation = buildOperation({ id, version: statedVersion });
    if (kind !== "old" || "release" in operation || "enforce" in operation) {
      const version = (await this.#priorVersions.fetchPriorVersion(query)) ?? UNPLEDGED_VERSION;
      return submitOperation(
        version === statedVersion ? operation : buildOperation({ id, version }),
      );
    }
    const submitFirstOperation = async () => {
      if (!(await this.#clock.tryConfirmFirstWrite((input) => this.#verifyPeriodEndMs(input))))
        return submitOperation(operation);
      const request = await this.#signWithOffset(key, [operation], 0);
      return submitRequest(request).catch((error: unknown) => {
        // An old checkpoint has confirmed a slow clock. This code means that it never executed.
        const isExpired = error instanceof RefusedError && error.code === "invalid_expiry";
        if (!isExpired || this.#clock.offsetMs < REQUEST_LIFETIME_MS) throw error;
        return submitOperation(operation);
      });
    };
    try {
      return await submitFirstOperation();
    } catch (error) {
      if (!(error instanceof RejectedError)) throw error;
      if (error.acknowledgment.result.outcome !== "version_conflict") throw error;
      const version = await this.#priorVersions.fetchPriorVersion(query).catch(ignoreFailedRead);
      if (version === undefined) throw error;
      const corrected = buildOperation({ id, version });
      if (formatJson(corrected) === formatJson(operation)) throw error;
      return submitOperation(corrected);
    }
  }

  #verifyPeriodEndMs(input: unknown): number {
    const period = U64.parseValue(getField(input, "period"), "period");
    this.verifier.verifyCheckpoint(input as JsonInput, { period });
    return Number(period + 1n) * PERIOD_MS;
  }

  async #submitRequest(
    request: SignedRequest,
    proofRequest?: ProofRequest,
  ): Promise<Acknowledgment> {
    // A malformed request must not fail the others of its page.
    defineHex().parseValue(request.encoding, "request.encoding");
    await this.#recordRequest?.(request);
    const submission = proofRequest
      ? submitPage(
          this.#pool,
          this.verifier,
          this.#bulkSizer,
          [request],
          undefined,
          proofRequest,
        ).then(([answer]) => answer as PageResult)
      : this.#submissions.runItem(request);
    const answer = await submission.catch((error: unknown) => {
      if (error instanceof UnavailableError) return error;
      throw error;
    });
    const [result] = await this.#buildResults([[request, answer]]);
    if (result instanceof Error) throw result;
    return result as Acknowledgment;
  }

  /** `tracker` is about to advance to `proof`. */
  async #fetchSuspendedSites(tracker: AccountTracker, proof: AccountProof) {
    // A long feed outlasts the time for which operators keep the period at which it ends.
    const { period } = await this.fetchCheckpoint();
    return fetchSuspendedSites(this.#pool, period, tracker, proof.checkpoint.period);
  }

  /** Moves `tracker` to its advanced copy once `buildResult` has succeeded. */
  async #pollFeed<T>(
    tracker: AccountTracker,
    buildResult: (advanced: AccountTracker, changes: Change[], proof: AccountProof) => Promise<T>,
  ): Promise<T> {
    await waitForChange(this.#pool, tracker);
    const proof = await this.fetchAccountProof(tracker.account);
    return getTrackerLock(tracker).runTask(async () => {
      const [advanced, changes] = await advanceTracker(this.#pool, tracker, proof);
      const result = await buildResult(advanced, changes, proof);
      Object.assign(tracker, advanced);
      return result;
    });
  }

  async #exchangeForProof<T extends SignedState>(
    path: string,
    codec: Codec<T>,
    verifyProof: (candidate: T, period: bigint) => T,
    options: Freshness & ProofOptions,
    requiredReceipt?: bigint,
  ): Promise<T> {
    return this.#reader.readProof({ path, requiredReceipt }, options, (response, selectPeriod) => {
      const candidate = codec.parseValue(response, "proof");
      return verifyProof(candidate, selectPeriod(candidate.checkpoint.period));
    });
  }

  /** Gets each of `count` entries just before it is sent. An error is its own result. */
  async #submitEntries(
    count: number,
    getEntry: (
      index: number,
      outage?: Error,
    ) => SignedRequest | Error | Promise<SignedRequest | Error>,
  ): Promise<(SubmitResult | Error)[]> {
    const [sizer, errors] = [this.#bulkSizer, new Map<number, Error>()];
    // Each further page would add its own timeout to that of the call.
    let outage: UnavailableError | undefined;
    let answeredPageCount = 0;
    const prepareEntry = async (index: number) => {
      const entry = await getEntry(index, outage);
      if (entry instanceof Error) errors.set(index, entry);
      return entry instanceof Error ? [] : [entry];
    };
    const submitRecordedPage = async (page: SignedRequest[]) => {
      if (outage) return Array<PageResult>(page.length).fill(outage);
      const startedAtMs = performance.now();
      if (this.#recordRequest) {
        for (const request of page) await this.#recordRequest(request);
        sizer.recordStorage(page.length, performance.now() - startedAtMs);
      }
      const previousCount = answeredPageCount;
      const answers = await submitPage(this.#pool, this.verifier, sizer, page);
      if (!answers.every((answer) => answer instanceof UnavailableError)) answeredPageCount++;
      if (answeredPageCount === previousCount)
        outage = new UnavailableError(
          `not sent after ${this.#pool.timeoutMs} ms without an answer`,
        );
      return answers;
    };
    const submitRequests = async (requests: SignedRequest[]): Promise<Answer[]> => {
      if (requests.length === 0) return [];
      // The sizer only estimates the length of requests that are not signed yet.
      const page = sizer.selectPage(requests);
      const tasks = [
        submitRecordedPage(page),
        submitRequests(requests.slice(page.length)),
      ] as const;
      // No request may be recorded or sent after the call has failed.
      await Promise.allSettled(tasks);
      const [answers, rest] = await Promise.all(tasks);
      return [...page.map((request, index) => [request, answers[index]] as Answer), ...rest];
    };
    const answers = await mapPages(sizer.generatePages(count, prepareEntry), submitRequests);
    const lookupOutage: LookupOutage = {};
    const results = await mapPages(splitIntoChunks(answers, MAX_PAGE_REQUESTS), (chunk) =>
      this.#buildResults(chunk, lookupOutage),
    );
    let resultIndex = 0;
    return Array.from(
      { length: count },
      (_, index) => errors.get(index) ?? (results[resultIndex++] as SubmitResult),
    );
  }

  async #buildResults(answers: readonly Answer[], outage?: LookupOutage): Promise<SubmitResult[]> {
    // A request that is refused for its expiry may have executed earlier.
    const expired = answers.flatMap(([request, answer]) =>
      answer instanceof RefusedError && answer.code === "invalid_expiry" ? [request] : [],
    );
    const offsetMs = expired.length > 0 ? await this.#clock.checkOffset() : 0;
    const found = await this.#finder.findRequests(
      expired.map((item) => [item.id, getExpiryMs(item)]),
      outage,
    );
    const lookups = new Map(expired.map((request, index) => [request, found[index]]));
    return answers.map(([request, answer]) => {
      if (answer instanceof UnavailableError) return new UnknownOutcomeError(request, answer);
      if (answer instanceof RefusedError) {
        const lookup = lookups.get(request);
        if (lookup === undefined) return answer;
        if (offsetMs !== 0) answer.message += `; ${describeOffset(offsetMs)}`;
        if (lookup instanceof Error) return new UnknownOutcomeError(request, answer);
        if (lookup.outcome === "expired") return answer;
        if (!lookup.acknowledgment) return new UnknownOutcomeError(request, answer);
        answer = lookup.acknowledgment;
      }
      this.#recordAcknowledgment(answer);
      return answer.result.outcome === "committed" ? answer : new RejectedError(answer);
    });
  }

  #recordAcknowledgment({ block }: Acknowledgment): void {
    this.#reader.recordPeriod(getPeriod(block.record.timestamp_ms));
  }
}
