//! Every way of reading a segment returns what was written.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanArray, Int64Array, StringArray, UInt32Array, new_null_array,
};
use arrow::compute::{concat, filter, take};
use rand::prelude::*;
use roaring::RoaringBitmap;
use rumordb_segment::*;
use rumordb_types::array::read_value;
use rumordb_types::hash::{hash_array, hash_columns};
use rumordb_types::{ColumnId, ColumnType, Value};

use crate::generator::*;

const CACHE_CAPACITY: usize = 1 << 20;

#[test]
fn segments_return_their_rows() {
    let row_counts = [0, 1, 10, 17, 600, 600, 1500, 4096, 4097, 9000, 17_000];
    for (seed, row_count) in (0..).zip(row_counts.repeat(2)) {
        let random = &mut StdRng::seed_from_u64(seed);
        let schema = generate_schema(random);
        let columns = generate_columns(random, &schema, row_count);
        let encoded = encode_columns(&schema, &columns);
        let cache = PageCache::new(CACHE_CAPACITY);
        let segment = match seed % 2 {
            0 => Segment::open_bytes(encoded.clone()).unwrap(),
            _ => open_from_file(&encoded, &cache),
        };
        assert_eq!(segment.read_bytes().unwrap(), encoded);
        assert_eq!(segment.get_metadata().as_ref(), b"metadata");
        check_segment(random, &segment, &columns);
        assert!(cache.get_byte_count() <= CACHE_CAPACITY as u64);
    }
}

#[test]
fn merged_segments_hold_the_included_rows() {
    for seed in 0..8 {
        let random = &mut StdRng::seed_from_u64(seed);
        let schema = generate_schema(random);
        let mut sources = Vec::new();
        let mut expected_parts = vec![Vec::new(); schema.columns.len()];
        for _ in 0..3 {
            let row_count = *[0, 10, 300, 5000].choose(random).unwrap();
            let mut columns = generate_columns(random, &schema, row_count);
            let mut source_schema = schema.clone();
            let absent_column = source_schema.columns.pop_if(|_| random.random_bool(0.5));
            let encoded = encode_columns(&source_schema, &columns[..source_schema.columns.len()]);
            if let Some((_, column_type)) = absent_column {
                *columns.last_mut().unwrap() = new_null_array(&column_type.to_arrow(), row_count);
            }
            let excluded_share = *[0.0, 0.001, 0.5].choose(random).unwrap();
            let excluded: RoaringBitmap =
                (0..row_count as u32).filter(|_| random.random_bool(excluded_share)).collect();
            let is_included: BooleanArray =
                (0..row_count as u32).map(|row| Some(!excluded.contains(row))).collect();
            for (parts, column) in expected_parts.iter_mut().zip(&columns) {
                parts.push(filter(column, &is_included).unwrap());
            }
            sources.push((Segment::open_bytes(encoded).unwrap(), excluded));
        }
        let (file, cache) = (create_file(), PageCache::new(CACHE_CAPACITY));
        let mut writer = SegmentWriter::for_file(schema, file.clone());
        let sources: Vec<_> =
            sources.iter().map(|(segment, excluded)| (segment, Some(excluded))).collect();
        writer.append_segments(&sources).unwrap();
        let written = writer.finish_segment(&[], &cache).unwrap();
        assert_eq!(written.get_byte_count(), file.get_length().unwrap());
        let expected: Vec<ArrayRef> = (expected_parts.iter())
            .map(|parts| concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>()).unwrap())
            .collect();
        check_segment(random, &Segment::open_file(file, &cache).unwrap(), &expected);
    }
}

#[test]
fn point_reads_of_a_large_text_dictionary_bypass_the_cache() {
    let generate_text =
        |row: u32| (!row.is_multiple_of(7)).then(|| format!("{:050}", row % 30_000));
    let texts: [ArrayRef; 1] = [Arc::new(StringArray::from_iter((0..60_000).map(generate_text)))];
    let schema =
        SegmentSchema { columns: vec![(ColumnId(0), ColumnType::Text)], key_columns: Vec::new() };
    let cache = PageCache::new(1 << 30);
    let segment = open_from_file(&encode_columns(&schema, &texts), &cache);
    assert!(segment.get_column(ColumnId(0)).unwrap().get_dictionary().is_some());
    for row in [0, 1, 45_678] {
        assert_eq!(
            segment.take_rows(&schema.columns, &[row]).unwrap(),
            take_columns(&texts, &[row])
        );
    }
    assert_eq!(cache.get_byte_count(), 0);
}

#[test]
fn long_scans_cache_their_pages_until_the_segment_is_dropped() {
    let row_count = 70 * VECTOR_SIZE + 5;
    let columns = [1, -3].map(|factor| {
        Arc::new(Int64Array::from_iter_values(
            (0..row_count as i64).map(|row| factor * row * row + row),
        )) as ArrayRef
    });
    let types = vec![(ColumnId(0), ColumnType::BigInt), (ColumnId(1), ColumnType::BigInt)];
    let schema = SegmentSchema { columns: types, key_columns: Vec::new() };
    let cache = PageCache::new(1 << 30);
    let segment = open_from_file(&encode_columns(&schema, &columns), &cache);
    for (vector_count, is_cached) in [(2, false), (71, true), (71, true)] {
        for (&(id, _), expected) in schema.columns.iter().zip(&columns) {
            let mut cursor = segment.get_column(id).unwrap().open_scan_cursor(vector_count);
            assert_eq!(&cursor.read_rows(0..row_count).unwrap(), expected);
        }
        assert_eq!(cache.get_byte_count() > 0, is_cached);
    }
    drop(segment);
    assert_eq!(cache.get_byte_count(), 0);
}

fn check_segment(random: &mut StdRng, segment: &Segment, expected: &[ArrayRef]) {
    let (columns, row_count) = (&segment.get_schema().columns, expected[0].len());
    assert_eq!(segment.get_row_count(), row_count);
    assert_eq!(segment.read_rows(columns, 0..row_count).unwrap(), expected);
    assert!(segment.take_rows(columns, &[row_count as u32]).is_err());

    let start = random.random_range(0..=row_count);
    let length = random.random_range(0..=row_count - start);
    let slices: Vec<_> = expected.iter().map(|column| column.slice(start, length)).collect();
    assert_eq!(segment.read_rows(columns, start..start + length).unwrap(), slices);

    for count in [1, 100] {
        let rows: Vec<u32> =
            (0..count.min(row_count)).map(|_| random.random_range(0..row_count as u32)).collect();
        assert_eq!(segment.take_rows(columns, &rows).unwrap(), take_columns(expected, &rows));
    }
    for (&(id, _), array) in columns.iter().zip(expected) {
        let column = segment.get_column(id).unwrap();
        let values: Vec<Value> =
            (0..row_count).map(|row| read_value(array, row).unwrap()).collect();
        check_vectors(column, column.open_cursor(), &values);
        check_vectors(column, column.open_scan_cursor(segment.get_vector_count()), &values);
        check_dictionary(random, column, array);
        check_statistics(column, &values);
        check_chunks(column, array);
    }
    check_key_index(random, segment, expected);
}

fn check_chunks(column: &Column, expected: &ArrayRef) {
    for stride in [1, 3, 1000] {
        let rows = Vec::from_iter((0..expected.len() as u32).step_by(stride));
        let mut chunks = vec![expected.slice(0, 0)];
        let add_chunk = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        match stride {
            1 => column.visit_all_rows(add_chunk).unwrap(),
            _ => column.visit_rows(&rows, add_chunk).unwrap(),
        }
        let actual = concat(&Vec::from_iter(chunks.iter().map(Arc::as_ref))).unwrap();
        assert_eq!(&actual, &take(expected, &UInt32Array::from(rows), None).unwrap());
    }
}

fn check_vectors(column: &Column, mut cursor: ColumnCursor, values: &[Value]) {
    let mut integers = vec![0; VECTOR_SIZE];
    for (vector_index, values) in values.chunks(VECTOR_SIZE).enumerate() {
        let expected_validity: Vec<bool> =
            values.iter().map(|value| *value != Value::Null).collect();
        let expected_validity =
            expected_validity.contains(&false).then(|| expected_validity.into());
        assert_eq!(cursor.read_validity(vector_index).unwrap(), expected_validity);
        if !column.has_integer_values() {
            continue;
        }
        assert_eq!(cursor.read_integers(vector_index, &mut integers).unwrap(), values.len());
        let (frame, offsets) =
            (column.get_vector_frame(vector_index), cursor.unpack_vector(vector_index).unwrap());
        let mut bounds: Option<(i64, i64)> = None;
        for (row, value) in values.iter().enumerate() {
            let expected = match *value {
                Value::Boolean(value) => value.into(),
                Value::Integer(value) => value,
                Value::Decimal(value) => value as i64,
                _ => continue,
            };
            assert_eq!(integers[row], expected);
            if let Some(OffsetFrame { base, step, max_offset }) = frame {
                assert!(offsets[row] <= max_offset);
                assert_eq!(
                    base.checked_add_unsigned(u64::from(offsets[row]) * step),
                    Some(expected)
                );
            }
            bounds = Some(bounds.map_or((expected, expected), |(low, high)| {
                (low.min(expected), high.max(expected))
            }));
        }
        assert_eq!(column.get_vector_bounds(vector_index), bounds);
    }
}

fn check_dictionary(random: &mut StdRng, column: &Column, expected: &ArrayRef) {
    let DictionaryCodes { hashes, values, codes } = column.build_dictionary().unwrap();
    assert!(hashes.is_sorted());
    assert_eq!(hashes, hash_array(&values).unwrap());
    let used_codes: BTreeSet<_> =
        codes.iter().filter(|&&code| code as usize != hashes.len()).collect();
    assert_eq!(used_codes.len(), hashes.len());
    let codes: UInt32Array =
        codes.iter().map(|&code| (code as usize != hashes.len()).then_some(code)).collect();
    assert_eq!(&take(&values, &codes, None).unwrap(), expected);

    let Some(dictionary) = column.get_dictionary() else { return };
    let mut ends: Vec<u64> = hashes.sample(random, 2).copied().collect();
    ends.extend([0, random.random(), u64::MAX - 1, u64::MAX]);
    ends.sort_unstable();
    let mut start = 0;
    for end in ends {
        let (mut encoded, mut decoded) = (Vec::new(), Vec::new());
        let codes = dictionary.encode_hash_slice(start..=end, &mut encoded).unwrap();
        decode_hashes(&encoded, &mut decoded).unwrap();
        assert_eq!(decoded, hashes[codes.start as usize..codes.end as usize]);
        assert_eq!(
            decoded.len(),
            hashes.iter().filter(|hash| (start..=end).contains(hash)).count()
        );
        start = end.saturating_add(1);
    }
}

fn check_statistics(column: &Column, values: &[Value]) {
    let statistics = column.read_statistics().unwrap();
    let null_count = values.iter().filter(|value| **value == Value::Null).count();
    assert_eq!(
        (statistics.row_count, statistics.null_count),
        (values.len() as u64, null_count as u64)
    );
    let distinct: BTreeSet<&Value> = values.iter().filter(|value| **value != Value::Null).collect();
    assert_eq!(statistics.bounds.as_ref(), column.get_bounds());
    if let Some((minimum, maximum)) = column.get_bounds() {
        assert!(distinct.iter().all(|value| (minimum..=maximum).contains(value)));
    } else {
        assert!(distinct.is_empty() || !column.has_integer_values());
    }
}

fn check_key_index(random: &mut StdRng, segment: &Segment, columns: &[ArrayRef]) {
    let schema = segment.get_schema();
    let select_keys = |columns: &[ArrayRef]| -> Vec<ArrayRef> {
        schema.key_columns.iter().map(|&ColumnId(index)| columns[index as usize].clone()).collect()
    };
    let stored_keys = select_keys(columns);
    let stored_hashes = hash_columns(&stored_keys).unwrap();
    assert_eq!(*segment.read_key_index().unwrap(), sort_hashes(&stored_hashes));
    let mut rows_by_hash = HashMap::<u64, Vec<u32>>::new();
    (0..)
        .zip(&stored_hashes)
        .for_each(|(row, &hash)| rows_by_hash.entry(hash).or_default().push(row));

    assert_eq!(segment.has_repeated_key_hashes(), rows_by_hash.len() < stored_hashes.len());

    let present_rows: Vec<u32> = (0..stored_hashes.len().min(20))
        .map(|_| random.random_range(0..stored_hashes.len() as u32))
        .collect();
    let other_keys = select_keys(&generate_columns(random, schema, 20));
    for keys in [take_columns(&stored_keys, &present_rows), other_keys] {
        let hashes = hash_columns(&keys).unwrap();
        let mut expected = Vec::new();
        for (key_index, hash) in (0..).zip(&hashes) {
            let rows = rows_by_hash.get(hash).into_iter().flatten();
            expected.extend(rows.map(|&row_index| KeyMatch { key_index, row_index }));
        }
        let key_schema = SegmentSchema {
            columns: schema
                .key_columns
                .iter()
                .map(|&ColumnId(index)| schema.columns[index as usize])
                .collect(),
            key_columns: schema.key_columns.clone(),
        };
        let key_segment = Segment::open_bytes(encode_columns(&key_schema, &keys)).unwrap();
        for mut actual in [
            segment.find_keys(&KeyProbe::new(keys).unwrap()).unwrap(),
            segment.find_keys(&KeyProbe::from_segment(&key_segment).unwrap()).unwrap(),
            segment.find_key_candidates(&hashes).unwrap(),
        ] {
            actual.sort_unstable();
            assert_eq!(actual, expected);
        }
    }
}

fn take_columns(columns: &[ArrayRef], rows: &[u32]) -> Vec<ArrayRef> {
    let rows = UInt32Array::from(rows.to_vec());
    columns.iter().map(|column| take(column, &rows, None).unwrap()).collect()
}

fn check_texts(segment: &Segment, expected: &ArrayRef) {
    let mut cursor = segment.get_column(ColumnId(0)).unwrap().open_cursor();
    assert_eq!(&cursor.read_rows(0..expected.len()).unwrap(), expected);
    let rows = Vec::from_iter((0..expected.len() as u32).step_by(7));
    assert_eq!(
        [cursor.take_rows(&rows).unwrap()],
        *take_columns(std::slice::from_ref(expected), &rows)
    );
}

const RARE_WORD_ROWS: std::ops::Range<u32> = 0..10_000;

/// Returns a segment of 40,000 distinct sentences and some NULLs. Those of [`RARE_WORD_ROWS`] have `rare_word`.
fn encode_sentences(rare_word: &str) -> (SegmentSchema, ArrayRef, bytes::Bytes) {
    let random = &mut StdRng::seed_from_u64(1);
    let words = Vec::from_iter((0..80).map(|_| format!("{:x}ä", random.random::<u16>())));
    let generate_sentence = |row: u32| {
        let mut sentence = Vec::from_iter((0..11).map(|_| &words.choose(random).unwrap()[..]));
        sentence.extend(RARE_WORD_ROWS.contains(&row).then_some(rare_word));
        (!row.is_multiple_of(11)).then(|| sentence.join(" "))
    };
    let texts: ArrayRef = Arc::new(StringArray::from_iter((0..40_000).map(generate_sentence)));
    let schema =
        SegmentSchema { columns: vec![(ColumnId(0), ColumnType::Text)], key_columns: Vec::new() };
    let encoded = encode_columns(&schema, std::slice::from_ref(&texts));
    (schema, texts, encoded)
}

#[test]
fn merge_leaves_no_part_of_an_excluded_text_in_a_symbol_table() {
    let (schema, texts, encoded) = encode_sentences("QQQQQQQQQQQQQQQQ");
    let count_occurrences =
        |bytes: &[u8]| bytes.windows(6).filter(|part| part == b"QQQQQQ").count();
    // The last quarter of the pages has no such row, so only their symbol tables have the word.
    assert!(count_occurrences(&encoded[encoded.len() / 4 * 3..]) > 0);
    let source = Segment::open_bytes(encoded).unwrap();
    check_texts(&source, &texts);
    let mut writer = SegmentWriter::for_memory(schema);
    writer.append_segments(&[(&source, Some(&RARE_WORD_ROWS.collect()))]).unwrap();
    let merged = writer.finish_block().unwrap();
    assert_eq!(count_occurrences(&merged), 0);
    let start = RARE_WORD_ROWS.end as usize;
    let expected = texts.slice(start, texts.len() - start);
    let merged = Segment::open_bytes(merged).unwrap();
    check_texts(&merged, &expected);
}

#[test]
fn segment_of_version_1_opens_and_one_of_a_later_version_is_refused() {
    let texts: [ArrayRef; 1] =
        [Arc::new(StringArray::from_iter_values((0..5000).map(|row| format!("text {row}"))))];
    let schema =
        SegmentSchema { columns: vec![(ColumnId(0), ColumnType::Text)], key_columns: Vec::new() };
    let open_with_version = |version| {
        let mut encoded = encode_columns(&schema, &texts).to_vec();
        encoded.last_chunk_mut::<8>().unwrap()[0] = version;
        Segment::open_bytes(encoded.into())
    };
    check_texts(&open_with_version(1).unwrap(), &texts[0]);
    assert!(open_with_version(3).unwrap_err().to_string().contains("format version is 3"));
}
