//! The translation of a join to lookups.
//!
//! One input, the *fact side*, is already a pipeline. If the other input is a join itself, its tables
//! are looked up one after another: `sales JOIN (items JOIN brands)` runs as
//! `(sales JOIN items) JOIN brands`. [`super::dimension`] translates each input that is not split so.

use datafusion::common::NullEquality;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, Join, JoinType, LogicalPlan, Operator, binary_expr, lit, when,
};
use rumordb_sql::can_fail;
use rumordb_types::Distribution;

use super::Rewriter;
use super::dimension::{
    JoinedInput, LookupRequest, MIN_ROWS_PER_REPEATED_KEY, find_primary_key, remove_widening_casts,
};
use super::pipeline::{Pipeline, inline_columns};
use crate::specification::{
    Dimension, Expression, Lookup, LookupKind, LookupMethod, Step, build_lookup_column,
    fits_64_bits,
};

impl Rewriter<'_> {
    pub(super) fn extract_join(&self, join: &Join) -> Option<Pipeline> {
        let estimate_rows = |plan| self.context.estimate_row_count(plan);
        let is_inner = join.join_type == JoinType::Inner;
        let is_fact_left = match is_inner {
            true => estimate_rows(&join.left) >= estimate_rows(&join.right),
            false => find_lookup_kind(join, true).is_some(),
        };
        let kind = find_lookup_kind(join, is_fact_left)?;
        // Each input is extracted once: a second attempt per level would take exponential time.
        let (left, right) = (self.extract_pipeline(&join.left), self.extract_pipeline(&join.right));
        let extend_side = |is_left, needs_primary_key| {
            let (fact, plan) = if is_left { (&left, &join.left) } else { (&right, &join.right) };
            let mut fact = fact.clone()?;
            (fact.scan.table.distribution != Distribution::Replicated).then_some(())?;
            let request = LookupRequest {
                fact_keys: Vec::new(),
                kind,
                may_repeat_rows: true,
                has_filter: false,
                needs_primary_key,
                fact_row_count: estimate_rows(plan),
            };
            let columns = std::mem::take(&mut fact.columns);
            fact.columns = self.join_other_side(&mut fact, join, is_left, columns, &request)?;
            Some(fact)
        };
        extend_side(is_fact_left, true)
            .or_else(|| match join.join_type {
                JoinType::Inner => extend_side(!is_fact_left, true),
                JoinType::Left | JoinType::Right => None,
                _ => {
                    let inputs = (left.clone()?, right.clone()?);
                    self.extract_key_set_lookup(join, inputs, is_fact_left, kind)
                }
            })
            .or_else(|| extend_side(is_fact_left, false))
    }

    /// Returns the pipeline of `plan` if it reads one table.
    pub(super) fn extract_table(&self, plan: &LogicalPlan) -> Option<Pipeline> {
        (!reads_join(plan))
            .then(|| self.extract_pipeline(plan))?
            .filter(|table| !table.has_lookup())
    }

    /// Adds one input of `join` to `fact`, which has the other input as `columns`. Returns the columns
    /// of the join. `outer` is the request that the join is part of. A failure leaves `fact` invalid.
    fn join_other_side(
        &self,
        fact: &mut Pipeline,
        join: &Join,
        is_fact_left: bool,
        columns: Vec<Expr>,
        outer: &LookupRequest,
    ) -> Option<Vec<Expr>> {
        let (fact_plan, other_plan) = orient_pair((&join.left, &join.right), is_fact_left);
        let pairs = join.on.iter().map(|pair| orient_pair(pair.clone(), is_fact_left));
        let (fact_keys, other_keys): (Vec<_>, Vec<_>) = pairs.unzip();
        let has_both_sides =
            matches!(join.join_type, JoinType::Inner | JoinType::Left | JoinType::Right);
        let request = LookupRequest {
            fact_keys: inline_all(&fact_keys, fact_plan, &columns)?,
            kind: find_lookup_kind(join, is_fact_left)?,
            may_repeat_rows: outer.may_repeat_rows && has_both_sides,
            // A lookup never matches NULL, and only a primary key is known to have none.
            needs_primary_key: outer.needs_primary_key
                || join.null_equality == NullEquality::NullEqualsNull,
            has_filter: join.filter.is_some(),
            fact_row_count: outer.fact_row_count,
        };
        if join.on.is_empty() || request.kind == LookupKind::Anti && join.filter.is_some() {
            return None;
        }
        let other = self.join_input(fact, other_plan, &other_keys, &request)?;
        let (left_columns, right_columns) = orient_pair((&columns, &other.columns), is_fact_left);
        let mut joined_columns = [left_columns.as_slice(), right_columns].concat();
        if let Some(condition) = conjunction(list_other_conditions(join, &other.key_indices)) {
            let joined_schema = join.left.schema().join(join.right.schema()).ok()?;
            // The condition of an outer join is also evaluated for rows without a match.
            let is_valid = request.kind == LookupKind::Inner
                || request.kind == LookupKind::LeftOuter && !can_fail(&condition, &joined_schema);
            let condition =
                inline_columns(&condition, &joined_schema, &joined_columns).filter(|_| is_valid)?;
            match fact.scan.steps.last_mut() {
                _ if request.kind == LookupKind::Inner => fact.add_filter(&condition),
                Some(Step::Lookup(lookup)) if lookup.dimension.has_duplicate_keys() => {
                    lookup.condition = Some(Expression(condition).into())
                }
                _ => {
                    let start = if is_fact_left { columns.len() } else { 0 };
                    for column in &mut joined_columns[start..][..other.columns.len()] {
                        *column = when(condition.clone(), column.clone()).end().ok()?;
                    }
                }
            }
        }
        Some(if has_both_sides { joined_columns } else { columns })
    }

    /// Adds the lookups of the rows of `plan` whose `keys` equal those of `request`.
    fn join_input(
        &self,
        fact: &mut Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<JoinedInput> {
        let mut extended = fact.clone();
        let joined = match reads_join(plan) {
            true if request.kind == LookupKind::LeftOuter => {
                self.split_outer_input(&mut extended, plan, keys, request)
            }
            true => self.split_input(&mut extended, plan, keys, request),
            false => self.join_table(&mut extended, plan, keys, request),
        };
        if joined.is_none() {
            let inline = self.join_subquery(fact, plan, keys, request);
            return inline.or_else(|| self.join_groups(fact, plan, keys, request));
        }
        *fact = extended;
        joined
    }

    /// Like [`Self::split_input`], for an outer join. Each table becomes an outer lookup, and the
    /// columns of `plan` are NULL unless all its inner lookups match and all its filters pass.
    fn split_outer_input(
        &self,
        fact: &mut Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<JoinedInput> {
        let (first_step, first_lookup) = (fact.scan.steps.len(), fact.inner_dimensions.len());
        let request =
            LookupRequest { kind: LookupKind::Inner, needs_primary_key: true, ..request.clone() };
        let joined = self.split_input(fact, plan, keys, &request)?;
        let (schema, mut conditions) = (fact.scan.build_input_schema().ok()?, Vec::new());
        // Filters and keys are now also evaluated for the rows that an earlier one would have removed.
        for step in fact.scan.steps.split_off(first_step) {
            match step {
                Step::Filter(filter) if !can_fail(&filter.0, &schema) => conditions.push(filter.0),
                Step::Lookup(mut lookup)
                    if lookup.kind != LookupKind::Anti
                        && !lookup.keys.iter().any(|key| can_fail(&key.0, &schema)) =>
                {
                    if lookup.kind == LookupKind::Inner {
                        let outputs = &mut lookup.dimension.outputs;
                        let lookup_index = fact.scan.list_lookups().count();
                        conditions.push(build_lookup_column(lookup_index, outputs.len()).into());
                        outputs.push(Expression(lit(true)));
                    }
                    fact.scan
                        .steps
                        .push(Step::Lookup(Lookup { kind: LookupKind::LeftOuter, ..lookup }));
                }
                _ => return None,
            }
        }
        fact.inner_dimensions[first_lookup..].fill(None);
        let condition = conjunction(conditions)?;
        let columns =
            joined.columns.into_iter().map(|column| when(condition.clone(), column).end().ok());
        Some(JoinedInput { columns: columns.collect::<Option<_>>()?, ..joined })
    }

    /// Like [`Self::join_input`] for each input of `plan`, and then applies `plan` itself to the joined rows.
    fn split_input(
        &self,
        fact: &mut Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<JoinedInput> {
        // An outer or anti join needs to know whether all of `plan` has a match.
        (request.kind == LookupKind::Inner).then_some(())?;
        let (input, expressions) = match plan {
            LogicalPlan::Join(join) => {
                let is_within = |input: &LogicalPlan, key: &Expr| {
                    key.column_refs().iter().all(|column| input.schema().has_column(column))
                };
                let is_left = is_within(&join.left, &keys[0]);
                let input = if is_left { &join.left } else { &join.right };
                find_lookup_kind(join, is_left)?;
                keys.iter().all(|key| is_within(input, key)).then_some(())?;
                // A key expression may fail for a row of `input` that the join removes.
                let is_column = |key: &Expr| key.try_as_col().is_some();
                let needs_primary_key = request.needs_primary_key || !keys.iter().all(is_column);
                let first_request = LookupRequest { needs_primary_key, ..request.clone() };
                let first = self.join_input(fact, input, keys, &first_request)?;
                let columns = self.join_other_side(fact, join, is_left, first.columns, request)?;
                return Some(JoinedInput { columns, ..first });
            }
            LogicalPlan::Projection(projection) => (
                &*projection.input,
                projection.expr.iter().cloned().map(Expr::unalias).collect::<Vec<_>>(),
            ),
            _ => {
                let input = *plan.inputs().first()?;
                (input, input.schema().columns().into_iter().map(Expr::from).collect())
            }
        };
        let joined =
            self.split_input(fact, input, &inline_all(keys, plan, &expressions)?, request)?;
        if let LogicalPlan::Filter(filter) = plan {
            fact.add_filter(&inline_columns(&filter.predicate, input.schema(), &joined.columns)?);
        }
        Some(JoinedInput { columns: inline_all(&expressions, input, &joined.columns)?, ..joined })
    }

    fn extract_key_set_lookup(
        &self,
        join: &Join,
        (left, right): (Pipeline, Pipeline),
        is_fact_left: bool,
        kind: LookupKind,
    ) -> Option<Pipeline> {
        let ([(left_key, right_key)], None) = (join.on.as_slice(), &join.filter) else {
            return None;
        };
        let (_, (repeated_plan, repeated_key)) =
            orient_pair(((&join.left, left_key), (&join.right, right_key)), is_fact_left);
        let key_count = self.context.estimate_distinct_count(repeated_plan, repeated_key);
        let is_repetitive =
            key_count * MIN_ROWS_PER_REPEATED_KEY <= self.context.estimate_row_count(repeated_plan);
        (is_repetitive || self.options.is_semi_join_forced).then_some(())?;
        let extract_side = |side: Pipeline, plan: &LogicalPlan, key| {
            (side.scan.table.distribution != Distribution::Replicated).then_some(())?;
            let key =
                remove_widening_casts(&side, &inline_columns(key, plan.schema(), &side.columns)?)
                    .clone();
            fits_64_bits(&side.find_type(&key)?).then_some((side, key))
        };
        let sides = (
            extract_side(left, &join.left, left_key)?,
            extract_side(right, &join.right, right_key)?,
        );
        let ((mut fact, fact_key), (dimension, dimension_key)) = orient_pair(sides, is_fact_left);
        find_primary_key(&fact, std::slice::from_ref(&fact_key))
            .filter(|_| !dimension.has_lookup())?;
        let dimension = Pipeline { columns: Vec::new(), ..dimension }.build_dimension()?;
        fact.inner_dimensions.push(None);
        fact.scan.steps.push(Step::Lookup(Lookup {
            kind,
            method: LookupMethod::FetchKeySet,
            condition: None,
            is_small: false,
            large_columns: Vec::new(),
            keys: vec![Expression(fact_key)],
            dimension: Dimension { repeated_key: Some(Expression(dimension_key)), ..dimension },
        }));
        Some(fact)
    }
}

/// Returns the kind of the lookup of one input of `join`, if the other can be the fact side.
fn find_lookup_kind(join: &Join, is_fact_left: bool) -> Option<LookupKind> {
    use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
    match (join.join_type, is_fact_left) {
        _ if join.null_aware => None,
        (Inner, _) | (LeftSemi, true) | (RightSemi, false) => Some(LookupKind::Inner),
        (Left, true) | (Right, false) => Some(LookupKind::LeftOuter),
        (LeftAnti, true) | (RightAnti, false) => Some(LookupKind::Anti),
        _ => None,
    }
}

/// Returns whether `plan` is a join, below any projections, filters and aliases.
fn reads_join(mut plan: &LogicalPlan) -> bool {
    while let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) =
        plan
    {
        plan = plan.inputs()[0];
    }
    matches!(plan, LogicalPlan::Join(_))
}

/// Replaces each column of `plan` in `expressions` by its element of `columns`.
fn inline_all(expressions: &[Expr], plan: &LogicalPlan, columns: &[Expr]) -> Option<Vec<Expr>> {
    expressions
        .iter()
        .map(|expression| inline_columns(expression, plan.schema(), columns))
        .collect()
}

fn orient_pair<T>((left, right): (T, T), is_unchanged: bool) -> (T, T) {
    if is_unchanged { (left, right) } else { (right, left) }
}

/// Returns the conditions of `join` other than the equalities with `key_indices`.
fn list_other_conditions(join: &Join, key_indices: &[usize]) -> impl Iterator<Item = Expr> {
    let operator = match join.null_equality {
        NullEquality::NullEqualsNothing => Operator::Eq,
        NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
    };
    let pairs = join.on.iter().enumerate().filter(|(index, _)| !key_indices.contains(index));
    pairs
        .map(move |(_, (left, right))| binary_expr(left.clone(), operator, right.clone()))
        .chain(join.filter.clone())
}
