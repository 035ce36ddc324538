//! The choice of the values that the owners of a dimension return.
//!
//! An expression of one dimension's columns is evaluated by the owner, once per dimension row instead
//! of once per fact row, if it cannot fail: the owner also evaluates rows that the query does not use.
//! Columns that no expression needs are not returned.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator};
use itertools::Itertools;
use rumordb_sql::match_arithmetic;

use crate::specification::{
    DimensionSource, Expression, Lookup, LookupKind, Reduction, ScanSpecification, Step,
    build_lookup_column, get_function_name, parse_lookup_column,
};

/// Functions whose success does not depend on the text or time that they apply to.
const INFALLIBLE_FUNCTIONS: &[&str] = &[
    "btrim",
    "character_length",
    "date_trunc",
    "ends_with",
    "left",
    "lower",
    "ltrim",
    "right",
    "rtrim",
    "starts_with",
    "substr",
    "upper",
];

pub(super) fn move_expressions_to_owners(mut scan: ScanSpecification) -> Result<ScanSpecification> {
    let schema = scan.build_input_schema()?;
    let lookups: Vec<Lookup> = scan.list_lookups().cloned().collect();
    let mut outputs = vec![Vec::<Expression>::new(); lookups.len()];
    let mut replace_part = |part: Expr| {
        let Some(lookup_index) = find_only_lookup(&part) else { return Ok(Transformed::no(part)) };
        let lookup = &lookups[lookup_index];
        // Without a match, an outer join's expression has NULL operands, but need not be NULL.
        let is_movable = (lookup.kind == LookupKind::Inner || propagates_nulls(&part))
            && lookup.dimension.has_computed_outputs()
            && is_infallible(&part, &schema);
        if !is_movable && part.try_as_col().is_none() {
            return Ok(Transformed::no(part));
        }
        let output = Expression(replace_lookup_columns(part, |index| {
            lookup.dimension.outputs[index].0.clone()
        })?);
        let outputs = &mut outputs[lookup_index];
        let output_index = outputs.iter().position(|other| *other == output).unwrap_or_else(|| {
            outputs.push(output);
            outputs.len() - 1
        });
        let column = build_lookup_column(lookup_index, output_index).into();
        Ok(Transformed::new(column, true, TreeNodeRecursion::Jump))
    };
    let step_expressions = scan.steps.iter_mut().flat_map(|step| match step {
        Step::Filter(filter) => vec![filter],
        Step::Lookup(lookup) => {
            lookup.keys.iter_mut().chain(lookup.condition.as_deref_mut()).collect()
        }
    });
    let arguments = match &mut scan.reduction {
        Reduction::None => Vec::new(),
        Reduction::Aggregates(aggregates) => {
            aggregates.iter_mut().map(|aggregate| &mut aggregate.argument).collect()
        }
        Reduction::DistinctSets { argument, .. } => vec![argument],
    };
    for Expression(expression) in step_expressions.chain(&mut scan.outputs).chain(arguments) {
        *expression = expression.clone().transform_down(&mut replace_part).data()?;
    }
    let mut outputs = outputs.into_iter();
    for step in &mut scan.steps {
        if let Step::Lookup(lookup) = step {
            lookup.dimension.outputs = outputs.next().unwrap_or_default();
            if let DimensionSource::Inline(rows) = &mut lookup.dimension.source {
                rows.retain_outputs(&lookup.dimension.outputs)?;
            }
        }
    }
    Ok(scan)
}

/// Returns the index of the lookup that all columns of `expression` come from, if there is one.
pub(super) fn find_only_lookup(expression: &Expr) -> Option<usize> {
    let lookups =
        expression.column_refs().into_iter().map(|column| Some(parse_lookup_column(column)?.0));
    lookups.dedup().exactly_one().ok()?
}

/// Replaces each column of a lookup by `get_output` of its index among that lookup's outputs.
pub(super) fn replace_lookup_columns(
    expression: Expr,
    get_output: impl Fn(usize) -> Expr,
) -> Result<Expr> {
    let replace_part = |part: Expr| {
        Ok(match part.try_as_col().and_then(parse_lookup_column) {
            Some((_, output_index)) => Transformed::yes(get_output(output_index)),
            None => Transformed::no(part),
        })
    };
    expression.transform_up(replace_part).data()
}

/// Returns whether `expression`, if it [`is_infallible`], is NULL where all of its columns are.
fn propagates_nulls(expression: &Expr) -> bool {
    match expression {
        Expr::Column(_) => true,
        Expr::BinaryExpr(binary) => {
            binary.op.returns_null_on_null()
                && (propagates_nulls(&binary.left) || propagates_nulls(&binary.right))
        }
        Expr::ScalarFunction(call) => call.args.iter().any(propagates_nulls),
        Expr::Like(like) => propagates_nulls(&like.expr),
        Expr::Not(operand) => propagates_nulls(operand),
        _ => false,
    }
}

fn is_infallible(expression: &Expr, schema: &DFSchema) -> bool {
    let is_literal = |operand: &Expr| matches!(operand, Expr::Literal(..));
    let can_fail = |part: &Expr| {
        if let Some((_, operator, _)) = match_arithmetic(part) {
            // Below the highest precision, the type of a NUMERIC result holds every possible value.
            let has_room = matches!(part.get_type(schema)?, DataType::Decimal128(precision, _) if precision < DECIMAL128_MAX_PRECISION);
            return Ok(!has_room || matches!(operator, Operator::Divide | Operator::Modulo));
        }
        Ok(!match part {
            Expr::BinaryExpr(binary) => {
                binary.op.negate().is_some() || binary.op.is_logic_operator()
            }
            Expr::Like(like) => is_literal(&like.pattern),
            Expr::ScalarFunction(call) => {
                INFALLIBLE_FUNCTIONS.contains(&get_function_name(call))
                    && call.args.iter().filter(|argument| !is_literal(argument)).count() == 1
                    && (!is_literal(&call.args[0]) || call.name().starts_with("date_"))
            }
            Expr::Column(_)
            | Expr::Literal(..)
            | Expr::Not(_)
            | Expr::IsNull(_)
            | Expr::IsNotNull(_)
            | Expr::Between(_)
            | Expr::InList(_)
            | Expr::Case(_) => true,
            _ => false,
        })
    };
    let has_flat_type = expression.get_type(schema).is_ok_and(|data_type| !data_type.is_nested());
    has_flat_type && matches!(expression.exists(can_fail), Ok(false))
}
