//! The rows of `system.layout` and `system.stored_replicas`.

use std::collections::BTreeMap;

use rumordb_replication::{LayoutPhase, Member, MemberRole, Replication};
use rumordb_types::{Layout, NodeDescriptor, Partition, Value};

use super::remote::fetch_health;
use crate::values::Row;

/// Returns one row for each node that was ever added.
pub async fn list_members(replication: &Replication) -> Vec<Row> {
    let mut health = BTreeMap::new();
    if replication.get_view().get_layout_state().target.is_some() {
        health.extend(fetch_health(replication).await);
    }
    let view = replication.get_view();
    let state = view.get_layout_state();
    let build_row = |member: &Member| {
        let NodeDescriptor { id, name, region } = member.descriptor.clone();
        let count_partitions =
            |layout: &Layout| Value::Integer(layout.list_node_partitions(id).count() as i64);
        let role = match member.role {
            _ if state.is_suspended(id) => "suspended".into(),
            MemberRole::Active if state.get_read_layout().get_node(id).is_none() => {
                "joining".into()
            }
            role => role.to_string(),
        };
        let is_awaited = match state.phase {
            LayoutPhase::Stable => {
                matches!(member.role, MemberRole::Draining | MemberRole::Drained)
            }
            _ => view.is_awaited(id),
        };
        let copied_fraction = health.get(&name).and_then(|health| health.copied_fraction);
        vec![
            Value::Text(name),
            Value::Text(region),
            Value::Text(role),
            Value::Text(state.phase.to_string()),
            Value::Boolean(is_awaited),
            count_partitions(&state.current),
            count_partitions(state.target.as_ref().unwrap_or(&state.current)),
            copied_fraction
                .map_or(Value::Null, |fraction| Value::Integer((100.0 * fraction) as i64)),
        ]
    };
    state.members.values().map(build_row).collect()
}

/// Returns one row for each replica on the disk of this node, without the node's name.
pub(super) fn list_local_replicas(replication: &Replication) -> Vec<Row> {
    let (view, node) = (replication.get_view(), replication.get_network().get_node_id());
    let (state, storage) = (view.get_layout_state(), replication.get_storage());
    let build_row = |(Partition { id, hash_range, .. }, _)| {
        let is_assigned = |layout: &Layout| {
            layout.get_partition(id).is_some_and(|partition| partition.replicas.contains(&node))
        };
        let replica_state = match state.target.as_deref() {
            _ if is_assigned(view.get_layout()) => "serving",
            Some(target) if is_assigned(target) => "incoming",
            _ => "outgoing",
        };
        Some(vec![
            Value::Integer(id.0.into()),
            Value::Text(format!("{:016x}", hash_range.start())),
            Value::Text(format!("{:016x}", hash_range.end())),
            Value::Text(replica_state.to_owned()),
            Value::Integer(storage.count_rows(id).ok()? as i64),
            Value::Integer(storage.count_stored_bytes(id) as i64),
        ])
    };
    storage.list_replicas().into_iter().filter_map(build_row).collect()
}
