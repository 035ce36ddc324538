//! Predicates over long lists, each as one function call.
//!
//! The optimizer turns a tree of `OR` or `AND` into a chain, takes quadratic time for it, and
//! recurses once for each operand. It leaves the arguments of a call as they are.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, make_comparator};
use arrow::compute::{SortOptions, or_kleene, sort};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;
use rumordb_types::SqlResult;

use super::apply_to_arrays;
use super::ordering::compute_order_keys;

/// Returns the `OR` of `predicates`, of which there is at least one.
pub(super) fn compute_disjunction(predicates: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let mut result = predicates[0].as_boolean().clone();
    for predicate in &predicates[1..] {
        result = or_kleene(&result, predicate.as_boolean())?;
    }
    Ok(Arc::new(result))
}

/// Evaluates `row IN (constant row, ...)`. The first half of `arguments` are the fields of the row.
/// The second half has one list for each field: `(a, b) IN ((1, 2), (3, 4))` is `a, b, [1, 3], [2, 4]`.
pub(super) fn test_row_membership(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let (fields, lists) = arguments.split_at(arguments.len() / 2);
    let candidates: Vec<_> = lists.iter().map(read_list).try_collect()?;
    apply_to_arrays(fields, |fields| match_rows(fields, &candidates))
}

/// Returns the order keys of `candidates` in ascending order, with NULLs first.
pub(crate) fn sort_candidates(candidates: &ArrayRef) -> SqlResult<ArrayRef> {
    Ok(sort(&compute_order_keys(candidates)?, None)?)
}

/// Evaluates `value = ANY (list)`. `arguments` are the value and a result of [`sort_candidates`].
pub(super) fn search_sorted_list(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let candidates = read_list(&arguments[1])?;
    let result_without_match = (candidates.null_count() == 0).then_some(false);
    apply_to_arrays(&arguments[..1], |values| {
        let keys = compute_order_keys(&values[0])?;
        let compare = make_comparator(&candidates, &keys, SortOptions::default())?;
        let search_row = |row| {
            let mut range = candidates.null_count()..candidates.len();
            while !range.is_empty() {
                let middle = range.start.midpoint(range.end);
                match compare(middle, row) {
                    Ordering::Less => range.start = middle + 1,
                    Ordering::Equal => return Some(true),
                    Ordering::Greater => range.end = middle,
                }
            }
            result_without_match
        };
        let results = (0..keys.len()).map(|row| keys.is_valid(row).then(|| search_row(row))?);
        Ok(Arc::new(results.collect::<BooleanArray>()))
    })
}

fn read_list(list: &ColumnarValue) -> Result<ArrayRef> {
    match list {
        ColumnarValue::Scalar(ScalarValue::List(list)) => Ok(list.value(0)),
        _ => exec_err!("the elements of an IN list are not constant"),
    }
}

/// Two rows are compared on the fields in which neither is NULL. A match is true if those are all
/// fields, and otherwise NULL.
fn match_rows(fields: &[ArrayRef], candidates: &[ArrayRef]) -> SqlResult<ArrayRef> {
    let mut results = vec![Some(false); fields[0].len()];
    let candidate_groups = group_by_validity(candidates);
    for (validity, row_indices) in group_by_validity(fields) {
        for (candidate_validity, candidate_indices) in &candidate_groups {
            let compared = (0..fields.len())
                .filter(|&index| validity[index] && candidate_validity[index])
                .collect_vec();
            let encode_compared = |columns: &[ArrayRef]| {
                let columns: Vec<_> = compared
                    .iter()
                    .map(|&index| compute_order_keys(&columns[index]))
                    .try_collect()?;
                (!columns.is_empty()).then(|| encode_rows(&columns)).transpose()
            };
            let (rows, candidate_rows) = (encode_compared(fields)?, encode_compared(candidates)?);
            let keys: HashSet<_> =
                candidate_indices.iter().map(|&index| get_key(&candidate_rows, index)).collect();
            for &index in &row_indices {
                if results[index] != Some(true) && keys.contains(get_key(&rows, index)) {
                    results[index] = (compared.len() == fields.len()).then_some(true);
                }
            }
        }
    }
    Ok(Arc::new(BooleanArray::from(results)))
}

/// Groups the row indices of `columns` by which of the columns are not NULL.
fn group_by_validity(columns: &[ArrayRef]) -> HashMap<Vec<bool>, Vec<usize>> {
    let row_indices = 0..columns[0].len();
    if columns.iter().all(|column| column.null_count() == 0) {
        return HashMap::from([(vec![true; columns.len()], row_indices.collect())]);
    }
    row_indices
        .into_group_map_by(|&index| columns.iter().map(|column| column.is_valid(index)).collect())
}

fn get_key(rows: &Option<Rows>, index: usize) -> &[u8] {
    rows.as_ref().map_or(&[], |rows| rows.row(index).data())
}

/// Encodes the rows of `columns` as bytes that are equal if the rows are not distinct.
pub(super) fn encode_rows(columns: &[ArrayRef]) -> SqlResult<Rows> {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(columns)?)
}
