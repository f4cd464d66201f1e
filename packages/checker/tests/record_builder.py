"""Builds records of a registry with one receipt, signed with a group key that the tests hold."""

from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from vidalia_checker import block_proof, protocol
from vidalia_checker.ledger import (
    Operation,
    ReceiptState,
    Write,
    compute_request_id,
    decode_request,
    sign_write,
)
from vidalia_checker.protocol import Json
from vidalia_checker.record import Exchange, Header, Record, Trailer

GROUP_SECRET = Scalar(12345)
NONCE = "6e" * 32
SITE = {
    "id": 0,
    "name": "North",
    "warehouse": 0,
    "limits": {"receipt_quota": 1, "account_quota": 1, "capacity_tonnes": 1, "is_active": True},
    "next_serial": 1,
    "receipt_count": 1,
    "account_count": 1,
    "totals": [],
}
REGISTRY_ID = "01" * 32
OTHER_HASH = "ee" * 32
INITIAL_STATE = ReceiptState(holder=1, pledgee=None, version=0)
TRANSFERRED_STATE = ReceiptState(holder=2, pledgee=None, version=1)
TRANSFER = Write(Operation.TRANSFER, 0, version=0, signer=1, to=2, expires_at_ms=9000, nonce=0)


def sign_message(message: bytes, domain: bytes) -> str:
    return (G1Point.hash_to_curve(message, domain) * GROUP_SECRET).to_compressed_bytes().hex()


def create_tree_head(leaf: bytes) -> Json:
    return {"root": protocol.compute_hash(b"\0" + leaf).hex(), "size": 1}


def create_checkpoint(period: int, root: str, lag_ms: int = 50) -> Exchange:
    signature = sign_message(
        protocol.encode_checkpoint_message(period, root), protocol.CHECKPOINT_DST
    )
    response = {"period": period, "root": root, "signature": signature}
    end_ms = protocol.get_period_end_ms(period)
    return Exchange("checkpoint", {"period": period}, 0, 200, response, end_ms, lag_ms)


def create_proof(
    period: int,
    receipt_state: ReceiptState,
    quantity: int = 5,
    height: int | None = None,
    lag_ms: int = 50,
) -> Exchange:
    """Block `height` has the timestamp `100 * height`; the default is the period's last block."""
    height = height or 20 * period + 19
    receipt = {
        "id": 0,
        **vars(receipt_state),
        "quantity": quantity,
        "terms_index": 0,
        "site": 0,
        "commodity": 0,
        "unit": "gram",
        "status": "active",
    }
    terms = {"index": 0, "site": 0, "serial": 0, "text": "7b7d"}
    state = {
        "format_version": 1,
        "registry_id": REGISTRY_ID,
        "height": height,
        "timestamp_ms": 100 * height,
        "receipts": create_tree_head(protocol.RECEIPT(receipt)),
        "terms": create_tree_head(protocol.TERMS(terms)),
        "sites": create_tree_head(block_proof.SITE(SITE)),
        **dict.fromkeys(("accounts", "blocks", "system"), create_tree_head(b"")),
    }
    checkpoint = create_checkpoint(period, protocol.compute_state_root(state))
    response = {
        "format_version": 1,
        "checkpoint": checkpoint.response,
        "state": state,
        "receipt": receipt,
        "receipt_path": [],
        "terms": terms,
        "terms_path": [],
    }
    return Exchange("proof", {"receipt": 0}, 0, 200, response, checkpoint.sent_ms, lag_ms)


def create_block_proof(height: int, receipt_state: ReceiptState, sent_ms: int) -> Exchange:
    """Returns the answer to `NONCE` in block `height`."""
    proof = create_proof(0, receipt_state, height=height).response
    body = bytes.fromhex("0101ffff" + "00" * 12 + "010000000a" + NONCE)
    result = create_submission(TRANSFER, height).response["acknowledgment"]["result"] | {
        "request_id": compute_request_id(REGISTRY_ID, bytes(32), body).hex(),
        "expires_at_ms": 0,
    }
    block = create_block(height, result) | {"state_root": proof["checkpoint"]["root"]}
    page = {"receipts": [proof["receipt"]], "terms": [proof["terms"]], "sites": [SITE]}
    response = {
        "format_version": 1,
        "block": block,
        "signature": sign_message(protocol.encode_block_message(block), protocol.BLOCK_DST),
        "state": proof["state"],
        "pages": [page | {"receipt_nodes": [], "terms_nodes": [], "site_nodes": []}],
        "nonce_proof": {"siblings": [], "key": "00" * 32, "result": result, "index": 0, "path": []},
    }
    return Exchange("block_proof", {"receipts": [0], "nonce": NONCE}, 0, 200, response, sent_ms, 60)


def create_block(height: int, result: Json, timestamp_ms: int | None = None) -> Json:
    record = {
        "height": height,
        "timestamp_ms": timestamp_ms or 100 * height,
        "block_hash": OTHER_HASH,
        "parent_state_root": f"{height - 1:064x}",
        "results": create_tree_head(protocol.RESULT(result)),
    }
    return {"registry_id": REGISTRY_ID, "record": record, "state_root": f"{height:064x}"}


def create_submission(
    write: Write, height: int, outcome: str = "committed", timestamp_ms: int | None = None
) -> Exchange:
    encoding = sign_write(write, REGISTRY_ID)
    result = {
        "request_id": decode_request(encoding, REGISTRY_ID).id,
        "expires_at_ms": write.expires_at_ms,
        "outcome": outcome,
        "operation_index": 0,
        "first_receipt": 0,
        "first_account": 0,
    }
    block = create_block(height, result, timestamp_ms)
    acknowledgment = {
        "format_version": 1,
        "result": result,
        "index": 0,
        "path": [],
        "block": block,
        "signature": sign_message(protocol.encode_block_message(block), protocol.BLOCK_DST),
    }
    response = {"status": "acknowledged", "acknowledgment": acknowledgment}
    return Exchange("submit", {"request": encoding.hex()}, 0, 200, response, 100 * height - 20, 60)


def create_timeout(write: Write, sent_ms: int) -> Exchange:
    parameters = {"request": sign_write(write, REGISTRY_ID).hex()}
    return Exchange("submit", parameters, 0, 0, {"code": "TimeoutError"}, sent_ms, 4500)


def create_status(height: int, root: str | None = None, signing: bool = True) -> Exchange:
    response = {"height": height, "state_root": root or f"{height:064x}", "signing": signing}
    return Exchange("status", {}, 0, 200, response, 8000, 1)


def create_record(**overrides: Exchange | None) -> Record:
    """Returns a valid record of one transfer; `overrides` add, replace or remove exchanges."""
    exchanges = {
        "initial_proof": create_proof(0, INITIAL_STATE),
        "transfer": create_submission(TRANSFER, 25),
        "first_proof": create_proof(1, TRANSFERRED_STATE),
        "second_proof": create_proof(2, TRANSFERRED_STATE),
        "final_proof": create_proof(3, TRANSFERRED_STATE),
        "final_status": create_status(80),
    } | overrides
    header = Header(
        (G2Point() * GROUP_SECRET).to_compressed_bytes().hex(), ["http://operator.invalid"]
    )
    return Record(header, list(filter(None, exchanges.values())), Trailer(REGISTRY_ID, 2100, 6100))
