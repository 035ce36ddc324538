//! Joins batches with a build side that is in memory.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int64Type, SchemaRef};
use datafusion::common::{JoinSide, NullEquality};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::joins::utils::ColumnIndex;
use itertools::Itertools;
use rumordb_kernels::{
    filter_values, gather_values, list_set_bits, pack_bits, take_array, zip_values,
};
use rumordb_sql::{RowSlice, convert_error};
use rumordb_types::SqlResult;

use super::hoisting::{HoistedFilter, hoist_filter};
use super::table::{HashTable, RowPairs, Search};
use super::{BUILD, JoinProgram, PROBE, SingleRows};
use crate::batch::{BATCH_ROW_COUNT, BatchEmitter, build_batch};
use crate::batch_size::{RowSizes, list_large_value_offsets};
use crate::key_filter::{compute_fingerprints, evaluate_keys, is_integer_type};
use crate::runtime::TimeSlice;
use crate::scan::evaluate_predicate;

/// The rows of the build side, indexed by key.
pub struct IndexedRows {
    rows: RecordBatch,
    /// The result of [`list_large_value_offsets`] for each column.
    byte_offsets: Vec<Option<ScalarBuffer<i32>>>,
    key_columns: Vec<ArrayRef>,
    has_exact_fingerprints: bool,
    table: HashTable,
    /// Empty unless the join emits build rows on their own.
    is_matched: Vec<AtomicBool>,
    /// Whether a probe row marks only the first build row with its key, which marks the others at the
    /// end. A key that both sides repeat would otherwise take quadratic time.
    marks_first_match: bool,
    tested_pair_count: AtomicUsize,
    hoisted_filter: OnceLock<Option<HoistedFilter>>,
    reservation: MemoryReservation,
}

struct Keys {
    columns: Vec<ArrayRef>,
    fingerprints: ScalarBuffer<i64>,
    /// The rows that match nothing.
    nulls: Option<NullBuffer>,
    /// Whether equal fingerprints imply equal keys, if that holds for the other side too.
    is_exact: bool,
}

/// The search for the rows of some [`Keys`].
struct KeySearch {
    search: Search,
    /// The leading columns of the keys, if their fingerprints do not suffice.
    compared_keys: Option<Vec<ArrayRef>>,
}

impl IndexedRows {
    /// Indexes `rows`, for which `reservation` has room.
    pub fn build(
        program: &JoinProgram,
        rows: RecordBatch,
        reservation: MemoryReservation,
    ) -> SqlResult<Self> {
        let keys = program.evaluate_keys(BUILD, &rows)?;
        let flag_count = if program.single_rows[BUILD].is_some() { rows.num_rows() } else { 0 };
        let table = HashTable::build(&keys.fingerprints, keys.nulls.as_ref(), &reservation);
        Ok(Self {
            marks_first_match: flag_count > 0
                && !program.emits_pairs
                && program.filter.is_none()
                && table.has_chains()
                && keys.columns.iter().all(|column| list_large_value_offsets(column).is_none()),
            table,
            tested_pair_count: 0.into(),
            hoisted_filter: OnceLock::new(),
            is_matched: (0..flag_count).map(|_| AtomicBool::new(false)).collect(),
            byte_offsets: rows
                .columns()
                .iter()
                .map(|column| list_large_value_offsets(column))
                .collect(),
            key_columns: keys.columns,
            has_exact_fingerprints: keys.is_exact,
            rows,
            reservation,
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.num_rows()
    }

    /// Returns the fingerprints of the key with `key_index` alone.
    pub fn list_key_values(&self, key_index: usize) -> SqlResult<ScalarBuffer<i64>> {
        compute_fingerprints(&self.key_columns[key_index..=key_index])
    }

    /// Emits the output that `batch` of the probe side contributes.
    pub async fn join_batch(
        &self,
        program: &JoinProgram,
        batch: &RecordBatch,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let mut search = self.start_search(program, program.evaluate_keys(PROBE, batch)?);
        let marks_first_match = self.marks_first_match;
        let needs_one_match =
            !program.emits_pairs && program.single_rows[BUILD].is_none() || marks_first_match;
        let stops_at_first =
            needs_one_match && search.compared_keys.is_none() && program.filter.is_none();
        let (mut is_matched, mut time_slice) = (vec![false; batch.num_rows()], TimeSlice::start());
        while let Some(mut pairs) = self.find_pairs(program, &mut search, stops_at_first)? {
            self.apply_filter(program, batch, &mut pairs)?;
            if marks_first_match && !stops_at_first {
                pairs.retain_pairs(|_, _, row| !std::mem::replace(&mut is_matched[row], true));
            }
            if program.single_rows[BUILD].is_some() {
                self.mark_rows(&pairs.build_rows);
            }
            if program.single_rows[PROBE].is_some() {
                pairs.probe_rows.iter().for_each(|&row| is_matched[row as usize] = true);
            }
            if needs_one_match {
                search.search.pending.retain_pairs(|_, _, probe_row| !is_matched[probe_row]);
            } else if program.emits_pairs && pairs.get_length() > 0 {
                let (columns, schema) = (&program.columns, &program.schema);
                for rows in self.take_pairs(self.rows.columns(), batch, pairs, columns, schema) {
                    emitter.emit(rows?).await;
                    time_slice.yield_if_expired().await;
                }
            }
            time_slice.yield_if_expired().await;
        }
        program.emit_single_rows(PROBE, batch, pack_bits(&is_matched, |flag| flag), emitter).await
    }

    /// Emits the output that depends on all of the probe side.
    pub async fn emit_build_rows(
        &self,
        program: &JoinProgram,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let mut time_slice = TimeSlice::start();
        if self.marks_first_match {
            let first_matches = list_set_bits(&read_flags(&self.is_matched));
            for rows in first_matches.chunks(BATCH_ROW_COUNT) {
                let columns = self.key_columns.iter().map(|column| take_array(column, rows));
                let keys = program.build_keys(columns.try_collect()?, rows.len())?;
                let mut search = self.start_search(program, keys);
                while let Some(pairs) = self.find_pairs(program, &mut search, false)? {
                    self.mark_rows(&pairs.build_rows);
                    time_slice.yield_if_expired().await;
                }
            }
        }
        for (index, flags) in self.is_matched.chunks(BATCH_ROW_COUNT).enumerate() {
            let rows = self.rows.slice(index * BATCH_ROW_COUNT, flags.len());
            program.emit_single_rows(BUILD, &rows, read_flags(flags), emitter).await?;
            time_slice.yield_if_expired().await;
        }
        Ok(())
    }

    fn mark_rows(&self, rows: &[u32]) {
        let flags = rows.iter().map(|&row| &self.is_matched[row as usize]);
        // A store would take the cache line from the other threads.
        flags.filter(|flag| !flag.load(Relaxed)).for_each(|flag| flag.store(true, Relaxed));
    }

    fn start_search(&self, program: &JoinProgram, keys: Keys) -> KeySearch {
        let Keys { mut columns, fingerprints, nulls, is_exact } = keys;
        // The fingerprint and the first integer determine the second.
        if is_integer_pair(&columns) && program.null_equality == NullEquality::NullEqualsNothing {
            columns.truncate(1);
        }
        KeySearch {
            search: self.table.start_search(fingerprints, nulls.as_ref()),
            compared_keys: (!is_exact || !self.has_exact_fingerprints).then_some(columns),
        }
    }

    /// Like [`HashTable::find_pairs`], but returns only the pairs with equal keys.
    fn find_pairs(
        &self,
        program: &JoinProgram,
        search: &mut KeySearch,
        stops_at_first: bool,
    ) -> SqlResult<Option<RowPairs>> {
        let Some(mut pairs) = self.table.find_pairs(&mut search.search, stops_at_first) else {
            return Ok(None);
        };
        for (build_key, probe_key) in
            self.key_columns.iter().zip(search.compared_keys.iter().flatten())
        {
            retain_equal_keys(&mut pairs, build_key, probe_key, program.null_equality)?;
        }
        Ok(Some(pairs))
    }

    fn apply_filter(
        &self,
        program: &JoinProgram,
        batch: &RecordBatch,
        pairs: &mut RowPairs,
    ) -> SqlResult<()> {
        let Some(filter) = program.filter.as_ref().filter(|_| pairs.get_length() > 0) else {
            return Ok(());
        };
        let tested_count = self.tested_pair_count.fetch_add(pairs.get_length(), Relaxed);
        let hoist_parts = || hoist_filter(filter, &self.rows, &self.reservation);
        let hoisted = (tested_count > self.get_row_count())
            .then(|| self.hoisted_filter.get_or_init(hoist_parts).as_ref());
        let (filter, build_columns) = match hoisted.flatten() {
            Some(hoisted) => (&hoisted.filter, &hoisted.build_columns[..]),
            None => (filter, self.rows.columns()),
        };
        let mut selection = BooleanBufferBuilder::new(pairs.get_length());
        let (columns, schema) = (filter.column_indices(), filter.schema());
        for rows in self.take_pairs(build_columns, batch, pairs.clone(), columns, schema) {
            let bits = evaluate_predicate(filter.expression(), &rows?);
            selection.append_buffer(&bits.map_err(convert_error)?);
        }
        let selection = selection.finish();
        pairs.build_rows = filter_values(&pairs.build_rows, &selection);
        pairs.probe_rows = filter_values(&pairs.probe_rows, &selection);
        Ok(())
    }

    /// Returns the `columns` of `pairs`, in batches of bounded size. `build_columns` are those of the
    /// build side, and any further ones of a fixed size.
    fn take_pairs(
        &self,
        build_columns: &[ArrayRef],
        batch: &RecordBatch,
        pairs: RowPairs,
        columns: &[ColumnIndex],
        schema: &SchemaRef,
    ) -> impl Iterator<Item = SqlResult<RecordBatch>> {
        let mut sizes = RowSizes::new(pairs.get_length());
        for column in columns {
            let (offsets, rows) = match column.side {
                JoinSide::Left => {
                    (self.byte_offsets.get(column.index).cloned().flatten(), &pairs.build_rows)
                }
                _ => (list_large_value_offsets(batch.column(column.index)), &pairs.probe_rows),
            };
            offsets.inspect(|offsets| sizes.add_values(offsets, rows));
        }
        let rows = [pairs.build_rows, pairs.probe_rows];
        sizes.split_rows().into_iter().map(move |RowSlice { offset, row_count, .. }| {
            let [build_rows, probe_rows] = rows.each_ref().map(|rows| &rows[offset..][..row_count]);
            let is_whole_batch = row_count == batch.num_rows()
                && probe_rows.iter().zip(0..).fold(0, |bits, (row, index)| bits | row ^ index) == 0;
            let take_column = |column: &ColumnIndex| match column.side {
                JoinSide::Left => take_array(&build_columns[column.index], build_rows),
                _ if is_whole_batch => Ok(batch.column(column.index).clone()),
                _ => take_array(batch.column(column.index), probe_rows),
            };
            build_batch(schema, columns.iter().map(take_column).try_collect()?, row_count)
        })
    }
}

impl JoinProgram {
    /// Returns an integer for each of the `rows` of `side` that is equal for rows that match.
    pub(super) fn compute_fingerprints(
        &self,
        side: usize,
        rows: &RecordBatch,
    ) -> SqlResult<ScalarBuffer<i64>> {
        Ok(self.evaluate_keys(side, rows)?.fingerprints)
    }

    fn evaluate_keys(&self, side: usize, rows: &RecordBatch) -> SqlResult<Keys> {
        let columns = evaluate_keys(&self.keys[side], rows)?.into_iter().map(remove_negative_zeros);
        self.build_keys(columns.collect(), rows.num_rows())
    }

    fn build_keys(&self, columns: Vec<ArrayRef>, row_count: usize) -> SqlResult<Keys> {
        let matches_nulls = self.null_equality == NullEquality::NullEqualsNull;
        let nulls = columns.iter().filter(|_| !matches_nulls).fold(None, |nulls, column| {
            NullBuffer::union(nulls.as_ref(), column.logical_nulls().as_ref())
        });
        let (fingerprints, is_exact) = match &columns[..] {
            [] => (vec![0; row_count].into(), true),
            _ if matches_nulls => {
                (crate::hash_keys(&columns)?.iter().map(|&hash| hash as i64).collect(), false)
            }
            [first, second] if is_integer_pair(&columns) => {
                let [first, second] =
                    [first, second].map(std::slice::from_ref).map(compute_fingerprints);
                combine_integers(&first?, &second?)
            }
            [first, rest @ ..] => (
                compute_fingerprints(&columns)?,
                rest.is_empty() && is_integer_type(first.data_type()),
            ),
        };
        Ok(Keys { columns, fingerprints, nulls, is_exact })
    }

    /// Emits those `rows` of `side` that the join outputs without a row of the other side.
    async fn emit_single_rows(
        &self,
        side: usize,
        rows: &RecordBatch,
        is_matched: BooleanBuffer,
        emitter: &mut BatchEmitter,
    ) -> SqlResult<()> {
        let indices = match self.single_rows[side] {
            None => return Ok(()),
            Some(SingleRows::Matched) => list_set_bits(&is_matched),
            Some(SingleRows::Unmatched) => list_set_bits(&!&is_matched),
            Some(SingleRows::Marked) => (0..rows.num_rows() as u32).collect(),
        };
        if indices.is_empty() {
            return Ok(());
        }
        let mut columns: Vec<ArrayRef> = Vec::new();
        for (column, field) in self.columns.iter().zip(self.schema.fields()) {
            columns.push(match (column.side, side) {
                (JoinSide::None, _) => Arc::new(BooleanArray::from(is_matched.clone())),
                (JoinSide::Left, BUILD) | (JoinSide::Right, PROBE) => {
                    take_array(rows.column(column.index), &indices)?
                }
                _ => new_null_array(field.data_type(), indices.len()),
            });
        }
        emitter.emit(build_batch(&self.schema, columns, indices.len())?).await;
        Ok(())
    }
}

fn read_flags(flags: &[AtomicBool]) -> BooleanBuffer {
    BooleanBuffer::collect_bool(flags.len(), |row| flags[row].load(Relaxed))
}

fn retain_equal_keys(
    pairs: &mut RowPairs,
    build_key: &ArrayRef,
    probe_key: &ArrayRef,
    null_equality: NullEquality,
) -> SqlResult<()> {
    let ignores_nulls = null_equality == NullEquality::NullEqualsNothing
        || build_key.null_count() + probe_key.null_count() == 0;
    if let [Some(build_key), Some(probe_key)] =
        [build_key, probe_key].map(|key| key.as_primitive_opt::<Int64Type>())
        && ignores_nulls
    {
        // A loop of only loads overlaps their cache misses.
        let (build_values, probe_values) = (build_key.values(), probe_key.values());
        let values = gather_values(build_values, &pairs.build_rows, |value| value);
        if values != gather_values(probe_values, &pairs.probe_rows, |value| value) {
            pairs.retain_pairs(|index, _, probe_row| values[index] == probe_values[probe_row]);
        }
    } else if let [Some(build_key), Some(probe_key)] =
        [build_key, probe_key].map(|key| key.as_string_opt::<i32>())
        && ignores_nulls
    {
        pairs.retain_pairs(|_, build_row, probe_row| {
            build_key.value(build_row) == probe_key.value(probe_row)
        });
    } else {
        let compare = make_comparator(build_key, probe_key, SortOptions::default())?;
        pairs.retain_pairs(|_, build_row, probe_row| compare(build_row, probe_row).is_eq());
    }
    Ok(())
}

fn is_integer_pair(columns: &[ArrayRef]) -> bool {
    columns.len() == 2 && columns.iter().all(|column| is_integer_type(column.data_type()))
}

/// Returns a fingerprint of each pair, and whether all values have 32 bits, which makes it unique.
fn combine_integers(first: &[i64], second: &[i64]) -> (ScalarBuffer<i64>, bool) {
    let is_narrow = first.iter().zip(second).all(|(first, second)| (first | second) >> 32 == 0);
    (zip_values(first, second, |first, second| first.rotate_left(32) ^ second).into(), is_narrow)
}

fn remove_negative_zeros(column: ArrayRef) -> ArrayRef {
    match column.data_type() {
        DataType::Float32 => Arc::new(
            column.as_primitive::<Float32Type>().unary::<_, Float32Type>(|value| value + 0.0),
        ),
        DataType::Float64 => Arc::new(
            column.as_primitive::<Float64Type>().unary::<_, Float64Type>(|value| value + 0.0),
        ),
        _ => column,
    }
}
