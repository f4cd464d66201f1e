"""How many operators of a registry file must agree, given that the file may be outdated."""

from collections.abc import Callable
from typing import TypeVar

from vidalia.codec import raise_malformed
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import OperatorPool, get_monotonic_ms
from vidalia.json_text import get_field

T = TypeVar("T")

_ROSTER_LIFETIME_MS = 60_000


def _parse_members(info: object) -> dict[str, str]:
    """Returns the id of each member by its URL."""
    if not isinstance(members := get_field(info, "operators"), list):
        raise_malformed("operators", "an array")
    return {
        str(get_field(member, "api_url")).removesuffix("/"): str(get_field(member, "id"))
        for member in members
    }


class Roster:
    def __init__(self, pool: OperatorPool, listed_ids: frozenset[int]) -> None:
        self._pool, self._listed_ids = pool, listed_ids
        self._required_count = self._expires_at_ms = 0

    def fetch_agreed_value(
        self,
        path: str,
        select: Callable[[object], T],
        needs_quorum: Callable[[T], bool] = lambda _: False,
        deadline_ms: int | None = None,
    ) -> T:
        """Returns `select` of the response to `path` once an honest member has given it."""
        pool, count = self._pool, self._fetch_required_count(deadline_ms)
        try:
            return pool.fetch_agreed_value(
                path,
                select,
                lambda value: pool.quorum if needs_quorum(value) else count,
                deadline_ms,
            )
        except (RefusedError, UnavailableError) as error:
            if count > pool.agreement_count:
                cause = (
                    f"{count} operators must agree, because the registry file differs from /v1/info"
                )
                error.args = (f"{error}; {cause}",)
            raise

    def _fetch_required_count(self, deadline_ms: int | None) -> int:
        """Returns how many operators of the file include an honest member, at most `2f + 1`."""
        pool, now_ms = self._pool, get_monotonic_ms()
        max_count = 2 * pool.agreement_count - 1
        if now_ms >= self._expires_at_ms:
            try:
                members = pool.fetch_agreed_value(
                    "/v1/info", _parse_members, lambda _: max_count, deadline_ms
                )
            except (RefusedError, UnavailableError) as error:
                raise UnavailableError(
                    f"expected {max_count} operators of the registry file to state the same "
                    f"members, which fails if the file is outdated: {error}"
                ) from None
            # A file without any member's URL may reach the members under other names.
            listed = {*pool.api_urls} & {*members} or {*map(str, self._listed_ids)} & {
                *members.values()
            }
            # Whoever has the URL of a removed operator may lie, besides the faulty members.
            count = (len(members) - 1) // 3 + 1 + len(pool.api_urls) - len(listed)
            self._required_count = max(min(count, max_count), pool.agreement_count)
            self._expires_at_ms = now_ms + _ROSTER_LIFETIME_MS
        return self._required_count
