//! Tells a replica that is catching up from one whose missing commits are unreachable.
//!
//! When a read has waited for a second, its replica asks who holds the missing commits: the other replicas
//! of the partition and, for what those lack, the nodes with the logs. A reply also proves that the
//! link works in both directions. The read keeps waiting while recent replies cover all that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rumordb_types::{NodeId, OriginId, PartitionId, VersionVector};

use super::context::{Context, compute_repetition_interval};
use super::{LogRange, Message, Protocol};

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// The time for which a reply shows that its sender is reachable.
const REPLY_LIFETIME: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Sources {
    /// The commits that each node can supply to a partition, and when that report expires.
    replies: BTreeMap<(PartitionId, NodeId), (Vec<LogRange>, Duration)>,
    request_times: BTreeMap<PartitionId, Duration>,
    /// When the nodes with the logs are next asked, and the interval before that.
    log_request_times: BTreeMap<PartitionId, (Duration, Duration)>,
}

impl Sources {
    pub fn handle_reply(
        &mut self,
        context: &Context,
        source: (PartitionId, NodeId),
        ranges: Vec<LogRange>,
    ) {
        let (partition, node) = source;
        let interval = match context.topology.list_sources(context.node, partition).contains(&node)
        {
            true => Duration::ZERO,
            false => self.log_request_times.get(&partition).map_or(Duration::ZERO, |times| times.1),
        };
        let lifetime = REPLY_LIFETIME + interval.saturating_sub(REQUEST_INTERVAL);
        self.replies.insert(source, (ranges, context.now + lifetime));
    }

    pub fn expire_replies(&mut self, context: &mut Context) {
        self.replies.retain(|_, (_, expiry_time)| !context.is_due(*expiry_time));
    }

    /// Returns `held`, the vector of the replica of `partition`, with the commits that it can fetch.
    pub fn compute_reachable_vector(
        &self,
        partition: PartitionId,
        held: &VersionVector,
    ) -> VersionVector {
        self.extend_vector(held, |&(other, _)| other == partition)
    }

    fn extend_vector(
        &self,
        held: &VersionVector,
        is_source: impl Fn(&(PartitionId, NodeId)) -> bool,
    ) -> VersionVector {
        let replies = self.replies.iter().filter(|(source, _)| is_source(source));
        let mut ranges: Vec<_> = replies.flat_map(|(_, (ranges, _))| ranges).collect();
        ranges.sort_by_key(|range| range.from);
        let mut reachable = held.clone();
        for range in ranges {
            if range.from <= reachable.get_sequence(range.origin) {
                reachable.advance_origin(range.origin, range.to);
            }
        }
        reachable
    }

    /// Asks for the sources of the `missing` commits of `partition`, whose replica has `held`.
    pub fn request_sources(
        &mut self,
        context: &mut Context,
        partition: PartitionId,
        held: &VersionVector,
        missing: &VersionVector,
    ) {
        let request_time = self.request_times.get(&partition).copied().unwrap_or_default();
        if !context.is_due(request_time) {
            return;
        }
        self.request_times.insert(partition, context.start_timer(REQUEST_INTERVAL));
        let mut nodes = BTreeSet::from_iter(context.topology.list_sources(context.node, partition));
        nodes.insert(context.node);
        let reachable =
            self.extend_vector(held, |(other, node)| *other == partition && nodes.contains(node));
        let remaining =
            missing.iter().filter(|&(origin, sequence)| reachable.get_sequence(origin) < sequence);
        let owners: BTreeSet<_> =
            remaining.map(|(origin, _)| context.topology.find_origin_owner(origin)).collect();
        let (log_request_time, interval) = self.log_request_times.entry(partition).or_default();
        if *log_request_time <= context.now {
            *interval = compute_repetition_interval(REQUEST_INTERVAL, owners.len());
            *log_request_time = context.now + *interval;
            nodes.extend(owners);
        }
        let origins = missing.iter().map(|(origin, _)| origin).collect();
        let request = Message::SourceRequest { partition, origins };
        nodes.iter().for_each(|&node| context.send_control_message(node, request.clone()));
        let is_repetition = context.now < request_time + REQUEST_INTERVAL;
        if is_repetition && !self.compute_reachable_vector(partition, held).covers(missing) {
            nodes.retain(|&node| !self.replies.contains_key(&(partition, node)));
            context.search_proxies(&Vec::from_iter(nodes), &request);
        }
    }
}

impl Protocol {
    /// Returns the commits of `origins` that this node can supply to a replica of `partition`.
    pub(super) fn list_supplied_ranges(
        &self,
        partition: PartitionId,
        origins: &[OriginId],
    ) -> Vec<LogRange> {
        let mut ranges = Vec::new();
        for &origin in origins {
            let stored = self
                .replicas
                .get_replica(partition)
                .map(|replica| (0, replica.vector.get_sequence(origin)));
            let holder = self
                .holders
                .get(&origin)
                .filter(|holder| holder.pusher.is_some() && holder.unreadable_sequence == 0);
            let logged = holder.into_iter().flat_map(|holder| holder.held.list_ranges());
            ranges.extend(logged.chain(stored).map(|(from, to)| LogRange { origin, from, to }));
        }
        ranges
    }
}
