//! Computes equal aggregates once, such as those of two references to a common table expression.
//!
//! This runs after the optimizer, which has moved conditions into each copy. Copies whose conditions
//! now differ stay separate, because each is then cheaper than the whole.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};

use super::RewriteContext;
use super::fingerprint::{Fingerprint, ValueNumbering};
use super::group_reduction::count_leaf_rows;

/// Replaces the equal aggregates of `plan` by readers of one [`crate::shared_plan::SharedPlan`].
pub(super) fn share_common_aggregates(
    plan: LogicalPlan,
    context: &RewriteContext,
) -> Result<LogicalPlan> {
    let mut aggregate_count = 0;
    if !plan.exists(|node| {
        aggregate_count += usize::from(matches!(node, LogicalPlan::Aggregate(_)));
        Ok(aggregate_count > 1)
    })? {
        return Ok(plan);
    }
    let mut sharing = Sharing {
        context,
        numbering: ValueNumbering::default(),
        copies: HashMap::new(),
        readers: HashMap::new(),
    };
    plan.apply(|node| {
        let Some(fingerprint) = sharing.identify_aggregate(node) else {
            return Ok(TreeNodeRecursion::Continue);
        };
        let copies = sharing.copies.entry(fingerprint.relation).or_default();
        copies.push((node.clone(), fingerprint.columns));
        Ok(if copies.len() > 1 { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    })?;
    sharing.copies.retain(|_, copies| {
        copies.sort_by_key(|(_, columns)| std::cmp::Reverse(columns.len()));
        let widest = copies[0].1.clone();
        copies.retain(|(_, columns)| columns.iter().all(|column| widest.contains(column)));
        copies.len() > 1
            && count_leaf_rows(&copies[0].0, context)
                >= context.environment.thresholds.rows_per_thread
    });
    if sharing.copies.is_empty() { Ok(plan) } else { Ok(sharing.replace_copies(plan)?.data) }
}

struct Sharing<'a> {
    context: &'a RewriteContext<'a>,
    numbering: ValueNumbering,
    /// By relation number: the aggregates, each with its column numbers. The first has all columns.
    copies: HashMap<usize, Vec<(LogicalPlan, Vec<usize>)>>,
    readers: HashMap<usize, Arc<LogicalPlan>>,
}

impl Sharing<'_> {
    fn identify_aggregate(&mut self, node: &LogicalPlan) -> Option<Fingerprint> {
        matches!(node, LogicalPlan::Aggregate(_))
            .then(|| self.numbering.compute_fingerprint(node))?
    }

    #[recursive::recursive]
    fn replace_copies(&mut self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let found = self.identify_aggregate(&node).and_then(|Fingerprint { relation, columns }| {
            let (widest, shared_columns) = self.copies.get(&relation)?.first()?;
            let find_index = |column| shared_columns.iter().position(|shared| shared == column);
            Some((
                relation,
                widest.clone(),
                columns.iter().map(find_index).collect::<Option<Vec<_>>>()?,
            ))
        });
        let Some((relation, widest, indices)) = found else {
            return node.map_children(|input| self.replace_copies(input));
        };
        if !self.readers.contains_key(&relation) {
            let widest = widest.map_children(|input| self.replace_copies(input))?.data;
            let reader = self.context.share_plan(self.context.rewrite_joins(widest)?)?;
            self.readers.insert(relation, Arc::new(reader));
        }
        let reader = self.readers[&relation].clone();
        let columns =
            indices.into_iter().zip(node.schema().iter()).map(|(index, (qualifier, field))| {
                Expr::from(reader.schema().qualified_field(index))
                    .alias_qualified(qualifier.cloned(), field.name())
            });
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(
            columns.collect(),
            reader,
        )?)))
    }
}
