//! The domain of a correlated subquery, and how each operator carries it.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, NullEquality, Result};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, FetchType, GroupingSet, Join, JoinType, Limit,
    LogicalPlan, LogicalPlanBuilder, Operator, SkipType, Subquery, Union, Unnest, binary_expr,
    grouping_set, lit,
};
use itertools::Itertools;

use super::correlated_recursion::add_recursion_keys;
use super::grouping::list_grouped_columns;
use super::outer_floats::{append_columns, holds_floats};
use super::subquery::{build_subquery, split_sort};
use super::{Binder, build_unsupported_error};
use crate::functions::internal::InternalFunction;
use crate::{find_root_aggregate, is_fence};

/// Returns the columns that `plan` and its subqueries refer to and that none of them defines.
pub(crate) fn list_outer_columns(plan: &LogicalPlan) -> Vec<Column> {
    let (mut referenced, mut defined) = (Vec::new(), Vec::new());
    let _ = plan.apply_with_subqueries(|node| {
        defined.push(node.schema().clone());
        // An alias hides the name of its table, which an outer query can use.
        if matches!(node, LogicalPlan::SubqueryAlias(_)) {
            return Ok(TreeNodeRecursion::Jump);
        }
        node.apply_expressions(|expression| {
            expression.apply(|part| {
                if let Expr::OuterReferenceColumn(_, column) = part {
                    referenced.push(column.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    referenced
        .into_iter()
        .unique()
        .filter(|column| !defined.iter().any(|schema| schema.has_column(column)))
        .collect()
}

/// The start of the name of the column that holds the digest of the outer arrays.
const DIGEST_PREFIX: &str = "array digest";

/// Returns the columns that identify a row of the domain whose values `input` selects.
pub(crate) fn list_identifying_columns(input: &LogicalPlan) -> Vec<Column> {
    let outputs = input.expressions();
    let has_digest = outputs
        .iter()
        .flat_map(Expr::column_refs)
        .any(|column| column.name.starts_with(DIGEST_PREFIX));
    let fields =
        input.schema().iter().filter(|(_, field)| !(has_digest && is_digested(field.data_type())));
    fields.map(Column::from).collect()
}

/// Equal arrays of floats can have different digests, because 0 equals -0.
fn is_digested(data_type: &DataType) -> bool {
    data_type.is_list() && !holds_floats(data_type)
}

/// The distinct values that the outer columns of a subquery take in the rows of `source`.
pub(super) struct Domain<'a> {
    binder: &'a Binder<'a>,
    source: &'a LogicalPlan,
    pub(super) outer_columns: Vec<Column>,
    /// Whether the domain is the rows of `source` themselves.
    keeps_duplicates: bool,
    /// The arrays in `outer_columns` whose digests are in it too.
    digested_arrays: Vec<Column>,
}

/// A plan, and its columns that hold the values of [`Domain::outer_columns`].
type KeyedPlan = (LogicalPlan, Vec<Column>);

fn chain_columns(expressions: impl IntoIterator<Item = Expr>, columns: &[Column]) -> Vec<Expr> {
    expressions.into_iter().chain(columns.iter().cloned().map(Expr::Column)).collect()
}

/// Returns whether each row of the left input of `join` is in its result.
fn keeps_left_rows(join: &Join) -> bool {
    fn has_one_row(plan: &LogicalPlan) -> bool {
        match plan {
            LogicalPlan::Subquery(lateral) => has_one_row(&lateral.subquery),
            _ => find_root_aggregate(plan).is_some_and(|root| root.group_expr.is_empty()),
        }
    }
    join.join_type == JoinType::Left
        || join.join_type == JoinType::Inner
            && join.on.is_empty()
            && join.filter.as_ref().is_none_or(|filter| *filter == lit(true))
            && has_one_row(&join.right)
}

/// Returns the smallest part of `source` that has all its values of `columns`. Each domain copies its
/// source, so a chain of lateral joins would otherwise grow exponentially.
pub(super) fn find_domain_source<'a>(
    mut source: &'a LogicalPlan,
    columns: &[Column],
) -> &'a LogicalPlan {
    while let LogicalPlan::Join(join) = source
        && keeps_left_rows(join)
        && columns.iter().all(|column| join.left.schema().has_column(column))
    {
        source = &join.left;
    }
    source
}

/// Returns whether the lateral `subquery` reads no table and treats each row by itself.
pub(super) fn treats_rows_separately(subquery: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::{EmptyRelation, Filter, Projection, Unnest};
    Ok(!subquery.exists(|node| {
        Ok(!matches!(node, EmptyRelation(_) | Filter(_) | Projection(_) | Unnest(_)))
    })?)
}

impl<'a> Domain<'a> {
    pub(super) fn new(
        binder: &'a Binder<'a>,
        source: &'a LogicalPlan,
        subquery: &LogicalPlan,
    ) -> Self {
        let outer_columns = list_outer_columns(subquery)
            .into_iter()
            .filter(|column| source.schema().has_column(column))
            .collect_vec();
        let source = find_domain_source(source, &outer_columns);
        Self { binder, source, outer_columns, keeps_duplicates: false, digested_arrays: Vec::new() }
    }

    /// Returns the lateral cross join of `source` and `subquery` without a join operator, if
    /// [`treats_rows_separately`] holds.
    pub(super) fn extend_rows(
        binder: &'a Binder<'a>,
        source: &'a LogicalPlan,
        subquery: &LogicalPlan,
    ) -> Result<Option<LogicalPlanBuilder>> {
        if !treats_rows_separately(subquery)? {
            return Ok(None);
        }
        let domain = Self {
            binder,
            source,
            outer_columns: source.schema().columns(),
            keeps_duplicates: true,
            digested_arrays: Vec::new(),
        };
        let (extended, keys) = domain.push_into_plan(subquery)?;
        let restored = keys
            .into_iter()
            .zip(domain.outer_columns)
            .map(|(key, column)| Expr::Column(key).alias_qualified(column.relation, column.name));
        LogicalPlanBuilder::new(extended)
            .project(chain_columns(restored, &subquery.schema().columns()))
            .map(Some)
    }

    /// Returns the plan that has, for each value of the domain, the rows of `plan` at that value.
    #[recursive::recursive]
    pub(super) fn push_into_plan(&self, plan: &LogicalPlan) -> Result<KeyedPlan> {
        if !self.is_referenced_by(plan) {
            let (values, keys) = self.build_values()?;
            if matches!(plan, LogicalPlan::EmptyRelation(_)) {
                return Ok((values, keys));
            }
            return Ok((LogicalPlanBuilder::new(plan.clone()).cross_join(values)?.build()?, keys));
        }
        let (input, keys) = match plan {
            LogicalPlan::Join(join) => return self.push_into_join(join),
            LogicalPlan::RecursiveQuery(query) => {
                let (initial, keys) = self.push_into_plan(&query.static_term)?;
                return Ok((add_recursion_keys(query, initial, &keys)?, keys));
            }
            LogicalPlan::Union(union) => return self.push_into_union(union),
            LogicalPlan::Limit(limit) if !is_fence(plan) => return self.push_into_limit(limit),
            LogicalPlan::Aggregate(aggregate)
                if let Some(pushed) = self.push_with_digests(aggregate)? =>
            {
                return Ok(pushed);
            }
            _ => self.push_into_plan(plan.inputs()[0])?,
        };
        if let LogicalPlan::Unnest(Unnest { exec_columns, options, .. }) = plan {
            return Ok((unnest_with_options(input, exec_columns.clone(), options.clone())?, keys));
        }
        let name_preserver = NamePreserver::new(plan);
        let rewrite_expression = |expression: Expr| {
            Ok(name_preserver.save(&expression).restore(self.replace_references(
                expression,
                &keys,
                input.schema(),
            )?))
        };
        let mut expressions =
            plan.expressions().into_iter().map(rewrite_expression).collect::<Result<Vec<_>>>()?;
        let builder = LogicalPlanBuilder::new(input);
        let builder = match plan {
            LogicalPlan::Filter(_) => builder.filter(expressions.remove(0))?,
            LogicalPlan::Projection(_) => builder.project(chain_columns(expressions, &keys))?,
            LogicalPlan::Distinct(Distinct::All(_)) => builder.distinct()?,
            LogicalPlan::Sort(_) => builder,
            LogicalPlan::Limit(_) => builder.limit(0, None)?,
            LogicalPlan::Window(_) => builder.window(
                expressions
                    .into_iter()
                    .map(|call| add_partition_keys(call, &keys))
                    .collect::<Result<Vec<_>>>()?,
            )?,
            LogicalPlan::Aggregate(aggregate) => {
                return self.push_into_aggregate(aggregate, builder, expressions, keys);
            }
            _ => {
                return build_unsupported_error(format_args!(
                    "a correlated subquery with the operator {}",
                    plan.display()
                ));
            }
        };
        Ok((builder.build()?, keys))
    }

    /// Groups an aggregate without keys by the digests of the outer arrays, if it reads an `unnest`.
    /// As a group key, an array would be copied for each of its elements.
    fn push_with_digests(&self, aggregate: &Aggregate) -> Result<Option<KeyedPlan>> {
        let is_array = |column: &&Column| {
            let field = self.source.schema().field_from_column(column);
            field.is_ok_and(|field| is_digested(field.data_type()))
        };
        let arrays = self.outer_columns.iter().filter(is_array).cloned().collect_vec();
        if arrays.is_empty()
            || !self.digested_arrays.is_empty()
            || !aggregate.group_expr.is_empty()
            || !aggregate.input.exists(|node| Ok(matches!(node, LogicalPlan::Unnest(_))))?
        {
            return Ok(None);
        }
        let bytes = InternalFunction::EncodeRow
            .build_call(chain_columns([], &arrays), &DataType::Binary)?;
        let digest = self.binder.call_datafusion("sha256", vec![bytes])?;
        let name = self.binder.create_name(DIGEST_PREFIX);
        let domain = Domain {
            binder: self.binder,
            source: &append_columns(self.source.clone(), &[digest.alias(&name)])?,
            outer_columns: [&self.outer_columns[..], &[Column::new_unqualified(name)]].concat(),
            keeps_duplicates: self.keeps_duplicates,
            digested_arrays: arrays,
        };
        let (pushed, mut keys) =
            domain.push_into_plan(&LogicalPlan::Aggregate(aggregate.clone()))?;
        keys.pop();
        let outputs = chain_columns(list_grouped_columns(&aggregate.schema), &keys);
        Ok(Some((LogicalPlanBuilder::new(pushed).project(outputs)?.build()?, keys)))
    }

    fn is_referenced_by(&self, plan: &LogicalPlan) -> bool {
        list_outer_columns(plan).iter().any(|column| self.outer_columns.contains(column))
    }

    fn build_values(&self) -> Result<KeyedPlan> {
        self.binder.count_relation()?;
        let (outputs, keys) =
            self.rename_keys(self.outer_columns.iter().cloned().map(Expr::Column));
        let values = LogicalPlanBuilder::new(self.source.clone()).project(outputs)?;
        Ok((if self.keeps_duplicates { values } else { values.distinct()? }.build()?, keys))
    }

    /// Returns `values` under new names, and the columns of those names.
    fn rename_keys(&self, values: impl Iterator<Item = Expr>) -> (Vec<Expr>, Vec<Column>) {
        let rename_value = |value: Expr| {
            let name = self.binder.create_name("domain");
            (value.alias(&name), Column::new_unqualified(name))
        };
        values.map(rename_value).unzip()
    }

    /// Replaces the references to the outer columns with `keys`, which are columns of `schema`.
    fn replace_references(
        &self,
        expression: Expr,
        keys: &[Column],
        schema: &DFSchema,
    ) -> Result<Expr> {
        let replaced = expression.transform_up(|mut part| {
            if let Expr::Exists(Exists { subquery, .. })
            | Expr::InSubquery(InSubquery { subquery, .. })
            | Expr::ScalarSubquery(subquery) = &mut part
            {
                *subquery = self.redirect_subquery(subquery, keys, schema)?;
            }
            Ok(Transformed::yes(self.find_key(&part, keys).map_or(part, Expr::Column)))
        })?;
        Ok(replaced.data)
    }

    /// Makes `subquery` refer to `keys`, which are columns of `schema`, instead of the outer columns.
    fn redirect_subquery(
        &self,
        subquery: &Subquery,
        keys: &[Column],
        schema: &DFSchema,
    ) -> Result<Subquery> {
        let redirect_node = |node: LogicalPlan| {
            let name_preserver = NamePreserver::new(&node);
            node.map_expressions(|expression| {
                let name = name_preserver.save(&expression);
                let redirected =
                    expression.transform_up(|part| match self.find_key(&part, keys) {
                        Some(key) => Ok(Transformed::yes(Expr::OuterReferenceColumn(
                            schema.qualified_field_from_column(&key)?.1.clone(),
                            key,
                        ))),
                        None => Ok(Transformed::no(part)),
                    })?;
                Ok(redirected.update_data(|expression| name.restore(expression)))
            })
        };
        Ok(build_subquery(
            (*subquery.subquery).clone().transform_up_with_subqueries(redirect_node)?.data,
        ))
    }

    fn find_key(&self, reference: &Expr, keys: &[Column]) -> Option<Column> {
        let Expr::OuterReferenceColumn(_, column) = reference else { return None };
        Some(keys[self.outer_columns.iter().position(|outer| outer == column)?].clone())
    }

    fn push_into_aggregate(
        &self,
        aggregate: &Aggregate,
        input: LogicalPlanBuilder,
        mut groups: Vec<Expr>,
        keys: Vec<Column>,
    ) -> Result<KeyedPlan> {
        let calls = groups.split_off(aggregate.group_expr.len());
        // The join with the domain restores the arrays.
        let omit_digested_arrays = |keys: &[Column]| {
            let pairs = keys.iter().zip(&self.outer_columns);
            let is_omitted =
                |column| aggregate.group_expr.is_empty() && self.digested_arrays.contains(column);
            pairs.filter(|pair| !is_omitted(pair.1)).map(|pair| pair.0.clone()).collect_vec()
        };
        let keys = omit_digested_arrays(&keys);
        let (groups, empty_set_count) = match &groups[..] {
            [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] => {
                let keyed_sets = sets.iter().map(|set| chain_columns(set.clone(), &keys));
                (
                    vec![grouping_set(keyed_sets.collect())],
                    sets.iter().filter(|set| set.is_empty()).count(),
                )
            }
            _ => (chain_columns(groups, &keys), aggregate.group_expr.is_empty().into()),
        };
        let grouped = input.aggregate(groups, calls)?;
        let grouped = grouped.clone().project(list_grouped_columns(grouped.schema()))?.build()?;
        match empty_set_count {
            0 => return Ok((grouped, keys)),
            1 => {}
            _ => {
                return build_unsupported_error(
                    "several empty grouping sets in a correlated subquery",
                );
            }
        }
        // Without keys, a value of the domain that has no rows still has a result.
        let (values, value_keys) = self.build_values()?;
        let joined = LogicalPlanBuilder::new(values).join_detailed(
            grouped,
            JoinType::Left,
            (omit_digested_arrays(&value_keys), keys),
            None,
            NullEquality::NullEqualsNull,
        )?;
        let mut outputs = list_grouped_columns(&aggregate.schema);
        for (output, call) in outputs.iter_mut().rev().zip(aggregate.aggr_expr.iter().rev()) {
            let Expr::AggregateFunction(call) = call.clone().unalias() else { continue };
            let empty_value = match call.func.name() {
                "count" | "regr_count" => 0,
                "grouping" => (1i64 << call.params.args.len().min(31)) - 1,
                _ => continue,
            };
            let empty_value = lit(empty_value)
                .cast_to(&output.get_type(&aggregate.schema)?, &aggregate.schema)?;
            *output = coalesce(vec![output.clone(), empty_value]).alias(output.qualified_name().1);
        }
        Ok((joined.project(chain_columns(outputs, &value_keys))?.build()?, value_keys))
    }

    fn push_into_limit(&self, limit: &Limit) -> Result<KeyedPlan> {
        let (SkipType::Literal(skip_count), FetchType::Literal(fetch_count)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return build_unsupported_error("LIMIT with a count that is not constant");
        };
        let (unsorted, order) = split_sort(&limit.input);
        let (input, keys) = self.push_into_plan(&unsorted)?;
        let (numbered, number) = self.binder.number_rows(input, chain_columns([], &keys), order)?;
        let last_number = fetch_count
            .map_or(u64::MAX, |fetch_count| skip_count.saturating_add(fetch_count) as u64);
        let selected = LogicalPlanBuilder::new(numbered)
            .filter(number.between(lit(skip_count as u64 + 1), lit(last_number)))?;
        let outputs = limit.input.schema().columns().into_iter().map(Expr::Column);
        Ok((selected.project(chain_columns(outputs, &keys))?.build()?, keys))
    }

    fn push_into_union(&self, union: &Union) -> Result<KeyedPlan> {
        let (mut branches, mut first_keys) = (Vec::new(), None);
        for input in &union.inputs {
            let (branch, keys) = self.push_into_plan(input)?;
            let outputs =
                chain_columns(input.schema().columns().into_iter().map(Expr::Column), &keys);
            branches.push(Arc::new(LogicalPlanBuilder::new(branch).project(outputs)?.build()?));
            first_keys.get_or_insert(keys);
        }
        Ok((
            LogicalPlan::Union(Union::try_new_with_loose_types(branches)?),
            first_keys.unwrap_or_default(),
        ))
    }

    fn push_into_join(&self, join: &Join) -> Result<KeyedPlan> {
        let (left, left_keys) = self.push_into_plan(&join.left)?;
        let needs_right_keys = matches!(join.join_type, JoinType::Right | JoinType::Full)
            || self.is_referenced_by(&join.right);
        let (right, right_keys) = if let LogicalPlan::Subquery(lateral) = &*join.right {
            (
                LogicalPlan::Subquery(self.redirect_subquery(
                    lateral,
                    &left_keys,
                    left.schema(),
                )?),
                Vec::new(),
            )
        } else if needs_right_keys {
            self.push_into_plan(&join.right)?
        } else {
            ((*join.right).clone(), Vec::new())
        };
        let filter = join
            .filter
            .clone()
            .map(|filter| self.replace_references(filter, &left_keys, left.schema()))
            .transpose()?;
        // The binder uses `on` only for set operations, in which NULL matches NULL.
        let key_pairs =
            chain_columns([], &left_keys).into_iter().zip(chain_columns([], &right_keys));
        let equalities = join
            .on
            .iter()
            .cloned()
            .chain(key_pairs.clone())
            .map(|(left, right)| binary_expr(left, Operator::IsNotDistinctFrom, right));
        let condition = conjunction(equalities.chain(filter)).unwrap_or_else(|| lit(true));
        let joined = LogicalPlanBuilder::new(left).join_on(right, join.join_type, [condition])?;
        let (key_outputs, keys) = match join.join_type {
            JoinType::Right | JoinType::Full => {
                self.rename_keys(key_pairs.map(|(left, right)| coalesce(vec![left, right])))
            }
            _ => (chain_columns([], &left_keys), left_keys),
        };
        Ok((
            joined
                .project(join.schema.columns().into_iter().map(Expr::Column).chain(key_outputs))?
                .build()?,
            keys,
        ))
    }
}

pub(super) fn add_partition_keys(call: Expr, keys: &[Column]) -> Result<Expr> {
    let partitioned = call.transform_down(|mut part| {
        if let Expr::WindowFunction(window) = &mut part {
            window.params.partition_by.extend(chain_columns([], keys));
        }
        Ok(Transformed::yes(part))
    })?;
    Ok(partitioned.data)
}
