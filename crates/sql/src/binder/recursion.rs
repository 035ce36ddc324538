//! `WITH RECURSIVE`.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{Result, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};
use itertools::Itertools;
use rumordb_types::schema::MAX_NUMERIC_PRECISION;
use rumordb_types::{ColumnType, SqlState};

use super::coercion::find_common_type;
use super::common_table::count_references;
use super::query::open_query_scope;
use super::scope::{Relation, Scope};
use super::typed::{SqlType, TEXT, Typed};
use super::{Binder, build_unsupported_error, fail};

const INVALID_RECURSION: SqlState = SqlState(*b"42P19");

/// A common table expression whose definition is being bound.
pub(super) struct OpenDefinition {
    /// Identifies the definition, and is never dereferenced.
    table: *const ast::Cte,
    /// Present while the recursive term is being bound.
    work_table: Option<WorkTable>,
    reference_count: usize,
}

/// The rows of the previous iteration.
#[derive(Clone)]
struct WorkTable {
    name: String,
    columns: Vec<(String, SqlType)>,
}

impl Binder<'_> {
    /// Binds a reference to `table`, which `scope` lets refer to itself.
    pub(super) fn bind_recursive_table(&self, table: &ast::Cte, scope: &Scope) -> Result<Relation> {
        let mut definitions = self.open_definitions.borrow_mut();
        if let Some(definition) =
            definitions.iter_mut().find(|open| std::ptr::eq(open.table, table))
        {
            definition.reference_count += 1;
            return match &definition.work_table {
                // One reference is bound again for each use of a `WITH` query that contains it.
                Some(work_table)
                    if definition.reference_count == 1
                        || count_references(table, &table.query) == 1 =>
                {
                    self.scan_work_table(work_table)
                }
                _ => {
                    let name = &table.alias.name;
                    let message = format!(
                        "recursive reference to query \"{name}\" must appear once, in the last term of a UNION"
                    );
                    fail(INVALID_RECURSION, message)
                }
            };
        }
        definitions.push(OpenDefinition { table, work_table: None, reference_count: 0 });
        drop(definitions);
        let relation = match self.bind_recursive_union(&table.query, scope)? {
            Some(relation) => relation,
            None => self.bind_query(&table.query, scope)?,
        };
        self.open_definitions.borrow_mut().pop();
        Ok(relation)
    }

    /// Returns `None` unless `query` is a union whose right term refers to the innermost definition.
    #[recursive::recursive]
    fn bind_recursive_union(&self, query: &ast::Query, scope: &Scope) -> Result<Option<Relation>> {
        if query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some() {
            return Ok(None);
        }
        let scope = &open_query_scope(query, scope, scope.returns_scales)?;
        let (left, set_quantifier, right) = match &*query.body {
            SetExpr::Query(inner) => return self.bind_recursive_union(inner, scope),
            SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } => {
                (left, set_quantifier, right)
            }
            _ => return Ok(None),
        };
        let initial = self.bind_query_body(left, scope)?.apply_alias(None)?;
        let columns = initial
            .columns
            .iter()
            .map(|column| (column.name.clone(), widen_type(column.value.sql_type)));
        let mut work_table =
            WorkTable { name: self.create_name("work"), columns: columns.collect() };
        let shared_table_count = self.shared_tables.borrow().len();
        let recursive = loop {
            let Some(recursive) = self.bind_recursive_term(right, &work_table, scope)? else {
                return Ok(None);
            };
            if !adapt_numeric_types(&mut work_table, &recursive)? {
                break recursive;
            }
            // These can have read the work table with its former types.
            self.shared_tables.borrow_mut().truncate(shared_table_count);
        };
        let is_distinct = *set_quantifier != SetQuantifier::All;
        if is_distinct && work_table.columns.iter().any(|column| column.1.needs_comparison_key()) {
            return build_unsupported_error(
                "an interval, or a character without a length, in a recursive UNION without ALL",
            );
        }
        let [initial, recursive] = [initial, recursive].map(|term| {
            let items = term.columns.into_iter().zip(&work_table.columns).map(
                |(column, (name, sql_type))| {
                    Ok((name.clone(), self.convert_value(column.value, *sql_type)?))
                },
            );
            self.project_items(term.plan, items.collect::<Result<_>>()?)
        });
        let builder = LogicalPlanBuilder::new(initial?.plan);
        let plan =
            builder.to_recursive_query(work_table.name.clone(), recursive?.plan, is_distinct)?;
        self.name_columns(plan.build()?, &work_table).map(Some)
    }

    /// Returns `None` if `term` does not read `work_table`.
    fn bind_recursive_term(
        &self,
        term: &SetExpr,
        work_table: &WorkTable,
        scope: &Scope,
    ) -> Result<Option<Relation>> {
        let replace_work_table = |work_table| {
            let mut definitions = self.open_definitions.borrow_mut();
            let definition = definitions.last_mut().expect("the definition is open");
            definition.work_table = work_table;
            std::mem::take(&mut definition.reference_count)
        };
        replace_work_table(Some(work_table.clone()));
        let relation = self.bind_query_body(term, scope)?;
        Ok((replace_work_table(None) > 0).then_some(relation))
    }

    fn scan_work_table(&self, table: &WorkTable) -> Result<Relation> {
        let fields = table
            .columns
            .iter()
            .enumerate()
            .map(|(index, column)| Field::new(index.to_string(), column.1.to_arrow(), true));
        let provider = CteWorkTable::new(&table.name, Arc::new(Schema::new(fields.collect_vec())));
        let name = TableReference::bare(table.name.as_str());
        let scan = LogicalPlanBuilder::scan(name, provider_as_source(Arc::new(provider)), None)?;
        self.name_columns(scan.build()?, table)
    }

    fn name_columns(&self, plan: LogicalPlan, table: &WorkTable) -> Result<Relation> {
        let columns = plan.schema().columns().into_iter().zip(&table.columns);
        let items = columns.map(|(column, (name, sql_type))| {
            (name.clone(), Typed::new(Expr::Column(column), *sql_type))
        });
        self.project_items(plan, items.collect())
    }
}

/// Gives a NUMERIC all digits, because its values can grow in each iteration.
fn widen_type(sql_type: SqlType) -> SqlType {
    match sql_type.to_computed_type() {
        SqlType::Numeric { scale, is_uniform, .. } => {
            SqlType::Numeric { precision: MAX_NUMERIC_PRECISION, scale, is_uniform }
        }
        other => other,
    }
}

/// Checks that the rows of `term` fit `table`, and makes each NUMERIC column whose scale grows a
/// rounded one. Returns whether a type has changed.
fn adapt_numeric_types(table: &mut WorkTable, term: &Relation) -> Result<bool> {
    if table.columns.len() != term.columns.len() {
        return fail(
            SqlState::SYNTAX_ERROR,
            "each UNION query must have the same number of columns",
        );
    }
    let mut has_changed = false;
    for ((name, initial_type), column) in table.columns.iter_mut().zip(&term.columns) {
        match find_common_type(*initial_type, column.value.sql_type) {
            Some(common) if common == *initial_type => {}
            // The character types convert to each other, so the first one is the common type.
            Some(TEXT)
                if matches!(
                    initial_type,
                    SqlType::PaddedText | SqlType::Scalar(ColumnType::Varchar { .. })
                ) => {}
            Some(common)
                if common.to_arrow().is_decimal() && initial_type.to_arrow().is_decimal() =>
            {
                let keeps_scale = common.to_arrow() == initial_type.to_arrow();
                *initial_type = if keeps_scale { common } else { SqlType::RoundedNumeric };
                has_changed = true;
            }
            _ => {
                let message = format!(
                    "recursive query column \"{name}\" has type {initial_type} in the non-recursive term but type {} in the recursive term",
                    column.value.sql_type
                );
                return fail(SqlState::DATATYPE_MISMATCH, message);
            }
        }
    }
    Ok(has_changed)
}
