//! Finds the column of a dimension, such as a price, of which all sums of a view are affine functions.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, Operator, lit};
use itertools::Itertools;
use rumordb_kernels::{AggregateFunction, IntegerVector, get_type_bounds, get_type_scale};
use rumordb_sql::{convert_error, match_arithmetic};
use rumordb_types::SqlResult;

use crate::specification::{Aggregate, Expression, ScanSpecification, Step, build_lookup_column};

/// The output of a lookup of which all sums of a view are affine functions. Nothing else depends on its value.
#[derive(Clone, Copy)]
pub(super) struct AffineOutput {
    pub dimension: usize,
    pub output: usize,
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
            // A count depends only on whether its argument is NULL.
            let has_slope = |Aggregate { function, argument }: &Aggregate| {
                *function == AggregateFunction::Sum && !analysis.is_constant(&argument.0)
            };
            Expr::from(column.clone())
                .get_type(schema)
                .is_ok_and(|found| get_type_scale(&found).and(get_type_bounds(&found)).is_some())
                && filters.chain(&view.outputs).all(|other| analysis.is_constant(&other.0))
                && aggregates.iter().all(is_supported)
                && aggregates.iter().any(has_slope)
        })
    }

    /// Returns `argument` for the unscaled values 0 and 1 of this output, unless it is constant.
    /// Their difference is its slope.
    pub fn substitute_values(
        self,
        argument: &Expr,
        schema: &DFSchema,
    ) -> SqlResult<Option<[Expression; 2]>> {
        let column = build_lookup_column(self.dimension, self.output);
        let analysis = Analysis { column: &column, schema };
        if analysis.is_constant(argument) {
            return Ok(None);
        }
        let data_type = Expr::from(column.clone()).get_type(schema).map_err(convert_error)?;
        let substitute_value = |value| -> SqlResult<_> {
            let values = IntegerVector::repeat_value(Some(value), 1).to_array(&data_type)?;
            let literal = lit(ScalarValue::try_from_array(&values, 0).map_err(convert_error)?);
            let replace_part = |part: Expr| {
                Ok(match part {
                    _ if analysis.is_constant(&part) => {
                        Transformed::new(part, false, TreeNodeRecursion::Jump)
                    }
                    Expr::Column(_) => Transformed::yes(literal.clone()),
                    _ => Transformed::no(part),
                })
            };
            let replaced = argument.clone().transform_down(replace_part).map_err(convert_error)?;
            Ok(Expression(replaced.data))
        };
        Ok(Some([substitute_value(0)?, substitute_value(1)?]))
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
