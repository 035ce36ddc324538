//! The conditions of a scan, and their evaluation on the dictionary of a column instead of its rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::SchemaRef;
use datafusion::common::cast::as_boolean_array;
use datafusion::error::Result;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use rumordb_segment::Segment;
use rumordb_sql::convert_error;
use rumordb_types::{SqlResult, TableSchema};

use crate::SplitFilter;
use crate::key_filter::{SharedKeySet, compute_fingerprints};
use crate::narrow_expression::NarrowExpression;

/// A condition on the rows of a table.
#[derive(Clone, Debug)]
pub struct Filter {
    pub columns: Vec<usize>,
    test: Test,
}

#[derive(Clone, Debug)]
enum Test {
    Predicate(NarrowExpression),
    KeySet(SharedKeySet),
    Split(Arc<SplitFilter>),
}

/// The filters of one segment, each with the dictionary codes that pass if those are known. Those
/// that can raise an error come last, in their original order.
#[derive(Debug)]
pub struct SegmentFilters(pub Vec<(Filter, Option<BooleanBuffer>)>);

impl Filter {
    pub fn from_predicate(
        predicate: &Arc<dyn PhysicalExpr>,
        table_schema: &SchemaRef,
    ) -> Result<Self> {
        let predicate = NarrowExpression::new(predicate, table_schema)?;
        Ok(Self { columns: predicate.columns.clone(), test: Test::Predicate(predicate) })
    }

    pub fn from_key_set(column: usize, keys: SharedKeySet) -> Self {
        Self { columns: vec![column], test: Test::KeySet(keys) }
    }

    /// Converts `filter`, which reads the output of a scan of the table columns in `projection`.
    pub fn from_split_filter(filter: Arc<SplitFilter>, projection: &[usize]) -> Self {
        let columns = filter.get_columns().iter().map(|&index| projection[index]).collect();
        Self { columns, test: Test::Split(filter) }
    }

    /// Returns whether the scan may ignore the filter.
    pub fn is_optional(&self) -> bool {
        matches!(self.test, Test::KeySet(_))
    }

    /// Returns which of `row_count` rows pass, given the `values` of [`Self::columns`].
    pub fn test_rows(&self, values: Vec<ArrayRef>, row_count: usize) -> SqlResult<BooleanBuffer> {
        match &self.test {
            Test::Predicate(predicate) => evaluate_predicate(
                &predicate.expression,
                &predicate.build_input(values, row_count)?,
            )
            .map_err(convert_error),
            Test::Split(filter) => Ok(filter.test_rows(&values)?.into_parts().0),
            Test::KeySet(keys) => match keys.get() {
                Some(keys) => Ok(keys.test_keys(&compute_fingerprints(&values)?)),
                None => Ok(BooleanBuffer::new_set(row_count)),
            },
        }
    }

    /// Returns the codes that pass, if the filter reads one column whose dictionary has at most
    /// `max_entry_count` entries. An error leaves the filter to the rows that earlier ones keep.
    fn test_dictionary(
        &self,
        table: &TableSchema,
        segment: &Segment,
        max_entry_count: usize,
    ) -> Option<BooleanBuffer> {
        let column =
            segment.get_column(table.columns[*self.columns.iter().exactly_one().ok()?].id)?;
        let dictionary = column.get_dictionary()?;
        let has_fixed_result = match &self.test {
            Test::Predicate(predicate) => !is_volatile(&predicate.expression),
            Test::KeySet(keys) => keys.get().is_some(),
            Test::Split(_) => true,
        };
        if dictionary.get_entry_count() > max_entry_count || !has_fixed_result {
            return None;
        }
        let mut entries = dictionary.read_values().ok()?;
        if column.get_null_count() > 0 {
            entries = concat(&[&entries, &new_null_array(entries.data_type(), 1)]).ok()?;
        }
        self.test_rows(vec![entries.clone()], entries.len()).ok()
    }
}

impl SegmentFilters {
    /// Arranges `filters` for a scan of `row_count` rows of `segment`.
    pub fn new(
        filters: &[Filter],
        table: &TableSchema,
        segment: &Segment,
        row_count: usize,
    ) -> Self {
        let mut entries: Vec<(Filter, Option<BooleanBuffer>)> = Vec::new();
        for filter in filters {
            let codes = filter.test_dictionary(table, segment, row_count / 2);
            let similar_entry = entries.iter_mut().find(|(other, _)| {
                other.columns == filter.columns && other.is_optional() == filter.is_optional()
            });
            match (similar_entry, codes) {
                (_, Some(codes)) if codes.count_set_bits() == codes.len() => {}
                (Some((_, Some(other_codes))), Some(codes)) => {
                    *other_codes = &*other_codes & &codes
                }
                (_, codes) => entries.push((filter.clone(), codes)),
            }
        }
        entries.sort_by_key(can_fail);
        Self(entries)
    }

    pub fn count_infallible(&self) -> usize {
        self.0.partition_point(|entry| !can_fail(entry))
    }
}

fn can_fail((filter, codes): &(Filter, Option<BooleanBuffer>)) -> bool {
    codes.is_none() && !filter.is_optional()
}

/// Returns the rows of `batch` for which `predicate` is true.
pub fn evaluate_predicate(
    predicate: &Arc<dyn PhysicalExpr>,
    batch: &RecordBatch,
) -> Result<BooleanBuffer> {
    let result = crate::evaluate_expression(predicate, batch)?;
    if result.logical_null_count() == result.len() {
        return Ok(BooleanBuffer::new_unset(result.len()));
    }
    let values = as_boolean_array(&result)?.values();
    Ok(result.nulls().map_or(values.clone(), |nulls| values & nulls.inner()))
}
