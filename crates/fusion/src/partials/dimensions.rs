//! The rows of a view's dimensions at a label and at the cut of a task, and their lookup tables.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use rumordb_execution::{build_batch, evaluate_expression};
use rumordb_kernels::{ColumnTable, IntegerVector, expand_bits};
use rumordb_sql::convert_error;
use rumordb_types::array::build_array;
use rumordb_types::{ColumnId, SqlError, SqlResult, TableSchema};

use super::definition::{find_key_column, find_true_rows};
use crate::lookup::{DimensionColumns, DimensionRow};
use crate::resources::reserve_memory;
use crate::scan::{CompiledLookup, Encoding, EntryCodes, LookupTable, Matches, plan_expression};
use crate::specification::{Expression, Lookup, LookupKind, build_schema};

/// Evaluates one lookup of a view on a few rows of its dimension.
pub(super) struct DimensionProgram {
    /// The column of the fact table that has the key.
    pub key_column: ColumnId,
    pub columns: DimensionColumns,
    kind: LookupKind,
    schema: SchemaRef,
    filters: Vec<Arc<dyn PhysicalExpr>>,
    outputs: Vec<(Arc<dyn PhysicalExpr>, Encoding)>,
}

/// Which of some keys have a qualifying row, and the outputs of those rows.
#[derive(Clone)]
pub(super) struct KeyResults {
    kind: LookupKind,
    matches: BooleanBuffer,
    columns: Vec<Vec<IntegerVector>>,
}

impl DimensionProgram {
    pub fn new(lookup: &Lookup, compiled: &CompiledLookup, table: &TableSchema) -> SqlResult<Self> {
        let key_index = find_key_column(lookup, table)
            .ok_or_else(|| SqlError::internal("the key of a view's lookup must be a column"))?;
        let columns = DimensionColumns::from_dimension(&lookup.dimension);
        let fields = columns.definitions.iter().map(|column| column.to_arrow().with_nullable(true));
        let schema =
            build_schema(fields.map(|field| (None, field.into()))).map_err(convert_error)?;
        let plan_all = |expressions: &[Expression]| -> SqlResult<Vec<_>> {
            let planned = expressions.iter().map(|one| plan_expression(&one.0, &schema));
            planned.try_collect().map_err(convert_error)
        };
        let outputs = plan_all(&lookup.dimension.outputs)?.into_iter();
        Ok(Self {
            key_column: table.columns[key_index].id,
            kind: lookup.kind,
            filters: plan_all(&lookup.dimension.filters)?,
            outputs: outputs.zip(compiled.encodings.iter().cloned()).collect(),
            schema: Arc::clone(schema.inner()),
            columns,
        })
    }

    /// Evaluates the filters and the outputs on `rows`, one for each key.
    pub fn evaluate_rows(&self, rows: &[&DimensionRow]) -> SqlResult<KeyResults> {
        let mut matches: BooleanBuffer = rows.iter().map(|row| row.is_some()).collect();
        let arrays = self.columns.definitions.iter().enumerate().map(|(index, column)| {
            build_array(column.column_type, rows.iter().copied().flatten().map(|row| &row[index]))
        });
        let mut batch = build_batch(&self.schema, arrays.try_collect()?, matches.count_set_bits())?;
        for filter in &self.filters {
            let mask = find_true_rows(&evaluate_expression(filter, &batch).map_err(convert_error)?);
            matches = expand_bits(&mask, &matches);
            batch = filter_record_batch(&batch, &BooleanArray::new(mask, None))?;
        }
        let evaluate_output = |(output, encoding): &(_, Encoding)| {
            let values = evaluate_expression(output, &batch).map_err(convert_error)?;
            Ok(vec![encoding.encode_array(&values)?])
        };
        let columns = self.outputs.iter().map(evaluate_output).collect::<SqlResult<_>>()?;
        Ok(KeyResults { kind: self.kind, matches, columns })
    }
}

impl KeyResults {
    /// Returns, for each key, the amount by which `output` is higher in `new`, unless anything else differs.
    pub fn compute_shifts(&self, new: &Self, output: usize) -> Vec<Option<i128>> {
        let list_rows = |results: &Self| {
            let mut ranks = 0..;
            let read_row =
                |rank| results.columns.iter().map(|column| column[0].get_value(rank)).collect_vec();
            results
                .matches
                .iter()
                .map(|is_match| is_match.then(|| ranks.next())?.map(read_row))
                .collect_vec()
        };
        let compute_shift = |rows: (Option<Vec<Option<i128>>>, _)| match rows {
            (old, new) if old == new => Some(0),
            (Some(mut old), Some(mut new)) => {
                let shift = new.remove(output)?.checked_sub(old.remove(output)?)?;
                (old == new).then_some(shift)
            }
            _ => None,
        };
        list_rows(self).into_iter().zip(list_rows(new)).map(compute_shift).collect()
    }

    /// Returns the table for rows whose `codes` are indices of the keys.
    pub fn build_table(
        &self,
        codes: EntryCodes,
        pool: &Arc<dyn MemoryPool>,
    ) -> SqlResult<LookupTable> {
        let columns = ColumnTable::build_table(&self.columns);
        let reservation = reserve_memory(pool, "result of a lookup", 0)?;
        let matches = Matches { entries: self.matches.clone(), columns };
        LookupTable::build_table(codes, matches, self.kind, reservation)
    }
}
