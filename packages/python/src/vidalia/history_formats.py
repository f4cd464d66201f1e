"""The formats of `docs/protocol/history.md`. Field order is encoding order."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated, TypeAlias

from vidalia import operations
from vidalia.codec import (
    U8,
    U16,
    U32,
    U64,
    Boolean,
    Bytes32,
    ByteString,
    Codec,
    ListCodec,
    derive_codec,
    raise_malformed,
)
from vidalia.formats import (
    BlockRecord,
    BlsSignature,
    Checkpoint,
    MerklePath,
    Receipt,
    ReceiptProof,
    RequestResult,
    SignedState,
    Site,
    StateSummary,
    Terms,
    TreeHead,
)
from vidalia.json_text import Variant

ACCOUNTS_PER_COUNTS_LEAF = 6
MAX_PROOF_RECEIPTS = 256
"""Most receipts that one call proves."""


class UnionCodec(Codec):
    """An object with exactly one of the fields `annotations`, encoded after its index."""

    def __init__(self, **annotations: object) -> None:
        self._codecs = {name: derive_codec(annotation) for name, annotation in annotations.items()}

    def parse_value(self, value: object, path: str) -> Variant:
        if not isinstance(value, Mapping) or len(value) != 1 or value.keys() - self._codecs.keys():
            raise_malformed(path, f"one of {', '.join(self._codecs)}")
        ((name, field),) = value.items()
        return Variant(name, self._codecs[name].parse_value(field, f"{path}.{name}"))

    def encode_value(self, value: Variant) -> bytes:
        index = list(self._codecs).index(value.name)
        return bytes([index]) + self._codecs[value.name].encode_value(value.value)


@dataclass(frozen=True)
class _ArrayCodec(ListCodec):
    """A list of exactly `length` elements, which has no length prefix."""

    length: int

    def parse_value(self, value: object, path: str) -> tuple[object, ...]:
        elements = super().parse_value(value, path)
        if len(elements) != self.length:
            raise_malformed(path, f"{self.length} elements")
        return elements

    def encode_value(self, value: tuple[object, ...]) -> bytes:
        return b"".join(map(self.codec.encode_value, value))


EncodedOperation: TypeAlias = Annotated[
    Variant,
    UnionCodec(
        transfer=operations.Transfer,
        pledge=operations.Pledge,
        release=operations.Release,
        enforce=operations.Enforce,
        split=operations.Split,
        cancel=operations.Cancel,
        issue=operations.Issue,
        open_account=operations.OpenAccount,
        rotate_key=operations.RotateKey,
        governance=ByteString,
        after=Bytes32,
    ),
]


@dataclass(frozen=True)
class RequestBody:
    """The signed content of a request."""

    format_version: U8
    signer: Annotated[Variant, UnionCodec(account=U32, operator=U16)]
    expires_at_ms: U64
    nonce: U32
    operations: tuple[EncodedOperation, ...]


@dataclass(frozen=True)
class ExecutedRequest:
    """A request and its result in a block."""

    key: Bytes32
    body: RequestBody
    result: RequestResult
    index: U64
    path: MerklePath
    block: BlockRecord


@dataclass(frozen=True)
class BlockSignatureAnchor:
    registry_id: Bytes32
    state_root: Bytes32
    signature: BlsSignature


@dataclass(frozen=True)
class BlocksTreeAnchor:
    checkpoint: Checkpoint
    state: StateSummary
    block_path: MerklePath


@dataclass(frozen=True)
class RequestProof:
    """A self-contained proof of what a request contained and whether it applied."""

    format_version: U8
    request: ExecutedRequest
    anchor: Annotated[
        Variant, UnionCodec(block_signature=BlockSignatureAnchor, blocks_tree=BlocksTreeAnchor)
    ]


@dataclass(frozen=True)
class GeneratedState:
    receipt_count: U64
    account_count: U32
    terms_bytes: U32
    has_incompressible_terms: Boolean


@dataclass(frozen=True)
class GeneratedGenesis:
    """The preimage of the id of a test registry."""

    prefix: ByteString
    test_state: GeneratedState


@dataclass(frozen=True)
class TitleEntry:
    request: ExecutedRequest
    block_path: MerklePath


@dataclass(frozen=True)
class TitleProof:
    """A self-contained proof of a receipt and of its whole history."""

    format_version: U8
    current: ReceiptProof
    requests: tuple[TitleEntry, ...]
    test_genesis: GeneratedGenesis | None


@dataclass(frozen=True)
class ProofPage:
    receipts: tuple[Receipt, ...]
    receipt_nodes: MerklePath
    terms: tuple[Terms, ...]
    terms_nodes: MerklePath
    sites: tuple[Site, ...]
    site_nodes: MerklePath


@dataclass(frozen=True)
class BatchProof(SignedState):
    """A self-contained proof of several receipts with their terms and sites."""

    pages: tuple[ProofPage, ...]


@dataclass(frozen=True)
class PortfolioCounts:
    held: U32
    pledged: U32


@dataclass(frozen=True)
class CountsLeaf:
    first_account: U32
    counts: Annotated[
        tuple[PortfolioCounts, ...],
        _ArrayCodec(derive_codec(PortfolioCounts), ACCOUNTS_PER_COUNTS_LEAF),
    ]


@dataclass(frozen=True)
class CountsCommitment:
    state_root: Bytes32
    counts: TreeHead


@dataclass(frozen=True)
class CountsProof(SignedState):
    commitment: CountsCommitment
    commitment_path: MerklePath
    leaf: CountsLeaf
    path: MerklePath


@dataclass(frozen=True)
class PortfolioProof:
    """A self-contained proof of all active receipts that `account` holds or has in pledge."""

    format_version: U8
    account: U32
    counts: CountsProof
    receipts: BatchProof
