//! References to common table expressions.

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast;

use super::inherited_order::limit_rows;
use super::scope::{Relation, Scope};
use super::{Binder, is_uncorrelated};
use crate::shared_plans::{count_unstable_nodes, find_root_aggregate};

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
            true => self.bind_recursive_table(table, scope)?,
            false => self.bind_table_query(&table.query, scope)?,
        };
        if table.materialized == Some(ast::CteAsMaterialized::Materialized) && !scope.is_recursive {
            relation.plan = limit_rows(relation.plan, 0, None)?;
        }
        // The planner may compute the groups of an aggregate only once.
        let is_shared = find_root_aggregate(&relation.plan).is_some()
            || !count_unstable_nodes(&relation.plan).is_empty();
        if !is_shared || !is_uncorrelated(&relation.plan) {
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

    fn rename_columns(&self, relation: &Relation, table: &ast::Cte) -> Result<Relation> {
        self.project_items_with_scales(relation.plan.clone(), relation.list_items())?
            .apply_alias(Some(&table.alias))
    }
}
