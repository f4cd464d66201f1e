//! Exact control totals by commodity.

use std::{collections::BTreeMap, fmt};

use serde::{Serialize, Serializer, ser::SerializeMap};
use vidalia_types::{CommodityId, Mass, TradeUnit};

use crate::{ExpectedTotal, FileFormat};

/// Sums by commodity and by the unit in which each amount was written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals(BTreeMap<CommodityId, BTreeMap<TradeUnit, Mass>>);

/// The JSON form of one commodity's total. Amounts are exact decimals, written as strings.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct CommodityTotal {
    /// The total, in the unit of all amounts if they share one and otherwise in kilograms.
    pub quantity: String,
    pub unit: String,
    pub kg: String,
    /// The sum of the amounts that were written in each unit.
    pub by_unit: BTreeMap<String, String>,
}

/// The weight that was assumed for a unit, such as a bushel of oats.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct UnitWeight {
    commodity: String,
    unit: String,
    pounds: u32,
}

impl fmt::Display for UnitWeight {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "1 {} of {} = {} lb",
            self.unit, self.commodity, self.pounds
        )
    }
}

impl Totals {
    pub fn add_mass(&mut self, commodity: CommodityId, unit: TradeUnit, mass: Mass) {
        *self
            .0
            .entry(commodity)
            .or_default()
            .entry(unit)
            .or_default() += mass;
    }

    /// Returns the mass of `commodity`, or else of all commodities.
    pub fn get_mass(&self, commodity: Option<CommodityId>) -> Mass {
        let selected = self
            .0
            .iter()
            .filter(|(id, _)| commodity.is_none_or(|commodity| commodity == **id));
        selected
            .flat_map(|(_, masses)| masses.values().copied())
            .sum()
    }

    /// Describes the difference if the total of `expected`'s commodity is not exactly its mass.
    pub fn check_total(&self, expected: &ExpectedTotal, format: &FileFormat) -> Result<(), String> {
        let (commodity, name) = (expected.commodity, expected.commodity.get_name());
        let amount = (expected.amount).resolve_bushel(format.get_bushel(commodity), commodity);
        let expected_mass = (amount.to_mass(commodity))
            .map_err(|error| format!("expected total of {name}: {error}"))?;
        let actual_mass = self.get_mass(Some(commodity));
        let (actual, unit) = actual_mass.format_amount(&[amount.unit], commodity);
        (actual_mass == expected_mass).then_some(()).ok_or(format!(
            "expected a total of {amount} of {name}, got {actual} {unit}"
        ))
    }

    /// Lists the weight of each used unit whose weight differs between markets.
    pub fn list_unit_weights(&self) -> Vec<UnitWeight> {
        let weights = self.0.iter().flat_map(|(commodity, masses)| {
            masses.keys().filter_map(|unit| {
                Some(UnitWeight {
                    commodity: commodity.get_name(),
                    unit: unit.to_string(),
                    pounds: unit.get_assumed_pounds(*commodity)?,
                })
            })
        });
        weights.collect()
    }

    fn iterate_totals(&self) -> impl Iterator<Item = (String, CommodityTotal)> {
        self.0.iter().map(|(&commodity, masses)| {
            let total = self.get_mass(Some(commodity));
            let shared_unit = Vec::from_iter(masses.keys().copied().filter(|_| masses.len() == 1));
            let (quantity, unit) = total.format_amount(&shared_unit, commodity);
            let by_unit = masses.iter().map(|(unit, mass)| {
                let (amount, unit) = mass.format_amount(&[*unit], commodity);
                (unit.to_string(), amount)
            });
            let kg = total.format_amount(&[], commodity).0;
            (
                commodity.get_name(),
                CommodityTotal {
                    quantity,
                    unit: unit.to_string(),
                    kg,
                    by_unit: by_unit.collect(),
                },
            )
        })
    }
}

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.len()))?;
        self.iterate_totals()
            .try_for_each(|(name, total)| map.serialize_entry(&name, &total))?;
        map.end()
    }
}

/// Writes a line break and a line for each commodity.
impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, CommodityTotal { kg, by_unit, .. }) in self.iterate_totals() {
            let terms = Vec::from_iter(
                by_unit
                    .iter()
                    .map(|(unit, amount)| format!("{amount} {unit}")),
            );
            write!(formatter, "\n  {name:<10} {}", terms.join(" + "))?;
            if by_unit
                .keys()
                .any(|unit| *unit != TradeUnit::Kilogram.to_string())
            {
                write!(formatter, " = {kg} kg")?;
            }
        }
        Ok(())
    }
}
