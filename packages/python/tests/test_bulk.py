"""Bulk work progresses past slow signers, links and mirrors, and ends in time."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Barrier, Event, Lock, Thread, get_ident
from types import SimpleNamespace

import pytest

from mock_operators import (
    NOW_MS,
    REQUEST,
    ClientFactory,
    Reply,
    Responder,
    build_refusal,
    build_registry,
    report_time,
    select_script,
    start_registry,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import HISTORY_VECTORS, TEXTS
from vidalia import (
    AccountKey,
    Client,
    RefusedError,
    SignedRequest,
    UnavailableError,
    UnknownOutcomeError,
    VerifyError,
)
from vidalia.page_sizer import MAX_PAGE_REQUESTS, MIN_PAGE_BYTES, PageSizer
from virtual_time import VirtualClock

SIGNING_ROUTES = report_time(NOW_MS)


def refuse_requests(body: bytes) -> Reply:
    """Gives each request of a batch a final status."""
    status = '{"status":"refused","error":{"code":"invalid_signature","message":""}}'
    return 200, ",".join(status for _ in json.loads(body)["requests"])


def test_count_wait_for_shared_call_toward_timeout(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, clock = create_client([None], timeout_s=3), VirtualClock(monkeypatch)

    def pass_timeout() -> None:
        clock.elapsed_ms = 3_250

    # Each caller waits here once it has its deadline. No further time passes afterwards.
    callers = Barrier(200, pass_timeout)
    monkeypatch.setattr("vidalia.batcher.wait", lambda *_, timeout: callers.wait(60))

    def submit_request(_: int) -> None:
        with pytest.raises(UnknownOutcomeError):
            client.submit_request(REQUEST)

    with ThreadPoolExecutor(200) as executor:
        list(executor.map(submit_request, range(200)))


def test_send_first_requests_while_slow_signer_works(create_client: ClientFactory) -> None:
    key, has_page = AccountKey(1, bytes(32)), Event()
    delayed_messages: list[bytes] = []

    def sign_slowly(message: bytes) -> bytes:
        if not has_page.wait(1):
            delayed_messages.append(message)
        return key.sign_message(message)

    def answer_call(url: str, body: bytes) -> Reply:
        if "/batch" not in url:
            return select_script(SIGNING_ROUTES, url, body)[0]
        has_page.set()
        return refuse_requests(body)

    signer = SimpleNamespace(account=1, public_key=key.public_key, sign_message=sign_slowly)
    results = create_client(answer_call).submit_operations(signer, [[]] * 10)
    assert list(map(type, results)) == [RefusedError] * 10
    assert len(delayed_messages) < 10


def test_sign_no_page_before_window_has_room(create_client: ClientFactory) -> None:
    key, lock = AccountKey(1, bytes(32)), Lock()
    counts = SimpleNamespace(signed=0, sent=0, unsent=None)

    def sign_message(message: bytes) -> bytes:
        counts.signed += 1
        return key.sign_message(message)

    def answer_call(url: str, body: bytes) -> Reply:
        if "/batch" not in url:
            return select_script(SIGNING_ROUTES, url, body)[0]
        counts.sent += len(json.loads(body)["requests"])
        with lock:
            if counts.unsent is None:
                time.sleep(3)
                counts.unsent = counts.signed - counts.sent
        return refuse_requests(body)

    signer = SimpleNamespace(account=1, public_key=key.public_key, sign_message=sign_message)
    create_client(answer_call).submit_operations(signer, [[]] * 2_000)
    assert counts.unsent == 0


def test_submit_through_slow_uplink(create_client: ClientFactory) -> None:
    uplink, bytes_per_s, body_timeout_s = Lock(), 24_000, 4

    def receive_slowly(_: str, body: bytes) -> Reply:
        started_at = time.monotonic()
        with uplink:
            time.sleep(len(body) / bytes_per_s)
        is_late = time.monotonic() - started_at > body_timeout_s
        return build_refusal("malformed_request") if is_late else refuse_requests(body)

    requests = [SignedRequest(index.to_bytes(32), REQUEST.encoding) for index in range(400)]
    results = create_client(receive_slowly).submit_requests(requests)
    assert set(map(type, results)) == {RefusedError}


def test_submit_concurrent_single_requests_through_slow_uplink(
    create_client: ClientFactory,
) -> None:
    bytes_per_s, segment_bytes, request_count = 25_000, 2_500, 330
    has_body_timeout = Event()

    def receive_slowly(_: str, body: bytes) -> Reply:
        deadline = time.monotonic() + 10
        for length in range(len(body), 0, -segment_bytes):
            if time.monotonic() > deadline:
                has_body_timeout.set()
                return build_refusal("malformed_request")
            uplink.submit(time.sleep, min(length, segment_bytes) / bytes_per_s).result()
        status = f'{{"status":"acknowledged","acknowledgment":{TEXTS["committed"]}}}'
        return 200, ",".join(status for _ in json.loads(body)["requests"])

    def submit_request(index: int) -> None:
        client.submit_request(SignedRequest(REQUEST.id, index.to_bytes(500)))

    client = create_client(receive_slowly)
    with ThreadPoolExecutor(1) as uplink, ThreadPoolExecutor(request_count) as executor:
        list(executor.map(submit_request, range(request_count)))
    assert not has_body_timeout.is_set()


def test_end_bulk_call_after_one_timeout_without_answer(create_client: ClientFactory) -> None:
    key, bodies = AccountKey(1, bytes(32)), set[bytes]()

    def answer_call(url: str, body: bytes) -> Reply:
        if "/batch" not in url:
            return select_script(SIGNING_ROUTES, url, body)[0]
        bodies.add(body)
        return None

    client = create_client(answer_call, timeout_s=2)
    results = client.submit_operations(key, [[]] * 200)
    assert (len(results), type(results[0]), type(results[-1])) == (
        200,
        UnknownOutcomeError,
        UnavailableError,
    )
    requests = [client.sign_operations(key, []) for _ in results]
    assert set(map(type, client.submit_requests(requests))) == {UnknownOutcomeError}
    assert len(bodies) <= 8


@pytest.mark.parametrize("is_link_slow", [True, False])
def test_download_one_page_at_a_time_only_on_slow_link(
    monkeypatch: pytest.MonkeyPatch, is_link_slow: bool
) -> None:
    document, start_times = HISTORY_VECTORS["documents"]["pledged_part"], []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            start_times.append(time.monotonic())
            self.rfile.read(int(self.headers["content-length"]))
            time.sleep(0 if is_link_slow else 3)
            self.send_response_only(200)
            self.end_headers()
            for _ in range(30):
                self.wfile.write(b" " * 10_000)
                time.sleep(0.1 * is_link_slow)
            self.wfile.write(document["text"].encode())

    with ExitStack() as stack:
        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        registry = build_registry([f"http://127.0.0.1:{server.server_port}"])
        client = stack.enter_context(Client(registry, get_time_ms=lambda: NOW_MS + 2_000))
        list(client._documents._stream_pages([document["receipts"]] * 3, 3, 900_000_000))
    gaps_s = [right - left for left, right in itertools.pairwise(start_times)]
    assert (min(gaps_s) > 2) == is_link_slow


def test_leave_mirror_that_is_behind_schedule(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    document = HISTORY_VECTORS["documents"]["pledged_part"]
    elapsed_s, servers = [0.0], []

    def build_server(name: str, duration_s: float) -> Responder:
        def answer_call(_url: str, _body: bytes) -> Reply:
            servers.append(name)
            elapsed_s[0] += duration_s
            return 200, document["text"]

        return answer_call

    clock = SimpleNamespace(monotonic=lambda: elapsed_s[0])
    monkeypatch.setattr("vidalia.document_reader.time", clock)
    client = create_client(build_server("operator", 0), mirrors=(build_server("mirror", 4.5),))
    list(client._documents._stream_pages([document["receipts"]] * 40, 40, 900_000_000))
    assert 1 <= servers.count("mirror") <= 12


def test_refuse_invalid_pledgee_of_no_receipts(create_client: ClientFactory) -> None:
    proof = json.loads(HISTORY_VECTORS["documents"]["collateral"]["text"]) | {"pages": []}
    with pytest.raises(VerifyError, match="pledgee"):
        create_client([None]).verifier.verify_collateral(proof, [], None)  # type: ignore[arg-type]


def test_record_pages_concurrently_and_size_them_by_recorder() -> None:
    other_page, page_lengths = Barrier(2, timeout=10), []
    requests = [SignedRequest(index.to_bytes(32), REQUEST.encoding) for index in range(600)]

    def record_slowly(request: SignedRequest) -> None:
        if request in (requests[0], requests[20]):
            other_page.wait()
        time.sleep(0.02)

    def answer_call(_: str, body: bytes) -> Reply:
        page_lengths.append(len(json.loads(body)["requests"]))
        return refuse_requests(body)

    with ExitStack() as stack:
        registry = start_registry(stack, [answer_call])
        Client(registry, record_request=record_slowly).submit_requests(requests)
    assert max(page_lengths) <= 50


def test_reach_full_pages_despite_constant_latency() -> None:
    sizer = PageSizer(MIN_PAGE_BYTES)
    for _ in range(15):
        page = sizer.take_page(itertools.repeat(REQUEST))
        sizer.record_upload(len(page) * len(REQUEST.encoding), 2.5)
    assert len(page) == MAX_PAGE_REQUESTS


def test_record_up_to_one_full_page_on_thread_of_caller() -> None:
    requests = [SignedRequest(index.to_bytes(32), REQUEST.encoding) for index in range(400)]
    threads: list[int] = []
    with ExitStack() as stack:
        registry = start_registry(stack, [lambda _, body: refuse_requests(body)])
        client = Client(registry, record_request=lambda _: threads.append(get_ident()))
        client.submit_requests(requests)
    assert threads == [get_ident()] * 400
