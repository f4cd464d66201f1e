//! Names and bushel weights of commodities. Execution accepts any `CommodityId`; this table is a
//! convention among clients, and an id is never reassigned.

use crate::CommodityId;

/// An entry of [`COMMODITIES`].
#[derive(Debug, PartialEq, Eq)]
pub struct Commodity {
    pub id: CommodityId,
    pub name: &'static str,
    /// Other names that input may use.
    pub aliases: &'static [&'static str],
    /// `None` if the commodity has no single customary bushel weight.
    pub pounds_per_bushel: Option<u32>,
}

const fn define_commodity(
    id: u16,
    name: &'static str,
    aliases: &'static [&'static str],
    pounds_per_bushel: Option<u32>,
) -> Commodity {
    Commodity {
        id: CommodityId(id),
        name,
        aliases,
        pounds_per_bushel,
    }
}

/// All named commodities. New ones take ids from 4,100 to 4,999, so that no id which a registry
/// uses for its own commodity gets another name.
pub static COMMODITIES: [Commodity; 23] = [
    define_commodity(0, "corn", &["maize"], Some(56)),
    define_commodity(1, "wheat", &[], Some(60)),
    define_commodity(2, "soybeans", &["soybean", "soy", "soya"], Some(60)),
    define_commodity(3, "barley", &[], Some(48)),
    define_commodity(4, "oats", &["oat"], Some(32)),
    define_commodity(5, "sorghum", &["milo"], Some(56)),
    define_commodity(6, "rye", &[], Some(56)),
    define_commodity(7, "rice", &["rough rice"], Some(45)),
    define_commodity(8, "canola", &["rapeseed"], Some(50)),
    define_commodity(9, "flaxseed", &["flax", "linseed"], Some(56)),
    define_commodity(10, "sunflower", &["sunflower seed"], None),
    define_commodity(4100, "durum", &["amber durum", "durum wheat"], Some(60)),
    define_commodity(4101, "peas", &["pea", "dry peas", "field peas"], Some(60)),
    define_commodity(4102, "lentils", &["lentil"], Some(60)),
    define_commodity(4103, "chickpeas", &["chickpea"], Some(60)),
    define_commodity(4104, "dry beans", &["edible beans"], Some(60)),
    define_commodity(4105, "triticale", &[], None),
    define_commodity(4106, "mustard", &["mustard seed"], None),
    define_commodity(4107, "millet", &[], None),
    define_commodity(4108, "buckwheat", &[], None),
    define_commodity(4109, "canary seed", &["canaryseed"], None),
    define_commodity(4110, "safflower", &["safflower seed"], None),
    define_commodity(4111, "spelt", &[], None),
];

/// A name that is not in [`COMMODITIES`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown commodity; expected one of {}, or \"commodity N\" with an id that the registry has agreed on", COMMODITIES.each_ref().map(|entry| entry.name).join(", "))]
pub struct UnknownCommodityError;

impl CommodityId {
    /// Parses a name or an alias in [`COMMODITIES`], or `commodity N`, in any letter case.
    pub fn parse_name(name: &str) -> Result<Self, UnknownCommodityError> {
        let name = name.to_ascii_lowercase();
        (COMMODITIES.iter())
            .find(|entry| entry.name == name || entry.aliases.contains(&name.as_str()))
            .map(|entry| entry.id)
            .or_else(|| name.strip_prefix("commodity ")?.parse().ok())
            .ok_or(UnknownCommodityError)
    }

    pub fn get_commodity(self) -> Option<&'static Commodity> {
        COMMODITIES.iter().find(|entry| entry.id == self)
    }

    /// Returns the name in [`COMMODITIES`], or `commodity N` for any other id `N`.
    pub fn get_name(self) -> String {
        (self.get_commodity())
            .map_or_else(|| format!("commodity {self}"), |entry| entry.name.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resolve_every_name_and_alias() {
        for entry in &COMMODITIES {
            assert_eq!(entry.id.get_commodity(), Some(entry));
            for name in entry.aliases.iter().chain([&entry.name]) {
                assert_eq!(CommodityId::parse_name(&name.to_uppercase()), Ok(entry.id));
            }
        }
        assert_eq!(
            CommodityId::parse_name("gravel"),
            Err(UnknownCommodityError)
        );
        assert_eq!(CommodityId(900).get_name(), "commodity 900");
        assert_eq!(
            CommodityId::parse_name("Commodity 900"),
            Ok(CommodityId(900))
        );
    }
}
