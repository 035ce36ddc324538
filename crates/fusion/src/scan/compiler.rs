//! The translation of logical expressions to trees of [`Node`]s.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::physical_expr::create_physical_expr;
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;
use rumordb_kernels::{DecimalVector, get_type_bounds};
use rumordb_sql::{list_determinants, wrap_error};

use super::Encoding;
use super::call::Call;
use super::expression::{ArrowExpression, IntegerExpression, Node};
use super::kernel::{Kernel, has_vector_form};
use super::memoization::Memoization;
use super::single_column::SingleColumnExpression;
use crate::specification::{FUNCTION_CONTEXT, build_schema, fits_64_bits};

/// Nodes are evaluated recursively, so what is nested deeper than this becomes one function.
const MAX_DEPTH: usize = 16;
/// A function with more operands, such as a long `CASE`, takes only columns as its operands.
const MAX_OPERAND_COUNT: usize = 12;

pub(super) struct Compiler<'a> {
    pub schema: &'a DFSchema,
    /// The stored columns come first in `schema`.
    pub stored_column_count: usize,
    /// The encoding of each further column.
    pub lookup_encodings: Vec<Encoding>,
    pub pool: &'a Arc<dyn MemoryPool>,
    pub single_column_expression_count: usize,
}

/// The position of a node in its tree.
#[derive(Clone, Copy, Default)]
struct Position {
    depth: usize,
    is_below_single_column: bool,
}

impl Compiler<'_> {
    /// Compiles `expression` in the default encoding of its type.
    pub fn compile_value(&mut self, expression: &Expr) -> Result<IntegerExpression> {
        let is_interned = get_type_bounds(&expression.get_type(self.schema)?).is_none();
        self.compile_encoded(expression, is_interned)
    }

    /// Like [`Self::compile_value`], but does not intern floats and 256-bit decimals. The latter
    /// have a scale for each vector, which only [`IntegerExpression::evaluate_values`] returns.
    pub fn compile_number(&mut self, expression: &Expr) -> Result<IntegerExpression> {
        self.compile_encoded(expression, !has_vector_form(&expression.get_type(self.schema)?))
    }

    /// Compiles `expression` in an encoding that fits 64 bits.
    pub fn compile_join_key(&mut self, expression: &Expr) -> Result<IntegerExpression> {
        self.compile_encoded(expression, !fits_64_bits(&expression.get_type(self.schema)?))
    }

    /// Like [`Self::compile_join_key`], and gives dense ids to periods, which are few but far apart.
    pub fn compile_group_key(&mut self, expression: &Expr) -> Result<IntegerExpression> {
        let is_time = |column: &Column| {
            self.schema
                .qualified_field_from_column(column)
                .is_ok_and(|(_, field)| field.data_type().is_temporal())
        };
        let is_period = expression.column_refs().into_iter().exactly_one().is_ok_and(is_time)
            && expression.get_type(self.schema)?.primitive_width() > Some(size_of::<i32>())
            && list_determinants(expression, self.schema).is_some();
        if is_period {
            self.compile_encoded(expression, true)
        } else {
            self.compile_join_key(expression)
        }
    }

    /// Returns whether `expression` is a text that only the rows of dimensions or a period determine.
    pub fn has_repeated_texts(&self, expression: &Expr) -> bool {
        let is_period = || {
            self.find_only_stored_column(expression).is_some()
                && list_determinants(expression, self.schema).is_some()
        };
        matches!(expression.get_type(self.schema), Ok(DataType::Utf8))
            && (expression.column_refs().iter().all(|column| column.relation.is_some())
                || is_period())
    }

    pub fn compile_arrow(&self, expression: &Expr) -> Result<ArrowExpression> {
        ArrowExpression::new(expression.clone(), self.schema)
    }

    fn compile_encoded(
        &mut self,
        expression: &Expr,
        is_interned: bool,
    ) -> Result<IntegerExpression> {
        let encoding = self.choose_encoding(expression, is_interned)?;
        let root = self.compile_node(expression, &encoding, Position::default())?;
        Ok(IntegerExpression { root, fallback: self.compile_arrow(expression)?.into(), encoding })
    }

    fn choose_encoding(&self, expression: &Expr, is_interned: bool) -> Result<Encoding> {
        let data_type = expression.get_type(self.schema)?;
        match (is_interned, self.find_lookup_interner(expression)) {
            (false, _) => Ok(Encoding::Integer(data_type)),
            (true, Some(encoding)) => Ok(encoding.clone()),
            (true, None) => Encoding::create_interned(&data_type, self.pool).map_err(wrap_error),
        }
    }

    /// Returns the encoding of `expression` if it is an interned column of a lookup.
    fn find_lookup_interner(&self, expression: &Expr) -> Option<&Encoding> {
        let column = self.schema.maybe_index_of_column(expression.try_as_col()?)?;
        let encoding = &self.lookup_encodings[column.checked_sub(self.stored_column_count)?];
        matches!(encoding, Encoding::Interned(_)).then_some(encoding)
    }

    fn compile_node(
        &mut self,
        expression: &Expr,
        encoding: &Encoding,
        position: Position,
    ) -> Result<Node> {
        let data_type = expression.get_type(self.schema)?;
        let (is_integer, is_wide) = (
            matches!(encoding, Encoding::Integer(_)),
            matches!(encoding, Encoding::Integer(DataType::Decimal256(..))),
        );
        match expression {
            Expr::Column(column)
                if is_integer && get_type_bounds(&data_type).is_some()
                    || !is_integer && self.find_lookup_interner(expression).is_some() =>
            {
                Ok(Node::Column(self.schema.index_of_column(column)?, encoding.get_scale()))
            }
            Expr::Literal(value, _)
                if is_integer
                    && let Some(vector) = DecimalVector::from_array(&value.to_array()?) =>
            {
                Ok(Node::Constant(vector.unscaled.get_value(0), vector.scale))
            }
            _ if !position.is_below_single_column
                && !is_wide
                && let Some(column) = self.find_only_stored_column(expression) =>
            {
                let per_row = self.compile_node(
                    expression,
                    encoding,
                    Position { is_below_single_column: true, ..position },
                )?;
                let determinants = list_determinants(expression, self.schema).unwrap_or_default();
                self.single_column_expression_count += 1;
                Ok(Node::SingleColumn(Box::new(SingleColumnExpression {
                    index: self.single_column_expression_count - 1,
                    column,
                    expression: self.compile_arrow(expression)?,
                    encoding: encoding.clone(),
                    determinants: determinants
                        .iter()
                        .map(|part| self.compile_arrow(part))
                        .try_collect()?,
                    is_operand: position.depth > 0,
                    known_steps: Default::default(),
                    per_row,
                })))
            }
            Expr::Column(column) => Ok(Node::ArrayColumn(self.schema.index_of_column(column)?)),
            _ => self.compile_call(expression, encoding, position),
        }
    }

    fn compile_call(
        &mut self,
        expression: &Expr,
        encoding: &Encoding,
        position: Position,
    ) -> Result<Node> {
        let may_nest = position.depth < MAX_DEPTH;
        let (kernel, parts) =
            match Kernel::match_expression(expression, self.schema).filter(|_| may_nest) {
                Some((kernel, parts)) if matches!(encoding, Encoding::Integer(_)) => {
                    (Some(kernel), parts)
                }
                // The kernel computes the only operand of an identity function, whose results are interned.
                Some(_) => (None, vec![expression]),
                None => {
                    let parts = may_nest.then(|| {
                        list_outermost_parts(expression, |part| self.is_operand(part, position))
                    });
                    let parts = parts.filter(|parts| parts.len() <= MAX_OPERAND_COUNT);
                    (
                        None,
                        parts.unwrap_or_else(|| {
                            list_outermost_parts(expression, |part| part.try_as_col().is_some())
                        }),
                    )
                }
            };
        let mut operands = Vec::new();
        for part in &parts {
            let encoding =
                self.choose_encoding(part, !has_vector_form(&part.get_type(self.schema)?))?;
            operands.push((
                self.compile_node(
                    part,
                    &encoding,
                    Position { depth: position.depth + 1, ..position },
                )?,
                encoding,
            ));
        }
        Ok(Node::Call(Box::new(Call {
            function: self.compile_function(expression, &parts)?,
            memoization: Memoization::new(encoding, operands.len(), self.pool)
                .map_err(wrap_error)?,
            data_type: expression.get_type(self.schema)?,
            operands,
            kernel,
        })))
    }

    /// Returns whether `part` of a function without a kernel is cheaper as a node of its own. Its
    /// values then also have fewer combinations than those of its columns.
    fn is_operand(&self, part: &Expr, position: Position) -> bool {
        let is_precomputed = || {
            let is_number =
                part.get_type(self.schema).is_ok_and(|data_type| has_vector_form(&data_type));
            self.find_only_stored_column(part).is_some()
                && (is_number || list_determinants(part, self.schema).is_some())
        };
        part.try_as_col().is_some()
            || !matches!(part, Expr::Cast(_))
                && Kernel::match_expression(part, self.schema).is_some()
            || !position.is_below_single_column && is_precomputed()
    }

    /// Returns `expression` with `operands` as its inputs. A literal stays in the expression.
    fn compile_function(&self, expression: &Expr, operands: &[&Expr]) -> Result<ArrowExpression> {
        let replace_operand = |part: Expr| {
            Ok(
                match operands
                    .iter()
                    .position(|&operand| *operand == part && part.as_literal().is_none())
                {
                    Some(index) => Transformed::new(
                        Column::new_unqualified(index.to_string()).into(),
                        true,
                        TreeNodeRecursion::Jump,
                    ),
                    None => Transformed::no(part),
                },
            )
        };
        let build_field = |(index, operand): (usize, &&Expr)| {
            Ok((None, Field::new(index.to_string(), operand.get_type(self.schema)?, true).into()))
        };
        let fields = operands.iter().enumerate().map(build_field).collect::<Result<Vec<_>>>()?;
        ArrowExpression::new(
            expression.clone().transform_down(replace_operand)?.data,
            &build_schema(fields)?,
        )
    }

    fn find_only_stored_column(&self, expression: &Expr) -> Option<usize> {
        let column = expression.column_refs().into_iter().exactly_one().ok()?;
        self.schema.maybe_index_of_column(column).filter(|&index| index < self.stored_column_count)
    }
}

/// Returns the distinct parts below `expression` for which `is_selected` holds, without their parts.
fn list_outermost_parts(expression: &Expr, is_selected: impl Fn(&Expr) -> bool) -> Vec<&Expr> {
    let mut parts = Vec::new();
    let _ = expression.apply(|part| {
        let is_part = !std::ptr::eq(part, expression) && is_selected(part);
        parts.extend(is_part.then_some(part));
        Ok(if is_part { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
    });
    parts.into_iter().unique().collect()
}

pub(crate) fn plan_expression(
    expression: &Expr,
    schema: &DFSchema,
) -> Result<Arc<dyn PhysicalExpr>> {
    let mut properties = ExecutionProps::new();
    properties.config_options = Some(Arc::clone(FUNCTION_CONTEXT.session_config().options()));
    create_physical_expr(expression, schema, &properties, &Default::default())
}
