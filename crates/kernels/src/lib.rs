//! Vectorized filter, gather, arithmetic and aggregation kernels.
//!
//! Every value is an integer: numbers, dates and timestamps are their own representation, and any
//! other value is its id in a [`ValueInterner`]. An [`IntegerVector`] carries the [`Bounds`] of its
//! values. A kernel derives the bounds of its result first, and then runs without overflow checks
//! in the narrowest integer type that holds them.

mod accumulator;
mod aggregator;
mod arithmetic;
mod column_table;
mod conversion;
mod decimal;
mod deduplication;
mod dense_set;
mod dictionary;
mod distinct;
mod division;
mod duplicates;
mod external_vector;
mod group_table;
mod grouping;
mod hash_index;
mod interner;
mod leading_rows;
mod logic;
mod long_values;
mod loops;
mod packing;
mod representatives;
mod runs;
mod selection;
mod shards;
mod short_values;
mod sort;
mod summands;
mod table_builder;
mod take;
mod vector;
mod window;

pub use accumulator::AggregateFunction;
pub use aggregator::{Groups, PartialAggregator};
pub use arithmetic::{ArithmeticOperator, apply_arithmetic};
pub use column_table::{ColumnTable, GatheredWords, MappedColumn};
pub use conversion::{fits_64_bits, get_type_bounds};
pub use decimal::{DecimalVector, get_power_of_ten, get_type_scale};
pub use deduplication::deduplicate_hashes;
pub use dense_set::{DenseSet, PackedSet, UnitedSet, unite_sets};
pub use dictionary::{GroupKey, KeyDictionary};
pub use distinct::{DistinctCollector, DistinctSet, DistinctSets, SortedHashes};
pub use division::{LeadingDigit, Rounding};
pub use external_vector::ExternalVector;
pub use group_table::GroupTable;
pub use grouping::{Aggregator, Merging, SharedGroups};
pub use hash_index::{HashIndex, NO_POSITION, PrefixMatches, find_slice, search_sorted_hashes};
pub use interner::ValueInterner;
pub use leading_rows::{GroupThresholds, LeadingRows};
pub use logic::{Comparison, choose_values, combine_conditions, compare_vectors};
pub use loops::{
    find_extremes, gather_values, map_values, pack_bits, scatter_values, update_values, zip_values,
};
pub use packing::{PackedBits, PackedSequence, PackedVector};
pub use runs::RunTable;
pub use selection::{
    RankIndex, build_bitmap, count_set_bits, expand_bits, filter_bits, filter_values,
    list_set_bits, take_bits,
};
pub use shards::{count_groups, merge_sparse_groups};
pub use sort::SortedRows;
pub use summands::{
    SummandUnit, Summands, convert_sums, split_decimals, split_floats, split_wide_decimals,
};
pub use table_builder::{BitmapBuilder, TableBuilder};
pub use take::take_array;
pub use vector::{Bounds, IntegerVector};

#[cfg(test)]
mod tests;
