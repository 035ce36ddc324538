//! The result of a lookup for one segment, by the code of each distinct key, which is an *entry*.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::execution::memory_pool::MemoryReservation;
use rumordb_kernels::{
    ColumnTable, GatheredWords, IntegerVector, RankIndex, count_set_bits, filter_bits,
};
use rumordb_sql::convert_error;
use rumordb_types::SqlResult;

use super::Domain;
use crate::specification::LookupKind;

/// From this many entries per match, the columns hold the matches only.
const SPARSE_ENTRIES_PER_MATCH: usize = 4;

/// The thread that first scans a segment builds its table, which is then in that core's cache.
pub(crate) type LazyLookupTable =
    LazyLock<SqlResult<LookupTable>, Box<dyn FnOnce() -> SqlResult<LookupTable> + Send>>;

#[derive(Debug)]
pub(crate) struct LookupTable {
    pub(super) codes: EntryCodes,
    /// Whether each entry's rows pass the lookup. `None` if all do.
    pub(super) passing_entries: Option<BooleanBuffer>,
    /// Whether each entry of an outer join has a match. `None` if all passing entries have.
    pub(super) valid_entries: Option<BooleanBuffer>,
    /// Gives an entry's index in `columns`, unless that is its code.
    pub(super) ranks: Option<RankIndex>,
    /// The outputs. With `rows`, the index of an entry's first row there, and its row count.
    pub(super) columns: ColumnTable,
    pub(super) rows: Option<Arc<MatchingRows>>,
    pub entry_count: usize,
    _reservation: MemoryReservation,
}

/// The outputs of a lookup whose keys can have several rows.
#[derive(Debug)]
pub(crate) struct MatchingRows {
    pub columns: Vec<IntegerVector>,
    pub _reservation: Option<MemoryReservation>,
}

/// The source of each row's entry in a [`LookupTable`].
#[derive(Debug)]
pub(crate) enum EntryCodes {
    /// The codes of the stored column with this index.
    Stored(usize, Domain),
    /// One code per row of the segment.
    Computed(ScalarBuffer<u32>),
    /// One code per entry of the earlier lookup with this index.
    Chained(usize, IntegerVector),
    /// One code for each of the ascending `rows`, which are the only ones that are scanned.
    Listed { rows: ScalarBuffer<u32>, codes: ScalarBuffer<u32> },
    /// One code for each of the ascending `rows`, which are those that pass the preceding steps.
    Sparse { rows: ScalarBuffer<u32>, codes: ScalarBuffer<u32> },
    /// Each row is an entry.
    RowIndices,
}

/// Which entries have a match, and the outputs of those that have.
pub(crate) struct Matches {
    pub entries: BooleanBuffer,
    pub columns: ColumnTable,
}

impl Matches {
    /// Returns the matches of the entries at the set bits of `members`.
    pub fn filter_entries(&self, members: &BooleanBuffer) -> Self {
        let columns = self.columns.filter_entries(&filter_bits(members, &self.entries));
        Self { entries: filter_bits(&self.entries, members), columns }
    }
}

impl LookupTable {
    /// Grows `reservation` by the size of the table.
    pub fn build_table(
        codes: EntryCodes,
        Matches { entries, mut columns }: Matches,
        kind: LookupKind,
        reservation: MemoryReservation,
    ) -> SqlResult<Self> {
        let (entry_count, match_count) = (entries.len(), count_set_bits(&entries));
        let has_gap = count_set_bits(&entries.slice(0, match_count)) < match_count;
        let mut ranks = (has_gap && columns.get_byte_count() > 0).then(|| RankIndex::new(&entries));
        if let Some(ranks) = ranks.take_if(|_| match_count * SPARSE_ENTRIES_PER_MATCH > entry_count)
        {
            columns =
                columns.take_entries(&ranks.find_ranks(&Vec::from_iter(0..entry_count as u32)));
        }
        Self::from_parts(codes, Matches { entries, columns }, ranks, kind, reservation)
    }

    /// Like [`Self::build_table`], for `columns` with a value for each entry up to the last match.
    pub fn from_entry_values(
        codes: EntryCodes,
        entries: BooleanBuffer,
        columns: ColumnTable,
        kind: LookupKind,
        reservation: MemoryReservation,
    ) -> SqlResult<Self> {
        Self::from_parts(codes, Matches { entries, columns }, None, kind, reservation)
    }

    fn from_parts(
        codes: EntryCodes,
        Matches { entries, columns }: Matches,
        ranks: Option<RankIndex>,
        kind: LookupKind,
        reservation: MemoryReservation,
    ) -> SqlResult<Self> {
        let (entry_count, match_count) = (entries.len(), count_set_bits(&entries));
        let code_byte_count = match &codes {
            EntryCodes::Computed(codes) => 4 * codes.len(),
            EntryCodes::Sparse { codes, .. } => 8 * codes.len(),
            EntryCodes::Chained(_, codes) => codes.get_byte_count(),
            _ => 0,
        };
        reservation
            .try_grow(code_byte_count + columns.get_byte_count() + entry_count / 2)
            .map_err(convert_error)?;
        let (passing_entries, valid_entries) = match kind {
            LookupKind::Anti => ((match_count > 0).then(|| !&entries), None),
            _ if match_count == entry_count => (None, None),
            LookupKind::Inner => (Some(entries), None),
            LookupKind::LeftOuter => (None, Some(entries)),
        };
        Ok(Self {
            codes,
            passing_entries,
            valid_entries,
            ranks,
            columns,
            rows: None,
            entry_count,
            _reservation: reservation,
        })
    }

    pub fn with_rows(self, rows: Option<Arc<MatchingRows>>) -> Self {
        Self { rows, ..self }
    }

    /// Returns `outputs` of `entries`, which are NULL without a match. The table must have no `rows`.
    pub fn read_outputs(&self, outputs: &[usize], entries: Range<usize>) -> Vec<IntegerVector> {
        let matches = self.valid_entries.as_ref().or(self.passing_entries.as_ref());
        let nulls = matches.map(|matches| matches.slice(entries.start, entries.len()).into());
        let codes = Vec::from_iter(entries.start as u32..entries.end as u32);
        let indices = self.ranks.as_ref().map(|ranks| ranks.find_ranks(&codes)).unwrap_or(codes);
        let mut words = GatheredWords::default();
        let read_output = |&output: &usize| {
            self.columns.take_column(output, &indices, &mut words).with_nulls(nulls.clone())
        };
        outputs.iter().map(read_output).collect()
    }
}
