"""What generated clients need of the gateway and of its OpenAPI description."""

from collections.abc import Iterator

import pytest

from devnet import Devnet
from gateway import Gateway, start_gateway


@pytest.fixture(scope="module")
def gateway(devnet: Devnet, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Gateway]:
    with start_gateway(devnet, tmp_path_factory.mktemp("gateway")) as service:
        yield service


def test_describe_each_field_of_a_total(gateway: Gateway) -> None:
    gateway.commit_operation(7, "pledge", 7, to=11)
    check = gateway.call_route("POST /v1/checks/collateral", {"receipts": [7], "pledgee": 11})
    [total] = check["collateral_totals"].values()
    schemas = gateway.send_call("GET /v1/openapi.json").json()["components"]["schemas"]
    assert total.keys() == schemas["CommodityTotal"]["properties"].keys()


def test_share_no_tag_between_routes_and_webhooks(gateway: Gateway) -> None:
    """A generator writes one class for each tag, and that of webhooks replaces that of routes."""
    description = gateway.send_call("GET /v1/openapi.json").json()
    route_tags, webhook_tags = (
        {
            tag
            for item in description[section].values()
            for operation in item.values()
            for tag in operation.get("tags", ["default"])
        }
        for section in ("paths", "webhooks")
    )
    assert route_tags.isdisjoint(webhook_tags)


def test_accept_empty_amounts_in_a_transfer(gateway: Gateway) -> None:
    operation = {"kind": "transfer", "receipt": 8, "to": 9, "amounts": []}
    assert gateway.submit_request(gateway.prepare_request(8, operation))["status"] == "committed"
