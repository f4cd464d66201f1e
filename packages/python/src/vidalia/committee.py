"""The members' identity keys, proved under the group key.

One operator can list several URLs of its own in a registry file, but cannot sign for other members.
"""

from dataclasses import dataclass
from threading import Lock

from vidalia.codec import ByteString, parse_struct, require_object
from vidalia.errors import RefusedError, UnavailableError
from vidalia.expectation import MAX_CHECKPOINT_AGE_MS, MAX_CLOCK_SKEW_MS, get_age_ms
from vidalia.failover.driver import Exchange, OperatorPool, UnconfirmedError, get_monotonic_ms
from vidalia.formats import MerklePath, SignedState, TreeHead
from vidalia.json_text import format_json
from vidalia.statement import check_path, check_state
from vidalia.verifier import Verifier

_COMMITTEE_LIFETIME_MS = 60_000
_GOVERNANCE_LEAF_INDEX = 2
"""The index of the governance tree's head in the system tree."""
_MEMBERS_OFFSET = 1 + 8 + 4
"""Bytes of the format, the revision and the epoch, which precede the list of members."""
_MEMBER_KEY_BYTES = 32 + 96 + 48 + 128
"""Bytes of a member's identity key, vote key, its proof, and encryption key."""
_UNPROVED_MESSAGE = "no operator proves the committee, as before their upgrade"


@dataclass(frozen=True)
class _GovernanceProof(SignedState):
    leaf: TreeHead
    path: MerklePath


@dataclass(frozen=True)
class _CommitteeProof:
    governance: _GovernanceProof
    leaf: ByteString
    path: MerklePath


@dataclass(frozen=True)
class ProvedCommittee:
    identity_keys: list[bytes]
    registry_id: bytes
    period: int


def _decode_identity_keys(leaf: bytes) -> list[bytes]:
    def read_length(offset: int) -> int:
        return int.from_bytes(leaf[offset : offset + 4], "little")

    identity_keys, offset = [], _MEMBERS_OFFSET + 4
    for _member in range(read_length(_MEMBERS_OFFSET)):
        # The id and three strings precede the keys.
        offset += 2
        for _string in range(3):
            offset += 4 + read_length(offset)
        identity_keys.append(leaf[offset : offset + 32])
        offset += _MEMBER_KEY_BYTES
    return identity_keys


def verify_committee_proof(verifier: Verifier, response: object) -> ProvedCommittee:
    """Returns the committee that `response` proves, whatever its age."""
    proof = parse_struct(_CommitteeProof, require_object(response), "proof")
    head, period = proof.governance, proof.governance.checkpoint.period
    check_path("system", head.leaf, _GOVERNANCE_LEAF_INDEX, head.state.system, head.path)
    check_path("governance", proof.leaf, 0, head.leaf, proof.path)
    check_state(head)
    verifier.verify_checkpoint(format_json(head.checkpoint), period=period)
    return ProvedCommittee(_decode_identity_keys(proof.leaf), head.state.registry_id, period)


class CommitteeReader:
    def __init__(self, pool: OperatorPool, verifier: Verifier) -> None:
        self._pool, self._verifier = pool, verifier
        self._committee: ProvedCommittee | None = None
        self._lock, self._expires_at_ms = Lock(), 0

    def fetch_committee(self, deadline_ms: int) -> ProvedCommittee:
        """Returns the committee of a current checkpoint.

        In a halt there is none, so the newest of more operators than can be faulty suffices.
        """
        # Concurrent calls share one proof.
        if not self._lock.acquire(timeout=max(deadline_ms - get_monotonic_ms(), 0) / 1_000):
            raise UnavailableError(_UNPROVED_MESSAGE)
        try:
            if self._committee is None or get_monotonic_ms() >= self._expires_at_ms:
                self._committee = self._fetch_proof(deadline_ms)
                self._expires_at_ms = get_monotonic_ms() + _COMMITTEE_LIFETIME_MS
            return self._committee
        except (RefusedError, UnavailableError) as error:
            raise UnavailableError(f"{_UNPROVED_MESSAGE}: {error}") from None
        finally:
            self._lock.release()

    def _fetch_proof(self, deadline_ms: int) -> ProvedCommittee:
        committees: dict[str, ProvedCommittee] = {}

        def accept_response(response: object, api_url: str) -> ProvedCommittee:
            committee = committees[api_url] = verify_committee_proof(self._verifier, response)
            age_ms = get_age_ms(committee.period, self._verifier.get_time_ms())
            if -MAX_CLOCK_SKEW_MS <= age_ms <= MAX_CHECKPOINT_AGE_MS:
                return committee
            if len(committees) >= self._pool.agreement_count:
                return max(committees.values(), key=lambda other: other.period)
            raise UnconfirmedError(f"period {committee.period} is not current")

        path = "/v1/committee/proof"
        return self._pool.run_exchange(
            Exchange(path, accept_response, needs_optional_data=True, deadline_ms=deadline_ms)
        )
