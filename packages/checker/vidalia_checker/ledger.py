"""Signed requests with one operation, and their execution (docs/protocol/state.md)."""

import struct
from dataclasses import dataclass, replace
from enum import IntEnum

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from .protocol import U32, Json, compute_hash

MAX_LIFETIME_MS = 60_000
BODY = struct.Struct("<BBIQIIBQI")
REQUEST_TAG = b"vidalia/req/v1"


class Operation(IntEnum):
    TRANSFER = 0
    PLEDGE = 1
    RELEASE = 2


@dataclass(frozen=True)
class ReceiptState:
    holder: int
    pledgee: int | None
    version: int


@dataclass(frozen=True)
class Write:
    operation: Operation
    receipt: int
    version: int
    signer: int
    to: int
    expires_at_ms: int
    nonce: int

    def is_executable(self, first_timestamp_ms: int, last_timestamp_ms: int) -> bool:
        """Returns whether the expiry admits a block timestamp in the inclusive range."""
        return first_timestamp_ms < self.expires_at_ms <= last_timestamp_ms + MAX_LIFETIME_MS


@dataclass(frozen=True)
class Request:
    id: str
    write: Write
    has_valid_signature: bool
    has_signer_key: bool


def get_receipt_state(receipt: Json) -> ReceiptState:
    return ReceiptState(receipt["holder"], receipt["pledgee"], receipt["version"])


def derive_account_key(account: int) -> Ed25519PrivateKey:
    seed = compute_hash(b"vidalia/test-account/v1" + U32(account))
    return Ed25519PrivateKey.from_private_bytes(seed)


def compute_request_id(registry_id: str, public_key: bytes, body: bytes) -> bytes:
    return compute_hash(REQUEST_TAG + bytes.fromhex(registry_id) + public_key + body)


def sign_write(write: Write, registry_id: str, key: Ed25519PrivateKey | None = None) -> bytes:
    """Returns the encoded request; `key` defaults to the test key of `write.signer`."""
    key = key or derive_account_key(write.signer)
    header = (1, 0, write.signer, write.expires_at_ms, write.nonce)
    body = BODY.pack(*header, 1, write.operation, write.receipt, write.version)
    if write.operation != Operation.RELEASE:
        body += U32(write.to)
    public_key = key.public_key().public_bytes_raw()
    request_id = compute_request_id(registry_id, public_key, body)
    return public_key + key.sign(b"\x0e" + REQUEST_TAG + request_id) + body


def corrupt_signature(encoding: bytes) -> bytes:
    """Flips the lowest bit of the scalar S, which RFC 8032 and ZIP-215 both reject."""
    return encoding[:64] + bytes([encoding[64] ^ 1]) + encoding[65:]


def decode_request(encoding: bytes, registry_id: str) -> Request:
    public_key, signature, body = encoding[:32], encoding[32:96], encoding[96:]
    _, _, signer, expires_at_ms, nonce, _, operation, receipt, version = BODY.unpack_from(body)
    to = int.from_bytes(body[BODY.size :], "little")
    write = Write(Operation(operation), receipt, version, signer, to, expires_at_ms, nonce)
    request_id = compute_request_id(registry_id, public_key, body)
    has_valid_signature = True
    try:
        message = b"\x0e" + REQUEST_TAG + request_id
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        has_valid_signature = False
    has_signer_key = public_key == derive_account_key(signer).public_key().public_bytes_raw()
    return Request(request_id.hex(), write, has_valid_signature, has_signer_key)


def execute_request(state: ReceiptState, request: Request) -> tuple[str, ReceiptState]:
    """Returns the outcome and the next state, for an active receipt and existing accounts."""
    write = request.write
    is_release = write.operation == Operation.RELEASE
    rejections = {
        "wrong_key": not request.has_signer_key,
        "not_pledgee": is_release and write.signer != state.pledgee,
        "not_holder": not is_release and write.signer != state.holder,
        "pledged": not is_release and state.pledgee is not None,
        "version_conflict": write.version != state.version,
    }
    for outcome, applies in rejections.items():
        if applies:
            return outcome, state
    state = replace(state, version=(state.version + 1) % 2**32)
    if write.operation == Operation.TRANSFER:
        return "committed", replace(state, holder=write.to)
    return "committed", replace(state, pledgee=None if is_release else write.to)
