"""A client that a published generator builds from the served OpenAPI description reads a proof."""

import sys
from pathlib import Path

from devnet import Devnet
from programs import run_command, run_json_command

# It needs an older httpx than the tests, and so an environment of its own.
GENERATOR = "openapi-python-client==0.29.1"
RECEIPT = 777
PROGRAM = """
import json, sys
from generated import Client
from generated.api.default import get_receipt_proof
from generated.models import Error, ErrorCode, ReceiptProof, ReceiptStatus

client = Client(sys.argv[1], raise_on_unexpected_status=True, timeout=60)
proof = get_receipt_proof.sync(int(sys.argv[2]), client=client, max_age_ms=0, wait_ms=30000)
assert isinstance(proof, ReceiptProof) and proof.receipt.status is ReceiptStatus.ACTIVE, proof
assert not proof.additional_properties and not proof.state.additional_properties, proof
error = get_receipt_proof.sync(2**40, client=client, wait_ms=30000)
assert isinstance(error, Error) and error.code is ErrorCode.NOT_FOUND, error
print(json.dumps(proof.to_dict()))
"""


def test_read_verifiable_proof_with_generated_client(devnet: Devnet, tmp_path: Path) -> None:
    registry, programs = devnet.read_registry(), tmp_path / "environment/bin"
    api_url = registry["operators"][0]["api_url"]
    run_command(sys.executable, "-m", "venv", programs.parent)
    run_command(programs / "pip", "install", "--quiet", GENERATOR)
    (tmp_path / "config.json").write_text('{"post_hooks": []}')
    options = ["--meta=none", "--output-path=generated", "--config=config.json"]
    options += ["--fail-on-warning", f"--url={api_url}/v1/openapi.json"]
    run_command(programs / "openapi-python-client", "generate", *options, directory=tmp_path)

    proof_file = tmp_path / "proof.json"
    proof_file.write_text(
        run_command(programs / "python", "-c", PROGRAM, api_url, RECEIPT, directory=tmp_path)
    )
    options = ["--group-key", registry["group_public_key"], f"--receipt={RECEIPT}", "--json"]
    result = run_json_command(devnet.binary, "verify", proof_file, *options)
    assert result["receipt"]["id"] == RECEIPT
