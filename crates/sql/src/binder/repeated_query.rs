//! Subqueries that SQL evaluates once, but that a write copies into several of its queries.
//!
//! All queries of a statement read one cut. So the copies return the same rows if each of their limits and
//! order-dependent calls has a total order, and none calls a volatile function.

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use rumordb_types::SqlError;

use super::Binder;
use super::scope::Relation;
use super::set_function::is_series_scan;
use super::source_order::{depends_on_iteration_order, depends_on_source_order, reads_table};
use crate::shared_plans::{has_volatile_call, is_nondeterministic};
use crate::tie_breaking::break_correlated_ties;
use crate::{is_fence, wrap_error};

const MARKER_KEY: &str = "is_repeated";

/// Makes each copy of `query` return the same rows, or fail. No statement can have the clause that marks it.
pub fn mark_as_repeated(query: &mut ast::Query) {
    let value = ast::Expr::value(ast::Value::Boolean(true));
    query.settings = Some(vec![ast::Setting { key: MARKER_KEY.into(), value }]);
}

/// Returns whether `node` gets its rows in an order that can differ between runs.
/// Any source but a table is read in its own order.
pub(super) fn has_unordered_input(node: &LogicalPlan) -> bool {
    reads_table(node).unwrap_or_default()
        && !depends_on_source_order(node).unwrap_or_default()
        && !depends_on_iteration_order(node)
}

/// Returns whether `node` takes the first rows of a table together with a recursion or an ordered source.
/// Those of the table have no order, and a sort by their values would lose the order of the others.
fn limits_partly_ordered_rows(node: &LogicalPlan) -> Result<bool> {
    let scans_table = |part: &LogicalPlan| {
        let LogicalPlan::TableScan(scan) = part else { return Ok(false) };
        Ok(!is_series_scan(part) && !source_as_provider(&scan.source)?.is::<CteWorkTable>())
    };
    Ok(matches!(node, LogicalPlan::Limit(limit) if limit.fetch.is_some() && !is_fence(node))
        && (depends_on_iteration_order(node) || depends_on_source_order(node)?)
        && node.exists(scans_table)?)
}

impl Binder<'_> {
    /// Returns `relation`, that of `query`, with the orders that [`mark_as_repeated`] requires.
    pub(super) fn stabilize_repeated_query(
        &self,
        query: &ast::Query,
        relation: Relation,
    ) -> Result<Relation> {
        let is_marked =
            query.settings.iter().flatten().any(|setting| setting.key.value == MARKER_KEY);
        if !is_marked || !is_nondeterministic(&relation.plan) {
            return Ok(relation);
        }
        let cause = if has_volatile_call(&relation.plan) {
            Some("a volatile function or a TABLESAMPLE without REPEATABLE")
        } else {
            relation
                .plan
                .exists(limits_partly_ordered_rows)?
                .then_some("a LIMIT without ORDER BY above a table with a recursion, unnest, VALUES or a series")
        };
        if let Some(cause) = cause {
            let error =
                SqlError::unsupported(format_args!("{cause} that several parts of a write read"));
            let hint = "Name the query once, in FROM or USING, or store its rows in a temporary table first.";
            return Err(wrap_error(error.with_hint(hint)));
        }
        let plan = break_correlated_ties(relation.plan, has_unordered_input, self.state)?;
        Ok(Relation { plan, ..relation })
    }
}
