"""A registry file whose list of operators came from one faulty member changes no answer."""

import hashlib
import json
from textwrap import dedent

import httpx
import pytest

from devnet import Devnet
from operator_proxy import build_refusal, forward_call, start_proxy
from programs import Application, JsonObject
from vidalia import Client


def forge_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
    """Omits every change, denies every receipt, and refuses each request after submitting it."""
    if path.startswith("/v1/receipts/") and "/proof" in path:
        return build_refusal("not_found")
    response = forward_call(http, path.replace("&digest=true", ""), body)
    if path.startswith("/v1/requests/batch"):
        status = {"status": "refused", "error": {"code": "invalid_signature", "message": ""}}
        return httpx.Response(200, json={"results": [status]})
    if path.startswith("/v1/changes") and response.is_success:
        page = json.dumps(response.json() | {"changes": []}).encode()
        digest = json.dumps({"digest": hashlib.sha256(page).hexdigest()}).encode()
        return httpx.Response(200, content=digest if "&digest=true" in path else page)
    return response


def build_source(
    language: str, registry: JsonObject, key_text: str, receipt: int, period: int, timeout_s: int
) -> str:
    """The program prints a count of changes, a holder and an outcome, or the error of each."""
    sources = {
        "javascript": f"""
            import {{ AccountKey, Client }} from "vidalia-client";
            const client = new Client({json.dumps(registry)}, {{ timeoutMs: {timeout_s}000 }});
            const [key, receipt, period] = [AccountKey.parseFile({key_text}), {receipt}, {period}];
            const {{ account }} = key;
            for (const runCall of [
              async () => (await client.fetchChanges({{ account }}, {{ period }})).changes.length,
              async () => (await client.fetchProof({{ receipt, period }})).receipt.holder,
              async () => (await client.transferReceipt(key, receipt, 6)).result.outcome,
            ])
              console.log(String(await runCall().catch((error) => error.name)));
        """,
        "python": dedent(f"""
            from vidalia import AccountKey, Client, VidaliaError
            client = Client({json.dumps(registry)!r}, timeout_s={timeout_s})
            key, receipt, period = AccountKey.parse_file({key_text!r}), {receipt}, {period}
            for run_call in [
                lambda: len(client.fetch_changes(account=key.account, period=period).changes),
                lambda: client.fetch_proof(receipt, period=period).receipt.holder,
                lambda: client.transfer_receipt(key, receipt, 6).result.outcome,
            ]:
                try:
                    print(run_call())
                except VidaliaError as error:
                    print(type(error).__name__)
        """),
    }
    return sources[language]


@pytest.mark.parametrize(
    ("language", "url_count", "account"),
    [("javascript", 1, 95), ("python", 1, 87), ("javascript", 4, 88), ("python", 4, 89)],
)
def test_give_no_wrong_answer_on_word_of_operator_that_lists_only_itself(
    devnet: Devnet,
    applications: dict[str, Application],
    language: str,
    url_count: int,
    account: int,
) -> None:
    receipt, key_text = 800 + account, devnet.write_key_file(account).read_text()
    devnet.run_as_account(account, "transfer", "--receipt", receipt, "--to", account)
    with Client(devnet.registry_file.read_bytes()) as client:
        period = client.fetch_proof(receipt).checkpoint.period
    # A list that is shorter than a quorum yields to the URLs of the proved members.
    timeout_s, expected = {
        1: (20, ["1", str(account), "committed"]),
        4: (4, ["UnavailableError", "UnavailableError", "UnknownOutcomeError"]),
    }[url_count]
    with start_proxy(devnet.read_registry(), forge_answer, [0] * url_count) as registry:
        source = build_source(language, registry, key_text, receipt, period, timeout_s)
        assert applications[language].run_source(source).split() == expected
