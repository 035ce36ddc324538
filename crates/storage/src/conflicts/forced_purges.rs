//! The record of a purge that some member has not confirmed (I9). It is a conflict in the archive.

use rumordb_types::hash::hash_key;
use rumordb_types::{ColumnType, Mutation, Operation, Value, VersionVector};

use super::archive::{build_archive_key, build_archive_mutation};
use super::{Conflict, ConflictValue, format_id};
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
    build_archive_mutation(table_names.iter().map(|table_name| {
        let name_hash = hash_key(&[Value::Text(table_name.clone())]);
        let conflict = Conflict {
            id: format_id(name_hash, commits_hash),
            table_name: table_name.clone(),
            primary_key: Vec::new(),
            kind: ConflictKind::ForcedPurge,
            lost_values: values.to_vec(),
            winning_values: Vec::new(),
        };
        let mut row = build_archive_key(u128::from(name_hash) << 64 | u128::from(commits_hash));
        row.push(Value::Bytes(encode_value(&conflict)));
        Operation::Insert { row }
    }))
}
