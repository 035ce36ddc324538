//! The compiled form of a view, and the arithmetic on its groups.
//!
//! All partial aggregates of a view share its interners, so their keys are comparable integers. Each
//! group also counts its rows, and the values of each sum. Those counts say when a subtraction has
//! removed a group, or has made a sum NULL.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use arrow::datatypes::SchemaRef;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::{ExprSchemable, lit, when};
use itertools::{Itertools, izip};
use rumordb_execution::build_batch;
use rumordb_kernels::{
    AggregateFunction, ArithmeticOperator, Bounds, GroupKey, Groups, IntegerVector,
    PartialAggregator, apply_arithmetic, count_groups, count_set_bits, get_type_bounds,
    merge_sparse_groups, take_bits,
};
use rumordb_sql::convert_error;
use rumordb_types::{SqlError, SqlResult};

use super::affine_output::AffineOutput;
use super::definition::{Definition, Predicate};
use super::dimensions::DimensionProgram;
use super::linear_sum::LinearFunction;
use crate::scan::{Encoding, IntegerExpression, Program, VectorReader};
use crate::sink::{BATCH_ROW_COUNT, find_or_append};
use crate::specification::{Expression, Reduction, ScanSpecification};

const MAX_SLOT_COUNT: u32 = 1 << 19;

pub(super) struct ViewProgram {
    pub program: Arc<Program>,
    pub dimensions: Vec<DimensionProgram>,
    pub affine_output: Option<AffineOutput>,
    keys: Vec<IntegerExpression>,
    distinct_arguments: Vec<IntegerExpression>,
    /// The function of each result, and its index in `distinct_arguments`. The first counts the rows.
    results: Vec<(AggregateFunction, usize)>,
    /// For each aggregate of the view, the index of its result, and that of the count of a sum.
    outputs: Vec<(usize, Option<usize>)>,
    /// The indices of the results that depend on `affine_output`.
    pub affine_results: Vec<usize>,
    /// For each of those, its argument at the values 0 and then 1 of that output.
    slope_arguments: Vec<IntegerExpression>,
}

/// Reduces rows of one segment to the groups of a view.
pub(super) struct GroupCollector<'a> {
    program: &'a ViewProgram,
    aggregator: PartialAggregator,
    /// Some can be equal.
    finished_groups: Vec<Groups>,
}

/// Receives the selected rows of a reader, the keys of their groups, and the slopes of each affine result.
pub(super) type SlopeVisitor<'a> =
    &'a mut dyn FnMut(&mut VectorReader, &[GroupKey], &[IntegerVector]);

impl ViewProgram {
    pub fn compile_view(view: &ScanSpecification, pool: &Arc<dyn MemoryPool>) -> SqlResult<Self> {
        let Reduction::Aggregates(aggregates) = &view.reduction else {
            return Err(SqlError::internal("a view must have aggregates"));
        };
        let schema = view.build_input_schema().map_err(convert_error)?;
        let mut arguments = vec![Expression(lit(true))];
        let (mut results, mut outputs) = (vec![(AggregateFunction::Count, 0)], Vec::new());
        for aggregate in aggregates {
            let mut argument = aggregate.argument.0.clone();
            if aggregate.function == AggregateFunction::Count
                && get_type_bounds(&argument.get_type(&schema).map_err(convert_error)?).is_none()
            {
                argument = when(argument.is_not_null(), lit(true)).end().map_err(convert_error)?;
            }
            let argument = find_or_append(&mut arguments, Expression(argument));
            let mut add_result = |function| find_or_append(&mut results, (function, argument));
            let is_sum = aggregate.function == AggregateFunction::Sum;
            let result = add_result(aggregate.function);
            outputs.push((result, is_sum.then(|| add_result(AggregateFunction::Count))));
        }
        let affine_output = AffineOutput::find_output(view, aggregates, &schema);
        let (mut affine_results, mut slope_arguments) = (Vec::new(), Vec::new());
        for (index, &(function, argument)) in results.iter().enumerate() {
            if let Some(output) = affine_output.filter(|_| function == AggregateFunction::Sum)
                && let Some(pair) = output.substitute_values(&arguments[argument].0, &schema)?
            {
                affine_results.push(index);
                slope_arguments.extend(pair);
            }
        }
        let (program, (keys, distinct_arguments, slope_arguments)) =
            Program::compile_program(view, pool, |compiler| {
                Ok((
                    compiler.compile_group_keys(&view.outputs)?,
                    arguments
                        .iter()
                        .map(|argument| compiler.compile_number(argument))
                        .try_collect()?,
                    compiler.compile_values(&slope_arguments)?,
                ))
            })?;
        let dimensions = (view.list_lookups().zip(&program.lookups))
            .map(|(lookup, compiled)| DimensionProgram::new(lookup, compiled, &view.table))
            .try_collect()?;
        Ok(Self {
            program: program.into(),
            dimensions,
            affine_output,
            keys,
            distinct_arguments,
            results,
            outputs,
            affine_results,
            slope_arguments,
        })
    }

    /// Returns whether rows can be subtracted from the groups, which a `min` or a `max` prevents.
    pub fn is_invertible(&self) -> bool {
        let mut functions = self.results.iter().map(|(function, _)| function.get_merge_function());
        functions.all(|function| function == AggregateFunction::Sum)
    }

    pub fn count_keys(&self) -> usize {
        self.keys.len()
    }

    pub fn list_key_encodings(&self) -> impl Iterator<Item = &Encoding> {
        self.keys.iter().map(|key| &key.encoding)
    }

    pub fn count_results(&self) -> usize {
        self.results.len()
    }

    /// Returns an empty collector for up to `row_count` rows.
    pub fn create_collector(&self, row_count: usize) -> GroupCollector<'_> {
        let mut aggregator =
            PartialAggregator::new(self.keys.len(), self.list_functions(), MAX_SLOT_COUNT);
        aggregator.announce_rows(row_count);
        GroupCollector { program: self, aggregator, finished_groups: Vec::new() }
    }

    /// Returns the sum of `batches`, in which each group occurs once.
    pub fn merge_groups(&self, batches: Vec<Groups>) -> SqlResult<Option<Groups>> {
        Ok(merge_sparse_groups(&self.list_functions(), batches)?.map(compact_groups))
    }

    /// Does the same for slope groups, whose last key is the hash of a covered key, and whose results
    /// are the slopes of the affine results.
    pub fn merge_slope_groups(&self, batches: Vec<Groups>) -> SqlResult<Option<Groups>> {
        let functions = vec![AggregateFunction::Sum; self.affine_results.len()];
        Ok(merge_sparse_groups(&functions, batches)?.map(compact_groups))
    }

    /// Returns the output of the scan of `definition` for the groups of `batches`, with the columns of
    /// `schema`: the scan's keys, and then its aggregates.
    pub fn convert_groups(
        &self,
        mut batches: Vec<Groups>,
        definition: &Definition,
        schema: &SchemaRef,
    ) -> SqlResult<Vec<RecordBatch>> {
        let key_count = schema.fields().len() - definition.argument_functions.len();
        let counts = definition.counted_sums.iter().flat_map(|&index| self.outputs[index].1);
        let outputs = self.outputs.iter().copied().chain(counts.map(|count| (count, None)));
        for (index, predicate) in &definition.group_filters {
            batches = self.filter_groups(batches, *index, predicate)?;
        }
        batches.iter_mut().for_each(|groups| groups.keys.truncate(key_count));
        let merged = merge_sparse_groups(&self.list_functions(), batches)?;
        let Some(merged) = merged.and_then(remove_empty_groups) else { return Ok(Vec::new()) };
        let convert_piece = |groups: Groups| {
            let keys = self.keys.iter().zip(&groups.keys);
            let keys = keys.map(|(key, values)| key.encoding.decode_vector(&values.values));
            let outputs = izip!(
                outputs.clone(),
                &definition.argument_functions,
                &schema.fields()[key_count..]
            );
            let results = outputs.map(|((result, count), function, field)| {
                let values = &groups.results[result];
                let Some(counts) = count.map(|count| &groups.results[count]) else {
                    return values.to_array(field.data_type());
                };
                let sums = function.apply_to_sums(values, counts)?;
                sums.with_nulls(Some(counts.find_true_rows().into())).to_array(field.data_type())
            });
            build_batch(schema, keys.chain(results).try_collect()?, groups.group_count)
        };
        merged.split_groups(BATCH_ROW_COUNT).map(convert_piece).collect()
    }

    /// Keeps the groups whose key with `index` satisfies `predicate`.
    fn filter_groups(
        &self,
        batches: Vec<Groups>,
        index: usize,
        predicate: &Predicate,
    ) -> SqlResult<Vec<Groups>> {
        let encoding = &self.keys[index].encoding;
        let test_ids = |values: ArrayRef| {
            predicate.test_values(concat(&[&values, &new_null_array(values.data_type(), 1)])?)
        };
        let passing_ids = encoding.list_values()?.map(test_ids).transpose()?;
        let filter_batch = |groups: Groups| {
            let values = &groups.keys[index].values;
            let mask = match &passing_ids {
                Some(ids) => take_bits(ids, &values.to_indices(0, ids.len() as u32 - 1)),
                None => predicate.test_values(encoding.decode_vector(values)?)?,
            };
            Ok(retain_groups(&groups, &mask))
        };
        batches.into_iter().map(filter_batch).flatten_ok().collect()
    }

    fn list_functions(&self) -> Vec<AggregateFunction> {
        self.results.iter().map(|(function, _)| *function).collect()
    }
}

impl GroupCollector<'_> {
    /// Adds the selected rows of `reader`, and passes their slopes to `visit_slopes`.
    pub fn add_rows(
        &mut self,
        reader: &mut VectorReader,
        mut visit_slopes: Option<SlopeVisitor>,
    ) -> SqlResult<()> {
        let ViewProgram { keys, distinct_arguments, results, slope_arguments, .. } = self.program;
        reader.visit_slices(&mut |reader| {
            let keys: Vec<_> = keys.iter().map(|key| key.evaluate_key(reader)).try_collect()?;
            let values = IntegerExpression::evaluate_all(distinct_arguments, reader)?;
            if let Some(visit_slopes) = &mut visit_slopes {
                let pairs = IntegerExpression::evaluate_all(slope_arguments, reader)?;
                let slopes: Vec<_> = pairs.iter().tuples().map(compute_slopes).try_collect()?;
                visit_slopes(reader, &keys, &slopes);
            }
            let arguments = results.iter().map(|&(_, index)| values[index].clone()).collect_vec();
            self.aggregator.add_rows(reader.get_row_count(), &keys, &arguments)
        })?;
        self.finished_groups.extend(self.aggregator.take_finished_groups());
        Ok(())
    }

    /// Returns the number of groups that no further row updates. Some can be equal.
    pub fn count_finished_groups(&self) -> usize {
        count_groups(&self.finished_groups)
    }

    pub fn get_byte_count(&self) -> usize {
        self.aggregator.get_byte_count()
            + self.finished_groups.iter().map(Groups::get_byte_count).sum::<usize>()
    }

    /// Returns the groups of all rows, of which some can be equal. No key is a code of a segment's dictionary.
    pub fn finish_groups(mut self) -> SqlResult<Vec<Groups>> {
        self.aggregator.finish_groups()?;
        self.finished_groups.extend(self.aggregator.take_finished_groups());
        for key in self.finished_groups.iter_mut().flat_map(|groups| &mut groups.keys) {
            *key = key.decode_values().into();
        }
        Ok(self.finished_groups)
    }
}

fn compute_slopes((at_zero, at_one): (&IntegerVector, &IntegerVector)) -> SqlResult<IntegerVector> {
    let limits = Bounds::new(-i128::MAX, i128::MAX);
    apply_arithmetic(ArithmeticOperator::Subtract, at_one, at_zero, limits)
        .ok_or_else(|| SqlError::internal("an affine argument cannot overflow"))
}

fn compact_groups(groups: Groups) -> Groups {
    groups.map_vectors(groups.group_count, IntegerVector::compact_values)
}

/// Returns the groups whose addition subtracts `groups`.
pub(super) fn negate_groups(mut groups: Groups) -> SqlResult<Groups> {
    for result in &mut groups.results {
        *result = LinearFunction::from_factor(-1).apply_to_sums(result, result)?;
    }
    Ok(groups)
}

/// Keeps the groups that have a row. `groups` must include all corrections.
fn remove_empty_groups(groups: Groups) -> Option<Groups> {
    retain_groups(&groups, &groups.results[0].find_true_rows())
}

/// Keeps the signed groups whose addition changes a sum or a count.
pub(super) fn remove_zero_groups(groups: Groups) -> Option<Groups> {
    let masks = groups.results.iter().map(IntegerVector::find_true_rows);
    retain_groups(&groups, &masks.reduce(|one, other| &one | &other)?)
}

fn retain_groups(groups: &Groups, mask: &BooleanBuffer) -> Option<Groups> {
    let group_count = Some(count_set_bits(mask)).filter(|&count| count > 0)?;
    Some(groups.map_vectors(group_count, |values| values.filter_values(mask)))
}
