"""A write is signed only for the state at the start of the call."""

import json
import re
import time
from collections.abc import Callable
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from textwrap import dedent
from threading import Event, Lock

import httpx
import pytest

from devnet import Devnet, start_devnet
from operator_proxy import build_refusal, forward_call, is_signed_call, start_proxy
from programs import Application, JsonObject
from vidalia import (
    AccountKey,
    Client,
    Pledge,
    RejectedError,
    SignedRequest,
    Transfer,
    VersionedReceipt,
    get_unix_ms,
)

BANK = 70
UNDETECTED_CLOCK_ERROR_MS = 900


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


@pytest.mark.parametrize(("language", "account"), [("javascript", 85), ("python", 86)])
def test_sign_first_write_again_after_old_checkpoint_confirms_slow_clock(
    devnet: Devnet,
    applications: dict[str, Application],
    monkeypatch: pytest.MonkeyPatch,
    language: str,
    account: int,
) -> None:
    lag_ms, receipt = 22_000, 800 + account

    def read_old_checkpoint(http: httpx.Client) -> httpx.Response:
        return http.get(f"/v1/checkpoints/{(get_unix_ms() - lag_ms) // 2_000 - 1}")

    def backdate_checkpoint(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        is_latest = path == "/v1/checkpoints/latest"
        return read_old_checkpoint(http) if is_latest else forward_call(http, path, body)

    api_url = devnet.read_registry()["operators"][0]["api_url"]
    with httpx.Client(base_url=api_url, trust_env=False) as http:
        while not read_old_checkpoint(http).is_success:
            time.sleep(0.5)
    monkeypatch.setattr(
        BaseHTTPRequestHandler,
        "date_time_string",
        lambda _: formatdate((get_unix_ms() - lag_ms) / 1_000, usegmt=True),
    )
    key_text = devnet.write_key_file(account).read_text()
    with start_proxy(devnet.read_registry(), backdate_checkpoint) as registry:
        sources = {
            "javascript": f"""
                import {{ AccountKey, Client }} from "vidalia-client";
                let count = 0;
                const {{ result }} = await new Client({json.dumps(registry)}, {{
                  getTimeMs: () => Date.now() - {lag_ms},
                  recordRequest: () => void count++,
                }}).transferReceipt(AccountKey.parseFile({key_text}), {receipt}, 6);
                console.log(result.outcome, String(count));
            """,
            "python": dedent(f"""
                from vidalia import AccountKey, Client, get_unix_ms
                requests, key = [], AccountKey.parse_file({key_text!r})
                client = Client(
                    {json.dumps(registry)!r},
                    get_time_ms=lambda: get_unix_ms() - {lag_ms},
                    record_request=requests.append,
                )
                print(client.transfer_receipt(key, {receipt}, 6).result.outcome, len(requests))
            """),
        }
        assert applications[language].run_source(sources[language]) == "committed 2\n"


@pytest.mark.parametrize(("language", "account"), [("javascript", 93), ("python", 94)])
def test_sign_no_second_request_for_first_write_that_commits_without_acknowledgment(
    devnet: Devnet,
    applications: dict[str, Application],
    tmp_path: Path,
    language: str,
    account: int,
) -> None:
    """The device's clock steps back by 60 s once `step_file` exists."""
    receipt, step_file = 800 + account, tmp_path / "step"

    def hide_acknowledgment(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        response = forward_call(http, path, body)
        if not path.startswith("/v1/requests") or "/history" in path:
            return response
        if not body:
            return build_refusal("not_found")
        step_file.touch()
        error = {"code": "invalid_expiry", "message": ""}
        return httpx.Response(200, json={"results": [{"status": "refused", "error": error}]})

    key_text = devnet.write_key_file(account).read_text()
    with start_proxy(devnet.read_registry(), hide_acknowledgment) as registry:
        sources = {
            "javascript": f"""
                import {{ existsSync }} from "node:fs";
                import {{ AccountKey, Client }} from "vidalia-client";
                let count = 0;
                const {{ name }} = await new Client({json.dumps(registry)}, {{
                  getTimeMs: () => Date.now() - 60_000 * existsSync("{step_file}"),
                  recordRequest: () => void count++,
                }})
                  .transferReceipt(AccountKey.parseFile({key_text}), {receipt}, 6)
                  .catch((error) => error);
                console.log(name, String(count));
            """,
            "python": dedent(f"""
                from os.path import exists
                from vidalia import AccountKey, Client, VidaliaError, get_unix_ms
                requests, key = [], AccountKey.parse_file({key_text!r})
                client = Client(
                    {json.dumps(registry)!r},
                    get_time_ms=lambda: get_unix_ms() - 60_000 * exists("{step_file}"),
                    record_request=requests.append,
                )
                try:
                    client.transfer_receipt(key, {receipt}, 6)
                except VidaliaError as error:
                    print(type(error).__name__, len(requests))
            """),
        }
        assert applications[language].run_source(sources[language]) == "UnknownOutcomeError 1\n"
    with Client(devnet.registry_file.read_bytes()) as client:
        client.check_block_receipt(receipt, holder=6)


def hide_history(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
    """Refuses every proof but the committee's, and the feed."""
    if re.search("/receipts/.*/(proof|title)|/proofs|/changes|/checkpoints", path):
        return build_refusal("period_expired")
    return forward_call(http, path, body)


@pytest.mark.parametrize(("language", "account"), [("javascript", 83), ("python", 84)])
def test_sign_again_after_stale_read_without_history(
    devnet: Devnet, applications: dict[str, Application], language: str, account: int
) -> None:
    receipt, stale_paths = 800 + account, list[str]()
    for _ in range(2):
        devnet.run_as_account(account, "transfer", "--receipt", receipt, "--to", account)

    def state_old_version(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if path != "/v1/receipts/ages" or is_signed_call():
            return hide_history(http, path, body)
        stale_paths.append(path)
        age = {"version": 0, "age_ms": 64_000, "is_exact": False}
        return httpx.Response(200, json={"ages": [age]})

    with start_proxy(devnet.read_registry(), state_old_version) as registry:
        registry_file = applications[language].directory / "proxied-registry.json"
        registry_file.write_text(json.dumps(registry))
        arguments = [registry_file, devnet.write_key_file(account), receipt, 6]
        acknowledgment = applications[language].run_example("transfer", *arguments)
    assert stale_paths
    assert acknowledgment["result"]["outcome"] == "committed"


def release_receipt(
    application: Application,
    language: str,
    registry: JsonObject,
    key_text: str,
    receipt: int,
    version: int | None = None,
) -> str:
    """Returns the outcome of a release by the installed package of `language`."""
    options = json.dumps({} if version is None else {"version": version})
    sources = {
        "javascript": f"""
            import {{ AccountKey, Client }} from "vidalia-client";
            const {{ result }} = await new Client({json.dumps(registry)})
              .releaseReceipt(AccountKey.parseFile({key_text}), {receipt}, {options})
              .catch((error) => error.acknowledgment
                ?? {{ result: {{ outcome: error.message }} }});
            console.log(result.outcome);
        """,
        "python": dedent(f"""
            from vidalia import AccountKey, Client, RejectedError, UnavailableError
            client, key = Client({json.dumps(registry)!r}), AccountKey.parse_file({key_text!r})
            try:
                print(client.release_receipt(key, {receipt}, **{options}).result.outcome)
            except RejectedError as error:
                print(error.acknowledgment.result.outcome)
            except UnavailableError as error:
                print(error)
        """),
    }
    return application.run_source(sources[language]).strip()


def commit_pledge(devnet: Devnet, receipt: int) -> None:
    """Returns once every operator has executed the pledge."""
    with Client(devnet.registry_file.read_bytes()) as client:
        pledge = client.pledge_receipt(read_key(devnet, receipt % 100), receipt, BANK)
    for api_url in client.registry.api_urls:
        url = f"{api_url}/v1/requests/{pledge.result.request_id.hex()}?wait_ms=30000"
        while httpx.get(url, trust_env=False, timeout=60).json().get("status") != "acknowledged":
            time.sleep(0.01)


def create_barrier(run_task: Callable[[], None]) -> Callable[[], None]:
    """The first call of the result runs `run_task`, and every call returns after it."""
    lock, tasks = Lock(), [run_task]

    def pass_barrier() -> None:
        with lock:
            if tasks:
                tasks.pop()()

    return pass_barrier


@pytest.mark.parametrize(
    ("language", "receipt", "has_earlier_pledge", "first_held_path"),
    [
        ("javascript", 677, True, "/v1/"),
        ("python", 777, True, "/v1/"),
        ("javascript", 877, False, "/v1/"),
        ("python", 977, False, "/v1/"),
        ("javascript", 479, False, "/v1/requests"),
        ("python", 579, False, "/v1/requests"),
    ],
)
def test_keep_backdated_pledge_that_commits_after_release_began(
    devnet: Devnet,
    applications: dict[str, Application],
    language: str,
    receipt: int,
    has_earlier_pledge: bool,
    first_held_path: str,
) -> None:
    def replace_pledge() -> None:
        if has_earlier_pledge:
            other.release_receipt(read_key(devnet, BANK), receipt, version=1)
        commit_pledge(devnet, receipt)

    def hold_call(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if path.startswith(first_held_path):
            wait_for_pledge()
        if path == "/v1/status":  # To a client, this equals a leader whose clock is behind.
            return httpx.Response(200, json={"unix_ms": get_unix_ms() + 3_000})
        return forward_call(http, path, body)

    key_text, wait_for_pledge = (
        devnet.write_key_file(BANK).read_text(),
        create_barrier(replace_pledge),
    )
    with (
        Client(devnet.registry_file.read_bytes()) as other,
        start_proxy(devnet.read_registry(), hold_call) as registry,
    ):
        if has_earlier_pledge:
            commit_pledge(devnet, receipt)
        arguments = applications[language], language, registry, key_text, receipt
        assert release_receipt(*arguments) == "version_conflict"
        assert other.fetch_proof(receipt).receipt.pledgee == BANK
        assert release_receipt(*arguments) == "committed"


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 681), ("python", 781)])
def test_release_own_new_pledge_at_once_without_history(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    key_text = devnet.write_key_file(81).read_text()
    with start_proxy(devnet.read_registry(), hide_history) as registry:
        sources = {
            "javascript": f"""
                import {{ AccountKey, Client }} from "vidalia-client";
                const key = AccountKey.parseFile({key_text});
                const client = new Client({json.dumps(registry)});
                for (let index = 0; index < 10; index++) {{
                  await client.pledgeReceipt(key, {receipt}, key.account);
                  console.log((await client.releaseReceipt(key, {receipt})).result.outcome);
                }}
            """,
            "python": dedent(f"""
                from vidalia import AccountKey, Client
                client, key = Client({json.dumps(registry)!r}), AccountKey.parse_file({key_text!r})
                for _ in range(10):
                    client.pledge_receipt(key, {receipt}, key.account)
                    print(client.release_receipt(key, {receipt}).result.outcome)
            """),
        }
        assert applications[language].run_source(sources[language]).split() == ["committed"] * 10


def release_with_delays(
    devnet: Devnet,
    application: Application,
    language: str,
    receipt: int,
    delayed_path: str,
    version: int | None = None,
) -> str:
    """Delays the responses to `delayed_path` by more than the age of a new pledge."""
    key_text, delay_s = devnet.write_key_file(BANK).read_text(), 0.0

    def delay_response(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        nonlocal delay_s
        delay_s = delay_s or time.monotonic() - pledged_at_s
        response = forward_call(http, path, body)
        if re.match(delayed_path, path):
            time.sleep(delay_s)
        return response

    with start_proxy(devnet.read_registry(), delay_response) as registry:
        pledged_at_s = time.monotonic()
        commit_pledge(devnet, receipt)
        return release_receipt(application, language, registry, key_text, receipt, version)


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 878), ("python", 978)])
def test_release_new_pledge_despite_delayed_responses(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    application, other_paths = applications[language], "(?!/v1/receipts/ages)"
    assert release_with_delays(devnet, application, language, receipt, other_paths) == "committed"
    assert release_with_delays(devnet, application, language, receipt, "/", 3) == "committed"


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 678), ("python", 778)])
def test_keep_pledge_that_is_younger_than_every_delay(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    outcome = release_with_delays(devnet, applications[language], language, receipt, "/")
    assert outcome.startswith("nothing changed")
    with Client(devnet.registry_file.read_bytes()) as client:
        assert client.fetch_proof(receipt, pledgee=BANK).receipt.version == 1


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 282), ("python", 382)])
def test_release_pledge_although_operator_replays_former_one(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int
) -> None:
    commit_pledge(devnet, receipt)
    with Client(devnet.registry_file.read_bytes()) as client:
        client.release_receipt(read_key(devnet, BANK), receipt)
    commit_pledge(devnet, receipt)
    faulty_url = client.registry.api_urls[0]

    def replay_record(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if path == "/v1/receipts/ages" and (http.base_url == faulty_url or not is_signed_call()):
            age = {"version": 1, "age_ms": 64_000, "is_exact": False}
            return httpx.Response(200, json={"ages": [age]})
        return forward_call(http, path, body)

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
@pytest.mark.parametrize("reachable_count", [4, 2])
def test_share_reads_of_concurrent_releases(
    tmp_path: Path, applications: dict[str, Application], language: str, reachable_count: int
) -> None:
    count, account_count, have_all_begun = 500, 10, Event()
    begun_ids, pages = set[int](), set[bytes]()

    def hold_ages(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        if http.base_url not in client.registry.api_urls[:reachable_count]:
            return httpx.Response(502)
        if path == "/v1/receipts/ages" and is_signed_call():
            pages.add(body)  # Calls share a read only while others are open.
            have_all_begun.wait(60)
        elif path == "/v1/receipts/ages":
            begun_ids.update(json.loads(body)["receipts"])
            if len(begun_ids) == count:
                have_all_begun.set()
        return hide_history(http, path, body)

    with (
        start_devnet(tmp_path, accounts=account_count) as devnet,
        Client(devnet.registry_file.read_bytes()) as client,
        start_proxy(devnet.read_registry(), hold_ages) as registry,
    ):
        key_texts = [devnet.write_key_file(account).read_text() for account in range(account_count)]
        for account, key_text in enumerate(key_texts):
            ids = range(account, count, account_count)
            pledges = [[Pledge(VersionedReceipt(receipt, 0), account)] for receipt in ids]
            client.submit_operations(AccountKey.parse_file(key_text), pledges)
        release_concurrently(applications[language], language, registry, key_texts, count)
    assert 0 < len(pages) < count / 2
