//! Applies the change of a price to the groups without reading a row.
//!
//! `sum(quantity * price - discount)` is an affine function of each item's price, whose *slope* is the
//! item's `sum(quantity)` in that group. The first change of a price corrects the item's rows, and its
//! effect divided by the difference gives the slopes. A later change then costs the item's groups,
//! which for a popular item are far fewer than its rows. Any other change of those rows discards them.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::Decimal128Array;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator};
use itertools::Itertools;
use rumordb_kernels::{AggregateFunction, Groups, IntegerVector, get_type_scale};
use rumordb_sql::match_arithmetic;
use rumordb_types::SqlResult;

use super::linear_sum::LinearFunction;
use crate::specification::{Aggregate, ScanSpecification, Step, build_lookup_column};

/// The slopes of a key are kept if it has at least this many rows in the segment, and two for each group.
const MIN_ROW_COUNT: usize = 32;
const ESTIMATED_BYTES_PER_KEY: usize = 48;
const ESTIMATED_BYTES_PER_VECTOR: usize = 192;

/// The output of a lookup of which all sums of a view are affine functions. Nothing else depends on its value.
#[derive(Clone, Copy)]
pub(super) struct AffineOutput {
    pub dimension: usize,
    pub output: usize,
}

/// The difference of the [`AffineOutput`], by the hash of each key in whose row nothing else differs.
pub(super) type Shifts = HashMap<u64, i128>;

/// The slopes of some keys in one segment.
#[derive(Clone, Default)]
pub(super) struct Slopes {
    /// By the hash of the key: a batch whose results are slopes, and the key's groups in it.
    entries: HashMap<u64, (Arc<Groups>, Range<u32>)>,
    /// It includes the keys that were removed.
    byte_count: usize,
}

/// A key whose shift is all that has changed in its rows.
#[derive(Clone, Copy)]
pub(super) struct ShiftedKey {
    pub hash: u64,
    pub shift: i128,
    pub row_count: usize,
}

impl AffineOutput {
    /// Returns such an output of `view`, preferably of a large dimension.
    pub fn find_output(
        view: &ScanSpecification,
        aggregates: &[Aggregate],
        schema: &DFSchema,
    ) -> Option<Self> {
        let lookups = view.list_lookups().enumerate().sorted_by_key(|(_, lookup)| lookup.is_small);
        let mut outputs = lookups.flat_map(|(dimension, lookup)| {
            (0..lookup.dimension.outputs.len()).map(move |output| Self { dimension, output })
        });
        outputs.find(|candidate| {
            let column = build_lookup_column(candidate.dimension, candidate.output);
            let analysis = Analysis { column: &column, schema };
            let filters = view.steps.iter().filter_map(|step| match step {
                Step::Filter(filter) => Some(filter),
                Step::Lookup(_) => None,
            });
            let is_supported = |Aggregate { function, argument }: &Aggregate| {
                function.get_merge_function() == AggregateFunction::Sum
                    && analysis.is_affine(&argument.0)
            };
            Expr::from(column.clone())
                .get_type(schema)
                .is_ok_and(|found| get_type_scale(&found).is_some())
                && filters.chain(&view.outputs).all(|other| analysis.is_constant(&other.0))
                && aggregates.iter().all(is_supported)
                && aggregates.iter().any(|aggregate| !analysis.is_constant(&aggregate.argument.0))
        })
    }
}

/// How expressions depend on the value of `column`, where that is not NULL.
struct Analysis<'a> {
    column: &'a Column,
    schema: &'a DFSchema,
}

impl Analysis<'_> {
    fn is_constant(&self, expression: &Expr) -> bool {
        match expression {
            Expr::IsNotNull(operand) | Expr::IsNull(operand) => self.is_affine(operand),
            Expr::Case(case) if self.tests_case(case, Self::is_constant) => true,
            _ => !expression.column_refs().contains(self.column),
        }
    }

    /// Such an expression can neither round nor overflow, and the value does not decide whether it is NULL.
    fn is_affine(&self, expression: &Expr) -> bool {
        if let Some((left, operator, right)) = match_arithmetic(expression)
            && let Ok(DataType::Decimal128(..DECIMAL128_MAX_PRECISION, scale)) =
                expression.get_type(self.schema)
            && let [Some(left_scale), Some(right_scale)] =
                [left, right].map(|operand| get_type_scale(&operand.get_type(self.schema).ok()?))
        {
            let is_exact_and_linear = match operator {
                Operator::Plus | Operator::Minus => scale as u32 >= left_scale.max(right_scale),
                Operator::Multiply => {
                    scale as u32 >= left_scale + right_scale
                        && (self.is_constant(left) || self.is_constant(right))
                }
                _ => return self.is_constant(expression),
            };
            return is_exact_and_linear && self.is_affine(left) && self.is_affine(right)
                || self.is_constant(expression);
        }
        match expression {
            Expr::Column(_) => true,
            Expr::Case(case) if self.tests_case(case, Self::is_affine) => true,
            _ => self.is_constant(expression),
        }
    }

    /// Returns whether the conditions of `case` are constant, and all its results pass `test_result`.
    fn tests_case(&self, case: &Case, test_result: fn(&Self, &Expr) -> bool) -> bool {
        let mut branches = case.when_then_expr.iter();
        case.expr.is_none()
            && branches
                .all(|(condition, result)| self.is_constant(condition) && test_result(self, result))
            && case.else_expr.iter().all(|result| test_result(self, result))
    }
}

impl Slopes {
    pub fn contains_key(&self, hash: u64) -> bool {
        self.entries.contains_key(&hash)
    }

    pub fn remove_key(&mut self, hash: u64) {
        self.entries.remove(&hash);
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the effect of `shift` on the groups, if the slopes of the key with `hash` are known.
    pub fn apply_shift(&self, hash: u64, shift: i128) -> SqlResult<Option<Groups>> {
        let Some((batch, range)) = self.entries.get(&hash) else { return Ok(None) };
        let mut groups = batch.map_vectors(range.len(), |values| {
            values.slice_values(range.start as usize, range.len())
        });
        for result in &mut groups.results {
            *result = LinearFunction::from_factor(shift).apply_to_sums(result, result)?;
        }
        Ok(Some(groups))
    }

    /// Derives slopes from the `effects` of shifts. The group with each index belongs to the key for
    /// which `find_key` returns a value, given that index.
    pub fn learn_slopes(
        slopes: &mut Arc<Self>,
        effects: &Groups,
        find_key: impl Fn(usize) -> Option<ShiftedKey>,
    ) -> SqlResult<()> {
        let keys =
            (0..effects.group_count).filter_map(|index| Some((find_key(index)?, index as u32)));
        let keys = keys.sorted_unstable_by_key(|(key, _)| key.hash).collect_vec();
        let lists = keys.chunk_by(|one, other| one.0.hash == other.0.hash);
        let lists = lists
            .filter(|list| list[0].0.row_count >= MIN_ROW_COUNT.max(2 * list.len()))
            .collect_vec();
        let (shifts, indices): (Vec<_>, Vec<_>) =
            lists.iter().copied().flatten().map(|(key, index)| (key.shift, *index)).unzip();
        if indices.is_empty() {
            return Ok(());
        }
        let mut batch = effects.map_vectors(indices.len(), |values| values.take_values(&indices));
        for result in &mut batch.results {
            let quotients = shifts
                .iter()
                .enumerate()
                .map(|(index, shift)| Some(result.get_value(index)? / shift));
            *result = IntegerVector::from_array(&Decimal128Array::from_iter(quotients))?;
        }
        let batch = Arc::new(batch.map_vectors(indices.len(), IntegerVector::compact_values));
        let (slopes, mut start) = (Arc::make_mut(slopes), 0);
        for list in &lists {
            slopes
                .entries
                .insert(list[0].0.hash, (Arc::clone(&batch), start..start + list.len() as u32));
            start += list.len() as u32;
        }
        slopes.byte_count += batch.get_byte_count()
            + lists.len() * ESTIMATED_BYTES_PER_KEY
            + (batch.keys.len() + batch.results.len()) * ESTIMATED_BYTES_PER_VECTOR;
        Ok(())
    }
}
