//! Keeps a gateway from rejecting a transaction because it has missed DDL, a `GRANT` or an `ALTER PUBLICATION`.
//!
//! Waiting for all nodes would let one failed node and one invalid transaction hold back all later sales of a
//! store. So a gateway needs the commits of a majority, and those that the store's local copy has.

use std::sync::Arc;

use rumordb_replication::NodeState;
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::publication::Publication;
use super::validation::{Rejection, Validator};
use super::{CONFIRMATION_TIMEOUT, collect_commits, parse_comparable_cut};
use crate::node::Node;

/// Fails with SQLSTATE 58R01 if `validator` may have made `rejections` by outdated definitions, so that the
/// store tries another gateway. `copy_cut` is the cut of its local copy.
pub(super) async fn check_rejections_are_final(
    node: &Arc<Node>,
    validator: &Validator,
    copy_cut: Option<&str>,
    rejections: &[Rejection],
) -> SqlResult<()> {
    let errors = rejections.iter().filter(|rejection| !rejection.is_applied);
    let mut errors = errors.map(|rejection| &rejection.error);
    let Some(error) = errors.clone().next() else { return Ok(()) };
    let reason = format!("a transaction of the store would be rejected: {}", error.message);
    // Only DDL that this node lacks can have given the store a column that was never here.
    let mut cut = if errors.any(|error| error.state == SqlState::UNDEFINED_COLUMN) {
        let reason = "a transaction of the store has an unknown column";
        collect_commits(node, |missing_count| missing_count == 0, reason).await?
    } else {
        let node_count = node.replication.get_view().get_layout().nodes.len();
        collect_commits(node, |missing_count| 2 * missing_count < node_count, &reason).await?
    };
    cut.join(&parse_comparable_cut(node, copy_cut)?.unwrap_or_default());
    node.replication.wait_until_visible(&cut, CONFIRMATION_TIMEOUT).await.map_err(|_| {
        let message = format!("this node lacks commits of the store's local copy, and {reason}");
        SqlError::new(SqlState::DATA_UNAVAILABLE, message)
    })?;
    let Validator { store_id, publication, .. } = validator;
    let current = Publication::read(node, *store_id, Some(publication.clone())).await?;
    if Arc::ptr_eq(publication, &current) {
        return Ok(());
    }
    let message = "the definitions have changed since the batch of the store was checked";
    Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message))
}

/// Returns whether fewer than half of the nodes are down for `node`.
pub(super) fn reaches_majority(node: &Node) -> bool {
    let view = node.replication.get_view();
    let nodes = &view.get_layout().nodes;
    let down_nodes = nodes.iter().filter(|other| view.get_node_state(other.id) == NodeState::Down);
    2 * down_nodes.count() < nodes.len()
}
