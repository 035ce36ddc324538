//! Turns a range of an origin's log into compressed deltas for replica sets.
//!
//! Destinations at nearby sequences share one pass over the log, in which each commit is decoded
//! and split once. A large delta is encoded here as segments, so its three replicas only store it.

use std::collections::BTreeMap;

use rumordb_storage::{SegmentDelta, Storage, split_blocks};
use rumordb_types::{
    Commit, Delta, Layout, MutationBody, NodeId, OriginId, PartitionId, SqlResult,
};

use super::{PushPrefixes, Workers, report_failure};
use crate::codec::{CompressedDeltas, encode_value};
use crate::protocol::{Lane, SetId, Topology};

/// The weight of a range from which on several threads encode its partitions.
const MIN_PARALLEL_WEIGHT: u64 = 16 << 20;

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
    pub workers: &'a Workers,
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
    /// The deltas of the whole range that are encoded already. `parts` lacks their commits.
    encoded_deltas: BTreeMap<PartitionId, SegmentDelta>,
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
                let result = self
                    .split_range(destination.after, weight_limit)
                    .and_then(|range| self.encode_large_range(range, &destinations[index..]));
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
        let layout = self.layout;
        let split_commit = |mut commit: Commit| {
            commit.mutations.iter_mut().try_for_each(|mutation| split_blocks(mutation, layout))?;
            Ok(commit.split_by_partition(layout))
        };
        for batch in self.workers.read_batches(self.origin, after, self.up_to, weight_limit)? {
            let (sequences, thread_count) =
                ((range.get_end(), self.up_to), self.storage.get_thread_count());
            for decoded in batch.decode_commits(sequences, thread_count, split_commit) {
                let (weight, parts) = decoded?;
                range.weights.push(weight);
                for (partition, part) in parts.into_iter().flatten() {
                    append_part(range.parts.entry(partition).or_default(), part);
                }
            }
        }
        Ok(range)
    }

    /// Encodes the partitions of a large `range` together, if `destinations` need all of it or none.
    fn encode_large_range(
        &self,
        mut range: SplitRange,
        destinations: &[Destination],
    ) -> SqlResult<SplitRange> {
        let (from, to) = (range.from, range.get_end());
        let destinations = destinations.iter().filter(|destination| destination.after < to);
        if range.weights.iter().sum::<u64>() < MIN_PARALLEL_WEIGHT
            || destinations.clone().any(|destination| destination.after != from)
        {
            return Ok(range);
        }
        let mut deltas = Vec::new();
        for &partition in
            destinations.flat_map(|found| &self.topology.get_set(found.set).partitions)
        {
            let commits = range.parts.remove(&partition).unwrap_or_default();
            let delta = Delta { partition, origin: self.origin, from, to, commits };
            if self.storage.prefers_segments(&delta) {
                deltas.push(delta);
            } else {
                range.parts.insert(partition, delta.commits);
            }
        }
        let partitions: Vec<_> = deltas.iter().map(|delta| delta.partition).collect();
        range
            .encoded_deltas
            .extend(partitions.into_iter().zip(self.storage.encode_deltas(deltas)?));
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
        let partitions = self.topology.get_set(set).partitions.iter();
        let deltas =
            partitions.clone().filter(|id| !range.encoded_deltas.contains_key(id)).map(build_delta);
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
            payload
                .segment_deltas
                .extend(partitions.filter_map(|id| range.encoded_deltas.get(id).cloned()));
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

/// Appends `part` to `commits`. If it continues the last one, their operations become one mutation
/// again, which storage then sorts by key as a whole.
fn append_part(commits: &mut Vec<Commit>, part: Commit) {
    let Some(commit) = commits.last_mut().filter(|commit| commit.id == part.id) else {
        return commits.push(part);
    };
    for mut mutation in part.mutations {
        if let Some(last) =
            commit.mutations.last_mut().filter(|last| last.schema == mutation.schema)
            && let (MutationBody::Operations(earlier), MutationBody::Operations(later)) =
                (&mut last.body, &mut mutation.body)
        {
            earlier.append(later);
        } else {
            commit.mutations.push(mutation);
        }
    }
}
