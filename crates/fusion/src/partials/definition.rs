//! The view that serves a scan, whatever the literals of its filters.
//!
//! `WHERE category = 'tea' GROUP BY region` becomes `GROUP BY region, category`, and the query tests
//! the groups. A range of times becomes a key for the day if its bounds are midnights. Otherwise the
//! view omits it, and serves only the segments that lie within it.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, Volatility, ident};
use itertools::Itertools;
use rumordb_execution::{build_batch, evaluate_expression};
use rumordb_kernels::{AggregateFunction, PartialAggregator, get_type_bounds};
use rumordb_segment::Segment;
use rumordb_sql::{build_date_trunc, convert_error};
use rumordb_types::array::build_array;
use rumordb_types::{ColumnId, Distribution, SqlResult, TableSchema};

use super::linear_sum::LinearFunction;
use super::lookup_order::sort_lookups;
use crate::scan::plan_expression;
use crate::sink::find_or_append;
use crate::specification::{
    Aggregate, Dimension, DimensionSource, Expression, Lookup, LookupKind, LookupMethod, Reduction,
    ScanSpecification, Step, build_lookup_column, build_schema,
};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
/// The name of the only column of a [`Predicate`].
const VALUE_COLUMN: &str = "value";

/// The filters whose operands become grouping keys. A later variant has fewer groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lifting {
    AllComparisons,
    /// All but ranges.
    Equalities,
    None,
}

/// A view, and what turns its groups into those of one scan.
pub(super) struct Definition {
    /// Its first keys are those of the scan, and it has the scan's aggregates except `counted_sums`.
    pub view: ScanSpecification,
    /// The index of a key, and the condition on it.
    pub group_filters: Vec<(usize, Predicate)>,
    /// For each aggregate, the scan's argument as a function of the view's.
    pub argument_functions: Vec<LinearFunction>,
    /// For each of the scan's last aggregates that counts the argument of a sum, the index of that sum.
    /// The view keeps that count anyway, so one view serves a scan with and without them.
    pub counted_sums: Vec<usize>,
    /// The ranges of stored columns within which a segment must lie.
    bound_filters: Vec<(ColumnId, Predicate)>,
}

/// A condition on one value.
pub(super) struct Predicate(Expr);

/// A filter that compares one operand with literals.
struct Comparison<'a> {
    operand: &'a Expr,
    is_range: bool,
    predicate: Predicate,
}

impl Lifting {
    pub const ALL: [Self; 3] = [Self::AllComparisons, Self::Equalities, Self::None];

    fn includes_comparison(self, comparison: &Comparison) -> bool {
        self == Self::AllComparisons || self == Self::Equalities && !comparison.is_range
    }

    /// Returns `filter` of the dimension of `lookup` as a comparison, if its operand becomes a key.
    fn find_lifted_comparison<'a>(
        self,
        lookup: &Lookup,
        Expression(filter): &'a Expression,
    ) -> Option<Comparison<'a>> {
        let columns = filter.column_refs();
        // Any other join keeps the rows that fail the filter.
        Comparison::match_filter(filter).filter(|comparison| {
            lookup.kind == LookupKind::Inner
                && self.includes_comparison(comparison)
                && !columns.iter().any(|column| lookup.large_columns.contains(&column.name))
        })
    }
}

impl Definition {
    /// Returns the view of `scan`, for which [`is_supported`] must hold.
    pub fn derive_view(scan: &ScanSpecification, lifting: Lifting) -> Option<Self> {
        let keeps_filter = |lookup: &Lookup| {
            let is_kept = |filter| lifting.find_lifted_comparison(lookup, filter).is_none();
            lookup.kind != LookupKind::LeftOuter && lookup.dimension.filters.iter().any(is_kept)
        };
        let scan = sort_lookups(scan, keeps_filter)?;
        let schema = scan.build_input_schema().ok()?;
        let mut view = ScanSpecification { steps: Vec::new(), ..scan.clone() };
        let Reduction::Aggregates(aggregates) = &mut view.reduction else { return None };
        let remove_literals = |aggregate| LinearFunction::remove_literals(aggregate, &schema);
        let argument_functions = aggregates.iter_mut().map(remove_literals).collect();
        let mut counted_sums = Vec::new();
        while let Some(Aggregate { function: AggregateFunction::Count, argument }) =
            aggregates.last()
            && let Some(index) = (aggregates.iter())
                .position(|sum| sum.function == AggregateFunction::Sum && sum.argument == *argument)
        {
            counted_sums.insert(0, index);
            aggregates.pop();
        }
        let (group_filters, bound_filters) = Default::default();
        let mut definition =
            Self { view, argument_functions, counted_sums, group_filters, bound_filters };
        for step in &scan.steps {
            match step {
                Step::Filter(filter) => definition.add_filter(filter, &schema, lifting),
                Step::Lookup(lookup) => definition.add_lookup(lookup, lifting),
            }
        }
        definition.view.is_per_segment = !definition.bound_filters.is_empty();
        (definition.view.outputs.len() < PartialAggregator::MAX_KEY_COUNT).then_some(definition)
    }

    /// Returns whether all rows of `segment` pass the filters that the view omits.
    pub fn covers_segment(&self, segment: &Segment) -> bool {
        self.bound_filters.iter().all(|(id, predicate)| {
            let column = segment.get_column(*id).filter(|column| column.get_null_count() == 0);
            let Some((column, (min, max))) = column.zip(column.and_then(|one| one.get_bounds()))
            else {
                return false;
            };
            let bounds = build_array(column.get_type(), [min, max]);
            bounds
                .and_then(|bounds| predicate.test_values(bounds))
                .is_ok_and(|results| results.count_set_bits() == 2)
        })
    }

    fn add_filter(&mut self, filter: &Expression, schema: &DFSchema, lifting: Lifting) {
        let Some(comparison) = Comparison::match_filter(&filter.0) else {
            return self.view.steps.push(Step::Filter(filter.clone()));
        };
        let is_lifted = lifting.includes_comparison(&comparison);
        if let Some(column) = find_bounded_column(&filter.0, &self.view.table) {
            match build_day_key(&filter.0, schema).filter(|_| is_lifted) {
                Some(day) => self.add_group_filter(day, comparison.predicate),
                None => self.bound_filters.push((column, comparison.predicate)),
            }
        } else if is_lifted {
            self.add_group_filter(comparison.operand.clone(), comparison.predicate);
        } else {
            self.view.steps.push(Step::Filter(filter.clone()));
        }
    }

    fn add_lookup(&mut self, lookup: &Lookup, lifting: Lifting) {
        let (lookup_index, mut lifted) = (self.view.list_lookups().count(), lookup.clone());
        lifted.dimension.filters.clear();
        for filter in &lookup.dimension.filters {
            let comparison = lifting.find_lifted_comparison(lookup, filter);
            let Some(Comparison { operand, predicate, .. }) = comparison else {
                lifted.dimension.filters.push(filter.clone());
                continue;
            };
            let index = find_or_append(&mut lifted.dimension.outputs, Expression(operand.clone()));
            self.add_group_filter(build_lookup_column(lookup_index, index).into(), predicate);
            // The planner has estimated the rows that pass the filter.
            (lifted.method, lifted.is_small) = (LookupMethod::SendKeys, false);
        }
        self.view.steps.push(Step::Lookup(lifted));
    }

    fn add_group_filter(&mut self, key: Expr, predicate: Predicate) {
        let index = find_or_append(&mut self.view.outputs, Expression(key));
        self.group_filters.push((index, predicate));
    }
}

impl Predicate {
    /// Returns one bit for each of `values`, which is set where the condition is true.
    pub fn test_values(&self, values: ArrayRef) -> SqlResult<BooleanBuffer> {
        let field = Field::new(VALUE_COLUMN, values.data_type().clone(), true);
        let schema = build_schema([(None, Arc::new(field))]).map_err(convert_error)?;
        let batch = build_batch(schema.inner(), vec![Arc::clone(&values)], values.len())?;
        let results = plan_expression(&self.0, &schema)
            .and_then(|physical| evaluate_expression(&physical, &batch));
        Ok(find_true_rows(&results.map_err(convert_error)?))
    }
}

impl<'a> Comparison<'a> {
    fn match_filter(filter: &'a Expr) -> Option<Self> {
        let (mut operands, mut is_range) = (Vec::new(), false);
        collect_operands(filter, &mut operands, &mut is_range)?;
        let operand = operands.into_iter().all_equal_value().ok()?;
        let replace_operand = |part: Expr| {
            Ok(match part == *operand {
                true => Transformed::new(ident(VALUE_COLUMN), true, TreeNodeRecursion::Jump),
                false => Transformed::no(part),
            })
        };
        let predicate = Predicate(filter.clone().transform_down(replace_operand).ok()?.data);
        operand.any_column_refs().then_some(Self { operand, is_range, predicate })
    }
}

/// Appends the operand of each comparison with literals, unless `filter` has any other condition.
fn collect_operands<'a>(
    filter: &'a Expr,
    operands: &mut Vec<&'a Expr>,
    is_range: &mut bool,
) -> Option<()> {
    let is_literal = |part: &Expr| part.as_literal().is_some();
    let operand = match filter {
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() => {
            collect_operands(&binary.left, operands, is_range)?;
            return collect_operands(&binary.right, operands, is_range);
        }
        Expr::BinaryExpr(binary) if is_literal(&binary.right) => {
            let is_equality = matches!(binary.op, Operator::Eq | Operator::NotEq);
            (is_equality || is_range_operator(binary.op)).then_some(())?;
            *is_range |= !is_equality;
            &binary.left
        }
        Expr::InList(list) if list.list.iter().all(is_literal) => &list.expr,
        Expr::Like(like) if is_literal(&like.pattern) => &like.expr,
        _ => return None,
    };
    operands.push(operand);
    Some(())
}

fn is_range_operator(operator: Operator) -> bool {
    matches!(operator, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
}

/// Returns the column on which `filter` is a bound, if its values usually ascend with the arrival of
/// the rows: a time, or an integer at the start of the primary key.
fn find_bounded_column(filter: &Expr, table: &TableSchema) -> Option<ColumnId> {
    let Expr::BinaryExpr(binary) = filter else { return None };
    let column = binary.left.try_as_col().filter(|column| column.relation.is_none())?;
    let index = table.find_column_by_name(&column.name)?;
    let data_type = table.columns[index].column_type.to_arrow();
    let is_ascending = matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
        || data_type.is_integer() && table.primary_key.first() == Some(&index);
    (is_range_operator(binary.op) && is_ascending).then_some(table.columns[index].id)
}

/// Returns the day of the column on which `filter` is a bound, if that day determines its result.
fn build_day_key(filter: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(binary) = filter else { return None };
    let (column, literal) = (Expr::clone(&binary.left), binary.right.as_literal()?);
    let first_later_time = match (literal, binary.op) {
        (ScalarValue::Date32(_), _) => return Some(column),
        (ScalarValue::TimestampMicrosecond(time, _), Operator::Lt | Operator::GtEq) => (*time)?,
        (ScalarValue::TimestampMicrosecond(time, _), _) => (*time)?.checked_add(1)?,
        _ => return None,
    };
    let day = build_date_trunc("day", column);
    (first_later_time % MICROSECONDS_PER_DAY == 0
        && day.get_type(schema).ok()? == literal.data_type())
    .then_some(day)
}

/// Returns whether a view can serve `scan`: all its aggregates are exact, and it joins stored columns
/// with integer primary keys.
pub(super) fn is_supported(scan: &ScanSpecification) -> bool {
    let (Reduction::Aggregates(aggregates), Ok(schema)) =
        (&scan.reduction, scan.build_input_schema())
    else {
        return false;
    };
    let is_exact = |Aggregate { function, argument }: &Aggregate| {
        matches!(
            function,
            AggregateFunction::Count | AggregateFunction::Min | AggregateFunction::Max
        ) || argument.0.get_type(&schema).is_ok_and(|found| get_type_bounds(&found).is_some())
    };
    let is_star_join = |lookup: &Lookup| {
        lookup.dimension.source == DimensionSource::PrimaryKey
            && lookup.dimension.has_integer_key()
            && lookup.method != LookupMethod::FetchKeySet
            && lookup.condition.is_none()
            && find_key_column(lookup, &scan.table).is_some()
    };
    let step_expressions = scan.steps.iter().flat_map(|step| match step {
        Step::Filter(filter) => vec![filter],
        Step::Lookup(lookup) => {
            lookup.dimension.filters.iter().chain(&lookup.dimension.outputs).collect()
        }
    });
    let arguments = aggregates.iter().map(|aggregate| &aggregate.argument);
    let is_immutable = |Expression(expression): &Expression| {
        let can_change = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarFunction(call)
                if call.func.signature().volatility != Volatility::Immutable))
        };
        matches!(expression.exists(can_change), Ok(false))
    };
    scan.value_range.is_none()
        && aggregates.iter().all(is_exact)
        && scan.list_lookups().all(is_star_join)
        && step_expressions.chain(&scan.outputs).chain(arguments).all(is_immutable)
}

/// Returns the index of the integer column of `table` that is the key of `lookup`.
pub(super) fn find_key_column(lookup: &Lookup, table: &TableSchema) -> Option<usize> {
    let [Expression(key)] = &lookup.keys[..] else { return None };
    let column = key.try_as_col().filter(|column| column.relation.is_none())?;
    let has_integers = |&index: &usize| {
        rumordb_kernels::fits_64_bits(&table.columns[index].column_type.to_arrow())
    };
    table.find_column_by_name(&column.name).filter(has_integers)
}

/// Returns what identifies `view`, for which [`is_supported`] must hold. That omits what the planner's
/// estimates have chosen, and the columns that the view does not read.
pub(super) fn normalize_view(view: &ScanSpecification) -> ScanSpecification {
    let mut view = ScanSpecification { is_maintenance: false, ..view.clone() };
    let mut expressions = view.outputs.iter().collect_vec();
    if let Reduction::Aggregates(aggregates) = &view.reduction {
        expressions.extend(aggregates.iter().map(|aggregate| &aggregate.argument));
    }
    for step in &mut view.steps {
        match step {
            Step::Filter(filter) => expressions.push(filter),
            Step::Lookup(lookup) => {
                (lookup.method, lookup.is_small) = (LookupMethod::SendKeys, false);
                lookup.large_columns.clear();
                let Dimension { table, filters, outputs, .. } = &mut lookup.dimension;
                *table = remove_unread_columns(table, filters.iter().chain(&*outputs));
                expressions.extend(&lookup.keys);
            }
        }
    }
    view.table = remove_unread_columns(&view.table, expressions);
    view
}

/// Returns `table` with only its key columns and those that `expressions` name.
fn remove_unread_columns<'a>(
    table: &TableSchema,
    expressions: impl IntoIterator<Item = &'a Expression>,
) -> Arc<TableSchema> {
    let columns = expressions.into_iter().flat_map(|expression| expression.0.column_refs());
    let read_indices = columns
        .filter(|column| column.relation.is_none())
        .filter_map(|column| table.find_column_by_name(&column.name));
    let mut indices = Vec::new();
    let mut map_indices = |keys: &[usize]| {
        keys.iter().map(|&index| find_or_append(&mut indices, index)).collect_vec()
    };
    let primary_key = map_indices(&table.primary_key);
    let distribution = match &table.distribution {
        Distribution::Hash(keys) => Distribution::Hash(map_indices(keys)),
        Distribution::Replicated => Distribution::Replicated,
    };
    map_indices(&read_indices.sorted_unstable().collect_vec());
    let columns = indices.into_iter().map(|index| table.columns[index].clone()).collect();
    Arc::new(TableSchema {
        id: table.id,
        name: table.name.clone(),
        columns,
        primary_key,
        distribution,
    })
}

/// Returns one bit for each of the Boolean `results`, which is set where it is true.
pub(super) fn find_true_rows(results: &ArrayRef) -> BooleanBuffer {
    let values = results.as_boolean().values();
    results.nulls().map_or_else(|| values.clone(), |nulls| values & nulls.inner())
}
