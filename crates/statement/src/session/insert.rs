//! Executes `INSERT`.
//!
//! A plain insert reads nothing. With `ON CONFLICT` the statement first reads its keys, to report
//! what PostgreSQL would. The operations that it writes do not rely on that read, unless an
//! assignment or a condition reads the row. `DO UPDATE` writes its assignments also for a key that
//! has no row, because a concurrent statement may insert one, and its increments must then count.
//!
//! Each upsert records whether it has found a row. If a concurrent insert, deletion or expiry makes the
//! replay take the other branch, the values of the statement's own branch become a conflict.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use datafusion::sql::sqlparser::ast;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rumordb_sql::{assign_array_in_zone, check_assignment, find_column_type, parse_text};
use rumordb_transaction::{Reservation, apply_operation};
use rumordb_types::array::read_value;
use rumordb_types::provenance::measure_values;
use rumordb_types::{
    Assignment, AssignmentAction, DefaultColumns, MutationBody, Operation, SqlError, SqlResult,
    SqlState, TableSchema, UpsertBranch,
};

use super::modify::expand_row;
use super::scan_results::ResultRecipient;
use super::{Arguments, Outcome, RowSource, Rows, Session};
use crate::plan::query::{build_indexed_input, build_row_input};
use crate::plan::{
    AssignmentPlan, Bindings, Cell, ColumnMapping, ConflictAction, ConflictUpdate, InsertPlan,
    InsertSource, Returning,
};
use crate::values::{
    Row, add_location, check_assigned_columns, check_column_value, extract_key, format_value,
};

/// The rows that a statement processes before it lets other connections run.
const ROWS_PER_YIELD: usize = 256;
/// What `ON CONFLICT` holds for each row: copies of its key, its assignments, and their hash tables.
const CONFLICT_BYTES_PER_ROW: usize = 384;
/// A transaction of up to 128 KiB has at most this many rows, and must need no memory of the pool.
const UNRESERVED_ROW_COUNT: usize = 2048;
/// How often an upsert bisects its new rows to find those whose assignments fail, at two queries each.
const MAX_SPLIT_COUNT: usize = 64;

/// The operations of a statement, and the rows of its `RETURNING` clause.
#[derive(Default)]
pub(super) struct Writes {
    pub operations: Vec<Operation>,
    pub returned_rows: Vec<Row>,
}

impl Writes {
    fn from_rows(plan: &InsertPlan, rows: Vec<Row>, build_operation: fn(Row) -> Operation) -> Self {
        let returned_rows = if plan.returning.is_some() { rows.clone() } else { Vec::new() };
        let operations = rows.into_iter().map(build_operation).collect();
        Self { operations, returned_rows }
    }
}

impl Session {
    pub(super) async fn execute_insert(
        &mut self,
        plan: &InsertPlan,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        self.check_transaction_is_writable("INSERT")?;
        let schema = &plan.table.schema;
        let defaults;
        let rows = match &plan.source {
            InsertSource::Values { rows, queries, targets } => {
                let rows = self.evaluate_values(schema, rows, queries, arguments).await?;
                self.record_supplied_columns(schema, targets);
                defaults = list_default_columns(schema, &plan.discardable_columns, targets);
                self.check_rows(schema, &plan.conditions, &rows).await.map(|()| rows)?
            }
            InsertSource::Query { query, mapping, has_column_list } => {
                let columns =
                    Box::pin(self.bind_query(query.clone(), arguments.clone(), Vec::new()))
                        .await?
                        .columns;
                let mapping = mapping.fit_source(columns.len(), *has_column_list)?;
                let query = mapping.cast_source(query, &columns)?;
                if plan.on_conflict.is_none() && plan.returning.is_none() {
                    let row_count =
                        Box::pin(self.insert_query_rows(mapping, query, arguments)).await?;
                    return Ok(Outcome::Completed(format!("INSERT 0 {row_count}")));
                }
                let result = self.run_query(&query, arguments, Vec::new()).await?;
                let batches = self.node.run_stream(result.source.into_stream());
                defaults =
                    list_default_columns(schema, &plan.discardable_columns, &mapping.targets);
                Box::pin(self.collect_rows(mapping, batches)).await?
            }
        };
        let mut reservation = Reservation::default();
        if plan.on_conflict.is_some() {
            let sizes = rows.iter().map(|row| measure_values(row) + CONFLICT_BYTES_PER_ROW);
            reservation.resize_buffer(&self.node, sizes.skip(UNRESERVED_ROW_COUNT).sum())?;
        }
        let writes = match &plan.on_conflict {
            None => Writes::from_rows(plan, rows, |row| Operation::Insert { row }),
            Some(ConflictAction::DoNothing) => {
                Box::pin(self.insert_absent_rows(plan, rows)).await?
            }
            Some(ConflictAction::DoUpdate(update)) => {
                Box::pin(self.upsert_rows(plan, update, rows, &defaults, arguments)).await?
            }
        };
        drop(reservation);
        self.check_row_growth(&plan.table, &writes.operations).await?;
        let outcome = self
            .report_writes("INSERT 0", &writes, schema, plan.returning.as_ref(), arguments)
            .await?;
        self.record_omitted_rows(schema, &writes.operations).await;
        self.buffer_writes(&plan.table, MutationBody::Operations(writes.operations))?;
        Ok(outcome)
    }

    /// Inserts any number of rows of `query`, and returns that number.
    async fn insert_query_rows(
        &mut self,
        mapping: Arc<ColumnMapping>,
        query: Arc<ast::Statement>,
        arguments: &Arguments,
    ) -> SqlResult<usize> {
        let table = &mapping.table;
        if self.is_new_and_empty(table) {
            let source = self.open_write_source(&query, arguments).await?;
            return self.fill_table(mapping, source.rows).await;
        }
        let result = self.run_query(&query, arguments, Vec::new()).await?;
        let batches = self.node.run_stream(result.source.into_stream());
        let cause = match self.write_batches(mapping.clone(), batches, None).await {
            Err(error) => error,
            result => return result,
        };
        self.insert_rows_by_copy((table, "INSERT", cause), (mapping.clone(), query), arguments)
            .await
    }

    /// Returns the command tag of a statement with `writes`, or its `RETURNING` rows.
    pub(super) async fn report_writes(
        &mut self,
        command: &'static str,
        writes: &Writes,
        schema: &TableSchema,
        returning: Option<&Returning>,
        arguments: &Arguments,
    ) -> SqlResult<Outcome> {
        let may_return_column =
            |column| returning.is_some_and(|clause| clause.may_return_column(column));
        self.read_set.record_statement_rows(
            &mut self.transaction,
            schema,
            may_return_column,
            &writes.returned_rows,
        );
        let (columns, source) = match returning {
            None => {
                let row_count = writes.operations.len();
                return Ok(Outcome::Completed(format!("{command} {row_count}")));
            }
            Some(Returning::Columns(projection)) => (
                projection.columns.clone(),
                RowSource::Batch(projection.project_rows(&writes.returned_rows)?),
            ),
            Some(Returning::Query(query, _)) => {
                let inputs = vec![build_row_input(schema, &writes.returned_rows)?];
                let query = Returning::bind_input(query, schema)?;
                self.snapshot.result_recipient = ResultRecipient::Returning(None);
                let result = self.run_query(&query, arguments, inputs).await?;
                // An error in an expression must fail the statement even if the client fetches no row.
                let batches: Vec<_> =
                    self.node.run_stream(result.source.into_stream()).try_collect().await?;
                (result.columns, RowSource::Stream(stream::iter(batches).map(Ok).boxed()))
            }
        };
        Ok(Outcome::Rows(Rows { columns, source, command }))
    }

    async fn evaluate_values(
        &mut self,
        schema: &TableSchema,
        rows: &[Vec<Cell>],
        queries: &[Arc<ast::Statement>],
        arguments: &Arguments,
    ) -> SqlResult<Vec<Row>> {
        let mut computed = Vec::new();
        for query in queries {
            let batches = Box::pin(self.collect_query(query, arguments, Vec::new())).await?;
            let batch = batches.iter().find(|batch| batch.num_rows() > 0);
            computed.extend_from_slice(
                batch
                    .map(RecordBatch::columns)
                    .ok_or_else(|| SqlError::unsupported("a set-returning function in VALUES"))?,
            );
        }
        let bindings = self.build_bindings(arguments);
        let evaluate_cell = |(column, cell): (usize, &Cell)| match cell {
            Cell::Operand(operand) => operand.evaluate_for_column(&bindings, schema, column),
            Cell::Computed(index) => {
                let (array, target) = (&computed[*index], schema.columns[column].column_type);
                let array = check_assignment(find_column_type(array.data_type()), target)
                    .and_then(|()| assign_array_in_zone(array, target, bindings.time_zone));
                check_column_value(schema, column, array.and_then(|array| read_value(&array, 0)))
            }
        };
        let mut values = Vec::with_capacity(rows.len());
        let (mut reservation, mut byte_count) = (Reservation::default(), 0);
        for (index, cells) in rows.iter().enumerate() {
            let mut row = Vec::with_capacity(cells.len());
            for cell in cells.iter().enumerate() {
                let locate_error = |error| add_location(error, format_args!("row {}", index + 1));
                row.push(evaluate_cell(cell).map_err(locate_error)?);
            }
            byte_count += measure_values(&row);
            reservation.resize_buffer(&self.node, byte_count)?;
            values.push(row);
            yield_periodically(index).await;
        }
        Ok(values)
    }

    async fn insert_absent_rows(
        &mut self,
        plan: &InsertPlan,
        mut rows: Vec<Row>,
    ) -> SqlResult<Writes> {
        let schema = &plan.table.schema;
        let mut distinct_keys = HashSet::new();
        rows.retain(|row| distinct_keys.insert(extract_key(schema, row)));
        let keys = rows.iter().map(|row| extract_key(schema, row)).collect_vec();
        if let Some(old_rows) =
            self.read_columns_before_write(&plan.table, &keys, Some(&[]), false).await?
        {
            let mut old_rows = old_rows.into_iter();
            rows.retain(|_| old_rows.next().flatten().is_none());
        }
        Ok(Writes::from_rows(plan, rows, |row| Operation::InsertIfAbsent { row }))
    }

    async fn upsert_rows(
        &mut self,
        plan: &InsertPlan,
        update: &ConflictUpdate,
        rows: Vec<Row>,
        defaults: &DefaultColumns,
        arguments: &Arguments,
    ) -> SqlResult<Writes> {
        let schema = &plan.table.schema;
        let keys = rows.iter().map(|row| extract_key(schema, row)).collect_vec();
        let arguments = &self.append_constants(update.constant_query.as_ref(), arguments).await?;
        let bindings = self.build_bindings(arguments);
        let mut reservation = Reservation::default();
        if rows.len() > 1 {
            let plans = &update.assignments[..];
            let list_size = AssignmentPlan::measure_list(plans, schema, &bindings);
            let measure_row =
                |row: &Row| list_size + AssignmentPlan::measure_excluded_texts(plans, row);
            // A returned row has another copy of the assigned values.
            let copy_count = 1 + usize::from(plan.returning.is_some());
            let byte_count = copy_count * rows.iter().map(measure_row).sum::<usize>();
            reservation.resize_buffer(&self.node, byte_count)?;
        }
        // An assignment that is invalid for a row is an error only if that row conflicts.
        let bind_row = |row: &Row| {
            let bindings = Bindings { excluded_row: row, ..bindings.clone() };
            AssignmentPlan::bind_list_directly(&update.assignments, schema, &bindings)
                .ok()
                .flatten()
        };
        let direct: Option<Vec<_>> = rows.iter().map(bind_row).collect();
        let direct = direct.filter(|_| !update.has_condition);
        let is_determined = |column| update.determines_column(schema, column);
        let dependent = self.list_dependent_columns(&update.assignments, arguments, &[]).await?;
        let is_read_required = update.reads_existing_row
            || !dependent.is_empty()
            || !Returning::reads_only(plan.returning.as_ref(), is_determined);
        let used_columns = (direct.is_some() && plan.returning.is_none()).then_some(&[][..]);
        let old_rows = self
            .read_columns_before_write(&plan.table, &keys, used_columns, is_read_required)
            .await?;
        let has_read = old_rows.is_some();
        let old_rows = old_rows.unwrap_or_else(|| vec![None; rows.len()]);
        let mut assignments = match direct {
            Some(direct) => direct.into_iter().enumerate().collect(),
            None => {
                self.compute_conflict_updates(
                    schema,
                    update,
                    (&old_rows, has_read),
                    &rows,
                    arguments,
                    &dependent,
                )
                .await?
            }
        };
        let mut absent_row_operations = Vec::new();
        let mut writes = Writes::default();
        // A key can repeat until a row writes it, because the condition can skip the earlier ones.
        let mut written_keys = HashSet::new();
        for (index, (row, old_row)) in rows.into_iter().zip(old_rows).enumerate() {
            if written_keys.contains(&keys[index]) {
                let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
            }
            let branch = match old_row {
                Some(_) => UpsertBranch::Update,
                None if has_read => UpsertBranch::Insert,
                None => UpsertBranch::Unknown,
            };
            let operation = match assignments.remove(&index) {
                Some(assignments) => {
                    let defaults = if old_row.is_none() {
                        defaults.clone()
                    } else {
                        DefaultColumns::default()
                    };
                    Operation::Upsert { row, assignments, branch, defaults }
                }
                None if old_row.is_none() => Operation::InsertIfAbsent { row },
                None => continue,
            };
            written_keys.insert(&keys[index]);
            let is_absent = branch == UpsertBranch::Insert;
            let new_row = apply_operation(schema, old_row, &operation, format_value)?;
            writes.returned_rows.extend(new_row.filter(|_| plan.returning.is_some()));
            if is_absent { &mut absent_row_operations } else { &mut writes.operations }
                .push(operation);
            yield_periodically(index).await;
        }
        self.check_operations(schema, &plan.conditions, &writes.operations).await?;
        match self.check_operations(schema, &plan.conditions, &absent_row_operations).await {
            Err(error) if is_caused_by_values(&error) => {
                for operation in &mut absent_row_operations {
                    if let Operation::Upsert { row, assignments, .. } = operation {
                        assign_inserted_values(schema, row, assignments);
                    }
                }
            }
            result => result?,
        }
        writes.operations.append(&mut absent_row_operations);
        Ok(writes)
    }

    /// Returns, by row index, the assignments of the `rows` that update their key if it has a row.
    /// Without `has_read` the keys could not be read, and `old_rows` has no row.
    async fn compute_conflict_updates(
        &mut self,
        schema: &TableSchema,
        update: &ConflictUpdate,
        (old_rows, has_read): (&[Option<Row>], bool),
        rows: &[Row],
        arguments: &Arguments,
        dependent: &[usize],
    ) -> SqlResult<HashMap<usize, Vec<Assignment>>> {
        let plans = &update.assignments[..];
        // Also without an existing row, the query reports the errors in names and types.
        let mut assignments = self
            .run_conflict_query(
                schema,
                (plans, &update.query),
                (old_rows, false),
                rows,
                arguments,
                dependent,
            )
            .await?;
        let absent_indices = old_rows.iter().positions(Option::is_none).collect_vec();
        if absent_indices.is_empty() {
            return Ok(assignments);
        }
        let query = (plans, &update.absent_row_query);
        let (mut groups, mut split_count) = (vec![&absent_indices[..]], 0);
        while let Some(group) = groups.pop() {
            let mut assumed_rows = vec![None; rows.len()];
            for &index in group {
                assumed_rows[index] = Some(build_assumed_row(schema, plans, &rows[index])?);
            }
            match self
                .run_conflict_query(
                    schema,
                    query,
                    (&assumed_rows, true),
                    rows,
                    arguments,
                    dependent,
                )
                .await
            {
                // An assignment that is invalid for a row is an error only if that row conflicts.
                Err(error) if !has_read || !is_caused_by_values(&error) => return Err(error),
                Err(_)
                    if group.len() > 1
                        && split_count < MAX_SPLIT_COUNT
                        && plans.iter().any(|plan| plan.get_increment().is_some()) =>
                {
                    split_count += 1;
                    groups.extend(group.chunks(group.len().div_ceil(2)));
                }
                Err(_) => {
                    for &index in group {
                        let bindings = Bindings {
                            excluded_row: &rows[index],
                            ..self.build_bindings(arguments)
                        };
                        let bind_plan = |plan| bind_without_query(plan, schema, &bindings);
                        assignments.insert(index, plans.iter().map(bind_plan).collect());
                    }
                }
                Ok(result) => {
                    for (index, mut row_assignments) in result {
                        // These sums have read the assumed row.
                        let pairs = row_assignments.iter_mut().zip(plans);
                        let sums = pairs.filter(|(_, plan)| dependent.contains(&plan.column));
                        assign_inserted_values(schema, &rows[index], sums.map(|(sum, _)| sum));
                        assignments.insert(index, row_assignments);
                    }
                }
            }
        }
        if !update.reads_existing_row && dependent.is_empty() {
            return Ok(assignments);
        }
        // An upsert that keeps an equal row counts as its resend, unless the statement would change it.
        let keeps_row = |assignments: &Vec<Assignment>, row: &Row| {
            assignments.iter().all(|assignment| assignment.keeps_value(schema, row))
        };
        let get_equal_row = |(index, row): (usize, &Row)| {
            let assignments = assignments.get(&index).filter(|_| old_rows[index].is_none());
            assignments.is_some_and(|assignments| keeps_row(assignments, row)).then(|| row.clone())
        };
        let equal_rows = rows.iter().enumerate().map(get_equal_row).collect_vec();
        if equal_rows.iter().all(Option::is_none) {
            return Ok(assignments);
        }
        let query = (plans, &update.query);
        let results = match self
            .run_conflict_query(schema, query, (&equal_rows, false), rows, arguments, dependent)
            .await
        {
            Err(error) if error.state != SqlState::QUERY_CANCELED => None,
            result => Some(result?),
        };
        for (index, row_assignments) in &mut assignments {
            let Some(row) = &equal_rows[*index] else { continue };
            let is_idempotent = results.as_ref().is_some_and(|results| {
                results.get(index).is_none_or(|result| keeps_row(result, row))
            });
            for Assignment { action, .. } in row_assignments.iter_mut().filter(|_| !is_idempotent) {
                *action = AssignmentAction::SetInserted(action.get_operand().clone());
            }
        }
        Ok(assignments)
    }

    /// Returns, by row index, the assignments of the conflicting rows that satisfy the condition.
    /// With `is_assumed`, `old_rows` are results of [`build_assumed_row`].
    async fn run_conflict_query(
        &mut self,
        schema: &TableSchema,
        (plans, query): (&[AssignmentPlan], &Arc<ast::Statement>),
        (old_rows, is_assumed): (&[Option<Row>], bool),
        rows: &[Row],
        arguments: &Arguments,
        dependent_columns: &[usize],
    ) -> SqlResult<HashMap<usize, Vec<Assignment>>> {
        let indices = old_rows.iter().positions(Option::is_some).collect_vec();
        let existing_rows = old_rows.iter().flatten().collect_vec();
        let excluded_rows = indices.iter().map(|&index| &rows[index]).collect_vec();
        let inputs = vec![
            build_indexed_input(schema, &existing_rows, &indices)?,
            build_indexed_input(schema, &excluded_rows, &indices)?,
        ];
        let columns = AssignmentPlan::list_computed_columns(plans);
        let mut assignments = HashMap::new();
        let zone = self.get_settings().get_time_zone();
        let result = self.run_query(query, arguments, inputs).await?;
        check_assigned_columns(schema, &columns, &result.columns[1..])?;
        let batches: Vec<_> =
            self.node.run_stream(result.source.into_stream()).try_collect().await?;
        for batch in batches {
            let arrays = &batch.columns()[1..];
            let computed =
                AssignmentPlan::convert_computed_arrays(plans, schema, &columns, arrays, zone)?;
            for (position, &index) in
                batch.column(0).as_primitive::<Int64Type>().values().iter().enumerate()
            {
                let bindings = Bindings {
                    excluded_row: &rows[index as usize],
                    ..self.build_bindings(arguments)
                };
                let values = computed
                    .iter()
                    .map(|array| read_value(array, position))
                    .collect::<SqlResult<Row>>()?;
                let old_row = old_rows[index as usize].as_deref().unwrap_or_default();
                let mut list = AssignmentPlan::bind_list(
                    plans,
                    schema,
                    &bindings,
                    old_row,
                    values,
                    dependent_columns,
                )?;
                let amounts = (arrays, position);
                AssignmentPlan::defer_rounding(plans, schema, &mut list, amounts, |_| is_assumed);
                assignments.insert(index as usize, list);
            }
        }
        Ok(assignments)
    }
}

/// Returns the row with the key of `row` in which the columns that `plans` increment are zero.
fn build_assumed_row(schema: &TableSchema, plans: &[AssignmentPlan], row: &Row) -> SqlResult<Row> {
    let mut assumed_row =
        expand_row(schema, &schema.primary_key, extract_key(schema, row).into_iter());
    for plan in plans.iter().filter(|plan| plan.get_increment().is_some()) {
        assumed_row[plan.column] = parse_text(schema.columns[plan.column].column_type, "0")?;
    }
    Ok(assumed_row)
}

/// Binds `plan` for a new row whose query has failed. A computed assignment takes the inserted value,
/// so that it is a conflict if a concurrent statement inserts the key.
fn bind_without_query(
    plan: &AssignmentPlan,
    schema: &TableSchema,
    bindings: &Bindings,
) -> Assignment {
    plan.bind_directly(schema, bindings).ok().flatten().unwrap_or_else(|| Assignment {
        column: schema.columns[plan.column].id,
        action: AssignmentAction::SetInserted(bindings.excluded_row[plan.column].clone()),
    })
}

/// Replaces each value that `assignments` set with the value of its column in `row`.
fn assign_inserted_values<'a>(
    schema: &TableSchema,
    row: &Row,
    assignments: impl IntoIterator<Item = &'a mut Assignment>,
) {
    for Assignment { column, action } in assignments {
        if let (AssignmentAction::Set(value), Some(index)) =
            (action, schema.find_column_by_id(*column))
        {
            value.clone_from(&row[index]);
        }
    }
}

/// Returns those of `discardable_columns` that a statement with values for `targets` omits.
pub(super) fn list_default_columns(
    schema: &TableSchema,
    discardable_columns: &[usize],
    targets: &[usize],
) -> DefaultColumns {
    let columns = discardable_columns.iter().filter(|column| !targets.contains(column));
    columns.map(|&column| schema.columns[column].id).collect()
}

/// Returns whether `error` is a cardinality violation, a data exception or a constraint violation.
pub(super) fn is_caused_by_values(error: &SqlError) -> bool {
    matches!(error.state.0, [b'2', b'1'..=b'3', ..])
}

pub(super) async fn yield_periodically(row_index: usize) {
    if (row_index + 1).is_multiple_of(ROWS_PER_YIELD) {
        tokio::task::yield_now().await;
    }
}
