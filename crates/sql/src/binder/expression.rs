//! The dispatch on the syntax of an expression, and the forms that need no module of their own.

use std::cell::RefCell;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Case, Expr, Operator};
use datafusion::sql::sqlparser::ast::{
    self, CastKind, CeilFloorKind, DateTimeField, TrimWhereField,
};
use itertools::Itertools;
use rumordb_types::SqlState;

use super::comparison::find_keyword_operand;
use super::decorrelation::find_subquery;
use super::display_scale::derive_case_scale;
use super::naming::{is_default_collation, is_keyword_function, normalize_identifier};
use super::scope::Scope;
use super::set_function::reject_set_calls;
use super::typed::{BOOLEAN, SqlType, Typed};
use super::unused_operands::{affects_row_count, restore_operands};
use super::{Binder, build_unsupported_error, fail};
use crate::optimizer::measure_expansion;
use crate::shared_plans::has_volatile_call;
use crate::{check_planning_limits, wrap_error};

/// The operations that an expression can have however small its syntax is.
const MAX_UNCHECKED_SIZE: usize = 100_000;
/// The operations that a larger expression can have for each node of its syntax.
const MAX_EXPANSION_FACTOR: usize = 16;

fn has_subquery_operand(expression: &ast::Expr) -> bool {
    use ast::Expr::*;
    match expression {
        Exists { .. } | InSubquery { .. } | Subquery(_) => true,
        AllOp { right, .. } | AnyOp { right, .. } => matches!(**right, Subquery(_)),
        Function(call) => matches!(call.args, ast::FunctionArguments::Subquery(_)),
        _ => false,
    }
}

/// Also searches the subqueries of `expression`.
fn calls_volatile_function(expression: &Expr) -> bool {
    expression.exists(|part| Ok(is_volatile_part(part))).unwrap_or(true)
}

/// Returns whether `part` is itself a volatile call, or a subquery with one.
pub(super) fn is_volatile_part(part: &Expr) -> bool {
    part.is_volatile_node()
        || find_subquery(part).is_some_and(|found| has_volatile_call(&found.subquery))
}

impl Binder<'_> {
    pub(super) fn bind_expressions<'e>(
        &self,
        expressions: impl IntoIterator<Item = &'e ast::Expr>,
        scope: &Scope,
    ) -> Result<Vec<Typed>> {
        expressions.into_iter().map(|expression| self.bind_expression(expression, scope)).collect()
    }

    pub(super) fn bind_predicate(
        &self,
        expression: &ast::Expr,
        construct: &str,
        scope: &Scope,
    ) -> Result<Expr> {
        self.require_boolean(self.bind_expression(expression, scope)?, construct)
    }

    #[recursive::recursive]
    pub(super) fn bind_expression(&self, expression: &ast::Expr, scope: &Scope) -> Result<Typed> {
        check_planning_limits().map_err(wrap_error)?;
        let bound_subqueries = scope.bound_subqueries.filter(|_| has_subquery_operand(expression));
        if let Some(bound) = bound_subqueries
            && let Some((_, value)) = bound.borrow().iter().find(|pair| pair.0 == *expression)
        {
            return Ok(value.clone());
        }
        let operands = RefCell::default();
        let mut value =
            self.bind_syntax(expression, &Scope { row_count_operands: Some(&operands), ..*scope })?;
        check_expansion(expression, &value.expression)?;
        let operands = operands.into_inner();
        let may_affect_row_count =
            !operands.is_empty() || matches!(expression, ast::Expr::Function(_));
        // A subquery refers to the aggregates of its left operand as to outer columns.
        if !has_subquery_operand(expression) {
            value = restore_operands(value, operands)?;
        }
        if let Some(operands) = scope.row_count_operands
            && may_affect_row_count
            && affects_row_count(&value.expression)
        {
            operands.borrow_mut().push(value.expression.clone());
        }
        if let Some(bound) =
            bound_subqueries.filter(|_| !calls_volatile_function(&value.expression))
        {
            bound.borrow_mut().push((expression.clone(), value.clone()));
        }
        Ok(value)
    }

    fn bind_syntax(&self, expression: &ast::Expr, scope: &Scope) -> Result<Typed> {
        use ast::Expr::*;
        match expression {
            Identifier(name) if is_keyword_function(name) => {
                self.call_function(&normalize_identifier(name), Vec::new())
            }
            Identifier(name) => scope.resolve_column(None, &normalize_identifier(name)),
            CompoundIdentifier(names) => {
                match &names.iter().map(normalize_identifier).collect_vec()[..] {
                    [.., qualifier, name] => scope.resolve_column(Some(qualifier), name),
                    _ => build_unsupported_error(expression),
                }
            }
            Nested(inner) => self.bind_expression(inner, scope),
            Value(literal) => self.bind_literal(expression, &literal.value),
            // Unlike in a cast, CHAR without a length does not mean CHAR(1) here.
            TypedString(ast::TypedString {
                data_type: ast::DataType::Char(None) | ast::DataType::Character(None),
                value,
                ..
            }) => self.convert_value(
                self.bind_expression(&Value(value.clone()), scope)?,
                SqlType::PaddedText,
            ),
            TypedString(literal) => {
                self.bind_cast(&Value(literal.value.clone()), &literal.data_type, scope)
            }
            Cast {
                kind: CastKind::Cast | CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => self.bind_cast(expr, data_type, scope),
            Cast { kind: CastKind::TryCast, expr, data_type, format: None } => {
                self.bind_try_cast(expr, data_type, scope)
            }
            Interval(interval) => self.bind_interval(interval, scope),
            Array(array) => self.build_array(self.bind_expressions(&array.elem, scope)?),
            CompoundFieldAccess { root, access_chain } => {
                self.bind_access(root, access_chain, scope)
            }
            UnaryOp { op, expr } => self.bind_unary_operator(*op, expr, scope),
            BinaryOp { left, op, right } => self.bind_binary_operator(left, op, right, scope),
            Case { operand, conditions, else_result, .. } => {
                self.bind_case(operand.as_deref(), conditions, else_result.as_deref(), scope)
            }
            Function(call) => self.bind_call(call, scope),
            Subquery(query) => self.bind_scalar_subquery(query, scope),
            Collate { expr, collation } if is_default_collation(collation) => {
                self.bind_expression(expr, scope)
            }
            Collate { collation, .. } => {
                build_unsupported_error(format_args!("collation {collation}"))
            }
            _ => match self.bind_test(expression, scope)? {
                Some(predicate) => Ok(Typed::new(predicate, BOOLEAN)),
                None => self.bind_keyword_call(expression, scope),
            },
        }
    }

    /// Binds `expression` if it is a predicate with a syntax of its own.
    fn bind_test(&self, expression: &ast::Expr, scope: &Scope) -> Result<Option<Expr>> {
        use ast::Expr::*;
        let negate_if =
            |is_negated: &bool, predicate: Expr| if *is_negated { !predicate } else { predicate };
        let bind_operand = |operand| self.bind_predicate(operand, "IS", scope);
        let test_fields = |operand, test: fn(Expr) -> Expr| {
            let fields =
                self.bind_row(operand, scope)?.into_iter().map(|field| test(field.expression));
            Result::<_>::Ok(
                fields.reduce(Expr::and).unwrap_or_else(|| datafusion::logical_expr::lit(true)),
            )
        };
        Ok(Some(match expression {
            IsNull(operand) => test_fields(operand, Expr::is_null)?,
            IsNotNull(operand) => test_fields(operand, Expr::is_not_null)?,
            IsTrue(operand) => bind_operand(operand)?.is_true(),
            IsNotTrue(operand) => bind_operand(operand)?.is_not_true(),
            IsFalse(operand) => bind_operand(operand)?.is_false(),
            IsNotFalse(operand) => bind_operand(operand)?.is_not_false(),
            IsUnknown(operand) => bind_operand(operand)?.is_null(),
            IsNotUnknown(operand) => bind_operand(operand)?.is_not_null(),
            IsDistinctFrom(left, right) => {
                self.bind_comparison(left, Operator::IsDistinctFrom, right, scope)?
            }
            IsNotDistinctFrom(left, right) => {
                self.bind_comparison(left, Operator::IsNotDistinctFrom, right, scope)?
            }
            Between { expr, negated, low, high } => {
                negate_if(negated, self.bind_between(expr, low, high, scope)?)
            }
            InList { expr, list, negated } => {
                negate_if(negated, self.bind_in_list(expr, list, scope)?)
            }
            InSubquery { expr, subquery, negated } => {
                self.bind_in_subquery(expr, subquery, *negated, scope)?
            }
            Exists { subquery, negated } => self.bind_exists(subquery, *negated, scope)?,
            AnyOp { left, compare_op, right, .. } => {
                self.bind_quantified(left, compare_op, right, false, scope)?
            }
            AllOp { left, compare_op, right } => {
                self.bind_quantified(left, compare_op, right, true, scope)?
            }
            Like { negated, any, expr, pattern, escape_char: None }
            | ILike { negated, any, expr, pattern, escape_char: None }
                if let Some(patterns) =
                    if *any { Some(&**pattern) } else { find_keyword_operand(pattern, "all") } =>
            {
                let operator = match (matches!(expression, ILike { .. }), negated) {
                    (false, false) => ast::BinaryOperator::PGLikeMatch,
                    (false, true) => ast::BinaryOperator::PGNotLikeMatch,
                    (true, false) => ast::BinaryOperator::PGILikeMatch,
                    (true, true) => ast::BinaryOperator::PGNotILikeMatch,
                };
                self.bind_quantified(expr, &operator, patterns, !any, scope)?
            }
            Like { negated, any: false, expr, pattern, escape_char }
            | ILike { negated, any: false, expr, pattern, escape_char } => {
                let mut pattern = self.bind_expression(pattern, scope)?;
                if let Some(escape) = escape_char {
                    pattern = self.call_function(
                        "like_escape",
                        vec![pattern, self.bind_expression(escape, scope)?],
                    )?;
                }
                let is_case_insensitive = matches!(expression, ILike { .. });
                negate_if(
                    negated,
                    self.build_like(
                        self.bind_expression(expr, scope)?,
                        pattern,
                        is_case_insensitive,
                    )?,
                )
            }
            SimilarTo { negated, expr, pattern, escape_char } => {
                let arguments = self.bind_expressions(
                    [&**pattern].into_iter().chain(escape_char.as_deref()),
                    scope,
                )?;
                let (text, regex) = (
                    self.bind_expression(expr, scope)?,
                    self.call_function("similar_to_escape", arguments)?,
                );
                negate_if(negated, self.match_regex(text, Operator::RegexMatch, regex)?)
            }
            _ => return Ok(None),
        }))
    }

    /// Binds a call whose arguments are separated by keywords.
    fn bind_keyword_call(&self, expression: &ast::Expr, scope: &Scope) -> Result<Typed> {
        use ast::Expr::*;
        let first_position = ast::Expr::value(ast::Value::Number("1".into(), false));
        let (name, arguments): (_, Vec<Option<&ast::Expr>>) = match expression {
            Extract { field, expr, .. } => {
                return self.bind_extraction("extract", field, expr, scope);
            }
            AtTimeZone { timestamp, time_zone } => {
                ("timezone", vec![Some(time_zone), Some(timestamp)])
            }
            Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                ("ceil", vec![Some(expr)])
            }
            Floor { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                ("floor", vec![Some(expr)])
            }
            Position { expr, r#in } => ("strpos", vec![Some(r#in), Some(expr)]),
            Substring { expr, substring_from, substring_for, shorthand, .. } => (
                if *shorthand { "substr" } else { "substring" },
                vec![
                    Some(expr),
                    substring_from.as_deref().or(Some(&first_position)),
                    substring_for.as_deref(),
                ],
            ),
            Overlay { expr, overlay_what, overlay_from, overlay_for } => (
                "overlay",
                vec![Some(expr), Some(overlay_what), Some(overlay_from), overlay_for.as_deref()],
            ),
            Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    _ => "btrim",
                };
                (
                    name,
                    [Some(&**expr), trim_what.as_deref()]
                        .into_iter()
                        .chain(trim_characters.iter().flatten().map(Some))
                        .collect(),
                )
            }
            _ => return build_unsupported_error(format_args!("the expression {expression}")),
        };
        self.call_function(name, self.bind_expressions(arguments.into_iter().flatten(), scope)?)
    }

    /// Returns the condition of each branch. A volatile `operand` must be evaluated once, so it is
    /// returned with the value of each branch instead.
    fn bind_case_conditions(
        &self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        scope: &Scope,
    ) -> Result<(Option<Expr>, Vec<Expr>)> {
        let conditions = branches.iter().map(|branch| &branch.condition);
        let Some(operand) = operand else {
            return Ok((
                None,
                conditions
                    .map(|condition| self.bind_predicate(condition, "CASE/WHEN", scope))
                    .try_collect()?,
            ));
        };
        let fields = self.bind_row(operand, scope)?;
        if let [value] = &fields[..]
            && value.expression.is_volatile()
        {
            let (key, candidates) = self.build_comparable_keys(
                value.clone(),
                Operator::Eq,
                self.bind_expressions(conditions, scope)?,
            )?;
            return Ok((Some(key), candidates));
        }
        check_repetition(&fields, branches.len())?;
        let compare_with = |condition| {
            self.compare_rows(fields.clone(), Operator::Eq, self.bind_row(condition, scope)?)
        };
        Ok((None, conditions.map(compare_with).try_collect()?))
    }

    fn bind_case(
        &self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        default: Option<&ast::Expr>,
        scope: &Scope,
    ) -> Result<Typed> {
        let (operand, conditions) = self.bind_case_conditions(operand, branches, scope)?;
        let results = self
            .bind_expressions(branches.iter().map(|branch| &branch.result).chain(default), scope)?;
        // The default comes first in the choice of the type.
        let (default_count, mut candidates) = (usize::from(default.is_some()), results.clone());
        candidates.rotate_right(default_count);
        let (mut values, sql_type) = self.unify_values(candidates, "CASE")?;
        values.rotate_left(default_count);
        let sql_type = if default.is_some() { sql_type } else { sql_type.to_computed_type() };
        let mut case = build_case(conditions.clone(), values, sql_type)
            .attach_scale(&results, |scales| Some(derive_case_scale(conditions, scales)));
        for expression in
            [&mut case.expression].into_iter().chain(case.display_scale.as_deref_mut())
        {
            if let (Some(operand), Expr::Case(case)) = (&operand, expression) {
                case.expr = Some(operand.clone().into());
            }
        }
        case.display_scale.take_if(|scale| scale.is_volatile());
        reject_set_calls(&case.expression, "CASE")?;
        Ok(case)
    }
}

/// `nullif`, `BETWEEN` and others repeat their operands, so their nesting grows exponentially.
fn check_expansion(syntax: &ast::Expr, bound: &Expr) -> Result<()> {
    use ast::BinaryOperator::{And, Or};
    if matches!(syntax, ast::Expr::Nested(_) | ast::Expr::BinaryOp { op: And | Or, .. }) {
        return Ok(());
    }
    // The elements of an array literal are one node of the syntax tree.
    let (bound_size, mut syntax_size) = (measure_expansion(bound, &|_| 1), 0);
    if bound_size <= MAX_UNCHECKED_SIZE {
        return Ok(());
    }
    let _ = ast::visit_expressions(syntax, |_| {
        syntax_size += 1;
        ControlFlow::<()>::Continue(())
    });
    if bound_size <= MAX_EXPANSION_FACTOR * syntax_size {
        return Ok(());
    }
    fail_expansion()
}

/// Fails if `copy_count` copies of `operands` would be too large. A literal counts by its size.
pub(super) fn check_repetition(operands: &[Typed], copy_count: usize) -> Result<()> {
    let mut size = 0;
    for operand in operands {
        operand.expression.apply(|part| {
            size += 1 + part.as_literal().map_or(0, |value| value.size() / 1024);
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    if size <= MAX_EXPANSION_FACTOR || size * copy_count.saturating_sub(1) <= MAX_UNCHECKED_SIZE {
        return Ok(());
    }
    fail_expansion()
}

/// Fails before an expression is built that would repeat an operation `operation_count` times.
pub(super) fn check_operation_count(operation_count: usize) -> Result<()> {
    if operation_count <= MAX_UNCHECKED_SIZE { Ok(()) } else { fail_expansion() }
}

fn fail_expansion() -> Result<()> {
    let message = format!("an expression expands to more than {MAX_UNCHECKED_SIZE} operations");
    fail(SqlState::STATEMENT_TOO_COMPLEX, message)
}

/// Returns the first of `results` whose condition holds. A result beyond them is the default.
pub(super) fn build_case(conditions: Vec<Expr>, results: Vec<Expr>, sql_type: SqlType) -> Typed {
    let mut results = results.into_iter().map(Box::new);
    let branches = conditions.into_iter().map(Box::new).zip(results.by_ref()).collect();
    Typed::new(Expr::Case(Case::new(None, branches, results.next())), sql_type)
}
