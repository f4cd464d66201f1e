"""Account keys, signed requests, and the errors of their submission."""

from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Protocol, Self

from nacl.signing import SigningKey

from vidalia.codec import U8, U32, U64, Bytes32, JsonInput, encode_struct, parse_struct
from vidalia.errors import VerifyError, VidaliaError, check_equal
from vidalia.formats import FORMAT_VERSION, Acknowledgment
from vidalia.json_text import parse_json
from vidalia.operations import Operation, encode_operation

_REQUEST_NAMESPACE = b"vidalia/req/v1"
_KEY_FILE_VERSION = 1
_PROTECTED_KEY_MESSAGE = (
    "the key file has a passphrase, a token or a signer command, which only the vidalia command "
    "opens; pass an object with account, public_key and sign_message instead"
)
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


class AccountSigner(Protocol):
    """An account and whatever signs for it, such as a key service."""

    @property
    def account(self) -> int: ...

    @property
    def public_key(self) -> bytes: ...

    def sign_message(self, message: bytes) -> bytes:
        """Returns the plain Ed25519 signature of `message`."""


def compute_request_id(registry_id: bytes, public_key: bytes, body: bytes) -> bytes:
    check_equal("malformed", "public key length", 32, len(public_key))
    return sha256(_REQUEST_NAMESPACE + registry_id + public_key + body).digest()


def sign_request_id(signer: AccountSigner, request_id: bytes) -> bytes:
    message = bytes([len(_REQUEST_NAMESPACE)]) + _REQUEST_NAMESPACE + request_id
    signature = signer.sign_message(message)
    check_equal("malformed", "signature length", 64, len(signature))
    return signature


def sign_request(
    signer: AccountSigner,
    registry_id: bytes,
    operations: Sequence[Operation],
    expires_at_ms: int,
    nonce: int,
) -> SignedRequest:
    account, public_key = signer.account, signer.public_key
    header = _BodyHeader(
        FORMAT_VERSION, _ACCOUNT_SIGNER_VARIANT, account, expires_at_ms, nonce, len(operations)
    )
    body = encode_struct(header) + b"".join(map(encode_operation, operations))
    request_id = compute_request_id(registry_id, public_key, body)
    return SignedRequest(request_id, public_key + sign_request_id(signer, request_id) + body)


class AccountKey:
    """An account and its Ed25519 key."""

    def __init__(self, account: int, seed: bytes) -> None:
        self.account = account
        self._key = SigningKey(bytes(memoryview(seed)))
        self.public_key = self._key.verify_key.encode()

    @classmethod
    def parse_file(cls, document: JsonInput) -> Self:
        """Parses the content of a key file of the `vidalia` command."""
        value = parse_json(document) if isinstance(document, str | bytes) else document
        if isinstance(value, dict) and "key_source" in value:
            raise VerifyError("malformed", _PROTECTED_KEY_MESSAGE)
        stored = parse_struct(_KeyFile, document, "key")
        check_equal("malformed", "format_version", _KEY_FILE_VERSION, stored.format_version)
        return cls(stored.account, stored.seed)

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message).signature

    def sign_request(
        self, registry_id: bytes, operations: Sequence[Operation], *, expires_at_ms: int, nonce: int
    ) -> SignedRequest:
        """Signs `operations`. `nonce` distinguishes requests that are otherwise equal."""
        return sign_request(self, registry_id, operations, expires_at_ms, nonce)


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
        self.request, self.__cause__ = request, cause
