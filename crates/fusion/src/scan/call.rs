//! A function of other nodes. Its kernel computes it if it has one that the operands allow, and
//! DataFusion otherwise.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use itertools::Itertools;
use rumordb_kernels::{DecimalVector, IntegerVector, get_type_scale};
use rumordb_types::SqlResult;

use super::expression::{ArrowExpression, Node, Values};
use super::kernel::{Division, Kernel};
use super::memoization::Memoization;
use super::{Encoding, VectorReader};

#[derive(Debug)]
pub(super) struct Call {
    pub operands: Vec<(Node, Encoding)>,
    pub kernel: Option<Kernel>,
    /// The same function for DataFusion, whose inputs are the operands.
    pub function: ArrowExpression,
    pub data_type: DataType,
    pub memoization: Memoization,
}

impl Call {
    pub fn evaluate_node(
        &self,
        reader: &mut VectorReader,
        used_rows: Option<&BooleanBuffer>,
    ) -> SqlResult<Values> {
        let (operands, row_count) =
            (self.evaluate_operands(reader, used_rows)?, reader.get_row_count());
        let vectors = operands
            .iter()
            .zip(&self.operands)
            .map(|(values, (_, encoding))| values.try_to_vector(encoding));
        let is_vectorized = self.kernel.is_some() || self.memoization.is_enabled();
        let Some(vectors) = is_vectorized.then(|| vectors.collect::<Option<Vec<_>>>()).flatten()
        else {
            return self.apply_function(&operands, row_count).map(Values::Array);
        };
        let results =
            self.kernel.and_then(|kernel| kernel.apply_kernel(&vectors)?.fit_type(&self.data_type));
        match results {
            Some(results) => Ok(Values::Vector(results)),
            None if let (Some(Kernel::Division(Division::Nested)), Some(scale)) =
                (self.kernel, get_type_scale(&self.data_type))
                && let Some(quotients) = vectors[0].divide_to_scale(&vectors[1], scale) =>
            {
                Ok(Values::Array(Arc::new(quotients)))
            }
            None if self.kernel.is_some() => {
                self.apply_function(&operands, row_count).map(Values::Array)
            }
            None => self.memoization.find_results(vectors, row_count, |vectors, row_count| {
                self.apply_function(
                    &vectors.into_iter().map(Values::Vector).collect_vec(),
                    row_count,
                )
            }),
        }
    }

    pub fn is_cheap(&self) -> bool {
        self.kernel.is_some_and(|kernel| !matches!(kernel, Kernel::Division(_)))
            && self.operands.iter().all(|(operand, _)| operand.is_cheap())
    }

    fn apply_function(&self, operands: &[Values], row_count: usize) -> SqlResult<ArrayRef> {
        let get_input = |&index: &usize| (operands[index].clone(), Some(&self.operands[index].1));
        let inputs = self.function.inputs.iter().map(get_input).collect_vec();
        self.function.apply_to_values(&inputs, row_count)
    }

    fn evaluate_operands(
        &self,
        reader: &mut VectorReader,
        used_rows: Option<&BooleanBuffer>,
    ) -> SqlResult<Vec<Values>> {
        match (self.kernel, &self.operands[..], used_rows) {
            (Some(Kernel::Case), ..) if self.has_division() => {
                self.evaluate_branches(reader, used_rows)
            }
            // The codes of a dictionary show the NULLs without being decoded.
            (Some(Kernel::IsNull | Kernel::IsNotNull), [(Node::Column(column, _), _)], _) => {
                let nulls = reader.read_key(*column)?.find_valid_rows().into();
                let flags = IntegerVector::repeat_value(Some(1), reader.get_row_count())
                    .with_nulls(Some(nulls));
                Ok(vec![Values::Vector(flags.into())])
            }
            // A `CASE` often guards a division. The divisor is NULL in the rows that it excludes.
            (Some(Kernel::Division(_)), [(dividend, _), (divisor, encoding)], Some(rows)) => {
                let divisors = divisor.evaluate_node(reader, used_rows)?;
                let divisors = divisors.try_to_vector(encoding).map_or(divisors, |vector| {
                    Values::Vector(DecimalVector {
                        unscaled: vector.unscaled.with_nulls(Some(rows.clone().into())),
                        ..vector
                    })
                });
                Ok(vec![dividend.evaluate_node(reader, used_rows)?, divisors])
            }
            _ => self
                .operands
                .iter()
                .map(|(operand, _)| operand.evaluate_node(reader, used_rows))
                .collect(),
        }
    }

    /// Evaluates the operands of a `CASE`, each with the rows that reach it.
    fn evaluate_branches(
        &self,
        reader: &mut VectorReader,
        used_rows: Option<&BooleanBuffer>,
    ) -> SqlResult<Vec<Values>> {
        let mut remaining_rows =
            used_rows.cloned().unwrap_or_else(|| BooleanBuffer::new_set(reader.get_row_count()));
        let ((branches, otherwise), mut operands) = (self.operands.as_chunks::<2>(), Vec::new());
        for [(condition, encoding), (result, _)] in branches {
            let conditions =
                condition.evaluate_node(reader, Some(&remaining_rows))?.into_vector(encoding)?;
            let chosen_rows = &remaining_rows & &conditions.find_true_rows();
            operands.extend([
                Values::Vector(conditions.into()),
                result.evaluate_node(reader, Some(&chosen_rows))?,
            ]);
            remaining_rows = &remaining_rows ^ &chosen_rows;
        }
        for (result, _) in otherwise {
            operands.push(result.evaluate_node(reader, Some(&remaining_rows))?);
        }
        Ok(operands)
    }

    fn has_division(&self) -> bool {
        fn contains_division(node: &Node) -> bool {
            match node {
                Node::Call(call) => call.has_division(),
                Node::SingleColumn(expression) => contains_division(&expression.per_row),
                _ => false,
            }
        }
        matches!(self.kernel, Some(Kernel::Division(_)))
            || self.operands.iter().any(|(operand, _)| contains_division(operand))
    }
}
