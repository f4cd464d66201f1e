/** How many operators of a registry file must agree, given that the file may be outdated. */

import { throwMalformed } from "./codec.js";
import { UnavailableError } from "./errors.js";
import { type OperatorPool, getMonotonicMs } from "./failover/driver.js";
import { getField } from "./json.js";

const ROSTER_LIFETIME_MS = 60_000;

function parseMemberUrls(info: unknown): string[] {
  const members = getField(info, "operators");
  if (!Array.isArray(members)) throwMalformed("operators", "an array");
  return members.map((member) => String(getField(member, "api_url")).replace(/\/$/, "")).sort();
}

export class Roster {
  #requiredCount = 0;
  #expiresAtMs = -Infinity;

  constructor(private readonly pool: OperatorPool) {}

  /** Returns how many operators of the file include an honest member, at most `2f + 1`. */
  async fetchRequiredCount(deadlineMs?: number): Promise<number> {
    const [{ pool }, nowMs] = [this, getMonotonicMs()];
    if (nowMs < this.#expiresAtMs) return this.#requiredCount;
    const maxCount = 2 * pool.agreementCount - 1;
    const memberUrls = await pool
      .fetchAgreedValue("/v1/info", parseMemberUrls, () => maxCount, deadlineMs)
      .catch((error: unknown) => {
        throw new UnavailableError(
          `expected ${maxCount} operators of the registry file to state the same members, ` +
            `which fails if the file is outdated: ${(error as Error).message}`,
        );
      });
    // Whoever has the URL of a removed operator may lie, besides the faulty members.
    const removedCount = pool.apiUrls.filter((apiUrl) => !memberUrls.includes(apiUrl)).length;
    const count = Math.floor((memberUrls.length - 1) / 3) + 1 + removedCount;
    this.#requiredCount = Math.max(Math.min(count, maxCount), pool.agreementCount);
    this.#expiresAtMs = nowMs + ROSTER_LIFETIME_MS;
    return this.#requiredCount;
  }
}
