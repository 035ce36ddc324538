//! Supplies commits from the replicas and logs that were set aside, until they are refilled.
//!
//! A node that cannot open one segment sets all its replicas aside. If each node of a partition has done
//! that, no replica is left to refill the others. So a node answers their pulls with those commits of its
//! damaged replica that lie outside the ranges of the unreadable segments.
//!
//! The same goes for the records after a damaged one in a log, which its own replicas cannot apply across the
//! gap. A peer that has filled the gap pulls them, and the node then pulls them from that peer.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use rumordb_types::{HashRange, OriginId, PartitionId, SqlResult, VersionVector};

use super::select_later_logs;
use crate::files::{FileId, FileStore};
use crate::ingest::Ingestion;
use crate::log::{ReplayedLog, replay_log};
use crate::manifest::Manifest;
use crate::replica::Replica;
use crate::segment_delta::{SegmentDelta, SequenceRange};
use crate::storage::Storage;
use crate::supply;

/// The operations of a replica that was set aside. Its flags and resolved rows are not valid.
#[derive(Debug)]
pub(crate) struct SalvagedReplica {
    pub replica: Replica,
    /// The commits of the segments and records that `replica` lacks.
    pub gaps: Vec<(OriginId, RangeInclusive<u64>)>,
}

impl Storage {
    /// Opens the replicas and logs that were set aside, unless they have been refilled.
    pub(super) fn open_salvaged_replicas(&self) {
        for files in self.files.open_damaged_directories(&self.options) {
            match self.salvage_directory(&files) {
                Ok(replicas) => {
                    self.salvaged_replicas.lock().extend(replicas.into_values().map(Arc::new))
                }
                Err(error) => tracing::warn!(%error, "cannot read the files that were set aside"),
            }
            self.close_salvaged_replicas();
        }
    }

    /// Without a readable manifest, the replicas have only the commits of the logs.
    fn salvage_directory(
        &self,
        files: &FileStore,
    ) -> SqlResult<BTreeMap<PartitionId, SalvagedReplica>> {
        let manifest = Manifest::read_with_repair(files);
        let manifest_number = manifest.as_ref().map_or(0, |manifest| manifest.file_number);
        let logs = select_later_logs(files.list_files()?, manifest_number).collect_vec();
        let build_empty_replica =
            |(partition, _)| SalvagedReplica { replica: Replica::new(partition), gaps: Vec::new() };
        let stored = manifest.into_iter().flat_map(|manifest| {
            manifest.salvage_replicas(files, |id, vector| self.needs_refill(id, vector))
        });
        let salvaged = self.list_replicas().into_iter().map(build_empty_replica).chain(stored);
        let mut replicas = salvaged.map(|found| (found.replica.partition.id, found)).collect();
        let ranges = list_intact_ranges(&logs, files);
        for log in logs {
            if let Err(error) = add_log_records(&mut replicas, log, &ranges, files) {
                tracing::warn!(%error, "cannot replay a log that was set aside");
            }
        }
        Ok(replicas)
    }

    /// Closes the files of the salvaged replicas whose commits have been refilled.
    pub(crate) fn close_salvaged_replicas(&self) {
        (self.salvaged_replicas.lock())
            .retain(|found| self.needs_refill(found.replica.partition.id, &found.replica.vector));
    }

    /// Returns whether this node stores `partition`, and its replica is empty or lacks some of `vector`.
    fn needs_refill(&self, partition: PartitionId, vector: &VersionVector) -> bool {
        let replica = self.get_replica(partition);
        replica.is_ok_and(|replica| replica.vector.is_empty() || !replica.vector.covers(vector))
    }

    /// Does what [`Self::read_range_delta`] does with the salvaged replicas of `partition`.
    pub(crate) fn read_salvaged_delta(
        &self,
        (partition, hash_range): (PartitionId, &HashRange),
        after: &VersionVector,
        up_to: &VersionVector,
        byte_limit: u64,
    ) -> SqlResult<Option<SegmentDelta>> {
        let replicas = self.salvaged_replicas.lock().clone();
        let read_delta = |salvaged: &Arc<SalvagedReplica>| {
            let mut ends: BTreeMap<_, _> = up_to.iter().collect();
            for (origin, sequences) in &salvaged.gaps {
                if after.get_sequence(*origin) < *sequences.end() {
                    let last_readable = sequences.start().saturating_sub(1);
                    ends.entry(*origin).and_modify(|end| *end = last_readable.min(*end));
                }
            }
            let (replica, up_to) = (&salvaged.replica, ends.into_iter().collect());
            supply::read_delta(replica, (partition, hash_range), after, &up_to, byte_limit)
                .transpose()
        };
        let replicas = replicas.iter().filter(|found| found.replica.partition.id == partition);
        replicas.filter_map(read_delta).find_or_last(Result::is_ok).transpose()
    }
}

/// The sequences `(from, to]` of each partition and origin in the intact records of some logs.
type IntactRanges = BTreeMap<(PartitionId, OriginId), Vec<(u64, u64)>>;

fn list_intact_ranges(logs: &[FileId], files: &FileStore) -> IntactRanges {
    let mut ranges = IntactRanges::new();
    for &log in logs {
        // The second replay reports an error.
        _ = replay_log(log, files, |deltas, _| {
            for delta in deltas {
                for &SequenceRange { origin, from, to } in &delta.ranges {
                    ranges.entry((delta.partition, origin)).or_default().push((from, to));
                }
            }
            Ok(())
        });
    }
    ranges
}

/// Adds the records of `log`. The commits that precede them and are in none of `ranges` become gaps.
fn add_log_records(
    replicas: &mut BTreeMap<PartitionId, SalvagedReplica>,
    log: FileId,
    ranges: &IntactRanges,
    files: &FileStore,
) -> SqlResult<ReplayedLog> {
    replay_log(log, files, |deltas, segment_locations| {
        let mut locations = segment_locations.iter().cloned();
        for delta in deltas {
            let locations: Vec<_> = locations.by_ref().take(delta.segments.len()).collect();
            let Some(SalvagedReplica { replica, gaps }) = replicas.get_mut(&delta.partition) else {
                continue;
            };
            for &SequenceRange { origin, from, .. } in &delta.ranges {
                let held_sequence = replica.vector.get_sequence(origin);
                if from <= held_sequence {
                    continue;
                }
                let intact = ranges.get(&(delta.partition, origin)).into_iter().flatten();
                let later = intact.filter(|&&(_, to)| held_sequence < to);
                let gap_end = later.map(|&(from, _)| from).fold(from, u64::min);
                if held_sequence < gap_end {
                    gaps.push((origin, held_sequence + 1..=gap_end));
                    replica.vector.advance_origin(origin, gap_end);
                }
            }
            let mut ingestion = Ingestion::new(replica, files);
            ingestion.add_delta(delta, &mut locations.into_iter())?;
            *replica = ingestion.finish_without_resolution();
        }
        Ok(())
    })
}
