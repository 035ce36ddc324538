//! Compiled expressions and their evaluation on the selected rows of a vector.
//!
//! An expression is a tree of [`Node`]s, each of which takes the cheapest way that its input allows:
//! once for each dictionary entry or run of a stored column ([`SingleColumnExpression`]), by an
//! integer kernel, or by DataFusion once for each distinct combination of operands ([`Call`]).
//!
//! The tree is evaluated speculatively, for example all branches of a `CASE` for all rows. If that
//! fails, DataFusion evaluates the whole expression on the same rows, so that an error arises
//! exactly where the plain plan has one.

use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use rumordb_execution::{RowSizes, build_batch, evaluate_expression};
use rumordb_kernels::{DecimalVector, GroupKey, IntegerVector};
use rumordb_sql::{RowSlice, compute_in_slices, convert_error, wrap_error};
use rumordb_types::SqlResult;

use super::call::Call;
use super::compiler::plan_expression;
use super::single_column::SingleColumnExpression;
use super::{Encoding, VectorReader};
use crate::specification::build_schema;

/// An expression whose values are integers in some [`Encoding`].
#[derive(Debug)]
pub(crate) struct IntegerExpression {
    pub(super) root: Node,
    pub(super) fallback: Box<ArrowExpression>,
    pub encoding: Encoding,
}

impl IntegerExpression {
    pub fn evaluate_values(&self, reader: &mut VectorReader) -> SqlResult<Values> {
        self.root
            .evaluate_node(reader, None)
            .or_else(|_| self.fallback.evaluate_array(reader).map(Values::Array))
    }

    pub fn evaluate_vector(&self, reader: &mut VectorReader) -> SqlResult<IntegerVector> {
        self.evaluate_values(reader)?.into_vector(&self.encoding)
    }

    pub fn evaluate_all(
        expressions: &[Self],
        reader: &mut VectorReader,
    ) -> SqlResult<Vec<IntegerVector>> {
        expressions.iter().map(|expression| expression.evaluate_vector(reader)).collect()
    }

    /// Like [`Self::evaluate_vector`], but leaves the codes of a stored dictionary undecoded.
    pub fn evaluate_key(&self, reader: &mut VectorReader) -> SqlResult<GroupKey> {
        match self.root {
            Node::Column(column, _) => reader.read_key(column),
            _ => Ok(GroupKey { values: self.evaluate_vector(reader)?, dictionary: None }),
        }
    }

    /// Returns the index of the input column that this expression is, if it is one.
    pub fn get_column(&self) -> Option<usize> {
        if let Node::Column(column, _) = self.root { Some(column) } else { None }
    }
}

/// An expression that DataFusion evaluates.
#[derive(Debug)]
pub(crate) struct ArrowExpression {
    logical: Box<Expr>,
    /// Planned on first use, since most expressions that have a kernel never need it.
    physical: OnceLock<SqlResult<Arc<dyn PhysicalExpr>>>,
    /// The index of the input of each field of `schema`.
    pub(super) inputs: Vec<usize>,
    schema: DFSchema,
}

impl ArrowExpression {
    pub(super) fn new(logical: Expr, input_schema: &DFSchema) -> Result<Self> {
        let inputs: Vec<_> = logical
            .column_refs()
            .into_iter()
            .map(|column| input_schema.index_of_column(column))
            .try_collect()?;
        let fields = inputs.iter().map(|&index| {
            let (qualifier, field) = input_schema.qualified_field(index);
            (qualifier.cloned(), Arc::new(field.as_ref().clone().with_nullable(true)))
        });
        Ok(Self {
            schema: build_schema(fields)?,
            logical: logical.into(),
            physical: OnceLock::new(),
            inputs,
        })
    }

    /// The inputs must be the columns of `reader`.
    pub fn evaluate_array(&self, reader: &mut VectorReader) -> SqlResult<ArrayRef> {
        let (program, row_count) = (&reader.get_scan().program, reader.get_row_count());
        let read_input = |&column: &usize| match program.find_lookup_encoding(column) {
            Some(encoding) => {
                Ok((Values::from_vector(reader.read_vector(column)?, encoding), Some(encoding)))
            }
            None => SqlResult::Ok((Values::Array(reader.read_array(column)?), None)),
        };
        let inputs: Vec<_> = self.inputs.iter().map(read_input).try_collect()?;
        self.apply_to_values(&inputs, row_count)
    }

    /// `inputs` has the values of each of `self.inputs`, and the encoding of each vector. Long
    /// interned values are decoded for one slice of the rows at a time.
    pub(super) fn apply_to_values(
        &self,
        inputs: &[(Values, Option<&Encoding>)],
        row_count: usize,
    ) -> SqlResult<ArrayRef> {
        let mut sizes = RowSizes::new(row_count);
        for input in inputs {
            if let (Values::Vector(ids), Some(encoding)) = input {
                encoding.add_value_sizes(&ids.unscaled, &mut sizes);
            }
        }
        let apply_to_slice = |RowSlice { offset, row_count: length, .. }| {
            let decode_input = |input: &(Values, Option<&Encoding>)| match input {
                (Values::Array(array), _) => Ok(array.slice(offset, length)),
                (values, Some(encoding)) if length == row_count => values.to_array(encoding),
                (Values::Vector(vector), Some(encoding)) => {
                    let unscaled = vector.unscaled.slice_values(offset, length);
                    Values::Vector(DecimalVector { unscaled, ..*vector }).to_array(encoding)
                }
                (_, None) => unreachable!("a vector has an encoding"),
            };
            self.apply_to_arrays(inputs.iter().map(decode_input).try_collect()?, length)
        };
        match sizes.split_rows()[..] {
            [slice] => apply_to_slice(slice),
            ref slices => {
                let compute_slice =
                    |slice| apply_to_slice(slice).map(Into::into).map_err(wrap_error);
                let results = compute_in_slices(slices, compute_slice);
                results.and_then(|results| results.into_array(row_count)).map_err(convert_error)
            }
        }
    }

    /// `arrays` has the values of each of `self.inputs`.
    pub(super) fn apply_to_arrays(
        &self,
        arrays: Vec<ArrayRef>,
        row_count: usize,
    ) -> SqlResult<ArrayRef> {
        let physical = self
            .physical
            .get_or_init(|| plan_expression(&self.logical, &self.schema).map_err(convert_error));
        let batch = build_batch(self.schema.inner(), arrays, row_count)?;
        evaluate_expression(&physical.clone()?, &batch).map_err(convert_error)
    }
}

/// The results of a node, in whichever form it computed them.
#[derive(Clone)]
pub(crate) enum Values {
    /// Integers in the encoding of the node.
    Vector(DecimalVector),
    Array(ArrayRef),
}

impl Values {
    pub(super) fn from_vector(unscaled: IntegerVector, encoding: &Encoding) -> Self {
        Self::Vector(DecimalVector { unscaled, scale: encoding.get_scale() })
    }

    pub fn into_vector(self, encoding: &Encoding) -> SqlResult<IntegerVector> {
        match self {
            Self::Vector(vector) => Ok(vector.unscaled),
            Self::Array(array) => encoding.encode_array(&array),
        }
    }

    pub fn to_array(&self, encoding: &Encoding) -> SqlResult<ArrayRef> {
        match (self, encoding) {
            (Self::Array(array), _) => Ok(Arc::clone(array)),
            (Self::Vector(vector), Encoding::Integer(data_type)) => vector.to_array(data_type),
            (Self::Vector(ids), Encoding::Interned(_)) => encoding.decode_vector(&ids.unscaled),
        }
    }

    /// Returns `None` if that would intern values, or if they need more than 128 bits.
    pub fn try_to_vector(&self, encoding: &Encoding) -> Option<DecimalVector> {
        match (self, encoding) {
            (Self::Vector(vector), _) => Some(vector.clone()),
            (Self::Array(array), Encoding::Integer(_)) => DecimalVector::from_array(array),
            (Self::Array(_), Encoding::Interned(_)) => None,
        }
    }
}

#[derive(Debug)]
pub(super) enum Node {
    /// An input column that is read as integers, and their scale.
    Column(usize, u32),
    /// An input column that is read as an array.
    ArrayColumn(usize),
    /// An unscaled value and its scale.
    Constant(Option<i128>, u32),
    SingleColumn(Box<SingleColumnExpression>),
    Call(Box<Call>),
}

impl Node {
    /// If `used_rows` is given, the results of the other rows are unspecified.
    pub(super) fn evaluate_node(
        &self,
        reader: &mut VectorReader,
        used_rows: Option<&BooleanBuffer>,
    ) -> SqlResult<Values> {
        let (unscaled, scale) = match *self {
            Self::Column(column, scale) => (reader.read_vector(column)?, scale),
            Self::Constant(value, scale) => {
                (IntegerVector::repeat_value(value, reader.get_row_count()), scale)
            }
            Self::ArrayColumn(column) => return reader.read_array(column).map(Values::Array),
            Self::SingleColumn(ref expression) => {
                return expression.evaluate_node(reader, used_rows);
            }
            Self::Call(ref call) => return call.evaluate_node(reader, used_rows),
        };
        Ok(Values::Vector(DecimalVector { unscaled, scale }))
    }

    /// Returns whether this node costs no more for a row than reading its result from a table.
    pub(super) fn is_cheap(&self) -> bool {
        match self {
            Self::Column(..) | Self::Constant(..) => true,
            Self::Call(call) => call.is_cheap(),
            Self::ArrayColumn(_) | Self::SingleColumn(_) => false,
        }
    }
}
