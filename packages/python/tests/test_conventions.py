import pytest

from vectors import VECTORS
from vidalia import (
    VerifyError,
    format_account_id,
    format_quantity,
    get_commodity_name,
    parse_account_id,
)

CONVENTIONS = VECTORS["conventions"]


def test_format_and_parse_account_ids_as_rust_does() -> None:
    for account, text in CONVENTIONS["formatted_accounts"]:
        assert (parse_account_id(text), format_account_id(account)) == (account, text)
    for text, account in CONVENTIONS["parsed_accounts"]:
        if account is None:
            with pytest.raises(VerifyError):
                parse_account_id(text)
        else:
            assert parse_account_id(text) == account


def test_format_commodities_and_quantities_as_rust_does() -> None:
    for commodity, name in CONVENTIONS["commodity_names"]:
        assert get_commodity_name(commodity) == name
    for quantity, unit, text in CONVENTIONS["quantities"]:
        assert format_quantity(quantity, unit) == text
