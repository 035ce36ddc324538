//! Dictionaries of join keys that are not one integer column with a stored dictionary.
//!
//! The dictionary of a text or UUID column lacks only the fingerprints of its entries. A composite key
//! also needs a code for each row. Both are derived from all stored rows of an immutable segment, so
//! the page cache keeps them for every query and cut. So it does with their union over a segment group.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use datafusion::execution::memory_pool::MemoryPool;
use itertools::Itertools;
use rumordb_kernels::{GroupTable, build_bitmap};
use rumordb_segment::Cacheable;
use rumordb_sql::convert_error;
use rumordb_storage::SnapshotPart;
use rumordb_types::{ColumnId, SqlResult, TableSchema};

use super::entries::{Entries, SegmentKeys, SortedEntries};
use super::keys::{Keys, convert_key_columns, is_distributed_by_key};
use crate::resources::reserve_memory;
use crate::scan::{Domain, EntryCodes, IntegerExpression, Program, SegmentScan, VectorReader};
use crate::specification::{Dimension, Expression, Lookup, ScanSpecification};

const PURPOSE: &str = "dictionary of a join key";
/// A union is built if the query reads all but this fraction of the segment group's rows, as a divisor. It is
/// used until it lacks this fraction of the entries.
const MAX_UNMERGED_DIVISOR: usize = 8;
/// The memory that building a union needs for each entry of a segment.
const MERGE_BYTES_PER_ENTRY: usize = 48;

pub(super) struct DerivedDictionary {
    entries: Entries,
    /// The code of each row, unless the segment stores it.
    codes: Option<arrow::buffer::ScalarBuffer<u32>>,
    has_null_entry: bool,
}

impl Cacheable for DerivedDictionary {
    fn get_byte_count(&self) -> usize {
        measure_entries(&self.entries) + self.codes.as_ref().map_or(0, |codes| 4 * codes.len())
    }
}

impl DerivedDictionary {
    /// Returns the keys of `lookup`, which are stored columns. `stored` has the index and the domain
    /// of the only one, if that has a domain.
    pub fn load_keys(
        scan: &SegmentScan,
        lookup: &Lookup,
        stored: Option<&(usize, Domain)>,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<SegmentKeys> {
        let build_dictionary = || {
            if let Some((_, domain)) = stored
                && let Some(dictionary) = domain.column.get_dictionary()
            {
                let keys = Keys::from_columns(&lookup.dimension, &[dictionary.read_values()?])?;
                // Stored entries with equal hashes are not in the order of their check words.
                if keys.get_hashes().is_sorted_by(|first, second| first < second) {
                    let entries = Entries::from_sorted_keys(keys);
                    return Ok(Self { entries, codes: None, has_null_entry: domain.has_null() });
                }
            }
            Self::scan_keys(scan, lookup, pool)
        };
        let id = identify_key(&scan.program.table, lookup);
        let dictionary = scan.segment.load_index(id, |_| Ok(true), build_dictionary)?;
        let codes = match (&dictionary.codes, stored) {
            (None, Some((column, domain))) => EntryCodes::Stored(*column, domain.clone()),
            (codes, _) => EntryCodes::Computed(codes.clone().expect("no codes are stored")),
        };
        Ok(SegmentKeys {
            codes,
            entries: dictionary.entries.clone(),
            has_null_entry: dictionary.has_null_entry,
            merged: None,
            is_derived: true,
            reservation: Some(reserve_memory(pool, PURPOSE, dictionary.get_byte_count())?),
        })
    }

    fn scan_keys(
        scan: &SegmentScan,
        lookup: &Lookup,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let specification = ScanSpecification::new(Arc::clone(&scan.program.table));
        let (program, keys) = Program::compile_program(&specification, pool, |compiler| {
            compiler.compile_join_keys(&lookup.keys)
        })?;
        let part = SnapshotPart { segment: Arc::clone(&scan.segment), excluded_rows: None };
        let code_byte_count = 8 * scan.segment.get_row_count();
        let reservation = reserve_memory(pool, PURPOSE, code_byte_count)?;
        let mut groups = GroupTable::new(keys.len());
        let mut ids = Vec::with_capacity(scan.segment.get_row_count());
        for full_scan in SegmentScan::list_scans(&Arc::new(program), vec![part]) {
            let mut reader = VectorReader::new(&full_scan);
            for vector_index in 0..scan.segment.get_vector_count() {
                reader.select_rows(vector_index, 0..0)?;
                let values = IntegerExpression::evaluate_all(&keys, &mut reader)?;
                ids.extend(groups.assign_ids(reader.get_row_count(), &values));
                let byte_count = code_byte_count + 2 * groups.get_byte_count();
                reservation.try_resize(byte_count).map_err(convert_error)?;
            }
        }
        let columns = convert_key_columns(&keys, &groups.read_keys())?;
        let SortedEntries { entries, codes, has_null_entry } =
            SortedEntries::sort_keys(&lookup.dimension, &columns, &ids)?;
        Ok(Self { entries, codes: Some(codes.into()), has_null_entry })
    }
}

/// The union of the derived dictionaries of a segment group.
struct DictionaryUnion {
    entries: Entries,
    /// The entries that each segment has, by segment id.
    members: HashMap<u64, BooleanBuffer>,
}

impl Cacheable for DictionaryUnion {
    fn get_byte_count(&self) -> usize {
        measure_entries(&self.entries) + self.entries.get_count() * self.members.len() / 8
    }
}

/// Sets `merged` in those of `segments` that have a derived dictionary. They belong to `scans`.
pub(super) fn merge_derived_keys(
    scans: &[Arc<SegmentScan>],
    segments: &mut [SegmentKeys],
    lookup: &Lookup,
    pool: &Arc<dyn MemoryPool>,
) -> SqlResult<()> {
    let derived = scans.iter().zip(&*segments).filter(|(_, keys)| keys.is_derived).collect_vec();
    let [(first_scan, _), _, ..] = derived[..] else { return Ok(()) };
    let segment_group = &first_scan.segment_group.segments;
    let segment_group_row_count: usize =
        segment_group.iter().map(|segment| segment.get_row_count()).sum();
    let row_count: usize = derived.iter().map(|(scan, _)| scan.segment.get_row_count()).sum();
    if segment_group_row_count - row_count > segment_group_row_count / MAX_UNMERGED_DIVISOR
        || !is_distributed_by_key(&lookup.dimension)
    {
        return Ok(());
    }
    let sources = derived.iter().map(|(scan, keys)| (scan.segment.get_id(), &keys.entries));
    let sources = sources.collect_vec();
    let entry_count: usize = sources.iter().map(|(_, entries)| entries.get_count()).sum();
    let is_current = |union: &DictionaryUnion| {
        let unmerged = sources.iter().filter(|(id, _)| !union.members.contains_key(id));
        let unmerged_count: usize = unmerged.map(|(_, entries)| entries.get_count()).sum();
        Ok(unmerged_count <= entry_count / MAX_UNMERGED_DIVISOR)
    };
    let build_union = || {
        let _reservation = reserve_memory(pool, PURPOSE, MERGE_BYTES_PER_ENTRY * entry_count)?;
        unite_entries(&lookup.dimension, &sources)
    };
    let id = identify_key(&first_scan.program.table, lookup);
    let union = segment_group[0].load_index(id, is_current, build_union)?;
    // A segment group sends one union, so this one replaces that of the stored dictionaries.
    for (scan, keys) in scans.iter().zip(segments) {
        let members = union.members.get(&scan.segment.get_id()).filter(|_| keys.is_derived);
        keys.merged = members.map(|members| (union.entries.clone(), members.clone()));
    }
    Ok(())
}

/// Each of `sources` has a segment's id and its ascending entries.
fn unite_entries(dimension: &Dimension, sources: &[(u64, &Entries)]) -> SqlResult<DictionaryUnion> {
    let lists = sources.iter().map(|(_, entries)| entries.read_keys().map(|(keys, _)| keys));
    let lists: Vec<_> = lists.try_collect()?;
    let (sorted, indices) = Keys::concatenate_keys(dimension, &lists).sort_keys();
    let starts = sorted.list_run_starts();
    let (mut codes, mut code) = (vec![0; indices.len()], 0);
    for (index, position) in indices.into_iter().zip(0..) {
        code += usize::from(starts.get(code + 1) == Some(&position));
        codes[index as usize] = code as u32;
    }
    let mut codes = codes.into_iter();
    let members = sources.iter().map(|(id, entries)| {
        (*id, build_bitmap(starts.len(), codes.by_ref().take(entries.get_count())))
    });
    let entries = Entries::from_sorted_keys(sorted.take_keys(&starts));
    Ok(DictionaryUnion { entries, members: members.collect() })
}

/// Returns the id under which the page cache keeps the dictionaries of the key of `lookup`.
fn identify_key(table: &TableSchema, lookup: &Lookup) -> ColumnId {
    let find_id = |Expression(key): &Expression| {
        Some(table.columns[table.find_column_by_name(&key.try_as_col()?.name)?].id)
    };
    let columns = lookup.keys.iter().map(find_id).collect_vec();
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    ColumnId(hasher.hash_one((columns, lookup.dimension.list_distribution_keys())))
}

fn measure_entries(entries: &Entries) -> usize {
    let Entries::Listed(keys, hashes) = entries else { return 0 };
    keys.get_byte_count() + if hashes.ptr_eq(keys.get_hashes()) { 0 } else { 8 * hashes.len() }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, RecordBatch};
    use datafusion::execution::memory_pool::UnboundedMemoryPool;
    use datafusion::logical_expr::ident;
    use rumordb_segment::Segment;
    use rumordb_types::{ColumnDefinition, ColumnType, Distribution, Layout, TableId, Value};

    use super::*;
    use crate::specification::{LookupKind, LookupMethod, Step};

    /// Returns `row_count` rows whose second column has `key_count` distinct values.
    fn build_part(table: &Arc<TableSchema>, key_count: i64, row_count: i64) -> SnapshotPart {
        let build_column = |count: i64| {
            Arc::new(Int64Array::from_iter_values((0..row_count).map(|row| (row % count).pow(5))))
                as _
        };
        let batch = RecordBatch::try_new(
            table.to_arrow(),
            vec![build_column(row_count), build_column(key_count)],
        )
        .unwrap();
        let batches = [batch];
        let block = rumordb_storage::build_blocks(table, &batches, &Layout::build_uniform(1, 1))
            .unwrap()
            .remove(0);
        // A block has no dictionaries.
        let schema = Segment::open_bytes(block.segment).unwrap().get_schema().clone();
        let bytes = rumordb_segment::encode_segment(&schema, &batches, &[]).unwrap();
        SnapshotPart { segment: Segment::open_bytes(bytes).unwrap().into(), excluded_rows: None }
    }

    #[tokio::test]
    async fn segment_group_with_stored_and_derived_dictionaries_has_one_union() {
        let columns = ["id", "key"].into_iter().zip(0..).map(|(name, id)| ColumnDefinition {
            id: ColumnId(id),
            name: name.into(),
            column_type: ColumnType::BigInt,
            is_nullable: false,
            is_hidden: false,
            missing_value: Value::Null,
        });
        let table = Arc::new(TableSchema {
            id: TableId(1),
            name: "facts".into(),
            columns: columns.collect(),
            primary_key: vec![0],
            distribution: Distribution::Hash(vec![0]),
        });
        let lookup = Lookup {
            kind: LookupKind::Inner,
            method: LookupMethod::SendKeys,
            is_small: false,
            large_columns: Vec::new(),
            keys: vec![Expression(ident("key"))],
            condition: None,
            dimension: Dimension::new(table.clone()),
        };
        let specification = ScanSpecification {
            steps: vec![Step::Lookup(lookup.clone())],
            ..ScanSpecification::new(table.clone())
        };
        let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let (program, ()) = Program::compile_program(&specification, &pool, |_| Ok(())).unwrap();
        let parts = [(4000, 4000), (4000, 4000), (20, 200), (30, 200)]
            .map(|(key_count, row_count)| build_part(&table, key_count, row_count));
        let scans = SegmentScan::list_scans(&Arc::new(program), parts.into());
        let keys = scans.iter().map(|scan| SegmentKeys::collect_keys(scan, 0, &lookup, &pool));
        let mut keys = futures::future::try_join_all(keys).await.unwrap();
        let list_union_sizes = |keys: &[SegmentKeys]| {
            keys.iter().map(|keys| Some(keys.merged.as_ref()?.0.get_count())).collect_vec()
        };
        assert_eq!(list_union_sizes(&keys), [None, None, Some(30), Some(30)]);
        merge_derived_keys(&scans, &mut keys, &lookup, &pool).unwrap();
        assert_eq!(list_union_sizes(&keys), [Some(4000), Some(4000), None, None]);
    }
}
