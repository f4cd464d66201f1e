"""The group key and its BLS12-381 signatures."""

from typing import TypeVar

from py_arkworks_bls12381 import GT, G1Point, G2Point

from vidalia.errors import VerifyError
from vidalia.fork import ProcessLock

Point = TypeVar("Point", G1Point, G2Point)

_MAX_CACHED_SIGNATURES = 1_024
"""Valid signatures that a `GroupKey` remembers, so that one block or period costs one pairing."""


def _decode_point(group: type[Point], encoding: str) -> Point | None:
    """Returns the subgroup point, other than the identity, with the canonical hex `encoding`."""
    try:
        point = group.from_compressed_bytes(bytes.fromhex(encoding))  # Checks the subgroup.
    except ValueError:
        return None
    # The library accepts the identity, under which every pairing check succeeds.
    is_valid = point != group.identity() and point.to_compressed_bytes().hex() == encoding
    return point if is_valid else None


class GroupKey:
    """The fixed public key of a registry."""

    def __init__(self, encoding: str) -> None:
        point = _decode_point(G2Point, encoding)
        if point is None:
            raise VerifyError(
                "invalid_group_key",
                "expected a compressed G2 subgroup point other than the identity, in lowercase hex",
            )
        self._point = point
        self._verified: set[tuple[bytes, bytes, bytes]] = set()
        self._lock = ProcessLock()

    def check_signature(self, dst: bytes, message: bytes, signature: bytes) -> None:
        """Raises unless `signature` is the group's on `message` under the tag `dst`."""
        if (entry := (dst, message, signature)) in self._verified:
            return
        # Threads that receive the same block together share one pairing.
        with self._lock:
            if entry not in self._verified:
                self._check_pairing(*entry)
                if len(self._verified) == _MAX_CACHED_SIGNATURES:
                    self._verified.clear()
                self._verified.add(entry)

    def _check_pairing(self, dst: bytes, message: bytes, signature: bytes) -> None:
        point = _decode_point(G1Point, signature.hex())
        if point is None or not GT.pairing_check(
            [point, -G1Point.hash_to_curve(message, dst)], [G2Point(), self._point]
        ):
            raise VerifyError("invalid_signature", "the signature is not valid under the group key")
