"""Verified reads and writes over the recording transport."""

from dataclasses import dataclass

from .protocol import Json, ProofQuery, Verifier
from .transport import Transport


@dataclass
class Client:
    """Each method returns a verified document, or None after `deadline_ms`."""

    transport: Transport
    verifier: Verifier
    acknowledged_heights: list[int]

    async def fetch_proof(self, receipt: int, min_period: int, deadline_ms: int) -> Json:
        parameters = {"receipt": receipt, "min_period": min_period}
        return await self.transport.fetch_verified(
            "proof",
            parameters,
            lambda response: self.verifier.verify_proof(response, ProofQuery(**parameters)),
            deadline_ms,
        )

    async def fetch_checkpoint(self, period: int, deadline_ms: int) -> Json:
        return await self.transport.fetch_verified(
            "checkpoint",
            {"period": period},
            lambda response: self.verifier.verify_checkpoint(response, period),
            deadline_ms,
            initial_count=3,
        )

    async def submit_request(
        self, encoding: bytes, request_id: str, deadline_ms: int, copy_count: int
    ) -> Json:
        """Also fetches the acknowledgment of a request that has executed, whatever its age."""

        def verify_response(response: Json) -> Json:
            return self.verifier.verify_acknowledgment(response.get("acknowledgment"), request_id)

        acknowledgment = await self.transport.fetch_verified(
            "submit", {"request": encoding.hex()}, verify_response, deadline_ms, copy_count
        )
        if acknowledgment:
            self.acknowledged_heights.append(acknowledgment["block"]["record"]["height"])
        return acknowledgment
