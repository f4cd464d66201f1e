"""The checks of batch and portfolio proofs, except those of group signatures."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from itertools import pairwise
from operator import attrgetter

from vidalia.block_proof import BlockProof
from vidalia.codec import U32_CODEC, encode_structs, raise_malformed
from vidalia.errors import VerifyError, check_equal
from vidalia.expectation import OMITTED, Expectation, check_accounts
from vidalia.formats import Receipt, Site, Terms
from vidalia.history_formats import (
    ACCOUNTS_PER_COUNTS_LEAF,
    BatchProof,
    CountsProof,
    PortfolioCounts,
    PortfolioProof,
    ProofPage,
)
from vidalia.merkle import verify_multiproof
from vidalia.statement import check_path, check_state

_COUNTS_COMMITMENT_INDEX = 3


@dataclass(frozen=True)
class PledgeLock:
    """Until `deadline_ms`, the pledgee cannot release or enforce, and `deal` can end the pledge."""

    deal: bytes
    deadline_ms: int


PledgeLocks = Mapping[int, PledgeLock]
"""The locks of one pledgee, by receipt id. No proof of a receipt shows them."""


@dataclass(frozen=True)
class Holding:
    """A receipt with its terms and its site."""

    receipt: Receipt
    terms: Terms
    site: Site

    def find_collateral_error(
        self, pledgee: int, locks: PledgeLocks | None = None
    ) -> VerifyError | None:
        """Returns why this is not collateral for `pledgee`, which has `locks`.

        Collateral is active, pledged to it, at a site in good standing and not locked.
        """
        pledgee = U32_CODEC.parse_value(pledgee, "pledgee")
        prefix = f"receipt {self.receipt.id} is not collateral"
        try:
            check_accounts(self.receipt, OMITTED, pledgee)
        except VerifyError as error:
            return VerifyError(error.code, f"{prefix}: {error}")
        if not self.site.limits.is_active:
            return VerifyError("site_inactive", f"{prefix}: site {self.site.id} is suspended")
        if lock := locks and locks.get(self.receipt.id):
            return VerifyError(
                "encumbered",
                f"{prefix}: the pledgee has locked it for deal {lock.deal.hex()}, and can neither "
                f"release nor enforce it until the Unix time {lock.deadline_ms} ms",
            )
        return None


def check_ascending(ids: Iterable[int]) -> None:
    if any(left >= right for left, right in pairwise(ids)):
        raise_malformed("receipts", "strictly ascending ids")


def list_receipts(proof: BatchProof | BlockProof) -> list[Receipt]:
    return [receipt for page in proof.pages for receipt in page.receipts]


def check_receipt_set(proof: BatchProof | BlockProof, expected: Iterable[int]) -> None:
    if ids := set(expected) ^ {receipt.id for receipt in list_receipts(proof)}:
        message = f"receipt {ids.pop()!r} is either missing or not expected"
        raise VerifyError("wrong_receipt", message)


def list_page_holdings(page: ProofPage) -> list[Holding]:
    terms = {entry.index: entry for entry in page.terms}
    sites = {site.id: site for site in page.sites}
    return [Holding(item, terms[item.terms_index], sites[item.site]) for item in page.receipts]


def list_holdings(proof: BatchProof | BlockProof | PortfolioProof) -> list[Holding]:
    """Returns the receipts of a verified proof with their terms and sites, by ascending id."""
    pages = (proof.receipts if isinstance(proof, PortfolioProof) else proof).pages
    return [holding for page in pages for holding in list_page_holdings(page)]


def list_collateral(portfolio: PortfolioProof, locks: PledgeLocks | None = None) -> list[Holding]:
    """Returns the holdings of a verified `portfolio` that are collateral for its account."""
    return [
        holding
        for holding in list_holdings(portfolio)
        if holding.find_collateral_error(portfolio.account, locks) is None
    ]


def check_collateral(
    proof: BatchProof | BlockProof, pledgee: int, locks: PledgeLocks | None = None
) -> None:
    U32_CODEC.parse_value(pledgee, "pledgee")
    for holding in list_holdings(proof):
        if error := holding.find_collateral_error(pledgee, locks):
            raise error


def check_block_receipt(proof: BlockProof, expectation: Expectation) -> None:
    """Checks the accounts of `expectation` against the one receipt of `proof`, with its site."""
    [receipt] = list_receipts(proof)
    check_accounts(receipt, expectation.holder, OMITTED)
    if expectation.pledgee is not OMITTED:
        check_collateral(proof, expectation.pledgee)


def is_in_portfolio(receipt: Receipt, account: int) -> bool:
    return receipt.status == "active" and account in (receipt.holder, receipt.pledgee)


def check_pages(proof: BatchProof | BlockProof) -> None:
    """Checks that the receipts are distinct and, with their terms and sites, in `proof.state`."""
    check_ascending(receipt.id for receipt in list_receipts(proof))
    for page in proof.pages:
        for tree, index_field, nodes in [
            ("receipts", "id", page.receipt_nodes),
            ("terms", "terms_index", page.terms_nodes),
            ("sites", "site", page.site_nodes),
        ]:
            indexes = sorted(set(map(attrgetter(index_field), page.receipts)))
            leaves = encode_structs(getattr(page, tree))
            if not verify_multiproof(leaves, indexes, getattr(proof.state, tree), nodes):
                message = f"the nodes do not prove the {tree} from index {min(indexes, default=0)}"
                raise VerifyError("invalid_path", message)


def check_counts(proof: CountsProof, account: int) -> PortfolioCounts:
    """Returns the counts of `account`, if they are under the root of `proof.checkpoint`."""
    check_state(proof)
    commitment, (index, offset) = proof.commitment, divmod(account, ACCOUNTS_PER_COUNTS_LEAF)
    check_path(
        "system", commitment, _COUNTS_COMMITMENT_INDEX, proof.state.system, proof.commitment_path
    )
    check_path("counts", proof.leaf, index, commitment.counts, proof.path)
    return proof.leaf.counts[offset]


class PortfolioTally:
    """What the pages of a portfolio add up to, so that they need not be in memory together."""

    def __init__(self, proof: PortfolioProof) -> None:
        """Ignores the pages of `proof`."""
        counted_root = proof.counts.commitment.state_root
        check_equal("state_root", "counted state", proof.receipts.checkpoint.root, counted_root)
        self._account, self._expected = proof.account, check_counts(proof.counts, proof.account)
        self._held_count = self._pledged_count = 0

    def add_pages(self, pages: Iterable[ProofPage]) -> None:
        """Adds authentic `pages` of receipts that it does not have yet."""
        for receipt in (receipt for page in pages for receipt in page.receipts):
            if not is_in_portfolio(receipt, account := self._account):
                message = f"receipt {receipt.id} is not an active receipt of account {account}"
                raise VerifyError("wrong_account", message)
            self._held_count += receipt.holder == account
            self._pledged_count += receipt.pledgee == account

    def check_completeness(self) -> None:
        check_equal("incomplete", "a held count of", self._expected.held, self._held_count)
        check_equal("incomplete", "a pledged count of", self._expected.pledged, self._pledged_count)


def check_portfolio(proof: PortfolioProof) -> None:
    """Checks that the authentic `receipts` are the whole portfolio that `counts` describes."""
    tally = PortfolioTally(proof)
    tally.add_pages(proof.receipts.pages)
    tally.check_completeness()
