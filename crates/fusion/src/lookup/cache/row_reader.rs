//! Reads the changed rows of dimensions and the rows of given keys, for callers without blocks.

use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_execution::TaskEnvironment;
use rumordb_storage::CutRange;
use rumordb_types::{
    ColumnDefinition, Cut, Distribution, SqlError, SqlResult, SqlState, TableSchema, Value,
};

use super::evaluation::list_input_columns;
use super::gather::{RowCaller, read_partitions};
use super::protocol::{KeyedRow, RowRequest, RowResponse, TableRequest, TableRows, project_schema};
use super::refresh::REFRESH_INTERVAL;
use crate::specification::Dimension;
use crate::wire::build_protocol_error;

/// The error of [`RowReader::read_changes`] if an owner lacks a commit of the label. That lasts until
/// the owner has caught up after a network partition, or forever if the commit is void.
pub(crate) const MISSING_LABEL_STATE: SqlState = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;

/// The values of [`DimensionColumns::definitions`], or `None` for a key without a row.
pub(crate) type DimensionRow = Option<Arc<[Value]>>;
/// Rows with the hashes of their keys, in ascending order.
pub(crate) type DimensionRows = Vec<(u64, DimensionRow)>;

/// The stored columns that a lookup by an integer primary key reads.
pub(crate) struct DimensionColumns {
    pub definitions: Vec<ColumnDefinition>,
    schema: Arc<TableSchema>,
    is_replicated: bool,
}

/// The rows of some dimensions at one cut. No other row differs among the cuts of `range`.
pub(crate) struct DimensionChanges {
    pub range: CutRange,
    pub rows: Vec<DimensionRows>,
}

/// Makes the calls of one task.
pub(crate) struct RowReader(RowCaller);

/// The tasks that probably need the same changes, so that a relay gathers them once.
#[derive(Clone, Copy)]
pub(crate) enum Audience {
    Query,
    /// Those of any query that ask for the same cut.
    Cut,
    /// No other, so the task asks the owners itself.
    Task,
}

/// The cut of this node's last refresh, which the other nodes of a large region have too.
#[derive(Default)]
pub(crate) struct RefreshCut(Mutex<Option<(Instant, Cut)>>);

impl RefreshCut {
    pub(super) fn record_cut(&self, cut: &Cut) {
        *self.0.lock() = Some((Instant::now(), cut.clone()));
    }

    pub fn find_recent_cut(&self) -> Option<Cut> {
        let last = self.0.lock();
        last.as_ref()
            .filter(|(time, _)| time.elapsed() < 3 * REFRESH_INTERVAL)
            .map(|(_, cut)| cut.clone())
    }
}

impl DimensionColumns {
    pub fn from_dimension(dimension: &Dimension) -> Self {
        let definitions = list_input_columns(dimension).into_iter().cloned().collect_vec();
        let schema = project_schema(&dimension.table, definitions.iter());
        let is_replicated = dimension.table.distribution == Distribution::Replicated;
        Self { definitions, schema, is_replicated }
    }

    fn build_request(&self, keys: Vec<u64>) -> TableRequest {
        TableRequest { schema: Arc::clone(&self.schema), keys }
    }

    fn extract_rows(
        &self,
        response: &RowResponse,
        get_rows: fn(&TableRows) -> &[KeyedRow],
    ) -> SqlResult<DimensionRows> {
        let table = response.find_table(self.schema.id);
        let table = table.ok_or_else(|| {
            SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "too many rows of a dimension have changed",
            )
        })?;
        let find_index =
            |column: &ColumnDefinition| table.column_ids.iter().position(|&id| id == column.id);
        let indices = self.definitions.iter().map(find_index).collect::<Option<Vec<_>>>();
        let convert_row = |(hash, row): &KeyedRow| {
            let Some(row) = row else { return Some((*hash, None)) };
            let values = indices.as_ref()?.iter().map(|&index| row.get(index).cloned());
            Some((*hash, Some(values.collect::<Option<_>>()?)))
        };
        let rows = get_rows(table).iter().map(convert_row).collect::<Option<_>>();
        rows.ok_or_else(|| build_protocol_error("expected each requested column"))
    }
}

impl RowReader {
    pub fn new(environment: &Arc<TaskEnvironment>) -> Self {
        Self(RowCaller {
            executor: Arc::clone(environment.get_executor()),
            query: environment.get_query_id(),
            read_plan: environment.get_read_plan().clone(),
            environment: Some(Arc::clone(environment)),
        })
    }

    /// Returns, for each of `dimensions`, the rows at `cut` of all keys whose rows may differ at a cut of `label`.
    pub async fn read_changes(
        &self,
        dimensions: &[&DimensionColumns],
        label: &CutRange,
        cut: &Cut,
        audience: Audience,
    ) -> SqlResult<DimensionChanges> {
        let gather_changes = async |is_replicated| {
            let mut request = RowRequest { cut: cut.clone(), label: None, tables: Vec::new() };
            for dimension in dimensions.iter().filter(|one| one.is_replicated == is_replicated) {
                request.extend_request(Some(label), &[dimension.build_request(Vec::new())]);
            }
            let response = match (is_replicated, audience) {
                _ if request.tables.is_empty() => return Ok(None),
                (true, _) => self.read_locally(request).await?,
                (false, audience) => self.read_split_changes(request, audience).await?,
            };
            match response.range.contains_range(label) {
                true => Ok(Some(response)),
                false => {
                    Err(SqlError::new(MISSING_LABEL_STATE, "an owner lacks a commit of the label"))
                }
            }
        };
        let (split, replicated) = try_join(gather_changes(false), gather_changes(true)).await?;
        let extract_changes = |dimension: &&DimensionColumns| {
            let response = if dimension.is_replicated { &replicated } else { &split };
            let response = response.as_ref().expect("each dimension is in one request");
            dimension.extract_rows(response, |table| &table.changed_rows)
        };
        let ranges = split.iter().chain(&replicated).map(|response| response.range.clone());
        let range = ranges.reduce(CutRange::intersect_range);
        let rows = dimensions.iter().map(extract_changes).try_collect()?;
        Ok(DimensionChanges { range: range.unwrap_or_else(|| label.clone()), rows })
    }

    /// Returns the rows at the task's cut of the keys with the ascending `hashes`.
    pub async fn read_keys(
        &self,
        dimension: &DimensionColumns,
        hashes: Vec<u64>,
    ) -> SqlResult<DimensionRows> {
        if hashes.is_empty() {
            return Ok(Vec::new());
        }
        let tables = vec![dimension.build_request(hashes.clone())];
        let request = RowRequest { cut: self.0.read_plan.cut.clone(), label: None, tables };
        let response = match dimension.is_replicated {
            true => self.read_locally(request).await?,
            false => self.0.gather_rows(&request).await?,
        };
        let rows = dimension.extract_rows(&response, |table| &table.requested_rows)?;
        match rows.iter().map(|(hash, _)| hash).eq(&hashes) {
            true => Ok(rows),
            false => Err(build_protocol_error("expected a reply for each requested key")),
        }
    }

    async fn read_split_changes(
        &self,
        request: RowRequest,
        audience: Audience,
    ) -> SqlResult<RowResponse> {
        match audience {
            Audience::Task => self.0.gather_rows(&request).await,
            Audience::Query => match self.0.read_histories(&request).await {
                Some(response) => Ok(response),
                None => self.gather_for_query(request).await,
            },
            Audience::Cut => match self.0.read_histories_up_to(&request, None).await {
                Some((response, _)) => Ok(response),
                None => self.0.gather_changes_at_cut(request).await,
            },
        }
    }

    /// Also asks for the changes of the blocks, so that the scan of the other segments needs no call.
    async fn gather_for_query(&self, mut request: RowRequest) -> SqlResult<RowResponse> {
        let refresh_cut = self.0.executor.get_node_state::<RefreshCut>().find_recent_cut();
        request
            .extend_request(refresh_cut.map(|cut| CutRange::from_cut(&cut.vector)).as_ref(), &[]);
        self.0.gather_shared_changes(request).await
    }

    /// Answers `request` from the task's replica, which has all rows of a replicated table.
    async fn read_locally(&self, request: RowRequest) -> SqlResult<RowResponse> {
        let partition = self.0.environment.as_ref().and_then(|task| task.get_partition());
        let partition =
            partition.ok_or_else(|| SqlError::internal("a fused scan needs a partition"))?;
        read_partitions(&self.0.executor, request, vec![(partition, 0..=u64::MAX)]).await
    }
}
