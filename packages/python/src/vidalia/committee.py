"""The members of a registry, proved under the group key."""

from dataclasses import dataclass

from vidalia.answer_signature import AnswerSignature
from vidalia.codec import ByteString, parse_struct, require_object
from vidalia.formats import MerklePath, SignedState, TreeHead
from vidalia.json_text import format_json
from vidalia.statement import check_path, check_state
from vidalia.verifier import Verifier

COMMITTEE_PATH = "/v1/committee/proof"
_GOVERNANCE_LEAF_INDEX = 2
"""The index of the governance tree's head in the system tree."""
_MEMBERS_OFFSET = 1 + 8 + 4
"""Bytes of the format, the revision and the epoch, which precede the list of members."""
_MEMBER_KEY_BYTES = 32 + 96 + 48 + 128
"""Bytes of a member's identity key, vote key, its proof, and encryption key."""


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
class Committee:
    identity_keys: tuple[bytes, ...]
    api_urls: tuple[str, ...]
    registry_id: bytes
    period: int

    @property
    def agreement_count(self) -> int:
        """The least number of members that includes an honest one."""
        return (len(self.identity_keys) - 1) // 3 + 1

    @property
    def quorum(self) -> int:
        return len(self.identity_keys) + 1 - self.agreement_count

    def find_member(self, signature: AnswerSignature | None) -> str | None:
        """Returns the identity key of `signature` in hex, if it is a member's and is valid."""
        if signature is None or signature.identity_key not in self.identity_keys:
            return None
        return signature.identity_key.hex() if signature.is_valid(self.registry_id) else None


def _decode_members(leaf: bytes) -> tuple[tuple[bytes, ...], tuple[str, ...]]:
    """Returns the identity keys and the API URLs."""

    def read_length(offset: int) -> int:
        return int.from_bytes(leaf[offset : offset + 4], "little")

    identity_keys, api_urls, offset = [], [], _MEMBERS_OFFSET + 4
    for _member in range(read_length(_MEMBERS_OFFSET)):
        # The id and three strings, of which the URL is the last, precede the keys.
        offset += 2
        for _string in range(3):
            start = offset + 4
            offset = start + read_length(offset)
        api_urls.append(leaf[start:offset].decode().rstrip("/"))
        identity_keys.append(leaf[offset : offset + 32])
        offset += _MEMBER_KEY_BYTES
    return tuple(identity_keys), tuple(api_urls)


def verify_committee_proof(verifier: Verifier, response: object) -> Committee:
    """Returns the committee that `response` proves, whatever its age."""
    proof = parse_struct(_CommitteeProof, require_object(response), "proof")
    head, period = proof.governance, proof.governance.checkpoint.period
    check_path("system", head.leaf, _GOVERNANCE_LEAF_INDEX, head.state.system, head.path)
    check_path("governance", proof.leaf, 0, head.leaf, proof.path)
    check_state(head)
    verifier.verify_checkpoint(format_json(head.checkpoint), period=period)
    return Committee(*_decode_members(proof.leaf), head.state.registry_id, period)
