//! The evaluation of a [`crate::specification::ScanSpecification`] on one segment, vector by vector.

mod batches;
mod call;
mod compiler;
mod encoding;
mod expression;
mod kernel;
mod listed_rows;
mod lookup_table;
mod match_pruning;
mod memoization;
mod program;
mod read_ahead;
mod reader;
mod segment;
mod segment_group;
mod selection;
mod single_column;
mod step_function;
mod value_range;

pub(crate) use batches::Batches;
pub(crate) use compiler::plan_expression;
pub(crate) use encoding::Encoding;
pub(crate) use expression::{IntegerExpression, Values};
pub(crate) use lookup_table::{EntryCodes, LookupTable, Matches, MatchingRows};
pub(crate) use match_pruning::{MatchPruner, build_index_vector, expand_ranges};
pub(crate) use program::{CompiledLookup, Output, OutputCompiler, Program};
pub(crate) use read_ahead::ReadAhead;
pub(crate) use reader::VectorReader;
pub(crate) use segment::{Domain, SegmentScan};
pub(crate) use segment_group::split_into_segment_groups;
pub(crate) use value_range::ValueRange;
