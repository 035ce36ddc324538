//! The conflicts that exist only in the archive: the record of a purge that some member has not confirmed (I9),
//! and those of a restored backup.

use rumordb_types::hash::hash_key;
use rumordb_types::{ColumnType, Mutation, Operation, SqlResult, Value, VersionVector};

use super::archive::{build_archive_key, build_archive_mutation};
use super::{Conflict, ConflictValue, format_id, parse_conflict_id};
use crate::encoding::encode_value;
use crate::replay::ConflictKind;

/// Returns the write that lists a conflict for each of `table_names`, if there are any. Its id depends
/// on the name and on `hiding_commits`, so a purge that two nodes force is listed once.
pub fn build_forced_purge_conflicts(
    table_names: &[String],
    hiding_commits: &VersionVector,
    reason: &str,
    blocking_node_names: &str,
) -> Option<Mutation> {
    let build_value = |(name, text): (&str, &str)| ConflictValue {
        column_name: name.into(),
        column_type: ColumnType::Text,
        value: Value::Text(text.into()),
        is_missing_value: false,
    };
    let values = [("reason", reason), ("blocking_nodes", blocking_node_names)].map(build_value);
    let commits_hash = hash_key(&[Value::Bytes(encode_value(hiding_commits))]);
    let build_conflict = |table_name: &String| {
        let name_hash = hash_key(&[Value::Text(table_name.clone())]);
        Conflict {
            id: format_id(name_hash, commits_hash),
            table_name: table_name.clone(),
            primary_key: Vec::new(),
            kind: ConflictKind::ForcedPurge,
            lost_values: values.to_vec(),
            winning_values: Vec::new(),
        }
    };
    let conflicts = Vec::from_iter(table_names.iter().map(build_conflict));
    build_conflict_copies(&conflicts).expect("format_id returns a valid id")
}

/// Returns the write that archives `conflicts`, if there are any.
pub fn build_conflict_copies(conflicts: &[Conflict]) -> SqlResult<Option<Mutation>> {
    let build_operation = |conflict: &Conflict| {
        let mut row = build_archive_key(parse_conflict_id(&conflict.id)?);
        row.push(Value::Bytes(encode_value(conflict)));
        Ok(Operation::Insert { row })
    };
    let operations = conflicts.iter().map(build_operation).collect::<SqlResult<Vec<_>>>()?;
    Ok(build_archive_mutation(operations.into_iter()))
}
