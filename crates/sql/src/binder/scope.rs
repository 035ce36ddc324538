//! Name resolution.

use std::cell::RefCell;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use rumordb_types::SqlState;

use super::decorrelation::find_subquery;
use super::naming::{normalize_identifier, select_by_name};
use super::typed::{SqlType, TEXT, Typed};
use super::{build_error, build_unsupported_error, fail};

/// A plan with the names by which SQL refers to its columns.
pub(super) struct Relation {
    pub(super) plan: LogicalPlan,
    pub(super) columns: Vec<ScopeColumn>,
}

#[derive(Clone)]
pub(super) struct ScopeColumn {
    pub(super) qualifier: Option<String>,
    pub(super) name: String,
    pub(super) value: Typed,
    pub(super) visibility: Visibility,
    /// Whether it is a dropped column that a view still knows. Any use of it fails.
    pub(super) is_dropped: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Visibility {
    Visible,
    /// A generated key: only its name resolves, and no wildcard includes it.
    Hidden,
    /// An input of a `USING` column: it needs its qualifier.
    Merged,
}

impl ScopeColumn {
    pub(super) fn new(name: String, value: Typed) -> Self {
        Self { qualifier: None, name, value, visibility: Visibility::Visible, is_dropped: false }
    }

    fn check_exists(&self) -> Result<&Self> {
        match self.is_dropped {
            true => fail(
                SqlState::UNDEFINED_COLUMN,
                format!("a view reads column \"{}\", which was dropped", self.name),
            ),
            false => Ok(self),
        }
    }
}

impl Relation {
    /// Returns the `(name, value)` of each column.
    pub(super) fn list_items(&self) -> Vec<(String, Typed)> {
        self.columns.iter().map(|column| (column.name.clone(), column.value.clone())).collect()
    }

    /// Makes the relation a table with the name and the column names of `alias`.
    pub(super) fn apply_alias(mut self, alias: Option<&ast::TableAlias>) -> Result<Self> {
        for column in
            self.columns.iter_mut().filter(|column| column.value.sql_type == SqlType::Unknown)
        {
            column.value.sql_type = TEXT;
        }
        let Some(alias) = alias else { return Ok(self) };
        self.columns.retain(|column| column.visibility != Visibility::Merged);
        let qualifier = normalize_identifier(&alias.name);
        let is_visible = |column: &ScopeColumn| column.visibility == Visibility::Visible;
        let (available_count, specified_count) =
            (self.columns.iter().filter(|column| is_visible(column)).count(), alias.columns.len());
        if specified_count > available_count {
            let message = format!(
                "table \"{qualifier}\" has {available_count} columns available but {specified_count} columns specified"
            );
            return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
        }
        let mut definitions = alias.columns.iter();
        for column in &mut self.columns {
            column.qualifier = Some(qualifier.clone());
            if is_visible(column)
                && let Some(definition) = definitions.next()
            {
                column.name = normalize_identifier(&definition.name);
            }
        }
        Ok(self)
    }
}

/// The names that one level of a query defines.
#[derive(Clone, Copy, Default)]
pub(super) struct Scope<'a> {
    pub(super) parent: Option<&'a Scope<'a>>,
    pub(super) columns: &'a [ScopeColumn],
    /// The fields that the expressions of `columns` refer to.
    pub(super) schema: Option<&'a DFSchemaRef>,
    pub(super) common_tables: &'a [ast::Cte],
    /// The query whose `WITH` defines `common_tables`.
    pub(super) defining_query: Option<&'a ast::Query>,
    /// Whether each of `common_tables` can refer to all of them.
    pub(super) is_recursive: bool,
    pub(super) has_grouping_sets: bool,
    /// Whether the query is a table that returns the scales of its NUMERIC columns too.
    pub(super) returns_scales: bool,
    pub(super) windows: &'a [ast::NamedWindowDefinition],
    /// The bound expressions with a subquery as an operand, if the query compares its expressions with
    /// keys. A second binding would have other internal names, and so be unequal.
    pub(super) bound_subqueries: Option<&'a RefCell<Vec<(ast::Expr, Typed)>>>,
    /// Collects those operands of the enclosing expression that affect the row count of the query.
    pub(super) row_count_operands: Option<&'a RefCell<Vec<Expr>>>,
}

impl<'a> Scope<'a> {
    /// Returns the scope in which the columns of `relation` hide those of `self`.
    pub(super) fn enter_relation(&'a self, relation: &'a Relation) -> Self {
        Self {
            parent: Some(self),
            columns: &relation.columns,
            schema: Some(relation.plan.schema()),
            ..Self::default()
        }
    }

    pub(super) fn resolve_column(&self, qualifier: Option<&str>, name: &str) -> Result<Typed> {
        for (depth, scope) in self.iter_levels().enumerate() {
            if let Some(column) = find_column(scope.columns, qualifier, name)? {
                return if depth == 0 {
                    Ok(column.value.clone())
                } else {
                    scope.build_outer_reference(column)
                };
            }
            if ["ctid", "tableoid", "xmax", "xmin"].contains(&name)
                && !scope.columns.is_empty()
                && !self.has_column_name(name)
            {
                return build_unsupported_error(format_args!("the system column {name}"));
            }
            if qualifier.is_some()
                && scope.columns.iter().any(|column| column.qualifier.as_deref() == qualifier)
            {
                return fail(
                    SqlState::UNDEFINED_COLUMN,
                    format!("column {}.{name} does not exist", qualifier.unwrap_or_default()),
                );
            }
        }
        match qualifier {
            Some(qualifier) => fail_missing_table(qualifier),
            None if self
                .iter_levels()
                .flat_map(|scope| scope.columns)
                .any(|column| column.qualifier.as_deref() == Some(name)) =>
            {
                build_unsupported_error(format_args!("the reference to the whole row of {name}"))
            }
            None => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist")),
        }
    }

    /// Returns the `(name, value)` of each column of `*` or `qualifier.*`.
    pub(super) fn expand_wildcard(&self, qualifier: Option<&str>) -> Result<Vec<(String, Typed)>> {
        let is_included = |column: &&ScopeColumn| match qualifier {
            Some(_) => {
                column.qualifier.as_deref() == qualifier && column.visibility != Visibility::Hidden
            }
            None => column.visibility == Visibility::Visible,
        };
        // Only a qualified wildcard can refer to a table of an outer query.
        let level_count = if qualifier.is_some() { usize::MAX } else { 1 };
        for (depth, scope) in self.iter_levels().take(level_count).enumerate() {
            let build_item = |column: &ScopeColumn| {
                column.check_exists()?;
                let value = match depth {
                    0 => Ok(column.value.clone()),
                    _ => scope.build_outer_reference(column),
                };
                value.map(|value| (column.name.clone(), value))
            };
            let items: Vec<_> =
                scope.columns.iter().filter(is_included).map(build_item).try_collect()?;
            if !items.is_empty() {
                return Ok(items);
            }
        }
        match qualifier {
            Some(qualifier) => fail_missing_table(qualifier),
            None => fail(SqlState::SYNTAX_ERROR, "SELECT * with no tables specified is not valid"),
        }
    }

    /// Returns the common table expression called `name`, and the scope of its definition.
    pub(super) fn find_common_table(&self, name: &str) -> Option<(&'a ast::Cte, Scope<'a>)> {
        let Some(index) = self
            .common_tables
            .iter()
            .position(|table| normalize_identifier(&table.alias.name) == name)
        else {
            return self.parent?.find_common_table(name);
        };
        let scope = Scope {
            parent: self.parent,
            common_tables: if self.is_recursive {
                self.common_tables
            } else {
                &self.common_tables[..index]
            },
            defining_query: self.defining_query,
            is_recursive: self.is_recursive,
            ..Scope::default()
        };
        Some((&self.common_tables[index], scope))
    }

    /// Returns whether a column of this query or of an outer one is called `name`.
    pub(super) fn has_column_name(&self, name: &str) -> bool {
        self.iter_levels().flat_map(|scope| scope.columns).any(|column| column.name == name)
    }

    fn iter_levels(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |scope| scope.parent)
    }

    fn build_outer_reference(&self, column: &ScopeColumn) -> Result<Typed> {
        // Only the select items that `QUALIFY` can name have such parts.
        let is_evaluated_once = |part: &Expr| {
            Ok(matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_))
                || part.is_volatile_node()
                || find_subquery(part).is_some())
        };
        if column.value.expression.exists(is_evaluated_once)? {
            return build_unsupported_error(format_args!(
                "the select item {} in a subquery",
                column.name
            ));
        }
        let refer_to_column = |expression| {
            match (expression, self.schema) {
                (Expr::Column(column), Some(schema)) => {
                    // Grouping sets can make any column NULL before a subquery reads it.
                    let field = schema
                        .qualified_field_from_column(&column)?
                        .1
                        .as_ref()
                        .clone()
                        .with_nullable(true)
                        .into();
                    Ok(Transformed::yes(Expr::OuterReferenceColumn(field, column)))
                }
                (other, _) => Ok(Transformed::no(other)),
            }
        };
        let mut value = column.value.clone();
        // A grouping returns only those scales of its keys that are columns.
        value.display_scale.take_if(|scale| scale.try_as_col().is_none());
        for expression in
            [&mut value.expression].into_iter().chain(value.display_scale.as_deref_mut())
        {
            *expression = std::mem::take(expression).transform(refer_to_column)?.data;
        }
        Ok(value)
    }
}

/// Returns the one column of `columns` that `qualifier` and `name` refer to.
pub(super) fn find_column<'c>(
    columns: &'c [ScopeColumn],
    qualifier: Option<&str>,
    name: &str,
) -> Result<Option<&'c ScopeColumn>> {
    let candidates = columns.iter().filter(|column| match qualifier {
        Some(_) => column.qualifier.as_deref() == qualifier,
        None => column.visibility != Visibility::Merged,
    });
    let candidates = select_by_name(candidates, name, |column| &column.name);
    let column = candidates.into_iter().at_most_one().map_err(|_| {
        build_error(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))
    })?;
    column.map(ScopeColumn::check_exists).transpose()
}

fn fail_missing_table<T>(qualifier: &str) -> Result<T> {
    fail(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{qualifier}\""))
}
