//! The index of a segment, and segment names, which summarize it.

use std::{collections::BTreeMap, fmt, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::Height;

use crate::parse_file_number;

/// The start of every file name of the log.
pub const PREFIX: &str = "log-";
/// The number of every backfilled segment. It is lower than that of any appended segment.
pub(super) const BACKFILL_NUMBER: u64 = 0;
const ACTIVE_SUFFIX: &str = ".active";
const SEALED_SUFFIX: &str = ".sealed";

/// The position of a frame in its segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Span {
    pub(super) offset: u32,
    pub(super) length: u32,
}

impl Span {
    pub(super) fn get_end(self) -> usize {
        self.offset as usize + self.length as usize
    }
}

/// What an index maps: heights to commits, heights to execution records, periods to checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Table {
    Commits,
    Executions,
    Checkpoints,
}

/// One map from key to frame for each `Table`.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Index([BTreeMap<u64, Span>; 3]);

impl Index {
    pub(super) fn add_span(&mut self, (table, key): (Table, u64), span: Span) {
        self.0[table as usize].insert(key, span);
    }

    pub(super) fn extend(&mut self, later: Self) {
        for (table, later_table) in self.0.iter_mut().zip(later.0) {
            table.extend(later_table);
        }
    }

    pub(super) fn find_span(&self, table: Table, key: u64) -> Option<Span> {
        self.0[table as usize].get(&key).copied()
    }

    pub(super) fn iterate_keys_descending(
        &self,
        table: Table,
        keys: Range<u64>,
    ) -> impl Iterator<Item = u64> {
        self.0[table as usize]
            .range(keys)
            .rev()
            .map(|(key, _)| *key)
    }

    /// Returns the name of the sealed segment `number` that has this index.
    pub(super) fn build_name(&self, number: u64) -> SealedName {
        let bounds = self.0.each_ref().map(|table| {
            let keys = table.keys().next().zip(table.keys().next_back());
            keys.map_or([0, 0], |(first, last)| [*first, last.saturating_add(1)])
        });
        SealedName { number, bounds }
    }
}

/// The file name of a sealed segment. It holds the key range of each table, so a directory
/// listing is the catalog of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct SealedName {
    pub(super) number: u64,
    bounds: [[u64; 2]; 3],
}

impl SealedName {
    pub(super) fn parse(name: &str) -> Option<Self> {
        let fields = name.strip_prefix(PREFIX)?.strip_suffix(SEALED_SUFFIX)?;
        let mut numbers = fields.split(['-', '_']).map(|field| field.parse().ok());
        let number = numbers.next()??;
        let mut bounds = [[0; 2]; 3];
        for bound in bounds.as_flattened_mut() {
            *bound = numbers.next()??;
        }
        Some(Self { number, bounds }).filter(|parsed| parsed.to_string() == name)
    }

    pub(super) fn is_backfilled(&self) -> bool {
        self.number == BACKFILL_NUMBER
    }

    /// Returns the height above all of its blocks and execution records.
    pub(super) fn get_end_height(&self) -> Height {
        Height(
            self.get_range(Table::Commits)
                .end
                .max(self.get_range(Table::Executions).end),
        )
    }

    pub(super) fn get_range(&self, table: Table) -> Range<u64> {
        let [start, end] = self.bounds[table as usize];
        start..end
    }
}

impl fmt::Display for SealedName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{:08}", self.number)?;
        for [start, end] in self.bounds {
            write!(formatter, "-{start}_{end}")?;
        }
        formatter.write_str(SEALED_SUFFIX)
    }
}

pub(super) fn format_active_name(number: u64) -> String {
    format!("{PREFIX}{number:08}{ACTIVE_SUFFIX}")
}

pub(super) fn parse_active_name(name: &str) -> Option<u64> {
    parse_file_number(name, PREFIX, ACTIVE_SUFFIX)
        .filter(|number| format_active_name(*number) == name)
}
