//! Evaluates the filters and outputs of a query's dimension on the stored values in a block.
//!
//! A stored integer is used as it is. An expression of one interned column, such as
//! `category = 'tea'`, is evaluated once for each distinct value. Any other, such as
//! `price - unit_cost`, is evaluated once for each entry, by a scan whose rows are the entries.

use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat;
use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use rumordb_execution::{build_batch, evaluate_expression};
use rumordb_kernels::{ColumnTable, IntegerVector, MappedColumn, build_bitmap, take_bits};
use rumordb_segment::{Segment, VECTOR_SIZE};
use rumordb_sql::convert_error;
use rumordb_types::{ColumnDefinition, SqlResult};

use super::assembly::spread_values;
use super::block::{CachedColumn, EntryValues};
use super::state::KeyColumn;
use crate::resources::reserve_memory;
use crate::scan::{
    Encoding, EntryCodes, IntegerExpression, LookupTable, Program, SegmentScan, VectorReader,
    plan_expression,
};
use crate::specification::{
    Dimension, Expression, Lookup, LookupKind, ScanSpecification, Step, build_lookup_column,
    build_schema,
};

const PURPOSE: &str = "result of a lookup";

pub(super) struct Evaluator {
    kind: LookupKind,
    /// The index of an interned column, and whether each of its ids passes. That of NULL is last.
    value_filters: Vec<(usize, BooleanBuffer)>,
    /// `None` for an output of `entry_program`.
    outputs: Vec<Option<ColumnMapping>>,
    encodings: Vec<Encoding>,
    /// The other filters, and the other outputs.
    entry_program: Option<(Arc<Program>, Vec<IntegerExpression>)>,
    pool: Arc<dyn MemoryPool>,
}

/// An expression of the cached column with `index`.
struct ColumnMapping {
    index: usize,
    /// The result for each id and then for NULL, unless it is the column's own integer.
    results: Option<IntegerVector>,
}

impl Evaluator {
    /// `columns` are those of [`list_input_columns`]. They must have interned all values of the
    /// blocks that will be evaluated.
    pub fn compile_lookup(
        lookup: &Lookup,
        lookup_index: usize,
        program: &Program,
        columns: &[Arc<CachedColumn>],
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<Self> {
        let definitions = list_input_columns(&lookup.dimension);
        let map_column = |Expression(expression): &Expression, encoding: &Encoding| {
            let name = &expression.column_refs().into_iter().exactly_one().ok()?.name;
            let index = definitions.iter().position(|definition| definition.name == *name)?;
            let results = match &columns[index].encoding {
                Encoding::Integer(_) => expression.try_as_col().map(|_| None)?,
                // The value that fails may belong to no row that the query reads.
                source => Some(
                    evaluate_distinct_values(expression, definitions[index], source, encoding)
                        .ok()?,
                ),
            };
            Some(ColumnMapping { index, results })
        };
        let (mut value_filters, mut other_filters) = (Vec::new(), Vec::new());
        for filter in &lookup.dimension.filters {
            match map_column(filter, &Encoding::Integer(arrow::datatypes::DataType::Boolean)) {
                Some(ColumnMapping { index, results: Some(results) }) => {
                    value_filters.push((index, results.find_true_rows()))
                }
                _ => other_filters.push(filter),
            }
        }
        let expressions = &lookup.dimension.outputs;
        let outputs = expressions.iter().zip(&program.lookups[lookup_index].encodings);
        let outputs = outputs.map(|(output, encoding)| map_column(output, encoding)).collect_vec();
        let other_outputs = outputs
            .iter()
            .positions(Option::is_none)
            .map(|index| &expressions[index])
            .collect_vec();
        let entry_program = (other_filters.len() + other_outputs.len() > 0)
            .then(|| compile_entry_program(lookup, program, &other_filters, &other_outputs, pool));
        Ok(Self {
            kind: lookup.kind,
            value_filters,
            outputs,
            encodings: program.lookups[lookup_index].encodings.clone(),
            entry_program: entry_program.transpose()?,
            pool: Arc::clone(pool),
        })
    }

    /// Returns the table for `row_count` rows of `source`, whose `values` are in the order of `codes`.
    pub fn build_table(
        &self,
        codes: EntryCodes,
        values: EntryValues,
        source: KeyColumn,
        row_count: usize,
    ) -> SqlResult<LookupTable> {
        let code_count = values.matches.len() + usize::from(source.column.get_null_count() > 0);
        let mut matches = values.matches.clone();
        for (index, passing_ids) in &self.value_filters {
            let ids = values.columns[*index].1.to_indices(0, passing_ids.len() as u32 - 1);
            matches = &matches & &take_bits(passing_ids, &ids);
        }
        let mut computed = self.scan_entries(&mut matches, &values, source.segment)?.into_iter();
        let build_output = |(mapping, encoding): (&Option<ColumnMapping>, _)| match mapping {
            Some(ColumnMapping { index, results }) => Ok(MappedColumn {
                values: values.columns[*index].1.clone(),
                mapping: results.clone(),
            }),
            None => {
                let (vector, source) = computed.next().expect("the program has each other output");
                convert_ids(vector, source, encoding)
                    .map(|values| MappedColumn { values, mapping: None })
            }
        };
        let columns = self.outputs.iter().zip(&self.encodings).map(build_output).try_collect()?;
        LookupTable::from_entry_values(
            codes,
            pad_bits(&matches, code_count),
            ColumnTable::from_mapped_columns(columns, row_count),
            self.kind,
            reserve_memory(&self.pool, PURPOSE, 0)?,
        )
    }

    /// Removes from `matches` the entries that fail a filter of the program, and returns its outputs.
    fn scan_entries(
        &self,
        matches: &mut BooleanBuffer,
        values: &EntryValues,
        segment: Arc<Segment>,
    ) -> SqlResult<Vec<(IntegerVector, &Encoding)>> {
        let Some((program, outputs)) = &self.entry_program else { return Ok(Vec::new()) };
        let columns = (values.columns.iter().zip(&program.lookups[0].encodings))
            .map(|((column, vector), encoding)| {
                convert_ids(vector.clone(), &column.encoding, encoding)
            })
            .try_collect()?;
        let reservation = reserve_memory(&self.pool, PURPOSE, 0)?;
        let table = LookupTable::from_entry_values(
            EntryCodes::RowIndices,
            pad_bits(matches, matches.len().next_multiple_of(VECTOR_SIZE)),
            ColumnTable::from_columns(columns),
            LookupKind::Inner,
            reservation,
        );
        // A segment has at least as many rows as entries. None of its columns is read.
        let scan = SegmentScan::for_first_rows(program, segment, matches.len());
        scan.set_lookup_table(0, || table);
        let has_filter = program.get_steps().len() > 1;
        let (mut reader, mut passing_entries) = (VectorReader::new(&scan), Vec::new());
        let mut pieces = vec![Vec::new(); outputs.len()];
        for &vector_index in &scan.vector_indices {
            if reader.select_rows(vector_index, program.get_steps())? {
                if has_filter {
                    passing_entries.extend_from_slice(&reader.list_rows());
                }
                let vectors = IntegerExpression::evaluate_all(outputs, &mut reader)?;
                pieces.iter_mut().zip(vectors).for_each(|(pieces, vector)| pieces.push(vector));
            }
        }
        if has_filter {
            *matches = build_bitmap(matches.len(), passing_entries);
        }
        let columns = spread_values(
            matches,
            pieces.iter().map(|pieces| IntegerVector::build_table(pieces)).collect(),
        );
        Ok(columns.into_iter().zip(outputs.iter().map(|output| &output.encoding)).collect())
    }
}

/// Returns the stored columns that the filters and outputs of `dimension` read, in table order.
pub(super) fn list_input_columns(dimension: &Dimension) -> Vec<&ColumnDefinition> {
    let expressions = dimension.filters.iter().chain(&dimension.outputs);
    let names = expressions
        .flat_map(|expression| expression.0.column_refs())
        .map(|column| &column.name)
        .collect_vec();
    dimension.table.columns.iter().filter(|column| names.contains(&&column.name)).collect()
}

/// Compiles a scan whose only lookup supplies the input columns of `filters` and `outputs`.
fn compile_entry_program(
    lookup: &Lookup,
    program: &Program,
    filters: &[&Expression],
    outputs: &[&Expression],
    pool: &Arc<dyn MemoryPool>,
) -> SqlResult<(Arc<Program>, Vec<IntegerExpression>)> {
    let names =
        list_input_columns(&lookup.dimension).into_iter().map(|column| &column.name).collect_vec();
    let replace_column = |part: Expr| {
        let index = part
            .try_as_col()
            .and_then(|column| names.iter().position(|name| **name == column.name));
        Ok(index.map_or(Transformed::no(part), |index| {
            Transformed::yes(build_lookup_column(0, index).into())
        }))
    };
    let rewrite_all = |expressions: &[&Expression]| {
        let rewritten = expressions
            .iter()
            .map(|expression| expression.0.clone().transform_up(replace_column).data());
        rewritten.map_ok(Expression).collect::<Result<Vec<_>, _>>().map_err(convert_error)
    };
    let mut inputs = Lookup { kind: LookupKind::Inner, ..lookup.clone() };
    inputs.dimension.outputs =
        names.iter().map(|&name| Expression(Column::new_unqualified(name).into())).collect();
    let steps = [Step::Lookup(inputs)]
        .into_iter()
        .chain(rewrite_all(filters)?.into_iter().map(Step::Filter));
    let specification = ScanSpecification {
        steps: steps.collect(),
        ..ScanSpecification::new(Arc::clone(&program.table))
    };
    let outputs = rewrite_all(outputs)?;
    let (program, outputs) = Program::compile_program(&specification, pool, |compiler| {
        compiler.compile_values(&outputs)
    })?;
    Ok((Arc::new(program), outputs))
}

/// Returns, in the encoding `target`, the result of `expression` for each id of `source` and for NULL.
fn evaluate_distinct_values(
    expression: &Expr,
    column: &ColumnDefinition,
    source: &Encoding,
    target: &Encoding,
) -> SqlResult<IntegerVector> {
    let field = column.to_arrow().with_nullable(true);
    let null = new_null_array(field.data_type(), 1);
    let values = source.list_values()?.unwrap_or_else(|| null.slice(0, 0));
    let values = concat(&[&values, &null])?;
    let schema = build_schema([(None, Arc::new(field))]).map_err(convert_error)?;
    let batch = build_batch(schema.inner(), vec![Arc::clone(&values)], values.len())?;
    let results = plan_expression(expression, &schema)
        .and_then(|physical| evaluate_expression(&physical, &batch));
    target.encode_array(&results.map_err(convert_error)?)
}

/// Extends `bits` to `length` with unset bits.
fn pad_bits(bits: &BooleanBuffer, length: usize) -> BooleanBuffer {
    let mut padded = BooleanBufferBuilder::new(length);
    padded.append_buffer(bits);
    padded.resize(length);
    padded.finish()
}

fn convert_ids(
    vector: IntegerVector,
    source: &Encoding,
    target: &Encoding,
) -> SqlResult<IntegerVector> {
    let Some(values) = source.list_values()? else { return Ok(vector) };
    let ids = target.encode_array(&values)?.take_values(&vector.to_indices(0, 0));
    Ok(ids.with_nulls(vector.get_nulls().cloned()))
}
