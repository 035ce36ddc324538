//! Encoding of the columns that are stored as byte strings.
//!
//! Values are collected in a dictionary until that proves useless or too large. From then on they
//! stream into pages, so that memory stays bounded.

use arrow::array::{Array, AsArray, BinaryArray};
use hashbrown::HashTable;
use roaring::RoaringBitmap;
use rumordb_types::array::read_value;
use rumordb_types::hash::{hash_array, hash_bytes};
use rumordb_types::{ColumnType, SqlResult, Value};

use super::{count_included_rows, is_repetitive, remove_excluded_rows, write_codes};
use crate::byte_page::{BytePageReader, BytePageWriter, get_page_rows, is_page_worth_copying};
use crate::dictionary_builder::{NULL_CANDIDATE, replace_candidates};
use crate::footer::{DictionaryPages, Encoding, VectorDescriptor, compute_code_width};
use crate::page::{PageLocation, PageReader, PageSink};
use crate::physical::{build_byte_array, convert_to_bytes, has_byte_values};
use crate::statistics::StatisticsBuilder;
use crate::{Column, ColumnStatistics, VECTOR_SIZE, sort_hashes};

const MAX_DICTIONARY_BYTE_COUNT: usize = 32 << 20;
/// Values with a higher mean length are not keys. Unless this many bytes of them repeat, they get
/// no dictionary.
const MAX_KEY_LENGTH: usize = 64;
const LONG_VALUE_SAMPLE_BYTE_COUNT: usize = 256 << 10;
/// The same for documents, which a merge should not have to decompress.
const MIN_DOCUMENT_LENGTH: usize = 256;
const DOCUMENT_SAMPLE_BYTE_COUNT: usize = 24 << 10;
const MAX_BOUND_LENGTH: usize = 128;
/// The size of an offset in an Arrow array.
const OFFSET_LENGTH: usize = 4;

pub struct ByteColumnEncoder {
    column_type: ColumnType,
    /// Holds all rows until it is abandoned.
    dictionary: Option<ByteDictionary>,
    pages: BytePageWriter,
    statistics: StatisticsBuilder,
}

impl ByteColumnEncoder {
    pub fn new(column_type: ColumnType, is_unique: bool) -> Self {
        Self {
            column_type,
            dictionary: (has_byte_values(column_type) && !is_unique).then(ByteDictionary::default),
            pages: BytePageWriter::default(),
            statistics: StatisticsBuilder::default(),
        }
    }

    pub fn append_array(&mut self, array: &dyn Array, sink: &mut PageSink) -> SqlResult<()> {
        let values = convert_to_bytes(array)?;
        let start = self.dictionary.as_mut().map_or(0, |dictionary| dictionary.add_values(&values));
        if start == values.len() {
            return Ok(());
        }
        self.abandon_dictionary(sink)?;
        let length = values.len() - start;
        let (array, values) = (array.slice(start, length), values.slice(start, length));
        self.statistics.add_rows(&hash_array(&array)?, array.nulls());
        let byte_count =
            values.iter().flatten().map(<[u8]>::len).sum::<usize>() + OFFSET_LENGTH * length;
        let bounds = compute_bounds(self.column_type, values.iter().flatten())?;
        self.statistics.add_extent(length - values.null_count(), byte_count as u64, bounds);
        values.iter().try_for_each(|value| self.pages.append_value(value, sink))
    }

    /// Appends `column` by copying its pages, and returns true. Returns false, and appends nothing,
    /// if `column` has no pages or its values can still become part of a dictionary.
    pub fn try_copy_pages(
        &mut self,
        column: &Column,
        excluded_rows: Option<&RoaringBitmap>,
        sink: &mut PageSink,
    ) -> SqlResult<bool> {
        let Encoding::Bytes { pages } = column.get_encoding() else { return Ok(false) };
        let value_count = column.get_row_count() - column.get_null_count();
        let byte_count = (column.get_value_byte_count() as usize)
            .saturating_sub(OFFSET_LENGTH * column.get_row_count());
        if self.dictionary.is_some() && !are_values_long(value_count, byte_count) {
            return Ok(false);
        }
        self.abandon_dictionary(sink)?;
        let mut statistics = column.read_statistics()?.clone();
        let included_count = count_included_rows(column.get_row_count(), excluded_rows) as u64;
        let has_excluded_rows = included_count < column.get_row_count() as u64;
        if has_excluded_rows {
            // A bound may be the value of an excluded row, which must leave the disk with that row.
            statistics.bounds = None;
        }
        let hitter_counts = statistics.heavy_hitters.iter_mut().map(|hitter| &mut hitter.row_count);
        for count in hitter_counts.chain([&mut statistics.byte_count]) {
            *count = count.saturating_mul(included_count) / column.get_row_count().max(1) as u64;
        }
        self.statistics.add_statistics(&statistics);
        let mut reader = BytePageReader::new(PageReader::new(column.get_source()));
        for (page_index, page) in pages.iter().enumerate() {
            let rows = get_page_rows(pages, page_index);
            let excluded_count = excluded_rows.map_or(0, |excluded| {
                excluded.range_cardinality(rows.start as u32..rows.end as u32)
            });
            if excluded_count == rows.len() as u64 {
                continue;
            }
            let encoded = reader.page_reader.read_page(page.page)?;
            if excluded_count == 0 && is_page_worth_copying(encoded, rows.len(), has_excluded_rows)?
            {
                self.pages.copy_page(encoded, rows.len(), page.null_count, sink)?;
            } else {
                let values = std::sync::Arc::new(reader.read_rows(pages, rows.clone())?);
                let values = remove_excluded_rows(values, rows.start, excluded_rows)?;
                values
                    .as_binary::<i32>()
                    .iter()
                    .try_for_each(|value| self.pages.append_value(value, sink))?;
            }
        }
        Ok(true)
    }

    pub fn finish_column(mut self, sink: &mut PageSink) -> SqlResult<(Encoding, ColumnStatistics)> {
        if let Some(dictionary) = self.dictionary.take_if(|dictionary| dictionary.is_repetitive()) {
            dictionary.add_to_statistics(self.column_type, &mut self.statistics)?;
            let row_count = dictionary.row_entries.len();
            let statistics =
                self.statistics.finish_statistics(row_count, row_count - dictionary.value_count);
            return Ok((dictionary.write_dictionary(sink)?, statistics));
        }
        self.abandon_dictionary(sink)?;
        let pages = self.pages.finish_pages(sink)?;
        let row_count = pages.last().map_or(0, |page| page.end_row as usize);
        let null_count = pages.iter().map(|page| usize::from(page.null_count)).sum();
        Ok((Encoding::Bytes { pages }, self.statistics.finish_statistics(row_count, null_count)))
    }

    fn abandon_dictionary(&mut self, sink: &mut PageSink) -> SqlResult<()> {
        let Some(dictionary) = self.dictionary.take() else { return Ok(()) };
        dictionary.add_to_statistics(self.column_type, &mut self.statistics)?;
        dictionary.row_entries.iter().try_for_each(|&entry| {
            let value = (entry != NULL_CANDIDATE).then(|| dictionary.get_value(entry));
            self.pages.append_value(value, sink)
        })
    }
}

/// Distinct values in the order of their first rows.
#[derive(Default)]
struct ByteDictionary {
    table: HashTable<u32>,
    hashes: Vec<u64>,
    value_ends: Vec<usize>,
    values: Vec<u8>,
    row_entries: Vec<u32>,
    value_count: usize,
    value_byte_count: usize,
}

impl ByteDictionary {
    /// Adds the leading rows of `values` while a dictionary is useful, and returns their number.
    fn add_values(&mut self, values: &BinaryArray) -> usize {
        if values.null_count() == values.len() {
            self.row_entries.resize(self.row_entries.len() + values.len(), NULL_CANDIDATE);
            return values.len();
        }
        for (row, value) in values.iter().enumerate() {
            let Some(entry) =
                value.map_or(Some(NULL_CANDIDATE), |value| self.find_or_add_entry(value))
            else {
                return row;
            };
            self.row_entries.push(entry);
            self.value_count += usize::from(value.is_some());
            self.value_byte_count += value.map_or(0, <[u8]>::len);
        }
        values.len()
    }

    /// Returns None if `value` is new and the dictionary should grow no further.
    fn find_or_add_entry(&mut self, value: &[u8]) -> Option<u32> {
        let hash = hash_bytes(value);
        if let Some(&entry) =
            self.table.find(spread_hash(hash), |&entry| self.get_value(entry) == value)
        {
            return Some(entry);
        }
        if self.values.len() + value.len() > MAX_DICTIONARY_BYTE_COUNT
            || are_values_long(self.hashes.len(), self.values.len()) && !self.is_repetitive()
        {
            return None;
        }
        let entry = self.hashes.len() as u32;
        self.hashes.push(hash);
        self.values.extend_from_slice(value);
        self.value_ends.push(self.values.len());
        self.table.insert_unique(spread_hash(hash), entry, |&entry| {
            spread_hash(self.hashes[entry as usize])
        });
        Some(entry)
    }

    fn get_value(&self, entry: u32) -> &[u8] {
        let start = (entry as usize).checked_sub(1).map_or(0, |index| self.value_ends[index]);
        &self.values[start..self.value_ends[entry as usize]]
    }

    fn is_repetitive(&self) -> bool {
        is_repetitive(self.hashes.len(), self.value_count)
    }

    fn add_to_statistics(
        &self,
        column_type: ColumnType,
        statistics: &mut StatisticsBuilder,
    ) -> SqlResult<()> {
        statistics.add_codes(&self.hashes, &self.row_entries);
        let values = (0..self.hashes.len() as u32).map(|entry| self.get_value(entry));
        let byte_count = self.value_byte_count + OFFSET_LENGTH * self.row_entries.len();
        statistics.add_extent(
            self.value_count,
            byte_count as u64,
            compute_bounds(column_type, values)?,
        );
        Ok(())
    }

    fn write_dictionary(mut self, sink: &mut PageSink) -> SqlResult<Encoding> {
        let entry_count = self.hashes.len();
        let mut entry_codes = vec![entry_count as u32; entry_count + 1];
        let mut pages = BytePageWriter::default();
        for (code, entry) in (0..).zip(sort_hashes(&self.hashes).row_indices) {
            entry_codes[entry as usize] = code;
            pages.append_value(Some(self.get_value(entry)), sink)?;
        }
        let entries = DictionaryPages::Bytes(pages.finish_pages(sink)?.into());
        let describe_vector = |entries: &[u32]| {
            let null_count =
                entries.iter().filter(|&&entry| entry == NULL_CANDIDATE).count() as u16;
            VectorDescriptor {
                page: PageLocation::default(),
                null_count,
                minimum: 0,
                step: 1,
                max_offset: 0,
            }
        };
        let mut vectors: Vec<_> =
            self.row_entries.chunks(VECTOR_SIZE).map(describe_vector).collect();
        let width = compute_code_width(entry_count, self.row_entries.len() - self.value_count);
        replace_candidates(&mut self.row_entries, &entry_codes);
        write_codes(&self.row_entries, width, &mut vectors, sink)?;
        Ok(Encoding::Codes { vectors, entry_count, entries })
    }
}

/// The table compares the leading bits of a hash, which the keys of one partition share.
fn spread_hash(hash: u64) -> u64 {
    hash.rotate_left(32)
}

pub fn are_values_long(value_count: usize, byte_count: usize) -> bool {
    byte_count > LONG_VALUE_SAMPLE_BYTE_COUNT.max(MAX_KEY_LENGTH * value_count)
        || byte_count > DOCUMENT_SAMPLE_BYTE_COUNT.max(MIN_DOCUMENT_LENGTH * value_count)
}

fn compute_bounds<'a>(
    column_type: ColumnType,
    values: impl Iterator<Item = &'a [u8]>,
) -> SqlResult<Option<(Value, Value)>> {
    let mut bounds = None;
    for value in values {
        if value.len() > MAX_BOUND_LENGTH || column_type == ColumnType::Interval {
            return Ok(None);
        }
        let (minimum, maximum) = bounds.unwrap_or((value, value));
        bounds = Some((minimum.min(value), maximum.max(value)));
    }
    let Some((minimum, maximum)) = bounds else { return Ok(None) };
    let array = build_byte_array(column_type, BinaryArray::from_vec(vec![minimum, maximum]))?;
    Ok(Some((read_value(&array, 0)?, read_value(&array, 1)?)))
}
