//! Rules out partitions, segments, vectors and rows without reading them.
//!
//! Only comparisons of a column with a constant of its own type are used. Every other filter prunes
//! nothing, and all filters are still evaluated on the rows that remain.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use std::sync::Arc;

use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_kernels::{IntegerVector, filter_values, pack_bits};
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_types::array::read_value;
use rumordb_types::hash::hash_key;
use rumordb_types::{
    ColumnId, ColumnType, Distribution, Layout, PartitionId, SqlResult, TableSchema, Value,
};

/// The most combinations of values that are enumerated as keys.
const MAX_KEY_COUNT: usize = 10_000;
/// The most values that a column is searched for.
const MAX_SEARCHED_VALUE_COUNT: usize = 1024;

/// The comparisons of columns with constants that a conjunction of filters implies.
#[derive(Debug, Default)]
pub struct ScanPruner {
    constraints: Vec<(ColumnId, Constraint)>,
}

/// The values that a column of a matching row can have. NULL is never among them.
#[derive(Debug)]
enum Constraint {
    Range(Bound<Value>, Bound<Value>),
    /// In ascending order.
    Values(Vec<Value>),
}

/// Vectors of one segment that one thread reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ScanRange {
    /// The index in [`TableSnapshot::parts`].
    pub part_index: usize,
    /// The ascending indices of the vectors.
    pub vector_indices: Vec<usize>,
}

impl ScanPruner {
    /// Analyzes `filters`, which refer to the columns of [`TableSchema::to_arrow`].
    pub fn new(table: &TableSchema, filters: &[Arc<dyn PhysicalExpr>]) -> Self {
        let conjuncts = filters.iter().flat_map(split_conjunction);
        Self {
            constraints: conjuncts.filter_map(|filter| extract_constraint(table, filter)).collect(),
        }
    }

    /// Returns the partitions that can hold a matching row, or `None` if all can.
    pub fn find_partitions(
        &self,
        table: &TableSchema,
        layout: &Layout,
    ) -> Option<Vec<PartitionId>> {
        let Distribution::Hash(columns) = &table.distribution else { return None };
        let hashes = self.list_key_hashes(table, columns)?;
        Some(hashes.into_iter().map(|hash| layout.find_partition(hash)).dedup().collect())
    }

    /// Returns the ascending indices of the vectors of `segment` that can hold a matching row.
    pub fn select_vectors(&self, segment: &Segment) -> Vec<usize> {
        let find_column = |(id, constraint): &(ColumnId, Constraint)| {
            segment.get_column(*id).filter(|column| {
                column.get_null_count() < segment.get_row_count()
                    && column
                        .get_bounds()
                        .is_none_or(|(min, max)| constraint.overlaps_bounds(min, max))
            })
        };
        let Some(columns) = self.constraints.iter().map(find_column).collect::<Option<Vec<_>>>()
        else {
            return Vec::new();
        };
        let mut indices: Vec<_> = (0..segment.get_vector_count()).collect();
        for (column, (_, constraint)) in columns.into_iter().zip(&self.constraints) {
            if let Some((low, high)) =
                constraint.find_integer_bounds().filter(|_| column.has_integer_values())
            {
                column.retain_vectors_in_range(&mut indices, low, high);
            } else if column.has_integer_values() {
                let convert = |value| convert_stored_integer(column.get_type(), value);
                let is_possible =
                    |(min, max)| constraint.overlaps_bounds(&convert(min), &convert(max));
                indices.retain(|&index| column.get_vector_bounds(index).is_some_and(is_possible));
            }
        }
        indices
    }

    pub(super) fn has_constraints(&self) -> bool {
        !self.constraints.is_empty()
    }

    /// Returns the column of `segment` whose list of values probably leaves the fewest rows, and that list.
    pub fn find_searchable_column<'a>(
        &'a self,
        segment: &'a Segment,
    ) -> Option<(&'a rumordb_segment::Column, &'a [Value])> {
        self.choose_searched_column(segment).map(|(_, column, values)| (column, values))
    }

    /// Does what [`Self::find_searchable_column`] does, and also returns the id of the column.
    pub(super) fn choose_searched_column<'a>(
        &'a self,
        segment: &'a Segment,
    ) -> Option<(ColumnId, &'a rumordb_segment::Column, &'a [Value])> {
        let candidates = self.constraints.iter().filter_map(|(id, constraint)| match constraint {
            Constraint::Values(values) if values.len() <= MAX_SEARCHED_VALUE_COUNT => Some((
                *id,
                segment.get_column(*id).filter(|column| column.is_searchable())?,
                &values[..],
            )),
            _ => None,
        });
        candidates
            .max_by_key(|(_, column, values)| estimate_value_count(column) / values.len() as u64)
    }

    /// Removes from the ascending `rows` those whose integers are outside a range.
    pub(super) fn retain_rows_in_ranges(
        &self,
        segment: &Segment,
        rows: &mut Vec<u32>,
    ) -> SqlResult<()> {
        let ranges = self
            .constraints
            .iter()
            .filter(|(_, constraint)| matches!(constraint, Constraint::Range(..)))
            .filter_map(|(id, constraint)| Some((*id, constraint.find_integer_bounds()?)));
        let ranges =
            ranges.sorted_by_key(|(id, _)| *id).coalesce(|one, other| match one.0 == other.0 {
                true => Ok((one.0, (one.1.0.max(other.1.0), one.1.1.min(other.1.1)))),
                false => Err((one, other)),
            });
        for (id, (min, max)) in ranges {
            if let Some(column) =
                segment.get_column(id).filter(|column| column.has_integer_values())
                && !list_vectors(rows).all(|index| {
                    column
                        .get_vector_bounds(index)
                        .is_some_and(|(low, high)| min <= low && high <= max)
                })
            {
                let mut cursor = column.open_scan_cursor(list_vectors(rows).count());
                let values = cursor.take_distinct_rows(rows)?;
                let values = IntegerVector::from_array(&values)?.to_integers();
                *rows =
                    filter_values(rows, &pack_bits(&values, |value| (min..=max).contains(&value)));
            }
        }
        Ok(())
    }

    /// Divides the vectors that can hold a matching row evenly into `thread_count` lists.
    pub(super) fn split_snapshot(
        &self,
        snapshot: &TableSnapshot,
        thread_count: usize,
    ) -> Vec<Vec<ScanRange>> {
        let mut vectors = Vec::new();
        for (part_index, part) in snapshot.parts.iter().enumerate() {
            let indices = self.select_vectors(&part.segment).into_iter();
            vectors.extend(
                indices
                    .filter(|&index| has_included_row(part, index))
                    .map(|index| (part_index, index)),
            );
        }
        split_vectors(&vectors, thread_count)
    }

    /// If the filters enumerate primary keys, excludes the rows that the key index rules out, and
    /// returns true.
    pub(super) fn exclude_other_keys(
        &self,
        table: &TableSchema,
        snapshot: &mut TableSnapshot,
    ) -> SqlResult<bool> {
        let Some(hashes) = self.list_key_hashes(table, &table.primary_key) else {
            return Ok(false);
        };
        snapshot.parts.retain(|part| !self.select_vectors(&part.segment).is_empty());
        for part in &mut snapshot.parts {
            let mut excluded_rows = RoaringBitmap::new();
            excluded_rows.insert_range(0..part.segment.get_row_count() as u32);
            for candidate in part.segment.find_key_candidates(&hashes)? {
                if part
                    .excluded_rows
                    .as_ref()
                    .is_none_or(|rows| !rows.contains(candidate.row_index))
                {
                    excluded_rows.remove(candidate.row_index);
                }
            }
            part.excluded_rows = Some(Arc::new(excluded_rows));
        }
        Ok(true)
    }

    /// Returns the ascending hashes of the values that `columns` can have, if they are few.
    pub(super) fn list_key_hashes(
        &self,
        table: &TableSchema,
        columns: &[usize],
    ) -> Option<Vec<u64>> {
        let find_values = |&column: &usize| {
            self.constraints.iter().find_map(|constraint| match constraint {
                (id, Constraint::Values(values)) if *id == table.columns[column].id => Some(values),
                _ => None,
            })
        };
        let value_lists = columns.iter().map(find_values).collect::<Option<Vec<_>>>()?;
        let key_count =
            value_lists.iter().try_fold(1usize, |count, values| count.checked_mul(values.len()))?;
        let keys = value_lists.into_iter().multi_cartesian_product();
        (1..=MAX_KEY_COUNT)
            .contains(&key_count)
            .then(|| keys.map(hash_key).sorted().dedup().collect())
    }
}

impl Constraint {
    /// Returns inclusive bounds of the integers that satisfy a range or an equality.
    fn find_integer_bounds(&self) -> Option<(i64, i64)> {
        let convert_bound = |bound: &Bound<Value>, default, step: i64| match bound {
            Included(Value::Integer(value)) => Some(*value),
            Excluded(Value::Integer(value)) => Some(value.saturating_add(step)),
            Unbounded => Some(default),
            _ => None,
        };
        match self {
            Self::Range(low, high) => {
                convert_bound(low, i64::MIN, 1).zip(convert_bound(high, i64::MAX, -1))
            }
            Self::Values(values) if let [Value::Integer(value)] = values[..] => {
                Some((value, value))
            }
            Self::Values(_) => None,
        }
    }

    /// Returns whether a value from `min` to `max` can satisfy the constraint.
    fn overlaps_bounds(&self, min: &Value, max: &Value) -> bool {
        match self {
            Self::Range(low, high) => {
                (low.as_ref(), Unbounded).contains(max) && (Unbounded, high.as_ref()).contains(min)
            }
            Self::Values(values) => values
                .get(values.partition_point(|value| value < min))
                .is_some_and(|value| value <= max),
        }
    }
}

/// Divides `vectors`, each of which has the index of its part and its own, evenly into `thread_count` lists.
pub(super) fn split_vectors(
    vectors: &[(usize, usize)],
    thread_count: usize,
) -> Vec<Vec<ScanRange>> {
    let build_range = |vectors: &[(usize, usize)]| ScanRange {
        part_index: vectors[0].0,
        vector_indices: vectors.iter().map(|(_, index)| *index).collect(),
    };
    let compute_start = |thread: usize| (thread * vectors.len()).div_ceil(thread_count);
    let build_ranges = |thread| {
        let vectors = &vectors[compute_start(thread)..compute_start(thread + 1)];
        vectors.chunk_by(|left, right| left.0 == right.0).map(build_range).collect()
    };
    (0..thread_count).map(build_ranges).collect()
}

/// Iterates over the indices of the vectors of the ascending `rows`.
pub(super) fn list_vectors(rows: &[u32]) -> impl Iterator<Item = usize> {
    rows.iter().map(|&row| row as usize / VECTOR_SIZE).dedup()
}

/// Returns an upper bound of the distinct values of `column`, without reading a page.
fn estimate_value_count(column: &rumordb_segment::Column) -> u64 {
    match (column.get_dictionary(), column.get_bounds()) {
        (Some(dictionary), _) => dictionary.get_entry_count() as u64,
        (None, Some((Value::Integer(min), Value::Integer(max)))) => {
            max.abs_diff(*min).min(column.get_row_count() as u64)
        }
        (None, Some((Value::Boolean(_), _))) => 2,
        _ => column.get_row_count() as u64,
    }
}

fn has_included_row(part: &SnapshotPart, vector_index: usize) -> bool {
    let start = vector_index * VECTOR_SIZE;
    let rows = start as u32..part.segment.get_row_count().min(start + VECTOR_SIZE) as u32;
    part.excluded_rows.as_ref().is_none_or(|excluded_rows| !excluded_rows.contains_range(rows))
}

fn convert_stored_integer(column_type: ColumnType, value: i64) -> Value {
    match column_type {
        ColumnType::Boolean => Value::Boolean(value != 0),
        ColumnType::Numeric { .. } | ColumnType::UnconstrainedNumeric => {
            Value::Decimal(value.into())
        }
        _ => Value::Integer(value),
    }
}

fn extract_constraint(
    table: &TableSchema,
    filter: &Arc<dyn PhysicalExpr>,
) -> Option<(ColumnId, Constraint)> {
    if let Some(list) = filter.downcast_ref::<InListExpr>().filter(|list| !list.negated()) {
        let comparisons = list.list().iter().map(|item| match_comparison(table, list.expr(), item));
        let (ids, values): (Vec<_>, Vec<_>) = comparisons.collect::<Option<_>>()?;
        return Some((*ids.first()?, Constraint::Values(values.into_iter().sorted().collect())));
    }
    let binary = filter.downcast_ref::<BinaryExpr>()?;
    let (left, right) = (binary.left(), binary.right());
    if *binary.op() == Operator::Or {
        // The optimizer turns a short IN list into a disjunction.
        return match (extract_constraint(table, left)?, extract_constraint(table, right)?) {
            ((id, Constraint::Values(left)), (other_id, Constraint::Values(right)))
                if id == other_id =>
            {
                Some((id, Constraint::Values(left.into_iter().merge(right).collect())))
            }
            _ => None,
        };
    }
    let ((id, value), operator) = match match_comparison(table, left, right) {
        Some(comparison) => (comparison, *binary.op()),
        None => (match_comparison(table, right, left)?, binary.op().swap()?),
    };
    let constraint = match operator {
        Operator::Eq => Constraint::Values(vec![value]),
        Operator::Lt => Constraint::Range(Unbounded, Excluded(value)),
        Operator::LtEq => Constraint::Range(Unbounded, Included(value)),
        Operator::Gt => Constraint::Range(Excluded(value), Unbounded),
        Operator::GtEq => Constraint::Range(Included(value), Unbounded),
        _ => return None,
    };
    Some((id, constraint))
}

/// Matches a column and a literal of its type, if SQL orders that type as [`Value`] does.
fn match_comparison(
    table: &TableSchema,
    column: &Arc<dyn PhysicalExpr>,
    literal: &Arc<dyn PhysicalExpr>,
) -> Option<(ColumnId, Value)> {
    let column = table.columns.get(column.downcast_ref::<Column>()?.index())?;
    let literal = literal.downcast_ref::<Literal>()?.value();
    if literal.data_type() != column.column_type.to_arrow() {
        return None;
    }
    match read_value(&literal.to_array().ok()?, 0).ok()? {
        Value::Null | Value::Float(_) | Value::Interval { .. } => None,
        value => Some((column.id, value)),
    }
}
