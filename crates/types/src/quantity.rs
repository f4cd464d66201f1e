//! Exact conversions between the units that people write and the integer quantities of receipts.

use std::{fmt, iter::Sum, num::NonZeroU8, ops::AddAssign, str::FromStr};

use crate::{CommodityId, Unit, limits::MAX_QUANTITY};

const GRAM: u128 = 10_000_000;
const CENTIPOUND: u128 = 45_359_237;
/// Most digits of a decimal amount, so that its product with any unit's mass fits a `u128`.
const MAX_AMOUNT_DIGITS: usize = 25;

/// A mass in units of 100 nanograms, in which a gram and a hundredth of a pound are integers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mass(u128);

/// A unit in files, arguments and output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TradeUnit {
    Kilogram,
    Tonne,
    Pound,
    /// The short hundredweight of 100 pounds.
    Hundredweight,
    /// A bushel of the weight that `COMMODITIES` has for the commodity.
    Bushel,
    /// A bushel of this number of pounds.
    CustomBushel(NonZeroU8),
}

/// An amount or a unit that has no exact meaning.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuantityError {
    #[error("unknown or ambiguous unit; expected kg, t (1,000 kg), lb, cwt (100 lb) or bu")]
    UnknownUnit,
    #[error("{} has no customary bushel weight; use kg, t or lb, or state the weight, as in \"bu (30 lb)\"", .0.get_name())]
    NoBushelWeight(CommodityId),
    #[error("expected a decimal number of at most {MAX_AMOUNT_DIGITS} digits, such as 25401.2")]
    MalformedAmount,
    #[error(
        "the point has two readings; write {thousands} for thousands, or {decimal} for decimals"
    )]
    AmbiguousAmount { thousands: String, decimal: String },
    #[error(
        "too many decimal places; expected a whole number of grams or of hundredths of a pound"
    )]
    Inexact,
    #[error("expected more than 0 and at most {MAX_QUANTITY} grams or hundredths of a pound")]
    OutOfRange,
}

impl TradeUnit {
    /// Returns the unit in which a receipt stores an amount of this unit.
    pub fn get_stored_unit(self) -> Unit {
        match self {
            Self::Kilogram | Self::Tonne => Unit::Gram,
            Self::Pound | Self::Hundredweight | Self::Bushel | Self::CustomBushel(_) => {
                Unit::Centipound
            }
        }
    }

    /// Returns this unit with the weight of `default_bushel` if it is a bushel without a stated
    /// weight. A bushel of the customary weight of `commodity` is always `Bushel`.
    pub fn resolve_bushel(self, default_bushel: Option<Self>, commodity: CommodityId) -> Self {
        match (self, default_bushel) {
            (unit @ Self::CustomBushel(_), _)
            | (Self::Bushel, Some(unit @ Self::CustomBushel(_))) => {
                let is_customary = unit.get_mass(commodity) == Self::Bushel.get_mass(commodity);
                if is_customary { Self::Bushel } else { unit }
            }
            _ => self,
        }
    }

    /// Returns the weight in pounds of a unit whose weight differs between markets.
    pub fn get_assumed_pounds(self, commodity: CommodityId) -> Option<u32> {
        let mass = self.get_mass(commodity).ok()?;
        matches!(
            self,
            Self::Hundredweight | Self::Bushel | Self::CustomBushel(_)
        )
        .then_some((mass / (100 * CENTIPOUND)) as u32)
    }

    fn get_mass(self, commodity: CommodityId) -> Result<u128, QuantityError> {
        Ok(match self {
            Self::Kilogram => 1_000 * GRAM,
            Self::Tonne => 1_000_000 * GRAM,
            Self::Pound => 100 * CENTIPOUND,
            Self::Hundredweight => 10_000 * CENTIPOUND,
            Self::CustomBushel(pounds) => u128::from(pounds.get()) * 100 * CENTIPOUND,
            Self::Bushel => {
                let pounds = (commodity.get_commodity())
                    .and_then(|entry| entry.pounds_per_bushel)
                    .ok_or(QuantityError::NoBushelWeight(commodity))?;
                u128::from(pounds) * 100 * CENTIPOUND
            }
        })
    }
}

impl FromStr for TradeUnit {
    type Err = QuantityError;

    /// Refuses `ton`, which is 907 kg, 1,000 kg or 1,016 kg depending on the country.
    fn from_str(text: &str) -> Result<Self, QuantityError> {
        let name = text.to_ascii_lowercase().replace(' ', "");
        match name.trim_end_matches('.') {
            "kg" | "kgs" | "kilogram" | "kilograms" => Ok(Self::Kilogram),
            "t" | "mt" | "tonne" | "tonnes" | "metricton" | "metrictons" | "metrictonne"
            | "metrictonnes" => Ok(Self::Tonne),
            "lb" | "lbs" | "pound" | "pounds" => Ok(Self::Pound),
            "bu" | "bushel" | "bushels" => Ok(Self::Bushel),
            "cwt" | "hundredweight" | "hundredweights" => Ok(Self::Hundredweight),
            other => (other.strip_prefix("bu("))
                .and_then(|weight| weight.strip_suffix("lb)")?.parse().ok())
                .map(Self::CustomBushel)
                .ok_or(QuantityError::UnknownUnit),
        }
    }
}

impl fmt::Display for TradeUnit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Kilogram => "kg",
            Self::Tonne => "t",
            Self::Pound => "lb",
            Self::Hundredweight => "cwt",
            Self::Bushel => "bu",
            Self::CustomBushel(pounds) => return write!(formatter, "bu ({pounds} lb)"),
        })
    }
}

impl Unit {
    /// Returns the trade unit in which every quantity of this unit is a finite decimal.
    pub fn get_trade_unit(self) -> TradeUnit {
        match self {
            Self::Gram => TradeUnit::Kilogram,
            Self::Centipound => TradeUnit::Pound,
        }
    }

    fn get_mass(self) -> u128 {
        match self {
            Self::Gram => GRAM,
            Self::Centipound => CENTIPOUND,
        }
    }
}

impl Mass {
    pub fn from_quantity(quantity: u64, unit: Unit) -> Self {
        Self(u128::from(quantity) * unit.get_mass())
    }

    pub fn from_tonnes(tonnes: u64) -> Self {
        Self(u128::from(tonnes) * 1_000_000 * GRAM)
    }

    /// Returns `None` above `u64::MAX` grams.
    pub fn round_up_to_grams(self) -> Option<u64> {
        self.0.div_ceil(GRAM).try_into().ok()
    }

    /// Parses `amount`: ASCII digits with an optional decimal point and no other separator.
    pub fn parse(
        amount: &str,
        unit: TradeUnit,
        commodity: CommodityId,
    ) -> Result<Self, QuantityError> {
        let (integer, fraction) = amount.split_once('.').unwrap_or((amount, ""));
        let digits = [integer, fraction].concat();
        if !(1..=MAX_AMOUNT_DIGITS).contains(&digits.len())
            || !digits.bytes().all(|byte| byte.is_ascii_digit())
        {
            return Err(QuantityError::MalformedAmount);
        }
        let significand: u128 = digits.parse().map_err(|_| QuantityError::MalformedAmount)?;
        let scaled_mass = significand * unit.get_mass(commodity)?;
        divide_exactly(scaled_mass, 10u128.pow(fraction.len() as u32)).map(Self)
    }

    /// Returns this mass as the quantity of a receipt with `unit`.
    pub fn to_quantity(self, unit: Unit) -> Result<u64, QuantityError> {
        u64::try_from(divide_exactly(self.0, unit.get_mass())?)
            .ok()
            .filter(|quantity| (1..=MAX_QUANTITY).contains(quantity))
            .ok_or(QuantityError::OutOfRange)
    }

    /// Returns the shortest decimal that equals this mass in `unit`, or `None` if there is no
    /// finite one. There always is one in kilograms and in tonnes.
    pub fn format_exactly(self, unit: TradeUnit, commodity: CommodityId) -> Option<String> {
        let unit_mass = unit.get_mass(commodity).ok()?;
        let mut text = format!("{}.", self.0 / unit_mass);
        let mut remainder = self.0 % unit_mass;
        for _ in 0..MAX_AMOUNT_DIGITS {
            if remainder == 0 {
                return Some(text.trim_end_matches('.').to_owned());
            }
            text.push(char::from(b'0' + (remainder * 10 / unit_mass) as u8));
            remainder = remainder * 10 % unit_mass;
        }
        None
    }

    /// Returns the exact amount in the first of `preferred_units` that has one, or else in
    /// kilograms, with its unit.
    pub fn format_amount(
        self,
        preferred_units: &[TradeUnit],
        commodity: CommodityId,
    ) -> (String, TradeUnit) {
        (preferred_units.iter().chain([&TradeUnit::Kilogram]))
            .find_map(|&unit| Some((self.format_exactly(unit, commodity)?, unit)))
            .expect("the mass of a kilogram is a power of 10")
    }
}

impl AddAssign for Mass {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.saturating_add(other.0);
    }
}

impl Sum for Mass {
    fn sum<I: Iterator<Item = Self>>(masses: I) -> Self {
        Self(masses.fold(0, |sum, mass| sum.saturating_add(mass.0)))
    }
}

/// Returns a receipt's quantity in kilograms or pounds, such as `25401.2 kg`.
pub fn format_quantity(quantity: u64, unit: Unit) -> String {
    let mass = Mass::from_quantity(quantity, unit);
    let (amount, unit) = mass.format_amount(&[unit.get_trade_unit()], CommodityId::default());
    format!("{amount} {unit}")
}

fn divide_exactly(dividend: u128, divisor: u128) -> Result<u128, QuantityError> {
    (dividend.is_multiple_of(divisor))
        .then_some(dividend / divisor)
        .ok_or(QuantityError::Inexact)
}

#[cfg(test)]
mod tests {
    use super::{TradeUnit::*, *};

    const CORN: CommodityId = CommodityId(0);

    fn parse_quantity(amount: &str, unit: TradeUnit) -> Result<u64, QuantityError> {
        Mass::parse(amount, unit, CORN)?.to_quantity(unit.get_stored_unit())
    }

    #[test]
    fn convert_amounts_exactly() {
        assert_eq!(parse_quantity("25401.2", Kilogram), Ok(25_401_200));
        assert_eq!(parse_quantity("0.000001", Tonne), Ok(1));
        assert_eq!(parse_quantity("10.25", Pound), Ok(1_025));
        assert_eq!(parse_quantity("1000.125", Bushel), Ok(5_600_700));
        let mass = Mass::parse("1000", Bushel, CORN).unwrap();
        assert_eq!(mass.format_exactly(Kilogram, CORN).unwrap(), "25401.17272");
        assert_eq!(mass.format_exactly(Bushel, CORN).unwrap(), "1000");
        assert_eq!(Mass::from_tonnes(1).format_exactly(Pound, CORN), None);
        assert_eq!(format_quantity(1_025, Unit::Centipound), "10.25 lb");
    }

    #[test]
    fn refuse_inexact_and_malformed_amounts() {
        assert_eq!(
            parse_quantity("1.0001", Kilogram),
            Err(QuantityError::Inexact)
        );
        assert_eq!(parse_quantity("1.001", Pound), Err(QuantityError::Inexact));
        assert_eq!(parse_quantity("0.0", Tonne), Err(QuantityError::OutOfRange));
        assert_eq!(
            parse_quantity(&"9".repeat(25), Tonne),
            Err(QuantityError::OutOfRange)
        );
        for amount in ["", ".", "-1", "+1", "1e3", "1,5", "1.2.3", &"9".repeat(26)] {
            assert_eq!(
                parse_quantity(amount, Tonne),
                Err(QuantityError::MalformedAmount)
            );
        }
        let sunflower = CommodityId(10);
        assert_eq!(
            Mass::parse("1", Bushel, sunflower),
            Err(QuantityError::NoBushelWeight(sunflower))
        );
        assert_eq!("ton".parse::<TradeUnit>(), Err(QuantityError::UnknownUnit));
    }
}
