/** A monotonic clock that only a test advances, so that no result depends on the machine's load. */

import type { TestContext } from "node:test";

import type { Committee } from "../src/committee.js";
import { UnavailableError } from "../src/errors.js";
import { type Exchange, FailoverDriver } from "../src/failover/driver.js";

export const COMMITTEE = {
  identityKeys: ["0", "1", "2", "3"] as readonly string[],
  agreementCount: 2,
  quorum: 3,
} as Committee;

export class VirtualClock {
  elapsedMs = 0;

  constructor(private readonly context: TestContext) {
    context.mock.method(performance, "now", () => this.elapsedMs);
  }

  /** Lets each selected exchange fail at its deadline. */
  expireExchanges(isSelected: (exchange: Exchange<unknown>) => boolean): void {
    const runRealExchange = Reflect.get(FailoverDriver.prototype, "runExchange");
    const expireExchange = async (
      { deadlineMs, timeoutMs }: Exchange<unknown>,
      defaultMs: number,
    ) => {
      const endMs = deadlineMs ?? this.elapsedMs + (timeoutMs ?? defaultMs);
      await Promise.resolve();
      this.elapsedMs = Math.max(this.elapsedMs, endMs);
      throw new UnavailableError("no operator answered");
    };
    function runExchange(this: FailoverDriver, exchange: Exchange<unknown>): Promise<unknown> {
      return isSelected(exchange)
        ? expireExchange(exchange, this.timeoutMs)
        : runRealExchange.call(this, exchange);
    }
    this.context.mock.method(FailoverDriver.prototype, "runExchange", runExchange);
  }
}
