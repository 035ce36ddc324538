//! Turns a range of an origin's log into compressed deltas for replica sets.
//!
//! Destinations at nearby sequences share one pass over the log, in which each commit is decoded
//! and split once. A large delta is encoded here as segments, so its three replicas only store it.

use std::collections::BTreeMap;

use rumordb_storage::{Storage, split_blocks};
use rumordb_types::{Commit, Delta, Layout, NodeId, OriginId, PartitionId, SqlResult};

use super::{PushPrefixes, report_failure};
use crate::codec::{CompressedDeltas, encode_value};
use crate::log::CommitLog;
use crate::protocol::{Lane, SetId, Topology};

/// Asks for the deltas of `origin` up to sequence `up_to`, for each of `destinations`.
#[derive(Debug)]
pub struct DeltaRequest {
    pub(crate) origin: OriginId,
    pub(crate) up_to: u64,
    pub(crate) destinations: Vec<Destination>,
}

/// The deltas for each destination of a [`DeltaRequest`], where the log could supply them.
pub type DeltaResults = Vec<(Destination, Option<BuiltDeltas>)>;

/// A replica set that needs the commits of an origin after a sequence.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    pub(crate) set: SetId,
    pub(crate) after: u64,
    /// The replica that asked for the deltas and its lane, or `None` for a push to the whole set.
    pub(crate) requester: Option<(NodeId, Lane)>,
    /// For a push of an open origin, whether all live replicas have confirmed the previous one.
    pub(crate) is_confirmed: Option<bool>,
}

/// The deltas of all partitions of a replica set, up to sequence `to`.
#[derive(Debug)]
pub struct BuiltDeltas {
    pub(crate) to: u64,
    /// The weight of the whole commits in the range, including their rows of other sets.
    pub(crate) weight: u64,
    pub(crate) is_partial: bool,
    pub(crate) payload: CompressedDeltas,
}

pub(super) struct DeltaBuilder<'a> {
    pub log: &'a CommitLog,
    pub topology: &'a Topology,
    /// The layout of all destinations.
    pub layout: &'a Layout,
    pub storage: &'a Storage,
    pub prefixes: &'a PushPrefixes,
    pub origin: OriginId,
    pub up_to: u64,
}

/// The commits in `(from, from + weights.len()]`, split by partition.
#[derive(Default)]
struct SplitRange {
    from: u64,
    weights: Vec<u64>,
    parts: BTreeMap<PartitionId, Vec<Commit>>,
}

impl DeltaBuilder<'_> {
    /// Returns the deltas of each destination, or `None` if the log cannot supply them. One pass
    /// reads commits up to `weight_limit`.
    pub fn build_deltas(
        &self,
        mut destinations: Vec<Destination>,
        weight_limit: u64,
    ) -> DeltaResults {
        destinations.sort_by_key(|destination| destination.after);
        let mut range = SplitRange::default();
        let mut results = Vec::new();
        for (index, &destination) in destinations.iter().enumerate() {
            if destination.after >= range.get_end() {
                let result = self.split_range(destination.after, weight_limit);
                range = report_failure("reading the commit log", result).unwrap_or_default();
            }
            let is_last_use =
                destinations[index + 1..].iter().all(|next| next.set != destination.set);
            let built = (destination.after < range.get_end())
                .then(|| self.compress_deltas(&mut range, destination, is_last_use))
                .and_then(|result| report_failure("compressing deltas", result));
            results.push((destination, built));
        }
        results
    }

    fn split_range(&self, after: u64, weight_limit: u64) -> SqlResult<SplitRange> {
        let mut range = SplitRange { from: after, ..SplitRange::default() };
        for batch in self.log.read_batches(self.origin, after, self.up_to, weight_limit)? {
            for decoded in batch.decode_commits(range.get_end(), self.up_to) {
                let (mut commit, weight) = decoded?;
                for mutation in &mut commit.mutations {
                    split_blocks(mutation, self.layout)?;
                }
                range.weights.push(weight);
                for (partition, part) in commit.split_by_partition(self.layout) {
                    range.parts.entry(partition).or_default().push(part);
                }
            }
        }
        Ok(range)
    }

    fn compress_deltas(
        &self,
        range: &mut SplitRange,
        Destination { set, after, is_confirmed, .. }: Destination,
        is_last_use: bool,
    ) -> SqlResult<BuiltDeltas> {
        let to = range.get_end();
        let build_delta = |&partition| {
            let mut commits = range.parts.remove(&partition).unwrap_or_default();
            commits.retain(|commit| commit.id.sequence > after);
            Delta { partition, origin: self.origin, from: after, to, commits }
        };
        let deltas = self.topology.get_set(set).partitions.iter().map(build_delta);
        let (large, small): (Vec<_>, Vec<_>) =
            deltas.partition(|delta| self.storage.prefers_segments(delta));
        let payload = match is_confirmed {
            _ if small.is_empty() && is_confirmed != Some(false) => Ok(CompressedDeltas::default()),
            Some(is_confirmed) => {
                self.prefixes.compress_push((self.origin, set), is_confirmed, &small)
            }
            None => CompressedDeltas::compress_encoding(&encode_value(&small), &[]),
        };
        let payload = payload.and_then(|mut payload| {
            payload.segment_deltas = large
                .iter()
                .map(|delta| self.storage.encode_delta(delta))
                .collect::<SqlResult<_>>()?;
            Ok(payload)
        });
        if !is_last_use {
            let deltas = large.into_iter().chain(small);
            range.parts.extend(deltas.map(|delta| (delta.partition, delta.commits)));
        }
        let weight = range.weights[(after - range.from) as usize..].iter().sum();
        Ok(BuiltDeltas { to, weight, is_partial: to < self.up_to, payload: payload? })
    }
}

impl SplitRange {
    fn get_end(&self) -> u64 {
        self.from + self.weights.len() as u64
    }
}
