"""A long list, which is parsed in columns, has the results of its single elements."""

import json
import re

import pytest

from vectors import HISTORY_VECTORS
from vidalia import VerifyError
from vidalia.codec import Bytes32, ListCodec, derive_codec
from vidalia.formats import Receipt, Site, Terms

PAGE = json.loads(HISTORY_VECTORS["documents"]["pledged_part"]["text"])["pages"][0]
INTEGERS = [-1, 0, 1, 2**16, 2**32 - 1, 2**32, 2**64 - 1, 2**64]
VALUES: list[object] = [
    *INTEGERS,
    True,
    1.0,
    None,
    [],
    {},
    "",
    "0a",
    "0A",
    "0",
    "0a ",
    "gram",
    "ab" * 32,
]


def list_variants(element: object) -> list[object]:
    variants = list(VALUES)
    if isinstance(element, dict):
        for name in element:
            others = {key: value for key, value in element.items() if key != name}
            variants += [others, others | {"extra": element[name]}, element | {"extra": 0}]
            variants += [element | {name: value} for value in VALUES]
    return variants


@pytest.mark.parametrize(
    ("annotation", "element"),
    [
        (Receipt, PAGE["receipts"][0]),
        (Terms, PAGE["terms"][0]),
        (Site, PAGE["sites"][0]),
        (Bytes32, "cd" * 32),
    ],
)
def test_parse_and_encode_column_like_its_elements(annotation: object, element: object) -> None:
    codec, results = derive_codec(annotation), set()
    for variant in list_variants(element):
        values = [*[element] * 5, variant, element]
        try:
            expected = tuple(codec.parse_value(value, "list[5]") for value in values)
        except VerifyError as error:
            with pytest.raises(VerifyError, match=f"^{re.escape(str(error))}$"):
                ListCodec(codec).parse_value(values, "list")
            results.add("malformed")
        else:
            assert ListCodec(codec).parse_value(values, "list") == expected
            assert list(codec.encode_column(expected)) == list(map(codec.encode_value, expected))
            results.add("valid")
    assert results == {"malformed", "valid"}
