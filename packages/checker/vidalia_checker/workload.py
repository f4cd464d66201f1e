"""The random sequence of valid, conflicting, repeated and invalid writes on one receipt."""

import asyncio
import random
import secrets
from collections import deque
from dataclasses import replace

from .client import Client
from .ledger import (
    LEDGER_ACCOUNT,
    REGISTRAR_ACCOUNT,
    REGISTRAR_DELAY_MS,
    Action,
    Operation,
    Request,
    Write,
    corrupt_signature,
    decode_request,
    derive_account_key,
    derive_delegate_key,
    execute_request,
    get_receipt_state,
    sign_write,
)
from .protocol import PERIOD_MS, Json
from .transport import get_time_ms, sleep_until

# The short lifetime ends within an outage and leaves unknown outcomes; the long one spans it.
LIFETIMES_MS = (15_000, 55_000)
LOOKUP_TIMEOUT_MS = 3_000
DAY_MS = 86_400_000


class ReceiptWorkload:
    def __init__(
        self,
        client: Client,
        initial_proof: Json,
        end_ms: int,
        deal_fraction: float,
        has_authorities: bool,
    ) -> None:
        self.deal_fraction = deal_fraction
        self.has_authorities = has_authorities
        self.client = client
        self.transport = client.transport
        self.end_ms = end_ms
        self.receipt: int = initial_proof["receipt"]["id"]
        self.registry_id: str = initial_proof["state"]["registry_id"]
        self.account_count: int = initial_proof["state"]["accounts"]["size"]
        self.state = get_receipt_state(initial_proof["receipt"])
        self.past_requests: deque[bytes] = deque(maxlen=24)
        # The requests without an outcome, each of which may have committed.
        self.unknown_requests: dict[bytes, Request] = {}
        self.first_version = self.state.version
        self.acknowledged_versions: set[int] = set()

    async def run_steps(self, mean_interval_ms: float) -> None:
        steps = [self.send_valid, self.send_race, self.send_rejected, self.send_unexecutable]
        steps += [self.send_delegated, self.send_act]
        weights = [70, 12, 13, 5] + [50 * self.has_authorities] * 2
        while True:
            await sleep_until(
                min(self.end_ms, get_time_ms() + random.expovariate(1 / mean_interval_ms))
            )
            if get_time_ms() >= self.end_ms:
                return
            is_held = self.state.holder == LEDGER_ACCOUNT
            await (self.send_act if is_held else random.choices(steps, weights)[0])()
            if self.past_requests and random.random() < 0.3:
                self.replay_request(random.choice(self.past_requests))
            if random.random() < 0.1:
                period = get_time_ms() // PERIOD_MS - random.randint(1, 30)
                query = random.choice([{}, {"period": period}])
                self.transport.start_calls("proof", {"receipt": self.receipt, **query})

    def create_write(self) -> Write:
        """Returns a write that commits in the current state."""
        if self.state.pledgee is None:
            operation = Operation.PLEDGE if random.random() < 0.3 else Operation.TRANSFER
            signer = self.state.holder
        else:
            operation, signer = Operation.RELEASE, self.state.pledgee
        is_deal = operation == Operation.TRANSFER and random.random() < self.deal_fraction
        return Write(
            operation,
            self.receipt,
            self.state.version,
            signer,
            to=random.randrange(self.account_count),
            expires_at_ms=get_time_ms() + random.choice(LIFETIMES_MS),
            nonce=random.getrandbits(32),
            confirmer=random.randrange(self.account_count) if is_deal else None,
        )

    async def send_valid(self) -> None:
        encoding = sign_write(self.create_write(), self.registry_id)
        await self.submit_requests([encoding], copy_count=3 if random.random() < 0.2 else 1)

    async def send_delegated(self) -> None:
        write = replace(self.create_write(), confirmer=None)
        key = derive_delegate_key(write.signer)
        await self.submit_requests([sign_write(write, self.registry_id, key)])

    async def send_act(self) -> None:
        write = replace(
            self.create_write(),
            operation=Operation.TRANSFER,
            signer=REGISTRAR_ACCOUNT,
            confirmer=None,
            is_confirmed=random.random() < 0.85,
            action=random.choice(list(Action)),
        )
        if write.action == Action.LIFT and random.random() < 0.2:
            write = replace(write, version=write.version ^ 1)
        await self.submit_requests([sign_write(write, self.registry_id)])

    async def send_race(self) -> None:
        writes = [self.create_write() for _ in range(random.randint(2, 3))]
        await self.submit_requests([sign_write(write, self.registry_id) for write in writes])

    async def send_rejected(self) -> None:
        write = self.create_write()
        other_account = (write.signer + 1) % self.account_count
        operation = Operation.RELEASE if self.state.pledgee is None else Operation.TRANSFER
        write, key = random.choice(
            [
                (replace(write, signer=other_account), None),
                (replace(write, version=write.version ^ 1), None),
                (
                    replace(write, operation=operation, signer=self.state.holder, confirmer=None),
                    None,
                ),
                *[(replace(write, is_confirmed=False), None)] * (write.confirmer is not None),
                (write, derive_account_key(other_account)),
            ]
        )
        await self.submit_requests([sign_write(write, self.registry_id, key)])

    async def send_unexecutable(self) -> None:
        """Sends a write that is valid except for its expiry or its signature."""
        write = self.create_write()
        offset_ms = random.choice([0, -DAY_MS, DAY_MS])
        write = replace(write, expires_at_ms=write.expires_at_ms + offset_ms)
        encoding = sign_write(write, self.registry_id)
        encoding = encoding if offset_ms else corrupt_signature(encoding)
        self.transport.start_calls("submit", {"request": encoding.hex()}, operator_count=2)

    def replay_request(self, encoding: bytes) -> None:
        request_id = decode_request(encoding, self.registry_id).id
        self.transport.start_calls("submit", {"request": encoding.hex()})
        self.transport.start_calls("result", {"request_id": request_id})

    def record_outcome(self, encoding: bytes, acknowledgment: Json) -> None:
        request = self.unknown_requests.pop(encoding, None) if acknowledgment else None
        if request and acknowledgment["result"]["outcome"] == "committed":
            self.acknowledged_versions.add(request.write.version)

    async def fetch_missing_acknowledgments(self, proved_version: int, deadline_ms: int) -> None:
        """Repeats unknown requests until each version below `proved_version` has its commit."""
        while get_time_ms() < deadline_ms and (
            candidates := [
                (encoding, request)
                for encoding, request in self.unknown_requests.items()
                if self.first_version <= request.write.version < proved_version
                and request.write.version not in self.acknowledged_versions
            ]
        ):
            for encoding, request in candidates:
                end_ms = min(deadline_ms, get_time_ms() + LOOKUP_TIMEOUT_MS)
                acknowledgment = await self.client.submit_request(encoding, request.id, end_ms, 1)
                self.record_outcome(encoding, acknowledgment)

    async def submit_requests(self, encodings: list[bytes], copy_count: int = 1) -> None:
        """Submits `encodings` concurrently, and updates `state` once their effects are final."""
        requests = [decode_request(encoding, self.registry_id) for encoding in encodings]
        expiry_ms = max(request.write.expires_at_ms for request in requests)
        acknowledgments = await asyncio.gather(
            *(
                self.client.submit_request(
                    encoding, request.id, request.write.expires_at_ms, copy_count
                )
                for encoding, request in zip(encodings, requests, strict=True)
            )
        )
        self.past_requests.extend(encodings)
        self.unknown_requests.update(zip(encodings, requests, strict=True))
        for encoding, acknowledgment in zip(encodings, acknowledgments, strict=True):
            self.record_outcome(encoding, acknowledgment)
        action = requests[0].write.action
        delay_ms = REGISTRAR_DELAY_MS * (action == Action.TRANSFER)
        if not all(acknowledgments):
            await self.refresh_state(expiry_ms + delay_ms)
            for encoding in encodings:
                self.replay_request(encoding)
            return
        timestamp_ms = acknowledgments[0]["block"]["record"]["timestamp_ms"]
        for request, acknowledgment in zip(requests, acknowledgments, strict=True):
            if acknowledgment["result"]["outcome"] == "committed":
                _, self.state = execute_request(self.state, request, (timestamp_ms, timestamp_ms))
        if random.random() < 0.4:
            min_period = timestamp_ms // PERIOD_MS
            self.transport.start_calls("proof", {"receipt": self.receipt, "min_period": min_period})
        height = max(item["block"]["record"]["height"] for item in acknowledgments)
        query = random.choice([{"min_height": height}, {"nonce": secrets.token_hex(32)}])
        self.transport.start_calls("block_proof", {"receipts": [self.receipt], **query})
        if action is not None:
            await self.refresh_state(timestamp_ms + delay_ms)

    async def refresh_state(self, time_ms: int) -> None:
        """Sets `state` from a proof of the period of `time_ms`, or of a later one."""
        if proof := await self.client.fetch_proof(self.receipt, time_ms // PERIOD_MS, self.end_ms):
            self.state = get_receipt_state(proof["receipt"])
            await self.fetch_missing_acknowledgments(self.state.version, self.end_ms)
