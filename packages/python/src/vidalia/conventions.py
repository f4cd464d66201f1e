"""How people read and write ledger integers; see `docs/protocol/conventions.md`."""

import re

from vidalia.codec import U32_CODEC, raise_malformed
from vidalia.formats import Unit

_COMMODITY_NAMES = {
    0: "corn",
    1: "wheat",
    2: "soybeans",
    3: "barley",
    4: "oats",
    5: "sorghum",
    6: "rye",
    7: "rice",
    8: "canola",
    9: "flaxseed",
    10: "sunflower",
    4100: "durum",
    4101: "peas",
    4102: "lentils",
    4103: "chickpeas",
    4104: "dry beans",
    4105: "triticale",
    4106: "mustard",
    4107: "millet",
    4108: "buckwheat",
    4109: "canary seed",
    4110: "safflower",
    4111: "spelt",
}
_SYMBOLS_AND_DECIMAL_COUNTS = {"gram": ("kg", 3), "centipound": ("lb", 2)}


def get_commodity_name(commodity: int) -> str:
    return _COMMODITY_NAMES.get(commodity, f"commodity {commodity}")


def format_quantity(quantity: int, unit: Unit) -> str:
    """Returns the exact quantity in kilograms or pounds, such as `25401.2 kg`."""
    symbol, decimal_count = _SYMBOLS_AND_DECIMAL_COUNTS[unit]
    whole, fraction = divmod(quantity, 10**decimal_count)
    decimal = f"{whole}.{fraction:0{decimal_count}}".rstrip("0").rstrip(".")
    return f"{decimal} {symbol}"


def format_account_id(account: int) -> str:
    """Returns the id with its check digits, such as `ACC-42-69`."""
    return f"ACC-{account}-{98 - 100 * account % 97:02}"


def parse_account_id(text: str) -> int:
    """Parses a plain integer, or the checksummed form in any letter case."""
    match = re.fullmatch(r"([0-9]{1,10})|ACC-([0-9]{1,10})-[0-9]{2}", text.upper())
    if match is None or (match[2] and match[0] != format_account_id(int(match[2]))):
        raise_malformed("account", "an id such as 42, or ACC-42-69 with matching check digits")
    return U32_CODEC.parse_value(int(match[1] or match[2]), "account")
