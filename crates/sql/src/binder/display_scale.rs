//! The scale of a NUMERIC value, which decides its text and the digits of its quotients and roots.
//!
//! A value has its own scale in PostgreSQL, and that of its column here. Where the two can differ,
//! the binder derives an expression for PostgreSQL's scale from the operands. If an operand's scale
//! is unknown, the statement is bound again with the scales as further columns of its subqueries.
//! A scale that stays unknown counts as that of the value without trailing zeros. What is derived
//! from it is an *estimate*, for which a conversion to text is refused.

use arrow::datatypes::{DataType, i256};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::core::expr_fn::greatest;
use datafusion::functions_aggregate::expr_fn::max;
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, lit, when};
use itertools::Itertools;
use rumordb_types::SqlError;

use super::expression::build_case;
use super::group_keys::Grouping;
use super::literal::evaluate_constant;
use super::operator::fold_constant;
use super::scope::{Relation, ScopeColumn};
use super::typed::{INTEGER, SqlType, TEXT, Typed};
use super::{Binder, exceeds_size};
use crate::functions::decimal::find_decimal_size;
use crate::functions::internal::InternalFunction;
use crate::sql_type::ROUNDED_NUMERIC_SCALE;
use crate::{build_arithmetic, wrap_error};

/// The scale of a quotient repeats its operands, so the size doubles with each nested division.
const MAX_SCALE_EXPRESSION_SIZE: usize = 1000;
/// Up to this scale, an operand cannot raise the scale of a quotient below 1e16.
const MAX_NEGLIGIBLE_SCALE: i8 = 4;
/// The functions whose last arguments are the scales of as many operands.
const SCALED_FUNCTIONS: [InternalFunction; 4] = [
    InternalFunction::Quotient,
    InternalFunction::QuotientScale,
    InternalFunction::NumericFunction,
    InternalFunction::NumericFunctionScale,
];

impl Typed {
    pub(super) fn has_exact_scale(&self) -> bool {
        self.expression.as_literal().is_some_and(ScalarValue::is_null)
            || match self.sql_type.has_variable_scale() {
                true => self.display_scale.is_some() && !self.is_scale_estimated,
                false => self.sql_type.is_exact_number(),
            }
    }

    /// Returns the scale that PostgreSQL gives this exact number, or 0 if it is unknown.
    pub(super) fn estimate_scale(&self) -> Expr {
        if self.sql_type.has_variable_scale() {
            return self.display_scale.as_deref().cloned().unwrap_or_else(|| lit(0));
        }
        lit(find_decimal_size(&self.sql_type.to_arrow()).map_or(0, |size| i32::from(size.1)))
    }

    /// Returns the scale that PostgreSQL gives this exact number, if it is known.
    fn find_display_scale(&self) -> Option<Expr> {
        self.has_exact_scale().then(|| self.estimate_scale())
    }

    /// Records the result of `derive_scale` for the scales of `operands`, if the type of this value
    /// does not tell its scale.
    pub(super) fn attach_scale<'a>(
        mut self,
        operands: impl IntoIterator<Item = &'a Self>,
        derive_scale: impl FnOnce(Vec<Expr>) -> Option<Expr>,
    ) -> Self {
        if self.sql_type.has_variable_scale() {
            let operands = Vec::from_iter(operands);
            let scales = operands.iter().map(|operand| operand.estimate_scale()).collect();
            self.display_scale = derive_scale(scales)
                .filter(|scale| !exceeds_size(scale, MAX_SCALE_EXPRESSION_SIZE))
                .filter(|scale| !scale.is_volatile())
                .map(Box::new);
            self.is_scale_estimated = !operands.into_iter().all(Self::has_exact_scale);
        }
        self
    }

    /// Gives this value the scale of `source`.
    pub(super) fn copy_scale(self, source: &Self) -> Self {
        self.attach_scale([source], |mut scales| scales.pop())
    }

    /// Records the scale of this value, which is computed from the `source` values of other rows.
    /// `select_scale` computes it from theirs, unless that is constant.
    pub(super) fn select_scale(
        self,
        source: &Self,
        select_scale: impl FnOnce(Expr) -> Result<Expr>,
    ) -> Self {
        self.attach_scale([source], |mut scales| {
            let scale = scales.pop()?;
            evaluate_constant(&scale).map(lit).or_else(|| {
                let scale = when(source.expression.clone().is_not_null(), scale).end();
                scale.and_then(select_scale).ok()
            })
        })
    }

    /// Returns this NUMERIC without its trailing zeros.
    pub(super) fn trim_scale(self) -> Self {
        let scale =
            InternalFunction::MinScale.build_call(vec![self.expression.clone()], &DataType::Int32);
        Self::new(self.expression, self.sql_type.to_numeric_type(false))
            .attach_scale([], |_| scale.ok())
    }

    /// Returns whether a division needs the scale of each value, instead of that of the type.
    pub(super) fn needs_scaled_division(&self) -> bool {
        self.sql_type.has_variable_scale()
            && find_decimal_size(&self.sql_type.to_arrow())
                .is_none_or(|(_, scale)| scale > MAX_NEGLIGIBLE_SCALE)
    }
}

/// Returns the scale of `left operator right`, whose operands have `scales`.
pub(super) fn derive_arithmetic_scale(
    left: &Typed,
    operator: Operator,
    right: &Typed,
    scales: Vec<Expr>,
) -> Option<Expr> {
    match operator {
        Operator::Multiply => scales.into_iter().reduce(std::ops::Add::add),
        Operator::Divide => {
            let operands = [left, right].map(|operand| operand.expression.clone());
            let arguments = operands.into_iter().chain(scales).collect();
            InternalFunction::QuotientScale.build_call(arguments, &DataType::Int32).ok()
        }
        _ => Some(greatest(scales)),
    }
}

/// Returns the first of `scales` whose condition holds.
pub(super) fn derive_case_scale(conditions: Vec<Expr>, scales: Vec<Expr>) -> Expr {
    match scales.iter().all_equal_value() {
        Ok(scale @ Expr::Literal(..)) => scale.clone(),
        _ => build_case(conditions, scales, INTEGER).expression,
    }
}

/// Returns the `scale` of the `value` that `aggregate`, a minimum or a maximum, selects. The scale
/// is added to the last digits of each value, which keeps the order of values with up to 42 places.
pub(super) fn derive_extreme_scale(
    value: &Expr,
    scale: Expr,
    aggregate: impl Fn(Vec<Expr>) -> Result<Expr>,
) -> Result<Expr> {
    let unit = lit(ScalarValue::Decimal256(Some(i256::ONE), 76, ROUNDED_NUMERIC_SCALE));
    let offset = build_arithmetic(scale, Operator::Multiply, unit.clone());
    let sum = aggregate(vec![build_arithmetic(value.clone(), Operator::Plus, offset)])?;
    let offset = build_arithmetic(sum, Operator::Minus, aggregate(vec![value.clone()])?);
    let scale = build_arithmetic(offset, Operator::Divide, unit);
    InternalFunction::Cast.build_call(vec![scale], &DataType::Int32)
}

/// Appends the derived scales of `items` to them, and returns for each the index of its item and
/// whether it is an estimate.
pub(super) fn add_scale_items(
    items: &mut Vec<(String, Typed)>,
    grouping: &Grouping,
) -> Result<Vec<(usize, bool)>> {
    let mut sources = Vec::new();
    for (index, (_, value)) in items.clone().into_iter().enumerate() {
        let is_unknown = |scale: &Expr| value.is_scale_estimated && *scale == lit(0);
        if let Some(mut scale) = value.display_scale.filter(|scale| !is_unknown(scale)) {
            aggregate_key_scales(&mut scale, grouping, true)?;
            sources.push((index, value.is_scale_estimated));
            items.push((String::new(), Typed::new(*scale, INTEGER)));
        }
    }
    Ok(sources)
}

/// Removes the `columns` after `visible_count`. Those of [`add_scale_items`] become the scales of
/// their `sources`.
pub(super) fn attach_scale_columns(
    columns: &mut Vec<ScopeColumn>,
    visible_count: usize,
    sources: Vec<(usize, bool)>,
) {
    for ((index, is_estimated), scale) in sources.into_iter().zip(columns.split_off(visible_count))
    {
        columns[index].value.display_scale = Some(scale.value.expression.into());
        columns[index].value.is_scale_estimated = is_estimated;
    }
}

/// The scale of a group key reads ungrouped columns. Replaces it by the highest of its group in
/// the scales that `expression` passes to functions, or everywhere if `is_scale`.
#[recursive::recursive]
pub(super) fn aggregate_key_scales(
    expression: &mut Expr,
    grouping: &Grouping,
    is_scale: bool,
) -> Result<()> {
    let keys = grouping.iter().flatten();
    let key_scales = keys.clone().filter_map(|key| key.display_scale.as_deref());
    let key_scales = key_scales.filter(|scale| scale.any_column_refs()).collect_vec();
    if key_scales.is_empty() {
        return Ok(());
    }
    let replace_part = |mut part: Expr| {
        let argument_count =
            SCALED_FUNCTIONS.iter().find_map(|function| Some(function.match_call(&part)?.len()));
        if matches!(part, Expr::AggregateFunction(_))
            || keys.clone().any(|key| key.expression == part)
        {
            return Ok(Transformed::new(part, false, TreeNodeRecursion::Jump));
        } else if is_scale && key_scales.contains(&&part) {
            part = max(part);
        } else if let (Expr::ScalarFunction(call), Some(count)) = (&mut part, argument_count) {
            for (index, argument) in call.args.iter_mut().enumerate() {
                aggregate_key_scales(argument, grouping, index >= count.div_ceil(2))?;
            }
        } else {
            return Ok(Transformed::no(part));
        }
        Ok(Transformed::new(part, true, TreeNodeRecursion::Jump))
    };
    *expression = std::mem::take(expression).transform_down(replace_part)?.data;
    Ok(())
}

impl Binder<'_> {
    /// Like [`Self::project_items`], and the plan also returns the derived scales of `items`.
    pub(super) fn project_items_with_scales(
        &self,
        input: LogicalPlan,
        mut items: Vec<(String, Typed)>,
    ) -> Result<Relation> {
        let visible_count = items.len();
        let sources = add_scale_items(&mut items, &Grouping::new())?;
        let mut relation = self.project_items(input, items)?;
        attach_scale_columns(&mut relation.columns, visible_count, sources);
        Ok(relation)
    }

    /// Calls one of [`SCALED_FUNCTIONS`] for the value and one for its scale. Both get `arguments`,
    /// then `operands`, and then the scales of those.
    pub(super) fn call_scaled_function(
        &self,
        [value_function, scale_function]: [InternalFunction; 2],
        mut arguments: Vec<Expr>,
        operands: &[Typed],
    ) -> Result<Typed> {
        arguments.extend(operands.iter().map(|operand| operand.expression.clone()));
        for operand in operands {
            if operand.sql_type == SqlType::RoundedNumeric && !operand.has_exact_scale() {
                self.needs_scales.set(true);
            }
            let scale = operand.estimate_scale();
            let constant = operand.expression.as_literal().and_then(|_| evaluate_constant(&scale));
            arguments.push(constant.map_or(scale, lit));
        }
        let sql_type = SqlType::RoundedNumeric;
        let value = value_function.build_call(arguments.clone(), &sql_type.to_arrow())?;
        Ok(Typed::new(fold_constant(value), sql_type).attach_scale(operands, |_| {
            scale_function.build_call(arguments, &DataType::Int32).ok()
        }))
    }

    pub(super) fn require_display_scale(&self, value: &Typed) -> Result<Expr> {
        // A parameter has no scale until it has a value.
        let is_describing = self.parameter_types.is_some() || self.resolver.is_describing();
        value.find_display_scale().or(is_describing.then(|| lit(0))).ok_or_else(|| {
            self.needs_scales.set(true);
            let error = SqlError::unsupported("the text of a numeric whose scale varies by row");
            wrap_error(error.with_hint(
                "Choose the digits with round(value, digits), trim_scale(value) or to_char.",
            ))
        })
    }

    /// Returns the text of `value`, a NUMERIC with a variable scale.
    pub(super) fn format_numeric(&self, value: Typed) -> Result<Expr> {
        let scale = self.require_display_scale(&value)?;
        InternalFunction::FormatNumeric.build_call(vec![value.expression, scale], &TEXT.to_arrow())
    }
}
