//! The compiled form of a scan specification, which all threads of a task share.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::ExprSchemable;
use rumordb_execution::ScanPruner;
use rumordb_sql::{convert_error, wrap_error};
use rumordb_types::{SqlResult, TableSchema};

use super::compiler::{Compiler, plan_expression};
use super::expression::ArrowExpression;
use super::kernel::has_vector_form;
use super::match_pruning::{OutputComparison, list_comparisons};
use super::{Encoding, IntegerExpression, VectorReader};
use crate::specification::{Expression, ScanSpecification, Step};

/// Input columns are numbered as in [`ScanSpecification::build_input_schema`].
#[derive(Debug)]
pub(crate) struct Program {
    pub table: Arc<TableSchema>,
    pub lookups: Vec<CompiledLookup>,
    pub(super) steps: Vec<CompiledStep>,
    /// For each input column after the stored ones: its lookup, its index there, and its encoding.
    pub(super) lookup_columns: Vec<(usize, usize, Encoding)>,
    pub(super) pruner: Arc<ScanPruner>,
    pub(super) single_column_expression_count: usize,
}

#[derive(Debug)]
pub(super) enum CompiledStep {
    Filter(IntegerExpression),
    Lookup(usize),
}

#[derive(Debug)]
pub(crate) struct CompiledLookup {
    /// The steps before this lookup.
    pub preceding_steps: Range<usize>,
    pub keys: Vec<IntegerExpression>,
    pub encodings: Vec<Encoding>,
    pub(super) condition: Option<IntegerExpression>,
    pub(super) comparisons: Vec<OutputComparison>,
}

/// An output column of a scan without aggregation.
#[derive(Debug)]
pub(crate) enum Output {
    Integer(IntegerExpression),
    Arrow(ArrowExpression),
}

impl Output {
    pub fn evaluate_array(&self, reader: &mut VectorReader) -> SqlResult<ArrayRef> {
        match self {
            Self::Integer(output) => output.evaluate_values(reader)?.to_array(&output.encoding),
            Self::Arrow(output) => output.evaluate_array(reader),
        }
    }
}

/// Compiles the expressions that consume the rows of a [`Program`].
pub(crate) struct OutputCompiler<'a, 'b>(&'a mut Compiler<'b>);

impl OutputCompiler<'_, '_> {
    pub fn compile_values(&mut self, expressions: &[Expression]) -> Result<Vec<IntegerExpression>> {
        expressions.iter().map(|expression| self.0.compile_value(&expression.0)).collect()
    }

    pub fn compile_number(&mut self, expression: &Expression) -> Result<IntegerExpression> {
        self.0.compile_number(&expression.0)
    }

    pub fn compile_join_keys(&mut self, keys: &[Expression]) -> Result<Vec<IntegerExpression>> {
        keys.iter().map(|key| self.0.compile_join_key(&key.0)).collect()
    }

    pub fn compile_group_keys(&mut self, keys: &[Expression]) -> Result<Vec<IntegerExpression>> {
        keys.iter().map(|key| self.0.compile_group_key(&key.0)).collect()
    }

    pub fn compile_outputs(&mut self, outputs: &[Expression]) -> Result<Vec<Output>> {
        let compile_output = |Expression(output): &Expression| {
            Ok(
                match has_vector_form(&output.get_type(self.0.schema)?)
                    || self.0.has_repeated_texts(output)
                {
                    true => Output::Integer(self.0.compile_number(output)?),
                    false => Output::Arrow(self.0.compile_arrow(output)?),
                },
            )
        };
        outputs.iter().map(compile_output).collect()
    }
}

impl Program {
    /// Compiles the steps of `specification`, and whatever `compile_outputs` needs of their rows.
    pub fn compile_program<T>(
        specification: &ScanSpecification,
        pool: &Arc<dyn MemoryPool>,
        compile_outputs: impl FnOnce(&mut OutputCompiler) -> Result<T>,
    ) -> SqlResult<(Self, T)> {
        let compile_all = || {
            let schema = specification.build_input_schema()?;
            let mut compiler = Compiler {
                schema: &schema,
                stored_column_count: specification.table.columns.len(),
                lookup_encodings: Vec::new(),
                pool,
                single_column_expression_count: 0,
            };
            let mut program = Self::compile_steps(specification, &mut compiler)?;
            let outputs = compile_outputs(&mut OutputCompiler(&mut compiler))?;
            program.single_column_expression_count = compiler.single_column_expression_count;
            Ok((program, outputs))
        };
        compile_all().map_err(convert_error)
    }

    /// Returns the encoding of the input column `index`, unless that is a stored column.
    pub(super) fn find_lookup_encoding(&self, index: usize) -> Option<&Encoding> {
        Some(&self.lookup_columns[index.checked_sub(self.table.columns.len())?].2)
    }

    /// Returns the range of all steps.
    pub fn get_steps(&self) -> Range<usize> {
        0..self.steps.len()
    }

    fn compile_steps(specification: &ScanSpecification, compiler: &mut Compiler) -> Result<Self> {
        let (mut steps, mut lookups, mut lookup_columns) = (Vec::new(), Vec::new(), Vec::new());
        let mut stored_column_filters = Vec::new();
        for step in &specification.steps {
            match step {
                Step::Filter(Expression(filter)) => {
                    if filter.column_refs().iter().all(|column| column.relation.is_none()) {
                        stored_column_filters.push(plan_expression(filter, compiler.schema)?);
                    }
                    steps.push(CompiledStep::Filter(compiler.compile_value(filter)?));
                }
                Step::Lookup(lookup) => {
                    let keys = OutputCompiler(compiler).compile_join_keys(&lookup.keys)?;
                    let mut encodings = Vec::new();
                    for data_type in lookup.dimension.list_output_types()? {
                        let encoding =
                            Encoding::for_type(&data_type, compiler.pool).map_err(wrap_error)?;
                        lookup_columns.push((lookups.len(), encodings.len(), encoding.clone()));
                        encodings.push(encoding);
                    }
                    compiler.lookup_encodings.extend(encodings.iter().cloned());
                    let preceding_steps = 0..steps.len();
                    steps.push(CompiledStep::Lookup(lookups.len()));
                    let comparisons = list_comparisons(specification, lookup, lookups.len());
                    let condition = lookup
                        .condition
                        .as_ref()
                        .map(|condition| compiler.compile_value(&condition.0))
                        .transpose()?;
                    lookups.push(CompiledLookup {
                        preceding_steps,
                        keys,
                        encodings,
                        condition,
                        comparisons,
                    });
                }
            }
        }
        Ok(Self {
            table: Arc::clone(&specification.table),
            lookups,
            steps,
            lookup_columns,
            pruner: ScanPruner::new(&specification.table, &stored_column_filters).into(),
            single_column_expression_count: 0,
        })
    }
}
