//! The snapshots that a node has just built. Under load, several tasks read each cut of a partition.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rumordb_segment::Segment;
use rumordb_storage::{SnapshotPart, TableSnapshot};
use rumordb_types::{Cut, PartitionId, SqlResult, TableSchema};

const RETENTION_PERIOD: Duration = Duration::from_millis(250);
const MAX_ENTRY_COUNT: usize = 48;
/// A snapshot whose excluded rows take more bytes is not kept.
const MAX_BITMAP_SIZE: usize = 64 << 10;

/// The entries, oldest first.
#[derive(Default)]
pub(crate) struct SnapshotCache(Mutex<VecDeque<Entry>>);

struct Entry {
    partition: PartitionId,
    schema: TableSchema,
    cut: Cut,
    /// The references are weak, so that an entry delays the removal of no file.
    parts: Vec<(Weak<Segment>, Option<Arc<RoaringBitmap>>)>,
    creation_time: Instant,
}

impl SnapshotCache {
    /// Returns the rows of `schema` in `partition` at `cut`: those of a recent call, or of `build_snapshot`.
    pub fn get_or_build(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        cut: &Cut,
        build_snapshot: impl FnOnce() -> SqlResult<TableSnapshot>,
    ) -> SqlResult<TableSnapshot> {
        {
            let mut entries = self.0.lock();
            while entries
                .front()
                .is_some_and(|entry| entry.creation_time.elapsed() > RETENTION_PERIOD)
            {
                entries.pop_front();
            }
            let entry = entries.iter().rfind(|entry| {
                entry.partition == partition && entry.cut == *cut && entry.schema == *schema
            });
            if let Some(snapshot) = entry.and_then(Entry::upgrade_snapshot) {
                return Ok(snapshot);
            }
        }
        let snapshot = build_snapshot()?;
        let bitmaps = snapshot.parts.iter().flat_map(|part| &part.excluded_rows);
        if bitmaps.map(|rows| rows.serialized_size()).sum::<usize>() <= MAX_BITMAP_SIZE {
            let downgrade_part =
                |part: &SnapshotPart| (Arc::downgrade(&part.segment), part.excluded_rows.clone());
            let parts = snapshot.parts.iter().map(downgrade_part).collect();
            let (schema, cut, mut entries) = (schema.clone(), cut.clone(), self.0.lock());
            if entries.len() == MAX_ENTRY_COUNT {
                entries.pop_front();
            }
            entries.push_back(Entry {
                partition,
                schema,
                cut,
                parts,
                creation_time: Instant::now(),
            });
        }
        Ok(snapshot)
    }
}

impl Entry {
    fn upgrade_snapshot(&self) -> Option<TableSnapshot> {
        let parts = self.parts.iter().map(|(segment, excluded_rows)| {
            Some(SnapshotPart { segment: segment.upgrade()?, excluded_rows: excluded_rows.clone() })
        });
        Some(TableSnapshot { parts: parts.collect::<Option<_>>()? })
    }
}
