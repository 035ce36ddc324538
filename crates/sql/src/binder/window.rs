//! Window definitions, the window functions proper, and the window operators.

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::execution::FunctionRegistry;
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::utils::find_window_exprs;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, WindowFrame, cast, ident, lit,
};
use datafusion::sql::sqlparser::ast::{self, NamedWindowExpr, WindowType};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::call::fail_undefined_function;
use super::comparison::build_order_key;
use super::decorrelation::has_subquery;
use super::expression::build_case;
use super::grouping::{refer_to_output, replace_subexpressions};
use super::literal::evaluate_constant;
use super::naming::normalize_identifier;
use super::outer_floats::append_columns;
use super::query::build_sort_key;
use super::scope::Scope;
use super::typed::{BIGINT, DOUBLE_PRECISION, INTEGER, Typed};
use super::{Binder, fail};
use crate::functions::custom_frame::Exclusion;
use crate::tokens::{FRAME_EXCLUSIONS, is_marker};

pub(super) const WINDOWING_ERROR: SqlState = SqlState(*b"42P20");

/// The start of the name of a column of [`Binder::export_window_operand`].
const OPERAND_PREFIX: &str = "window operand";

pub(super) fn reject_windows(expression: &Expr, clause: &str) -> Result<()> {
    if !find_window_exprs([expression]).is_empty() {
        return fail(WINDOWING_ERROR, format!("window functions are not allowed in {clause}"));
    }
    Ok(())
}

impl Binder<'_> {
    /// Returns the partitioning, order and frame of `window`, without arguments, and its exclusion.
    pub(super) fn bind_window(
        &self,
        window: &WindowType,
        scope: &Scope,
    ) -> Result<(WindowFunctionParams, Exclusion)> {
        let mut specification = match window {
            WindowType::NamedWindow(name) => resolve_named_window(name, scope.windows)?,
            WindowType::WindowSpec(specification) => inherit_window(specification, scope.windows)?,
        };
        let marker = specification.order_by.pop_if(|key| find_exclusion(key).is_some());
        let exclusion = marker.as_ref().and_then(find_exclusion).unwrap_or(Exclusion::NoOthers);
        let partition_by = self
            .bind_expressions(&specification.partition_by, scope)?
            .into_iter()
            .map(build_order_key)
            .collect::<Result<_>>()?;
        let mut keys =
            self.bind_expressions(specification.order_by.iter().map(|key| &key.expr), scope)?;
        let window_frame = match &specification.window_frame {
            Some(frame) => self.bind_frame(frame, &mut keys, scope)?,
            None => WindowFrame::new((!keys.is_empty()).then_some(false)),
        };
        let keys = keys.into_iter().zip(&specification.order_by);
        let mut order_by =
            keys.map(|(value, key)| build_sort_key(value, key)).collect::<Result<Vec<_>>>()?;
        window_frame.regularize_order_bys(&mut order_by)?;
        let parameters = WindowFunctionParams {
            args: Vec::new(),
            partition_by,
            order_by,
            window_frame,
            filter: None,
            null_treatment: None,
            distinct: false,
        };
        Ok((parameters, exclusion))
    }

    pub(super) fn call_window_function(
        &self,
        name: &str,
        arguments: Vec<Typed>,
        window: WindowFunctionParams,
    ) -> Result<Typed> {
        let call = self.build_window_call(name, arguments.clone(), window.clone())?;
        // The second argument is an offset. The first and the third are values.
        Ok(call.attach_scale(arguments.iter().step_by(2), |scales| {
            let mut arguments = arguments.clone();
            for (argument, scale) in arguments.iter_mut().step_by(2).zip(scales) {
                *argument = Typed::new(scale, INTEGER);
            }
            Some(self.build_window_call(name, arguments, window).ok()?.expression)
        }))
    }

    fn build_window_call(
        &self,
        name: &str,
        mut arguments: Vec<Typed>,
        window: WindowFunctionParams,
    ) -> Result<Typed> {
        let argument_types: Vec<_> = arguments.iter().map(|argument| argument.sql_type).collect();
        let (args, sql_type) = match (name, arguments.len()) {
            ("row_number" | "rank" | "dense_rank", 0) => (Vec::new(), BIGINT),
            ("percent_rank" | "cume_dist", 0) => (Vec::new(), DOUBLE_PRECISION),
            ("ntile", 1)
                if has_subquery(&arguments[0].expression)
                    || arguments[0].expression.any_column_refs() =>
            {
                return super::build_unsupported_error("ntile with a count that is not constant");
            }
            ("ntile", 1) => {
                let count = self.require_type(arguments.remove(0), BIGINT, name)?;
                if evaluate_constant(&count).is_some_and(|count| count.is_null()) {
                    return Ok(Typed::new(lit(ScalarValue::Int32(None)), INTEGER));
                }
                (vec![count], INTEGER)
            }
            ("first_value" | "last_value", 1) | ("nth_value", 2) | ("lag" | "lead", 1..=3) => {
                let offset = (arguments.len() > 1)
                    .then(|| self.require_type(arguments.remove(1), BIGINT, name))
                    .transpose()?;
                let (mut values, sql_type) = self.unify_values(arguments, name)?;
                values.splice(1..1, offset);
                if values.get(1).is_some_and(|offset| offset.as_literal().is_none()) {
                    return super::build_unsupported_error(format_args!(
                        "{name} with an offset that is not constant"
                    ));
                }
                match values.get(1).and_then(Expr::as_literal) {
                    Some(ScalarValue::Int64(None)) => {
                        return Ok(Typed::new(
                            lit(ScalarValue::try_from(sql_type.to_arrow())?),
                            sql_type,
                        ));
                    }
                    Some(ScalarValue::Int64(Some(..=0))) if name == "nth_value" => {
                        return fail(
                            SqlState(*b"22016"),
                            "argument of nth_value must be greater than zero",
                        );
                    }
                    _ => {}
                }
                if let [value, offset, default] = &values[..]
                    && default.as_literal().is_none()
                {
                    let shift_value = |value| {
                        let arguments = vec![value, Typed::new(offset.clone(), BIGINT)];
                        self.build_window_call(name, arguments, window.clone())
                            .map(|shifted| shifted.expression)
                    };
                    let is_outside = shift_value(Typed::from_scalar(true))?.is_null();
                    let results =
                        vec![default.clone(), shift_value(Typed::new(value.clone(), sql_type))?];
                    return Ok(build_case(vec![is_outside], results, sql_type));
                }
                (values, sql_type.to_computed_type())
            }
            _ => return fail_undefined_function(name, &argument_types),
        };
        let call = WindowFunction {
            fun: self.state.udwf(name)?.into(),
            params: WindowFunctionParams { args, ..window },
        };
        let is_unsigned = matches!(name, "row_number" | "rank" | "dense_rank" | "ntile");
        Ok(Typed::new(
            if is_unsigned { cast(call.into(), sql_type.to_arrow()) } else { call.into() },
            sql_type,
        ))
    }

    /// Computes the window functions of `expressions`, and rewrites them to read the results.
    pub(super) fn plan_windows(
        &self,
        input: LogicalPlan,
        expressions: &mut [&mut Expr],
    ) -> Result<LogicalPlan> {
        let calls = find_window_exprs(expressions.iter().map(|expression| &**expression));
        let outputs: Vec<_> =
            calls.iter().map(|call| call.clone().alias(self.create_name("window"))).collect();
        let replacements: Vec<_> =
            calls.into_iter().zip(outputs.iter().map(refer_to_output)).collect();
        let mut operands = Vec::new();
        let mut extract_operand = |part: Expr| match &part {
            Expr::Alias(alias) if alias.name.starts_with(OPERAND_PREFIX) => {
                let column = ident(&alias.name);
                operands.push(part);
                Ok(Transformed::yes(column))
            }
            _ => Ok(Transformed::no(part)),
        };
        for expression in expressions.iter_mut().filter(|_| !outputs.is_empty()) {
            replace_subexpressions(expression, &replacements, |_| Ok(()))?;
            **expression = std::mem::take(*expression).transform_up(&mut extract_operand)?.data;
        }
        let plan = LogicalPlanBuilder::window_plan(input, outputs)?;
        // An operand can read an earlier one.
        operands
            .into_iter()
            .unique()
            .try_fold(plan, |plan, operand| append_columns(plan, &[operand]))
    }

    /// Makes `operand`, which has a window function, available to a subquery. Returns a condition that is
    /// always false, from which [`Self::plan_windows`] computes a column, and the reference to that column.
    pub(super) fn export_window_operand(&self, operand: Typed) -> (Expr, Typed) {
        let name = self.create_name(OPERAND_PREFIX);
        let field = Field::new(&name, operand.sql_type.to_arrow(), true);
        let reference = Expr::OuterReferenceColumn(field.into(), Column::new_unqualified(&name));
        let definition = operand.expression.alias(name).is_null().and(lit(false));
        (definition, Typed::new(reference, operand.sql_type))
    }
}

/// Returns the exclusion that the parser has read as `key`.
fn find_exclusion(key: &ast::OrderByExpr) -> Option<Exclusion> {
    let index = FRAME_EXCLUSIONS.iter().position(|clause| is_marker(&key.expr, clause))?;
    Some([Exclusion::NoOthers, Exclusion::CurrentRow, Exclusion::Group, Exclusion::Ties][index])
}

/// A definition can refer only to earlier ones.
fn resolve_named_window(
    name: &ast::Ident,
    definitions: &[ast::NamedWindowDefinition],
) -> Result<ast::WindowSpec> {
    let Some(index) = definitions
        .iter()
        .position(|definition| normalize_identifier(&definition.0) == normalize_identifier(name))
    else {
        return fail(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"));
    };
    match &definitions[index].1 {
        NamedWindowExpr::NamedWindow(other) => resolve_named_window(other, &definitions[..index]),
        NamedWindowExpr::WindowSpec(specification) => {
            inherit_window(specification, &definitions[..index])
        }
    }
}

fn inherit_window(
    specification: &ast::WindowSpec,
    definitions: &[ast::NamedWindowDefinition],
) -> Result<ast::WindowSpec> {
    let Some(name) = &specification.window_name else { return Ok(specification.clone()) };
    let mut base = resolve_named_window(name, definitions)?;
    if !specification.partition_by.is_empty()
        || base.window_frame.is_some()
        || !base.order_by.is_empty()
            && specification.order_by.iter().any(|key| find_exclusion(key).is_none())
    {
        return fail(WINDOWING_ERROR, format!("cannot override a clause of window \"{name}\""));
    }
    base.order_by.extend(specification.order_by.iter().cloned());
    Ok(ast::WindowSpec { window_frame: specification.window_frame.clone(), ..base })
}
