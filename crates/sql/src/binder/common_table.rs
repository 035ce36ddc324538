//! References to common table expressions.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;

use super::inherited_order::limit_rows;
use super::naming::normalize_identifier;
use super::repeated_query::has_unordered_input;
use super::scope::{Relation, Scope};
use super::{Binder, build_unsupported_error, is_uncorrelated};
use crate::has_volatile_expression;
use crate::shared_plans::{count_unstable_nodes, find_root_aggregate};
use crate::tie_breaking::break_correlated_ties;

/// A definition whose references get equal plans, by which [`crate::shared_plans`] finds them.
pub(super) struct SharedTable {
    /// Identifies the definition, and is never dereferenced.
    address: *const ast::Cte,
    definition: ast::Cte,
    relation: Relation,
    relation_count: usize,
}

impl Binder<'_> {
    pub(super) fn bind_common_table(&self, table: &ast::Cte, scope: &Scope) -> Result<Relation> {
        let is_match = |shared: &&SharedTable| {
            std::ptr::eq(shared.address, table) && shared.definition == *table
        };
        if let Some(shared) = self.shared_tables.borrow().iter().find(is_match) {
            self.relation_count.update(|count| count + shared.relation_count);
            return self.rename_columns(&shared.relation, table);
        }
        let initial_count = self.relation_count.get();
        let mut relation = match scope.is_recursive {
            true => self
                .stabilize_repeated_query(&table.query, self.bind_recursive_table(table, scope)?)?,
            false => self.bind_table_query(&table.query, scope)?,
        };
        if table.materialized == Some(ast::CteAsMaterialized::Materialized) && !scope.is_recursive {
            relation.plan = limit_rows(relation.plan, 0, None)?;
        }
        let is_unstable = !count_unstable_nodes(&relation.plan).is_empty();
        // The planner may compute the groups of an aggregate only once.
        let is_shared = is_unstable || find_root_aggregate(&relation.plan).is_some();
        if !is_shared || !is_uncorrelated(&relation.plan) {
            if is_unstable && has_several_references(table, scope) {
                relation.plan = self.stabilize_correlated_table(relation.plan, table)?;
            }
            return relation.apply_alias(Some(&table.alias));
        }
        let reference = self.rename_columns(&relation, table);
        let (definition, relation_count) =
            (table.clone(), self.relation_count.get() - initial_count);
        self.shared_tables.borrow_mut().push(SharedTable {
            address: table,
            definition,
            relation,
            relation_count,
        });
        reference
    }

    /// Makes `plan`, that of a correlated `table`, return the same rows for each reference. It cannot
    /// run only once, because each reference gets its own domain.
    fn stabilize_correlated_table(
        &self,
        plan: LogicalPlan,
        table: &ast::Cte,
    ) -> Result<LogicalPlan> {
        // The operators of a shared definition run once, and must stay equal to their other copies.
        let shared_tables = self.shared_tables.borrow();
        let shared_plans = shared_tables.iter().map(|shared| &shared.relation.plan);
        let shared_nodes: HashMap<_, _> = shared_plans.flat_map(count_unstable_nodes).collect();
        let is_volatile = |node| has_volatile_expression(node) && !shared_nodes.contains_key(node);
        if count_unstable_nodes(&plan).keys().any(is_volatile) {
            let name = &table.alias.name;
            return build_unsupported_error(format_args!(
                "a second reference to the correlated and volatile WITH query {name}"
            ));
        }
        let needs_order =
            |node: &LogicalPlan| !shared_nodes.contains_key(node) && has_unordered_input(node);
        break_correlated_ties(plan, needs_order, self.state)
    }

    fn rename_columns(&self, relation: &Relation, table: &ast::Cte) -> Result<Relation> {
        self.project_items_with_scales(relation.plan.clone(), relation.list_items())?
            .apply_alias(Some(&table.alias))
    }
}

/// Returns whether `node` names a common table expression of `scope`.
pub(super) fn reads_common_table(node: &impl ast::Visit, scope: &Scope) -> bool {
    let search = ast::visit_relations(node, |name| match &name.0[..] {
        [ast::ObjectNamePart::Identifier(name)]
            if scope.find_common_table(&normalize_identifier(name)).is_some() =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// Returns whether the name of `table`, whose definition has `scope`, occurs twice outside that definition.
fn has_several_references(table: &ast::Cte, scope: &Scope) -> bool {
    scope.defining_query.is_some_and(|query| {
        count_references(table, query) > count_references(table, &table.query) + 1
    })
}

/// Returns how many table names in `query` equal that of `table`.
pub(super) fn count_references(table: &ast::Cte, query: &ast::Query) -> usize {
    let (table_name, mut count) = (normalize_identifier(&table.alias.name), 0);
    let _ = ast::visit_relations(query, |name| {
        if let [ast::ObjectNamePart::Identifier(name)] = &name.0[..] {
            count += usize::from(normalize_identifier(name) == table_name);
        }
        ControlFlow::<()>::Continue(())
    });
    count
}
