//! The optimized plans of the query shapes that repeat.
//!
//! The *shape* of a bound plan is that plan with a placeholder for each literal that a filter compares
//! with a column. The optimizer cannot see the value of a placeholder, so the optimized shape, the
//! *template*, is correct for all values. A query puts its own into the template, and then takes the
//! cost-based steps of planning, which do see them.
//!
//! Each statement is still bound and authorized. So its privileges, its settings and its version of
//! the catalog reach the cache only through its plan, which is the key.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Volatility};
use quick_cache::sync::Cache;
use rumordb_types::TableSchema;

use crate::QuerySettings;
use crate::stored_table::find_table_schema;

const CAPACITY: usize = 128;
/// A shape with more operators, parts of expressions and columns is not cached, which bounds the memory.
const MAX_SHAPE_SIZE: usize = 600;
/// The bytes of a literal that count as one part.
const BYTES_PER_PART: usize = 256;
/// Some rewrites before the optimizer depend on statistics, so a template is made again after this time.
const TEMPLATE_LIFETIME: Duration = Duration::from_secs(60);
/// Making a template costs a second optimization, so a shape must first have occurred this often.
const MIN_USE_COUNT: usize = 2;

/// A bound plan without the literals of its filters, and all else that its optimization depends on.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Shape {
    pub plan: LogicalPlan,
    /// Scans compare equal whatever table they read, and timestamps whatever their time zone.
    tables: Vec<Arc<TableSchema>>,
    literal_types: Vec<DataType>,
    settings: QuerySettings,
}

#[derive(Clone)]
enum Entry {
    /// The number of uses so far.
    Counted(usize),
    /// The template, or `None` if the values lead to a better plan, and the time of its making.
    Optimized(Option<Arc<LogicalPlan>>, Instant),
}

/// The templates of one node.
pub(crate) struct PlanCache(Cache<Shape, Entry>);

impl PlanCache {
    pub fn new() -> Self {
        Self(Cache::new(CAPACITY))
    }

    /// Returns the result of `optimize_plan` for the bound `plan`, and whether it is from a template.
    /// `optimize_shape` must do the same, but fail instead of reading any rows.
    pub fn optimize_plan(
        &self,
        plan: LogicalPlan,
        settings: QuerySettings,
        optimize_plan: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
        optimize_shape: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>,
    ) -> Result<(LogicalPlan, bool)> {
        let Some((shape, values)) = Shape::extract_values(&plan, settings) else {
            return Ok((optimize_plan(plan)?, false));
        };
        let use_count = match self.0.get(&shape) {
            None => 0,
            Some(Entry::Counted(count)) => count,
            Some(Entry::Optimized(_, time)) if time.elapsed() > TEMPLATE_LIFETIME => MIN_USE_COUNT,
            Some(Entry::Optimized(Some(template), _)) => {
                return Ok((insert_values(&template, &values)?, true));
            }
            Some(Entry::Optimized(None, _)) => return Ok((optimize_plan(plan)?, false)),
        };
        let optimized = optimize_plan(plan)?;
        let entry = if use_count < MIN_USE_COUNT {
            Entry::Counted(use_count + 1)
        } else {
            let template = optimize_shape(shape.plan.clone()).ok().filter(|template| {
                insert_values(template, &values).is_ok_and(|plan| plan == optimized)
            });
            Entry::Optimized(template.map(Arc::new), Instant::now())
        };
        self.0.insert(shape, entry);
        Ok((optimized, false))
    }
}

impl Shape {
    /// Returns the shape of `plan` and the value of each placeholder, unless it must not be cached.
    fn extract_values(
        plan: &LogicalPlan,
        settings: QuerySettings,
    ) -> Option<(Self, Vec<ScalarValue>)> {
        let (tables, literal_types) = inspect_plan(plan)?;
        let mut values = Vec::new();
        let plan = plan.clone().transform_up(|node| match node {
            LogicalPlan::Filter(_) => node.map_expressions(|predicate| {
                predicate.transform_up(|part| Ok(replace_literals(part, &mut values)))
            }),
            node => Ok(Transformed::no(node)),
        });
        Some((Self { plan: plan.data().ok()?, tables, literal_types, settings }, values))
    }
}

/// Returns the tables and the types of the literals of `plan`, if it is small, reads only stored
/// tables, and has neither a subquery expression nor a function that depends on the time or the session.
fn inspect_plan(plan: &LogicalPlan) -> Option<(Vec<Arc<TableSchema>>, Vec<DataType>)> {
    let (mut tables, mut literal_types, mut size) = (Vec::new(), Vec::new(), 0);
    let continue_if = |is_cacheable| match is_cacheable {
        true => TreeNodeRecursion::Continue,
        false => TreeNodeRecursion::Stop,
    };
    let outcome = plan.apply(|node| {
        use LogicalPlan::*;
        size += 1 + node.schema().fields().len();
        let is_supported = match node {
            TableScan(scan) => find_table_schema(scan).map(|table| tables.push(table)).is_some(),
            Projection(_) | Filter(_) | Join(_) | Aggregate(_) | Sort(_) | Limit(_) | Window(_)
            | SubqueryAlias(_) | Distinct(_) | Union(_) => true,
            _ => false,
        };
        if !is_supported || size > MAX_SHAPE_SIZE {
            return Ok(TreeNodeRecursion::Stop);
        }
        node.apply_expressions(|expression| {
            expression.apply(|part| {
                size += 1;
                let is_supported = match part {
                    Expr::Literal(value, _) => {
                        size += value.size() / BYTES_PER_PART;
                        literal_types.push(value.data_type());
                        true
                    }
                    Expr::ScalarFunction(call) => {
                        call.func.signature().volatility == Volatility::Immutable
                    }
                    Expr::ScalarSubquery(_)
                    | Expr::Exists(_)
                    | Expr::InSubquery(_)
                    | Expr::SetComparison(_)
                    | Expr::Placeholder(_)
                    | Expr::ScalarVariable(..)
                    | Expr::HigherOrderFunction(_) => false,
                    _ => true,
                };
                Ok(continue_if(is_supported && size <= MAX_SHAPE_SIZE))
            })
        })
    });
    (matches!(outcome, Ok(TreeNodeRecursion::Continue)) && !tables.is_empty())
        .then_some((tables, literal_types))
}

/// Moves the literals that `part` compares with a column to `values`.
fn replace_literals(mut part: Expr, values: &mut Vec<ScalarValue>) -> Transformed<Expr> {
    use Operator::*;
    let operands = match &mut part {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            match (left.try_as_col(), right.try_as_col()) {
                (Some(_), None) => vec![&mut **right],
                (None, Some(_)) => vec![&mut **left],
                _ => Vec::new(),
            }
        }
        Expr::Between(range) if range.expr.try_as_col().is_some() => {
            vec![&mut *range.low, &mut *range.high]
        }
        Expr::InList(list) if list.expr.try_as_col().is_some() => list.list.iter_mut().collect(),
        _ => Vec::new(),
    };
    let earlier_count = values.len();
    for operand in operands {
        if let Expr::Literal(value, None) = operand
            && !value.is_null()
        {
            let field = Field::new("", value.data_type(), false);
            let placeholder =
                Placeholder::new_with_field(values.len().to_string(), Some(field.into()));
            values.push(value.clone());
            *operand = Expr::Placeholder(placeholder);
        }
    }
    Transformed::new_transformed(part, values.len() > earlier_count)
}

fn insert_values(template: &LogicalPlan, values: &[ScalarValue]) -> Result<LogicalPlan> {
    let replace_placeholder = |part| match part {
        Expr::Placeholder(Placeholder { id, .. }) => {
            let value = id.parse().ok().and_then(|index: usize| values.get(index));
            let value =
                value.ok_or_else(|| internal_datafusion_err!("placeholder {id} has no value"))?;
            Ok(Transformed::yes(Expr::Literal(value.clone(), None)))
        }
        part => Ok(Transformed::no(part)),
    };
    let replace_in_node = |node: LogicalPlan| {
        node.map_expressions(|expression| expression.transform_up(replace_placeholder))
    };
    template.clone().transform_up(replace_in_node).data()
}
