"""Signed requests with one operation or deal, and their execution (state.md and deals.md)."""

import struct
from dataclasses import dataclass, replace
from enum import IntEnum

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from .protocol import U32, Json, compute_hash

MAX_LIFETIME_MS = 60_000
BODY = struct.Struct("<BBIQIIBQI")
REQUEST_TAG = b"vidalia/req/v1"
HEADER = struct.Struct("<BBIQII")
SALE = struct.Struct("<QQIIIIIBQIIII")
"""A deal without locks, of a leg with one transfer and a leg without operations."""
LEG_EXPIRY_MS = 253_370_764_800_000
LEG_SIGNATURE_BYTES = 129
EXTENSION = 9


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
    confirmer: int | None = None
    """If set, the transfer is a leg of a deal that this account must confirm."""
    is_confirmed: bool = True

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


def encode_extension(payload: bytes) -> bytes:
    return bytes([EXTENSION]) + U32(len(payload)) + payload


def sign_body(body: bytes, registry_id: str, key: Ed25519PrivateKey) -> tuple[bytes, bytes, bytes]:
    """Returns the public key, the request id and the signature."""
    public_key = key.public_key().public_bytes_raw()
    request_id = compute_request_id(registry_id, public_key, body)
    return public_key, request_id, key.sign(b"\x0e" + REQUEST_TAG + request_id)


def encode_sale(write: Write, confirmer: int, transfer: bytes, registry_id: str) -> bytes:
    """Returns the submission of a deal that is valid whenever its request is."""
    interval_ms = (write.expires_at_ms - MAX_LIFETIME_MS, write.expires_at_ms)
    seller_leg = (write.signer, 1, Operation.TRANSFER, write.receipt, write.version, write.to)
    deal = SALE.pack(*interval_ms, write.nonce, 0, 2, *seller_leg, confirmer, 0)
    leg_header = encode_extension(b"\3" + compute_hash(b"vidalia/deal/v1" + deal))
    legs = [(write.signer, [leg_header, transfer]), (confirmer, [leg_header])]
    entries = []
    for index, (account, operations) in enumerate(legs[: 1 + write.is_confirmed]):
        header = HEADER.pack(1, 0, account, LEG_EXPIRY_MS, index, len(operations))
        fields = sign_body(header + b"".join(operations), registry_id, derive_account_key(account))
        entries.append(bytes([index]) + b"".join(fields))
    return encode_extension(b"\0" + U32(len(entries)) + b"".join(entries) + deal)


def sign_write(write: Write, registry_id: str, key: Ed25519PrivateKey | None = None) -> bytes:
    """Returns the encoded request; `key` defaults to the test key of `write.signer`."""
    key = key or derive_account_key(write.signer)
    header = (1, 0, write.signer, write.expires_at_ms, write.nonce)
    body = BODY.pack(*header, 1, write.operation, write.receipt, write.version)
    if write.operation != Operation.RELEASE:
        body += U32(write.to)
    if write.confirmer is not None:
        transfer = body[HEADER.size :]
        body = body[: HEADER.size] + encode_sale(write, write.confirmer, transfer, registry_id)
    public_key, _, signature = sign_body(body, registry_id, key)
    return public_key + signature + body


def corrupt_signature(encoding: bytes) -> bytes:
    """Flips the lowest bit of the scalar S, which RFC 8032 and ZIP-215 both reject."""
    return encoding[:64] + bytes([encoding[64] ^ 1]) + encoding[65:]


def decode_write(body: bytes) -> Write:
    _, _, signer, expires_at_ms, nonce, _, operation, receipt, version = BODY.unpack_from(body)
    if operation != EXTENSION:
        to = int.from_bytes(body[BODY.size :], "little")
        return Write(Operation(operation), receipt, version, signer, to, expires_at_ms, nonce)
    *_, receipt, version, to, confirmer, _ = SALE.unpack(body[-SALE.size :])
    is_confirmed = len(body) - HEADER.size - SALE.size >= 2 * LEG_SIGNATURE_BYTES
    fields = (receipt, version, signer, to, expires_at_ms, nonce, confirmer, is_confirmed)
    return Write(Operation.TRANSFER, *fields)


def decode_request(encoding: bytes, registry_id: str) -> Request:
    public_key, signature, body = encoding[:32], encoding[32:96], encoding[96:]
    write = decode_write(body)
    request_id = compute_request_id(registry_id, public_key, body)
    has_valid_signature = True
    try:
        message = b"\x0e" + REQUEST_TAG + request_id
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        has_valid_signature = False
    has_signer_key = public_key == derive_account_key(write.signer).public_key().public_bytes_raw()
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
    if not write.is_confirmed:
        return "wrong_key", state
    state = replace(state, version=(state.version + 1) % 2**32)
    if write.operation == Operation.TRANSFER:
        return "committed", replace(state, holder=write.to)
    return "committed", replace(state, pledgee=None if is_release else write.to)
