//! The sizes of tables, for `system.tables` and `pg_table_size`.

use std::collections::HashMap;

use rumordb_catalog::CatalogTable;
use rumordb_replication::Replication;
use rumordb_replication::service::{build_unavailable_error, build_unreachable_error};
use rumordb_storage::TableSize;
use rumordb_types::{Distribution, PartitionId, SqlResult, TableId, Value};

use super::remote::fetch_replica_sizes;
use crate::values::Row;

/// The sizes that the replicas have reported, by table.
pub struct TableSizes(HashMap<TableId, ReportedSize>);

#[derive(Default)]
struct ReportedSize {
    /// For each partition, the size in the replica with the most rows. Another may be catching up.
    partitions: HashMap<PartitionId, TableSize>,
    replicated_byte_count: u64,
}

impl TableSizes {
    /// Asks all nodes. Fails with SQLSTATE 58R01 if no replica of some partition answers that holds the stable
    /// frontier.
    pub(crate) async fn fetch_sizes(replication: &Replication) -> SqlResult<Self> {
        // Like that of a query, this reference to the layout keeps its replicas.
        let layout = replication.choose_stable_cut(&Default::default()).layout;
        let replicas = fetch_replica_sizes(replication).await;
        let view = replication.get_view();
        let mut tables = HashMap::<_, ReportedSize>::new();
        for partition in &layout.partitions {
            let find_report = |node| replicas.get(node)?.get(&partition.id);
            let reports = partition.replicas.iter().filter_map(find_report);
            // The stable frontier of a node that reconciles is as old as its own replicas.
            let has_majority = reports.clone().count() > partition.replicas.len() / 2;
            let mut current_nodes = partition.replicas.iter().filter(|&&node| {
                view.holds_stable_cut(node) && (has_majority || !view.is_outdated(node))
            });
            if current_nodes.find_map(find_report).is_none() {
                let cause = &build_unreachable_error();
                return Err(build_unavailable_error(&layout, "system.tables", partition.id, cause));
            }
            for &(id, size) in reports.flatten() {
                let table = tables.entry(id).or_default();
                table.replicated_byte_count += size.byte_count;
                let largest = table.partitions.entry(partition.id).or_insert(size);
                *largest = size.max(*largest);
            }
        }
        Ok(Self(tables))
    }

    /// Returns the size of one copy of `table`.
    pub fn get_size(&self, table: &CatalogTable) -> TableSize {
        let reported = self.0.get(&table.schema.id).into_iter();
        let sizes = reported.flat_map(|reported| reported.partitions.values().copied());
        match table.schema.distribution {
            Distribution::Hash(_) => TableSize {
                row_count: sizes.clone().map(|size| size.row_count).sum(),
                byte_count: sizes.map(|size| size.byte_count).sum(),
            },
            // Each partition stores all rows.
            Distribution::Replicated => sizes.max().unwrap_or_default(),
        }
    }

    /// Returns the row of `table` in `system.tables`.
    pub(crate) fn build_row(&self, table: &CatalogTable) -> Row {
        let TableSize { row_count, byte_count } = self.get_size(table);
        let replicated_byte_count =
            self.0.get(&table.schema.id).map_or(0, |reported| reported.replicated_byte_count);
        let counts = [row_count, byte_count, replicated_byte_count]
            .map(|count| Value::Integer(count as i64));
        [Value::Text(table.name.clone())].into_iter().chain(counts).collect()
    }
}
