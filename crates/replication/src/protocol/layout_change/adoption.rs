//! Makes a layout state durable, and then applies it to every part of the state machine.

use std::sync::Arc;
use std::time::Duration;

use rumordb_types::{Partition, SqlResult, VersionVector};

use super::Handovers;
use crate::protocol::push_routes::Grid;
use crate::protocol::{Lane, Protocol, Response, Topology};
use crate::worker::Job;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl Protocol {
    /// Stores the pending state, or else drops the replicas that are handed over. One job runs at a
    /// time, so no replica is dropped after a later layout has assigned it to this node again.
    pub(super) fn store_layout(&mut self) {
        let Self { context, layout_change: change, .. } = self;
        if change.is_storing || !context.is_due(change.retry_time) {
            return;
        }
        let (state, dropped) = match &change.pending {
            Some(state) => (state.clone(), Vec::new()),
            None => {
                for id in change.requests.drain(..) {
                    context.send_response(id, Ok(Response::Finished));
                }
                // The next layout may assign a replica to this node again, as after a suspension.
                let dropped = self.handovers.advance_handovers(context);
                let has_next_layout = change.needs_new_target
                    || context.topology.state.target.is_some()
                    || context.topology.is_resuming(context.node);
                if dropped.is_empty() || has_next_layout {
                    return;
                }
                (context.topology.state.clone(), dropped)
            }
        };
        change.is_storing = true;
        context.run_job(Lane::Live, Job::StoreLayout { state, dropped });
    }

    /// `result` has the replicas that the disk holds after the state of `topology` was stored.
    pub(in crate::protocol) fn handle_stored_layout(
        &mut self,
        topology: Arc<Topology>,
        result: SqlResult<Vec<(Partition, VersionVector)>>,
    ) {
        let Self { context, layout_change: change, .. } = self;
        change.is_storing = false;
        match result {
            Ok(stored) => {
                change.pending.take_if(|pending| *pending == topology.state);
                if topology.state != context.topology.state {
                    self.adopt_topology(topology, &stored);
                }
                self.handovers = Handovers::new(&self.context, &self.replicas, stored);
            }
            Err(error) => {
                change.retry_time = context.now + RETRY_INTERVAL;
                let error = error.with_hint("The change may still take effect.");
                for id in change.requests.drain(..) {
                    context.send_response(id, Err(error.clone()));
                }
            }
        }
    }

    fn adopt_topology(&mut self, topology: Arc<Topology>, stored: &[(Partition, VersionVector)]) {
        let Self { context, layout_change: change, .. } = self;
        let (state, layout) = (&topology.state, &topology.layout);
        tracing::info!(
            node = %context.node, phase = %state.phase, node_count = layout.nodes.len(),
            partition_count = layout.partitions.len(), "adopted a layout"
        );
        (change.is_settled, change.needs_new_target) =
            (state.is_settled(), state.needs_new_target());
        change.goal = None;
        change.exchange_times.clear();
        let previous = std::mem::replace(&mut context.topology, topology);
        change.query_layouts.retain(|layout| layout.strong_count() > 0);
        change.query_layouts.push(Arc::downgrade(&previous.query_layout));

        context.peers.adopt_topology(&context.topology);
        context.grid = Grid::new(context.node, &context.topology);
        context.client_routes.adopt_topology(context.node, &context.topology);
        self.gossiper.adopt_topology(context, previous.versions);
        self.replicas.adopt_topology(context, stored);
        self.anti_entropy.adopt_replicas(context, &self.replicas);
        self.recovery.adopt_topology(context);
        if !previous.versions.is_compatible(context.topology.versions) {
            self.rejoin_tracker.add_sample(context);
        }
        let pushers = self.holders.values_mut().filter_map(|holder| holder.pusher.as_mut());
        pushers.for_each(|pusher| pusher.open_streams(context, None));
        self.compared_version = 0;
        self.update_suspension_candidates();
    }
}
