//! The rows that a table has at one cut and lacks at another.
//!
//! Both snapshots are built from the same segments, so their difference is that of their bitmaps, and its
//! cost follows the operations outside the two cuts. An update that restores a value leaves an equal row on
//! both sides, which a comparison of hashes removes. Neither cut needs to precede the other.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use roaring::RoaringBitmap;
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_types::array::read_value;
use rumordb_types::{PartitionId, SqlResult, TableSchema, Value, VersionVector};

use crate::encoding::hash_to_bytes;
use crate::snapshot::build_snapshot_from_version;
use crate::{SnapshotPart, Storage, TableSnapshot};

/// The memory of a hash in a set that has just grown.
const BYTES_PER_HASH: u64 = 48;
/// The memory of the hashes of one pass, as a divisor of the capacity of the caches.
const HASH_MEMORY_DIVISOR: u64 = 4;

impl Storage {
    /// Returns the rows at `cut` that `other_cut` lacks or has with other values. Fails with SQLSTATE 58R01
    /// if the replica cannot reproduce both.
    pub fn read_row_difference(
        &self,
        partition: PartitionId,
        schema: &TableSchema,
        cut: &VersionVector,
        other_cut: &VersionVector,
    ) -> SqlResult<TableSnapshot> {
        if cut.is_empty() {
            return Ok(TableSnapshot::default());
        } else if other_cut.is_empty() {
            return self.read_snapshot(partition, schema, cut);
        }
        let replica = self.get_replica(partition)?;
        let read_snapshot = |cut| match replica.find_readable_table(schema.id, cut)? {
            Some(table) => build_snapshot_from_version(&table, cut, None, Some(self)),
            None => Ok(TableSnapshot::default()),
        };
        let (snapshot, other) = (read_snapshot(cut)?, read_snapshot(other_cut)?);
        let mut difference = subtract_snapshot(&snapshot, &other).add_missing_columns(schema)?;
        if !difference.parts.is_empty() {
            let reverse = subtract_snapshot(&other, &snapshot).add_missing_columns(schema)?;
            let max_size =
                (self.options.cache_byte_count as u64 / HASH_MEMORY_DIVISOR).max(1 << 20);
            let pass_count = (reverse.count_rows() * BYTES_PER_HASH).div_ceil(max_size);
            for pass_index in 0..pass_count {
                let is_in_pass = |hash| u128::from_le_bytes(hash) as u64 % pass_count == pass_index;
                exclude_equal_rows(schema, &mut difference, &reverse, is_in_pass)?;
            }
        }
        Ok(difference)
    }
}

/// Returns the stored rows of `snapshot` that are not stored rows of `other`.
fn subtract_snapshot(snapshot: &TableSnapshot, other: &TableSnapshot) -> TableSnapshot {
    let parts = snapshot.parts.iter().filter_map(|part| {
        let mut other_parts = other.parts.iter();
        match other_parts.find(|other| Arc::ptr_eq(&other.segment, &part.segment)) {
            Some(other) if other.excluded_rows == part.excluded_rows => None,
            Some(other) => select_rows(&part.segment, list_rows(part) - list_rows(other)),
            None => Some(part.clone()),
        }
    });
    TableSnapshot { parts: parts.collect() }
}

/// Removes the rows of `snapshot` that `other` has too, if their hashes satisfy `is_in_pass`.
fn exclude_equal_rows(
    schema: &TableSchema,
    snapshot: &mut TableSnapshot,
    other: &TableSnapshot,
    is_in_pass: impl Fn([u8; 16]) -> bool,
) -> SqlResult<()> {
    let mut hashes = HashSet::new();
    for part in &other.parts {
        visit_row_hashes(schema, part, |_, hash| hashes.extend(is_in_pass(hash).then_some(hash)))?;
    }
    if hashes.is_empty() {
        return Ok(());
    }
    for part in std::mem::take(&mut snapshot.parts) {
        let mut rows = RoaringBitmap::new();
        visit_row_hashes(schema, &part, |row, hash| {
            rows.extend((!hashes.contains(&hash)).then_some(row));
        })?;
        snapshot.parts.extend(select_rows(&part.segment, rows));
    }
    Ok(())
}

/// Passes the index of each row of `part`, and a hash of its columns in `schema`, to `visit`.
fn visit_row_hashes(
    schema: &TableSchema,
    part: &SnapshotPart,
    mut visit: impl FnMut(u32, [u8; 16]),
) -> SqlResult<()> {
    let columns = schema.columns.iter().map(|column| part.segment.get_column(column.id));
    let mut cursors = columns.map(|column| Some(column?.open_cursor())).collect_vec();
    for rows in &list_rows(part).iter().chunks(VECTOR_SIZE) {
        let rows = rows.collect_vec();
        let arrays = cursors.iter_mut().map(|cursor| {
            cursor.as_mut().map(|cursor| cursor.take_distinct_rows(&rows)).transpose()
        });
        let arrays: Vec<_> = arrays.try_collect()?;
        for (index, &row) in rows.iter().enumerate() {
            let values = arrays.iter().map(|array| {
                array.as_ref().map_or(Ok(Value::Null), |array| read_value(array, index))
            });
            visit(row, hash_to_bytes(&values.collect::<SqlResult<Vec<_>>>()?));
        }
    }
    Ok(())
}

fn list_rows(part: &SnapshotPart) -> RoaringBitmap {
    let rows = list_all_rows(&part.segment);
    part.excluded_rows.iter().fold(rows, |rows, excluded| rows - &**excluded)
}

fn list_all_rows(segment: &Segment) -> RoaringBitmap {
    let mut rows = RoaringBitmap::new();
    rows.insert_range(0..segment.get_row_count() as u32);
    rows
}

/// Returns the part with `rows` of `segment`, unless they are none.
fn select_rows(segment: &Arc<Segment>, rows: RoaringBitmap) -> Option<SnapshotPart> {
    (!rows.is_empty()).then(|| SnapshotPart {
        segment: segment.clone(),
        excluded_rows: Some(Arc::new(list_all_rows(segment) - rows)),
    })
}
