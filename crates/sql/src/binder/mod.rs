//! The binder turns a syntax tree into a logical plan by PostgreSQL's rules for names and types.
//!
//! It resolves every name and inserts every cast itself, so DataFusion's own coercion has nothing
//! left to decide. Each computed column gets an internal name that is unique in the statement.
//! Syntax and functions that the binder does not know are refused, never passed through.

pub(crate) mod aggregate_call;
mod array;
mod asof_join;
mod call;
mod catalog;
mod coercion;
mod common_table;
mod comparison;
mod correlated_recursion;
mod decorrelation;
mod display_scale;
mod domain;
mod expression;
mod from_clause;
mod function_call;
mod group_keys;
mod grouping;
mod guard_condition;
mod inherited_order;
mod json;
mod key_subquery;
mod lateral_filters;
mod limit;
mod literal;
pub(crate) mod long_array;
mod lower_bound;
pub(crate) mod naming;
mod operator;
mod outer_floats;
mod outer_join;
mod qualify;
mod query;
mod recursion;
mod regex_call;
pub(crate) mod repeated_query;
mod row_bound;
mod row_identity;
mod scope;
mod select;
pub(crate) mod set_function;
mod set_operation;
mod source_order;
pub(crate) mod sql_function;
mod subquery;
mod subquery_guards;
mod temporal_call;
mod tiny_floats;
mod transient_types;
mod typed;
mod unused_operands;
mod volatile_keys;
mod window;
mod window_frame;

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::fmt::Display;

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DataFusionError, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast;
use rumordb_types::schema::UNCONSTRAINED_NUMERIC_SCALE;
use rumordb_types::{ColumnType, SqlError, SqlState};

pub(crate) use self::aggregate_call::sort_string_aggregate;
use self::catalog::get_result_oid;
pub(crate) use self::decorrelation::{find_subquery, is_uncorrelated, needs_join};
pub(crate) use self::domain::{list_identifying_columns, list_outer_columns};
pub(crate) use self::grouping::list_grouped_columns;
pub use self::query::{set_query_time, set_query_zone};
pub(crate) use self::row_identity::is_identity_window;
use self::scope::{Relation, Scope, ScopeColumn};
use self::typed::{SqlType, Typed};
pub(crate) use self::window_frame::build_framed_call;
use crate::optimizer::divide_expanding_chains;
use crate::sql_type::QUOTIENT_COLUMN_TYPE;
use crate::{PlannedQuery, ResultColumn, TableResolver, TimeZone, wrap_error};

/// Bounds the size of a plan, which nested common table expressions can grow exponentially.
const MAX_RELATION_COUNT: usize = 1000;
const MAX_EXPRESSION_SIZE: usize = 10_000;

/// The state of binding one statement.
pub(crate) struct Binder<'a> {
    state: &'a SessionState,
    resolver: &'a dyn TableResolver,
    /// That of the session, or of the enclosing materialized view.
    time_zone: Cell<TimeZone>,
    /// The text of the time at which the enclosing subquery is computed, in place of the session's.
    fixed_time: RefCell<Option<String>>,
    /// Present while parameter types are being inferred.
    parameter_types: Option<RefCell<Vec<Option<u32>>>>,
    used_qualifiers: RefCell<HashSet<String>>,
    /// The primary key of each scanned table.
    primary_keys: RefCell<Vec<Vec<Column>>>,
    /// The recursive common table expressions around the current query, outermost first.
    open_definitions: RefCell<Vec<recursion::OpenDefinition>>,
    instant_literals: RefCell<HashSet<String>>,
    /// Whether the current expression is in the body or a default of a function in the language SQL.
    is_in_function: Cell<bool>,
    shared_tables: RefCell<Vec<common_table::SharedTable>>,
    outer_aggregates: RefCell<Vec<grouping::OuterAggregate>>,
    /// Whether the scale of an operand was unknown, so that subqueries must return theirs.
    needs_scales: Cell<bool>,
    /// Whether they do, because this is the second binding of the statement.
    returns_scales: bool,
    name_count: Cell<usize>,
    relation_count: Cell<usize>,
}

impl<'a> Binder<'a> {
    pub(crate) fn new(
        state: &'a SessionState,
        resolver: &'a dyn TableResolver,
        parameter_types: Option<Vec<Option<u32>>>,
    ) -> Self {
        Self {
            state,
            resolver,
            time_zone: resolver.get_time_zone().into(),
            fixed_time: RefCell::default(),
            parameter_types: parameter_types.map(RefCell::new),
            used_qualifiers: RefCell::default(),
            primary_keys: RefCell::default(),
            open_definitions: RefCell::default(),
            instant_literals: RefCell::default(),
            is_in_function: Cell::default(),
            shared_tables: RefCell::default(),
            outer_aggregates: RefCell::default(),
            needs_scales: Cell::default(),
            returns_scales: false,
            name_count: Cell::default(),
            relation_count: Cell::default(),
        }
    }

    pub(crate) fn bind_statement(&self, query: &ast::Query) -> Result<PlannedQuery> {
        let result = self.plan_statement(query);
        if !self.needs_scales.get() || self.parameter_types.is_some() {
            return result;
        }
        let binder = Self { returns_scales: true, ..Self::new(self.state, self.resolver, None) };
        binder.plan_statement(query).or(result)
    }

    fn plan_statement(&self, query: &ast::Query) -> Result<PlannedQuery> {
        let result = self.bind_query(query, &Scope::default())?;
        let type_oids: Vec<_> =
            result.columns.iter().map(|column| get_result_oid(column.value.sql_type)).collect();
        let Relation { plan, columns } = self.apply_output_functions(result)?;
        let describe_column =
            |(ScopeColumn { name, value: Typed { sql_type, .. }, .. }, type_oid)| ResultColumn {
                name,
                column_type: sql_type.find_element_type().unwrap_or(sql_type).to_column_type(),
                type_oid,
                is_untyped: sql_type == SqlType::Unknown,
                is_zero_based: matches!(sql_type, SqlType::ZeroBasedArray(_)),
                storage_type: match sql_type {
                    SqlType::PaddedText => None,
                    SqlType::RoundedNumeric => Some(QUOTIENT_COLUMN_TYPE),
                    SqlType::Numeric { scale, .. } if scale > UNCONSTRAINED_NUMERIC_SCALE => {
                        Some(QUOTIENT_COLUMN_TYPE)
                    }
                    SqlType::Numeric { .. } => Some(ColumnType::UnconstrainedNumeric),
                    SqlType::Array(element_type) => element_type.find_array_type(),
                    _ if sql_type.find_element_type().is_some() => None,
                    _ => Some(sql_type.to_column_type()),
                },
            };
        Ok(PlannedQuery {
            plan: divide_expanding_chains(self.decorrelate_in_source_order(plan)?)?,
            columns: columns.into_iter().zip(type_oids).map(describe_column).collect(),
            instant_literals: self.instant_literals.take(),
        })
    }

    pub(crate) fn into_parameter_types(self) -> Vec<Option<u32>> {
        self.parameter_types.unwrap_or_default().into_inner()
    }

    /// Returns a field name that starts with `prefix` and that no other field has.
    fn create_name(&self, prefix: &str) -> String {
        self.name_count.update(|count| count + 1);
        format!("{prefix}#{}", self.name_count.get())
    }

    fn count_relation(&self) -> Result<()> {
        self.relation_count.update(|count| count + 1);
        if self.relation_count.get() > MAX_RELATION_COUNT {
            let message =
                format!("the query reads more than {MAX_RELATION_COUNT} tables and subqueries");
            return fail(SqlState::STATEMENT_TOO_COMPLEX, message);
        }
        Ok(())
    }

    /// Returns the relation that computes each `(name, value)` of `items` from `input`.
    fn project_items(&self, input: LogicalPlan, items: Vec<(String, Typed)>) -> Result<Relation> {
        let (mut expressions, mut columns) = (Vec::new(), Vec::new());
        for (name, Typed { expression, sql_type, .. }) in items {
            let field_name = self.create_name(&name);
            expressions.push(expression.alias(&field_name));
            columns.push(ScopeColumn::new(
                name,
                Typed::new(Expr::Column(Column::new_unqualified(field_name)), sql_type),
            ));
        }
        Ok(Relation {
            plan: LogicalPlanBuilder::new(input).project(expressions)?.build()?,
            columns,
        })
    }
}

fn exceeds_size(expression: &Expr, max_node_count: usize) -> bool {
    let mut node_counts = 0..max_node_count;
    expression.exists(|_| Ok(node_counts.next().is_none())).unwrap_or(true)
}

fn check_expression_size(expression: &Expr) -> Result<()> {
    if !exceeds_size(expression, MAX_EXPRESSION_SIZE) {
        return Ok(());
    }
    let message = format!("an expression expands to more than {MAX_EXPRESSION_SIZE} operations");
    fail(SqlState::STATEMENT_TOO_COMPLEX, message)
}

fn fail<T>(state: SqlState, message: impl Into<String>) -> Result<T> {
    Err(build_error(state, message))
}

fn build_error(state: SqlState, message: impl Into<String>) -> DataFusionError {
    wrap_error(SqlError::new(state, message))
}

fn build_unsupported_error<T>(feature: impl Display) -> Result<T> {
    Err(wrap_error(SqlError::unsupported(format_args!("{:.200}", feature.to_string()))))
}
