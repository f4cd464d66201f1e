"""Verification of block proofs (docs/protocol/verification.md#block-proof)."""

import itertools
from dataclasses import dataclass

from .ledger import compute_request_id
from .protocol import (
    BLOCK_DIGEST,
    RECEIPT,
    RESULT,
    STATE,
    TERMS,
    U16,
    U32,
    U64,
    UNIT,
    Encoder,
    Json,
    Verifier,
    compute_hash,
    compute_state_root,
    decode_hex,
    define_structure,
    encode_hash,
    encode_path,
    encode_version,
    require_condition,
    verify_path,
)


def define_list(encode_element: Encoder) -> Encoder:
    def encode_list(value: Json) -> bytes:
        require_condition(isinstance(value, list), f"expected a list, actual {value!r:.80}")
        return U32(len(value)) + b"".join(map(encode_element, value))

    return encode_list


def encode_text(value: Json) -> bytes:
    require_condition(isinstance(value, str), f"expected a string, actual {value!r:.80}")
    data = str(value).encode(errors="surrogatepass")
    return U32(len(data)) + data


def encode_boolean(value: Json) -> bytes:
    require_condition(isinstance(value, bool), f"expected a boolean, actual {value!r:.80}")
    return bytes([value])


SITE = define_structure(
    id=U32,
    name=encode_text,
    warehouse=U32,
    limits=define_structure(
        receipt_quota=U64, account_quota=U32, capacity_tonnes=U64, is_active=encode_boolean
    ),
    next_serial=U64,
    receipt_count=U64,
    account_count=U32,
    totals=define_list(define_structure(commodity=U16, unit=UNIT, quantity=U64)),
)
PAGE = define_structure(
    receipts=define_list(RECEIPT),
    receipt_nodes=encode_path,
    terms=define_list(TERMS),
    terms_nodes=encode_path,
    sites=define_list(SITE),
    site_nodes=encode_path,
)
NONCE_PROOF = define_structure(
    siblings=encode_path, key=encode_hash, result=RESULT, index=U64, path=encode_path
)
BLOCK_PROOF = define_structure(
    format_version=encode_version,
    block=BLOCK_DIGEST,
    signature=decode_hex,
    state=STATE,
    pages=define_list(PAGE),
    nonce_proof=lambda value: b"\0" if value is None else b"\1" + NONCE_PROOF(value),
)


@dataclass(frozen=True)
class BlockQuery:
    receipts: list[int]
    min_height: int = 0
    nonce: str | None = None


def verify_multiproof(
    leaves: list[bytes], indexes: list[int], nodes: list[str], head: Json
) -> None:
    require_condition(
        0 < len(leaves) == len(indexes) and indexes[-1] < head["size"],
        f"{len(leaves)} leaves do not fit the indexes {indexes} of size {head['size']}",
    )
    level = {index: compute_hash(b"\0" + leaf) for index, leaf in zip(indexes, leaves, strict=True)}
    unused_nodes, last_index = [bytes.fromhex(node) for node in reversed(nodes)], head["size"] - 1
    while last_index > 0:
        for index in sorted(level):
            if index ^ 1 <= last_index and index ^ 1 not in level:
                require_condition(unused_nodes, f"multiproof of length {len(nodes)} is too short")
                level[index ^ 1] = unused_nodes.pop()
        level = {
            index // 2: node
            if index == last_index
            else compute_hash(b"\1" + node + level[index + 1])
            for index, node in level.items()
            if index % 2 == 0
        }
        last_index //= 2
    require_condition(not unused_nodes, f"multiproof of length {len(nodes)} is too long")
    require_condition(level[0].hex() == head["root"], f"multiproof does not yield {head['root']}")


def verify_page(page: Json, state: Json) -> None:
    for tree, encode_leaf, nodes, index_field in [
        ("receipts", RECEIPT, "receipt_nodes", "id"),
        ("terms", TERMS, "terms_nodes", "terms_index"),
        ("sites", SITE, "site_nodes", "site"),
    ]:
        indexes = sorted({receipt[index_field] for receipt in page["receipts"]})
        verify_multiproof(list(map(encode_leaf, page[tree])), indexes, page[nodes], state[tree])


def verify_nonce(proof: Json, nonce: str) -> None:
    nonce_proof, block = proof["nonce_proof"], proof["block"]
    require_condition(nonce_proof, f"expected a nonce_proof for nonce {nonce}")
    result, results = nonce_proof["result"], block["record"]["results"]
    verify_path(RESULT(result), nonce_proof["index"], nonce_proof["path"], results)
    root = encode_hash(nonce)
    for sibling in map(encode_hash, nonce_proof["siblings"]):
        root = compute_hash(b"\1" + b"".join(sorted([root, sibling])))
    body = b"\1\1\xff\xff" + U64(result["expires_at_ms"]) + U32(0) + U32(1) + b"\x0a" + root
    request_id = compute_request_id(block["registry_id"], encode_hash(nonce_proof["key"]), body)
    require_condition(
        request_id.hex() == result["request_id"], f"the block does not depend on nonce {nonce}"
    )


def list_records(proof: Json) -> list[tuple[Json, Json]]:
    """Returns each receipt of a verified proof with its terms."""
    return [
        (
            receipt,
            next(terms for terms in page["terms"] if terms["index"] == receipt["terms_index"]),
        )
        for page in proof["pages"]
        for receipt in page["receipts"]
    ]


def verify_block_proof(verifier: Verifier, proof: Json, query: BlockQuery) -> Json:
    """Applies rules 1 to 6. The age of a block is a rule of the caller, so it is not checked."""
    BLOCK_PROOF(proof)
    block, state = proof["block"], proof["state"]
    ids = [receipt["id"] for page in proof["pages"] for receipt in page["receipts"]]
    require_condition(
        all(left < right for left, right in itertools.pairwise(ids)), f"ids {ids} do not ascend"
    )
    for page in proof["pages"]:
        verify_page(page, state)
    require_condition(
        compute_state_root(state) == block["state_root"], "state does not hash to block.state_root"
    )
    verifier.verify_block_signature(block, proof["signature"])
    if query.nonce is not None:
        verify_nonce(proof, query.nonce)
    height = block["record"]["height"]
    require_condition(
        height >= query.min_height, f"height {height} is below min_height {query.min_height}"
    )
    expected_ids = sorted(set(query.receipts))
    require_condition(ids == expected_ids, f"expected receipts {expected_ids}, actual {ids}")
    return proof
