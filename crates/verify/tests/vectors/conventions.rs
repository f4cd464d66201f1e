//! The text forms of account ids, commodities and quantities.

use serde_json::{Value, json};
use vidalia_types::{limits::MAX_QUANTITY, *};

pub fn build_conventions() -> Value {
    let formatted = [0, 7, 32, 42, u32::MAX].map(|id| (id, AccountId(id).to_checksummed()));
    let texts = [
        "42",
        "042",
        "acc-42-69",
        "ACC-42-96",
        "ACC-042-69",
        "ACC-42",
        "42-69",
        "4.2",
        "-1",
        "",
        "42\n",
        "4294967296",
    ];
    let commodity_ids = (COMMODITIES.iter().map(|entry| entry.id)).chain([CommodityId(11)]);
    let quantities = [0, 1, 100, 10_000, 25_401_200, MAX_QUANTITY].map(|quantity| {
        [Unit::Gram, Unit::Centipound].map(|unit| (quantity, unit, format_quantity(quantity, unit)))
    });
    json!({
        "formatted_accounts": formatted,
        "parsed_accounts": texts.map(|text| (text, text.parse::<AccountId>().ok())),
        "commodity_names": commodity_ids.map(|id| (id, id.get_name())).collect::<Vec<_>>(),
        "quantities": quantities.as_flattened(),
    })
}
