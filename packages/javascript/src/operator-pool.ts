/**
 * The operators of a registry. An answer without a proof needs signatures of its proved members. One
 * operator can list many URLs of its own in a registry file, but cannot sign for other members.
 */

import { COMMITTEE_PATH, type Committee, findMember, verifyCommitteeProof } from "./committee.js";
import { RefusedError, UnavailableError } from "./errors.js";
import { MAX_CHECKPOINT_AGE_MS, getAgeMs } from "./expectation.js";
import {
  type Call,
  type Exchange,
  FailoverDriver,
  Tally,
  UnconfirmedError,
  UnsignedRefusalError,
  getMonotonicMs,
  waitForTask,
} from "./failover/driver.js";
import { RECEIPT_PROOF } from "./formats.js";
import { formatJson } from "./json.js";
import type { Registry } from "./registry.js";
import type { Verifier } from "./verifier.js";

const COMMITTEE_LIFETIME_MS = 60_000;
/** A signed read that is open for this long looks for a later committee. */
const STALLED_READ_MS = 1_000;
/** The timeout of that search, and the least time between two fetches of the committee. */
const REFRESH_MS = 3_000;
const UNPROVED_MESSAGE = "no current proof of the committee";

interface AgreementOptions<T> extends Pick<Exchange<T>, "deadlineMs" | "parseBody"> {
  readonly needsQuorum?: (value: T) => boolean;
}

/** A proof of other members has replaced the committee of an open read. */
class CommitteeChangedError extends UnavailableError {}

export class OperatorPool {
  /** The operators and mirrors of the registry file. */
  readonly listed: FailoverDriver;
  #memberDriver: FailoverDriver | undefined;
  #committee?: { value: Committee; expiresAtMs: number };
  #committeeRead: Promise<Committee> | undefined;
  #refreshAtMs = 0;

  constructor(
    { operators, mirrors = [] }: Registry,
    private readonly verifier: Verifier,
    readonly timeoutMs: number,
    recordDate: (unixMs: number) => void,
    private readonly getCorrectedTimeMs: () => number,
  ) {
    const listUrls = (servers: typeof mirrors) => servers.map(({ api_url }) => api_url);
    this.listed = new FailoverDriver(listUrls(operators), timeoutMs, recordDate, listUrls(mirrors));
  }

  computeDeadlineMs(maxTimeoutMs = Infinity): number {
    return getMonotonicMs() + Math.min(maxTimeoutMs, this.timeoutMs);
  }

  /** Returns the first accepted result. Throws `RefusedError` or `UnavailableError`. */
  async runExchange<T>(exchange: Exchange<T>): Promise<T> {
    if (exchange.committee) {
      const { committee, traffic } = exchange;
      const startedAtMs = getMonotonicMs();
      const checkCommittee =
        traffic === "write" ? undefined : () => this.#checkCommittee(committee, startedAtMs);
      return this.#selectDriver(committee).runExchange({ ...exchange, checkCommittee });
    }
    try {
      return await this.listed.runExchange(exchange);
    } catch (error) {
      if (!(error instanceof UnsignedRefusalError)) throw error;
      const { deadlineMs } = error;
      if (getMonotonicMs() >= (this.#committee?.expiresAtMs ?? 0))
        await this.#checkAbsence(exchange, deadlineMs);
      return this.runSignedRead(deadlineMs, (committee) =>
        this.runExchange({ ...exchange, committee, deadlineMs, prefersMirrors: false }),
      );
    }
  }

  /** Calls `read` with the committee, and again if the members change meanwhile. */
  async runSignedRead<T>(
    deadlineMs: number,
    read: (committee: Committee) => Promise<T>,
  ): Promise<T> {
    for (;;) {
      try {
        return await read(await this.fetchCommittee(deadlineMs));
      } catch (error) {
        if (!(error instanceof CommitteeChangedError)) throw error;
      }
    }
  }

  /** Returns `select` of the response to `path` once an honest member has signed it. */
  fetchAgreedValue<T>(
    path: string,
    select: (response: unknown) => T,
    { needsQuorum, deadlineMs, parseBody }: AgreementOptions<T> = {},
  ): Promise<T> {
    return this.runSignedRead(deadlineMs ?? this.computeDeadlineMs(), (committee) => {
      const tally = new Tally();
      const acceptResponse = (response: unknown, { source }: Call) => {
        const value = select(response);
        const expected = needsQuorum?.(value) ? committee.quorum : committee.agreementCount;
        const actual = tally.addAnswer(source, formatJson(value));
        if (actual >= expected) return value;
        throw new UnconfirmedError(
          `${actual} members have signed the answer, expected ${expected}; ` +
            "check that the registry file lists every member",
        );
      };
      return this.runExchange({
        path,
        committee,
        needsAgreement: true,
        deadlineMs,
        parseBody,
        acceptResponse,
      });
    });
  }

  /** Concurrent calls share one proof. Throws `UnavailableError`. */
  async fetchCommittee(deadlineMs: number): Promise<Committee> {
    while (!this.#committee || getMonotonicMs() >= this.#committee.expiresAtMs) {
      if (!this.#committeeRead)
        return (this.#committeeRead = this.#updateCommittee(deadlineMs, 0n).finally(
          () => (this.#committeeRead = undefined),
        ));
      if (getMonotonicMs() >= deadlineMs) throw new UnavailableError(UNPROVED_MESSAGE);
      await waitForTask(this.#committeeRead, deadlineMs - getMonotonicMs());
    }
    return this.#committee.value;
  }

  /**
   * Throws `RefusedError` if the tree of `period` ends before `requiredReceipt`. The proof of receipt 0
   * has that size, and needs no committee, which less than a quorum cannot confirm.
   */
  async #checkAbsence(
    { requiredReceipt, period }: Exchange<unknown>,
    deadlineMs: number,
  ): Promise<void> {
    if (requiredReceipt === undefined) return;
    const [read] = await Promise.allSettled([
      this.listed.runExchange({
        path: `/v1/receipts/0/proof?period=${period}`,
        traffic: "proof",
        // The other half is for the signatures.
        deadlineMs: (getMonotonicMs() + deadlineMs) / 2,
        acceptResponse: (response) =>
          this.verifier.verifyReceiptProof(RECEIPT_PROOF.parseValue(response, "proof"), {
            receipt: 0,
            period,
          }),
      }),
    ]);
    if (read.status === "fulfilled" && requiredReceipt >= read.value.state.receipts.size)
      throw new RefusedError(
        "not_found",
        `receipt ${requiredReceipt} does not exist in period ${period}`,
      );
  }

  async #updateCommittee(deadlineMs: number, minPeriod: bigint): Promise<Committee> {
    try {
      const value = await this.#fetchCurrentCommittee(this.listed, deadlineMs, minPeriod);
      this.#committee = { value, expiresAtMs: getMonotonicMs() + COMMITTEE_LIFETIME_MS };
      return value;
    } catch (error) {
      throw new UnavailableError(`${UNPROVED_MESSAGE}: ${(error as Error).message}`);
    } finally {
      this.#refreshAtMs = getMonotonicMs() + REFRESH_MS;
    }
  }

  /** Throws if `committee` was replaced. Starts a refresh for a read that has stalled. */
  #checkCommittee(committee: Committee, startedAtMs: number): void {
    const cached = this.#committee?.value ?? committee;
    const formatMembers = ({ identityKeys, apiUrls }: Committee) => [identityKeys, apiUrls].join();
    if (cached !== committee && formatMembers(cached) !== formatMembers(committee))
      throw new CommitteeChangedError("the members have changed");
    if (getMonotonicMs() < Math.max(startedAtMs + STALLED_READ_MS, this.#refreshAtMs)) return;
    this.#refreshAtMs = Infinity;
    // After a failure, as in a halt, the cached committee stays.
    this.#updateCommittee(getMonotonicMs() + REFRESH_MS, cached.period + 1n).catch(() => {});
  }

  /** Returns the listed operators, or the members if the list is shorter than a quorum. */
  #selectDriver({ apiUrls, quorum }: Committee): FailoverDriver {
    if (this.listed.apiUrls.length >= quorum) return this.listed;
    if (this.#memberDriver?.apiUrls.join() !== apiUrls.join())
      this.#memberDriver = new FailoverDriver(apiUrls, this.timeoutMs, this.listed.recordDate, []);
    return this.#memberDriver;
  }

  /**
   * Former members keep their keys, so an old proof needs the signatures of a quorum.
   *
   * A committee may have grown, and a slow clock hides the age of a proof. One that tolerates fewer
   * faults than the operators of `driver` must therefore come from an honest one of them.
   */
  async #fetchCurrentCommittee(
    driver: FailoverDriver,
    deadlineMs: number,
    minPeriod: bigint,
  ): Promise<Committee> {
    const [signers, senders, apiUrls] = [new Tally(), new Tally(), new Set<string>()];
    let newest: Committee | undefined;
    const acceptResponse = (response: unknown, { apiUrl, signature }: Call) => {
      const committee = verifyCommitteeProof(this.verifier, response);
      const { period, identityKeys, quorum } = committee;
      if (period < minPeriod)
        throw new UnconfirmedError(`expected period ${minPeriod} or later, got ${period}`);
      const member = findMember(committee, signature);
      const signerCount = member ? signers.addAnswer(member, identityKeys.join()) : 0;
      const senderCount = senders.addAnswer(apiUrl, identityKeys.join());
      if (Math.max(committee.agreementCount, senderCount) < driver.agreementCount)
        throw new UnconfirmedError(
          `${senderCount} operators prove a committee of only ${identityKeys.length} members, expected ${driver.agreementCount}`,
        );
      const ageMs = getAgeMs(period, this.getCorrectedTimeMs());
      if (ageMs <= MAX_CHECKPOINT_AGE_MS || signerCount >= quorum) return committee;
      if (!newest || newest.period < period) newest = committee;
      if (driver === this.listed && apiUrls.add(apiUrl).size >= driver.agreementCount) {
        const memberDriver = this.#selectDriver(newest);
        if (memberDriver !== driver) return memberDriver;
      }
      throw new UnconfirmedError(
        `period ${period} is not current, and no quorum has signed its members`,
      );
    };
    const path = COMMITTEE_PATH;
    const result = await driver.runExchange({ path, needsNonce: true, deadlineMs, acceptResponse });
    return result instanceof FailoverDriver
      ? this.#fetchCurrentCommittee(result, deadlineMs, minPeriod)
      : result;
  }
}
