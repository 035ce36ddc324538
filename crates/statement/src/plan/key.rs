//! The table of a statement, and the `SELECT` of one of its rows by the full primary key.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, Expr, SelectItem, SelectItemQualifiedWildcardKind, TableFactor, Visit,
};
use rumordb_catalog::CatalogTable;
use rumordb_types::{SqlError, SqlResult};

use super::{ColumnProjection, KeyPredicate, Operand};
use crate::parser::syntax;
use crate::plan::NameScope;
use crate::values::find_visible_column;

/// The table of a statement, with the name that qualifies its columns there.
#[derive(Clone)]
pub struct TableScope {
    pub table: Arc<CatalogTable>,
    pub alias: String,
}

impl TableScope {
    /// Resolves the table called `name`, which the statement may have given an `alias`.
    pub fn resolve_name(
        name_scope: &NameScope,
        name: &ast::ObjectName,
        alias: Option<&ast::Ident>,
    ) -> SqlResult<Self> {
        let table = name_scope.get_table(&syntax::get_table_name(name)?)?;
        let alias = alias.map_or_else(|| table.sql_name.name.clone(), syntax::normalize_identifier);
        Ok(Self { table, alias })
    }

    /// Resolves a `FROM` clause that must consist of one stored table.
    pub fn resolve_from_clause(
        name_scope: &NameScope,
        from: &[ast::TableWithJoins],
    ) -> SqlResult<Self> {
        match from {
            [ast::TableWithJoins { relation, joins }]
                if let TableFactor::Table { name, alias, args: None, sample: None, .. } =
                    relation
                    && joins.is_empty()
                    && alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
            {
                Self::resolve_name(name_scope, name, alias.as_ref().map(|alias| &alias.name))
            }
            _ => Err(SqlError::unsupported("a target other than one table")),
        }
    }

    /// Returns the `FROM` clause that consists of this table.
    pub fn build_from_clause(&self) -> SqlResult<Vec<ast::TableWithJoins>> {
        let name = syntax::quote_relation_name(&self.table.sql_name);
        syntax::parse_from_clause(&format!("{name} AS {}", syntax::quote_name(&self.alias)))
    }

    /// Returns the index of the column of this table that `expression` consists of.
    pub fn match_column(&self, expression: &Expr) -> Option<usize> {
        let (qualifier, name) = syntax::match_column_reference(expression)?;
        let is_in_scope = qualifier.is_none_or(|qualifier| qualifier == self.alias);
        find_visible_column(&self.table.schema, &name).ok().filter(|_| is_in_scope)
    }

    /// Returns whether `expression` has a name that may refer to a column outside the primary key.
    /// Inside a subquery such a name may also belong to another table.
    pub fn may_read_row(&self, expression: &Expr) -> bool {
        let is_value_column = |column| !self.table.schema.primary_key.contains(&column);
        syntax::contains_expression(expression, |part| {
            self.match_column(part).is_some_and(is_value_column)
        }) || self.has_row_wildcard(expression)
    }

    /// Returns whether a subquery in `expression` selects `table.*` of this table.
    pub fn has_row_wildcard(&self, expression: &Expr) -> bool {
        expression.visit(&mut WildcardSearch(&self.alias)).is_break()
    }
}

/// Stops at `table.*` in a select list, for the name of a table.
struct WildcardSearch<'a>(&'a str);

impl ast::Visitor for WildcardSearch<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        let is_wildcard = |item: &SelectItem| {
            matches!(item, SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _)
                if syntax::normalize_object_name(name).last().is_some_and(|name| name == self.0))
        };
        match select.projection.iter().any(is_wildcard) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}

/// `SELECT columns FROM table WHERE key`.
pub struct KeyLookup {
    pub table: Arc<CatalogTable>,
    pub key: KeyPredicate,
    pub projection: ColumnProjection,
}

impl KeyLookup {
    /// Returns the lookup that `query` is equivalent to, if there is one.
    pub fn match_query(query: &ast::Query, name_scope: &NameScope) -> Option<Self> {
        let ast::SetExpr::Select(select) = syntax::match_plain_body(query)? else { return None };
        let scope = TableScope::resolve_from_clause(name_scope, &select.from).ok()?;
        let key =
            KeyPredicate::match_selection(&scope, select.selection.as_ref()?, &[], |value, _| {
                Operand::match_expression(value)
            });
        let key = key.filter(KeyPredicate::is_single_key)?;
        let projection = ColumnProjection::match_items(&scope, &select.projection)?;
        // Comparing with a query of only these three clauses excludes all others.
        let (items, from) = (select.projection.clone(), select.from.clone());
        let plain_query = syntax::build_select(items, from, select.selection.clone()).ok()?;
        let is_plain = matches!(plain_query, ast::Statement::Query(plain) if *plain == *query);
        is_plain.then_some(Self { table: scope.table, key, projection })
    }
}
