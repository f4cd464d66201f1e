/** How many operators of a registry file must agree, given that the file may be outdated. */

import { throwMalformed } from "./codec.js";
import { UnavailableError } from "./errors.js";
import { type OperatorPool, getMonotonicMs } from "./failover/driver.js";
import { getField } from "./json.js";
import type { Registry } from "./registry.js";

const ROSTER_LIFETIME_MS = 60_000;

function parseMembers(info: unknown): [apiUrl: string, id: string][] {
  const members = getField(info, "operators");
  if (!Array.isArray(members)) throwMalformed("operators", "an array");
  const parseMember = (member: unknown): [string, string] => [
    String(getField(member, "api_url")).replace(/\/$/, ""),
    String(getField(member, "id")),
  ];
  return members.map(parseMember).sort();
}

export class Roster {
  #requiredCount?: { value: Promise<number>; expiresAtMs: number };

  constructor(
    private readonly pool: OperatorPool,
    private readonly operators: Registry["operators"],
  ) {}

  /** Returns `select` of the response to `path` once an honest member has given it. */
  async fetchAgreedValue<T>(
    path: string,
    select: (response: unknown) => T,
    needsQuorum?: (value: T) => boolean,
    deadlineMs?: number,
  ): Promise<T> {
    const [{ pool }, nowMs] = [this, getMonotonicMs()];
    if (!this.#requiredCount || nowMs >= this.#requiredCount.expiresAtMs)
      this.#requiredCount = {
        value: this.#fetchRequiredCount(deadlineMs),
        expiresAtMs: nowMs + ROSTER_LIFETIME_MS,
      };
    const count = await this.#requiredCount.value;
    const getRequiredCount = (value: T) => (needsQuorum?.(value) ? pool.quorum : count);
    try {
      return await pool.fetchAgreedValue(path, select, getRequiredCount, deadlineMs);
    } catch (error) {
      if (count > pool.agreementCount)
        (error as Error).message +=
          `; ${count} operators must agree, because the registry file differs from /v1/info`;
      throw error;
    }
  }

  /** Returns how many operators of the file include an honest member, at most `2f + 1`. */
  async #fetchRequiredCount(deadlineMs?: number): Promise<number> {
    const { pool, operators } = this;
    const maxCount = 2 * pool.agreementCount - 1;
    const members = await pool
      .fetchAgreedValue("/v1/info", parseMembers, () => maxCount, deadlineMs)
      .catch((error: unknown) => {
        this.#requiredCount = undefined;
        throw new UnavailableError(
          `expected ${maxCount} operators of the registry file to state the same members, ` +
            `which fails if the file is outdated: ${(error as Error).message}`,
        );
      });
    const [urls, ids] = [members.map(([apiUrl]) => apiUrl), members.map(([, id]) => id)];
    // A file without any member's URL may reach the members under other names.
    const listedCount =
      operators.filter(({ api_url }) => urls.includes(api_url)).length ||
      operators.filter(({ id }) => id !== undefined && ids.includes(String(id))).length;
    // Whoever has the URL of a removed operator may lie, besides the faulty members.
    const count = Math.floor((members.length - 1) / 3) + 1 + operators.length - listedCount;
    return Math.max(Math.min(count, maxCount), pool.agreementCount);
  }
}
