//! The messages that ask for the changed rows of dimensions, and for the rows of a few keys.

use std::sync::Arc;

use itertools::Itertools;
use rumordb_execution::{CompactCut, Executor, QueryId};
use rumordb_network::ServiceId;
use rumordb_storage::{AlternativeRow, CutRange, SequenceBounds};
use rumordb_types::{
    ColumnDefinition, ColumnId, Cut, Distribution, HashRange, NodeId, OriginId, PartitionId,
    SqlResult, TableId, TableSchema, Value,
};
use serde::{Deserialize, Serialize};

use crate::wire::build_protocol_error;

/// Takes a [`Role`] and an [`EncodedRequest`], and returns an [`EncodedResponse`] or an error.
pub(super) const ROW_SERVICE: ServiceId = ServiceId(52);

/// The hash of a key, and its row if it has one.
pub(super) type KeyedRow = (u64, Option<Vec<Value>>);
/// The entries in which a vector differs from the cut of its message.
pub(super) type VectorDifference = Vec<(OriginId, u64)>;

/// What the receiver of a request does.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Role {
    /// Reads its replicas of these partitions.
    Owner(Vec<(PartitionId, HashRange)>),
    /// Asks these owners.
    Collector(Vec<OwnerGroup>),
    /// Asks all owners, once for the tasks of this query.
    QueryRelay(QueryId),
    /// Asks all owners once for the refreshes of several nodes, at a cut that it chooses.
    RefreshRelay,
    /// Asks that relay once for several nodes. Only the service of histories has this role.
    GroupRelay,
    /// These two do what the previous two do, for the histories of old cuts.
    PastRegionRelay,
    PastGroupRelay,
}

/// Partitions that have the same replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OwnerGroup {
    /// The best first.
    pub replicas: Vec<NodeId>,
    pub partitions: Vec<(PartitionId, HashRange)>,
}

#[derive(Clone)]
pub(super) struct RowRequest {
    pub cut: Cut,
    /// If set, the request also asks for the rows that differ between `cut` and a cut of this range.
    pub label: Option<CutRange>,
    /// Each table occurs once.
    pub tables: Vec<TableRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TableRequest {
    /// A result of [`project_schema`].
    pub schema: Arc<TableSchema>,
    /// The ascending hashes of keys whose rows are needed, whether changed or not.
    pub keys: Vec<u64>,
}

#[derive(Clone)]
pub(super) struct RowResponse {
    pub cut: Cut,
    /// The cuts among which only the changed rows differ.
    pub range: CutRange,
    /// Lacks a table that has too many changed rows, or whose rows were discarded.
    pub tables: Vec<TableRows>,
    /// From a [`Role::RefreshRelay`], the id under which lookups at `cut` share the owners' scans.
    pub query: Option<QueryId>,
}

/// Rows in hash order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TableRows {
    pub table: TableId,
    pub column_ids: Vec<ColumnId>,
    pub changed_rows: Arc<Vec<KeyedRow>>,
    /// The cuts of the response's range that have the same `changed_rows`, except for `alternatives`.
    pub bounds: SequenceBounds,
    /// The rows of some changed keys at other cuts, each with the hash of its key.
    pub alternatives: Arc<Vec<(u64, AlternativeRow)>>,
    pub requested_rows: Vec<KeyedRow>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EncodedRequest {
    cut: CompactCut,
    /// The floor and the ceiling.
    label: Option<[VectorDifference; 2]>,
    tables: Vec<TableRequest>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct EncodedResponse {
    /// What a [`Role::RefreshRelay`] has chosen. Any other response has the cut of its request.
    choice: Option<(QueryId, CompactCut)>,
    range: [VectorDifference; 2],
    tables: Vec<TableRows>,
}

impl RowRequest {
    /// Extends the request by the columns and keys of `tables`, and widens its label by `label`.
    pub fn extend_request(&mut self, label: Option<&CutRange>, tables: &[TableRequest]) {
        for cut in label.iter().flat_map(|label| [&label.floor, &label.ceiling]) {
            self.label.get_or_insert_with(|| CutRange::from_cut(&self.cut.vector)).add_cut(cut);
        }
        for table in tables {
            match self.tables.iter_mut().find(|known| known.schema.id == table.schema.id) {
                Some(known) => {
                    if known.schema != table.schema {
                        let columns = known.schema.columns.iter().chain(&table.schema.columns);
                        known.schema = project_schema(&known.schema, columns);
                    }
                    known.keys = known.keys.iter().merge(&table.keys).dedup().copied().collect();
                }
                None => self.tables.push(table.clone()),
            }
        }
    }

    /// Returns whether the request has each table, column and key of `other`.
    pub fn includes_tables(&self, other: &Self) -> bool {
        other.tables.iter().all(|table| {
            self.tables.iter().any(|own| {
                has_columns(&own.schema, &table.schema)
                    && table.keys.iter().all(|key| own.keys.binary_search(key).is_ok())
            })
        })
    }

    /// Encodes the request with those of its keys for which `is_included` holds.
    pub fn encode_request(
        &self,
        executor: &Executor,
        is_included: impl Fn(&u64) -> bool,
    ) -> EncodedRequest {
        let select_keys = |table: &TableRequest| TableRequest {
            schema: Arc::clone(&table.schema),
            keys: table.keys.iter().copied().filter(&is_included).collect(),
        };
        EncodedRequest {
            cut: executor.get_replication().compact_cut(&self.cut),
            label: self.label.as_ref().map(|label| encode_range(&self.cut, label)),
            tables: self.tables.iter().map(select_keys).collect(),
        }
    }
}

impl EncodedRequest {
    pub fn decode_request(self, executor: &Executor) -> SqlResult<RowRequest> {
        let cut = executor.get_replication().expand_cut(&self.cut)?;
        let label = self.label.map(|label| decode_range(&cut, label)).transpose()?;
        Ok(RowRequest { cut, label, tables: self.tables })
    }
}

impl RowResponse {
    /// Combines the `responses` of disjoint sets of partitions to `request`.
    pub fn merge_rows(request: &RowRequest, responses: Vec<Self>) -> Self {
        let merge_table = |TableRequest { schema, .. }: &TableRequest| {
            let parts = responses.iter().map(|response| response.find_table(schema.id));
            let parts = parts.collect::<Option<Vec<_>>>()?;
            let merge_rows = |get_rows: fn(&TableRows) -> &[KeyedRow]| {
                parts
                    .iter()
                    .flat_map(|part| get_rows(part))
                    .sorted_by_key(|row| row.0)
                    .cloned()
                    .collect_vec()
            };
            let changed_rows = merge_rows(|part| &part.changed_rows);
            let mut bounds = SequenceBounds::default();
            parts.iter().for_each(|part| bounds.intersect_bounds(&part.bounds));
            let alternatives = parts.iter().flat_map(|part| part.alternatives.iter().cloned());
            let requested_rows = merge_rows(|part| &part.requested_rows);
            Some(TableRows::new(
                schema,
                changed_rows,
                bounds,
                alternatives.collect(),
                requested_rows,
            ))
        };
        let tables = request.tables.iter().filter_map(merge_table).collect();
        let range =
            responses.into_iter().map(|response| response.range).reduce(CutRange::intersect_range);
        let range = range.unwrap_or_else(|| CutRange::from_cut(&request.cut.vector));
        Self { cut: request.cut.clone(), range, tables, query: None }
    }

    /// Returns the changed rows at `cut`, which must be in the range. A table is omitted unless `cut` is
    /// within its bounds. The result serves no other cut.
    pub fn convert_to_cut(&self, cut: &Cut) -> Self {
        let convert_table = |table: &TableRows| {
            let mut table = table.clone();
            for (hash, alternative) in std::mem::take(&mut table.alternatives).iter() {
                if alternative.applies_to(&self.cut.vector, &cut.vector) {
                    let index = table.changed_rows.binary_search_by_key(hash, |row| row.0).ok()?;
                    Arc::make_mut(&mut table.changed_rows)[index].1.clone_from(&alternative.row);
                }
            }
            Some(table)
        };
        let tables = self.tables.iter().filter(|table| table.bounds.contains_cut(&cut.vector));
        let tables = tables.filter_map(convert_table).collect();
        Self { cut: cut.clone(), range: self.range.clone(), tables, query: self.query }
    }

    pub fn find_table(&self, table: TableId) -> Option<&TableRows> {
        self.tables.iter().find(|rows| rows.table == table)
    }

    /// Encodes the tables and keys that `request` names.
    pub fn encode_response(&self, executor: &Executor, request: &RowRequest) -> EncodedResponse {
        let select_rows = |table: &TableRequest| {
            let TableRows {
                table: id,
                column_ids,
                changed_rows,
                bounds,
                alternatives,
                requested_rows,
            } = self.find_table(table.schema.id)?;
            let find_row = |key| requested_rows.binary_search_by_key(key, |row| row.0).ok();
            let indices = table.keys.iter().filter_map(find_row);
            Some(TableRows {
                table: *id,
                column_ids: column_ids.clone(),
                changed_rows: Arc::clone(changed_rows),
                bounds: bounds.clone(),
                alternatives: Arc::clone(alternatives),
                requested_rows: indices.map(|index| requested_rows[index].clone()).collect(),
            })
        };
        EncodedResponse {
            choice: self
                .query
                .map(|query| (query, executor.get_replication().compact_cut(&self.cut))),
            range: encode_range(&self.cut, &self.range),
            tables: request.tables.iter().filter_map(select_rows).collect(),
        }
    }
}

impl EncodedResponse {
    pub fn decode_response(
        self,
        executor: &Executor,
        request: &RowRequest,
    ) -> SqlResult<RowResponse> {
        let (query, cut) = match self.choice {
            Some((query, cut)) => (Some(query), executor.get_replication().expand_cut(&cut)?),
            None => (None, request.cut.clone()),
        };
        Ok(RowResponse { range: decode_range(&cut, self.range)?, cut, tables: self.tables, query })
    }
}

impl TableRows {
    pub fn new(
        schema: &TableSchema,
        changed_rows: Vec<KeyedRow>,
        bounds: SequenceBounds,
        alternatives: Vec<(u64, AlternativeRow)>,
        requested_rows: Vec<KeyedRow>,
    ) -> Self {
        let column_ids = schema.columns.iter().map(|column| column.id).collect();
        Self {
            table: schema.id,
            column_ids,
            changed_rows: Arc::new(changed_rows),
            bounds,
            alternatives: Arc::new(alternatives),
            requested_rows,
        }
    }
}

/// Returns the hash-split `table` with its only key column and then `columns`. A column is named by
/// its id, because queries at different cuts can know different columns by one name.
pub(super) fn project_schema<'a>(
    table: &'a TableSchema,
    columns: impl Iterator<Item = &'a ColumnDefinition>,
) -> Arc<TableSchema> {
    let key_columns = table.primary_key.iter().filter_map(|&index| table.columns.get(index));
    let columns = key_columns.chain(columns).unique_by(|column| column.id);
    Arc::new(TableSchema {
        id: table.id,
        name: table.name.clone(),
        columns: columns
            .map(|column| ColumnDefinition { name: column.id.to_string(), ..column.clone() })
            .collect(),
        primary_key: vec![0],
        distribution: Distribution::Hash(vec![0]),
    })
}

/// Returns whether `schema` is the table of `other`, with at least its columns.
pub(super) fn has_columns(schema: &TableSchema, other: &TableSchema) -> bool {
    let has_column = |id| schema.columns.iter().any(|column| column.id == id);
    schema.id == other.id && other.columns.iter().all(|column| has_column(column.id))
}

pub(super) fn encode_range(cut: &Cut, range: &CutRange) -> [VectorDifference; 2] {
    [&range.floor, &range.ceiling].map(|vector| vector.list_changes(&cut.vector))
}

pub(super) fn decode_range(cut: &Cut, differences: [VectorDifference; 2]) -> SqlResult<CutRange> {
    match differences.map(|difference| cut.vector.apply_changes(&difference)) {
        [Some(floor), Some(ceiling)] => Ok(CutRange { floor, ceiling }),
        _ => Err(build_protocol_error("expected sorted origins")),
    }
}
