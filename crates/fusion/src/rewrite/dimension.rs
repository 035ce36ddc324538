//! The choice of the lookup for one input of a join: its source of rows, and its method.

use std::sync::Arc;

use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, ident,
};
use rumordb_kernels::get_type_bounds;
use rumordb_types::{Distribution, TableId, TableSchema};

use super::Rewriter;
use super::pipeline::{Pipeline, can_intern_type};
use crate::inline_rows::InlineRows;
use crate::specification::{
    Dimension, DimensionSource, Expression, Lookup, LookupKind, LookupMethod, Step,
    build_lookup_column, fits_64_bits, parse_lookup_column,
};

/// Owners index all qualifying rows, which costs more than a plain join above this ratio.
const MAX_DIMENSION_ROWS_PER_FACT_ROW: f64 = 0.5;
/// The same against all stored fact rows, if few are selected or each region must repartition the dimension.
const MAX_DIMENSION_ROWS_PER_STORED_ROW: f64 = 0.125;
/// Fetching and indexing a dimension row costs about as much as sending the keys of this many fact rows.
const FACT_ROWS_PER_FETCHED_ROW: f64 = 32.0;
/// A dimension of up to this many rows is fetched, whatever the size of the fact table.
const SMALL_DIMENSION_ROW_COUNT: f64 = 2048.0;
/// For this few fact rows in a task, a further stage costs more than any lookup.
const SMALL_TASK_ROW_COUNT: f64 = 10_000.0;
/// Up to this many fact rows in a task, their owners read the rows of integer keys one by one.
const MAX_KEY_READ_ROW_COUNT: f64 = 512.0;
/// The sets of keys that repeat less often are not much smaller than the rows, and not worth building.
pub(super) const MIN_ROWS_PER_REPEATED_KEY: f64 = 8.0;
/// With more dimension rows for each key, an aggregate below the join saves more than a lookup.
const MAX_ROWS_PER_KEY: f64 = 4.0;
/// The same if the join has a further condition, whose columns that aggregate would have to keep.
const MAX_FILTERED_ROWS_PER_KEY: f64 = 256.0;
/// A scan makes a pass over a vector for each row of its most frequent key.
const MAX_ROWS_OF_TOP_KEY: f64 = 1024.0;
/// The estimated rows of a subquery that travel with the plan, summed over all partitions.
const MAX_INLINE_ROW_COUNT: f64 = 2e6;
const MAX_SUBQUERY_ROW_COUNT: f64 = 60_000.0;
const MAX_INLINE_BYTES: usize = 8 << 20;
/// A subquery that exceeds its limit by more than this factor runs again, in a plain join.
const MAX_ESTIMATION_ERROR: f64 = 4.0;

/// What a join requires of the lookups of its other input.
#[derive(Clone)]
pub(super) struct LookupRequest {
    /// The fact side of each equality, over the input columns of the scan.
    pub fact_keys: Vec<Expr>,
    pub kind: LookupKind,
    /// False within a semi or anti join.
    pub may_repeat_rows: bool,
    pub needs_primary_key: bool,
    /// Whether the join has a condition other than its equalities.
    pub has_filter: bool,
    pub fact_row_count: f64,
}

impl LookupRequest {
    fn allows_rows_per_key(&self, rows_per_key: f64) -> bool {
        rows_per_key <= if self.has_filter { MAX_FILTERED_ROWS_PER_KEY } else { MAX_ROWS_PER_KEY }
    }
}

/// An input that has become part of a pipeline.
pub(super) struct JoinedInput {
    /// Its columns, over the input columns of the scan.
    pub columns: Vec<Expr>,
    /// The equalities of the request that its lookup applies. The caller filters by the others.
    pub key_indices: Vec<usize>,
}

impl Rewriter<'_> {
    /// Adds the lookup of `plan`, a scan of one table, unless a plain join is required or cheaper.
    pub(super) fn join_table(
        &self,
        fact: &mut Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<JoinedInput> {
        let table = self.extract_table(plan)?;
        let table_keys = table.inline_all(keys, plan.schema())?;
        let row_count = table.filtered_row_count;
        let is_forced = self.options.is_semi_join_forced;
        if !is_forced && self.is_plain_key_read_cheaper(fact, &table, request) {
            return None;
        }
        let (source, key_indices, may_send_keys) = match find_primary_key(&table, &table_keys) {
            Some(indices) => (
                DimensionSource::PrimaryKey,
                indices,
                self.is_index_cheap(fact, plan, keys, request),
            ),
            None if request.needs_primary_key || !request.may_repeat_rows => return None,
            None => {
                self.is_repartition_cheap(fact, plan, keys, row_count, request).then_some(())?;
                let build_key = |key| Expression(remove_widening_casts(&table, key).clone());
                let source =
                    DimensionSource::Repartitioned(table_keys.iter().map(build_key).collect());
                (source, (0..keys.len()).collect(), true)
            }
        };
        let method = if !is_forced && row_count <= self.compute_fetch_limit(request) {
            LookupMethod::FetchRows
        } else {
            (is_forced || may_send_keys).then_some(LookupMethod::SendKeys)?
        };
        let inner_dimension = (request.kind == LookupKind::Inner
            && source == DimensionSource::PrimaryKey)
            .then(|| {
                (Arc::new(plan.clone()), key_indices.iter().map(|&at| keys[at].clone()).collect())
            });
        let dimension = Dimension { source, ..table.build_dimension()? };
        let lookup = Lookup {
            kind: request.kind,
            method,
            condition: None,
            is_small: row_count <= SMALL_DIMENSION_ROW_COUNT,
            keys: self.choose_fact_keys(fact, request, &key_indices)?,
            large_columns: self.list_large_columns(fact, &dimension),
            dimension,
        };
        Some(JoinedInput { columns: add_lookup(fact, lookup, inner_dimension), key_indices })
    }

    /// Runs `plan` if its result is small, and adds the lookup of that result.
    pub(super) fn join_subquery(
        &self,
        fact: &mut Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> Option<JoinedInput> {
        (!request.needs_primary_key && self.is_fact_large(request)).then_some(())?;
        let row_limit = (MAX_INLINE_ROW_COUNT / self.options.partition_count as f64)
            .min(MAX_SUBQUERY_ROW_COUNT)
            .min(self.compute_fetch_limit(request))
            .min(request.fact_row_count * MAX_DIMENSION_ROWS_PER_STORED_ROW);
        let is_suitable = self.context.estimate_row_count(plan) <= row_limit
            && has_key_types(plan, keys)
            && plan.schema().fields().iter().all(|field| can_intern_type(field.data_type()));
        is_suitable.then_some(())?;
        let key_indices = Vec::from_iter(0..keys.len());
        let fact_keys = self.choose_fact_keys(fact, request, &key_indices)?;
        let rows = {
            let mut results = self.subquery_results.borrow_mut();
            let result = results.entry((plan.clone(), keys.to_vec())).or_insert_with(|| {
                self.run_subquery(plan, keys, (row_limit * MAX_ESTIMATION_ERROR) as usize)
            });
            result.as_ref().ok()?.clone()?
        };
        let rows_per_key = rows.batch.num_rows() as f64 / rows.distinct_key_count as f64;
        (!rows.has_duplicate_keys()
            || request.may_repeat_rows
                && request.allows_rows_per_key(rows_per_key)
                && rows.top_key_row_count as f64 <= MAX_ROWS_OF_TOP_KEY)
            .then_some(())?;
        let table = TableSchema {
            id: TableId(0),
            name: "a subquery".into(),
            columns: Vec::new(),
            primary_key: Vec::new(),
            distribution: Distribution::Replicated,
        };
        let fields = rows.batch.schema_ref().fields().iter().skip(keys.len());
        let outputs = fields.map(|field| Expression(ident(field.name()))).collect();
        let source = DimensionSource::Inline(rows);
        let lookup = Lookup {
            kind: request.kind,
            method: LookupMethod::FetchRows,
            condition: None,
            is_small: true,
            large_columns: Vec::new(),
            keys: fact_keys,
            dimension: Dimension { source, outputs, ..Dimension::new(table.into()) },
        };
        Some(JoinedInput { columns: add_lookup(fact, lookup, None), key_indices })
    }

    /// Returns `keys` and the columns of `plan`, unless they have more than `row_limit` rows.
    fn run_subquery(
        &self,
        plan: &LogicalPlan,
        keys: &[Expr],
        row_limit: usize,
    ) -> Result<Option<InlineRows>> {
        let columns = plan.schema().columns().into_iter().map(Expr::from);
        let columns = keys.iter().cloned().chain(columns).enumerate();
        let plan = LogicalPlanBuilder::new(plan.clone())
            .project(columns.map(|(index, column)| column.alias(format!("inline{index}"))))?
            .limit(0, Some(row_limit + 1))?
            .build()?;
        let schema = Arc::clone(plan.schema().inner());
        let batches = self.context.run_subquery(plan)?;
        let schema = batches.first().map_or(schema, arrow::array::RecordBatch::schema);
        let batch = concat_batches(&schema, &batches)?;
        let byte_count =
            batch.columns().iter().map(|column| column.to_data().get_slice_memory_size());
        let is_small = batch.num_rows() <= row_limit
            && byte_count.sum::<Result<usize, _>>()? <= MAX_INLINE_BYTES;
        is_small.then(|| InlineRows::new(batch, keys.len())).transpose()
    }

    /// Returns whether owners should index `plan` by `keys`, after they repartition `input_row_count` rows.
    pub(super) fn is_repartition_cheap(
        &self,
        fact: &Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        input_row_count: f64,
        request: &LookupRequest,
    ) -> bool {
        let row_count = self.context.estimate_row_count(plan);
        let counts = keys.iter().map(|key| self.context.estimate_distinct_count(plan, key));
        let rows_per_key = (row_count / counts.product::<f64>()).max(1.0);
        let task_key_count = self.estimate_task_rows(request) / MIN_ROWS_PER_REPEATED_KEY;
        let value_count =
            row_count.min(task_key_count * rows_per_key) * plan.schema().fields().len() as f64;
        has_key_types(plan, keys)
            && self.is_fact_large(request)
            && request.allows_rows_per_key(rows_per_key)
            && keys
                .iter()
                .any(|key| self.context.estimate_top_row_count(plan, key) <= MAX_ROWS_OF_TOP_KEY)
            && 8.0 * value_count <= self.options.max_task_bytes
            && input_row_count <= request.fact_row_count
            && input_row_count <= fact.stored_row_count * MAX_DIMENSION_ROWS_PER_STORED_ROW
    }

    /// Returns whether owners index `plan` by its primary key faster than a plain join runs.
    ///
    /// That also holds if few fact rows are selected: the index of the keys is cached, and a plain join
    /// would read the whole table too. Only outputs with many distinct strings are then too slow.
    fn is_index_cheap(
        &self,
        fact: &Pipeline,
        plan: &LogicalPlan,
        keys: &[Expr],
        request: &LookupRequest,
    ) -> bool {
        let row_count = self.context.estimate_row_count(plan);
        let has_few_values = |(column, field): (_, &Arc<arrow::datatypes::Field>)| {
            let column = Expr::Column(column);
            get_type_bounds(field.data_type()).is_some()
                || keys.contains(&column)
                || self.context.estimate_distinct_count(plan, &column)
                    <= request.fact_row_count.max(row_count / MIN_ROWS_PER_REPEATED_KEY)
        };
        let key_column = find_integer_key_column(fact, request);
        // The blocks of a stored dictionary are cached, so its dimension is indexed only once.
        let max_rows_per_stored_row = match key_column {
            Some(index) if self.context.has_stored_dictionary(&fact.scan.table, index) => {
                MAX_DIMENSION_ROWS_PER_FACT_ROW
            }
            _ => MAX_DIMENSION_ROWS_PER_STORED_ROW,
        };
        row_count <= request.fact_row_count * MAX_DIMENSION_ROWS_PER_FACT_ROW
            || key_column.is_some() && self.reads_rows_by_key(fact, request)
            || row_count <= fact.stored_row_count * max_rows_per_stored_row
                && plan
                    .schema()
                    .columns()
                    .into_iter()
                    .zip(plan.schema().fields())
                    .all(has_few_values)
    }

    /// Returns whether few fact rows join a large `table` whose filter lists its rows. A plain scan finds
    /// those through an index, whereas an owner scans all rows for any lookup but that of an integer key.
    fn is_plain_key_read_cheaper(
        &self,
        fact: &Pipeline,
        table: &Pipeline,
        request: &LookupRequest,
    ) -> bool {
        let is_list = |step: &Step| matches!(step, Step::Filter(Expression(Expr::InList(list))) if !list.negated);
        let has_integer_key = Dimension::new(Arc::clone(&table.scan.table)).has_integer_key()
            && find_integer_key_column(fact, request).is_some();
        !has_integer_key
            && table.scan.steps.iter().any(is_list)
            && table.stored_row_count / self.options.partition_count as f64 > SMALL_TASK_ROW_COUNT
            && table.filtered_row_count <= SMALL_DIMENSION_ROW_COUNT
            && self.estimate_task_rows(request) <= SMALL_TASK_ROW_COUNT
    }

    /// Returns whether an equality or a range of the primary key leaves so few fact rows that the
    /// rows of their keys are read one by one.
    fn reads_rows_by_key(&self, fact: &Pipeline, request: &LookupRequest) -> bool {
        let is_searched = |step: &Step| match step {
            Step::Filter(Expression(Expr::InList(list))) => {
                !list.negated && list.expr.try_as_col().is_some()
            }
            Step::Filter(Expression(Expr::BinaryExpr(BinaryExpr { left, op, right }))) => {
                let table = &fact.scan.table;
                let column = left.try_as_col().filter(|_| right.as_literal().is_some());
                let index = column.and_then(|column| table.find_column_by_name(&column.name));
                index.is_some_and(|index| *op == Operator::Eq || index == table.primary_key[0])
            }
            _ => false,
        };
        fact.stored_row_count >= super::MIN_STORED_ROW_COUNT
            && self.estimate_task_rows(request) <= MAX_KEY_READ_ROW_COUNT
            && fact.scan.steps.iter().any(is_searched)
    }

    /// Returns the keys of `request` with `indices`, in the forms that are cheapest to look up.
    pub(super) fn choose_fact_keys(
        &self,
        fact: &Pipeline,
        request: &LookupRequest,
        indices: &[usize],
    ) -> Option<Vec<Expression>> {
        // A row has one key for each lookup, so the key cannot depend on which match it is joined with.
        let lookups = Vec::from_iter(fact.scan.list_lookups());
        let choose_key = |&index: &usize| {
            let key = remove_widening_casts(fact, &request.fact_keys[index]);
            let key = find_equal_key(fact, key).unwrap_or(key);
            let mut sources = key.column_refs().into_iter().filter_map(parse_lookup_column);
            let is_fixed = sources.all(|(at, _)| !lookups[at].dimension.has_duplicate_keys());
            is_fixed.then(|| Expression(key.clone()))
        };
        let keys: Vec<_> = indices.iter().map(choose_key).collect::<Option<_>>()?;
        self.is_lookup_key_cheap(fact, &keys).then_some(keys)
    }

    /// Building a dictionary of `keys` that rarely repeat costs several times a hash join. A stored
    /// one costs nothing, however rarely they repeat.
    fn is_lookup_key_cheap(&self, fact: &Pipeline, keys: &[Expression]) -> bool {
        let table = &fact.scan.table;
        let columns =
            keys.iter().filter_map(|key| key.0.try_as_col().filter(|key| key.relation.is_none()));
        let columns: Vec<_> =
            columns.filter_map(|column| table.find_column_by_name(&column.name)).collect();
        let is_repeated = |&index: &usize| {
            self.context.estimate_rows_per_value(table, index) >= MIN_ROWS_PER_REPEATED_KEY
        };
        self.options.is_semi_join_forced
            || fact.filtered_row_count <= SMALL_TASK_ROW_COUNT * self.options.partition_count as f64
            || matches!((keys, &columns[..]), ([_], &[index])
                if self.context.has_stored_dictionary(table, index))
            || columns.iter().all(is_repeated)
                && !table.primary_key.iter().all(|index| columns.contains(index))
    }

    /// Returns whether the fact side justifies a round trip before the lookup.
    fn is_fact_large(&self, request: &LookupRequest) -> bool {
        self.options.is_semi_join_forced || self.estimate_task_rows(request) > SMALL_TASK_ROW_COUNT
    }

    /// Returns the number of dimension rows up to which each task fetches all of them.
    fn compute_fetch_limit(&self, request: &LookupRequest) -> f64 {
        SMALL_DIMENSION_ROW_COUNT.max(self.estimate_task_rows(request) / FACT_ROWS_PER_FETCHED_ROW)
    }

    fn estimate_task_rows(&self, request: &LookupRequest) -> f64 {
        request.fact_row_count / self.options.partition_count as f64
    }
}

/// Appends `lookup` to `fact`, and returns its outputs.
pub(super) fn add_lookup(
    fact: &mut Pipeline,
    lookup: Lookup,
    inner_dimension: Option<(Arc<LogicalPlan>, Vec<Expr>)>,
) -> Vec<Expr> {
    let (lookup_index, outputs) = (fact.inner_dimensions.len(), 0..lookup.dimension.outputs.len());
    fact.inner_dimensions.push(inner_dimension);
    fact.scan.steps.push(Step::Lookup(lookup));
    outputs.map(|index| build_lookup_column(lookup_index, index).into()).collect()
}

/// Returns the index of the stored integer column that is the only key of `request`.
fn find_integer_key_column(fact: &Pipeline, request: &LookupRequest) -> Option<usize> {
    let [key] = &request.fact_keys[..] else { return None };
    let column =
        remove_widening_casts(fact, key).try_as_col().filter(|key| key.relation.is_none())?;
    let table = &fact.scan.table;
    let index = table.find_column_by_name(&column.name)?;
    fits_64_bits(&table.columns[index].column_type.to_arrow()).then_some(index)
}

/// If `key` is the join key of an earlier inner lookup's dimension, returns the fact side's key.
fn find_equal_key<'a>(fact: &'a Pipeline, key: &Expr) -> Option<&'a Expr> {
    let (lookup_index, output) = parse_lookup_column(key.try_as_col()?)?;
    let Lookup { kind, keys, dimension, .. } = fact.scan.list_lookups().nth(lookup_index)?;
    let position =
        dimension.list_keys().iter().position(|key| *key == dimension.outputs[output])?;
    (*kind == LookupKind::Inner).then_some(&keys[position].0)
}

fn has_key_types(plan: &LogicalPlan, keys: &[Expr]) -> bool {
    keys.iter().all(|key| key.get_type(plan.schema()).is_ok_and(|found| is_key_type(&found)))
}

/// Returns whether a column can have `data_type`, and equal values have equal bytes. Those of floats
/// and intervals do not.
pub(super) fn is_key_type(data_type: &DataType) -> bool {
    rumordb_sql::find_column_type(data_type).to_arrow() == *data_type
        && !data_type.is_floating()
        && !matches!(data_type, DataType::Interval(_))
}

/// Returns the index in `keys` of each primary key column of `dimension`.
pub(super) fn find_primary_key(dimension: &Pipeline, keys: &[Expr]) -> Option<Vec<usize>> {
    let table = &dimension.scan.table;
    let find_column = |&index: &usize| {
        let column = &table.columns[index];
        let is_column = |key| {
            remove_widening_casts(dimension, key)
                .try_as_col()
                .is_some_and(|key| key.relation.is_none() && key.name == column.name)
        };
        keys.iter().position(is_column).filter(|_| is_key_type(&column.column_type.to_arrow()))
    };
    table.primary_key.iter().map(find_column).collect()
}

/// Removes the casts that change neither the 64-bit integer that represents a value, nor fail.
pub(super) fn remove_widening_casts<'a>(pipeline: &Pipeline, expression: &'a Expr) -> &'a Expr {
    let describe_type = |expression| {
        let data_type = pipeline.find_type(expression).filter(fits_64_bits)?;
        let scale = if let DataType::Decimal128(_, scale) = data_type { scale } else { 0 };
        Some((get_type_bounds(&data_type).filter(|_| data_type.is_numeric())?, scale))
    };
    if let Expr::Cast(cast) = expression
        && let Some((bounds, scale)) = describe_type(expression)
        && describe_type(&cast.expr)
            .is_some_and(|source| bounds.contains_bounds(source.0) && scale == source.1)
    {
        return remove_widening_casts(pipeline, &cast.expr);
    }
    expression
}
