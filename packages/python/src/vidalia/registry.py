"""The file `registry.json`: what a client needs to reach and verify a registry."""

from dataclasses import dataclass

import httpx

from vidalia.codec import HASH_CODEC, HexCodec, JsonInput, raise_malformed
from vidalia.json_text import get_field, parse_json

_MAX_OPERATORS = 128


@dataclass(frozen=True)
class Registry:
    group_public_key: str
    registry_id: bytes | None
    api_urls: tuple[str, ...]
    mirror_urls: tuple[str, ...] = ()
    """Untrusted caches, which the client prefers for checkpoints and proofs."""


def _parse_api_url(operator: object) -> str:
    text = get_field(operator, "api_url")
    try:
        url = httpx.URL(text if isinstance(text, str) else "")
    except httpx.InvalidURL:
        url = httpx.URL()
    if url.scheme not in ("http", "https") or not url.host:
        raise_malformed(f"registry api_url {text!r}", "an http:// or https:// URL")
    # httpx removes a default port only if the scheme was already in lower case.
    return str(httpx.URL(str(url))).rstrip("/")


def parse_registry(document: JsonInput) -> Registry:
    """Returns the fields of a registry file that a client uses. Other fields are ignored."""
    value = parse_json(document) if isinstance(document, str | bytes) else dict(document)
    if get_field(value, "format_version") not in (None, 1):
        raise_malformed("registry.format_version", "1")
    operators = get_field(value, "operators")
    entries = operators if isinstance(operators, list) else []
    api_urls = tuple(map(_parse_api_url, entries))
    ids = [repr(entry["id"]) for entry in entries if entry.get("id") is not None]
    # An operator that is listed twice would count twice toward an agreement.
    if not 1 <= len(set(api_urls)) == len(api_urls) <= _MAX_OPERATORS or len(set(ids)) < len(ids):
        raise_malformed("registry.operators", f"1 to {_MAX_OPERATORS} distinct operators")
    mirrors = get_field(value, "mirrors")
    if not isinstance(mirrors, list | None):
        raise_malformed("registry.mirrors", "an array")
    mirror_urls = tuple(map(_parse_api_url, mirrors or []))
    if len({*api_urls, *mirror_urls}) < len(api_urls + mirror_urls):
        raise_malformed("registry.mirrors", "distinct URLs that no operator has")
    group_key, registry_id = get_field(value, "group_public_key"), get_field(value, "registry_id")
    return Registry(
        HexCodec(96).parse_value(group_key, "registry.group_public_key").hex(),
        None if registry_id is None else HASH_CODEC.parse_value(registry_id, "registry_id"),
        api_urls,
        mirror_urls,
    )
