//! DataFusion's optimizers, with guards against the rewrites that change results.

mod column_selection;
mod expansion;
mod fences;
mod filter_pushdown;
mod join_conditions;
mod presorted_lists;
mod required_order;
mod unique_keys;
mod volatile_calls;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;

pub use self::column_selection::PushDownColumnSelection;
pub(crate) use self::expansion::{divide_expanding_chains, measure_expansion};
use self::fences::RemoveUnusedFences;
pub(crate) use self::fences::build_barrier;
pub use self::fences::{BARRIER_MARKER, FENCE_MARKER, is_barrier, is_fence};
pub(crate) use self::filter_pushdown::partition_at_fence;
use self::presorted_lists::RemovePresortedKeys;
pub use self::presorted_lists::remove_presorted_keys;
use self::required_order::RestoreRequiredOrder;
use self::unique_keys::HideUniqueKeys;
pub use self::unique_keys::hide_unique_keys;
use self::volatile_calls::ProjectVolatileCalls;
pub use self::volatile_calls::has_volatile_expression;
use crate::dependencies::{DEPENDENT_RULES, RepairDependencies};
use crate::equal_literals::keep_distinct_parts;
use crate::functions::result_size::limit_folded_constants;
use crate::window_order::RestoreWindowOrder;
use crate::{check_planning_limits, wrap_error};

type Rule = Arc<dyn OptimizerRule + Send + Sync>;
pub(crate) type Rewrite<'a> = dyn Fn(LogicalPlan) -> Result<Transformed<LogicalPlan>> + 'a;

pub(crate) fn list_optimizer_rules() -> Vec<Rule> {
    let guard_rule = |rule: Rule| -> Rule {
        let apply_guarded = match rule.name() {
            "common_sub_expression_eliminate" => keep_distinct_parts,
            "eliminate_limit" | "push_down_limit" => fences::preserve_fence,
            "extract_equijoin_predicate" => join_conditions::extract_join_keys,
            "push_down_filter" => filter_pushdown::push_down_filter,
            _ => |plan, apply_rule: &Rewrite| apply_rule(plan),
        };
        Arc::new(GuardedRule { rule, apply_guarded })
    };
    let mut rules: Vec<Rule> = vec![Arc::new(ProjectVolatileCalls)];
    for rule in Optimizer::new().rules {
        if DEPENDENT_RULES.contains(&rule.name()) {
            rules.push(Arc::new(RepairDependencies));
        }
        rules.push(guard_rule(rule.clone()));
        if rule.name() == "push_down_filter" {
            rules.push(Arc::new(RemoveUnusedFences));
        }
    }
    rules
}

/// Returns the rules for plans without stored tables. `aggregate_statistics` leaves columns in its
/// result that it has not computed, on which later rules fail.
pub(crate) fn list_physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| rule.name() != "aggregate_statistics");
    for rule in rules.iter_mut().filter(|rule| rule.name() == "ProjectionPushdown") {
        *rule = Arc::new(PushDownColumnSelection);
    }
    let index = rules.iter().position(|rule| rule.name() == "EnsureRequirements");
    rules.insert(index.expect("DataFusion has that rule"), Arc::new(HideUniqueKeys));
    rules.push(Arc::new(RestoreWindowOrder));
    rules.push(Arc::new(RestoreRequiredOrder));
    rules.push(Arc::new(RemovePresortedKeys));
    rules
}

/// Splits the conjunction `predicate` into the conditions that satisfy `is_selected` and the others.
fn partition_conditions(
    predicate: Option<Expr>,
    is_selected: impl FnMut(&Expr) -> bool,
) -> (Option<Expr>, Option<Expr>) {
    let (selected, others): (Vec<_>, Vec<_>) =
        predicate.into_iter().flat_map(split_conjunction_owned).partition(is_selected);
    (conjunction(selected), conjunction(others))
}

pub(crate) fn add_filter(input: LogicalPlan, predicate: Option<Expr>) -> Result<LogicalPlan> {
    match predicate {
        Some(predicate) => Filter::try_new(predicate, Arc::new(input)).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

#[derive(Debug)]
struct GuardedRule {
    rule: Rule,
    apply_guarded: fn(LogicalPlan, &Rewrite) -> Result<Transformed<LogicalPlan>>,
}

impl OptimizerRule for GuardedRule {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        check_planning_limits().map_err(wrap_error)?;
        limit_folded_constants(|| {
            (self.apply_guarded)(plan, &|plan| self.rule.rewrite(plan, config))
        })
    }
}
