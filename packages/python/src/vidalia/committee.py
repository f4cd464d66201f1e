"""The members of a registry, proved under the group key."""

from dataclasses import dataclass
from io import BytesIO

from vidalia.answer_signature import AnswerSignature
from vidalia.codec import ByteString, parse_struct, require_object
from vidalia.formats import MerklePath, SignedState, TreeHead
from vidalia.json_text import format_json
from vidalia.statement import check_path, check_state
from vidalia.verifier import Verifier

COMMITTEE_PATH = "/v1/committee/proof?compact=true"
_GOVERNANCE_LEAF_INDEX = 2
"""The index of the governance tree's head in the system tree."""
_HASH_BYTES = 32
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


def _decode_members(leaf: bytes, is_compact: bool) -> tuple[tuple[bytes, ...], tuple[str, ...]]:
    """Returns the identity keys and the API URLs."""
    stream = BytesIO(leaf[_HASH_BYTES if is_compact else _MEMBERS_OFFSET :])

    def read_length() -> int:
        return int.from_bytes(stream.read(4), "little")

    identity_keys, api_urls = [], []
    for _member in range(read_length()):
        if is_compact:
            identity_key, api_url = stream.read(32), stream.read(read_length())
        else:
            # The id and three strings, of which the URL is the last, precede the keys.
            stream.read(2)
            *_, api_url = (stream.read(read_length()) for _ in range(3))
            identity_key = stream.read(_MEMBER_KEY_BYTES)[:32]
        identity_keys.append(identity_key)
        api_urls.append(api_url.decode().rstrip("/"))
    return tuple(identity_keys), tuple(api_urls)


def verify_committee_proof(verifier: Verifier, response: object) -> Committee:
    """Returns the committee that `response` proves, whatever its age."""
    proof = parse_struct(_CommitteeProof, require_object(response), "proof")
    head, period = proof.governance, proof.governance.checkpoint.period
    check_path("system", head.leaf, _GOVERNANCE_LEAF_INDEX, head.state.system, head.path)
    # Only the second leaf of protocol version 4 can start with the hash of the first.
    is_compact = proof.leaf[:_HASH_BYTES] in proof.path[:1]
    check_path("governance", proof.leaf, int(is_compact), head.leaf, proof.path)
    check_state(head)
    verifier.verify_checkpoint(format_json(head.checkpoint), period=period)
    return Committee(*_decode_members(proof.leaf, is_compact), head.state.registry_id, period)
