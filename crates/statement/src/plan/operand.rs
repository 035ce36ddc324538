//! The expressions that direct plans evaluate themselves.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, CastKind, Expr, UnaryOperator};
use rumordb_sql::{TimeZone, check_assignment, convert_sql_type};
use rumordb_types::{ColumnType, SqlError, SqlResult, TableSchema, Value};

use crate::id_generator::{IdGenerator, NEXT_ID_CALL};
use crate::parser::{self, syntax};
use crate::values::{Argument, TypeFamily, check_column_value, get_type_family};

/// A literal, a parameter, or a function that is common in a `DEFAULT`.
#[derive(Clone, Debug)]
pub enum Operand {
    Constant(Argument),
    Parameter(usize),
    /// One of the [`super::constants`], by its index.
    Computed(usize),
    Cast(Box<Operand>, ColumnType),
    /// `EXCLUDED.column`, by the column's index and type.
    Excluded(usize, ColumnType),
    TransactionTimestamp,
    RandomUuid,
    NextId,
}

/// What the operands of one execution refer to.
#[derive(Clone)]
pub struct Bindings<'a> {
    pub arguments: &'a [Argument],
    /// The start of the transaction, in microseconds since 1970.
    pub transaction_timestamp: i64,
    pub time_zone: TimeZone,
    /// Absent while a query is planned, and at a store node.
    pub id_generator: Option<Arc<IdGenerator>>,
    /// The row that `ON CONFLICT DO UPDATE` could not insert.
    pub excluded_row: &'a [Value],
}

impl Operand {
    /// Returns the operand that `expression` is equivalent to, if there is one.
    pub fn match_expression(expression: &Expr) -> Option<Self> {
        match syntax::strip_parentheses(expression) {
            Expr::Value(literal) => Self::match_literal(&literal.value),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => match &**expr {
                Expr::Value(literal) if let ast::Value::Number(digits, _) = &literal.value => {
                    Some(Self::Constant(Argument::parse_number_literal(&format!("-{digits}"))))
                }
                _ => None,
            },
            Expr::TypedString(typed) => {
                Self::match_literal(&typed.value.value)?.add_cast(&typed.data_type)
            }
            Expr::Cast {
                kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, ..
            } => Self::match_expression(expr)?.add_cast(data_type),
            Expr::Function(function) => match function.to_string().to_ascii_lowercase().as_str() {
                "now()" | "current_timestamp" => Some(Self::TransactionTimestamp),
                "gen_random_uuid()" => Some(Self::RandomUuid),
                NEXT_ID_CALL => Some(Self::NextId),
                _ => None,
            },
            _ => None,
        }
    }

    /// Returns the value of the operand.
    pub fn evaluate<'a>(&'a self, bindings: &Bindings<'a>) -> SqlResult<Cow<'a, Argument>> {
        Ok(Cow::Owned(match self {
            Self::Constant(argument) => return Ok(Cow::Borrowed(argument)),
            Self::Parameter(index) => {
                let argument = bindings.arguments.get(*index).map(Cow::Borrowed);
                return argument.ok_or_else(|| {
                    syntax::build_undefined_parameter_error(&format!("${}", index + 1))
                });
            }
            Self::Cast(operand, target) => {
                operand.evaluate(bindings)?.cast_to_type(*target, bindings.time_zone)?
            }
            Self::Computed(index) => {
                return Ok(Cow::Borrowed(
                    &bindings.arguments[bindings.arguments.len() - 1 - index],
                ));
            }
            Self::Excluded(column, column_type) => {
                Argument::Typed(*column_type, bindings.excluded_row[*column].clone())
            }
            Self::TransactionTimestamp => Argument::Typed(
                ColumnType::TimestampTz,
                Value::Integer(bindings.transaction_timestamp),
            ),
            Self::NextId => {
                let generator = bindings.id_generator.as_ref().ok_or_else(|| {
                    SqlError::unsupported(format_args!("{NEXT_ID_CALL} in a query or at a store"))
                })?;
                Argument::Typed(ColumnType::BigInt, Value::Integer(generator.generate_id()?))
            }
            Self::RandomUuid => {
                let uuid = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
                Argument::Typed(ColumnType::Uuid, Value::Uuid(uuid.into_bytes()))
            }
        }))
    }

    /// Returns the value of the operand as `column` of `schema` stores it.
    pub fn evaluate_for_column(
        &self,
        bindings: &Bindings,
        schema: &TableSchema,
        column: usize,
    ) -> SqlResult<Value> {
        let column_type = schema.columns[column].column_type;
        let value = self.evaluate(bindings).and_then(|value| {
            match (self, &*value) {
                (Self::Cast(_, source) | Self::Excluded(_, source), _) => {
                    check_assignment(*source, column_type)?;
                }
                (Self::Computed(_), Argument::Typed(ColumnType::Text, _)) => {
                    check_assignment(ColumnType::Text, column_type)?;
                }
                _ => {}
            }
            value.assign_to_type(column_type, bindings.time_zone)
        });
        check_column_value(schema, column, value)
    }

    /// Returns the operand as [`Argument::convert_to_key`] converts it.
    pub fn evaluate_key(&self, bindings: &Bindings, target: ColumnType) -> Option<Value> {
        // A computed string is a TEXT here, but a CHAR parameter can make its expression a CHAR.
        let is_char =
            |argument: &Argument| matches!(argument, Argument::Typed(ColumnType::Char { .. }, _));
        if matches!((self, target), (Self::Computed(_), ColumnType::Varchar { .. }))
            && bindings.arguments.iter().any(is_char)
        {
            return None;
        }
        self.evaluate(bindings).ok()?.convert_to_key(target, bindings.time_zone)
    }

    /// Returns the operand as the amount of an increment of a column of type `target`. PostgreSQL
    /// adds a REAL and a number of another type in double precision, and only the sum of integers must fit the column.
    pub fn evaluate_amount(&self, bindings: &Bindings, target: ColumnType) -> Option<Value> {
        let amount = self.evaluate(bindings).ok()?;
        let is_integer = |column_type| get_type_family(column_type) == TypeFamily::Integer;
        let target = match (target, &*amount) {
            (_, Argument::Untyped(_) | Argument::Typed(ColumnType::Real, _)) => target,
            (ColumnType::Real, _) => ColumnType::DoublePrecision,
            _ if is_integer(target) => ColumnType::BigInt,
            _ => target,
        };
        amount.convert_exactly(target, bindings.time_zone)
    }

    /// Returns the index of the parameter in the operand, and its type if the operand as a whole is
    /// used as a `target`.
    pub fn infer_parameter(&self, target: ColumnType) -> Option<(usize, ColumnType)> {
        match self {
            Self::Parameter(index) => Some((*index, target)),
            Self::Cast(operand, target) => operand.infer_parameter(*target),
            _ => None,
        }
    }

    fn match_literal(literal: &ast::Value) -> Option<Self> {
        Some(Self::Constant(match literal {
            ast::Value::Placeholder(name) => {
                return syntax::parse_parameter_index(name).ok().map(Self::Parameter);
            }
            ast::Value::Null => Argument::Null,
            ast::Value::Boolean(value) => {
                Argument::Typed(ColumnType::Boolean, Value::Boolean(*value))
            }
            ast::Value::Number(digits, _) => Argument::parse_number_literal(digits),
            ast::Value::SingleQuotedString(text) | ast::Value::EscapedStringLiteral(text) => {
                Argument::Untyped(text.clone())
            }
            ast::Value::DollarQuotedString(text) => Argument::Untyped(text.value.clone()),
            _ => return None,
        }))
    }

    fn add_cast(self, data_type: &ast::DataType) -> Option<Self> {
        match convert_sql_type(data_type).ok()? {
            // A cast of a document does not parse its text.
            _ if matches!(self, Self::Cast(_, source) if source.is_json()) => None,
            // An explicit cast truncates, which an assignment does not.
            ColumnType::Varchar { max_length: Some(_) } | ColumnType::Char { .. } => None,
            target => Some(Self::Cast(Box::new(self), target)),
        }
    }
}

/// Returns the expression that gives `column` of `table` its value when a statement gives none.
pub fn get_default_expression(
    table: &rumordb_storage::CatalogTable,
    column: usize,
) -> SqlResult<Expr> {
    match &table.definition.columns[column].default {
        Some(text) => parser::parse_expression(text),
        None => Ok(Expr::value(ast::Value::Null)),
    }
}
