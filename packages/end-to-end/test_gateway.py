"""A bank's work through `vidalia gateway`, on honest operators."""

import json
import os
import shutil
import socket
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import httpx
import pytest

from devnet import Devnet
from gateway import TOKEN, Gateway, start_gateway, start_receiver, wait_until
from operator_proxy import build_refusal, forward_call, start_proxy
from programs import PACKAGES_DIRECTORY, JsonObject, run_command
from test_borrowing_base import approve_change


@pytest.fixture
def gateway(devnet: Devnet, tmp_path: Path) -> Iterator[Gateway]:
    with start_gateway(devnet, tmp_path) as service:
        yield service


@pytest.mark.parametrize(
    ("command", "file_name", "receipt"), [("java", "BankJob.java", 1), ("go run", "bank_job.go", 3)]
)
def test_lend_with_example_program(
    devnet: Devnet, tmp_path: Path, command: str, file_name: str, receipt: int
) -> None:
    program = command.split()[0]
    if not os.environ.get("CI") and not shutil.which(program):
        pytest.skip(f"the example {file_name} needs the program {program}")
    shutil.copy(PACKAGES_DIRECTORY / "gateway" / file_name, tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    options = [f"--state-directory={tmp_path}/state", f"--webhook-origin=http://127.0.0.1:{port}"]
    with start_gateway(devnet, tmp_path, *options) as gateway:
        key_files = map(devnet.write_key_file, [receipt, receipt + 1])
        arguments = [file_name, gateway.url, gateway.token_file, *key_files, receipt, port]
        output = run_command(*command.split(), *arguments, directory=tmp_path)
        record = gateway.call_route(f"GET /v1/receipts/{receipt}")
        assert gateway.call_route("GET /v1/webhooks") == {"webhooks": []}
    assert output.splitlines() == [
        f"pledge committed for {record['quantity']}",
        "webhook pledge LOAN-17",
        "release committed",
    ]
    assert (record["holder"], record["pledgee"], record["version"]) == (receipt, None, 2)


def test_return_files_that_verify_offline(gateway: Gateway) -> None:
    pledges = [{"kind": "pledge", "receipt": receipt, "to": 11} for receipt in (10, 110)]
    outcome = gateway.submit_request(gateway.prepare_request(10, *pledges) | {"prove": True})
    request_id, state = outcome["request_id"], outcome["state"]
    assert [record["pledgee"] for record in state["receipts"]] == [11, 11]
    gateway.verify_file(outcome["acknowledgment"], "--request", request_id)
    gateway.verify_file(state["proof"], "--pledgee=11", "--height", state["height"])

    body = {"receipts": [110, 10, 10], "pledgee": 11}
    check = gateway.call_route("POST /v1/checks/collateral", body)
    gateway.verify_file(check["proof"], "--pledgee=11", "--nonce", check["nonce"])
    grams = sum(record["quantity"] for record in check["receipts"])
    assert sum(int(total["kg"]) for total in check["collateral_totals"].values()) * 1000 == grams
    for name, party, expected in [
        ("collateral", {"pledgee": 11}, [210, "wrong_pledgee"]),
        ("unencumbered", {"holder": 10}, [10, "encumbered"]),
    ]:
        failed = gateway.call_route(f"POST /v1/checks/{name}", party | {"receipts": [10, 210]}, 409)
        assert [[item["receipt"], item["code"]] for item in failed["problems"]] == [expected]
    body = {"receipts": list(range(600)), "nonce": "ab" * 32}
    proved = gateway.call_route("POST /v1/proofs", body)
    assert [record["id"] for record in proved["receipts"]] == list(range(600))
    gateway.verify_file(proved["proof"], "--nonce", "ab" * 32)

    paths = ["receipts/10/proof", "receipts/10/title", f"requests/{request_id}/proof"]
    paths += [f"requests/{request_id}", "accounts/11/portfolio", "accounts/11/portfolio/proof"]
    with ThreadPoolExecutor() as pool:
        proof, title, request, lookup, portfolio, portfolio_file = pool.map(
            lambda path: gateway.call_route(f"GET /v1/{path}"), paths
        )
    for item in (proof, title):
        output = gateway.verify_file(item["proof"], "--receipt=10", "--holder=10", "--json")
        assert json.loads(output)["receipt"]["pledgee"] == item["receipt"]["pledgee"] == 11
    assert [change["kind"] for change in title["changes"]] == ["pledge"]
    gateway.verify_file(request["proof"], "--request", request_id)
    assert (lookup["status"], lookup["height"]) == ("committed", outcome["height"])
    gateway.verify_file(json.dumps(portfolio_file), "--account=11")
    assert (portfolio["receipt_count"], portfolio["collateral_count"]) == (12, 2)
    assert portfolio["collateral_totals"] == check["collateral_totals"]
    assert [record["id"] for record in portfolio["receipts"]][:4] == [10, 11, 110, 111]


def test_report_one_outcome_to_every_repetition(devnet: Devnet, tmp_path: Path) -> None:
    with start_gateway(devnet, tmp_path, "--timeout-seconds=6") as gateway:
        unsent = gateway.prepare_request(20, {"kind": "transfer", "receipt": 120, "to": 21})
        split = gateway.prepare_request(20, {"kind": "split", "receipt": 20, "amounts": ["1t"]})
        operations = [{"kind": "pledge", "receipt": receipt, "to": 21} for receipt in (220, 21)]
        rejected = gateway.prepare_request(20, *operations, reference="LOAN-1")
        with ThreadPoolExecutor(16) as pool:
            first, *others = pool.map(gateway.submit_request, [split] * 16)
        assert others == [first] * 15
        rejection = gateway.submit_request(rejected, 409)
        assert (rejection["outcome"], rejection["operation_index"]) == ("not_holder", 1)
        gateway.kill_process()
        gateway.start_process()
        assert gateway.submit_request(split) == first

        # The last prepared request expires last.
        expiry_ms = json.loads(rejection["acknowledgment"])["result"]["expires_at_ms"]
        read_record = partial(gateway.call_route, "GET /v1/receipts/120")
        wait_until("all have expired", lambda: read_record()["timestamp_ms"] > expiry_ms + 1_000)
        assert gateway.submit_request(split) == first
        assert gateway.submit_request(rejected, 409) == rejection
        assert gateway.submit_request(unsent, 409)["status"] == "expired"
        assert read_record()["holder"] == 20
        parts = gateway.call_route("POST /v1/proofs", {"receipts": first["new_receipts"]})
        assert [record["holder"] for record in parts["receipts"]] == [20, 20]
        assert parts["receipts"][0]["quantity"] == 1_000_000


def test_give_each_concurrent_call_its_own_answer(gateway: Gateway) -> None:
    def transfer_receipt(receipt: int) -> None:
        operation = {"kind": "transfer", "receipt": receipt, "to": 90 + receipt // 100}
        body = gateway.prepare_request(receipt % 100, operation)
        gateway.call_route("GET /v1/receipts/99999", status=404)
        outcome = gateway.submit_request(body | {"prove": True})
        live = gateway.call_route(f"GET /v1/receipts/{receipt}")
        for record in [*outcome["state"]["receipts"], live]:
            assert (record["id"], record["holder"]) == (receipt, operation["to"])
        states[receipt] = outcome["state"]

    states: dict[int, JsonObject] = {}
    for account in range(80, 90):
        gateway.get_key(account)
    with ThreadPoolExecutor(100) as pool:
        list(pool.map(transfer_receipt, [i for i in range(1_000) if i % 100 in range(80, 90)]))
    for receipt, state in states.items():
        gateway.verify_file(state["proof"], "--receipt", receipt, "--height", state["height"])


def sign_deal(gateway: Gateway, deal_file: str, account: int, officer: int = 0) -> JsonObject:
    """Signs with the key of the account `officer`, or else with that of `account`."""
    signer = officer or account
    body = gateway.describe_signer(signer) | {"deal_file": deal_file, "account": account}
    messages = gateway.call_route("POST /v1/deals/prepare-legs", body)["messages"]
    body["signatures"] = [gateway.sign_message(signer, message) for message in messages]
    return gateway.call_route("POST /v1/deals/sign", body)


def test_sell_against_payment_with_a_lock(gateway: Gateway, tmp_path: Path) -> None:
    steps = [{"account": 30, "operation": {"kind": "transfer", "receipt": 30, "to": 31}}]
    draft = {"steps": steps, "locking_accounts": [30], "confirmers": [32]}
    signed = sign_deal(gateway, gateway.call_route("POST /v1/deals/draft", draft)["deal_file"], 30)
    gateway.submit_request(gateway.sign_request(30, signed["lock"]))
    body = {"deal_file": signed["deal_file"]}
    assert gateway.call_route("POST /v1/deals/show", body)["is_secured"]
    early = gateway.call_route("POST /v1/deals/submit", body, 409)
    assert (early["status"], early["request"]["obstacle"]["account"]) == ("open", 32)
    forged = body | gateway.describe_signer(32) | {"signatures": [gateway.sign_message(32, "00")]}
    assert gateway.call_route("POST /v1/deals/sign", forged, 400)["code"] == "invalid_signature"

    path = tmp_path / "deal.json"
    path.write_text(signed["deal_file"])
    gateway.devnet.run_as_account(32, "deal", "sign", path)
    body = {"deal_file": path.read_text()}
    first, second = (gateway.call_route("POST /v1/deals/submit", body) for _ in range(2))
    assert second == {name: first[name] for name in ("deal_id", "status", "height", "created")}
    assert gateway.call_route("GET /v1/receipts/30")["holder"] == 31


def test_sell_a_part_and_withdraw_from_another_deal(gateway: Gateway) -> None:
    def end_deal(action: str, deal_file: str, status: int = 200) -> JsonObject:
        body = {"deal_file": deal_file} | gateway.describe_signer(40)
        prepared = gateway.call_route(f"POST /v1/deals/prepare-{action}", body)
        return gateway.submit_request(gateway.sign_request(40, prepared), status)

    def draft_sale(receipt: int, status: int = 200) -> JsonObject:
        operations = [
            {"kind": "split", "receipt": receipt, "amounts": ["1t"]},
            {"kind": "transfer", "part": 1, "to": 41},
        ]
        steps = [{"account": 40, "operation": operation} for operation in operations]
        return gateway.call_route("POST /v1/deals/draft", {"steps": steps}, status)

    with ThreadPoolExecutor() as pool:
        refusal = pool.submit(draft_sale, 41, 422)
        sold, withdrawn = pool.map(
            lambda receipt: sign_deal(gateway, draft_sale(receipt)["deal_file"], 40)["deal_file"],
            [40, 140],
        )
    assert "not the holder" in refusal.result()["message"]
    parts = {"receipts": end_deal("submission", sold)["new_receipts"]}
    records = gateway.call_route("POST /v1/proofs", parts)["receipts"]
    assert [record["holder"] for record in records] == [41, 40]
    end_deal("withdrawal", withdrawn)
    assert "withdrawn" in end_deal("submission", withdrawn, 409)["obstacle"]["cause"]
    review = gateway.call_route("POST /v1/deals/show", {"deal_file": withdrawn})
    assert review["status"] == "withdrawn"
    body = {"deal_file": sold.replace('"nonce":', '"nonce":0,"x":')}
    assert "deal_file" in gateway.call_route("POST /v1/deals/show", body, 400)["message"]


def refuse_pruned_history(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
    """Answers as an operator that has pruned the blocks before the first hold."""
    if "/history" in path and "cursor=" not in path:
        return build_refusal("period_expired")
    return forward_call(http, path, body)


def refuse_unindexed_history(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
    """Answers as an operator without a history index."""
    return build_refusal("disabled") if "/history" in path else forward_call(http, path, body)


def test_hold_and_lift_as_the_registrar(gateway: Gateway, tmp_path: Path) -> None:
    order: JsonObject = {"order": "ab" * 32}
    keys = [gateway.describe_signer(officer)["public_key"] for officer in (73, 74)]
    for key in keys:
        options = ["--delegate-key", key, "--operations=order"]
        gateway.devnet.run_as_account(72, "delegate", "add", *options)
    gateway.call_route("POST /v1/registrar/draft", order | {"actions": [{"hold": 70}]}, 422)
    options = ["--account=72", f"--keys={','.join(keys)}", "--delay=1d"]
    approve_change(gateway.devnet, "registrar", *options)
    gateway.commit_operation(70, "pledge", 70, to=71)
    gateway.commit_operation(70, "pledge", 170, to=75)
    with ThreadPoolExecutor() as pool:
        paths = [f"GET /v1/accounts/{account}/portfolio" for account in (70, 71, 75, 76)]
        portfolios = list(pool.map(gateway.call_route, paths))

    actions = [{"hold": 70}, {"hold": 170}, {"hold": 270}, {"lift": {"id": 70, "version": 3}}]
    draft = gateway.call_route("POST /v1/registrar/draft", order | {"actions": actions})
    first = sign_deal(gateway, draft["deal_file"], 72, officer=73)
    second = sign_deal(gateway, first["deal_file"], 72, officer=74)
    assert (first["is_approved"], second["is_approved"]) == (False, True)
    gateway.call_route("POST /v1/deals/submit", {"deal_file": second["deal_file"]})
    gateway.call_route("POST /v1/checks/collateral", {"receipts": [170], "pledgee": 75}, 409)
    holds = gateway.call_route("POST /v1/registrar/show", {})["holds"]
    assert [(hold["receipt"], hold["pledgee"]) for hold in holds] == [(170, 75), (270, None)]

    def list_causes(service: Gateway, portfolio: JsonObject) -> list[tuple[int, str]]:
        path, cursor = f"POST /v1/accounts/{portfolio['account']}/changes", portfolio["cursor"]
        changes = service.call_route(path, {"cursor": cursor})["changes"]
        return list(dict.fromkeys((change["receipt"], change["cause"]) for change in changes))

    held, restored = [(70, "hold"), (170, "hold"), (270, "hold")], (70, "restored_pledge")
    # A hold does not name the pledgee.
    expected = [[*held, (70, "lift"), restored], [held[0], restored], [held[1]], []]
    for handle_call in (forward_call, refuse_pruned_history, refuse_unindexed_history):
        directory = tmp_path / handle_call.__name__
        with (
            start_proxy(gateway.devnet.read_registry(), handle_call) as registry,
            start_gateway(gateway.devnet, directory, registry=registry) as service,
            ThreadPoolExecutor() as pool,
        ):
            assert list(pool.map(partial(list_causes, service), portfolios)) == expected


def test_list_exactly_the_changes_of_a_holder_in_pages(gateway: Gateway) -> None:
    gateway.commit_operation(50, "pledge", 50, to=52)
    cursor = gateway.call_route("GET /v1/accounts/50/portfolio")["cursor"]
    expected = []
    for account, kind, receipt, fields in [
        (51, "pledge", 51, {"to": 52}),
        (51, "pledge", 151, {"to": 52}),
        (50, "pledge", 150, {"to": 53}),
        (52, "release", 51, {}),
        (52, "enforce", 151, {}),
        (52, "release", 50, {}),
    ]:
        gateway.commit_operation(account, kind, receipt, **fields)
        expected += [(kind, receipt)] * (receipt % 100 == 50)
    for _ in range(9):
        gateway.submit_request(
            gateway.prepare_request(50, *[{"kind": "transfer", "receipt": 250, "to": 50}] * 255)
        )
    gateway.commit_operation(53, "enforce", 150)
    expected += [("transfer", 250)] * 9 * 255 + [("enforce", 150)]

    gateway.call_route("POST /v1/accounts/51/changes", {"cursor": cursor}, 400)
    damaged = cursor[:8] + ("B" if cursor[8] == "A" else "A") + cursor[9:]
    gateway.call_route("POST /v1/accounts/50/changes", {"cursor": damaged}, 400)
    pages: list[JsonObject] = []
    while not pages or pages[-1]["has_more"]:
        pages.append(gateway.call_route("POST /v1/accounts/50/changes", {"cursor": cursor}))
        cursor = pages[-1]["cursor"]
    changes = [change for page in pages for change in page["changes"]]
    assert [(change["kind"], change["receipt"]) for change in changes] == expected
    assert max(len(page["changes"]) for page in pages) < 2_000


def test_refuse_bad_calls(gateway: Gateway) -> None:
    description = gateway.send_call("GET /v1/openapi.json").json()
    for path, methods in (description["paths"] | {"/unknown": {"get": {}}}).items():
        for method, operation in methods.items():
            for token in ("", f"Bearer {TOKEN[:-1]}"):
                response = gateway.send_call(f"{method} {path}", authorization=token)
                assert response.status_code == (200 if operation.get("security") == [] else 401)

    signer, release = gateway.describe_signer(60), {"kind": "release", "receipt": 60}
    transfer = {"kind": "transfer", "receipt": 60, "to": 61}
    signed, prepare = gateway.prepare_request(60, transfer), "POST /v1/requests/prepare"
    for request_line, body, status, expected in [
        (prepare, signer | {"operations": []}, 400, "1 to 255 operations"),
        (prepare, signer | {"operations": [transfer] * 256}, 413, "1 to 255 operations"),
        (prepare, signer | {"operations": [transfer, release | {"to": 1}]}, 400, "operations[1]"),
        (prepare, signer | {"operations": [release | {"verison": 1}]}, 400, "verison"),
        (prepare, signer | {"operations": [transfer | {"receipt": 2**53}]}, 400, "integers"),
        (prepare, signer | {"operations": [transfer | {"receipt": 99999}]}, 404, "99999"),
        ("POST /v1/requests/submit", signed | {"signature": "00" * 64}, 400, "signature"),
        ("POST /v1/requests/submit", signed | {"request": "00"}, 400, "prepared"),
        ("POST /v1/checks/collateral", {"receipts": [], "pledgee": 1}, 400, "1 to 4096"),
        ("POST /v1/proofs", {"receipts": [0] * 4_097}, 413, "1 to 4096"),
        ("POST /v1/deals/show", {"deal_file": " " * 2**25}, 413, "1048576 bytes"),
        ("GET /v1/receipts/x", None, 400, "Cannot parse"),
        ("GET /v1/receipts/1?period=1", None, 400, "query"),
        ("GET /v1/requests/submit", None, 405, "GET"),
        ("GET /v1/webhooks", None, 403, "--state-directory"),
    ]:
        assert expected in gateway.call_route(request_line, body, status)["message"]
    assert gateway.call_route("GET /v1/receipts/60")["version"] == 0
    assert gateway.call_route(f"GET /v1/requests/{'00' * 32}")["status"] == "unknown"

    with ThreadPoolExecutor(12) as pool:
        responses = list(pool.map(gateway.send_call, ["GET /v1/accounts/60/portfolio"] * 12))
    assert sorted(response.status_code for response in responses) == [200] * 8 + [429] * 4


def test_conform_to_the_description(devnet: Devnet, tmp_path: Path) -> None:
    """Generated webhook URLs are refused, because only the origin of the receiver is allowed."""
    with start_receiver() as receiver:
        options = [f"--state-directory={tmp_path}/state", f"--webhook-origin={receiver.origin}"]
        with start_gateway(devnet, tmp_path, *options) as gateway:
            # A schema cannot state which signatures, cursors and deal files are valid.
            options = ["--checks=all", "--exclude-checks=positive_data_acceptance"]
            options += ["--phases=fuzzing", "--max-examples=3", "--seed=1", "--workers=8"]
            options += ["--request-timeout=90", "--suppress-health-check=all", "--no-shrink"]
            options += [f"--header=Authorization: Bearer {TOKEN}", f"{gateway.url}/v1/openapi.json"]
            run_command(Path(sys.executable).with_name("st"), "run", *options, directory=tmp_path)
