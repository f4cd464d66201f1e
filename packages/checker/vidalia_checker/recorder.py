"""One recorded run: initial proofs, writes beside polling of all operators, and a final audit."""

import asyncio
import itertools
import logging
import lzma
import random
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from .client import Client
from .protocol import PERIOD_MS, Json, Verifier, get_period_end_ms
from .record import Header, Trailer, write_entry
from .transport import Transport, get_time_ms, sleep_until
from .workload import ReceiptWorkload

LOGGER = logging.getLogger(__name__)


@dataclass(frozen=True)
class RecordOptions:
    duration_ms: int
    steps_per_second: float
    receipt_count: int
    partition: tuple[int, int]
    timeout_ms: int
    deal_fraction: float
    has_authorities: bool


async def record_run(header: Header, options: RecordOptions, output_file: Path) -> None:
    """Writes the record, or raises `TimeoutError` if the initial proofs are unavailable."""
    verifier = Verifier(header.group_public_key)
    with lzma.open(output_file, "wt") as output:
        write_entry(output, header)
        try:
            async with (
                aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
                asyncio.TaskGroup() as tasks,
            ):
                transport = Transport(header.operator_urls, session, tasks, output)
                trailer = await run_phases(Client(transport, verifier, []), options)
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        write_entry(output, trailer)


async def run_phases(client: Client, options: RecordOptions) -> Trailer:
    proofs = await fetch_initial_proofs(client, options)
    start_ms = get_time_ms()
    LOGGER.info("writes start at Unix time %.1f", start_ms / 1000)
    tasks = client.transport.tasks
    checkpoint_tasks: list[asyncio.Task[Json]] = []

    async def follow_periods() -> None:
        for period in itertools.count(start_ms // PERIOD_MS):
            await sleep_until(get_period_end_ms(period))
            checkpoint_tasks.append(tasks.create_task(client.fetch_checkpoint(period, 2**63)))

    pollers = [tasks.create_task(follow_periods()), tasks.create_task(poll_operators(client))]
    end_ms = start_ms + options.duration_ms
    workloads = [
        ReceiptWorkload(client, proof, end_ms, options.deal_fraction, options.has_authorities)
        for proof in proofs
    ]
    mean_interval_ms = 1000 * len(workloads) / options.steps_per_second
    await asyncio.gather(*(workload.run_steps(mean_interval_ms) for workload in workloads))

    audit_start_ms = get_time_ms()
    LOGGER.info("the final audit starts at Unix time %.1f", audit_start_ms / 1000)
    min_period, deadline_ms = audit_start_ms // PERIOD_MS, audit_start_ms + options.timeout_ms
    receipts = [workload.receipt for workload in workloads]
    await asyncio.gather(
        *(audit_receipt(workload, min_period, deadline_ms) for workload in workloads),
        *(
            audit_operator(client.transport, operator, receipt, min_period, deadline_ms)
            for operator, receipt in zip(client.transport.operators, itertools.cycle(receipts))
        ),
    )
    if checkpoint_tasks:
        await asyncio.wait(checkpoint_tasks, timeout=max(0, deadline_ms - get_time_ms()) / 1000)
    for task in pollers + checkpoint_tasks:
        task.cancel()
    return Trailer(proofs[0]["state"]["registry_id"], start_ms, audit_start_ms)


async def fetch_initial_proofs(client: Client, options: RecordOptions) -> list[Json]:
    min_period, deadline_ms = get_time_ms() // PERIOD_MS, get_time_ms() + options.timeout_ms

    async def fetch_proof(receipt: int) -> Json:
        if proof := await client.fetch_proof(receipt, min_period, deadline_ms):
            return proof
        raise TimeoutError(f"no valid proof of receipt {receipt} within {options.timeout_ms} ms")

    index, count = options.partition
    receipts = range(index, (await fetch_proof(0))["state"]["receipts"]["size"], count)
    if len(receipts) < options.receipt_count:
        raise ValueError(
            f"partition {index}/{count} has {len(receipts)} receipts, "
            f"fewer than --receipt-count {options.receipt_count}"
        )
    return await asyncio.gather(*map(fetch_proof, random.sample(receipts, options.receipt_count)))


async def poll_operators(client: Client) -> None:
    """Asks every operator, once per period, for its status, its checkpoint and one common block."""
    transport, heights = client.transport, client.acknowledged_heights
    operator_count, interval_s = len(transport.operators), PERIOD_MS / 3000
    while True:
        transport.start_calls("status", {}, operator_count)
        await asyncio.sleep(interval_s)
        transport.start_calls("checkpoint", {}, operator_count)
        await asyncio.sleep(interval_s)
        if heights:
            height = random.choice([heights[-1], random.choice(heights)])
            transport.start_calls("block", {"height": height}, operator_count)
        await asyncio.sleep(interval_s)


async def audit_receipt(workload: ReceiptWorkload, min_period: int, deadline_ms: int) -> None:
    """Fetches a proof of `min_period` or later, and the acknowledgments of the writes in it."""
    if proof := await workload.client.fetch_proof(workload.receipt, min_period, deadline_ms):
        await workload.fetch_missing_acknowledgments(proof["receipt"]["version"], deadline_ms)


async def audit_operator(
    transport: Transport, operator: int, receipt: int, min_period: int, deadline_ms: int
) -> None:
    """Polls `operator` until it signs and serves a proof of `min_period` or later."""
    parameters = {"receipt": receipt, "min_period": min_period}
    while get_time_ms() < deadline_ms:
        status = await transport.call_operator(operator, "status", {})
        if status.response.get("signing"):
            proof = await transport.call_operator(operator, "proof", parameters)
            if proof.http_status == 200:
                return
        await asyncio.sleep(1)
