//! The *archive*: copies of the conflicts whose operations a `DROP TABLE` or `TRUNCATE` discards.
//!
//! The commit of that statement inserts them into an internal table, each in the partition that has
//! reported it. A cut therefore has either a conflict or its copy, under the same id.
//!
//! It also holds the conflicts of a removal with [late writes](crate::late_writes), which replay does not derive.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use rumordb_types::hash::hash_key;
use rumordb_types::{
    ColumnType, Distribution, Mutation, MutationBody, Operation, PartitionId, SqlError, SqlResult,
    SqlState, TableId, TableSchema, Value, VersionVector,
};
use serde::{Deserialize, Serialize};

use super::{Conflict, ConflictFilter, build_deletion_row, parse_conflict_id};
use crate::catalog::build_internal_schema;
use crate::encoding::{decode_value, encode_value};
use crate::keys::MAX_KEY_BATCH_SIZE;
use crate::late_writes::{RemovalKind, WriteFilter};
use crate::lookup::look_up_rows;
use crate::replay::ConflictKind;
use crate::replica::Replica;
use crate::storage::Storage;

pub(crate) const ARCHIVE_TABLE_ID: TableId = TableId(5);
/// The number of archived conflicts that are read together.
const BATCH_CONFLICT_COUNT: usize = 256;

/// The schema of the archive. A row has the two halves of an id, and an encoded [`Conflict`].
pub static ARCHIVE_SCHEMA: LazyLock<Arc<TableSchema>> = LazyLock::new(|| {
    let columns = [
        ("key", ColumnType::BigInt),
        ("operations_hash", ColumnType::BigInt),
        ("conflict", ColumnType::Bytea),
    ];
    let (name, distribution) = ("archived_conflicts", Distribution::Hash(vec![0]));
    build_internal_schema(ARCHIVE_TABLE_ID, name, &columns, vec![0, 1], distribution)
});

/// The conflicts that one partition contributes to the archive.
#[derive(Default, Serialize, Deserialize)]
pub struct ConflictCopies {
    /// The id and the encoded form of each.
    conflicts: Vec<(u128, Vec<u8>)>,
    /// Whether the partition has further ones, which exceed the size limit.
    pub has_omissions: bool,
}

impl ConflictCopies {
    /// Keeps the conflicts whose primary keys satisfy `is_kept`.
    pub fn retain_keys(&mut self, is_kept: impl Fn(&[Value]) -> bool) -> SqlResult<()> {
        for (id, bytes) in std::mem::take(&mut self.conflicts) {
            let conflict: Conflict = decode_value(&bytes, "a copy of a conflict")?;
            let key = conflict.primary_key.into_iter().map(|column| column.value).collect_vec();
            self.conflicts.extend(is_kept(&key).then_some((id, bytes)));
        }
        Ok(())
    }

    /// Returns the write that archives the conflicts whose ids satisfy `is_selected`, if there are any.
    pub fn into_mutation(self, is_selected: impl Fn(&u128) -> bool) -> Option<Mutation> {
        let conflicts = self.conflicts.into_iter().filter(|(id, _)| is_selected(id));
        build_archive_mutation(conflicts.map(|(id, bytes)| {
            let mut row = build_archive_key(id);
            row.push(Value::Bytes(bytes));
            Operation::Insert { row }
        }))
    }
}

/// Returns the key of the conflict `id` in the archive.
pub fn build_archive_key(id: u128) -> Vec<Value> {
    build_deletion_row(id)
}

/// Returns the write that deletes `keys` from the archive, so that an erasure removes their values.
pub fn build_archive_deletion(keys: Vec<Vec<Value>>) -> Option<Mutation> {
    build_archive_mutation(keys.into_iter().map(|key| Operation::Delete { key }))
}

pub(super) fn build_archive_mutation(
    operations: impl Iterator<Item = Operation>,
) -> Option<Mutation> {
    let operations = Some(operations.collect_vec()).filter(|all| !all.is_empty())?;
    Some(Mutation { schema: ARCHIVE_SCHEMA.clone(), body: MutationBody::Operations(operations) })
}

impl Storage {
    /// Returns up to `byte_limit` bytes of the conflicts that a `DROP` of `generations` at `cut` discards.
    pub fn copy_conflicts(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        generations: &[TableId],
        byte_limit: usize,
    ) -> SqlResult<ConflictCopies> {
        let filter = ConflictFilter { generations: Some(generations), ..Default::default() };
        self.copy_selected_conflicts(partition, cut, &filter, byte_limit)
    }

    /// Returns up to `byte_limit` bytes of the conflicts that a removal of `kind` at `cut` has with the
    /// late writes that `writes` selects. A `DELETE` counts as one of all rows.
    pub fn copy_late_writes(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        (kind, writes): (RemovalKind, &WriteFilter),
        byte_limit: usize,
    ) -> SqlResult<ConflictCopies> {
        let filter = ConflictFilter {
            generations: Some(&[writes.generation]),
            late_writes: Some((kind, writes)),
            ..Default::default()
        };
        self.copy_selected_conflicts(partition, cut, &filter, byte_limit)
    }

    fn copy_selected_conflicts(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        filter: &ConflictFilter,
        byte_limit: usize,
    ) -> SqlResult<ConflictCopies> {
        let (mut copies, mut byte_count) = (ConflictCopies::default(), 0);
        let result = self.visit_conflicts(partition, cut, filter, |conflicts| {
            // No `DROP` has seen a void commit, so its operations stay.
            for conflict in conflicts.iter().filter(|found| found.kind != ConflictKind::LostCommit)
            {
                let bytes = encode_value(conflict);
                byte_count += bytes.len();
                if byte_count > byte_limit {
                    copies.has_omissions = true;
                    return Err(SqlError::new(SqlState::QUERY_CANCELED, "byte_limit is reached"));
                }
                copies.conflicts.push((parse_conflict_id(&conflict.id)?, bytes));
            }
            Ok(())
        });
        if copies.has_omissions { Ok(copies) } else { result.map(|()| copies) }
    }
}

/// Passes the archived conflicts at `cut` to `visit_batch`. They include all that `filter` selects.
pub(super) fn visit_archived_conflicts(
    replica: &Replica,
    cut: &VersionVector,
    filter: &ConflictFilter,
    mut visit_batch: impl FnMut(Vec<Conflict>) -> SqlResult<()>,
) -> SqlResult<()> {
    let Some(table) = replica.find_readable_table(ARCHIVE_TABLE_ID, cut)? else { return Ok(()) };
    let mut keys = BTreeSet::new();
    for segment in table.segments.iter().filter(|segment| segment.has_operations()) {
        for row_indices in &(0..segment.get_row_count()).chunks(MAX_KEY_BATCH_SIZE) {
            for key in segment.read_keys(&row_indices.collect_vec())? {
                let [Value::Integer(first), Value::Integer(second)] = key[..] else { continue };
                let hash = hash_key(&key[..1]);
                if replica.partition.hash_range.contains(&hash)
                    && filter.selects_hashes(&(hash..=hash))
                {
                    keys.insert([first, second]);
                }
            }
        }
    }
    let parse_row = |row: Vec<Value>| match row.last() {
        Some(Value::Bytes(bytes)) => decode_value(bytes, "an archived conflict"),
        _ => Err(SqlError::internal("a row of the archive has no conflict")),
    };
    for keys in &keys.into_iter().chunks(BATCH_CONFLICT_COUNT) {
        let keys = keys.map(|key| key.map(Value::Integer).to_vec()).collect_vec();
        let rows = look_up_rows(&table, &table.schema, &keys, cut, usize::MAX)?;
        visit_batch(rows.into_iter().flatten().map(parse_row).try_collect()?)?;
    }
    Ok(())
}
