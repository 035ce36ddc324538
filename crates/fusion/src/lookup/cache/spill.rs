//! The blocks that do not fit into memory.
//!
//! An evicted block moves to a file, without its keys, which the dictionary of its segment has too. It
//! keeps the label of the others: their changes enter a log (`change_log`), and each load applies those
//! that follow the write. So a spilled block costs a read, where a dropped one would cost the lookup of
//! all its keys. The backfill moves a block back to memory if queries need it often, or if the log has grown.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_kernels::{ExternalVector, IntegerVector, filter_values, gather_values, pack_bits};
use rumordb_storage::{CacheFile, CachedBytes, Storage};
use rumordb_types::{SqlError, SqlResult, SqlState};

use super::block::{Block, CachedColumn, EntryValues, SegmentBlock};
use super::change_log::ChangeLog;
use super::segment_keys::StoredKeys;
use super::state::{BlockId, KeyColumn};

/// From this many logged keys on, the backfill writes the oldest blocks again.
const REWRITE_KEY_COUNT: usize = 1 << 17;
/// If the log still reaches this many, all spilled blocks are dropped.
const MAX_LOGGED_KEY_COUNT: usize = 1 << 19;
/// The free space that writes need beyond that which the file needs to stay, so that it is not dropped at once.
const GROWTH_BYTE_COUNT: u64 = 64 << 20;

/// The file of the spilled blocks of a node.
pub(super) struct SpillFile {
    storage: Weak<Storage>,
    /// The file exists while a block is in it.
    file: Mutex<Weak<CacheFile>>,
}

/// The spilled blocks of a dimension at one moment.
#[derive(Clone, Default)]
pub(super) struct SpilledBlocks {
    blocks: HashMap<BlockId, SpilledBlock>,
    /// Has every change after the oldest version in `blocks`.
    log: Option<Arc<ChangeLog>>,
    version: u64,
}

#[derive(Clone)]
pub(super) struct SpilledBlock {
    /// NULL for the keys without a row.
    matches: Arc<SpilledVector>,
    columns: Vec<(Arc<CachedColumn>, Arc<SpilledVector>)>,
}

struct SpilledVector {
    /// The last version whose changes it has.
    version: u64,
    location: Mutex<Location>,
}

/// A vector is written after it has entered the spilled blocks, so that no lock is held meanwhile.
#[derive(Clone)]
enum Location {
    Memory(IntegerVector),
    File(Arc<ExternalVector<CachedBytes>>),
}

impl SpillFile {
    pub fn new(storage: &Arc<Storage>) -> Self {
        Self { storage: Arc::downgrade(storage), file: Mutex::default() }
    }

    pub fn can_grow(&self) -> bool {
        self.storage.upgrade().is_some_and(|storage| storage.has_space_for_cache(GROWTH_BYTE_COUNT))
    }

    /// Returns whether the file exists, and the disk needs its space.
    pub fn must_be_dropped(&self) -> bool {
        self.file.lock().strong_count() > 0
            && self.storage.upgrade().is_some_and(|storage| !storage.has_space_for_cache(0))
    }

    /// Moves the vectors of `block` from memory to the file.
    pub fn write_block(&self, block: &SpilledBlock) -> SqlResult<()> {
        let file = self.open_file()?;
        for vector in block.list_vectors() {
            let Location::Memory(values) = vector.get_location() else { continue };
            let external = ExternalVector::store_vector(&values, |bytes| file.write_bytes(bytes))?;
            *vector.location.lock() = Location::File(external.into());
        }
        Ok(())
    }

    fn open_file(&self) -> SqlResult<Arc<CacheFile>> {
        let storage = self.storage.upgrade().filter(|_| self.can_grow()).ok_or_else(|| {
            SqlError::new(SqlState::DISK_FULL, "the disk has no ample space for a cache")
        })?;
        let mut reference = self.file.lock();
        let file = reference.upgrade().map_or_else(|| storage.create_cache_file(), Ok)?;
        *reference = Arc::downgrade(&file);
        Ok(file)
    }
}

impl SpilledBlocks {
    /// Adds `values`, which have all changes so far. An existing block keeps its other columns. The
    /// caller must write or remove the result.
    pub fn insert_block(&mut self, id: BlockId, values: EntryValues) -> SpilledBlock {
        let wrap_vector = |vector| {
            let location = Location::Memory(vector).into();
            Arc::new(SpilledVector { version: self.version, location })
        };
        let mut columns = self.blocks.remove(&id).map_or_else(Vec::new, |old| old.columns);
        columns.retain(|(column, _)| values.find_column(column).is_none());
        let new_columns = values.columns.into_iter();
        columns.extend(new_columns.map(|(column, vector)| (column, wrap_vector(vector))));
        let matches = IntegerVector::repeat_value(Some(0), values.matches.len());
        let matches = wrap_vector(matches.with_nulls(Some(values.matches.into())));
        self.blocks.entry(id).or_insert(SpilledBlock { matches, columns }).clone()
    }

    pub fn remove_block(&mut self, id: BlockId) {
        self.blocks.remove(&id);
    }

    /// Removes and returns the blocks that satisfy `is_taken`.
    pub fn extract_blocks(&mut self, is_taken: impl Fn(&BlockId) -> bool) -> Self {
        let blocks = self.blocks.extract_if(|id, _| is_taken(id)).collect();
        Self { blocks, log: self.log.clone(), version: self.version }
    }

    /// Removes those columns of the block with `id` that are now in memory, as `values`.
    pub fn remove_columns(&mut self, id: BlockId, values: &EntryValues) {
        if let Some(block) = self.blocks.get_mut(&id) {
            block.columns.retain(|(column, _)| values.find_column(column).is_none());
            if block.columns.is_empty() {
                self.blocks.remove(&id);
            }
        }
    }

    /// Removes the columns that fail `is_kept` from all blocks and from the log.
    pub fn retain_columns(&mut self, is_kept: impl Fn(&Arc<CachedColumn>) -> bool) {
        for block in self.blocks.values_mut() {
            block.columns.retain(|(column, _)| is_kept(column));
        }
        if let Some(log) = &mut self.log {
            Arc::make_mut(log).rows.values.columns.retain(|(column, _)| is_kept(column));
        }
    }

    /// Defers [`SegmentBlock::apply_changes`] for all blocks.
    pub fn log_changes(&mut self, changes: &Block) {
        self.retain_columns(|column| changes.values.find_column(column).is_some());
        let oldest_version = self.blocks.values().map(SpilledBlock::find_oldest_version).min();
        let Some(oldest_version) = oldest_version else { return self.log = None };
        if changes.hashes.is_empty() {
            return;
        }
        self.version += 1;
        let log = match &self.log {
            Some(log) => log.merge_changes(changes, self.version, oldest_version),
            None => ChangeLog::new(changes, self.version),
        };
        match log.versions.len() > MAX_LOGGED_KEY_COUNT {
            true => *self = Self::default(),
            false => self.log = Some(log.into()),
        }
    }

    pub fn list_ids(&self) -> impl Iterator<Item = BlockId> {
        self.blocks.keys().copied()
    }

    pub fn has_block(&self, id: BlockId) -> bool {
        self.blocks.contains_key(&id)
    }

    pub fn has_column(&self, id: BlockId, column: &Arc<CachedColumn>) -> bool {
        self.blocks.get(&id).is_some_and(|block| block.find_column(column).is_some())
    }

    /// Returns the blocks that keep the log too long.
    pub fn list_outdated_blocks(&self) -> Vec<BlockId> {
        let Some(log) = self.log.as_ref().filter(|log| log.versions.len() > REWRITE_KEY_COUNT)
        else {
            return Vec::new();
        };
        // Without them, the log has about half of the limit.
        let mut versions = log.versions.to_vec();
        let index = versions.len() - REWRITE_KEY_COUNT / 2;
        let version = *versions.select_nth_unstable(index).1;
        let blocks = self.blocks.iter().filter(|(_, block)| block.find_oldest_version() < version);
        blocks.map(|(id, _)| *id).collect()
    }

    /// Returns the memory that the log takes.
    pub fn get_byte_count(&self) -> usize {
        self.log.as_ref().map_or(0, |log| log.get_byte_count())
    }

    /// Reads those of `columns` that the block of `source` has, and applies the logged changes.
    pub fn load_block(
        &self,
        source: &KeyColumn,
        columns: &[Arc<CachedColumn>],
    ) -> SqlResult<Option<SegmentBlock>> {
        let Some(block) = self.blocks.get(&source.get_block_id()) else { return Ok(None) };
        let keys = Arc::new(StoredKeys::from_dictionary(&source.column));
        let mut found_rows = None;
        if let Some(log) = &self.log {
            let rows = log.list_later_rows(block.find_oldest_version());
            let (entries, indices) =
                keys.find_entries(&gather_values(&log.rows.hashes, &rows, |hash| hash))?;
            found_rows = Some((log, entries, gather_values(&rows, &indices, |row| row)));
        }
        let apply_log = |values, version| {
            let mut block = SegmentBlock { keys: Arc::clone(&keys), values };
            if let Some((log, entries, rows)) = &found_rows {
                let is_later = pack_bits(rows, |row| log.versions[row as usize] > version);
                let found = (filter_values(entries, &is_later), filter_values(rows, &is_later));
                block.replace_entries(found, &log.rows);
            }
            block
        };
        let matches = block.matches.load_vector()?.find_valid_rows();
        let mut loaded = apply_log(EntryValues { matches, columns: vec![] }, block.matches.version);
        for (column, vector) in block.columns.iter().filter(|(column, _)| column.is_in(columns)) {
            let columns = vec![(Arc::clone(column), vector.load_vector()?)];
            let values = EntryValues { matches: loaded.values.matches.clone(), columns };
            // The log lacks a column that was first cached after its last change.
            let is_current = self.version == vector.version;
            let values = if is_current { values } else { apply_log(values, vector.version).values };
            loaded.values.columns.extend(values.columns);
        }
        Ok(Some(loaded))
    }
}

impl SpilledBlock {
    fn find_column(&self, column: &Arc<CachedColumn>) -> Option<&Arc<SpilledVector>> {
        self.columns.iter().find(|(other, _)| Arc::ptr_eq(other, column)).map(|(_, vector)| vector)
    }

    fn list_vectors(&self) -> Vec<&Arc<SpilledVector>> {
        self.columns.iter().map(|(_, vector)| vector).chain([&self.matches]).collect_vec()
    }

    fn find_oldest_version(&self) -> u64 {
        self.columns.iter().map(|(_, vector)| vector.version).fold(self.matches.version, u64::min)
    }
}

impl SpilledVector {
    fn get_location(&self) -> Location {
        self.location.lock().clone()
    }

    fn load_vector(&self) -> SqlResult<IntegerVector> {
        match self.get_location() {
            Location::Memory(vector) => Ok(vector),
            Location::File(external) => external.load_vector(CachedBytes::read_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::buffer::BooleanBuffer;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rumordb_segment::{Segment, SegmentSchema, SegmentWriter};
    use rumordb_types::hash::hash_integer;
    use rumordb_types::{ColumnDefinition, ColumnId, ColumnType, Value};

    use super::*;
    use crate::scan::Encoding;

    const KEY_COUNT: i64 = 2000;

    fn build_source() -> KeyColumn {
        let columns = vec![(ColumnId(1), ColumnType::BigInt)];
        let mut writer = SegmentWriter::for_memory(SegmentSchema { columns, key_columns: vec![] });
        let keys = (0..8 * KEY_COUNT).map(|row| row * 7919 % KEY_COUNT * 1_000_003);
        writer.append_rows(&[Arc::new(Int64Array::from_iter_values(keys))]).unwrap();
        let segment = Segment::open_bytes(writer.finish_block().unwrap()).unwrap();
        KeyColumn::find_column(&segment.into(), ColumnId(1)).unwrap()
    }

    fn build_column(id: u64) -> Arc<CachedColumn> {
        let definition = ColumnDefinition {
            id: ColumnId(id),
            name: format!("column_{id}"),
            column_type: ColumnType::BigInt,
            is_nullable: true,
            is_hidden: false,
            missing_value: Value::Null,
        };
        let encoding = Encoding::Integer(ColumnType::BigInt.to_arrow());
        Arc::new(CachedColumn { definition, encoding, erasures: None })
    }

    /// Returns absent rows, NULLs and values of all widths for `keys`.
    fn generate_rows(
        keys: impl Iterator<Item = i64>,
        columns: &[Arc<CachedColumn>],
        random: &mut StdRng,
    ) -> Block {
        let hashes = keys.map(|key| hash_integer(key * 1_000_003)).sorted().dedup();
        let rows = hashes.map(|hash| {
            let has_row = random.random_bool(0.8);
            let generate_value = |_| match random.random_range(0..8) {
                0 => Value::Null,
                shift => Value::Integer(random.random::<i64>() >> (8 * shift)),
            };
            (hash, has_row.then(|| columns.iter().map(generate_value).collect()))
        });
        let ids = columns.iter().map(|column| column.definition.id).collect_vec();
        Block::from_rows(&rows.collect_vec(), &ids, columns).unwrap()
    }

    fn list_values(block: &SegmentBlock, column: &Arc<CachedColumn>) -> Vec<Option<i128>> {
        let values = block.values.find_column(column).unwrap();
        block.values.matches.set_indices().map(|entry| values.get_value(entry)).collect()
    }

    /// The second column is first cached and spilled in the middle, and the first is dropped later.
    #[test]
    fn loaded_block_equals_one_that_has_received_each_change() {
        let (source, mut random) = (build_source(), StdRng::seed_from_u64(1));
        let (id, columns) = (source.get_block_id(), [1, 2].map(build_column));
        let keys = Arc::new(StoredKeys::from_dictionary(&source.column));
        let values = generate_rows(0..KEY_COUNT, &columns[..1], &mut random).values;
        let (mut expected, mut spilled) = (SegmentBlock { keys, values }, SpilledBlocks::default());
        spilled.insert_block(id, expected.values.clone());
        for step in 0..90 {
            let cached = &columns[usize::from(step >= 60)..=usize::from(step >= 30)];
            if step == 30 {
                let new = generate_rows(0..KEY_COUNT, &columns[1..], &mut random).values;
                let matches: BooleanBuffer = expected.values.matches.clone();
                expected.values.columns.extend(new.columns.clone());
                spilled.insert_block(id, EntryValues { matches, ..new });
            }
            if step != 30 {
                let key_count = random.random_range(0..3) * 20;
                let keys = (0..key_count).map(|_| random.random_range(-50..150)).collect_vec();
                let changes = generate_rows(keys.into_iter(), cached, &mut random);
                expected.apply_changes(&changes).unwrap();
                spilled.log_changes(&changes);
            }
            let actual = spilled.load_block(&source, &columns).unwrap().unwrap();
            assert_eq!(actual.values.matches, expected.values.matches);
            assert_eq!(actual.values.columns.len(), cached.len());
            for column in cached {
                assert!(list_values(&actual, column) == list_values(&expected, column), "{step}");
            }
        }
    }

    #[test]
    fn long_log_makes_old_blocks_outdated_and_is_bounded() {
        let (mut spilled, mut random) = (SpilledBlocks::default(), StdRng::seed_from_u64(1));
        let values = generate_rows(0..1, &[], &mut random).values;
        let (old_id, new_id, mut first_key) = ((1, ColumnId(1)), (2, ColumnId(1)), 0);
        let mut log_keys = |spilled: &mut SpilledBlocks, key_count: usize| {
            first_key += key_count as i64;
            let keys = first_key - key_count as i64..first_key;
            spilled.log_changes(&generate_rows(keys, &[], &mut random));
        };
        spilled.insert_block(old_id, values.clone());
        log_keys(&mut spilled, REWRITE_KEY_COUNT);
        assert_eq!(spilled.list_outdated_blocks(), []);
        spilled.insert_block(new_id, values);
        log_keys(&mut spilled, 10);
        assert_eq!(spilled.list_outdated_blocks(), [old_id]);
        spilled.remove_block(old_id);
        log_keys(&mut spilled, 10);
        assert_eq!(spilled.log.as_ref().unwrap().versions.len(), 20);
        log_keys(&mut spilled, MAX_LOGGED_KEY_COUNT);
        assert_eq!((spilled.list_ids().count(), spilled.get_byte_count()), (0, 0));
    }
}
