"""Deals, delegates and consent, as specified in `docs/protocol/deals.md`."""

from dataclasses import dataclass, replace
from hashlib import sha256
from typing import Annotated, Self

from vidalia.block_proof import BlockProof
from vidalia.codec import (
    HASH_CODEC,
    U8,
    U32,
    U32_CODEC,
    U64,
    Bytes32,
    HexCodec,
    JsonInput,
    TextCodec,
    encode_struct,
    parse_struct,
    raise_malformed,
)
from vidalia.errors import VerifyError, check_equal
from vidalia.expectation import OMITTED, check_accounts
from vidalia.formats import FORMAT_VERSION
from vidalia.history_formats import BatchProof, EncodedOperation, RequestBody
from vidalia.json_text import Variant, format_json
from vidalia.operations import Extension
from vidalia.portfolio import list_holdings
from vidalia.signing import AccountSigner, compute_request_id, sign_request_id
from vidalia.system_table import Consent, Delegate

LEDGER_ACCOUNT = 0xFFFFFFFE
"""The pledgee of a receipt that its holder has locked, and the holder of one on hold."""
_INNER_EXPIRY_MS = 253_370_764_800_000
"""The expiry of every leg and derived request."""
_DEAL_FILE_VERSION = 1
_SUBMIT, _LOCK, _WITHDRAW, _LEG, _DERIVED, _ADD, _REMOVE, _CONSENT, _REFERENCE = (
    bytes([index]) for index in range(9)
)
"""The first byte of each payload."""
_COMMIT_CAUSE = b"\0"


@dataclass(frozen=True)
class Leg:
    account: U32
    operations: tuple[EncodedOperation, ...]


@dataclass(frozen=True)
class Deal:
    valid_from_ms: U64
    deadline_ms: U64
    nonce: U32
    locking_accounts: tuple[U32, ...]
    legs: tuple[Leg, ...]

    def compute_id(self) -> bytes:
        return sha256(b"vidalia/deal/v1" + encode_struct(self)).digest()


@dataclass(frozen=True, order=True)
class LegSignature:
    leg_index: U8
    key: Bytes32
    request_id: Bytes32
    signature: Annotated[bytes, HexCodec(64)]


@dataclass(frozen=True)
class _SignedDeal:
    signatures: tuple[LegSignature, ...]
    deal: Deal


def _encode_inner_body(leg: Leg, nonce: int, header: bytes) -> bytes:
    signer, operations = (
        Variant("account", leg.account),
        (Variant("governance", header), *leg.operations),
    )
    return encode_struct(RequestBody(FORMAT_VERSION, signer, _INNER_EXPIRY_MS, nonce, operations))


@dataclass(frozen=True)
class DealFile:
    """The content of a file of `vidalia deal`. `format_json` writes it."""

    format_version: U8
    registry_id: Bytes32
    deal: Deal
    signatures: tuple[LegSignature, ...]

    @classmethod
    def parse_file(cls, document: JsonInput) -> Self:
        """Checks neither the signatures nor what the deal does."""
        file = parse_struct(cls, document, "deal")
        check_equal("format_version", "format_version", _DEAL_FILE_VERSION, file.format_version)
        return file

    def compute_commit_id(self) -> bytes:
        """Returns the id of the request that has a result exactly if the deal has committed."""
        header = _DERIVED + _COMMIT_CAUSE + self.deal.compute_id()
        body = _encode_inner_body(Leg(LEDGER_ACCOUNT, ()), 0, header)
        return compute_request_id(self.registry_id, bytes(32), body)

    def sign_legs(self, signer: AccountSigner) -> Self:
        """Returns this file with the signatures of `signer` on all legs of its account."""
        entries = {(entry.leg_index, entry.key): entry for entry in self.signatures}
        header, key = _LEG + self.deal.compute_id(), signer.public_key
        legs = [pair for pair in enumerate(self.deal.legs) if pair[1].account == signer.account]
        if not legs:
            raise_malformed("deal.legs", f"a leg of account {signer.account}")
        for index, leg in legs:
            request_id = compute_request_id(
                self.registry_id, key, _encode_inner_body(leg, index, header)
            )
            entries[index, key] = LegSignature(
                index, key, request_id, sign_request_id(signer, request_id)
            )
        return replace(self, signatures=tuple(sorted(entries.values())))

    def build_submission(self) -> Extension:
        return Extension(_SUBMIT + encode_struct(_SignedDeal(self.signatures, self.deal)))

    def build_lock(self, account: int) -> Extension:
        """Returns the lock of the legs of `account`, which must have signed them."""
        indexes = [index for index, leg in enumerate(self.deal.legs) if leg.account == account]
        own = tuple(entry for entry in self.signatures if entry.leg_index in indexes)
        suffix = U32_CODEC.encode_value(U32_CODEC.parse_value(account, "account"))
        return Extension(_LOCK + encode_struct(_SignedDeal(own, self.deal)) + suffix)

    def build_withdrawal(self) -> Extension:
        return Extension(_WITHDRAW + encode_struct(self.deal))


def _encode_checked(value: Delegate | Consent) -> bytes:
    return encode_struct(parse_struct(type(value), format_json(value), "extension"))


def build_delegate_addition(delegate: Delegate) -> Extension:
    return Extension(_ADD + _encode_checked(delegate))


def build_delegate_removal(key: bytes) -> Extension:
    return Extension(_REMOVE + HASH_CODEC.parse_value(key.hex(), "key"))


def build_consent(consent: Consent) -> Extension:
    return Extension(_CONSENT + _encode_checked(consent))


def build_reference(text: str) -> Extension:
    """Returns the operation that names the loan of the pledges after it."""
    return Extension(_REFERENCE + TextCodec().encode_value(TextCodec().parse_value(text, "text")))


def check_unencumbered(proof: BatchProof | BlockProof, holder: int) -> None:
    """Raises a `VerifyError` unless `holder` can sell each receipt of the verified `proof`.

    Each must be active, have no pledgee, and be at a site that is not suspended.
    """
    U32_CODEC.parse_value(holder, "holder")
    if not isinstance(proof, BatchProof | BlockProof) or not (holdings := list_holdings(proof)):
        raise_malformed("proof", "a batch or block proof of at least one receipt")
    for holding in holdings:
        check_accounts(holding.receipt, holder, OMITTED)
        if (pledgee := holding.receipt.pledgee) is not None:
            raise VerifyError("encumbered", f"expected no pledgee, got {pledgee}")
        if not holding.site.limits.is_active:
            raise VerifyError("site_inactive", f"site {holding.site.id} is suspended")
