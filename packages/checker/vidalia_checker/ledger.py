"""Signed requests with one operation, deal or act, and their execution (docs/protocol)."""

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
ACT = struct.Struct("<QQIIIIIBIBI28xBQ")
"""A deal of one leg with one act, up to its receipt. The order starts with the write's version."""
LEG_EXPIRY_MS = 253_370_764_800_000
LEG_SIGNATURE_BYTES = 129
EXTENSION = 9
LEDGER_ACCOUNT = 2**32 - 2
REGISTRAR_ACCOUNT = 1
REGISTRAR_DELAY_MS = 2_000
OFFICER_INDEXES = (1, 2)
"""The appointed delegates. Delegate 0 of each account may transfer and release."""


class Operation(IntEnum):
    TRANSFER = 0
    PLEDGE = 1
    RELEASE = 2


class Action(IntEnum):
    HOLD = 0
    LIFT = 1
    TRANSFER = 2


@dataclass(frozen=True)
class ReceiptState:
    holder: int
    pledgee: int | None
    version: int


@dataclass(frozen=True)
class HeldState(ReceiptState):
    """A receipt on hold, with the fields that its proof lacks."""

    former: ReceiptState
    recipient: int | None
    due_range_ms: tuple[int, int]
    """The earliest and the latest time at which the transfer to `recipient` can be due."""

    def end_hold(self, holder: int) -> ReceiptState:
        pledgee = self.former.pledgee
        return ReceiptState(holder, pledgee, self.version + 2 + (pledgee is not None))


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
    """Whether the confirmer signs, or for an act the second officer."""
    action: Action | None = None
    """If set, this act of the registrar replaces `operation`, and only a lift uses `version`."""

    def is_executable(self, first_timestamp_ms: int, last_timestamp_ms: int) -> bool:
        """Returns whether the expiry admits a block timestamp in the inclusive range."""
        return first_timestamp_ms < self.expires_at_ms <= last_timestamp_ms + MAX_LIFETIME_MS


@dataclass(frozen=True)
class Request:
    id: str
    write: Write
    has_valid_signature: bool
    has_permitted_key: bool


def get_receipt_state(receipt: Json) -> ReceiptState:
    return ReceiptState(receipt["holder"], receipt["pledgee"], receipt["version"])


def derive_account_key(account: int) -> Ed25519PrivateKey:
    seed = compute_hash(b"vidalia/test-account/v1" + U32(account))
    return Ed25519PrivateKey.from_private_bytes(seed)


def derive_delegate_key(account: int, index: int = 0) -> Ed25519PrivateKey:
    seed = compute_hash(b"vidalia/checker-delegate/v1" + U32(account) + U32(index))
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
    legs = [
        (0, write.signer, [transfer], derive_account_key(write.signer)),
        (1, confirmer, [], derive_account_key(confirmer)),
    ]
    return encode_submission(deal, legs[: 1 + write.is_confirmed], registry_id)


def encode_act(write: Write, action: Action, registry_id: str) -> bytes:
    """Returns the submission of an act that is valid whenever its request is."""
    interval_ms = (write.expires_at_ms - MAX_LIFETIME_MS, write.expires_at_ms)
    argument = {Action.HOLD: b"", Action.LIFT: U32(write.version), Action.TRANSFER: U32(write.to)}
    payload_length = 42 + len(argument[action])
    act = (EXTENSION, payload_length, 11, write.version, action, write.receipt)
    deal = ACT.pack(*interval_ms, write.nonce, 0, 1, write.signer, 1, *act) + argument[action]
    legs = [
        (0, write.signer, [deal[-payload_length - 5 :]], derive_delegate_key(write.signer, index))
        for index in OFFICER_INDEXES[: 1 + write.is_confirmed]
    ]
    return encode_submission(deal, legs, registry_id)


def encode_submission(
    deal: bytes, legs: list[tuple[int, int, list[bytes], Ed25519PrivateKey]], registry_id: str
) -> bytes:
    """`legs` has the index, the account, the operations and the key of each signature."""
    leg_header = encode_extension(b"\3" + compute_hash(b"vidalia/deal/v1" + deal))
    entries = []
    for index, account, operations, key in legs:
        header = HEADER.pack(1, 0, account, LEG_EXPIRY_MS, index, 1 + len(operations))
        fields = sign_body(header + leg_header + b"".join(operations), registry_id, key)
        entries.append(bytes([index]) + b"".join(fields))
    return encode_extension(b"\0" + U32(len(entries)) + b"".join(sorted(entries)) + deal)


def sign_write(write: Write, registry_id: str, key: Ed25519PrivateKey | None = None) -> bytes:
    """Returns the encoded request; `key` defaults to the test key of `write.signer`."""
    key = key or derive_account_key(write.signer)
    header = (1, 0, write.signer, write.expires_at_ms, write.nonce)
    body = BODY.pack(*header, 1, write.operation, write.receipt, write.version)
    if write.operation != Operation.RELEASE:
        body += U32(write.to)
    if write.action is not None:
        body = body[: HEADER.size] + encode_act(write, write.action, registry_id)
    elif write.confirmer is not None:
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
    payload = body[HEADER.size + 6 :]
    signature_count = int.from_bytes(payload[:4], "little")
    deal = payload[4 + signature_count * LEG_SIGNATURE_BYTES :]
    if len(deal) == SALE.size:
        *_, receipt, version, to, confirmer, _ = SALE.unpack(deal)
        action = None
    else:
        *_, version, action_index, receipt = ACT.unpack_from(deal)
        to, confirmer = int.from_bytes(deal[ACT.size :], "little"), None
        action = Action(action_index)
    fields = (receipt, version, signer, to, expires_at_ms, nonce, confirmer, signature_count == 2)
    return Write(Operation.TRANSFER, *fields, action)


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
    keys = [derive_account_key(write.signer)]
    keys += [derive_delegate_key(write.signer)] * (write.operation != Operation.PLEDGE)
    has_permitted_key = public_key in [key.public_key().public_bytes_raw() for key in keys]
    return Request(request_id.hex(), write, has_valid_signature, has_permitted_key)


def execute_act(
    state: ReceiptState, write: Write, range_ms: tuple[int, int]
) -> tuple[str, ReceiptState]:
    if not write.is_confirmed:
        return "wrong_key", state
    if write.action == Action.LIFT:
        if not isinstance(state, HeldState):
            return "not_holder", state
        if write.version != state.version:
            return "version_conflict", state
        return "committed", state.end_hold(state.former.holder)
    former = state.former if isinstance(state, HeldState) else state
    recipient = write.to if write.action == Action.TRANSFER else None
    due_range_ms = (range_ms[0] + REGISTRAR_DELAY_MS, range_ms[1] + REGISTRAR_DELAY_MS)
    fields = (state.version + 2, former, recipient, due_range_ms)
    return "committed", HeldState(LEDGER_ACCOUNT, LEDGER_ACCOUNT, *fields)


def execute_due_acts(states: set[ReceiptState], timestamp_ms: int) -> set[ReceiptState]:
    """Returns what `states` can be once a block with `timestamp_ms` has started."""
    results = set(states)
    for state in states:
        if isinstance(state, HeldState) and state.recipient is not None:
            if state.due_range_ms[0] <= timestamp_ms:
                results.add(state.end_hold(state.recipient))
            if state.due_range_ms[1] <= timestamp_ms:
                results.remove(state)
    return results


def execute_request(
    state: ReceiptState, request: Request, range_ms: tuple[int, int]
) -> tuple[str, ReceiptState]:
    """Returns the outcome and the next state, for an active receipt and existing accounts.

    `range_ms` has the earliest and the latest timestamp that the request's block can have.
    """
    write = request.write
    if write.action is not None:
        return execute_act(state, write, range_ms)
    is_release = write.operation == Operation.RELEASE
    rejections = {
        "wrong_key": not request.has_permitted_key,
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
