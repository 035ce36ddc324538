//! Lists the clients that a node knows of, for the directory of another.
//!
//! A node repeats its request whenever a peer has been late, so an overload causes many. A request
//! therefore has the *cursor* of the last reply, and the next reply lists only what has changed since.

use std::collections::BTreeSet;
use std::time::Duration;

use rumordb_types::{ClientId, CommitId, NodeId};
use serde::{Deserialize, Serialize};

use super::Clients;
use crate::protocol::context::Context;
use crate::protocol::node_set::NodeSet;

/// What the replies of one node have listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirectoryCursor {
    boot_id: u64,
    /// The monotonic time of that node at its last reply.
    time: Duration,
    /// The nodes whose entries in its directory the replies have had.
    listed_nodes: NodeSet,
}

impl DirectoryCursor {
    /// Returns whether the same process has returned this cursor after `other`.
    pub(super) fn follows_cursor(&self, other: &Self) -> bool {
        self.boot_id == other.boot_id && self.time > other.time
    }
}

/// The part of a reply that depends on the cursor of its request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientListing {
    /// The clients whose writes the sender has taken or mirrored, each with the node that took them.
    pub(super) writers: Vec<(ClientId, NodeId)>,
    /// Entries of the sender's directory, whose nodes the receiver may not reach.
    pub(super) known_writers: Vec<(ClientId, NodeId)>,
    pub(super) cursor: DirectoryCursor,
}

impl Clients {
    /// Lists the clients for `receiver`, without those that the reply with `cursor` has covered.
    pub(super) fn build_listing(
        &mut self,
        context: &mut Context,
        receiver: NodeId,
        cursor: Option<DirectoryCursor>,
    ) -> ClientListing {
        let boot_id = *self.boot_id.get_or_insert_with(|| context.generate_id());
        let DirectoryCursor { time, listed_nodes: previous_nodes, .. } =
            cursor.filter(|cursor| cursor.boot_id == boot_id).unwrap_or_default();
        let clients = self.table.list_clients(time).into_iter();
        let clients = clients.chain(self.announcer.list_clients(time));
        let mut writers: BTreeSet<_> = self.mirrored.list_writers(time).collect();
        writers.extend(clients.map(|client| (client, context.node)));

        let selected_nodes = self.directory.select_listed_nodes(context, receiver);
        // A commit skips dormant entries, whose writes the sender may lack.
        let mut unattributed_nodes = self.collect_unattributed_nodes();
        unattributed_nodes.intersect(&selected_nodes);
        let mut listed_nodes = previous_nodes.clone();
        listed_nodes.unite(&selected_nodes);
        let known_writers = self.directory.list_known_writers(context.now, |node, entry| {
            let is_new = !previous_nodes.contains(node) || time <= entry.creation_time;
            unattributed_nodes.contains(node) || is_new && listed_nodes.contains(node)
        });
        writers.extend(known_writers.iter().filter(|(_, node)| unattributed_nodes.contains(*node)));
        let cursor = DirectoryCursor { boot_id, time: context.now, listed_nodes };
        ClientListing { writers: writers.into_iter().collect(), known_writers, cursor }
    }

    /// Returns the nodes with commits whose clients this mirror has forgotten, and that a node may lack.
    fn collect_unattributed_nodes(&self) -> NodeSet {
        let commits = self.mirrored.unattributed_commits.iter().filter(|&(origin, sequence)| {
            self.view
                .as_ref()
                .is_some_and(|view| !view.is_on_every_node(CommitId { origin, sequence }))
        });
        commits.map(|(origin, _)| origin.get_node()).collect()
    }
}
