"""The checks that tie a leaf to a signed root."""

from hashlib import sha256

from vidalia.codec import encode_struct
from vidalia.errors import VerifyError, check_equal
from vidalia.formats import FORMAT_VERSION, MerklePath, SignedState, StateSummary, TreeHead
from vidalia.merkle import verify_inclusion


def check_format_version(actual: int) -> None:
    check_equal("format_version", "format_version", FORMAT_VERSION, actual)


def check_state(proof: SignedState) -> None:
    check_state_root(proof.format_version, proof.state, proof.checkpoint.root)


def check_state_root(format_version: int, state: StateSummary, expected: bytes) -> None:
    check_format_version(format_version)
    check_format_version(state.format_version)
    state_root = sha256(b"vidalia/state/v1" + encode_struct(state)).digest()
    check_equal("state_root", "state root", expected, state_root)


def check_path(tree_name: str, leaf: object, index: int, tree: TreeHead, path: MerklePath) -> None:
    encoding = leaf if isinstance(leaf, bytes) else encode_struct(leaf)
    if not verify_inclusion(encoding, index, tree, path):
        message = f"the Merkle path does not prove leaf {index} of the {tree_name} tree"
        raise VerifyError("invalid_path", message)
