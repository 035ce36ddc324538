//! PostgreSQL's dialect of `sqlparser`, with bounds on the parser's time and on the depth of its trees.
//!
//! The parser backtracks, which takes exponential time for some nested text, and discards the errors
//! of failed alternatives. It consults its dialect at every step, so the dialect ends it by unwinding.

use std::any::TypeId;
use std::cell::Cell;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use datafusion::sql::sqlparser::ast::{Expr, UnaryOperator, Visit, Visitor};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use rumordb_sql::check_planning_limits;
use rumordb_types::{SqlError, SqlResult, SqlState};

use crate::limits::{MAX_EXPRESSION_DEPTH, MAX_NESTING_DEPTH, check_complexity};

/// Without backtracking a token takes under 10 steps.
const MAX_STEPS_PER_TOKEN: usize = 100;
/// The steps that a statement may take however short it is.
const BASE_STEP_COUNT: usize = 1_000_000;
const STEPS_PER_CHECK: usize = 256;
/// The whole left operand of a chain of operators is measured once for this many of them.
const OPERATORS_PER_MEASUREMENT: usize = 8;
/// The depth of a tree beyond its operators: parentheses, calls and the like.
const MAX_OPERAND_DEPTH: usize = 4 * MAX_NESTING_DEPTH;

/// Runs `parse` with a dialect that ends it at a limit, or when the statement is cancelled.
pub(super) fn run_bounded_parser<T>(
    token_count: usize,
    parse: impl FnOnce(&dyn Dialect) -> SqlResult<T>,
) -> SqlResult<T> {
    let max_step_count = BASE_STEP_COUNT + MAX_STEPS_PER_TOKEN * token_count;
    let dialect = BoundedDialect { step_count: Cell::new(0), max_step_count };
    catch_unwind(AssertUnwindSafe(|| parse(&dialect))).unwrap_or_else(|payload| {
        Err(*payload.downcast::<SqlError>().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

#[derive(Debug)]
struct BoundedDialect {
    step_count: Cell<usize>,
    max_step_count: usize,
}

impl BoundedDialect {
    fn count_step(&self) -> SqlResult<()> {
        self.step_count.update(|count| count + 1);
        if !self.step_count.get().is_multiple_of(STEPS_PER_CHECK) {
            return Ok(());
        }
        if self.step_count.get() > self.max_step_count {
            let message =
                format!("statement exceeds the limit of {} parser steps", self.max_step_count);
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
                .with_hint("Its deeply nested part may have a syntax error."));
        }
        check_planning_limits()
    }
}

/// Unlike a panic, this runs no panic hook.
fn unwind_on_error(result: SqlResult<()>) {
    if let Err(error) = result {
        resume_unwind(Box::new(error));
    }
}

macro_rules! delegate_methods {
    ($($name:ident($($parameter:ident: $parameter_type:ty),*) -> $result_type:ty;)*) => {
        $(fn $name(&self, $($parameter: $parameter_type),*) -> $result_type {
            unwind_on_error(self.count_step());
            PostgreSqlDialect {}.$name($($parameter),*)
        })*
    };
}

impl Dialect for BoundedDialect {
    fn dialect(&self) -> TypeId {
        TypeId::of::<PostgreSqlDialect>()
    }

    /// The parser ranks `^` above a sign, and PostgreSQL below it.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        unwind_on_error(self.count_step());
        let op = match parser.peek_token_ref().token {
            Token::Minus => UnaryOperator::Minus,
            Token::Plus => UnaryOperator::Plus,
            _ => return None,
        };
        parser.advance_token();
        let operand = parser.parse_subexpr(self.prec_value(Precedence::Caret));
        Some(operand.map(|operand| Expr::UnaryOp { op, expr: operand.into() }))
    }

    /// The parser extends `left` in a loop, which its recursion limit does not count.
    fn parse_infix(&self, _: &mut Parser, left: &Expr, _: u8) -> Option<Result<Expr, ParserError>> {
        let mut depth = measure_depth(left, true);
        if depth.is_multiple_of(OPERATORS_PER_MEASUREMENT) {
            depth = measure_depth(left, false);
            unwind_on_error(check_planning_limits());
        }
        let operator_count = depth.saturating_sub(MAX_OPERAND_DEPTH);
        unwind_on_error(check_complexity(
            operator_count,
            MAX_EXPRESSION_DEPTH,
            "operators in one expression",
        ));
        None
    }

    /// The parser would take the first word of these clauses for the alias of the last select item.
    fn is_column_alias(&self, keyword: &Keyword, parser: &mut Parser) -> bool {
        !matches!(keyword, Keyword::FOR | Keyword::ON | Keyword::WINDOW)
            && PostgreSqlDialect {}.is_column_alias(keyword, parser)
    }

    // These must be all methods that `PostgreSqlDialect` overrides.
    delegate_methods! {
        identifier_quote_style(identifier: &str) -> Option<char>;
        is_delimited_identifier_start(character: char) -> bool;
        is_identifier_start(character: char) -> bool;
        is_identifier_part(character: char) -> bool;
        supports_unicode_string_literal() -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        is_table_alias(keyword: &Keyword, parser: &mut Parser) -> bool;
        is_custom_operator_part(character: char) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        supports_filter_during_aggregation() -> bool;
        supports_group_by_expr() -> bool;
        supports_alter_user_as_alter_role() -> bool;
        prec_value(precedence: Precedence) -> u8;
        allow_extract_custom() -> bool;
        allow_extract_single_quotes() -> bool;
        supports_create_index_with_clause() -> bool;
        supports_explain_with_utility_options() -> bool;
        supports_listen_notify() -> bool;
        supports_exclude_constraint() -> bool;
        supports_factorial_operator() -> bool;
        supports_bitwise_shift_operators() -> bool;
        supports_comment_on() -> bool;
        supports_load_extension() -> bool;
        supports_named_fn_args_with_colon_operator() -> bool;
        supports_named_fn_args_with_expr_name() -> bool;
        supports_empty_projections() -> bool;
        supports_nested_comments() -> bool;
        supports_string_escape_constant() -> bool;
        supports_numeric_literal_underscores() -> bool;
        supports_array_typedef_with_brackets() -> bool;
        supports_geometric_types() -> bool;
        supports_order_by_using_operator() -> bool;
        supports_set_names() -> bool;
        supports_alter_column_type_using() -> bool;
        supports_left_associative_joins_without_parens() -> bool;
        supports_notnull_operator() -> bool;
        supports_interval_options() -> bool;
        supports_insert_table_alias() -> bool;
        supports_create_table_like_parenthesized() -> bool;
        supports_select_wildcard_with_alias() -> bool;
        supports_comma_separated_trim() -> bool;
        supports_xml_expressions() -> bool;
        supports_aliased_function_args() -> bool;
        supports_comment_optimizer_hint() -> bool;
    }
}

/// Returns the depth of the deepest leaf of `expression`, or of the first if `stops_at_first_leaf`.
fn measure_depth(expression: &Expr, stops_at_first_leaf: bool) -> usize {
    let mut visitor = DepthVisitor { stops_at_first_leaf, depth: 0, max_depth: 0 };
    let _ = expression.visit(&mut visitor);
    visitor.max_depth
}

struct DepthVisitor {
    stops_at_first_leaf: bool,
    depth: usize,
    max_depth: usize,
}

impl Visitor for DepthVisitor {
    type Break = ();

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth += 1;
        self.max_depth = self.max_depth.max(self.depth);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth -= 1;
        if self.stops_at_first_leaf { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
