"""The encoder and the verifier agree with the examples of docs/protocol/verification.md."""

import json
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from vidalia_checker.block_proof import BlockQuery, verify_block_proof
from vidalia_checker.ledger import Operation, Request, Write, decode_request, sign_write
from vidalia_checker.protocol import Json, ProofQuery, VerificationError, Verifier

SPECIFICATION = (Path(__file__).parents[3] / "docs/protocol/verification.md").read_text()
PROOF, ACKNOWLEDGMENT = map(json.loads, re.findall(r"```json\n(.*?)```", SPECIFICATION, re.DOTALL))
VERIFIER = Verifier(re.findall(r"\b[0-9a-f]{192}\b", SPECIFICATION)[0])


def generate_mutations(value: Json) -> Iterator[Json]:
    """Yields copies of `value` with one field or element changed, added or removed."""
    yield 0 if value is None else None
    if isinstance(value, dict):
        yield value | {"unknown_field": 0}
        for name, field in value.items():
            yield {key: value[key] for key in value if key != name}
            yield from (value | {name: mutation} for mutation in generate_mutations(field))
    elif isinstance(value, list):
        yield from (value[1:], value + value[-1:])
        for index, element in enumerate(value):
            for mutation in generate_mutations(element):
                yield [*value[:index], mutation, *value[index + 1 :]]
    elif isinstance(value, bool):
        yield not value
    elif isinstance(value, int):
        yield from (value + 1, float(value))
    elif value is not None:
        yield value[:-1] + ("1" if value.endswith("0") else "0")


@pytest.mark.parametrize(
    ("document", "verify_document"),
    [
        (PROOF, lambda proof: VERIFIER.verify_proof(proof, ProofQuery(2, period=900_000_000))),
        (ACKNOWLEDGMENT, lambda document: VERIFIER.verify_acknowledgment(document, "33" * 32)),
    ],
)
def test_accept_example_and_reject_mutations(
    document: Json, verify_document: Callable[[Json], Json]
) -> None:
    assert verify_document(document) == document
    for mutation in generate_mutations(document):
        with pytest.raises(VerificationError):
            verify_document(mutation)


def test_encode_example_request() -> None:
    write = Write(Operation.TRANSFER, 3, 4, 1, 5, 1_800_000_000_000, 2)
    encoding = sign_write(write, "01" * 32, Ed25519PrivateKey.from_private_bytes(b"\2" * 32))
    *parts, request_id = re.findall("[0-9a-f]{64,}", SPECIFICATION.split("Example: with")[1])[:5]
    assert encoding.hex() == "".join(parts)
    expected = Request(request_id, write, has_valid_signature=True, has_permitted_key=False)
    assert decode_request(encoding, "01" * 32) == expected


def test_accept_shared_block_proof_and_reject_mutations() -> None:
    vectors = json.loads((Path(__file__).parents[2] / "vectors/blocks.json").read_bytes())
    document, verifier = vectors["documents"]["by_nonce"], Verifier(vectors["group_key"])
    proof = json.loads(document["text"])
    query = BlockQuery(document["receipts"], nonce=document["nonce"])
    assert verify_block_proof(verifier, proof, query) == proof
    for mutation in generate_mutations(proof):
        if json.dumps(mutation) != json.dumps(proof):  # An empty list has no shorter form.
            with pytest.raises(VerificationError):
                verify_block_proof(verifier, mutation, query)
