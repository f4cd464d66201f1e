"""The vectors of the registrar."""

import json
from pathlib import Path
from typing import Any

import pytest

from vidalia import Verifier, VerifyError, build_act
from vidalia.changes import list_changes, parse_change
from vidalia.codec import parse_struct
from vidalia.history_formats import ExecutedRequest
from vidalia.system_table import SYSTEM_KEY_CODEC

_PATH = Path(__file__).parents[2] / "vectors" / "registrar.json"
VECTORS: dict[str, Any] = json.loads(_PATH.read_bytes())


def test_encode_each_act() -> None:
    for vector in VECTORS["acts"]:
        act = build_act(bytes.fromhex(vector["act"]["order"]), vector["act"]["action"])
        assert act.payload.hex() == vector["operation"]["governance"]


def test_accept_only_the_proof_that_covers_the_key() -> None:
    verifier = Verifier(VECTORS["group_key"])
    for lookup in VECTORS["lookups"]:
        key = SYSTEM_KEY_CODEC.parse_value(lookup["key"], "key")
        for index, text in enumerate(map(json.dumps, VECTORS["proofs"])):
            if index == lookup["proof_index"]:
                proof = verifier.verify_system_proof(text, key, period=VECTORS["period"])
                assert (proof.find_record(key) is not None) == lookup["has_record"]
                continue
            with pytest.raises(VerifyError, match="does not cover"):
                verifier.verify_system_proof(text, key, period=VECTORS["period"])


def test_name_cause_order_and_owner_of_each_derived_change() -> None:
    for vector in VECTORS["requests"]:
        request = parse_struct(ExecutedRequest, json.dumps(vector["request"]), "request")
        assert list_changes(request) == list(map(parse_change, vector["changes"]))
