//! Expressions of one stored column, which need not be evaluated per row.
//!
//! If the expression is a step function of the column, a vector within one step is constant, and the
//! column is not even read. If the column has few values, DataFusion evaluates the expression once
//! per value, and each row is a gather. Both evaluate values that no selected row may have, so an
//! error only disables them.

use std::sync::{Arc, OnceLock};

use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use parking_lot::Mutex;
use rumordb_kernels::{IntegerVector, RunTable};
use rumordb_types::SqlResult;

use super::expression::{ArrowExpression, Node, Values};
use super::step_function::{StepFunction, StepSearch};
use super::{Domain, Encoding, SegmentScan, VectorReader};

/// Finding a step costs about as much as evaluating this many rows.
const ROWS_PER_STEP: usize = 128;
const MAX_STEP_COUNT: usize = 20_000;
/// A table that replaces a kernel, or interns an operand, pays only if its entries repeat this often.
const MIN_ROWS_PER_OPTIONAL_ENTRY: usize = 16;

#[derive(Debug)]
pub(super) struct SingleColumnExpression {
    /// The index of this expression's [`PrecomputedValues`] in each segment.
    pub index: usize,
    pub column: usize,
    pub expression: ArrowExpression,
    pub encoding: Encoding,
    /// See [`rumordb_sql::list_determinants`]. Empty if nothing can be proved.
    pub determinants: Vec<ArrowExpression>,
    /// Whether a function consumes the results, which need not be encoded then.
    pub is_operand: bool,
    /// The steps on the range of the segments so far. The next segment searches only beyond it.
    pub known_steps: Mutex<Option<Arc<StepFunction>>>,
    /// The evaluation per row.
    pub per_row: Node,
}

/// What one segment knows of one [`SingleColumnExpression`].
#[derive(Debug, Default)]
pub(super) struct PrecomputedValues {
    steps: OnceLock<Option<Arc<StepFunction>>>,
    table: OnceLock<Option<DomainTable>>,
}

/// The value of an expression for each entry of a domain.
#[derive(Debug)]
struct DomainTable {
    domain: Domain,
    values: IntegerVector,
    runs: Option<RunTable>,
}

impl SingleColumnExpression {
    pub fn evaluate_node(
        &self,
        reader: &mut VectorReader,
        used_rows: Option<&BooleanBuffer>,
    ) -> SqlResult<Values> {
        match self.read_precomputed(reader)? {
            Some(results) => Ok(Values::from_vector(results, &self.encoding)),
            None => self.per_row.evaluate_node(reader, used_rows),
        }
    }

    fn read_precomputed(&self, reader: &mut VectorReader) -> SqlResult<Option<IntegerVector>> {
        let scan = reader.get_scan();
        let precomputed = &scan.precomputed[self.index];
        let steps = precomputed.steps.get_or_init(|| self.find_steps(scan).ok()?).as_ref();
        let vectors = steps.and_then(|_| self.describe_vectors(reader));
        let steps = steps.zip(vectors);
        if let Some((steps, vectors)) = &steps
            && let Ok(Some(value)) =
                vectors.iter().map(|&(bounds, _)| steps.find_constant(bounds)).all_equal_value()
        {
            return Ok(Some(IntegerVector::repeat_value(value, reader.get_row_count())));
        }
        if let Some((steps, _)) = steps
            && let Some(runs) =
                reader.find_frame(self.column).and_then(|frame| steps.build_run_table(frame))
        {
            return Ok(Some(runs.take_values(&reader.read_offsets(self.column)?)));
        }
        // A kernel would first have to decode the codes of a dictionary.
        if self.per_row.is_cheap()
            && scan.get_column(self.column).is_none_or(|column| column.get_dictionary().is_none())
        {
            return Ok(None);
        }
        if let Some(table) = precomputed.table.get_or_init(|| self.build_table(scan).ok()?) {
            let codes = reader.read_codes(self.column, &table.domain)?;
            return Ok(Some(match &table.runs {
                Some(runs) => runs.take_values(&codes),
                None => table.values.take_values(&codes),
            }));
        }
        let Some((steps, vectors)) = steps else { return Ok(None) };
        if let [(bounds, _)] = vectors[..] {
            return Ok(Some(
                steps.evaluate_values(&reader.read_vector(self.column)?.to_integers(), bounds),
            ));
        }
        // The lowest value of a vector within one step stands for all of its rows.
        let (mut values, mut bounds) = (Vec::new(), (i64::MAX, i64::MIN));
        for ((min, max), row_count) in vectors {
            let rows = values.len()..values.len() + row_count;
            match steps.find_constant((min, max)) {
                Some(_) => values.resize(rows.end, min),
                None => {
                    values.extend_from_slice(&reader.read_slice(self.column, rows)?.to_integers())
                }
            }
            bounds = (bounds.0.min(min), bounds.1.max(max));
        }
        Ok(Some(steps.evaluate_values(&values, bounds)))
    }

    /// Returns the column's bounds and the selected row count of each vector, unless one has a NULL.
    fn describe_vectors(&self, reader: &VectorReader) -> Option<Vec<((i64, i64), usize)>> {
        let column = reader.get_scan().get_column(self.column)?;
        let describe_vector = |(index, row_count)| {
            (column.get_vector_null_count(index)? == 0)
                .then_some((column.get_vector_bounds(index)?, row_count))
        };
        reader.list_vectors().into_iter().map(describe_vector).collect()
    }

    fn find_steps(&self, scan: &SegmentScan) -> SqlResult<Option<Arc<StepFunction>>> {
        let column = scan.get_column(self.column).filter(|_| !self.determinants.is_empty());
        let Some((column, bounds)) = column.zip(scan.find_bounds(self.column)) else {
            return Ok(None);
        };
        let Self { expression, determinants, encoding, .. } = self;
        let (column_type, max_step_count) =
            (column.get_type().to_arrow(), MAX_STEP_COUNT.min(scan.count_rows() / ROWS_PER_STEP));
        let search = StepSearch { expression, determinants, encoding, column_type, max_step_count };
        let known_steps = self.known_steps.lock().clone();
        if known_steps.as_ref().is_some_and(|steps| steps.covers_range(bounds)) {
            return Ok(known_steps);
        }
        // A distant range, such as that of a wrong timestamp, is searched on its own.
        let nearby_steps = known_steps.as_deref().filter(|steps| steps.is_near_range(bounds));
        let steps = search.find_steps(bounds, nearby_steps)?.map(Arc::new);
        Ok(steps.inspect(|steps| *self.known_steps.lock() = Some(Arc::clone(steps))))
    }

    fn build_table(&self, scan: &SegmentScan) -> SqlResult<Option<DomainTable>> {
        let is_optional = self.per_row.is_cheap()
            || self.is_operand && matches!(self.encoding, Encoding::Interned(_));
        let max_entry_count =
            scan.count_rows() / if is_optional { MIN_ROWS_PER_OPTIONAL_ENTRY } else { 1 };
        let domain =
            scan.find_domain(self.column).filter(|domain| domain.entry_count <= max_entry_count);
        let Some(domain) = domain else { return Ok(None) };
        let entries = domain.read_entries()?;
        let results = self.expression.apply_to_arrays(vec![entries.clone()], entries.len())?;
        let values = IntegerVector::build_table(&[self.encoding.encode_array(&results)?]);
        Ok(Some(DomainTable { domain, runs: RunTable::from_table(&values), values }))
    }
}
