//! The digest of a replica.
//!
//! The canonical bytes are a function of the version vector and the set of operations, and contain
//! both. So the digest hashes the vector and the sum of the hashes of all operations. A sum does not
//! depend on segment boundaries, and that of a segment never changes: it is computed once.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use itertools::Itertools;
use roaring::RoaringBitmap;

use rumordb_types::{ConflictRule, SqlResult, VersionVector};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128, xxh3_128_with_seed};

use crate::encoding::{encode_value, hash_to_bytes};
use crate::operation::Provenance;
use crate::replica::{Replica, is_internal_table};
use crate::snapshot::build_snapshot;
use crate::stored_segment::StoredSegment;

/// A row of `system.replicas`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSummary {
    /// The number of current rows of user tables.
    pub row_count: u64,
    /// Hexadecimal. Equal for two replicas if and only if their exports are.
    pub digest: String,
}

/// Produces the canonical bytes of provenances. They are equal for equal operations of a commit.
#[derive(Default)]
pub(crate) struct ProvenanceEncoder {
    /// The previous dependency vector with its hash, because consecutive commits share one.
    previous_vector: Option<(Arc<VersionVector>, u128)>,
}

/// Returns the number of current rows of user tables.
pub(crate) fn count_rows(replica: &Replica) -> SqlResult<u64> {
    let tables = replica.tables.iter().filter(|(id, table)| {
        !is_internal_table(**id)
            && replica.catalog.find_drop(**id).is_none()
            && replica.catalog.find_retired_generation(**id).is_none()
            && table.discarded.is_none()
    });
    let tables = tables.map(|(_, table)| replica.add_expiries(table, &replica.vector));
    tables.map(|table| Ok(build_snapshot(&table, &replica.vector, None)?.count_rows())).sum()
}

pub(crate) fn summarize_replica(replica: &Replica) -> SqlResult<ReplicaSummary> {
    let (row_count, mut sum) = (count_rows(replica)?, 0u128);
    for (id, table) in &replica.tables {
        let seen_by_drop = replica.catalog.find_drop(*id);
        let table = replica.add_expiries(table, &replica.vector);
        let table = replica.add_erasures(table, &replica.vector);
        let marked = replica.find_marked_operations(&table, seen_by_drop, &replica.vector)?;
        let segments = table.segments.iter().zip(table.find_deleted_operations()?);
        for (index, (segment, deleted)) in segments.enumerate() {
            sum = sum.wrapping_add(match seen_by_drop {
                Some(seen) => sum_operation_hashes(
                    segment,
                    Some(&(table.find_rows_after_drop(segment, seen)? - deleted - &marked[index])),
                )?,
                None => sum_other_hashes(segment, table.find_erased_rows(index)? | deleted)?,
            });
        }
    }
    let digest = hash_to_bytes(&(&replica.partition.hash_range, &replica.vector, row_count, sum));
    Ok(ReplicaSummary { row_count, digest: format!("{:032x}", u128::from_be_bytes(digest)) })
}

/// Returns the sum of the hashes of the operations in `cut`, without the tables purged in it.
pub(crate) fn compute_cut_digest(replica: &Replica, cut: &VersionVector) -> SqlResult<u128> {
    replica.check_cut(cut)?;
    let (catalog, mut sum) = (replica.build_catalog(cut), 0u128);
    for (&id, table) in &replica.tables {
        if let Some(swept) = catalog.find_drop(id) {
            if is_internal_table(id) && replica.find_internal_rows(id, cut)?.is_some() {
                let table = replica.add_erasures(Cow::Borrowed(table), cut);
                for (segment, deleted) in
                    table.segments.iter().zip(table.find_deleted_operations()?)
                {
                    let rows = segment.commits.find_rows_between(swept, cut)? - deleted;
                    sum = sum
                        .wrapping_add(sum_other_hashes(segment, segment.list_all_rows() - rows)?);
                }
            }
            continue;
        }
        let Some(table) = replica.find_readable_table(id, cut)? else { continue };
        let table = replica.add_erasures(table, cut);
        let segments = table.segments.iter().zip(table.find_deleted_operations()?);
        for (index, (segment, deleted)) in segments.enumerate() {
            let excluded =
                segment.commits.find_rows_outside(cut)? | table.find_erased_rows(index)? | deleted;
            sum = sum.wrapping_add(sum_other_hashes(segment, excluded)?);
        }
    }
    Ok(sum)
}

/// Returns the sum of the hashes of the operations of `segment` that are not in `excluded`.
fn sum_other_hashes(segment: &StoredSegment, excluded: RoaringBitmap) -> SqlResult<u128> {
    if !segment.has_operations() {
        Ok(0)
    } else if excluded.is_empty() {
        compute_segment_digest(segment)
    } else {
        sum_operation_hashes(segment, Some(&(segment.list_all_rows() - excluded)))
    }
}

pub(crate) fn compute_segment_digest(segment: &StoredSegment) -> SqlResult<u128> {
    if let Some(&digest) = segment.digest.get() {
        return Ok(digest);
    }
    let digest = sum_operation_hashes(segment, None)?;
    Ok(*segment.digest.get_or_init(|| digest))
}

/// Returns the sum of the hashes of the operations at `rows`, or of all.
fn sum_operation_hashes(segment: &StoredSegment, rows: Option<&RoaringBitmap>) -> SqlResult<u128> {
    if rows.is_some_and(RoaringBitmap::is_empty) {
        return Ok(0);
    }
    let mut row_hashes = vec![segment.schema.id.0; segment.get_row_count() as usize];
    for definition in &segment.schema.columns {
        let Some(column) = segment.data.get_column(definition.id) else { continue };
        let mut start = 0;
        column.visit_all_rows(|array| {
            add_value_hashes(&array, definition.id.0, &mut row_hashes[start..][..array.len()]);
            start += array.len();
            Ok(())
        })?;
    }
    let (mut sum, mut encoder) = (0u128, ProvenanceEncoder::default());
    segment.commits.visit_runs(|run| {
        let run_hash = xxh3_128(&encoder.encode_provenance(&run.first)).to_le_bytes();
        for (row, row_hash) in run.rows.clone().zip(&row_hashes[run.rows.start as usize..]) {
            if rows.is_none_or(|rows| rows.contains(row)) {
                sum = sum.wrapping_add(xxh3_128_with_seed(&run_hash, *row_hash));
            }
        }
        Ok(())
    })?;
    Ok(sum)
}

/// Adds a hash of the representation of each value of `array` to `hashes`. NULL adds nothing.
fn add_value_hashes(array: &dyn Array, seed: u64, hashes: &mut [u64]) {
    fn add_hashes(
        array: &dyn Array,
        values: impl Iterator<Item = impl AsRef<[u8]>>,
        seed: u64,
        hashes: &mut [u64],
    ) {
        let nulls = array.nulls();
        for (index, (hash, value)) in hashes.iter_mut().zip(values).enumerate() {
            if nulls.is_none_or(|nulls| nulls.is_valid(index)) {
                *hash = hash.wrapping_add(xxh3_64_with_seed(value.as_ref(), seed));
            }
        }
    }
    match array.data_type() {
        DataType::Boolean => {
            let bytes = array.as_boolean().values().iter().map(u8::from).collect_vec();
            add_hashes(array, bytes.chunks(1), seed, hashes);
        }
        DataType::Utf8 => {
            let values = array.as_string::<i32>().iter().map(|text| text.unwrap_or("").as_bytes());
            add_hashes(array, values, seed, hashes);
        }
        DataType::Binary => {
            add_hashes(
                array,
                array.as_binary::<i32>().iter().map(Option::unwrap_or_default),
                seed,
                hashes,
            );
        }
        fixed_width => {
            let width = fixed_width.primitive_width().unwrap_or(size_of::<u128>());
            let data = array.to_data();
            let bytes = &data.buffers()[0][data.offset() * width..];
            // With a constant length, the hash function reduces to a few instructions.
            match width {
                4 => add_hashes(array, bytes.as_chunks::<4>().0.iter(), seed, hashes),
                8 => add_hashes(array, bytes.as_chunks::<8>().0.iter(), seed, hashes),
                16 => add_hashes(array, bytes.as_chunks::<16>().0.iter(), seed, hashes),
                _ => add_hashes(array, bytes.chunks(width), seed, hashes),
            }
        }
    }
}

/// A vector has hundreds of entries, so they are hashed as they are, without a compact encoding.
fn hash_vector(vector: &VersionVector) -> u128 {
    let entries =
        vector.iter().map(|(origin, sequence)| [origin.0.to_le_bytes(), sequence.to_le_bytes()]);
    xxh3_128(entries.collect_vec().as_flattened().as_flattened())
}

impl ProvenanceEncoder {
    pub fn encode_provenance(&mut self, Provenance { commit, action, .. }: &Provenance) -> Vec<u8> {
        let vector = &commit.dependencies.other_origins;
        let vector_hash = match &self.previous_vector {
            Some((previous, hash)) if previous == vector => *hash,
            _ => self.previous_vector.insert((vector.clone(), hash_vector(vector))).1,
        };
        let dependencies = (commit.dependencies.own_sequence, vector_hash.to_le_bytes());
        let fields = (commit.id, commit.timestamp, dependencies, action);
        match &commit.dependencies.rule {
            // The stored digests of the segments of release 0.1 stay valid.
            ConflictRule::Version1 => encode_value(&fields),
            rule => encode_value(&(fields, rule)),
        }
    }
}
