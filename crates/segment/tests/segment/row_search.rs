//! A search finds the rows with given values in every encoding, with and without an index.

use rand::prelude::*;
use rumordb_segment::{IndexReason, PageCache, VECTOR_SIZE};
use rumordb_types::ReclaimableCache;
use rumordb_types::hash::hash_array;

use crate::generator::*;

const ROW_COUNT: usize = 17_000;

#[test]
fn search_finds_the_rows_with_its_values() {
    for seed in 0..6 {
        let random = &mut StdRng::seed_from_u64(seed);
        let schema = generate_schema(random);
        let arrays = generate_columns(random, &schema, ROW_COUNT);
        let segment = open_from_file(&encode_columns(&schema, &arrays), &PageCache::new(256 << 20));
        for (&(id, column_type), array) in schema.columns.iter().zip(&arrays) {
            let column = segment.get_column(id).unwrap();
            let row_hashes = hash_array(array).unwrap();
            for (round, value_count) in
                [1, 3, 40, 1, 3, 40].into_iter().enumerate().filter(|_| column.is_searchable())
            {
                if round == 3 {
                    assert!(column.needs_index(IndexReason::Declared));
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
fn index_is_evicted_under_a_size_limit_and_not_built_without_room() {
    let random = &mut StdRng::seed_from_u64(1);
    let (schema, cache) = (generate_schema(random), PageCache::new(256 << 20));
    let encoded = encode_columns(&schema, &generate_columns(random, &schema, ROW_COUNT));
    let segment = open_from_file(&encoded, &cache);
    let column = segment.get_column(schema.columns[3].0).unwrap();
    column.build_index().unwrap();
    assert!(column.has_index() && cache.measure_size() > 0);
    cache.set_size_limit(0);
    assert_eq!(cache.measure_size(), 0);
    assert!(!column.has_index() && !column.needs_index(IndexReason::Declared));
    cache.set_size_limit(usize::MAX);
    assert!(column.needs_index(IndexReason::Declared));
}
