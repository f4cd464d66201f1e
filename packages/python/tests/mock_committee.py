"""Proofs of any committee under the group key of the vectors, and its members' signatures."""

import json
from collections.abc import Mapping
from hashlib import sha256

from nacl.signing import SigningKey
from py_arkworks_bls12381 import G1Point, Scalar

from vectors import COMMITTEE_VECTORS
from vidalia.codec import encode_struct, parse_struct
from vidalia.formats import StateSummary, TreeHead

_GROUP_SECRET = 0x144B27828E305A2D67FC7F4EEA6DE706B405CDD1AB8AD2DAEC046CCDEEEC8B79
"""The BLS `KeyGen` of 32 bytes of 1."""
_CHECKPOINT_DST = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
_STATE = COMMITTEE_VECTORS["proof"]["governance"]["state"]
REGISTRY_ID = bytes.fromhex(_STATE["registry_id"])
PERIOD = 900_000_000


def _create_identity_key(member: int) -> SigningKey:
    return SigningKey(bytes([member]) * 32)


def sign_message(dst: bytes, message: bytes) -> str:
    point = G1Point.hash_to_curve(message, dst) * Scalar(_GROUP_SECRET)
    return bytes(point.to_compressed_bytes()).hex()


def build_committee_proof(api_urls: Mapping[int, str], period: int = PERIOD) -> str:
    """`api_urls` has the URL of each member by its id."""
    leaf = bytes(13) + len(api_urls).to_bytes(4, "little")
    for member, api_url in api_urls.items():
        leaf += member.to_bytes(2, "little") + bytes(8) + len(api_url).to_bytes(4, "little")
        leaf += api_url.encode() + _create_identity_key(member).verify_key.encode() + bytes(272)
    head, sibling = TreeHead(size=1, root=sha256(b"\0" + leaf).digest()), bytes(32)
    system_root = sha256(b"\1" + sibling + sha256(b"\0" + encode_struct(head)).digest())
    state = _STATE | {"system": {"size": 3, "root": system_root.hexdigest()}}
    root = sha256(b"vidalia/state/v1" + encode_struct(parse_struct(StateSummary, state, "state")))
    message = b"vidalia/checkpoint/v1" + period.to_bytes(8, "big") + root.digest()
    signature = sign_message(_CHECKPOINT_DST, message)
    governance = {
        "format_version": 1,
        "checkpoint": {"period": period, "root": root.hexdigest(), "signature": signature},
        "state": state,
        "leaf": {"size": 1, "root": head.root.hex()},
        "path": [sibling.hex()],
    }
    return json.dumps({"governance": governance, "leaf": leaf.hex(), "path": []})


def sign_answer(member: int, call: bytes, status: int, body: bytes) -> bytes:
    """Returns `body` with the signature of `member`."""
    statement = sha256(call).digest() + status.to_bytes(2, "little") + sha256(body).digest()
    key = _create_identity_key(member)
    signature = key.sign(b"\x0evidalia/ans/v1" + REGISTRY_ID + statement).signature
    fields = (key.verify_key.encode() + signature).hex()
    return body[:-1] + f',"answer_signature":"{fields}"}}'.encode()
