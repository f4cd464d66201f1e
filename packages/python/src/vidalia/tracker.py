"""A portfolio that follows the change feed, and its reconciliation with a later proof."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

from vidalia.changes import Change, get_first_cursor, list_changed_receipts
from vidalia.codec import parse_struct
from vidalia.formats import Receipt
from vidalia.history_formats import PortfolioProof
from vidalia.portfolio import is_in_portfolio, list_receipts


@dataclass(frozen=True)
class ChangePage:
    changes: tuple[Change, ...]
    next_cursor: int
    """Continues after this page, now or later."""
    has_more: bool
    cursor_period: int | None = None
    """Send it with `next_cursor`, so that operators recognize a cursor of lost blocks."""


@dataclass(frozen=True)
class SiteChange:
    """A suspension of `site`, which ends the collateral there, or its end."""

    site: int
    is_active: bool
    receipts: tuple[int, ...]
    """The ids of the account's receipts at `site`."""


@dataclass(frozen=True)
class AccountUpdate:
    changes: list[Change]
    site_changes: list[SiteChange]


@dataclass(frozen=True)
class Reconciliation:
    portfolio: PortfolioProof
    changes: list[Change]
    """The changes from the tracker's previous cursor up to `portfolio`."""
    mismatches: list[int]
    """The receipts for which the feed omitted or misstated a change since the last portfolio."""
    site_changes: list[SiteChange]


def get_feed_cursor(portfolio: PortfolioProof) -> int:
    """Returns the cursor of the first change after `portfolio`."""
    return get_first_cursor(portfolio.receipts.state.height + 1)


def list_suspended_sites(portfolio: PortfolioProof) -> frozenset[int]:
    sites = (site for page in portfolio.receipts.pages for site in page.sites)
    return frozenset(site.id for site in sites if not site.limits.is_active)


def _build_template(change: Change) -> Receipt:
    """Returns a record with the immutable fields that `change` states."""
    names = ("site", "commodity", "quantity", "unit", "terms_index")
    fields = {name: getattr(change, name) for name in names}
    fields.update(id=change.receipt, holder=change.signer, pledgee=None, version=0, status="active")
    return parse_struct(Receipt, fields, "change")


class AccountTracker:
    """The portfolio of `account` after all changes before `cursor`."""

    cursor_period: int | None = None
    """The period at which `cursor` was read, by which operators recognize one of lost blocks."""
    suspended_sites: frozenset[int] = frozenset()
    """The sites of `receipts` whose suspension has been reported."""

    def __init__(
        self,
        account: int,
        cursor: int,
        receipts: Iterable[Receipt],
        cursor_period: int | None = None,
        suspended_sites: Iterable[int] = (),
    ) -> None:
        """Resumes from stored values."""
        self.account, self.cursor, self.cursor_period = account, cursor, cursor_period
        self.receipts = {receipt.id: receipt for receipt in receipts}
        self.suspended_sites = frozenset(suspended_sites)
        self.gaps: set[int] = set()
        """The receipts with a change that did not follow their tracked version."""

    @classmethod
    def from_portfolio(cls, portfolio: PortfolioProof) -> Self:
        """Starts at the verified `portfolio`."""
        receipts, period = list_receipts(portfolio.receipts), portfolio.receipts.checkpoint.period
        sites = list_suspended_sites(portfolio)
        return cls(portfolio.account, get_feed_cursor(portfolio), receipts, period, sites)

    def list_pledgees(self) -> list[int]:
        """Returns the other accounts whose releases, which name no holder, the feed must have."""
        pledgees = {receipt.pledgee for receipt in self.receipts.values()} - {self.account}
        return sorted(pledgee for pledgee in pledgees if pledgee is not None)

    def apply_page(self, page: ChangePage, released_by: Iterable[int] = ()) -> list[Change]:
        """Applies `page`, which starts at `cursor` and has the releases of `list_pledgees`.

        Returns the changes that concern the account. Stops after a pledge to another account than
        those and `released_by`, whose releases `page` must have too.
        """
        pledgees, applied = {None, self.account, *self.list_pledgees(), *released_by}, []
        self.cursor, self.cursor_period = page.next_cursor, page.cursor_period
        for change in filter(self._apply_change, page.changes):
            applied.append(change)
            if change.receipt in self.receipts and change.pledgee not in pledgees:
                self.cursor = change.cursor + 1
                break
        return applied

    def apply_suspensions(
        self, suspended_sites: frozenset[int], recent_sites: frozenset[int] = frozenset()
    ) -> list[SiteChange]:
        """Returns the sites of `receipts` whose standing `suspended_sites` changes.

        The `recent_sites` have been suspended since the last call, so each of them that is active
        again gets both changes.
        """
        if recent_sites:
            changes = self.apply_suspensions(suspended_sites | recent_sites)
            return changes + self.apply_suspensions(suspended_sites)
        ids_by_site = defaultdict[int, list[int]](list)
        for receipt in self.receipts.values():
            ids_by_site[receipt.site].append(receipt.id)
        changed_sites = ids_by_site.keys() & (suspended_sites ^ self.suspended_sites)
        self.suspended_sites = suspended_sites.intersection(ids_by_site)
        return [
            SiteChange(site, site not in suspended_sites, tuple(sorted(ids_by_site[site])))
            for site in sorted(changed_sites)
        ]

    def reconcile_portfolio(self, portfolio: PortfolioProof) -> list[int]:
        """Returns the receipts with an omitted or false change, and starts again at `portfolio`.

        The tracker must have reached the cursor of that verified proof.
        """
        proved = self.from_portfolio(portfolio)
        differences = self.receipts.items() ^ proved.receipts.items()
        mismatches = sorted(self.gaps | {receipt_id for receipt_id, _ in differences})
        vars(self).update(vars(proved), suspended_sites=self.suspended_sites)
        return mismatches

    def _apply_change(self, change: Change) -> bool:
        """Returns whether `change` concerns the account."""
        accounts = (change.signer, change.holder, change.pledgee, change.account, change.owner)
        is_named = self.account in accounts
        if change.receipt is None:
            return is_named
        if known := self.receipts.pop(change.receipt, None):
            is_consecutive = change.version == known.version + 1
        elif is_named:
            is_consecutive = change.kind == "issue" or change.signer != self.account
        else:
            return False
        if not is_consecutive:
            self.gaps.add(change.receipt)
        # A release does not name the holder, and its signer has no right in the receipt afterwards.
        if not known and change.kind == "release":
            return True
        for receipt in list_changed_receipts(known or _build_template(change), change):
            if is_in_portfolio(receipt, self.account):
                self.receipts[receipt.id] = receipt
        return True
