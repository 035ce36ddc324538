//! A search finds the rows with given values in every encoding, with and without an index.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::ArrayRef;
use parking_lot::Mutex;
use rand::prelude::*;
use rumordb_filesystem::File;
use rumordb_segment::{IndexFiles, PageCache, Segment, SegmentSchema, VECTOR_SIZE};
use rumordb_types::SqlResult;
use rumordb_types::hash::hash_array;

use crate::generator::*;

const ROW_COUNT: usize = 17_000;

#[test]
fn search_finds_the_rows_with_its_values() {
    for seed in 0..6 {
        let random = &mut StdRng::seed_from_u64(seed);
        let schema = generate_schema(random);
        let arrays = generate_columns(random, &schema, ROW_COUNT);
        let (segment, _) = open_indexed_segment(&schema, &arrays);
        for (&(id, column_type), array) in schema.columns.iter().zip(&arrays) {
            let column = segment.get_column(id).unwrap();
            let row_hashes = hash_array(array).unwrap();
            for (round, value_count) in
                [1, 3, 40, 1, 3, 40].into_iter().enumerate().filter(|_| column.is_searchable())
            {
                if round == 3 {
                    assert!(column.needs_index());
                    column.build_index().unwrap();
                    assert!(column.has_index());
                }
                let rows = (0..value_count).map(|_| random.random_range(0..ROW_COUNT));
                let mut hashes = Vec::from_iter(
                    rows.filter(|&row| array.is_valid(row)).map(|row| row_hashes[row]),
                );
                hashes.push(random.random());
                hashes.sort_unstable();
                hashes.dedup();
                let vectors = Vec::from_iter(
                    (0..segment.get_vector_count()).filter(|_| random.random_bool(0.7)),
                );
                let is_match = |&row: &usize| {
                    array.is_valid(row)
                        && hashes.contains(&row_hashes[row])
                        && vectors.contains(&(row / VECTOR_SIZE))
                };
                let expected_rows =
                    Vec::from_iter((0..ROW_COUNT).filter(is_match).map(|row| row as u32));
                let mut rows =
                    column.search_rows(&hashes, &vectors, |_, _| false).unwrap().rows.unwrap();
                rows.retain(|&row| array.is_valid(row as usize));
                assert_eq!(rows, expected_rows, "seed {seed}, {column_type}, round {round}");
                let limited = column.search_rows(&hashes, &vectors, |count, _| count > 0).unwrap();
                assert!(limited.rows.is_none() || expected_rows.is_empty());
            }
        }
    }
}

#[test]
fn damaged_or_foreign_index_is_removed_and_changes_no_result() {
    let random = &mut StdRng::seed_from_u64(1);
    let schema = generate_schema(random);
    let (segment, files) =
        open_indexed_segment(&schema, &generate_columns(random, &schema, ROW_COUNT));
    let (other, other_files) =
        open_indexed_segment(&schema, &generate_columns(random, &schema, ROW_COUNT));
    let vectors = Vec::from_iter(0..segment.get_vector_count());
    for (column_index, &(id, _)) in schema.columns.iter().enumerate() {
        let (column, other_column) =
            (segment.get_column(id).unwrap(), other.get_column(id).unwrap());
        let has_values = column.get_null_count() < ROW_COUNT;
        if !(column.needs_index() && other_column.needs_index() && has_values)
            || column.compute_digest() == other_column.compute_digest()
        {
            continue;
        }
        let values = column.open_cursor().read_rows(0..ROW_COUNT).unwrap();
        let hashes = Vec::from_iter(BTreeSet::from_iter(hash_array(&values).unwrap()));
        let expected =
            Vec::from_iter((0..ROW_COUNT as u32).filter(|&row| values.is_valid(row as usize)));
        other_column.build_index().unwrap();
        for damage_kind in 0..12 {
            column.build_index().unwrap();
            let file = files.open_file(column_index).unwrap();
            let length = file.get_length().unwrap();
            match damage_kind {
                0 => file.set_length(random.random_range(0..length)).unwrap(),
                1 => file.write_all_at(&vec![0; length as usize], 0).unwrap(),
                2 => {
                    _ = files
                        .0
                        .lock()
                        .insert(column_index, other_files.open_file(column_index).unwrap())
                }
                _ => {
                    let first_offset = if damage_kind < 6 { length - 16 } else { 0 };
                    let (offset, mut byte) = (random.random_range(first_offset..length), [0]);
                    file.read_exact_at(&mut byte, offset).unwrap();
                    file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset).unwrap();
                }
            }
            let mut rows =
                column.search_rows(&hashes, &vectors, |_, _| false).unwrap().rows.unwrap();
            rows.retain(|&row| values.is_valid(row as usize));
            assert!(rows == expected && !column.has_index(), "column {id}, damage {damage_kind}");
        }
    }
}

#[derive(Clone, Debug, Default)]
struct MemoryIndexFiles(Arc<Mutex<HashMap<usize, Arc<dyn File>>>>);

impl IndexFiles for MemoryIndexFiles {
    fn has_file(&self, column_index: usize) -> bool {
        self.0.lock().contains_key(&column_index)
    }

    fn open_file(&self, column_index: usize) -> SqlResult<Arc<dyn File>> {
        Ok(self.0.lock()[&column_index].clone())
    }

    fn write_file(
        &self,
        column_index: usize,
        write: &dyn Fn(Arc<dyn File>) -> SqlResult<()>,
    ) -> SqlResult<()> {
        write(self.0.lock().entry(column_index).or_insert_with(create_file).clone())
    }

    fn remove_file(&self, column_index: usize) {
        self.0.lock().remove(&column_index);
    }
}

fn open_indexed_segment(
    schema: &SegmentSchema,
    arrays: &[ArrayRef],
) -> (Segment, MemoryIndexFiles) {
    let segment = open_from_file(&encode_columns(schema, arrays), &PageCache::new(256 << 20));
    let files = MemoryIndexFiles::default();
    segment.set_index_files(files.clone());
    (segment, files)
}
