"""Runs one cold job for each line of the standard input.

A new client transfers a receipt and verifies a block proof of the result.
Usage: PYTHONPATH=python/src python benchmarks/cold_jobs.py REGISTRY_FILE
"""

import json
import sys
from pathlib import Path
from threading import Lock, Thread
from typing import Any

from vidalia import AccountKey, Client

registry, output_lock = Path(sys.argv[1]).read_bytes(), Lock()


def run_job(job: dict[str, Any]) -> None:
    error = None
    try:
        with Client(registry) as client:
            key = AccountKey(job["account"], bytes.fromhex(job["seed"]))
            verified = client.transfer_with_proof(key, job["receipt"], job["to"])
            assert verified.proof.pages[0].receipts[0].holder == job["to"]
    except Exception as cause:
        error = repr(cause)
    with output_lock:
        print(json.dumps({"id": job["id"], "error": error}), flush=True)


print("ready", flush=True)
threads = []
for line in sys.stdin:
    threads.append(Thread(target=run_job, args=[json.loads(line)]))
    threads[-1].start()
for thread in threads:
    thread.join()
