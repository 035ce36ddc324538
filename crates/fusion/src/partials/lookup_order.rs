//! The order of the lookups of a view, which must not depend on the coordinator.
//!
//! Each coordinator orders the joins by estimates from its own partitions. On 300 nodes those have about
//! 14 of 1,400 stores, so the estimates differ by a quarter, and each order would build its own view.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::Expr;
use itertools::Itertools;

use super::definition::find_key_column;
use crate::specification::{
    Expression, Lookup, Reduction, ScanSpecification, Step, build_lookup_column,
    parse_lookup_column,
};

/// Returns the equivalent of `scan` whose lookups are sorted by their key columns, those for which
/// `is_selective` holds first. [`super::definition::is_supported`] must hold, so no lookup depends on another.
///
/// A filter that follows a lookup moves behind all of them, so it meets no further row on which it could fail.
pub(super) fn sort_lookups(
    scan: &ScanSpecification,
    is_selective: impl Fn(&Lookup) -> bool,
) -> Option<ScanSpecification> {
    let (order, lookups): (Vec<_>, Vec<_>) = (scan.list_lookups().enumerate())
        .sorted_by_key(|(_, lookup)| {
            let key_column = find_key_column(lookup, &scan.table);
            let key_name = key_column.map(|index| &scan.table.columns[index].name);
            (!is_selective(lookup), key_name, lookup.dimension.table.id)
        })
        .unzip();
    let is_filter = |step: &Step| matches!(step, Step::Filter(_));
    let mut sorted = scan.clone();
    let first_index = scan.steps.iter().take_while(|step| is_filter(step)).count();
    sorted.steps.retain(is_filter);
    sorted.steps.splice(first_index..first_index, lookups.into_iter().cloned().map(Step::Lookup));
    let renumber_column = |part: Expr| {
        let column = part.try_as_col().and_then(parse_lookup_column).and_then(|(old, output)| {
            Some(build_lookup_column(order.iter().position(|&index| index == old)?, output))
        });
        Ok(column.map_or(Transformed::no(part), |column| Transformed::yes(column.into())))
    };
    let Reduction::Aggregates(aggregates) = &mut sorted.reduction else { return None };
    let arguments = aggregates.iter_mut().map(|aggregate| &mut aggregate.argument);
    let filters = sorted.steps.iter_mut().filter_map(|step| match step {
        Step::Filter(filter) => Some(filter),
        Step::Lookup(_) => None,
    });
    for Expression(expression) in filters.chain(&mut sorted.outputs).chain(arguments) {
        *expression = std::mem::take(expression).transform_up(renumber_column).ok()?.data;
    }
    Some(sorted)
}
