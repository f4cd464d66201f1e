"""Calls from a thread that outlives the main thread."""

import subprocess
import sys
from textwrap import dedent

from mock_operators import build_registry


def test_submit_requests_after_main_thread_has_ended() -> None:
    source = dedent(f"""
        from threading import Thread, main_thread
        from vidalia import Client, SignedRequest

        def submit_oversized_request():
            main_thread().join()
            client = Client({build_registry(["http://operator.invalid"])})
            print(client.submit_requests([SignedRequest(bytes(32), bytes(196_609))])[0].code)

        Thread(target=submit_oversized_request).start()
    """)
    arguments = [sys.executable, "-c", f"import sys; sys.path = {sys.path}\n{source}"]
    assert subprocess.check_output(arguments, text=True) == "too_large\n"
