//! An amount with its unit, as an argument such as `25401.2kg`.

use std::str::FromStr;

use vidalia_types::{CommodityId, Mass, QuantityError, TradeUnit};

use crate::number::{has_two_readings, is_grouped_unit};

/// A decimal number and a unit. Its mass may depend on the commodity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amount {
    pub(crate) number: String,
    pub unit: TradeUnit,
}

impl Amount {
    /// Gives a bushel without a stated weight that of `default_bushel`.
    pub fn resolve_bushel(
        &self,
        default_bushel: Option<TradeUnit>,
        commodity: CommodityId,
    ) -> Self {
        Self {
            number: self.number.clone(),
            unit: self.unit.resolve_bushel(default_bushel, commodity),
        }
    }

    pub fn to_mass(&self, commodity: CommodityId) -> Result<Mass, QuantityError> {
        Mass::parse(&self.number, self.unit, commodity)
    }
}

impl FromStr for Amount {
    type Err = QuantityError;

    fn from_str(text: &str) -> Result<Self, QuantityError> {
        let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
        let (number, unit) = (number.trim().to_owned(), unit.parse()?);
        if is_grouped_unit(unit) && number.contains('.') && has_two_readings(&number) {
            let decimal = match number.ends_with('0') {
                true => number
                    .trim_end_matches('0')
                    .trim_end_matches('.')
                    .to_owned(),
                false => format!("{number}0"),
            };
            return Err(QuantityError::AmbiguousAmount {
                thousands: format!("{}{unit}", number.replace('.', "")),
                decimal: format!("{decimal}{unit}"),
            });
        }
        Ok(Self { number, unit })
    }
}

impl std::fmt::Display for Amount {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {}", self.number, self.unit)
    }
}
