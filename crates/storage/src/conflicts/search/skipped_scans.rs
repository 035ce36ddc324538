//! The conflicts of updates and deletions that have scanned a table while nodes of their client did not answer.
//!
//! Such a statement has no key to store a skipped write with. So it stores one record in each partition, which
//! lists it if one of those nodes had inserted a row there that it has not seen.

use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use rumordb_catalog::build_internal_schema;
use rumordb_types::{
    ColumnType, Distribution, Mutation, MutationBody, Operation, SkippedWrite, SqlResult, TableId,
    TableSchema, Value,
};

use super::ConflictSearch;
use crate::conflicts::{Conflict, format_id, name_values};
use crate::encoding::{decode_value, encode_value, hash_to_integer};
use crate::operation::CommitHeader;
use crate::replay::{ConflictKind, list_assigned_values};
use crate::replica::visit_operations;
use crate::storage::Storage;

pub(crate) const SKIPPED_SCAN_TABLE_ID: TableId = TableId(8);

static SCHEMA: LazyLock<Arc<TableSchema>> = LazyLock::new(|| {
    let columns =
        [("table", ColumnType::BigInt), ("id", ColumnType::BigInt), ("write", ColumnType::Bytea)];
    let (name, distribution) = ("skipped_scans", Distribution::Replicated);
    build_internal_schema(SKIPPED_SCAN_TABLE_ID, name, &columns, vec![0, 1], distribution)
});

impl Storage {
    /// Returns the record `id` of a statement that has scanned `table` for `write`.
    pub fn build_skipped_scan(table: TableId, id: i64, write: &SkippedWrite) -> Mutation {
        let row = vec![
            Value::Integer(table.0 as i64),
            Value::Integer(id),
            Value::Bytes(encode_value(write)),
        ];
        let body = MutationBody::Operations(vec![Operation::Insert { row }]);
        Mutation { schema: SCHEMA.clone(), body }
    }
}

impl ConflictSearch<'_> {
    pub(super) fn list_skipped_scans(&self) -> SqlResult<Vec<Conflict>> {
        let (mut conflicts, schema) = (Vec::new(), &*self.renamed_schema);
        let Some(records) = self.replica.tables.get(&SKIPPED_SCAN_TABLE_ID) else {
            return Ok(conflicts);
        };
        visit_operations(&records.segments.iter().cloned().collect_vec(), |provenance, row| {
            let [Value::Integer(table), Value::Integer(id), Value::Bytes(bytes)] = &row[..] else {
                return Ok(());
            };
            if *table != schema.id.0 as i64 || !self.cut.contains_commit(provenance.commit.id) {
                return Ok(());
            }
            let write: SkippedWrite = decode_value(bytes, "a skipped scan")?;
            if self.has_missed_insert(&provenance.commit, &write)? {
                let (kind, lost_values) = match &write.assignments {
                    Some(all) => (ConflictKind::SkippedUpdate, list_assigned_values(schema, all)),
                    None => (ConflictKind::SkippedDelete, Vec::new()),
                };
                conflicts.push(Conflict {
                    id: format_id(*self.replica.partition.hash_range.start(), hash_to_integer(id)),
                    table_name: schema.name.clone(),
                    primary_key: Vec::new(),
                    kind,
                    lost_values: name_values(schema, lost_values),
                    winning_values: Vec::new(),
                });
            }
            Ok(())
        })?;
        Ok(conflicts)
    }

    fn has_missed_insert(&self, scan: &CommitHeader, write: &SkippedWrite) -> SqlResult<bool> {
        let mut is_missed = false;
        for segment in self.table.segments.iter().filter(|segment| segment.has_operations()) {
            segment.commits.visit_runs(|run| {
                let commit = &run.first.commit;
                is_missed |= run.first.action.has_row()
                    && commit.timestamp < scan.timestamp
                    && write.unanswered_nodes.contains(&commit.id.origin.get_node())
                    && self.cut.contains_commit(commit.id)
                    && !scan.has_seen(commit.id);
                Ok(())
            })?;
        }
        Ok(is_missed)
    }
}
