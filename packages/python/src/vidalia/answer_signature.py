"""An operator's signature on its answer to one call; see `docs/protocol/clients.md`."""

import re
import secrets
from dataclasses import dataclass
from hashlib import sha256

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

_MESSAGE_PREFIX = b"\x0evidalia/ans/v1"
_SUFFIX_BYTES = 215
_SUFFIX_PATTERN = re.compile(rb',"answer_signature":"([0-9a-f]{192})"\}')


@dataclass(frozen=True)
class AnswerSignature:
    identity_key: bytes
    signature: bytes
    statement: bytes
    """The hash of the call, the status and the hash of the body."""

    def is_valid(self, registry_id: bytes) -> bool:
        message = _MESSAGE_PREFIX + registry_id + self.statement
        try:
            VerifyKey(self.identity_key).verify(message, self.signature)
        except BadSignatureError:
            return False
        return True


def append_nonce(path: str) -> str:
    return f"{path}{'&' if '?' in path else '?'}answer_nonce={secrets.token_hex(16)}"


def split_signature(
    path: str, payload: bytes | None, status: int, content: bytes
) -> tuple[bytes, AnswerSignature | None]:
    """Returns the original body of the response to a call, and its unverified signature."""
    if not (suffix := _SUFFIX_PATTERN.fullmatch(content[-_SUFFIX_BYTES:])):
        return content, None
    body, fields = content[:-_SUFFIX_BYTES] + b"}", bytes.fromhex(suffix[1].decode())
    call = f"{'GET' if payload is None else 'POST'} {path} J".encode() + (payload or b"")
    statement = sha256(call).digest() + status.to_bytes(2, "little") + sha256(body).digest()
    return body, AnswerSignature(fields[:32], fields[32:], statement)
