"""How many operators of a registry file must agree, given that the file may be outdated."""

from vidalia.codec import raise_malformed
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import OperatorPool, get_monotonic_ms
from vidalia.json_text import get_field

_ROSTER_LIFETIME_MS = 60_000


def _parse_member_urls(info: object) -> list[str]:
    if not isinstance(members := get_field(info, "operators"), list):
        raise_malformed("operators", "an array")
    return sorted(str(get_field(member, "api_url")).removesuffix("/") for member in members)


class Roster:
    def __init__(self, pool: OperatorPool) -> None:
        self._pool = pool
        self._required_count = self._expires_at_ms = 0

    def fetch_required_count(self, deadline_ms: int | None = None) -> int:
        """Returns how many operators of the file include an honest member, at most `2f + 1`."""
        pool, now_ms = self._pool, get_monotonic_ms()
        max_count = 2 * pool.agreement_count - 1
        if now_ms >= self._expires_at_ms:
            try:
                member_urls = pool.fetch_agreed_value(
                    "/v1/info", _parse_member_urls, lambda _: max_count, deadline_ms
                )
            except (RefusedError, UnavailableError) as error:
                raise UnavailableError(
                    f"expected {max_count} operators of the registry file to state the same "
                    f"members, which fails if the file is outdated: {error}"
                ) from None
            # Whoever has the URL of a removed operator may lie, besides the faulty members.
            count = (len(member_urls) - 1) // 3 + 1 + len({*pool.api_urls} - {*member_urls})
            self._required_count = max(min(count, max_count), pool.agreement_count)
            self._expires_at_ms = now_ms + _ROSTER_LIFETIME_MS
        return self._required_count
