//! The *archive*: copies of the conflicts whose operations a purge discards.
//!
//! Commits before the purge insert them into an internal table, each in the partition that has reported it.
//! A cut therefore has a conflict, its copy or both, under the same id. It is listed once.
//!
//! The table of deleted conflicts hides a copy, and a [sweep](super::sweep) then removes it.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use rumordb_catalog::build_internal_schema;
use rumordb_types::hash::hash_key;
use rumordb_types::{
    ColumnType, Distribution, Mutation, MutationBody, Operation, PartitionId, SqlError, SqlResult,
    TableSchema, Value, VersionVector,
};

use super::search::ConflictVisitor;
use super::{Conflict, ConflictFilter, build_deletion_row, parse_conflict_id};
use crate::encoding::{decode_value, encode_value};
use crate::replica::Replica;
use crate::storage::Storage;

pub(crate) use rumordb_catalog::ARCHIVE_TABLE_ID;

/// The number of archived conflicts that are read together.
const BATCH_CONFLICT_COUNT: usize = 256;
/// The encoded size of the copies in one commit. It keeps the commit out of the bulk lane.
const COMMIT_BYTE_COUNT: usize = 512 << 10;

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

/// Returns the key of the conflict `id` in the archive.
pub(super) fn build_archive_key(id: u128) -> Vec<Value> {
    build_deletion_row(id)
}

pub(super) fn build_archive_mutation(
    operations: impl Iterator<Item = Operation>,
) -> Option<Mutation> {
    let operations = Some(operations.collect_vec()).filter(|all| !all.is_empty())?;
    Some(Mutation { schema: ARCHIVE_SCHEMA.clone(), body: MutationBody::Operations(operations) })
}

impl Storage {
    /// Passes the writes that archive the conflicts which `filter` selects in `partition` at `cut` to
    /// `commit_copies`. Each fits a small commit, unless one conflict is larger.
    pub fn copy_conflicts(
        &self,
        partition: PartitionId,
        cut: &VersionVector,
        filter: &ConflictFilter,
        commit_copies: impl FnMut(Mutation) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let seals = self.get_seals();
        commit_in_parts(commit_copies, |visit| {
            self.visit_conflicts(partition, (cut, &seals), filter, visit)
        })
    }
}

/// Passes the writes that archive the conflicts of `visit_conflicts` to `commit_copies`.
pub(super) fn commit_in_parts(
    mut commit_copies: impl FnMut(Mutation) -> SqlResult<()>,
    visit_conflicts: impl FnOnce(&mut ConflictVisitor) -> SqlResult<()>,
) -> SqlResult<()> {
    let (mut operations, mut byte_count) = (Vec::new(), 0);
    let mut commit_operations = |operations: &mut Vec<Operation>| {
        build_archive_mutation(operations.drain(..)).map_or(Ok(()), &mut commit_copies)
    };
    visit_conflicts(&mut |conflicts| {
        for conflict in conflicts {
            let bytes = encode_value(&conflict);
            byte_count += bytes.len();
            if byte_count > COMMIT_BYTE_COUNT {
                byte_count = bytes.len();
                commit_operations(&mut operations)?;
            }
            let mut row = build_archive_key(parse_conflict_id(&conflict.id)?);
            row.push(Value::Bytes(bytes));
            operations.push(Operation::Insert { row });
        }
        Ok(())
    })?;
    commit_operations(&mut operations)
}

/// Passes the archived conflicts at `cut`, also deleted ones, to `visit_batch`. They include all that `filter` selects.
pub(super) fn visit_archived_conflicts(
    replica: &Replica,
    cut: &VersionVector,
    filter: &ConflictFilter,
    mut visit_batch: impl FnMut(Vec<Conflict>) -> SqlResult<()>,
) -> SqlResult<()> {
    let Some(archive) = replica.find_internal_rows(ARCHIVE_TABLE_ID, cut)? else { return Ok(()) };
    let mut keys = BTreeSet::new();
    archive.visit_keys(|key| {
        let hash = hash_key(&key[..1]);
        if let [Value::Integer(first), Value::Integer(second)] = key[..]
            && filter.selects_hashes(&(hash..=hash))
        {
            keys.insert([first, second]);
        }
        Ok(())
    })?;
    let parse_row = |row: Vec<Value>| match row.last() {
        Some(Value::Bytes(bytes)) => decode_value(bytes, "an archived conflict"),
        _ => Err(SqlError::internal("a row of the archive has no conflict")),
    };
    for keys in &keys.into_iter().chunks(BATCH_CONFLICT_COUNT) {
        let keys = keys.map(|key| key.map(Value::Integer).to_vec()).collect_vec();
        visit_batch(archive.read_rows(keys)?.into_iter().map(parse_row).try_collect()?)?;
    }
    Ok(())
}
