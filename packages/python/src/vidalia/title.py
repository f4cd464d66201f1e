"""The checks of request and title proofs, except those of group signatures."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from hashlib import sha256
from typing import NoReturn

from vidalia.changes import Change, list_changed_receipts, list_changes
from vidalia.codec import encode_struct
from vidalia.errors import VerifyError, check_equal
from vidalia.expectation import PERIOD_MS
from vidalia.formats import MerklePath, Receipt, StateSummary
from vidalia.history_formats import ExecutedRequest, TitleEntry, TitleProof
from vidalia.merkle import rebase_path
from vidalia.operations import VersionedReceipt
from vidalia.statement import check_format_version, check_path

_TEST_STATE_MARKER = bytes([0, 0, 0, 0, 1])
"""The encoding of an empty list of sites and of the tag of a present test state."""


@dataclass(frozen=True)
class Title:
    """A verified title proof."""

    proof: TitleProof
    changes: tuple[Change, ...]
    """The changes of the receipt, after those of the receipts that it was split from."""
    receipt: Receipt
    """The record at the time that the caller named, or else at the checkpoint."""

    def find_receipt_at(self, time_ms: int) -> Receipt:
        """Returns the record of the receipt after all blocks up to the Unix time `time_ms`."""
        current, genesis = self.proof.current.receipt, self.proof.test_genesis
        records = []
        if genesis and current.id < genesis.test_state.receipt_count:
            holder = current.id % genesis.test_state.account_count
            # A generated receipt may be retired from the start, and then has no later version.
            status = "active" if current.version else current.status
            records.append(
                (0, replace(current, holder=holder, pledgee=None, version=0, status=status))
            )
        for change in self.changes:
            receipts = list_changed_receipts(records[-1][1] if records else current, change)
            records += [
                (change.timestamp_ms, receipt) for receipt in receipts if receipt.id == current.id
            ]
        end_ms = (self.proof.current.checkpoint.period + 1) * PERIOD_MS
        for start_ms, receipt in reversed(records):
            if start_ms <= time_ms < end_ms:
                return receipt
        message = (
            "the proof covers the Unix times from the creation of the receipt, "
            f"{records[0][0]} ms, until {end_ms} ms, got {time_ms} ms"
        )
        raise VerifyError("time_not_covered", message)


def check_execution(request: ExecutedRequest, registry_id: bytes) -> None:
    """Checks that the block of `request` has its result, and that it is the result of its body."""
    preimage = b"vidalia/req/v1" + registry_id + request.key + encode_struct(request.body)
    check_equal("wrong_request", "request", sha256(preimage).digest(), request.result.request_id)
    check_path("results", request.result, request.index, request.block.results, request.path)


def check_inclusion(request: ExecutedRequest, state: StateSummary, block_path: MerklePath) -> None:
    """Checks that `request` is in the history of `state`."""
    check_execution(request, state.registry_id)
    index = (request.block.height - 1) % 2**64
    check_path("blocks", request.block, index, state.blocks, block_path)


def _is_producer(change: Change, receipt: VersionedReceipt) -> bool:
    # Any other change to version 0 has wrapped around, which protocol version 1 allowed.
    if (change.version == 0) != (change.kind == "issue"):
        return False
    is_part = receipt.version == 0 and receipt.id in change.parts
    return is_part or (change.receipt, change.version) == (receipt.id, receipt.version)


def _is_generated(page: TitleProof, first: VersionedReceipt) -> bool:
    if page.test_genesis is None:
        return False
    prefix, state = page.test_genesis.prefix, page.test_genesis.test_state
    preimage = b"vidalia/genesis/v1" + prefix + _TEST_STATE_MARKER + encode_struct(state)
    return (
        sha256(preimage).digest() == page.current.state.registry_id
        and first.id < state.receipt_count < 2**32
        and state.account_count > 0
        and first.version == 0
    )


def _raise_gap_error(reached: VersionedReceipt | None) -> NoReturn:
    expected = "nothing before the issue"
    if reached:
        expected = f"the request that produced version {reached.version} of receipt {reached.id}"
    raise VerifyError("incomplete", f"incomplete proof: expected {expected}")


def check_title_page(
    page: TitleProof, version: int | None = None
) -> tuple[list[Change], VersionedReceipt | None]:
    """Checks that the requests of `page` lead to `version`, or else to the proved version.

    `page.current` is authentic. Returns their changes, and the version before them unless they
    start at the issue.
    """
    check_format_version(page.format_version)
    receipt = page.current.receipt
    reached: VersionedReceipt | None = VersionedReceipt(
        receipt.id, receipt.version if version is None else version
    )
    names = ("site", "commodity", "quantity", "unit", "terms_index")
    receipt_fields = {name: getattr(receipt, name) for name in names}
    changes: list[Change] = []
    for entry in reversed(page.requests):
        check_inclusion(entry.request, page.current.state, entry.block_path)
        previous_count = len(changes)
        for change in reversed(list_changes(entry.request)):
            if reached and change.receipt is not None and _is_producer(change, reached):
                reached = (
                    VersionedReceipt(change.receipt, change.version - 1) if change.version else None
                )
                if change.kind == "split":
                    receipt_fields["quantity"] = sum(change.part_quantities)
                changes.append(replace(change, **receipt_fields))
        if len(changes) == previous_count:
            _raise_gap_error(reached)
    if reached and _is_generated(page, reached):
        reached = None
    elif page.test_genesis or not changes:
        _raise_gap_error(reached)
    return changes[::-1], reached


def rebase_entries(
    entries: Sequence[TitleEntry], later: TitleEntry, state: StateSummary
) -> list[TitleEntry]:
    """Moves the paths of `entries` to the blocks tree of `state`, in which `later` follows them."""
    block = later.request.block
    anchor = (state.blocks.size, encode_struct(block), block.height - 1, later.block_path)
    return [
        replace(
            entry, block_path=rebase_path(entry.request.block.height - 1, entry.block_path, *anchor)
        )
        for entry in entries
    ]


def check_title(proof: TitleProof) -> Title:
    """Checks that `proof`, whose `current` is authentic, has the whole history of its receipt."""
    changes, reached = check_title_page(proof)
    if reached:
        _raise_gap_error(reached)
    return Title(proof, tuple(changes), proof.current.receipt)
