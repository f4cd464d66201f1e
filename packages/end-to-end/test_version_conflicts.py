"""After a version conflict, a write is signed again only for the state at the start of the call."""

import json
import re
import time
from pathlib import Path
from textwrap import dedent

import httpx
import pytest

from devnet import Devnet, start_devnet
from operator_proxy import start_proxy
from programs import Application, JsonObject
from vidalia import (
    AccountKey,
    Client,
    Pledge,
    RejectedError,
    Release,
    SignedRequest,
    Transfer,
    VersionedReceipt,
    get_unix_ms,
)

BANK = 70
UNDETECTED_CLOCK_ERROR_MS = 900
MAX_RESPONSE_DELAY_S = 0.5
"""On a loaded machine. A client cannot date a pledge that is younger than this delay."""


def read_key(devnet: Devnet, account: int) -> AccountKey:
    return AccountKey.parse_file(devnet.write_key_file(account).read_bytes())


def test_keep_later_pledge_in_python(devnet: Devnet) -> None:
    registry, receipt = devnet.registry_file.read_bytes(), 871
    borrower, bank = read_key(devnet, 71), read_key(devnet, BANK)
    requests: list[SignedRequest] = []

    def replace_pledge(request: SignedRequest) -> None:
        requests.append(request)
        if len(requests) == 1:
            other.release_receipt(bank, receipt)
            other.pledge_receipt(borrower, receipt, BANK)

    def get_time_ms() -> int:
        return get_unix_ms() + UNDETECTED_CLOCK_ERROR_MS

    with (
        Client(registry) as other,
        Client(registry, record_request=replace_pledge, get_time_ms=get_time_ms) as client,
    ):
        other.pledge_receipt(borrower, receipt, BANK)
        with pytest.raises(RejectedError, match="version_conflict"):
            client.release_receipt(bank, receipt)
        assert other.fetch_proof(receipt).receipt.pledgee == BANK


def test_keep_later_pledge_in_javascript(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    source = f"""
        import {{ AccountKey, Client }} from "vidalia-client";
        const [registry, receipt] = [{devnet.registry_file.read_text()}, 872];
        const borrower = AccountKey.parseFile({devnet.write_key_file(72).read_text()});
        const bank = AccountKey.parseFile({devnet.write_key_file(BANK).read_text()});
        const other = new Client(registry);
        let requestCount = 0;
        const client = new Client(registry, {{
          getTimeMs: () => Date.now() + {UNDETECTED_CLOCK_ERROR_MS},
          async recordRequest() {{
            if (requestCount++ > 0) return;
            await other.releaseReceipt(bank, receipt);
            await other.pledgeReceipt(borrower, receipt, bank.account);
          }},
        }});
        await other.pledgeReceipt(borrower, receipt, bank.account);
        const error = await client.releaseReceipt(bank, receipt).catch((error) => error);
        console.log(error.message, `${{(await other.fetchProof({{ receipt }})).receipt.pledgee}}`);
    """
    expected = f"operation 0 was rejected: version_conflict {BANK}\n"
    assert applications["javascript"].run_source(source) == expected


def test_sign_again_after_stale_read_with_fast_clock_in_python(devnet: Devnet) -> None:
    key, receipt, versions = read_key(devnet, 73), 873, []

    def build_transfer(versioned: VersionedReceipt) -> Transfer:
        versions.append(versioned.version)
        return Transfer(versioned if len(versions) > 1 else VersionedReceipt(receipt, 0), 6)

    registry = devnet.registry_file.read_bytes()
    with Client(registry, get_time_ms=lambda: get_unix_ms() + 60_000) as client:
        acknowledgment = client.transfer_receipt(key, receipt, key.account)
        client.fetch_checkpoint(acknowledgment.block.record.timestamp_ms // 2_000)
        client.write_receipt(key, receipt, build_transfer)
    assert versions[1:] == [1]


def test_sign_again_after_stale_read_with_fast_clock_in_javascript(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    source = f"""
        import {{ AccountKey, Client, getPeriod }} from "vidalia-client";
        const getTimeMs = () => Date.now() + 60_000;
        const client = new Client({devnet.registry_file.read_text()}, {{ getTimeMs }});
        const key = AccountKey.parseFile({devnet.write_key_file(74).read_text()});
        const {{ block }} = await client.transferReceipt(key, 874, key.account);
        await client.fetchCheckpoint({{ period: getPeriod(block.record.timestamp_ms) }});
        let callCount = 0;
        const {{ result }} = await client.writeReceipt(key, 874, ({{ id, version }}) => {{
          const receipt = {{ id, version: callCount++ === 0 ? 0 : version }};
          return {{ transfer: {{ receipt, to: 6 }} }};
        }});
        console.log(result.outcome, String(callCount));
    """
    assert applications["javascript"].run_source(source) == "committed 2\n"


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 876), ("python", 976)])
def test_sign_again_when_block_times_lead_stated_time(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    key, submissions = read_key(devnet, 76), list[bytes]()
    with Client(devnet.registry_file.read_bytes()) as client:
        record = client.transfer_receipt(key, receipt, key.account).block.record
        for period_count in (1, 2):
            client.fetch_checkpoint(record.timestamp_ms // 2_000 + period_count)
    time_errors_ms = [60_000]

    def state_old_version_and_time(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if body:
            submissions.append(body)
            return http.post(path, content=body)
        response = http.get(path)
        if path == f"/v1/receipts/{receipt}":
            return httpx.Response(200, json=response.json() | {"version": 0})
        if path == "/v1/status" and submissions and time_errors_ms:
            unix_ms = response.json()["unix_ms"] - time_errors_ms.pop()
            return httpx.Response(200, json={"unix_ms": unix_ms})
        return response

    with start_proxy(devnet.read_registry(), state_old_version_and_time) as registry:
        registry_file = applications[language].directory / "proxied-registry.json"
        registry_file.write_text(json.dumps(registry))
        arguments = [registry_file, devnet.write_key_file(key.account), receipt, 6]
        acknowledgment = applications[language].run_example("transfer", *arguments)
    assert (acknowledgment["result"]["outcome"], time_errors_ms) == ("committed", [])


def release_receipt(
    application: Application, language: str, registry: JsonObject, key_text: str, receipt: int
) -> str:
    """Returns the outcome of a release by the installed package of `language`."""
    sources = {
        "javascript": f"""
            import {{ AccountKey, Client }} from "vidalia-client";
            const {{ result }} = await new Client({json.dumps(registry)})
              .releaseReceipt(AccountKey.parseFile({key_text}), {receipt})
              .catch((error) => error.acknowledgment
                ?? {{ result: {{ outcome: error.message }} }});
            console.log(result.outcome);
        """,
        "python": dedent(f"""
            from vidalia import AccountKey, Client, RejectedError, UnavailableError
            client, key = Client({json.dumps(registry)!r}), AccountKey.parse_file({key_text!r})
            try:
                print(client.release_receipt(key, {receipt}).result.outcome)
            except RejectedError as error:
                print(error.acknowledgment.result.outcome)
            except UnavailableError as error:
                print(error)
        """),
    }
    return application.run_source(sources[language]).strip()


@pytest.mark.parametrize(
    ("language", "receipt", "has_earlier_pledge"),
    [
        ("javascript", 677, True),
        ("python", 777, True),
        ("javascript", 877, False),
        ("python", 977, False),
    ],
)
def test_keep_pledge_that_commits_during_first_read(
    devnet: Devnet,
    applications: dict[str, Application],
    language: str,
    receipt: int,
    has_earlier_pledge: bool,
) -> None:
    borrower, bank = read_key(devnet, 77), read_key(devnet, BANK)
    key_text, paths = devnet.write_key_file(BANK).read_text(), list[str]()

    def pledge_during_first_call(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        paths.append(path)
        if len(paths) == 1:
            if has_earlier_pledge:
                release = Release(VersionedReceipt(receipt, 1))
                other.submit_request(other.sign_operations(bank, [release]))
            other.pledge_receipt(borrower, receipt, BANK)
            while http.get(f"/v1/receipts/{receipt}").json()["pledgee"] != BANK:
                time.sleep(0.01)
        return forward_call(http, path, body)

    with (
        Client(devnet.registry_file.read_bytes()) as other,
        start_proxy(devnet.read_registry(), pledge_during_first_call) as registry,
    ):
        if has_earlier_pledge:
            other.pledge_receipt(borrower, receipt, BANK)
        arguments = applications[language], language, registry, key_text, receipt
        assert release_receipt(*arguments) == "version_conflict"
        assert other.fetch_proof(receipt).receipt.pledgee == BANK
        assert release_receipt(*arguments) == "committed"


def forward_call(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
    return http.post(path, content=body) if body else http.get(path)


def truncate_title(path: str, response: httpx.Response) -> httpx.Response:
    """Leaves only the last request of a title, like an operator that has pruned the others."""
    if "/title" in path and response.is_success:
        title = response.json() | {"test_genesis": None}
        return httpx.Response(200, json=title | {"requests": title["requests"][-1:]})
    return response


def commit_pledge(devnet: Devnet, receipt: int) -> int:
    """Returns the block time of a new pledge, once the operator behind a proxy has it."""
    with Client(devnet.registry_file.read_bytes()) as client:
        pledge = client.pledge_receipt(read_key(devnet, receipt % 100), receipt, BANK)
        url = f"{client.registry.api_urls[0]}/v1/receipts/{receipt}"
    while httpx.get(url, trust_env=False).json().get("pledgee") != BANK:
        time.sleep(0.01)
    return pledge.block.record.timestamp_ms


def release_with_delays(
    devnet: Devnet, application: Application, language: str, receipt: int, *, is_link_slow: bool
) -> str:
    """Gives one call the expired period and the delays that a burst gives many.

    Unless `is_link_slow`, the delays begin with the submission.
    """
    key_text, delay_s, has_submitted = devnet.write_key_file(BANK).read_text(), 0.0, False

    def delay_response(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        nonlocal delay_s, has_submitted
        # The delay exceeds the age of the pledge at the start of the call, at any CPU speed.
        delay_s = delay_s or (get_unix_ms() - pledged_at_ms) / 1_000 + 0.5
        is_submission = path.startswith("/v1/requests")
        has_submitted = has_submitted or is_submission
        if "/proof" in path and not has_submitted:
            return httpx.Response(410, json={"code": "period_expired", "message": ""})
        response = forward_call(http, path, body)
        if is_submission or ((has_submitted or is_link_slow) and path == "/v1/status"):
            time.sleep(delay_s)
        return response

    with start_proxy(devnet.read_registry(), delay_response) as registry:
        pledged_at_ms = commit_pledge(devnet, receipt)
        time.sleep(MAX_RESPONSE_DELAY_S)
        return release_receipt(application, language, registry, key_text, receipt)


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 878), ("python", 978)])
def test_release_new_pledge_despite_delayed_responses(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    arguments = devnet, applications[language], language, receipt
    assert release_with_delays(*arguments, is_link_slow=False) == "committed"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@pytest.mark.parametrize(("language", "receipt"), [("javascript", 678), ("python", 778)])
def test_release_pledge_that_is_younger_than_every_delay(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    arguments = devnet, applications[language], language, receipt
    outcome = release_with_delays(*arguments, is_link_slow=True)
    if outcome == "version_conflict" or outcome.endswith("check its holder"):
        with Client(devnet.registry_file.read_bytes()) as client:
            assert client.fetch_proof(receipt, pledgee=BANK).receipt.version == 1
        pytest.fail(f"known issue: {outcome} for the unchanged receipt {receipt}")
    assert outcome == "committed"


@pytest.mark.parametrize(
    ("language", "receipt", "refused_paths"),
    [
        ("javascript", 681, "/title.*&version=|/changes"),
        ("python", 781, "/title.*&version=|/changes"),
        ("javascript", 881, "/title"),
        ("python", 981, "/title"),
    ],
)
def test_release_new_pledge_with_pruned_or_absent_title(
    devnet: Devnet,
    applications: dict[str, Application],
    language: str,
    receipt: int,
    refused_paths: str,
) -> None:
    has_submitted, proof_paths = False, dict[str, str]()

    def hide_history(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        nonlocal has_submitted
        has_submitted = has_submitted or path.startswith("/v1/requests")
        if re.search(refused_paths, path) or (
            "/proofs" in path
            and (not has_submitted or path != proof_paths.setdefault("current", path))
        ):
            return httpx.Response(410, json={"code": "period_expired", "message": ""})
        return truncate_title(path, forward_call(http, path, body))

    key_text = devnet.write_key_file(BANK).read_text()
    devnet.run_as_account(81, "transfer", "--receipt", receipt, "--to", 81)
    commit_pledge(devnet, receipt)
    time.sleep(MAX_RESPONSE_DELAY_S)
    with start_proxy(devnet.read_registry(), hide_history) as registry:
        assert (
            release_receipt(applications[language], language, registry, key_text, receipt)
            == "committed"
        )


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 479), ("python", 579)])
def test_keep_later_pledge_whose_block_is_dated_before_release(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    key_text, pledge_times_ms = devnet.write_key_file(BANK).read_text(), list[int]()

    def pledge_before_submission(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if path == "/v1/status":  # To a client, this equals a leader whose clock is behind.
            return httpx.Response(200, json={"unix_ms": get_unix_ms() + 3_000})
        if path.startswith("/v1/requests") and not pledge_times_ms:
            pledge_times_ms.append(commit_pledge(devnet, receipt))
        return forward_call(http, path, body)

    with start_proxy(devnet.read_registry(), pledge_before_submission) as registry:
        arguments = applications[language], language, registry, key_text, receipt
        assert release_receipt(*arguments) == "version_conflict"


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 282), ("python", 382)])
def test_release_pledge_although_operator_replays_former_one(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    commit_pledge(devnet, receipt)
    with Client(devnet.registry_file.read_bytes()) as client:
        period = client.fetch_proof(receipt).checkpoint.period + 2
        client.fetch_checkpoint(period)
        client.release_receipt(read_key(devnet, BANK), receipt)
    commit_pledge(devnet, receipt)
    time.sleep(MAX_RESPONSE_DELAY_S)

    def replay_record(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if path == f"/v1/receipts/{receipt}":
            return httpx.Response(200, json=http.get(path).json() | {"version": 1})
        return forward_call(http, path.replace("latest", str(period)), body)

    key_text = devnet.write_key_file(BANK).read_text()
    with start_proxy(devnet.read_registry(), replay_record) as registry:
        arguments = applications[language], language, registry, key_text, receipt
        assert release_receipt(*arguments) == "committed"


def release_concurrently(
    application: Application, language: str, registry: JsonObject, key_texts: list[str], count: int
) -> None:
    """Releases the first `count` receipts, with the keys in turn."""
    sources = {
        "javascript": f"""
            import {{ AccountKey, Client }} from "vidalia-client";
            const client = new Client({json.dumps(registry)});
            const keys = {json.dumps(key_texts)}.map((text) => AccountKey.parseFile(text));
            const ids = [...Array({count}).keys()];
            await Promise.all(ids.map((id) => client.releaseReceipt(keys[id % keys.length], id)));
        """,
        "python": dedent(f"""
            from concurrent.futures import ThreadPoolExecutor
            from itertools import cycle
            from threading import Barrier
            from vidalia import AccountKey, Client
            client, keys = Client({json.dumps(registry)!r}), map(AccountKey.parse_file, {key_texts})
            with ThreadPoolExecutor({count}, initializer=Barrier({count}).wait) as executor:
                list(executor.map(client.release_receipt, cycle(keys), range({count})))
        """),
    }
    application.run_source(sources[language])


@pytest.mark.parametrize("language", ["javascript", "python"])
def test_share_reads_of_concurrent_releases(
    tmp_path: Path, applications: dict[str, Application], language: str
) -> None:
    paths, count = list[str](), 500

    def record_call(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        paths.append(path)
        time.sleep(0.3)  # Calls share a read only while others are open.
        return forward_call(http, path, body)

    with (
        start_devnet(tmp_path, accounts=1) as devnet,
        Client(devnet.registry_file.read_bytes()) as client,
        start_proxy(devnet.read_registry(), record_call) as registry,
    ):
        key_text = devnet.write_key_file(0).read_text()
        pledges = [[Pledge(VersionedReceipt(receipt, 0), 0)] for receipt in range(count)]
        client.submit_operations(AccountKey.parse_file(key_text), pledges)
        time.sleep(3 * MAX_RESPONSE_DELAY_S)
        release_concurrently(applications[language], language, registry, [key_text], count)
    assert paths.count("/v1/checkpoints/latest") < count / 2
    assert sum("/title" in path for path in paths) < count / 2


@pytest.mark.parametrize("language", ["javascript", "python"])
@pytest.mark.parametrize("has_quorum", [True, False])
def test_release_concurrently_without_feed(
    tmp_path: Path, applications: dict[str, Application], language: str, has_quorum: bool
) -> None:
    """The feed needs a quorum, and is too slow for many lenders with few pledges each."""
    count, account_count = 120, 10 if has_quorum else 1

    def refuse_feed(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if path.startswith("/v1/changes") or (path == "/v1/status" and not has_quorum):
            return httpx.Response(404, json={"code": "not_found", "message": ""})
        if path == "/v1/checkpoints/latest":
            return httpx.Response(410, json={"code": "period_expired", "message": ""})
        time.sleep(1 if path.startswith("/v1/proofs") else 0)
        return forward_call(http, path, body)

    with (
        start_devnet(tmp_path, accounts=account_count) as devnet,
        Client(devnet.registry_file.read_bytes()) as client,
        start_proxy(devnet.read_registry(), refuse_feed) as registry,
    ):
        key_texts = [devnet.write_key_file(account).read_text() for account in range(account_count)]
        for account, key_text in enumerate(key_texts):
            ids = range(account, count, account_count)
            pledges = [[Pledge(VersionedReceipt(receipt, 0), account)] for receipt in ids]
            client.submit_operations(AccountKey.parse_file(key_text), pledges)
        # Without the operators' time, this must exceed the delay of an acknowledgment.
        time.sleep(6)
        release_concurrently(applications[language], language, registry, key_texts, count)


@pytest.mark.parametrize(("language", "account"), [("javascript", 83), ("python", 84)])
def test_sign_again_although_previous_request_is_pruned(
    devnet: Devnet, applications: dict[str, Application], language: str, account: int
) -> None:
    receipt, proof_paths = 800 + account, dict[str, str]()
    for _ in range(2):
        devnet.run_as_account(account, "transfer", "--receipt", receipt, "--to", account)
    time.sleep(MAX_RESPONSE_DELAY_S)

    def hide_history(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        is_earlier_proof = "/proof" in path and path != proof_paths.setdefault("current", path)
        if is_earlier_proof or "&version=" in path:
            return httpx.Response(410, json={"code": "period_expired", "message": ""})
        response = forward_call(http, path, body)
        if path == f"/v1/receipts/{receipt}":
            return httpx.Response(200, json=response.json() | {"version": 0})
        return truncate_title(path, response)

    with start_proxy(devnet.read_registry(), hide_history) as registry:
        registry_file = applications[language].directory / "proxied-registry.json"
        registry_file.write_text(json.dumps(registry))
        arguments = [registry_file, devnet.write_key_file(account), receipt, 6]
        acknowledgment = applications[language].run_example("transfer", *arguments)
    assert acknowledgment["result"]["outcome"] == "committed"
