//! Array literals with many elements, such as a parameter with a million keys.
//!
//! The binder normally builds one expression for each element, and the optimizer copies those
//! several times, which takes over 1 KiB for each. Here the elements are bound by the same rules,
//! but in chunks, and each chunk is evaluated to an Arrow array at once.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, NullArray, RecordBatch};
use arrow::compute::concat;
use arrow::datatypes::DataType;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;

use super::Binder;
use super::array::{find_array_type, resolve_element_type};
use super::comparison::combine_predicates;
use super::typed::{SqlType, Typed};
use crate::functions::internal::InternalFunction;
use crate::functions::long_list::sort_candidates;
use crate::{cast_array, parse_elements, wrap_error};

/// An array literal with more elements is bound as one constant.
pub const MAX_EXPANDED_ARRAY_LENGTH: usize = 20_000;
const CHUNK_LENGTH: usize = 1024;

/// The elements of a string literal, and the casts around it from the innermost to the outermost.
pub(super) struct LongArray {
    elements: Vec<Option<String>>,
    element_types: Vec<SqlType>,
}

impl LongArray {
    /// Returns `None` unless `array` is a long array literal, or a cast of one.
    pub(super) fn match_expression(array: &ast::Expr) -> Result<Option<Self>> {
        match array {
            ast::Expr::Nested(inner) => Self::match_expression(inner),
            ast::Expr::Cast { expr, data_type: data_type @ ast::DataType::Array(_), .. } => {
                let element_type = resolve_element_type(data_type)?;
                Ok(Self::match_expression(expr)?.map(|array| array.add_cast(element_type)))
            }
            ast::Expr::Value(literal)
                if let ast::Value::SingleQuotedString(text) = &literal.value
                    && text.len() > 2 * MAX_EXPANDED_ARRAY_LENGTH =>
            {
                let elements = parse_elements(text).map_err(wrap_error)?;
                let is_long = elements.len() > MAX_EXPANDED_ARRAY_LENGTH;
                Ok(is_long.then(|| Self { elements, element_types: Vec::new() }))
            }
            _ => Ok(None),
        }
    }

    pub(super) fn add_cast(mut self, element_type: SqlType) -> Self {
        self.element_types.push(element_type);
        self
    }

    pub(super) fn count_elements(&self) -> usize {
        self.elements.len()
    }
}

impl Binder<'_> {
    /// Binds `array` as one list constant.
    pub(super) fn build_long_array(&self, array: &LongArray) -> Result<Typed> {
        let (mut chunks, mut samples) = (Vec::new(), Vec::new());
        for elements in self.bind_chunks(array) {
            let (expressions, element_type) = self.unify_values(elements?, "ARRAY")?;
            samples.push(Typed::new(expressions[0].clone(), element_type));
            chunks.push(self.evaluate_elements(expressions)?);
        }
        // Chunks of NUMERIC values can differ in their precision and scale.
        let (_, element_type) = self.unify_values(samples, "ARRAY")?;
        let chunks = chunks.iter().map(|chunk| cast_array(chunk, &element_type.to_arrow()));
        let elements =
            concatenate_chunks(&chunks.try_collect::<_, Vec<_>, _>().map_err(wrap_error)?)?;
        Ok(Typed::new(build_list_literal(elements), find_array_type(element_type)?))
    }

    /// Binds `operand = ANY (array)` as a binary search.
    pub(super) fn search_long_array(&self, operand: &Typed, array: &LongArray) -> Result<Expr> {
        // Each entry has the chunks that are compared with the same conversion of `operand`.
        let mut groups: Vec<(Expr, Vec<ArrayRef>)> = Vec::new();
        for elements in self.bind_chunks(array) {
            let (key, candidates) =
                self.build_comparable_keys(operand.clone(), Operator::Eq, elements?)?;
            let chunk = self.evaluate_elements(candidates)?;
            match groups.iter_mut().find(|group| group.0 == key) {
                Some((_, chunks)) => chunks.push(chunk),
                None => groups.push((key, vec![chunk])),
            }
        }
        let build_search = |(key, chunks): (Expr, Vec<ArrayRef>)| {
            let candidates = sort_candidates(&concatenate_chunks(&chunks)?).map_err(wrap_error)?;
            let arguments = vec![key, build_list_literal(candidates)];
            InternalFunction::InSortedList.build_call(arguments, &DataType::Boolean)
        };
        combine_predicates(groups.into_iter().map(build_search).try_collect()?, false)
    }

    fn bind_chunks(&self, array: &LongArray) -> impl Iterator<Item = Result<Vec<Typed>>> {
        let bind_element = move |text: &Option<String>| {
            let cast_element = |element, &target| self.cast_element(element, target);
            array.element_types.iter().try_fold(Typed::from_untyped(text.clone()), cast_element)
        };
        array
            .elements
            .chunks(CHUNK_LENGTH)
            .map(move |chunk| chunk.iter().map(bind_element).collect())
    }

    fn evaluate_elements(&self, constants: Vec<Expr>) -> Result<ArrayRef> {
        let evaluate_element = |constant| match constant {
            Expr::Literal(value, _) => Ok(value),
            _ => {
                let constant = self.state.create_physical_expr(constant, &DFSchema::empty())?;
                let row = RecordBatch::try_from_iter([("", Arc::new(NullArray::new(1)) as _)])?;
                ScalarValue::try_from_array(&constant.evaluate(&row)?.into_array(1)?, 0)
            }
        };
        ScalarValue::iter_to_array(
            constants.into_iter().map(evaluate_element).collect::<Result<Vec<_>>>()?,
        )
    }
}

fn concatenate_chunks(chunks: &[ArrayRef]) -> Result<ArrayRef> {
    Ok(concat(&chunks.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>())?)
}

fn build_list_literal(elements: ArrayRef) -> Expr {
    lit(SingleRowListArrayBuilder::new(elements).build_list_scalar())
}
