/** Proved reads. Each starts with a block proof by nonce, so none relies on the device's clock. */

import {
  type BlockProof,
  Client,
  type Holding,
  type Registry,
  findSystemRecord,
  getPeriod,
  listHoldings,
} from "vidalia-client";

const TIMEOUT_MS = 12_000;

export interface ProvedState {
  readonly holdings: Holding[];
  readonly state: BlockProof["state"];
  /** The period whose checkpoint will include `state`. */
  readonly period: bigint;
}

export class Ledger {
  readonly client: Client;

  constructor(registry: Registry) {
    this.client = new Client(registry, { timeoutMs: TIMEOUT_MS });
  }

  /** Proves up to 256 receipts in a block that includes everything before this call. */
  async proveState(ids: readonly bigint[] = []): Promise<ProvedState> {
    const { proof } = await this.client.fetchBlockProof(ids);
    const { state } = proof;
    return { holdings: listHoldings(proof), state, period: getPeriod(state.timestamp_ms) };
  }

  /** Like `proveState`, for any number of receipts. */
  async proveHoldings(ids: readonly bigint[]): Promise<Holding[]> {
    return (await this.client.fetchBlockProofs(ids)).flatMap(({ proof }) => listHoldings(proof));
  }

  /** Returns the keys, delegates and consent of `account` at the end of `period`. */
  async proveAuthority(account: number, period: bigint) {
    const key = { authority: account };
    const [{ leaf }, system] = await Promise.all([
      this.client.fetchAccountProof(account, { period }),
      this.client.fetchSystemProof(key, { period }),
    ]);
    const record = findSystemRecord(system, key);
    const authority = record && "authority" in record ? record.authority : null;
    // While an account has inherited locks, its leaf has a placeholder.
    const recoveryKey = (authority?.inherited_locks ?? leaf).recovery_key;
    return { key: leaf.key, recoveryKey, authority };
  }

  /** Like `proveAuthority`, now. Throws if `account` does not exist. */
  async proveAccount(account: number) {
    const { state, period } = await this.proveState();
    if (account >= state.accounts.size) throw new Error("The registry has no such account.");
    return { ...(await this.proveAuthority(account, period)), state, period };
  }

  /** Returns the site whose warehouse is `account`. Warehouse accounts ascend with site ids. */
  async findWarehouseSite(account: number, { state, period }: Omit<ProvedState, "holdings">) {
    for (let [start, end] = [0, Number(state.sites.size)]; start < end;) {
      const middle = (start + end) >> 1;
      const { leaf } = await this.client.fetchSiteProof(middle, { period });
      if (leaf.warehouse === account) return leaf;
      [start, end] = leaf.warehouse < account ? [middle + 1, end] : [start, middle];
    }
    return undefined;
  }
}
