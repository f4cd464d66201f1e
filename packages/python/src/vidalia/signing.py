"""Account keys, signed requests, and the errors of their submission."""

from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from vidalia.codec import U8, U32, U64, Bytes32, JsonInput, encode_struct, parse_struct
from vidalia.errors import VidaliaError, check_equal
from vidalia.formats import FORMAT_VERSION, Acknowledgment
from vidalia.operations import Operation, encode_operation

_REQUEST_NAMESPACE = b"vidalia/req/v1"
_KEY_FILE_VERSION = 1
_ACCOUNT_SIGNER_VARIANT = 0
_EXPIRY_OFFSET = 32 + 64 + 1 + 5
"""Bytes of the public key, signature, format version and signer, which precede the expiry."""


@dataclass(frozen=True, repr=False)
class _KeyFile:
    format_version: U8
    account: U32
    seed: Bytes32


@dataclass(frozen=True)
class _BodyHeader:
    """A request body up to its first operation."""

    format_version: U8
    signer_variant: U8
    account: U32
    expires_at_ms: U64
    nonce: U32
    operation_count: U32


@dataclass(frozen=True)
class SignedRequest:
    """An encoded request. Submitting it any number of times has one outcome."""

    id: bytes
    encoding: bytes

    @property
    def expires_at_ms(self) -> int:
        return int.from_bytes(self.encoding[_EXPIRY_OFFSET : _EXPIRY_OFFSET + 8], "little")


class AccountKey:
    """An account and its Ed25519 key."""

    def __init__(self, account: int, seed: bytes) -> None:
        self.account = account
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._key.public_key().public_bytes_raw()

    @classmethod
    def parse_file(cls, document: JsonInput) -> Self:
        """Parses the content of a key file of the `vidalia` command."""
        stored = parse_struct(_KeyFile, document, "key")
        check_equal("malformed", "format_version", _KEY_FILE_VERSION, stored.format_version)
        return cls(stored.account, stored.seed)

    def sign_request(
        self, registry_id: bytes, operations: Sequence[Operation], *, expires_at_ms: int, nonce: int
    ) -> SignedRequest:
        """Signs `operations`. `nonce` distinguishes requests that are otherwise equal."""
        header = _BodyHeader(
            FORMAT_VERSION,
            _ACCOUNT_SIGNER_VARIANT,
            self.account,
            expires_at_ms,
            nonce,
            len(operations),
        )
        body = encode_struct(header) + b"".join(map(encode_operation, operations))
        request_id = sha256(_REQUEST_NAMESPACE + registry_id + self.public_key + body).digest()
        signature = self._key.sign(
            bytes([len(_REQUEST_NAMESPACE)]) + _REQUEST_NAMESPACE + request_id
        )
        return SignedRequest(request_id, self.public_key + signature + body)


class RejectedError(VidaliaError):
    """The ledger proved that a request was rejected. It changed nothing and can never apply."""

    def __init__(self, acknowledgment: Acknowledgment) -> None:
        result = acknowledgment.result
        super().__init__(f"operation {result.operation_index} was rejected: {result.outcome}")
        self.acknowledgment = acknowledgment


class UnknownOutcomeError(VidaliaError):
    """`request` may have applied, or may apply until it expires. Submitting it again is safe."""

    def __init__(self, request: SignedRequest, cause: Exception) -> None:
        super().__init__(f"the outcome of request {request.id.hex()} is unknown: {cause}")
        self.request = request
