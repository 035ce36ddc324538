//! Supplies commits from the replicas that were last set aside, until they are refilled.
//!
//! A node that cannot open one segment sets all its replicas aside. If each node of a partition has done
//! that, no replica is left to refill the others. So a node answers their pulls with those commits of its
//! damaged replica that lie outside the ranges of the unreadable segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use rumordb_types::{HashRange, PartitionId, SqlResult, VersionVector};

use super::select_later_logs;
use crate::commit_index::CommitSummary;
use crate::files::{FileId, FileStore};
use crate::ingest::Ingestion;
use crate::log::replay_log;
use crate::manifest::Manifest;
use crate::replica::Replica;
use crate::segment_delta::SegmentDelta;
use crate::storage::Storage;
use crate::supply;

/// The operations of a replica that was set aside. Its flags and resolved rows are not valid.
#[derive(Debug)]
pub(crate) struct SalvagedReplica {
    pub replica: Replica,
    /// The commits of the segments that `replica` lacks.
    pub gaps: Vec<CommitSummary>,
}

impl Storage {
    /// Opens the replicas that were last set aside, unless they have been refilled.
    pub(super) fn open_salvaged_replicas(&self) -> SqlResult<()> {
        let Some(files) = self.files.open_last_damaged_directory(&self.options) else {
            return Ok(());
        };
        let Some(manifest) = Manifest::read_from(&files)? else { return Ok(()) };
        let logs = select_later_logs(files.list_files()?, manifest.file_number);
        let salvaged =
            manifest.salvage_replicas(&files, |id, vector| self.needs_refill(id, vector));
        let mut replicas: BTreeMap<_, _> =
            salvaged.into_iter().map(|found| (found.replica.partition.id, found)).collect();
        for log in logs {
            if !replicas.is_empty()
                && let Err(error) = add_log_records(&mut replicas, log, &files)
            {
                tracing::warn!(%error, "cannot replay a log of the damaged replicas");
            }
        }
        *self.salvaged_replicas.lock() = replicas.into_values().map(Arc::new).collect();
        Ok(())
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

    /// Does what [`Self::read_range_delta`] does with the salvaged replica of `partition`, if there is one.
    pub(crate) fn read_salvaged_delta(
        &self,
        (partition, hash_range): (PartitionId, &HashRange),
        after: &VersionVector,
        up_to: &VersionVector,
        byte_limit: u64,
    ) -> SqlResult<Option<SegmentDelta>> {
        let replicas = self.salvaged_replicas.lock().clone();
        let Some(salvaged) = replicas.iter().find(|found| found.replica.partition.id == partition)
        else {
            return Ok(None);
        };
        let mut ends: BTreeMap<_, _> = up_to.iter().collect();
        for (origin, sequences) in salvaged.gaps.iter().flat_map(|gap| &gap.sequences) {
            if after.get_sequence(*origin) < *sequences.end() {
                let last_readable = sequences.start().saturating_sub(1);
                ends.entry(*origin).and_modify(|end| *end = last_readable.min(*end));
            }
        }
        let up_to = ends.into_iter().collect();
        supply::read_delta(&salvaged.replica, (partition, hash_range), after, &up_to, byte_limit)
    }
}

fn add_log_records(
    replicas: &mut BTreeMap<PartitionId, SalvagedReplica>,
    log: FileId,
    files: &FileStore,
) -> SqlResult<u64> {
    replay_log(log, files, |deltas, segment_locations| {
        let mut locations = segment_locations.iter().cloned();
        for delta in deltas {
            let locations: Vec<_> = locations.by_ref().take(delta.segments.len()).collect();
            if let Some(SalvagedReplica { replica, .. }) = replicas.get_mut(&delta.partition) {
                let mut ingestion = Ingestion::new(replica, files);
                ingestion.add_delta(delta, &mut locations.into_iter())?;
                *replica = ingestion.finish_without_resolution();
            }
        }
        Ok(())
    })
}
