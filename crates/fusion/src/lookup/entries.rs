//! The distinct join keys of a segment or a segment group, which are called entries.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use itertools::Itertools;
use rumordb_kernels::{GroupTable, IntegerVector, KeyDictionary, gather_values, map_values};
use rumordb_segment::{VECTOR_SIZE, sort_hashes};
use rumordb_sql::convert_error;
use rumordb_types::hash::hash_integer;
use rumordb_types::{SqlError, SqlResult};

use super::derived_dictionary::DerivedDictionary;
use super::keys::{
    Keys, compute_distribution_hashes, convert_key_columns, is_distributed_by_key, list_valid_keys,
};
use crate::resources::reserve_memory;
use crate::scan::{Domain, Encoding, EntryCodes, IntegerExpression, SegmentScan};
use crate::specification::{Dimension, Lookup, LookupMethod, fits_64_bits, parse_lookup_column};

const PURPOSE: &str = "distinct keys of a lookup";
/// A derived dictionary, or a code for each row, is used if at least this fraction of the rows is selected, as a divisor.
const MIN_SELECTED_ROW_DIVISOR: usize = 16;
/// An entry, of which a merged dictionary removes most, costs about as much as scanning this many rows.
const SCANNED_ROWS_PER_ENTRY: usize = 3;
/// Computing a row's key costs about as much as sending and answering this many stored entries.
const ENTRIES_PER_COMPUTED_ROW: usize = 8;

/// Distinct keys without NULL, in the order of the hashes that find their partitions.
#[derive(Clone)]
pub(super) enum Entries {
    Stored(Domain),
    /// The keys, and those hashes.
    Listed(Keys, ScalarBuffer<u64>),
}

/// The keys of a segment for one lookup.
pub(super) struct SegmentKeys {
    pub codes: EntryCodes,
    pub entries: Entries,
    /// Whether a further entry after the others stands for the keys that contain a NULL.
    pub has_null_entry: bool,
    /// The dictionary of the segment group, and which of its entries `entries` are.
    pub merged: Option<(Entries, BooleanBuffer)>,
    /// Whether `entries` are those of the segment's [`DerivedDictionary`].
    pub is_derived: bool,
    pub reservation: Option<MemoryReservation>,
}

impl SegmentKeys {
    /// Uses the stored codes of the key column where that is cheaper than computing the distinct
    /// keys of the rows that reach the lookup.
    pub async fn collect_keys(
        scan: &SegmentScan,
        lookup_index: usize,
        lookup: &Lookup,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let (dimension, keys) = (&lookup.dimension, &scan.program.lookups[lookup_index]);
        let estimate_rows = || scan.estimate_selected_rows(keys.preceding_steps.clone());
        let columns = lookup.keys.iter().map(|key| key.0.try_as_col());
        let columns = columns.collect::<Option<Vec<_>>>().unwrap_or_default();
        let (parents, outputs): (Vec<_>, Vec<_>) =
            columns.iter().filter_map(|column| parse_lookup_column(column)).unzip();
        if parents.len() == lookup.keys.len()
            && let Ok(&parent) = parents.iter().all_equal_value()
            // A group table compares 64 bits, and the outputs of a lookup can be wider decimals.
            && outputs.iter().all(|&output| match &scan.program.lookups[parent].encodings[output] {
                Encoding::Integer(data_type) => fits_64_bits(data_type),
                Encoding::Interned(_) => true,
            })
            && scan.get_lookup_table(parent)?.entry_count <= 2 * estimate_rows()?
        {
            return Self::chain_keys(scan, parent, &outputs, dimension, pool);
        }
        if !columns.is_empty() && parents.is_empty() {
            let column = scan.program.table.find_column_by_name(&columns[0].name);
            let column = column.filter(|_| columns.len() == 1);
            let domain = column.and_then(|column| scan.find_domain(column));
            let is_selective = match &domain {
                Some(domain) => has_few_selected_rows(scan, lookup_index, domain)?,
                None => estimate_rows()? * MIN_SELECTED_ROW_DIVISOR < scan.segment.get_row_count(),
            };
            match column.zip(domain) {
                _ if is_selective => {}
                Some((column, domain))
                    if dimension.has_integer_key()
                        && (domain.range_start.is_none()
                            || lookup.method == LookupMethod::FetchRows) =>
                {
                    let merged = scan.find_merged_dictionary(column)?;
                    return Ok(Self {
                        has_null_entry: domain.has_null(),
                        codes: EntryCodes::Stored(column, domain.clone()),
                        entries: Entries::Stored(domain),
                        merged: merged
                            .map(|(root, members)| (Entries::from_dictionary(&root), members)),
                        is_derived: false,
                        reservation: None,
                    });
                }
                stored => return DerivedDictionary::load_keys(scan, lookup, stored.as_ref(), pool),
            }
        }
        Self::compute_keys(scan, lookup_index, dimension, pool).await
    }

    /// Finds the distinct values of `outputs` of the lookup `parent` from its entries, which are fewer
    /// than the rows. In a snowflake schema, these are the brands of a segment's items.
    fn chain_keys(
        scan: &SegmentScan,
        parent: usize,
        outputs: &[usize],
        dimension: &Dimension,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let table = scan.get_lookup_table(parent)?;
        let (mut groups, mut ids) = (GroupTable::new(outputs.len()), Vec::new());
        for start in (0..table.entry_count).step_by(VECTOR_SIZE) {
            let entries = start..table.entry_count.min(start + VECTOR_SIZE);
            ids.extend(groups.assign_ids(entries.len(), &table.read_outputs(outputs, entries)));
        }
        let reservation = reserve_memory(pool, PURPOSE, 4 * ids.len() + groups.get_byte_count())?;
        let encodings = &scan.program.lookups[parent].encodings;
        let columns = outputs.iter().zip(groups.read_keys());
        let columns: Vec<_> = columns
            .map(|(&output, values)| encodings[output].decode_vector(&values))
            .try_collect()?;
        let SortedEntries { entries, codes, has_null_entry } =
            SortedEntries::sort_keys(dimension, &columns, &ids)?;
        let codes = IntegerVector::from_offsets(codes, 0, 1, entries.get_count() as u32);
        Ok(Self {
            codes: EntryCodes::Chained(parent, IntegerVector::build_table(&[codes])),
            entries,
            has_null_entry,
            merged: None,
            is_derived: false,
            reservation: Some(reservation),
        })
    }

    async fn compute_keys(
        scan: &SegmentScan,
        lookup_index: usize,
        dimension: &Dimension,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let lookup = &scan.program.lookups[lookup_index];
        let mut groups = GroupTable::new(lookup.keys.len());
        let reservation = reserve_memory(pool, PURPOSE, 0)?;
        let (mut rows, mut ids) = (Vec::<u32>::new(), Vec::new());
        scan.visit_vectors(lookup.preceding_steps.clone(), |reader| {
            let keys = IntegerExpression::evaluate_all(&lookup.keys, reader)?;
            ids.extend(groups.assign_ids(reader.get_row_count(), &keys));
            rows.extend_from_slice(&reader.list_rows());
            // Sorting the keys needs as much memory as their table.
            reservation
                .try_resize(12 * rows.len() + 2 * groups.get_byte_count())
                .map_err(convert_error)
        })
        .await?;
        let columns = convert_key_columns(&lookup.keys, &groups.read_keys())?;
        let SortedEntries { entries, codes, has_null_entry } =
            SortedEntries::sort_keys(dimension, &columns, &ids)?;
        let row_count = scan.segment.get_row_count();
        let is_sparse = rows.len() * MIN_SELECTED_ROW_DIVISOR < row_count;
        let code_byte_count = if is_sparse { 8 * rows.len() } else { 4 * row_count };
        reservation.try_grow(code_byte_count).map_err(convert_error)?;
        let pairs = rows.into_iter().zip(codes);
        let codes = if is_sparse {
            // Batches have no particular order.
            let (rows, codes): (Vec<_>, Vec<_>) = pairs.sorted_unstable().unzip();
            EntryCodes::Sparse { rows: rows.into(), codes: codes.into() }
        } else {
            let mut row_codes = vec![0; row_count];
            pairs.for_each(|(row, code)| row_codes[row as usize] = code);
            EntryCodes::Computed(row_codes.into())
        };
        reservation.resize(code_byte_count + 24 * entries.get_count());
        Ok(Self {
            reservation: Some(reservation),
            codes,
            has_null_entry,
            entries,
            merged: None,
            is_derived: false,
        })
    }
}

/// Entries, and the code of each row among them.
pub(super) struct SortedEntries {
    pub entries: Entries,
    pub codes: Vec<u32>,
    pub has_null_entry: bool,
}

impl SortedEntries {
    /// Sorts the distinct keys in `columns`. Each row has the key at its element of `ids`.
    pub fn sort_keys(dimension: &Dimension, columns: &[ArrayRef], ids: &[u32]) -> SqlResult<Self> {
        let (keys, valid_ids) = (Keys::from_columns(dimension, columns)?, list_valid_keys(columns));
        let valid_keys = keys.take_keys(&valid_ids);
        let (entries, order) = if is_distributed_by_key(dimension) {
            let (sorted, order) = valid_keys.sort_keys();
            (Entries::from_sorted_keys(sorted), order)
        } else {
            let hashes = compute_distribution_hashes(dimension, columns)?;
            let sorted = sort_hashes(&gather_values(&hashes, &valid_ids, |hash| hash));
            let keys = valid_keys.take_keys(&sorted.row_indices);
            (Entries::Listed(keys, sorted.hashes.into()), sorted.row_indices)
        };
        let mut code_of_id = vec![order.len() as u32; keys.get_count()];
        for (&index, code) in order.iter().zip(0..) {
            code_of_id[valid_ids[index as usize] as usize] = code;
        }
        let codes = gather_values(&code_of_id, ids, |code| code);
        Ok(Self { entries, codes, has_null_entry: order.len() < keys.get_count() })
    }
}

impl Entries {
    /// Returns the entries of ascending `keys`, whose own hashes find their partitions.
    pub fn from_sorted_keys(keys: Keys) -> Self {
        let hashes = keys.get_hashes().clone();
        Self::Listed(keys, hashes)
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::Stored(domain) => domain.entry_count,
            Self::Listed(keys, _) => keys.get_count(),
        }
    }

    pub fn from_dictionary(dictionary: &KeyDictionary) -> Self {
        Self::from_sorted_keys(Keys::Hashes(dictionary.get_hashes().clone()))
    }

    /// Also returns whether the keys are ascending hashes.
    pub fn read_keys(&self) -> SqlResult<(Keys, bool)> {
        Ok(match self {
            Self::Listed(keys, _) => (keys.clone(), matches!(keys, Keys::Hashes(_))),
            Self::Stored(domain) => match domain.column.get_dictionary() {
                Some(dictionary) => (Keys::Hashes(dictionary.read_hashes()?.into()), true),
                None => {
                    (Keys::Hashes(map_values(&domain.list_range(), hash_integer).into()), false)
                }
            },
        })
    }

    /// Returns the keys, and the ascending hashes that find their partitions.
    pub fn read_sorted_keys(&self) -> SqlResult<(Keys, ScalarBuffer<u64>)> {
        match (self, self.read_keys()?) {
            (Self::Listed(_, hashes), (keys, _)) => Ok((keys, hashes.clone())),
            (_, (Keys::Hashes(hashes), true)) => Ok((Keys::Hashes(hashes.clone()), hashes)),
            _ => Err(SqlError::internal("the entries of a range are not sorted by hash")),
        }
    }
}

fn has_few_selected_rows(
    scan: &SegmentScan,
    lookup_index: usize,
    domain: &Domain,
) -> SqlResult<bool> {
    // Finding the selected rows costs a pass over the segment, which few entries do not justify.
    let Some(saved_entry_count) =
        domain.entry_count.checked_sub(scan.count_rows() / SCANNED_ROWS_PER_ENTRY)
    else {
        return Ok(false);
    };
    let steps = &scan.program.lookups[lookup_index].preceding_steps;
    let estimated_row_count = scan.estimate_selected_rows(steps.clone())?;
    Ok(estimated_row_count * ENTRIES_PER_COMPUTED_ROW < saved_entry_count)
}
