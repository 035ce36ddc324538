//! Subqueries that SQL evaluates once, but that a write copies into several of its queries.
//!
//! All queries of a statement read one cut. So the copies return the same rows if each of their limits and
//! order-dependent calls has a total order, and none calls a volatile function.

use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use rumordb_types::SqlError;

use super::Binder;
use super::scope::Relation;
use super::source_order::{depends_on_source_order, reads_table};
use crate::shared_plans::{has_volatile_call, is_nondeterministic};
use crate::tie_breaking::break_correlated_ties;
use crate::wrap_error;

const MARKER_KEY: &str = "is_repeated";

/// Makes each copy of `query` return the same rows, or fail. No statement can have the clause that marks it.
pub fn mark_as_repeated(query: &mut ast::Query) {
    let value = ast::Expr::value(ast::Value::Boolean(true));
    query.settings = Some(vec![ast::Setting { key: MARKER_KEY.into(), value }]);
}

/// Returns whether `node` gets its rows in an order that can differ between runs.
/// Any source but a table is read in its own order.
pub(super) fn has_unordered_input(node: &LogicalPlan) -> bool {
    reads_table(node).unwrap_or_default() && !depends_on_source_order(node).unwrap_or_default()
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
        if has_volatile_call(&relation.plan) {
            let feature = "a volatile function or a TABLESAMPLE without REPEATABLE that several parts of a write read";
            let hint = "Name the query once, in FROM or USING, or store its rows in a temporary table first.";
            return Err(wrap_error(SqlError::unsupported(feature).with_hint(hint)));
        }
        let plan = break_correlated_ties(relation.plan, has_unordered_input, self.state)?;
        Ok(Relation { plan, ..relation })
    }
}
