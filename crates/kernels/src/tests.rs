//! Compares each kernel with a scalar model on random vectors of every width.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, StringArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use proptest::collection::{btree_set, vec};
use proptest::option::weighted;
use proptest::prelude::*;
use proptest::sample::select;
use rumordb_types::SqlState;
use rumordb_types::hash::hash_integer;

use crate::duplicates::remove_duplicate_hashes;
use crate::shards::{ShardRun, ShardedGroups, concatenate_similar_groups, merge_dense_groups};
use crate::*;

type Model = Vec<Option<i128>>;
type ScalarArithmetic = fn(i128, i128) -> i128;
type ScalarComparison = fn(&i128, &i128) -> bool;

const LENGTH: usize = 150;

/// Generates values around a base, with bit counts on both sides of each lane width.
fn generate_model(max_bit_count: u32) -> impl Strategy<Value = Model> {
    let bit_counts: Vec<u32> = [0, 1, 3, 15, 16, 17, 31, 32, 55, 56, 57, 61, 63, 64, 100]
        .into_iter()
        .filter(|&bit_count| bit_count <= max_bit_count)
        .collect();
    let shapes = (select(bit_counts.clone()), select(bit_counts), -1..=1_i128, any::<bool>());
    shapes.prop_flat_map(|(base_bit_count, span_bit_count, sign, has_nulls)| {
        let base = sign << base_bit_count;
        let values = base..base + (1 << span_bit_count);
        let value =
            if has_nulls { weighted(0.7, values).boxed() } else { values.prop_map(Some).boxed() };
        vec(value, LENGTH)
    })
}

fn generate_condition() -> impl Strategy<Value = Model> {
    prop_oneof![vec(weighted(0.7, 0..2_i128), LENGTH), vec((0..2_i128).prop_map(Some), LENGTH)]
}

fn build_vector(model: &[Option<i128>]) -> IntegerVector {
    let vector = IntegerVector::from_array(&Decimal128Array::from(model.to_vec())).unwrap();
    IntegerVector::build_table(&[vector])
}

fn read_model(vector: &IntegerVector) -> Model {
    let model: Model = (0..vector.get_length()).map(|index| vector.get_value(index)).collect();
    let Bounds { min, max } = vector.get_bounds();
    assert!(model.iter().flatten().all(|value| (min..=max).contains(value)));
    model
}

fn zip_models(left: &Model, right: &Model, function: impl Fn(i128, i128) -> i128) -> Model {
    left.iter().zip(right).map(|(left, right)| Some(function((*left)?, (*right)?))).collect()
}

/// Returns the root dictionary of the values of `models`.
fn build_dictionary<'a>(models: impl Iterator<Item = &'a Model>) -> Arc<KeyDictionary> {
    let hashes = models.flatten().flatten().map(|&value| hash_integer(value as i64));
    KeyDictionary::from_hashes(BTreeSet::from_iter(hashes).into_iter().collect())
}

/// Returns `model` as codes of a subset of `root` if `is_coded`, and as values otherwise.
fn build_key(model: &Model, root: &Arc<KeyDictionary>, is_coded: bool) -> GroupKey {
    if !is_coded {
        return build_vector(model).into();
    }
    let find_code = |dictionary: &KeyDictionary, value: i128| {
        dictionary.get_hashes().binary_search(&hash_integer(value as i64)).unwrap()
    };
    let root_codes = model.iter().flatten().map(|&value| find_code(root, value) as u32);
    let subset = root.build_subset(build_bitmap(root.get_entry_count(), root_codes));
    let encode_value = |value: Option<i128>| {
        value.map_or(subset.get_entry_count(), |value| find_code(&subset, value)) as i64
    };
    GroupKey {
        values: IntegerVector::from_integers(map_values(model, encode_value)),
        dictionary: Some(subset),
    }
}

/// Divides `batches` among the shards, and merges each.
fn merge_in_shards(functions: &[AggregateFunction], batches: Vec<Groups>) -> Vec<Groups> {
    let mut shards = ShardedGroups::default();
    for groups in batches.chunks(16).flat_map(|chunk| concatenate_similar_groups(chunk.to_vec())) {
        shards.add_run(match groups.group_count {
            ..8192 => ShardRun::from_few_groups(groups),
            _ => ShardRun::divide_groups(groups),
        });
    }
    let merge_shard = |mut batches| {
        [
            merge_dense_groups(functions, &mut batches).unwrap(),
            merge_sparse_groups(functions, batches).unwrap(),
        ]
    };
    std::iter::from_fn(|| shards.take_shard()).flat_map(merge_shard).flatten().collect()
}

/// Returns the final results of each group of the partial `batches`.
fn finish_groups(functions: &[AggregateFunction], batches: &[Groups]) -> BTreeMap<Model, Model> {
    let mut results = BTreeMap::new();
    for groups in batches {
        let keys: Vec<_> = groups.keys.iter().map(|key| read_model(&key.decode_values())).collect();
        for row in 0..groups.group_count {
            let states = results
                .entry(keys.iter().map(|key| key[row]).collect())
                .or_insert(vec![None; functions.len()]);
            for ((function, state), values) in functions.iter().zip(states).zip(&groups.results) {
                fold_value(function.get_merge_function(), state, values.get_value(row));
            }
        }
    }
    results
}

fn fold_value(function: AggregateFunction, state: &mut Option<i128>, value: Option<i128>) {
    let values = state.iter().copied().chain(value);
    *state = match function {
        AggregateFunction::Count => Some(state.unwrap_or(0) + i128::from(value.is_some())),
        AggregateFunction::Sum => values.reduce(|sum, value| sum + value),
        AggregateFunction::Min => values.min(),
        AggregateFunction::Max => values.max(),
        AggregateFunction::FloatSum => unreachable!("the model has only integers"),
    };
}

proptest! {
    #[test]
    fn arithmetic_is_exact(left in generate_model(61), right in generate_model(61)) {
        let cases: [(_, ScalarArithmetic); 5] = [
            (ArithmeticOperator::Min, i128::min),
            (ArithmeticOperator::Max, i128::max),
            (ArithmeticOperator::Add, |left, right| left + right),
            (ArithmeticOperator::Subtract, |left, right| left - right),
            (ArithmeticOperator::Multiply, |left, right| left * right),
        ];
        for (operator, function) in cases {
            let expected = zip_models(&left, &right, function);
            let apply = |limits| apply_arithmetic(operator, &build_vector(&left), &build_vector(&right), limits);
            prop_assert_eq!(&read_model(&apply(Bounds::new(i128::MIN, i128::MAX)).unwrap()), &expected);
            if expected.iter().flatten().any(|&value| i32::try_from(value).is_err()) {
                prop_assert!(apply(get_type_bounds(&DataType::Int32).unwrap()).is_none());
            }
        }
    }

    #[test]
    fn comparisons_match_the_model(left in generate_model(100), right in generate_model(100)) {
        let cases: [(_, ScalarComparison); 6] = [
            (Comparison::Equal, i128::eq),
            (Comparison::NotEqual, i128::ne),
            (Comparison::Less, i128::lt),
            (Comparison::LessOrEqual, i128::le),
            (Comparison::Greater, i128::gt),
            (Comparison::GreaterOrEqual, i128::ge),
        ];
        for (comparison, function) in cases {
            let result = compare_vectors(comparison, &build_vector(&left), &build_vector(&right));
            let expected = zip_models(&left, &right, |left, right| function(&left, &right).into());
            prop_assert_eq!(read_model(&result), expected);
        }
    }

    #[test]
    fn logic_has_three_values(left in generate_condition(), right in generate_condition()) {
        for deciding_value in [0, 1] {
            let result = combine_conditions(deciding_value == 1, &build_vector(&left), &build_vector(&right));
            let combine = |(&left, &right): (&Option<i128>, &Option<i128>)| {
                [left, right].into_iter().find(|&value| value == Some(deciding_value)).unwrap_or(left.and(right))
            };
            prop_assert_eq!(read_model(&result), left.iter().zip(&right).map(combine).collect::<Model>());
        }
    }

    #[test]
    fn choice_matches_the_model(
        condition in generate_condition(),
        when_true in generate_model(100),
        otherwise in prop_oneof![generate_model(100), Just(vec![None; LENGTH])],
    ) {
        let result = choose_values(&build_vector(&condition), &build_vector(&when_true), &build_vector(&otherwise));
        let choose = |row| if condition[row] == Some(1) { when_true[row] } else { otherwise[row] };
        prop_assert_eq!(read_model(&result), (0..LENGTH).map(choose).collect::<Model>());
    }

    #[test]
    fn gather_from_a_concatenation_matches_the_model(
        pieces in vec(prop_oneof![generate_model(100), Just(vec![None; LENGTH])], 2),
        indices in vec(0..2 * LENGTH as u32, 0..200),
    ) {
        let table = IntegerVector::build_table(&[build_vector(&pieces[0]), build_vector(&pieces[1])]);
        let model = pieces.concat();
        let expected: Model = indices.iter().map(|&index| model[index as usize]).collect();
        prop_assert_eq!(read_model(&table.take_values(&indices)), expected);
        prop_assert_eq!(table.take_values(&[u32::MAX]).get_length(), 1);
    }

    #[test]
    fn packed_columns_match_the_model(
        columns in vec(vec(prop_oneof![generate_model(3), generate_model(17), generate_model(100), Just(vec![None; LENGTH])], 2), 1..5),
        indices in vec(0..2 * LENGTH as u32, 0..200),
    ) {
        let build_pieces = |pieces: &Vec<Model>| pieces.iter().map(|piece| build_vector(piece)).collect();
        let table = ColumnTable::build_table(&columns.iter().map(build_pieces).collect::<Vec<_>>());
        let mut gathered = GatheredWords::default();
        for (column_index, pieces) in columns.iter().enumerate() {
            let expected: Model = indices.iter().map(|&index| pieces[index as usize / LENGTH][index as usize % LENGTH]).collect();
            prop_assert_eq!(&read_model(&table.take_column(column_index, &indices, &mut gathered)), &expected);
            let read_column = |table: ColumnTable, indices: Vec<u32>| read_model(&table.take_column(column_index, &indices, &mut GatheredWords::default()));
            prop_assert_eq!(&read_column(table.take_entries(&indices), (0..indices.len() as u32).collect()), &expected);
            let mask = build_bitmap(2 * LENGTH, indices.clone());
            prop_assert_eq!(read_column(table.filter_entries(&mask), RankIndex::new(&mask).find_ranks(&indices)), expected);
        }
    }

    #[test]
    fn selection_matches_the_model(
        model in generate_model(100),
        mask in prop_oneof![vec(any::<bool>(), LENGTH), any::<bool>().prop_map(|bit| vec![bit; LENGTH])],
        start in 0..10_usize,
        length in prop_oneof![0..140_usize, Just(64), Just(128)],
    ) {
        use crate::selection::{portable, return_if_supported};
        let (model, mask) = (&model[start..][..length], BooleanBuffer::from(mask).slice(start, length));
        let indices: Vec<u32> = mask.set_indices_u32().collect();
        let list_with_avx2 = || {
            return_if_supported!(avx2::list_set_bits(&mask));
            list_set_bits(&mask)
        };
        prop_assert_eq!([&list_set_bits(&mask), &list_with_avx2(), &portable::list_set_bits(&mask)], [&indices; 3]);
        let expected = map_values(&indices, |index| model[index as usize]);
        prop_assert_eq!(read_model(&build_vector(model).filter_values(&mask)), expected);
        let bytes = map_values(model, |value| value.unwrap_or(1) as u8);
        macro_rules! compare_lanes {
            ($($lane:ty),*) => {$(
                let values = map_values(model, |value| value.unwrap_or(1) as $lane);
                let filter_with_avx2 = || {
                    return_if_supported!(avx2::filter_values(&values, &mask));
                    filter_values(&values, &mask)
                };
                let expected = portable::filter_values(&values, &mask);
                prop_assert_eq!([&filter_values(&values, &mask), &filter_with_avx2()], [&expected; 2]);
            )*};
        }
        compare_lanes!(u8, u16, u32, u64);
        let bits = pack_bits(&bytes, |byte| byte % 2 == 0);
        let selected = filter_bits(&bits, &mask);
        prop_assert_eq!(&selected, &take_bits(&bits, &indices));
        prop_assert_eq!(&selected, &portable::filter_bits(&bits, &mask));
        prop_assert_eq!(expand_bits(&selected, &mask), &bits & &mask);
        prop_assert_eq!(portable::expand_bits(&selected, &mask), &bits & &mask);
    }

    #[test]
    fn packing_round_trips_and_rejects_a_wrong_length(model in generate_model(100)) {
        let vector = build_vector(&model);
        let packed = PackedVector::pack_vector(&vector);
        prop_assert_eq!(read_model(&packed.unpack_vector(LENGTH).unwrap()), model);
        prop_assert!(vector.get_byte_count() == 0 || packed.unpack_vector(2 * LENGTH).is_err());
    }

    #[test]
    fn ascending_values_round_trip(values in vec(any::<u32>(), 0..300), shift in 0..32_u32) {
        let mut values = map_values(&values, |value| !(value >> shift));
        values.sort_unstable();
        prop_assert_eq!(PackedSequence::pack_values(&values).unpack_values().unwrap(), values);
    }

    #[test]
    fn conversion_round_trips_or_reports_overflow(model in generate_model(100)) {
        for data_type in [DataType::Int16, DataType::Int32, DataType::Int64, DataType::Decimal128(38, 2)] {
            let Bounds { min, max } = get_type_bounds(&data_type).unwrap();
            let result = build_vector(&model).to_array(&data_type);
            if model.iter().flatten().all(|value| (min..=max).contains(value)) {
                prop_assert_eq!(&read_model(&IntegerVector::from_array(&result.unwrap()).unwrap()), &model);
            } else {
                prop_assert_eq!(result.unwrap_err().state, SqlState::NUMERIC_VALUE_OUT_OF_RANGE);
            }
        }
    }

    #[test]
    fn index_finds_exactly_its_hashes(
        hashes in btree_set(prop_oneof![any::<u64>(), 0..100_u64], 0..200),
        probes in vec(prop_oneof![any::<u64>(), 0..100_u64], 100),
        mask in prop_oneof![Just(u64::MAX), any::<u64>(), (0..32_u32).prop_map(|width| !(u64::from(u32::MAX) >> width << width))],
    ) {
        let hashes = Vec::from_iter(BTreeSet::from_iter(hashes.iter().map(|hash| hash & mask)));
        let neighbors = hashes.iter().take(3).flat_map(|hash| (0..4096).map(move |bits| hash ^ 1 << (bits % 64) ^ 1 << (bits / 64)));
        let (index, source_indices) = HashIndex::build_index(&hashes);
        let probes = [probes, hashes.clone(), neighbors.collect()].concat();
        prop_assert_eq!(index.find_positions(&probes), index.probe_hashes(&probes, hash_index::compare_tags));
        let prefixes = map_values(&probes, |probe| (probe >> 32) as u32);
        prop_assert_eq!(index.find_prefixes(&prefixes), index.probe_prefixes(&prefixes, hash_index::compare_tags));
        for (probe, position) in probes.iter().zip(index.find_positions(&probes)) {
            let source_index = source_indices.get(position as usize).map(|&index| index as usize);
            prop_assert_eq!(source_index, hashes.binary_search(probe).ok());
        }
        let expected = map_values(&probes, |probe| hashes.binary_search(&probe).map_or(NO_POSITION, |index| index as u32));
        prop_assert_eq!(&HashIndex::from_sorted_hashes(hashes.clone()).find_positions(&probes), &expected);
        prop_assert_eq!(search_sorted_hashes(&hashes, &probes), expected);
    }

    #[test]
    fn duplicate_hashes_are_removed(hashes in vec(prop_oneof![any::<u64>(), 0..100_u64, Just(u64::MAX)], 0..1000)) {
        let mut distinct_hashes = remove_duplicate_hashes(hashes.clone());
        distinct_hashes.sort_unstable();
        prop_assert_eq!(distinct_hashes, Vec::from_iter(BTreeSet::from_iter(hashes)));
    }

    #[test]
    fn distinct_values_match_the_model(batches in vec((generate_model(15), generate_model(61), any::<bool>()), 1..4)) {
        let root = build_dictionary(batches.iter().map(|batch| &batch.1));
        let (mut sets, mut expected) = (DistinctSets::new(1), BTreeMap::<_, BTreeSet<u64>>::new());
        for (keys, values, is_coded) in &batches {
            let mut collector = DistinctCollector::new(1);
            collector.add_rows(&[build_vector(keys)], build_key(values, &root, *is_coded));
            let (group_keys, new_sets) = collector.finish_sets();
            sets.add_sets(&group_keys, new_sets);
            for (&key, value) in keys.iter().zip(values) {
                expected.entry(key).or_default().extend(value.map(|value| hash_integer(value as i64)));
            }
        }
        let ((keys, sets), mut actual) = (sets.take_sets(usize::MAX), BTreeMap::<_, BTreeSet<u64>>::new());
        for (index, hashes) in sets.into_iter().map(|set| set.sort_hashes().list_range(&(0..=u64::MAX))).enumerate() {
            prop_assert!(hashes.is_sorted_by(|one, next| one < next));
            actual.entry(keys[0].get_value(index)).or_default().extend(hashes);
        }
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn interner_round_trips(batches in vec(vec(weighted(0.7, "(x{13})?[a\\x00]{0,4}"), 0..20), 1..4)) {
        let mut interner = ValueInterner::new(&DataType::Utf8).unwrap();
        for batch in batches {
            let array: ArrayRef = Arc::new(StringArray::from(batch));
            let ids = interner.intern_values(&array).unwrap();
            prop_assert_eq!(&ids.resolve_ids(&interner.get_values().unwrap()).unwrap(), &array);
            let found_ids = interner.find_ids(&array).unwrap().into_iter().map(|id| id.map(i128::from));
            prop_assert_eq!(found_ids.collect::<Model>(), read_model(&ids));
        }
    }

    #[test]
    fn aggregation_matches_the_model(
        batches in vec((generate_model(3), generate_model(61), prop_oneof![generate_model(32), generate_model(100)], any::<bool>()), 1..6),
        key_count in 0..=2_usize,
    ) {
        use AggregateFunction::*;
        let functions = [Count, Sum, Min, Max];
        let mut aggregator = PartialAggregator::new(key_count, functions.to_vec(), 1 << 12);
        let mut expected = BTreeMap::new();
        let root = build_dictionary(batches.iter().map(|batch| &batch.1));
        for (first_key, second_key, argument, is_coded) in &batches {
            let keys = [build_vector(first_key).into(), build_key(second_key, &root, *is_coded)];
            aggregator.announce_rows(1000);
            aggregator.add_rows(LENGTH, &keys[..key_count], &vec![build_vector(argument); 4]).unwrap();
            for row in 0..LENGTH {
                let states = expected.entry([first_key[row], second_key[row]][..key_count].to_vec()).or_insert(vec![None; 4]);
                for (function, state) in functions.into_iter().zip(states) {
                    fold_value(function, state, argument[row]);
                }
            }
        }
        aggregator.finish_groups().unwrap();
        let merged = merge_in_shards(&functions, aggregator.take_finished_groups());
        prop_assert_eq!(count_groups(&merged), expected.len());
        prop_assert_eq!(finish_groups(&functions, &merged), expected);
    }
}

#[test]
fn many_groups_are_merged_in_shards() {
    let functions = [AggregateFunction::Count, AggregateFunction::Max];
    let build_segment = |index: i128| {
        (0..80_000).map(|row| (row > 0).then_some((index * 20_000 + row) * 1001)).collect()
    };
    let segments: [Model; 3] = [0, 1, 2].map(build_segment);
    let root = build_dictionary(segments.iter());
    for (is_coded, max_slot_count) in [(true, 1 << 20), (true, 0), (false, 1 << 20)] {
        let mut aggregator = PartialAggregator::new(1, functions.to_vec(), max_slot_count);
        let mut expected = BTreeMap::new();
        for (model, value) in segments.iter().zip(-1..) {
            aggregator.announce_rows(2 * model.len());
            let arguments = vec![IntegerVector::repeat_value(Some(value), model.len()); 2];
            aggregator
                .add_rows(model.len(), &[build_key(model, &root, is_coded)], &arguments)
                .unwrap();
            for &key in model {
                let states = expected.entry(vec![key]).or_insert(vec![None; 2]);
                functions
                    .into_iter()
                    .zip(states)
                    .for_each(|(function, state)| fold_value(function, state, Some(value)));
            }
        }
        aggregator.finish_groups().unwrap();
        let merged = merge_in_shards(&functions, aggregator.take_finished_groups());
        // Without a window, the first segment's keys are decoded, and do not meet the later codes.
        assert_eq!(count_groups(&merged), if max_slot_count == 0 { 180_000 } else { 120_000 });
        assert!(finish_groups(&functions, &merged) == expected);
    }
}
