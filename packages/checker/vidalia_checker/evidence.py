"""Verifies every response of a record again, and indexes the facts that the checks compare."""

import functools
from collections import defaultdict
from dataclasses import dataclass

from .block_proof import BlockQuery, list_records, verify_block_proof
from .ledger import Request, decode_request
from .protocol import (
    U64,
    Json,
    ProofQuery,
    VerificationError,
    Verifier,
    encode_hash,
    require_condition,
)
from .record import Exchange, Record


@dataclass(frozen=True)
class Assumptions:
    """The injected faults that limit the promises. None of them exempts signed data."""

    exempt_intervals_ms: tuple[tuple[int, int], ...] = ()
    lying_operators: frozenset[int] = frozenset()
    stopped_operators: frozenset[int] = frozenset()

    def is_exempt(self, first_ms: int, last_ms: int) -> bool:
        return any(start <= last_ms and first_ms <= end for start, end in self.exempt_intervals_ms)


@dataclass(frozen=True, order=True)
class Execution:
    """The signed result of a request; `position` is the height and the index in the block."""

    position: tuple[int, int]
    timestamp_ms: int
    outcome: str
    expires_at_ms: int


@dataclass(frozen=True)
class ProvedRecord:
    """A receipt and its terms in `state`, from a checkpoint proof or a block proof."""

    state: Json
    receipt: Json
    terms: Json
    received_ms: int


def is_status_without_state(exchange: Exchange) -> bool:
    """Returns whether `exchange` is the only response that may have a null `state_root`."""
    response = exchange.response
    return (
        exchange.route == "status"
        and response.get("height") == 0
        and response.get("signing") is False
        and "state_root" in response
        and response["state_root"] is None
    )


class Evidence:
    def __init__(self, record: Record, assumptions: Assumptions) -> None:
        self.record = record
        self.assumptions = assumptions
        self.verifier = Verifier(record.header.group_public_key)
        self.decode_request = functools.cache(decode_request)
        # By request id. An execution maps to the time of its first acknowledgment.
        self.requests: dict[str, Request] = {}
        self.first_sent_ms: dict[str, int] = {}
        self.executions: dict[str, dict[Execution, int]] = {}
        # By height. A root maps to its first source.
        self.roots: dict[int, dict[str, str]] = defaultdict(dict)
        self.timestamps_ms: dict[int, int] = {}
        # By period.
        self.period_roots: dict[int, set[str]] = defaultdict(set)
        self.period_received_ms: dict[int, int] = {}
        self.proofs: list[Exchange] = []
        self.block_proofs: list[Exchange] = []
        self.records: list[ProvedRecord] = []
        self.root_reports: list[Exchange] = []
        self.invalid_responses: list[tuple[Exchange, str]] = []
        for exchange in sorted(record.exchanges, key=lambda exchange: exchange.received_ms):
            try:
                self.add_exchange(exchange)
            except VerificationError as error:
                self.invalid_responses.append((exchange, str(error)))

    def is_honest(self, exchange: Exchange) -> bool:
        return exchange.operator not in self.assumptions.lying_operators

    def get_request(self, submission: Exchange) -> Request:
        encoding = bytes.fromhex(submission.parameters["request"])
        return self.decode_request(encoding, self.record.trailer.registry_id)

    def list_unknown_requests(self) -> list[Request]:
        """Returns the requests that were executable when sent and have no verified outcome."""
        return [
            request
            for request in self.requests.values()
            if request.has_valid_signature
            and request.id not in self.executions
            and request.write.is_executable(
                self.first_sent_ms[request.id], self.first_sent_ms[request.id]
            )
        ]

    def add_exchange(self, exchange: Exchange) -> None:
        parameters, response = exchange.parameters, exchange.response
        request_id = parameters.get("request_id", "")
        if exchange.route == "submit":
            request = self.get_request(exchange)
            request_id = request.id
            self.requests[request_id] = request
            previous_ms = self.first_sent_ms.get(request_id, exchange.sent_ms)
            self.first_sent_ms[request_id] = min(previous_ms, exchange.sent_ms)
        if exchange.http_status != 200:
            return
        match exchange.route:
            case "submit" | "result":
                acknowledgment = response.get("acknowledgment")
                self.verifier.verify_acknowledgment(acknowledgment, request_id)
                self.add_acknowledgment(acknowledgment, exchange.received_ms)
            case "checkpoint":
                self.verifier.verify_checkpoint(response, parameters.get("period"))
                self.add_checkpoint(response, exchange.received_ms)
            case "proof":
                self.verifier.verify_proof(response, ProofQuery(**parameters))
                checkpoint, state = response["checkpoint"], response["state"]
                self.add_checkpoint(checkpoint, exchange.received_ms)
                self.roots[state["height"]].setdefault(checkpoint["root"], "a proof")
                self.timestamps_ms[state["height"]] = state["timestamp_ms"]
                self.proofs.append(exchange)
                self.records.append(
                    ProvedRecord(
                        state, response["receipt"], response["terms"], exchange.received_ms
                    )
                )
            case "block_proof":
                verify_block_proof(self.verifier, response, BlockQuery(**parameters))
                self.add_block(response["block"], "a block proof")
                self.block_proofs.append(exchange)
                self.records += [
                    ProvedRecord(response["state"], receipt, terms, exchange.received_ms)
                    for receipt, terms in list_records(response)
                ]
            case "status" | "block" if self.is_honest(exchange):
                self.add_root_report(exchange)

    def add_root_report(self, exchange: Exchange) -> None:
        U64(exchange.response.get("height"))
        if is_status_without_state(exchange):
            return
        root = encode_hash(exchange.response.get("state_root")).hex()
        height = exchange.response["height"]
        expected_height = exchange.parameters.get("height", height)
        require_condition(
            height == expected_height, f"expected height {expected_height}, actual {height}"
        )
        source = f"{exchange.route} of operator {exchange.operator} at {exchange.received_ms}"
        self.roots[height].setdefault(root, source)
        self.root_reports.append(exchange)

    def add_checkpoint(self, checkpoint: Json, received_ms: int) -> None:
        self.period_roots[checkpoint["period"]].add(checkpoint["root"])
        self.period_received_ms.setdefault(checkpoint["period"], received_ms)

    def add_acknowledgment(self, acknowledgment: Json, received_ms: int) -> None:
        result, block = acknowledgment["result"], acknowledgment["block"]
        height, timestamp_ms = block["record"]["height"], block["record"]["timestamp_ms"]
        position = (height, acknowledgment["index"])
        execution = Execution(position, timestamp_ms, result["outcome"], result["expires_at_ms"])
        self.executions.setdefault(result["request_id"], {}).setdefault(execution, received_ms)
        self.add_block(block, "an acknowledgment")

    def add_block(self, block: Json, source: str) -> None:
        height, timestamp_ms = block["record"]["height"], block["record"]["timestamp_ms"]
        self.roots[height].setdefault(block["state_root"], source)
        self.roots[height - 1].setdefault(block["record"]["parent_state_root"], "a child block")
        self.timestamps_ms[height] = timestamp_ms
