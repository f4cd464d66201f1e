/**
 * The members' identity keys, proved under the group key. One operator can list several URLs of its
 * own in a registry file, but cannot sign for other members.
 */

import { bytesToHex, createView, hexToBytes } from "@noble/hashes/utils.js";

import { defineHex, defineStruct } from "./codec.js";
import { UnavailableError } from "./errors.js";
import { MAX_CHECKPOINT_AGE_MS, MAX_CLOCK_SKEW_MS, getAgeMs } from "./expectation.js";
import { type OperatorPool, UnconfirmedError, getMonotonicMs } from "./failover/driver.js";
import { PATH, SIGNED_STATE, TREE_HEAD } from "./formats.js";
import { checkPath, checkState } from "./statement.js";
import type { Verifier } from "./verifier.js";

const COMMITTEE_LIFETIME_MS = 60_000;
/** The index of the governance tree's head in the system tree. */
const GOVERNANCE_LEAF_INDEX = 2n;
/** Bytes of the format, the revision and the epoch, which precede the list of members. */
const MEMBERS_OFFSET = 1 + 8 + 4;
/** Bytes of a member's identity key, vote key, its proof, and encryption key. */
const MEMBER_KEY_BYTES = 32 + 96 + 48 + 128;

const COMMITTEE_PROOF = defineStruct({
  governance: defineStruct({ ...SIGNED_STATE, leaf: TREE_HEAD, path: PATH }),
  leaf: defineHex(),
  path: PATH,
});

export interface ProvedCommittee {
  readonly identityKeys: readonly string[];
  readonly registryId: string;
  readonly period: bigint;
}

function decodeIdentityKeys(leaf: Uint8Array): string[] {
  const view = createView(leaf);
  let offset = MEMBERS_OFFSET + 4;
  return Array.from({ length: view.getUint32(MEMBERS_OFFSET, true) }, () => {
    // The id and three strings precede the keys.
    offset += 2;
    for (let index = 0; index < 3; index++) offset += 4 + view.getUint32(offset, true);
    const identityKey = bytesToHex(leaf.subarray(offset, offset + 32));
    offset += MEMBER_KEY_BYTES;
    return identityKey;
  });
}

/** Returns the committee that `response` proves, whatever its age. */
export function verifyCommitteeProof(verifier: Verifier, response: unknown): ProvedCommittee {
  const { governance, leaf, path } = COMMITTEE_PROOF.parseValue(response, "proof");
  const { checkpoint, state, leaf: head } = governance;
  const [headBytes, leafBytes] = [TREE_HEAD.encodeValue(head), hexToBytes(leaf)];
  checkPath("system", headBytes, GOVERNANCE_LEAF_INDEX, state.system, governance.path);
  checkPath("governance", leafBytes, 0n, head, path);
  checkState(governance);
  const { period } = verifier.verifyCheckpoint(checkpoint, { period: checkpoint.period });
  return { identityKeys: decodeIdentityKeys(leafBytes), registryId: state.registry_id, period };
}

export class CommitteeReader {
  #committee?: { value: Promise<ProvedCommittee>; expiresAtMs: number };

  constructor(
    private readonly pool: OperatorPool,
    private readonly verifier: Verifier,
  ) {}

  /**
   * Returns the committee of a current checkpoint. In a halt there is none, so the newest of more
   * operators than can be faulty suffices.
   */
  fetchCommittee(deadlineMs: number): Promise<ProvedCommittee> {
    const nowMs = getMonotonicMs();
    if (!this.#committee || nowMs >= this.#committee.expiresAtMs)
      this.#committee = {
        value: this.#fetchProof(deadlineMs),
        expiresAtMs: nowMs + COMMITTEE_LIFETIME_MS,
      };
    return this.#committee.value;
  }

  #fetchProof(deadlineMs: number): Promise<ProvedCommittee> {
    const [{ pool, verifier }, apiUrls] = [this, new Set<string>()];
    let newest: ProvedCommittee | undefined;
    const acceptResponse = (response: unknown, apiUrl: string) => {
      const committee = verifyCommitteeProof(verifier, response);
      const ageMs = getAgeMs(committee.period, verifier.getTimeMs());
      if (-MAX_CLOCK_SKEW_MS <= ageMs && ageMs <= MAX_CHECKPOINT_AGE_MS) return committee;
      if (!newest || newest.period < committee.period) newest = committee;
      if (apiUrls.add(apiUrl).size >= pool.agreementCount) return newest;
      throw new UnconfirmedError(`period ${committee.period} is not current`);
    };
    const path = "/v1/committee/proof";
    return pool
      .runExchange({ path, needsOptionalData: true, deadlineMs, acceptResponse })
      .catch((error: unknown) => {
        this.#committee = undefined;
        throw new UnavailableError(
          `no operator proves the committee, as before their upgrade: ${(error as Error).message}`,
        );
      });
  }
}
