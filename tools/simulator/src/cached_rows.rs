//! A model of the rows that a join keeps between queries, checked against reads at each cut.
//!
//! The model uses the production rule, [`rumordb_storage::Storage::read_changes`], on any replica
//! that answers. Successive cuts belong to different sessions, so they can be older or concurrent.

use std::collections::BTreeMap;

use rumordb_replication::ReadPlan;
use rumordb_storage::CutRange;
use rumordb_types::{TableId, TableSchema, Value};

use crate::cluster::Cluster;
use crate::history::read_rows;

const MAX_CHANGED_KEY_COUNT: usize = 1000;

/// The rows of a table with an integer key.
pub type Rows = BTreeMap<i64, Vec<Value>>;

/// The rows of one table at the cut `label`.
pub struct CachedRows {
    pub label: CutRange,
    pub rows: Rows,
}

#[derive(Default)]
pub struct CachedTables(pub BTreeMap<TableId, CachedRows>);

impl CachedTables {
    /// Checks that the cached rows of a table, with the changes since their cut, are those of `keys`
    /// at the cut of `plan`. Then caches those. Returns false if there was nothing to compare.
    pub fn check_table(
        &mut self,
        cluster: &Cluster,
        plan: &ReadPlan,
        schema: &TableSchema,
        keys: impl Iterator<Item = i64>,
    ) -> bool {
        let Some(rows) = read_rows(cluster, plan, schema, keys) else { return false };
        let label = CutRange::from_cut(&plan.cut.vector);
        let cached = self.0.insert(schema.id, CachedRows { label, rows: rows.clone() });
        let actual = cached.and_then(|cached| cached.apply_changes(cluster, plan, schema));
        actual
            .inspect(|actual| assert_eq!(*actual, rows, "the cached rows differ at {:?}", plan.cut))
            .is_some()
    }
}

impl CachedRows {
    /// Returns the rows at the cut of `plan`, unless no replica of some partition can list its changes.
    fn apply_changes(
        mut self,
        cluster: &Cluster,
        plan: &ReadPlan,
        schema: &TableSchema,
    ) -> Option<Rows> {
        for partition in &plan.layout.partitions {
            let read_changes = |&node| {
                let (storage, floor) = (&cluster.get_process(node)?.storage, &self.label.floor);
                let changes = storage.read_changes(
                    partition.id,
                    schema,
                    floor,
                    &plan.cut.vector,
                    MAX_CHANGED_KEY_COUNT,
                );
                changes.ok()?.filter(|changes| changes.range.contains_range(&self.label))
            };
            for (key, row) in plan.get_replicas(partition.id).iter().find_map(read_changes)?.rows {
                let [Value::Integer(key)] = key[..] else {
                    panic!("expected an integer key: {key:?}")
                };
                self.rows.remove(&key);
                self.rows.extend(row.map(|row| (key, row)));
            }
        }
        Some(self.rows)
    }
}
