//! The cardinality of joins.

use datafusion::logical_expr::{Join, JoinType};

use super::{
    ColumnEstimate, Estimate, estimate_group_count, estimate_selectivity, find_source_column,
};

/// An anti join is assumed to keep at least this fraction, since an underestimate costs more.
const MIN_UNMATCHED_FRACTION: f64 = 0.1;

/// The same for the rows that an outer join pads with NULLs.
const MIN_PADDED_FRACTION: f64 = 0.02;

/// Estimates the output of `join`.
pub(super) fn estimate_join(join: &Join, left: &Estimate, right: &Estimate) -> Estimate {
    let (left_schema, right_schema) = (join.left.schema(), join.right.schema());
    let left_keys = left.estimate_expressions(join.on.iter().map(|pair| &pair.0), left_schema);
    let right_keys = right.estimate_expressions(join.on.iter().map(|pair| &pair.1), right_schema);
    let left_fraction = estimate_match_fraction(&left_keys, left, &right_keys, right);
    let right_fraction = estimate_match_fraction(&right_keys, right, &left_keys, left);
    let invert = |fraction: f64| (1.0 - fraction).max(MIN_UNMATCHED_FRACTION);
    let (is_left_preserved, is_right_preserved) = match join.join_type {
        JoinType::LeftSemi => return left.sample_rows(left_fraction),
        JoinType::RightSemi => return right.sample_rows(right_fraction),
        JoinType::LeftAnti => return left.sample_rows(invert(left_fraction)),
        JoinType::RightAnti => return right.sample_rows(invert(right_fraction)),
        JoinType::LeftMark => return left.clone().fill_columns(&join.schema),
        JoinType::RightMark => return right.clone().fill_columns(&join.schema),
        JoinType::Inner => (false, false),
        JoinType::Left => (true, false),
        JoinType::Right => (false, true),
        JoinType::Full => (true, true),
    };
    let mut left_output = left.sample_rows(if is_left_preserved { 1.0 } else { left_fraction });
    let mut right_output = right.sample_rows(if is_right_preserved { 1.0 } else { right_fraction });
    if join.join_type == JoinType::Inner {
        for (left_key, right_key) in &join.on {
            let left_index = find_source_column(left_key, left_schema);
            if let Some(indices) = left_index.zip(find_source_column(right_key, right_schema)) {
                equate_columns(
                    [&left.columns[indices.0], &right.columns[indices.1]],
                    [&mut left_output.columns[indices.0], &mut right_output.columns[indices.1]],
                );
            }
        }
    }
    for (output, is_padded, match_fraction) in [
        (&mut left_output, is_right_preserved, right_fraction),
        (&mut right_output, is_left_preserved, left_fraction),
    ] {
        for column in output.columns.iter_mut().filter(|_| is_padded) {
            column.null_fraction =
                column.null_fraction.max((1.0 - match_fraction).clamp(MIN_PADDED_FRACTION, 0.999));
        }
    }
    // In a self-join, the columns of the two inputs come from different rows of their table.
    for column in &mut right_output.columns {
        column
            .source_table
            .take_if(|table| left.columns.iter().any(|other| other.source_table == Some(*table)));
    }
    let selectivity = estimate_key_selectivity(&left_keys, left, &right_keys, right);
    let matches = Estimate {
        row_count: (left.row_count * right.row_count * selectivity).max(1.0),
        columns: [left_output.columns, right_output.columns].concat(),
    };
    let filter_selectivity = (join.filter.as_ref())
        .map_or(1.0, |filter| estimate_selectivity(&matches, filter, &join.schema));
    let row_count = (matches.row_count * filter_selectivity)
        .max(if is_left_preserved { left.row_count } else { 0.0 })
        .max(if is_right_preserved { right.row_count } else { 0.0 });
    matches.set_row_count(row_count)
}

/// Gives both `outputs` the values that the `inputs` of an equality have in common.
fn equate_columns(inputs: [&ColumnEstimate; 2], outputs: [&mut ColumnEstimate; 2]) {
    let get_top_fraction = |column: &ColumnEstimate| column.heavy_hitters.first().map(|top| top.1);
    let is_first_more_skewed = get_top_fraction(inputs[0]) > get_top_fraction(inputs[1]);
    for output in outputs {
        output.distinct_count = inputs[0].distinct_count.min(inputs[1].distinct_count);
        output.null_fraction = 0.0;
        let tables = inputs.iter().filter_map(|input| input.source_table);
        output.source_table = tables.min_by_key(|&(_, row_count)| row_count as u64);
        output.heavy_hitters = inputs[usize::from(!is_first_more_skewed)].heavy_hitters.clone();
    }
}

/// Estimates the fraction of all pairs of a `left` and a `right` row whose keys are equal.
///
/// The columns of a composite key are rarely independent, so the number of their combinations is
/// bounded by the smaller input, as it is for a foreign key.
pub(crate) fn estimate_key_selectivity(
    left_keys: &[ColumnEstimate],
    left: &Estimate,
    right_keys: &[ColumnEstimate],
    right: &Estimate,
) -> f64 {
    let (mut product, mut highest, mut non_null_fraction) = (1.0, 1.0_f64, 1.0);
    for (left_key, right_key) in left_keys.iter().zip(right_keys) {
        let distinct_count = left_key.distinct_count.max(right_key.distinct_count);
        product *= distinct_count;
        highest = highest.max(distinct_count);
        non_null_fraction *= (1.0 - left_key.null_fraction) * (1.0 - right_key.null_fraction);
    }
    non_null_fraction / highest.max(left.row_count.min(right.row_count).min(product))
}

/// Estimates the fraction of the rows of `input` whose `keys` occur among `other_keys`.
pub(crate) fn estimate_match_fraction(
    keys: &[ColumnEstimate],
    input: &Estimate,
    other_keys: &[ColumnEstimate],
    other: &Estimate,
) -> f64 {
    let key_count = estimate_group_count(keys, input.row_count);
    let other_key_count = estimate_group_count(other_keys, other.row_count);
    let non_null_fraction: f64 = keys.iter().map(|key| 1.0 - key.null_fraction).product();
    non_null_fraction * (other_key_count / key_count).min(1.0)
}
