//! The wire format, the key hash and the router, without a network.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::*;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, UnboundedMemoryPool};
use datafusion::physical_expr::expressions::Column;
use itertools::Itertools;
use proptest::prelude::*;
use rumordb_fuzz::{ARROW_ALLOCATION_LIMIT, fuzz_decoder_with_limit};
use rumordb_types::hash::{NULL_HASH, hash_bytes, hash_columns, hash_integer};
use rumordb_types::layout::split_hash_space;

use super::encoding::{MAX_CHUNK_ROW_COUNT, decode_batch, encode_chunks};
use super::router::Router;
use super::*;
use crate::{HeavyHitterRouting, HeavyHitters};

/// Returns a column of every kind of type, in which equal `values` give equal rows.
fn build_columns(values: &[Option<i64>]) -> Vec<ArrayRef> {
    use DataType::*;
    let integers: ArrayRef = Arc::new(Int64Array::from(values.to_vec()));
    let convert = |array: &ArrayRef, data_type| cast(array, &data_type).unwrap();
    let strings = convert(&integers, Utf8);
    let mut columns = vec![integers.clone(), strings.clone(), new_null_array(&Null, values.len())];
    let numeric_types = [Boolean, Int8, Int16, Int32, UInt32, UInt64, Float32, Float64, Date32];
    let decimal_types =
        [Decimal64(18, 1), Decimal128(20, 0), Decimal128(38, 16), Decimal256(76, 36)];
    let time_types =
        [Timestamp(TimeUnit::Nanosecond, Some("UTC".into())), Time64(TimeUnit::Microsecond)];
    let types = numeric_types.into_iter().chain(decimal_types).chain(time_types);
    columns.extend(types.map(|data_type| convert(&integers, data_type)));
    let string_types =
        [LargeUtf8, Utf8View, Binary, BinaryView, Dictionary(Int32.into(), Utf8.into())];
    columns.extend(string_types.map(|data_type| convert(&strings, data_type)));
    let uuids = values.iter().map(|value| value.map(|value| i128::from(value).to_le_bytes()));
    columns
        .push(Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(uuids, 16).unwrap()));
    let intervals =
        values.iter().map(|value| value.map(|value| IntervalMonthDayNano::new(1, 2, value)));
    columns.push(Arc::new(intervals.collect::<IntervalMonthDayNanoArray>()));
    let lists = values.iter().map(|value| value.map(|value| vec![Some(value), None]));
    columns.push(Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(lists)));
    columns.push(Arc::new(StructArray::new(
        vec![Field::new("value", Int64, true)].into(),
        vec![integers.clone()],
        integers.nulls().cloned(),
    )));
    columns
}

fn build_batch(columns: Vec<ArrayRef>) -> RecordBatch {
    let columns =
        columns.into_iter().enumerate().map(|(index, column)| (index.to_string(), column, true));
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

fn generate_values() -> impl Strategy<Value = Vec<Option<i64>>> {
    (0..64u32).prop_flat_map(|shift| {
        let value = any::<i64>().prop_map(move |value| value >> shift);
        prop::collection::vec(prop::option::weighted(0.9, value), 1..300)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn slices_of_all_types_round_trip(values in generate_values(), start: prop::sample::Index) {
        let batch = build_batch(build_columns(&values));
        let start = start.index(values.len());
        let chunks = encode_chunks(&batch, start..values.len()).unwrap();
        prop_assert_eq!(decode_batch(&chunks[0], &batch.schema()).unwrap(), batch.slice(start, values.len() - start));
    }

    #[test]
    fn texts_with_a_common_prefix_round_trip(prefix in "[aä]{0,12}", suffixes in prop::collection::vec(prop_oneof![9 => "[äöb]{0,5}", 1 => "x{30}"], 1..40)) {
        let texts = StringArray::from_iter_values(suffixes.iter().map(|suffix| format!("{prefix}{suffix}")));
        let batch = build_batch(vec![Arc::new(texts)]);
        let chunks = encode_chunks(&batch, 0..suffixes.len()).unwrap();
        prop_assert_eq!(decode_batch(&chunks[0], &batch.schema()).unwrap(), batch);
    }

    #[test]
    fn damaged_chunk_is_an_error_or_has_the_schema(values in generate_values(), position: prop::sample::Index, byte: u8) {
        let columns = build_columns(&values).into_iter().filter(|column| {
            !matches!(column.data_type(), DataType::Null | DataType::Dictionary(..)) && !column.data_type().is_nested()
        });
        for batch in columns.map(|column| build_batch(vec![column])) {
            let mut bytes = encode_chunks(&batch, 0..values.len()).unwrap()[0].to_vec();
            prop_assert!(decode_batch(&bytes[..position.index(bytes.len())], &batch.schema()).is_err());
            *position.get_mut(&mut bytes) = byte;
            if let Ok(decoded) = decode_batch(&bytes, &batch.schema()) {
                prop_assert!(decoded.column(0).to_data().validate_full().is_ok());
            }
        }
    }

    #[test]
    fn hash_depends_only_on_the_value(values in generate_values()) {
        let reversed_indices = UInt32Array::from_iter_values((0..values.len() as u32).rev());
        for column in build_columns(&values) {
            let mut hashes = hash_keys(&[take(&column, &reversed_indices, None).unwrap()]).unwrap();
            hashes.reverse();
            prop_assert_eq!(&hashes, &hash_keys(std::slice::from_ref(&column)).unwrap());
            let nulls = column.logical_nulls();
            prop_assert!((0..values.len()).all(|row| (hashes[row] == NULL_HASH) == nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))));
        }
    }
}

/// The first byte of the input selects the type.
#[test]
fn fuzz_chunks() {
    let distinct_values = Vec::from_iter((0..24).map(|index| Some(index << 50)));
    let repeated_values = [Some(1), None, Some(900)].repeat(6);
    let columns =
        [distinct_values, repeated_values].into_iter().flat_map(|values| build_columns(&values));
    let batches = columns.map(|column| build_batch(vec![column])).collect_vec();
    let encode_sample = |(index, batch): (u8, &RecordBatch)| {
        [&[index], &encode_chunks(batch, 0..batch.num_rows()).unwrap()[0][..]].concat()
    };
    let samples = (0..).zip(&batches).map(encode_sample).collect();
    fuzz_decoder_with_limit(samples, ARROW_ALLOCATION_LIMIT, |input| {
        let (&index, chunk) = input.split_first()?;
        let batch = decode_batch(chunk, &batches.get(usize::from(index))?.schema()).ok()?;
        batch.column(0).to_data().validate_full().unwrap();
        Some(())
    });
}

#[test]
fn equal_values_of_different_representations_hash_as_storage_does() {
    use DataType::*;
    let integers: ArrayRef = Arc::new(Int64Array::from(vec![Some(7), None, Some(100)]));
    let strings = cast(&integers, &Utf8).unwrap();
    let expected = hash_columns(&[integers.clone(), strings.clone()]).unwrap();
    let string_types = [Utf8View, LargeUtf8, Dictionary(Int32.into(), Utf8.into())];
    for (integer_type, string_type) in
        [Int8, Int16, UInt32, UInt64].iter().cartesian_product(&string_types)
    {
        let keys = [cast(&integers, integer_type).unwrap(), cast(&strings, string_type).unwrap()];
        assert_eq!(hash_keys(&keys).unwrap(), expected);
    }
    let floats =
        hash_keys(&[Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]))]).unwrap();
    assert_eq!((floats[0], floats[2]), (floats[1], floats[3]));
}

#[test]
fn long_batch_without_columns_keeps_its_row_count() {
    let options = RecordBatchOptions::new().with_row_count(Some(2 * MAX_CHUNK_ROW_COUNT + 1));
    let batch =
        RecordBatch::try_new_with_options(Schema::empty().into(), vec![], &options).unwrap();
    let chunks = encode_chunks(&batch, 0..batch.num_rows()).unwrap();
    let batches =
        chunks.iter().map(|chunk| decode_batch(chunk, &batch.schema()).unwrap()).collect_vec();
    assert_eq!(concat_batches(&batch.schema(), &batches).unwrap(), batch);
}

/// Routes `batch` in slices by its first column, and returns the share, the chunk and the rows of each output.
fn route_rows(
    routing: HashRouting,
    task_index: usize,
    batch: &RecordBatch,
) -> Vec<(usize, Chunk, RecordBatch)> {
    let pool: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
    let reservation = MemoryConsumer::new("").register(&pool);
    let mut router = Router::new(
        routing,
        vec![Arc::new(Column::new("0", 0))],
        task_index,
        reservation,
        usize::MAX,
    );
    let mut chunks = Vec::new();
    for start in (0..batch.num_rows()).step_by(100) {
        chunks.extend(router.route_batch(batch.slice(start, 100)).unwrap());
    }
    chunks.extend(router.flush_rows().unwrap());
    assert_eq!(pool.reserved(), 0);
    let decode_chunk = |(share, chunk): (usize, Chunk)| {
        let rows = decode_batch(&chunk.bytes, &batch.schema()).unwrap();
        (share, chunk, rows)
    };
    chunks.into_iter().map(decode_chunk).collect()
}

const HOT_KEY: i64 = 7;

/// Routes 600 hot and 20,000 distinct keys from producer task 2 to 3 shares of 2 buckets, and
/// returns the keys of each share and bucket.
fn route_keys(routing: Option<HeavyHitterRouting>) -> BTreeMap<(usize, usize), Vec<i64>> {
    let routing = HashRouting {
        range_ends: split_hash_space(3)[..2].iter().map(|range| *range.end()).collect(),
        bucket_count: 2,
        heavy_hitters: routing
            .map(|routing| HeavyHitters { hashes: vec![hash_integer(HOT_KEY)], routing }),
        has_local_share: true,
        share_mapping: ShareMapping::Identity,
    };
    let keys = Int64Array::from_iter_values((100..20_100).chain([HOT_KEY; 600]));
    let batch = build_batch(vec![Arc::new(keys)]);
    let mut keys = BTreeMap::<_, Vec<i64>>::new();
    for (share, chunk, rows) in route_rows(routing, 2, &batch) {
        keys.entry((share, chunk.bucket))
            .or_default()
            .extend(rows.column(0).as_primitive::<Int64Type>().values());
    }
    keys
}

#[test]
fn keys_go_once_to_their_hash_range_and_evenly_to_buckets() {
    let (keys, ranges) = (route_keys(None), split_hash_space(3));
    assert_eq!(keys.values().flatten().count(), 20_600);
    assert_eq!(keys.values().flat_map(|keys| keys.iter().unique()).count(), 20_001);
    for ((share, _), keys) in keys {
        assert!(keys.iter().all(|&key| ranges[share].contains(&hash_integer(key))));
        assert!((3000..3700).contains(&keys.iter().unique().count()));
    }
}

#[test]
fn heavy_hitter_is_kept_spread_or_replicated() {
    for (routing, expected) in [
        (HeavyHitterRouting::KeepLocal, [0, 0, 0, 0, 300, 300]),
        (HeavyHitterRouting::Spread, [100; 6]),
        (HeavyHitterRouting::Replicate, [600; 6]),
    ] {
        let count_hot_rows =
            |keys: Vec<i64>| keys.into_iter().filter(|&key| key == HOT_KEY).count();
        assert_eq!(
            route_keys(Some(routing)).into_values().map(count_hot_rows).collect_vec(),
            expected
        );
    }
}

#[test]
fn split_routers_of_a_large_cluster_send_each_row_once_and_compress_its_key() {
    // The keys have 50 random bits, and every fourth is NULL.
    let generate_key =
        |row: i64| (row % 4 > 0).then(|| (hash_bytes(&row.to_le_bytes()) >> 14) as i64);
    let (keys, rows) = (Int64Array::from_iter((0..90_000).map(generate_key)), 0..90_000);
    let batch =
        build_batch(vec![Arc::new(keys), Arc::new(Int64Array::from_iter_values(rows.clone()))]);
    let ranges = split_hash_space(30);
    let routing = HashRouting {
        range_ends: ranges[..29].iter().map(|range| *range.end()).collect(),
        bucket_count: 1,
        heavy_hitters: None,
        has_local_share: true,
        share_mapping: ShareMapping::Split(vec![(0..9).collect(), (9..30).collect()]),
    };
    let (mut received_rows, mut byte_count) = (Vec::new(), 0);
    for task_index in [4, 34] {
        for (share, chunk, decoded) in route_rows(routing.clone(), task_index, &batch) {
            let [keys, rows] =
                [0, 1].map(|index| decoded.column(index).as_primitive::<Int64Type>());
            assert!(keys.iter().eq(rows.values().iter().copied().map(generate_key)));
            assert!(
                keys.iter().all(|key| ranges[share].contains(&key.map_or(NULL_HASH, hash_integer)))
            );
            received_rows.extend_from_slice(rows.values());
            byte_count += chunk.bytes.len();
        }
    }
    assert!(received_rows.into_iter().sorted().eq(rows));
    // A row's index takes 17 bits, and the key on average three quarters of 38.
    assert!(byte_count < 90_000 * 47 / 8, "{byte_count} bytes");
}

#[test]
fn routed_texts_survive_the_overflow_of_their_dictionary() {
    // The column is first NULL, then has 7 values, and from row 9,000 on a new one in each row.
    let generate_text = |row: i64| {
        (row > 150 && row % 5 > 0).then(|| if row < 9000 { row % 7 } else { row }.to_string())
    };
    let texts = StringArray::from_iter((0..11_000).map(generate_text));
    let batch =
        build_batch(vec![Arc::new(Int64Array::from_iter_values(0..11_000)), Arc::new(texts)]);
    let routing = HashRouting {
        range_ends: vec![u64::MAX / 1000],
        bucket_count: 1,
        heavy_hitters: None,
        has_local_share: true,
        share_mapping: ShareMapping::Identity,
    };
    let mut row_count = 0;
    for (_, _, rows) in route_rows(routing, 0, &batch) {
        let expected =
            rows.column(0).as_primitive::<Int64Type>().values().iter().copied().map(generate_text);
        assert_eq!(rows.column(1).as_string(), &StringArray::from_iter(expected));
        row_count += rows.num_rows();
    }
    assert_eq!(row_count, batch.num_rows());
}
