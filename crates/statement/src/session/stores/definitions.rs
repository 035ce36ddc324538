//! Keeps a gateway from using outdated definitions for the transactions of a store.
//!
//! The cut of a local copy names the DDL of its tables, and a gateway that lacks that DDL takes no transaction.
//! Before a rejection, it must also have missed no other DDL, `GRANT` or `ALTER PUBLICATION`.
//!
//! Waiting for all nodes would let one failed node and one invalid transaction hold back all later sales of a
//! store. So a gateway needs the commits of a majority, and those that the store's local copy has.

use itertools::Itertools;
use rumordb_replication::NodeState;
use rumordb_transaction::{decode_token_suffix, encode_token_with_suffix};
use rumordb_types::{CommitId, Cut, SqlError, SqlResult, SqlState, VersionVector};

use super::publication::Publication;
use super::validation::Rejection;
use super::{CONFIRMATION_TIMEOUT, collect_commits, decode_cut, parse_comparable_cut};
use crate::node::Node;
use crate::session::Session;

/// The nodes whose commits a gateway has obtained since a batch has arrived.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) enum Quorum {
    #[default]
    None,
    Majority,
    All,
}

/// Returns the text of `cut` for a local copy of `publication`. It also names the DDL of the published tables.
pub(super) fn format_copy_cut(
    node: &Node,
    publication: &Publication,
    cut: &Cut,
) -> SqlResult<String> {
    let names = publication.sources.iter().map(|table| table.name.clone()).collect_vec();
    let version = publication.catalog.get_table_version(&names);
    let cut = node.replication.compact_cut(cut);
    encode_token_with_suffix(&node.token_key, &cut, &Default::default(), &version)
}

impl Session {
    /// Waits briefly until the catalog has the DDL that `copy_cut` names, or fails with SQLSTATE 58R01.
    pub(super) async fn wait_for_copy_definitions(&mut self, copy_cut: &str) -> SqlResult<()> {
        match decode_cut(&self.node, copy_cut) {
            Err(error) if error.state == SqlState::DATA_UNAVAILABLE => return Err(error),
            // The DDL of another cluster never arrives.
            Err(_) => return Ok(()),
            Ok(_) => {}
        }
        let version: VersionVector =
            decode_token_suffix(&self.node.token_key, copy_cut).unwrap_or_default();
        let view = self.node.replication.get_view();
        let is_valid =
            |&(origin, sequence): &_| !view.get_seals().is_void(CommitId { origin, sequence });
        let version = version.iter().filter(is_valid).collect();
        let cause = "this node lacks DDL that the store's local copy has";
        Box::pin(self.wait_for_catalog_version(&version, cause)).await
    }
}

impl Quorum {
    /// Obtains the definitions that `rejections` need to be final, and returns whether any were missing. Fails
    /// with SQLSTATE 58R01 so that the store tries another gateway. `copy_cut` is the cut of its local copy.
    pub async fn fetch_definitions(
        &mut self,
        node: &Node,
        copy_cut: Option<&str>,
        rejections: &[Rejection],
    ) -> SqlResult<bool> {
        let errors = rejections.iter().filter(|rejection| !rejection.is_applied);
        let mut errors = errors.map(|rejection| &rejection.error);
        let Some(error) = errors.clone().next() else { return Ok(false) };
        // Only DDL that this node lacks can have given the store a column that was never here.
        let required = match errors.any(|error| error.state == SqlState::UNDEFINED_COLUMN) {
            true => Self::All,
            false => Self::Majority,
        };
        if required <= *self {
            return Ok(false);
        }
        let reason = format!("a transaction of the store would be rejected: {}", error.message);
        let mut cut = if required == Self::All {
            let reason = "a transaction of the store has an unknown column";
            collect_commits(node, |missing_count| missing_count == 0, reason).await?
        } else {
            let node_count = node.replication.get_view().get_layout().nodes.len();
            collect_commits(node, |missing_count| 2 * missing_count < node_count, &reason).await?
        };
        cut.join(&parse_comparable_cut(node, copy_cut)?.unwrap_or_default());
        node.replication.wait_until_visible(&cut, CONFIRMATION_TIMEOUT).await.map_err(|_| {
            let message =
                format!("this node lacks commits of the store's local copy, and {reason}");
            SqlError::new(SqlState::DATA_UNAVAILABLE, message)
        })?;
        *self = required;
        Ok(true)
    }
}

/// Returns whether fewer than half of the nodes are down for `node`.
pub(super) fn reaches_majority(node: &Node) -> bool {
    let view = node.replication.get_view();
    let nodes = &view.get_layout().nodes;
    let down_nodes = nodes.iter().filter(|other| view.get_node_state(other.id) == NodeState::Down);
    2 * down_nodes.count() < nodes.len()
}
